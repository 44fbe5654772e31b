//! A statement that reads each of its jobs takes minutes, so a bank's entries are summed as they are appended.
//!
//! Invariant: a block has the fees of all jobs that were decided in its entries, on one UTC day. It is used
//! only while all of those are readable, so the sums always equal those of a scan.

use std::ops::Range;

use bulwark_messages::ledger_api::{Account, FeeSums};
use bulwark_types::{ids::BankId, time::Timestamp};

use super::{
    LedgerState,
    bank::{Bank, FeeBlock},
};

/// A period reads at most this many entries at each end. 100 million jobs add 1.2 MB to a snapshot.
const BLOCK_ENTRY_COUNT: u64 = 2048;

impl Bank {
    /// Adds the fee of the newest entry, which was decided at `time`.
    pub fn add_block_fee(&mut self, time: Timestamp, fee_cents: u64, is_charged: bool) {
        let (sequence, day_start) = (self.entry_count, time.truncate_to_day());
        let is_open = |block: &FeeBlock| {
            block.day_start == day_start && sequence - block.start < BLOCK_ENTRY_COUNT
        };
        if !self.fee_blocks.back().is_some_and(is_open) {
            self.fee_blocks.push_back(FeeBlock {
                start: sequence,
                end: sequence,
                day_start,
                fees: Account::default(),
            });
        }
        let block = self.fee_blocks.back_mut().expect("a block is open");
        block.end = sequence + 1;
        block.fees.settle_fee(fee_cents, is_charged);
    }

    fn is_block_readable(&self, block: &FeeBlock) -> bool {
        [&self.lost_sequences, &self.withdrawn_sequences]
            .iter()
            .all(|sequences| sequences.range(block.start..block.end).next().is_none())
    }
}

impl LedgerState {
    /// Adds the usable blocks at the start of `sequences` to `sums`. Returns the following sequence
    /// numbers that need a scan, which are empty only at the end of `sequences`.
    pub fn sum_fee_blocks(
        &self,
        bank: BankId,
        mut sequences: Range<u64>,
        sums: &mut FeeSums,
    ) -> Range<u64> {
        let Some(bank) = self.find_bank(bank, sequences.start) else {
            return sequences;
        };
        let first_index = (bank.fee_blocks).partition_point(|block| block.start < sequences.start);
        for block in bank.fee_blocks.range(first_index..) {
            if block.start > sequences.start {
                return sequences.start..sequences.end.min(block.start);
            }
            if block.end > sequences.end || !bank.is_block_readable(block) {
                return sequences.start..sequences.end.min(block.end);
            }
            *sums.days.entry(block.day_start).or_default() += block.fees;
            sequences.start = block.end;
        }
        sequences
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestLog, build_terminal_entry};

    const BANK: BankId = BankId(0);

    #[test]
    fn blocks_cover_all_entries_except_near_ends_and_unreadable_ones() {
        let mut log = TestLog {
            now: Timestamp(0),
            ..TestLog::default()
        };
        // A day has 4,320 entries, and the first one 4,319.
        for _ in 0..10_000 {
            log.append_decided_job(20_000, build_terminal_entry(0).record);
        }
        let sum_blocks = |state: &LedgerState, sequences| {
            let mut sums = FeeSums::default();
            let unsummed = state.sum_fee_blocks(BANK, sequences, &mut sums);
            let counts = sums.days.values().map(|fees| fees.charged_count);
            (Vec::from_iter(counts), unsummed)
        };
        for (sequences, expected) in [
            (1..10_001, (vec![4319, 4320, 1361], 10_001..10_001)),
            (2..10_001, (vec![], 2..2049)),
            (2049..5000, (vec![2271], 4320..5000)),
            (9000..10_001, (vec![], 9000..10_001)),
        ] {
            assert_eq!(sum_blocks(&log.state, sequences), expected);
        }
        let bank = log.state.banks.get_mut(&BANK).unwrap();
        bank.lose_outcome(4100);
        bank.expire_entries(vec![9999]);
        bank.prune_entries(2);
        for (sequences, expected) in [
            (2..10_001, (vec![], 2..2049)),
            (2049..10_001, (vec![2048], 4097..4320)),
            (4320..10_001, (vec![4320], 8640..10_001)),
        ] {
            assert_eq!(sum_blocks(&log.state, sequences), expected);
        }
    }
}
