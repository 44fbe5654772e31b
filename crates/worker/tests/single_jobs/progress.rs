//! Faults under which heartbeats continue while the work does not.

use crate::support::{World, to_duration};

#[test]
fn coordinator_that_cannot_fetch_inputs_is_replaced() {
    let mut world = World::start(2, 1);
    let coordinator = world.get_coordinator();
    world.get_node(coordinator).is_cut_off_from_holders = true;
    world.run_load(to_duration(4000));
    world.assert_no_double_work(1200);
    assert_eq!(world.get_term(), 2);
}

#[test]
fn coordinator_with_a_slow_link_to_the_ledger_is_replaced() {
    let mut world = World::start(3, 1);
    world.get_node(world.get_coordinator()).ledger_delay = to_duration(330);
    world.run_load(to_duration(4000));
    assert_eq!(world.get_term(), 2);
    world.assert_no_double_work(1500);
}

#[test]
fn ledger_that_is_slow_for_all_members_replaces_no_coordinator() {
    let mut world = World::start_with_pool(4, 1, 96);
    (world.nodes.values_mut()).for_each(|node| node.ledger_delay = to_duration(250));
    world.run_load(to_duration(6000));
    world.assert_no_double_work(3000);
    assert_eq!(world.get_term(), 1);
}

#[test]
fn inputs_that_no_member_can_fetch_replace_no_coordinator() {
    let mut world = World::start(5, 1);
    world.job_timeout_ms = 60_000;
    let job = world.build_job();
    world.submit_job(job);
    world.ledger.inputs.clear();
    world.run_for(to_duration(20_000));
    assert_eq!(world.get_term(), 1);
}
