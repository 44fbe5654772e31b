//! A job has three attempts, and no passing condition may use them up.

mod support;

use std::{sync::Arc, time::Duration};

use bulwark_ledger::{command::Command, state::Parameters};
use bulwark_messages::ledger_api::GroupRequest;
use bulwark_mpc::circuit::OpeningKind;
use bulwark_types::{ids::BankId, topology::Topology};
use bulwark_worker::Worker;
use bulwark_worker::{
    Message,
    message::{BatchMessage, LeaseId},
};
use support::{World, get_member, ledger::LEADER, to_duration};

#[test]
fn a_lease_that_arrives_after_a_later_one_still_has_its_blocks() {
    let mut world = World::start(1, 1);
    // The first job's lease is lost, and so is its repetition after the second job's lease.
    world.set_lease_loss(true);
    let mut response_count = 0;
    world.ledger.lease_filter = Box::new(move |polled| {
        response_count += usize::from(!polled.leases.is_empty());
        polled.leases.is_empty() || ![1, 3].contains(&response_count)
    });
    for _ in 0..2 {
        world.submit_job();
        world.run_for(to_duration(10));
    }
    world.run_for(to_duration(1500));
    world.check_verdicts();
    assert_eq!(
        (
            &world.ledger.list_release_reasons()[..],
            world.ledger.count_leases()
        ),
        (&[][..], 2)
    );
}

#[test]
fn a_job_succeeds_after_three_leases_have_lapsed() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    world.submit_job();
    world.set_lease_loss(true);
    world.run_for(to_duration(4000));
    world.set_lease_loss(false);
    world.run_for(to_duration(4000));
    assert!(
        !world.ledger.results.is_empty(),
        "the job has no result, although its group is healthy again"
    );
    world.check_verdicts();
    assert_eq!(world.ledger.count_leases(), 3);
}

#[test]
fn a_last_lease_waits_for_a_paused_member_that_holds_its_triples() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    world.submit_job();
    world.set_lease_loss(true);
    world.run_for(to_duration(2500));
    assert_eq!(world.ledger.count_leases(), 3);
    (1..=2).for_each(|offset| world.boot_worker(world.get_follower(offset)));
    world.pause_worker(world.get_follower(3), to_duration(2000));
    world.set_lease_loss(false);
    world.run_for(to_duration(2000));
    assert_eq!(world.ledger.list_release_reasons(), []);
    world.check_verdicts();
}

/// Returns a world whose leases last 3 s, as they do while a commit takes over a second.
fn start_with_long_leases() -> World {
    // Without a guest for a dead member the coordinator would resign, which restarts the lease.
    let mut world = World::start(1, 2);
    world.job_timeout_ms = 60_000;
    let parameters = Parameters {
        lease_duration_ms: 3000,
        ..world.ledger.log.state.get_parameters()
    };
    (world.ledger).append_entry(world.now, &[Command::SetParameters(parameters)]);
    world
}

#[test]
fn a_long_lease_is_released_without_an_attempt_while_its_inputs_are_missing() {
    let mut world = start_with_long_leases();
    world.member_filter = Box::new(|sender, _, _| sender == LEADER);
    world.are_agents_silent = true;
    world.submit_job();
    world.run_for(to_duration(10));
    world.member_filter = Box::new(|_, _, _| true);
    assert!(world.check_verdicts() < to_duration(800));
    assert_eq!(world.ledger.count_leases(), 2);
    assert_eq!(world.get_newest_lease().header.rows[0].attempt, 0);
}

#[test]
fn standbys_keep_the_blocks_of_a_lease_that_commits_long_after_its_start() {
    let mut world = World::start(1, 2);
    world.ledger.commit_delay = to_duration(600);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    world.submit_job();
    world.run_for(to_duration(500));
    (1..=2).for_each(|offset| world.kill_worker(world.get_follower(offset)));
    world.assert_no_double_work(800);
}

#[test]
fn a_release_after_an_opened_verdict_costs_an_attempt() {
    let mut world = World::start(1, 1);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    // The first plan opens the verdict, and then its members cannot sign.
    (1..=3).for_each(|offset| world.get_node(world.get_follower(offset)).wall_offset_ms = 10_000);
    world.submit_job();
    world.run_for(to_duration(100));
    assert!(matches!(world.ledger.releases[..], [release] if !release.has_no_opened_verdict));
}

#[test]
fn restarted_members_do_not_prove_that_no_verdict_was_opened() {
    let mut world = World::start(1, 1);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    world.request_filter = Box::new(|_, request| !matches!(request, GroupRequest::SubmitShares(_)));
    world.filter =
        Box::new(|_, _, message| !matches!(message, Message::Batch(_, BatchMessage::Answer(_))));
    world.submit_job();
    world.run_for(to_duration(20));
    let id = LeaseId::new(&world.get_newest_lease());
    assert_eq!(
        world
            .observer
            .list_opened_rows(id, OpeningKind::Outputs)
            .len(),
        1
    );
    (1..=3).for_each(|offset| world.boot_worker(world.get_follower(offset)));
    world.filter = Box::new(|_, _, _| true);
    world.check_verdicts();
    assert!(!world.ledger.releases[0].has_no_opened_verdict);
    assert_eq!(world.get_newest_lease().header.rows[0].attempt, 1);
}

#[test]
fn a_long_lease_lapses_while_its_third_reader_is_down() {
    let mut world = start_with_long_leases();
    let batch = world.build_batch(1);
    let mut topology = world.cluster.topology.clone();
    topology.banks.remove(&BankId(1));
    for offset in [1, 2] {
        world.call_worker(world.get_follower(offset), |worker, _| {
            worker.set_topology(topology.clone().into())
        });
    }
    world.kill_worker(world.get_follower(3));
    world.submit_batch(batch);
    world.run_for(to_duration(4000));
    assert_eq!(world.ledger.count_leases(), 2);
    // The coordinator learns that the first lease has ended, and its members drop that session.
    world.run_for(to_duration(1900));
    let sessions = (0..3).map(|offset| world.get_status(world.get_follower(offset)).session_count);
    assert_eq!(sessions.max(), Some(1));
}

#[test]
fn restart_of_the_third_member_with_a_policy_costs_a_job_one_lease() {
    check_restart_of_the_third_reader(|worker, _| worker.set_policies(Arc::default()));
}

#[test]
fn restart_of_the_third_member_with_a_banks_key_costs_a_job_one_lease() {
    check_restart_of_the_third_reader(|worker, mut topology| {
        topology.banks.remove(&BankId(1));
        worker.set_topology(topology.into());
    });
}

/// `make_outdated` keeps a member from reading the jobs' inputs.
fn check_restart_of_the_third_reader(make_outdated: fn(&mut Worker, Topology)) {
    let mut world = World::start_with_pool(1, 2, 64);
    world.job_timeout_ms = 20_000;
    for offset in [1, 2] {
        let topology = world.cluster.topology.clone();
        world.call_worker(world.get_follower(offset), |worker, _| {
            make_outdated(worker, topology)
        });
    }
    // A guest takes the seat, so a second epoch lacks the member too.
    let member = world.get_follower(3);
    world.kill_worker(member);
    world.run_for(to_duration(500));
    // A batch takes longer than six releases.
    for peer in (0..5).map(get_member) {
        (world.congested_links).insert((member, peer), (to_duration(30), Duration::ZERO));
    }
    world.boot_worker(member);
    world.run_for(to_duration(50));
    let batch = world.build_batch(4);
    world.submit_batch(batch);
    world.check_verdicts();
    assert_eq!(world.ledger.count_leases(), 2 * 4);
}
