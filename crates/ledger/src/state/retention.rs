//! Which terminal entries their banks retain, and the moving of those that precede pruned ones.

use std::sync::Arc;

use bulwark_types::ids::BankId;

use super::{Event, LedgerState, TerminalEntry, imports::get_base};

impl LedgerState {
    /// Returns the lowest bank sequence number that an undelivered callback of `bank` retains.
    pub fn get_first_awaited_sequence(&self, bank: BankId) -> Option<u64> {
        self.banks.get(&bank)?.get_first_awaited_sequence()
    }

    /// Returns whether the bank of `entry` no longer retains it.
    pub fn is_pruned(&self, entry: &TerminalEntry) -> bool {
        match self.find_bank(entry.record.header.submitter, entry.bank_sequence) {
            Some(bank) => entry.bank_sequence <= bank.pruned_count,
            None => get_base(entry.bank_sequence) > 0,
        }
    }

    /// Returns how many of the stored entries are pruned.
    pub fn count_pruned_entries(&self) -> u64 {
        let imported_counts = (self.list_import_statuses()).map(|(_, status)| status.entry_count);
        let retained_counts = (self.banks.values())
            .map(|bank| bank.entry_count - bank.pruned_count)
            .chain(imported_counts);
        (self.next_sequence - self.first_sequence).saturating_sub(retained_counts.sum())
    }

    pub(super) fn move_entries(
        &mut self,
        first_sequence: u64,
        entries: Vec<Arc<TerminalEntry>>,
        events: &mut Vec<Event>,
    ) {
        for entry in entries {
            // Another command can have moved or pruned the entry since the proposer read it.
            if entry.sequence < self.first_sequence || self.is_pruned(&entry) {
                continue;
            }
            let sequence = self.next_sequence;
            let ends =
                (self.slot_changes.iter_mut()).filter_map(|change| change.end_sequence.as_mut());
            ends.filter(|end| entry.sequence < **end)
                .for_each(|end| *end = sequence + 1);
            self.emit_entry(
                TerminalEntry {
                    sequence,
                    // A retry can have the key of a withdrawn entry, which must not be indexed again.
                    is_redelivery: entry.is_redelivery || self.is_withdrawn(&entry),
                    ..Arc::unwrap_or_clone(entry)
                },
                events,
            );
        }
        self.first_sequence = first_sequence.clamp(self.first_sequence, self.next_sequence);
    }
}
