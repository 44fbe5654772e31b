//! A member's shares of its group's blocks. They live in memory only.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_mpc::preprocessing::{self, BlockBatch};
use bulwark_types::{ids::EpochId, job::BlockRange};

use crate::message::{EpochPlan, Holding};

/// The oldest epoch is dropped beyond this count, whatever the coordinator says.
pub(crate) const MAX_EPOCH_COUNT: usize = 32;

#[derive(Default)]
struct EpochBlocks {
    recovery_id: u64,
    batch_block_count: u64,
    batches: BTreeMap<u64, Arc<BlockBatch>>,
    /// The number of batches that have finished without a gap.
    batch_count: u64,
    /// No block below this index is bound again.
    floor: u64,
    /// The index after the last block of any lease that this member has heard of.
    leased_end: u64,
    /// The start and the end of each bound range that ends above `floor`.
    bound_ranges: BTreeMap<u64, u64>,
}

impl EpochBlocks {
    fn get_end(&self) -> u64 {
        self.batch_count * self.batch_block_count
    }
}

#[derive(Default)]
pub(crate) struct BlockStore {
    epochs: BTreeMap<EpochId, EpochBlocks>,
}

impl BlockStore {
    /// Adds an empty epoch. The caller never adds one epoch twice.
    pub(crate) fn add_epoch(&mut self, plan: &EpochPlan) {
        self.epochs.insert(
            plan.epoch,
            EpochBlocks {
                recovery_id: plan.recovery_id,
                batch_block_count: plan.batch_block_count.into(),
                ..EpochBlocks::default()
            },
        );
        if self.epochs.len() > MAX_EPOCH_COUNT {
            self.epochs.pop_first();
        }
    }

    pub(crate) fn insert_batch(&mut self, epoch: EpochId, index: u64, batch: BlockBatch) {
        if let Some(blocks) = self.epochs.get_mut(&epoch) {
            blocks.batches.insert(index, Arc::new(batch));
            while blocks.batches.contains_key(&blocks.batch_count) {
                blocks.batch_count += 1;
            }
        }
    }

    /// Hands out the blocks of `range`, unless one is missing or has been handed out before, or the
    /// ledger has had a recovery since they were made, and so may have leased them before.
    ///
    /// This is the local guard against using a triple twice. It does not rely on the ledger.
    pub(crate) fn bind_range(
        &mut self,
        range: BlockRange,
        recovery_id: u64,
    ) -> Option<preprocessing::BlockRange> {
        let blocks = (self.epochs.get_mut(&range.epoch))
            .filter(|blocks| blocks.recovery_id == recovery_id)?;
        let previous_end = blocks
            .bound_ranges
            .range(..range.end)
            .next_back()
            .map_or(0, |(_, &end)| end);
        if range.start < blocks.floor.max(previous_end) || range.end <= range.start {
            return None;
        }
        let size = blocks.batch_block_count;
        let batches = (range.start / size..range.end.div_ceil(size))
            .map(|index| blocks.batches.get(&index).cloned())
            .collect::<Option<_>>()?;
        blocks.bound_ranges.insert(range.start, range.end);
        preprocessing::BlockRange::new(
            batches,
            (range.start % size) as usize,
            (range.end - range.start) as usize,
        )
        .ok()
    }

    /// Returns whether this member has a seat in the epoch of `range`, and has not finished all its blocks.
    pub(crate) fn is_unfinished(&self, range: BlockRange) -> bool {
        (self.epochs.get(&range.epoch)).is_some_and(|blocks| blocks.get_end() < range.end)
    }

    /// Drops the blocks of `epoch` below `floor`, and the epoch itself if `floor` is `u64::MAX`. Returns the
    /// batches below a finite `floor` that no session uses.
    pub(crate) fn raise_floor(&mut self, epoch: EpochId, floor: u64) -> Vec<BlockBatch> {
        let mut used_batches = Vec::new();
        if floor == u64::MAX {
            self.epochs.remove(&epoch);
        } else if let Some(blocks) = self
            .epochs
            .get_mut(&epoch)
            .filter(|blocks| floor > blocks.floor)
        {
            blocks.floor = floor;
            let first_index = (floor / blocks.batch_block_count).min(blocks.batch_count);
            let batches = blocks.batches.extract_if(..first_index, |_, _| true);
            used_batches.extend(batches.filter_map(|(_, batch)| Arc::into_inner(batch)));
            blocks.bound_ranges.retain(|_, end| *end > floor);
        }
        used_batches
    }

    /// Remembers a lease of `range`, also one in which this member has no part.
    pub(crate) fn record_lease(&mut self, range: BlockRange) {
        if let Some(blocks) = self.epochs.get_mut(&range.epoch) {
            blocks.leased_end = blocks.leased_end.max(range.end);
        }
    }

    pub(crate) fn list_holdings(&self) -> Vec<Holding> {
        let holdings = self.epochs.iter().map(|(&epoch, blocks)| Holding {
            range: BlockRange {
                epoch,
                start: blocks.leased_end.max(blocks.floor),
                end: blocks.get_end(),
            },
            recovery_id: blocks.recovery_id,
        });
        holdings.collect()
    }

    pub(crate) fn count_blocks(&self) -> u64 {
        self.epochs
            .values()
            .map(|blocks| blocks.get_end().saturating_sub(blocks.floor))
            .sum()
    }
}
