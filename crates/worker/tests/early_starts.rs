//! Members start a lease before its commit, and open no validity or verdict without it.

mod support;

use bulwark_messages::batch_api::MemberMessage;
use bulwark_mpc::circuit::OpeningKind;
use bulwark_types::{
    batch::{CommittedLease, RowSet},
    ids::{BankId, NodeId, ReplicaId, ShardId},
};
use bulwark_worker::{
    Message,
    message::{BatchMessage, LeaseId},
};
use support::{World, get_member, ledger::LEADER, to_duration};

/// Returns a world whose only lease has run its masked rounds, and commits after 300 ms more.
fn start_uncommitted_lease() -> (World, LeaseId) {
    let mut world = World::start(1, 1);
    world.ledger.commit_delay = to_duration(350);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    let batch = world.build_batch(3);
    world.submit_batch(batch);
    world.run_for(to_duration(50));
    let id = LeaseId::new(&world.get_newest_lease());
    assert_eq!(
        world
            .observer
            .list_opened_rows(id, OpeningKind::Masked)
            .len(),
        3
    );
    (world, id)
}

fn list_validated_rows(world: &World, id: LeaseId) -> Vec<usize> {
    Vec::from_iter(
        world
            .observer
            .list_opened_rows(id, OpeningKind::Validity)
            .iter(),
    )
}

#[test]
fn only_a_commit_of_the_same_digest_from_the_own_shard_permits_an_opening() {
    let (mut world, id) = start_uncommitted_lease();
    let lease = world.get_newest_lease();
    let build_commit = |lease_digest| MemberMessage::Commit {
        token: id.token,
        lease_digest,
        admitted_rows: lease.rows,
    };
    let start = MemberMessage::Start {
        lease: lease.clone(),
        admitted_rows: Some(lease.rows),
    };
    let mut messages = vec![(LEADER, build_commit(Default::default()))];
    for sender in [
        NodeId::Agent(BankId(0).into()),
        NodeId::Ledger(ReplicaId {
            shard: ShardId(1),
            replica: 0,
        }),
    ] {
        messages.extend([(sender, build_commit(id.digest)), (sender, start.clone())]);
    }
    for member in (0..5).map(get_member) {
        for (sender, message) in messages.clone() {
            world.call_worker(member, |worker, now| {
                worker.handle_member_message(now, sender, message)
            });
        }
    }
    world.run_for(to_duration(250));
    assert!(list_validated_rows(&world, id).is_empty());
    world.assert_no_double_work(360);
    assert_eq!(world.count_repeated_plans(), 0);
}

#[test]
fn row_that_the_commit_refuses_is_opened_in_no_plan() {
    for loses_commit in [false, true] {
        let (mut world, id) = start_uncommitted_lease();
        world.member_filter = Box::new(move |_, _, _| !loses_commit);
        // The ledger has no saved job for this row.
        world.ledger.proposals[0].1.new_jobs[1] = None;
        world.jobs.remove(1);
        world.assert_no_double_work(500);
        assert_eq!(list_validated_rows(&world, id), [0, 2]);
    }
}

#[test]
fn lease_that_never_commits_opens_nothing_and_is_dropped() {
    let (mut world, id) = start_uncommitted_lease();
    world.ledger.proposals.clear();
    world.ledger.commit_delay = to_duration(1);
    world.jobs.clear();
    world.run_for(to_duration(1000));
    world.run_load(to_duration(200));
    world.assert_no_double_work(25);
    assert!(list_validated_rows(&world, id).is_empty());
    assert!((0..5).all(|member| world.get_status(get_member(member)).session_count == 0));
}

#[test]
fn row_that_three_members_have_abandoned_opens_no_verdict_in_any_plan() {
    let (mut world, id) = start_uncommitted_lease();
    let (lease, admitted_rows) = (world.get_newest_lease(), RowSet::from_iter([1]));
    let message = Message::Batch(
        id,
        BatchMessage::Abandon(CommittedLease {
            lease,
            admitted_rows,
        }),
    );
    let sender = world.get_follower(2);
    for member in [0, 1, 4].map(|offset| world.get_follower(offset)) {
        world.call_worker(member, |worker, now| {
            worker.handle_message(now, sender, message.clone())
        });
    }
    world.check_verdicts();
    assert_eq!(
        world.observer.list_opened_rows(id, OpeningKind::Outputs),
        RowSet::from_iter([0, 2])
    );
    assert!(matches!(world.ledger.releases[..], [release]
        if release.rows == admitted_rows && release.has_no_opened_verdict));
}
