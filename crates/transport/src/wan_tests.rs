//! Real connections on loopback, with a model of a network in place of the kernel's TCP state and the resolver.

use std::{collections::BTreeSet, os::fd::RawFd, sync::Arc, time::Duration};

use bulwark_sealing::testing::TestCluster;
use bulwark_types::ids::NodeId;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    Channel, Inbox, Network,
    dialer::Dialer,
    frame::{Frame, FrameKind},
    inbound::Server,
    session::pool::{IDLE_INTERVAL, MAX_CONNECTION_COUNT},
    tcp_state::TcpState,
    testing::TestNetwork,
    tls::{ConnectionId, Peer, Stream},
};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A distant link whose window random loss keeps small.
const LOSSY_STATE: TcpState = TcpState {
    rtt: Duration::from_millis(20),
    min_rtt: Duration::from_millis(20),
    window_length: 3000,
    reachable_window_length: 3000,
    pending_length: 0,
    is_recovering: false,
    timeout_count: 0,
    idle_duration: Duration::ZERO,
    sent_segment_count: 1000,
    lost_segment_count: 10,
};

const NEAR_STATE: TcpState = TcpState {
    min_rtt: Duration::from_micros(300),
    reachable_window_length: 600_000,
    ..LOSSY_STATE
};

/// A process whose connections all report `state`.
struct ModelNode {
    network: Network,
    inbox: Inbox,
    state: Arc<Mutex<TcpState>>,
    /// The sockets whose state the process has read, which it does before their first write.
    sockets: Arc<Mutex<BTreeSet<RawFd>>>,
}

fn build_cluster() -> TestNetwork {
    TestNetwork::new(TestCluster::new(5, 2, &mut ChaCha8Rng::seed_from_u64(1)).topology)
}

fn parse_node(name: &str) -> NodeId {
    name.parse().unwrap()
}

fn start_model_node(cluster: &TestNetwork, node: NodeId, dialer: Dialer) -> ModelNode {
    let sockets = Arc::new(Mutex::new(BTreeSet::new()));
    let state = Arc::new(Mutex::new(LOSSY_STATE));
    let (reported_state, used_sockets) = (state.clone(), sockets.clone());
    let read_state = Arc::new(move |socket| {
        used_sockets.lock().insert(socket);
        Ok(*reported_state.lock())
    });
    let identity = cluster.identities[&node].clone();
    let (server, inbox) = Server::new(identity, cluster.topology.subscribe(), dialer, read_state);
    let network =
        Network::start_server(server, cluster.records.clone(), cluster.get_listener(node));
    ModelNode {
        network,
        inbox,
        state,
        sockets,
    }
}

/// They are of two groups, so no connection for rounds counts among their `sockets`.
fn start_model_workers(cluster: &TestNetwork) -> [ModelNode; 2] {
    ["worker:0:0", "worker:1:1"]
        .map(|name| start_model_node(cluster, parse_node(name), Dialer::default()))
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
        .accept(&cluster.topology.subscribe(), &Default::default(), socket)
        .await
        .unwrap()
}

#[tokio::test]
async fn waiting_messages_open_stripes_and_arrive_intact_in_both_directions() {
    for channel in [Channel::Worker, Channel::WorkerBulk] {
        let cluster = build_cluster();
        let [mut low, mut high] = start_model_workers(&cluster);
        for _ in 0..2 {
            transfer_payloads(&low, &mut high, channel, || low.sockets.lock().len() > 7).await;
            std::mem::swap(&mut low, &mut high);
            low.sockets.lock().clear();
        }
    }
}

#[tokio::test]
async fn a_link_without_loss_limited_windows_has_one_connection() {
    // A LAN that has lost a segment, behind a busy CPU that delays every acknowledgement.
    let near_state = TcpState {
        pending_length: 3000,
        ..NEAR_STATE
    };
    // A distant link in slow start. Each message waits for many polls.
    let restarted_state = TcpState {
        reachable_window_length: 600_000,
        ..LOSSY_STATE
    };
    for (state, length) in [(near_state, 40_000), (restarted_state, 600_000)] {
        let [sender, mut receiver] = start_model_workers(&build_cluster());
        *sender.state.lock() = state;
        let (to, payload) = (receiver.network.get_node(), Bytes::from(vec![7; length]));
        for _ in 0..20 {
            (sender
                .network
                .send(to, Channel::WorkerBulk, payload.clone()))
            .unwrap();
        }
        for _ in 0..20 {
            let incoming = timeout(TIMEOUT, receiver.inbox.recv()).await.unwrap();
            assert!(incoming.unwrap().payload == payload);
        }
        assert_eq!(sender.sockets.lock().len(), 1);
    }
}

#[tokio::test]
async fn small_messages_open_stripes_once_a_near_link_has_become_lossy() {
    let [sender, mut receiver] = start_model_workers(&build_cluster());
    let to = receiver.network.get_node();
    *sender.state.lock() = NEAR_STATE;
    let transfer = async {
        while sender.sockets.lock().len() < 2 {
            for _ in 0..40 {
                (sender
                    .network
                    .send(to, Channel::Worker, vec![7; 1000].into()))
                .unwrap();
            }
            for _ in 0..40 {
                receiver.inbox.recv().await.unwrap();
            }
            *sender.state.lock() = LOSSY_STATE;
        }
    };
    timeout(TIMEOUT, transfer).await.unwrap();
}

#[tokio::test]
async fn each_raft_frame_updates_the_segment_counts() {
    let cluster = build_cluster();
    let [sender, mut receiver] = ["ledger:0:0", "ledger:0:1"]
        .map(|name| start_model_node(&cluster, parse_node(name), Dialer::default()));
    let to = receiver.network.get_node();
    for sent_segment_count in 1..4 {
        *sender.state.lock() = TcpState {
            sent_segment_count,
            ..NEAR_STATE
        };
        sender
            .network
            .send(to, Channel::Raft, Bytes::new())
            .unwrap();
        receiver.inbox.recv().await.unwrap();
        let (sent_count, _) = sender.network.get_segment_counts(to, Channel::Raft);
        assert_eq!(sent_count, u64::from(sent_segment_count));
    }
}

#[tokio::test]
async fn requests_and_responses_are_striped_on_every_channel_with_calls() {
    for (client, server, channel) in [
        ("ledger:0:0", "ledger:0:1", Channel::Raft),
        ("worker:0:0", "ledger:0:1", Channel::Ledger),
        ("bank:bank-00", "bank:bank-01", Channel::Agent),
        ("ledger:0:0", "bank:bank-01", Channel::Batch),
        ("ledger:0:0", "ledger:0:1", Channel::Inputs),
    ] {
        for is_response_large in [false, true] {
            let cluster = build_cluster();
            let [client, mut server] = [client, server]
                .map(|name| start_model_node(&cluster, parse_node(name), Dialer::default()));
            let to = server.network.get_node();
            let sockets = [&client, &server][usize::from(is_response_large)]
                .sockets
                .clone();
            // One side of each call is only the length of the other.
            let exchange = async {
                while sockets.lock().len() < MAX_CONNECTION_COUNT {
                    let mut pairs = std::collections::BTreeMap::new();
                    let mut calls = Vec::new();
                    for payload in build_payloads() {
                        let mut pair = [payload.len().to_string().into(), payload];
                        pair.rotate_left(usize::from(!is_response_large));
                        let [request, response] = pair;
                        calls.push((
                            client.network.call(to, channel, request.clone(), TIMEOUT),
                            response.clone(),
                        ));
                        pairs.insert(request, response);
                    }
                    while !pairs.is_empty() {
                        let incoming = server.inbox.recv().await.unwrap();
                        (incoming.responder).respond(pairs.remove(&incoming.payload).unwrap());
                    }
                    for (call, expected) in calls {
                        assert!(call.await.unwrap() == expected);
                    }
                }
            };
            timeout(TIMEOUT, exchange).await.unwrap();
            assert_eq!(sockets.lock().len(), MAX_CONNECTION_COUNT);
            assert!(client.network.get_segment_counts(to, channel).0 > 0);
        }
    }
}

#[tokio::test]
async fn idle_stripes_close_without_losing_a_message_and_open_again() {
    let cluster = build_cluster();
    let [sender, mut receiver] = start_model_workers(&cluster);
    let is_pool_full = || sender.sockets.lock().len() >= MAX_CONNECTION_COUNT;
    transfer_payloads(&sender, &mut receiver, Channel::WorkerBulk, is_pool_full).await;
    let get_socket_name = |socket| std::fs::read_link(format!("/proc/self/fd/{socket}")).ok();
    let sockets = Vec::from_iter(
        (sender.sockets.lock().iter()).map(|&socket| (socket, get_socket_name(socket))),
    );
    let count_open_sockets = || {
        (sockets
            .iter()
            .filter(|(socket, name)| get_socket_name(*socket) == *name))
        .count()
    };

    // The receiver finds the stripes idle while the sender goes on writing to them.
    receiver.state.lock().idle_duration = IDLE_INTERVAL;
    tokio::time::pause();
    tokio::time::advance(IDLE_INTERVAL).await;
    tokio::time::resume();
    transfer_payloads(&sender, &mut receiver, Channel::WorkerBulk, || {
        count_open_sockets() == 1
    })
    .await;
    sender.sockets.lock().clear();
    transfer_payloads(&sender, &mut receiver, Channel::WorkerBulk, is_pool_full).await;
    assert_eq!(count_open_sockets(), 1, "the primary connection stays");
}

#[tokio::test]
async fn a_session_ends_with_a_failed_stripe_or_too_many_and_takes_none_of_another_session() {
    let cluster = build_cluster();
    let (server, topology) = (parse_node("ledger:0:1"), cluster.topology.borrow().clone());
    let (_network, mut inbox) = cluster.start_node(server);
    let connect = async |session_id, is_stripe| {
        let identity = &cluster.identities[&parse_node("ledger:0:0")];
        let (dialer, id) = (
            Dialer::default(),
            ConnectionId {
                session_id,
                is_stripe,
            },
        );
        (identity
            .connect(&dialer, &topology, server, Channel::Raft, id)
            .await)
            .unwrap()
            .0
    };
    let is_closed = async |mut stream: Stream| {
        timeout(TIMEOUT, stream.reader.read_u8())
            .await
            .unwrap()
            .is_err()
    };

    let primary = connect(2, false).await;
    let mut stripe = connect(1, true).await;
    let request = Frame::new(FrameKind::Request, 0, Bytes::new());
    drop(stripe.writer.write_all(&request.encode_header()).await);
    assert!(is_closed(stripe).await && inbox.try_recv().is_none());
    drop(connect(2, true).await);
    assert!(is_closed(primary).await);

    let (primary, mut stripes) = (connect(3, false).await, Vec::new());
    for _ in 0..=2 * MAX_CONNECTION_COUNT {
        stripes.push(connect(3, true).await);
    }
    assert!(is_closed(primary).await);
}

#[tokio::test]
async fn a_process_connects_to_replicas_before_it_calls_them_and_reconnects() {
    let cluster = build_cluster();
    let [client, peer] = ["ledger:0:0", "ledger:0:1"].map(parse_node);
    let _client = cluster.start_node(client);
    for _ in 0..2 {
        assert_eq!(accept_connection(&cluster, peer).await.1.node, client);
    }
}

#[tokio::test]
async fn an_open_channel_connects_on_a_lan_before_its_first_frame_and_reconnects() {
    let cluster = build_cluster();
    let [client, peer] = ["bank:bank-00", "bank:bank-01"].map(parse_node);
    let agent = start_model_node(&cluster, client, Dialer::default());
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
    let client = start_model_node(&cluster, parse_node("bank:bank-00"), dialer);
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
