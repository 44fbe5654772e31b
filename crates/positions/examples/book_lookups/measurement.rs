//! Open-loop lookups, timed from their scheduled arrival, and the resident memory.

use std::{fs, ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, ensure};
use bulwark_positions::Position;
use bulwark_types::borrower_id::BorrowerId;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::workload::{Workload, build_schemes, format_borrower_id};

/// Calls `get_position` at the workload's rate until `is_finished`, and describes the latencies. Fails unless
/// each position is that of a generation which `list_generations` allows when the lookup starts.
pub async fn measure_lookups<F: Future<Output = Result<Position>> + Send + 'static>(
    workload: Workload,
    get_position: impl Fn(BorrowerId) -> F,
    list_generations: impl Fn() -> RangeInclusive<u64>,
    is_finished: impl Fn(Duration) -> bool,
) -> Result<String> {
    let (start, schemes) = (Instant::now(), build_schemes());
    let (mut lookups, mut latencies) = (JoinSet::new(), Vec::new());
    for index in 0.. {
        let offset = Duration::from_secs(1) * index / workload.rate;
        if is_finished(offset) {
            break;
        }
        if offset > start.elapsed() {
            sleep_until(start + offset).await;
        }
        let (borrower, mut generations) = (workload.draw_borrower(), list_generations());
        let position = get_position(schemes.parse_request(&format_borrower_id(borrower))?);
        lookups.spawn(async move {
            let amounts = position.await?.get_amounts();
            ensure!(
                generations
                    .any(|generation| workload.compute_position(borrower, generation) == amounts),
                "borrower {borrower} has the wrong position {amounts:?}"
            );
            Ok((start + offset).elapsed())
        });
        while let Some(latency) = lookups.try_join_next() {
            latencies.push(latency??);
        }
    }
    for latency in lookups.join_all().await {
        latencies.push(latency?);
    }
    let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let last_index = latencies.len().checked_sub(1).context("no lookup ran")?;
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[last_index * percent / 100]);
    Ok(format!(
        "{} lookups, all right, {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}",
        latencies.len()
    ))
}

/// Returns a field of `/proc/self/status`: `VmRSS` for the resident memory, or `VmHWM` for its peak.
pub fn read_memory_bytes(field: &str) -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes = (status.lines().find(|line| line.starts_with(field)))
        .and_then(|line| line.split_whitespace().nth(1));
    Ok(1024
        * kibibytes
            .context("the process status lacks the field")?
            .parse::<u64>()?)
}

/// Describes how far the resident memory and its peak exceed `idle_bytes`.
pub fn describe_memory(workload: Workload, idle_bytes: u64) -> Result<String> {
    let [resident, peak] = [read_memory_bytes("VmRSS")?, read_memory_bytes("VmHWM")?]
        .map(|bytes| bytes.saturating_sub(idle_bytes) as f64 / workload.loan_count as f64);
    Ok(format!(
        "{resident:.1} resident bytes for each loan, {peak:.1} at the peak"
    ))
}
