//! P8 at the peak: checks of 60 banks arrive over capped links, and then the leader and every
//! group's coordinator are cut off at once.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{BankRequest, BankResponse, JobState};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use bulwark_types::{ids::ShardId, time::Timestamp};
use futures::future::{join, join_all};
use rand::Rng;
use tokio::time::sleep;

use crate::{
    Summary,
    agents::Agent,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state},
    slow_scenario::{add_timing, select_workers, set_impairments, start_ready_agents},
    world::network::LinkFault,
    world::performance::Impairment,
    world::{FIRST_WORKER_INDEX, World},
};

const BANK_COUNT: u16 = 60;
const ROUND_TRIP_MS: u64 = 20;
const LOSS: f64 = 0.001;
/// The load and each replica's link, for each group: 500 jobs/s and 400 Mbit/s for 20.
const JOBS_PER_SECOND: f64 = 25.0;
const MBIT_PER_SECOND: f64 = 20.0;
/// Until then the groups have seed tables, which make positions small.
const WARM_UP_MS: u64 = 1000;
const HEALTHY_PHASE_MS: u64 = 2000;
const FAULT_PHASE_MS: u64 = 4000;

/// The measurements of one run.
#[derive(Debug)]
pub struct FailoverReport {
    /// The totals.
    pub summary: Summary,
    /// The median and the longest time to a result, of the jobs that arrived in each second. `None`
    /// is a job without one.
    pub latencies_ms: Vec<[Option<u64>; 2]>,
}

/// Runs `seed` on a shard of `group_count` groups.
///
/// # Panics
/// If a promise is violated.
pub fn run_failover_seed(seed: u64, group_count: u16) -> FailoverReport {
    run_in_virtual_time(async {
        let mut world = World::with_size(seed, ShardId(0), Some((BANK_COUNT, group_count)));
        world.contributor_counts = BANK_COUNT.into()..=BANK_COUNT.into();
        let world = Arc::new(add_timing(world, ROUND_TRIP_MS, LOSS));
        (world.run_scenario(seed, run_phases(world.clone()))).await
    })
}

async fn run_phases(world: Arc<World>) -> FailoverReport {
    let agents = start_ready_agents(&world).await;
    let group_count = world.topology.groups.len() as f64;
    let cap = Impairment::Cap(MBIT_PER_SECOND * group_count);
    set_impairments(&world, &Vec::from_iter(0..FIRST_WORKER_INDEX), Some(cap));
    sleep_ms(WARM_UP_MS).await;

    let (mut arrivals, mut seconds) = (Vec::new(), 0.0);
    while seconds * 1000.0 < (HEALTHY_PHASE_MS + FAULT_PHASE_MS) as f64 {
        arrivals.push(Duration::from_secs_f64(seconds));
        let sample = 1.0 - world.random.lock_rng().random::<f64>();
        seconds -= sample.ln() / (JOBS_PER_SECOND * group_count);
    }
    let jobs = (arrivals.iter().zip(agents.iter().cycle()))
        .map(|(&delay, agent)| measure_job(&world, agent, delay));
    let (latencies, ()) = join(join_all(jobs), cut_off_leaders(&world)).await;
    let summarize_second = |jobs: &[(&Duration, Option<u64>)]| {
        let mut values = Vec::from_iter(jobs.iter().map(|job| job.1));
        values.sort_by_key(|value| value.unwrap_or(u64::MAX));
        [values[values.len() / 2], values[values.len() - 1]]
    };
    // Each job's result is audited at its deadline.
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    FailoverReport {
        summary: check_final_state(&world, &agents).await,
        latencies_ms: Vec::from_iter(arrivals.iter().zip(latencies))
            .chunk_by(|left, right| left.0.as_secs() == right.0.as_secs())
            .map(summarize_second)
            .collect(),
    }
}

async fn cut_off_leaders(world: &World) {
    sleep_ms(HEALTHY_PHASE_MS).await;
    let mut processes = select_workers(world, |status| status.is_coordinator);
    processes.push(world.find_leader().expect("the shard has a leader"));
    tracing::info!(?processes, "fault");
    let mut conditions = world.conditions.lock();
    for process in processes {
        for other in 0..world.count_processes() {
            let fault = (
                LinkFault::Hold,
                Timestamp(world.get_true_time().0 + 3_600_000),
            );
            (conditions.link_faults).extend([((process, other), fault), ((other, process), fault)]);
        }
    }
}

/// Submits a job after `delay`, and returns the time until its agent has the result.
async fn measure_job(world: &World, agent: &Agent, delay: Duration) -> Option<u64> {
    sleep(delay).await;
    world.conditions.lock().restart_message_limit();
    let job = world.draw_job(agent.bank, DEFAULT_TIMEOUT_MS, None);
    let (job_id, started_at) = (job.submission.header.job_id, world.get_true_time());
    agent.submit_once(job).await.then_some(())?;
    loop {
        let request = BankRequest::GetJob {
            job_id,
            wait_ms: 500,
        };
        if let Some(BankResponse::Job(record)) = agent.request(request).await {
            match record.state {
                JobState::Completed { .. } => {
                    return Some(world.get_true_time().get_ms_since(started_at));
                }
                JobState::Expired { .. } => return None,
                JobState::Queued | JobState::Leased => {}
            }
        }
    }
}
