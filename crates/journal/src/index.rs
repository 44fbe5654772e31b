//! The table of budgets that is derived from the log: recent entries in memory, and the rest in runs.
//!
//! The manifest lists the runs, and the position in the log up to which they have every record. Memory
//! is bounded by two memory tables. Runs are written and merged on other threads.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use bulwark_storage::{FileFormat, create_directory};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    budget::{BucketKey, Entry, Table},
    clock::BudgetClock,
    error::{JournalError, Result, WithPath},
    log::{ignore_absence, read_intact_file},
    position::Position,
    record::State,
    run::{EncodedEntry, Key, Run, RunInfo},
    segment::list_paths,
};

const MANIFEST_FILE: &str = "manifest";
const MANIFEST_FORMAT: FileFormat = FileFormat {
    magic: *b"BWJRNLIX",
    version: 1,
};
const MAX_MEMORY_TABLE_BYTES: usize = 32 << 20;
/// The memory of an entry, apart from its value.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// A run is merged with the newer ones once they have this multiple of its entries.
const MERGE_RATIO: u64 = 3;

/// Everything but the entries, at one position of the log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: Position,
    pub clock: BudgetClock,
    pub sequence: u64,
    pub state: State,
}

type MemoryTable = HashMap<Key, Vec<u8>>;
type Entries<'a> = Box<dyn Iterator<Item = Result<EncodedEntry>> + 'a>;

struct Flush {
    entries: Arc<MemoryTable>,
    snapshot: Snapshot,
    thread: JoinHandle<Result<Run>>,
}

struct Merge {
    /// Of adjacent runs.
    run_ids: Vec<u64>,
    thread: JoinHandle<Result<Run>>,
}

/// Lists the entries of `table` whose keys follow `after`, in ascending order. It sorts only those that are read.
fn scan_memory_table(table: &MemoryTable, after: Option<Key>) -> Entries<'_> {
    let entries = table.iter().filter(|(key, _)| Some(**key) > after);
    let mut heap = BinaryHeap::from_iter(entries.map(|(key, value)| Reverse((*key, value))));
    let entries = std::iter::from_fn(move || heap.pop());
    Box::new(entries.map(|Reverse((key, value))| Ok((key, value.clone()))))
}

/// Returns the newest value of each key in `sources`, which are ordered from the newest.
fn merge_entries<'a>(
    sources: impl Iterator<Item = Entries<'a>>,
) -> impl Iterator<Item = Result<EncodedEntry>> {
    let get_key = |entry: &Result<EncodedEntry>| entry.as_ref().ok().map(|(key, _)| *key);
    (sources.enumerate())
        .map(|(age, source)| source.map(move |entry| (entry, age)))
        .kmerge_by(move |left, right| (get_key(&left.0), left.1) < (get_key(&right.0), right.1))
        .map(|(entry, _)| entry)
        .dedup_by(move |left, right| get_key(left) == get_key(right))
}

pub struct Index {
    directory: PathBuf,
    /// What the runs cover.
    pub snapshot: Snapshot,
    memory_table: MemoryTable,
    memory_table_bytes: usize,
    flush: Option<Flush>,
    /// From the oldest.
    runs: Vec<Arc<Run>>,
    merges: Vec<Merge>,
    is_dropped: Arc<AtomicBool>,
}

impl Index {
    /// An index with a damaged manifest or a missing run is empty, so the whole log is replayed.
    pub fn open(directory: &Path) -> Result<Self> {
        create_directory(directory).with_path(directory)?;
        let manifest_path = directory.join(MANIFEST_FILE);
        let open_runs = || {
            let (snapshot, infos): (Snapshot, Vec<RunInfo>) =
                read_intact_file(&MANIFEST_FORMAT, &manifest_path)?.unwrap_or_default();
            let runs = infos
                .into_iter()
                .map(|info| Run::open(directory, info).map(Arc::new));
            Ok((snapshot, runs.collect::<Result<Vec<_>>>()?))
        };
        let (snapshot, runs) = match open_runs() {
            Err(error @ JournalError::DamagedIndex(_)) => {
                tracing::warn!(%error, "cannot open the journal's index");
                Default::default()
            }
            result => result?,
        };
        for path in list_paths(directory)? {
            if path != manifest_path && runs.iter().all(|run| run.path != path) {
                fs::remove_file(&path).with_path(&path)?;
            }
        }
        Ok(Self {
            directory: directory.into(),
            snapshot,
            memory_table: MemoryTable::new(),
            memory_table_bytes: 0,
            flush: None,
            runs,
            merges: Vec::new(),
            is_dropped: Arc::default(),
        })
    }

    /// Removes the manifest if `result` shows damage, so that the next start rebuilds the index.
    fn check_damage<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(JournalError::DamagedIndex(_)) = result {
            let path = self.directory.join(MANIFEST_FILE);
            ignore_absence(fs::remove_file(&path)).with_path(&path)?;
        }
        result
    }

    pub fn has_unflushed_entries(&self) -> bool {
        !self.memory_table.is_empty()
    }

    pub fn is_memory_table_full(&self) -> bool {
        self.memory_table_bytes >= MAX_MEMORY_TABLE_BYTES
    }

    pub fn is_flushing(&self) -> bool {
        self.flush.is_some()
    }

    fn spawn_writer(
        &self,
        write_run: impl FnOnce(&Path) -> Result<Run> + Send + 'static,
    ) -> Result<JoinHandle<Result<Run>>> {
        let (builder, directory) = (thread::Builder::new(), self.directory.clone());
        (builder
            .name("journal-index".into())
            .spawn(move || write_run(&directory)))
        .with_path(&self.directory)
    }

    /// Starts to write the memory table, which has exactly the records up to `snapshot`. It waits for
    /// the previous flush, which bounds the memory.
    pub fn start_flush(&mut self, snapshot: Snapshot) -> Result<()> {
        self.finish_flush()?;
        if self.memory_table.is_empty() {
            self.snapshot = snapshot;
            return self.write_manifest();
        }
        let entries = Arc::new(std::mem::take(&mut self.memory_table));
        self.memory_table_bytes = 0;
        let table = entries.clone();
        let thread = self.spawn_writer(move |directory| {
            let entries = table.iter().map(|(key, value)| (*key, value));
            let entries = entries.sorted_unstable_by_key(|(key, _)| *key);
            Run::create(directory, table.len() as u64, entries.map(Ok))
        })?;
        self.flush = Some(Flush {
            entries,
            snapshot,
            thread,
        });
        Ok(())
    }

    /// Waits for the flush in progress, and adds its run to the manifest.
    pub fn finish_flush(&mut self) -> Result<()> {
        let Some(flush) = self.flush.take() else {
            return Ok(());
        };
        self.runs.push(self.join_writer(flush.thread)?);
        self.snapshot = flush.snapshot;
        self.write_manifest()
    }

    fn join_writer(&self, thread: JoinHandle<Result<Run>>) -> Result<Arc<Run>> {
        let result = (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        self.check_damage(result).map(Arc::new)
    }

    fn write_manifest(&self) -> Result<()> {
        let path = self.directory.join(MANIFEST_FILE);
        let infos = Vec::from_iter(self.runs.iter().map(|run| run.info));
        MANIFEST_FORMAT
            .write(&path, &(&self.snapshot, infos))
            .with_path(&path)
    }

    /// Installs the finished runs, and starts a merge if one is due. A merge that includes the oldest
    /// run keeps only the entries that `is_live` accepts.
    pub fn maintain_runs(
        &mut self,
        is_live: impl Fn(&EncodedEntry) -> bool + Send + 'static,
    ) -> Result<()> {
        if (self.flush.as_ref()).is_some_and(|flush| flush.thread.is_finished()) {
            self.finish_flush()?;
        }
        while let Some(index) = self
            .merges
            .iter()
            .position(|merge| merge.thread.is_finished())
        {
            let Merge { run_ids, thread } = self.merges.remove(index);
            let merged = self.join_writer(thread)?;
            let start = (self.runs.iter().position(|run| run.info.id == run_ids[0]))
                .expect("only its merge removes a run");
            let replaced = Vec::from_iter(self.runs.splice(start..start + run_ids.len(), [merged]));
            self.write_manifest()?;
            for run in &replaced {
                ignore_absence(fs::remove_file(&run.path)).with_path(&run.path)?;
            }
            // Closing a removed file frees its blocks, which can take seconds.
            drop(thread::Builder::new().spawn(move || drop(replaced)));
        }
        let Some(start) = self.find_merge_start() else {
            return Ok(());
        };
        let (runs, is_dropped) = (self.runs[start..].to_vec(), self.is_dropped.clone());
        let run_ids = runs.iter().map(|run| run.info.id).collect();
        let thread = self.spawn_writer(move |directory| {
            let sources = runs
                .iter()
                .rev()
                .map(|run| Box::new(run.scan_entries(None)) as Entries);
            let entries = merge_entries(sources)
                .map(|entry| match is_dropped.load(Ordering::Relaxed) {
                    true => Err(std::io::ErrorKind::Interrupted.into()).with_path(directory),
                    false => entry,
                })
                .filter_ok(|entry| start > 0 || is_live(entry));
            Run::create(
                directory,
                runs.iter().map(|run| run.info.entry_count).sum(),
                entries,
            )
        })?;
        self.merges.push(Merge { run_ids, thread });
        Ok(())
    }

    /// Returns the index of the oldest run that is due to be merged with all newer ones.
    fn find_merge_start(&self) -> Option<usize> {
        let (mut start, mut newer_count) = (None, 0);
        for (index, run) in self.runs.iter().enumerate().rev() {
            if (self.merges.iter()).any(|merge| merge.run_ids.contains(&run.info.id)) {
                break;
            }
            // The oldest run is merged sooner, since only that removes restored budgets.
            let ratio = if index == 0 { 1 } else { MERGE_RATIO };
            if newer_count > 0 && 10 * newer_count >= 9 * ratio * run.info.entry_count {
                start = Some(index);
            }
            newer_count += run.info.entry_count;
        }
        start
    }

    fn list_memory_tables(&self) -> impl Iterator<Item = &MemoryTable> {
        std::iter::once(&self.memory_table).chain(self.flush.iter().map(|flush| &*flush.entries))
    }

    /// Lists the entries whose keys follow `after`, in ascending order.
    pub fn scan_entries(&self, after: Option<Key>) -> impl Iterator<Item = Result<EncodedEntry>> {
        let tables = (self.list_memory_tables()).map(move |table| scan_memory_table(table, after));
        let runs =
            (self.runs.iter().rev()).map(move |run| Box::new(run.scan_entries(after)) as Entries);
        merge_entries(tables.chain(runs)).map(|entry| self.check_damage(entry))
    }
}

impl Table for Index {
    fn read_entry<T: Entry>(&self, key: &BucketKey) -> Result<Option<T>> {
        let key = Key::from((T::KIND, *key));
        let decode_value = |value: &[u8]| match postcard::from_bytes(value) {
            Ok(entry) => Ok(Some(entry)),
            Err(_) => Err(JournalError::UnknownFormat(self.directory.clone())),
        };
        if let Some(value) = self.list_memory_tables().find_map(|table| table.get(&key)) {
            return decode_value(value);
        }
        for run in self.runs.iter().rev() {
            if let Some(value) = self.check_damage(run.read_value(key))? {
                return decode_value(&value);
            }
        }
        Ok(None)
    }

    fn write_entry<T: Entry>(&mut self, key: &BucketKey, entry: &T) {
        let value = postcard::to_extend(entry, Vec::with_capacity(64))
            .expect("postcard encodes every entry");
        self.memory_table_bytes += value.capacity() + ENTRY_OVERHEAD_BYTES;
        if let Some(previous) = self.memory_table.insert((T::KIND, *key).into(), value) {
            self.memory_table_bytes -= previous.capacity() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

impl Drop for Index {
    /// No thread may write to the directory once the index can be opened again.
    fn drop(&mut self) {
        self.is_dropped.store(true, Ordering::Relaxed);
        let flush_thread = self.flush.take().map(|flush| flush.thread);
        for thread in self
            .merges
            .drain(..)
            .map(|merge| merge.thread)
            .chain(flush_thread)
        {
            drop(thread.join());
        }
    }
}
