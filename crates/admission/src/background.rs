//! How many blocks may be in flight with background rows.
//!
//! Invariant: such a row starts only while the shard's delay stays near that without them. So a rise of the live
//! load finds little in flight.

use bulwark_types::time::Timestamp;

use crate::constants::*;

/// The shortest delay of the shard without background rows. The shortest delay of all does not follow a moderate
/// rise, such as that of a slower network, and background rows would then never have room.
///
/// Invariant: it rises only after a pause of those rows, since it would otherwise follow the queue that they cause.
#[derive(Default)]
pub struct ForegroundDelay {
    delay_ms: f64,
    /// Of the previous and of the current period of [`BACKGROUND_HISTORY_MS`], so that a short fault raises nothing.
    minimums_ms: [f64; 2],
    period_start: Option<Timestamp>,
    /// When a background row has last started beside another row.
    pub released_at: Timestamp,
    /// When `delay_ms` could last rise.
    measured_at: Timestamp,
}

impl ForegroundDelay {
    /// Records the delay of the latest results.
    pub fn add_sample(&mut self, delay_ms: f64, now: Timestamp) {
        let period_start = self.period_start.get_or_insert(now);
        if now.get_ms_since(*period_start) >= BACKGROUND_HISTORY_MS {
            (self.minimums_ms, *period_start) = ([self.minimums_ms[1], delay_ms], now);
        }
        self.minimums_ms[1] = self.minimums_ms[1].min(delay_ms);
        self.delay_ms = self.delay_ms.min(delay_ms);
        // The background rows take one delay to end, and the next rows take another.
        if now.get_ms_since(self.released_at) as f64 >= 2.0 * delay_ms + BACKGROUND_PAUSE_MS {
            (self.delay_ms, self.measured_at) = (self.minimums_ms[0].min(self.minimums_ms[1]), now);
        }
    }

    /// Returns the blocks that may be in flight, at a measured `rate` and with a shortest delay of `min_ms`.
    pub fn compute_max_blocks(&self, min_ms: f64, rate: f64, now: Timestamp) -> f64 {
        if now.get_ms_since(self.measured_at) >= BACKGROUND_PAUSE_INTERVAL_MS {
            return 0.0;
        }
        let add_queue = |delay_ms: f64| MARGIN_FACTOR * delay_ms + BACKGROUND_QUEUE_MS;
        let target_ms = add_queue(self.delay_ms).min(MAX_FOREGROUND_DELAY_FACTOR * self.delay_ms);
        rate * target_ms.max(add_queue(min_ms))
    }
}
