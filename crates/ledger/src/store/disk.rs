//! The terminal store on disk: a write buffer in front of the trees.
//!
//! The Raft log is the write-ahead log, so entries wait in memory until a snapshot is due and the
//! trees' own journal stays empty. See `journal/ledger-terminal-store.md`.

use std::{
    fs, io, mem,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bulwark_storage::sync_directory;
use futures::future::ready;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;
use walkdir::WalkDir;

use super::{
    EntryKey, StoreError, StoreFuture, TerminalEntry, TerminalStore,
    lookups::LookupQueue,
    memory::{EntryIndex, index_entry, search_indexes},
    read_tracker::ReadTracker,
    trees::Trees,
};

pub(crate) const STORE_DIRECTORY: &str = "terminal";
/// Holds the last store that was set aside. Only a store whose rebuild has succeeded replaces it.
pub(crate) const DAMAGED_DIRECTORY: &str = "terminal.damaged";
pub(crate) const CORRUPT_MARKER: &str = "terminal.corrupt";
/// The most entries that one call of `persist_entries` deletes, beyond the number of keys that it writes.
const MAX_DELETED_COUNT: usize = 100_000;
/// Leaves the blocking thread pool to the log.
const MAX_BULK_READER_COUNT: usize = 4;

/// A [`TerminalStore`] in `data_directory/terminal`.
pub struct DiskStore {
    data_directory: PathBuf,
    /// Whether the replica had completed its recovery when it opened the store.
    was_intact: bool,
    buffers: RwLock<Buffers>,
    /// The error of a corrupt store, until it is cleared.
    trees: RwLock<Result<Arc<Trees>, StoreError>>,
    /// Serializes writers. No entry below this sequence number is indexed.
    first_stored_sequence: Mutex<u64>,
    lookups: LookupQueue,
    reads: Arc<ReadTracker>,
    bulk_readers: Semaphore,
}

#[derive(Default)]
struct Buffers {
    active: EntryIndex,
    /// The entries that are being written.
    sealed: Arc<EntryIndex>,
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Removes `path` with its contents, if it exists.
pub(crate) fn remove_directory(path: &Path) -> io::Result<()> {
    ignore_absence(fs::remove_dir_all(path))
}

/// Opens or creates the trees. The library does not sync every directory in which it creates an entry.
fn open_trees(data_directory: &Path) -> Result<Arc<Trees>, StoreError> {
    let directory = data_directory.join(STORE_DIRECTORY);
    let trees = Trees::open(&directory)
        .map_err(|error| StoreError::wrap_open_error(error, || read_files(&directory)))?;
    let sync_directories = || {
        for entry in WalkDir::new(&directory) {
            let entry = entry?;
            if entry.file_type().is_dir() {
                sync_directory(entry.path())?;
            }
        }
        sync_directory(data_directory)
    };
    sync_directories().map_err(StoreError::wrap_failure)?;
    Ok(trees.into())
}

fn read_files(directory: &Path) -> io::Result<()> {
    for entry in WalkDir::new(directory) {
        let entry = entry?;
        if entry.file_type().is_file() {
            io::copy(&mut fs::File::open(entry.path())?, &mut io::sink())?;
        }
    }
    Ok(())
}

impl DiskStore {
    /// Opens or creates the store. A corrupt store opens, and fails every read until it is cleared.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let trees = if data_directory.join(CORRUPT_MARKER).exists() {
            Err(StoreError::Corrupt(format!("{CORRUPT_MARKER} exists")))
        } else {
            open_trees(data_directory)
        };
        if let Err(error @ StoreError::Failed(_)) = trees {
            return Err(error);
        }
        let reads = Arc::<ReadTracker>::default();
        Ok(Self {
            lookups: LookupQueue::start(reads.clone()).map_err(StoreError::wrap_failure)?,
            reads,
            bulk_readers: Semaphore::new(MAX_BULK_READER_COUNT),
            data_directory: data_directory.to_owned(),
            was_intact: bulwark_consensus::is_intact(data_directory),
            buffers: RwLock::default(),
            trees: RwLock::new(trees),
            first_stored_sequence: Mutex::default(),
        })
    }

    /// Reads every block, and fails unless each of `sequences` is stored and indexed.
    pub(crate) fn verify_entries(&self, sequences: Range<u64>) -> Result<(), StoreError> {
        self.get_trees()?.verify_entries(sequences)
    }

    fn get_trees(&self) -> Result<Arc<Trees>, StoreError> {
        self.trees.read().clone()
    }

    fn get_buffered_entry(&self, key: EntryKey) -> Option<Arc<TerminalEntry>> {
        let buffers = self.buffers.read();
        (buffers
            .active
            .get(&key)
            .or_else(|| buffers.sealed.get(&key)))
        .cloned()
    }

    fn get_entry(&self, key: EntryKey) -> Result<Option<Arc<TerminalEntry>>, StoreError> {
        match self.get_buffered_entry(key) {
            Some(entry) => Ok(Some(entry)),
            None => self.reads.track_read(|| self.get_trees()?.get_entry(key)),
        }
    }

    fn write_buffer(&self, first_sequence: u64) -> Result<(), StoreError> {
        let mut first_stored = self.first_stored_sequence.lock();
        let trees = self.get_trees()?;
        // A failed write leaves its entries sealed, and stops the replica.
        if !self.buffers.read().sealed.is_empty() {
            return Err(StoreError::wrap_failure("an earlier write failed"));
        }
        trees.check_compaction()?;
        let sealed = {
            let mut buffers = self.buffers.write();
            buffers.sealed = Arc::new(mem::take(&mut buffers.active));
            buffers.sealed.clone()
        };
        trees.write_entries(&sealed)?;
        self.buffers.write().sealed = Arc::default();
        let (start, end) = (*first_stored, first_sequence);
        if start < end {
            let max_count = MAX_DELETED_COUNT + sealed.len();
            *first_stored = trees.delete_entries(start, end, max_count)?;
        }
        Ok(())
    }

    fn replace_trees(&self) -> Result<(), StoreError> {
        let mut first_stored = self.first_stored_sequence.lock();
        *first_stored = 0;
        *self.buffers.write() = Buffers::default();
        let mut trees = self.trees.write();
        if (trees.as_ref()).is_ok_and(|trees| trees.is_empty()) {
            return Ok(());
        }
        *trees = Err(StoreError::wrap_failure("the store is closed"));
        self.set_directory_aside()
            .map_err(StoreError::wrap_failure)?;
        *trees = Ok(open_trees(&self.data_directory)?);
        Ok(())
    }

    fn set_directory_aside(&self) -> io::Result<()> {
        let [store, damaged, marker] = [STORE_DIRECTORY, DAMAGED_DIRECTORY, CORRUPT_MARKER]
            .map(|name| self.data_directory.join(name));
        let is_partial_rebuild = !self.was_intact && damaged.try_exists()?;
        remove_directory(if is_partial_rebuild { &store } else { &damaged })?;
        ignore_absence(fs::rename(store, damaged))?;
        ignore_absence(fs::remove_file(marker))?;
        sync_directory(&self.data_directory)
    }

    fn run_blocking<T: Send + 'static>(
        self: Arc<Self>,
        operation: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> StoreFuture<T> {
        Box::pin(async move {
            let task = tokio::task::spawn_blocking(move || operation(&self));
            task.await.map_err(StoreError::wrap_failure)?
        })
    }
}

impl TerminalStore for DiskStore {
    fn append_entry(&self, entry: Arc<TerminalEntry>) {
        index_entry(&mut self.buffers.write().active, &entry);
    }

    fn read_entry(&self, key: EntryKey) -> StoreFuture<Option<Arc<TerminalEntry>>> {
        if let Some(entry) = self.get_buffered_entry(key) {
            return Box::pin(ready(Ok(Some(entry))));
        }
        let lookup = self
            .get_trees()
            .map(|trees| self.lookups.start_lookup(&trees, key));
        Box::pin(async move { lookup?.await })
    }

    fn read_entries(
        self: Arc<Self>,
        keys: Vec<EntryKey>,
    ) -> StoreFuture<Vec<Option<Arc<TerminalEntry>>>> {
        let buffered = keys
            .iter()
            .map(|&key| self.get_buffered_entry(key).map(Some));
        match buffered.collect() {
            Some(entries) => Box::pin(ready(Ok(entries))),
            None => Box::pin(async move {
                let _permit = self.bulk_readers.acquire().await;
                self.clone()
                    .run_blocking(move |store| {
                        keys.iter().map(|&key| store.get_entry(key)).collect()
                    })
                    .await
            }),
        }
    }

    fn find_references(
        self: Arc<Self>,
        keys: Range<EntryKey>,
        max_count: usize,
    ) -> StoreFuture<Vec<u64>> {
        Box::pin(async move {
            let _permit = self.bulk_readers.acquire().await;
            let search = move |store: &Self| {
                // The buffers come first, since entries move from them to the trees.
                let buffers = store.buffers.read();
                let mut found =
                    search_indexes([&buffers.active, &buffers.sealed], &keys, max_count);
                drop(buffers);
                let search_trees = || store.get_trees()?.find_references(keys, max_count);
                found.extend(store.reads.track_read(search_trees)?);
                Ok(found.into_iter().take(max_count).collect())
            };
            self.clone().run_blocking(search).await
        })
    }

    fn measure_oldest_read(&self) -> Duration {
        self.reads.measure_oldest_read()
    }

    fn persist_entries(self: Arc<Self>, first_sequence: u64) -> StoreFuture<()> {
        self.run_blocking(move |store| match store.write_buffer(first_sequence) {
            // A compaction both reads and writes, so only a scan tells a damaged table from a full disk.
            Err(error @ StoreError::Failed(_)) => store.get_trees()?.scan_rows().and(Err(error)),
            result => result,
        })
    }

    fn get_persisted_end(&self) -> Result<u64, StoreError> {
        self.get_trees()?.get_end()
    }

    fn discard_entries(self: Arc<Self>, start_sequence: u64) -> StoreFuture<()> {
        self.run_blocking(move |store| {
            let _writer = store.first_stored_sequence.lock();
            (store.buffers.write().active).retain(|_, entry| entry.sequence < start_sequence);
            store
                .get_trees()?
                .discard_entries(start_sequence, MAX_DELETED_COUNT)
        })
    }

    fn clear_entries(self: Arc<Self>) -> StoreFuture<()> {
        self.run_blocking(Self::replace_trees)
    }

    fn mark_corrupt(&self) {
        let marker = fs::File::create(self.data_directory.join(CORRUPT_MARKER));
        if let Err(error) = marker.and_then(|_| sync_directory(&self.data_directory)) {
            tracing::error!(%error, "cannot create {CORRUPT_MARKER}");
        }
    }
}
