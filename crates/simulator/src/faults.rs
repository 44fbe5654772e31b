//! Random faults. Each one ends by itself.

use std::{collections::BTreeSet, sync::Arc};

use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, REPLICA_COUNT, ids::GroupId};
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::{
    world::network::LinkFault,
    world::replicas::DiskImage,
    world::{AGENT_COUNT, FIRST_WORKER_INDEX, World, get_worker_index},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Action {
    Pause,
    Crash,
    /// SIGTERM and a restart.
    Stop,
    Wipe,
    Rollback,
    Isolate,
    /// Affects random links of the target, each in one direction.
    CutLinks,
    /// Cuts what the target's group sends to the ledger, so that finished leases expire.
    DelayReports,
    SkewClock,
    SlowDisk,
}

/// The longest operation of a disk that is not slow.
const DISK_LATENCY_MS: u64 = 2;
/// Faults that leave a quorum intact when they hit one process of a group or shard.
const TOLERATED_ACTIONS: [Action; 6] = [
    Action::Pause,
    Action::Crash,
    Action::Stop,
    Action::Wipe,
    Action::Rollback,
    Action::Isolate,
];
const OTHER_ACTIONS: [Action; 4] = [
    Action::CutLinks,
    Action::DelayReports,
    Action::SkewClock,
    Action::SlowDisk,
];

/// Injects faults within the assumptions of the guarantees: a group keeps three key shares, at most
/// two replicas at a time lose their disks, and a majority of the replicas' clocks are right.
pub struct FaultInjector {
    world: Arc<World>,
    /// The processes that are paused, down, or have not yet recovered a lost disk.
    busy_processes: Mutex<BTreeSet<ProcessIndex>>,
    /// The processes that have not yet recovered a lost disk.
    wiped_processes: Mutex<BTreeSet<ProcessIndex>>,
    skewed_replica: ProcessIndex,
}

impl FaultInjector {
    pub fn new(world: Arc<World>) -> Self {
        let skewed_replica = world.random.draw_in(0..=REPLICA_COUNT as u64 - 1) as u8;
        Self {
            world,
            busy_processes: Mutex::default(),
            wiped_processes: Mutex::default(),
            skewed_replica,
        }
    }

    /// Returns the processes of the shard, and those of each group.
    fn list_quorum_systems(&self) -> Vec<Vec<ProcessIndex>> {
        let processes: Vec<_> = (0..self.world.count_servers()).collect();
        let (replicas, workers) = processes.split_at(REPLICA_COUNT);
        [replicas]
            .into_iter()
            .chain(workers.chunks(GROUP_SIZE))
            .map(<[_]>::to_vec)
            .collect()
    }

    /// Picks one of `processes`, preferring their leader or coordinator.
    fn pick_target(&self, processes: &[ProcessIndex]) -> ProcessIndex {
        let world = &self.world;
        let is_leading = |&process: &u8| match process < FIRST_WORKER_INDEX {
            true => world.find_leader() == Some(process),
            false => world
                .get_worker(process)
                .get_status()
                .is_some_and(|status| status.is_coordinator),
        };
        let leader = processes
            .iter()
            .copied()
            .find(is_leading)
            .filter(|_| world.random.draw_bool(0.6));
        leader.unwrap_or_else(|| world.random.pick_from(processes))
    }

    fn draw_duration_ms(&self) -> u64 {
        let random = &self.world.random;
        random.draw_in(1..=random.pick_from(&[100, 400, 1500, 3000]))
    }

    /// For about `duration_ms`, keeps at most one process of each group and of the shard faulty.
    pub async fn inject_tolerated_faults(&self, duration_ms: u64) {
        let (world, end) = (&self.world, self.world.get_true_time().add_ms(duration_ms));
        let inject_in_turn = async |processes: Vec<ProcessIndex>| {
            while world.get_true_time() < end {
                sleep_ms(world.random.draw_in(0..=1000)).await;
                let target = self.pick_target(&processes);
                self.inject_fault(
                    world.random.pick_from(&TOLERATED_ACTIONS),
                    target,
                    self.draw_duration_ms(),
                )
                .await;
                world
                    .wait_until(&format!("process {target} recovers"), || {
                        self.is_recovered(target)
                    })
                    .await;
                sleep_ms(500).await;
            }
        };
        join_all(self.list_quorum_systems().into_iter().map(inject_in_turn)).await;
    }

    /// Starts overlapping faults for `duration_ms`, and waits for their ends. Each run enables a
    /// random subset of the actions, so that none is always masked by another.
    pub async fn inject_arbitrary_faults(&self, duration_ms: u64) {
        let random = &self.world.random;
        let mut actions = [&TOLERATED_ACTIONS[..], &OTHER_ACTIONS].concat();
        let kept_action = random.pick_from(&actions);
        actions.retain(|&action| action == kept_action || random.draw_bool(0.5));
        let systems = self.list_quorum_systems();
        let inject_later = async |_| {
            sleep_ms(random.draw_in(0..=duration_ms)).await;
            let processes = &systems[random.draw_in(0..=systems.len() as u64 - 1) as usize];
            let (action, duration_ms) = (random.pick_from(&actions), self.draw_duration_ms());
            let targets = match random.draw_in(0..=11) {
                0 => processes.clone(),
                1 | 2 => (0..3).map(|_| self.pick_target(processes)).collect(),
                _ => vec![self.pick_target(processes)],
            };
            join_all(
                targets
                    .into_iter()
                    .map(|target| self.inject_fault(action, target, duration_ms)),
            )
            .await;
        };
        let faults = join_all((0..random.draw_in(3..=30)).map(inject_later));
        join(faults, self.inject_agent_faults(duration_ms)).await;
    }

    /// In half of the runs, starts faults of the submitters' and the usual contributors' agents.
    async fn inject_agent_faults(&self, duration_ms: u64) {
        let (world, random) = (&self.world, &self.world.random);
        if random.draw_bool(0.5) {
            return;
        }
        let is_involved = |&process: &ProcessIndex| {
            let bank = world.get_agent(process).id.bank;
            u64::from(bank.0) < *world.contributor_counts.end()
                || (0..AGENT_COUNT).any(|index| world.get_submitter(index) == bank)
        };
        let targets =
            Vec::from_iter((world.count_servers()..world.count_processes()).filter(is_involved));
        let inject_later = async |_| {
            sleep_ms(random.draw_in(0..=duration_ms)).await;
            let action = random.pick_from(&[
                Action::Pause,
                Action::Crash,
                Action::Isolate,
                Action::CutLinks,
            ]);
            self.inject_fault(action, random.pick_from(&targets), self.draw_duration_ms())
                .await
        };
        join_all((0..random.draw_in(1..=10)).map(inject_later)).await;
    }

    /// Ends the faults of an injection that has been cancelled. Those of links end by themselves.
    pub fn end_faults(&self) {
        let world = &self.world;
        world.clock_offsets_ms.lock().clear();
        for disk in &world.disks {
            disk.state.lock().max_latency_ms = DISK_LATENCY_MS;
        }
        for process in 0..world.count_processes() {
            world.scheduler.set_paused(process, false);
            // A process may be about to exit after a SIGTERM.
            if self.busy_processes.lock().contains(&process) {
                world.crash_process(process);
            }
            world.start_process(process);
        }
    }

    /// Crashes `count` members of every group, permanently.
    pub fn destroy_members(&self, count: usize) {
        for mut members in self.list_quorum_systems().into_iter().skip(1) {
            for _ in 0..count {
                let target = self.pick_target(&members);
                tracing::info!(worker = ?self.world.get_worker(target).id, "destroyed");
                members.retain(|&member| member != target);
                self.world.crash_process(target);
            }
        }
    }

    pub fn is_recovered(&self, process: ProcessIndex) -> bool {
        match process < FIRST_WORKER_INDEX {
            true => self.world.is_voter(process),
            false => self
                .world
                .get_worker(process)
                .get_status()
                .is_some_and(|status| status.has_key && !status.is_key_refresh_pending),
        }
    }

    fn can_lose_disk(&self, target: ProcessIndex) -> bool {
        let wiped_processes = self.wiped_processes.lock();
        if target < FIRST_WORKER_INDEX {
            return wiped_processes.range(..FIRST_WORKER_INDEX).count() < 2;
        }
        let group: GroupId = self.world.get_worker(target).id.group;
        let members = self
            .world
            .workers
            .iter()
            .filter(|host| host.id.group == group);
        members
            .filter(|host| !wiped_processes.contains(&get_worker_index(host.id)))
            .count()
            > GROUP_QUORUM
    }

    async fn inject_fault(&self, action: Action, target: ProcessIndex, duration_ms: u64) {
        let (world, random) = (&self.world, &self.world.random);
        tracing::info!(?action, target, duration_ms, "fault");
        let set_link_fault = |link, fault| {
            world
                .conditions
                .lock()
                .link_faults
                .insert(link, (fault, world.get_true_time().add_ms(duration_ms)))
        };
        let links =
            (0..world.count_processes()).flat_map(|other| [(target, other), (other, target)]);
        match action {
            Action::Isolate => {
                let fault = random.pick_from(&[LinkFault::Drop, LinkFault::Hold]);
                links.for_each(|link| _ = set_link_fault(link, fault));
            }
            Action::CutLinks => {
                let fault = random.pick_from(&[
                    LinkFault::Drop,
                    LinkFault::Hold,
                    LinkFault::Unreliable(0.03),
                    LinkFault::Unreliable(0.3),
                ]);
                let probability = random.pick_from(&[0.2, 0.5, 0.9]);
                links
                    .filter(|_| random.draw_bool(probability))
                    .for_each(|link| _ = set_link_fault(link, fault));
            }
            Action::DelayReports => {
                let fault = random.pick_from(&[LinkFault::Drop, LinkFault::Hold]);
                let senders = self
                    .list_quorum_systems()
                    .into_iter()
                    .filter(|system| system.contains(&target))
                    .flatten();
                let links = senders.flat_map(|sender| {
                    (0..FIRST_WORKER_INDEX).map(move |replica| (sender, replica))
                });
                links
                    .filter(|(sender, replica)| sender != replica)
                    .for_each(|link| _ = set_link_fault(link, fault));
            }
            Action::SkewClock => return self.skew_clock(target, duration_ms).await,
            Action::SlowDisk => {
                return self
                    .slow_disk(target % FIRST_WORKER_INDEX, duration_ms)
                    .await;
            }
            _ => return self.interrupt_process(action, target, duration_ms).await,
        }
        sleep_ms(duration_ms).await;
    }

    async fn skew_clock(&self, target: ProcessIndex, duration_ms: u64) {
        let world = &self.world;
        let target = if target < FIRST_WORKER_INDEX {
            self.skewed_replica
        } else {
            target
        };
        let offset_ms =
            world.random.pick_from(&[-1, 1]) * world.random.pick_from(&[50, 400, 5000, 86_400_000]);
        world.clock_offsets_ms.lock().insert(target, offset_ms);
        sleep_ms(duration_ms).await;
        world.clock_offsets_ms.lock().remove(&target);
    }

    async fn slow_disk(&self, replica: ProcessIndex, duration_ms: u64) {
        let disk = &self.world.disks[usize::from(replica)];
        let set_latency = |max_latency_ms| disk.state.lock().max_latency_ms = max_latency_ms;
        set_latency(self.world.random.pick_from(&[30, 300]));
        sleep_ms(duration_ms).await;
        set_latency(DISK_LATENCY_MS);
    }

    async fn interrupt_process(&self, action: Action, target: ProcessIndex, duration_ms: u64) {
        let world = &self.world;
        if !self.busy_processes.lock().insert(target) {
            return;
        }
        match action {
            Action::Pause => world.scheduler.set_paused(target, true),
            Action::Stop => self.stop_process(target).await,
            Action::Wipe | Action::Rollback if self.can_lose_disk(target) => {
                self.lose_disk(action, target).await
            }
            _ => world.crash_process(target),
        }
        sleep_ms(duration_ms).await;
        world.scheduler.set_paused(target, false);
        world.start_process(target);
        if self.wiped_processes.lock().contains(&target) {
            world
                .wait_until(&format!("process {target} recovers its disk"), || {
                    self.is_recovered(target)
                })
                .await;
            self.wiped_processes.lock().remove(&target);
        }
        self.busy_processes.lock().remove(&target);
    }

    async fn stop_process(&self, target: ProcessIndex) {
        let world = &self.world;
        if target >= FIRST_WORKER_INDEX {
            world.get_worker(target).request_shutdown();
            world
                .wait_until("a worker exits", || !world.get_worker(target).is_running())
                .await;
        } else if let Some(ledger) = world.get_ledger(target) {
            world
                .scheduler
                .run_on(target, async move { ledger.shutdown().await })
                .await;
        }
        world.crash_process(target);
    }

    async fn lose_disk(&self, action: Action, target: ProcessIndex) {
        let world = &self.world;
        self.wiped_processes.lock().insert(target);
        if target >= FIRST_WORKER_INDEX {
            world.crash_process(target);
            world.get_worker(target).seed_file.lock().take();
            let mut key_files = world.get_worker(target).key_files.lock();
            let kept_count = if action == Action::Wipe {
                0
            } else {
                world.random.draw_in(0..=key_files.len() as u64)
            };
            return key_files.truncate(kept_count as usize);
        }
        let mut image = DiskImage::default();
        if action == Action::Rollback {
            image = world.copy_disk(target);
            sleep_ms(self.draw_duration_ms()).await;
        }
        world.crash_process(target);
        world.restore_disk(target, image);
    }
}
