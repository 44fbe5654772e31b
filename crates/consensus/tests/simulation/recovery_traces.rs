//! Executions that break simpler recovery rules. The checker panics if a write is lost.

use std::sync::Arc;

use bulwark_consensus::{ReplicaIndex, Role};

use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::network::Action::{Deliver, Drop, Hold};
use crate::network::Kind::{PreVote, Probe, Replication, Response, Vote};
use crate::world::{ALL, World, simulate};

/// Runs `trace` under several seeds, and then checks that the healed shard has lost nothing.
pub fn run_trace<F: Future<Output = ()> + Send + 'static>(
    trace: fn(Arc<World>, ReplicaIndex, [ReplicaIndex; 4]) -> F,
) {
    for seed in 0..5 {
        simulate(seed, move |world| async move {
            world.conditions.lock().is_vote_timeout_disabled = true;
            let (leader, followers) = world.converge_shard().await;
            trace(world.clone(), leader, followers).await;
            world.heal_links();
            world.converge_shard().await;
        });
    }
}

/// Holds back the leader's entries for every follower but `receiver`.
fn replicate_only_to(world: &World, receiver: ReplicaIndex) {
    world.set_filter(move |_, to, kind| match kind {
        Replication if to != receiver => Hold,
        _ => Deliver,
    });
}

/// X gets A's vote `term_gap` terms ahead, while its request to B is delayed. A rolls back and
/// commits a write with L and C, under L or, if `term_gap` leaves room, under a newly elected C.
/// Then B grants X's request.
async fn run_delayed_vote(
    world: Arc<World>,
    l: ReplicaIndex,
    [a, b, c, x]: [ReplicaIndex; 4],
    term_gap: u64,
) {
    let (backup, first_term) = (world.copy_files(a), world.get_term(l));
    world.set_filter(move |from, to, kind| match kind {
        Probe | Response => Deliver,
        PreVote if from == x && (to == a || to == b) => Deliver,
        Vote if from == x && to == a => Deliver,
        Vote if from == x && to == b => Hold,
        _ => Drop,
    });
    world
        .wait_until("A votes for X", || {
            world.get_term(a) / 5 >= first_term / 5 + term_gap
        })
        .await;
    sleep_ms(20).await;

    world.crash_replica(a);
    world.set_filter(move |from, to, kind| match kind {
        Vote if from == x && to == b => Hold,
        _ if from == x || to == x => Drop,
        Probe | Response => Deliver,
        PreVote | Vote if term_gap > 1 && from == c => Deliver,
        Replication if to != b => Deliver,
        _ => Drop,
    });
    let leader = if term_gap > 1 { c } else { l };
    let has_won = || {
        world
            .get_status(leader)
            .is_some_and(|status| status.leader == Some(leader))
    };
    world
        .wait_until("C is elected", || leader == l || has_won())
        .await;
    world.restart_with_files(a, backup);
    world
        .wait_until("A recovers", || world.is_recovered(a))
        .await;
    world.write_until_acknowledged().await;
    assert!(
        world.get_term(a) < world.get_term(x),
        "the write must be below the ballot of X"
    );

    world.set_filter(move |from, to, kind| match kind {
        Vote if from == x && to == b => Deliver,
        Replication if from == x => Deliver,
        Probe | Response => Deliver,
        _ => Drop,
    });
    sleep_ms(1000).await;
    assert!(
        !world.has_role(x, Role::Leader),
        "VIOLATION: X was elected with a forgotten vote"
    );
}

#[test]
fn forgotten_vote() {
    run_trace(|world, leader, followers| run_delayed_vote(world, leader, followers, 1));
}

#[test]
fn unpolled_candidate() {
    run_trace(|world, leader, followers| run_delayed_vote(world, leader, followers, 3));
}

/// A acknowledges an entry, rolls back and polls B, C and D. Then B receives the entry, which
/// commits it, and A, C and D are left to elect.
#[test]
fn forgotten_acknowledgement() {
    run_trace(|world, l, [a, b, c, d]| async move {
        let backup = world.copy_files(a);
        replicate_only_to(&world, a);
        let delay_commit = async {
            sleep_ms(20).await;
            world.set_filter(move |from, to, kind| match kind {
                _ if (from, to) == (l, a) || (from, to) == (a, l) => Drop,
                Replication => Hold,
                _ => Deliver,
            });
            world.restart_with_files(a, backup);
            sleep_ms(100).await;
            world.cut_links(move |from, to| [a, c, d].contains(&from) != [a, c, d].contains(&to));
        };
        let (is_acknowledged, ()) = futures::join!(world.write_to(l), delay_commit);
        assert!(
            is_acknowledged,
            "L, B and the earlier boot of A are a majority"
        );
        sleep_ms(3000).await;
        assert!(
            world.has_role(a, Role::Recovering),
            "VIOLATION: A recovered without L and {b}"
        );
    });
}

/// As above, but A polls all peers: B before the entry arrives, and L after it has lost its disk.
#[test]
fn leader_forgets_during_the_poll() {
    run_trace(|world, l, [a, b, _, _]| async move {
        let backups = [world.copy_files(a), world.copy_files(l)];
        replicate_only_to(&world, a);
        let delay_commit = async {
            sleep_ms(20).await;
            world.set_filter(move |from, to, kind| {
                if kind == Replication || (from, to, kind) == (a, l, Probe) {
                    Hold
                } else {
                    Deliver
                }
            });
            world.restart_with_files(a, backups[0].clone());
            sleep_ms(30).await;
            world.set_filter(move |from, to, kind| match kind {
                Replication if to != b => Drop,
                Probe if (from, to) == (a, l) => Hold,
                _ => Deliver,
            });
        };
        assert!(
            futures::join!(world.write_to(l), delay_commit).0,
            "L, B and the earlier boot of A are a majority"
        );
        world.restart_with_files(l, backups[1].clone());
        world
            .wait_until("L boots", || world.get_replica(l).is_some())
            .await;
        world.set_filter(move |from, to, kind| {
            if from == b || to == b || kind == Replication && from == l {
                Drop
            } else {
                Deliver
            }
        });
        sleep_ms(3000).await;
        assert_eq!(
            world.find_leader(),
            None,
            "VIOLATION: a leader was elected without the only holder"
        );
    });
}

#[test]
fn three_rebooted_followers_do_not_deadlock() {
    run_trace(|world, _, followers| async move {
        followers[..3]
            .iter()
            .for_each(|index| world.restart_replica(*index));
    });
}

/// The write is on L, A and B. A loses its disk and L and B are down, so A must not vote.
#[test]
fn an_empty_disk_does_not_vote() {
    run_trace(|world, l, [a, b, c, d]| async move {
        world.cut_links(move |_, to| to == c || to == d);
        assert!(world.write_to(l).await);
        [l, b]
            .into_iter()
            .for_each(|index| world.crash_replica(index));
        world.restart_with_files(a, Files::new());
        sleep_ms(10).await;
        world.heal_links();
        sleep_ms(3000).await;
        assert_eq!(world.find_leader(), None, "VIOLATION: an empty disk voted");
    });
}

/// A has its floor but not the write. The holders become unreachable before it catches up.
#[test]
fn a_replica_that_is_catching_up_votes_as_if_it_had_the_log() {
    run_trace(|world, l, [a, b, c, d]| async move {
        let backup = world.copy_files(a);
        world.set_filter(move |_, to, kind| {
            if kind == Replication && (to == c || to == d) {
                Drop
            } else {
                Deliver
            }
        });
        assert!(world.write_to(l).await);
        world.set_filter(|_, _, kind| {
            if matches!(kind, Probe | Response) {
                Deliver
            } else {
                Drop
            }
        });
        world.restart_with_files(a, backup);
        world
            .wait_until("A has its floor", || world.get_term(a) > 0)
            .await;
        world.cut_links(move |from, to| [l, b].contains(&from) || [l, b].contains(&to));
        sleep_ms(3000).await;
        assert_eq!(
            world.find_leader(),
            None,
            "VIOLATION: A voted for a log below its floor"
        );
    });
}

#[test]
fn two_lost_disks_survive_a_whole_shard_restart() {
    run_trace(|world, l, [a, _, c, d]| async move {
        let backup = world.copy_files(a);
        world.cut_links(move |_, to| to == c || to == d);
        assert!(world.write_to(l).await);
        ALL.into_iter().for_each(|index| world.crash_replica(index));
        world.restart_with_files(l, Files::new());
        world.restart_with_files(a, backup);
    });
}

/// C campaigns and gets D's vote only. L commits a write with A and B. B rolls back and takes C's
/// ballot with its floor, but no entry. A rolls back, and finds that ballot at three short logs.
#[test]
fn a_polled_peer_below_its_log_floor() {
    run_trace(|world, l, [a, b, c, d]| async move {
        let (backups, term) = (
            [a, b].map(|index| world.copy_files(index)),
            world.get_term(l),
        );
        sleep_ms(100).await;
        world.set_filter(move |from, to, kind| match kind {
            Probe | Response => Deliver,
            PreVote if from == c => Deliver,
            Vote if to == d => Deliver,
            _ => Drop,
        });
        (world.wait_until("D votes", || world.get_term(d) > term)).await;
        world.set_filter(move |_, to, kind| match kind {
            Probe | Response => Deliver,
            Replication if to == a || to == b => Deliver,
            _ => Drop,
        });
        while !world.write_to(l).await {
            sleep_ms(10).await;
        }
        world.set_filter(|_, _, kind| match kind {
            Probe | Response => Deliver,
            _ => Drop,
        });
        let [backup_of_a, backup_of_b] = backups;
        world.restart_with_files(b, backup_of_b);
        (world.wait_until("B has its floor", || world.get_term(b) == world.get_term(c))).await;
        world.crash_replica(l);
        world.restart_with_files(a, backup_of_a);
        sleep_ms(300).await;
        world.heal_links();
        sleep_ms(3000).await;
        assert_eq!(
            world.find_leader(),
            None,
            "VIOLATION: the only holder was not polled"
        );
    });
}

#[test]
fn three_empty_disks_wait_for_the_operator() {
    run_trace(|world, l, [a, b, c, _]| async move {
        [l, a, b]
            .into_iter()
            .for_each(|index| world.restart_with_files(index, Files::new()));
        sleep_ms(10_000).await;
        assert!(
            [l, a, b]
                .into_iter()
                .all(|index| world.has_role(index, Role::Recovering))
        );
        world.recover_from_survivors([l, a, c]).await;
    });
}

/// D learns that a write is committed, but never receives it. Every holder then loses its disk, and
/// the recovered shard needs D for its majority.
#[test]
fn a_declared_recovery_replaces_a_commit_that_a_survivor_lacks() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (l, [a, b, c, d]) = world.converge_shard().await;
            world.cut_links(move |_, to| to == c || to == d);
            for _ in 0..5 {
                assert!(world.write_to(l).await);
            }
            sleep_ms(50).await;
            world.cut_links(move |from, to| to == c || from == d);
            assert!(world.write_to(l).await);
            sleep_ms(50).await;

            [l, b]
                .into_iter()
                .for_each(|index| world.crash_replica(index));
            world.checker.lock().permit_loss(0);
            world.restart_with_files(a, Files::new());
            world.heal_links();
            world.recover_from_survivors([a, c, d]).await;
        });
    }
}

#[test]
fn empty_directories_never_create_a_shard() {
    simulate(0, |world| async move {
        let initialized = world.copy_files(0);
        world.declare_epoch([0, 1, 2], initialized.clone()).await;
        for index in ALL {
            world.join_epoch(
                index,
                if index < 2 {
                    Files::new()
                } else {
                    initialized.clone()
                },
            );
        }
        sleep_ms(10_000).await;
        assert!(
            ALL.into_iter()
                .all(|index| world.has_role(index, Role::Recovering))
        );
    });
}

#[test]
fn a_replacement_machine_joins_while_another_replica_is_down() {
    run_trace(|world, l, [down, ..]| async move {
        world.crash_replica(down);
        world.restart_with_files(l, Files::new());
        world
            .wait_until("the replacement recovers", || world.is_recovered(l))
            .await;
    });
}

/// S has lost an election, in which only B took its ballot. A lower ballot of that term would lose
/// too, and would give S the time to repeat its campaign.
#[test]
fn a_candidate_starts_above_the_ballots_of_its_voters() {
    run_trace(|world, l, mut followers| async move {
        followers.sort_unstable();
        let [x, b, _, s] = followers;
        let first_term = world.get_term(b);
        world.set_filter(move |from, to, kind| match kind {
            PreVote if from != s => Drop,
            Vote if to != b => Drop,
            _ => Deliver,
        });
        world.crash_replica(l);
        (world.wait_until("B votes", || world.get_term(b) > first_term)).await;
        world.crash_replica(s);
        sleep_ms(1000).await;
        world.set_filter(move |from, _, kind| match kind {
            PreVote if from != x => Drop,
            _ => Deliver,
        });
        sleep_ms(200).await;
        assert_eq!(world.find_leader(), Some(x));
    });
}
