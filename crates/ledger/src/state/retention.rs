//! Which terminal entries their banks retain, and the moving of those that precede pruned ones.

use std::sync::Arc;

use bulwark_types::ids::BankId;

use super::{Event, LedgerState, TerminalEntry, imports::get_base};

impl LedgerState {
    /// Returns the lowest bank sequence number that an undelivered callback of `bank` retains, in the history with `base`.
    pub fn get_first_awaited_sequence(&self, bank: BankId, base: u64) -> Option<u64> {
        let own_bank = self.banks.get(&bank)?;
        if base == 0 {
            return own_bank.get_first_awaited_sequence();
        }
        // An imported callback can be the redelivery of any job that its source had, imported ones included.
        let has_imported_callback = (self.imports.histories.values())
            .filter_map(|history| history.callbacks.get(&bank))
            .any(|callbacks| own_bank.outbox.intersects_set(callbacks));
        if has_imported_callback {
            return Some(self.get_history_sequences(bank, base).start);
        }
        let originals = own_bank.redeliveries.values().copied();
        originals
            .filter(|&sequence| get_base(sequence) == base)
            .min()
    }

    /// Returns the end of the imported entries of `bank` that retention may remove, in the history that has `sequence`.
    /// A redelivery can be logged between the leader's choice and its command.
    pub(super) fn find_import_retention_end(&self, bank: BankId, sequence: u64) -> u64 {
        let base = get_base(sequence);
        (self.get_first_awaited_sequence(bank, base))
            .filter(|_| base > 0 && self.parameters.version >= 7)
            .unwrap_or(u64::MAX)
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
