//! Real connections on loopback, with a model of a WAN in place of the kernel's TCP state and the resolver.

use std::{collections::BTreeSet, io, os::fd::RawFd, sync::Arc, time::Duration};

use bulwark_protocol::{ids::NodeId, testing::TestCluster};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{
    Channel, Inbox, Network,
    dialer::Dialer,
    frame::{Frame, FrameKind},
    inbound::Server,
    tcp_state::TcpState,
    testing::TestNetwork,
    tls::{Peer, Stream, StripeId},
};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A process whose connections all report `rtt`, a small congestion window and unacknowledged data.
struct ModelNode {
    network: Network,
    inbox: Inbox,
    /// The sockets that the process has written to.
    sockets: Arc<Mutex<BTreeSet<RawFd>>>,
}

fn build_cluster() -> TestNetwork {
    TestNetwork::new(TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology)
}

fn parse_node(name: &str) -> NodeId {
    name.parse().unwrap()
}

fn start_model_node(cluster: &TestNetwork, node: NodeId, rtt_ms: u64, dialer: Dialer) -> ModelNode {
    let sockets = Arc::new(Mutex::new(BTreeSet::new()));
    let (rtt, used_sockets) = (Duration::from_millis(rtt_ms), sockets.clone());
    let read_state = Arc::new(move |socket| {
        used_sockets.lock().insert(socket);
        Ok(TcpState {
            rtt,
            min_rtt: rtt,
            free_length: 3000,
            unacknowledged_length: 1,
            is_in_slow_start: false,
            ..TcpState::read(socket)?
        })
    });
    let identity = cluster.identities[&node].clone();
    let (server, inbox) = Server::new(identity, cluster.topology.subscribe(), dialer, read_state);
    let network = Network::start_server(server, cluster.get_listener(node));
    ModelNode {
        network,
        inbox,
        sockets,
    }
}

fn build_payloads() -> BTreeSet<Bytes> {
    let build_payload = |length| (0..length).map(|index| (index % 251) as u8).collect();
    (0..20)
        .map(|index| build_payload(index * index * 503))
        .collect()
}

/// Sends payloads until `is_done`, and asserts that each arrives once.
async fn transfer_payloads(
    sender: &ModelNode,
    receiver: &mut ModelNode,
    channel: Channel,
    is_done: impl Fn() -> bool,
) {
    let (to, payloads) = (receiver.network.get_node(), build_payloads());
    let transfer = async {
        loop {
            for payload in &payloads {
                sender.network.send(to, channel, payload.clone()).unwrap();
            }
            let mut missing = payloads.clone();
            while !missing.is_empty() {
                assert!(missing.remove(&receiver.inbox.recv().await.unwrap().payload));
            }
            if is_done() {
                return;
            }
        }
    };
    timeout(TIMEOUT, transfer).await.unwrap();
}

async fn accept_connection(cluster: &TestNetwork, node: NodeId) -> (Stream, Peer) {
    let (socket, _) = timeout(TIMEOUT, cluster.get_listener(node).accept())
        .await
        .unwrap()
        .unwrap();
    cluster.identities[&node]
        .accept(&cluster.topology.subscribe(), socket)
        .await
        .unwrap()
}

#[tokio::test]
async fn waiting_messages_open_stripes_and_arrive_intact_in_both_directions() {
    for channel in [Channel::Worker, Channel::WorkerBulk] {
        let cluster = build_cluster();
        let [mut low, mut high] = ["worker:0:0", "worker:0:1"]
            .map(|name| start_model_node(&cluster, parse_node(name), 20, Dialer::default()));
        for _ in 0..2 {
            transfer_payloads(&low, &mut high, channel, || low.sockets.lock().len() > 7).await;
            std::mem::swap(&mut low, &mut high);
            low.sockets.lock().clear();
        }
    }
}

#[tokio::test]
async fn a_lan_link_has_one_connection() {
    let cluster = build_cluster();
    let [sender, mut receiver] = ["worker:0:0", "worker:0:1"]
        .map(|name| start_model_node(&cluster, parse_node(name), 2, Dialer::default()));
    transfer_payloads(&sender, &mut receiver, Channel::WorkerBulk, || true).await;
    assert_eq!(sender.sockets.lock().len(), 1);
}

#[tokio::test]
async fn striped_requests_get_their_own_responses() {
    let cluster = build_cluster();
    let server = parse_node("ledger:0:1");
    let client = start_model_node(&cluster, parse_node("ledger:0:0"), 20, Dialer::default());
    let (_network, mut inbox) = cluster.start_node(server);
    tokio::spawn(async move {
        while let Some(incoming) = inbox.recv().await {
            incoming.responder.respond(incoming.payload);
        }
    });
    let exchange = async {
        while client.sockets.lock().len() < 4 {
            let start_call = |payload: Bytes| {
                (
                    client
                        .network
                        .call(server, Channel::Raft, payload.clone(), TIMEOUT),
                    payload,
                )
            };
            for (call, payload) in Vec::from_iter(build_payloads().into_iter().map(start_call)) {
                assert!(call.await.unwrap() == payload);
            }
        }
    };
    timeout(TIMEOUT, exchange).await.unwrap();
    assert!(client.network.get_segment_counts(server, Channel::Raft).0 > 0);
}

#[tokio::test]
async fn a_stripe_needs_a_striped_channel_and_its_requests_a_current_session() {
    let cluster = build_cluster();
    let (server, topology) = (parse_node("ledger:0:1"), cluster.topology.borrow().clone());
    let (_network, mut inbox) = cluster.start_node(server);
    let connect = async |client, channel, session_id, index| {
        let (identity, stripe) = (
            &cluster.identities[&parse_node(client)],
            StripeId { session_id, index },
        );
        identity
            .connect(&Dialer::default(), &topology, server, channel, stripe)
            .await
    };
    for (client, channel, index) in [
        ("bank:bank-00", Channel::Ledger, 1),
        ("ledger:0:0", Channel::Raft, 8),
    ] {
        let error = connect(client, channel, 1, index).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    }
    let _primary = connect("ledger:0:0", Channel::Raft, 2, 0).await.unwrap();
    let (mut stripe, _) = connect("ledger:0:0", Channel::Raft, 1, 1).await.unwrap();
    stripe
        .write_all(&Frame::new(FrameKind::Request, 0, Bytes::new()).encode_header())
        .await
        .unwrap();
    stripe.flush().await.unwrap();
    assert!(timeout(TIMEOUT, stripe.read_u8()).await.unwrap().is_err());
    assert!(inbox.try_recv().is_none());
}

#[tokio::test]
async fn an_unacknowledged_message_is_followed_by_a_probe() {
    let cluster = build_cluster();
    let server = parse_node("worker:0:1");
    let client = start_model_node(&cluster, parse_node("worker:0:0"), 20, Dialer::default());
    client
        .network
        .send(server, Channel::Worker, "message".into())
        .unwrap();
    let (mut stream, _) = accept_connection(&cluster, server).await;
    for expected in [FrameKind::Message, FrameKind::Probe] {
        let frame = timeout(TIMEOUT, Frame::read(&mut stream, 100))
            .await
            .unwrap();
        assert_eq!(frame.unwrap().kind, expected);
    }
}

#[tokio::test]
async fn an_agent_on_a_wan_connects_to_other_agents_before_it_calls_them_and_reconnects() {
    let cluster = build_cluster();
    let [client, first_peer, other_peer] =
        ["bank:bank-00", "bank:bank-01", "bank:bank-02"].map(parse_node);
    let (_first, agent) = (
        cluster.start_node(first_peer),
        start_model_node(&cluster, client, 20, Dialer::default()),
    );
    agent
        .network
        .send(first_peer, Channel::Agent, Bytes::new())
        .unwrap();
    for _ in 0..2 {
        let (_, peer) = accept_connection(&cluster, other_peer).await;
        assert_eq!((peer.node, peer.channel), (client, Channel::Agent));
    }
}

#[tokio::test]
async fn an_open_channel_connects_on_a_lan_before_its_first_frame_and_reconnects() {
    let cluster = build_cluster();
    let [client, peer] = ["bank:bank-00", "bank:bank-01"].map(parse_node);
    let agent = start_model_node(&cluster, client, 0, Dialer::default());
    let mut first_attempts = Box::pin(agent.network.open_channel(Channel::Agent));
    assert!((timeout(Duration::ZERO, &mut first_attempts).await).is_err());
    for _ in 0..2 {
        let (_, accepted) = accept_connection(&cluster, peer).await;
        assert_eq!((accepted.node, accepted.channel), (client, Channel::Agent));
    }
    // The other agents never answer, and a failed attempt ends the wait too.
    timeout(TIMEOUT, first_attempts).await.unwrap();
}

#[tokio::test]
async fn a_link_opens_when_resolution_takes_longer_than_the_connect_timeout() {
    let cluster = build_cluster();
    let server = parse_node("bank:bank-01");
    let address = cluster.get_listener(server).local_addr().unwrap();
    cluster.topology.send_modify(|topology| {
        Arc::make_mut(topology)
            .get_endpoint_mut(server)
            .unwrap()
            .address = "peer.test:1".into();
    });
    let dialer = Dialer::new(Arc::new(move |_| {
        std::thread::sleep(Duration::from_millis(1500));
        Ok(vec![address])
    }));
    let client = start_model_node(&cluster, parse_node("bank:bank-00"), 0, dialer);
    let (_network, mut inbox) = cluster.start_node(server);
    tokio::spawn(async move {
        inbox
            .recv()
            .await
            .unwrap()
            .responder
            .respond("response".into());
    });
    let result = client
        .network
        .call(server, Channel::Agent, Bytes::new(), TIMEOUT)
        .await;
    assert_eq!(result.unwrap(), "response");
}
