//! How many more rows each group can take.
//!
//! Invariant: a group's rows in flight fit in its stock, and in what it has proven to finish within the base
//! delay plus [`GROUP_QUEUE_MS`].

use bulwark_types::{ids::GroupId, time::Timestamp};

use super::{
    constants::{
        ASSUMED_GROUP_ROWS_PER_MS, EVALUATION_ROUND_TRIP_COUNT, GROUP_QUEUE_MS,
        INITIAL_GROUP_ROW_COUNT, MAX_BASE_DELAY_MS,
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
    /// Its reported rate of generation, which is an upper bound.
    pub production_blocks_per_second: u64,
    /// The leased or proposed rows without a result.
    pub leased_row_count: u64,
    /// Their blocks.
    pub leased_block_count: u64,
    /// Has each row's time from the entry of its lease to that of its result.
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
    pub collection_ms: f64,
    pub commit_ms: f64,
}

/// A group during one poll, with the rows that the scheduler has added to its leased ones.
pub struct GroupWindow {
    pub supply: GroupSupply,
    free_block_count: u64,
    row_count: u64,
    block_count: u64,
    /// This many rows fit whatever their size.
    min_row_count: f64,
    max_block_count: f64,
    /// The time from a lease's proposal to the commit of its result.
    evaluation_ms: f64,
}

impl GroupWindow {
    pub fn new(supply: GroupSupply, delays: Delays, now: Timestamp) -> Self {
        // A collection and a commit each take at least one round trip.
        let round_trip_ms = delays.collection_ms.min(delays.commit_ms);
        let outside_ms = delays.collection_ms + delays.commit_ms;
        let base_ms = (outside_ms + delays.commit_ms + EVALUATION_ROUND_TRIP_COUNT * round_trip_ms)
            .min(MAX_BASE_DELAY_MS);
        let (target_ms, duration_ms) = (
            base_ms + GROUP_QUEUE_MS,
            supply.rate.compute_duration_ms(now),
        );
        let has_queue = outside_ms + duration_ms > base_ms + GROUP_QUEUE_MS / 2.0;
        Self {
            supply,
            free_block_count: supply.stock_block_count,
            row_count: supply.leased_row_count,
            block_count: supply.leased_block_count,
            min_row_count: match has_queue {
                true => 1.0,
                false => (INITIAL_GROUP_ROW_COUNT + ASSUMED_GROUP_ROWS_PER_MS * base_ms).floor(),
            },
            max_block_count: (supply.rate).compute_window(target_ms, outside_ms + duration_ms, now),
            evaluation_ms: duration_ms.min(target_ms) + delays.commit_ms,
        }
    }

    pub fn add_rows(&mut self, row_count: u64, block_count: u64) {
        self.free_block_count = self.free_block_count.saturating_sub(block_count);
        self.row_count += row_count;
        self.block_count += block_count;
    }

    fn fits_window(&self, row_count: u64, block_count: u64) -> bool {
        (self.row_count + row_count) as f64 <= self.min_row_count
            || (self.block_count + block_count) as f64 <= self.max_block_count
    }

    pub fn can_take_row(&self, block_count: u64) -> bool {
        self.can_take_rows(1, block_count)
    }

    pub fn can_take_rows(&self, row_count: u64, block_count: u64) -> bool {
        self.supply.is_available
            && block_count <= self.free_block_count
            && self.fits_window(row_count, block_count)
    }

    /// Returns whether the group is idle, and its whole window is too small for these rows.
    pub fn is_filled_by(&self, row_count: u64, block_count: u64) -> bool {
        self.row_count == 0 && !self.fits_window(row_count, block_count.min(self.free_block_count))
    }

    fn measure_window_usage(&self) -> f64 {
        (self.row_count as f64 / self.min_row_count)
            .min(self.block_count as f64 / self.max_block_count.max(1.0))
            .min(1.0)
    }

    /// Returns the used fraction of the window or of the stock, whichever is higher.
    pub fn measure_utilization(&self) -> f64 {
        let stock_fraction =
            self.free_block_count as f64 / self.supply.peak_block_count.max(1) as f64;
        self.measure_window_usage().max(1.0 - stock_fraction)
    }

    /// Returns the time that a row needs between its lease and its cut-off. A full window adds half.
    pub fn compute_required_ms(&self) -> f64 {
        self.evaluation_ms * (1.0 + self.measure_window_usage() / 2.0)
    }
}
