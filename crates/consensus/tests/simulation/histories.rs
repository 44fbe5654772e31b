//! Replaced replicas, and two processes with one key.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{Fence, Replica, ReplicaIndex, Role};

use bulwark_simulation_runtime::{Files, SimulatedDisk, sleep_ms};

use crate::network::Action::{Deliver, Drop, Hold};
use crate::network::Kind::{Probe, Replication, Response};
use crate::world::{ALL, REPLICA_COUNT, World, simulate};

pub fn get_fence(world: &World, index: ReplicaIndex) -> Option<Fence> {
    world.get_status(index)?.fence
}

/// A has been replaced, and only B knows. So L, A and B are no majority.
#[test]
fn a_replaced_replica_completes_no_majority() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (l, [a, b, c, d]) = world.converge_shard().await;
            world.cut_links(move |from, to| [c, d].contains(&from) || [c, d].contains(&to));
            world.lock_node(b).replaced_index = Some(a);
            for _ in 0..10 {
                for index in [l, a, b] {
                    assert!(!world.write_to(index).await, "VIOLATION: A was counted");
                }
                sleep_ms(300).await;
            }
            assert_eq!(get_fence(&world, a), Some(Fence::Replaced));
            world.heal_links();
            world.write_until_acknowledged().await;
        });
    }
}

/// The former A acknowledges an entry. L learns of the replacement before B's acknowledgement.
#[test]
fn a_leader_discards_the_acknowledgement_of_a_replaced_replica() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (l, [a, b, c, d]) = world.converge_shard().await;
            world.set_filter(move |_, to, kind| match kind {
                Replication if to != a => Hold,
                _ => Deliver,
            });
            let install_revision = async {
                sleep_ms(20).await;
                for index in [l, b] {
                    world.lock_node(index).replaced_index = Some(a);
                }
                world.cut_links(move |from, to| {
                    [a, c, d].contains(&from) || [a, c, d].contains(&to)
                });
            };
            let (is_acknowledged, ()) = futures::join!(world.write_to(l), install_revision);
            assert!(!is_acknowledged, "VIOLATION: A was counted");
            world.heal_links();
            world.write_until_acknowledged().await;
        });
    }
}

/// A copy of A calls B and C, while L and D call A.
#[test]
fn two_processes_with_one_key_complete_no_two_majorities() {
    simulate(0, |world| async move {
        let (l, [a, b, c, _]) = world.converge_shard().await;
        sleep_ms(100).await;
        // The checker has one state for each index.
        world.conditions.lock().is_data_loss_accepted = true;
        let copy = start_copy(&world, a).await;
        sleep_ms(100).await;
        world.set_filter(move |from, to, kind| match kind {
            Response => Deliver,
            _ if [b, c].contains(&from) || (from == a) != [b, c].contains(&to) => Drop,
            _ => Deliver,
        });
        sleep_ms(1000).await;
        let is_acknowledged = copy.propose(vec![0; 8].into()).await.is_ok();
        assert!(
            !(is_acknowledged && world.write_to(l).await),
            "both sides of a partition acknowledge writes"
        );
    });
}

/// Starts a second process of replica `index`, which no peer's call reaches.
async fn start_copy(world: &Arc<World>, index: ReplicaIndex) -> Replica<u64> {
    let disk = SimulatedDisk::new(world.random.clone());
    disk.state.lock().files = world.copy_files(index);
    *world.second_disk.lock() = Some((index, disk.clone()));
    world.boot_process(REPLICA_COUNT, index, disk).await
}

/// A is paused while its copy recovers. L and D then restart in turn, and must still not count A.
#[test]
fn a_superseded_process_completes_no_majority_after_its_peers_restart() {
    simulate(0, |world| async move {
        let (l, [a, b, c, d]) = world.converge_shard().await;
        sleep_ms(100).await;
        world.scheduler.set_paused(a, true);
        let copy = start_copy(&world, a).await;
        let has_recovered = || copy.watch_status().borrow().role == Role::Follower;
        world.wait_until("the copy recovers", has_recovered).await;
        world.scheduler.set_paused(REPLICA_COUNT, true);
        for index in [d, l] {
            world.restart_replica(index);
            (world.wait_until("the replica rejoins", || world.is_recovered(index))).await;
        }
        world.cut_links(move |from, to| [b, c].contains(&from) || [b, c].contains(&to));
        world.scheduler.set_paused(a, false);
        for _ in 0..10 {
            for index in [l, a, d] {
                assert!(!world.write_to(index).await, "VIOLATION: A was counted");
            }
            sleep_ms(300).await;
        }
        world.heal_links();
        world.converge_shard().await;
    });
}

#[test]
fn a_copy_completes_no_majority_after_all_its_peers_restart() {
    (0..5).for_each(|seed| restart_peers_of_paused_copy(seed, Duration::from_millis(300)));
}

#[test]
fn a_copy_completes_no_majority_before_the_first_snapshot() {
    (0..5).for_each(|seed| restart_peers_of_paused_copy(seed, Duration::from_secs(3600)));
}

/// A is paused while its copy recovers, and the copy while all four peers restart and poll A.
fn restart_peers_of_paused_copy(seed: u64, snapshot_interval: Duration) {
    simulate(seed, move |world| async move {
        world.config.lock().snapshot_interval = snapshot_interval;
        let (l, [a, b, c, d]) = world.converge_shard().await;
        sleep_ms(1000).await;
        // A waiting request would tell A of its copy.
        world.set_filter(move |_, to, kind| match kind {
            Response => Deliver,
            _ if to == a => Drop,
            _ => Deliver,
        });
        world.scheduler.set_paused(a, true);
        // So would the response to its last probe.
        sleep_ms(100).await;
        let copy = start_copy(&world, a).await;
        let has_recovered = || copy.watch_status().borrow().role == Role::Follower;
        world.wait_until("the copy recovers", has_recovered).await;
        sleep_ms(100).await;
        world.scheduler.set_paused(REPLICA_COUNT, true);
        for index in [l, b, c, d] {
            world.crash_replica(index);
        }
        world.set_filter(|_, _, kind| match kind {
            Probe | Response => Deliver,
            _ => Drop,
        });
        sleep_ms(100).await;
        world.scheduler.set_paused(a, false);
        for index in [l, b, c, d] {
            world.start_replica(index);
        }
        sleep_ms(1000).await;
        world.cut_links(move |from, to| [c, d].contains(&from) || [c, d].contains(&to));
        world.write_until_acknowledged().await;

        for index in [l, a, b] {
            world.scheduler.set_paused(index, true);
        }
        world.heal_links();
        world.scheduler.set_paused(REPLICA_COUNT, false);
        sleep_ms(5000).await;
        let write = copy.propose(vec![0; 8].into()).await;
        assert!(write.is_err(), "VIOLATION: the copy was counted");
        assert_eq!(copy.watch_status().borrow().fence, Some(Fence::Duplicated));
    });
}

/// After such a restart, a copy can be the first process of its index that any peer knows.
#[test]
fn restarted_replicas_store_the_first_incarnation_of_each_peer() {
    simulate(0, |world| async move {
        world.converge_shard().await;
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        sleep_ms(1000).await;
        world.converge_shard().await;
        sleep_ms(100).await;
        for index in ALL {
            let data = world.copy_files(index).remove("incarnations.v1");
            let (incarnations, _): (Vec<u64>, _) =
                bulwark_consensus::decode_frame(3, &data.unwrap_or_default()).unwrap_or_default();
            assert_eq!(incarnations.iter().filter(|value| **value > 0).count(), 5);
        }
    });
}

/// A and B once booted with a fast clock, and return with empty disks. Each needs the other's probe.
#[test]
fn two_superseded_replicas_reclaim_their_indexes_beside_one_peer() {
    simulate(0, |world| async move {
        let (l, [a, b, c, d]) = world.converge_shard().await;
        for index in [a, b] {
            boot_with_fast_clock(&world, index).await;
        }
        (([a, b, c, d]).into_iter()).for_each(|index| world.crash_replica(index));
        // Both learn the former incarnations before they reach each other.
        world.cut_links(move |from, to| from != l && to != l);
        for index in [a, b] {
            world.restart_with_files(index, Files::new());
        }
        sleep_ms(1000).await;
        assert_eq!(get_fence(&world, a), Some(Fence::Duplicated));
        world.heal_links();
        sleep_ms(1000).await;
        assert_eq!([a, b].map(|index| get_fence(&world, index)), [None; 2]);
        world.recover_from_survivors([l, a, b]).await;
    });
}

#[test]
fn a_boot_with_a_fast_clock_supersedes_no_later_boot_on_the_same_disk() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_millis(300);
        let (l, [a, ..]) = world.converge_shard().await;
        sleep_ms(1000).await;
        boot_with_fast_clock(&world, a).await;
        // With one peer, it could not reclaim its index.
        world.cut_links(move |from, to| from != l && to != l);
        world.restart_replica(a);
        sleep_ms(1000).await;
        assert_eq!(get_fence(&world, a), None);
    });
}

/// The former disk of C has incarnations of L, A and B that the restore has lost.
#[test]
fn a_former_disk_supersedes_no_replica_of_a_restored_shard() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_millis(300);
        let (l, [a, b, c, d]) = world.converge_shard().await;
        sleep_ms(1000).await;
        let backup = world.copy_files(l);
        for index in [l, a, b] {
            boot_with_fast_clock(&world, index).await;
        }
        let (former_files, former_config) = (world.copy_files(c), world.config.lock().clone());
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        let files = world.declare_epoch([l, a, b], backup).await;
        (ALL.into_iter()).for_each(|index| world.join_epoch(index, files.clone()));
        world.converge_shard().await;
        world.crash_replica(d);
        world.crash_replica(c);
        world.write_until_acknowledged().await;
        world.lock_node(c).config = Some(former_config);
        world.restart_with_files(c, former_files);
        sleep_ms(3000).await;
        assert_eq!([l, a, b].map(|index| world.is_recovered(index)), [true; 3]);
        world.restart_replica(c);
        for _ in 0..3000 {
            sleep_ms(1).await;
            assert_eq!([l, a, b].map(|index| get_fence(&world, index)), [None; 3]);
        }
    });
}

/// Only the disk of L has the incarnations of A and B, which return with empty disks.
#[test]
fn stored_incarnations_cancel_no_declared_recovery() {
    for command_delay_ms in [100, 3000] {
        simulate(0, move |world| async move {
            world.config.lock().snapshot_interval = Duration::from_millis(300);
            let (l, [a, b, ..]) = world.converge_shard().await;
            sleep_ms(1000).await;
            for index in [a, b] {
                boot_with_fast_clock(&world, index).await;
            }
            (ALL.into_iter()).for_each(|index| world.crash_replica(index));
            world.start_replica(l);
            for index in [a, b] {
                world.restart_with_files(index, Files::new());
            }
            sleep_ms(command_delay_ms).await;
            world.recover_from_survivors([l, a, b]).await;
        });
    }
}

async fn boot_with_fast_clock(world: &Arc<World>, index: ReplicaIndex) {
    world.lock_node(index).clock_offset_ms = 600_000;
    world.restart_replica(index);
    sleep_ms(1000).await;
    world.lock_node(index).clock_offset_ms = 0;
    world.converge_shard().await;
}

#[test]
fn the_process_that_the_peers_call_supersedes_its_copy() {
    for (seed, copy_clock_offset_ms) in [(0, 0), (1, 0), (2, -9000), (3, 9000)] {
        simulate(seed, |world| async move {
            let (leader, [follower, ..]) = world.converge_shard().await;
            let index = if seed % 2 == 0 { follower } else { leader };
            world.start_load(40);
            world.lock_node(index).clock_offset_ms = copy_clock_offset_ms;
            let copy = start_copy(&world, index).await;
            world.lock_node(index).clock_offset_ms = 0;
            sleep_ms(3000).await;
            world.converge_shard().await;
            assert_eq!(copy.watch_status().borrow().fence, Some(Fence::Duplicated));
        });
    }
}

/// The peers lose power as soon as the copy has its floor.
#[test]
fn an_incarnation_is_durable_before_its_probe_is_answered() {
    simulate(0, |world| async move {
        let (l, [a, b, c, d]) = world.converge_shard().await;
        sleep_ms(100).await;
        let read_stored = |index| {
            let data = world
                .copy_files(index)
                .remove("incarnations.v1")
                .expect("a file");
            bulwark_consensus::decode_frame::<Vec<u64>>(3, &data)
                .expect("a frame")
                .0[usize::from(a)]
        };
        let former = read_stored(l);
        world.scheduler.set_paused(a, true);
        for index in [l, b, c, d] {
            world.get_disk(index).state.lock().max_latency_ms = 600;
        }
        let copy = start_copy(&world, a).await;
        world
            .wait_until("the copy has a floor", || {
                copy.watch_status().borrow().term > 0
            })
            .await;
        [l, b, c, d]
            .into_iter()
            .for_each(|index| world.crash_replica(index));
        assert!(
            [l, b, c, d]
                .into_iter()
                .filter(|&index| read_stored(index) > former)
                .count()
                >= 3
        );
    });
}
