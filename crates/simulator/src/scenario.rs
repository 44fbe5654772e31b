//! The phases of one seed: boot, load under faults, recovery, and load that must succeed.

use std::sync::Arc;

use bulwark_messages::ledger_api::{BankRequest, BankResponse};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use bulwark_types::ids::GroupId;
use futures::future::{join_all, join3};

use crate::{
    Summary,
    agents::Agent,
    faults::FaultInjector,
    world::{AGENT_COUNT, World},
};

const FAULT_PHASE_MS: u64 = 4000;
pub const DEFAULT_TIMEOUT_MS: u64 = 3000;
/// The time after the last fault from which every job must be admitted and finish.
const RECOVERY_TIME_MS: u64 = 4000;
/// More than a full pool serves, so that they need triples made after the last fault.
const FINAL_JOBS_PER_GROUP: u64 = 40;
const FINAL_JOB_INTERVAL_MS: u64 = 100;

/// Runs the scenario of `seed`. The same seed and code always give the same run.
///
/// # Panics
/// If a promise is violated.
pub fn run_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(World {
            has_frequent_borrowers: true,
            ..World::new(seed)
        });
        world.run_scenario(seed, run_phases(world.clone())).await
    })
}

/// Returns the agents, which receive their callbacks from now on.
pub fn start_agents(world: &Arc<World>) -> Vec<Agent> {
    let agents: Vec<_> = (0..AGENT_COUNT)
        .map(|index| Agent::new(world, index))
        .collect();
    for agent in &agents {
        (world.scheduler).spawn_task(None, agent.clone().receive_callbacks());
    }
    agents
}

async fn run_phases(world: Arc<World>) -> Summary {
    let random = &world.random;
    let agents = start_agents(&world);
    let injector = FaultInjector::new(world.clone());
    let is_recovered = || (0..world.count_servers()).all(|process| injector.is_recovered(process));

    let is_tolerated = random.draw_bool(0.25);
    tracing::info!(
        is_tolerated,
        group_count = world.topology.groups.len(),
        "booting"
    );
    // Otherwise the faults also hit the first election and key generation.
    if is_tolerated || random.draw_bool(0.8) {
        world.wait_until("the cluster boots", is_recovered).await;
        sleep_ms(600).await;
        agents[0].fetch_group_keys().await;
    }
    let faults = async {
        match is_tolerated {
            true => injector.inject_tolerated_faults(FAULT_PHASE_MS).await,
            false => injector.inject_arbitrary_faults(FAULT_PHASE_MS).await,
        }
    };
    let refresh_later = async |_| {
        sleep_ms(random.draw_in(0..=FAULT_PHASE_MS)).await;
        world.refresh_key_shares();
    };
    let refreshes = join_all((0..random.draw_in(0..=2)).map(refresh_later));
    join3(
        faults,
        refreshes,
        submit_random_jobs(&world, &agents, is_tolerated),
    )
    .await;

    world
        .wait_until("every process recovers", is_recovered)
        .await;
    let dead_count = random.pick_from(&[0, 1, 1, 2]);
    injector.destroy_members(dead_count);
    sleep_ms(RECOVERY_TIME_MS).await;
    submit_final_jobs(&world, &agents).await;
    check_final_state(&world, &agents).await
}

/// Under arbitrary faults, many timeouts are so short that the job finishes near its cut-off.
async fn submit_random_jobs(world: &World, agents: &[Agent], is_tolerated: bool) {
    let random = &world.random;
    // Bursts fill queues and empty pools, which steady arrivals do not.
    let burst_interval_ms = random.pick_from(&[1, 1, 250, 2000]);
    let submit_later = async |index: u64| {
        sleep_ms(random.draw_in(0..=FAULT_PHASE_MS) / burst_interval_ms * burst_interval_ms).await;
        let is_short = !is_tolerated && random.draw_bool(0.5);
        let timeout_ms = if is_short {
            random.draw_in(200..=900)
        } else {
            DEFAULT_TIMEOUT_MS
        };
        agents[index as usize % agents.len()]
            .clone()
            .run_job(timeout_ms, None, is_tolerated)
            .await
    };
    join_all((0..random.draw_in(20..=100)).map(submit_later)).await;
}

/// Returns the first of `agents` from `index` on whose bank operates no member of `group`, and so may use it.
pub fn get_permitted_agent(agents: &[Agent], index: usize, group: GroupId) -> &Agent {
    let members = &agents[0].client.world.topology.groups[&group].members;
    let is_permitted = |agent: &&Agent| members.iter().all(|member| member.operator != agent.bank);
    let mut candidates = agents
        .iter()
        .cycle()
        .skip(index % agents.len())
        .take(agents.len());
    candidates
        .find(is_permitted)
        .expect("two submitters operate no worker")
}

/// Each job can use only one group, so that a healthy group cannot hide a stuck one.
async fn submit_final_jobs(world: &World, agents: &[Agent]) {
    // A long final phase is most of a seed's cost, and finds only failures to generate triples.
    let job_count = if world.random.draw_bool(0.25) {
        FINAL_JOBS_PER_GROUP
    } else {
        3
    };
    let submit_later = async |(group, index): (_, u64)| {
        sleep_ms(index * FINAL_JOB_INTERVAL_MS).await;
        let agent = get_permitted_agent(agents, index as usize, group).clone();
        let is_admitted = agent.run_job(DEFAULT_TIMEOUT_MS, Some(group), true).await;
        assert!(
            is_admitted,
            "liveness: group {group} refused job {index} after recovery"
        );
    };
    let jobs: Vec<_> = world
        .topology
        .groups
        .keys()
        .flat_map(|&group| (0..job_count).map(move |index| (group, index)))
        .collect();
    join_all(jobs.into_iter().map(submit_later)).await;
}

pub async fn check_final_state(world: &World, agents: &[Agent]) -> Summary {
    world
        .wait_until("every saved job has its callback", || {
            world.jobs.lock().has_all_callbacks()
        })
        .await;
    assert_eq!(
        agents[0].fetch_group_keys().await,
        world.topology.groups.len(),
        "P5: a group has no public key"
    );
    let settings = &world.topology.settings;
    for agent in agents {
        let Some(BankResponse::Account(account)) = agent.request(BankRequest::GetAccount).await
        else {
            panic!(
                "liveness: the ledger did not return the account of {}",
                agent.bank
            );
        };
        world
            .jobs
            .lock()
            .check_account(agent.bank, account, settings.fee_cents);
    }
    let (leases, conditions) = (world.leases.lock(), world.conditions.lock());
    let mut digest = [0; 8];
    conditions.trace.finalize_xof().fill(&mut digest);
    let summary = world.jobs.lock().check_results(&leases, settings);
    Summary {
        lease_count: leases.count_leases(),
        consumed_block_count: leases.count_started_blocks(),
        needed_block_count: (summary.succeeded_count + summary.failed_count)
            * world.policy.count_blocks(),
        message_count: conditions.message_count,
        duration_ms: world.started_at.elapsed().as_millis() as u64,
        trace_digest: u64::from_le_bytes(digest),
        ..summary
    }
}
