//! Sizes the window of batches, the pool and their timeouts from the measured demand and batch latency.

use std::time::Duration;

use bulwark_protocol::job::BlockRange;

use crate::WorkerConfig;

/// The time constant of the demand.
const DEMAND_SECONDS: f64 = 1.5;
/// A batch takes four levels, a start and a confirmation, and its messages several round trips each.
const MIN_BATCH_ROUND_TRIP_COUNT: u32 = 8;
/// What new connections add to a batch: the handshakes, and slow start up to its largest message.
const COLD_START_ROUND_TRIP_COUNT: u32 = 12;
/// The window holds this many times the batches that the demand keeps in flight.
const WINDOW_FACTOR: f64 = 1.5;
/// The pool grows by the demand of this many batch latencies: one for the blocks in flight, one to
/// notice a slow seat and one for the first batch of the next epoch.
const RESERVE_LATENCY_COUNT: f64 = 3.0;
/// The pool is at most this many times `pool_block_count`.
const MAX_POOL_FACTOR: u64 = 3;
/// A committee is behind if its window yields less than the demand divided by this.
const SHORTFALL_FACTOR: f64 = 1.1;
/// Whatever the demand, a batch is overdue this long after three batch latencies.
const MAX_EXTRA_BATCH_AGE: Duration = Duration::from_secs(2);
/// What a probe's echo may take beyond the network's share.
const PROBE_MARGIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pipeline {
    /// Decayed sums of the leased blocks and of the time in which stock was on offer.
    leased_block_count: f64,
    observed_seconds: f64,
    /// The demand when the stock ran out, or zero while there is stock.
    held_demand: f64,
    demand_time: Option<Duration>,
    /// The mean time from the start of a batch until every seated member has confirmed it.
    mean_latency: Duration,
    round_trip: Duration,
}

impl Pipeline {
    pub(super) fn record_lease(&mut self, range: BlockRange) {
        self.leased_block_count += range.end.saturating_sub(range.start) as f64;
    }

    /// Ages the demand. Without stock, leases show the production, so the demand is not lowered.
    pub(super) fn advance(&mut self, now: Duration, round_trip: Duration, has_stock: bool) {
        self.round_trip = round_trip;
        let elapsed = now - self.demand_time.replace(now).unwrap_or(now);
        let decay = (-elapsed.as_secs_f64() / DEMAND_SECONDS).exp();
        let demand = self.get_demand();
        self.leased_block_count *= decay;
        self.observed_seconds = self.observed_seconds * decay + DEMAND_SECONDS * (1.0 - decay);
        self.held_demand = match has_stock {
            true => 0.0,
            false => demand,
        };
    }

    /// Returns the leased blocks per second.
    fn get_demand(&self) -> f64 {
        // A new coordinator's first poll returns leases that are older than its term.
        let seconds = self.observed_seconds.max(DEMAND_SECONDS / 2.0);
        self.held_demand.max(self.leased_block_count / seconds)
    }

    /// Adds a sample. A larger window does not shorten a queue, so `is_queueing` only lets the mean fall.
    pub(super) fn record_latency(&mut self, latency: Duration, is_queueing: bool) {
        let max_latency = match is_queueing {
            true => self.mean_latency,
            false => self.get_latency() * 2 + Duration::from_millis(50),
        };
        self.mean_latency = (self.mean_latency * 7 + latency.min(max_latency)) / 8;
    }

    pub(super) fn get_latency(&self) -> Duration {
        self.mean_latency
            .max(self.round_trip * MIN_BATCH_ROUND_TRIP_COUNT)
    }

    /// Returns how much longer the first batches of an epoch may take.
    pub(super) fn get_cold_start_duration(&self) -> Duration {
        self.round_trip * COLD_START_ROUND_TRIP_COUNT
    }

    /// Returns the batches that the demand keeps in flight, by Little's law.
    fn count_batches_in_flight(&self, config: &WorkerConfig) -> f64 {
        self.get_demand() * self.get_latency().as_secs_f64() / f64::from(config.batch_block_count)
    }

    /// Returns the most batches in generation at once.
    pub(super) fn get_window(&self, config: &WorkerConfig) -> u64 {
        let (min_count, max_count) = config.running_batch_count_bounds.clone().into_inner();
        ((WINDOW_FACTOR * self.count_batches_in_flight(config)) as u64 + 2)
            .clamp(min_count, max_count)
    }

    /// Returns the stock to maintain, including the blocks in flight.
    pub(super) fn get_pool_block_count(&self, config: &WorkerConfig) -> u64 {
        let batch_count = (RESERVE_LATENCY_COUNT * self.count_batches_in_flight(config)) as u64;
        let reserve = batch_count.saturating_mul(config.batch_block_count.into());
        config.pool_block_count + reserve.min((MAX_POOL_FACTOR - 1) * config.pool_block_count)
    }

    /// Returns the age of an unfinished batch that proves the production to be below the demand.
    pub(super) fn get_max_batch_age(&self, config: &WorkerConfig) -> Duration {
        let block_count = self.get_window(config) as f64 * f64::from(config.batch_block_count);
        Duration::try_from_secs_f64(SHORTFALL_FACTOR * block_count / self.get_demand())
            .unwrap_or(Duration::MAX)
            .min(self.get_latency() * 3 + MAX_EXTRA_BATCH_AGE)
            .max(config.batch_timeout)
    }

    /// Returns the time within which a member must echo a probe, on connections that were idle.
    pub(super) fn get_max_probe_lag(&self) -> Duration {
        PROBE_MARGIN + (self.get_latency()).max(self.get_cold_start_duration() * 3 / 2)
    }
}
