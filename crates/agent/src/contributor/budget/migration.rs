//! Converts a store of version 1, which has no checkpoint and keeps wall-clock times, and the
//! bucket keys of earlier releases.

use std::{
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use bulwark_types::time::Timestamp;
use fjall::Database;

use super::{
    BucketKey, BudgetError, Query,
    bucket::Bucket,
    chain::ChainedBuckets,
    checkpoint::Checkpoint,
    clock::{BudgetClock, Uptime},
    stored::decode_bucket_v1,
};
use crate::config::QueryBudgetConfig;

pub const KEYSPACE_NAME_V1: &str = "buckets-v1";
const RESERVATION_KEY: &[u8] = b"reservation";
const FLOOR_KEY: &[u8] = b"floor";
const COMMIT_BUCKET_COUNT: usize = 1024;
/// Ends every commit in fjall's journal.
const COMMIT_TRAILER: &[u8] = b"FJL\x03";

/// The journals that end with a whole commit, and their lengths without the preallocated zeros.
/// Opening the database cuts such a journal short only if it is damaged.
#[derive(Default)]
pub struct JournalLengths(Vec<(PathBuf, u64)>);

impl JournalLengths {
    pub fn read(directory: &Path) -> Result<Self, BudgetError> {
        let mut lengths = Vec::new();
        for entry in fs::read_dir(directory).into_iter().flatten() {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jnl") {
                let bytes = fs::read(&path)?;
                let length = (bytes.iter().rposition(|&byte| byte != 0)).map_or(0, |last| last + 1);
                if bytes[..length].ends_with(COMMIT_TRAILER) {
                    lengths.push((path, length as u64));
                }
            }
        }
        Ok(Self(lengths))
    }

    pub fn has_truncated_journal(&self) -> bool {
        (self.0.iter())
            .any(|(path, length)| fs::metadata(path).is_ok_and(|file| file.len() < *length))
    }
}

/// Copies and syncs every bucket, and returns the first checkpoint. It can be repeated after a crash.
///
/// Budget time continues from the newest write, or from the wall clock if that is earlier. So a
/// forward step of the wall clock, before or after that write, restores nothing.
pub fn copy_buckets(
    database: &Database,
    target: &mut ChainedBuckets,
    now: Uptime,
) -> Result<Checkpoint, BudgetError> {
    let source = database.keyspace(KEYSPACE_NAME_V1, Default::default)?;
    let mut checkpoint = Checkpoint {
        has_spelled_keys: true,
        ..Checkpoint::default()
    };
    let mut newest_time = Timestamp::default();
    let mut buckets: Vec<(BucketKey, Bucket)> = Vec::new();
    let mut entries = source.iter().peekable();
    while let Some(entry) = entries.next() {
        let (key, value) = entry.into_inner()?;
        let bucket = decode_bucket_v1(&value)?;
        newest_time = newest_time.max(bucket.base.time);
        match &*key {
            RESERVATION_KEY => checkpoint.reserved_query_count = bucket.base.query_count as u32,
            FLOOR_KEY => checkpoint.floor = bucket.base,
            key => {
                let key = key.try_into();
                let key = key.map_err(|_| BudgetError::Damaged("a key has the wrong length"))?;
                buckets.push((key, bucket));
            }
        }
        if buckets.len() == COMMIT_BUCKET_COUNT || entries.peek().is_none() {
            target.commit_buckets(buckets.iter().map(|(key, bucket)| (key, bucket)), &[])?;
            buckets.clear();
        }
    }
    target.sync_to_disk()?;
    checkpoint.commit_count = target.get_commit_count();
    checkpoint.clock = BudgetClock {
        time: newest_time.min(SystemTime::now().into()),
        uptime: now,
    };
    Ok(checkpoint)
}

/// Reads the bucket of `query`, after moving those of the borrower's other spellings into it. A key is a
/// digest of an ID, so only a query can convert the keys of earlier releases.
pub fn load_bucket(
    buckets: &mut ChainedBuckets,
    checkpoint: &Checkpoint,
    config: QueryBudgetConfig,
    query: &Query,
    time: Timestamp,
) -> Result<Bucket, BudgetError> {
    let mut bucket = buckets.read_bucket(&query.key)?;
    for key in &query.inherited_keys {
        if bucket.is_none()
            && let Some(inherited) = buckets.read_bucket(key)?
        {
            buckets.commit_buckets([(&query.key, &inherited)], &[])?;
            bucket = Some(inherited);
        }
    }
    let mut bucket = bucket.unwrap_or_default();
    let mut merged_keys: Vec<BucketKey> = Vec::new();
    for key in (query.spelled_keys.iter()).filter(|_| checkpoint.has_spelled_keys) {
        if *key != query.key
            && !merged_keys.contains(key)
            && let Some(other) = buckets.read_bucket(key)?
        {
            bucket.merge_bucket(other, time, config);
            merged_keys.push(*key);
        }
    }
    if !merged_keys.is_empty() {
        buckets.commit_buckets([(&query.key, &bucket)], &merged_keys)?;
    }
    Ok(bucket)
}

pub fn delete_keyspace_v1(database: &Database) -> Result<(), BudgetError> {
    if database.keyspace_exists(KEYSPACE_NAME_V1) {
        database.delete_keyspace(database.keyspace(KEYSPACE_NAME_V1, Default::default)?)?;
    }
    Ok(())
}
