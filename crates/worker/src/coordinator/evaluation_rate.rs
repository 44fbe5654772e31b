//! How long the members take for the blocks in evaluation, beyond the network's delay.
//!
//! Only a lease that its first plan finishes is a sample. So a timeout that was needless raises the next
//! ones, and one that has replaced a member does not. See `journal/measured-plan-timeout.md`.

use std::time::Duration;

use crate::timing::MAX_EVALUATION_TIME_PER_BLOCK;

/// Each sample lowers the weight of the earlier ones by this fraction.
const DECAY_DIVISOR: u32 = 8;
/// A plan gets this multiple of the mean time.
const MARGIN_FACTOR: u32 = 2;

/// Decaying sums over the samples, so that large leases count most.
#[derive(Default)]
pub(super) struct EvaluationRate {
    duration: Duration,
    block_count: u64,
}

impl EvaluationRate {
    /// Takes the `duration` of a lease that started with `block_count` blocks in evaluation.
    pub(super) fn record_lease(&mut self, duration: Duration, block_count: u64) {
        self.duration = self.duration - self.duration / DECAY_DIVISOR + duration;
        self.block_count =
            self.block_count - self.block_count / u64::from(DECAY_DIVISOR) + block_count;
    }

    /// Returns what `block_count` blocks in evaluation add to a plan's timeout. It is the maximum before any sample.
    pub(super) fn compute_timeout(&self, block_count: u64) -> Duration {
        let time_per_block = (self.duration * MARGIN_FACTOR)
            .checked_div(self.block_count as u32)
            .unwrap_or(Duration::MAX);
        time_per_block.min(MAX_EVALUATION_TIME_PER_BLOCK) * block_count as u32
    }
}
