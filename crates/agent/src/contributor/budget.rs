//! The query budget: a leaky bucket for each pair of submitter and borrower, kept on disk.
//!
//! No crash or power loss makes a bucket lower than the contributions that have left. A charge that
//! takes a bucket above `reserved_query_count` is synced first. Any other is covered by a reservation
//! on disk: unless the store was closed, it reopens with every bucket at that level or higher.
//! See journal/agent-power-loss.md.

mod store;
#[cfg(test)]
mod tests;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bulwark_protocol::{
    TIMEOUT_RANGE_MS, ids::Digest, job::JobHeader, time::Timestamp, wire::DecodeError,
};
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    task::{JoinError, spawn_blocking},
};

use self::store::{BucketKey, Store};
use super::group_commit::{GroupCommit, SyncError};
use crate::config::QueryBudgetConfig;

const REOPEN_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_WINDOW_MS: u64 = 24 * 3600 * 1000;

/// The budget's store cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum BudgetError {
    #[error("query budget store: {0}")]
    Store(#[from] fjall::Error),
    #[error("query budget store: {0}")]
    Corrupt(#[from] DecodeError),
    #[error("query budget store: {0}")]
    Sync(#[from] SyncError),
    #[error("query budget store: {0}")]
    Cancelled(#[from] JoinError),
    #[error("query budget store: closed after an error or for the shutdown")]
    Closed,
    #[error(
        "cannot open the query budget store {0}: {1}; if it is damaged, delete it, which resets every budget"
    )]
    Open(PathBuf, fjall::Error),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Charge {
    /// The job is counted, and the bucket is at most at `reserved_query_count`.
    WithinReservation,
    /// The job is counted, and the charge must be synced.
    AboveReservation,
    Exhausted,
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

fn build_key(header: &JobHeader, borrower_digest: Digest) -> BucketKey {
    let mut key = BucketKey::default();
    key[..2].copy_from_slice(&header.submitter.0.to_be_bytes());
    key[2..].copy_from_slice(&borrower_digest.0[..16]);
    key
}

struct State {
    /// After a failed write, as on a full disk, a store refuses all others until it is reopened.
    store: Option<Store>,
    /// When to open the store again, after an error.
    reopen_at: Option<Instant>,
    /// Identifies `store`, since syncing its successor would not save its writes.
    open_count: u64,
}

impl State {
    /// Closes the store if `operation` fails.
    fn access_store<T>(
        &mut self,
        operation: impl FnOnce(&Store) -> Result<T, BudgetError>,
    ) -> Result<T, BudgetError> {
        let result = operation(self.store.as_ref().ok_or(BudgetError::Closed)?);
        if matches!(result, Err(BudgetError::Store(_))) {
            self.store = None;
            self.reopen_at = Some(Instant::now() + REOPEN_DELAY);
        }
        result
    }
}

pub struct QueryBudget {
    config: QueryBudgetConfig,
    directory: PathBuf,
    /// A sync blocks the store's writers, so they wait for this lock without blocking the runtime.
    state: Arc<Mutex<State>>,
    group_commit: GroupCommit,
}

impl QueryBudget {
    /// A store that cannot be opened refuses every charge, and is tried again later.
    pub async fn open(directory: &Path, config: QueryBudgetConfig, now: Timestamp) -> Self {
        let state = State {
            store: None,
            reopen_at: Some(Instant::now()),
            open_count: 0,
        };
        let budget = Self {
            config,
            directory: directory.to_owned(),
            state: Arc::new(state.into()),
            group_commit: GroupCommit::default(),
        };
        if let Err(error) = budget.lock_state(now).await {
            tracing::error!(%error, "cannot contribute");
        }
        budget
    }

    /// Locks the state, and reopens the store if that is due.
    async fn lock_state(&self, now: Timestamp) -> Result<OwnedMutexGuard<State>, BudgetError> {
        let mut state = self.state.clone().lock_owned().await;
        if state.reopen_at.is_none_or(|time| Instant::now() < time) {
            return Ok(state);
        }
        let (directory, config) = (self.directory.clone(), self.config);
        let reopen_store = move || {
            let result = Store::open(&directory, config, now);
            state.reopen_at = result.is_err().then(|| Instant::now() + REOPEN_DELAY);
            state.store = Some(result?);
            state.open_count += 1;
            Ok(state)
        };
        spawn_blocking(reopen_store).await?
    }

    /// Counts the job of `header` against its submitter's budget for the borrower. Returns once the
    /// charge would outlast a power loss.
    pub async fn charge_job(
        &self,
        header: &JobHeader,
        borrower_digest: Digest,
        retention_seconds: Option<u64>,
        now: Timestamp,
    ) -> Result<Charge, BudgetError> {
        let key = build_key(header, borrower_digest);
        let job = (header.job_id, header.deadline);
        let retry_window_ms = get_retry_window_ms(retention_seconds);
        let mut state = self.lock_state(now).await?;
        let charge =
            state.access_store(|store| store.charge_job(&key, job, retry_window_ms, now))?;
        if charge == Charge::AboveReservation {
            let (shared_state, open_count) = (self.state.clone(), state.open_count);
            // Requested under the lock, so a shared sync has this `open_count` or a lower one.
            let sync = self.group_commit.request_sync(move || {
                let mut state = shared_state.blocking_lock();
                match state.open_count == open_count {
                    true => state.access_store(Store::sync_to_disk),
                    false => Err(BudgetError::Closed),
                }
            });
            drop(state);
            sync.await?;
        }
        Ok(charge)
    }

    /// Removes the buckets in which no query counts any more, until `is_cancelled`, and dates the
    /// reservation `now`. Reads the whole store, and must run outside the runtime's thread.
    pub fn remove_empty_buckets(
        &self,
        now: Timestamp,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<(), BudgetError> {
        let keys = (self.state.blocking_lock()).access_store(|store| {
            store.renew_reservation(now)?;
            Ok(store.list_keys())
        })?;
        for key in keys.take_while(|_| !is_cancelled()) {
            let key = key?;
            (self.state.blocking_lock()).access_store(|store| store.remove_if_empty(&key, now))?;
        }
        Ok(())
    }

    /// Syncs every charge, releases the reservation, and refuses all later charges.
    pub async fn close(&self) -> Result<(), BudgetError> {
        let mut state = self.state.lock().await;
        state.reopen_at = None;
        let store = state.store.take().ok_or(BudgetError::Closed)?;
        spawn_blocking(|| store.close()).await?
    }
}
