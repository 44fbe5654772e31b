//! An agent that opens or accepts a connection for every bank at once, on a clock that stands still.

use std::{sync::Arc, time::Duration};

use bulwark_sealing::testing::TestCluster;
use bulwark_types::ids::{BankId, NodeId};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, select_all},
    poll,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::mpsc,
    task::{unconstrained, yield_now},
    time::advance,
};

use crate::{
    Channel,
    dialer::{ATTEMPT_INTERVAL, Dialer},
    handshake_pacer::{HandshakePacer, IDLE_RECONNECT_INTERVAL, MAX_CONNECT_COUNT},
    testing::TestNetwork,
    tls::ConnectionId,
};

const BANK_COUNT: u16 = 3 * MAX_CONNECT_COUNT as u16;

fn get_agent(bank: u16) -> NodeId {
    NodeId::Agent(BankId(bank).into())
}

fn create_cluster() -> TestNetwork {
    TestNetwork::new(TestCluster::new(BANK_COUNT, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology)
}

/// Lets all other tasks run until they wait. A paused clock advances only while no task is runnable.
async fn run_other_tasks() {
    for _ in 0..1000 {
        yield_now().await;
    }
}

#[tokio::test(start_paused = true)]
async fn idle_links_open_in_groups_and_delay_no_link_with_a_frame() {
    let (cluster, worker) = (create_cluster(), "worker:0:0".parse().unwrap());
    let mut listeners =
        Vec::from_iter((1..BANK_COUNT).map(|bank| cluster.get_listener(get_agent(bank))));
    let worker_listener = cluster.get_listener(worker);
    let (network, _inbox) = cluster.start_node(get_agent(0));
    run_other_tasks().await;
    network.send(worker, Channel::Batch, Bytes::new()).unwrap();
    run_other_tasks().await;
    assert!(worker_listener.accept().now_or_never().is_some());

    // No peer answers, so each attempt keeps its permit for as long as it may.
    let mut sockets = Vec::new();
    for _ in 0..5 {
        let earlier_count = sockets.len();
        listeners.retain(|listener| {
            let socket = unconstrained(listener.accept()).now_or_never();
            socket.map(|socket| sockets.push(socket)).is_none()
        });
        assert!(sockets.len() - earlier_count <= MAX_CONNECT_COUNT);
        advance(ATTEMPT_INTERVAL).await;
        run_other_tasks().await;
    }
    assert_eq!(listeners.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn replica_overtakes_the_handshakes_of_banks() {
    let (cluster, replica) = (Arc::new(create_cluster()), "ledger:0:0".parse().unwrap());
    let (sender, mut completions) = mpsc::unbounded_channel();
    let clients = (1..BANK_COUNT).map(|bank| (get_agent(bank), Channel::Agent));
    for (client, channel) in clients.chain([(replica, Channel::Batch)]) {
        let (cluster, sender) = (cluster.clone(), sender.clone());
        tokio::spawn(async move {
            let (dialer, topology) = (Dialer::default(), cluster.topology.borrow().clone());
            let id = ConnectionId::create_primary();
            let connect =
                cluster.identities[&client].connect(&dialer, &topology, get_agent(0), channel, id);
            sender.send((client, connect.await.unwrap())).unwrap();
        });
    }
    run_other_tasks().await;
    let _server = cluster.start_node(get_agent(0));
    run_other_tasks().await;
    let clients = std::iter::from_fn(|| Some(completions.try_recv().ok()?.0));
    let clients = Vec::from_iter(clients);
    assert_eq!(clients.len(), usize::from(BANK_COUNT));
    let index = clients.iter().position(|&client| client == replica);
    assert!(
        index.unwrap() < clients.len() / 4,
        "the replica has index {index:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn lost_connections_to_other_banks_reopen_gradually_and_refute_no_keys() {
    let cluster = create_cluster();
    let peers = Vec::from_iter((1..BANK_COUNT).map(get_agent));
    let (dialer, topology) = (Dialer::default(), cluster.topology.borrow().clone());
    let (network, _inbox) = cluster.start_node(get_agent(0));
    let pacer = HandshakePacer::default();
    let accept = async |peer: &NodeId| {
        let (socket, _) = cluster.get_listener(*peer).accept().await.unwrap();
        let (identity, receiver) = (&cluster.identities[peer], cluster.topology.subscribe());
        let accepted = identity.accept(&receiver, &pacer, socket).await.unwrap();
        // An inbound connection must not hasten the next attempt.
        let id = ConnectionId::create_primary();
        let connect = identity.connect(&dialer, &topology, get_agent(0), Channel::Agent, id);
        (accepted, connect.await.unwrap())
    };
    let mut handshakes = std::pin::pin!(join_all(peers.iter().map(accept)));
    let streams = loop {
        tokio::select! {
            streams = &mut handshakes => break streams,
            () = run_other_tasks() => {}
        }
    };
    advance(IDLE_RECONNECT_INTERVAL).await;
    drop(streams);

    let mut listeners = Vec::from_iter(peers.iter().map(|&peer| cluster.get_listener(peer)));
    let mut sockets = Vec::new();
    for expected_count in 1..=peers.len() {
        run_other_tasks().await;
        // The paused clock's timers have a resolution of 1 ms.
        advance(Duration::from_millis(1)).await;
        run_other_tasks().await;
        listeners.retain(|listener| {
            let socket = unconstrained(listener.accept()).now_or_never();
            socket.map(|socket| sockets.push(socket)).is_none()
        });
        assert_eq!(sockets.len(), expected_count);
        // The handshakes of the accepted sockets get no answer, and fail after their timeout.
        for &peer in peers.iter().filter(|_| expected_count <= 3) {
            assert!(!network.has_outbound_connection(peer, Channel::Agent));
            assert!(network.has_confirmed_keys(peer, Channel::Agent));
        }
        advance(IDLE_RECONNECT_INTERVAL).await;
    }
    assert_eq!(listeners.len(), 0);
}

#[tokio::test]
async fn newest_waiting_client_is_accepted_first_and_a_cancelled_one_blocks_none() {
    let pacer = HandshakePacer::default();
    let mut waits = Vec::from_iter((0..4).map(|_| Box::pin(pacer.pace_accept())));
    for wait in &mut waits {
        assert!(poll!(wait).is_pending());
    }
    // The first holds the lock, and the last would get it next.
    drop([waits.remove(0), waits.remove(2)]);
    let (_, index, others) = select_all(waits).await;
    assert_eq!(index, 1);
    join_all(others).await;
}
