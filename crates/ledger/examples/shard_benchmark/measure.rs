//! The replicas' CPU time and memory, from `/proc`.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bulwark_deploy::LocalCluster;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
};
use tokio::time::sleep;

/// The unit of CPU times in `/proc`.
const TICK_MS: f64 = 10.0;
const PAGE_BYTES: u64 = 4096;
const IDLE_DURATION: Duration = Duration::from_secs(2);

pub fn list_replicas() -> impl Iterator<Item = NodeId> {
    (0..REPLICA_COUNT as u8).map(|replica| {
        NodeId::Ledger(ReplicaId {
            shard: ShardId(0),
            replica,
        })
    })
}

/// Returns, for each replica, the sum of the 1-based `fields` of its `stat` file.
fn read_statistics(cluster: &LocalCluster, fields: &[usize]) -> Result<Vec<u64>> {
    let read_sum = |node| {
        let pid = cluster.get_pid(node).context("a replica is not running")?;
        let text = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let values: Vec<_> = text.split(' ').collect();
        fields
            .iter()
            .map(|field| Ok(values[field - 1].parse::<u64>()?))
            .sum()
    };
    list_replicas().map(read_sum).collect()
}

pub fn print_memory(cluster: &LocalCluster) -> Result<()> {
    let page_counts = read_statistics(cluster, &[24])?;
    let sizes: Vec<_> = page_counts
        .iter()
        .map(|count| (count * PAGE_BYTES) >> 20)
        .collect();
    println!("resident MiB: {sizes:?}");
    Ok(())
}

/// Prints the CPU time of all replicas while the groups only report.
pub async fn print_idle_cost(cluster: &LocalCluster) -> Result<()> {
    let sum_ticks = || anyhow::Ok(read_statistics(cluster, &[14, 15])?.iter().sum::<u64>());
    sleep(IDLE_DURATION / 2).await;
    let start_ticks = sum_ticks()?;
    sleep(IDLE_DURATION).await;
    let cpu_ms = (sum_ticks()? - start_ticks) as f64 * TICK_MS;
    println!("idle: {:.0} CPU-ms/s", cpu_ms / IDLE_DURATION.as_secs_f64());
    Ok(())
}

/// Runs `operations`, which returns the latency of each, and prints their rate and cost.
pub async fn measure_operations(
    cluster: &LocalCluster,
    name: &str,
    operations: impl Future<Output = Result<Vec<Duration>>>,
) -> Result<()> {
    let (start, start_ticks) = (Instant::now(), read_statistics(cluster, &[14, 15])?);
    let mut latencies = operations.await?;
    let count = latencies.len();
    let rate = count as f64 / start.elapsed().as_secs_f64();
    let cpu_ms: Vec<_> = (read_statistics(cluster, &[14, 15])?.iter().zip(start_ticks))
        .map(|(end, start)| (end - start) as f64 * TICK_MS / count as f64)
        .collect();
    latencies.sort_unstable();
    println!(
        "{name}: {rate:.0}/s, {:.3} CPU-ms each (busiest replica {:.3}), p50 {:.1?}, p99 {:.1?}, max {:.1?}",
        cpu_ms.iter().sum::<f64>(),
        cpu_ms.iter().copied().fold(0.0, f64::max),
        latencies[count / 2],
        latencies[count * 99 / 100],
        latencies[count - 1],
    );
    Ok(())
}
