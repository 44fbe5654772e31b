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

/// A period in which new rows wait without interruption.
pub struct Backlog {
    started_at: Timestamp,
    production: RecentRate,
}

#[derive(Default)]
pub struct Forecaster {
    backlog: Option<Backlog>,
    /// A lower bound, since a group with a full stock makes nothing.
    lasting_production: RecentRate,
    /// The stock of all groups after the last poll.
    stock_block_count: Option<u64>,
}

impl Forecaster {
    pub fn advance_time(&mut self, elapsed_ms: u64) {
        (self.lasting_production).advance_time(elapsed_ms, MEMORY_MS);
        if let Some(backlog) = &mut self.backlog {
            (backlog.production).advance_time(elapsed_ms, SUPPLY_SMOOTHING_MS);
        }
    }

    /// Records new blocks, or those that a suspended or refused row has left to others.
    pub fn record_production(&mut self, block_count: u64) {
        self.lasting_production.add_value(block_count as f64);
        if let Some(backlog) = &mut self.backlog {
            backlog.production.add_value(block_count as f64);
        }
    }

    /// Records a poll that found `block_count` blocks in all groups, and leased `leased_block_count`.
    pub fn record_stock(&mut self, block_count: u64, leased_block_count: u64) {
        let previous_count =
            (self.stock_block_count).replace(block_count.saturating_sub(leased_block_count));
        self.record_production(previous_count.map_or(0, |count| block_count.saturating_sub(count)));
    }

    pub fn start_backlog(&mut self, now: Timestamp) -> &Backlog {
        self.backlog.get_or_insert(Backlog {
            started_at: now,
            production: RecentRate::default(),
        })
    }

    pub fn end_backlog(&mut self) {
        self.backlog = None;
    }

    /// Returns since when new rows have waited without interruption, and what will leave the queue. Until the first
    /// refusal that is optimistic, since a stall proves nothing.
    pub fn compute_forecast(
        &mut self,
        load: &ShardLoad,
        window: &Window,
        is_overloaded: bool,
        now: Timestamp,
    ) -> (Timestamp, Forecast) {
        let backlog = self.start_backlog(now);
        let (started_at, backlog_production) = (backlog.started_at, backlog.production.get_rate());
        let stock_usage =
            load.sum_groups(GroupLoad::measure_stock_usage) / load.groups.len() as f64;
        // A group that is busy with its leases makes no triples for a moment.
        let reported_production =
            load.sum_groups(|group| group.supply.production_blocks_per_second as f64 / 1000.0);
        let production =
            match stock_usage > SHORT_STOCK_FRACTION && now >= started_at.add_ms(REVIEW_MS) {
                true => (backlog_production.max(self.lasting_production.get_rate()))
                    .max(f64::from(!is_overloaded) * SUPPLY_FRACTION * reported_production),
                false => f64::INFINITY,
            };
        // New triples wait for their group's next batch.
        let waiting_ms = 0.5 * load.compute_rotation_ms() * load.groups.len() as f64;
        let waiting_count = if production.is_finite() {
            production * waiting_ms
        } else {
            0.0
        };
        let forecast = Forecast {
            throughput: match is_overloaded || window.has_queue() {
                true => window.predict_rate(),
                false => f64::INFINITY,
            },
            production,
            stock_block_count: (load.sum_groups(|group| group.free_block_count as f64)
                - waiting_count)
                .max(0.0),
        };
        (started_at, forecast)
    }
}
