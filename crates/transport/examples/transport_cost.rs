//! Measures the CPU time of small messages and of bulk bytes between two workers on loopback.
//!
//! Both ends run on one thread, so the figures are the sum of sender and receiver.

use std::time::Duration;

use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{Channel, Inbox, Network, testing::TestNetwork};
use bulwark_types::ids::NodeId;
use bytes::Bytes;
use cpu_time::ProcessTime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct End {
    network: Network,
    inbox: Inbox,
    peer: NodeId,
}

/// Each end in turn sends `burst_count` messages of `length` bytes. Returns the CPU time per message.
async fn exchange_messages(
    ends: &mut [End; 2],
    channel: Channel,
    length: usize,
    burst_count: u32,
    turn_count: u32,
) -> Duration {
    let (payload, start) = (Bytes::from(vec![7; length]), ProcessTime::now());
    for _ in 0..turn_count {
        let [sender, receiver] = ends;
        for _ in 0..burst_count {
            (sender.network.send(sender.peer, channel, payload.clone()))
                .expect("the queue has room");
        }
        for _ in 0..burst_count {
            receiver.inbox.recv().await.expect("the network runs");
        }
        ends.swap(0, 1);
    }
    start.elapsed() / (turn_count * burst_count)
}

/// Returns the TCP segments sent in this network namespace. Run under `unshare -n` to count only these.
fn read_segment_count() -> f64 {
    let text = std::fs::read_to_string("/proc/net/snmp").expect("Linux has this file");
    let rows: Vec<_> = text
        .lines()
        .filter(|line| line.starts_with("Tcp:"))
        .collect();
    let column = rows[0]
        .split(' ')
        .zip(rows[1].split(' '))
        .find(|&(name, _)| name == "OutSegs");
    column
        .and_then(|(_, value)| value.parse().ok())
        .expect("OutSegs is a number")
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    use Channel::{Worker, WorkerBulk};
    let cluster = TestNetwork::new(TestCluster::new(5, 1, &mut rand::rng()).topology);
    let nodes = ["worker:0:0", "worker:0:1"].map(|name| name.parse().expect("a process name"));
    let mut ends = [0, 1].map(|index| {
        let (network, inbox) = cluster.start_node(nodes[index]);
        End {
            network,
            inbox,
            peer: nodes[1 - index],
        }
    });
    let benchmark = async move {
        let connection_time = exchange_messages(&mut ends, Channel::Worker, 1, 1, 2).await;
        println!("first message, with any handshake: {connection_time:.0?}");
        for (channel, length, burst_count, turn_count) in [
            (Worker, 200, 1, 50_000),
            (WorkerBulk, 200, 1, 50_000),
            (Worker, 200, 16, 10_000),
            (Worker, 8000, 1, 50_000),
            (WorkerBulk, 8000, 1, 50_000),
            (WorkerBulk, 600_000, 1, 2000),
        ] {
            let first_segment_count = read_segment_count();
            let time = exchange_messages(&mut ends, channel, length, burst_count, turn_count).await;
            let byte_ns = time.as_nanos() as f64 / length as f64;
            let segment_count =
                (read_segment_count() - first_segment_count) / f64::from(burst_count * turn_count);
            println!(
                "{channel:?}, {length} B, {burst_count} at once: {time:.1?} and {segment_count:.2} segments each, {byte_ns:.2} ns/B"
            );
        }
    };
    tokio::spawn(benchmark)
        .await
        .expect("the benchmark does not panic");
}
