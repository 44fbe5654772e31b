//! A member's shares of its group's blocks. They live in memory only.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_mpc::preprocessing::{self, BlockBatch};
use bulwark_protocol::{ids::EpochId, job::BlockRange};

/// The oldest epoch is dropped beyond this count, whatever the coordinator says.
const MAX_EPOCH_COUNT: usize = 32;

#[derive(Default)]
struct EpochBlocks {
    batch_block_count: u64,
    batches: BTreeMap<u64, Arc<BlockBatch>>,
    /// The number of batches that have finished without a gap.
    batch_count: u64,
    /// No block below this index is bound again.
    floor: u64,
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
    /// The floors of the newest epochs in which this member had no seat.
    unheld_floors: BTreeMap<EpochId, u64>,
}

impl BlockStore {
    /// Adds an empty epoch. The caller never adds one epoch twice.
    pub(crate) fn add_epoch(&mut self, epoch: EpochId, batch_block_count: u32) {
        self.epochs.insert(
            epoch,
            EpochBlocks {
                batch_block_count: batch_block_count.into(),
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

    /// Hands out the blocks of `range`, unless one is missing or has been handed out before.
    ///
    /// This is the local guard against using a triple twice. It does not rely on the ledger.
    pub(crate) fn bind_range(&mut self, range: BlockRange) -> Option<preprocessing::BlockRange> {
        let blocks = self.epochs.get_mut(&range.epoch)?;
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

    /// Drops the blocks of `epoch` below `floor`, and the epoch itself if `floor` is `u64::MAX`.
    pub(crate) fn raise_floor(&mut self, epoch: EpochId, floor: u64) {
        if floor == u64::MAX {
            self.epochs.remove(&epoch);
        } else if !self.epochs.contains_key(&epoch) {
            let known_floor = self.unheld_floors.entry(epoch).or_default();
            *known_floor = floor.max(*known_floor);
            if self.unheld_floors.len() > MAX_EPOCH_COUNT {
                self.unheld_floors.pop_first();
            }
        } else if let Some(blocks) = self
            .epochs
            .get_mut(&epoch)
            .filter(|blocks| floor > blocks.floor)
        {
            blocks.floor = floor;
            let first_index = (floor / blocks.batch_block_count).min(blocks.batch_count);
            blocks.batches.retain(|&index, _| index >= first_index);
            blocks.bound_ranges.retain(|_, end| *end > floor);
        }
    }

    /// Returns each epoch with the index after its last consecutive block.
    pub(crate) fn list_ends(&self) -> Vec<(EpochId, u64)> {
        self.epochs
            .iter()
            .map(|(&epoch, blocks)| (epoch, blocks.get_end()))
            .collect()
    }

    /// Iterates over the epochs, each with the index after its last block that is dropped or bound.
    pub(crate) fn list_used_ends(&self) -> impl Iterator<Item = (EpochId, u64)> {
        let held_ends = (self.epochs.iter()).map(|(&epoch, blocks)| {
            let bound_end = blocks.bound_ranges.values().next_back();
            (epoch, *bound_end.unwrap_or(&blocks.floor))
        });
        held_ends.chain(self.unheld_floors.clone())
    }

    pub(crate) fn count_blocks(&self) -> u64 {
        self.epochs
            .values()
            .map(|blocks| blocks.get_end().saturating_sub(blocks.floor))
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_ends_include_epochs_without_a_seat() {
        let [held, unheld] = [0, 1].map(|sequence| EpochId { term: 1, sequence });
        let mut store = BlockStore::default();
        store.add_epoch(held, 10);
        for (epoch, floor) in [(held, 5), (unheld, 7), (unheld, 3)] {
            store.raise_floor(epoch, floor);
        }
        assert!(store.list_used_ends().eq([(held, 5), (unheld, 7)]));
    }
}
