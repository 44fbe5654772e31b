//! Random faults under load, within the documented fault model.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bulwark_consensus::ReplicaIndex;
use parking_lot::Mutex;

use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::machine::MachineConditions;
use crate::network::{Action, Kind};
use crate::slow_replicas::change_interface;
use crate::world::{ALL, World, simulate};

const DEFAULT_SEEDS: Range<u64> = 0..60;
const FAULTS_PER_SEED: usize = 40;
const MAX_LOST_DISKS: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Restart,
    RestartAll,
    Shutdown,
    Pause,
    Isolate,
    CutRandomLinks,
    HoldRandomMessages,
    Wipe,
    Rollback,
    Corrupt,
    FillDisk,
    SlowDisk,
    SkewClock,
    Heal,
    /// Lasts about as long as an exclusion takes.
    Absence,
    /// Restarts two replicas, each on an old disk if the fault model permits.
    RollbackPair,
    /// Ends the absences, and at once cuts links.
    ReturnIntoPartition,
    SlowLinks,
    /// Ends an absence while one replica crashes and another rolls back.
    ReturnIntoFailure,
}

const FAULTS: [Fault; 14] = {
    use Fault::*;
    [
        Crash,
        Restart,
        RestartAll,
        Shutdown,
        Pause,
        Isolate,
        CutRandomLinks,
        HoldRandomMessages,
        Wipe,
        Rollback,
        Corrupt,
        FillDisk,
        SlowDisk,
        SkewClock,
    ]
};

struct Injector {
    world: Arc<World>,
    /// Earlier contents of each disk.
    backups: Vec<Vec<Files>>,
    /// The replicas that lost data and have not recovered since.
    damaged: BTreeSet<ReplicaIndex>,
    /// The two replicas whose clocks may be wrong: the first by anything, the second by seconds.
    skewed: [ReplicaIndex; 2],
    disk_latency_ms: u64,
}

impl Injector {
    /// Draws this seed's configuration and conditions.
    fn new(world: Arc<World>) -> Self {
        let random = &world.random;
        let mut config = world.config.lock();
        config.snapshot_threshold_bytes = random.pick_from(&[2_000, 20_000, 1 << 20]);
        config.max_log_bytes = config.snapshot_threshold_bytes * random.pick_from(&[4, 100]);
        config.snapshot_interval = Duration::from_millis(random.pick_from(&[300, 30_000]));
        drop(config);
        let mut conditions = world.conditions.lock();
        (conditions.min_delay_ms, conditions.max_delay_ms) =
            random.pick_from(&[(0, 1), (0, 1), (0, 8), (10, 11), (0, 40)]);
        conditions.fault_probability = random.pick_from(&[0.0, 0.0, 0.002, 0.02]);
        drop(conditions);
        let disk_latency_ms = random.pick_from(&[0, 2, 30]);
        for index in ALL {
            world.get_disk(index).state.lock().max_latency_ms = disk_latency_ms;
            let mut node = world.lock_node(index);
            node.clock_offset_ms = random.draw_in(0..=40) as i64 - 20;
            node.machine = MachineConditions {
                apply_ms: random.pick_from(&[0, 0, 1]),
                max_snapshot_ms: random.pick_from(&[0, 200]),
                restore_ms: random.pick_from(&[0, 20, 150]),
                restore_failure_probability: 0.2,
                snapshot_padding_bytes: 0,
            };
        }
        let (backups, skewed) = (
            vec![Vec::new(); ALL.len()],
            [random.pick_from(&ALL), random.pick_from(&ALL)],
        );
        Self {
            world,
            backups,
            damaged: BTreeSet::new(),
            skewed,
            disk_latency_ms,
        }
    }

    async fn inject_fault(&mut self, fault: Fault, index: ReplicaIndex) {
        let world = self.world.clone();
        tracing::info!(?fault, index, "injecting");
        self.damaged.retain(|index| !world.is_recovered(*index));
        self.backups[usize::from(index)].push(world.copy_files(index));
        match fault {
            Fault::Crash => world.crash_replica(index),
            Fault::Restart => world.restart_replica(index),
            Fault::RestartAll => ALL
                .into_iter()
                .for_each(|index| world.restart_replica(index)),
            Fault::Shutdown => self.shut_down_replica(index).await,
            Fault::Pause => world.scheduler.set_paused(index, true),
            Fault::Isolate => {
                let (is_mute, is_deaf) =
                    world
                        .random
                        .pick_from(&[(true, true), (true, false), (false, true)]);
                world.cut_links(move |from, to| {
                    (is_mute && from == index) || (is_deaf && to == index)
                });
            }
            Fault::CutRandomLinks => {
                let mask = self.draw_link_mask();
                world.cut_links(move |from, to| mask >> (from * 5 + to) & 1 == 1);
            }
            Fault::HoldRandomMessages => self.hold_random_messages(),
            Fault::Wipe | Fault::Rollback | Fault::Corrupt => self.damage_disk(fault, index),
            Fault::FillDisk => world.get_disk(index).state.lock().is_full = true,
            Fault::SlowDisk => world.get_disk(index).state.lock().max_latency_ms = 600,
            Fault::SkewClock => self.skew_clock(),
            Fault::Heal => self.heal_faults(),
            Fault::Absence => {
                self.heal_faults();
                if world.random.draw_bool(0.5) {
                    world.crash_replica(index);
                } else {
                    world.cut_links(move |from, to| from == index || to == index);
                }
                sleep_ms(world.random.draw_in(1400..=2400)).await;
            }
            Fault::RollbackPair => {
                for index in [index, world.random.pick_from(&ALL)] {
                    self.backups[usize::from(index)].push(world.copy_files(index));
                    self.damage_disk(Fault::Rollback, index);
                }
            }
            Fault::ReturnIntoPartition => {
                self.heal_faults();
                let other = world.random.pick_from(&ALL);
                let is_inside = move |replica| replica == index || replica == other;
                world.cut_links(move |from, to| is_inside(from) != is_inside(to));
            }
            Fault::ReturnIntoFailure => {
                self.heal_faults();
                let absent = (index + world.random.draw_in(1..=4) as u8) % 5;
                world.cut_links(move |from, to| from == absent || to == absent);
                sleep_ms(world.random.draw_in(1400..=2400)).await;
                self.damaged.retain(|index| !world.is_recovered(*index));
                let [crashed, damaged] = world
                    .random
                    .pick_from(&[[index, (index + 1) % 5], [(index + 1) % 5, index]]);
                world.crash_replica(crashed);
                self.backups[usize::from(damaged)].push(world.copy_files(damaged));
                self.damage_disk(Fault::Rollback, damaged);
                world.heal_links();
            }
            Fault::SlowLinks => change_interface(&world, index, |interface| {
                interface.delay_ms = world.random.pick_from(&[0, 10, 110]);
                interface.loss_probability = world.random.pick_from(&[0.0, 0.05]);
                interface.bytes_per_second = world.random.pick_from(&[None, Some(150_000)]);
            }),
        }
    }

    async fn shut_down_replica(&self, index: ReplicaIndex) {
        self.world.scheduler.set_paused(index, false);
        if let Some(replica) = self.world.get_replica(index) {
            self.world
                .scheduler
                .run_on(index, async move { replica.shutdown().await })
                .await;
            self.world.restart_replica(index);
        }
    }

    fn draw_link_mask(&self) -> u64 {
        self.world.random.draw_in(0..=u64::MAX) & self.world.random.draw_in(0..=u64::MAX)
    }

    fn hold_random_messages(&self) {
        let masks = [(); 6].map(|()| self.draw_link_mask());
        self.world.set_filter(move |from, to, kind| {
            let is_held =
                kind != Kind::Response && masks[kind as usize] >> (from * 5 + to) & 1 == 1;
            if is_held {
                Action::Hold
            } else {
                Action::Deliver
            }
        });
    }

    fn damage_disk(&mut self, fault: Fault, index: ReplicaIndex) {
        if self.damaged.len() == MAX_LOST_DISKS && !self.damaged.contains(&index) {
            return;
        }
        self.damaged.insert(index);
        let (random, backups) = (&self.world.random, &self.backups[usize::from(index)]);
        let mut files = self.world.copy_files(index);
        match fault {
            Fault::Wipe => files.clear(),
            Fault::Rollback => {
                files = backups[random.draw_in(0..=backups.len() as u64 - 1) as usize].clone()
            }
            _ => {
                let mut bytes: Vec<_> = files
                    .values_mut()
                    .flatten()
                    .filter(|byte| **byte != 0)
                    .collect();
                let position = random.draw_in(0..=bytes.len() as u64) as usize;
                if let Some(byte) = bytes.get_mut(position) {
                    **byte ^= 4;
                }
            }
        }
        self.world.restart_with_files(index, files);
    }

    fn skew_clock(&self) {
        let random = &self.world.random;
        let (index, magnitude_ms) =
            random.pick_from(&[(self.skewed[0], 0), (self.skewed[1], 1000)]);
        let magnitude_ms = magnitude_ms + random.draw_in(0..=random.pick_from(&[200, 10_000]));
        self.world.lock_node(index).clock_offset_ms =
            magnitude_ms as i64 * random.pick_from(&[-1, 1]);
    }

    /// Wrong clocks stay wrong.
    fn heal_faults(&self) {
        self.world.heal_links();
        self.world.conditions.lock().links = None;
        for index in ALL {
            self.world.scheduler.set_paused(index, false);
            self.world.get_disk(index).state.lock().max_latency_ms = self.disk_latency_ms;
            if self.world.get_disk(index).state.lock().is_full {
                self.world.crash_replica(index);
            }
            self.world.start_replica(index);
        }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summary {
    digest: u64,
    message_count: u64,
    acknowledged_count: u64,
    unknown_count: u64,
    read_count: u64,
    peer_restore_count: u64,
}

async fn run_random_faults(world: Arc<World>) -> Summary {
    run_faults_with(world, &[]).await
}

async fn run_random_absences(world: Arc<World>) -> Summary {
    use Fault::*;
    run_faults_with(
        world,
        &[
            Absence,
            Absence,
            Absence,
            RollbackPair,
            RollbackPair,
            ReturnIntoPartition,
            SlowLinks,
        ],
    )
    .await
}

async fn run_random_returns(world: Arc<World>) -> Summary {
    use Fault::*;
    let faults = [
        ReturnIntoFailure,
        ReturnIntoFailure,
        RollbackPair,
        HoldRandomMessages,
    ];
    run_faults_with(world, &faults).await
}

async fn run_faults_with(world: Arc<World>, extra_faults: &[Fault]) -> Summary {
    let mut injector = Injector::new(world.clone());
    // Each seed enables a subset, so that rare combinations are common in some seeds.
    let mut faults: Vec<_> = FAULTS
        .into_iter()
        .filter(|_| world.random.draw_bool(0.5))
        .collect();
    faults.extend(std::iter::repeat_n(Fault::Heal, faults.len() / 2 + 1));
    faults.extend(extra_faults);
    ALL.into_iter().for_each(|index| world.start_replica(index));
    world.start_load(world.random.pick_from(&[6, 20, 300]));
    for _ in 0..FAULTS_PER_SEED {
        sleep_ms(
            world
                .random
                .draw_in(0..=world.random.pick_from(&[10, 300, 1200])),
        )
        .await;
        let leader = world.find_leader().filter(|_| world.random.draw_bool(0.4));
        let index = leader.unwrap_or_else(|| world.random.pick_from(&ALL));
        injector
            .inject_fault(world.random.pick_from(&faults), index)
            .await;
    }
    injector.inject_fault(Fault::Heal, 0).await;
    world.conditions.lock().fault_probability = 0.0;
    world.converge_shard().await;
    summarize_run(&world)
}

pub fn summarize_run(world: &World) -> Summary {
    // Detects a replica that failed for another reason than a full disk.
    ALL.into_iter().for_each(|index| world.crash_replica(index));
    let checker = world.checker.lock();
    Summary {
        digest: checker.get_last_state().digest,
        message_count: world.conditions.lock().message_count,
        acknowledged_count: checker.acknowledgement_times_ms.len() as u64,
        unknown_count: checker.unknown_count,
        read_count: checker.read_count,
        peer_restore_count: checker.peer_restore_count,
    }
}

pub fn read_seed_range() -> Range<u64> {
    read_seed_range_or(DEFAULT_SEEDS)
}

pub fn read_seed_range_or(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("SIMULATION_SEEDS") else {
        return default_seeds;
    };
    let range = text
        .split_once("..")
        .and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("SIMULATION_SEEDS has the form FIRST..END")
}

#[test]
fn random_faults_keep_every_invariant() {
    check_seeds(read_seed_range(), run_random_faults);
}

#[test]
fn random_absences_keep_every_invariant() {
    check_seeds(read_seed_range_or(0..20), run_random_absences);
}

#[test]
fn two_candidates_do_not_block_each_other_after_an_exclusion() {
    simulate(10_258, run_random_absences);
}

#[test]
fn random_returns_keep_every_invariant() {
    check_seeds(read_seed_range_or(0..10), run_random_returns);
}

pub fn check_seeds<F: Future<Output = Summary> + Send + 'static>(
    seeds: Range<u64>,
    scenario: fn(Arc<World>) -> F,
) {
    let (next_seed, failed_seeds, total) = (
        AtomicU64::new(seeds.start),
        Mutex::new(BTreeSet::new()),
        Mutex::new(Summary::default()),
    );
    let run_seeds = || {
        for seed in std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| *seed < seeds.end)
        {
            let Ok(summary) = std::panic::catch_unwind(|| simulate(seed, scenario)) else {
                eprintln!("replay with SIMULATION_SEEDS={seed}..{}", seed + 1);
                failed_seeds.lock().insert(seed);
                continue;
            };
            let mut total = total.lock();
            total.digest ^= summary.digest;
            total.message_count += summary.message_count;
            total.acknowledged_count += summary.acknowledged_count;
            total.unknown_count += summary.unknown_count;
            total.read_count += summary.read_count;
            total.peer_restore_count += summary.peer_restore_count;
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |count| count.get().min(8)) {
            scope.spawn(run_seeds);
        }
    });
    println!("seeds {seeds:?}: {:?}", total.lock());
    assert!(
        failed_seeds.lock().is_empty(),
        "failed seeds: {:?}",
        failed_seeds.lock()
    );
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        assert_eq!(
            simulate(seed, run_random_faults),
            simulate(seed, run_random_faults)
        );
    }
}
