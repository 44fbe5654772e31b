//! P7 for refusals: a 4xx says that the key has no job, which a leader that is cut off cannot know.

use std::sync::Arc;

use bulwark_consensus::Role;
use bulwark_messages::{
    batch_api::CheckSubmission,
    ledger_api::{BankRequest, LedgerRequest, LedgerResponse},
};
use bulwark_simulation_runtime::run_in_virtual_time;

use crate::{
    scenario::DEFAULT_TIMEOUT_MS,
    slow_scenario::{add_timing, start_ready_agents},
    world::{World, network::LinkFault},
};

const ROUND_TRIP_MS: u64 = 2;

/// Returns the answer of a deposed leader to an invalid repeat of a job that its successor has saved.
///
/// # Panics
/// If the successor refuses the job, or the former leader has stepped down by then.
pub fn run_deposed_leader_seed(seed: u64) -> Option<LedgerResponse> {
    run_in_virtual_time(async {
        let world = Arc::new(add_timing(World::new(seed), ROUND_TRIP_MS, 0.0));
        world
            .run_scenario(seed, repeat_at_deposed_leader(world.clone()))
            .await
    })
}

async fn repeat_at_deposed_leader(world: Arc<World>) -> Option<LedgerResponse> {
    let agent = start_ready_agents(&world).await.remove(0);
    let former = world.find_leader().expect("the shard has a leader");
    let fault = (LinkFault::Drop, world.get_true_time().add_ms(10_000));
    let links = (0..world.count_servers()).flat_map(|other| [(former, other), (other, former)]);
    (world.conditions.lock().link_faults).extend(links.map(|link| (link, fault)));
    let has_successor = || world.find_leader().is_some_and(|leader| leader != former);
    world
        .wait_until("another replica leads", has_successor)
        .await;
    let job = world.draw_job(agent.bank, DEFAULT_TIMEOUT_MS, None);
    let repeat = CheckSubmission {
        timeout_ms: 0,
        ..(*job.submission).clone()
    };
    assert!(agent.submit_once(job).await);
    assert_eq!(
        world.get_replica_status(former).map(|status| status.role),
        Some(Role::Leader)
    );
    let request = LedgerRequest::Bank(
        agent.client.records.get_id(),
        BankRequest::SubmitCheck(repeat.into()),
    );
    agent.client.call_replica(former, &request).await
}
