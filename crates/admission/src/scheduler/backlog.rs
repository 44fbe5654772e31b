//! The rate at which the queue drains, whichever resource limits it.
//!
//! Invariant: it is measured only while rows wait for capacity, so neither idle time nor the filling of the
//! windows and the use of the stock before that enter it.

use bulwark_types::time::Timestamp;

use super::{
    constants::{MAX_OBSERVATION_MS, MIN_OBSERVATION_MS, SMOOTHING_MS},
    estimates::compute_decay,
};

/// The times that a cold window is renewed until it has its full size.
const GROWTH_STEP_COUNT: f64 = 3.0;

/// A period in which new rows wait without interruption.
#[derive(Clone, Copy)]
pub struct Backlog {
    started_at: Timestamp,
    has_lease: bool,
    /// The recently dequeued blocks, with exponential decay.
    block_count: f64,
    /// The recently generated blocks, with the same decay.
    produced_block_count: f64,
    stock_block_count: Option<u64>,
    /// The backlog's duration, with the same decay.
    duration_ms: f64,
}

impl Backlog {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            has_lease: false,
            block_count: 0.0,
            produced_block_count: 0.0,
            stock_block_count: None,
            duration_ms: 0.0,
        }
    }

    pub fn advance_time(&mut self, elapsed_ms: u64) {
        let decay = compute_decay(elapsed_ms, SMOOTHING_MS);
        self.block_count *= decay;
        self.produced_block_count *= decay;
        self.duration_ms = decay * self.duration_ms + (1.0 - decay) * SMOOTHING_MS;
    }

    /// Records a poll that found `stock_block_count` blocks in all groups, and leased `leased_block_count`.
    pub fn record_poll(&mut self, stock_block_count: u64, leased_block_count: u64) {
        let previous_count =
            (self.stock_block_count).replace(stock_block_count.saturating_sub(leased_block_count));
        self.produced_block_count +=
            previous_count.map_or(0, |count| stock_block_count.saturating_sub(count)) as f64;
        self.block_count += leased_block_count as f64;
        self.has_lease |= leased_block_count > 0;
    }

    /// Records a row that has left its window without using stock.
    pub fn record_suspension(&mut self, block_count: u64) {
        self.block_count += block_count as f64;
        self.produced_block_count += block_count as f64;
    }

    /// Returns from when on the drain rate is known, if a row spends `network_ms` in the network.
    pub fn compute_observation_end(&self, network_ms: f64) -> Timestamp {
        let duration_ms = match self.has_lease {
            true => (MIN_OBSERVATION_MS + GROWTH_STEP_COUNT * network_ms).min(MAX_OBSERVATION_MS),
            // The rows in flight may wait for a bank that is not yet known to be silent.
            false => MAX_OBSERVATION_MS,
        };
        self.started_at.add_ms(duration_ms as u64)
    }

    /// Returns the blocks that will leave the queue in `time_ms`. A rate above the production ends with the stock.
    pub fn predict_supply(&self, time_ms: f64) -> f64 {
        let factor = time_ms / self.duration_ms.max(1.0);
        (factor * self.block_count)
            .min(self.stock_block_count.unwrap_or(0) as f64 + factor * self.produced_block_count)
    }
}
