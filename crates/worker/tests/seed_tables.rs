//! A group reports its seed table only while its members can read the positions that rely on it.
#![allow(clippy::unwrap_used)]

mod support;

use std::sync::Arc;

use bulwark_sealing::compute_table_id;
use bulwark_types::{
    ids::{BankId, GroupId, NodeId},
    keys::RootSecret,
};
use bulwark_worker::Message;
use support::{World, get_member, to_duration};

const GROUP: GroupId = GroupId(0);

/// Runs a job, and returns whether its positions use the seed table. Otherwise they have records.
#[track_caller]
fn run_job(world: &mut World) -> bool {
    let checks = [world.build_check()];
    let [long_batch, batch] = [false, true].map(|uses_seed_tables| {
        world.uses_seed_tables = uses_seed_tables;
        world.seal_batch(&checks, 0)
    });
    let [long_length, length] =
        [&long_batch, &batch].map(|batch| batch.inputs[0].get_input().0.len());
    world.submit_batch(batch);
    world.check_verdicts();
    length < long_length
}

fn reload_topology(world: &mut World) {
    let topology = Arc::new(world.cluster.topology.clone());
    for member in (0..5).map(get_member) {
        world.call_worker(member, |worker, _| worker.set_topology(topology.clone()));
    }
}

#[test]
fn a_ready_group_has_reported_its_table() {
    let mut world = World::start(1, 1);
    let expected = compute_table_id(&world.cluster.topology, GROUP);
    assert_eq!(world.ledger.list_table_ids()[&GROUP], expected);
    assert!(run_job(&mut world));
}

#[test]
fn a_job_survives_a_restart_of_all_members_without_an_exchange() {
    let mut world = World::start(2, 1);
    let batch = world.build_batch(1);
    assert!(world.cluster.table_ids.contains_key(&GROUP));
    world.filter = Box::new(|_, _, message| !matches!(message, Message::Seeds(_)));
    (0..5).for_each(|member| world.boot_worker(get_member(member)));
    world.run_for(to_duration(1000));
    world.submit_batch(batch);
    world.check_verdicts();
}

#[test]
fn a_job_keeps_its_attempts_and_no_member_is_ready_without_the_table() {
    for wiped_count in [3, 4] {
        let mut world = World::start(5, 1);
        let batch = world.build_batch(1);
        world.filter = Box::new(|_, _, message| !matches!(message, Message::Seeds(_)));
        let wiped_members = Vec::from_iter((0..wiped_count).map(get_member));
        for &member in &wiped_members {
            world.get_node(member).seed_file = None;
            world.boot_worker(member);
        }
        world.run_for(to_duration(1000));
        world.submit_batch(batch);
        world.run_for(to_duration(1500));
        assert!(world.ledger.results.is_empty());
        let count_ready = |world: &World| {
            (wiped_members.iter())
                .filter(|&&member| world.get_status(member).is_ready())
                .count()
        };
        assert_eq!(count_ready(&world), 0);

        world.filter = Box::new(|_, _, _| true);
        world.assert_no_double_work(3000);
        assert_eq!(count_ready(&world), wiped_members.len());
    }
}

#[test]
fn members_that_restart_in_turn_have_the_table_before_their_first_blocks() {
    let mut world = World::start(7, 1);
    let wiped_members = [0, 1, 2, 3].map(get_member);
    for member in wiped_members {
        world.kill_worker(member);
        world.get_node(member).seed_file = None;
    }
    for member in wiped_members {
        world.run_for(to_duration(20));
        world.boot_worker(member);
    }
    for _ in 0..1000 {
        world.run_for(to_duration(1));
        for member in wiped_members {
            let has_blocks = world.get_status(member).stock_block_count > 0;
            assert!(!has_blocks || world.get_node(member).seed_file.is_some());
        }
    }
    assert!(
        wiped_members
            .iter()
            .all(|&member| world.get_status(member).is_ready())
    );
}

#[test]
fn a_member_without_its_files_serves_jobs_while_another_is_dead() {
    let mut world = World::start(3, 2);
    let (dead_member, wiped_member) = (world.get_follower(1), world.get_follower(2));
    world.kill_worker(dead_member);
    let node = world.get_node(wiped_member);
    (node.key_file, node.seed_file) = (None, None);
    world.boot_worker(wiped_member);
    world.run_for(to_duration(5000));
    assert!(world.get_node(wiped_member).seed_file.is_some());
    assert!(run_job(&mut world));
}

#[test]
fn positions_carry_their_seeds_while_a_lost_table_cannot_be_replaced() {
    let mut world = World::start(6, 2);
    (3..5).for_each(|member| world.kill_worker(get_member(member)));
    for member in (0..2).map(get_member) {
        world.get_node(member).seed_file = None;
        world.boot_worker(member);
    }
    world.run_for(to_duration(5000));
    assert!(!run_job(&mut world));
}

#[test]
fn positions_carry_their_seeds_from_a_key_change_until_all_members_have_been_up() {
    let mut world = World::start(4, 1);
    let dead_member = world.get_follower(2);
    world.kill_worker(dead_member);
    let earlier_batch = world.build_batch(1);
    let [bank_secret, worker_secret] = [(); 2].map(|()| RootSecret::generate(&mut world.rng));
    let topology = &mut world.cluster.topology;
    topology.banks.get_mut(&BankId(7)).unwrap().verifying_key = bank_secret.derive_verifying_key();
    topology.groups.get_mut(&GROUP).unwrap().members[usize::from(dead_member.member)].sealing_key =
        worker_secret.derive_sealing_key();
    (world.cluster.secrets).insert(NodeId::Worker(dead_member), worker_secret);
    let batch_before_reload = world.build_batch(1);
    reload_topology(&mut world);
    world.submit_batch(earlier_batch);
    world.submit_batch(batch_before_reload);
    world.check_verdicts();
    assert!(world.ledger.list_table_ids().is_empty());
    assert!(!run_job(&mut world));

    world.boot_worker(dead_member);
    world.run_for(to_duration(1000));
    assert!(run_job(&mut world));
}

#[test]
fn members_stay_ready_after_a_key_change_while_another_is_dead() {
    for dead_member in 0..5 {
        let mut world = World::start(8, 1);
        world.kill_worker(get_member(dead_member));
        world.run_for(to_duration(1000));
        let verifying_key = RootSecret::generate(&mut world.rng).derive_verifying_key();
        let banks = &mut world.cluster.topology.banks;
        banks.get_mut(&BankId(7)).unwrap().verifying_key = verifying_key;
        reload_topology(&mut world);
        world.run_for(to_duration(1000));
        for member in (0..5).filter(|&member| member != dead_member) {
            assert!(world.get_status(get_member(member)).is_ready());
        }
    }
}
