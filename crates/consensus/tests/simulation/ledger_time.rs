//! Ledger time at long round trips and across pauses. The checker compares each entry with true time.

use std::time::Duration;

use bulwark_simulation_runtime::sleep_ms;

use crate::slow_replicas::change_interface;
use crate::world::{ALL, simulate};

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
fn a_paused_majority_continues_although_its_clocks_disagree() {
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
        world.write_until_acknowledged().await;
    });
}

#[test]
fn a_leader_without_ledger_time_hands_over() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (leader, [first, second, stopped @ ..]) = world.converge_shard().await;
            stopped
                .into_iter()
                .for_each(|index| world.crash_replica(index));
            sleep_ms(3000).await;
            world.lock_node(leader).clock_offset_ms = 9000;
            world.lock_node(first).clock_offset_ms = 18_000;
            sleep_ms(3000).await;
            assert_eq!(world.find_leader(), Some(second));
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

/// An open bug: see `journal/bug-unconfirmed-gap-stops-shard.md`.
#[test]
#[should_panic(expected = "no write commits after all clocks have stepped")]
fn a_shard_continues_when_all_clocks_step_at_once() {
    simulate(0, |world| async move {
        let (leader, _) = world.converge_shard().await;
        for index in ALL {
            world.lock_node(index).clock_offset_ms = 9000 * (1 + i64::from(index));
        }
        sleep_ms(3000).await;
        let write = world.write_to(world.find_leader().unwrap_or(leader));
        let result = tokio::time::timeout(Duration::from_secs(5), write).await;
        for index in &ALL[..3] {
            world.lock_node(*index).clock_offset_ms = 0;
        }
        world.converge_shard().await;
        assert_eq!(
            result,
            Ok(true),
            "no write commits after all clocks have stepped"
        );
    });
}
