//! The buckets on disk, and the reservation that covers the charges that are not synced.

use std::path::Path;

use bulwark_protocol::{ids::JobId, time::Timestamp, wire};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::PartitioningPolicy};
use serde::{Deserialize, Serialize};

use super::{BudgetError, Charge};
use crate::config::QueryBudgetConfig;

/// The name holds the version of the stored format.
const KEYSPACE_NAME: &str = "buckets-v1";
const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// Jobs per bucket whose retries are recognized.
const MAX_RECENT_JOB_COUNT: usize = 16;
/// Exists while the store is open. Its level is the highest that an unsynced charge can reach.
const RESERVATION_KEY: &[u8] = b"reservation";
/// A lower bound on every bucket's level: the last reservation that was not released.
const FLOOR_KEY: &[u8] = b"floor";

/// A submitter and the first 16 bytes of a borrower's digest.
pub type BucketKey = [u8; 18];

#[derive(Default, Serialize, Deserialize)]
struct Bucket {
    /// The queries that still counted at `updated_at`.
    level: f64,
    updated_at: Timestamp,
    /// The newest counted jobs, each with the deadline of its first request.
    recent_jobs: Vec<(JobId, Timestamp)>,
}

impl Bucket {
    fn get_level(&self, config: QueryBudgetConfig, now: Timestamp) -> f64 {
        let elapsed_seconds = now.get_ms_since(self.updated_at) as f64 / 1000.0;
        let window_count = elapsed_seconds / f64::from(config.window_seconds);
        (self.level - window_count * f64::from(config.max_query_count)).max(0.0)
    }
}

pub struct Store {
    database: Database,
    buckets: Keyspace,
    config: QueryBudgetConfig,
    floor: Bucket,
}

impl Store {
    /// Opens the store, charges the previous reservation unless it was released, and syncs a new one.
    pub fn open(
        directory: &Path,
        config: QueryBudgetConfig,
        now: Timestamp,
    ) -> Result<Self, BudgetError> {
        let open_keyspace = || {
            let builder = Database::builder(directory).cache_size(CACHE_BYTES);
            let database = builder.worker_threads(1).open()?;
            // An unpartitioned filter outgrows the cache, and is then read from disk for every lookup.
            let get_options = || {
                KeyspaceCreateOptions::default()
                    .manual_journal_persist(true)
                    .max_memtable_size(MEMTABLE_BYTES)
                    .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                    .index_block_partitioning_policy(PartitioningPolicy::all(true))
            };
            Ok((database.keyspace(KEYSPACE_NAME, get_options)?, database))
        };
        let (buckets, database) =
            open_keyspace().map_err(|error| BudgetError::Open(directory.to_owned(), error))?;
        let mut store = Self {
            database,
            buckets,
            config,
            floor: Bucket::default(),
        };
        store.charge_unreleased_reservation(now)?;
        store.renew_reservation(now)?;
        Ok(store)
    }

    fn charge_unreleased_reservation(&mut self, now: Timestamp) -> Result<(), BudgetError> {
        self.floor = self.read_bucket(FLOOR_KEY)?;
        let mut reservation = self.read_bucket(RESERVATION_KEY)?;
        // After a power loss the wall clock can be behind, and its correction must not drain the floor.
        reservation.updated_at = reservation.updated_at.max(now);
        if reservation.level > self.floor.get_level(self.config, reservation.updated_at) {
            tracing::warn!(
                reserved_query_count = reservation.level,
                "the query budget was not closed, so every budget counts at least reserved_query_count queries"
            );
            self.floor = reservation;
            self.write_bucket(FLOOR_KEY, &self.floor)?;
        }
        Ok(())
    }

    /// Syncs the reservation, dated `now` unless it has a later date.
    pub fn renew_reservation(&self, now: Timestamp) -> Result<(), BudgetError> {
        let mut reservation = self.read_bucket(RESERVATION_KEY)?;
        reservation.level = self.config.get_reserved_query_count().into();
        reservation.updated_at = reservation.updated_at.max(now);
        self.write_bucket(RESERVATION_KEY, &reservation)?;
        self.sync_to_disk()
    }

    /// Syncs every charge, and releases the reservation.
    pub fn close(self) -> Result<(), BudgetError> {
        self.sync_to_disk()?;
        self.buckets.remove(RESERVATION_KEY)?;
        self.sync_to_disk()
    }

    pub fn sync_to_disk(&self) -> Result<(), BudgetError> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    fn read_bucket(&self, key: &[u8]) -> Result<Bucket, BudgetError> {
        let bucket = self.buckets.get(key)?.map(|bytes| wire::decode(&bytes));
        Ok(bucket.transpose()?.unwrap_or_default())
    }

    fn write_bucket(&self, key: &[u8], bucket: &Bucket) -> Result<(), BudgetError> {
        Ok(self.buckets.insert(key, &*wire::encode(bucket))?)
    }

    /// Counts a job once, however often it is repeated with deadlines less than `retry_window_ms` apart.
    pub fn charge_job(
        &self,
        key: &BucketKey,
        (job_id, deadline): (JobId, Timestamp),
        retry_window_ms: u64,
        now: Timestamp,
    ) -> Result<Charge, BudgetError> {
        let mut bucket = self.read_bucket(key)?;
        let get_level = |bucket: &Bucket| bucket.get_level(self.config, now);
        bucket.level = get_level(&bucket).max(get_level(&self.floor));
        let is_repeated = (bucket.recent_jobs.iter()).any(|(other_id, other_deadline)| {
            *other_id == job_id && other_deadline.0.abs_diff(deadline.0) < retry_window_ms
        });
        if !is_repeated {
            bucket.level += 1.0;
            if bucket.level > f64::from(self.config.max_query_count) {
                return Ok(Charge::Exhausted);
            }
            bucket.updated_at = bucket.updated_at.max(now);
            bucket.recent_jobs.truncate(MAX_RECENT_JOB_COUNT - 1);
            bucket.recent_jobs.insert(0, (job_id, deadline));
            self.write_bucket(key, &bucket)?;
        }
        // This also holds for a repeat, since its first request may still wait for the sync.
        let reserved_level = f64::from(self.config.get_reserved_query_count());
        let is_reserved = reserved_level > 0.0 && bucket.level <= reserved_level;
        Ok(match is_reserved {
            true => Charge::WithinReservation,
            false => Charge::AboveReservation,
        })
    }

    /// Iterates over the buckets' keys, in a snapshot of the store.
    pub fn list_keys(&self) -> impl Iterator<Item = Result<BucketKey, BudgetError>> + use<> {
        self.buckets.iter().filter_map(|entry| match entry.key() {
            Ok(key) => BucketKey::try_from(&*key).ok().map(Ok),
            Err(error) => Some(Err(error.into())),
        })
    }

    pub fn remove_if_empty(&self, key: &BucketKey, now: Timestamp) -> Result<(), BudgetError> {
        if self.read_bucket(key)?.get_level(self.config, now) == 0.0 {
            self.buckets.remove(&key[..])?;
        }
        Ok(())
    }
}
