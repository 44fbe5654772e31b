//! The buckets in an LSM tree, with a chain of commit numbers that shows a lost or reordered commit.
//!
//! fjall treats a damaged journal record as the journal's end, and its checksums omit a record's
//! sequence number. So commit `n` also writes `n` to the links `n - 1` and `n` of a ring. Link `n - 1`
//! then holds `n` only if commit `n` exists, and is ordered after commit `n - 1`.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bulwark_node::check_database_files;
use bulwark_types::{time::Timestamp, wire};
use bytes::Bytes;
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, PersistMode,
    compaction::filter::{
        CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
    },
    config::PartitioningPolicy,
};

use super::{
    BucketKey, BudgetError,
    annotations::{Annotation, Content, FirstDeadlines},
    bucket::Bucket,
    stored::{decode_annotation, decode_bucket, encode_annotation, encode_bucket},
};
use crate::config::QueryBudgetConfig;

const KEYSPACE_NAME: &str = "buckets-v2";
const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// A sole worker can deadlock: writes during a compaction fill its queue with requests to rotate the
/// memtable, and the rotation then waits to enqueue the flush. See journal/agent-budget-store.md.
const WORKER_THREAD_COUNT: usize = 2;
/// More than the commits that only journals hold: five memtables at 200 bytes or more per commit.
pub const LINK_COUNT: u64 = 1 << 18;
/// The library reserves the top bit, and panics at a write that would set it.
const MAX_SEQUENCE_NUMBER: u64 = u64::MAX >> 1;
/// Records that share a commit, and so its two links. A charge has three.
const MAX_STAGED_COUNT: usize = 3 * 64;
/// No bucket's key starts like this: a bank's number, and 48 bits of a keyed hash.
const LINK_PREFIX: [u8; 8] = [0xff; 8];

fn build_link_key(commit_number: u64) -> Vec<u8> {
    let index = (commit_number % LINK_COUNT) as u32;
    [&LINK_PREFIX[..], &index.to_be_bytes()].concat()
}

fn build_annotation_key<T: Content>(key: &BucketKey) -> Vec<u8> {
    [&key[..], &[T::KEY_SUFFIX]].concat()
}

/// Drops the records in which no query counts any more, so that no scan has to find them.
#[derive(Clone)]
pub struct EmptyBucketFilter {
    config: QueryBudgetConfig,
    time_ms: Arc<AtomicU64>,
}

impl EmptyBucketFilter {
    pub fn new(config: QueryBudgetConfig) -> Self {
        let time_ms = Arc::default();
        Self { config, time_ms }
    }

    pub fn set_time(&self, time: Timestamp) {
        self.time_ms.store(time.0, Ordering::Relaxed);
    }
}

impl Factory for EmptyBucketFilter {
    fn name(&self) -> &str {
        "empty-buckets"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for EmptyBucketFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        let time = Timestamp(self.time_ms.load(Ordering::Relaxed));
        let count_queries = |value: &[u8]| match item.key().len() > size_of::<BucketKey>() {
            true => decode_annotation(value)
                .map(|annotation| annotation.level.drain_until(time, self.config).query_count),
            false => decode_bucket(value).map(|bucket| bucket.count_queries(time, self.config)),
        };
        let is_empty = !item.key().starts_with(&LINK_PREFIX)
            && count_queries(&item.value()?).is_ok_and(|count| count == 0.0);
        Ok(match is_empty {
            true => Verdict::Remove,
            false => Verdict::Keep,
        })
    }
}

pub fn open_database(
    directory: &Path,
    filter: impl Factory + 'static,
) -> Result<Database, BudgetError> {
    check_database_files(directory)?;
    let filter: Arc<dyn Factory> = Arc::new(filter);
    let get_filter = move |name: &str| (name == KEYSPACE_NAME).then(|| filter.clone());
    let database = Database::builder(directory)
        .cache_size(CACHE_BYTES)
        .worker_threads(WORKER_THREAD_COUNT)
        .manual_journal_persist(true)
        .with_compaction_filter_factories(Arc::new(get_filter))
        .open()?;
    if database.seqno() > MAX_SEQUENCE_NUMBER {
        return Err(BudgetError::Damaged(
            "a journal has an invalid sequence number",
        ));
    }
    Ok(database)
}

pub struct ChainedBuckets {
    database: Database,
    keyspace: Keyspace,
    commit_count: u64,
    /// Encoded records that the next commit writes. Like a commit without a sync, a crash loses them.
    staged_buckets: BTreeMap<Vec<u8>, Bytes>,
}

impl ChainedBuckets {
    /// Opens or creates the keyspace, and fails unless its chain is unbroken.
    pub fn open(database: Database) -> Result<Self, BudgetError> {
        // An unpartitioned filter outgrows the cache, and is then read from disk for every lookup.
        let keyspace = database.keyspace(KEYSPACE_NAME, || {
            KeyspaceCreateOptions::default()
                .manual_journal_persist(true)
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        let read_link = |entry: fjall::Guard| {
            let bytes = (*entry.value()?).try_into();
            Ok::<_, BudgetError>(bytes.map_or(0, u64::from_le_bytes))
        };
        let links: Vec<_> =
            (keyspace.prefix(LINK_PREFIX).map(read_link)).collect::<Result<_, _>>()?;
        let commit_count = links.iter().copied().max().unwrap_or(0);
        let first_number = commit_count.saturating_sub(LINK_COUNT - 1);
        let is_linked = |number: u64| {
            links.get((number % LINK_COUNT) as usize) == Some(&commit_count.min(number + 1))
        };
        if !links.is_empty() && !(first_number..=commit_count).all(is_linked) {
            return Err(BudgetError::Damaged("a commit is missing or out of order"));
        }
        Ok(Self {
            database,
            keyspace,
            commit_count,
            staged_buckets: BTreeMap::new(),
        })
    }

    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, BudgetError> {
        match self.staged_buckets.get(key) {
            Some(bytes) => Ok(Some(bytes.clone())),
            None => Ok(self.keyspace.get(key)?.map(Bytes::from_owner)),
        }
    }

    pub fn read_bucket(&self, key: &BucketKey) -> Result<Option<Bucket>, BudgetError> {
        let Some(bytes) = self.read_value(key)? else {
            return Ok(None);
        };
        let mut bucket = decode_bucket(&bytes)?;
        if let Some(deadlines) = self.read_annotation::<FirstDeadlines>(key)? {
            deadlines.content.apply_to_bucket(&mut bucket, &bytes);
        }
        Ok(Some(bucket))
    }

    pub fn read_annotation<T: Content>(
        &self,
        key: &BucketKey,
    ) -> Result<Option<Annotation<T>>, BudgetError> {
        let Some(bytes) = self.read_value(&build_annotation_key::<T>(key))? else {
            return Ok(None);
        };
        let Annotation { level, content } = decode_annotation(&bytes)?;
        let content = wire::decode(&content)?;
        Ok(Some(Annotation { level, content }))
    }

    fn insert_annotation<T: Content>(&mut self, key: &BucketKey, annotation: &Annotation<T>) {
        (self.staged_buckets).insert(
            build_annotation_key::<T>(key),
            encode_annotation(annotation),
        );
    }

    fn insert_bucket(&mut self, key: &BucketKey, bucket: &Bucket) {
        let bytes = encode_bucket(bucket);
        if let Some(deadlines) = FirstDeadlines::build_annotation(bucket, &bytes) {
            self.insert_annotation(key, &deadlines);
        }
        self.staged_buckets.insert(key.into(), bytes);
    }

    /// Makes `bucket` visible to reads at once, and part of the next commit.
    pub fn stage_bucket(&mut self, key: &BucketKey, bucket: &Bucket) -> Result<(), BudgetError> {
        self.insert_bucket(key, bucket);
        self.commit_if_full()
    }

    /// Like [`Self::stage_bucket`].
    pub fn stage_annotation(
        &mut self,
        key: &BucketKey,
        annotation: &Annotation<impl Content>,
    ) -> Result<(), BudgetError> {
        self.insert_annotation(key, annotation);
        self.commit_if_full()
    }

    fn commit_if_full(&mut self) -> Result<(), BudgetError> {
        match self.staged_buckets.len() < MAX_STAGED_COUNT {
            true => Ok(()),
            false => self.commit_staged_buckets(),
        }
    }

    fn commit_staged_buckets(&mut self) -> Result<(), BudgetError> {
        match self.staged_buckets.is_empty() {
            true => Ok(()),
            false => self.commit_buckets([], &[]),
        }
    }

    /// Writes the staged buckets and `buckets`, and removes `removed_keys`, atomically and without a sync.
    pub fn commit_buckets<'a>(
        &mut self,
        buckets: impl IntoIterator<Item = (&'a BucketKey, &'a Bucket)>,
        removed_keys: &[BucketKey],
    ) -> Result<(), BudgetError> {
        let mut batch = self.database.batch();
        for (key, bucket) in buckets {
            self.insert_bucket(key, bucket);
        }
        // A batch must have each key once, since its entries share one sequence number.
        let mut entries = std::mem::take(&mut self.staged_buckets);
        entries.retain(|key, _| !removed_keys.iter().any(|removed| key == removed));
        for (key, bytes) in &entries {
            batch.insert(&self.keyspace, &**key, &**bytes);
        }
        for key in removed_keys {
            batch.remove(&self.keyspace, key);
        }
        let number = self.commit_count + 1;
        for key in [number - 1, number].map(build_link_key) {
            batch.insert(&self.keyspace, key, number.to_le_bytes());
        }
        batch.commit()?;
        self.commit_count = number;
        Ok(())
    }

    pub fn sync_to_disk(&mut self) -> Result<(), BudgetError> {
        self.commit_staged_buckets()?;
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    /// Moves every commit from memory to a table, and with `is_compacted` merges all tables.
    #[cfg(test)]
    pub fn flush_memtable(&mut self, is_compacted: bool) {
        self.commit_staged_buckets().unwrap();
        self.keyspace.rotate_memtable_and_wait().unwrap();
        if is_compacted {
            self.keyspace.major_compact().unwrap();
        }
    }
}
