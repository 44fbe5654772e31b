//! Availability and resource bounds, in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bulwark_consensus::{ReplicaIndex, Role, Urgency};

use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::network::{Action, Kind};
use crate::world::{ALL, World, simulate};

/// Returns the longest time without an acknowledgement since `start_ms`.
pub fn measure_outage_ms(world: &World, start_ms: u64) -> u64 {
    let mut times_ms = world.checker.lock().acknowledgement_times_ms.clone();
    times_ms.retain(|time_ms| *time_ms >= start_ms);
    times_ms.extend([start_ms, world.get_time_ms()]);
    times_ms.sort();
    times_ms
        .windows(2)
        .map(|pair| pair[1] - pair[0])
        .max()
        .unwrap_or(0)
}

pub fn set_round_trip(world: &World, round_trip_ms: u64) {
    let mut conditions = world.conditions.lock();
    (conditions.min_delay_ms, conditions.max_delay_ms) = (round_trip_ms / 2, round_trip_ms / 2 + 1);
}

pub async fn start_loaded_shard(world: &Arc<World>) -> (ReplicaIndex, [ReplicaIndex; 4]) {
    let roles = world.converge_shard().await;
    world.start_load(6);
    sleep_ms(200).await;
    roles
}

type LeaderFault = fn(&World, ReplicaIndex);

#[test]
fn a_leader_failure_interrupts_writes_for_at_most_500_ms() {
    let faults: [(&str, LeaderFault); 3] = [
        ("kill", |world, leader| world.crash_replica(leader)),
        ("pause", |world, leader| {
            world.scheduler.set_paused(leader, true)
        }),
        ("isolate", |world, leader| {
            world.cut_links(move |from, to| from == leader || to == leader)
        }),
    ];
    for round_trip_ms in [0, 20] {
        for (name, fault) in faults {
            let measure = |seed| {
                simulate(seed, |world| async move {
                    set_round_trip(&world, round_trip_ms);
                    let (leader, _) = start_loaded_shard(&world).await;
                    let start_ms = world.get_time_ms();
                    fault(&world, leader);
                    sleep_ms(1000).await;
                    assert!(name == "pause" || !world.has_role(leader, Role::Leader));
                    measure_outage_ms(&world, start_ms)
                })
            };
            let mut outages_ms: Vec<_> = (0..40).map(measure).collect();
            outages_ms.sort();
            println!(
                "{name}, {round_trip_ms} ms round trip: median {} ms, worst {} ms",
                outages_ms[20], outages_ms[39]
            );
            assert!(outages_ms[39] <= 500);
        }
    }
}

/// One election takes three writes at the candidate and two at a voter. The first entry and the client's follow.
fn assert_failover_costs_only_writes(latency_ms: u64) {
    for seed in 0..20 {
        let outage_ms = simulate(seed, |world| async move {
            set_round_trip(&world, 20);
            let (leader, _) = world.converge_shard().await;
            for index in ALL {
                world.get_disk(index).state.lock().added_latency_ms = latency_ms;
            }
            world.start_load(6);
            sleep_ms(2000).await;
            let start_ms = world.get_time_ms();
            world.crash_replica(leader);
            sleep_ms(10 * latency_ms + 500).await;
            measure_outage_ms(&world, start_ms)
        });
        assert!(
            outage_ms <= 500 + 7 * latency_ms,
            "the failover took more than one election's writes: {outage_ms} ms with seed {seed}"
        );
    }
}

#[test]
fn a_leader_failure_on_slow_disks_costs_only_their_writes() {
    [100, 300]
        .into_iter()
        .for_each(assert_failover_costs_only_writes);
}

#[test]
#[should_panic(expected = "the failover took more than one election's writes")]
fn a_leader_failure_on_very_slow_disks_costs_only_their_writes() {
    assert_failover_costs_only_writes(500);
}

#[test]
fn a_deposed_leader_serves_no_stale_read() {
    for seed in 0..20 {
        simulate(seed, |world| async move {
            let (leader, _) = world.converge_shard().await;
            world.scheduler.set_paused(leader, true);
            world.cut_links(move |from, to| from == leader || to == leader);
            world
                .wait_until("another replica leads", || {
                    world.find_leader() != Some(leader)
                })
                .await;
            world.write_until_acknowledged().await;
            futures::join!(world.read_from(leader), async {
                world.scheduler.set_paused(leader, false)
            });
            assert_eq!(world.checker.lock().read_count, 0);
        });
    }
}

#[test]
fn a_leader_that_cannot_receive_is_replaced() {
    simulate(0, |world| async move {
        let (leader, _) = start_loaded_shard(&world).await;
        let start_ms = world.get_time_ms();
        world.cut_links(move |_, to| to == leader);
        sleep_ms(3000).await;
        assert!(measure_outage_ms(&world, start_ms) <= 700);
    });
}

#[test]
fn slow_disks_and_unstable_followers_cause_no_election() {
    simulate(0, |world| async move {
        set_round_trip(&world, 20);
        let (leader, [isolated, restarted, ..]) = start_loaded_shard(&world).await;
        let term = world.get_term(leader);
        ALL.into_iter()
            .for_each(|index| world.get_disk(index).state.lock().max_latency_ms = 400);
        for _ in 0..5 {
            world.cut_links(move |from, to| from == isolated || to == isolated);
            world.restart_replica(restarted);
            sleep_ms(2000).await;
            world.heal_links();
            sleep_ms(2000).await;
        }
        assert_eq!(
            (world.find_leader(), world.get_term(leader)),
            (Some(leader), term)
        );
        assert_eq!(world.checker.lock().unknown_count, 0);
    });
}

#[test]
fn a_leader_with_a_stuck_disk_commits_through_its_followers() {
    simulate(0, |world| async move {
        let (leader, _) = start_loaded_shard(&world).await;
        let start_ms = world.get_time_ms();
        world.get_disk(leader).state.lock().max_latency_ms = 3_600_000;
        sleep_ms(3000).await;
        assert!(measure_outage_ms(&world, start_ms) <= 100);
    });
}

/// No sync of the leader is long enough for a handover.
#[test]
fn the_snapshots_of_a_leader_with_a_slow_disk_delay_no_write() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_secs(2);
        let (leader, _) = start_loaded_shard(&world).await;
        let start_ms = world.get_time_ms();
        world.get_disk(leader).state.lock().max_latency_ms = 680;
        sleep_ms(10_000).await;
        let outage_ms = measure_outage_ms(&world, start_ms);
        assert!(outage_ms <= 100, "{outage_ms} ms");
    });
}

#[test]
fn an_election_completes_on_disks_slower_than_the_timeout() {
    simulate(0, |world| async move {
        ALL.into_iter()
            .for_each(|index| world.get_disk(index).state.lock().max_latency_ms = 1000);
        world.converge_shard().await;
    });
}

#[test]
fn a_rolling_restart_leaves_no_outcome_unknown() {
    for seed in 0..10 {
        simulate(seed, |world| async move {
            start_loaded_shard(&world).await;
            let start_ms = world.get_time_ms();
            for index in ALL {
                let replica = world.get_replica(index).unwrap();
                world
                    .scheduler
                    .run_on(index, async move { replica.shutdown().await })
                    .await;
                sleep_ms(1).await;
                world.restart_replica(index);
                world
                    .wait_until("the replica recovers", || world.is_recovered(index))
                    .await;
            }
            assert_eq!(world.checker.lock().unknown_count, 0);
            let outage_ms = measure_outage_ms(&world, start_ms);
            assert!(
                outage_ms <= 100,
                "seed {seed}: writes stopped for {outage_ms} ms"
            );
        });
    }
}

#[test]
fn full_disks_stop_replicas_and_acknowledge_nothing() {
    simulate(0, |world| async move {
        let (leader, [a, b, c, _]) = world.converge_shard().await;
        [a, b, c]
            .into_iter()
            .for_each(|index| world.get_disk(index).state.lock().is_full = true);
        assert!(!world.write_to(leader).await);
        for index in [a, b, c] {
            let status = world.get_status(index).unwrap();
            assert_eq!(status.role, Role::Stopped);
            assert!(status.failure.unwrap().contains("no storage space"));
            world.crash_replica(index);
        }
        world.converge_shard().await;
    });
}

#[test]
fn a_jumping_clock_on_the_leader_does_not_move_ledger_time() {
    simulate(0, |world| async move {
        let (leader, _) = start_loaded_shard(&world).await;
        let start_ms = world.get_time_ms();
        for offset_ms in [5000, -5000, 3_600_000] {
            world.lock_node(leader).clock_offset_ms = offset_ms;
            sleep_ms(2000).await;
        }
        assert!(measure_outage_ms(&world, start_ms) <= 100);
    });
}

#[test]
fn slow_and_dead_followers_do_not_fill_the_log() {
    simulate(0, |world| async move {
        const MAX_LOG_BYTES: u64 = 200_000;
        world.config.lock().snapshot_threshold_bytes = 20_000;
        world.config.lock().max_log_bytes = MAX_LOG_BYTES;
        let (_, [slow, dead, ..]) = start_loaded_shard(&world).await;
        let start_ms = world.get_time_ms();
        world.lock_node(slow).machine.apply_ms = 20;
        world.crash_replica(dead);
        for _ in 0..300 {
            sleep_ms(100).await;
            for index in ALL.into_iter().filter(|index| *index != dead) {
                let disk_bytes: usize = world.copy_files(index).values().map(Vec::len).sum();
                assert!(disk_bytes as u64 <= 2 * MAX_LOG_BYTES);
                assert!(
                    world.get_replica(index).unwrap().get_statistics().log_bytes
                        <= 2 * MAX_LOG_BYTES
                );
            }
        }
        assert!(measure_outage_ms(&world, start_ms) <= 100);
    });
}

#[test]
fn a_restore_of_two_minutes_does_not_disturb_the_shard() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = std::time::Duration::from_secs(5);
        ALL.into_iter()
            .for_each(|index| world.lock_node(index).machine.snapshot_padding_bytes = 2_500_000);
        let (leader, [replaced, ..]) = world.converge_shard().await;
        world.start_load(100);
        sleep_ms(11_000).await;
        let term = world.get_term(leader);
        world.lock_node(replaced).machine.restore_ms = 120_000;
        world.restart_with_files(replaced, Files::new());
        sleep_ms(100_000).await;
        assert!(world.has_role(replaced, Role::Recovering));
        world.lock_node(replaced).machine.restore_ms = 100;
        world.converge_shard().await;
        assert_eq!(
            (
                world.get_term(leader),
                world.checker.lock().peer_restore_count
            ),
            (term, 2)
        );
    });
}

#[test]
fn entries_grow_with_the_load_and_an_idle_leader_adds_no_wait() {
    simulate(0, |world| async move {
        let (leader, _) = world.converge_shard().await;
        let measure_write_ms = async |offset_ms| {
            sleep_ms(offset_ms).await;
            let start_ms = world.get_time_ms();
            assert!(world.write_to(leader).await);
            world.get_time_ms() - start_ms
        };
        let first_count = world.conditions.lock().message_count;
        let latencies_ms =
            futures::future::join_all((0..16_000).map(|index| measure_write_ms(index / 8))).await;
        let message_count = world.conditions.lock().message_count - first_count;
        // An entry for each write would take 8 messages.
        assert!(message_count < 1300, "{message_count}");
        // The longest interval, a round trip of up to 2 ms and two fsyncs of 2 ms.
        assert!(latencies_ms.into_iter().max() <= Some(16 + 6));
        for _ in 0..20 {
            assert!(measure_write_ms(20).await <= 6);
        }
    });
}

#[test]
fn heartbeats_replace_the_probes_of_a_leader() {
    simulate(0, |world| async move {
        let (leader, _) = world.converge_shard().await;
        sleep_ms(1000).await;
        let probe_count = Arc::new(AtomicU64::new(0));
        let counter = probe_count.clone();
        world.set_filter(move |from, _, kind| {
            counter.fetch_add(
                u64::from(from == leader && kind == Kind::Probe),
                Ordering::Relaxed,
            );
            Action::Deliver
        });
        sleep_ms(10_000).await;
        // Every replica probes four peers twice a second for ledger time.
        let probe_count = probe_count.load(Ordering::Relaxed);
        assert!(probe_count <= 80, "{probe_count}");
    });
}

#[test]
fn a_deferrable_command_waits_for_the_next_entry_or_42_ms() {
    simulate(0, |world| async move {
        let (leader, _) = world.converge_shard().await;
        let replica = world.get_replica(leader).unwrap();
        for (has_successor, expected_ms) in [(false, 41..55), (true, 10..24)] {
            let start_ms = world.get_time_ms();
            let id = world.checker.lock().record_proposal(start_ms);
            let command = id.to_le_bytes().to_vec().into();
            let proposal = replica.propose_with_urgency(command, Urgency::Deferrable);
            sleep_ms(10).await;
            assert!(!has_successor || world.write_to(leader).await);
            proposal.await.unwrap();
            assert!(expected_ms.contains(&(world.get_time_ms() - start_ms)));
        }
    });
}
