//! Sends one kind of a shard's traffic over loopback, and prints its latency, CPU time and connections.
//!
//!     traffic_latency group|inputs|leases|contributions SECONDS
//!
//! Run it in a network namespace whose loopback interface has the delay and loss of interest. Every
//! link has been open and idle for a second when the load starts, and every message counts.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    sync::Arc,
    time::Duration,
};

use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{Channel, Inbox, Network, testing::TestNetwork};
use bulwark_types::ids::NodeId;
use bytes::{Buf, BufMut, Bytes};
use cpu_time::ProcessTime;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIMEOUT: Duration = Duration::from_secs(5);
static ZEROS: [u8; 600_000] = [0; _];

/// A Poisson process of calls to all of `peers` at once, or of messages if `response_length` is 0.
#[derive(Clone)]
struct Flow {
    from: NodeId,
    peers: Vec<NodeId>,
    channel: Channel,
    length: usize,
    response_length: u32,
    rate: f64,
    seed: u64,
}

/// Latencies in milliseconds by request length. A call's is that of its slowest response.
struct Recorder {
    start: Instant,
    latencies: Mutex<BTreeMap<usize, Vec<u128>>>,
}

impl Recorder {
    fn record_latency(&self, length: usize, send_time: Instant) {
        let latency = send_time.elapsed().as_millis();
        (self.latencies.lock().entry(length).or_default()).push(latency);
    }
}

fn build_flows(scenario: &str) -> Vec<Flow> {
    let list_nodes = |count, get_name: fn(usize) -> String| -> Vec<NodeId> {
        let parse_name = |index| get_name(index).parse().expect("a process name");
        (0..count).map(parse_name).collect()
    };
    // Five members would saturate the one thread that runs them all.
    let members = list_nodes(3, |index| format!("worker:0:{index}"));
    let coordinators = list_nodes(20, |index| format!("worker:{index}:0"));
    let replicas = list_nodes(3, |index| format!("ledger:0:{index}"));
    let banks = list_nodes(60, |index| format!("bank:bank-{index:02}"));
    let mut flows = Vec::new();
    let mut add_flow = |from, peers: &[NodeId], channel, length, response_length, rate| {
        let peers = peers.iter().copied().filter(|&peer| peer != from).collect();
        flows.push(Flow {
            from,
            peers,
            channel,
            length,
            response_length,
            rate,
            seed: flows.len() as u64,
        });
    };
    match scenario {
        "group" => {
            for &from in &members {
                add_flow(from, &members, Channel::WorkerBulk, 600_000, 0, 6.25);
                add_flow(from, &members, Channel::Worker, 40_000, 0, 10.0);
                add_flow(from, &members, Channel::Worker, 200, 0, 30.0);
            }
        }
        "inputs" => {
            add_flow(banks[0], &replicas, Channel::Ledger, 58_000, 20, 105.0);
            for &from in &banks[1..11] {
                add_flow(from, &replicas, Channel::Ledger, 58_001, 20, 3.0);
            }
        }
        "leases" => {
            for &from in &coordinators {
                add_flow(from, &replicas[..1], Channel::Ledger, 100, 29_000, 25.0);
            }
        }
        "contributions" => {
            for &from in &banks {
                add_flow(from, &banks, Channel::Agent, 200, 1000, 2.0);
            }
        }
        _ => panic!("unknown scenario {scenario}"),
    }
    flows
}

fn build_payload(length: usize, response_length: u32, send_offset: Duration) -> [Bytes; 2] {
    let mut header = Vec::new();
    header.put_u32(response_length);
    header.put_u64(send_offset.as_micros() as u64);
    let padding = Bytes::from_static(&ZEROS[header.len()..length]);
    [header.into(), padding]
}

async fn serve_inbox(mut inbox: Inbox, recorder: Arc<Recorder>) {
    while let Some(mut incoming) = inbox.recv().await {
        let length = incoming.payload.len();
        match incoming.payload.get_u32() as usize {
            0 => {
                let send_offset = Duration::from_micros(incoming.payload.get_u64());
                recorder.record_latency(length, recorder.start + send_offset);
            }
            length => incoming.responder.respond(ZEROS[..length].into()),
        }
    }
}

async fn call_peers(network: &Network, flow: &Flow, length: usize, response_length: u32) -> bool {
    let payload = Bytes::from(build_payload(length, response_length, Duration::ZERO).concat());
    let start_call = |&peer| network.call(peer, flow.channel, payload.clone(), TIMEOUT);
    let mut is_answered = true;
    for call in Vec::from_iter(flow.peers.iter().map(start_call)) {
        is_answered &= call.await.is_ok();
    }
    is_answered
}

/// Returns how many latencies the flow records if nothing is lost.
async fn run_flow(network: Network, flow: Flow, recorder: Arc<Recorder>, end: Instant) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(flow.seed);
    let (mut send_time, mut expected_count) = (Instant::now(), 0);
    loop {
        send_time += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / flow.rate);
        if send_time >= end {
            return expected_count;
        }
        sleep_until(send_time).await;
        if flow.response_length == 0 {
            for &peer in &flow.peers {
                let parts = build_payload(flow.length, 0, recorder.start.elapsed());
                let _ = network.send_parts(peer, flow.channel, parts);
                expected_count += 1;
            }
            continue;
        }
        let (network, flow, recorder) = (network.clone(), flow.clone(), recorder.clone());
        expected_count += 1;
        tokio::spawn(async move {
            let call_time = Instant::now();
            if call_peers(&network, &flow, flow.length, flow.response_length).await {
                recorder.record_latency(flow.length, call_time);
            }
        });
    }
}

fn count_connections() -> usize {
    fs::read_dir("/proc/self/fd").map_or(0, Iterator::count) / 2
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [scenario, seconds] = &Vec::from_iter(env::args().skip(1))[..] else {
        panic!("expected a scenario and a duration in seconds");
    };
    let duration = Duration::from_secs(seconds.parse().expect("SECONDS is an integer"));
    let flows = build_flows(scenario);
    let senders = BTreeSet::from_iter(flows.iter().map(|flow| flow.from));
    let bank_count = (senders
        .iter()
        .filter(|node| matches!(node, NodeId::Agent(_))))
    .count()
    .max(5);
    let cluster =
        TestNetwork::new(TestCluster::new(bank_count as _, 20, &mut rand::rng()).topology);
    let recorder = Arc::new(Recorder {
        start: Instant::now(),
        latencies: Mutex::default(),
    });
    let mut networks = BTreeMap::new();
    for &node in cluster.identities.keys() {
        if senders.contains(&node) || !matches!(node, NodeId::Worker(_)) {
            let (network, inbox) = cluster.start_node(node);
            tokio::spawn(serve_inbox(inbox, recorder.clone()));
            networks.insert(node, network);
        }
    }
    for flow in &flows {
        while !call_peers(&networks[&flow.from], flow, 100, 1).await {}
    }
    sleep(Duration::from_secs(1)).await;

    let (cpu_start, idle_connection_count) = (ProcessTime::now(), count_connections());
    let end = Instant::now() + duration;
    let start_flow =
        |flow: Flow| run_flow(networks[&flow.from].clone(), flow, recorder.clone(), end);
    let tasks: JoinSet<_> = flows.into_iter().map(start_flow).collect();
    let mut missing_count: usize = tasks.join_all().await.into_iter().sum();
    let added_count = count_connections().saturating_sub(idle_connection_count);
    sleep(Duration::from_secs(2)).await;
    for (length, latencies) in recorder.latencies.lock().iter_mut() {
        missing_count -= latencies.len();
        latencies.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
        print!("{length} B: {p50} / {p99} / {max} ms; ");
    }
    let cpu_ms = cpu_start.elapsed().as_millis() / u128::from(duration.as_secs());
    println!("{missing_count} missing; {cpu_ms} CPU-ms/s; {added_count} more connections");
}
