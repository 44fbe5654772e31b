//! P11: consortium-wide checks while one bank is silent, and later also under tolerated faults.

use std::sync::Arc;

use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use bulwark_types::ids::{BankId, JobId};
use futures::future::{join, join_all};
use rand::Rng;

use crate::{
    Summary,
    agents::Agent,
    faults::FaultInjector,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, start_agents},
    world::World,
    world::network::LinkFault,
    world::workload::CheckTerms,
};

const SILENT_BANK: BankId = BankId(8);
/// It is cut from the leader during the first job, which must not omit it.
const LIVE_BANK: BankId = BankId(9);
const FAULT_PHASE_MS: u64 = 4000;
const JOB_COUNT: u64 = 20;

/// Runs the outage scenario of `seed`.
///
/// # Panics
/// If a promise is violated.
pub fn run_outage_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(World::new(seed));
        world.run_scenario(seed, run_phases(world.clone())).await
    })
}

async fn run_phases(world: Arc<World>) -> Summary {
    let agents = start_agents(&world);
    world.crash_process(world.get_agent_index(SILENT_BANK.into()));
    let injector = FaultInjector::new(world.clone());
    let is_recovered = || (0..world.count_servers()).all(|process| injector.is_recovered(process));
    world.wait_until("the cluster boots", is_recovered).await;
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    agents[0].fetch_group_keys().await;

    let run_job = async |agent: &Agent| {
        let submission_id = JobId(world.random.lock_rng().random());
        let job = world.draw_consortium_job(&CheckTerms {
            submission_id,
            submitter: agent.bank,
            timeout_ms: DEFAULT_TIMEOUT_MS,
            policy_version: world.policy.version,
            asked_banks: world.topology.banks.keys().copied().collect(),
            missing_bank: Some(SILENT_BANK),
        });
        (agent.clone().run_test_job(job, DEFAULT_TIMEOUT_MS, true)).await
    };
    let leader = world.find_leader().expect("the shard has a leader");
    let live_agent = world.get_agent_index(LIVE_BANK.into());
    let fault = (
        LinkFault::Drop,
        world.get_true_time().add_ms(DEFAULT_TIMEOUT_MS),
    );
    (world.conditions.lock().link_faults)
        .extend([((leader, live_agent), fault), ((live_agent, leader), fault)]);
    assert!(
        run_job(&agents[0]).await,
        "liveness: a job was refused while {LIVE_BANK} was cut from the leader"
    );
    // The live bank's heartbeats resume.
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    assert!(
        run_job(&agents[0]).await,
        "liveness: a job without the silent {SILENT_BANK} was refused"
    );
    let submit_later = async |index| {
        sleep_ms(index * FAULT_PHASE_MS / JOB_COUNT).await;
        run_job(&agents[index as usize % agents.len()]).await
    };
    let jobs = join_all((0..JOB_COUNT).map(submit_later));
    join(injector.inject_tolerated_faults(FAULT_PHASE_MS), jobs).await;
    (world.wait_until("every process recovers", is_recovered)).await;
    check_final_state(&world, &agents).await
}
