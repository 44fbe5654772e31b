//! Decides when batches start, from the leases themselves: it needs no estimate of demand or latency.
//!
//! Each leased block is replaced as soon as its row is signed, so the batches in flight are the demand times
//! their latency. A replacement has seven times the bytes of its row's rounds, and would delay them in every
//! queue that they share. A refill beyond that uses only the gaps between those batches.

use std::time::Duration;

use bulwark_types::job::BlockRange;

/// Leased blocks are replaced with one more for this many, so that a pipeline without gaps refills too.
const BLOCKS_PER_EXTRA_BLOCK: u64 = 8;
/// A group without a lease for this long is idle.
const IDLE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pacer {
    /// The blocks that leases have called for, and for which no batch has started.
    credit_block_count: u64,
    idle_time: Duration,
}

impl Pacer {
    pub(super) fn record_lease(&mut self, now: Duration, range: BlockRange) {
        let block_count = range.end.saturating_sub(range.start);
        self.credit_block_count = (self.credit_block_count)
            .saturating_add(block_count)
            .saturating_add(block_count / BLOCKS_PER_EXTRA_BLOCK);
        self.idle_time = now + IDLE_DURATION;
    }

    pub(super) fn is_idle(&self, now: Duration) -> bool {
        now >= self.idle_time
    }

    /// Returns how many batches of `batch_block_count` the leases have called for. The credit of
    /// `deferred_block_count` blocks is kept. Other unused credit is forfeited, so that the end of a stall causes no burst.
    pub(super) fn take_credit(&mut self, deferred_block_count: u64, batch_block_count: u64) -> u64 {
        let batch_count =
            self.credit_block_count.saturating_sub(deferred_block_count) / batch_block_count;
        self.credit_block_count -= batch_count * batch_block_count;
        batch_count
    }
}
