//! Connects the application's state machine to openraft.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, Membership, RaftSnapshotBuilder};
use tokio::sync::Mutex;

use crate::queue::CommandQueue;
use crate::released_recovery::find_recovery;
use crate::shared::Shared;
use crate::types::{
    AppliedState, Batch, Entry, Lineage, LogId, Snapshot, Types, convert_to_term, measure_entry,
};
use crate::{
    AppliedEntry, Certification, Config, ReplicaIndex, RestoreSource, SnapshotFuture, StateMachine,
    StateMachineError,
};

/// Entries of this size in all are applied beside replication. That pays for two thread switches,
/// and a replica that replays its log still sends and answers heartbeats.
const MIN_LONG_TASK_BYTES: u64 = 128 << 10;

pub(crate) type Raft = openraft::Raft<Types, Applier>;
type Result<T> = std::result::Result<T, StateMachineError>;

/// A [`StateMachine`] and its command queue without their type parameters.
trait Application: Send {
    fn apply_entry(&mut self, entry: AppliedEntry) -> BoxFuture<'_, Result<()>>;
    fn build_snapshot(&mut self) -> SnapshotFuture;
    fn restore_snapshot(&mut self, source: RestoreSource) -> BoxFuture<'_, Result<()>>;
}

impl<S: StateMachine> Application for (S, Arc<CommandQueue<S::Response>>) {
    fn apply_entry(&mut self, entry: AppliedEntry) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let (seed, command_count) = (entry.seed, entry.commands.len());
            let responses = self.0.apply(entry).await?;
            if responses.len() != command_count {
                return Err(StateMachineError::Fatal(format!(
                    "apply returned {} responses for {command_count} commands",
                    responses.len()
                )));
            }
            self.1.complete_batch(&seed, responses.into_iter().map(Ok));
            Ok(())
        })
    }

    fn build_snapshot(&mut self) -> SnapshotFuture {
        self.0.build_snapshot()
    }

    fn restore_snapshot(&mut self, source: RestoreSource) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.0.restore(source))
    }
}

/// The application's state. It can be ahead of Raft, because a snapshot from the leader is restored
/// before Raft sees it: openraft treats a failed installation as fatal, and blocks during a slow one.
pub(crate) struct Machine {
    application: Box<dyn Application>,
    applied: AppliedState,
    shared: Arc<Shared>,
}

impl Machine {
    pub fn new<S: StateMachine>(
        state_machine: S,
        queue: Arc<CommandQueue<S::Response>>,
        shared: Arc<Shared>,
    ) -> Self {
        let snapshot = shared.snapshots.current.lock().clone();
        let application = Box::new((state_machine, queue));
        let mut machine = Self {
            application,
            applied: AppliedState::default(),
            shared,
        };
        if let Some(snapshot) = snapshot {
            machine.set_restored(&snapshot);
        }
        machine
    }

    /// A snapshot holds committed state only, so restoring it is safe whoever leads by now.
    pub async fn restore_from_peer(
        &mut self,
        snapshot: &Snapshot,
        replica_index: ReplicaIndex,
    ) -> Result<()> {
        if snapshot.applied.last_log_id > self.applied.last_log_id {
            let source = RestoreSource::Peer {
                snapshot: snapshot.application_state.clone(),
                replica_index,
            };
            self.application.restore_snapshot(source).await?;
            self.set_restored(snapshot);
        }
        Ok(())
    }

    fn set_restored(&mut self, snapshot: &Snapshot) {
        self.shared.log.lock().lineage = snapshot.lineage.clone();
        self.set_applied(snapshot.applied);
    }

    fn set_applied(&mut self, applied: AppliedState) {
        self.applied = applied;
        let mut log = self.shared.log.lock();
        log.applied = applied;
        if let Some(log_id) = applied.last_log_id {
            log.lineage.record_entry(log_id);
        }
        drop(log);
        let index = applied.last_log_id.map_or(0, |log_id| log_id.index);
        self.shared.applied_index.store(index, Ordering::SeqCst);
        self.shared
            .ledger_clock
            .lock()
            .observe_time(applied.time_ms);
    }

    async fn apply_entry(&mut self, entry: Entry) -> Result<()> {
        let last_log_id = Some(entry.log_id);
        if last_log_id <= self.applied.last_log_id {
            return Ok(());
        }
        self.shared
            .bytes_since_snapshot
            .fetch_add(measure_entry(&entry), Ordering::Relaxed);
        let ballot = Some(entry.log_id.leader_id);
        if let EntryPayload::Normal(batch) = entry.payload {
            let (applied, entry) = {
                let (config, lineage) = (&self.shared.config, &self.shared.log.lock().lineage);
                convert_batch(config, lineage, self.applied, entry.log_id, batch)?
            };
            // Set first, so that a tick requested inside `apply` certifies this entry.
            self.set_applied(applied);
            return self.application.apply_entry(entry).await;
        }
        self.set_applied(AppliedState {
            last_log_id,
            ..self.applied
        });
        self.shared
            .update_leadership(|leadership| leadership.applied_ballot = ballot);
        Ok(())
    }
}

/// Returns the state after the `batch` that follows `previous`, and what the state machine gets.
pub(crate) fn convert_batch(
    config: &Config,
    lineage: &Lineage,
    previous: AppliedState,
    log_id: LogId,
    batch: Batch,
) -> Result<(AppliedState, AppliedEntry)> {
    let (time_ms, ballot) = (batch.time_ms.max(previous.time_ms), log_id.leader_id);
    let applied = AppliedState {
        last_log_id: Some(log_id),
        time_ms,
        batch_ballot: Some(ballot),
        exclusion: batch.get_exclusion(),
    };
    let entry = AppliedEntry {
        index: log_id.index,
        term: convert_to_term(ballot, config.replica_count),
        is_first_of_term: previous.batch_ballot != Some(ballot),
        recovery: find_recovery(
            config.identity.shard,
            lineage,
            previous.batch_ballot,
            ballot,
        ),
        time_ms,
        seed: batch.seed,
        certification: Certification {
            commit_index: batch.commit_index,
            time_ms,
        },
        commands: batch.decode_commands().ok_or_else(|| {
            StateMachineError::Fatal(format!("entry {log_id} has malformed commands"))
        })?,
    };
    Ok((applied, entry))
}

/// The membership is constant, so no entry records it.
fn build_membership(config: &Config) -> StoredMembershipOf<Types> {
    let voters = (0..config.replica_count).collect();
    StoredMembershipOf::<Types>::new(None, Membership::new_with_defaults(vec![voters], []))
}

pub(crate) fn wrap_snapshot(snapshot: Snapshot, config: &Config) -> SnapshotOf<Types, Snapshot> {
    let last_log_id = snapshot.applied.last_log_id;
    let meta = SnapshotMetaOf::<Types> {
        last_log_id,
        last_membership: build_membership(config),
    };
    openraft::Snapshot { meta, snapshot }
}

pub(crate) struct Applier {
    pub machine: Arc<Mutex<Machine>>,
    pub shared: Arc<Shared>,
    /// The last entry that Raft has applied or installed.
    pub last_log_id: Option<LogId>,
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.last_log_id, build_membership(&self.shared.config)))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let byte_count: u64 = entries.iter().map(|(entry, _)| measure_entry(entry)).sum();
        self.last_log_id = (entries.last().map(|(entry, _)| entry.log_id)).or(self.last_log_id);
        let mut machine = self.machine.clone().lock_owned().await;
        let apply_entries = async move {
            for (entry, responder) in entries {
                machine.apply_entry(entry).await.map_err(io::Error::other)?;
                if let Some(responder) = responder {
                    responder.send(());
                }
            }
            Ok(())
        };
        if byte_count < MIN_LONG_TASK_BYTES {
            apply_entries.await
        } else {
            self.shared.tasks.run_long_task(apply_entries).await
        }
    }

    async fn try_create_snapshot_builder(&mut self, _force: bool) -> Option<SnapshotBuilder> {
        let mut machine = self.machine.lock().await;
        let is_in_step = machine.applied.last_log_id == self.last_log_id;
        is_in_step.then(|| self.capture_state(&mut machine))
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.capture_state(&mut *self.machine.lock().await)
    }

    /// The state machine has already restored `snapshot`.
    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        snapshot: Snapshot,
    ) -> io::Result<()> {
        self.last_log_id = meta.last_log_id;
        self.shared.snapshots.save_snapshot(&snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        let snapshot = self.shared.snapshots.current.lock().clone();
        Ok(snapshot.map(|snapshot| wrap_snapshot(snapshot, &self.shared.config)))
    }
}

impl Applier {
    fn capture_state(&self, machine: &mut Machine) -> SnapshotBuilder {
        self.shared.bytes_since_snapshot.store(0, Ordering::Relaxed);
        let (applied, application_state) = (machine.applied, machine.application.build_snapshot());
        let lineage = self.shared.log.lock().lineage.clone();
        let shared = self.shared.clone();
        let build = async move {
            let application_state = application_state.await.map_err(io::Error::other)?;
            let snapshot = Snapshot {
                applied,
                lineage,
                application_state,
            };
            shared.snapshots.save_snapshot(&snapshot).await?;
            Ok(wrap_snapshot(snapshot, &shared.config))
        };
        // Encoding the state takes long enough to delay heartbeats.
        let tasks = self.shared.tasks.clone();
        let build = async move { tasks.run_long_task(build).await };
        SnapshotBuilder(parking_lot::Mutex::new(Box::pin(build)))
    }
}

type BuildResult = io::Result<SnapshotOf<Types, Snapshot>>;

/// The mutex only makes the builder `Sync`.
pub(crate) struct SnapshotBuilder(parking_lot::Mutex<BoxFuture<'static, BuildResult>>);

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> BuildResult {
        self.0.get_mut().await
    }
}
