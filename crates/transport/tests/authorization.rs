//! Who may connect. Each refused client is configured so that only the server can stop it.
#![allow(clippy::unwrap_used)]

mod support;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bulwark_transport::{
    CallError, Channel, Identity, IdentityError, Network, SendError,
    certificates::{Authority, generate_key_and_request},
    testing::{TestNetwork, issue_identity},
};
use bulwark_types::{ids::NodeId, topology::Topology};
use support::{TIMEOUT, build_network, call_peer, parse_node, spawn_name_server};
use tokio::{sync::watch, time::sleep};

const REFUSED: CallError = CallError::NotSent(SendError::Unreachable);

fn pin_key(topology: &mut Arc<Topology>, identity: &Identity) {
    let endpoint = Arc::make_mut(topology)
        .get_endpoint_mut(identity.get_node())
        .unwrap();
    endpoint.tls_key_digest = identity.get_key_digest();
}

/// Starts a client whose own copy of the topology never changes.
fn start_client(cluster: &TestNetwork, identity: Identity) -> Network {
    let listener = cluster.get_listener(identity.get_node());
    Network::start(
        identity,
        watch::channel(cluster.topology.borrow().clone()).1,
        cluster.records.clone(),
        listener,
    )
    .0
}

fn start_server(cluster: &TestNetwork, node: NodeId) -> Network {
    let (network, inbox) = cluster.start_node(node);
    spawn_name_server(inbox);
    network
}

/// Returns an identity that claims `claimed_node`, with a certificate of `issuer` for `certified_node`.
fn build_false_identity(
    cluster: &TestNetwork,
    issuer: &Authority,
    certified_node: NodeId,
    claimed_node: NodeId,
) -> Identity {
    let key = generate_key_and_request(certified_node).unwrap();
    let certificate = issuer
        .sign_request(certified_node, &key.request_pem)
        .unwrap();
    Identity::from_pem(
        claimed_node,
        &cluster.authority.certificate_pem,
        &certificate,
        &key.key_pem,
    )
    .unwrap()
}

#[tokio::test]
async fn a_pinned_key_needs_the_right_ca_and_name() {
    let cluster = build_network();
    let (client, server) = (parse_node("bank:bank-00"), parse_node("bank:bank-01"));
    let _server = start_server(&cluster, server);
    let other_authority = Authority::create().unwrap();
    for (issuer, certified_node, expected) in [
        (&other_authority, client, false),
        (&cluster.authority, parse_node("bank:bank-02"), false),
        (&cluster.authority, client, true),
    ] {
        let identity = build_false_identity(&cluster, issuer, certified_node, client);
        cluster
            .topology
            .send_modify(|topology| pin_key(topology, &identity));
        let result = call_peer(&start_client(&cluster, identity), server, Channel::Agent).await;
        assert_eq!(
            result.err(),
            (!expected).then_some(REFUSED),
            "{certified_node}"
        );
    }
}

#[tokio::test]
async fn a_replaced_client_loses_its_connection_and_is_refused() {
    let cluster = build_network();
    let (client, server) = (parse_node("worker:0:0"), parse_node("ledger:0:0"));
    let (_server, mut inbox) = cluster.start_node(server);
    let old_client = start_client(&cluster, cluster.identities[&client].clone());
    let open_call = old_client.call(server, Channel::Ledger, "poll".into(), TIMEOUT);
    let _unanswered = inbox.recv().await.unwrap();
    spawn_name_server(inbox);

    let replacement = issue_identity(&cluster.authority, client);
    cluster
        .topology
        .send_modify(|topology| pin_key(topology, &replacement));
    assert_eq!(open_call.await, Err(CallError::Disconnected));
    assert_eq!(
        call_peer(&old_client, server, Channel::Ledger).await,
        Err(REFUSED)
    );
    let new_client = start_client(&cluster, replacement);
    assert_eq!(
        call_peer(&new_client, server, Channel::Ledger)
            .await
            .unwrap(),
        "worker:0:0"
    );
}

#[tokio::test]
async fn a_replaced_server_receives_nothing_more() {
    let cluster = build_network();
    let server = parse_node("ledger:0:0");
    let _server = start_server(&cluster, server);
    let (client, _) = cluster.start_node(parse_node("bank:bank-00"));
    call_peer(&client, server, Channel::Ledger).await.unwrap();
    let replacement = issue_identity(&cluster.authority, server);
    cluster
        .topology
        .send_modify(|topology| pin_key(topology, &replacement));
    assert_eq!(
        call_peer(&client, server, Channel::Ledger).await,
        Err(REFUSED)
    );
}

#[tokio::test]
async fn a_pinned_key_loses_its_connection_once_its_ca_is_removed() {
    let cluster = build_network();
    let (client, server) = (parse_node("worker:0:0"), parse_node("ledger:0:0"));
    let authorities = [&cluster.authority, &Authority::create().unwrap()];
    let [client_key, server_key] =
        [client, server].map(|node| generate_key_and_request(node).unwrap());
    let build_identity = |node, issuer_index: usize, first_trusted_index: usize| {
        let key = if node == client {
            &client_key
        } else {
            &server_key
        };
        let certificate = authorities[issuer_index].sign_request(node, &key.request_pem);
        let ca_certificates = String::from_iter(
            (authorities[first_trusted_index..].iter()).map(|ca| &ca.certificate_pem[..]),
        );
        Identity::from_pem(node, &ca_certificates, &certificate.unwrap(), &key.key_pem).unwrap()
    };
    let (client_identity, server_identity) =
        (build_identity(client, 0, 0), build_identity(server, 1, 0));
    for identity in [&client_identity, &server_identity] {
        (cluster.topology).send_modify(|topology| pin_key(topology, identity));
    }
    let (topology, listener) = (cluster.topology.subscribe(), cluster.get_listener(server));
    let (_server, mut inbox) = Network::start(
        server_identity.clone(),
        topology,
        cluster.records.clone(),
        listener,
    );
    let network = start_client(&cluster, client_identity.clone());
    let open_call = network.call(server, Channel::Ledger, "poll".into(), TIMEOUT);
    let _unanswered = inbox.recv().await.unwrap();
    spawn_name_server(inbox);

    server_identity.replace_credentials(&build_identity(server, 1, 1));
    assert_eq!(open_call.await, Err(CallError::Disconnected));
    assert_eq!(
        call_peer(&network, server, Channel::Ledger).await,
        Err(REFUSED)
    );
    client_identity.replace_credentials(&build_identity(client, 1, 1));
    call_peer(&network, server, Channel::Ledger).await.unwrap();
}

#[tokio::test]
async fn a_reload_keeps_a_connection_whose_certificate_has_expired_since_its_handshake() {
    let mut cluster = build_network();
    let (client, server) = (parse_node("worker:0:0"), parse_node("ledger:0:0"));
    let server_identity = issue_identity(&cluster.authority, server);
    let validity = Duration::from_secs(5);
    cluster.authority.not_after = SystemTime::now() + validity;
    let client_identity = issue_identity(&cluster.authority, client);
    for identity in [&client_identity, &server_identity] {
        (cluster.topology).send_modify(|topology| pin_key(topology, identity));
    }
    let (topology, listener) = (cluster.topology.subscribe(), cluster.get_listener(server));
    let (_server, mut inbox) = Network::start(
        server_identity.clone(),
        topology,
        cluster.records.clone(),
        listener,
    );
    let network = start_client(&cluster, client_identity);
    let open_call = network.call(server, Channel::Ledger, "poll".into(), TIMEOUT + validity);
    let incoming = inbox.recv().await.unwrap();
    sleep(validity + Duration::from_secs(1)).await;
    server_identity.replace_credentials(&server_identity);
    sleep(Duration::from_millis(100)).await;
    incoming.responder.respond("response".into());
    open_call.await.unwrap();
}

#[test]
fn a_request_for_another_name_is_not_signed() {
    let request = generate_key_and_request(parse_node("ledger:0:0"))
        .unwrap()
        .request_pem;
    let result = Authority::create()
        .unwrap()
        .sign_request(parse_node("bank:bank-00"), &request);
    assert!(matches!(result, Err(IdentityError::RequestName(_))));
}

#[tokio::test]
async fn a_pinned_key_needs_the_same_cluster_id() {
    let cluster = build_network();
    let (client, server) = (parse_node("bank:bank-00"), parse_node("bank:bank-01"));
    let _server = start_server(&cluster, server);
    let identity =
        (cluster.identities[&client].clone()).with_cluster(bulwark_types::ids::ClusterId([9; 16]));
    let result = call_peer(&start_client(&cluster, identity), server, Channel::Agent).await;
    assert_eq!(result.err(), Some(REFUSED));
}
