//! What the scheduler knows of the groups and the replicas.

use bulwark_types::ids::GroupId;

use crate::{constants::*, estimates::StageRate};

/// What the replicas measure where the scheduler's load causes no queue.
#[derive(Debug, Clone, Copy, Default)]
pub struct PathDelays {
    /// Between the followers.
    pub round_trip_ms: f64,
    /// One write to the log, without the wait for an earlier one.
    pub fsync_ms: f64,
}

impl PathDelays {
    /// Returns their sum from the start of a batch to its results.
    pub(super) fn compute_flight_ms(&self) -> f64 {
        ROUND_TRIP_COUNT * self.round_trip_ms + FSYNC_COUNT * self.fsync_ms
    }
}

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
    /// Returns the fraction of the full stock that `block_count` blocks lack.
    pub(super) fn measure_shortfall(&self, block_count: u64) -> f64 {
        (1.0 - block_count as f64 / self.peak_block_count.max(1) as f64).max(0.0)
    }

    /// Returns whether the group has, or will have, `block_count` blocks.
    pub(super) fn can_supply(&self, block_count: u64) -> bool {
        self.stock_block_count >= block_count || self.production_blocks_per_second > 0
    }
}
