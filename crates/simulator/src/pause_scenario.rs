//! A pause must cause no double work: at the design's peak, one process pauses for 1 to 10 s.
//!
//! That is at least seven times the design's rate of pauses, which is 2% of the processes each minute.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bulwark_messages::ledger_api::{BankRequest, BankResponse};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use futures::future::join;

use crate::{
    Summary,
    agents::Agent,
    scenario::check_final_state,
    slow_scenario::{add_timing, select_workers, start_ready_agents, submit_jobs},
    world::World,
};

const ROUND_TRIP_MS: u64 = 20;
const HEALTHY_PHASE_MS: u64 = 3000;
/// From the start of the pause. It covers the longest one, and the return of its process.
const FAULT_PHASE_MS: u64 = 17_000;
const MAX_CONSUMPTION_FACTOR: f64 = 1.02;

/// Runs `seed`. Consecutive seeds pause the leader, a coordinator and another member.
///
/// # Panics
/// If a promise is violated, a job is refused, or the jobs consume too many triples.
pub fn run_pause_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(add_timing(World::new(seed), ROUND_TRIP_MS, 0.0));
        world
            .run_scenario(seed, run_phases(world.clone(), seed))
            .await
    })
}

async fn count_discarded_blocks(agent: &Agent) -> u64 {
    let Some(BankResponse::Directory(directory)) = agent.request(BankRequest::GetDirectory).await
    else {
        panic!("liveness: the ledger did not return its directory");
    };
    (directory.groups.iter())
        .map(|group| group.health.discarded_block_count)
        .sum()
}

async fn run_phases(world: Arc<World>, seed: u64) -> Summary {
    let (agents, random) = (start_ready_agents(&world).await, &world.random);
    let is_finished = AtomicBool::new(false);
    let pause_process = async {
        sleep_ms(HEALTHY_PHASE_MS).await;
        let process = match seed % 3 {
            0 => world.find_leader().expect("the shard has a leader"),
            index => random.pick_from(&select_workers(&world, |status| {
                status.is_coordinator == (index == 1)
            })),
        };
        let duration_ms = random.draw_in(1000..=10_000);
        tracing::info!(process, duration_ms, "fault");
        world.scheduler.set_paused(process, true);
        sleep_ms(duration_ms).await;
        world.scheduler.set_paused(process, false);
        world.conditions.lock().restart_message_limit();
        sleep_ms(FAULT_PHASE_MS - duration_ms).await;
        is_finished.store(true, Ordering::Relaxed);
    };
    join(pause_process, submit_jobs(&world, &agents, &is_finished)).await;
    let mut summary = check_final_state(&world, &agents).await;
    summary.consumed_block_count += count_discarded_blocks(&agents[0]).await;
    let factor = summary.consumed_block_count as f64 / summary.needed_block_count as f64;
    tracing::info!(factor, "the pause has ended");
    assert!(
        factor <= MAX_CONSUMPTION_FACTOR,
        "double work: the jobs consumed {factor:.3} times the triples that they needed"
    );
    summary
}
