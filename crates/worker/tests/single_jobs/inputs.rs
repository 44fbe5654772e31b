//! Jobs whose inputs are wrong end in a signed failure, and no verdict is opened.

use crate::support::{World, get_member, has_round, to_duration};
use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_mpc::field::Fp;
use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, Digest, GroupId},
    job::{FailureReason, Job, Outcome},
    keys::RootSecret,
};

/// The round that opens the masked verdict.
const VERDICT_ROUND: u8 = 6;
/// The table ID's length. A step of this size visits every field of a sealed input.
const SHORTEST_FIELD_LENGTH: usize = 8;
/// A sealed input ends with one MAC for each member.
const MAC_LENGTH: usize = 12;

#[track_caller]
fn assert_failure(world: &mut World, job: Job, expected: FailureReason) {
    let mut previous_filter = std::mem::replace(&mut world.filter, Box::new(|_, _, _| true));
    world.filter = Box::new(move |sender, recipient, message| {
        assert!(!has_round(message, VERDICT_ROUND));
        previous_filter(sender, recipient, message)
    });
    let header = job.header.clone();
    world.submit_job(job);
    world.run_for(to_duration(200));
    assert_eq!(world.get_outcome(&header), Outcome::Failed(expected));
}

/// Makes the agents seal to keys that the first `member_count` members do not have.
fn build_job_with_unreadable_shares(world: &mut World, member_count: usize) -> Job {
    let group = world
        .cluster
        .topology
        .groups
        .get_mut(&GroupId(0))
        .expect("group 0 exists");
    for member in &mut group.members[..member_count] {
        member.sealing_key = RootSecret::generate(&mut world.rng).derive_sealing_key();
    }
    world.build_job()
}

#[test]
fn wrong_share_of_an_active_member_opens_no_verdict() {
    for wrong_member in 0..5 {
        let mut world = World::start(1, 1);
        (1..=2).for_each(|offset| world.kill_worker(get_member((wrong_member + offset) % 5)));
        world.run_for(to_duration(1000));
        let job = world.build_job_with_shares(Fp::ONE, Some(wrong_member));
        assert_failure(&mut world, job, FailureReason::InputOutOfRange);
    }
}

#[test]
fn negative_amount_is_out_of_range() {
    let mut world = World::start(3, 1);
    let job = world.build_job_with_shares(-Fp::ONE, None);
    assert_failure(&mut world, job, FailureReason::InputOutOfRange);
}

#[test]
fn contribution_to_another_job_is_invalid() {
    let mut world = World::start(4, 1);
    let mut job = world.build_job();
    job.contributions[1] = world.build_job().contributions[1].clone();
    assert_failure(&mut world, job, FailureReason::InputInvalid);
}

#[test]
fn altered_input_is_invalid() {
    let mut world = World::start(7, 1);
    let mut job = world.build_job();
    let mut bytes = job.application.0.to_vec();
    bytes[job.application.0.len() / 2] ^= 1;
    job.application.0 = bytes.into();
    assert_failure(&mut world, job, FailureReason::InputInvalid);
}

/// Returns a job in whose first contribution one bit of the byte at `index` is flipped.
fn build_job_with_altered_byte(world: &mut World, index: usize) -> Job {
    let mut job = world.build_job();
    let mut bytes = job.contributions[0].0.to_vec();
    bytes[index] ^= 1;
    job.contributions[0].0 = bytes.into();
    job
}

#[test]
fn any_altered_byte_of_a_contribution_is_invalid_except_in_one_mac() {
    let mut world = World::start(10, 1);
    let length = world.build_job().contributions[0].0.len();
    for index in (0..length).step_by(SHORTEST_FIELD_LENGTH) {
        world.jobs.clear();
        let job = build_job_with_altered_byte(&mut world, index);
        if index < length - GROUP_SIZE * MAC_LENGTH {
            assert_failure(&mut world, job, FailureReason::InputInvalid);
        } else {
            // Three other members evaluate the true input.
            world.filter = Box::new(|_, _, _| true);
            world.submit_job(job);
            world.check_verdicts();
        }
    }
}

/// Three shares always pass the consistency check, so only the MACs protect the input.
#[test]
fn three_members_evaluate_only_an_unaltered_contribution() {
    // Three members generate nothing, so the pool holds all 78 jobs.
    let mut world = World::start_with_pool(11, 1, 78);
    let dead_members = [1, 3].map(|offset| world.get_follower(offset));
    for worker in dead_members {
        world.kill_worker(worker);
    }
    world.run_for(to_duration(1000));
    let length = world.build_job().contributions[0].0.len();
    let body_length = length - GROUP_SIZE * MAC_LENGTH;
    for index in (0..length).step_by(SHORTEST_FIELD_LENGTH) {
        let mac_member = (index.checked_sub(body_length)).map(|offset| offset / MAC_LENGTH);
        let is_mac_of_dead_member =
            (dead_members.iter()).any(|worker| mac_member == Some(worker.member.into()));
        world.jobs.clear();
        let job = build_job_with_altered_byte(&mut world, index);
        if is_mac_of_dead_member {
            // Removes the assertion that no verdict is opened.
            world.filter = Box::new(|_, _, _| true);
            world.submit_job(job);
            world.check_verdicts();
        } else {
            assert_failure(&mut world, job, FailureReason::InputInvalid);
        }
    }
}

#[test]
fn two_wrong_macs_among_four_members_are_invalid() {
    for offsets in [[0, 1], [1, 2]] {
        let mut world = World::start(13, 1);
        world.kill_worker(world.get_follower(4));
        world.run_for(to_duration(1000));
        let mut job = world.build_job();
        let mut bytes = job.contributions[0].0.to_vec();
        let body_length = bytes.len() - GROUP_SIZE * MAC_LENGTH;
        for offset in offsets {
            bytes[body_length + usize::from(world.get_follower(offset).member) * MAC_LENGTH] ^= 1;
        }
        job.contributions[0].0 = bytes.into();
        assert_failure(&mut world, job, FailureReason::InputInvalid);
    }
}

#[test]
fn input_of_an_unknown_bank_is_released_as_unsupported() {
    let mut world = World::start(9, 1);
    let mut job = world.build_job();
    job.header.submitter = BankId(999);
    world.submit_job(job);
    world.run_for(to_duration(100));
    assert_eq!(world.ledger.releases, [ReleaseReason::Unsupported]);
    assert!(world.ledger.results.is_empty());
}

#[test]
fn three_readable_shares_suffice_and_two_do_not() {
    let mut world = World::start(5, 1);
    let job = build_job_with_unreadable_shares(&mut world, 2);
    world.submit_job(job);
    world.assert_no_double_work(25);

    let job = build_job_with_unreadable_shares(&mut world, 3);
    assert_failure(&mut world, job, FailureReason::InputInvalid);
}

#[test]
fn input_that_no_live_member_can_read_is_invalid() {
    for dead_count in [1, 2] {
        let mut world = World::start(12, 1);
        (1..=dead_count).for_each(|offset| world.kill_worker(world.get_follower(offset)));
        world.run_for(to_duration(1000));
        let job = build_job_with_unreadable_shares(&mut world, GROUP_SIZE);
        assert_failure(&mut world, job, FailureReason::InputInvalid);
    }
}

#[test]
fn unknown_policy_and_wrong_block_count_are_released_as_unsupported() {
    let mut world = World::start(6, 1);
    let mut first = world.build_job();
    first.block_count += 1;
    world.policy.digest = Digest([1; 32]);
    let second = world.build_job();
    world.submit_job(first);
    world.submit_job(second);
    world.run_for(to_duration(100));
    assert_eq!(world.ledger.releases, [ReleaseReason::Unsupported; 2]);
    assert!(world.ledger.results.is_empty());
}

#[test]
fn job_whose_holders_are_silent_keeps_its_attempts_and_blocks_no_other() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    let job = world.build_job();
    world.submit_job(job);
    let withheld_inputs = std::mem::take(&mut world.ledger.inputs);
    world.job_timeout_ms = 3000;
    world.run_load(to_duration(1000));
    world.run_for(to_duration(10_000));
    // The first lease has expired, as it must for another candidate to get the job.
    assert_eq!(world.ledger.results.len(), world.jobs.len() - 1);
    assert_eq!(world.ledger.count_leases(), world.jobs.len() as u64 + 1);

    world.ledger.inputs.extend(withheld_inputs);
    world.run_for(to_duration(1000));
    world.check_verdicts();
    assert_eq!(world.ledger.count_leases(), world.jobs.len() as u64 + 1);
}

#[test]
fn job_whose_inputs_are_lost_expires_and_is_fetched_no_longer() {
    let mut world = World::start(2, 1);
    world.job_timeout_ms = 5000;
    let job = world.build_job();
    world.submit_job(job);
    world.ledger.inputs.clear();
    world.run_for(to_duration(6000));
    let account = world.ledger.log.state.get_account(BankId(0));
    assert_eq!((account.held_count, account.refunded_count), (0, 1));
    let fetch_count = world.ledger.fetch_count;
    world.run_for(to_duration(5000));
    assert!(fetch_count > 1 && world.ledger.fetch_count == fetch_count);
}

#[test]
fn jobs_whose_inputs_are_lost_leave_the_lease_slots_to_other_jobs() {
    let mut world = World::start(3, 1);
    world.job_timeout_ms = 60_000;
    for _ in 0..world.config.max_lease_count + 8 {
        let job = world.build_job();
        world.submit_job(job);
    }
    world.ledger.inputs.clear();
    world.jobs.clear();
    world.run_for(to_duration(6000));
    world.job_timeout_ms = 3000;
    world.run_load(to_duration(400));
    world.check_verdicts();
    world.job_timeout_ms = 10_000;
    world.run_load(to_duration(400));
    world.check_verdicts();
}
