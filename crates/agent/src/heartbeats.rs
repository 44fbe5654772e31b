//! Tells a shard's leader that this agent answers, and receives the late agents.

use std::{
    mem::take,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::heartbeat::{HEARTBEAT_INTERVAL_MS, Heartbeat};
use bulwark_types::ids::ShardId;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use crate::{agent::Agent, reachability::has_replica_connection};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Threads that are busy for this fraction of the time have a queue of tasks.
const SATURATED_UTILIZATION: f64 = 0.9;

/// Returns the mean time for which the runtime's threads have not been idle.
fn measure_busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    let durations =
        (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index));
    durations.sum::<Duration>() / metrics.num_workers() as u32
}

/// Measures over at least one heartbeat interval. The runtime reports busy time in batches, and the
/// leader answers a returning agent at once, so a shorter period would make an idle agent saturated.
struct UtilizationMeter {
    sampled_at: Instant,
    busy_time: Duration,
    utilization: f64,
}

impl UtilizationMeter {
    fn new(now: Instant, busy_time: Duration) -> Self {
        Self {
            sampled_at: now,
            busy_time,
            utilization: 0.0,
        }
    }

    /// Returns the utilization of the last complete period, given the total `busy_time` at `now`.
    fn measure_utilization(&mut self, now: Instant, busy_time: Duration) -> f64 {
        let period = now - self.sampled_at;
        if period >= Duration::from_millis(HEARTBEAT_INTERVAL_MS) {
            self.utilization = (busy_time - self.busy_time).div_duration_f64(period);
            (self.sampled_at, self.busy_time) = (now, busy_time);
        }
        self.utilization
    }
}

/// Returns the part of `storage_delay_ms` in which the journal's thread has not worked for other requests, and which
/// no load can therefore cause. An infinite delay stays so.
fn subtract_queue(storage_delay_ms: u32, journal_utilization: f64) -> u32 {
    match storage_delay_ms {
        u32::MAX => u32::MAX,
        delay_ms => (f64::from(delay_ms) * (1.0 - journal_utilization)) as u32,
    }
}

/// Answers each of the leader's responses with the next heartbeat. The leader paces them.
pub async fn send_heartbeats_forever(agent: Arc<Agent>, shard_id: ShardId) {
    let shard = &agent.shards[&shard_id];
    let mut meter = UtilizationMeter::new(Instant::now(), measure_busy_time());
    let journal = &agent.contributor.journal;
    let mut journal_meter = UtilizationMeter::new(Instant::now(), journal.get_busy_time());
    let mut unanswered_report = None;
    loop {
        let (report_id, submissions) = (unanswered_report.take()).unwrap_or_else(|| {
            (
                rand::random(),
                take(&mut *shard.unreported_submissions.lock()),
            )
        });
        let now = Instant::now();
        let utilization = meter.measure_utilization(now, measure_busy_time());
        let journal_utilization = journal_meter.measure_utilization(now, journal.get_busy_time());
        let storage_delay_ms = agent.contributor.core.delay_meter.get_delay_ms(now);
        let inbound_delay = match agent.is_isolated.load(Ordering::Relaxed) {
            true => Some(Duration::MAX),
            false => shard.reachability.get_outage_duration(now),
        };
        let inbound_delay_ms = inbound_delay.unwrap_or_default().as_millis().try_into();
        let heartbeat = Heartbeat {
            contribution_delay_ms: subtract_queue(storage_delay_ms, journal_utilization)
                .max(inbound_delay_ms.unwrap_or(u32::MAX)),
            is_saturated: utilization.max(journal_utilization) >= SATURATED_UTILIZATION,
            has_fault: agent.readiness.has_fault(),
            submissions,
            report_id,
        };
        let result = shard.ledger.send_heartbeat(heartbeat).await;
        let is_unreachable = result.is_ok() && !has_replica_connection(&agent.network, shard_id);
        (shard.reachability).record_sample(is_unreachable, Instant::now());
        match result {
            Ok(response) => {
                shard.late_agents.replace_list(&response.late_agents);
                shard.raise_clock(response.ledger_time);
                if response.lacks_available_group && shard.is_ready() {
                    shard.request_refresh();
                }
            }
            Err(error) => {
                tracing::debug!(%error, "cannot send a heartbeat");
                unanswered_report = Some((report_id, submissions));
                shard.late_agents.replace_list(&[]);
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_of_the_journal_is_no_delay_of_its_disk() {
        for (utilization, expected_ms) in [(0.0, 3000), (0.75, 750), (1.2, 0)] {
            assert_eq!(subtract_queue(3000, utilization), expected_ms);
            assert_eq!(subtract_queue(u32::MAX, utilization), u32::MAX);
        }
    }

    #[test]
    fn busy_start_is_no_saturation_and_busy_interval_is() {
        let (start, to_duration) = (Instant::now(), Duration::from_millis);
        let mut meter = UtilizationMeter::new(start, Duration::ZERO);
        let mut is_saturated = |time_ms, busy_ms| {
            meter.measure_utilization(start + to_duration(time_ms), to_duration(busy_ms))
                >= SATURATED_UTILIZATION
        };
        assert!(!is_saturated(5, 20));
        assert!(!is_saturated(255, 25));
        assert!(is_saturated(505, 275));
        assert!(is_saturated(510, 275));
    }
}
