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
/// A result is slow if it took this much longer than its group's unloaded time, and half as long again.
const SLOW_EXCESS_MS: f64 = 100.0;
/// The excess that a busy host may add without counting as a wait.
pub(super) const TOLERATED_EXCESS_MS: f64 = 250.0;
/// Refusals bring the excess of a saturated host below this value within [`DRAIN_TIME_MS`].
const MAX_CONTROLLED_EXCESS_MS: f64 = TOLERATED_EXCESS_MS + TARGET_WAIT_MS + 50.0;
const DRAIN_TIME_MS: u64 = 3000;
/// Fewer results do not give a rate.
const MIN_RESULT_COUNT: f64 = 16.0;

/// Exponentially decayed sums over the shard's results.
#[derive(Default)]
pub(super) struct SaturationEstimator {
    updated_at: Timestamp,
    result_count: f64,
    peak_result_count: f64,
    slow_count: f64,
    unloaded_ms: f64,
    /// Since when every result has exceeded [`MAX_CONTROLLED_EXCESS_MS`].
    exceeded_since: Option<Timestamp>,
}

impl SaturationEstimator {
    pub fn observe_result(&mut self, duration_ms: f64, unloaded_ms: f64, now: Timestamp) {
        let decay = self.get_decay(now, WINDOW_MS);
        let is_slow = duration_ms > unloaded_ms + SLOW_EXCESS_MS.max(unloaded_ms / 2.0);
        let result_count = self.result_count * decay + 1.0;
        *self = Self {
            updated_at: now,
            result_count,
            peak_result_count: (self.peak_result_count * self.get_decay(now, PEAK_WINDOW_MS))
                .max(result_count),
            slow_count: self.slow_count * decay + f64::from(u8::from(is_slow)),
            unloaded_ms: self.unloaded_ms * decay + unloaded_ms,
            exceeded_since: (duration_ms > unloaded_ms + MAX_CONTROLLED_EXCESS_MS)
                .then(|| self.exceeded_since.unwrap_or(now)),
        };
    }

    /// Returns whether refusals do not remove the excess, which is then a new delay and no queue.
    pub fn is_excess_persistent(&self, now: Timestamp) -> bool {
        (self.exceeded_since).is_some_and(|since| now.get_ms_since(since) >= DRAIN_TIME_MS)
    }

    /// Returns 0 unless most results are slow: a burst or one paused group also adds running leases.
    pub fn predict_wait_ms(&self, running_count: usize, now: Timestamp) -> f64 {
        if self.result_count < MIN_RESULT_COUNT || self.slow_count < self.result_count / 2.0 {
            return 0.0;
        }
        let result_count = self.peak_result_count * self.get_decay(now, PEAK_WINDOW_MS);
        let duration_ms = running_count as f64 * WINDOW_MS / result_count.max(MIN_RESULT_COUNT);
        (duration_ms - self.unloaded_ms / self.result_count - TOLERATED_EXCESS_MS).max(0.0)
    }

    fn get_decay(&self, now: Timestamp, window_ms: f64) -> f64 {
        (-(now.get_ms_since(self.updated_at) as f64) / window_ms).exp()
    }
}
