//! Predicts how many blocks will leave the queue: the lower of the throughput, and of the stock plus the production.
//!
//! Invariant: a rate limits the prediction only once rows have waited for that resource, since an idle resource
//! shows no capacity.

use bulwark_types::time::Timestamp;

use crate::{
    constants::{
        MARGIN_FACTOR, MEMORY_MS, REVIEW_INTERVAL_MS, REVIEW_MS, STEADY_LOAD_FACTOR,
        SUPPLY_SMOOTHING_MS,
    },
    estimates::RecentRate,
    groups::{LoadState, ShardLoad},
    pipeline::Pipeline,
};

/// Rates are in blocks per millisecond.
#[derive(Clone, Copy)]
pub struct Forecast {
    /// For the next [`MEMORY_MS`].
    throughput: f64,
    /// For the time after that.
    later_throughput: f64,
    production: f64,
    stock_block_count: f64,
}

impl Forecast {
    /// Returns the blocks that leave the queue in `time_ms`.
    pub fn count_blocks(&self, time_ms: f64) -> f64 {
        let time_ms = time_ms.max(1.0);
        let block_count = match time_ms > MEMORY_MS {
            true => self.throughput * MEMORY_MS + self.later_throughput * (time_ms - MEMORY_MS),
            false => self.throughput * time_ms,
        };
        block_count.min(self.stock_block_count + self.production * time_ms)
    }
}

/// A period in which new rows wait without interruption.
struct Backlog {
    started_at: Timestamp,
    reviewed_at: Timestamp,
    /// Since the rows in flight have first shown a queue.
    throughput: Option<RecentRate>,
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
    pub fn advance_time(&mut self, elapsed_ms: u64, throughput: f64) {
        (self.lasting_production).advance_time(elapsed_ms, MEMORY_MS);
        if let Some(backlog) = &mut self.backlog {
            (backlog.production).advance_time(elapsed_ms, SUPPLY_SMOOTHING_MS);
            if let Some(rate) = &mut backlog.throughput {
                rate.advance_time(elapsed_ms, SUPPLY_SMOOTHING_MS);
                rate.add_value(throughput * elapsed_ms as f64);
            }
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

    pub fn start_backlog(&mut self, now: Timestamp) {
        self.backlog.get_or_insert(Backlog {
            started_at: now,
            reviewed_at: now,
            throughput: None,
            production: RecentRate::default(),
        });
    }

    pub fn end_backlog(&mut self) {
        self.backlog = None;
    }

    /// Returns whether the backlog has saturated a resource other than the stock.
    pub fn is_saturated(&self) -> bool {
        (self.backlog.as_ref()).is_some_and(|backlog| backlog.throughput.is_some())
    }

    /// Returns for how long new rows have waited without interruption.
    pub fn measure_backlog_ms(&self, now: Timestamp) -> u64 {
        (self.backlog.as_ref()).map_or(0, |backlog| now.get_ms_since(backlog.started_at))
    }

    /// Returns when the next forecast is due, if there is a backlog.
    pub fn get_review_time(&self, state: LoadState) -> Option<Timestamp> {
        let backlog = self.backlog.as_ref()?;
        let observation_ms = match state {
            LoadState::Overloaded => 0,
            LoadState::Steady | LoadState::Rising => REVIEW_MS,
        };
        let time = (backlog.reviewed_at).max(backlog.started_at.add_ms(observation_ms));
        Some(time.add_ms(REVIEW_INTERVAL_MS))
    }

    /// Returns a forecast if one is due. Until the first refusal it is optimistic, since a stall proves nothing.
    pub fn take_forecast(
        &mut self,
        load: &ShardLoad,
        pipeline: &Pipeline,
        now: Timestamp,
    ) -> Option<Forecast> {
        (self.get_review_time(load.state)).filter(|&time| time <= now)?;
        let (backlog, has_queue) = (self.backlog.as_mut()?, pipeline.has_queue(now));
        backlog.reviewed_at = now;
        if has_queue || load.state == LoadState::Overloaded {
            let rate = RecentRate::new(pipeline.measure_throughput(now), REVIEW_INTERVAL_MS);
            backlog.throughput.get_or_insert(rate);
        }
        let throughput = (backlog.throughput)
            .map_or(f64::INFINITY, |rate| rate.get_rate())
            .max(match load.is_recovering {
                true => load.expected_throughput,
                false => load.lasting_throughput,
            });
        let assumed_throughput = STEADY_LOAD_FACTOR * throughput.max(pipeline.proven_throughput);
        let is_stock_short =
            load.measure_stock_usage() > 0.5 && now >= backlog.started_at.add_ms(REVIEW_MS);
        let production = match is_stock_short {
            true => (backlog.production.get_rate()).max(self.lasting_production.get_rate()),
            false => f64::INFINITY,
        };
        let later_throughput = throughput;
        let (throughput, production) = match load.state {
            LoadState::Steady if has_queue => (
                MARGIN_FACTOR * assumed_throughput,
                MARGIN_FACTOR * production,
            ),
            LoadState::Steady => (MARGIN_FACTOR * assumed_throughput, production),
            LoadState::Rising => (assumed_throughput, production),
            LoadState::Overloaded => (throughput, production),
        };
        Some(Forecast {
            throughput,
            later_throughput,
            production,
            stock_block_count: load.count_free_blocks() as f64,
        })
    }
}
