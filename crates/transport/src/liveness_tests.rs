//! Real connections on loopback, whose sockets report retransmission timeouts on demand.

use std::{collections::BTreeSet, os::fd::RawFd, sync::Arc, time::Duration};

use bulwark_sealing::testing::TestCluster;
use bulwark_types::ids::NodeId;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::{
    CallError, Channel, Inbox, Network, Responder,
    dialer::Dialer,
    inbound::Server,
    liveness::STALL_TIMEOUT_COUNT,
    tcp_state::{ACKNOWLEDGEMENT_TIMEOUT, TcpState},
    testing::TestNetwork,
};

const TIMEOUT: Duration = Duration::from_secs(30);

/// A replica at which the client has an open call.
struct Replica {
    node: NodeId,
    /// The client's end of the connection.
    socket: RawFd,
    call: BoxFuture<'static, Result<Bytes, CallError>>,
    responder: Responder,
    process: (Network, Inbox),
}

/// A worker with one connection to each of three replicas. None has unacknowledged data.
struct IdleClient {
    network: Network,
    replicas: Vec<Replica>,
    stalled_sockets: Arc<Mutex<BTreeSet<RawFd>>>,
    cluster: TestNetwork,
}

async fn start_idle_client() -> IdleClient {
    let cluster =
        TestNetwork::new(TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology);
    let [known_sockets, stalled_sockets] = [(); 2].map(|()| Arc::new(Mutex::new(BTreeSet::new())));
    let (known, stalled) = (known_sockets.clone(), stalled_sockets.clone());
    let read_state = Arc::new(move |socket| {
        known.lock().insert(socket);
        Ok(TcpState {
            timeout_count: STALL_TIMEOUT_COUNT * u8::from(stalled.lock().contains(&socket)),
            ..TcpState::read(socket)?
        })
    });
    let client: NodeId = "worker:0:0".parse().unwrap();
    let (identity, topology) = (cluster.identities[&client].clone(), &cluster.topology);
    let (server, _) = Server::new(
        identity,
        topology.subscribe(),
        Dialer::default(),
        read_state,
    );
    let network = Network::start_server(
        server,
        cluster.records.clone(),
        cluster.get_listener(client),
    );
    let mut replicas = Vec::new();
    for index in 0..3 {
        let node = format!("ledger:0:{index}").parse().unwrap();
        let (earlier_sockets, mut process) =
            (known_sockets.lock().clone(), cluster.start_node(node));
        let call = network.call(node, Channel::Ledger, Bytes::new(), TIMEOUT);
        let responder = process.1.recv().await.unwrap().responder;
        replicas.push(Replica {
            node,
            socket: (&*known_sockets.lock() - &earlier_sockets)
                .pop_first()
                .unwrap(),
            call: call.boxed(),
            responder,
            process,
        });
    }
    sleep(ACKNOWLEDGEMENT_TIMEOUT).await;
    IdleClient {
        network,
        replicas,
        stalled_sockets,
        cluster,
    }
}

#[tokio::test]
async fn one_stall_closes_the_idle_connections_that_are_dropped_too() {
    let client = start_idle_client().await;
    let [busy, idle, healthy] = <[Replica; 3]>::try_from(client.replicas).ok().unwrap();
    (client.stalled_sockets.lock()).extend([busy.socket, idle.socket]);
    (client
        .network
        .send(busy.node, Channel::Ledger, Bytes::new()))
    .unwrap();
    assert!(matches!(idle.call.await, Err(CallError::Disconnected)));
    healthy.responder.respond(Bytes::new());
    healthy.call.await.unwrap();
}

#[tokio::test]
async fn single_stall_of_an_idle_link_is_reported_and_loses_no_call() {
    let mut client = start_idle_client().await;
    let replica = client.replicas.remove(0);
    let mut is_failing = (client.network.watch_link(replica.node, Channel::Ledger)).unwrap();
    client.stalled_sockets.lock().insert(replica.socket);
    for expected in [true, false] {
        let change = is_failing.wait_for(|&actual| actual == expected);
        timeout(TIMEOUT, change).await.unwrap().unwrap();
        client.stalled_sockets.lock().clear();
    }
    replica.responder.respond(Bytes::new());
    replica.call.await.unwrap();
}

#[tokio::test]
async fn dropped_idle_connection_for_rounds_is_found_before_a_lease_needs_it() {
    let client = start_idle_client().await;
    let member = "worker:0:1".parse().unwrap();
    let _process = client.cluster.start_node(member);
    let link = (client.network.get_link(member, Channel::WorkerRounds)).unwrap();
    let wait_until = async |condition: &dyn Fn() -> bool| {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    (timeout(TIMEOUT, wait_until(&|| link.has_session())).await).unwrap();
    sleep(ACKNOWLEDGEMENT_TIMEOUT).await;
    let is_other = |socket: &RawFd| client.replicas.iter().all(|entry| entry.socket != *socket);
    (client.stalled_sockets.lock()).extend((0..4096).filter(is_other));
    (timeout(TIMEOUT, wait_until(&|| link.is_failing())).await).unwrap();
}

#[tokio::test]
async fn stalled_inbound_connection_stays_open_and_is_not_working() {
    let client = start_idle_client().await;
    let (network, replica) = (&client.network, &client.replicas[0]);
    let wait_until_working = async |expected| {
        while network.has_working_inbound_connection(replica.node, Channel::Batch) != expected {
            // The response is the write whose retransmissions show a stall.
            let call =
                (replica.process.0).call(network.get_node(), Channel::Batch, Bytes::new(), TIMEOUT);
            drop(call.await);
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, wait_until_working(true)).await.unwrap();
    let is_inbound = |socket: &RawFd| client.replicas.iter().all(|entry| entry.socket != *socket);
    (client.stalled_sockets.lock()).extend((0..4096).filter(is_inbound));
    timeout(TIMEOUT, wait_until_working(false)).await.unwrap();
    assert!(network.has_inbound_connection(replica.node, Channel::Batch));
    client.stalled_sockets.lock().clear();
    timeout(TIMEOUT, wait_until_working(true)).await.unwrap();
}

#[tokio::test]
async fn checking_an_idle_inbound_connection_shows_that_it_is_dropped() {
    let client = start_idle_client().await;
    let (network, replica) = (&client.network, &client.replicas[0]);
    (replica
        .process
        .0
        .send(network.get_node(), Channel::Batch, Bytes::new()))
    .unwrap();
    let wait_until_working = async |expected| {
        while network.has_working_inbound_connection(replica.node, Channel::Batch) != expected {
            network.check_inbound_connections([replica.node], Channel::Batch);
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, wait_until_working(true)).await.unwrap();
    sleep(ACKNOWLEDGEMENT_TIMEOUT).await;
    let is_inbound = |socket: &RawFd| client.replicas.iter().all(|entry| entry.socket != *socket);
    (client.stalled_sockets.lock()).extend((0..4096).filter(is_inbound));
    timeout(TIMEOUT, wait_until_working(false)).await.unwrap();
}
