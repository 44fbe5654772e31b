//! Members and coordinators fail while jobs run.

mod support;

use std::{cell::Cell, rc::Rc};

use bulwark_messages::ledger_api::{GroupRequest, ReleaseReason};
use bulwark_types::{
    ids::{GroupId, NodeId, WorkerId},
    job::Outcome,
};
use bulwark_worker::{
    Message, Worker,
    message::{BatchMessage, RowAnswer},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{World, get_member, to_duration};

#[test]
fn healthy_group_wastes_nothing() {
    let mut world = World::start(1, 1);
    world.run_load(to_duration(3000));
    world.assert_no_double_work(25);
    let status = world.get_status(world.get_coordinator());
    let counters = status.counters;
    assert_eq!(
        (
            world.get_term(),
            counters.epoch_count,
            counters.discarded_block_count,
            counters.repeated_plan_count
        ),
        (1, 1, 0, 0)
    );
    let pool_size = world.config.pool_block_count;
    for status in (0..5).map(|member| world.get_status(get_member(member))) {
        assert!((pool_size..pool_size + 88).contains(&status.stock_block_count));
        assert_eq!(status.session_count, 0);
        assert_eq!(
            (
                status.unleased_input_byte_count,
                status.counters.input_fetch_count
            ),
            (0, 0)
        );
    }
    assert_eq!(counters.completed_lease_count, world.jobs.len() as u64);
    // A report can overtake the last share on its way to the leader.
    assert!(world.ledger.completion_count <= 1);
}

#[test]
fn starved_coordinator_reports_at_every_wake_up() {
    let mut world = World::start(15, 1);
    let coordinator = world.get_coordinator();
    for _ in 0..10 {
        let report_count = world.ledger.report_count;
        world.pause_worker(coordinator, to_duration(160));
        world.run_for(to_duration(162));
        assert!(world.ledger.report_count > report_count);
    }
}

#[test]
fn new_coordinator_continues_the_lease_on_the_same_triples() {
    for delay_ms in 1..=10 {
        let mut world = World::start(delay_ms, 1);
        world.submit_job();
        world.run_for(to_duration(delay_ms));
        world.kill_worker(world.get_coordinator());
        world.run_load(to_duration(400));
        world.assert_no_double_work(300);
        assert_eq!(world.get_term(), 2);
    }
}

#[test]
fn pause_of_a_member_repeats_only_its_own_leases() {
    let mut world = World::start(11, 2);
    for _ in 0..10 {
        world.submit_job();
    }
    world.run_for(to_duration(4));
    let member = world.get_follower(1);
    let session_count = world.get_status(member).session_count as u64;
    world.pause_worker(member, to_duration(1000));
    world.assert_no_double_work(200);
    let counters = world.get_status(world.get_coordinator()).counters;
    assert!(session_count > 0);
    assert_eq!(counters.repeated_plan_count, session_count);
}

#[test]
fn paused_member_costs_a_batch_one_plan_timeout_and_no_triples() {
    for (offset, delay_ms) in (1..4).flat_map(|offset| [(offset, 0), (offset, 3)]) {
        let mut world = World::start_with_pool(offset.into(), 2, 64);
        world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
        let batch = world.build_batch(64);
        world.submit_batch(batch);
        world.run_for(to_duration(delay_ms));
        world.pause_worker(world.get_follower(offset), to_duration(1000));
        world.assert_no_double_work(world.config.plan_timeout.as_millis() as u64 + 30);
        assert_eq!(world.count_repeated_plans(), 1);
    }
}

#[test]
fn later_batches_avoid_a_paused_member() {
    let mut world = World::start(16, 2);
    world.pause_worker(world.get_follower(1), to_duration(3000));
    world.run_for(to_duration(160));
    world.run_load(to_duration(1000));
    world.assert_no_double_work(25);
    assert_eq!(world.count_repeated_plans(), 0);
}

#[test]
fn paused_coordinator_suspects_nobody_and_steps_down() {
    let mut world = World::start(2, 2);
    let coordinator = world.get_coordinator();
    world.pause_worker(coordinator, to_duration(2001));
    world.run_load(to_duration(2000));
    // The timer fires before the waiting heartbeats are read.
    world.call_worker(coordinator, Worker::handle_timeout);
    world.run_load(to_duration(2000));
    world.assert_no_double_work(300);
    let status = world.get_status(coordinator);
    assert_eq!(
        (
            world.get_term(),
            status.is_coordinator,
            status.counters.suspicion_count
        ),
        (2, false, 0)
    );
}

#[test]
fn coordinator_without_ledger_is_replaced() {
    let mut world = World::start(3, 1);
    world
        .get_node(world.get_coordinator())
        .is_cut_off_from_ledger = true;
    world.run_load(to_duration(2000));
    world.assert_no_double_work(700);
    assert_eq!(world.get_term(), 2);
}

#[test]
fn coordinator_and_ledger_leader_that_fail_together_cost_no_lease() {
    for seed in 0..4 {
        let mut world = World::start_with_pool(seed, 2, 96);
        world.delay = to_duration(10)..=to_duration(11);
        world.run_load(to_duration(2000 + 40 * seed));
        let coordinator = world.get_coordinator();
        world.filter =
            Box::new(move |sender, recipient, _| ![sender, recipient].contains(&coordinator));
        (world.nodes.values_mut()).for_each(|node| node.is_cut_off_from_ledger = true);
        world.run_for(to_duration(600));
        world.ledger.log.is_new_term = true;
        for (&id, node) in &mut world.nodes {
            node.is_cut_off_from_ledger = id == coordinator;
        }
        world.run_load(to_duration(2000));
        world.assert_no_double_work(1500);
    }
}

#[test]
fn member_that_alone_cannot_hear_the_coordinator_does_not_depose_it() {
    let mut world = World::start(4, 2);
    let link = (world.get_coordinator(), world.get_follower(1));
    world.filter = Box::new(move |sender, recipient, _| (sender, recipient) != link);
    world.run_load(to_duration(5000));
    world.assert_no_double_work(150);
    assert_eq!(world.get_term(), 1);
}

#[test]
fn broken_link_between_two_followers_does_not_stop_generation() {
    let mut world = World::start(5, 2);
    let link = (world.get_follower(1), world.get_follower(2));
    world.filter = Box::new(move |sender, recipient, _| (sender, recipient) != link);
    world.run_load(to_duration(6000));
    world.assert_no_double_work(500);
}

#[test]
fn guests_keep_a_group_in_stock_with_two_members_down() {
    let mut world = World::start(6, 3);
    world.kill_worker(world.get_follower(2));
    world.run_load(to_duration(4000));
    world.kill_worker(world.get_coordinator());
    world.run_load(to_duration(6000));
    world.assert_no_double_work(300);
    assert!(
        world.get_status(world.get_coordinator()).stock_block_count
            >= world.config.pool_block_count
    );
    let others = world.nodes.keys().filter(|id| id.group != GroupId(0));
    let guests: Vec<WorkerId> = others
        .copied()
        .filter(|&id| world.get_status(id).guest_seat_count > 0)
        .collect();
    assert_eq!(guests.len(), 2);

    world.kill_worker(guests[0]);
    world.run_load(to_duration(4000));
    world.assert_no_double_work(300);
}

#[test]
fn rolling_restart_with_wiped_disks_delays_no_job() {
    let mut world = World::start(7, 2);
    for id in (0..5).map(get_member) {
        world.call_worker(id, Worker::begin_shutdown);
        while !world.nodes[&id]
            .worker
            .as_ref()
            .is_some_and(Worker::can_exit)
        {
            world.run_load(to_duration(40));
        }
        world.get_node(id).key_file = None;
        world.boot_worker(id);
        for _ in 0..50 {
            if !world.get_status(id).is_ready() {
                world.run_load(to_duration(40));
            }
        }
        assert!(world.get_status(id).is_ready());
    }
    world.assert_no_double_work(100);
}

#[test]
fn restarted_members_of_an_idle_group_get_stock_and_memory_stays_bounded() {
    let mut world = World::start(13, 1);
    for id in (0..10).map(|index| get_member(index % 5)) {
        world.boot_worker(id);
        world.run_for(to_duration(1500));
        assert!(world.get_status(id).is_ready());
        let max_block_count = world.config.pool_block_count * 5 / 2;
        assert!(
            world
                .nodes
                .keys()
                .all(|&id| world.get_status(id).stock_block_count <= max_block_count)
        );
    }
}

#[test]
fn group_recovers_from_a_restart_of_all_members() {
    let mut world = World::start(8, 1);
    world.submit_job();
    world.run_for(to_duration(3));
    (0..5).for_each(|member| world.boot_worker(get_member(member)));
    world.run_load(to_duration(1000));
    assert!(world.check_verdicts() < to_duration(300));
}

#[test]
fn group_recovers_from_a_ledger_that_forgot_terms_and_leases() {
    let mut world = World::start(12, 1);
    let old_log = world.ledger.log.clone();
    for _ in 0..2 {
        world.boot_worker(world.get_coordinator());
        world.run_load(to_duration(1000));
    }
    world.check_verdicts();
    world.ledger.restore_log(old_log);
    world.run_for(to_duration(2000));
    world.run_load(to_duration(1000));
    assert!(world.check_verdicts() < to_duration(300));
    assert!(world.get_term() >= 3);
}

#[test]
fn signers_with_a_late_clock_are_replaced() {
    let mut world = World::start(9, 1);
    for offset in [0, 1] {
        world.get_node(world.get_follower(offset)).wall_offset_ms = 10_000;
    }
    world.run_load(to_duration(1000));
    world.assert_no_double_work(60);

    world.get_node(world.get_follower(2)).wall_offset_ms = 10_000;
    let result_count = world.ledger.results.len();
    world.run_load(to_duration(400));
    assert_eq!(world.ledger.results.len(), result_count);
}

#[test]
fn slow_network_causes_no_suspicion() {
    let mut world = World::start(10, 1);
    world.delay = to_duration(10)..=to_duration(14);
    world.run_load(to_duration(5000));
    world.assert_no_double_work(350);
    let counters = world.get_status(world.get_coordinator()).counters;
    assert_eq!(
        (
            world.get_term(),
            counters.suspicion_count,
            counters.epoch_count
        ),
        (1, 0, 1)
    );
}

#[test]
fn jobs_finish_despite_loss_and_reordering() {
    for seed in 0..8 {
        let mut world = World::start(seed, 2);
        world.uses_seed_tables = seed % 4 < 2;
        if seed % 2 == 1 {
            (0..5).for_each(|member| world.boot_worker(get_member(member)));
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        world.delay = to_duration(0)..=to_duration(5);
        world.filter = Box::new(move |_, _, message| {
            !rng.random_bool(if message.is_bulk() { 0.001 } else { 0.05 })
        });
        world.run_load(to_duration(5000));
        assert!(world.check_verdicts() < to_duration(3000));
    }
}

#[test]
fn members_that_are_starved_themselves_tolerate_a_longer_silence() {
    for (is_starved, expected_epoch_count) in [(true, 1), (false, 2)] {
        let mut world = World::start(1, 2);
        if is_starved {
            for member in 0..5 {
                world.pause_worker(get_member(member), to_duration(90));
            }
        }
        world.run_for(to_duration(200));
        world.pause_worker(world.get_follower(1), to_duration(230));
        world.run_load(to_duration(600));

        let counters = world.get_status(world.get_coordinator()).counters;
        assert_eq!(counters.epoch_count, expected_epoch_count);
        world.assert_no_double_work(400);
    }
}

#[test]
fn job_keeps_its_attempts_while_restarted_members_wait_for_their_key() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    let restarted_members = [1, 2, 3, 4].map(|offset| world.get_follower(offset));
    for member in restarted_members {
        world.boot_worker(member);
        // A member uses its stored share only once the ledger has named the group's key.
        world.get_node(member).is_cut_off_from_ledger = true;
    }
    world.submit_job();
    world.run_for(to_duration(300));
    assert_eq!(
        world.ledger.list_release_reasons(),
        [ReleaseReason::TriplesLost]
    );

    for member in restarted_members {
        world.get_node(member).is_cut_off_from_ledger = false;
    }
    world.run_for(to_duration(1500));
    world.check_verdicts();
}

/// See `journal/bugs/refunded-job-yields-verdict.md`.
#[test]
#[should_panic(expected = "LEAK18: a member's operator can read the verdict of a refunded job")]
fn expired_job_shows_no_verdict_to_a_submitter_that_operates_a_member() {
    let (mut world, outcome) = (World::start(1, 1), Rc::new(Cell::new(None)));
    let signed_outcome = outcome.clone();
    world.filter = Box::new(move |_, _, message| match message {
        Message::Batch(_, BatchMessage::Answer(RowAnswer::Signed(shares))) => {
            signed_outcome.set(signed_outcome.get().or(Some(shares[0].outcome)));
            false
        }
        _ => true,
    });
    let batch = world.build_batch(1);
    let (header, nonce) = (
        batch.lease.build_job_header(0).unwrap(),
        batch.lease.applications[0].verdict_nonce,
    );
    let secret = &world.cluster.secrets[&NodeId::Agent(header.submitter.into())];
    let key = secret.derive_batch_verdict_key(&header, nonce);
    world.request_filter = Box::new(|_, request| !matches!(request, GroupRequest::SubmitShares(_)));
    world.submit_batch(batch);
    world.run_for(to_duration(world.job_timeout_ms + 1000));
    assert_eq!(world.ledger.log.state.get_totals().expired_count, 1);
    let Some(Outcome::Succeeded {
        masked_verdict,
        mask_commitment,
    }) = outcome.get()
    else {
        panic!("no member has signed a success");
    };
    let verdict = key.unmask_verdict(GroupId(0), 0, masked_verdict, mask_commitment, Some(true));
    assert!(
        verdict.is_err(),
        "LEAK18: a member's operator can read the verdict of a refunded job"
    );
}
