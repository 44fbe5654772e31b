//! A job has three leases at each candidate, and no passing condition may use them up.

use crate::support::{World, to_duration};
use bulwark_ledger::{command::Command, state::Parameters};
use bulwark_types::ids::BankId;

#[test]
fn a_lease_that_arrives_after_a_later_one_still_has_its_blocks() {
    let mut world = World::start(1, 1);
    // The first job's lease is lost, and so is its repetition after the second job's lease.
    let mut response_count = 0;
    world.ledger.lease_filter = Box::new(move |polled| {
        response_count += usize::from(!polled.leases.is_empty());
        polled.leases.is_empty() || ![1, 3].contains(&response_count)
    });
    for _ in 0..2 {
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(10));
    }
    world.run_for(to_duration(1500));
    world.check_verdicts();
    assert_eq!(
        (&world.ledger.releases[..], world.ledger.count_leases()),
        (&[][..], 2)
    );
}

#[test]
fn a_job_succeeds_after_three_leases_have_lapsed() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    let job = world.build_job();
    world.submit_job(job);
    // Reports and offers still reach the ledger, and no lease reaches the group.
    world.ledger.lease_filter = Box::new(|polled| polled.leases.is_empty());
    world.run_for(to_duration(4000));
    world.ledger.lease_filter = Box::new(|_| true);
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
    let job = world.build_job();
    world.submit_job(job);
    world.ledger.lease_filter = Box::new(|polled| polled.leases.is_empty());
    world.run_for(to_duration(2500));
    assert_eq!(world.ledger.count_leases(), 3);
    (1..=2).for_each(|offset| world.boot_worker(world.get_follower(offset)));
    world.pause_worker(world.get_follower(3), to_duration(2000));
    world.ledger.lease_filter = Box::new(|_| true);
    world.run_for(to_duration(2000));
    assert_eq!(world.ledger.releases, []);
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
fn a_long_lease_lapses_while_its_inputs_are_missing() {
    let mut world = start_with_long_leases();
    let job = world.build_job();
    world.submit_job(job);
    world.ledger.inputs.clear();
    world.run_for(to_duration(4000));
    assert_eq!(world.ledger.count_leases(), 2);
}

#[test]
fn a_long_lease_lapses_while_its_third_reader_is_down() {
    let mut world = start_with_long_leases();
    let job = world.build_job();
    let mut topology = world.cluster.topology.clone();
    topology.banks.remove(&BankId(1));
    for offset in [1, 2] {
        world.call_worker(world.get_follower(offset), |worker, _| {
            worker.set_topology(topology.clone().into())
        });
    }
    world.kill_worker(world.get_follower(3));
    world.submit_job(job);
    world.run_for(to_duration(4000));
    assert_eq!(world.ledger.count_leases(), 2);
    // The coordinator learns that the first lease has ended, and its members drop that session.
    world.run_for(to_duration(1900));
    let sessions = (0..3).map(|offset| world.get_status(world.get_follower(offset)).session_count);
    assert_eq!(sessions.max(), Some(1));
}
