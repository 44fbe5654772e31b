//! One bank's fee totals and outbox.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bulwark_messages::ledger_api::Account;
use bulwark_types::{
    book::BookRecord, hold_table::HoldTable, sibling_register::SiblingRegister, time::Timestamp,
};

use super::{
    Parameters,
    range_set::RangeSet,
    recovery::{Decision, ResumedDecision},
};

/// The settled fees of the consecutive bank sequence numbers `start..end`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct FeeBlock {
    pub start: u64,
    pub end: u64,
    pub day_start: Timestamp,
    pub fees: Account,
}

/// A bank's terminal entries are numbered from 1. The outbox holds only their numbers.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Bank {
    pub account: Account,
    pub live_bytes: u64,
    pub pruned_count: u64,
    pub entry_count: u64,
    pub outbox: RangeSet,
    /// The unpruned entries that read as absent: a recovery has withdrawn them, or their retention has ended.
    pub withdrawn_sequences: BTreeSet<u64>,
    /// The unpruned entries whose outcome a recovery has lost.
    pub lost_sequences: BTreeSet<u64>,
    /// The earliest entry that the bank has reported as lost under release 28eb9ef9, in this epoch.
    pub lost_entry_time: Option<Timestamp>,
    /// The unpruned resumed decisions of former epochs, which a witness can still dispute.
    pub former_decisions: Vec<ResumedDecision>,
    /// For each redelivery in the outbox, the bank sequence number of its job's own entry, which can be an imported one.
    pub redeliveries: BTreeMap<u64, u64>,
    /// Which of the bank's agents contribute without which.
    pub sibling_register: SiblingRegister,
    /// For the index of each agent that has reported, whether it has had a webhook that it has not disabled.
    pub webhooks: BTreeMap<u8, bool>,
    pub book: BookRecord,
    pub holds: Arc<HoldTable>,
    /// In ascending order, from version 6 on. None has a pruned entry.
    pub fee_blocks: VecDeque<FeeBlock>,
}

impl Bank {
    pub fn hold_fee(&mut self, fee_cents: u64) {
        self.account.held_count += 1;
        self.account.held_cents += fee_cents;
    }

    pub fn release_hold(&mut self, fee_cents: u64) {
        self.account.held_count -= 1;
        self.account.held_cents -= fee_cents;
    }

    pub fn reverse_settlement(&mut self, decision: Decision) {
        let account = &mut self.account;
        if decision.is_charged {
            account.charged_count -= 1;
            account.charged_cents -= decision.fee_cents;
        } else {
            account.refunded_count -= 1;
            account.refunded_cents -= decision.fee_cents;
        }
    }

    /// Removes the redeliveries of entry `sequence` from the outbox.
    pub fn cancel_redeliveries(&mut self, sequence: u64) {
        let redeliveries = (self.redeliveries).extract_if(.., |_, original| *original == sequence);
        for (callback, _) in redeliveries {
            self.outbox.remove_value(callback, u32::MAX);
        }
    }

    /// Cancels the callbacks of entry `sequence`, and marks it as lost. Returns false if it was no longer readable.
    pub fn lose_outcome(&mut self, sequence: u64) -> bool {
        self.cancel_redeliveries(sequence);
        self.outbox.remove_value(sequence, u32::MAX);
        sequence > self.pruned_count
            && !self.withdrawn_sequences.contains(&sequence)
            && self.lost_sequences.insert(sequence)
    }

    /// Like [`Self::lose_outcome`], and reverses the settlement of the fee.
    pub fn lose_decision(&mut self, decision: Decision) {
        if self.lose_outcome(decision.bank_sequence) {
            self.reverse_settlement(decision);
        }
    }

    /// Loses those of `former_decisions` whose jobs were live at `time`.
    pub fn lose_former_outcomes(&mut self, time: Timestamp) {
        let disputed = (self.former_decisions).extract_if(.., |resumed| resumed.was_live_at(time));
        for resumed in Vec::from_iter(disputed) {
            self.lose_decision(resumed.decision);
        }
    }

    pub fn has_callback(&self, sequence: u64) -> bool {
        (self.outbox.list_within(sequence..sequence + 1).next()).is_some()
    }

    /// A recovery may have lost the report of a webhook, so each agent must report again that it has none.
    pub fn forget_absent_webhooks(&mut self) {
        self.webhooks.retain(|_, has_webhook| *has_webhook);
    }

    /// Returns the bank sequence number of a new terminal entry.
    pub fn append_entry(&mut self, has_callback: bool, parameters: &Parameters) -> u64 {
        self.entry_count += 1;
        if has_callback {
            (self.outbox).push_value(self.entry_count, parameters.max_outbox_range_count);
        }
        self.entry_count
    }

    pub fn acknowledge_callbacks(&mut self, mut sequences: Vec<u64>, parameters: &Parameters) {
        sequences.sort_unstable();
        for sequence in sequences {
            self.redeliveries.remove(&sequence);
            self.outbox
                .remove_value(sequence, parameters.max_outbox_range_count);
        }
    }

    pub fn discard_callbacks(&mut self, end_sequence: u64) {
        self.outbox.remove_below(end_sequence);
        self.redeliveries = self.redeliveries.split_off(&end_sequence);
    }

    pub fn expire_entries(&mut self, mut sequences: Vec<u64>) {
        let end = self
            .get_first_awaited_sequence()
            .unwrap_or(self.entry_count + 1);
        sequences.retain(|sequence| (self.pruned_count + 1..end).contains(sequence));
        self.withdrawn_sequences.extend(sequences);
    }

    /// Returns the lowest sequence number that an undelivered callback retains.
    pub fn get_first_awaited_sequence(&self) -> Option<u64> {
        let originals = self.redeliveries.values().copied();
        originals
            .chain(self.outbox.list_within(0..u64::MAX).next())
            .min()
    }

    pub fn prune_entries(&mut self, first_sequence: u64) {
        let originals = self.redeliveries.values().copied();
        let first_sequence = originals.fold(first_sequence, u64::min);
        self.pruned_count =
            (first_sequence.saturating_sub(1)).clamp(self.pruned_count, self.entry_count);
        self.discard_callbacks(self.pruned_count + 1);
        (self.former_decisions)
            .retain(|resumed| resumed.decision.bank_sequence > self.pruned_count);
        let pruned_block_count =
            (self.fee_blocks).partition_point(|block| block.start <= self.pruned_count);
        self.fee_blocks.drain(..pruned_block_count);
        (self.lost_sequences).retain(|&sequence| sequence > self.pruned_count);
        (self.withdrawn_sequences).retain(|&sequence| sequence > self.pruned_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expiry_spares_a_job_whose_redelivery_was_logged_first() {
        let mut bank = Bank {
            pruned_count: 1,
            entry_count: 5,
            redeliveries: BTreeMap::from([(5, 4)]),
            ..Bank::default()
        };
        bank.expire_entries(vec![1, 3, 4, 6]);
        assert_eq!(bank.withdrawn_sequences, BTreeSet::from([3]));
    }
}
