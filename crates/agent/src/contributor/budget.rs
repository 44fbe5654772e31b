//! The query budget: a leaky bucket for each pair of submitter and borrower, kept on disk.
//!
//! A charge reaches the operating system before the contribution is sent, so it survives a crash of
//! the agent. It is not synced: a power loss forgets the last seconds (journal/agent-query-budget.md).

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bulwark_protocol::{
    TIMEOUT_RANGE_MS,
    ids::{Digest, JobId},
    job::JobHeader,
    time::Timestamp,
    wire::{self, DecodeError},
};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::PartitioningPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::config::QueryBudgetConfig;

/// The name holds the version of the stored format.
const KEYSPACE_NAME: &str = "buckets-v1";
const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
const REOPEN_DELAY: Duration = Duration::from_millis(500);
/// Jobs per bucket whose retries are recognized.
const MAX_RECENT_JOB_COUNT: usize = 16;
const MAX_RETRY_WINDOW_MS: u64 = 24 * 3600 * 1000;

/// The budget's store cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum BudgetError {
    #[error("query budget store: {0}")]
    Store(#[from] fjall::Error),
    #[error("query budget store: {0}")]
    Corrupt(#[from] DecodeError),
    #[error("query budget store: closed after an error")]
    Closed,
    #[error(
        "cannot open the query budget store {0}: {1}; if it is damaged, delete it, which resets every budget"
    )]
    Open(PathBuf, fjall::Error),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Charge {
    Counted,
    /// The job was counted before.
    Repeated,
    Exhausted,
}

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

/// Returns how far a free retry's deadline can be from the first request's, exclusive.
///
/// A retry is free because the ledger evaluates one job per ID, which holds only while it retains
/// the job. A job ends no earlier than one maximal timeout before its deadline, so two jobs with one
/// ID have deadlines at least `retention - timeout` apart.
fn get_retry_window_ms(retention_seconds: Option<u64>) -> u64 {
    let retention_ms = retention_seconds.map_or(u64::MAX, |seconds| seconds.saturating_mul(1000));
    let max_timeout_ms = u64::from(*TIMEOUT_RANGE_MS.end());
    (retention_ms.saturating_sub(2 * max_timeout_ms) / 2).min(MAX_RETRY_WINDOW_MS)
}

struct Store {
    database: Database,
    buckets: Keyspace,
}

impl Store {
    fn open(directory: &Path) -> fjall::Result<Self> {
        let builder = Database::builder(directory).cache_size(CACHE_BYTES);
        let database = builder.worker_threads(1).open()?;
        // An unpartitioned filter outgrows the cache, and is then read from disk for every lookup.
        let get_options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        Ok(Self {
            buckets: database.keyspace(KEYSPACE_NAME, get_options)?,
            database,
        })
    }

    fn read_bucket(&self, key: &[u8]) -> Result<Bucket, BudgetError> {
        let bucket = self.buckets.get(key)?.map(|bytes| wire::decode(&bytes));
        Ok(bucket.transpose()?.unwrap_or_default())
    }
}

enum StoreState {
    Open(Store),
    /// After a failed write, as on a full disk, the store refuses all others until it is reopened.
    Closed {
        reopen_at: Instant,
    },
}

pub struct QueryBudget {
    config: QueryBudgetConfig,
    directory: PathBuf,
    state: Mutex<StoreState>,
}

impl QueryBudget {
    /// A store that cannot be opened refuses every charge, and is tried again later.
    pub fn open(directory: &Path, config: QueryBudgetConfig) -> Self {
        let reopen_at = Instant::now();
        let budget = Self {
            config,
            directory: directory.to_owned(),
            state: StoreState::Closed { reopen_at }.into(),
        };
        if let Err(error) = budget.access_store(|_| Ok(())) {
            tracing::error!(%error, "cannot contribute");
        }
        budget
    }

    /// Runs `operation` atomically. Closes the store if it fails, and reopens it later.
    fn access_store<T>(
        &self,
        operation: impl FnOnce(&Store) -> Result<T, BudgetError>,
    ) -> Result<T, BudgetError> {
        let mut state = self.state.lock();
        if let StoreState::Closed { reopen_at } = &mut *state
            && Instant::now() >= *reopen_at
        {
            *reopen_at = Instant::now() + REOPEN_DELAY;
            *state = StoreState::Open(
                Store::open(&self.directory)
                    .map_err(|error| BudgetError::Open(self.directory.clone(), error))?,
            );
        }
        let StoreState::Open(store) = &*state else {
            return Err(BudgetError::Closed);
        };
        let result = operation(store);
        if matches!(result, Err(BudgetError::Store(_))) {
            let reopen_at = Instant::now() + REOPEN_DELAY;
            *state = StoreState::Closed { reopen_at };
        }
        result
    }

    /// Counts the job of `header` against its submitter's budget for the borrower.
    pub fn charge_job(
        &self,
        header: &JobHeader,
        borrower_digest: Digest,
        retention_seconds: Option<u64>,
        now: Timestamp,
    ) -> Result<Charge, BudgetError> {
        let key = [&header.submitter.0.to_be_bytes(), &borrower_digest.0[..16]].concat();
        let retry_window_ms = get_retry_window_ms(retention_seconds);
        let is_same_job = |&(job_id, deadline): &(JobId, Timestamp)| {
            job_id == header.job_id && deadline.0.abs_diff(header.deadline.0) < retry_window_ms
        };
        self.access_store(|store| {
            let mut bucket = store.read_bucket(&key)?;
            if bucket.recent_jobs.iter().any(is_same_job) {
                return Ok(Charge::Repeated);
            }
            bucket.level = bucket.get_level(self.config, now) + 1.0;
            if bucket.level > f64::from(self.config.max_query_count) {
                return Ok(Charge::Exhausted);
            }
            bucket.updated_at = now;
            bucket.recent_jobs.truncate(MAX_RECENT_JOB_COUNT - 1);
            bucket
                .recent_jobs
                .insert(0, (header.job_id, header.deadline));
            store.buckets.insert(key, &*wire::encode(&bucket))?;
            Ok(Charge::Counted)
        })
    }

    /// Removes the buckets in which no query counts any more, until `is_cancelled`. Reads the whole store.
    pub fn remove_empty_buckets(
        &self,
        now: Timestamp,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<(), BudgetError> {
        let entries = self.access_store(|store| Ok(store.buckets.iter()))?;
        for entry in entries.take_while(|_| !is_cancelled()) {
            let key = entry.key()?;
            self.access_store(|store| {
                if store.read_bucket(&key)?.get_level(self.config, now) == 0.0 {
                    store.buckets.remove(key)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    pub fn sync_to_disk(&self) -> Result<(), BudgetError> {
        self.access_store(|store| Ok(store.database.persist(PersistMode::SyncData)?))
    }
}

#[cfg(test)]
mod tests {
    use bulwark_protocol::ids::BankId;

    use super::{Charge::*, *};

    const CONFIG: QueryBudgetConfig = QueryBudgetConfig {
        max_query_count: 2,
        window_seconds: 1000,
    };
    const START: Timestamp = Timestamp(1_000_000_000);
    const BORROWER: Digest = Digest([1; 32]);

    fn build_header(submitter: u16, job: u8, deadline: Timestamp) -> JobHeader {
        JobHeader {
            job_id: JobId([job; 16]),
            submitter: BankId(submitter),
            request_digest: Digest::default(),
            policy_digest: Digest::default(),
            deadline,
            contributors: Vec::new(),
            candidates: Vec::new(),
        }
    }

    fn charge_jobs<const N: usize>(
        budget: &QueryBudget,
        jobs: [u8; N],
        now: Timestamp,
    ) -> [Charge; N] {
        jobs.map(|job| {
            budget
                .charge_job(&build_header(1, job, now), BORROWER, None, now)
                .unwrap()
        })
    }

    #[test]
    fn budget_is_per_pair_counts_retries_once_and_survives_reopening() {
        let directory = tempfile::tempdir().unwrap();
        let budget = QueryBudget::open(directory.path(), CONFIG);
        let charges = charge_jobs(&budget, [1, 1, 2, 3, 3], START);
        assert_eq!(charges, [Counted, Repeated, Counted, Exhausted, Exhausted]);
        for (submitter, borrower) in [(2, BORROWER), (1, Digest([2; 32]))] {
            let header = build_header(submitter, 1, START);
            assert_eq!(
                budget.charge_job(&header, borrower, None, START).unwrap(),
                Counted
            );
        }
        drop(budget);
        let budget = QueryBudget::open(directory.path(), CONFIG);
        assert_eq!(
            charge_jobs(&budget, [3, 2], START.add_ms(499_000)),
            [Exhausted, Repeated]
        );
        assert_eq!(
            charge_jobs(&budget, [3, 4], START.add_ms(501_000)),
            [Counted, Exhausted]
        );
    }

    #[test]
    fn job_id_is_not_free_for_a_deadline_after_the_ledger_has_forgotten_it() {
        let directory = tempfile::tempdir().unwrap();
        let budget = QueryBudget::open(directory.path(), CONFIG);
        let charges = [0, 60_000, 3_600_000, 7_200_000].map(|offset_ms| {
            let header = build_header(1, 1, START.add_ms(offset_ms));
            budget
                .charge_job(&header, BORROWER, Some(3600), START)
                .unwrap()
        });
        assert_eq!(charges, [Counted, Repeated, Counted, Exhausted]);
    }

    #[test]
    fn damaged_store_refuses_charges_until_it_is_deleted() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("budget");
        drop(QueryBudget::open(&directory, CONFIG));
        std::fs::write(directory.join("version"), "damaged").unwrap();
        let budget = QueryBudget::open(&directory, CONFIG);
        let header = build_header(1, 1, START);
        assert!(budget.charge_job(&header, BORROWER, None, START).is_err());
        std::fs::remove_dir_all(&directory).unwrap();
        std::thread::sleep(REOPEN_DELAY);
        assert_eq!(charge_jobs(&budget, [1], START), [Counted]);
    }

    #[test]
    fn only_empty_buckets_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let budget = QueryBudget::open(directory.path(), CONFIG);
        charge_jobs(&budget, [1], START);
        for (elapsed_ms, expected_count) in [(499_000, 1), (500_000, 0)] {
            budget
                .remove_empty_buckets(START.add_ms(elapsed_ms), || false)
                .unwrap();
            let count = budget.access_store(|store| Ok(store.buckets.len()?));
            assert_eq!(count.unwrap(), expected_count);
        }
    }
}
