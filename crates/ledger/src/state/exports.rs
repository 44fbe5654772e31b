//! The pages in which a retired shard passes its state to its heir.
//!
//! Invariant: a *sealed* shard has no live job and changes no history or register. It only appends redeliveries.
//! So its pages are of one state, whichever leader builds them.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_messages::ledger_api::{ExportCursor, ExportPosition};
use bulwark_types::{
    hold_table::MAX_WRITTEN_ENTRY_COUNT,
    ids::{BankId, ShardId},
};

use super::{
    Event, LedgerState, TerminalEntry,
    bank::Bank,
    imports::{ImportPage, ImportedHistory, PageContent, get_base},
};
use crate::command::Command;

/// Returns whether a sealed shard ignores `command`.
pub(super) fn is_refused_when_sealed(command: &Command) -> bool {
    matches!(
        command,
        Command::SwapSiblingRegister { .. }
            | Command::WriteHolds { .. }
            | Command::Prune { .. }
            | Command::ExpireEntries { .. }
            | Command::MoveEntries { .. }
    )
}

impl LedgerState {
    /// Returns whether [`Command::Seal`] has taken effect.
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Returns whether every decision is final. After a rollback, the shard needs a recovery first.
    pub fn can_seal(&self) -> bool {
        self.jobs.is_empty()
            && self.uncertified_decisions.is_empty()
            && self.find_rollback_time(&[]).is_none()
    }

    pub(super) fn seal(&mut self, events: &mut Vec<Event>) {
        if self.can_seal() {
            self.lose_unwitnessed_jobs(events);
            self.is_sealed = true;
            (self.banks.values_mut()).for_each(|bank| bank.former_decisions.clear());
        }
    }

    /// Returns the page of `source`, which is this shard in `source_epoch`, at `position`.
    /// For [`ExportPosition::Entries`], `entries` are the stored ones from that position on.
    pub fn build_export_page(
        &self,
        (source, heir): (ShardId, ShardId),
        source_epoch: u32,
        position: ExportPosition,
        entries: Vec<Arc<TerminalEntry>>,
    ) -> ImportPage {
        let (content, next_position) = match position {
            ExportPosition::Start => {
                let next = ExportPosition::Registers {
                    bank: BankId(0),
                    entry_number: 0,
                };
                (self.export_start(source, source_epoch), Some(next))
            }
            ExportPosition::Registers { bank, entry_number } => {
                let (content, next) = self.export_registers(bank, entry_number);
                (content, Some(next))
            }
            ExportPosition::Totals { bank, base } => {
                let (content, next) = self.export_totals(bank, base);
                (content, Some(next))
            }
            ExportPosition::Entries(_) => self.export_entries(entries),
        };
        ImportPage {
            source,
            source_epoch,
            heir,
            cursor: ExportCursor {
                recovery_id: self.get_recovery_id(),
                position,
            },
            next_position,
            content,
        }
    }

    fn export_start(&self, source: ShardId, source_epoch: u32) -> PageContent {
        let imported = (self.list_complete_histories())
            .map(|(base, history)| (base, history.origin, history.recovery_id));
        let histories = imported.chain([(0, source, self.get_recovery_id())]);
        let build_history = |(base, origin, recovery_id)| {
            let history = ImportedHistory {
                origin,
                recovery_id,
                source,
                source_epoch,
                is_complete: false,
                callbacks: BTreeMap::new(),
                banks: BTreeMap::new(),
            };
            (base, history)
        };
        PageContent::Start {
            histories: histories.map(build_history).collect(),
            group_keys: self.list_all_group_keys().collect(),
            complete_since: self.get_complete_since(true),
            max_timeout_ms: self.max_timeout_ms,
        }
    }

    fn export_registers(&self, first: BankId, entry_number: u64) -> (PageContent, ExportPosition) {
        let build_position = |bank, entry_number| ExportPosition::Registers { bank, entry_number };
        let totals_position = ExportPosition::Totals {
            bank: BankId(0),
            base: 0,
        };
        let mut banks = self.banks.range(first..);
        let Some((&id, bank)) = banks.next() else {
            return (PageContent::Nothing, totals_position);
        };
        let page = Vec::from_iter(
            (bank.holds.entries.range(entry_number..)).take(MAX_WRITTEN_ENTRY_COUNT),
        );
        if let Some(&(last_number, _)) = page.last() {
            let entries = page.iter().map(|&(_, entry)| entry.clone()).collect();
            let content = PageContent::Holds { bank: id, entries };
            return (content, build_position(id, last_number + 1));
        }
        let content = PageContent::Registers {
            bank: id,
            holds: bank.holds.register.clone().into(),
            siblings: bank.sibling_register.clone(),
            webhooks: bank.webhooks.clone(),
        };
        let next = banks.next().map(|(&id, _)| build_position(id, 0));
        (content, next.unwrap_or(totals_position))
    }

    fn export_totals(&self, first_bank: BankId, first_base: u64) -> (PageContent, ExportPosition) {
        let entries_position = ExportPosition::Entries(self.first_sequence);
        let mut histories = (self.list_bank_histories())
            .filter(|&(bank, base)| (base, bank) >= (first_base, first_bank))
            .filter_map(|(id, base)| Some((id, base, self.find_bank(id, base)?)));
        let Some((id, base, bank)) = histories.next() else {
            return (PageContent::Nothing, entries_position);
        };
        let totals = Bank {
            account: bank.account,
            pruned_count: bank.pruned_count,
            withdrawn_sequences: bank.withdrawn_sequences.clone(),
            lost_sequences: bank.lost_sequences.clone(),
            fee_blocks: bank.fee_blocks.clone(),
            ..Bank::default()
        };
        let content = PageContent::Totals {
            bank: id,
            base,
            totals: totals.into(),
        };
        let next = (histories.next()).map(|(bank, base, _)| ExportPosition::Totals { bank, base });
        (content, next.unwrap_or(entries_position))
    }

    fn export_entries(
        &self,
        entries: Vec<Arc<TerminalEntry>>,
    ) -> (PageContent, Option<ExportPosition>) {
        let next = (entries.last()).map(|last| ExportPosition::Entries(last.sequence + 1));
        let has_callback = |entry: &TerminalEntry| {
            get_base(entry.bank_sequence) == 0
                && (self.banks.get(&entry.record.header.submitter))
                    .is_some_and(|bank| bank.has_callback(entry.bank_sequence))
        };
        let retained = entries.into_iter().filter(|entry| !self.is_pruned(entry));
        let entries = retained.map(|entry| (entry.clone(), has_callback(&entry)));
        (PageContent::Entries(entries.collect()), next)
    }
}
