//! Faults under which heartbeats continue while the work does not.

mod support;

use bulwark_worker::{Counters, Message};
use support::{World, get_member, ledger::LEADER, to_duration};

fn sum_counters(world: &World, get_count: fn(Counters) -> u64) -> u64 {
    (0..5)
        .filter_map(|member| world.nodes[&get_member(member)].worker.as_ref())
        .map(|worker| get_count(worker.get_status().counters))
        .sum()
}

#[test]
fn more_failed_trials_than_the_ledger_has_epochs_stop_no_job() {
    let mut world = World::start(1, 2);
    let member = world.get_follower(1);
    for _ in 0..90 {
        world.kill_worker(member);
        world.run_load(to_duration(320));
        world.boot_worker(member);
        world.run_load(to_duration(320));
    }
    world.kill_worker(member);
    world.run_load(to_duration(4000));
    world.assert_no_double_work(500);
}

#[test]
fn member_that_no_agent_reaches_delays_no_job() {
    for offset in [0, 1] {
        let mut world = World::start(2, 1);
        let member = world.get_follower(offset);
        world.ledger.first_members = Some(world.get_followers([0, 1, 2]));
        world.member_filter =
            Box::new(move |sender, recipient, _| sender == LEADER || recipient != member);
        world.are_agents_silent = true;
        world.run_load(to_duration(4000));
        world.assert_no_double_work(25);
        assert_eq!((world.get_term(), world.count_repeated_plans()), (1, 0));
    }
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
    world.member_filter = Box::new(|sender, _, _| sender == LEADER);
    world.are_agents_silent = true;
    world.submit_job();
    world.run_for(to_duration(20_000));
    assert_eq!(world.get_term(), 1);
}

#[test]
fn coordinator_that_cannot_form_a_committee_is_replaced() {
    for offset in 1..5 {
        let mut world = World::start_with_pool(6, 2, 192);
        let (coordinator, follower) = (world.get_coordinator(), world.get_follower(offset));
        world.filter = Box::new(move |sender, recipient, _| {
            recipient != coordinator || (sender != follower && sender.group == recipient.group)
        });
        world.run_load(to_duration(12_000));
        world.assert_no_double_work(500);
        assert_eq!(world.get_term(), 2);
    }
}

#[test]
fn coordinator_without_preprocessing_connections_is_replaced() {
    let mut world = World::start_with_pool(7, 2, 128);
    let coordinator = world.get_coordinator();
    world.filter = Box::new(move |sender, recipient, message| {
        !message.is_bulk() || ![sender, recipient].contains(&coordinator)
    });
    world.run_load(to_duration(9000));
    world.assert_no_double_work(500);
    assert_eq!(world.get_term(), 2);
}

#[test]
fn group_in_which_no_member_can_generate_is_unavailable_and_rarely_changes_its_term() {
    let mut world = World::start(8, 1);
    let is_available = |world: &World| {
        let log = &world.ledger.log;
        (log.state.list_group_statuses(log.now)).any(|status| status.is_available)
    };
    world.filter = Box::new(|_, _, message| !message.is_bulk());
    world.run_load(to_duration(3000));
    world.run_for(to_duration(120_000));
    assert!(!is_available(&world));
    assert!(world.get_term() <= 20, "term {}", world.get_term());

    world.filter = Box::new(|_, _, _| true);
    world.run_for(to_duration(2000));
    assert!(is_available(&world));
}

#[test]
fn link_that_drops_only_preprocessing_messages_costs_one_end_its_seat() {
    for (sender_offset, recipient_offset) in [(3, 1), (1, 3), (4, 3), (0, 2), (2, 0)] {
        let mut world = World::start_with_pool(9, 2, 128);
        let link = [sender_offset, recipient_offset].map(|offset| world.get_follower(offset));
        world.filter = Box::new(move |sender, recipient, message| {
            !message.is_bulk() || [sender, recipient] != link
        });
        world.run_load(to_duration(16_000));
        world.assert_no_double_work(500);
        let slow_members = world.get_status(world.get_coordinator()).slow_members;
        assert_eq!(slow_members.len(), 1);
        assert!(link.iter().any(|id| slow_members.contains(id.member)));
    }
}

#[test]
fn congested_link_between_two_members_costs_one_end_its_seat() {
    let mut world = World::start_with_pool(10, 2, 128);
    let link = (world.get_follower(3), world.get_follower(1));
    (world.congested_links).insert(link, (to_duration(200), world.now));
    world.run_load(to_duration(25_000));
    world.assert_no_double_work(500);
    let slow_members = world.get_status(world.get_coordinator()).slow_members;
    assert_eq!(slow_members.len(), 1);
}

#[test]
fn member_that_runs_twice_is_absent_until_one_instance_stops() {
    for offset in [0, 2] {
        let mut world = World::start(11, 2);
        let member = world.get_follower(offset);
        let mut other_instance = world.get_node(member).worker.take();
        world.boot_worker(member);
        // The instances replace each other's connections.
        for _ in 0..125 {
            world.run_load(to_duration(40));
            std::mem::swap(&mut world.get_node(member).worker, &mut other_instance);
        }
        let epoch_count = sum_counters(&world, |counters| counters.epoch_count);
        assert!(epoch_count < 15, "{epoch_count} epochs");
        assert_eq!(
            world.get_status(world.get_coordinator()).live_members.len(),
            4
        );

        world.run_load(to_duration(6000));
        assert!(world.check_verdicts() < to_duration(1000));
        assert!(world.get_status(member).is_ready());
    }
}

#[test]
fn restart_of_each_member_once_the_previous_is_ready_keeps_the_stock() {
    let mut world = World::start_with_pool(12, 2, 192);
    world.delay = to_duration(25)..=to_duration(26);
    world.run_load(to_duration(1000));
    for id in (0..10).map(|index| get_member(index % 5)) {
        world.call_worker(id, bulwark_worker::Worker::begin_shutdown);
        world.run_load(to_duration(400));
        let log = &world.ledger.log;
        let status = log.state.list_group_statuses(log.now).next();
        let block_count = status.unwrap().stock_block_count;
        assert!(
            block_count > world.config.pool_block_count / 2,
            "{block_count} blocks"
        );
        world.boot_worker(id);
        let deadline = world.now + to_duration(10_000);
        while !world.get_status(id).is_ready() {
            assert!(world.now < deadline, "{id:?} is not ready");
            world.run_load(to_duration(40));
        }
    }
    world.assert_no_double_work(1500);
}

#[test]
fn restarted_member_is_not_slow_while_its_connections_start() {
    let mut world = World::start_with_pool(15, 2, 192);
    world.delay = to_duration(25)..=to_duration(26);
    let member = world.get_follower(2);
    world.kill_worker(member);
    world.run_load(to_duration(3000));
    world.boot_worker(member);
    for peer in (0..5).map(get_member) {
        (world.congested_links).insert((member, peer), (to_duration(200), world.now));
    }
    world.run_load(to_duration(1800));
    world.congested_links.clear();
    world.run_load(to_duration(5000));
    assert_eq!(
        sum_counters(&world, |counters| counters.slow_detection_count),
        0
    );
    assert!(world.get_status(member).is_ready());
}

#[test]
fn key_share_is_repaired_on_a_distant_network() {
    for delay_ms in [110, 170, 400] {
        let mut world = World::start(13, 1);
        world.delay = to_duration(delay_ms)..=to_duration(delay_ms + 1);
        let member = world.get_follower(2);
        world.get_node(member).key_file = None;
        world.boot_worker(member);
        world.run_for(to_duration(8000));
        assert!(world.get_status(member).has_key, "delay of {delay_ms} ms");
    }
}

#[test]
fn key_file_with_a_damaged_version_byte_keeps_its_share() {
    let mut world = World::start(14, 1);
    world.filter = Box::new(|_, _, message| !matches!(message, Message::Key(_)));
    let member = world.get_follower(1);
    let intact_file = world.get_node(member).key_file.clone().unwrap();
    for bit in 0..8 {
        let mut file = intact_file.clone();
        file[0] ^= 1 << bit;
        bulwark_signing::check_key_file_version(&file).unwrap();
        world.get_node(member).key_file = Some(file);
        world.boot_worker(member);
        world.run_for(to_duration(100));
        assert!(world.get_status(member).has_key);
    }
}

#[test]
fn member_that_cannot_send_to_guests_loses_its_seat() {
    for absent_member in [2, 4] {
        let mut world = World::start_with_pool(9, 2, 128);
        world.filter = Box::new(|sender, recipient, message| {
            !message.is_bulk() || sender != get_member(1) || recipient.group == sender.group
        });
        world.kill_worker(get_member(absent_member));
        world.run_load(to_duration(9000));
        let slow_members = world.get_status(world.get_coordinator()).slow_members;
        assert_eq!(slow_members.iter().collect::<Vec<_>>(), [1]);
        world.assert_no_double_work(500);
    }
}

#[test]
fn group_without_three_connected_members_lets_its_rows_lapse_and_is_unavailable() {
    let mut world = World::start(16, 1);
    (world.job_timeout_ms, world.collects_again) = (20_000, false);
    for offset in [1, 2] {
        world.kill_worker(world.get_follower(offset));
    }
    world.run_for(to_duration(1000));
    let link = [3, 4].map(|offset| world.get_follower(offset));
    world.filter = Box::new(move |sender, recipient, _| {
        !(link.contains(&sender) && link.contains(&recipient))
    });
    world.submit_job();
    world.run_for(to_duration(3000));
    let log = &world.ledger.log;
    assert_eq!(log.state.list_collectable_jobs().count(), 1);
    assert!(!(log.state.list_group_statuses(log.now)).any(|status| status.is_available));
    // New rows wait for a group that has stock.
    assert!((log.state.list_group_statuses(log.now)).all(|status| status.stock_block_count > 0));

    world.filter = Box::new(|_, _, _| true);
    world.check_verdicts();
}
