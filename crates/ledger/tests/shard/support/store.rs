//! A terminal store that can report a stalled read.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bulwark_ledger::store::{
    DiskStore, EntryKey, StoreError, StoreFuture, TerminalEntry, TerminalStore,
};

pub struct StallableStore {
    pub store: Arc<DiskStore>,
    pub is_stalled: Arc<AtomicBool>,
}

impl TerminalStore for StallableStore {
    fn measure_oldest_read(&self) -> Duration {
        match self.is_stalled.load(Ordering::Relaxed) {
            true => Duration::MAX,
            false => self.store.measure_oldest_read(),
        }
    }

    fn append_entry(&self, entry: Arc<TerminalEntry>) {
        self.store.append_entry(entry);
    }

    fn read_entry(&self, key: EntryKey) -> StoreFuture<Option<Arc<TerminalEntry>>> {
        self.store.read_entry(key)
    }

    fn read_entries(
        self: Arc<Self>,
        keys: Vec<EntryKey>,
    ) -> StoreFuture<Vec<Option<Arc<TerminalEntry>>>> {
        self.store.clone().read_entries(keys)
    }

    fn find_references(
        self: Arc<Self>,
        keys: Range<EntryKey>,
        max_count: usize,
    ) -> StoreFuture<Vec<u64>> {
        self.store.clone().find_references(keys, max_count)
    }

    fn persist_entries(self: Arc<Self>, first_sequence: u64) -> StoreFuture<()> {
        self.store.clone().persist_entries(first_sequence)
    }

    fn get_persisted_end(&self) -> Result<u64, StoreError> {
        self.store.get_persisted_end()
    }

    fn discard_entries(self: Arc<Self>, start_sequence: u64) -> StoreFuture<()> {
        self.store.clone().discard_entries(start_sequence)
    }

    fn clear_entries(self: Arc<Self>) -> StoreFuture<()> {
        self.store.clone().clear_entries()
    }

    fn mark_corrupt(&self) {
        self.store.mark_corrupt();
    }
}
