//! A timeout that follows the recent durations of an operation.

use std::{ops::RangeInclusive, time::Duration};

/// Tracks the mean and the deviation of the durations, as TCP does for round trips (RFC 6298).
pub(crate) struct AdaptiveTimeout {
    bounds: RangeInclusive<Duration>,
    mean: Duration,
    deviation: Duration,
}

impl AdaptiveTimeout {
    pub(crate) fn new(bounds: RangeInclusive<Duration>) -> Self {
        Self {
            bounds,
            mean: Duration::ZERO,
            deviation: Duration::ZERO,
        }
    }

    pub(crate) fn record_duration(&mut self, duration: Duration) {
        let duration = duration.min(*self.bounds.end());
        if self.mean.is_zero() {
            self.mean = duration;
        }
        self.deviation = (self.deviation * 7 + self.mean.abs_diff(duration)) / 8;
        self.mean = (self.mean * 15 + duration) / 16;
    }

    /// Returns the timeout of an operation that has timed out `timeout_count` times.
    pub(crate) fn get_timeout(&self, timeout_count: u32) -> Duration {
        let timeout = (self.mean * 2 + self.deviation * 4).max(*self.bounds.start());
        (timeout * (1 << timeout_count.min(4))).min(*self.bounds.end())
    }
}
