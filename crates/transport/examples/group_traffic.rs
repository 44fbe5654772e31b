//! Sends one worker's traffic to the other members of its group, and prints delivery times and CPU time.
//!
//!     group_traffic PROCESS_DIRECTORY NAME START_UNIX_SECONDS SECONDS BULK_MBIT ROUND_RATE SMALL_RATE
//!
//! Run it for each member, with the directories of `bulwark init`. The rates are for each peer. A
//! time runs from the send until the receiver's acknowledgement, a small message, has arrived.

use std::{
    env,
    error::Error,
    fs,
    net::Ipv4Addr,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bulwark_protocol::{ids::NodeId, topology::Topology};
use bulwark_transport::{Channel, Identity, Network};
use bytes::{Buf, BufMut, Bytes};
use cpu_time::ProcessTime;
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout_at},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A batch of preprocessing, a large round of a job, and a small one.
const CLASSES: [(Channel, usize); 3] = [
    (Channel::WorkerBulk, 600_000),
    (Channel::Worker, 25_000),
    (Channel::Worker, 200),
];
/// The class index, and the send time in microseconds. An acknowledgement is only this header.
const HEADER_LENGTH: usize = 9;
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
const DRAIN_DURATION: Duration = Duration::from_secs(1);

/// Sends messages of a class as a Poisson process, or periodically if they are bulk.
async fn send_messages(
    network: Network,
    peer: NodeId,
    class_index: usize,
    rate: f64,
    [start, end]: [Instant; 2],
) {
    let (channel, length) = CLASSES[class_index];
    let payload = Bytes::from(vec![7; length]);
    let mut send_time = start;
    loop {
        let interval = match channel {
            Channel::WorkerBulk => 1.0,
            _ => -(1.0 - rand::random::<f64>()).ln(),
        };
        send_time += Duration::from_secs_f64(interval / rate);
        if send_time >= end {
            return;
        }
        sleep_until(send_time).await;
        let mut header = vec![class_index as u8];
        header.put_u64(start.elapsed().as_micros() as u64);
        let _ = network.send_parts(peer, channel, [header.into(), payload.clone()]);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [directory, name, numbers @ ..] = &arguments[..] else {
        return Err("expected a process directory and a process name".into());
    };
    let numbers: Vec<f64> = numbers
        .iter()
        .map(|text| text.parse())
        .collect::<Result<_, _>>()?;
    let (&[start_seconds, seconds, bulk_mbit, round_rate, small_rate], NodeId::Worker(worker)) =
        (&numbers[..], name.parse()?)
    else {
        return Err("expected a worker's name and five numbers".into());
    };
    let (directory, node) = (Path::new(directory), NodeId::Worker(worker));
    let topology: Arc<Topology> =
        serde_json::from_slice(&fs::read(directory.join("topology.json"))?)?;
    let endpoint = topology
        .get_endpoint(node)
        .ok_or("the topology lacks the worker")?;
    let port = endpoint
        .address
        .rsplit(':')
        .next()
        .unwrap_or_default()
        .parse()?;
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await?;
    let identity = Identity::load(node, &directory.join("identity"))?;
    let (network, mut inbox) =
        Network::start(identity, watch::channel(topology.clone()).1, listener);

    sleep(Duration::from_secs_f64(start_seconds).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?))
        .await;
    let (start, cpu_start) = (Instant::now(), ProcessTime::now());
    let end = start + WARM_UP_DURATION + Duration::from_secs_f64(seconds);
    let rates = [
        bulk_mbit * 1e6 / 8.0 / CLASSES[0].1 as f64,
        round_rate,
        small_rate,
    ];
    for (peer, _) in topology.list_endpoints() {
        if matches!(peer, NodeId::Worker(other) if other.group == worker.group && other != worker) {
            for (index, &rate) in rates.iter().enumerate().filter(|&(_, &rate)| rate > 0.0) {
                tokio::spawn(send_messages(
                    network.clone(),
                    peer,
                    index,
                    rate,
                    [start, end],
                ));
            }
        }
    }
    let (mut times_ms, mut received_length) = (CLASSES.map(|_| Vec::new()), 0);
    while let Ok(Some(mut incoming)) = timeout_at(end + DRAIN_DURATION, inbox.recv()).await {
        received_length += incoming.payload.len();
        if incoming.payload.len() > HEADER_LENGTH {
            let header = Bytes::copy_from_slice(&incoming.payload[..HEADER_LENGTH]);
            let _ = network.send(incoming.from, Channel::Worker, header);
            continue;
        }
        let class_index = usize::from(incoming.payload.get_u8());
        let send_time = start + Duration::from_micros(incoming.payload.get_u64());
        if send_time >= start + WARM_UP_DURATION {
            times_ms[class_index].push(send_time.elapsed().as_millis());
        }
    }
    let cpu_ns = cpu_start.elapsed().as_nanos();
    println!(
        r#"{{"received_bytes": {received_length}, "cpu_ns": {cpu_ns}, "times_ms": {times_ms:?}}}"#
    );
    Ok(())
}
