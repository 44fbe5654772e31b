//! P8 with slow links and slow members: each group gets 25 jobs/s, and must finish every one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bulwark_simulation_runtime::{ProcessIndex, run_in_virtual_time, sleep_ms};
use bulwark_types::{
    GROUP_SIZE,
    policy::{Policy, PolicyFile},
};
use bulwark_worker::{WorkerConfig, WorkerStatus};
use futures::future::join;

use crate::{
    Summary,
    agents::Agent,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, get_permitted_agent, start_agents},
    world::performance::{Impairment, PerformanceModel},
    world::{World, get_worker_index},
};

/// The mean time between two jobs of one group.
const JOB_INTERVAL_MS: u64 = 40;
const HEALTHY_PHASE_MS: u64 = 2000;
/// Several times as long as a full pool lasts.
const SLOW_PHASE_MS: u64 = 9000;
/// A slow worker has no seat and no role this long after the onset.
const EVICTION_TIME_MS: u64 = 3000;
/// The impairment lasts this much longer than the slow phase, so that the worker is tried again.
const RETRY_PHASE_MS: u64 = 7000;

/// Which workers are slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target {
    /// Every group's coordinator.
    Coordinators,
    /// Another member of every group.
    Followers,
    /// Two other members of the first group.
    TwoFollowers,
    /// The guest of a group with a dead member.
    Guest,
    /// Every worker.
    Everyone,
}

/// The conditions of one run.
#[derive(Debug, Clone, Copy)]
pub struct SlowConditions {
    /// The round trip of every link.
    pub round_trip_ms: u64,
    /// The fraction of all packets that is lost.
    pub loss: f64,
    /// What is slow for a while.
    pub fault: Option<(Target, Impairment)>,
}

impl SlowConditions {
    /// Returns conditions under which P8 must hold. Consecutive seeds cycle through them.
    pub fn select(seed: u64) -> Self {
        let networks = [(20, 0.001), (20, 0.01), (70, 0.0)].map(|network| (network, None));
        let impairments = [
            Impairment::Cap(60.0),
            Impairment::Delay(100),
            Impairment::Loss(0.05),
            Impairment::Cpu(0.1),
        ];
        let faults = [Target::Coordinators, Target::Followers, Target::Guest]
            .into_iter()
            .flat_map(|target| impairments.map(|impairment| (target, impairment)))
            .chain([(Target::Everyone, Impairment::Delay(25))]);
        let further_rows = [
            ((20, 0.0), (Target::TwoFollowers, Impairment::FairCap(20.0))),
            ((2, 0.0), (Target::TwoFollowers, Impairment::FairCap(20.0))),
            ((2, 0.001), (Target::Everyone, Impairment::Delay(24))),
            ((20, 0.0), (Target::Coordinators, Impairment::FairCap(45.0))),
            ((20, 0.0), (Target::Coordinators, Impairment::Delay(150))),
            ((20, 0.01), (Target::Followers, Impairment::Cap(45.0))),
        ];
        let rows: Vec<_> = (networks.into_iter())
            .chain(faults.map(|fault| ((20, 0.0), Some(fault))))
            .chain(further_rows.map(|(network, fault)| (network, Some(fault))))
            .collect();
        let ((round_trip_ms, loss), fault) = rows[(seed % rows.len() as u64) as usize];
        Self {
            round_trip_ms,
            loss,
            fault,
        }
    }
}

/// Runs `seed` under `conditions`.
///
/// # Panics
/// If a promise is violated, a job is refused, a slow worker keeps or regains its seat or role, a
/// recovered member stays out, or a uniform network changes a committee.
pub fn run_slow_seed(seed: u64, conditions: SlowConditions) -> Summary {
    run_in_virtual_time(async {
        let world = add_timing(World::new(seed), conditions.round_trip_ms, conditions.loss);
        let world = Arc::new(world);
        (world.run_scenario(seed, run_phases(world.clone(), conditions))).await
    })
}

/// Returns `world` with links and CPUs that take time, and with the pools of default jobs.
pub fn add_timing(mut world: World, round_trip_ms: u64, loss: f64) -> World {
    let default_policy = Policy::new(PolicyFile::default()).expect("the policy is valid");
    let bulk_weight = default_policy.count_blocks() as f64 / world.policy.count_blocks() as f64;
    let config = WorkerConfig::default();
    world.worker_config = Some(WorkerConfig {
        batch_block_count: (f64::from(config.batch_block_count) / bulk_weight) as u32,
        pool_block_count: (config.pool_block_count as f64 / bulk_weight) as u64,
        ..config
    });
    world.conditions.get_mut().performance = Some(PerformanceModel::new(
        Duration::from_millis(round_trip_ms),
        loss,
        bulk_weight,
    ));
    world
}

/// Returns the agents once every worker is ready.
pub async fn start_ready_agents(world: &Arc<World>) -> Vec<Agent> {
    let agents = start_agents(world);
    let is_ready = || {
        (world.workers.iter()).all(|host| host.get_status().is_some_and(|status| status.is_ready()))
    };
    world.wait_until("every worker is ready", is_ready).await;
    agents[0].fetch_group_keys().await;
    agents
}

async fn run_phases(world: Arc<World>, conditions: SlowConditions) -> Summary {
    tracing::info!(?conditions, "booting");
    let agents = start_ready_agents(&world).await;
    let is_finished = AtomicBool::new(false);
    let faults = async {
        match conditions.fault {
            Some((target, impairment)) if target != Target::Everyone => {
                check_eviction(&world, target, impairment).await
            }
            fault => check_stability(&world, fault.map(|fault| fault.1)).await,
        }
        is_finished.store(true, Ordering::Relaxed);
    };
    join(faults, submit_jobs(&world, &agents, &is_finished)).await;
    check_final_state(&world, &agents).await
}

/// Each job can use only one group, so that a healthy group cannot hide a slow one.
pub async fn submit_jobs(world: &World, agents: &[Agent], is_finished: &AtomicBool) {
    let running_count = Arc::new(AtomicUsize::new(0));
    let mut indexes = 0..;
    while !is_finished.load(Ordering::Relaxed) {
        for (&group, index) in world.topology.groups.keys().zip(&mut indexes) {
            let agent = get_permitted_agent(agents, index, group);
            let (agent, running_count) = (agent.clone(), running_count.clone());
            let delay_ms = world.random.draw_in(0..=10 * JOB_INTERVAL_MS);
            running_count.fetch_add(1, Ordering::Relaxed);
            world.scheduler.spawn_task(None, async move {
                sleep_ms(delay_ms).await;
                let is_admitted = agent.run_job(DEFAULT_TIMEOUT_MS, Some(group), true);
                assert!(is_admitted.await, "P8: group {group} refused a job");
                running_count.fetch_sub(1, Ordering::Relaxed);
            });
        }
        sleep_ms(JOB_INTERVAL_MS).await;
    }
    let is_idle = || running_count.load(Ordering::Relaxed) == 0;
    world.wait_until("every job has ended", is_idle).await;
}

fn list_statuses(world: &World) -> impl Iterator<Item = (ProcessIndex, WorkerStatus)> {
    (world.workers.iter()).filter_map(|host| Some((get_worker_index(host.id), host.get_status()?)))
}

fn count_blocks(status: WorkerStatus) -> u64 {
    status.counters.generated_block_count + status.counters.guest_block_count
}

pub fn select_workers(
    world: &World,
    predicate: impl Fn(&WorkerStatus) -> bool,
) -> Vec<ProcessIndex> {
    let statuses = list_statuses(world).filter(|(_, status)| predicate(status));
    statuses.map(|(process, _)| process).collect()
}

pub fn set_impairments(world: &World, processes: &[ProcessIndex], impairment: Option<Impairment>) {
    tracing::info!(?processes, ?impairment, "fault");
    if let Some(model) = &mut world.conditions.lock().performance {
        model.impairments = (processes.iter())
            .filter_map(|&process| Some((process, impairment?)))
            .collect();
    }
}

/// Requires that no group changes its coordinator or its committee while all workers are alike.
async fn check_stability(world: &World, impairment: Option<Impairment>) {
    let count_changes = || -> u64 {
        list_statuses(world)
            .map(|(_, status)| status.counters)
            .map(|counters| {
                counters.term_count + counters.epoch_count + counters.slow_detection_count
            })
            .sum()
    };
    sleep_ms(HEALTHY_PHASE_MS).await;
    let change_count = count_changes();
    set_impairments(world, &select_workers(world, |_| true), impairment);
    let min_block_count = (world.worker_config.as_ref()).map(|config| config.pool_block_count / 4);
    for _ in 0..SLOW_PHASE_MS / JOB_INTERVAL_MS {
        sleep_ms(JOB_INTERVAL_MS).await;
        assert!(
            list_statuses(world)
                .all(|(_, status)| Some(status.stock_block_count) > min_block_count),
            "liveness: generation has not kept up on a uniform network"
        );
    }
    assert_eq!(
        count_changes(),
        change_count,
        "liveness: terms, epochs or slow members changed on a uniform network"
    );
}

/// Returns one member of every group that does not coordinate.
fn pick_followers(world: &World) -> Vec<ProcessIndex> {
    select_workers(world, |status| !status.is_coordinator)
        .chunks(GROUP_SIZE - 1)
        .map(|followers| world.random.pick_from(followers))
        .collect()
}

/// Requires that the slow workers lose their seats and roles, stay out, and return once they recover.
async fn check_eviction(world: &World, target: Target, impairment: Impairment) {
    sleep_ms(HEALTHY_PHASE_MS).await;
    let processes = match target {
        Target::Coordinators => select_workers(world, |status| status.is_coordinator),
        Target::Guest => {
            world.crash_process(pick_followers(world)[0]);
            sleep_ms(2 * HEALTHY_PHASE_MS).await;
            select_workers(world, |status| status.guest_seat_count > 0)
        }
        Target::TwoFollowers => {
            let mut followers = select_workers(world, |status| !status.is_coordinator);
            followers.truncate(GROUP_SIZE - 1);
            followers.rotate_left(world.random.draw_in(0..=3) as usize);
            followers.truncate(2);
            followers
        }
        _ => pick_followers(world),
    };
    assert!(!processes.is_empty(), "liveness: no worker is a {target:?}");
    set_impairments(world, &processes, Some(impairment));
    let list_block_counts = || -> Vec<u64> {
        let statuses = list_statuses(world).filter(|(process, _)| processes.contains(process));
        statuses.map(|(_, status)| count_blocks(status)).collect()
    };
    // A slow worker still works off its backlog after it is unseated.
    sleep_ms(EVICTION_TIME_MS).await;
    let coordinators = select_workers(world, |status| status.is_coordinator);
    assert!(
        !processes
            .iter()
            .any(|process| coordinators.contains(process)),
        "P8: a worker with {impairment:?} still coordinates"
    );
    sleep_ms(EVICTION_TIME_MS / 2).await;
    let block_counts = list_block_counts();
    sleep_ms(SLOW_PHASE_MS - EVICTION_TIME_MS * 3 / 2).await;
    assert!(
        list_block_counts() == block_counts,
        "P8: a worker with {impairment:?} has a seat"
    );
    world.conditions.lock().restart_message_limit();
    for _ in 0..RETRY_PHASE_MS / JOB_INTERVAL_MS {
        sleep_ms(JOB_INTERVAL_MS).await;
        for &process in &processes {
            let member = world.get_worker(process).id.member;
            let group = world.get_worker(process).id.group;
            let has_role = list_statuses(world).any(|(other, status)| {
                world.get_worker(other).id.group == group
                    && status.is_coordinator
                    && (status.live_members - status.slow_members).contains(member)
            });
            assert!(
                !has_role,
                "P8: a worker with {impairment:?} has a role again"
            );
        }
    }
    let block_counts = list_block_counts();
    world.conditions.lock().restart_message_limit();
    set_impairments(world, &processes, None);
    let has_returned =
        || (list_block_counts().iter().zip(&block_counts)).all(|(new, old)| new > old);
    (world.wait_until("the recovered workers have seats", has_returned)).await;
    let has_roles = || select_workers(world, |status| !status.slow_members.is_empty()).is_empty();
    (world.wait_until("the recovered workers have roles", has_roles)).await;
}
