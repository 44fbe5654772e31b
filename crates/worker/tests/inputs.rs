//! A row whose inputs are wrong ends in a signed failure without an opened verdict, and delays no other row.
#![allow(clippy::unwrap_used)]

mod support;

use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_mpc::{circuit::OpeningKind, field::Fp};
use bulwark_sealing::testing::TestCheck;
use bulwark_types::{
    GROUP_SIZE,
    batch::RowSet,
    ids::{BankId, Digest, GroupId, NodeId},
    job::{FailureReason, Outcome},
    keys::RootSecret,
};
use bulwark_worker::{
    Message,
    message::{BatchMessage, LeaseId},
};
use support::{
    World, get_member,
    ledger::{Batch, LEADER},
    to_duration,
};

/// The table ID's length. A step of this size visits every field of a sealed input.
const SHORTEST_FIELD_LENGTH: usize = 8;
/// A sealed input ends with one MAC for each member.
const MAC_LENGTH: usize = 12;
/// The index of the applications among the inputs of five contributors.
const APPLICATIONS_INDEX: usize = 5;

#[track_caller]
fn assert_failure(world: &mut World, batch: Batch, expected: FailureReason) {
    let job_id = batch.lease.header.rows[0].job_id;
    world.submit_batch(batch);
    world.run_for(to_duration(200));
    assert_eq!(world.get_outcome(job_id), Outcome::Failed(expected));
    let id = LeaseId::new(&world.get_newest_lease());
    assert!(
        world
            .observer
            .list_opened_rows(id, OpeningKind::Outputs)
            .is_empty()
    );
}

/// Makes the agents seal to keys that the first `member_count` members do not have.
fn build_batch_with_unreadable_shares(world: &mut World, member_count: usize) -> Batch {
    let group = world.cluster.topology.groups.get_mut(&GroupId(0)).unwrap();
    for member in &mut group.members[..member_count] {
        member.sealing_key = RootSecret::generate(&mut world.rng).derive_sealing_key();
    }
    world.build_batch(1)
}

/// Returns a batch in whose first input one bit of the byte at `index` is flipped.
fn build_batch_with_altered_byte(world: &mut World, index: usize) -> Batch {
    world.jobs.clear();
    let mut batch = world.build_batch(1);
    batch.alter_input(0, |bytes| bytes[index] ^= 1);
    batch
}

#[test]
fn wrong_share_of_an_active_member_opens_no_verdict() {
    for wrong_member in 0..5 {
        let mut world = World::start(1, 1);
        (1..=2).for_each(|offset| world.kill_worker(get_member((wrong_member + offset) % 5)));
        world.run_for(to_duration(1000));
        let batch = world.build_inconsistent_batch(wrong_member);
        assert_failure(&mut world, batch, FailureReason::InputInvalid);
    }
}

#[test]
fn member_with_inconsistent_shares_sends_none_and_the_verdict_is_right() {
    for wrong_member in 0..5 {
        let mut world = World::start(4, 1);
        world.filter = Box::new(move |sender, _, message| {
            assert!(sender.member != wrong_member || !support::has_round(message, 0));
            true
        });
        for _ in 0..4 {
            let batch = world.build_inconsistent_batch(wrong_member);
            world.submit_batch(batch);
        }
        world.assert_no_double_work(25);
    }
}

#[test]
fn negative_amount_is_out_of_range() {
    let mut world = World::start(3, 1);
    let mut check = world.build_check();
    check.positions[0].1 = [(-Fp::ONE).value(); 3];
    let batch = world.seal_batch(&[check], 0);
    assert_failure(&mut world, batch, FailureReason::InputOutOfRange);
}

#[test]
fn contribution_to_another_job_is_invalid() {
    let mut world = World::start(4, 1);
    let mut batch = world.build_batch(1);
    batch.replace_input(1, world.build_batch(1).inputs.remove(1));
    assert_failure(&mut world, batch, FailureReason::InputInvalid);
}

#[test]
fn altered_input_is_invalid() {
    let mut world = World::start(7, 1);
    let mut batch = world.build_batch(1);
    batch.alter_input(APPLICATIONS_INDEX, |bytes| {
        let index = bytes.len() / 2;
        bytes[index] ^= 1
    });
    assert_failure(&mut world, batch, FailureReason::InputInvalid);
}

#[test]
fn any_altered_byte_of_a_contribution_is_invalid_except_in_one_mac() {
    let mut world = World::start(10, 1);
    let length = world.build_batch(1).inputs[0].get_input().0.len();
    for index in (0..length).step_by(SHORTEST_FIELD_LENGTH) {
        let batch = build_batch_with_altered_byte(&mut world, index);
        if index < length - GROUP_SIZE * MAC_LENGTH {
            assert_failure(&mut world, batch, FailureReason::InputInvalid);
        } else {
            // Three other members evaluate the true input.
            world.submit_batch(batch);
            world.check_verdicts();
        }
    }
}

#[test]
fn three_members_evaluate_only_an_unaltered_contribution() {
    // Three members generate nothing, so the pool holds all jobs.
    let mut world = World::start_with_pool(11, 1, 78);
    let dead_members = [1, 3].map(|offset| world.get_follower(offset));
    for worker in dead_members {
        world.kill_worker(worker);
    }
    world.run_for(to_duration(1000));
    let length = world.build_batch(1).inputs[0].get_input().0.len();
    let body_length = length - GROUP_SIZE * MAC_LENGTH;
    for index in (0..length).step_by(SHORTEST_FIELD_LENGTH) {
        let mac_member = (index.checked_sub(body_length)).map(|offset| offset / MAC_LENGTH);
        let batch = build_batch_with_altered_byte(&mut world, index);
        if (dead_members.iter()).any(|worker| mac_member == Some(worker.member.into())) {
            world.submit_batch(batch);
            world.check_verdicts();
        } else {
            assert_failure(&mut world, batch, FailureReason::InputInvalid);
        }
    }
}

#[test]
fn two_wrong_macs_among_four_members_are_invalid() {
    for offsets in [[0, 1], [1, 2]] {
        let mut world = World::start(13, 1);
        world.kill_worker(world.get_follower(4));
        world.run_for(to_duration(1000));
        let mut batch = world.build_batch(1);
        for offset in offsets {
            alter_mac(&mut batch, 0, world.get_follower(offset).member);
        }
        assert_failure(&mut world, batch, FailureReason::InputInvalid);
    }
}

#[test]
fn wrong_mac_is_invalid_if_one_member_is_down_and_another_lacks_the_blocks() {
    for [finder_offset, restarted_offset] in [[0, 1], [1, 2], [2, 1], [3, 2]] {
        // Four members generate nothing, so the restarted one gets no blocks.
        let mut world = World::start(14, 1);
        world.kill_worker(world.get_follower(4));
        world.boot_worker(world.get_follower(restarted_offset));
        world.run_for(to_duration(1000));
        let mut batch = world.build_batch(1);
        alter_mac(&mut batch, 0, world.get_follower(finder_offset).member);
        assert_failure(&mut world, batch, FailureReason::InputInvalid);
        assert_eq!(world.ledger.list_release_reasons(), []);
    }
}

/// The coordinator suspects a dead member some hundred milliseconds before the other members do.
#[test]
fn signers_wait_for_their_own_suspicion_of_a_member_that_has_just_died() {
    for delay_ms in (0..250).step_by(50) {
        let mut world = World::start(14, 1);
        world.kill_worker(world.get_follower(3));
        world.run_for(to_duration(20));
        world.boot_worker(world.get_follower(3));
        world.run_for(to_duration(500 + delay_ms));
        world.kill_worker(world.get_follower(4));
        let mut batch = world.build_batch(1);
        alter_mac(&mut batch, 0, world.get_follower(1).member);
        let job_id = batch.lease.header.rows[0].job_id;
        world.submit_batch(batch);
        world.run_for(to_duration(1200));
        assert_eq!(
            world.ledger.list_release_reasons(),
            [],
            "delay_ms is {delay_ms}"
        );
        assert_eq!(
            world.get_outcome(job_id),
            Outcome::Failed(FailureReason::InputInvalid)
        );
    }
}

#[test]
fn member_that_returns_during_a_rejection_evaluates_the_row() {
    let mut world = World::start(14, 1);
    world.kill_worker(world.get_follower(4));
    world.pause_worker(world.get_follower(3), to_duration(1050));
    world.run_for(to_duration(1000));
    // The first rejection gets no signature.
    world.filter = Box::new(
        |_, _, message| !matches!(message, Message::Batch(_, BatchMessage::Plan(_, plan)) if plan.is_rejection),
    );
    let mut batch = world.build_batch(1);
    alter_mac(&mut batch, 0, world.get_follower(1).member);
    world.submit_batch(batch);
    world.assert_no_double_work(400);
}

fn alter_mac(batch: &mut Batch, input_index: usize, member: u8) {
    batch.alter_input(input_index, |bytes| {
        let index = bytes.len() - (GROUP_SIZE - usize::from(member)) * MAC_LENGTH;
        bytes[index] ^= 1
    });
}

#[test]
fn three_readable_shares_suffice_and_two_do_not() {
    let mut world = World::start(5, 1);
    let batch = build_batch_with_unreadable_shares(&mut world, 2);
    world.submit_batch(batch);
    world.assert_no_double_work(25);

    let batch = build_batch_with_unreadable_shares(&mut world, 3);
    assert_failure(&mut world, batch, FailureReason::InputInvalid);
}

#[test]
fn input_that_no_live_member_can_read_is_invalid() {
    for dead_count in [1, 2] {
        let mut world = World::start(12, 1);
        (1..=dead_count).for_each(|offset| world.kill_worker(world.get_follower(offset)));
        world.run_for(to_duration(1000));
        let batch = build_batch_with_unreadable_shares(&mut world, GROUP_SIZE);
        assert_failure(&mut world, batch, FailureReason::InputInvalid);
    }
}

#[test]
fn unknown_bank_unknown_policy_and_wrong_block_count_are_released_as_unsupported() {
    let mut world = World::start(6, 1);
    let mut batches = [(); 3].map(|()| world.build_batch(1));
    let check = TestCheck {
        submitter: BankId(7),
        ..world.build_check()
    };
    batches[0] = world.seal_batch(&[check], 0);
    let mut topology = world.cluster.topology.clone();
    topology.banks.remove(&BankId(7));
    for member in (0..5).map(get_member) {
        world.call_worker(member, |worker, _| {
            worker.set_topology(topology.clone().into())
        });
    }
    batches[1].lease.header.policies[0].digest = Digest([1; 32]);
    batches[2].lease.header.policies[0].block_count += 1;
    batches
        .into_iter()
        .for_each(|batch| world.submit_batch(batch));
    world.run_for(to_duration(100));
    assert_eq!(
        world.ledger.list_release_reasons(),
        [ReleaseReason::Unsupported; 3]
    );
    assert!((world.ledger.releases.iter()).all(|release| release.has_no_opened_verdict));
    assert!(world.ledger.results.is_empty());
}

#[test]
fn bad_rows_delay_no_other_row_of_their_batch() {
    let mut world = World::start(1, 1);
    let mut checks = [(); 8].map(|()| world.build_check());
    world.jobs.drain(..3);
    // Row 0 has an unusable position, row 1 an altered application, and that of row 2 is never sent.
    checks[0].positions[2].1 = [u64::MAX; 3];
    (checks[1].submitter, checks[2].submitter) = (BankId(6), BankId(7));
    let mut batch = world.seal_batch(&checks, 0);
    batch.alter_input(APPLICATIONS_INDEX + 1, |bytes| bytes[200] ^= 1);
    world.member_filter = Box::new(|sender, _, _| sender != NodeId::Agent(BankId(7).into()));
    (world.are_agents_silent, world.collects_again) = (true, false);
    world.submit_batch(batch);
    assert!(world.check_verdicts() < to_duration(10));
    assert_eq!(
        [0, 1].map(|index| world.get_outcome(checks[index].job_id)),
        [FailureReason::InputOutOfRange, FailureReason::InputInvalid].map(Outcome::Failed)
    );
    assert!(matches!(world.ledger.releases[..], [release]
        if release.rows == RowSet::from_iter([2]) && release.has_no_opened_verdict));
}

#[test]
fn rows_succeed_although_no_three_members_can_read_all_of_them() {
    let mut world = World::start(1, 1);
    let mut checks = [(); 5].map(|()| world.build_check());
    (0..)
        .zip(&mut checks)
        .for_each(|(bank, check)| check.submitter = BankId(bank));
    let mut batch = world.seal_batch(&checks, 0);
    (0..5)
        .for_each(|member| alter_mac(&mut batch, APPLICATIONS_INDEX + usize::from(member), member));
    world.submit_batch(batch);
    world.assert_no_double_work(25);
}

#[test]
fn bank_that_reaches_no_member_delays_no_job() {
    let mut world = World::start(1, 1);
    world.member_filter = Box::new(|sender, _, _| sender != NodeId::Agent(BankId(2).into()));
    world.run_load(to_duration(400));
    world.assert_no_double_work(25);
    assert_eq!(
        (world.count_repeated_plans(), world.fetch_count),
        (0, 3 * 10)
    );
}

/// Submits a job of bank 7, whose agents reach no member and answer no fetch.
fn submit_job_without_application(world: &mut World) {
    world.member_filter = Box::new(|sender, _, _| sender != NodeId::Agent(BankId(7).into()));
    world.are_agents_silent = true;
    world.build_check();
    let check = &mut world.jobs.last_mut().unwrap().check;
    check.submitter = BankId(7);
    let checks = [check.clone()];
    let batch = world.seal_batch(&checks, 0);
    world.submit_batch(batch);
}

#[test]
fn job_whose_agent_is_silent_keeps_its_attempts_and_blocks_no_other() {
    let mut world = World::start(1, 1);
    // A bank that answers no fetch sends no vote either.
    (world.job_timeout_ms, world.collects_again) = (60_000, false);
    submit_job_without_application(&mut world);
    world.job_timeout_ms = 3000;
    world.run_load(to_duration(1000));
    world.run_for(to_duration(10_000));
    assert_eq!(world.ledger.results.len(), world.jobs.len() - 1);

    (world.are_agents_silent, world.collects_again) = (false, true);
    world.run_for(to_duration(1000));
    world.check_verdicts();
    assert_eq!(world.ledger.count_leases(), world.jobs.len() as u64 + 1);
    assert_eq!(world.get_newest_lease().header.rows[0].attempt, 0);
}

#[test]
fn job_whose_inputs_are_lost_expires_and_is_fetched_no_longer() {
    let mut world = World::start(2, 1);
    world.job_timeout_ms = 5000;
    world.member_filter = Box::new(|sender, _, _| sender == LEADER);
    world.are_agents_silent = true;
    world.submit_job();
    world.run_for(to_duration(6000));
    let account = world.ledger.log.state.get_account(BankId(0));
    assert_eq!((account.held_count, account.refunded_count), (0, 1));
    let fetch_count = world.fetch_count;
    world.run_for(to_duration(5000));
    assert!(fetch_count > 1 && world.fetch_count == fetch_count);
}

#[test]
fn jobs_whose_inputs_are_lost_leave_the_group_to_other_jobs() {
    let mut world = World::start(3, 1);
    world.job_timeout_ms = 60_000;
    (0..40).for_each(|_| submit_job_without_application(&mut world));
    world.job_timeout_ms = 3000;
    world.run_load(to_duration(4000));
    world.jobs.drain(..40);
    assert!(world.check_verdicts() < to_duration(200));
}
