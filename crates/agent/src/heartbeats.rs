//! Tells a shard's leader that this agent answers, and receives the late agents.

use std::{
    mem::take,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::heartbeat::{HEARTBEAT_INTERVAL_MS, Heartbeat};
use bulwark_types::{
    ids::ShardId,
    outage::{MIN_OUTAGE_DELAY_MS, MIN_SATURATED_OUTAGE_DELAY_MS},
};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout_at},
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

/// Notices that the agent waits for a CPU. Its utilization does not show that, since a thread counts as
/// idle until it runs.
#[derive(Default)]
struct StarvationMeter {
    starved_at: Option<Instant>,
}

impl StarvationMeter {
    /// Runs `task`, and meanwhile measures how late a timer fires.
    async fn measure_during<T>(&mut self, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        loop {
            let due_at = Instant::now() + Duration::from_millis(HEARTBEAT_INTERVAL_MS);
            let output = timeout_at(due_at, &mut task).await;
            if due_at.elapsed() >= Duration::from_millis(MIN_OUTAGE_DELAY_MS.into()) {
                self.starved_at = Some(Instant::now());
            }
            if let Ok(output) = output {
                return output;
            }
        }
    }

    fn is_starved(&self) -> bool {
        let lifetime = Duration::from_millis(MIN_SATURATED_OUTAGE_DELAY_MS.into());
        self.starved_at
            .is_some_and(|time| time.elapsed() < lifetime)
    }
}

/// Answers each of the leader's responses with the next heartbeat. The leader paces them.
pub async fn send_heartbeats_forever(agent: Arc<Agent>, shard_id: ShardId) {
    let shard = &agent.shards[&shard_id];
    let mut meter = UtilizationMeter::new(Instant::now(), measure_busy_time());
    let mut starvation = StarvationMeter::default();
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
        let inbound_delay = match agent.is_isolated.load(Ordering::Relaxed) {
            true => Some(Duration::MAX),
            false => shard.reachability.get_outage_duration(now),
        };
        let inbound_delay_ms = inbound_delay.unwrap_or_default().as_millis().try_into();
        let heartbeat = Heartbeat {
            contribution_delay_ms: (agent.contributor.core.delay_meter.get_delay_ms(now))
                .max(inbound_delay_ms.unwrap_or(u32::MAX)),
            is_saturated: utilization >= SATURATED_UTILIZATION || starvation.is_starved(),
            has_fault: agent.readiness.has_fault(),
            submissions,
            report_id,
        };
        let request = (shard.ledger).send_heartbeat(heartbeat);
        let result = starvation.measure_during(request).await;
        let is_unreachable = result.is_ok() && !has_replica_connection(&agent.network, shard_id);
        (shard.reachability).record_sample(is_unreachable, Instant::now());
        match result {
            Ok(response) => {
                shard.late_agents.replace_list(&response.late_agents);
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
    use tokio::time::advance;

    use super::*;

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

    #[tokio::test(start_paused = true)]
    async fn late_timer_is_starvation_and_slow_response_is_not() {
        let (mut meter, duration) = (StarvationMeter::default(), Duration::from_secs(5));
        meter.measure_during(sleep(duration)).await;
        assert!(!meter.is_starved());
        meter.measure_during(advance(duration)).await;
        assert!(meter.is_starved());
        meter.measure_during(sleep(duration)).await;
        assert!(!meter.is_starved());
    }
}
