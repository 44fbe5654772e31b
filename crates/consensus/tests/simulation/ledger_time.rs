//! Ledger time at long round trips and across pauses. The checker compares each entry with true time.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::ReplicaIndex;
use bulwark_simulation_runtime::sleep_ms;

use crate::slow_replicas::change_interface;
use crate::world::{ALL, World, simulate};

async fn assert_no_write_commits(world: &Arc<World>, indexes: &[ReplicaIndex]) {
    for &index in indexes {
        let result = tokio::time::timeout(Duration::from_secs(5), world.write_to(index)).await;
        assert_ne!(result, Ok(true), "replica {index} has ledger time");
    }
}

#[test]
fn replicas_start_and_restart_at_long_round_trips() {
    for round_trip_ms in [120, 200] {
        simulate(0, |world| async move {
            for index in ALL {
                change_interface(&world, index, |link| link.delay_ms = round_trip_ms / 2);
            }
            world.converge_shard().await;
            for index in ALL {
                world.restart_replica(index);
                world.converge_shard().await;
            }
        });
    }
}

#[test]
fn a_paused_majority_waits_until_three_clocks_agree() {
    simulate(0, |world| async move {
        let (leader, [first, second, stopped @ ..]) = world.converge_shard().await;
        world.lock_node(first).clock_offset_ms = 9000;
        world.lock_node(second).clock_offset_ms = -9000;
        sleep_ms(2000).await;
        stopped
            .into_iter()
            .for_each(|index| world.crash_replica(index));
        for is_paused in [true, false] {
            for index in [leader, first, second] {
                world.scheduler.set_paused(index, is_paused);
            }
            sleep_ms(6000).await;
        }
        assert_no_write_commits(&world, &[leader, first, second]).await;
        world.lock_node(first).clock_offset_ms = 0;
        assert_no_write_commits(&world, &[leader, first, second]).await;
        world.lock_node(second).clock_offset_ms = 0;
        world.write_until_acknowledged().await;
    });
}

#[test]
fn a_shard_with_two_wrong_clocks_resumes_when_its_stopped_replicas_return() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (leader, [first, second, stopped @ ..]) = world.converge_shard().await;
            for index in stopped {
                world.crash_replica(index);
            }
            sleep_ms(3000).await;
            world.lock_node(leader).clock_offset_ms = 9000;
            world.lock_node(first).clock_offset_ms = 18_000;
            sleep_ms(3000).await;
            assert_no_write_commits(&world, &[leader, first, second]).await;
            for index in stopped {
                world.restart_replica(index);
            }
            world.write_until_acknowledged().await;
        });
    }
}

#[test]
fn a_leader_without_ledger_time_hands_over() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (leader, [first, _, unreached @ ..]) = world.converge_shard().await;
            world.cut_links(move |from, to| {
                [from, to].contains(&leader) && unreached.iter().any(|i| [from, to].contains(i))
            });
            sleep_ms(3000).await;
            world.lock_node(leader).clock_offset_ms = 9000;
            world.lock_node(first).clock_offset_ms = 18_000;
            sleep_ms(3000).await;
            assert!(world.find_leader().is_some_and(|index| index != leader));
            world.write_until_acknowledged().await;
        });
    }
}

#[test]
fn a_leader_that_reaches_only_two_slow_clocks_hands_over() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (leader, [first, second, unreached @ ..]) = world.converge_shard().await;
            world.cut_links(move |from, to| {
                [from, to].contains(&leader) && unreached.iter().any(|i| [from, to].contains(i))
            });
            for index in [first, second] {
                world.lock_node(index).clock_offset_ms = -5000;
            }
            for _ in 0..3 {
                sleep_ms(7000).await;
                let write = world.write_to(world.find_leader().expect("a leader"));
                let result = tokio::time::timeout(Duration::from_secs(5), write).await;
                assert_eq!(result, Ok(true));
            }
        });
    }
}

#[test]
fn a_shard_whose_clocks_all_step_waits_until_three_agree() {
    simulate(0, |world| async move {
        world.converge_shard().await;
        for index in ALL {
            world.lock_node(index).clock_offset_ms = 9000 * (1 + i64::from(index));
        }
        sleep_ms(3000).await;
        assert_no_write_commits(&world, &ALL).await;
        for index in &ALL[..3] {
            world.lock_node(*index).clock_offset_ms = 0;
        }
        world.converge_shard().await;
    });
}
