//! New epochs, and replicas of former epochs or other clusters.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{Fence, Position, ReplicaIndex, Role, read_stored_log};
use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::histories::get_fence;
use crate::network::Action::{Deliver, Drop};
use crate::network::Kind::{Probe, Replication, Response};
use crate::random_faults::{Summary, check_seeds, read_seed_range_or, summarize_run};
use crate::recovery_traces::run_trace;
use crate::world::{ALL, REPLICA_COUNT, World, simulate};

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

/// Only A has a write on an intact disk. It gets the copy, and starts long after the other founders.
#[test]
fn a_new_epoch_waits_for_a_replica_with_its_copy() {
    run_trace(|world, l, [a, b, c, d]| async move {
        world.crash_replica(b);
        assert!(world.write_to(l).await);
        sleep_ms(100).await;
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        let files = world.declare_epoch([a, b, c], world.copy_files(a)).await;
        [l, b, c, d]
            .into_iter()
            .for_each(|index| world.join_epoch(index, Files::new()));
        sleep_ms(30_000).await;
        assert!(
            [l, b, c, d]
                .into_iter()
                .all(|index| world.has_role(index, Role::Recovering))
        );
        world.join_epoch(a, files);
    });
}

/// The four take a floor with an entry that only L has, and L then fails.
#[test]
fn replicas_that_wait_for_a_lost_log_can_start_a_new_epoch() {
    run_trace(|world, l, [a, b, c, _]| async move {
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
        world.recover_from_survivors([a, b, c]).await;
    });
}

/// The first new epoch elects a leader, and ends before the state machine has seen it.
#[test]
fn a_recovery_of_an_unfinished_epoch_applies_both_first_entries() {
    run_trace(|world, l, [a, b, ..]| async move {
        let backup = world.copy_files(l);
        assert!(world.write_to(l).await);
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        world.set_filter(|_, _, kind| if kind == Replication { Drop } else { Deliver });
        let files = world.declare_epoch([l, a, b], backup).await;
        [l, a, b]
            .into_iter()
            .for_each(|index| world.join_epoch(index, files.clone()));
        sleep_ms(5000).await;
        assert_eq!(world.checker.lock().epoch, 0);
        world.heal_links();
        world.recover_from_survivors([l, a, b]).await;
        assert_eq!(world.checker.lock().epoch, 2);
    });
}

/// Founder C answers only probes, so it would keep an unused disk if the other four could elect.
/// A and B then return to their restored disks, which must not start the epoch a second time.
#[test]
fn two_founders_that_return_to_their_restored_disks_lose_nothing() {
    run_trace(|world, l, [a, b, c, _]| async move {
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        let files = world.declare_epoch([a, b, c], world.copy_files(l)).await;
        world.set_filter(move |from, to, kind| match kind {
            Probe | Response => Deliver,
            _ if from == c || to == c => Drop,
            _ => Deliver,
        });
        ALL.into_iter()
            .for_each(|index| world.join_epoch(index, files.clone()));
        for is_first_round in [true, false] {
            sleep_ms(1000).await;
            if let Some(leader) = world.find_leader() {
                world.write_to(leader).await;
            }
            ALL.into_iter().for_each(|index| world.crash_replica(index));
            world.heal_links();
            [a, b]
                .into_iter()
                .for_each(|index| world.join_epoch(index, files.clone()));
            world.start_replica(c);
            sleep_ms(5000).await;
            assert_eq!(
                world.find_leader().is_some(),
                is_first_round,
                "VIOLATION: the epoch started twice"
            );
            if is_first_round {
                world.write_until_acknowledged().await;
            }
            world.converge_shard().await;
        }
    });
}

#[test]
fn backups_on_a_minority_are_only_rolled_back_disks() {
    run_trace(|world, l, [a, b, ..]| async move {
        let backup = world.copy_files(a);
        assert!(world.write_to(l).await);
        world.restart_with_files(a, backup.clone());
        world.converge_shard().await;
        (ALL.into_iter()).for_each(|index| world.crash_replica(index));
        for index in [a, b] {
            world.restart_with_files(index, backup.clone());
        }
    });
}

/// Replica 0 runs with the disk and the identity of a cluster with a longer log and a higher term.
#[test]
fn a_replica_of_another_cluster_is_fenced_and_replaces_no_log() {
    for (seed, restarted_count, snapshot_interval_ms) in [
        (0, 1, 300),
        (1, 1, 3_600_000),
        (2, 5, 300),
        (0, 5, 3_600_000),
    ] {
        let snapshot_interval = Duration::from_millis(snapshot_interval_ms);
        let (files, config) = simulate(100, move |world| async move {
            world.config.lock().snapshot_interval = snapshot_interval;
            world.config.lock().identity.cluster_id = [1; 16];
            world.converge_shard().await;
            change_leaders(&world, 10).await;
            sleep_ms(1000).await;
            (world.copy_files(0), world.config.lock().clone())
        });
        simulate(seed, move |world| async move {
            world.config.lock().snapshot_interval = snapshot_interval;
            world.converge_shard().await;
            world.checker.lock().has_foreign_disk = true;
            let own_files = world.copy_files(0);
            (0..restarted_count).for_each(|index| world.restart_replica(index));
            world.lock_node(0).config = Some(config);
            world.restart_with_files(0, files.clone());
            sleep_ms(5000).await;
            assert_eq!(get_fence(&world, 0), Some(Fence::Foreign));
            assert_eq!(
                world.copy_files(0).get("snapshot.v1"),
                files.get("snapshot.v1")
            );
            if restarted_count == 1 {
                world.write_until_acknowledged().await;
            }
            world.join_epoch(0, own_files);
            world.converge_shard().await;
        });
    }
}

/// Three disks return to a backup and two are emptied, so the shard loses a write that D has applied.
#[test]
fn a_loss_by_three_rolled_back_disks_shows_to_a_witness_and_a_survivor() {
    simulate(0, |world| async move {
        world.config.lock().snapshot_interval = Duration::from_millis(300);
        let (l, [a, b, c, d]) = world.converge_shard().await;
        let get_replica = |index| world.get_replica(index).expect("a running replica");
        sleep_ms(1000).await;
        let (kept, backup) = (get_replica(l).get_applied_position(), world.copy_files(l));
        assert!(world.write_to(l).await);
        sleep_ms(1000).await;
        let (lost, survivor_files) = (get_replica(l).get_applied_position(), world.copy_files(d));
        assert!(get_replica(l).has_applied(lost));

        ALL.into_iter().for_each(|index| world.crash_replica(index));
        world.conditions.lock().is_data_loss_accepted = true;
        [l, a, b]
            .into_iter()
            .for_each(|index| world.restart_with_files(index, backup.clone()));
        [c, d]
            .into_iter()
            .for_each(|index| world.restart_with_files(index, Files::new()));
        for _ in 0..30 {
            world.write_until_acknowledged().await;
            sleep_ms(300).await;
        }
        let leader = get_replica(world.find_leader().expect("a leader"));
        let Position { term, index } = leader.get_applied_position();
        assert!(index > lost.index && leader.has_applied(kept) && !leader.has_applied(lost));
        assert!(!leader.has_applied(Position {
            term,
            index: index + 1
        }));
        world.restart_with_files(d, survivor_files.clone());
        sleep_ms(5000).await;
        assert_eq!(
            get_fence(&world, d),
            Some(Fence::Diverged),
            "VIOLATION: D gave up a committed entry"
        );
        assert_eq!(
            world.copy_files(d)["snapshot.v1"],
            survivor_files["snapshot.v1"]
        );
    });
}

/// The survivor restarts without a snapshot. With some seeds, the rolled-back shard elects the same leader again.
#[test]
fn a_restarted_survivor_of_a_rollback_keeps_its_log() {
    let mut repeated_leader_count = 0;
    for seed in 0..12 {
        repeated_leader_count += simulate(seed, |world| async move {
            world.converge_shard().await;
            ALL.into_iter().for_each(|index| world.crash_replica(index));
            let backup = world.copy_files(0);
            let (leader, _) = world.converge_shard().await;
            let survivor = if leader == 4 { 3 } else { 4 };
            for _ in 0..3 {
                world.write_until_acknowledged().await;
                sleep_ms(100).await;
            }
            ALL.into_iter().for_each(|index| world.crash_replica(index));
            let read_log = async || {
                let log = read_stored_log(world.get_disk(survivor), REPLICA_COUNT).await;
                log.map(|log| (log.last_position, log.commands)).unwrap()
            };
            let (files, expected_log) = (world.copy_files(survivor), read_log().await);

            world.conditions.lock().is_data_loss_accepted = true;
            for index in ALL {
                let is_survivor = index == survivor;
                world.restart_with_files(
                    index,
                    if is_survivor {
                        Files::new()
                    } else {
                        backup.clone()
                    },
                );
            }
            for _ in 0..10 {
                world.write_until_acknowledged().await;
                sleep_ms(100).await;
            }
            let is_repeated = world.find_leader() == Some(leader);
            world.restart_with_files(survivor, files);
            sleep_ms(5000).await;
            assert_eq!(
                read_log().await,
                expected_log,
                "VIOLATION: the survivor's log has changed; same leader: {is_repeated}"
            );
            assert_eq!(get_fence(&world, survivor), Some(Fence::Diverged));
            u32::from(is_repeated)
        });
    }
    assert!((1..12).contains(&repeated_leader_count));
}

/// No later entry certifies the last write, so the survivor's log equals one with an uncommitted end.
#[test]
#[should_panic(expected = "LEDGER4: the survivor has overwritten an acknowledged write")]
fn a_restarted_survivor_of_a_rollback_keeps_its_last_entry() {
    simulate(0, |world| async move {
        let (survivor, others) = world.converge_shard().await;
        sleep_ms(1000).await;
        let backups = others.map(|index| world.copy_files(index));
        assert!(world.write_to(survivor).await);
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        let read_commands = async || {
            let log = read_stored_log(world.get_disk(survivor), REPLICA_COUNT).await;
            log.unwrap().commands
        };
        let (files, write) = (world.copy_files(survivor), read_commands().await.pop());
        world.conditions.lock().is_data_loss_accepted = true;
        for (index, backup) in others.into_iter().zip(backups) {
            world.restart_with_files(index, backup);
        }
        world.restart_with_files(survivor, Files::new());
        world.write_until_acknowledged().await;
        world.restart_with_files(survivor, files);
        sleep_ms(1000).await;
        assert!(
            read_commands().await.contains(&write.unwrap()),
            "LEDGER4: the survivor has overwritten an acknowledged write"
        );
    });
}

#[test]
fn a_copy_at_another_replica_starts_no_epoch_for_founders_without_disks() {
    run_trace(|world, l, [a, b, c, d]| async move {
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        world.checker.lock().permit_loss(0);
        let files = world.declare_epoch([a, b, c], world.copy_files(l)).await;
        for index in [a, b, c, d] {
            world.join_epoch(index, Files::new());
        }
        world.join_epoch(l, files.clone());
        sleep_ms(5000).await;
        assert_eq!(world.get_term(a), 0, "VIOLATION: A has a floor");
        world.join_epoch(a, files);
    });
}

/// Loses the shard's newest entries in a recovery. The other two replicas stay in the former epoch,
/// running or not and reachable or not, and join later.
async fn lose_entries(world: &Arc<World>) {
    let random = &world.random;
    let mut indexes = ALL;
    rand::seq::SliceRandom::shuffle(&mut indexes[..], &mut *random.lock_rng());
    let [a, b, c, d, e] = indexes;
    let (founders, others): ([ReplicaIndex; 3], _) = ([a, b, c], [d, e]);
    let source = random.pick_from(&ALL);
    let kept_index = world.lock_node(source).state.index;
    // An applied entry need not be on this disk yet.
    sleep_ms(200).await;
    let backup = world.copy_files(source);
    change_leaders(world, random.draw_in(0..=4)).await;
    sleep_ms(random.draw_in(0..=1500)).await;

    if random.draw_bool(0.5) {
        world.cut_links(move |from, to| others.contains(&from) != others.contains(&to));
    }
    for index in others.into_iter().filter(|_| random.draw_bool(0.5)) {
        world.crash_replica(index);
    }
    let files = world.declare_epoch(founders, backup).await;
    sleep_ms(1100).await;
    world.checker.lock().permit_loss(kept_index);
    let draw_files = || {
        if random.draw_bool(0.5) {
            files.clone()
        } else {
            Files::new()
        }
    };
    let holder = random.pick_from(&founders);
    for index in founders {
        world.join_epoch(
            index,
            if index == holder {
                files.clone()
            } else {
                draw_files()
            },
        );
        sleep_ms(random.pick_from(&[0, 0, 100, 1500, 6000])).await;
    }
    world.write_until_acknowledged().await;
    sleep_ms(random.pick_from(&[300, 1000, 8000])).await;
    world.write_until_acknowledged().await;

    world.heal_links();
    others
        .into_iter()
        .for_each(|index| world.start_replica(index));
    sleep_ms(random.draw_in(0..=2000)).await;
    if let Some(leader) = world.find_leader() {
        world.scheduler.set_paused(leader, true);
        sleep_ms(random.draw_in(0..=1000)).await;
        world.scheduler.set_paused(leader, false);
    }
    world.write_until_acknowledged().await;
    for index in others {
        let is_fenced = || get_fence(world, index) == Some(Fence::Foreign);
        world
            .wait_until("a replica of the former epoch is fenced", is_fenced)
            .await;
        world.join_epoch(index, draw_files());
    }
    world.converge_shard().await;
    // An operator repeats the restore, which is a rollback.
    world.join_epoch(random.pick_from(&ALL), files.clone());
    world.converge_shard().await;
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
    for epoch in 1..=2 {
        lose_entries(&world).await;
        assert_eq!(world.checker.lock().epoch, epoch);
    }
    summarize_run(&world)
}

#[test]
fn random_histories_keep_every_invariant() {
    check_seeds(read_seed_range_or(0..30), run_random_histories);
}
