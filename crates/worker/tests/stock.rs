//! Readiness, and the sizes and timeouts that follow the network.

mod support;

use std::{cell::Cell, mem, rc::Rc};

use bulwark_types::policy::{Policy, PolicyFile};
use support::{World, get_member, to_duration};

#[test]
fn no_member_is_ready_before_the_pool_is_full_and_on_offer() {
    let mut world = World::start(1, 1);
    world.config.pool_block_count *= 4;
    (0..5).for_each(|member| world.boot_worker(get_member(member)));
    let list_statuses =
        |world: &World| [0, 1, 2, 3, 4].map(|member| world.get_status(get_member(member)));
    while !list_statuses(&world).iter().any(|status| status.is_ready()) {
        assert!(world.now < to_duration(5000));
        world.run_for(to_duration(1));
    }
    // A burst that takes most of the pool needs no further batch.
    world.filter = Box::new(|_, _, message| !message.is_bulk());
    world.job_timeout_ms = 10_000;
    for _ in 0..120 {
        world.submit_job();
    }
    world.assert_no_double_work(200);
}

#[test]
fn stock_lasts_when_a_lan_becomes_a_distant_network_under_load() {
    let mut world = World::start_with_pool(2, 1, 192);
    world.run_load(to_duration(2000));
    // A batch now takes half a second, so a window of five would yield less than the demand.
    world.delay = to_duration(50)..=to_duration(51);
    for _ in 0..20 {
        world.run_load(to_duration(1000));
        let status = world.get_status(world.get_coordinator());
        assert!(status.stock_block_count > world.config.pool_block_count * 2 / 3);
    }
    world.assert_no_double_work(1500);
}

/// Submits `row_count` rows at a round trip of 20 ms. Returns the preprocessing messages that precede their results.
fn count_bulk_messages_during_lease(world: &mut World, row_count: usize) -> u32 {
    world.delay = to_duration(10)..=to_duration(10);
    // The members hear of the lease before the coordinator.
    world.ledger.commit_delay = to_duration(60);
    world.run_for(to_duration(2000));
    let message_count = Rc::new(Cell::new(0));
    let counter = message_count.clone();
    world.filter = Box::new(move |_, _, message| {
        counter.update(|count| count + u32::from(message.is_bulk()));
        true
    });
    let batch = world.build_batch(row_count);
    world.submit_batch(batch);
    let mut earlier_count = 0;
    while world.ledger.results.len() < world.jobs.len() {
        earlier_count = message_count.get();
        world.run_for(to_duration(1));
    }
    earlier_count
}

#[test]
fn blocks_of_a_lease_are_replaced_after_its_signatures() {
    let mut world = World::start_with_pool(1, 1, 192);
    // The first lease of a term starts late, and the second before its commit.
    for _ in 0..2 {
        assert_eq!(count_bulk_messages_during_lease(&mut world, 40), 0);
        world.run_for(to_duration(400));
        let stock_block_count = world.get_status(world.get_coordinator()).stock_block_count;
        assert!(stock_block_count >= world.config.pool_block_count);
    }
    world.assert_no_double_work(200);
}

#[test]
fn lease_that_leaves_a_low_stock_is_replaced_at_once() {
    let mut world = World::start_with_pool(1, 1, 48);
    assert!(count_bulk_messages_during_lease(&mut world, 40) > 0);
    world.assert_no_double_work(200);
}

#[test]
fn stock_stays_level_while_leases_always_overlap() {
    let mut world = World::start_with_pool(2, 1, 192);
    world.delay = to_duration(10)..=to_duration(11);
    world.load_row_count = 4;
    for _ in 0..10 {
        world.run_load(to_duration(1000));
        let status = world.get_status(world.get_coordinator());
        assert!(status.stock_block_count > world.config.pool_block_count * 9 / 10);
    }
    world.assert_no_double_work(200);
}

#[test]
fn the_pool_does_not_grow_with_queueing_on_a_lan() {
    let mut world = World::start(3, 1);
    world.config.pool_block_count *= 2;
    (0..5).for_each(|member| world.boot_worker(get_member(member)));
    // As on a saturated host, most round trips are long and a few are not.
    for _ in 0..15 {
        world.delay = to_duration(0)..=to_duration(1);
        world.run_for(to_duration(200));
        world.delay = to_duration(20)..=to_duration(30);
        world.run_for(to_duration(600));
    }
    let stock_block_count = world.get_status(world.get_coordinator()).stock_block_count;
    let pool_block_count = world.config.pool_block_count;
    assert!(stock_block_count >= pool_block_count);
    assert!(
        stock_block_count < pool_block_count * 9 / 8,
        "{stock_block_count}"
    );
}

#[test]
fn sudden_delay_of_the_whole_network_evicts_nobody() {
    for seed in 0..8 {
        let mut world = World::start(seed, 2);
        world.run_for(to_duration(seed * 31));
        world.delay = to_duration(35)..=to_duration(36);
        world.run_for(to_duration(2000));
        let counters = world.get_status(world.get_coordinator()).counters;
        assert_eq!((world.get_term(), counters.slow_detection_count), (1, 0));
    }
}

#[test]
fn ledger_failover_on_a_distant_network_keeps_the_coordinator() {
    let mut world = World::start(3, 1);
    world.delay = to_duration(35)..=to_duration(36);
    world.run_for(to_duration(2000));
    let coordinator = world.get_coordinator();
    world.get_node(coordinator).is_cut_off_from_ledger = true;
    world.run_for(to_duration(480));
    world.get_node(coordinator).is_cut_off_from_ledger = false;
    world.run_for(to_duration(1000));
    assert_eq!(world.get_term(), 1);
}

#[test]
fn remainders_that_fit_only_a_small_policy_displace_no_pool() {
    let mut world = World::start(7, 1);
    let mut file = PolicyFile::default();
    file.rules.scenarios.truncate(1);
    file.rules.min_passed_scenarios = 1;
    // The members release this job, but the coordinator has seen its size.
    let policy = mem::replace(&mut world.policy, Policy::new(file).unwrap());
    world.submit_job();
    world.run_for(to_duration(500));
    world.policy = policy;
    world.jobs.clear();
    for _ in 0..16 {
        world.pause_worker(world.get_follower(2), to_duration(600));
        world.run_load(to_duration(6000));
    }
    let counters = world.get_status(world.get_coordinator()).counters;
    let max_count = 32 * world.policy.count_blocks();
    assert!(counters.discarded_block_count < max_count, "{counters:?}");
    world.check_verdicts();
}

#[test]
fn member_is_not_ready_while_it_is_cut_from_its_group() {
    let mut world = World::start(1, 2);
    let member = world.get_follower(1);
    for is_cut in [false, true, false] {
        world.filter =
            Box::new(move |sender, recipient, _| !is_cut || ![sender, recipient].contains(&member));
        world.run_for(to_duration(5000));
        assert_eq!(world.get_status(member).is_ready(), !is_cut);
    }
}
