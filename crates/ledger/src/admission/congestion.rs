//! Tells a standing queue from a burst that drains by itself.

use bulwark_protocol::time::Timestamp;

/// The wait at which a congested shard holds its queue.
pub(super) const TARGET_WAIT_MS: f64 = 150.0;
const WINDOW_MS: u64 = 500;
/// Congestion ends this long after the last two overloaded windows.
const RELEASE_DELAY_MS: u64 = 2000;

/// The shard is congested after two successive overloaded windows. In such a window a heavy bank was
/// refused, or the demand was not sustainable and the shortest predicted wait was above the target
/// and above the previous window's. The backlog of a pause rises once and then falls.
#[derive(Default)]
pub(super) struct CongestionDetector {
    window_end: Timestamp,
    min_wait_ms: f64,
    previous_min_wait_ms: f64,
    has_refusal: bool,
    overloaded_window_count: u32,
    congested_until: Timestamp,
}

impl CongestionDetector {
    /// Records a predicted wait, and returns whether the shard is congested.
    pub fn observe_wait(&mut self, wait_ms: f64, is_sustainable: bool, now: Timestamp) -> bool {
        if now >= self.window_end {
            let is_rising = self.min_wait_ms > TARGET_WAIT_MS.max(self.previous_min_wait_ms);
            if std::mem::take(&mut self.has_refusal) || (is_rising && !is_sustainable) {
                self.overloaded_window_count += 1;
            } else {
                self.overloaded_window_count = 0;
            }
            if self.overloaded_window_count >= 2 {
                self.congested_until = now.add_ms(RELEASE_DELAY_MS);
            }
            self.window_end = now.add_ms(WINDOW_MS);
            self.previous_min_wait_ms = std::mem::replace(&mut self.min_wait_ms, wait_ms);
        }
        self.min_wait_ms = self.min_wait_ms.min(wait_ms);
        now < self.congested_until
    }

    /// Records that a heavy bank was refused.
    pub fn observe_refusal(&mut self) {
        self.has_refusal = true;
    }
}
