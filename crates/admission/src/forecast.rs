//! Predicts how many blocks will leave the queue: the lower of the throughput, and of the stock plus the production.
//!
//! Invariant: a rate limits the prediction only once rows have waited for that resource, since an idle resource
//! shows no capacity.

use bulwark_types::time::Timestamp;

use crate::{
    constants::*,
    estimates::RecentRate,
    groups::{GroupLoad, ShardLoad},
    window::Window,
};

/// Rates are in blocks per millisecond.
#[derive(Clone, Copy)]
pub struct Forecast {
    throughput: f64,
    production: f64,
    stock_block_count: f64,
}

impl Forecast {
    /// Returns the blocks that leave the queue in `time_ms`.
    pub fn count_blocks(&self, time_ms: f64) -> f64 {
        let time_ms = time_ms.max(1.0);
        (self.throughput * time_ms).min(self.stock_block_count + self.production * time_ms)
    }
}

#[derive(Default)]
pub struct Forecaster {
    /// Since when new rows wait without interruption, and the production since.
    pub backlog: Option<(Timestamp, RecentRate)>,
    /// A lower bound, since a group with a full stock makes nothing.
    lasting_production: RecentRate,
    /// The stock of all groups after the last poll.
    stock_block_count: Option<u64>,
}

impl Forecaster {
    pub fn advance_time(&mut self, elapsed_ms: u64) {
        (self.lasting_production).advance_time(elapsed_ms, MEMORY_MS);
        if let Some((_, production)) = &mut self.backlog {
            production.advance_time(elapsed_ms, SUPPLY_SMOOTHING_MS);
        }
    }

    /// Records new blocks, or those that a suspended or refused row has left to others.
    pub fn record_production(&mut self, block_count: u64) {
        self.lasting_production.add_value(block_count as f64);
        if let Some((_, production)) = &mut self.backlog {
            production.add_value(block_count as f64);
        }
    }

    /// Records a poll that found `block_count` blocks in all groups, and leased `leased_block_count`.
    pub fn record_stock(&mut self, block_count: u64, leased_block_count: u64) {
        let previous_count =
            (self.stock_block_count).replace(block_count.saturating_sub(leased_block_count));
        self.record_production(previous_count.map_or(0, |count| block_count.saturating_sub(count)));
    }

    /// Returns since when new rows have waited without interruption, and what will leave the queue. Until the first
    /// refusal that is optimistic, since a stall proves nothing.
    pub fn compute_forecast(
        &self,
        load: &ShardLoad,
        window: &Window,
        is_overloaded: bool,
        now: Timestamp,
    ) -> (Timestamp, Forecast) {
        let (started_at, backlog_production) = self.backlog.unwrap_or_default();
        let stock_usage =
            load.sum_groups(GroupLoad::measure_stock_usage) / load.groups.len() as f64;
        // A group that is busy with its leases makes no triples for a moment.
        let reported_production =
            load.sum_groups(|group| group.supply.production_blocks_per_second as f64 / 1000.0);
        let production =
            match stock_usage > SHORT_STOCK_FRACTION && now >= started_at.add_ms(REVIEW_MS) {
                true => (backlog_production
                    .get_rate()
                    .max(self.lasting_production.get_rate()))
                .max(f64::from(!is_overloaded) * SUPPLY_FRACTION * reported_production),
                false => f64::INFINITY,
            };
        // New triples wait for their group's next batch.
        let waiting_ms = 0.5 * load.compute_rotation_ms() * load.groups.len() as f64;
        let free_count = load.sum_groups(|group| group.free_block_count as f64);
        let forecast = Forecast {
            throughput: match is_overloaded || window.has_queue() {
                true => window.predict_rate(),
                false => f64::INFINITY,
            },
            production,
            stock_block_count: (free_count - production * waiting_ms).max(0.0),
        };
        (started_at, forecast)
    }
}
