//! P8 under overload: three banks meet the production admission control of real replicas and workers.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{BankRequest, BankResponse, JobState};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use futures::{
    FutureExt,
    future::{join, join_all},
};
use rand::Rng;
use tokio::time::sleep;

use crate::{
    Summary,
    agents::Agent,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state},
    slow_scenario::{add_timing, select_workers, set_impairments, start_ready_agents},
    world::performance::Impairment,
    world::{FIRST_WORKER_INDEX, World},
};

const ROUND_TRIP_MS: u64 = 10;
/// Each bank's part of the offered jobs. At four times the capacity, the last is within its fair share.
const BANK_FRACTIONS: [f64; 3] = [0.7, 0.26, 0.04];
/// The stock of each group.
const POOL_JOB_COUNT: u64 = 64;
/// The stock is spent by then, so that the rest of a run shows the lasting goodput.
const WARM_UP_MS: u64 = 6000;
/// Batches of triples finish together, which moves the goodput of 6 s by a sixth.
const DURATION_MS: u64 = 24_000;
/// The jobs in flight that measure the capacity, for each group.
const CLOSED_LOOP_JOB_COUNT: usize = 16;

/// What limits the shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bottleneck {
    /// Every replica's link, which carries the calls for inputs.
    LedgerLinks,
    /// The same, with a capacity near the design's peak.
    FastLedgerLinks,
    /// Every worker's link, and so the production of triples.
    WorkerLinks,
    /// Every worker's CPU.
    WorkerCpus,
}

/// The load of one run.
#[derive(Debug, Clone, Copy)]
pub struct OverloadConditions {
    /// What limits the shard.
    pub bottleneck: Bottleneck,
    /// The offered rate over the capacity.
    pub load_factor: f64,
    /// The jobs' timeout.
    pub timeout_ms: u64,
}

impl OverloadConditions {
    /// Returns conditions under which P8 must hold. Consecutive seeds cycle through them.
    pub fn select(seed: u64) -> Self {
        let bottlenecks = [
            Bottleneck::LedgerLinks,
            Bottleneck::WorkerLinks,
            Bottleneck::WorkerCpus,
        ];
        let loads = [
            (4.0, DEFAULT_TIMEOUT_MS),
            (2.0, DEFAULT_TIMEOUT_MS),
            (4.0, 60_000),
            (2.0, 60_000),
        ];
        let (load_factor, timeout_ms) = loads[(seed / 3 % 4) as usize];
        Self {
            bottleneck: bottlenecks[(seed % 3) as usize],
            load_factor,
            timeout_ms,
        }
    }
}

/// Measures the capacity of `seed` with a fixed number of jobs in flight, and then overloads a new,
/// idle shard of that seed.
///
/// # Panics
/// If a promise is violated, a job expires, the goodput is below 90% of the capacity, or
/// the bank within its fair share is refused.
pub fn run_overload_seed(seed: u64, conditions: OverloadConditions) -> Summary {
    let capacity = run_in_virtual_time(async {
        let world = Arc::new(create_world(seed));
        (world.run_scenario(seed, measure_capacity(world.clone(), conditions.bottleneck))).await
    });
    run_in_virtual_time(async {
        let world = Arc::new(create_world(seed));
        (world.run_scenario(seed, run_overload(world.clone(), conditions, capacity))).await
    })
}

/// Offers `jobs_per_second` to a shard whose workers all have the same `impairment`.
///
/// # Panics
/// If a member is found slow.
pub fn run_uniform_overload_seed(seed: u64, impairment: Impairment, jobs_per_second: f64) {
    let run_load = move |world: Arc<World>| async move {
        let agent = start_ready_agents(&world).await.remove(0);
        set_impairments(&world, &select_workers(&world, |_| true), Some(impairment));
        let load = offer_jobs(world.clone(), agent, jobs_per_second, DEFAULT_TIMEOUT_MS);
        world.scheduler.spawn_task(None, load.map(drop));
        for _ in 0..2 * WARM_UP_MS / 100 {
            sleep_ms(100).await;
            let coordinators =
                select_workers(&world, |status| status.counters.slow_detection_count > 0);
            assert!(
                coordinators.is_empty(),
                "C15: overload has evicted a member"
            );
        }
    };
    run_in_virtual_time(async {
        let world = Arc::new(create_world(seed));
        world.run_scenario(seed, run_load(world.clone())).await
    })
}

fn create_world(seed: u64) -> World {
    let mut world = add_timing(World::new(seed), ROUND_TRIP_MS, 0.0);
    if let Some(config) = &mut world.worker_config {
        config.pool_block_count = POOL_JOB_COUNT * world.policy.count_blocks();
    }
    world
}

async fn start_limited_shard(world: &Arc<World>, bottleneck: Bottleneck) -> Vec<Agent> {
    let agents = start_ready_agents(world).await;
    let (replicas, workers) = (
        0..FIRST_WORKER_INDEX,
        FIRST_WORKER_INDEX..world.count_servers(),
    );
    let (processes, impairment) = match bottleneck {
        Bottleneck::LedgerLinks => (replicas, Impairment::Cap(10.0)),
        Bottleneck::FastLedgerLinks => (replicas, Impairment::Cap(25.0)),
        Bottleneck::WorkerLinks => (workers, Impairment::Cap(150.0)),
        Bottleneck::WorkerCpus => (workers, Impairment::Cpu(0.3)),
    };
    set_impairments(world, &Vec::from_iter(processes), Some(impairment));
    if let Some(model) = &mut world.conditions.lock().performance {
        model.first_input_sender = world.count_servers();
    }
    agents
}

/// Returns the signed results per second of the whole run, and of its part after the warm-up.
async fn measure_goodputs(agent: &Agent) -> [f64; 2] {
    let (mut counts, lasting_ms) = (Vec::new(), DURATION_MS - WARM_UP_MS);
    for duration_ms in [WARM_UP_MS, lasting_ms] {
        sleep_ms(duration_ms).await;
        let Some(BankResponse::Directory(directory)) =
            agent.request(BankRequest::GetDirectory).await
        else {
            panic!("liveness: the ledger did not return its directory");
        };
        counts.push(directory.totals.succeeded_count + directory.totals.failed_count);
    }
    [
        (counts[1], DURATION_MS),
        (counts[1] - counts[0], lasting_ms),
    ]
    .map(|(count, duration_ms)| count as f64 * 1000.0 / duration_ms as f64)
}

async fn measure_capacity(world: Arc<World>, bottleneck: Bottleneck) -> f64 {
    let agents = start_limited_shard(&world, bottleneck).await;
    for agent in agents
        .iter()
        .cycle()
        .take(CLOSED_LOOP_JOB_COUNT * world.topology.groups.len())
    {
        let (agent, job_world) = (agent.clone(), world.clone());
        world.scheduler.spawn_task(None, async move {
            loop {
                let job = job_world.draw_job(agent.bank, DEFAULT_TIMEOUT_MS, None);
                let job_id = job.submission.header.job_id;
                agent.submit_once(job).await;
                let request = BankRequest::GetJob {
                    job_id,
                    wait_ms: 500,
                };
                while let Some(BankResponse::Job(record)) = agent.request(request.clone()).await
                    && matches!(record.state, JobState::Queued | JobState::Leased)
                {}
            }
        });
    }
    measure_goodputs(&agents[0]).await[1]
}

async fn run_overload(world: Arc<World>, conditions: OverloadConditions, capacity: f64) -> Summary {
    let agents = start_limited_shard(&world, conditions.bottleneck).await;
    let offer_jobs = |(agent, fraction): (&Agent, f64)| {
        let rate = fraction * conditions.load_factor * capacity;
        offer_jobs(world.clone(), agent.clone(), rate, conditions.timeout_ms)
    };
    let offers = join_all(agents.iter().zip(BANK_FRACTIONS).map(offer_jobs));
    let (refused_counts, goodputs) = join(offers, measure_goodputs(&agents[0])).await;
    // Each job's result is audited at its deadline.
    for _ in 0..conditions.timeout_ms.div_ceil(DEFAULT_TIMEOUT_MS) {
        world.conditions.lock().restart_message_limit();
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
    }
    let mut summary = check_final_state(&world, &agents).await;
    summary.refused_count = refused_counts.iter().sum();
    tracing::info!(
        ?conditions,
        capacity,
        ?goodputs,
        summary.succeeded_count,
        summary.expired_count,
        ?refused_counts,
        "the overload has ended"
    );
    assert_eq!(summary.expired_count, 0, "P8: admitted jobs expired");
    assert!(
        goodputs.iter().all(|&goodput| goodput >= 0.9 * capacity),
        "P8: the goodput is {goodputs:.1?} of {capacity:.1} jobs/s"
    );
    assert_eq!(
        refused_counts[2], 0,
        "P8: a bank within its fair share was refused"
    );
    summary
}

/// Offers Poisson arrivals at `jobs_per_second` for the whole run, and returns how many were not
/// saved.
async fn offer_jobs(world: Arc<World>, agent: Agent, jobs_per_second: f64, timeout_ms: u64) -> u64 {
    let mut delays = Vec::new();
    let mut seconds = 0.0;
    while seconds * 1000.0 < DURATION_MS as f64 {
        delays.push(Duration::from_secs_f64(seconds));
        seconds -= (1.0 - world.random.lock_rng().random::<f64>()).ln() / jobs_per_second;
    }
    let submit_job = async |delay: Duration| {
        sleep(delay).await;
        !(agent.submit_once(world.draw_job(agent.bank, timeout_ms, None))).await
    };
    let refusals = join_all(delays.into_iter().map(submit_job)).await;
    refusals.into_iter().map(u64::from).sum()
}
