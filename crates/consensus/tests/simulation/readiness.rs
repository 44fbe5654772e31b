//! A replica that reports no lag can complete a majority.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{Lag, ReplicaIndex};

use bulwark_simulation_runtime::sleep_ms;

use crate::network::{Action, Kind};
use crate::scenarios::start_loaded_shard;
use crate::world::{World, simulate};

fn check_lag(world: &World, index: ReplicaIndex) -> Option<Lag> {
    world.get_replica(index).expect("a replica").check_lag()
}

async fn wait_for_lag(world: &World, index: ReplicaIndex, expected: Option<Lag>) {
    let description = format!("the lag is {expected:?}");
    (world.wait_until(&description, || check_lag(world, index) == expected)).await;
}

/// Returns a follower that resumes now, and two other followers.
async fn pause_until_excluded(world: &Arc<World>) -> (ReplicaIndex, [ReplicaIndex; 2]) {
    let (_, [paused, _, others @ ..]) = start_loaded_shard(world).await;
    wait_for_lag(world, paused, None).await;
    world.scheduler.set_paused(paused, true);
    sleep_ms(2500).await;
    world.scheduler.set_paused(paused, false);
    (paused, others)
}

#[test]
fn two_replicas_may_stop_once_a_returning_one_reports_no_lag() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (paused, others) = pause_until_excluded(&world).await;
            wait_for_lag(&world, paused, None).await;
            others
                .into_iter()
                .for_each(|index| world.crash_replica(index));
            sleep_ms(1000).await;
            world.write_until_acknowledged().await;
        });
    }
}

#[test]
#[should_panic(expected = "three running replicas have no leader")]
fn an_excluded_replica_completes_a_majority() {
    simulate(0, |world| async move {
        let (paused, others) = pause_until_excluded(&world).await;
        others
            .into_iter()
            .for_each(|index| world.crash_replica(index));
        wait_for_lag(&world, paused, Some(Lag::Excluded)).await;
        sleep_ms(5000).await;
        assert!(
            world.find_leader().is_some(),
            "three running replicas have no leader"
        );
    });
}

#[test]
#[should_panic(expected = "KH2: four running replicas have no leader")]
fn four_replicas_serve_after_a_restart_of_all_five() {
    simulate(0, |world| async move {
        start_loaded_shard(&world).await;
        (0..5).for_each(|index| world.crash_replica(index));
        (0..4).for_each(|index| world.start_replica(index));
        sleep_ms(10_000).await;
        assert!(
            world.find_leader().is_some(),
            "KH2: four running replicas have no leader"
        );
    });
}

#[test]
fn a_follower_reports_lag_only_while_it_lacks_entries() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_secs(1);
        let (_, [follower, dead, ..]) = start_loaded_shard(&world).await;
        world.crash_replica(dead);
        wait_for_lag(&world, follower, None).await;
        for _ in 0..50 {
            sleep_ms(100).await;
            assert_eq!(check_lag(&world, follower), None);
        }
        world.set_filter(move |_, to, kind| match kind {
            Kind::Replication if to == follower => Action::Drop,
            _ => Action::Deliver,
        });
        sleep_ms(8000).await;
        world.lock_node(follower).machine.restore_ms = 5000;
        world.heal_links();
        sleep_ms(3000).await;
        assert_eq!(check_lag(&world, follower), Some(Lag::Behind));
        world.lock_node(follower).machine.restore_ms = 0;
        wait_for_lag(&world, follower, None).await;
    });
}
