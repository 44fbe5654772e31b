//! Forced recoveries, restores, former and foreign disks, and replaced replicas.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{Fence, RESTORE_MARKER, Replica, ReplicaIndex, Role};

use bulwark_simulation_runtime::{Files, SimulatedDisk, sleep_ms};
use tokio::sync::Notify;

use crate::network::Action::{Deliver, Drop, Hold};
use crate::network::Kind::{Probe, Replication, Response};
use crate::random_faults::{Summary, check_seeds, read_seed_range_or, summarize_run};
use crate::recovery_traces::run_trace;
use crate::world::{ALL, REPLICA_COUNT, World, simulate};

fn get_fence(world: &World, index: ReplicaIndex) -> Option<Fence> {
    world.get_status(index)?.fence
}

fn get_recovery_id(world: &World) -> Option<u64> {
    (world.get_replica(world.find_leader()?)?).get_forced_recovery_id()
}

async fn force_replicas(world: &World, indexes: &[ReplicaIndex]) {
    for &index in indexes {
        world.force_recovery(index).await;
    }
}

/// Restarts the leader `election_count` times, and writes under each successor.
async fn change_leaders(world: &Arc<World>, election_count: u64) {
    for _ in 0..election_count {
        world.write_until_acknowledged().await;
        if let Some(leader) = world.find_leader() {
            world.restart_replica(leader);
            (world.wait_until("the leader rejoins", || world.is_recovered(leader))).await;
        }
    }
    world.write_until_acknowledged().await;
}

/// Only A has a write on an intact disk, and it pauses when all five have been forced.
#[test]
fn a_forced_recovery_waits_for_a_holder_that_pauses_after_the_command() {
    run_trace(|world, l, [a, b, c, d]| async move {
        world.crash_replica(b);
        assert!(world.write_to(l).await);
        sleep_ms(100).await;
        for index in [l, c, d] {
            world.restart_with_files(index, Files::new());
        }
        world.start_replica(b);
        sleep_ms(500).await;
        force_replicas(&world, &ALL).await;
        sleep_ms(100).await;
        world.scheduler.set_paused(a, true);
        sleep_ms(30_000).await;
        world.scheduler.set_paused(a, false);
    });
}

#[test]
fn a_forced_recovery_waits_for_a_holder_that_boots_slowly() {
    run_trace(|world, l, [a, b, c, d]| async move {
        world.crash_replica(b);
        assert!(world.write_to(l).await);
        sleep_ms(100).await;
        world.crash_replica(a);
        for index in [l, c, d] {
            world.restart_with_files(index, Files::new());
        }
        world.start_replica(b);
        sleep_ms(100).await;
        force_replicas(&world, &[l, b, c, d]).await;
        sleep_ms(6000).await;
    });
}

#[test]
fn three_forced_empty_replicas_get_the_log_of_unforced_ones() {
    run_trace(|world, l, [a, b, c, d]| async move {
        for index in [b, c, d] {
            world.restart_with_files(index, Files::new());
        }
        for index in [l, a] {
            world.restart_replica(index);
        }
        force_replicas(&world, &[b, c, d]).await;
    });
}

/// The four take a floor with an entry that only L has, and L then fails.
#[test]
fn a_replica_that_waits_for_a_lost_log_can_be_forced() {
    run_trace(|world, l, followers| async move {
        world.set_filter(|_, _, kind| match kind {
            Probe | Response => Deliver,
            _ => Drop,
        });
        assert!(!world.write_to(l).await);
        (ALL.into_iter()).for_each(|index| world.restart_replica(index));
        sleep_ms(500).await;
        world.crash_replica(l);
        sleep_ms(100).await;
        world.heal_links();
        sleep_ms(3000).await;
        assert_eq!(world.find_leader(), None);
        force_replicas(&world, &followers[..3]).await;
        world.write_until_acknowledged().await;
    });
}

#[test]
fn a_second_command_gives_up_a_holder_that_failed_after_the_first() {
    run_trace(|world, l, [a, b, c, d]| async move {
        world.crash_replica(b);
        assert!(world.write_to(l).await);
        sleep_ms(100).await;
        for index in [l, c, d] {
            world.restart_with_files(index, Files::new());
        }
        world.start_replica(b);
        sleep_ms(500).await;
        force_replicas(&world, &[b, c, d]).await;
        sleep_ms(100).await;
        world.crash_replica(a);
        sleep_ms(30_000).await;
        assert_eq!(world.find_leader(), None);
        world.checker.lock().permit_loss(0);
        force_replicas(&world, &[b, c, d]).await;
        world.write_until_acknowledged().await;
    });
}

#[test]
fn a_forced_recovery_under_a_surviving_leader_has_an_id_at_once() {
    run_trace(|world, _, followers| async move {
        for index in followers {
            world.restart_with_files(index, Files::new());
        }
        force_replicas(&world, &followers).await;
        world.converge_shard().await;
        assert!(get_recovery_id(&world).is_some());
    });
}

/// D pauses in a round of probes, and takes its forced floor after the others have recovered.
#[test]
fn a_replica_that_pauses_in_its_forced_poll_starts_no_second_history() {
    run_trace(|world, l, followers @ [a, .., d]| async move {
        let probe_sent = Arc::new(Notify::new());
        let notifier = probe_sent.clone();
        world.set_filter(move |from, to, kind| {
            if (from, to, kind) == (d, a, Probe) {
                notifier.notify_waiters();
            }
            if from == l || to == l { Drop } else { Deliver }
        });
        (followers.into_iter()).for_each(|index| world.restart_replica(index));
        sleep_ms(3000).await;
        force_replicas(&world, &followers).await;
        sleep_ms(3000).await;
        probe_sent.notified().await;
        // The round has three answers, and waits for L's.
        sleep_ms(30).await;
        world.scheduler.set_paused(d, true);
        world.write_until_acknowledged().await;
        let first_id = get_recovery_id(&world);
        sleep_ms(3000).await;
        world.scheduler.set_paused(d, false);
        sleep_ms(3000).await;
        world.write_until_acknowledged().await;
        assert_eq!(get_recovery_id(&world), first_id);
    });
}

/// D has a command, and pauses until the recovered shard is in an election.
#[test]
fn a_command_from_before_a_recovery_starts_no_second_history() {
    run_trace(|world, l, followers @ [.., d]| async move {
        world.crash_replica(l);
        (followers.into_iter()).for_each(|index| world.restart_replica(index));
        sleep_ms(3000).await;
        force_replicas(&world, &followers).await;
        sleep_ms(1000).await;
        world.scheduler.set_paused(d, true);
        world.write_until_acknowledged().await;
        let first_id = get_recovery_id(&world);
        sleep_ms(3000).await;
        world.restart_replica(world.find_leader().expect("a leader"));
        world.scheduler.set_paused(d, false);
        sleep_ms(5000).await;
        world.converge_shard().await;
        assert_eq!(get_recovery_id(&world), first_id);
    });
}

/// D takes a forced floor and stops. The other four then recover with an empty disk in its place.
#[test]
fn a_replica_that_returns_from_an_abandoned_force_starts_no_history() {
    run_trace(|world, l, followers @ [.., d]| async move {
        world.crash_replica(l);
        (followers.into_iter()).for_each(|index| world.restart_replica(index));
        sleep_ms(3000).await;
        world.force_recovery(d).await;
        (world.wait_until("D has a floor", || world.is_recovered(d))).await;
        let forced_files = world.copy_files(d);
        world.restart_with_files(d, Files::new());
        world.converge_shard().await;
        world.restart_with_files(d, forced_files);
        world.converge_shard().await;
        assert_eq!(get_recovery_id(&world), None);
    });
}

/// A lossy recovery would cost the ledger its live jobs.
/// The restored history elects a leader, and ends before the state machine has seen it.
#[test]
fn a_forced_recovery_after_an_unfinished_restore_reports_the_loss() {
    run_trace(|world, l, [a, b, c, d]| async move {
        let mut backup = world.copy_files(l);
        backup.insert(RESTORE_MARKER.into(), Vec::new());
        assert!(world.write_to(l).await);
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        world.set_filter(|_, _, kind| if kind == Replication { Drop } else { Deliver });
        for index in [l, a, b] {
            world.restart_with_files(index, backup.clone());
        }
        sleep_ms(1000).await;
        force_replicas(&world, &[l, a, b]).await;
        sleep_ms(15_000).await;

        for index in [l, a, b] {
            world.restart_replica(index);
        }
        sleep_ms(1000).await;
        world.heal_links();
        force_replicas(&world, &[l, a, b]).await;
        world.write_until_acknowledged().await;
        for index in [c, d] {
            world.restart_with_files(index, Files::new());
        }
    });
}

#[test]
fn a_restored_minority_starts_no_history() {
    run_trace(|world, l, [a, b, ..]| async move {
        let mut backup = world.copy_files(a);
        backup.insert(RESTORE_MARKER.into(), Vec::new());
        assert!(world.write_to(l).await);
        world.restart_with_files(a, backup.clone());
        world.converge_shard().await;
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        for index in [a, b] {
            world.restart_with_files(index, backup.clone());
        }
        world.converge_shard().await;
        assert_eq!(get_recovery_id(&world), None);
    });
}

/// Returns the disk of a shard with a longer log and a higher term than a new one.
fn create_foreign_files(snapshot_interval: Duration) -> Files {
    simulate(100, move |world| async move {
        world.config.lock().snapshot_interval = snapshot_interval;
        world.converge_shard().await;
        change_leaders(&world, 10).await;
        sleep_ms(1000).await;
        world.copy_files(0)
    })
}

/// Without a snapshot the disk names no origin, like one of an earlier release.
#[test]
fn a_running_majority_contradicts_a_foreign_disk_without_an_origin() {
    let files = create_foreign_files(Duration::from_secs(3600));
    simulate(0, |world| async move {
        let (l, [a, ..]) = world.converge_shard().await;
        let term = world.get_term(l);
        world.restart_with_files(a, files);
        sleep_ms(5000).await;
        assert_eq!(get_fence(&world, a), Some(Fence::Diverged));
        assert!(world.write_to(l).await && world.get_term(l) == term);
        let statistics = world.get_replica(l).expect("a leader").get_statistics();
        assert_eq!(statistics.excluded_index, Some(a));
    });
}

/// An open bug: see `journal/bug-replica-accepts-foreign-data.md`.
#[test]
#[should_panic(expected = "VIOLATION: replicas differ")]
fn a_foreign_disk_without_an_origin_replaces_no_log_when_all_replicas_restart() {
    let files = create_foreign_files(Duration::from_secs(3600));
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_secs(3600);
        world.converge_shard().await;
        (ALL.into_iter()).for_each(|index| world.restart_replica(index));
        world.restart_with_files(0, files);
        sleep_ms(5000).await;
    });
}

#[test]
fn a_disk_of_another_shard_is_fenced() {
    let foreign_files = create_foreign_files(Duration::from_millis(300));
    for (seed, restarted_count) in [(0, 1), (1, 1), (2, 5), (3, 5)] {
        let files = foreign_files.clone();
        simulate(seed, |world| async move {
            world.converge_shard().await;
            sleep_ms(4000).await;
            world.checker.lock().has_foreign_disk = true;
            let own_files = world.copy_files(0);
            (0..restarted_count).for_each(|index| world.restart_replica(index));
            world.restart_with_files(0, files.clone());
            sleep_ms(5000).await;
            assert_eq!(get_fence(&world, 0), Some(Fence::Foreign));
            assert_eq!(world.copy_files(0)["snapshot.v1"], files["snapshot.v1"]);
            world.restart_with_files(0, own_files);
            world.converge_shard().await;
        });
    }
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

/// An open bug: see `journal/bug-replaced-replica-still-counts.md`.
#[test]
#[should_panic(expected = "VIOLATION: replicas differ")]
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
        force_replicas(&world, &[l, a, b]).await;
        sleep_ms(15_000).await;
        world.write_until_acknowledged().await;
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
        let mut backup = world.copy_files(l);
        backup.insert(RESTORE_MARKER.into(), Vec::new());
        for index in [l, a, b] {
            boot_with_fast_clock(&world, index).await;
        }
        let former_files = world.copy_files(c);
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        (ALL.into_iter()).for_each(|index| world.restart_with_files(index, backup.clone()));
        world.converge_shard().await;
        world.crash_replica(d);
        world.crash_replica(c);
        world.write_until_acknowledged().await;
        world.restart_with_files(c, former_files);
        sleep_ms(3000).await;
        assert_eq!([l, a, b].map(|index| world.is_recovered(index)), [true; 3]);
        // The first boot has raised the former disk's ballot.
        world.restart_replica(c);
        for _ in 0..3000 {
            sleep_ms(1).await;
            assert_eq!([l, a, b].map(|index| get_fence(&world, index)), [None; 3]);
        }
    });
}

/// Only the disk of L has the incarnations of A and B, which return with empty disks.
#[test]
fn stored_incarnations_cancel_no_forced_recovery() {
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
            force_replicas(&world, &[l, a, b]).await;
            sleep_ms(15_000).await;
            assert_eq!([l, a, b].map(|index| world.is_recovered(index)), [true; 3]);
            world.write_until_acknowledged().await;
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

/// Loses the shard's newest entries in a restore or a forced recovery, and then starts the absent
/// replicas with their former disks.
async fn lose_history(world: &Arc<World>) {
    let random = &world.random;
    let mut indexes = ALL;
    rand::seq::SliceRandom::shuffle(&mut indexes[..], &mut *random.lock_rng());
    let (present, absent) = indexes.split_at(random.draw_in(3..=5) as usize);
    let kept_index = world.lock_node(present[0]).state.index;
    // An applied entry need not be on this disk yet.
    sleep_ms(200).await;
    let mut backup = world.copy_files(present[0]);
    change_leaders(world, random.draw_in(0..=4)).await;
    sleep_ms(random.draw_in(0..=1500)).await;

    // An absent replica is either down or cut off.
    let isolated = absent.to_vec();
    world.cut_links(move |from, to| isolated.contains(&from) != isolated.contains(&to));
    for index in ALL {
        if present.contains(&index) || random.draw_bool(0.5) {
            world.crash_replica(index);
        }
    }
    sleep_ms(1100).await;
    world.checker.lock().permit_loss(kept_index);
    let is_restore = random.draw_bool(0.5);
    if is_restore {
        backup.insert(RESTORE_MARKER.into(), Vec::new());
    }
    let copy_count = if is_restore { random.draw_in(1..=5) } else { 1 };
    for (position, &index) in (0..).zip(present) {
        let files = if position < copy_count {
            backup.clone()
        } else {
            Files::new()
        };
        world.restart_with_files(index, files);
        sleep_ms(random.pick_from(&[0, 0, 1500])).await;
    }
    sleep_ms(500).await;
    let forced_count = random.draw_in(3..=present.len() as u64) as usize;
    for &index in present.iter().rev().take(forced_count) {
        world.force_recovery(index).await;
        sleep_ms(random.pick_from(&[0, 0, 100, 6000])).await;
    }
    let is_serving =
        || present.iter().all(|&index| world.is_recovered(index)) && world.find_leader().is_some();
    world.wait_until("the shard serves", is_serving).await;
    world.write_until_acknowledged().await;
    sleep_ms(random.pick_from(&[300, 1000, 8000])).await;
    world.write_until_acknowledged().await;
    let recovery_count = world.checker.lock().recovery_ids.len();

    world.heal_links();
    for &index in absent {
        if is_restore && random.draw_bool(0.3) {
            world.restart_with_files(index, backup.clone());
        }
        world.start_replica(index);
    }
    sleep_ms(random.draw_in(0..=2000)).await;
    if let Some(leader) = world.find_leader() {
        world.scheduler.set_paused(leader, true);
        sleep_ms(random.draw_in(0..=1000)).await;
        world.scheduler.set_paused(leader, false);
    }
    world.write_until_acknowledged().await;
    let time_ms = world.checker.lock().get_last_state().time_ms;
    for &index in absent {
        let has_joined = || world.lock_node(index).state.time_ms >= time_ms;
        let is_settled = || has_joined() || get_fence(world, index).is_some();
        (world.wait_until("a former replica joins or is fenced", is_settled)).await;
        if !has_joined() {
            world.restart_with_files(index, Files::new());
        }
    }
    world.converge_shard().await;
    assert_eq!(
        world.checker.lock().recovery_ids.len(),
        recovery_count,
        "VIOLATION: a late replica started a history"
    );
}

async fn run_random_histories(world: Arc<World>) -> Summary {
    let random = &world.random;
    world.config.lock().snapshot_interval =
        Duration::from_millis(random.pick_from(&[300, 2000, 30_000]));
    world.conditions.lock().max_delay_ms = random.pick_from(&[1, 8, 40]);
    for index in ALL {
        world.get_disk(index).state.lock().max_latency_ms = random.pick_from(&[0, 2, 20]);
    }
    world.converge_shard().await;
    world.start_load(random.pick_from(&[40, 300]));
    for _ in 0..2 {
        let recovery_count = world.checker.lock().recovery_ids.len();
        lose_history(&world).await;
        assert!(world.checker.lock().recovery_ids.len() > recovery_count);
    }
    summarize_run(&world)
}

#[test]
fn random_histories_keep_every_invariant() {
    check_seeds(read_seed_range_or(0..30), run_random_histories);
}
