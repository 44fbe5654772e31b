//! The public handle of a replica, and its start-up.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use crate::applier::{Applier, Machine, Raft};
use crate::archive_page::{ArchivePage, ArchiveRefusal, ArchiveRequest, read_page};
use crate::clock_monitor::monitor_clocks;
use crate::compaction::run_compaction;
use crate::election::{build_raft_config, run_elections};
use crate::epochs::Epochs;
use crate::exclusion::Exclusion;
use crate::handover::hand_over_leadership;
use crate::incarnations::Incarnations;
use crate::latency::Latencies;
use crate::leader_monitor::monitor_leadership;
use crate::leadership::Leadership;
use crate::ledger_clock::{ClockReading, GAP_POLL_INTERVAL, LedgerClock};
use crate::peer::{Server, build_report, spawn_probe};
use crate::proposer::run_proposer;
use crate::queue::{CommandQueue, Urgency};
use crate::reader::{MAX_READ_WAITERS, ReadWaiter, serve_reads};
use crate::recovery::Recovery;
use crate::runtime::TaskGroup;
use crate::shared::{RecoveryState, Shared};
use crate::storage::{
    LoadError, Loaded, Log, LogWriter, SnapshotStore, load_storage, set_aside_storage,
    store_incarnations,
};
use crate::{
    Config, Disk, Environment, Identity, Lag, Network, NotLeader, Position, ProposeError,
    ReplicaIndex, RestoreSource, Role, StartError, StateMachine, StateMachineError, Statistics,
    Status, StoredIdentity,
};

pub(crate) const MAX_OBSOLETE_FILES: usize = 16;

/// A running replica whose state machine answers each command with an `R`. It stops when the
/// last clone is dropped.
pub struct Replica<R>(Arc<Parts<R>>);

struct Parts<R> {
    shared: Arc<Shared>,
    queue: Arc<CommandQueue<R>>,
    read_waiters: mpsc::Sender<ReadWaiter>,
    server: Arc<Server>,
}

impl<R> Drop for Parts<R> {
    fn drop(&mut self) {
        self.shared.stop_replica(None);
    }
}

impl<R> Clone for Replica<R> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<R: Send + 'static> Replica<R> {
    /// Restores `state_machine` from the disk and starts recovery. It does not wait for peers.
    pub async fn start<S: StateMachine<Response = R>>(
        config: Config,
        environment: Environment,
        network: Arc<dyn Network>,
        mut state_machine: S,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let raft_config = build_raft_config(&config)?;
        let disk = environment.disk.clone();
        let loaded = restore_from_disk(&*disk, config.identity, &mut state_machine).await?;
        let shared = start_storage(config, environment, network, loaded);
        shared.tasks.spawn_task(monitor_clocks(shared.clone()));

        let queue = Arc::new(CommandQueue::new(shared.clone()));
        let machine = Machine::new(state_machine, queue.clone(), shared.clone());
        let machine = Arc::new(tokio::sync::Mutex::new(machine));
        let server = Arc::new(Server::new(shared.clone(), Arc::downgrade(&machine)));
        let applier = Applier {
            machine,
            shared: shared.clone(),
            last_log_id: shared.snapshots.get_log_id(),
        };
        let recovery = Recovery {
            shared: shared.clone(),
            disk,
            raft_config,
        };
        let (read_waiters, reads) = mpsc::channel(MAX_READ_WAITERS);
        let parts = Parts {
            shared: shared.clone(),
            queue: queue.clone(),
            read_waiters,
            server: server.clone(),
        };
        let start_tasks = move |raft: &Raft| {
            server.raft.get_or_init(|| raft.clone());
            shared.spawn_essential(run_elections(shared.clone(), raft.clone()));
            shared.spawn_essential(run_compaction(shared.clone(), raft.clone()));
            let tasks = &shared.tasks;
            tasks.spawn_task(run_proposer(shared.clone(), queue.clone(), raft.clone()));
            tasks.spawn_task(serve_reads(
                shared.clone(),
                queue.clone(),
                reads,
                raft.clone(),
            ));
            tasks.spawn_task(monitor_leadership(shared.clone(), queue, raft.clone()));
        };
        (parts.shared).spawn_essential(recovery.run(applier, start_tasks));
        Ok(Self(Arc::new(parts)))
    }

    /// Queues `command` at once, in call order. The future returns its response, after a majority
    /// has it on disk and this replica has applied it. Dropping the future cancels nothing.
    pub fn propose(
        &self,
        command: Bytes,
    ) -> impl Future<Output = Result<R, ProposeError>> + Send + use<R> {
        self.propose_with_urgency(command, Urgency::Immediate)
    }

    /// Like [`Replica::propose`]. An `urgency` delays entries, and never reorders commands.
    pub fn propose_with_urgency(
        &self,
        command: Bytes,
        urgency: Urgency,
    ) -> impl Future<Output = Result<R, ProposeError>> + Send + use<R> {
        let receiver = self.0.queue.enqueue_command(command, urgency);
        async move { receiver?.await.unwrap_or(Err(ProposeError::OutcomeUnknown)) }
    }

    /// Makes the leader append an entry soon, empty if no command is queued. The entry certifies
    /// all entries applied before this call, and the one being applied. Calls coalesce; a follower
    /// ignores them.
    pub fn request_tick(&self) {
        self.0.queue.request_tick();
    }

    /// Waits until the state machine reflects every write acknowledged before this call.
    pub async fn wait_for_linearizable_read(&self) -> Result<(), NotLeader> {
        self.0.shared.get_serving_ballot()?;
        let (waiter, receiver) = oneshot::channel();
        self.0.read_waiters.send(waiter).await.ok();
        (receiver.await).unwrap_or(Err(NotLeader { leader_hint: None }))
    }

    /// Answers the `request` of an [`crate::Archive`], if this replica leads.
    pub async fn read_archive_page(
        &self,
        request: &ArchiveRequest,
    ) -> Result<Result<ArchivePage, ArchiveRefusal>, NotLeader> {
        self.wait_for_linearizable_read().await?;
        Ok(read_page(&self.0.shared, request).await)
    }

    /// Returns current ledger time in milliseconds since the Unix epoch. It is `None` unless the
    /// clocks of a majority of running replicas agree.
    pub fn get_ledger_time(&self) -> Option<u64> {
        self.0.shared.read_ledger_time()
    }

    /// Like [`Self::get_ledger_time`], with the interval before it that is known to have elapsed.
    pub fn read_ledger_clock(&self) -> Option<crate::LedgerTime> {
        self.0.shared.read_ledger_clock()
    }

    /// After a pause or a clock step, waits until the peers have answered, or for a request's timeout.
    pub async fn wait_for_ledger_time(&self) {
        let (shared, started_at) = (&self.0.shared, Instant::now());
        while shared.has_lost_ledger_time() && started_at.elapsed() < shared.get_request_timeout() {
            sleep(GAP_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the storage was initialized or restored, or has completed a recovery.
    pub fn is_intact(&self) -> bool {
        self.0.shared.recovery.lock().is_intact
    }

    /// Returns a receiver of this replica's role, leader and term.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.0.shared.status.subscribe()
    }

    /// Returns a committed entry, which the state machine has not passed.
    pub fn get_applied_position(&self) -> Position {
        let shared = &self.0.shared;
        let log_id = shared.log.lock().applied.last_log_id;
        (log_id.map(|id| Position::new(id, shared.config.replica_count))).unwrap_or_default()
    }

    /// Returns the position of the applied entry with `index`. It is known for every entry of a serving leader.
    pub fn find_position(&self, index: u64) -> Option<Position> {
        let shared = &self.0.shared;
        let log_id = shared.log.lock().lineage.find_log_id(index)?;
        Some(Position::new(log_id, shared.config.replica_count))
    }

    /// Returns whether the entries up to [`Self::get_applied_position`] include `position`.
    pub fn has_applied(&self, position: Position) -> bool {
        let shared = &self.0.shared;
        let (log_id, log) = (
            position.to_log_id(shared.config.replica_count),
            shared.log.lock(),
        );
        (log.applied.last_log_id).is_some_and(|applied| applied.index >= log_id.index)
            && !log.lineage.contradicts_entry(log_id)
    }

    /// Returns why this replica cannot complete a majority now, if it cannot. While the answer is in
    /// doubt, each call probes the leader for the next one.
    pub fn check_lag(&self) -> Option<Lag> {
        let (shared, config) = (&self.0.shared, &self.0.shared.config);
        let Status { role, leader, .. } = shared.status.borrow().clone();
        match role {
            Role::Recovering | Role::Stopped => Some(Lag::Recovering),
            _ if shared.is_disk_stalled(config.get_disk_timeout()) => Some(Lag::DiskStalled),
            Role::Leader => (shared.measure_lease_age() > Some(config.get_stall_timeout()))
                .then_some(Lag::NoLeader),
            Role::Follower => {
                let leader = leader.filter(|leader| *leader != config.replica_index);
                let last_log_id = build_report(shared).last_log_id;
                let lag = shared.log_reports.lock().find_lag(leader, last_log_id);
                if let Some(leader) = leader
                    && (lag.is_some() || shared.log_reports.lock().is_report_due(leader))
                {
                    spawn_probe(shared, leader, None, false);
                }
                lag
            }
        }
    }

    /// Returns the longest time that an entry of this leader took to be applied, in the last second.
    pub fn get_commit_duration(&self) -> Duration {
        self.0.queue.get_commit_duration()
    }

    /// Returns the round trip between the replicas and the duration of a log write, without the queues of this leader's load.
    pub fn measure_path_delays(&self) -> [Duration; 2] {
        self.0.shared.latencies.lock().measure_path_delays()
    }

    /// Returns the age of this leader's oldest entry that is not applied, or zero if there is none.
    pub fn get_commit_lag(&self) -> Duration {
        self.0.queue.get_commit_lag()
    }

    /// Makes this replica count as slow for a minute, so that it leads only if no other can.
    pub fn record_demotion(&self) {
        (self.0.shared.latencies.lock()).record_demotion(Duration::ZERO);
    }

    /// Returns this replica's progress.
    pub fn get_statistics(&self) -> Statistics {
        let shared = &self.0.shared;
        let log_bytes = shared.log.lock().byte_count;
        let exclusion = shared.log.lock().applied.exclusion;
        Statistics {
            last_log_index: build_report(shared)
                .last_log_id
                .map_or(0, |log_id| log_id.index),
            applied_index: shared.applied_index.load(Ordering::SeqCst),
            snapshot_index: shared
                .snapshots
                .get_log_id()
                .map_or(0, |log_id| log_id.index),
            log_bytes,
            excluded_index: match exclusion {
                Exclusion::Full(index) => Some(index),
                _ => None,
            },
        }
    }

    /// Handles a request that authenticated replica `from_index` passed to [`Network::call`].
    /// Call it in arrival order, and await the returned futures concurrently.
    pub fn handle_peer_request(
        &self,
        from_index: ReplicaIndex,
        request: Bytes,
    ) -> BoxFuture<'static, Bytes> {
        self.0.server.clone().handle_request(from_index, request)
    }

    /// Stops the replica, and releases its state machine. A leader first answers the commands that
    /// it has accepted, and hands leadership to a follower. The disk stays locked until every clone
    /// and every future of [`Replica::handle_peer_request`] has been dropped.
    pub async fn shutdown(&self) {
        let shared = &self.0.shared;
        self.hand_over_leadership(u8::MAX).await;
        shared.stop_replica(None);
        shared.tasks.wait_for_tasks().await;
    }

    /// If this replica leads, hands leadership to a recovered follower whose bit is set in `successor_mask`.
    pub async fn hand_over_leadership(&self, successor_mask: u8) {
        if let Some(raft) = self.0.server.raft.get() {
            hand_over_leadership(&self.0.shared, &self.0.queue, raft, successor_mask).await;
        }
    }
}

/// Loads `disk` if it has the identity `expected`, or is new. The application gives one to an earlier release's disk.
async fn open_storage(disk: &dyn Disk, expected: Identity) -> Result<Loaded, LoadError> {
    let stored = StoredIdentity::read_from(disk).await?;
    if let Some(StoredIdentity {
        identity: actual,
        has_left,
    }) = stored
    {
        if actual != expected {
            return Err(LoadError::Fatal(StartError::OtherIdentity {
                actual,
                expected,
            }));
        } else if has_left {
            return Err(LoadError::Fatal(StartError::LeftEpoch(actual.epoch)));
        }
    }
    let loaded = load_storage(disk).await?;
    if stored.is_none() {
        if loaded.get_last_log_id().is_some() {
            return Err(LoadError::Corrupt("the log has no identity file".into()));
        }
        StoredIdentity::from(expected).write_to(disk).await?;
    }
    loaded.truncate_torn_frame(disk).await?;
    Ok(loaded)
}

/// Restores `state_machine`. Corrupt storage is set aside, and the replica starts empty.
pub(crate) async fn restore_from_disk(
    disk: &dyn Disk,
    identity: Identity,
    state_machine: &mut impl StateMachine,
) -> Result<Loaded, StartError> {
    let corruption = match open_storage(disk, identity).await {
        Ok(loaded) => {
            let source = loaded
                .snapshot
                .as_ref()
                .map_or(RestoreSource::Empty, |snapshot| RestoreSource::Local {
                    snapshot: snapshot.application_state.clone(),
                });
            match state_machine.restore(source).await {
                Ok(()) => return Ok(loaded),
                Err(StateMachineError::Corrupt(corruption)) => corruption,
                Err(error) => return Err(error.into()),
            }
        }
        Err(LoadError::Corrupt(corruption)) => corruption,
        Err(LoadError::Fatal(error)) => return Err(error),
    };
    tracing::error!(
        corruption,
        "setting the storage aside and recovering from peers"
    );
    set_aside_storage(disk).await?;
    StoredIdentity::from(identity).write_to(disk).await?;
    state_machine.restore(RestoreSource::Empty).await?;
    Ok(Loaded::default())
}

/// Runs until a write fails.
async fn store_incarnation_changes(
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
) -> std::io::Result<()> {
    loop {
        shared.incarnation_change.notified().await;
        let incarnations = shared.incarnations.lock().list_incarnations();
        store_incarnations(&*disk, &incarnations).await?;
        shared.stored_incarnations.send_replace(incarnations);
    }
}

/// Builds the shared state from `loaded`, and starts the tasks that write the log.
fn start_storage(
    config: Config,
    environment: Environment,
    network: Arc<dyn Network>,
    loaded: Loaded,
) -> Arc<Shared> {
    let Environment {
        booted_at,
        disk,
        clock,
        executor,
        random_seed,
    } = environment;
    let mut random = ChaCha12Rng::from_seed(random_seed);
    let (writer, write_queue) = LogWriter::new(
        disk.clone(),
        loaded.segments,
        loaded.ballot,
        random.random(),
    );
    let covered = loaded
        .snapshot
        .as_ref()
        .and_then(|snapshot| snapshot.applied.last_log_id);
    let leadership = Leadership::default();
    let ledger_clock = LedgerClock::new(&config, ClockReading::new(&*clock));
    let boot_id = random.random();
    let incarnations =
        Incarnations::new(&config, clock.get_wall_time(), boot_id, loaded.incarnations);
    let shared = Arc::new(Shared {
        booted_at,
        network,
        clock,
        tasks: TaskGroup::new(executor),
        metrics: Default::default(),
        recovery: Mutex::new(RecoveryState {
            is_intact: loaded.is_intact,
            ..RecoveryState::default()
        }),
        epochs: Mutex::new(Epochs::new(boot_id)),
        incarnations: Mutex::new(incarnations),
        incarnation_change: Default::default(),
        stored_incarnations: Default::default(),
        random: Mutex::new(random),
        members: Default::default(),
        peer_states: Default::default(),
        log_reports: Default::default(),
        contacts: Default::default(),
        latencies: Mutex::new(Latencies::new(&config)),
        competitors: Default::default(),
        probe_request: Default::default(),
        campaign_request: Default::default(),
        log: Mutex::new(Log::new(loaded.ballot, covered, loaded.entries)),
        snapshots: SnapshotStore {
            disk: disk.clone().into(),
            write_queue: write_queue.clone(),
            current: loaded.snapshot.into(),
            open_file: Default::default(),
        },
        write_queue,
        applied_index: Default::default(),
        bytes_since_snapshot: Default::default(),
        retained_index: Default::default(),
        ledger_clock: Mutex::new(ledger_clock),
        status: watch::Sender::new(leadership.build_status(&config)),
        leadership: Mutex::new(leadership),
        config,
    });
    let (obsolete_files, mut names) = mpsc::channel(MAX_OBSOLETE_FILES);
    shared.spawn_essential(writer.run(obsolete_files));
    // This boot supersedes the previous one.
    shared.incarnation_change.notify_one();
    let storing = store_incarnation_changes(shared.clone(), disk.clone());
    let removing = async move {
        while let Some(name) = names.recv().await {
            disk.remove_file(&name).await?;
        }
        Ok(())
    };
    shared.spawn_essential(async { futures::try_join!(storing, removing).map(drop) });
    shared
}
