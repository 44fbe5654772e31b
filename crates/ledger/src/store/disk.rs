//! The terminal store on disk: three LSM trees, written only by ingestion of sorted tables.
//!
//! The Raft log is the write-ahead log, so entries wait in memory until a snapshot is due and the
//! trees' own journal stays empty. See `journal/ledger-terminal-store.md`.

use std::{
    collections::BTreeMap,
    fs, io, mem,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions,
    config::{PartitioningPolicy, PinningPolicy},
};
use futures::future::ready;
use parking_lot::{Mutex, RwLock};

use super::{
    EntryKey, StoreError, StoreFuture, TerminalEntry, TerminalStore,
    memory::{EntryIndex, index_entry},
};
use crate::format::{FormatError, decode_versioned, encode_versioned};

const STORE_DIRECTORY: &str = "terminal";
/// Holds the newest corrupt store, for diagnosis.
const DAMAGED_DIRECTORY: &str = "terminal.damaged";
const CORRUPT_MARKER: &str = "terminal.corrupt";
const CACHE_BYTES: u64 = 32 << 20;
/// The most entries that one call of `persist_entries` deletes, beyond the number of keys that it writes.
const MAX_DELETED_COUNT: usize = 100_000;

/// A [`TerminalStore`] in `data_directory/terminal`.
pub struct DiskStore {
    data_directory: PathBuf,
    buffers: RwLock<Buffers>,
    /// The error of a corrupt store, until it is cleared.
    trees: RwLock<Result<Arc<Trees>, StoreError>>,
    /// Serializes writers. No entry below this sequence number is on disk.
    first_stored_sequence: Mutex<Option<u64>>,
}

#[derive(Default)]
struct Buffers {
    active: EntryIndex,
    /// The entries that are being written.
    sealed: Arc<EntryIndex>,
}

struct Trees {
    /// Maps a sequence number to its entry.
    entries: Keyspace,
    /// Maps a bank sequence number to a sequence number.
    bank_index: Keyspace,
    /// Maps a job key to a sequence number.
    job_index: Keyspace,
    _database: Database,
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| {
            cause.source()
        });
        match causes.find_map(|cause| cause.downcast_ref::<io::Error>()) {
            Some(cause)
                if !matches!(
                    cause.kind(),
                    InvalidData | InvalidInput | NotFound | UnexpectedEof
                ) =>
            {
                Self::wrap_failure(cause)
            }
            _ if matches!(error, fjall::Error::Locked | fjall::Error::Poisoned) => {
                Self::wrap_failure(error)
            }
            _ => Self::Corrupt(error.to_string()),
        }
    }
}

impl From<FormatError> for StoreError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::UnsupportedVersion(_) => Self::wrap_failure(error),
            FormatError::Malformed(_) => Self::Corrupt(error.to_string()),
        }
    }
}

/// The encoding preserves the order of keys of one kind.
fn encode_key(key: EntryKey) -> Vec<u8> {
    match key {
        EntryKey::Sequence(sequence) => sequence.to_be_bytes().into(),
        EntryKey::Bank(bank, sequence) => {
            [&bank.0.to_be_bytes()[..], &sequence.to_be_bytes()].concat()
        }
        EntryKey::Job(job) => [&job.bank.0.to_be_bytes()[..], &job.job_id.0].concat(),
    }
}

impl Trees {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        let database = (Database::builder(directory).cache_size(CACHE_BYTES))
            .worker_threads(1)
            .open()?;
        // Partitioned indexes and filters pass through the cache, so memory does not grow with the data.
        let open_tree = |name, is_always_hit| {
            database.keyspace(name, || {
                KeyspaceCreateOptions::default()
                    .expect_point_read_hits(is_always_hit)
                    .index_block_partitioning_policy(PartitioningPolicy::all(true))
                    .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                    .index_block_pinning_policy(PinningPolicy::all(false))
            })
        };
        Ok(Self {
            entries: open_tree("entries", true)?,
            bank_index: open_tree("bank_index", true)?,
            job_index: open_tree("job_index", false)?,
            _database: database,
        })
    }

    fn select_tree(&self, key: EntryKey) -> &Keyspace {
        match key {
            EntryKey::Sequence(_) => &self.entries,
            EntryKey::Bank(..) => &self.bank_index,
            EntryKey::Job(_) => &self.job_index,
        }
    }

    fn get_entry(&self, key: EntryKey) -> Result<Option<Arc<TerminalEntry>>, StoreError> {
        let mut value = self.select_tree(key).get(encode_key(key))?;
        if let (EntryKey::Bank(..) | EntryKey::Job(_), Some(sequence)) = (key, &value) {
            value = self.entries.get(sequence)?;
        }
        Ok(value.map(|value| decode_versioned(&value)).transpose()?)
    }

    /// Writes each value, or a tombstone for `None`. The entries tree is written last, so an entry
    /// on disk has its index records there, and a deleted entry has none.
    fn ingest_changes(&self, changes: &BTreeMap<EntryKey, Option<Bytes>>) -> fjall::Result<()> {
        for tree in [&self.job_index, &self.bank_index, &self.entries] {
            let mut tree_changes = (changes.iter())
                .filter(|&(&key, _)| std::ptr::eq(self.select_tree(key), tree))
                .peekable();
            if tree_changes.peek().is_none() {
                continue;
            }
            let mut ingestion = tree.start_ingestion()?;
            for (&key, value) in tree_changes {
                match value {
                    Some(value) => ingestion.write(encode_key(key), &value[..])?,
                    None => ingestion.write_tombstone(encode_key(key))?,
                }
            }
            ingestion.finish()?;
        }
        Ok(())
    }

    fn write_entries(&self, index: &EntryIndex) -> fjall::Result<()> {
        let changes = index.iter().map(|(&key, entry)| match key {
            EntryKey::Sequence(_) => (key, Some(encode_versioned(entry))),
            _ => (
                key,
                Some(encode_key(EntryKey::Sequence(entry.sequence)).into()),
            ),
        });
        self.ingest_changes(&changes.collect())
    }

    /// Deletes the first `max_count` entries in `start..end`, and returns the new start.
    fn delete_entries(&self, start: u64, end: u64, max_count: usize) -> Result<u64, StoreError> {
        let mut changes = BTreeMap::new();
        let mut new_start = start;
        for item in (self.entries.range(start.to_be_bytes()..end.to_be_bytes())).take(max_count) {
            let (sequence, value) = item.into_inner()?;
            let entry: TerminalEntry = decode_versioned(&value)?;
            for key in entry.list_keys() {
                // A later job may have reused the ID of a pruned one.
                let is_reused = matches!(key, EntryKey::Job(_))
                    && self.job_index.get(encode_key(key))?.as_ref() != Some(&sequence);
                if !is_reused {
                    changes.insert(key, None);
                }
            }
            new_start = entry.sequence + 1;
        }
        self.ingest_changes(&changes)?;
        Ok(new_start)
    }
}

impl DiskStore {
    /// Opens or creates the store. A corrupt store opens, and fails every read until it is cleared.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let trees = if data_directory.join(CORRUPT_MARKER).exists() {
            Err(StoreError::Corrupt(format!("{CORRUPT_MARKER} exists")))
        } else {
            Trees::open(&data_directory.join(STORE_DIRECTORY)).map(Arc::new)
        };
        if let Err(error @ StoreError::Failed(_)) = trees {
            return Err(error);
        }
        Ok(Self {
            data_directory: data_directory.to_owned(),
            buffers: RwLock::default(),
            trees: RwLock::new(trees),
            first_stored_sequence: Mutex::default(),
        })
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

    fn write_buffer(&self, first_sequence: u64) -> Result<(), StoreError> {
        let mut first_stored = self.first_stored_sequence.lock();
        let trees = self.get_trees()?;
        // A failed write leaves its entries sealed, and stops the replica.
        if !self.buffers.read().sealed.is_empty() {
            return Err(StoreError::wrap_failure("an earlier write failed"));
        }
        let sealed = {
            let mut buffers = self.buffers.write();
            buffers.sealed = Arc::new(mem::take(&mut buffers.active));
            buffers.sealed.clone()
        };
        trees.write_entries(&sealed)?;
        self.buffers.write().sealed = Arc::default();
        let (start, end) = (first_stored.unwrap_or(0), first_sequence.saturating_sub(1));
        if start < end {
            let max_count = MAX_DELETED_COUNT + sealed.len();
            *first_stored = Some(trees.delete_entries(start, end, max_count)?);
        }
        Ok(())
    }

    fn replace_trees(&self) -> Result<(), StoreError> {
        let mut first_stored = self.first_stored_sequence.lock();
        *first_stored = None;
        *self.buffers.write() = Buffers::default();
        let mut trees = self.trees.write();
        if (trees.as_ref()).is_ok_and(|trees| trees.entries.table_count() == 0) {
            return Ok(());
        }
        *trees = Err(StoreError::wrap_failure("the store is closed"));
        self.set_directory_aside()
            .map_err(StoreError::wrap_failure)?;
        *trees = Ok(Trees::open(&self.data_directory.join(STORE_DIRECTORY))?.into());
        Ok(())
    }

    fn set_directory_aside(&self) -> io::Result<()> {
        let ignore_absence = |result: io::Result<()>| match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        };
        let [store, damaged, marker] = [STORE_DIRECTORY, DAMAGED_DIRECTORY, CORRUPT_MARKER]
            .map(|name| self.data_directory.join(name));
        ignore_absence(fs::remove_dir_all(&damaged))?;
        ignore_absence(fs::rename(store, damaged))?;
        ignore_absence(fs::remove_file(marker))?;
        fs::File::open(&self.data_directory)?.sync_all()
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

    fn get_entry(&self, key: EntryKey) -> Result<Option<Arc<TerminalEntry>>, StoreError> {
        match self.get_buffered_entry(key) {
            Some(entry) => Ok(Some(entry)),
            None => self.get_trees()?.get_entry(key),
        }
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
            None => self
                .run_blocking(move |store| keys.iter().map(|&key| store.get_entry(key)).collect()),
        }
    }

    fn persist_entries(self: Arc<Self>, first_sequence: u64) -> StoreFuture<()> {
        self.run_blocking(move |store| store.write_buffer(first_sequence))
    }

    fn get_persisted_end(&self) -> Result<u64, StoreError> {
        match self.get_trees()?.entries.last_key_value() {
            Some(item) => Ok(decode_versioned::<TerminalEntry>(&item.value()?)?.sequence + 1),
            None => Ok(0),
        }
    }

    fn clear_entries(self: Arc<Self>) -> StoreFuture<()> {
        self.run_blocking(Self::replace_trees)
    }

    fn mark_corrupt(&self) {
        let marker = fs::File::create(self.data_directory.join(CORRUPT_MARKER));
        if let Err(error) = marker.and_then(|marker| marker.sync_all()) {
            tracing::error!(%error, "cannot create {CORRUPT_MARKER}");
        }
    }
}
