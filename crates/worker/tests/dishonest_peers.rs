//! What a worker checks by itself when one other process lies.
#![allow(clippy::unwrap_used)]

mod support;

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bulwark_sealing::trim_job;
use bulwark_types::{
    ids::{EpochId, GroupId, WorkerId},
    job::{FailureReason, Job, Outcome},
};
use bulwark_worker::{
    Message,
    message::{Abstention, Answer, EpochPlan, Generation, Plan, Seat},
};
use bytes::Bytes;
use support::{World, get_member, to_duration};

/// Records what `select` returns for each later message.
fn record_messages<T: 'static>(
    world: &mut World,
    select: impl Fn(&Message) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<T>>> {
    let values = Rc::<RefCell<Vec<T>>>::default();
    let record = values.clone();
    world.filter = Box::new(move |_, _, message| {
        record.borrow_mut().extend(select(message));
        true
    });
    values
}

fn deliver_message(world: &mut World, sender: WorkerId, recipient: WorkerId, message: Message) {
    world.call_worker(recipient, |worker, now| {
        worker.handle_message(now, sender, message)
    });
}

#[test]
fn coordinator_refuses_inputs_with_another_digest() {
    let mut world = World::start(1, 1);
    let [job, other_job] = [(); 2].map(|()| world.build_job());
    world.submit_job(job);
    *world.ledger.inputs.values_mut().next().unwrap() = trim_job(&other_job, GroupId(0)).into();
    let started_ids = record_messages(&mut world, |message| match message {
        Message::Start(lease, _) => Some(lease.job.header.job_id),
        _ => None,
    });
    world.run_for(to_duration(200));
    assert!(
        !started_ids.borrow().contains(&other_job.header.job_id),
        "the coordinator has started a job that is not the lease's"
    );
}

/// Returns how many members sign the rejection of a valid job that the coordinator sends after `alter_job`,
/// and in which it claims to have found an error.
fn count_rejection_signers(alter_job: impl FnOnce(&mut Job)) -> usize {
    let mut world = World::start(1, 1);
    let starts = record_messages(&mut world, |message| match message {
        Message::Start(lease, plan) => Some((lease.clone(), *plan)),
        _ => None,
    });
    // A member keeps the first copy of a lease, so the original must not precede the altered one.
    let mut record_start = std::mem::replace(&mut world.filter, Box::new(|_, _, _| true));
    world.filter = Box::new(move |sender, recipient, message| {
        record_start(sender, recipient, message) && !matches!(message, Message::Start(..))
    });
    let job = world.build_job();
    world.submit_job(job);
    for _ in 0..100 {
        if starts.borrow().is_empty() {
            world.run_for(to_duration(1));
        }
    }
    let (mut lease, mut plan) = starts.borrow()[0].clone();
    alter_job(Arc::make_mut(&mut Arc::make_mut(&mut lease).job));
    let followers = [1, 2, 3].map(|offset| world.get_follower(offset));
    plan.id.sequence += 1;
    let rejection = Plan {
        members: followers.iter().map(|worker| worker.member).collect(),
        is_rejection: true,
        ..plan
    };
    let outcomes = record_messages(&mut world, |message| match message {
        Message::Answer(_, Answer::Signature(signature)) => Some(signature.outcome),
        _ => None,
    });
    let coordinator = world.get_coordinator();
    for follower in followers {
        let finding = Message::Answer(lease.token, Answer::Abstention(Abstention::InvalidInput));
        deliver_message(&mut world, coordinator, follower, finding);
        let message = Message::Start(lease.clone(), rejection);
        deliver_message(&mut world, coordinator, follower, message);
    }
    world.run_for(to_duration(200));
    let is_rejection =
        |outcome: &&Outcome| **outcome == Outcome::Failed(FailureReason::InputInvalid);
    outcomes.borrow().iter().filter(is_rejection).count()
}

#[test]
fn members_sign_no_rejection_of_inputs_that_they_can_read() {
    assert_eq!(count_rejection_signers(|_| {}), 0);
}

/// See `journal/bug-members-sign-unfounded-rejection.md`.
#[test]
#[should_panic(expected = "LEAK22: members reject a job that their coordinator has altered")]
fn members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered() {
    assert!(
        count_rejection_signers(|job| job.contributions.reverse()) == 0,
        "LEAK22: members reject a job that their coordinator has altered"
    );
}

#[test]
fn epoch_plan_of_an_uninvited_guest_does_not_stop_generation() {
    let mut world = World::start(1, 2);
    let plans = record_messages(&mut world, |message| match message {
        Message::Generation(message) if message.plan.group == GroupId(0) => Some(*message.plan),
        _ => None,
    });
    let count_generated_blocks = |world: &mut World| {
        let member = world.get_coordinator();
        let earlier_count = world.get_status(member).counters.generated_block_count;
        world.run_load(to_duration(3000));
        world.get_status(member).counters.generated_block_count - earlier_count
    };
    assert!(count_generated_blocks(&mut world) > 0);

    let mut plan = *plans.borrow().last().unwrap();
    let guest = WorkerId {
        group: GroupId(1),
        member: 0,
    };
    let topology = &world.cluster.topology;
    let operator = topology.get_worker(guest).unwrap().operator;
    plan.seats[0] = Seat {
        worker: guest,
        incarnation: 0,
        point: topology.groups[&GroupId(0)].get_evaluation_point(operator),
    };
    for epoch in [0, 1].map(|sequence| EpochId {
        term: 1 << 40,
        sequence,
    }) {
        for seat in &plan.seats[1..] {
            let message = Message::Generation(Generation {
                plan: Arc::new(EpochPlan { epoch, ..plan }),
                batch_count: 0,
                payload: Bytes::new(),
            });
            deliver_message(&mut world, guest, seat.worker, message);
        }
    }
    world.run_load(to_duration(5000));
    assert!(
        count_generated_blocks(&mut world) > 0,
        "the group generates no blocks"
    );
}

#[test]
fn messages_of_a_guest_that_overtake_those_of_the_members_stall_no_epoch() {
    let mut world = World::start(2, 2);
    let recipient = get_member(3);
    // The guest in seat 0 needs no other seat's keys, and so sends first.
    for sender in (1..5).map(get_member) {
        (world.congested_links).insert((sender, recipient), (to_duration(3), to_duration(0)));
    }
    world.kill_worker(get_member(0));
    world.run_load(to_duration(2000));
    assert_ne!(world.get_coordinator(), recipient);
    world.check_verdicts();
    assert_eq!(
        world
            .get_status(world.get_coordinator())
            .counters
            .stalled_epoch_count,
        0
    );
}
