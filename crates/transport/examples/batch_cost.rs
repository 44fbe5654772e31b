//! Measures what the `batch` channel costs on loopback: opening its connections, keeping them, and
//! the messages of a batch. Each process is a runtime, and the figures are the sum of both ends.
//!
//! For each batch the leader calls 60 agents, which send an input to three members and respond.
//!
//! Usage: `batch_cost GROUP_COUNT BATCHES_PER_SECOND INPUT_LENGTH AGENT_THREAD_COUNT IDLE_SECONDS`

use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{Channel, Inbox, Network, testing::TestNetwork};
use bulwark_types::ids::NodeId;
use bytes::Bytes;
use cpu_time::ProcessTime;
use futures::future::join_all;
use tokio::{
    runtime::Builder,
    time::{Instant, interval, sleep},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AGENT_COUNT: u16 = 60;
const REQUEST_LENGTH: usize = 1000;
const VOTE_LENGTH: usize = 100;
const LOAD_SECONDS: u32 = 4;

static RECEIVED_INPUT_COUNT: AtomicU32 = AtomicU32::new(0);

/// The first byte of a request is the index of its group.
async fn serve_peers(network: Network, mut inbox: Inbox, workers: Vec<NodeId>, input: Bytes) {
    while let Some(incoming) = inbox.recv().await {
        if let NodeId::Agent(_) = incoming.from {
            assert_eq!(incoming.payload, input);
            RECEIVED_INPUT_COUNT.fetch_add(1, Ordering::Relaxed);
            continue;
        }
        for &member in &workers[5 * usize::from(incoming.payload[0])..][..3] {
            (network.send(member, Channel::Batch, input.clone())).expect("the queue has room");
        }
        incoming.responder.respond(vec![0; VOTE_LENGTH].into());
    }
}

fn read_resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has this file");
    let mut words = status.split_whitespace();
    words.find(|&word| word == "VmRSS:");
    (words.next().and_then(|word| word.parse().ok())).expect("VmRSS is a number")
}

async fn run_benchmark(arguments: [u32; 5]) {
    let [group_count, rate, input_length, thread_count, idle_seconds] = arguments;
    let topology = TestCluster::new(AGENT_COUNT, group_count as u16, &mut rand::rng()).topology;
    let cluster = TestNetwork::new(topology);
    let list_nodes = |prefix| {
        let nodes = cluster.identities.keys().copied();
        Vec::from_iter(nodes.filter(|node| node.to_string().starts_with(prefix)))
    };
    let [agents, replicas, workers] = ["bank", "ledger", "worker"].map(list_nodes);
    let (leader, _inbox) = cluster.start_node(replicas[0]);
    let mut networks = vec![leader.clone()];
    for &node in agents.iter().chain(&replicas[1..]).chain(&workers) {
        let mut builder = match node {
            NodeId::Agent(_) if thread_count > 1 => Builder::new_multi_thread(),
            _ => Builder::new_current_thread(),
        };
        builder.worker_threads(thread_count as usize).enable_all();
        let runtime = builder.build().expect("a file descriptor is free");
        let context = runtime.enter();
        let (network, inbox) = cluster.start_node(node);
        let input = vec![7; input_length as usize].into();
        let task = tokio::spawn(serve_peers(network.clone(), inbox, workers.clone(), input));
        drop(context);
        std::thread::spawn(move || runtime.block_on(task));
        networks.push(network);
    }
    let open_channel = |channel| join_all(networks.iter().map(|x| x.open_channel(channel)));
    join_all([Channel::Ledger, Channel::Agent].map(open_channel)).await;
    sleep(Duration::from_secs(2)).await;

    let connection_count =
        (agents.len() * workers.len() + replicas.len() * (agents.len() + workers.len())) as u32;
    let (start, cpu_start, first_kib) = (Instant::now(), ProcessTime::now(), read_resident_kib());
    open_channel(Channel::Batch).await;
    println!(
        "{connection_count} connections opened in {:.2?}: {:.0?} each",
        start.elapsed(),
        cpu_start.elapsed() / connection_count,
    );

    let (cpu_start, mut ticks) = (ProcessTime::now(), interval(Duration::from_secs(1) / rate));
    let mut batches = Vec::new();
    for index in 0..rate * LOAD_SECONDS {
        ticks.tick().await;
        let start = Instant::now();
        let request = Bytes::from(vec![(index % group_count) as u8; REQUEST_LENGTH]);
        let timeout = Duration::from_secs(60);
        let call = |&agent| leader.call(agent, Channel::Batch, request.clone(), timeout);
        let votes = join_all(agents.iter().map(call));
        batches.push(tokio::spawn(async move {
            assert!(votes.await.iter().all(Result::is_ok));
            start.elapsed()
        }));
    }
    let results = join_all(batches).await.into_iter();
    let mut latencies = Vec::from_iter(results.map(|result| result.expect("every agent votes")));
    let call_count = latencies.len() as u32 * u32::from(AGENT_COUNT);
    while RECEIVED_INPUT_COUNT.load(Ordering::Relaxed) < 3 * call_count {
        sleep(Duration::from_millis(1)).await;
    }
    latencies.sort();
    println!(
        "one message: {:.2?}; all votes: p50 {:.2?}, p99 {:.2?}; memory: {:.1} KiB for each connection",
        cpu_start.elapsed() / (5 * call_count),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        (read_resident_kib() - first_kib) / f64::from(connection_count),
    );

    if idle_seconds > 0 {
        let cpu_start = ProcessTime::now();
        sleep(Duration::from_secs(idle_seconds.into())).await;
        let cpu_time = cpu_start.elapsed() / idle_seconds;
        println!("all idle processes: {cpu_time:.2?} each second");
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = (std::env::args().skip(1)).map(|text| text.parse().expect("an integer"));
    let arguments = (Vec::from_iter(arguments).try_into()).expect("five arguments");
    (tokio::spawn(run_benchmark(arguments)).await).expect("the benchmark does not panic");
}
