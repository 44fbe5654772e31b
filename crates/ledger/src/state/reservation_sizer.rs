//! How many blocks the leader reserves beyond each lease. This is not replicated.
//!
//! A lease outside the reservation starts one commit later, and a change of leader discards the rest of it.
//! So it follows the recent leases. See `journal/batch-leases.md`.

use std::collections::VecDeque;

use bulwark_types::job::BlockRange;

use super::group::Group;

/// Fewer than one in this many leases needs more than all its recent predecessors.
const SAMPLE_COUNT: usize = 64;
const HEADROOM_FACTOR: u64 = 2;
/// A reservation is at most this fraction of its group's pool. A full batch of the default policy takes 31%.
const POOL_DIVISOR: u64 = 3;

/// The reservation that each of the shard's recent leases needed: its blocks, and those of the
/// group's proposals before it.
#[derive(Default)]
pub(super) struct ReservationSizer(VecDeque<u64>);

impl ReservationSizer {
    /// Returns the `reserved_end` of a lease of `blocks`, which `group` offers.
    pub fn choose_end(&mut self, group: &Group, blocks: BlockRange) -> u64 {
        let unleased = (group.list_unleased())
            .find(|range| {
                range.epoch == blocks.epoch
                    && range.start <= blocks.start
                    && blocks.end <= range.end
            })
            .expect("a lease has offered blocks");
        self.0.push_front(blocks.end - unleased.start);
        self.0.truncate(SAMPLE_COUNT);
        let peak_count = self.0.iter().copied().fold(0, u64::max);
        let block_count =
            (peak_count.saturating_mul(HEADROOM_FACTOR)).min(group.peak_block_count / POOL_DIVISOR);
        blocks.end.saturating_add(block_count).min(unleased.end)
    }
}
