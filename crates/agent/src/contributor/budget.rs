//! The query budget: a leaky bucket for each pair of submitter and borrower, kept on disk.
//!
//! No crash, power loss, damaged file or clock step makes a bucket lower than the contributions that
//! have left. A charge that takes a bucket above `reserved_query_count` is synced first. Any other is
//! covered by a reservation on disk: unless the store was closed, it reopens with every bucket at that
//! level or higher. See journal/agent-power-loss.md and journal/agent-budget-store.md.

mod annotations;
mod bucket;
mod chain;
mod checkpoint;
mod clock;
mod creation;
mod migration;
mod store;
mod store_thread;
mod stored;
#[cfg(test)]
mod tests;

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bulwark_messages::ledger_api::{ContributionSpan, HistoryBounds};
use bulwark_types::{
    ids::{BankId, Digest},
    wire::DecodeError,
};

pub use self::{
    bucket::{Denial, JobRequest, RefundableCharge},
    clock::Uptime,
    creation::QueryHistory,
};
use self::{creation::StoreBuilder, store::Store, store_thread::StoreThread};
use super::group_commit::{GroupCommit, SyncError};
use crate::config::QueryBudgetConfig;

const REOPEN_DELAY: Duration = Duration::from_millis(500);

/// A submitter and the first 16 bytes of a borrower's digest.
pub type BucketKey = [u8; 18];

pub fn build_bucket_key(submitter: BankId, borrower_digest: Digest) -> BucketKey {
    let mut key = BucketKey::default();
    key[..2].copy_from_slice(&submitter.0.to_be_bytes());
    key[2..].copy_from_slice(&borrower_digest.0[..16]);
    key
}

pub fn get_submitter(key: &BucketKey) -> BankId {
    BankId(u16::from_be_bytes([key[0], key[1]]))
}

/// The budget's store cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum BudgetError {
    #[error(transparent)]
    Database(#[from] fjall::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a record is damaged or of a later version: {0}")]
    Format(#[from] DecodeError),
    #[error("the store is damaged: {0}")]
    Damaged(&'static str),
    #[error(transparent)]
    Sync(#[from] SyncError),
    #[error("the store is closed after an error or for the shutdown")]
    Closed,
    #[error("the store is being rebuilt from the audit log")]
    Rebuilding,
    #[error(
        "cannot open {0}: {1}; delete a damaged store to rebuild it from the audit log, after returning any shipped files to audit/"
    )]
    Open(PathBuf, Box<BudgetError>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Charge {
    /// The job is counted, and the bucket is at most at `reserved_query_count`.
    WithinReservation,
    /// The job is counted, and the charge must be synced.
    AboveReservation,
}

/// A charge above the reservation. Its contribution must not leave before [`QueryBudget::sync_charges`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnsyncedCharge {
    open_count: u64,
}

/// One submitter's request about one borrower.
#[derive(Clone)]
pub struct Query {
    /// Derived from the search key of the borrower ID.
    pub key: BucketKey,
    /// The keys without a declared format that differ from `key`, from the newest. Several borrowers
    /// can share one, so the first bucket found is copied to `key`, and stays.
    pub inherited_keys: Vec<BucketKey>,
    /// The keys of other spellings, under which a store of version 1 may have counted queries.
    pub spelled_keys: Vec<BucketKey>,
    /// The keys under which release b509b2b may have counted queries, with leading zeros or another ID format.
    pub former_keys: Vec<BucketKey>,
    /// The keys of the ambiguous IDs, whose positions the lookup also reads. Their queries count too.
    pub ambiguous_keys: Vec<BucketKey>,
    /// Derived from the search key without what an ID format can add to it or remove from it.
    pub reduced_key: BucketKey,
    /// Identifies the ID format under which `key` was derived.
    pub format_hash: Option<u32>,
    pub request: JobRequest,
}

struct State {
    directory: PathBuf,
    history: QueryHistory,
    config: QueryBudgetConfig,
    /// After a failed write, as on a full disk, a store refuses all others until it is reopened.
    store: Option<Store>,
    builder: StoreBuilder,
    /// When to open the store again, after an error.
    reopen_at: Option<Instant>,
    /// Why `store` was last closed, or could not be opened.
    last_error: String,
    /// Identifies `store`, since syncing its successor would not save its writes.
    open_count: u64,
}

impl State {
    /// Does nothing before `reopen_at`.
    fn reopen_store(&mut self, now: Uptime) -> Result<(), BudgetError> {
        if self.reopen_at.is_none_or(|time| Instant::now() < time) {
            return Ok(());
        }
        let (directory, history, config) = (&self.directory, &self.history, self.config);
        let result = (self.builder.ensure_store(directory, config, history))
            .and_then(|()| Store::open_existing(directory, &history.watermark_path, config, now));
        self.reopen_at = result.is_err().then(|| Instant::now() + REOPEN_DELAY);
        let result = result.map_err(|error| match error {
            BudgetError::Rebuilding => error,
            _ => BudgetError::Open(directory.clone(), error.into()),
        });
        self.store = Some(result.inspect_err(|error| self.last_error = error.to_string())?);
        self.open_count += 1;
        Ok(())
    }

    /// Closes the store if `operation` fails.
    fn access_store<T>(
        &mut self,
        operation: impl FnOnce(&mut Store) -> Result<T, BudgetError>,
    ) -> Result<T, BudgetError> {
        let result = operation(self.store.as_mut().ok_or(BudgetError::Closed)?);
        if let Err(error @ (BudgetError::Database(_) | BudgetError::Io(_))) = &result {
            self.last_error = error.to_string();
            self.store = None;
            self.reopen_at = Some(Instant::now() + REOPEN_DELAY);
        }
        result
    }
}

pub struct QueryBudget {
    thread: StoreThread<State>,
    group_commit: GroupCommit,
}

impl QueryBudget {
    /// A store that cannot be opened refuses every charge, and is tried again later.
    pub async fn open_or_rebuild(
        directory: &Path,
        history: QueryHistory,
        config: QueryBudgetConfig,
        now: Uptime,
    ) -> Self {
        let state = State {
            directory: directory.to_owned(),
            history,
            config,
            store: None,
            builder: StoreBuilder::default(),
            reopen_at: Some(Instant::now()),
            last_error: BudgetError::Closed.to_string(),
            open_count: 0,
        };
        let budget = Self {
            thread: StoreThread::start(state),
            group_commit: GroupCommit::default(),
        };
        if let Err(error) = budget.access_state(now, |_| Ok(())).await {
            tracing::error!(%error, "cannot contribute without the query budget");
        }
        budget
    }

    /// Runs `operation` on the store's thread, after reopening the store if that is due.
    async fn access_state<T: Send + 'static>(
        &self,
        now: Uptime,
        operation: impl FnOnce(&mut State) -> Result<T, BudgetError> + Send + 'static,
    ) -> Result<T, BudgetError> {
        let operation = move |state: &mut State| {
            state.reopen_store(now)?;
            operation(state)
        };
        self.thread.run_operation(operation).await
    }

    async fn access_store<T: Send + 'static>(
        &self,
        now: Uptime,
        operation: impl FnOnce(&mut Store) -> Result<T, BudgetError> + Send + 'static,
    ) -> Result<T, BudgetError> {
        (self.access_state(now, |state| state.access_store(operation))).await
    }

    /// Waits for the store as a request does, and returns why it is not open.
    pub async fn describe_fault(&self, now: Uptime) -> Option<String> {
        let get_fault =
            |state: &mut State| Ok(state.store.is_none().then(|| state.last_error.clone()));
        (self.access_state(now, get_fault).await).unwrap_or_else(|error| Some(error.to_string()))
    }

    /// Returns what [`Self::stage_charge`] would deny, and counts nothing.
    pub async fn check_query(
        &self,
        query: &Query,
        now: Uptime,
    ) -> Result<Result<Charge, Denial>, BudgetError> {
        let query = query.clone();
        (self.access_store(now, move |store| store.charge_query(&query, false, now))).await
    }

    /// Returns whether the answer to `query` may have only the short padding, and counts that.
    pub async fn count_lookup(&self, query: &Query, now: Uptime) -> Result<bool, BudgetError> {
        let query = query.clone();
        (self.access_store(now, move |store| store.count_lookup(&query, now))).await
    }

    /// Counts the job of `query`. Returns `None` if the reservation covers the charge.
    pub async fn stage_charge(
        &self,
        query: &Query,
        now: Uptime,
    ) -> Result<Result<Option<UnsyncedCharge>, Denial>, BudgetError> {
        let query = query.clone();
        let stage_charge = move |state: &mut State| {
            let result = state.access_store(|store| store.charge_query(&query, true, now))?;
            let open_count = state.open_count;
            Ok(result.map(|charge| {
                (charge == Charge::AboveReservation).then_some(UnsyncedCharge { open_count })
            }))
        };
        self.access_state(now, stage_charge).await
    }

    /// Returns once `oldest_charge` and all that followed it would outlast a power loss.
    pub async fn sync_charges(
        &self,
        oldest_charge: UnsyncedCharge,
        now: Uptime,
    ) -> Result<(), BudgetError> {
        let state = self.thread.state.lock().await;
        if state.store.is_none() || state.open_count != oldest_charge.open_count {
            return Err(BudgetError::Closed);
        }
        let (shared_state, open_count) = (self.thread.state.clone(), state.open_count);
        // Requested under the lock, so a shared sync has this `open_count` or a lower one.
        let pending_sync = self.group_commit.request_sync(move || {
            let mut state = shared_state.blocking_lock();
            match state.open_count == open_count {
                true => state.access_store(|store| store.sync_to_disk(now)),
                false => Err(BudgetError::Closed),
            }
        });
        drop(state);
        Ok(pending_sync.await?)
    }

    /// Applies the ledger's `answers`, which say whether each charge is unused, to the bucket of `key`.
    /// Returns the number of refunded units.
    pub async fn settle_charges(
        &self,
        key: &BucketKey,
        answers: &[(RefundableCharge, bool)],
        now: Uptime,
    ) -> Result<usize, BudgetError> {
        let (key, answers) = (*key, answers.to_vec());
        (self.access_store(now, move |store| store.settle_charges(&key, &answers))).await
    }

    pub async fn list_refundable_charges(
        &self,
        key: &BucketKey,
        now: Uptime,
    ) -> Result<Vec<RefundableCharge>, BudgetError> {
        let key = *key;
        (self.access_store(now, move |store| store.list_refundable_charges(&key, now))).await
    }

    /// Returns those of another agent's `spans` that the bucket of `key` covers, even after a power loss.
    pub async fn adopt_charges(
        &self,
        key: &BucketKey,
        spans: &[(ContributionSpan, HistoryBounds)],
        now: Uptime,
    ) -> Result<Vec<ContributionSpan>, BudgetError> {
        let (key, spans) = (*key, spans.to_vec());
        let adopt_charges = move |state: &mut State| {
            let spans = state.access_store(|store| store.adopt_charges(&key, &spans, now))?;
            Ok((spans, state.open_count))
        };
        let (adopted_spans, open_count) = self.access_state(now, adopt_charges).await?;
        if !adopted_spans.is_empty() {
            self.sync_charges(UnsyncedCharge { open_count }, now)
                .await?;
        }
        Ok(adopted_spans)
    }

    /// Applies `config` to every later charge. The counts stay.
    pub async fn change_config(
        &self,
        config: QueryBudgetConfig,
        now: Uptime,
    ) -> Result<(), BudgetError> {
        let close_store = move |state: &mut State| {
            state.config = config;
            let Some(store) = state.store.take() else {
                return Ok(());
            };
            state.reopen_at = Some(Instant::now());
            store.close(now)
        };
        self.thread.run_operation(close_store).await?;
        self.access_state(now, |_| Ok(())).await
    }

    /// Saves the budget time, from which the store continues after a power loss.
    pub async fn save_time(&self, now: Uptime) -> Result<(), BudgetError> {
        let open_count = self.access_state(now, |state| Ok(state.open_count)).await?;
        self.sync_charges(UnsyncedCharge { open_count }, now).await
    }

    /// Syncs every charge, releases the reservation, and refuses all later charges.
    pub async fn close(&self, now: Uptime) -> Result<(), BudgetError> {
        let close_store = move |state: &mut State| {
            state.reopen_at = None;
            state.store.take().ok_or(BudgetError::Closed)?.close(now)
        };
        self.thread.run_operation(close_store).await
    }
}
