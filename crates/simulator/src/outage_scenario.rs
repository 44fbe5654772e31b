//! P11: consortium-wide checks while one bank is silent, and later also under tolerated faults.

use std::sync::Arc;

use bulwark_messages::{heartbeat::Heartbeat, ledger_api::BankRequest};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use bulwark_types::ids::{BankId, JobId};
use futures::future::{join, join_all};
use rand::Rng;

use crate::{
    Summary,
    agents::Agent,
    faults::FaultInjector,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, start_agents},
    world::workload::CheckTerms,
    world::{SubmissionPath, World},
};

const SILENT_BANK: BankId = BankId(8);
const LIVE_BANK: BankId = BankId(9);
const FAULT_PHASE_MS: u64 = 4000;
const JOB_COUNT: u64 = 20;

/// Runs the outage scenario of `seed`.
///
/// # Panics
/// If a promise is violated.
pub fn run_outage_seed(seed: u64, path: SubmissionPath) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(World::new(seed, path));
        world.run_scenario(seed, run_phases(world.clone())).await
    })
}

async fn run_phases(world: Arc<World>) -> Summary {
    let agents = start_agents(&world);
    let live_agent = agents[0].clone_as_bank(LIVE_BANK);
    world.scheduler.spawn_task(None, async move {
        loop {
            let heartbeat = BankRequest::Heartbeat(Heartbeat::default());
            live_agent.request(heartbeat).await;
        }
    });
    let find_agent = |bank: BankId| {
        (world.path == SubmissionPath::Batches).then(|| world.get_agent_index(bank.into()))
    };
    // The live bank at first only sends those heartbeats.
    ([SILENT_BANK, LIVE_BANK].into_iter().filter_map(find_agent))
        .for_each(|process| world.crash_process(process));
    let injector = FaultInjector::new(world.clone());
    let is_recovered = || (0..world.count_servers()).all(|process| injector.is_recovered(process));
    world.wait_until("the cluster boots", is_recovered).await;
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    agents[0].fetch_group_keys().await;

    let run_job = async |agent: &Agent, missing_bank| {
        let submission_id = JobId(world.random.lock_rng().random());
        let job = world.draw_consortium_job(&CheckTerms {
            submission_id,
            submitter: agent.bank,
            timeout_ms: DEFAULT_TIMEOUT_MS,
            policy_version: world.policy.version,
            asked_banks: world.topology.banks.keys().copied().collect(),
            missing_bank,
        });
        (agent.clone().run_test_job(job, DEFAULT_TIMEOUT_MS, true)).await
    };
    assert!(
        !run_job(&agents[0], Some(LIVE_BANK)).await,
        "P11: a job was admitted without {LIVE_BANK}, which answers"
    );
    if let Some(process) = find_agent(LIVE_BANK) {
        world.start_process(process);
    }
    assert!(
        run_job(&agents[0], Some(SILENT_BANK)).await,
        "liveness: a job without the silent {SILENT_BANK} was refused"
    );
    let submit_later = async |index| {
        sleep_ms(index * FAULT_PHASE_MS / JOB_COUNT).await;
        let missing_bank = (world.random.draw_bool(0.7) || world.path == SubmissionPath::Batches)
            .then_some(SILENT_BANK);
        run_job(&agents[index as usize % agents.len()], missing_bank).await
    };
    let jobs = join_all((0..JOB_COUNT).map(submit_later));
    join(injector.inject_tolerated_faults(FAULT_PHASE_MS), jobs).await;
    (world.wait_until("every process recovers", is_recovered)).await;
    check_final_state(&world, &agents).await
}
