//! Measured rates and delays.
//!
//! Invariant: each estimate returns to its initial value without samples, so a refusal cannot perpetuate itself.

use bulwark_types::time::Timestamp;

use crate::constants::*;

/// Returns the part of a sample's weight that remains after `elapsed_ms`.
pub fn compute_decay(elapsed_ms: u64, time_constant_ms: f64) -> f64 {
    (-(elapsed_ms as f64) / time_constant_ms).exp()
}

/// The same from `time` until `now`.
fn compute_weight(time: Timestamp, time_constant_ms: f64, now: Timestamp) -> f64 {
    compute_decay(now.get_ms_since(time), time_constant_ms)
}

/// The results of one group. Sums decay exponentially, and rates are in blocks per millisecond.
#[derive(Debug, Clone, Copy, Default)]
pub struct StageRate {
    block_count: f64,
    /// Like `block_count`, over [`MEMORY_MS`].
    lasting_block_count: f64,
    /// The time in which the group had a lease.
    busy_ms: f64,
    /// The sum of blocks times duration.
    weighted_duration_ms: f64,
    last_duration_ms: u64,
    /// Without decay.
    pub(super) total_block_count: u64,
    last_result_at: Timestamp,
}

impl StageRate {
    /// Records a row whose result was logged at `now`, `duration_ms` after its lease.
    pub fn record_result(&mut self, block_count: u64, duration_ms: u64, now: Timestamp) {
        // A short lease after a stall ends it.
        let mean_ms = self.weighted_duration_ms / self.block_count.max(1.0);
        if mean_ms > (MARGIN_FACTOR * MAX_TARGET_MS).max(2.0 * duration_ms as f64) {
            (self.block_count, self.busy_ms, self.weighted_duration_ms) = (0.0, 0.0, 0.0);
        }
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.last_result_at, now));
        let decay = compute_decay(elapsed_ms, SMOOTHING_MS);
        // The time by which a stall has delayed this row does not count against the throughput.
        let stall_ms = duration_ms.saturating_sub((GROWTH_FACTOR * mean_ms) as u64);
        let slow_decay = compute_decay(elapsed_ms.saturating_sub(stall_ms), MEMORY_MS);
        self.total_block_count += block_count;
        self.last_duration_ms = duration_ms;
        let block_count = block_count as f64;
        self.block_count = decay * self.block_count + block_count;
        self.lasting_block_count = slow_decay * self.lasting_block_count + block_count;
        self.busy_ms = (decay * self.busy_ms + duration_ms.min(elapsed_ms) as f64).max(1.0);
        self.weighted_duration_ms =
            decay * self.weighted_duration_ms + block_count * duration_ms as f64;
    }

    /// Returns when the lease of the last result was granted.
    pub(super) fn get_last_start(&self) -> Timestamp {
        self.last_result_at.subtract_ms(self.last_duration_ms)
    }

    /// Returns the lasting throughput at the last result.
    pub(super) fn get_last_throughput(&self) -> f64 {
        self.lasting_block_count / MEMORY_MS
    }

    /// Returns the mean duration of the recent rows.
    pub(super) fn compute_duration_ms(&self, now: Timestamp) -> f64 {
        let weight = compute_weight(self.last_result_at, MEMORY_MS, now);
        weight * self.weighted_duration_ms / self.block_count.max(1.0)
    }

    /// Returns the rate while the group had work. That is a lower bound on its capacity: idle time does not lower it,
    /// and slow rows that finish together do not raise it.
    pub(super) fn compute_service_rate(&self, now: Timestamp) -> f64 {
        compute_weight(self.last_result_at, PROOF_MS, now) * self.block_count
            / self.busy_ms.max(1.0)
    }
}

/// The recent, the shortest and the longest value of a delay. Each is 0 before the first sample.
#[derive(Default)]
pub struct Delay {
    pub recent_ms: f64,
    pub min_ms: f64,
    /// The longest recent sample, with exponential decay.
    peak_ms: f64,
    sampled_at: Option<Timestamp>,
}

impl Delay {
    pub fn add_sample(&mut self, delay_ms: f64, now: Timestamp) {
        self.peak_ms = self.get_peak_ms(now).max(delay_ms);
        let Some(time) = self.sampled_at.replace(now) else {
            (self.recent_ms, self.min_ms) = (delay_ms, delay_ms);
            return;
        };
        let decay = compute_decay(now.get_ms_since(time).max(1), DELAY_SMOOTHING_MS);
        self.recent_ms = delay_ms + decay * (self.recent_ms - delay_ms);
        self.min_ms = self.min_ms.min(delay_ms);
    }

    /// Forgets all but the shortest sample.
    pub fn clear_recent(&mut self) {
        (self.recent_ms, self.peak_ms) = (self.min_ms, self.min_ms);
    }

    pub fn get_peak_ms(&self, now: Timestamp) -> f64 {
        compute_weight(self.sampled_at.unwrap_or_default(), MEMORY_MS, now) * self.peak_ms
    }

    /// Returns the delay behind `queue_ms` of work. It is the shortest one on an idle shard, and even that is forgotten, so
    /// a slow sample cannot refuse the rows that would replace it.
    pub fn predict_ms(&self, queue_ms: f64, now: Timestamp) -> f64 {
        let weight = compute_weight(self.sampled_at.unwrap_or_default(), PROOF_MS, now);
        (self.recent_ms).min(weight * self.min_ms.min(MAX_TARGET_MS) + queue_ms)
    }

    /// Returns the margin for `delay_ms`, on the part that exceeds the shortest delay.
    pub fn compute_margin_ms(&self, delay_ms: f64) -> f64 {
        (MARGIN_FACTOR - 1.0) * (delay_ms - self.min_ms).max(0.0)
    }
}

/// A delay without a queue. It falls with any shorter sample.
///
/// Invariant: it rises only to a delay that the scheduler's own load cannot have caused. A queue builds up gradually,
/// and grows until rows are held back. So a delay that doubles at once and then stays constant is latency.
#[derive(Default)]
pub struct Baseline {
    /// 0 until a rise has been confirmed.
    confirmed_ms: f64,
    /// The part of the last sample that the [`crate::PathDelays`] explain.
    path_ms: f64,
    /// The start and the shortest sample of each period of [`STEP_PERIOD_MS`] since such a step.
    periods: Vec<(Timestamp, f64)>,
    pub delay: Delay,
}

impl Baseline {
    pub fn add_sample(&mut self, delay_ms: f64, path_ms: f64, has_backlog: bool, now: Timestamp) {
        self.path_ms = path_ms.min(delay_ms);
        let max_ms = GROWTH_FACTOR * self.get_min_ms() + QUEUE_RANGE_MS.start;
        let is_step = self.delay.sampled_at.is_some()
            && self.delay.recent_ms < (QUEUE_FRACTION * max_ms).min(delay_ms / MARGIN_FACTOR);
        self.delay.add_sample(delay_ms, now);
        self.confirmed_ms = self.confirmed_ms.min(delay_ms);
        if has_backlog || delay_ms <= max_ms {
            return self.periods.clear();
        }
        match &mut self.periods[..] {
            [] if !is_step => {}
            [.., (start, min_ms)] if now < start.add_ms(STEP_PERIOD_MS) => {
                *min_ms = min_ms.min(delay_ms)
            }
            // The first period has the messages that were in transit.
            &mut [_, (_, earlier_ms), (_, later_ms)] => {
                if later_ms <= GROWTH_RATE_FACTOR * earlier_ms {
                    self.confirmed_ms = earlier_ms.min(later_ms);
                    return self.periods.clear();
                }
                self.periods[2] = (now, delay_ms);
            }
            _ => self.periods.push((now, delay_ms)),
        }
    }

    /// Records that a smaller load has not shortened the recent delay.
    pub fn confirm_recent(&mut self) {
        self.confirmed_ms = self.delay.recent_ms;
    }

    pub fn get_confirmed_ms(&self) -> f64 {
        self.confirmed_ms.max(self.path_ms)
    }

    /// Returns the confirmed delay, or else the shortest one.
    pub fn get_min_ms(&self) -> f64 {
        self.get_confirmed_ms().max(self.delay.min_ms)
    }
}

/// A sum divided by its time, both with exponential decay.
#[derive(Clone, Copy, Default)]
pub struct RecentRate {
    sum: f64,
    duration_ms: f64,
}

impl RecentRate {
    pub fn advance_time(&mut self, elapsed_ms: u64, time_constant_ms: f64) {
        let decay = compute_decay(elapsed_ms, time_constant_ms);
        self.sum *= decay;
        self.duration_ms = decay * self.duration_ms + (1.0 - decay) * time_constant_ms;
    }

    pub fn add_value(&mut self, value: f64) {
        self.sum += value;
    }

    /// Returns the sum per millisecond.
    pub fn get_rate(&self) -> f64 {
        self.sum / self.duration_ms.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_finish_together_prove_their_cost_over_their_duration() {
        for duration_ms in [50, 2000] {
            let (mut rate, now) = (StageRate::default(), Timestamp(60_000));
            (0..8).for_each(|_| rate.record_result(100, duration_ms, now));
            let compute_rate = |time| rate.compute_service_rate(time);
            assert_eq!(compute_rate(now), 800.0 / duration_ms as f64);
            assert_eq!(rate.compute_duration_ms(now), duration_ms as f64);
            let later = now.add_ms(3 * PROOF_MS as u64);
            assert!(compute_rate(later) < compute_rate(now) / 20.0);
        }
    }
}
