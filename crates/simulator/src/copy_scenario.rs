//! Compares collecting again with copies of the inputs at the replicas. `BULWARK_COPY_INPUTS=1` selects the copies.

use std::sync::Arc;

use bulwark_messages::ledger_api::{BankRequest, BankResponse, JobState};
use bulwark_simulation_runtime::{ProcessIndex, run_in_virtual_time, sleep_ms};
use bulwark_types::ids::{BankId, ShardId};
use futures::future::{join, join_all};

use crate::{
    Summary,
    agents::Agent,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state},
    slow_scenario::{add_timing, start_ready_agents},
    world::{FIRST_WORKER_INDEX, World},
};

const FAULTS: [&str; 8] = [
    "none",
    "group-restart",
    "group-loss",
    "group-restart+contributor",
    "group-restart+submitter",
    "group-loss+contributor",
    "all-restart",
    "site",
];
const FAULT_TIME_MS: u64 = 1200;
const JOB_INTERVAL_MS: u64 = 10;

/// Runs `seed`, and prints each job. Consecutive seeds cycle through the faults, which follow the last arrival.
pub fn run_copy_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let mut world = World::with_size(seed, ShardId(0), Some((60, 4)));
        world.contributor_counts = 60..=60;
        let world = Arc::new(add_timing(world, 20, 0.0));
        world
            .run_scenario(
                seed,
                run_phases(world.clone(), FAULTS[seed as usize % FAULTS.len()]),
            )
            .await
    })
}

async fn inject_fault(world: &Arc<World>, fault: &str) {
    sleep_ms(FAULT_TIME_MS).await;
    let members = Vec::from_iter(FIRST_WORKER_INDEX..FIRST_WORKER_INDEX + 5);
    let get_agent = |bank: BankId| world.get_agent_index(bank.into());
    let (mut lost, restarted): (Vec<ProcessIndex>, Vec<ProcessIndex>) = match fault {
        "none" => Default::default(),
        "all-restart" => (Vec::new(), (0..world.count_processes()).collect()),
        "site" => {
            let workers = (0..4).map(|group| FIRST_WORKER_INDEX + 5 * group);
            (
                workers
                    .chain([get_agent(BankId(40))])
                    .chain(world.find_leader())
                    .collect(),
                Vec::new(),
            )
        }
        _ if fault.starts_with("group-loss") => (members, Vec::new()),
        _ => (Vec::new(), members),
    };
    lost.extend(
        fault
            .ends_with("contributor")
            .then(|| get_agent(BankId(40))),
    );
    lost.extend(
        fault
            .ends_with("submitter")
            .then(|| get_agent(world.get_submitter(0))),
    );
    (lost.iter().chain(&restarted)).for_each(|&process| world.crash_process(process));
    let restart_later = async |process| {
        sleep_ms(world.random.draw_in(100..=1000)).await;
        world.start_process(process);
    };
    join_all(restarted.into_iter().map(restart_later)).await;
}

/// Prints the times of the 202 and of the end, relative to the arrival, and whether the fault was in between.
async fn measure_job(world: &World, agent: &Agent, delay_ms: u64, fault: &str) {
    sleep_ms(delay_ms).await;
    world.conditions.lock().restart_message_limit();
    let job = world.draw_job(agent.bank, DEFAULT_TIMEOUT_MS, None);
    let (job_id, started_at) = (job.submission.header.job_id, world.get_true_time());
    if !agent.submit_once(job).await {
        return;
    }
    let saved_ms = world.get_true_time().get_ms_since(started_at);
    loop {
        let Some(BankResponse::Job(record)) = agent
            .request(BankRequest::GetJob {
                job_id,
                wait_ms: 500,
            })
            .await
        else {
            continue;
        };
        let (outcome, attempt) = match record.state {
            JobState::Completed { result, .. }
                if record.header.get_missing_contributors().is_empty() =>
            {
                ("complete", result.attempt)
            }
            JobState::Completed { result, .. } => ("incomplete", result.attempt),
            JobState::Expired { .. } => ("expired", 0),
            JobState::Queued | JobState::Leased => continue,
        };
        let end_ms = world.get_true_time().get_ms_since(started_at);
        let is_exposed = (saved_ms..end_ms).contains(&(FAULT_TIME_MS - delay_ms));
        return println!("job {fault} {is_exposed} {outcome} {attempt} {saved_ms} {end_ms}");
    }
}

async fn run_phases(world: Arc<World>, fault: &str) -> Summary {
    let agents = start_ready_agents(&world).await;
    sleep_ms(1000).await;
    let start_count = world.conditions.lock().replica_byte_count;
    let delays_ms = (0..FAULT_TIME_MS).step_by(JOB_INTERVAL_MS as usize);
    let jobs = delays_ms
        .zip(agents.iter().cycle())
        .map(|(delay_ms, agent)| measure_job(&world, agent, delay_ms, fault));
    join(join_all(jobs), inject_fault(&world, fault)).await;
    let byte_count = world.conditions.lock().replica_byte_count - start_count;
    println!(
        "bytes {fault} {}",
        byte_count / (FAULT_TIME_MS / JOB_INTERVAL_MS)
    );
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    check_final_state(&world, &agents).await
}
