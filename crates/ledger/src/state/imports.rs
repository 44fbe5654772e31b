//! The jobs of removed shards. Cursors count a shard's entries, and periods search them by time, so they cannot
//! join the heir's own sequence. Each history gets its own range of bank sequence numbers, from its *base* on.
//!
//! Invariant: a complete history equals that of its sealed shard in one epoch, less what retention has removed
//! since, and the logged record has no later epoch of that shard. An entry whose base has no history counts as pruned.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bulwark_messages::ledger_api::{Account, ExportCursor, ExportPosition, ImportStatus};
use bulwark_types::{
    hold_table::{HoldEntry, HoldRegister, HoldTable},
    ids::{BankId, GroupId, PublicKey, ShardId},
    record::ClusterRecord,
    sibling_register::SiblingRegister,
    time::Timestamp,
};

use super::{Event, LedgerState, TerminalEntry, bank::Bank, range_set::RangeSet};

/// The distance between two bases. The shard's own history has base 0.
const BASE_STEP: u64 = 1 << 48;

pub(crate) fn get_base(bank_sequence: u64) -> u64 {
    bank_sequence - bank_sequence % BASE_STEP
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct ImportedHistory {
    pub origin: ShardId,
    pub recovery_id: u64,
    /// The shard that has exported it: `origin`, or a former heir of that.
    pub source: ShardId,
    pub source_epoch: u32,
    pub is_complete: bool,
    /// The sequence numbers under which this shard's outboxes got its undelivered callbacks.
    pub callbacks: BTreeMap<BankId, RangeSet>,
    /// Only their totals and sequence numbers are used.
    pub banks: BTreeMap<BankId, Bank>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct OpenImport {
    pub source: ShardId,
    pub cursor: ExportCursor,
    /// Added to the source's bank sequence numbers.
    pub offset: u64,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Imports {
    /// By their bases.
    pub histories: BTreeMap<u64, ImportedHistory>,
    /// No base is used twice, since the store can still have entries of an abandoned import.
    pub last_base: u64,
    pub open_import: Option<OpenImport>,
    pub group_keys: BTreeMap<GroupId, PublicKey>,
    /// Like [`LedgerState::complete_since`], for the imported jobs. It is a time of their shards, which can lead this one's.
    pub complete_since: Timestamp,
}

/// One step of the import of a sealed shard.
#[derive(Debug, Clone)]
pub struct ImportPage {
    pub(crate) source: ShardId,
    pub(crate) source_epoch: u32,
    pub(crate) heir: ShardId,
    pub(crate) cursor: ExportCursor,
    /// `None` in the last page.
    pub(crate) next_position: Option<ExportPosition>,
    pub(crate) content: PageContent,
}

#[derive(Debug, Clone)]
pub(crate) enum PageContent {
    Start {
        /// By their bases in the source, without their banks.
        histories: BTreeMap<u64, ImportedHistory>,
        group_keys: BTreeMap<GroupId, PublicKey>,
        complete_since: Timestamp,
        max_timeout_ms: u64,
    },
    Holds {
        bank: BankId,
        entries: Vec<(Timestamp, HoldEntry)>,
    },
    /// Follows the bank's last `Holds`.
    Registers {
        bank: BankId,
        holds: Box<HoldRegister>,
        siblings: SiblingRegister,
        webhooks: BTreeMap<u8, bool>,
    },
    Totals {
        bank: BankId,
        base: u64,
        totals: Box<Bank>,
    },
    /// Each with whether its callback is undelivered.
    Entries(Vec<(Arc<TerminalEntry>, bool)>),
    Nothing,
}

impl Bank {
    /// Raises all sequence numbers by `offset`. The entries follow.
    fn prepare_import(mut self, offset: u64) -> Self {
        self.pruned_count += offset;
        self.entry_count = self.pruned_count;
        for sequences in [&mut self.lost_sequences, &mut self.withdrawn_sequences] {
            *sequences = sequences.iter().map(|sequence| sequence + offset).collect();
        }
        for block in &mut self.fee_blocks {
            (block.start, block.end) = (block.start + offset, block.end + offset);
        }
        self
    }
}

impl LedgerState {
    /// Returns the state of `bank` in the history that has `bank_sequence`.
    pub(crate) fn find_bank(&self, bank: BankId, bank_sequence: u64) -> Option<&Bank> {
        match get_base(bank_sequence) {
            0 => self.banks.get(&bank),
            base => self.imports.histories.get(&base)?.banks.get(&bank),
        }
    }

    pub(super) fn find_bank_mut(&mut self, bank: BankId, bank_sequence: u64) -> Option<&mut Bank> {
        match get_base(bank_sequence) {
            0 => Some(self.banks.entry(bank).or_default()),
            base => (self.imports.histories.get_mut(&base)?.banks).get_mut(&bank),
        }
    }

    /// Like [`Self::get_bank_sequences`], in the history that has `bank_sequence`.
    pub fn get_history_sequences(&self, bank: BankId, bank_sequence: u64) -> Range<u64> {
        let first = get_base(bank_sequence) + 1;
        (self.find_bank(bank, bank_sequence)).map_or(first..first, |bank| {
            bank.pruned_count + 1..bank.entry_count + 1
        })
    }

    /// Returns the fee totals of `bank` in the history with `base`.
    pub fn get_history_account(&self, bank: BankId, base: u64) -> Account {
        (self.find_bank(bank, base)).map_or_else(Account::default, |bank| bank.account)
    }

    pub(crate) fn list_complete_histories(&self) -> impl Iterator<Item = (u64, &ImportedHistory)> {
        (self.imports.histories.iter())
            .filter(|(_, history)| history.is_complete)
            .map(|(&base, history)| (base, history))
    }

    /// Iterates over each bank of this shard and of each complete import, with the base of that history.
    pub fn list_bank_histories(&self) -> impl Iterator<Item = (BankId, u64)> {
        let imported = (self.list_complete_histories())
            .flat_map(|(base, history)| history.banks.keys().map(move |&bank| (bank, base)));
        self.list_banks().map(|bank| (bank, 0)).chain(imported)
    }

    /// Returns the base and the recovery ID of the history of `origin`, if it is complete.
    pub fn find_import(&self, origin: ShardId) -> Option<(u64, u64)> {
        (self.list_complete_histories())
            .find(|(_, history)| history.origin == origin)
            .map(|(base, history)| (base, history.recovery_id))
    }

    /// Iterates over the shards whose import is complete.
    pub fn list_imported_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.list_complete_histories()).map(|(_, history)| history.origin)
    }

    /// Like [`Self::list_imported_shards`], with their recovery IDs. An abandoned import has a new one.
    pub fn list_imported_histories(&self) -> impl Iterator<Item = (ShardId, u64)> {
        (self.list_complete_histories()).map(|(_, history)| (history.origin, history.recovery_id))
    }

    /// Iterates over the imports, complete or not.
    pub fn list_import_statuses(&self) -> impl Iterator<Item = (ShardId, ImportStatus)> {
        self.imports.histories.values().map(|history| {
            let counts = (history.banks.values()).map(|bank| bank.entry_count - bank.pruned_count);
            let status = ImportStatus {
                is_complete: history.is_complete,
                source_epoch: history.source_epoch,
                entry_count: counts.sum(),
            };
            (history.origin, status)
        })
    }

    /// Iterates over the keys of this shard's groups, and of those of imported shards.
    pub fn list_all_group_keys(&self) -> impl Iterator<Item = (GroupId, PublicKey)> {
        let imported = (self.imports.group_keys.iter()).map(|(&group, &key)| (group, key));
        self.list_group_keys().chain(imported)
    }

    /// Returns the next page that this shard needs of `source`, if any.
    pub fn get_import_cursor(&self, source: ShardId) -> Option<ExportCursor> {
        let open_import = (self.imports.open_import).filter(|import| import.source == source);
        (self.find_import(source).is_none())
            .then(|| open_import.map_or_else(ExportCursor::default, |import| import.cursor))
    }

    /// Returns the admission time from which no job has been removed, of this shard's own or, with `is_imported`, of all.
    pub fn get_complete_since(&self, is_imported: bool) -> Timestamp {
        match is_imported {
            true => self.complete_since.max(self.imports.complete_since),
            false => self.complete_since,
        }
    }

    fn raise_imported_bound(&mut self, complete_since: Timestamp) {
        let bound = match self.parameters.version >= 7 {
            true => &mut self.imports.complete_since,
            false => &mut self.complete_since,
        };
        *bound = complete_since.max(*bound);
    }

    fn discard_open_import(&mut self) {
        self.imports.open_import = None;
        self.discard_histories(|history| !history.is_complete);
    }

    /// Removes the selected histories and their undelivered callbacks. Holds and fences stay, since they only restrict.
    fn discard_histories(&mut self, is_selected: impl Fn(&ImportedHistory) -> bool) {
        let histories = (self.imports.histories).extract_if(.., |_, history| is_selected(history));
        for (id, sequences) in histories.flat_map(|(_, history)| history.callbacks) {
            let outbox = &mut self.banks.entry(id).or_default().outbox;
            (sequences.list_within(0..u64::MAX))
                .for_each(|sequence| outbox.remove_value(sequence, u32::MAX));
        }
    }

    /// Discards the import of each shard that the `next` record shows as recovered since. A shard whose removal is
    /// already logged has no replicas that could consent to a recovery, so its import stays.
    pub(super) fn discard_outdated_imports(&mut self, next: &ClusterRecord) {
        let logged = self.record.clone();
        let is_removed =
            |shard| (logged.as_ref()).is_some_and(|logged| logged.record.is_removed(shard));
        self.discard_histories(|history| {
            history.source_epoch < next.get_epoch(history.source) && !is_removed(history.source)
        });
        if (self.imports.histories.values()).all(|history| history.is_complete) {
            self.imports.open_import = None;
        }
    }

    /// Returns whether a recovery in the logged record has ended the epoch of `page`.
    pub(crate) fn is_page_outdated(&self, page: &ImportPage) -> bool {
        (self.get_record()).is_some_and(|record| page.source_epoch < record.get_epoch(page.source))
    }

    /// Applies `page` if it is the next one, or the first under another recovery ID.
    pub(super) fn import_page(&mut self, page: ImportPage, events: &mut Vec<Event>) {
        let (source, Some(expected)) = (page.source, self.get_import_cursor(page.source)) else {
            return;
        };
        if self.is_page_outdated(&page) {
            return;
        }
        if page.cursor.position == ExportPosition::Start
            && (expected.position == ExportPosition::Start
                || expected.recovery_id != page.cursor.recovery_id)
        {
            self.discard_open_import();
        } else if page.cursor != expected {
            return;
        }
        let offset = (self.imports.open_import)
            .map_or(self.imports.last_base + BASE_STEP, |import| import.offset);
        self.import_content(page.content, (source, page.heir), offset, events);
        self.imports.open_import = page.next_position.map(|position| OpenImport {
            source,
            cursor: ExportCursor {
                position,
                ..page.cursor
            },
            offset,
        });
        if page.next_position.is_none() {
            (self.imports.histories.values_mut()).for_each(|history| history.is_complete = true);
        }
    }

    fn import_content(
        &mut self,
        content: PageContent,
        (source, heir): (ShardId, ShardId),
        offset: u64,
        events: &mut Vec<Event>,
    ) {
        match content {
            PageContent::Start {
                histories,
                group_keys,
                complete_since,
                max_timeout_ms,
            } => {
                for (base, history) in histories {
                    self.imports.last_base = base + offset;
                    self.imports.histories.insert(base + offset, history);
                }
                self.imports.group_keys.extend(group_keys);
                self.raise_imported_bound(complete_since);
                self.max_timeout_ms = self.max_timeout_ms.max(max_timeout_ms);
            }
            PageContent::Holds { bank, entries } => {
                // From version 7 on, the source keeps entries that had expired in ledger time when it stored them.
                let expiry_time = (self.parameters.version >= 7).then(|| self.get_expiry_time());
                let table = self.get_mutable_table(bank);
                for (stored_at, entry) in entries {
                    table.write_entry(&entry, stored_at, expiry_time.unwrap_or(stored_at));
                }
            }
            PageContent::Registers {
                bank,
                holds,
                siblings,
                webhooks,
            } => {
                self.absorb_registers(bank, (source, heir), *holds, &siblings);
                let own_webhooks = &mut self.banks.entry(bank).or_default().webhooks;
                own_webhooks.extend(webhooks.into_iter().filter(|&(_, has_webhook)| has_webhook));
            }
            PageContent::Totals { bank, base, totals } => {
                if let Some(history) = self.imports.histories.get_mut(&(base + offset)) {
                    history.banks.insert(bank, totals.prepare_import(offset));
                }
            }
            PageContent::Entries(entries) => {
                for (entry, has_callback) in entries {
                    self.import_entry(Arc::unwrap_or_clone(entry), offset, has_callback, events);
                }
            }
            PageContent::Nothing => {}
        }
    }

    fn absorb_registers(
        &mut self,
        bank: BankId,
        (source, heir): (ShardId, ShardId),
        holds: HoldRegister,
        siblings: &SiblingRegister,
    ) {
        let history = (heir, self.get_recovery_id());
        let table = HoldTable {
            register: holds,
            ..HoldTable::default()
        };
        (self.get_mutable_table(bank)).absorb_table(&table, source, history);
        (self.banks.entry(bank).or_default().sibling_register).absorb_register(siblings, source);
    }

    fn import_entry(
        &mut self,
        mut entry: TerminalEntry,
        offset: u64,
        has_callback: bool,
        events: &mut Vec<Event>,
    ) {
        (entry.sequence, entry.bank_sequence) = (self.next_sequence, entry.bank_sequence + offset);
        let (id, base) = (entry.record.header.submitter, get_base(entry.bank_sequence));
        let Some(bank) = self.find_bank_mut(id, entry.bank_sequence) else {
            return;
        };
        bank.entry_count = bank.entry_count.max(entry.bank_sequence);
        let undelivered = has_callback.then(|| entry.record.clone());
        // A retry can have the key of a withdrawn entry, which must not be indexed again.
        entry.is_redelivery |= self.is_withdrawn(&entry);
        self.emit_entry(entry, events);
        if let Some(record) = undelivered {
            self.append_terminal_entry(record, None, events);
            let history = (self.imports.histories.get_mut(&base)).expect("it has the bank");
            (history.callbacks.entry(id).or_default())
                .push_value(self.banks[&id].entry_count, u32::MAX);
        }
    }

    /// Gives the removed shard `origin` an empty history under a new recovery ID, unless it has a complete one.
    pub(super) fn abandon_import(&mut self, origin: ShardId, heir: ShardId) {
        if self.find_import(origin).is_some() {
            return;
        }
        self.discard_open_import();
        let recovery_id = u64::from_le_bytes(self.seed.as_chunks().0[0]);
        self.imports.last_base += BASE_STEP;
        let history = ImportedHistory {
            origin,
            recovery_id,
            source: origin,
            source_epoch: (self.get_record()).map_or(0, |record| record.get_epoch(origin)),
            is_complete: true,
            callbacks: BTreeMap::new(),
            banks: BTreeMap::new(),
        };
        (self.imports.histories).insert(self.imports.last_base, history);
        self.raise_imported_bound(self.time);
        for id in Vec::from_iter(self.list_banks()) {
            let (holds, siblings) = Default::default();
            self.absorb_registers(id, (origin, heir), holds, &siblings);
            let bank = self.banks.entry(id).or_default();
            bank.sibling_register.assume_lost_fences(recovery_id);
            bank.forget_absent_webhooks();
        }
    }
}
