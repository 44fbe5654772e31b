//! Members whose revisions differ from the one under which a job was admitted never fail it.

use std::sync::Arc;

use crate::support::{World, to_duration};
use bulwark_ledger::{command::Command, state::LoggedRecord};
use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_types::{
    ids::BankId,
    job::Outcome,
    keys::RootSecret,
    testing::{build_first_record, revise_record},
    topology::Topology,
};

const CONTRIBUTOR: BankId = BankId(1);

/// Submits a job after the members at `offsets` from the coordinator have installed `change`.
fn submit_after_revision(world: &mut World, offsets: &[u8], change: impl FnOnce(&mut Topology)) {
    let job = world.build_job();
    let mut topology = world.cluster.topology.clone();
    change(&mut topology);
    let topology = Arc::new(topology);
    for &offset in offsets {
        world.call_worker(world.get_follower(offset), |worker, _| {
            worker.set_topology(topology.clone())
        });
    }
    world.submit_job(job);
    world.run_for(to_duration(1000));
}

#[track_caller]
fn assert_released(world: &World) {
    assert_eq!(world.ledger.releases, [ReleaseReason::Unsupported]);
    assert!(world.ledger.results.is_empty());
}

#[test]
fn three_members_that_lack_a_bank_release_its_job() {
    let mut world = World::start(1, 1);
    submit_after_revision(&mut world, &[1, 2, 3], |topology| {
        drop(topology.banks.remove(&CONTRIBUTOR))
    });
    assert_released(&world);
}

#[test]
fn a_coordinator_that_lacks_a_bank_has_three_other_members_evaluate() {
    let mut world = World::start(2, 1);
    submit_after_revision(&mut world, &[0, 1], |topology| {
        drop(topology.banks.remove(&CONTRIBUTOR))
    });
    world.check_verdicts();
}

#[test]
fn a_job_that_is_admitted_after_its_key_is_retired_is_released() {
    for uses_seed_tables in [false, true] {
        let mut world = World::start(3, 1);
        world.uses_seed_tables = uses_seed_tables;
        let job = world.build_job();
        retire_key(&mut world);
        world.submit_job(job);
        world.run_for(to_duration(1000));
        assert_released(&world);
    }
}

#[test]
fn a_job_with_the_contribution_of_a_removed_bank_succeeds() {
    let mut world = World::start(4, 1);
    submit_after_revision(&mut world, &[0, 1, 2, 3, 4], |topology| {
        let entry = topology.banks.remove(&CONTRIBUTOR).expect("a member");
        (topology.removed_banks).insert(CONTRIBUTOR, vec![entry.verifying_key]);
    });
    world.check_verdicts();
}

#[test]
fn a_job_whose_third_reader_has_restarted_gets_blocks_that_this_reader_holds() {
    let mut world = World::start(5, 1);
    let reader = world.get_follower(3);
    world.kill_worker(reader);
    world.boot_worker(reader);
    world.run_for(to_duration(2000));
    submit_after_revision(&mut world, &[1, 2], |topology| {
        drop(topology.banks.remove(&CONTRIBUTOR))
    });
    world.check_verdicts();
}

#[test]
fn job_whose_key_is_retired_does_not_fail_after_three_restarts() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    let job = world.build_job();
    retire_key(&mut world);
    (1..=3).for_each(|offset| world.boot_worker(world.get_follower(offset)));
    world.run_for(to_duration(2000));
    world.submit_job(job);
    world.run_for(to_duration(2000));
    assert_released(&world);
}

#[test]
fn a_job_succeeds_once_its_third_reader_has_returned() {
    let mut world = World::start(6, 1);
    world.job_timeout_ms = 60_000;
    world.pause_worker(world.get_follower(3), to_duration(1000));
    submit_after_revision(&mut world, &[1, 2], |topology| {
        drop(topology.banks.remove(&CONTRIBUTOR))
    });
    world.run_for(to_duration(3000));
    assert!(
        !world.ledger.results.is_empty(),
        "RESULT26: the job has no result, although three members can read it again"
    );
}

/// Has the ledger and all members retire the key of `CONTRIBUTOR` while no job has a result.
fn retire_key(world: &mut World) {
    assert!(world.ledger.results.is_empty());
    let previous = world.cluster.topology.clone();
    let key = RootSecret::generate(&mut world.rng).derive_verifying_key();
    let topology = &mut world.cluster.topology;
    (topology.banks.entry(CONTRIBUTOR)).and_modify(|entry| entry.verifying_key = key);
    topology.record_dropped_keys(&previous);
    let record = revise_record(&build_first_record(&previous), |record| {
        record.retire_keys([previous.banks[&CONTRIBUTOR].verifying_key])
    });
    topology.revision = record.revision;
    let topology = Arc::new(topology.clone());
    for offset in 0..5 {
        world.call_worker(world.get_follower(offset), |worker, _| {
            worker.set_record(&record);
            worker.set_topology(topology.clone())
        });
    }
    let logged = LoggedRecord {
        record,
        approved_revision: 0,
        asked_banks: Default::default(),
    };
    world
        .ledger
        .log
        .append_entry(0, &[Command::SetRecord(logged.into())]);
}

#[test]
fn a_job_that_is_leased_before_its_key_is_retired_succeeds() {
    for uses_seed_tables in [false, true] {
        let mut world = World::start(7, 1);
        world.uses_seed_tables = uses_seed_tables;
        world.ledger.lease_filter = Box::new(|polled| polled.leases.is_empty());
        let (job, next_job) = (world.build_job(), world.build_job());
        world.submit_job(job);
        world.run_for(to_duration(200));
        retire_key(&mut world);
        world.ledger.lease_filter = Box::new(|_| true);
        // The next job's lease shows the coordinator that it has missed one.
        world.submit_job(next_job);
        world.run_for(to_duration(500));
        assert_eq!(world.ledger.releases, [ReleaseReason::Unsupported]);
        let outcomes = Vec::from_iter(
            world
                .ledger
                .results
                .values()
                .map(|(result, _)| result.outcome),
        );
        assert!(matches!(outcomes[..], [Outcome::Succeeded { .. }]));
    }
}

#[test]
fn a_job_that_is_live_while_its_key_is_retired_succeeds() {
    for uses_seed_tables in [false, true] {
        let mut world = World::start(7, 1);
        world.uses_seed_tables = uses_seed_tables;
        // The first lease does not reach the group, and the second follows the retirement.
        world.ledger.lease_filter =
            Box::new(|polled| polled.leases.iter().all(|lease| lease.attempt > 0));
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(100));
        retire_key(&mut world);
        world.run_for(to_duration(1000));
        assert_eq!(world.ledger.releases, []);
        assert_eq!(world.ledger.count_leases(), 2);
        world.check_verdicts();
    }
}

#[test]
fn a_job_that_is_live_while_its_key_is_retired_succeeds_after_all_members_restart() {
    for uses_seed_tables in [false, true] {
        let mut world = World::start(8, 1);
        (world.uses_seed_tables, world.job_timeout_ms) = (uses_seed_tables, 60_000);
        world.ledger.lease_filter = Box::new(|polled| polled.leases.is_empty());
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(100));
        retire_key(&mut world);
        for worker in [0, 1, 2, 3, 4].map(|offset| world.get_follower(offset)) {
            world.boot_worker(worker);
        }
        world.ledger.lease_filter = Box::new(|_| true);
        world.run_for(to_duration(5000));
        assert!(!world.ledger.releases.contains(&ReleaseReason::Unsupported));
        world.check_verdicts();
    }
}
