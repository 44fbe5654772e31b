//! Batches whose blocks are used up. A new batch overwrites one, which saves erasing it and clearing new memory.
//!
//! Invariant: a batch that no generator takes is erased after [`SPARE_BATCH_LIFETIME`].

use std::{collections::VecDeque, time::Duration};

use bulwark_mpc::preprocessing::BlockBatch;

use crate::timing::SPARE_BATCH_LIFETIME;

/// The oldest is erased beyond this count, which covers the largest lease of the default policy twice.
const MAX_SPARE_BATCH_COUNT: usize = 32;

/// Each with its expiry time, the oldest first.
#[derive(Default)]
pub(crate) struct SpareBatches(VecDeque<(Duration, BlockBatch)>);

impl SpareBatches {
    pub(crate) fn insert_batch(&mut self, now: Duration, batch: BlockBatch) {
        self.0.push_back((now + SPARE_BATCH_LIFETIME, batch));
        if self.0.len() > MAX_SPARE_BATCH_COUNT {
            self.0.pop_front();
        }
    }

    /// Returns the oldest, so that a steady load erases none.
    pub(crate) fn take_batch(&mut self) -> Option<BlockBatch> {
        self.0.pop_front().map(|(_, batch)| batch)
    }

    pub(crate) fn drop_expired(&mut self, now: Duration) {
        while self.0.pop_front_if(|entry| entry.0 <= now).is_some() {}
    }
}
