//! Measures one shard of five replicas in one process, with real files and fsync and no sockets.
//!
//! Usage: `replication_benchmark JOBS_PER_SECOND [SECONDS] [MIN_ENTRY_INTERVAL_MS]`. A job is one
//! command of 3,500 bytes and 2.5 commands of 300 bytes, offered in open loop. `TMPDIR` selects
//! the disk, and `TOKIO_WORKER_THREADS` the number of threads.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/support/mod.rs"]
mod support;

use std::error::Error;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bulwark_consensus::{Config, Replica};
use bytes::Bytes;
use futures::future::join_all;
use support::{REPLICA_COUNT, Shard};

/// The commands of two jobs.
const COMMAND_SIZES: [usize; 7] = [3500, 300, 300, 300, 3500, 300, 300];
const COMMANDS_PER_JOB: f64 = 3.5;

/// Returns this process's user and system time, from Linux's counters of 10 ms ticks.
fn read_cpu_ms() -> Result<f64, Box<dyn Error>> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? * 10.0)
}

/// Returns the latency of each command from its proposal, or `None` if it failed.
async fn offer_load(
    leader: Replica<u64>,
    job_rate: f64,
    duration: Duration,
) -> Vec<Option<Duration>> {
    let payload = Bytes::from(vec![7; 3500]);
    let (start, command_rate) = (Instant::now(), job_rate * COMMANDS_PER_JOB);
    let (mut sent_count, mut tasks) = (0, Vec::new());
    while start.elapsed() < duration {
        let (now, due_count) = (
            Instant::now(),
            (start.elapsed().as_secs_f64() * command_rate) as usize,
        );
        let sizes =
            (sent_count..due_count).map(|position| COMMAND_SIZES[position % COMMAND_SIZES.len()]);
        let proposals: Vec<_> = sizes
            .map(|size| leader.propose(payload.slice(..size)))
            .collect();
        tasks.push(tokio::spawn(async move {
            let mut latencies = Vec::with_capacity(proposals.len());
            for proposal in proposals {
                latencies.push(proposal.await.ok().map(|_| now.elapsed()));
            }
            latencies
        }));
        sent_count = due_count;
        let next_due = start
            + Duration::from_secs_f64(
                ((sent_count + 1) as f64 / command_rate).min(duration.as_secs_f64()),
            );
        tokio::time::sleep_until(next_due.into()).await;
    }
    join_all(tasks)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |position, default: f64| {
        std::env::args()
            .nth(position)
            .map_or(Ok(default), |text| text.parse())
    };
    let (job_rate, seconds) = (parse_argument(1, 20_000.0)?, parse_argument(2, 10.0)?);
    let mut config = Config::new(0, REPLICA_COUNT);
    config.min_entry_interval = Duration::from_secs_f64(
        parse_argument(3, config.min_entry_interval.as_secs_f64() * 1e3)? / 1e3,
    );
    let shard = Shard::create(config).await;
    let leader = shard.wait_for_leader().await;

    let (cpu_before, calls_before) = (read_cpu_ms()?, shard.call_count.load(Ordering::Relaxed));
    let results = tokio::spawn(offer_load(
        leader.clone(),
        job_rate,
        Duration::from_secs_f64(seconds),
    ))
    .await?;
    let cpu_ms = read_cpu_ms()? - cpu_before;
    let message_count = 2 * (shard.call_count.load(Ordering::Relaxed) - calls_before);

    let mut latencies: Vec<_> = results.iter().flatten().collect();
    latencies.sort();
    let get_quantile = |fraction: f64| latencies.get((latencies.len() as f64 * fraction) as usize);
    let job_count = latencies.len() as f64 / COMMANDS_PER_JOB;
    println!(
        "{:.0} jobs/s, {} failed commands, {:.3} CPU-ms/job, {:.2} cores, {:.0} entries/s, {:.0} messages/s, latency p50 {:.1?} p99 {:.1?}",
        job_count / seconds,
        results.len() - latencies.len(),
        cpu_ms / job_count,
        cpu_ms / 1e3 / seconds,
        leader.get_statistics().applied_index as f64 / seconds,
        message_count as f64 / seconds,
        get_quantile(0.5).copied().unwrap_or(&Duration::ZERO),
        get_quantile(0.99).copied().unwrap_or(&Duration::ZERO),
    );
    Ok(())
}
