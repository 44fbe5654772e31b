//! Delivery, multiplexing, limits and reconnection.

mod support;

use std::time::Duration;

use bulwark_transport::{CallError, Channel, Inbox, Network, SendError};
use bulwark_types::ids::NodeId;
use bytes::Bytes;
use support::{TIMEOUT, build_network, call_peer, parse_node, spawn_name_server};
use tokio::time::timeout;

#[tokio::test]
async fn messages_of_every_size_arrive_intact_and_once() {
    let cluster = build_network();
    let (client, server) = (parse_node("worker:0:0"), parse_node("worker:1:1"));
    let ((network, _), (_server, mut inbox)) =
        (cluster.start_node(client), cluster.start_node(server));
    let mut payloads: Vec<Bytes> = [0, 1, 16_375, 16_376, 16_384, 70_000, 8 << 20, 5, 300_000]
        .map(|length| (0..length).map(|index| (index % 251) as u8).collect())
        .into();
    // A request is never dropped as stale, so this also waits out a slow handshake.
    let (first_result, _) = tokio::join!(call_peer(&network, server, Channel::WorkerBulk), async {
        drop(inbox.recv().await)
    });
    assert_eq!(first_result, Err(CallError::Unanswered));
    for payload in &payloads {
        network
            .send(server, Channel::WorkerBulk, payload.clone())
            .unwrap();
    }
    while !payloads.is_empty() {
        let incoming = inbox.recv().await.unwrap();
        assert_eq!(
            (incoming.from, incoming.channel),
            (client, Channel::WorkerBulk)
        );
        let index = (payloads.iter()).position(|payload| *payload == incoming.payload);
        payloads.remove(index.expect("the payload was sent, and has not arrived before"));
    }
}

#[tokio::test]
async fn responses_in_reverse_order_reach_their_calls() {
    let cluster = build_network();
    let server = parse_node("bank:bank-01");
    let ((network, _), (_server, mut inbox)) = (
        cluster.start_node(parse_node("bank:bank-00")),
        cluster.start_node(server),
    );
    let calls: Vec<_> = (0..500)
        .map(|index| network.call(server, Channel::Agent, index.to_string().into(), TIMEOUT))
        .collect();
    let mut requests = Vec::new();
    while requests.len() < calls.len() {
        requests.push(inbox.recv().await.unwrap());
    }
    for request in requests.into_iter().rev() {
        request.responder.respond(request.payload);
    }
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(call.await.unwrap(), index.to_string());
    }
}

#[tokio::test]
async fn errors_tell_whether_the_request_left() {
    let cluster = build_network();
    let server = parse_node("bank:bank-01");
    let (network, _) = cluster.start_node(parse_node("bank:bank-00"));
    let short_timeout = Duration::from_millis(50);
    let result = network
        .call(server, Channel::Agent, "cancelled".into(), short_timeout)
        .await;
    assert_eq!(result, Err(CallError::NotSent(SendError::Unreachable)));

    let (server_network, mut inbox) = cluster.start_node(server);
    let call = network.call(server, Channel::Agent, "received".into(), TIMEOUT);
    let incoming = inbox.recv().await.unwrap();
    assert_eq!(incoming.payload, "received");
    assert_eq!(
        network
            .call(server, Channel::Agent, Bytes::new(), short_timeout)
            .await,
        Err(CallError::TimedOut)
    );
    drop(server_network);
    assert_eq!(call.await, Err(CallError::Disconnected));

    let (_restarted, inbox) = cluster.start_node(server);
    spawn_name_server(inbox);
    assert_eq!(
        call_peer(&network, server, Channel::Agent).await.unwrap(),
        "bank:bank-00"
    );
}

#[tokio::test]
async fn an_oversized_payload_is_not_sent() {
    let cluster = build_network();
    let (network, _) = cluster.start_node(parse_node("bank:bank-00"));
    let limit = Channel::Agent.get_max_request_length();
    let result = network.send(
        parse_node("bank:bank-01"),
        Channel::Agent,
        vec![0; limit + 1].into(),
    );
    assert_eq!(
        result,
        Err(SendError::TooLarge {
            length: limit + 1,
            limit
        })
    );
}

#[tokio::test]
async fn a_peer_that_does_not_read_fills_only_its_own_queue() {
    let cluster = build_network();
    let (stalled, healthy) = (parse_node("bank:bank-01"), parse_node("bank:bank-02"));
    let (network, _) = cluster.start_node(parse_node("bank:bank-00"));
    let (_stalled, _unread_inbox) = cluster.start_node(stalled);
    let (_healthy, inbox) = cluster.start_node(healthy);
    spawn_name_server(inbox);
    let payload = Bytes::from(vec![0; 1 << 20]);
    let mut accepted_mib = 0;
    while network
        .send(stalled, Channel::Agent, payload.clone())
        .is_ok()
    {
        accepted_mib += 1;
        assert!(
            accepted_mib < 64,
            "the queue, the socket buffers or the inbox are unbounded"
        );
        call_peer(&network, healthy, Channel::Agent).await.unwrap();
    }
    assert_eq!(
        network.send(stalled, Channel::Agent, payload),
        Err(SendError::QueueFull)
    );
    call_peer(&network, healthy, Channel::Agent).await.unwrap();
}

#[tokio::test]
async fn workers_share_one_connection_and_fall_back_when_it_closes() {
    let cluster = build_network();
    let (low, high) = (parse_node("worker:0:0"), parse_node("worker:0:1"));
    let (high_network, mut high_inbox) = cluster.start_node(high);
    // Nothing accepts at the address of `low`, so only its own connection can reach it.
    let other_listener = cluster.get_listener(parse_node("worker:0:2"));
    let (low_network, mut low_inbox) = Network::start(
        cluster.identities[&low].clone(),
        cluster.topology.subscribe(),
        cluster.records.clone(),
        other_listener,
    );
    send_until_received(&low_network, high, &mut high_inbox).await;
    send_until_received(&high_network, low, &mut low_inbox).await;

    drop(low_network);
    let (_restarted, mut low_inbox) = cluster.start_node(low);
    send_until_received(&high_network, low, &mut low_inbox).await;
}

async fn send_until_received(network: &Network, to: NodeId, inbox: &mut Inbox) {
    let attempts = async {
        loop {
            network
                .send(to, Channel::Worker, "message".into())
                .expect("the queue has room");
            if let Ok(Some(incoming)) = timeout(Duration::from_millis(50), inbox.recv()).await {
                return incoming.from;
            }
        }
    };
    assert_eq!(timeout(TIMEOUT, attempts).await, Ok(network.get_node()));
}

async fn wait_for_batch_link(network: &Network, peer: NodeId, is_open: bool) {
    let polls = async {
        while network.has_outbound_connection(peer, Channel::Batch) != is_open {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    (timeout(TIMEOUT, polls).await).expect("the link reaches the expected state");
}

#[tokio::test]
async fn the_first_batch_message_opens_the_links_to_all_members_and_they_reopen() {
    let cluster = build_network();
    let [agent, first, other] = ["bank:bank-00", "worker:0:0", "worker:1:4"].map(parse_node);
    let (network, _) = cluster.start_node(agent);
    let worker = cluster.start_node(other);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(!network.has_outbound_connection(other, Channel::Batch));

    network.send(first, Channel::Batch, Bytes::new()).unwrap();
    wait_for_batch_link(&network, other, true).await;
    drop(worker);
    wait_for_batch_link(&network, other, false).await;
    let _worker = cluster.start_node(other);
    wait_for_batch_link(&network, other, true).await;
}

#[tokio::test]
async fn a_replica_connects_to_a_peer_that_starts_without_waiting_for_its_retry_time() {
    let cluster = build_network();
    let (replica, _) = cluster.start_node(parse_node("ledger:0:3"));
    let peers = ["bank:bank-00", "worker:0:0"].map(parse_node);
    drop(replica.open_channel(Channel::Batch));
    for peer in peers {
        drop(cluster.get_listener(peer).accept().await.unwrap());
    }
    tokio::time::sleep(Duration::from_millis(100)).await;

    // The paused clock does not advance while this task is runnable.
    tokio::time::pause();
    let _peers = peers.map(|peer| cluster.start_node(peer));
    let (start, mut remaining_step_count) = (std::time::Instant::now(), 20);
    while !(peers.iter()).all(|&peer| replica.has_outbound_connection(peer, Channel::Batch)) {
        assert!(start.elapsed() < TIMEOUT);
        tokio::time::advance(Duration::from_millis(u64::from(remaining_step_count > 0))).await;
        remaining_step_count -= 1;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_calls_from_threads_without_a_runtime_are_answered_across_restarts() {
    let cluster = build_network();
    let (network, _) = cluster.start_node(parse_node("ledger:0:0"));
    let agent = parse_node("bank:bank-00");
    for _ in 0..2 {
        let (server, mut inbox) = cluster.start_node(agent);
        tokio::spawn(async move {
            while let Some(request) = inbox.recv().await {
                request.responder.respond(request.payload);
            }
        });
        let start_calls = || {
            let lengths = (0..500).map(|index| if index == 250 { 3 << 20 } else { index });
            Vec::from_iter(lengths.map(|length| {
                let payload = Bytes::from(vec![length as u8; length]);
                (
                    network.call(agent, Channel::Batch, payload.clone(), TIMEOUT),
                    payload,
                )
            }))
        };
        // The first round has no connection yet.
        for _ in 0..2 {
            let calls = std::thread::scope(|scope| {
                [(); 4]
                    .map(|()| scope.spawn(start_calls))
                    .map(|thread| thread.join().unwrap())
            });
            for (call, expected) in calls.into_iter().flatten() {
                assert!(call.await.unwrap() == expected);
            }
        }
        drop(server);
        wait_for_batch_link(&network, agent, false).await;
    }
}

#[tokio::test]
async fn a_routed_channel_is_served_while_the_first_runtime_is_blocked() {
    let cluster = build_network();
    let (client, server) = (parse_node("bank:bank-00"), parse_node("bank:bank-01"));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build().unwrap();
    let (server_network, _inbox) = cluster.start_node(server);
    let network = {
        let _context = runtime.enter();
        spawn_name_server(server_network.route_channel(Channel::Agent, runtime.handle().clone()));
        cluster.start_node(client).0
    };
    let expected = Ok(Bytes::from(client.to_string()));
    assert_eq!(call_peer(&network, server, Channel::Agent).await, expected);
    let call = runtime.spawn(async move { call_peer(&network, server, Channel::Agent).await });
    let thread = std::thread::spawn(move || runtime.block_on(call).unwrap());
    assert_eq!(thread.join().unwrap(), expected);
}
