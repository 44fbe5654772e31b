//! Connects the pure state to replication, the terminal store and waiting requests.
//!
//! Invariant: entries reach the store in ascending runs, and each run continues to the state's newest entry
//! or begins again. So each key names its newest entry, although retention lets two entries have one key.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bulwark_admission::StageRate;
use bulwark_consensus::{
    AppliedEntry, Network, ReplicaIndex, RestoreSource, SnapshotFuture, StateMachine,
    StateMachineError,
};
use bulwark_types::ids::{BankId, GroupId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::{
    command::{Command, CommandResult},
    format::{FormatError, check_rules},
    peer::{MAX_FETCH_COUNT, fetch_entries},
    state::{Event, JobKey, LeaseCursors, LedgerState, ShareCollector},
    store::{EntryKey, StoreError, TerminalEntry, TerminalStore},
};

/// How many fetched entries are buffered before they are written.
const MAX_FETCHED_UNPERSISTED_COUNT: u64 = 100_000;

/// What a long poll waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    TerminalState(JobKey),
    Callback(BankId),
    BatchLease(GroupId),
}

/// The state, and what must change atomically with it.
#[derive(Default)]
pub(crate) struct Core {
    pub state: LedgerState,
    /// Followers keep them too, so that a new leader starts with proven rates.
    pub group_rates: BTreeMap<GroupId, StageRate>,
    pub lease_cursors: LeaseCursors,
    pub shares: ShareCollector,
    /// Dropping a sender wakes its subscribers.
    topics: BTreeMap<Topic, watch::Sender<()>>,
}

impl Core {
    /// Returns a receiver whose `changed` returns at the next event of `topic`.
    pub fn subscribe_topic(&mut self, topic: Topic) -> watch::Receiver<()> {
        self.topics.entry(topic).or_default().subscribe()
    }
}

/// What the state machine shares with the request handlers.
pub(crate) struct Shared {
    pub core: Mutex<Core>,
    pub store: Arc<dyn TerminalStore>,
    pub entry_applied: Notify,
    /// Changes with each applied entry.
    pub state_changes: watch::Sender<()>,
    /// Whether the state has every entry that the replica applied before its restart.
    pub has_replayed_log: AtomicBool,
}

pub(crate) struct Machine {
    shared: Arc<Shared>,
    network: Arc<dyn Network>,
    /// The end of the fetched entries. The store has them even if their snapshot was not restored.
    fetched_sequence: u64,
    /// A fetch resumes here, since the store has indexed every retained entry below it. It is reset when the
    /// log appends an entry, which can have the keys of a newer, fetched one.
    resume_sequence: u64,
    /// The recovery ID of the last snapshot whose entries were restored or fetched.
    fetched_recovery_id: u64,
    /// The first entry that the last snapshot retains. The store keeps it until the next snapshot is
    /// saved, since this replica can restart from the last one, and a peer can install it.
    snapshot_first_sequence: u64,
}

impl From<StoreError> for StateMachineError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Corrupt(reason) => Self::Corrupt(reason),
            StoreError::Failed(_) => Self::Fatal(error.to_string()),
        }
    }
}

impl From<FormatError> for StateMachineError {
    fn from(error: FormatError) -> Self {
        Self::Fatal(error.to_string())
    }
}

impl Shared {
    pub fn new(store: Arc<dyn TerminalStore>) -> Self {
        Self {
            core: Core::default().into(),
            store,
            entry_applied: Default::default(),
            state_changes: Default::default(),
            has_replayed_log: Default::default(),
        }
    }

    /// Returns the first stored entries of `sequences` that the state has applied, pruned ones included.
    pub async fn read_stored_entries(
        &self,
        sequences: Range<u64>,
    ) -> Result<Vec<Arc<TerminalEntry>>, StoreError> {
        let retained = self.core.lock().state.get_retained_sequences();
        for start in [sequences.start, sequences.start.max(retained.start)] {
            let keys = (start..sequences.end.min(retained.end))
                .take(MAX_FETCH_COUNT)
                .map(EntryKey::Sequence);
            let entries = self.store.clone().read_entries(keys.collect()).await?;
            if entries.iter().any(Option::is_some) {
                return Ok(entries.into_iter().flatten().collect());
            }
        }
        Ok(Vec::new())
    }

    /// Makes each key name its newest entry of `sequences` again. A discarded entry has taken the rows of
    /// an earlier one with it, if it was a moved copy or had reused an idempotency key.
    async fn restore_index_rows(&self, sequences: Range<u64>) -> Result<(), StoreError> {
        for start in sequences.clone().step_by(MAX_FETCH_COUNT) {
            let entries = self.read_stored_entries(start..sequences.end).await?;
            let keys = Vec::from_iter(entries.iter().flat_map(|entry| entry.list_keys()));
            let indexed_entries = self.store.clone().read_entries(keys.clone()).await?;
            let mut rows: BTreeMap<_, _> = (keys.into_iter().zip(indexed_entries))
                .filter_map(|(key, entry)| Some((key, entry?.sequence)))
                .collect();
            let mut has_appended = false;
            for entry in entries {
                if (entry.list_keys()).any(|key| rows.get(&key) < Some(&entry.sequence)) {
                    rows.extend(entry.list_keys().map(|key| (key, entry.sequence)));
                    self.store.append_entry(entry);
                    has_appended = true;
                }
            }
            if has_appended {
                self.persist_entries(0).await?;
            }
        }
        Ok(())
    }

    async fn persist_entries(&self, first_sequence: u64) -> Result<(), StoreError> {
        let result = self.store.clone().persist_entries(first_sequence).await;
        self.record_corruption(result)
    }

    fn record_corruption(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        if let Err(StoreError::Corrupt(_)) = result {
            self.store.mark_corrupt();
        }
        result
    }
}

impl Machine {
    pub fn new(shared: Arc<Shared>, network: Arc<dyn Network>) -> Self {
        Self {
            shared,
            network,
            fetched_sequence: 0,
            resume_sequence: 0,
            fetched_recovery_id: 0,
            snapshot_first_sequence: 0,
        }
    }

    /// The store can be ahead of the state, after a restart or a failed fetch. A recovery may have
    /// lost those entries, and gives their numbers to others.
    async fn discard_unapplied_entries(&mut self) -> Result<(), StoreError> {
        let retained = self.shared.core.lock().state.get_retained_sequences();
        self.resume_sequence = 0;
        let (store, fetched_sequence) = (&self.shared.store, mem::take(&mut self.fetched_sequence));
        let discard = async {
            store.clone().discard_entries(retained.end).await?;
            // Discarding does not lower the persisted end, so this repeats after a crash.
            if fetched_sequence.max(store.get_persisted_end()?) > retained.end {
                self.shared.restore_index_rows(retained).await?;
            }
            Ok(())
        };
        self.shared.record_corruption(discard.await)
    }

    async fn fetch_missing_entries(
        &mut self,
        retained: Range<u64>,
        replica_index: ReplicaIndex,
    ) -> Result<(), StateMachineError> {
        let applied_sequence = self.shared.core.lock().state.get_retained_sequences().end;
        let mut next_sequence = (retained.start)
            .max(applied_sequence)
            .max(self.resume_sequence);
        let mut persisted_sequence = next_sequence;
        while next_sequence < retained.end {
            let entries = fetch_entries(&*self.network, replica_index, next_sequence..retained.end)
                .await
                .map_err(StateMachineError::PeerUnavailable)?;
            for entry in entries {
                next_sequence = entry.sequence + 1;
                self.shared.store.append_entry(entry);
            }
            self.resume_sequence = next_sequence;
            self.fetched_sequence = self.fetched_sequence.max(next_sequence);
            if next_sequence - persisted_sequence >= MAX_FETCHED_UNPERSISTED_COUNT {
                self.shared.persist_entries(0).await?;
                persisted_sequence = next_sequence;
                tracing::info!(
                    next_sequence,
                    end_sequence = retained.end,
                    "fetching terminal jobs"
                );
            }
        }
        Ok(self.shared.persist_entries(0).await?)
    }
}

impl StateMachine for Machine {
    type Response = CommandResult;

    async fn apply(
        &mut self,
        entry: AppliedEntry,
    ) -> Result<Vec<CommandResult>, StateMachineError> {
        let mut events = Vec::new();
        let mut senders = Vec::new();
        let commands = Command::decode_entry(&entry)?;
        if entry.recovery.is_some() || matches!(commands[..], [Command::StartEpoch { .. }]) {
            self.discard_unapplied_entries().await?;
        }
        let mut guard = self.shared.core.lock();
        let core = &mut *guard;
        let results = (core.state).apply_decoded_entry(&entry, commands, &mut events);
        for event in events {
            let mut take_topic = |topic| senders.extend(core.topics.remove(&topic));
            match event {
                Event::Terminal(entry) => {
                    let key = JobKey::from(&entry.record.header);
                    tracing::debug!(target: "timeline", job = %entry.record.header.job_id, "decided");
                    take_topic(Topic::TerminalState(key));
                    take_topic(Topic::Callback(key.bank));
                    self.shared.store.append_entry(entry);
                    self.resume_sequence = 0;
                }
                Event::BatchLeased(group) | Event::CoordinatorChanged(group) => {
                    take_topic(Topic::BatchLease(group))
                }
                Event::RowFinished {
                    group,
                    block_count,
                    duration_ms,
                } => {
                    let rate = core.group_rates.entry(group).or_default();
                    rate.record_result(block_count, duration_ms, core.state.get_time());
                }
                Event::LeaseExpired(group) => {
                    if self.shared.has_replayed_log.load(Ordering::Relaxed) {
                        metrics::counter!("bulwark_ledger_expired_leases_total").increment(1);
                    }
                    tracing::debug!(%group, "a lease expired");
                }
            }
        }
        drop(guard);
        self.shared.entry_applied.notify_one();
        self.shared.state_changes.send_replace(());
        Ok(results)
    }

    fn build_snapshot(&mut self) -> SnapshotFuture {
        let state = self.shared.core.lock().state.clone();
        let shared = self.shared.clone();
        let first_sequence = mem::replace(
            &mut self.snapshot_first_sequence,
            state.get_retained_sequences().start,
        );
        Box::pin(async move {
            shared.persist_entries(first_sequence).await?;
            Ok(state.encode())
        })
    }

    async fn restore(&mut self, source: RestoreSource) -> Result<(), StateMachineError> {
        let state = match source {
            RestoreSource::Empty => {
                self.shared.store.clone().clear_entries().await?;
                LedgerState::default()
            }
            RestoreSource::Local { snapshot } => {
                let state = LedgerState::decode(&snapshot)?;
                self.shared
                    .store
                    .check_end(state.get_retained_sequences())?;
                state
            }
            RestoreSource::Peer {
                snapshot,
                replica_index,
            } => {
                let state = LedgerState::decode(&snapshot)?;
                if state.get_recovery_id() != self.fetched_recovery_id {
                    self.discard_unapplied_entries().await?;
                    self.fetched_recovery_id = state.get_recovery_id();
                }
                (self.fetch_missing_entries(state.get_retained_sequences(), replica_index)).await?;
                state
            }
        };
        check_rules(&state.get_parameters())?;
        self.fetched_recovery_id = state.get_recovery_id();
        self.snapshot_first_sequence = state.get_retained_sequences().start;
        let mut core = self.shared.core.lock();
        core.state = state;
        core.topics.clear();
        Ok(())
    }
}
