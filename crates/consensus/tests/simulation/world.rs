//! Five simulated machines, and the faults that a scenario can inflict on them.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{
    Clock, Config, Environment, EpochStart, Replica, ReplicaIndex, Role, StartError, Status,
    StoredIdentity, read_stored_log, start_epoch,
};
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use tokio::time::Instant;

use bulwark_simulation_runtime::{
    Files, ProcessExecutor, Random, Scheduler, SimulatedDisk, is_on_majority, run_in_virtual_time,
    sleep_ms,
};

use crate::checker::{Checker, State};
use crate::machine::{Machine, MachineConditions};
use crate::network::{Action, Conditions, Kind, SimulatedNetwork};

pub const REPLICA_COUNT: u8 = 5;
pub const ALL: [ReplicaIndex; REPLICA_COUNT as usize] = [0, 1, 2, 3, 4];
const START_TIME_MS: u64 = 1_800_000_000_000;
/// How long a scenario waits for anything that must happen.
const LIVENESS_TIMEOUT_MS: u64 = 30_000;

#[derive(Default)]
pub struct Node {
    replica: Option<Replica<u64>>,
    pub is_running: bool,
    pub state: State,
    pub machine: MachineConditions,
    pub clock_offset_ms: i64,
    /// If set, the node has a second revision, in which this replica has another key.
    pub replaced_index: Option<ReplicaIndex>,
    /// If set, the node boots with this instead of [`World::config`].
    pub config: Option<Config>,
}

pub struct World {
    pub scheduler: Arc<Scheduler>,
    pub random: Random,
    pub config: Mutex<Config>,
    pub conditions: Mutex<Conditions>,
    pub checker: Mutex<Checker>,
    pub disks: Vec<SimulatedDisk>,
    /// The disk of the second process of one replica, and that replica's index.
    pub second_disk: Mutex<Option<(ReplicaIndex, SimulatedDisk)>>,
    nodes: Vec<Mutex<Node>>,
    started_at: Instant,
}

struct NodeClock(Arc<World>, ReplicaIndex);

impl Clock for NodeClock {
    fn get_wall_time(&self) -> Duration {
        let offset_ms = self.0.lock_node(self.1).clock_offset_ms;
        Duration::from_millis(self.0.get_time_ms().saturating_add_signed(offset_ms))
    }
}

/// Runs `scenario` on initialized disks, with no replica started.
pub fn simulate<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    seed: u64,
    scenario: impl FnOnce(Arc<World>) -> F,
) -> T {
    run_in_virtual_time(async {
        let world = Arc::new(World::new(seed));
        let output = world
            .scheduler
            .run_until(seed, scenario(world.clone()))
            .await;
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        output
    })
}

impl World {
    fn new(seed: u64) -> Self {
        let random = Random::new(seed);
        let create_disk = |_| SimulatedDisk::new(random.clone());
        Self {
            scheduler: Arc::default(),
            config: Mutex::new(Config::new(0, REPLICA_COUNT)),
            conditions: Mutex::new(Conditions {
                max_delay_ms: 1,
                ..Conditions::default()
            }),
            checker: Mutex::default(),
            disks: ALL.into_iter().map(create_disk).collect(),
            second_disk: Mutex::default(),
            // The last node is for a second process of one replica.
            nodes: (0..=REPLICA_COUNT).map(|_| Mutex::default()).collect(),
            started_at: Instant::now(),
            random,
        }
    }

    /// Returns true time.
    pub fn get_time_ms(&self) -> u64 {
        START_TIME_MS + self.started_at.elapsed().as_millis() as u64
    }

    pub fn lock_node(&self, index: ReplicaIndex) -> MutexGuard<'_, Node> {
        self.nodes[usize::from(index)].lock()
    }

    pub fn get_disk(&self, index: ReplicaIndex) -> &SimulatedDisk {
        &self.disks[usize::from(index)]
    }

    /// Returns whether a majority of the replicas has `needle` on disk. One with two processes counts once.
    pub fn is_on_majority(&self, needle: &[u8]) -> bool {
        is_on_majority(&self.disks, needle)
            || self
                .second_disk
                .lock()
                .clone()
                .is_some_and(|(index, disk)| {
                    let mut disks = self.disks.clone();
                    disks[usize::from(index)] = disk;
                    is_on_majority(&disks, needle)
                })
    }

    pub fn copy_files(&self, index: ReplicaIndex) -> Files {
        self.get_disk(index).state.lock().files.clone()
    }

    pub fn get_replica(&self, index: ReplicaIndex) -> Option<Replica<u64>> {
        self.lock_node(index).replica.clone()
    }

    pub fn get_status(&self, index: ReplicaIndex) -> Option<Status> {
        Some(self.get_replica(index)?.watch_status().borrow().clone())
    }

    pub fn has_role(&self, index: ReplicaIndex, role: Role) -> bool {
        self.get_status(index)
            .is_some_and(|status| status.role == role)
    }

    pub fn is_recovered(&self, index: ReplicaIndex) -> bool {
        self.has_role(index, Role::Follower) || self.has_role(index, Role::Leader)
    }

    pub fn get_term(&self, index: ReplicaIndex) -> u64 {
        self.get_status(index).map_or(0, |status| status.term)
    }

    pub fn find_leader(&self) -> Option<ReplicaIndex> {
        ALL.into_iter()
            .filter(|index| self.has_role(*index, Role::Leader))
            .max_by_key(|index| self.get_term(*index))
    }

    /// Boots replica `index`, unless it is running.
    pub fn start_replica(self: &Arc<Self>, index: ReplicaIndex) {
        if std::mem::replace(&mut self.lock_node(index).is_running, true) {
            return;
        }
        let boot = self.boot_process(index, index, self.get_disk(index).clone());
        let world = self.clone();
        self.scheduler.spawn_task(Some(index), async move {
            let replica = boot.await;
            world.lock_node(index).replica = Some(replica);
        });
    }

    /// Boots replica `index` on `disk`, as the scheduler's process `process_index`.
    pub fn boot_process(
        self: &Arc<Self>,
        process_index: u8,
        index: ReplicaIndex,
        disk: SimulatedDisk,
    ) -> impl Future<Output = Replica<u64>> + use<> {
        let config = Config {
            replica_index: index,
            ..(self.lock_node(index).config.clone()).unwrap_or_else(|| self.config.lock().clone())
        };
        let environment = Environment {
            booted_at: Instant::now(),
            disk: Arc::new(disk),
            clock: Arc::new(NodeClock(self.clone(), index)),
            executor: Arc::new(ProcessExecutor(self.scheduler.clone(), process_index)),
            random_seed: self.random.lock_rng().random(),
        };
        let network = Arc::new(SimulatedNetwork(self.clone(), index));
        let start = Replica::start(
            config,
            environment,
            network,
            Machine(self.clone(), process_index),
        );
        async {
            match start.await {
                // Like a running replica, it stays down until `crash_replica` frees the space.
                Err(StartError::Storage(error)) if error.kind() == ErrorKind::StorageFull => {
                    std::future::pending().await
                }
                result => result.expect("the replica starts"),
            }
        }
    }

    /// Cuts the power of replica `index`.
    pub fn crash_replica(&self, index: ReplicaIndex) {
        let failure = self.get_status(index).and_then(|status| status.failure);
        let was_full = std::mem::take(&mut self.get_disk(index).state.lock().is_full);
        assert!(
            was_full || failure.is_none(),
            "replica {index} failed: {failure:?}"
        );
        self.scheduler.drop_tasks(Some(index));
        self.scheduler.set_paused(index, false);
        self.get_disk(index).cut_power();
        let mut node = self.lock_node(index);
        (node.is_running, node.replica) = (false, None);
    }

    /// Crashes replica `index`, and boots it on `files`.
    pub fn restart_with_files(self: &Arc<Self>, index: ReplicaIndex, files: Files) {
        self.crash_replica(index);
        self.get_disk(index).state.lock().files = files;
        self.start_replica(index);
    }

    pub fn restart_replica(self: &Arc<Self>, index: ReplicaIndex) {
        self.crash_replica(index);
        self.start_replica(index);
    }

    pub fn create_disk(&self, files: Files) -> SimulatedDisk {
        let disk = SimulatedDisk::new(self.random.clone());
        disk.state.lock().files = files;
        disk
    }

    /// Stops replica `index`, and does to its disk what `bulwark ledger consent` does.
    pub async fn leave_epoch(&self, index: ReplicaIndex) {
        self.crash_replica(index);
        let identity = self.config.lock().identity;
        let stored = StoredIdentity {
            identity,
            has_left: true,
        };
        stored
            .write_to(self.get_disk(index))
            .await
            .expect("a writable disk");
    }

    /// Lets `founders` leave the epoch, and declares the next one from `copy`. Returns the restored
    /// files. Until [`Self::join_epoch`], each replica keeps the former configuration.
    pub async fn declare_epoch(&self, founders: [ReplicaIndex; 3], copy: Files) -> Files {
        for index in founders {
            self.leave_epoch(index).await;
        }
        let mut config = self.config.lock().clone();
        for index in ALL {
            self.lock_node(index)
                .config
                .get_or_insert_with(|| config.clone());
        }
        config.identity.epoch += 1;
        let (disk, command) = (
            self.create_disk(copy),
            config.identity.epoch.to_le_bytes().to_vec(),
        );
        let copy_term = start_epoch(
            &disk,
            REPLICA_COUNT,
            config.identity,
            command.into(),
            u64::MAX,
        )
        .await;
        config.epoch_start = Some(EpochStart {
            copy_term: copy_term.expect("a readable copy"),
            founder_mask: founders.iter().map(|index| 1 << index).sum(),
        });
        *self.config.lock() = config;
        disk.state.lock().files.clone()
    }

    /// Boots replica `index` on `files`, in the newest epoch.
    pub fn join_epoch(self: &Arc<Self>, index: ReplicaIndex, files: Files) {
        self.lock_node(index).config = None;
        self.restart_with_files(index, files);
    }

    /// Starts a new epoch on `founders` from the longest of their intact logs, and writes in it.
    /// The other replicas then join with empty disks.
    pub async fn recover_from_survivors(self: &Arc<Self>, founders: [ReplicaIndex; 3]) {
        ALL.into_iter().for_each(|index| self.crash_replica(index));
        let mut longest = None;
        for index in founders {
            let log = read_stored_log(self.get_disk(index), REPLICA_COUNT)
                .await
                .expect("a readable disk");
            longest = longest.max(log.is_intact.then_some((log.last_position, index)));
        }
        let copy = self.copy_files(longest.expect("an intact disk").1);
        let files = self.declare_epoch(founders, copy).await;
        founders
            .into_iter()
            .for_each(|index| self.join_epoch(index, files.clone()));
        self.write_until_acknowledged().await;
        for index in ALL.into_iter().filter(|index| !founders.contains(index)) {
            self.join_epoch(index, Files::new());
        }
    }

    pub fn set_filter(
        &self,
        filter: impl Fn(ReplicaIndex, ReplicaIndex, Kind) -> Action + Send + 'static,
    ) {
        self.conditions.lock().filter = Some(Box::new(filter));
    }

    /// Drops the messages from one replica to another for which `is_cut` holds.
    pub fn cut_links(&self, is_cut: impl Fn(ReplicaIndex, ReplicaIndex) -> bool + Send + 'static) {
        self.set_filter(move |from, to, _| {
            if is_cut(from, to) {
                Action::Drop
            } else {
                Action::Deliver
            }
        });
    }

    pub fn heal_links(&self) {
        self.conditions.lock().filter = None;
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline_ms = self.get_time_ms() + LIVENESS_TIMEOUT_MS;
        while !condition() {
            let list_statuses = || {
                ALL.into_iter()
                    .map(|index| self.get_status(index))
                    .collect::<Vec<_>>()
            };
            assert!(
                self.get_time_ms() < deadline_ms,
                "timeout until {description}: {:?}",
                list_statuses()
            );
            sleep_ms(2).await;
        }
    }

    /// Starts all replicas, and checks that they recover, accept a write and reach the same state,
    /// which includes every acknowledged write. Returns the leader and the followers.
    pub async fn converge_shard(self: &Arc<Self>) -> (ReplicaIndex, [ReplicaIndex; 4]) {
        ALL.into_iter().for_each(|index| self.start_replica(index));
        self.wait_until("all recover", || {
            ALL.into_iter().all(|index| self.is_recovered(index))
        })
        .await;
        self.write_until_acknowledged().await;
        let expected = self.checker.lock().get_last_state();
        self.wait_until("all apply", || {
            ALL.into_iter()
                .all(|index| self.lock_node(index).state.index >= expected.index)
        })
        .await;
        self.wait_until("a leader exists", || self.find_leader().is_some())
            .await;
        let leader = self.find_leader().expect("a leader");
        (
            leader,
            std::array::from_fn(|position| (leader + 1 + position as u8) % REPLICA_COUNT),
        )
    }
}
