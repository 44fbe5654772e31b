//! The rate at which the queue drains, whichever resource limits it.
//!
//! Invariant: only time with a backlog counts, so the rate starts too high and falls towards the capacity. That
//! error delays a refusal; the opposite one would refuse rows below the capacity.

use bulwark_types::time::Timestamp;

use super::{
    constants::{BACKLOG_OBSERVATION_MS, SMOOTHING_MS},
    estimates::compute_decay,
};

#[derive(Default)]
pub struct Backlog {
    started_at: Option<Timestamp>,
    /// The recently leased blocks, with exponential decay.
    block_count: f64,
    /// The recent time with a backlog, with the same decay.
    duration_ms: f64,
}

impl Backlog {
    pub fn advance_time(&mut self, elapsed_ms: u64) {
        let decay = compute_decay(elapsed_ms, SMOOTHING_MS);
        (self.block_count, self.duration_ms) = (decay * self.block_count, decay * self.duration_ms);
        if self.started_at.is_some() {
            self.duration_ms += (1.0 - decay) * SMOOTHING_MS;
        }
    }

    pub fn record_lease(&mut self, block_count: u64) {
        self.block_count += block_count as f64;
    }

    /// Records that new rows wait for capacity.
    pub fn record_start(&mut self, now: Timestamp) {
        self.started_at.get_or_insert(now);
    }

    pub fn record_end(&mut self) {
        self.started_at = None;
    }

    /// Returns from when on the drain rate of the current backlog is known.
    pub fn get_observation_end(&self) -> Option<Timestamp> {
        Some(self.started_at?.add_ms(BACKLOG_OBSERVATION_MS))
    }

    pub fn compute_blocks_per_ms(&self, now: Timestamp) -> Option<f64> {
        (self.get_observation_end()? <= now).then(|| self.block_count / self.duration_ms)
    }
}
