//! The hops and messages of a plan, and its replacement by another.

use std::{cell::RefCell, rc::Rc, time::Duration};

use crate::support::{World, get_member, has_round, to_duration};
use bulwark_mpc::field::Fp;
use bulwark_types::job::{FailureReason, Outcome};
use bulwark_worker::{MemberSet, Message, message::Plan};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HOP_MS: u64 = 10;
/// The lease's way from the ledger, the fetch of its inputs, and the result's way back.
const LEDGER_HOP_COUNT: u64 = 4;
/// Steps 0 to 6 are the rounds.
const SIGNATURE_STEP: u8 = 7;

fn start_distant_world(seed: u64, hop_ms: u64) -> World {
    let mut world = World::start(seed, 2);
    world.delay = to_duration(hop_ms)..=to_duration(hop_ms) + Duration::from_micros(100);
    world.run_for(to_duration(2000));
    world
}

fn count_repeated_plans(world: &World) -> u64 {
    world
        .get_status(world.get_coordinator())
        .counters
        .repeated_plan_count
}

/// Once a member of the first plan, other than the coordinator, reaches `step`, drops all that it and
/// up to `member_count - 1` others of them send. Returns the plans.
fn silence_members(world: &mut World, step: u8, member_count: usize) -> Rc<RefCell<Vec<Plan>>> {
    let (coordinator, plans) = (world.get_coordinator(), Rc::<RefCell<Vec<Plan>>>::default());
    let (record, mut silent_members) = (plans.clone(), MemberSet::default());
    world.filter = Box::new(move |sender, _, message| {
        if let Message::Start(_, plan) = message {
            record.borrow_mut().push(*plan);
        }
        let has_reached_step = has_round(message, step) || matches!(message, Message::Answer(..));
        if has_reached_step && sender != coordinator && silent_members.is_empty() {
            let followers = record.borrow()[0].members - MemberSet::from_member(coordinator.member);
            silent_members = [sender.member]
                .into_iter()
                .chain(followers.iter().filter(|&member| member != sender.member))
                .take(member_count)
                .collect();
        }
        sender.group != coordinator.group || !silent_members.contains(sender.member)
    });
    plans
}

#[test]
fn lease_takes_nine_hops_with_any_three_members_and_ten_without_seed_tables() {
    for (dead_count, uses_seed_tables) in [(0, true), (1, true), (2, true), (0, false), (2, false)]
    {
        let mut world = start_distant_world(1, HOP_MS);
        (1..=dead_count).for_each(|offset| world.kill_worker(world.get_follower(offset)));
        world.run_for(to_duration(1000));
        world.uses_seed_tables = uses_seed_tables;
        let job = world.build_job();
        world.submit_job(job);
        let hop_count = world.check_verdicts().as_millis() as u64 / HOP_MS;
        assert_eq!(
            hop_count,
            9 + u64::from(!uses_seed_tables) + LEDGER_HOP_COUNT
        );
    }
}

#[test]
fn only_three_members_get_a_lease() {
    let mut world = start_distant_world(2, HOP_MS);
    let job = world.build_job();
    world.submit_job(job);
    world.run_for(to_duration(5 * HOP_MS));
    let session_counts = (0..5).map(|member| world.get_status(get_member(member)).session_count);
    assert_eq!(session_counts.sum::<usize>(), 3);
}

#[test]
fn long_round_trip_causes_no_second_plan() {
    let mut world = start_distant_world(3, 80);
    world.run_load(to_duration(1000));
    world.assert_no_double_work(1400);
    assert_eq!(count_repeated_plans(&world), 0);
}

#[test]
fn another_plan_replaces_one_or_two_members_in_any_step() {
    for (hop_ms, max_latency_ms) in [(1, 350), (HOP_MS, 500)] {
        for (step, member_count) in (0..=SIGNATURE_STEP).flat_map(|step| [(step, 1), (step, 2)]) {
            let mut world = start_distant_world(step.into(), hop_ms);
            world.uses_seed_tables = step % 2 == 0;
            silence_members(&mut world, step, member_count);
            let job = world.build_job();
            world.submit_job(job);
            world.assert_no_double_work(max_latency_ms);
            assert!(count_repeated_plans(&world) > 0);
        }
    }
}

/// The world asserts that the shares after round 0 are all under one polynomial.
#[test]
fn plans_with_inconsistent_shares_open_one_transcript() {
    let mut rejection_count = 0;
    for (wrong_member, step) in (0..5).flat_map(|member| [0, 1, 2, 5].map(|step| (member, step))) {
        let mut world = start_distant_world(4, HOP_MS);
        let plans = silence_members(&mut world, step, 1);
        let job = world.build_job_with_shares(Fp::ONE, Some(wrong_member));
        let header = job.header.clone();
        world.submit_job(job);
        world.run_for(to_duration(1500));
        let outcome = world.get_outcome(&header);
        // A verdict needs three members with the true shares.
        let was_active = plans.borrow()[0].members.contains(wrong_member);
        assert!(!was_active || matches!(outcome, Outcome::Failed(_)));
        rejection_count += u32::from(outcome == Outcome::Failed(FailureReason::InputInvalid));
    }
    assert!(rejection_count >= 8, "{rejection_count}");
}

#[test]
fn verdict_is_right_despite_inconsistent_shares_outside_the_plan() {
    let mut verdict_count = 0;
    for wrong_member in 0..5 {
        let mut world = start_distant_world(4, HOP_MS);
        let job = world.build_job_with_shares(Fp::ONE, Some(wrong_member));
        // With a first balance of one cent, the total is within the exposure limit.
        world.jobs[0].2 = true;
        world.submit_job(job);
        world.run_for(to_duration(1500));
        if let Outcome::Succeeded { .. } = world.get_outcome(&world.jobs[0].0) {
            world.check_verdicts();
            verdict_count += 1;
        }
    }
    assert!(verdict_count > 0);
}

#[test]
fn leases_finish_despite_loss_and_reordering() {
    for seed in 0..6 {
        let mut world = start_distant_world(seed, HOP_MS);
        world.delay = to_duration(2)..=to_duration(15);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        world.filter = Box::new(move |_, _, message| message.is_bulk() || !rng.random_bool(0.03));
        world.run_load(to_duration(3000));
        world.assert_no_double_work(1500);
    }
}

#[test]
fn new_coordinator_finishes_a_lease_that_only_some_members_have_received() {
    for (hop_ms, recipient_count) in [(1, 1), (1, 2), (HOP_MS, 1), (HOP_MS, 2)] {
        let mut world = start_distant_world(6, hop_ms);
        let (coordinator, mut start_count) = (world.get_coordinator(), 0);
        world.filter = Box::new(move |sender, _, message| {
            let is_start = sender == coordinator && matches!(message, Message::Start(..));
            start_count += u8::from(is_start);
            !is_start || start_count <= recipient_count
        });
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(4 * hop_ms));
        world.kill_worker(coordinator);
        world.assert_no_double_work(1000);
    }
}

#[test]
fn concurrent_leases_spread_over_the_members_that_do_not_coordinate() {
    let mut world = World::start(7, 1);
    for _ in 0..20 {
        let job = world.build_job();
        world.submit_job(job);
    }
    world.run_for(to_duration(4));
    for member in (1..5).map(|offset| world.get_follower(offset)) {
        assert!((13..=16).contains(&world.get_status(member).session_count));
    }
}
