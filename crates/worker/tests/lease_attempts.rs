//! A job has three leases at each candidate, and no passing condition may use them up.

mod support;

use support::{World, to_duration};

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
