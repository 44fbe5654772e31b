//! The hops and messages of a plan, and its replacement by another.

mod support;

use std::{cell::Cell, rc::Rc, time::Duration};

use bulwark_messages::{batch_api::MemberMessage, ledger_api::GroupRequest};
use bulwark_mpc::circuit::OpeningKind;
use bulwark_types::policy::{Policy, PolicyFile};
use bulwark_worker::{MemberSet, Message, WorkerConfig, message::BatchMessage};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{World, get_member, get_rounds, has_round, to_duration};

const HOP_MS: u64 = 10;

fn start_distant_world(seed: u64, hop_ms: u64) -> World {
    let mut world = World::start(seed, 2);
    world.delay = to_duration(hop_ms)..=to_duration(hop_ms) + Duration::from_micros(100);
    world.run_for(to_duration(2000));
    world
}

fn count_rounds(world: &World) -> u8 {
    world.observer.find_round(OpeningKind::Outputs) + 1
}

/// Submits a batch. Once a member of its first plan reaches `step`, drops all that it and `member_count - 1`
/// others of them send. The steps are the rounds, and then the signature.
fn silence_members(world: &mut World, step: u8, member_count: usize) {
    let batch = world.build_batch(3);
    world.submit_batch(batch);
    let members = MemberSet::from_mask(world.get_newest_lease().member_mask);
    let silent_members = Rc::<Cell<MemberSet>>::default();
    let (group, record) = (world.get_coordinator().group, silent_members.clone());
    world.filter = Box::new(move |sender, _, message| {
        let has_reached_step = has_round(message, step)
            || matches!(message, Message::Batch(_, BatchMessage::Answer(_)));
        if has_reached_step && record.get().is_empty() {
            let peers = members - MemberSet::from_member(sender.member);
            record.set(
                [sender.member]
                    .into_iter()
                    .chain(peers.iter())
                    .take(member_count)
                    .collect(),
            );
        }
        sender.group != group || !record.get().contains(sender.member)
    });
    // The first member to sign sends the leader its shares before it is found to have reached that step.
    world.request_filter = Box::new(move |sender, request| {
        let members = silent_members.get();
        !matches!(request, GroupRequest::SubmitShares(_))
            || !(members.is_empty() || members.contains(sender.member))
    });
}

#[test]
fn lease_takes_one_hop_for_its_start_each_round_and_its_shares() {
    for (dead_count, uses_seed_tables) in [(0, true), (1, true), (2, true), (0, false), (2, false)]
    {
        let mut world = start_distant_world(1, HOP_MS);
        (1..=dead_count).for_each(|offset| world.kill_worker(world.get_follower(offset)));
        world.run_for(to_duration(1000));
        world.uses_seed_tables = uses_seed_tables;
        // The commit overlaps the masked rounds.
        world.ledger.commit_delay = to_duration(2 * HOP_MS);
        let batch = world.build_batch(5);
        world.submit_batch(batch);
        let hop_count = world.check_verdicts().as_millis() as u64 / HOP_MS;
        assert_eq!(hop_count, u64::from(count_rounds(&world)) + 2);
        assert!(hop_count <= 9);
    }
}

#[test]
fn lease_has_one_message_for_each_round_and_peer() {
    for row_count in [1, 30] {
        let mut world = start_distant_world(1, HOP_MS);
        let message_count = Rc::new(Cell::new(0));
        let counter = message_count.clone();
        world.filter = Box::new(move |_, _, message| {
            counter.update(|count| count + u8::from(matches!(message, Message::Batch(..))));
            true
        });
        let batch = world.build_batch(row_count);
        world.submit_batch(batch);
        world.check_verdicts();
        // Each member also answers the coordinator.
        assert_eq!(message_count.get(), 3 * (2 * count_rounds(&world) + 1));
    }
}

#[test]
fn only_three_members_get_a_lease() {
    let mut world = start_distant_world(2, HOP_MS);
    world.submit_job();
    world.run_for(to_duration(5 * HOP_MS));
    let session_counts = (0..5).map(|member| world.get_status(get_member(member)).session_count);
    assert_eq!(session_counts.sum::<usize>(), 3);
}

#[test]
fn long_round_trip_causes_no_second_plan() {
    let mut world = start_distant_world(3, 80);
    world.run_load(to_duration(1000));
    world.assert_no_double_work(1400);
    assert_eq!(world.count_repeated_plans(), 0);
}

fn start_world_with_default_policy() -> World {
    let policy = Policy::new(PolicyFile::default()).expect("the default policy is valid");
    let config = WorkerConfig {
        pool_block_count: 20_000,
        ..WorkerConfig::default()
    };
    World::start_with(1, 1, policy, config)
}

fn run_lease(world: &mut World, row_count: usize) {
    let batch = world.build_batch(row_count);
    world.submit_batch(batch);
    world.run_for(to_duration(500));
}

#[test]
fn leases_that_are_slow_at_all_members_get_no_second_plan() {
    let mut world = start_world_with_default_policy();
    // Heartbeats do not show this delay, as if each member took 6 ms for a row.
    world.round_delay = to_duration(28);
    (0..4).for_each(|_| run_lease(&mut world, 32));
    world.assert_no_double_work(220);
    assert_eq!(world.count_repeated_plans(), 0);
}

#[test]
fn plan_timeout_of_a_fast_group_stays_short_after_replacements() {
    let mut world = start_world_with_default_policy();
    run_lease(&mut world, 32);
    let member = world.get_follower(1);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    world.filter =
        Box::new(move |sender, _, message| sender != member || get_rounds(message).is_none());
    (0..4).for_each(|_| run_lease(&mut world, 32));
    world.assert_no_double_work(135);
    assert_eq!(world.count_repeated_plans(), 4);
}

#[test]
fn another_plan_replaces_one_or_two_members_in_any_step() {
    let signature_step = count_rounds(&World::start(0, 1));
    for (hop_ms, max_latency_ms) in [(1, 350), (HOP_MS, 500)] {
        for (step, member_count) in (0..=signature_step).flat_map(|step| [(step, 1), (step, 2)]) {
            let mut world = start_distant_world(step.into(), hop_ms);
            world.uses_seed_tables = step % 2 == 0;
            silence_members(&mut world, step, member_count);
            world.assert_no_double_work(max_latency_ms);
            assert!(world.count_repeated_plans() > 0);
        }
    }
}

#[test]
fn lost_start_or_commit_costs_one_plan_timeout() {
    for (loses_start, is_one_member) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut world = World::start(4, 1);
        let member = world.get_follower(1);
        world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
        world.member_filter = Box::new(move |_, recipient, message| match message {
            _ if is_one_member && recipient != member => true,
            MemberMessage::Start { .. } => !loses_start,
            MemberMessage::Commit { .. } => loses_start,
            MemberMessage::Input { .. } | MemberMessage::ForwardedInput { .. } => true,
        });
        let batch = world.build_batch(3);
        world.submit_batch(batch);
        world.assert_no_double_work(130);
        assert_eq!(world.count_repeated_plans(), 1);
    }
}

#[test]
fn coordinator_reports_the_results_whose_shares_the_leader_has_missed() {
    let mut world = World::start(4, 1);
    world.request_filter = Box::new(|_, request| !matches!(request, GroupRequest::SubmitShares(_)));
    world.load_row_count = 2;
    world.run_load(to_duration(400));
    world.assert_no_double_work(175);
    assert_eq!(
        (world.count_repeated_plans(), world.ledger.completion_count),
        (0, 20)
    );
}

#[test]
fn leases_finish_despite_loss_and_reordering() {
    for seed in 0..6 {
        let mut world = start_distant_world(seed, HOP_MS);
        world.delay = to_duration(2)..=to_duration(15);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        world.filter = Box::new(move |_, _, message| message.is_bulk() || !rng.random_bool(0.03));
        world.load_row_count = 1 + seed as usize % 2;
        world.run_load(to_duration(3000));
        world.assert_no_double_work(1500);
    }
}

#[test]
fn new_coordinator_finishes_a_lease_that_only_some_members_have_received() {
    for (hop_ms, recipient_count) in [(1, 1), (1, 2), (HOP_MS, 1), (HOP_MS, 2)] {
        let mut world = start_distant_world(6, hop_ms);
        let (coordinator, mut start_count) = (world.get_coordinator(), 0);
        world.member_filter = Box::new(move |_, _, message| {
            let is_start = matches!(message, MemberMessage::Start { .. });
            start_count += u8::from(is_start);
            !is_start || start_count <= recipient_count
        });
        world.submit_job();
        world.run_for(to_duration(4 * hop_ms));
        world.kill_worker(coordinator);
        world.assert_no_double_work(1000);
    }
}

#[test]
fn concurrent_leases_spread_over_the_members_that_do_not_coordinate() {
    let mut world = World::start(7, 1);
    for _ in 0..20 {
        world.submit_job();
    }
    world.run_for(to_duration(4));
    for member in (1..5).map(|offset| world.get_follower(offset)) {
        assert!((13..=16).contains(&world.get_status(member).session_count));
    }
    assert_eq!(world.get_status(world.get_coordinator()).session_count, 0);
}

/// Returns the members that take part in any of ten leases.
fn list_active_members(world: &mut World) -> MemberSet {
    (0..10).fold(MemberSet::default(), |members, _| {
        world.run_load(to_duration(40));
        members | MemberSet::from_mask(world.get_newest_lease().member_mask)
    })
}

#[test]
fn coordinator_takes_the_part_of_distant_members() {
    let mut world = World::start(7, 1);
    (3..=4)
        .for_each(|offset| world.get_node(world.get_follower(offset)).send_delay = to_duration(20));
    world.run_for(to_duration(3000));
    assert_eq!(
        list_active_members(&mut world),
        world.get_followers([0, 1, 2])
    );
    world.assert_no_double_work(15);
}

#[test]
fn coordinator_takes_a_part_once_another_member_is_saturated() {
    let mut world = World::start(7, 1);
    for _ in 0..2 {
        world.call_worker(world.get_follower(1), |worker, now| {
            worker.record_busy_time(now, now.monotonic)
        });
        world.run_for(to_duration(3000));
    }
    assert_eq!(list_active_members(&mut world), MemberSet::ALL);
}
