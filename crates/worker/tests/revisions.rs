//! Members whose revisions differ from the one under which a job was admitted never fail it.

mod support;

use std::sync::Arc;

use bulwark_protocol::{
    ids::BankId, keys::RootSecret, ledger_api::ReleaseReason, topology::Topology,
};
use support::{World, to_duration};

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
fn a_job_whose_key_is_retired_after_its_admission_is_released() {
    for uses_seed_tables in [false, true] {
        let mut world = World::start(3, 1);
        world.uses_seed_tables = uses_seed_tables;
        let key = RootSecret::generate(&mut world.rng).derive_verifying_key();
        submit_after_revision(&mut world, &[0, 1, 2, 3, 4], |topology| {
            (topology.banks.entry(CONTRIBUTOR)).and_modify(|entry| entry.verifying_key = key);
        });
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
