//! The adaptive timeout of a round.

use std::time::Duration;

use crate::WorkerConfig;

/// Tracks the mean and the deviation of recent rounds, as TCP does for round trips (RFC 6298).
#[derive(Default)]
pub(super) struct RoundTimer {
    mean: Duration,
    deviation: Duration,
}

impl RoundTimer {
    pub(super) fn record_round(&mut self, config: &WorkerConfig, duration: Duration) {
        let duration = duration.min(config.max_round_timeout);
        self.deviation = (self.deviation * 7 + self.mean.abs_diff(duration)) / 8;
        self.mean = (self.mean * 15 + duration) / 16;
    }

    /// Returns the timeout of a round that has timed out `timeout_count` times.
    pub(super) fn get_timeout(&self, config: &WorkerConfig, timeout_count: u32) -> Duration {
        let timeout = (self.mean * 2 + self.deviation * 4).max(config.min_round_timeout);
        (timeout * (1 << timeout_count.min(4))).min(config.max_round_timeout)
    }
}
