//! On a slow network a king plans each lease, and its peers take steps ahead of it.

mod support;

use std::{cell::Cell, rc::Rc, time::Duration};

use bulwark_mpc::field::Fp;
use bulwark_protocol::job::{FailureReason, Outcome};
use bulwark_worker::{Message, message::Answer};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{World, to_duration};

const HOP_MS: u64 = 10;
/// The lease's way from the ledger, and the result's way back.
const LEDGER_HOP_COUNT: u64 = 2;

fn start_distant_world(seed: u64, hop_ms: u64) -> World {
    let mut world = World::start(seed, 2);
    world.delay = to_duration(hop_ms)..=to_duration(hop_ms) + Duration::from_micros(100);
    world.run_for(to_duration(2000));
    world
}

#[track_caller]
fn assert_hop_count(world: &mut World, expected_count: u64) {
    let job = world.build_job();
    world.submit_job(job);
    let hop_count = world.check_verdicts().as_millis() as u64 / HOP_MS;
    assert_eq!(hop_count, expected_count + LEDGER_HOP_COUNT);
}

#[test]
fn lease_takes_nine_hops() {
    assert_hop_count(&mut start_distant_world(1, HOP_MS), 9);
}

#[test]
fn lease_takes_ten_hops_with_a_member_down() {
    let mut world = start_distant_world(2, HOP_MS);
    world.kill_worker(world.get_follower(1));
    world.run_for(to_duration(1000));
    assert_hop_count(&mut world, 10);
}

#[test]
fn long_round_trip_causes_no_round_timeout() {
    let mut world = start_distant_world(3, 80);
    world.run_load(to_duration(1000));
    world.assert_no_double_work(1400);
    let counters = world.get_status(world.get_coordinator()).counters;
    assert_eq!(counters.round_timeout_count, 0);
}

#[test]
fn standbys_replace_both_planned_peers_in_any_round() {
    // Steps 1 to 6 are the rounds after the first, and step 7 is the signature.
    for failing_step in 0..=7 {
        let mut world = start_distant_world(failing_step.into(), HOP_MS);
        let (king, mut peers) = (world.get_coordinator(), None);
        world.filter = Box::new(move |sender, _, message| {
            let step = match message {
                Message::PlannedStart(_, plan) => {
                    peers = Some(plan.peers);
                    return true;
                }
                Message::Answer(_, Answer::Consistency(_)) => 0,
                Message::Answer(_, Answer::Shares(shares)) | Message::PeerShares(_, shares) => {
                    shares.round
                }
                Message::Answer(_, Answer::Signature { .. } | Answer::Commitment { .. }) => 7,
                _ => return true,
            };
            step < failing_step
                || sender == king
                || !peers.expect("the lease is planned").contains(sender.member)
        });
        let job = world.build_job();
        world.submit_job(job);
        world.assert_no_double_work(350);
        // Round 0 needs no repetition, since the standbys have answered the lease.
        let timeout_count = world.get_status(king).counters.round_timeout_count;
        assert_eq!(timeout_count > 0, failing_step > 0);
    }
}

#[test]
fn no_peer_opens_round_0_of_inconsistent_shares() {
    let mut world = start_distant_world(4, HOP_MS);
    world.filter = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::PeerShares(..)));
        true
    });
    for wrong_member in 0..5 {
        let job = world.build_job_with_shares(Fp::ONE, Some(wrong_member));
        let header = job.header.clone();
        world.submit_job(job);
        world.run_for(to_duration(300));
        let expected = Outcome::Failed(FailureReason::InputInvalid);
        assert_eq!(world.get_outcome(&header), expected);
    }
}

#[test]
fn planned_leases_finish_despite_loss_and_reordering() {
    for seed in 0..6 {
        let mut world = start_distant_world(seed, HOP_MS);
        world.delay = to_duration(2)..=to_duration(15);
        let (mut rng, plan_count) = (ChaCha8Rng::seed_from_u64(seed), Rc::new(Cell::new(0)));
        let count = plan_count.clone();
        world.filter = Box::new(move |_, _, message| {
            count.set(count.get() + u32::from(matches!(message, Message::PlannedStart(..))));
            message.is_bulk() || !rng.random_bool(0.03)
        });
        world.run_load(to_duration(3000));
        world.assert_no_double_work(1500);
        assert!(plan_count.get() > 200);
    }
}

/// A member holds only its own part of each position, which no other member can read.
#[test]
fn new_coordinator_finishes_a_lease_that_only_some_members_have_received() {
    for (hop_ms, recipient_count) in [(1, 1), (1, 2), (HOP_MS, 1), (HOP_MS, 2)] {
        let mut world = start_distant_world(6, hop_ms);
        let coordinator = world.get_coordinator();
        let recipients =
            Vec::from_iter((1..=recipient_count).map(|offset| world.get_follower(offset)));
        world.filter = Box::new(move |sender, recipient, message| {
            sender != coordinator
                || recipients.contains(&recipient)
                || !matches!(message, Message::Start(_) | Message::PlannedStart(..))
        });
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(4 * hop_ms));
        world.kill_worker(coordinator);
        world.assert_no_double_work(1000);
    }
}
