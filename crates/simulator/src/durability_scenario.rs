//! P1, although no input is stored: an acknowledged job with time left still gets its verdict after the
//! loss of its group, of any two replicas, or a restart of everything.

use std::sync::Arc;

use bulwark_simulation_runtime::{ProcessIndex, run_in_virtual_time, sleep_ms};
use bulwark_types::{GROUP_SIZE, REPLICA_COUNT};
use futures::future::{join, join_all};

use crate::{
    Summary,
    scenario::check_final_state,
    slow_scenario::start_ready_agents,
    world::{FIRST_WORKER_INDEX, World},
};

const JOB_COUNT: u64 = 60;
/// Some jobs are in each stage at any time.
const JOB_INTERVAL_MS: u64 = 5;
const MAX_DOWNTIME_MS: u64 = 2000;
/// Enough for the downtime, an election and new triples.
const TIMEOUT_MS: u64 = 10_000;

/// Runs `seed`. Consecutive seeds cycle through the losses.
///
/// # Panics
/// If a promise is violated.
pub fn run_durability_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(World::new(seed));
        world
            .run_scenario(seed, run_phases(world.clone(), seed))
            .await
    })
}

async fn run_phases(world: Arc<World>, seed: u64) -> Summary {
    let (agents, random) = (start_ready_agents(&world).await, &world.random);
    let submit_later = async |index: u64| {
        sleep_ms(index * JOB_INTERVAL_MS).await;
        (agents[index as usize % agents.len()].clone())
            .run_job(TIMEOUT_MS, None, true)
            .await
    };
    let lose_processes = async {
        let duration_ms = JOB_COUNT * JOB_INTERVAL_MS;
        sleep_ms(random.draw_in(duration_ms / 3..=duration_ms)).await;
        let leader = world.find_leader().expect("the shard has a leader");
        let replicas = [
            leader,
            (leader + random.draw_in(1..=4) as u8) % REPLICA_COUNT as u8,
        ];
        let group_index = random.draw_in(0..=world.topology.groups.len() as u64 - 1) as usize;
        let members = (FIRST_WORKER_INDEX..)
            .skip(group_index * GROUP_SIZE)
            .take(GROUP_SIZE);
        let (processes, is_restarted): (Vec<ProcessIndex>, _) = match seed % 4 {
            0 => (members.collect(), false),
            1 => (replicas.into(), false),
            2 => (members.chain(replicas).collect(), false),
            _ => ((0..world.count_processes()).collect(), true),
        };
        tracing::info!(?processes, is_restarted, "fault");
        processes
            .iter()
            .for_each(|&process| world.crash_process(process));
        let restart_later = async |process| {
            sleep_ms(random.draw_in(0..=MAX_DOWNTIME_MS)).await;
            world.start_process(process);
        };
        join_all(
            processes
                .into_iter()
                .filter(|_| is_restarted)
                .map(restart_later),
        )
        .await;
    };
    join(lose_processes, join_all((0..JOB_COUNT).map(submit_later))).await;
    check_final_state(&world, &agents).await
}
