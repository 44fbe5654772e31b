//! A data directory of release b509b2b has no registration file, and so does not name its worker.

mod support;

use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::ids::GroupId;
use support::{World, get_member, ledger::Ledger, to_duration};

fn get_key(world: &World) -> GroupKey {
    (world.ledger.get_record(GroupId(0)).key).expect("the group has a key")
}

/// Starts the cluster of `seed` with an empty ledger. Its first `member_count` members have the
/// key files and seed tables of `source`, and the others have none.
fn start_with_files(seed: u64, source: &World, member_count: u8) -> World {
    let mut world = World::start(seed, 1);
    // No request is in flight when the ledger is replaced.
    (0..5).for_each(|member| world.pause_worker(get_member(member), to_duration(101)));
    world.run_for(to_duration(100));
    world.ledger = Ledger::new(support::WALL_ORIGIN);
    for id in (0..5).map(get_member) {
        let (node, source) = (world.get_node(id), &source.nodes[&id]);
        node.key_file = source.key_file.clone().filter(|_| id.member < member_count);
        node.seed_file = source
            .seed_file
            .clone()
            .filter(|_| id.member < member_count);
        node.registered_key = None;
    }
    // The first boot ends before a key is generated.
    world.filter = Box::new(|_, _, message| !matches!(message, bulwark_worker::Message::Key(_)));
    for _ in 0..2 {
        (0..5).for_each(|member| world.boot_worker(get_member(member)));
        world.run_for(to_duration(1500));
        world.filter = Box::new(|_, _, _| true);
    }
    world
}

#[test]
fn a_group_registers_no_key_from_the_files_of_another_cluster() {
    let source = World::start(1, 1);
    for member_count in [1, 5] {
        let mut world = start_with_files(2, &source, member_count);
        assert_ne!(get_key(&world).public_key, get_key(&source).public_key);
        world.run_load(to_duration(40));
        world.check_verdicts();
    }
}

#[test]
fn a_group_registers_the_key_in_its_own_files() {
    let source = World::start(1, 1);
    assert_eq!(get_key(&start_with_files(1, &source, 5)), get_key(&source));
}
