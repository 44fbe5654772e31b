//! Measured rates and delays.
//!
//! Invariant: each estimate returns to its initial value without samples, so a refusal cannot perpetuate itself.

use bulwark_types::time::Timestamp;

use crate::constants::{MAX_INTERVAL_MS, MAX_TARGET_MS, MEMORY_MS, SMOOTHING_MS};

/// Returns the part of a sample's weight that remains after `elapsed_ms`.
pub fn compute_decay(elapsed_ms: u64, time_constant_ms: f64) -> f64 {
    (-(elapsed_ms as f64) / time_constant_ms).exp()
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
    pub(super) last_duration_ms: u64,
    /// Without decay.
    pub(super) total_block_count: u64,
    last_result_at: Timestamp,
}

impl StageRate {
    /// Records a row whose result was logged at `now`, `duration_ms` after its lease.
    pub fn record_result(&mut self, block_count: u64, duration_ms: u64, now: Timestamp) {
        // A short lease after a stall ends it.
        let mean_ms = self.weighted_duration_ms / self.block_count.max(1.0);
        if mean_ms > MAX_TARGET_MS.max(2.0 * duration_ms as f64) {
            (self.block_count, self.busy_ms, self.weighted_duration_ms) = (0.0, 0.0, 0.0);
        }
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.last_result_at, now));
        let [decay, slow_decay] = [SMOOTHING_MS, MEMORY_MS]
            .map(|time_constant_ms| compute_decay(elapsed_ms, time_constant_ms));
        self.total_block_count += block_count;
        self.last_duration_ms = duration_ms;
        let block_count = block_count as f64;
        self.block_count = decay * self.block_count + block_count;
        self.lasting_block_count = slow_decay * self.lasting_block_count + block_count;
        self.busy_ms = (decay * self.busy_ms + duration_ms.min(elapsed_ms) as f64).max(1.0);
        self.weighted_duration_ms =
            decay * self.weighted_duration_ms + block_count * duration_ms as f64;
    }

    fn compute_weight(&self, time_constant_ms: f64, now: Timestamp) -> f64 {
        compute_decay(now.get_ms_since(self.last_result_at), time_constant_ms)
    }

    pub(super) fn compute_lasting_throughput(&self, now: Timestamp) -> f64 {
        self.compute_weight(MEMORY_MS, now) * self.lasting_block_count / MEMORY_MS
    }

    /// Returns the lasting throughput at the last result.
    pub(super) fn get_last_throughput(&self) -> f64 {
        self.lasting_block_count / MEMORY_MS
    }

    /// Returns the mean duration of the recent rows.
    pub(super) fn compute_duration_ms(&self, now: Timestamp) -> f64 {
        self.compute_weight(MEMORY_MS, now) * self.weighted_duration_ms / self.block_count.max(1.0)
    }

    /// Returns the rate while the group had work. That is a lower bound on its capacity: idle time does not lower it,
    /// and slow rows that finish together do not raise it.
    pub(super) fn compute_service_rate(&self, now: Timestamp) -> f64 {
        self.compute_weight(MEMORY_MS, now) * self.block_count / self.busy_ms.max(1.0)
    }
}

/// The lowest of the latest delays. A burst does not raise it; a standing queue or a slow network does.
#[derive(Default)]
pub struct RecentMinimum {
    /// Of the previous and of the current period.
    minimums_ms: [u64; 2],
    period_start: Option<Timestamp>,
}

impl RecentMinimum {
    fn measure_age_ms(&self, now: Timestamp) -> f64 {
        (self.period_start).map_or(f64::INFINITY, |start| now.get_ms_since(start) as f64)
    }

    pub fn add_sample(&mut self, delay_ms: u64, now: Timestamp) {
        let (age_ms, [_, current_ms]) = (self.measure_age_ms(now), self.minimums_ms);
        if age_ms < MAX_INTERVAL_MS {
            self.minimums_ms[1] = current_ms.min(delay_ms);
            return;
        }
        self.period_start = Some(now);
        self.minimums_ms = match age_ms < MEMORY_MS {
            true => [current_ms, delay_ms],
            false => [delay_ms; 2],
        };
    }

    pub fn get_delay_ms(&self, now: Timestamp) -> f64 {
        match self.measure_age_ms(now) < MEMORY_MS {
            true => self.minimums_ms[0].min(self.minimums_ms[1]) as f64,
            false => 0.0,
        }
    }
}

/// A sum divided by its time, both with exponential decay.
#[derive(Clone, Copy, Default)]
pub struct RecentRate {
    sum: f64,
    duration_ms: f64,
}

impl RecentRate {
    /// Starts as if `rate` had been observed for `duration_ms`.
    pub fn new(rate: f64, duration_ms: u64) -> Self {
        let duration_ms = duration_ms as f64;
        Self {
            sum: rate * duration_ms,
            duration_ms,
        }
    }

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
            assert!(compute_rate(now.add_ms(10_000)) < compute_rate(now) / 20.0);
        }
    }

    #[test]
    fn minimum_ignores_a_burst_follows_a_lasting_delay_and_expires() {
        let mut minimum = RecentMinimum::default();
        for (time_ms, delay_ms, expected_ms) in [(0, 20, 20.0), (300, 400, 20.0), (600, 500, 400.0)]
        {
            minimum.add_sample(delay_ms, Timestamp(time_ms));
            assert_eq!(minimum.get_delay_ms(Timestamp(time_ms)), expected_ms);
        }
        assert_eq!(minimum.get_delay_ms(Timestamp(4000)), 0.0);
    }
}
