//! How many more rows the shard and each of its groups can take.
//!
//! Invariant: a group's rows in flight fit in its stock, and in its rate times the window's target delay. That
//! target includes the slowest bank's delay, so a slow collection takes nothing from the groups.

use bulwark_types::{batch::MAX_ROW_COUNT, ids::GroupId, time::Timestamp};

use crate::{
    constants::*,
    demand::{Amount, QueuedRow, RowClass, RowDemand},
    measurements::Measurements,
    supply::GroupSupply,
};

/// The rows in flight in a group or in the shard, and their limit.
#[derive(Clone, Copy, Default)]
pub struct Limit {
    pub used: Amount,
    /// This many rows fit whatever their size.
    min_row_count: f64,
    max_block_count: f64,
}

impl Limit {
    /// Returns the used fraction with `added` rows more, which fit if it is at most 1.
    pub fn measure_usage(&self, added: Amount) -> f64 {
        let sum = self.used + added;
        (sum.row_count as f64 / self.min_row_count.max(1.0))
            .min(sum.block_count as f64 / self.max_block_count.max(1.0))
    }

    /// Returns the limit in rows of `row_block_count` blocks.
    pub fn count_max_rows(&self, row_block_count: u64) -> f64 {
        (self.max_block_count / row_block_count.max(1) as f64).max(self.min_row_count.max(1.0))
    }
}

/// A group during one poll, with the rows that the scheduler has added to its leased ones.
#[derive(Clone, Copy)]
pub struct GroupLoad {
    pub supply: GroupSupply,
    limit: Limit,
    pub free_block_count: u64,
    /// The time that a row needs between its lease and its cut-off.
    pub lease_ms: f64,
    /// The same from the start of its collection. It has a wider margin, since a discarded row wastes its banks' work.
    pub required_ms: f64,
    /// The time of the slowest flight, unless the load is steady. Under overload it has a margin, since such a shard
    /// always has rows with that much left.
    pub overload_ms: f64,
    /// The same for a bank that exceeds its share, while other rows can take its room. A window of less than one batch
    /// can end in a single flight, so its rate is one sample and its margin is a whole flight.
    pub excess_ms: f64,
    /// The same for the slowest lease. Batches that are ready together delay each other.
    pub overload_lease_ms: f64,
}

impl GroupLoad {
    /// Returns the time that `row` needs from the start of its collection. A row that has not waited cannot have more
    /// left than its timeout gives it, so only the others need the time of the slowest flight.
    pub fn compute_required_ms<K>(&self, row: &QueuedRow<K>, now: Timestamp) -> f64 {
        let slowest_ms = match row.is_within_share {
            true => self.overload_ms,
            false => self.excess_ms,
        };
        (self.required_ms).max(f64::from(row.demand.has_waited(now)) * slowest_ms)
    }

    /// Returns the time that a row of `demand` needs from its lease, by the same rule.
    pub fn compute_lease_ms(&self, demand: &RowDemand, now: Timestamp) -> f64 {
        (self.lease_ms).max(f64::from(demand.has_waited(now)) * self.overload_lease_ms)
    }

    /// Returns the used fraction of the full stock.
    pub fn measure_stock_usage(&self) -> f64 {
        self.supply.measure_shortfall(self.free_block_count)
    }

    pub fn measure_utilization(&self) -> f64 {
        (self.limit.measure_usage(Amount::default())).max(self.measure_stock_usage())
    }
}

/// The shard during one poll.
pub struct ShardLoad {
    pub groups: Vec<GroupLoad>,
    /// The rows of all groups.
    pub shard: Limit,
    /// The rows that may start beyond the limits, since they will only wait for a silent bank.
    unlimited_row_count: u64,
    /// The blocks that may be in flight with a background row.
    pub max_background_block_count: f64,
    /// The fraction of a group's limit that one batch may take.
    batch_fraction: f64,
    /// The same for the shard's limit. It is lower while commits wait behind the calls of a batch.
    shard_batch_fraction: f64,
    /// The time that a collection takes.
    pub collection_ms: f64,
}

impl ShardLoad {
    pub fn new(
        supplies: &[GroupSupply],
        measurements: &Measurements,
        collecting: Amount,
        is_overloaded: bool,
        now: Timestamp,
    ) -> Self {
        let (window, collection) = (&measurements.window, &measurements.collection);
        let evaluation = &measurements.evaluation;
        let commit = &measurements.commit.delay;
        let (target_ms, conditions) = (window.compute_target_ms(), window.conditions);
        let leased_count: u64 = (supplies.iter().map(|supply| supply.leased_block_count)).sum();
        let rate = (window.rate.max(window.smoothed_rate)).max(f64::MIN_POSITIVE);
        let work_ms = (leased_count + collecting.block_count) as f64 / rate;
        // A stage's queue is at most its own rows, so one that has drained refuses no row.
        let collection_ms = collection.predict_ms(collecting.block_count as f64 / rate, now);
        let commit_ms = commit.predict_ms(work_ms, now);
        let shard_ms = evaluation.predict_ms(leased_count as f64 / rate, now);
        let slowest_ms = (window.delay.get_peak_ms(now))
            .min(RATE_MARGIN_FACTOR * target_ms)
            .max(work_ms.min(target_ms));
        // A longer path holds more rows at the same rate.
        let path_ms = measurements.path.compute_flight_ms();
        let max_initial_row_count = match measurements.is_probing(supplies.len()) {
            true => PROBE_ROW_COUNT,
            false => INITIAL_ROW_COUNTS.end * (path_ms / INITIAL_PRODUCTION_MS - 1.0).max(1.0),
        };
        let lease_margin_fraction = match (is_overloaded, conditions.is_steady) {
            (true, _) => 1.0,
            (false, true) => STEADY_MARGIN_FRACTION,
            (false, false) => 0.5,
        };
        let base_ms = (conditions.base_ms - QUEUE_RANGE_MS.end).max(0.0);
        let is_small_window = window.proven_rate * target_ms
            < (MAX_ROW_COUNT as u64 * measurements.row_block_count) as f64;
        let excess_factor = match is_small_window {
            true => GROWTH_FACTOR,
            false => MARGIN_FACTOR,
        };
        let build_group = |&supply: &GroupSupply| {
            let rate = supply.rate.compute_service_rate(now);
            let compute_work_ms =
                |block_count: u64| block_count as f64 / rate.max(f64::MIN_POSITIVE);
            // The rate is only a lower bound, so under a steady load it can only shorten the measured duration.
            let max_ms = (supply.rate.compute_duration_ms(now) + commit_ms).max(
                f64::from(!conditions.is_steady && rate > 0.0)
                    * (target_ms - conditions.bank_ms).min(MAX_TARGET_MS),
            );
            let evaluation_ms = compute_work_ms(supply.leased_block_count)
                .min(max_ms)
                .max(shard_ms);
            let batch_block_count =
                (supply.stock_block_count).min(MAX_ROW_COUNT as u64 * measurements.row_block_count);
            let batch_ms = (compute_work_ms(batch_block_count)).min(target_ms);
            let margin_ms = (evaluation.compute_margin_ms(evaluation_ms)
                + commit.compute_margin_ms(commit_ms)
                - NEW_ROW_MARGIN_FRACTION * conditions.disk_ms)
                .max(0.0);
            let all_margin_ms = margin_ms + collection.compute_margin_ms(collection_ms);
            let flight_ms = collection_ms + evaluation_ms + commit_ms;
            // The results' commit is followed by one that certifies them.
            let unsteady_ms =
                (flight_ms + all_margin_ms).max(slowest_ms + conditions.disk_ms / MARGIN_FACTOR);
            let add_margin =
                |factor: f64| factor * slowest_ms.max(batch_ms) - (factor - 1.0) * base_ms;
            let overload_ms = (f64::from(is_overloaded) * add_margin(MARGIN_FACTOR))
                .max(f64::from(!conditions.is_steady) * unsteady_ms);
            let initial_row_count = INITIAL_PRODUCTION_MS.max(0.5 * (path_ms - QUEUE_RANGE_MS.end))
                * supply.production_blocks_per_second as f64
                / (1000 * measurements.row_block_count.max(1)) as f64;
            GroupLoad {
                supply,
                limit: Limit {
                    used: Amount {
                        row_count: supply.leased_row_count,
                        block_count: supply.leased_block_count,
                    },
                    min_row_count: f64::from(!window.has_queue())
                        * initial_row_count.clamp(INITIAL_ROW_COUNTS.start, max_initial_row_count),
                    max_block_count: rate * target_ms,
                },
                free_block_count: supply.stock_block_count,
                lease_ms: evaluation_ms + commit_ms + lease_margin_fraction * margin_ms,
                required_ms: flight_ms + NEW_ROW_MARGIN_FRACTION * all_margin_ms,
                overload_lease_ms: f64::from(is_overloaded)
                    * (evaluation.get_peak_ms(now) + commit.get_peak_ms(now)).min(target_ms),
                overload_ms,
                excess_ms: overload_ms.max(add_margin(excess_factor)),
            }
        };
        let groups = Vec::from_iter(supplies.iter().map(build_group));
        Self {
            shard: Limit {
                used: (groups.iter()).fold(Amount::default(), |sum, group| sum + group.limit.used),
                min_row_count: groups.iter().map(|group| group.limit.min_row_count).sum(),
                max_block_count: window.rate * target_ms,
            },
            groups,
            unlimited_row_count: u64::from(
                measurements.suspension_count > 0 && !is_overloaded && !window.has_queue(),
            ) * (MAX_ROW_COUNT as u64).saturating_sub(collecting.row_count),
            max_background_block_count: 0.0,
            shard_batch_fraction: match measurements.has_commit_queue(now) {
                true => FULL_LINK_BATCH_FRACTION,
                false => BATCH_FRACTIONS.start,
            },
            // A shared queue is part of each group's duration, so a group can take more than its rate shows.
            batch_fraction: (BATCH_FRACTIONS.start
                + MARGIN_FACTOR * measurements.measure_shared_wait_ms() / target_ms)
                .min(BATCH_FRACTIONS.end),
            collection_ms,
        }
    }

    /// Returns the index of `group`, if it can lease a row of `demand` now or later.
    pub fn find_group(&self, group: GroupId, demand: &RowDemand) -> Option<usize> {
        self.groups.iter().position(|GroupLoad { supply, .. }| {
            supply.group == group && supply.is_available && supply.can_supply(demand.block_count)
        })
    }

    /// Returns the used fraction of the fuller one of the group's and the shard's limit, with `added` rows more.
    pub fn measure_usage(&self, group_index: usize, added: Amount) -> f64 {
        (self.groups[group_index].limit.measure_usage(added)).max(self.shard.measure_usage(added))
    }

    /// Returns whether a group can start `added` rows of `class`.
    pub fn can_take_rows(&self, group_index: usize, added: Amount, class: RowClass) -> bool {
        let group = &self.groups[group_index];
        let has_spare_capacity = || {
            group.measure_stock_usage() < BACKGROUND_STOCK_FRACTION
                && (self.shard.used.block_count as f64) < self.max_background_block_count
        };
        group.supply.is_available
            && added.block_count <= group.free_block_count
            && (added.row_count <= self.unlimited_row_count
                || self.measure_usage(group_index, added) <= 1.0)
            && (class != RowClass::Background || has_spare_capacity())
    }

    /// Returns whether a group can lease a further row. Only a row that was suspended or started beyond the limits, or
    /// whose group has since become slower, finds it full.
    pub fn can_start_lease(&self, group_index: usize) -> bool {
        self.measure_usage(group_index, Amount::default()) < GROWTH_FACTOR
    }

    /// Returns the size of the largest batch that leaves neither the group, its generation nor the shard idle.
    pub fn count_full_batch_rows(&self, group_index: usize, row_block_count: u64) -> u64 {
        let group = &self.groups[group_index];
        let row_count = (0.75 * group.supply.peak_block_count as f64
            / row_block_count.max(1) as f64)
            .min(self.batch_fraction * group.limit.count_max_rows(row_block_count))
            .min(self.shard_batch_fraction * self.shard.count_max_rows(row_block_count));
        (row_count.round() as u64)
            .max(self.unlimited_row_count)
            .clamp(1, MAX_ROW_COUNT as u64)
    }

    /// Returns the interval between batches while triples are short.
    pub fn compute_rotation_ms(&self) -> f64 {
        MAX_INTERVAL_MS.min(ROTATION_MS / self.groups.len() as f64)
    }

    /// Returns the sum of `get_value` over the groups.
    pub fn sum_groups(&self, get_value: impl Fn(&GroupLoad) -> f64) -> f64 {
        self.groups.iter().map(get_value).sum()
    }

    /// Returns the least of `get_value` over the groups, or 0 without one.
    pub fn find_minimum(&self, get_value: impl Fn(&GroupLoad) -> f64) -> f64 {
        (self.groups.iter().map(get_value).reduce(f64::min)).unwrap_or(0.0)
    }

    /// Adds a row of a new batch.
    pub fn start_row(&mut self, group_index: usize, added: Amount) {
        self.unlimited_row_count = self.unlimited_row_count.saturating_sub(added.row_count);
        self.add_rows(group_index, added);
    }

    /// Adds rows that are leased, or have been reserved for a group.
    pub fn add_rows(&mut self, group_index: usize, added: Amount) {
        let group = &mut self.groups[group_index];
        group.free_block_count = group.free_block_count.saturating_sub(added.block_count);
        group.limit.used = group.limit.used + added;
        self.shard.used = self.shard.used + added;
    }
}
