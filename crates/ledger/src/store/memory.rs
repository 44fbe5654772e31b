//! A terminal store in memory, for simulators and as the write buffer of the disk store.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use futures::future::ready;
use parking_lot::RwLock;

use super::{EntryKey, StoreError, StoreFuture, TerminalEntry, TerminalStore};

/// Entries under each of their keys.
pub(super) type EntryIndex = BTreeMap<EntryKey, Arc<TerminalEntry>>;

pub(super) fn index_entry(index: &mut EntryIndex, entry: &Arc<TerminalEntry>) {
    index.extend(entry.list_keys().map(|key| (key, entry.clone())));
}

/// Returns the bank sequence numbers of the first `max_count` entries under `keys` in each index.
pub(super) fn search_indexes(
    indexes: [&EntryIndex; 2],
    keys: &Range<EntryKey>,
    max_count: usize,
) -> BTreeSet<u64> {
    let entries = indexes
        .into_iter()
        .flat_map(|index| index.range(keys.clone()).take(max_count));
    entries.map(|(_, entry)| entry.bank_sequence).collect()
}

/// A [`TerminalStore`] without a disk.
#[derive(Debug, Default)]
pub struct MemoryStore {
    indexes: RwLock<Indexes>,
}

#[derive(Debug, Default)]
struct Indexes {
    appended: EntryIndex,
    persisted: EntryIndex,
}

impl MemoryStore {
    fn get_entry(&self, key: EntryKey) -> Option<Arc<TerminalEntry>> {
        let indexes = self.indexes.read();
        (indexes.appended.get(&key).or(indexes.persisted.get(&key))).cloned()
    }

    /// Returns a store of the persisted entries, which is what a crash leaves.
    #[must_use]
    pub fn copy_persisted_entries(&self) -> Self {
        let indexes = Indexes {
            appended: EntryIndex::new(),
            persisted: self.indexes.read().persisted.clone(),
        };
        Self {
            indexes: RwLock::new(indexes),
        }
    }
}

impl TerminalStore for MemoryStore {
    fn append_entry(&self, entry: Arc<TerminalEntry>) {
        index_entry(&mut self.indexes.write().appended, &entry);
    }

    fn read_entry(&self, key: EntryKey) -> StoreFuture<Option<Arc<TerminalEntry>>> {
        Box::pin(ready(Ok(self.get_entry(key))))
    }

    fn read_entries(
        self: Arc<Self>,
        keys: Vec<EntryKey>,
    ) -> StoreFuture<Vec<Option<Arc<TerminalEntry>>>> {
        Box::pin(ready(Ok(keys
            .iter()
            .map(|&key| self.get_entry(key))
            .collect())))
    }

    fn find_references(
        self: Arc<Self>,
        keys: Range<EntryKey>,
        max_count: usize,
    ) -> StoreFuture<Vec<u64>> {
        let indexes = self.indexes.read();
        let found = search_indexes([&indexes.appended, &indexes.persisted], &keys, max_count);
        Box::pin(ready(Ok(found.into_iter().take(max_count).collect())))
    }

    fn measure_oldest_read(&self) -> Duration {
        Duration::ZERO
    }

    fn persist_entries(self: Arc<Self>, first_sequence: u64) -> StoreFuture<()> {
        let Indexes {
            appended,
            persisted,
        } = &mut *self.indexes.write();
        persisted.append(appended);
        persisted.retain(|_, entry| entry.sequence + 1 >= first_sequence);
        Box::pin(ready(Ok(())))
    }

    fn get_persisted_end(&self) -> Result<u64, StoreError> {
        let indexes = self.indexes.read();
        let newest = (indexes.persisted.range(..=EntryKey::Sequence(u64::MAX))).next_back();
        Ok(newest.map_or(0, |(_, entry)| entry.sequence + 1))
    }

    fn discard_entries(self: Arc<Self>, start_sequence: u64) -> StoreFuture<()> {
        let indexes = &mut *self.indexes.write();
        for index in [&mut indexes.appended, &mut indexes.persisted] {
            index.retain(|_, entry| entry.sequence < start_sequence);
        }
        Box::pin(ready(Ok(())))
    }

    fn clear_entries(self: Arc<Self>) -> StoreFuture<()> {
        *self.indexes.write() = Indexes::default();
        Box::pin(ready(Ok(())))
    }

    fn mark_corrupt(&self) {
        self.indexes.write().persisted.clear();
    }
}
