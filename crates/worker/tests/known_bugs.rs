//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.
#![allow(clippy::unwrap_used)]

mod support;

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bulwark_protocol::{
    ids::{BankId, EpochId, GroupId, WorkerId},
    job::{FailureReason, Outcome},
    keys::RootSecret,
    sealing::trim_job,
};
use bulwark_worker::{
    Message,
    message::{Answer, EpochPlan, Generation, Plan, Seat},
};
use bytes::Bytes;
use support::{World, to_duration};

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
#[should_panic(expected = "LEAK21: the coordinator has started a job that is not the lease's")]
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
        "LEAK21: the coordinator has started a job that is not the lease's"
    );
}

#[test]
#[should_panic(expected = "LEAK22: 3 members have signed input_invalid for a valid job")]
fn members_sign_no_rejection_of_inputs_that_they_can_read() {
    let mut world = World::start(1, 1);
    let starts = record_messages(&mut world, |message| match message {
        Message::Start(lease, plan) => Some((lease.clone(), *plan)),
        _ => None,
    });
    let job = world.build_job();
    world.submit_job(job);
    for _ in 0..100 {
        if starts.borrow().is_empty() {
            world.run_for(to_duration(1));
        }
    }
    let (lease, mut plan) = starts.borrow()[0].clone();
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
        let message = Message::Start(lease.clone(), rejection);
        deliver_message(&mut world, coordinator, follower, message);
    }
    world.run_for(to_duration(200));
    let is_rejection =
        |outcome: &&Outcome| **outcome == Outcome::Failed(FailureReason::InputInvalid);
    let signer_count = outcomes.borrow().iter().filter(is_rejection).count();
    assert!(
        signer_count == 0,
        "LEAK22: {signer_count} members have signed input_invalid for a valid job"
    );
}

#[test]
#[should_panic(expected = "LEAK23: the group generates no blocks")]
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
        "LEAK23: the group generates no blocks"
    );
}

#[test]
#[should_panic(expected = "RESULT7: a valid job has failed as input_invalid")]
fn job_whose_key_is_retired_does_not_fail_after_three_restarts() {
    let mut world = World::start(1, 1);
    world.job_timeout_ms = 60_000;
    let job = world.build_job();
    let job_id = job.header.job_id;
    let key = RootSecret::generate(&mut world.rng).derive_verifying_key();
    world
        .cluster
        .topology
        .banks
        .get_mut(&BankId(1))
        .unwrap()
        .verifying_key = key;
    let topology = Arc::new(world.cluster.topology.clone());
    for offset in 0..5 {
        world.call_worker(world.get_follower(offset), |worker, _| {
            worker.set_topology(topology.clone())
        });
    }
    (1..=3).for_each(|offset| world.boot_worker(world.get_follower(offset)));
    world.run_for(to_duration(2000));
    world.submit_job(job);
    world.run_for(to_duration(2000));
    assert_ne!(
        world
            .ledger
            .results
            .get(&job_id)
            .map(|entry| entry.0.outcome),
        Some(Outcome::Failed(FailureReason::InputInvalid)),
        "RESULT7: a valid job has failed as input_invalid"
    );
}
