//! Predicts the delay that all groups suffer together, as they do when they share saturated hosts.
//!
//! Such groups have free slots and stock, so nothing queues at the ledger: the queue is the hosts'
//! run queue. By Little's law a new job takes the running leases over the rate of results.
//! See `journal/host-saturation.md`.

use bulwark_protocol::time::Timestamp;

use super::congestion::TARGET_WAIT_MS;

/// The time constant of the sums.
const WINDOW_MS: f64 = 500.0;
/// How slowly the highest rate of results is forgotten, so that a pause is not taken for a lower capacity.
const PEAK_WINDOW_MS: f64 = 10_000.0;
/// A result is slow if it took this much longer than its group's unloaded time.
const SLOW_EXCESS_MS: f64 = 100.0;
/// The excess that a busy host may add without counting as a wait.
const TOLERATED_EXCESS_MS: f64 = 250.0;
/// Refusals bring the excess of a saturated host below this value within [`DRAIN_TIME_MS`].
const MAX_CONTROLLED_EXCESS_MS: f64 = TOLERATED_EXCESS_MS + TARGET_WAIT_MS + 50.0;
const DRAIN_TIME_MS: u64 = 3000;
/// The time constant of the rate of requests.
const DEMAND_WINDOW_MS: f64 = 1000.0;
/// The rate of requests over the highest rate of results, up to which the shard is taken to keep up.
const MAX_SUSTAINED_DEMAND: f64 = 1.25;
/// Fewer results do not give a rate.
const MIN_RESULT_COUNT: f64 = 16.0;
/// A sum below this, including the newest result, follows an idle period.
const MAX_IDLE_RESULT_COUNT: f64 = 1.1;
/// The least part of its steady value that a young sum is assumed to have reached.
const MIN_WINDOW_FRACTION: f64 = 0.25;

/// Exponentially decayed sums over the shard's results.
#[derive(Default)]
pub(super) struct SaturationEstimator {
    updated_at: Timestamp,
    result_count: f64,
    peak_result_count: f64,
    /// The time of the first result after an idle period.
    first_result_at: Timestamp,
    slow_count: f64,
    unloaded_ms: f64,
    /// Since when every result has exceeded [`MAX_CONTROLLED_EXCESS_MS`], if no overload began that.
    exceeded_since: Option<Timestamp>,
    /// The leases and refusals, and the time of the newest. Submissions would count repeats too.
    request_count: f64,
    requested_at: Timestamp,
}

impl SaturationEstimator {
    pub fn observe_request(&mut self, now: Timestamp) {
        self.request_count =
            self.request_count * get_decay(self.requested_at, now, DEMAND_WINDOW_MS) + 1.0;
        self.requested_at = now.max(self.requested_at);
    }

    pub fn observe_result(&mut self, duration_ms: f64, unloaded_ms: f64, now: Timestamp) {
        let decay = get_decay(self.updated_at, now, WINDOW_MS);
        let is_slow = duration_ms > unloaded_ms + SLOW_EXCESS_MS;
        let result_count = self.result_count * decay + 1.0;
        *self = Self {
            updated_at: now,
            result_count,
            first_result_at: match result_count < MAX_IDLE_RESULT_COUNT {
                true => now,
                false => self.first_result_at,
            },
            peak_result_count: self.get_peak_count(now).max(result_count),
            slow_count: self.slow_count * decay + f64::from(u8::from(is_slow)),
            unloaded_ms: self.unloaded_ms * decay + unloaded_ms,
            exceeded_since: (self.exceeded_since)
                .or(self.is_demand_sustainable(now).then_some(now))
                .filter(|_| duration_ms > unloaded_ms + MAX_CONTROLLED_EXCESS_MS),
            ..*self
        };
    }

    /// Returns whether refusals do not remove the excess, which is then a new delay and no queue.
    pub fn is_excess_persistent(&self, now: Timestamp) -> bool {
        (self.exceeded_since).is_some_and(|since| now.get_ms_since(since) >= DRAIN_TIME_MS)
    }

    fn get_peak_count(&self, now: Timestamp) -> f64 {
        self.peak_result_count * get_decay(self.updated_at, now, PEAK_WINDOW_MS)
    }

    /// Returns whether the shard has recently served about as many jobs as are requested now.
    pub fn is_demand_sustainable(&self, now: Timestamp) -> bool {
        let request_count =
            self.request_count * get_decay(self.requested_at, now, DEMAND_WINDOW_MS);
        request_count / DEMAND_WINDOW_MS
            <= MAX_SUSTAINED_DEMAND * self.get_peak_count(now) / WINDOW_MS
    }

    /// Forgets the results' excess, because the unloaded times are measured again.
    pub fn reset_excess(&mut self) {
        (self.slow_count, self.exceeded_since) = (0.0, None);
    }

    /// Returns 0 unless most results are slow: a burst or one paused group also adds running leases.
    /// While the demand is sustainable, `network_ms` of a result is no wait.
    pub fn predict_wait_ms(&self, running_count: usize, network_ms: f64, now: Timestamp) -> f64 {
        if self.result_count < MIN_RESULT_COUNT || self.slow_count < self.result_count / 2.0 {
            return 0.0;
        }
        let mut unloaded_ms = self.unloaded_ms / self.result_count;
        let mut result_count = self.result_count * get_decay(self.updated_at, now, WINDOW_MS);
        if self.is_demand_sustainable(now) {
            (result_count, unloaded_ms) = (self.get_peak_count(now), unloaded_ms.max(network_ms));
        }
        // After an idle period the sum covers only a part of its window.
        let window_fraction = 1.0 - get_decay(self.first_result_at, now, WINDOW_MS);
        let window_ms = WINDOW_MS * window_fraction.max(MIN_WINDOW_FRACTION);
        let duration_ms = running_count as f64 * window_ms / result_count.max(MIN_RESULT_COUNT);
        (duration_ms - unloaded_ms - TOLERATED_EXCESS_MS).max(0.0)
    }
}

fn get_decay(since: Timestamp, now: Timestamp, window_ms: f64) -> f64 {
    (-(now.get_ms_since(since) as f64) / window_ms).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_results_after_an_idle_period_give_the_true_rate() {
        // 100 results/s of 500 ms each keep 50 leases running.
        let mut estimator = SaturationEstimator::default();
        let start = Timestamp::default().add_ms(60_000);
        for elapsed_ms in (0..2000).step_by(10) {
            let now = start.add_ms(elapsed_ms);
            estimator.observe_result(500.0, 300.0, now);
            assert_eq!(estimator.predict_wait_ms(50, 0.0, now), 0.0);
        }
        assert!(estimator.predict_wait_ms(100, 0.0, start.add_ms(2000)) > 400.0);
    }
}
