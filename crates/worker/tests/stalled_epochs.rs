//! A member answers heartbeats, but its generation traffic does not arrive.

mod support;

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use bulwark_worker::{MemberSet, Message};
use support::{World, get_member, to_duration};

/// Higher seats wait for the member's keys, so the kings miss their contributions too.
#[test]
fn member_that_stalls_the_start_of_every_epoch_loses_its_seat() {
    for member in (0..5).map(get_member) {
        let mut world = World::start(member.member.into(), 2);
        world.filter = Box::new(move |sender, _, message| sender != member || !message.is_bulk());
        // The restart begins an epoch before any batch has waited for the member.
        world.boot_worker(member);
        world.run_load(to_duration(6000));
        let status = world.get_status(world.get_coordinator());
        assert_eq!(status.slow_members, MemberSet::from_member(member.member));
        assert_eq!(world.get_status(member).counters.generated_block_count, 0);
        let statuses = world.nodes.keys().map(|&id| world.get_status(id));
        let guests = statuses.filter(|status| status.guest_seat_count > 0);
        let guest_block_counts =
            Vec::from_iter(guests.map(|status| status.counters.guest_block_count));
        assert!(matches!(guest_block_counts[..], [count] if count > world.config.pool_block_count));

        let plans = Rc::<RefCell<Vec<_>>>::default();
        let record = plans.clone();
        world.filter = Box::new(move |sender, _, message| {
            if let Message::Generation(generation) = message {
                record.borrow_mut().push(generation.plan.clone());
            }
            sender != member || !message.is_bulk()
        });
        world.run_load(to_duration(400));
        let seated_workers = plans
            .take()
            .into_iter()
            .map(|plan| plan.seats[usize::from(member.member)].worker);
        let seated_workers = Vec::from_iter(BTreeSet::from_iter(seated_workers));
        assert!(matches!(seated_workers[..], [guest] if guest.group != member.group));
        world.assert_no_double_work(3000);
    }
}

#[test]
fn recovered_member_takes_the_seat_of_a_guest_that_stalls() {
    let mut world = World::start_with_pool(5, 2, 128);
    let member = world.get_follower(2);
    world.filter = Box::new(move |sender, _, message| sender != member || !message.is_bulk());
    world.run_load(to_duration(3000));
    let slow_members = world.get_status(world.get_coordinator()).slow_members;
    assert_eq!(slow_members, MemberSet::from_member(member.member));

    // One guest is left, and it answers only requests.
    let guest = (world.nodes.keys().copied())
        .find(|&id| world.get_status(id).guest_seat_count > 0)
        .unwrap();
    world.filter = Box::new(move |sender, recipient, message| {
        sender.group == recipient.group
            || ([sender, recipient].contains(&guest) && !message.is_bulk())
    });
    world.run_load(to_duration(20_000));
    let status = world.get_status(world.get_coordinator());
    assert_eq!(status.slow_members, MemberSet::default());
    world.assert_no_double_work(500);
}

#[test]
fn third_slow_member_loses_its_seat_to_a_recovered_one() {
    for offsets in [[1, 2, 3], [4, 3, 1]] {
        let mut world = World::start_with_pool(6, 2, 128);
        let members = offsets.map(|offset| world.get_follower(offset));
        let delay_members = |world: &mut World, members: &[_], delay_ms| {
            for &member in members {
                world.get_node(member).send_delay = to_duration(delay_ms);
            }
        };
        delay_members(&mut world, &members[..2], 150);
        world.run_load(to_duration(3000));
        assert_eq!(
            world.get_status(world.get_coordinator()).slow_members.len(),
            2
        );
        delay_members(&mut world, &members[..2], 0);
        world.run_load(to_duration(1000));
        delay_members(&mut world, &members[2..], 150);
        world.run_load(to_duration(3000));
        let slow_members = world.get_status(world.get_coordinator()).slow_members;
        assert!(slow_members.contains(members[2].member), "{slow_members:?}");
        world.assert_no_double_work(1500);
    }
}

#[test]
fn third_slow_member_is_found_as_soon_as_a_slow_coordinator_would_be() {
    let mut world = World::start_with_pool(6, 2, 128);
    let members = [1, 2, 3].map(|offset| world.get_follower(offset));
    (members[..2].iter()).for_each(|&member| world.get_node(member).send_delay = to_duration(150));
    world.run_load(to_duration(3000));
    (members[..2].iter()).for_each(|&member| world.get_node(member).send_delay = to_duration(0));
    world.run_load(to_duration(1000));
    world.get_node(members[2]).send_delay = to_duration(100);
    world.run_load(to_duration(640));
    let slow_members = world.get_status(world.get_coordinator()).slow_members;
    assert!(slow_members.contains(members[2].member), "{slow_members:?}");
}

#[test]
fn restart_during_a_trial_does_not_make_the_new_boot_slow() {
    let mut world = World::start(1, 2);
    let member = world.get_follower(1);
    world.kill_worker(member);
    world.run_load(to_duration(1000));
    world.boot_worker(member);
    while world.get_status(member).counters.generated_block_count == 0 {
        world.run_load(to_duration(40));
    }
    world.boot_worker(member);
    world.run_load(to_duration(5000));
    let status = world.get_status(world.get_coordinator());
    assert_eq!(status.counters.slow_detection_count, 0);
    assert!(world.get_status(member).is_ready());
    world.assert_no_double_work(500);
}

/// See `journal/leads-workers.md`.
#[test]
#[should_panic(expected = "a former guest still has its generator")]
fn former_guest_keeps_no_generator() {
    let mut world = World::start(1, 2);
    let (member, coordinator) = (world.get_follower(1), world.get_coordinator());
    let last_start = Rc::new(RefCell::new(None));
    let record = last_start.clone();
    world.filter = Box::new(move |sender, recipient, message| {
        if let Message::Generation(generation) = message
            && (sender, recipient.group == sender.group) == (coordinator, false)
            && generation.payload.is_empty()
        {
            record.replace(Some((recipient, generation.clone())));
        }
        true
    });
    world.kill_worker(member);
    world.run_load(to_duration(2000));
    world.boot_worker(member);
    world.run_load(to_duration(8000));
    let (guest, mut start) = last_start.take().unwrap();
    assert_eq!(world.get_status(guest).guest_seat_count, 0);

    // Only a generator that still exists can start another batch.
    start.batch_count += 5;
    world.filter = Box::new(move |sender, recipient, message| {
        assert!(
            sender != guest || recipient.group == guest.group || !message.is_bulk(),
            "a former guest still has its generator"
        );
        true
    });
    world.call_worker(guest, |worker, now| {
        worker.handle_message(now, coordinator, Message::Generation(start))
    });
    world.run_for(to_duration(100));
}

#[test]
fn two_distant_members_are_unready_for_that_cause_and_delay_no_job() {
    let mut world = World::start_with_pool(1, 2, 128);
    let members = [1, 2].map(|offset| world.get_follower(offset));
    (members.iter()).for_each(|&member| world.get_node(member).send_delay = to_duration(70));
    world.run_load(to_duration(15_000));
    for member in members {
        let cause = world.get_status(member).find_unready_cause();
        assert!(
            cause.is_some_and(|cause| cause.contains("slow")),
            "{cause:?}"
        );
    }
    world.assert_no_double_work(500);
}
