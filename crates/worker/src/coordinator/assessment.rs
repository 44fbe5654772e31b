//! The state of the group's stock at one instant, from which offers and new batches follow.

use bulwark_types::{ids::EpochId, job::BlockRange};

#[derive(Default)]
pub(super) struct Assessment {
    /// The ranges to offer, the preferred one first.
    pub(super) ranges: Vec<BlockRange>,
    /// The blocks that the pool lacks.
    pub(super) missing_block_count: u64,
    /// The epochs that are not offered, since a lease has needed a member that they lack.
    pub(super) suspended_epochs: Vec<EpochId>,
    /// Whether one more dropout would leave most of a pool, or all the stock that there is.
    pub(super) is_redundant: bool,
}

impl Assessment {
    pub(super) fn count_blocks(&self) -> u64 {
        (self.ranges.iter())
            .map(|range| range.end - range.start)
            .sum()
    }
}
