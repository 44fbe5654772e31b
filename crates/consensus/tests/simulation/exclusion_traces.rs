//! Recovery without an absent replica, and the executions that break simpler rules for it. E is the
//! absent replica. The checker panics if a write is lost.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{ReplicaIndex, Role};

use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::network::Action::{self, Deliver, Drop, Hold};
use crate::network::Kind::{PreVote, Replication, Response};
use crate::recovery_traces::run_trace;
use crate::slow_replicas::stall_disk;
use crate::world::{ALL, World, simulate};

/// The documented time in which an absent replica is excluded.
const EXCLUSION_MS: u64 = 2000;
/// The documented duration of a write after which a replica refuses entries.
const DISK_TIMEOUT_MS: u64 = 2000;

fn get_excluded_index(world: &World, index: ReplicaIndex) -> Option<ReplicaIndex> {
    world.get_replica(index)?.get_statistics().excluded_index
}

fn isolate_replicas<const COUNT: usize>(world: &World, indexes: [ReplicaIndex; COUNT]) {
    world.cut_links(move |from, to| indexes.contains(&from) != indexes.contains(&to));
}

async fn exclude_replica(world: &World, leader: ReplicaIndex, absent: ReplicaIndex) {
    isolate_replicas(world, [absent]);
    sleep_ms(EXCLUSION_MS).await;
    assert_eq!(get_excluded_index(world, leader), Some(absent));
}

/// Leaves `absent` unreachable, and restarts two other replicas on earlier contents of their disks.
async fn roll_back_pair(
    world: &Arc<World>,
    absent: ReplicaIndex,
    backups: [(ReplicaIndex, Files); 2],
) {
    world.crash_replica(absent);
    for (index, files) in backups {
        world.restart_with_files(index, files);
    }
    world.heal_links();
    sleep_ms(3000).await;
}

#[test]
fn four_replicas_resume_after_any_restart() {
    for (seed, restarted_count) in (0..24).zip([2, 3, 4].into_iter().cycle()) {
        simulate(seed, |world| async move {
            // With the short interval, only the snapshots hold the exclusion.
            world.config.lock().snapshot_interval =
                Duration::from_millis(world.random.pick_from(&[100, 30_000]));
            world.converge_shard().await;
            let backups = ALL.map(|index| world.copy_files(index));
            let absent = world.random.pick_from(&ALL);
            world.crash_replica(absent);
            world.write_until_acknowledged().await;
            sleep_ms(EXCLUSION_MS).await;
            for position in 1..=restarted_count {
                let index = (absent + position) % 5;
                match world.random.draw_in(0..=2) {
                    0 if position <= 2 => world.restart_with_files(index, Files::new()),
                    1 if position <= 2 => {
                        world.restart_with_files(index, backups[usize::from(index)].clone())
                    }
                    _ => world.restart_replica(index),
                }
            }
            let start_ms = world.get_time_ms();
            let has_recovered =
                || (ALL.into_iter()).all(|index| index == absent || world.is_recovered(index));
            world.wait_until("four recover", has_recovered).await;
            world.write_until_acknowledged().await;
            assert!(world.get_time_ms() - start_ms <= 2000);
            world.converge_shard().await;
        });
    }
}

/// The stalled replica answers the polls from its memory.
#[test]
fn four_replicas_restart_beside_one_with_a_hung_disk() {
    for seed in 0..18 {
        simulate(seed, |world| async move {
            let (leader, [e, a, b, c]) = world.converge_shard().await;
            stall_disk(&world, e);
            world.write_until_acknowledged().await;
            sleep_ms([0, DISK_TIMEOUT_MS + EXCLUSION_MS][seed as usize % 2]).await;
            let restarted = &[a, b, leader, c][..2 + seed as usize % 3];
            (restarted.iter()).for_each(|&index| world.restart_replica(index));
            let have_recovered = || restarted.iter().all(|&index| world.is_recovered(index));
            world.wait_until("they recover", have_recovered).await;
            world.write_until_acknowledged().await;
        });
    }
}

#[test]
fn a_replica_whose_disk_has_hung_completes_a_majority_afterwards() {
    const STALL_MS: u64 = 60_000;
    for seed in 0..6 {
        simulate(seed, |world| async move {
            let (leader, [e, a, b, _]) = world.converge_shard().await;
            let set_latency = |latency_ms| {
                std::mem::replace(
                    &mut world.get_disk(e).state.lock().max_latency_ms,
                    latency_ms,
                )
            };
            let former_latency_ms = set_latency(STALL_MS);
            world.write_until_acknowledged().await;
            sleep_ms(DISK_TIMEOUT_MS + EXCLUSION_MS).await;
            world.crash_replica(a);
            world.crash_replica([b, leader][seed as usize % 2]);
            set_latency(former_latency_ms);
            sleep_ms(STALL_MS).await;
            world.write_until_acknowledged().await;
        });
    }
}

#[test]
fn no_replica_is_excluded_beside_one_with_a_hung_disk() {
    for seed in 0..6 {
        simulate(seed, |world| async move {
            let (_, [hung, paused, crashed, _]) = world.converge_shard().await;
            stall_disk(&world, hung);
            world.write_until_acknowledged().await;
            sleep_ms(DISK_TIMEOUT_MS + EXCLUSION_MS).await;
            world.scheduler.set_paused(paused, true);
            sleep_ms(2 * EXCLUSION_MS).await;
            world.crash_replica(crashed);
            world.scheduler.set_paused(paused, false);
            sleep_ms(500).await;
            world.write_until_acknowledged().await;
        });
    }
}

/// Two peers that forget an incarnation could both count the superseded process after their restart.
#[test]
fn a_recovery_needs_three_peers_that_store_its_incarnation() {
    simulate(0, |world| async move {
        let (_, [first, second, restarted, _]) = world.converge_shard().await;
        stall_disk(&world, first);
        stall_disk(&world, second);
        world.restart_replica(restarted);
        sleep_ms(10_000).await;
        assert!(!world.is_recovered(restarted));
    });
}

#[test]
fn a_replica_with_a_slow_disk_is_not_excluded() {
    simulate(0, |world| async move {
        let (leader, [slow, ..]) = world.converge_shard().await;
        world.get_disk(slow).state.lock().max_latency_ms = DISK_TIMEOUT_MS + 1000;
        world.start_load(100);
        for _ in 0..600 {
            sleep_ms(100).await;
            assert_eq!(get_excluded_index(&world, leader), None);
        }
    });
}

/// E returns just as one replica dies and another restarts, so the three that run cannot elect.
#[test]
fn four_replicas_that_include_the_excluded_one_serve() {
    for seed in 0..36 {
        simulate(seed, |world| async move {
            let (l, [e, a, b, _]) = world.converge_shard().await;
            let backups = ALL.map(|index| world.copy_files(index));
            world.cut_links(move |from, to| [from, to] == [l, e] || [from, to] == [e, l]);
            sleep_ms(3000).await;
            assert_eq!(get_excluded_index(&world, l), Some(e));
            if seed % 2 == 1 {
                // E misses a ballot.
                isolate_replicas(&world, [e]);
                sleep_ms(1000).await;
                world.restart_replica(l);
                sleep_ms(1000).await;
            }
            world.write_until_acknowledged().await;
            let leader = world.find_leader().expect("a leader");
            assert_eq!(get_excluded_index(&world, leader), Some(e));
            let followers = Vec::from_iter([l, a, b].into_iter().filter(|index| *index != leader));
            let (dead, restarted) = match seed / 2 % 3 {
                0 => (followers[0], leader),
                1 => (leader, followers[0]),
                _ => (followers[0], followers[1]),
            };
            world.crash_replica(dead);
            world.crash_replica(restarted);
            world.heal_links();
            sleep_ms(if seed < 18 { 0 } else { 10_000 }).await;
            let files = match seed / 6 % 3 {
                0 => world.copy_files(restarted),
                1 => backups[usize::from(restarted)].clone(),
                _ => Files::new(),
            };
            world.restart_with_files(restarted, files);
            let start_ms = world.get_time_ms();
            world.write_until_acknowledged().await;
            let outage_ms = world.get_time_ms() - start_ms;
            println!("seed {seed}: {outage_ms} ms");
            assert!(outage_ms <= 2500);
            world.converge_shard().await;
        });
    }
}

/// A acknowledges a write and rolls back, while L's request to B is delayed. B, C and E must leave
/// L's ballot before A may take its floor from them, or L would commit with B and A's earlier boot.
#[test]
fn forgotten_acknowledgement_beside_an_excluded_replica() {
    run_trace(|world, l, [e, a, b, c]| async move {
        exclude_replica(&world, l, e).await;
        let backup = world.copy_files(a);
        world.set_filter(move |from, to, kind| match kind {
            _ if [from, to] == [l, e] || [from, to] == [e, l] => Drop,
            Replication if to == b || to == c => Hold,
            _ => Deliver,
        });
        let writer = world.clone();
        (world.scheduler).spawn_task(None, async move { _ = writer.write_to(l).await });
        sleep_ms(10).await;
        let filter = move |held: Action| {
            move |from, to, kind| match kind {
                Replication if from == l && to == b => held,
                Response if from == b && to == l => Deliver,
                _ if from == l || to == l => Drop,
                PreVote => Drop,
                _ => Deliver,
            }
        };
        world.set_filter(filter(Hold));
        world.restart_with_files(a, backup);
        sleep_ms(600).await;
        assert!(
            world.has_role(a, Role::Recovering),
            "VIOLATION: L can still count the forgotten acknowledgement"
        );
        world.set_filter(filter(Deliver));
        sleep_ms(50).await;
        isolate_replicas(&world, [l]);
        world.write_until_acknowledged().await;
    });
}

/// A takes its floor from L, whose last entry reaches nobody before L dies.
#[test]
fn four_replicas_serve_after_the_entry_of_a_floor_is_lost() {
    run_trace(|world, l, [e, a, ..]| async move {
        exclude_replica(&world, l, e).await;
        world.set_filter(move |from, to, kind| match kind {
            _ if from == e || to == e => Drop,
            Replication | PreVote => Drop,
            _ => Deliver,
        });
        let writer = world.clone();
        (world.scheduler).spawn_task(None, async move { _ = writer.write_to(l).await });
        world.restart_with_files(a, Files::new());
        (world.wait_until("A has its floor", || world.get_term(a) > 0)).await;
        world.crash_replica(l);
        world.heal_links();
        world.write_until_acknowledged().await;
    });
}

#[test]
fn a_replica_counts_again_within_300_ms_of_its_return() {
    run_trace(|world, l, [e, a, b, _]| async move {
        exclude_replica(&world, l, e).await;
        world.heal_links();
        sleep_ms(300).await;
        isolate_replicas(&world, [a, b]);
        assert!(world.write_to(l).await);
    });
}

#[test]
fn a_second_absent_replica_is_excluded_only_after_the_first_returns() {
    run_trace(|world, l, [e, a, ..]| async move {
        exclude_replica(&world, l, e).await;
        world.crash_replica(a);
        sleep_ms(2 * EXCLUSION_MS).await;
        assert_eq!(get_excluded_index(&world, l), Some(e));
        assert!(world.write_to(l).await);
        world.heal_links();
        sleep_ms(EXCLUSION_MS).await;
        assert_eq!(get_excluded_index(&world, l), Some(a));
    });
}

/// E returns to L and A alone. If they committed a write, and then both rolled back, the logs of B
/// and C would still say that E need not be polled.
#[test]
fn acknowledgement_of_an_excluded_replica() {
    run_trace(|world, l, [e, a, b, c]| async move {
        exclude_replica(&world, l, e).await;
        let backups = [l, a].map(|index| (index, world.copy_files(index)));
        isolate_replicas(&world, [b, c]);
        sleep_ms(100).await;
        world.write_to(l).await;
        roll_back_pair(&world, e, backups).await;
        world.write_until_acknowledged().await;
    });
}

/// A and B could forget a ballot that they had won with E, and win it again with other entries.
#[test]
fn vote_of_an_excluded_replica() {
    run_trace(|world, l, [e, a, b, c]| async move {
        exclude_replica(&world, l, e).await;
        isolate_replicas(&world, [l, c]);
        for _ in 0..300 {
            sleep_ms(10).await;
            for index in [e, a, b] {
                let leader = world.get_status(index).and_then(|status| status.leader);
                assert_ne!(leader, Some(index), "VIOLATION: the vote of E was counted");
            }
        }
    });
}

/// E is readmitted, and commits a write with L and A. Both roll back to logs that exclude E.
#[test]
fn exclusion_on_a_rolled_back_disk() {
    run_trace(|world, l, [e, a, b, c]| async move {
        exclude_replica(&world, l, e).await;
        let backups = [l, a].map(|index| (index, world.copy_files(index)));
        world.heal_links();
        sleep_ms(300).await;
        isolate_replicas(&world, [b, c]);
        assert!(world.write_to(l).await);
        roll_back_pair(&world, e, backups).await;
        assert_eq!(
            world.find_leader(),
            None,
            "VIOLATION: the only holder was not polled"
        );
    });
}

/// The exclusion reaches only L and A. B, C and E elect and commit a write, and B and C roll back.
#[test]
fn uncommitted_exclusion() {
    run_trace(|world, l, [e, a, b, c]| async move {
        let backups = [b, c].map(|index| (index, world.copy_files(index)));
        sleep_ms(200).await;
        isolate_replicas(&world, [e]);
        sleep_ms(1300).await;
        world.set_filter(move |from, to, kind| match kind {
            _ if from == e || to == e => Drop,
            Replication if to != a => Drop,
            PreVote => Drop,
            _ => Deliver,
        });
        sleep_ms(1000).await;
        isolate_replicas(&world, [l, a]);
        world.write_until_acknowledged().await;
        roll_back_pair(&world, e, backups).await;
        assert_eq!(
            world.find_leader(),
            None,
            "VIOLATION: the only holder was not polled"
        );
    });
}

#[test]
fn three_empty_disks_of_four_wait_for_the_operator() {
    run_trace(|world, l, [e, a, b, c]| async move {
        exclude_replica(&world, l, e).await;
        for index in [l, a, b] {
            world.restart_with_files(index, Files::new());
        }
        sleep_ms(5000).await;
        assert!(
            [l, a, b]
                .into_iter()
                .all(|index| world.has_role(index, Role::Recovering))
        );
        world.heal_links();
        world.recover_from_survivors([l, a, c]).await;
    });
}

/// L and A stay away. B and C keep running, and E either restarts or only becomes reachable.
#[test]
fn a_new_epoch_counts_its_excluded_member() {
    for (seed, is_restarted) in (0..6).zip([true, false].into_iter().cycle()) {
        simulate(seed, |world| async move {
            let (l, [e, a, b, c]) = world.converge_shard().await;
            exclude_replica(&world, l, e).await;
            [l, a]
                .into_iter()
                .for_each(|index| world.crash_replica(index));
            if is_restarted {
                world.restart_replica(e);
            }
            world.heal_links();
            sleep_ms(5000).await;
            assert_eq!(world.find_leader(), None);

            world.recover_from_survivors([e, b, c]).await;
            world.converge_shard().await;
        });
    }
}
