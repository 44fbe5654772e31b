//! How many more rows the shard and each of its groups can take.
//!
//! Invariant: a group's rows in flight fit in its stock. By Little's law, those of a group and those of the shard
//! also fit in a *window*: the measured rate times the base delay plus [`QUEUE_MS`]. The shard's window covers
//! every shared resource, such as the agents, the leader, its links or a common host.

use bulwark_types::{batch::MAX_ROW_COUNT, ids::GroupId, time::Timestamp};

use super::{
    constants::{
        ASSUMED_GROUP_ROWS_PER_MS, INITIAL_GROUP_ROW_COUNT, MARGIN_FACTOR, MAX_FSYNC_MS,
        MAX_GROWTH_FACTOR, MAX_ROUND_TRIP_MS, QUEUE_MS, ROUND_TRIP_COUNT,
    },
    estimates::StageRate,
};

/// What the ledger knows of a group that is available, or expected to be so again soon.
#[derive(Debug, Clone, Copy)]
pub struct GroupSupply {
    /// The group.
    pub group: GroupId,
    /// Whether it can get a lease now.
    pub is_available: bool,
    /// The offered blocks that no lease or proposal has taken.
    pub stock_block_count: u64,
    /// Its full stock.
    pub peak_block_count: u64,
    /// Its reported rate of generation, which is only an upper bound.
    pub production_blocks_per_second: u64,
    /// The leased or proposed rows without a result.
    pub leased_row_count: u64,
    /// Their blocks.
    pub leased_block_count: u64,
    /// Its results.
    pub rate: StageRate,
}

impl GroupSupply {
    /// Returns whether the group has, or will have, `block_count` blocks.
    pub(super) fn can_supply(&self, block_count: u64) -> bool {
        self.stock_block_count >= block_count || self.production_blocks_per_second > 0
    }
}

/// The shortest recent times outside the groups.
#[derive(Clone, Copy)]
pub struct Delays {
    /// Until a row is ready or suspended.
    pub collection_ms: f64,
    /// Until it is ready.
    pub vote_ms: f64,
    pub commit_ms: f64,
}

impl Delays {
    /// A collection and a commit each take at least one round trip.
    fn estimate_round_trip_ms(self) -> f64 {
        self.collection_ms.min(self.commit_ms)
    }

    /// Returns the time that a row in flight spends in the network.
    pub fn compute_network_ms(self) -> f64 {
        ROUND_TRIP_COUNT * self.estimate_round_trip_ms().min(MAX_ROUND_TRIP_MS)
    }

    /// Returns the time for which an idle shard has a row in flight: the network's, and what the disks add to one
    /// collection and two commits. A commit can wait for two fsyncs.
    fn compute_base_ms(self) -> f64 {
        let round_trip_ms = self.estimate_round_trip_ms();
        self.compute_network_ms()
            + (self.collection_ms - round_trip_ms).min(MAX_FSYNC_MS)
            + 2.0 * (MARGIN_FACTOR * (self.commit_ms - round_trip_ms).min(MAX_FSYNC_MS))
    }
}

/// A limit on the rows in flight.
#[derive(Clone, Copy, Default)]
pub struct Window {
    row_count: u64,
    block_count: u64,
    /// This many rows fit whatever their size.
    min_row_count: f64,
    max_block_count: f64,
}

impl Window {
    fn add_rows(&mut self, row_count: u64, block_count: u64) {
        self.row_count += row_count;
        self.block_count += block_count;
    }

    pub fn can_take_rows(&self, row_count: u64, block_count: u64) -> bool {
        (self.row_count + row_count) as f64 <= self.min_row_count
            || (self.block_count + block_count) as f64 <= self.max_block_count
    }

    /// Returns the used fraction.
    pub fn measure_usage(&self) -> f64 {
        (self.row_count as f64 / self.min_row_count)
            .min(self.block_count as f64 / self.max_block_count.max(1.0))
            .min(1.0)
    }
}

/// A group during one poll, with the rows that the scheduler has added to its leased ones.
pub struct GroupLoad {
    pub supply: GroupSupply,
    pub window: Window,
    free_block_count: u64,
    /// The time from a lease's proposal until its result is certified.
    lease_ms: f64,
}

impl GroupLoad {
    /// Returns the used fraction of the full stock.
    pub fn measure_stock_usage(&self) -> f64 {
        (1.0 - self.free_block_count as f64 / self.supply.peak_block_count.max(1) as f64).max(0.0)
    }

    pub fn measure_utilization(&self) -> f64 {
        self.window.measure_usage().max(self.measure_stock_usage())
    }

    /// Returns the time that a row needs between its lease and its cut-off. The margin grows with the load.
    pub fn compute_required_ms(&self) -> f64 {
        self.lease_ms * (1.0 + (MARGIN_FACTOR - 1.0) * self.window.measure_usage())
    }
}

/// The shard during one poll.
pub struct ShardLoad {
    pub groups: Vec<GroupLoad>,
    pub window: Window,
    pub delays: Delays,
    /// By how much the capacity may exceed the throughput. It falls to 1 as the shard builds a queue.
    pub growth_factor: f64,
}

impl ShardLoad {
    /// The network time beyond `unloaded_network_ms` may be a queue, and so replaces up to two thirds of [`QUEUE_MS`].
    pub fn new(
        supplies: &[GroupSupply],
        delays: Delays,
        unloaded_network_ms: f64,
        is_overloaded: bool,
        now: Timestamp,
    ) -> Self {
        let queue_ms = (QUEUE_MS + unloaded_network_ms - delays.compute_network_ms()).max(0.0);
        let target_ms = delays.compute_base_ms() + queue_ms.max(QUEUE_MS / 3.0);
        let assumed_network_ms = if is_overloaded {
            0.0
        } else {
            unloaded_network_ms
        };
        let unloaded_ms =
            delays.compute_base_ms() - delays.compute_network_ms() + unloaded_network_ms;
        let assumed_row_count =
            (INITIAL_GROUP_ROW_COUNT + ASSUMED_GROUP_ROWS_PER_MS * assumed_network_ms).floor();
        let outside_ms = delays.collection_ms + delays.commit_ms;
        let build_group = |&supply: &GroupSupply| {
            let duration_ms = supply.rate.compute_duration_ms(now);
            let has_queue = outside_ms + duration_ms > unloaded_ms + QUEUE_MS / 2.0;
            GroupLoad {
                supply,
                window: Window {
                    row_count: supply.leased_row_count,
                    block_count: supply.leased_block_count,
                    min_row_count: if has_queue { 1.0 } else { assumed_row_count },
                    max_block_count: target_ms
                        * (supply.rate)
                            .compute_service_rate(outside_ms + duration_ms > target_ms, now),
                },
                free_block_count: supply.stock_block_count,
                lease_ms: duration_ms.min(target_ms) + MARGIN_FACTOR * delays.commit_ms,
            }
        };
        let groups = Vec::from_iter(supplies.iter().map(build_group));
        let sum_values =
            |get_value: &dyn Fn(&GroupLoad) -> f64| groups.iter().map(get_value).sum::<f64>();
        let mut throughput = sum_values(&|group| group.supply.rate.compute_recent_throughput(now));
        if outside_ms < target_ms / 2.0 {
            throughput = throughput.max(sum_values(&|group| {
                group.supply.rate.compute_lasting_throughput(now)
            }));
        }
        let in_flight_ms = outside_ms
            + sum_values(&|group| group.supply.rate.compute_duration_ms(now))
                / groups.len().max(1) as f64;
        let spare_fraction = if is_overloaded {
            0.0
        } else {
            (1.0 - (in_flight_ms - unloaded_ms) / QUEUE_MS).clamp(0.0, 1.0)
        };
        let growth_factor = 1.0 + spare_fraction * (MAX_GROWTH_FACTOR - 1.0);
        let mut window = Window {
            min_row_count: sum_values(&|group| group.window.min_row_count),
            max_block_count: growth_factor * throughput * target_ms,
            ..Window::default()
        };
        (supplies.iter())
            .for_each(|supply| window.add_rows(supply.leased_row_count, supply.leased_block_count));
        Self {
            groups,
            window,
            delays,
            growth_factor,
        }
    }

    pub fn can_take_rows(&self, group_index: usize, row_count: u64, block_count: u64) -> bool {
        let group = &self.groups[group_index];
        group.supply.is_available
            && block_count <= group.free_block_count
            && group.window.can_take_rows(row_count, block_count)
            && (self.window.can_take_rows(row_count, block_count)
                || group.window.row_count + row_count == 1)
    }

    /// Returns the size of the largest batch that leaves neither the group, its generation nor the shard idle.
    pub fn count_full_batch_rows(&self, group_index: usize, row_block_count: u64) -> u64 {
        let (group, row_block_count) = (&self.groups[group_index], row_block_count.max(1) as f64);
        let count_rows = |window: &Window, fraction: f64| {
            (fraction * window.max_block_count / row_block_count).max(window.min_row_count)
        };
        let row_count = (0.75 * group.supply.peak_block_count as f64 / row_block_count)
            .min(count_rows(&group.window, 0.75))
            .min(count_rows(&self.window, 0.5));
        (row_count as u64).clamp(1, MAX_ROW_COUNT as u64)
    }

    pub fn add_rows(&mut self, group_index: usize, row_count: u64, block_count: u64) {
        let group = &mut self.groups[group_index];
        group.free_block_count = group.free_block_count.saturating_sub(block_count);
        group.window.add_rows(row_count, block_count);
        self.window.add_rows(row_count, block_count);
    }

    /// Returns the time that a row needs between the start of its collection for a group and its cut-off.
    pub fn compute_required_ms(&self, group_index: usize) -> f64 {
        let collection_ms = self.delays.vote_ms.min(MAX_FSYNC_MS + QUEUE_MS);
        let margin_factor = 1.0 + (MARGIN_FACTOR - 1.0) / 2.0 * self.window.measure_usage();
        margin_factor * (collection_ms + self.groups[group_index].compute_required_ms())
    }
}
