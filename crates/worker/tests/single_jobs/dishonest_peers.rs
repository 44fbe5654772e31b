//! What a worker checks by itself when one other process lies.
#![allow(clippy::unwrap_used)]

use std::{cell::RefCell, rc::Rc, sync::Arc};

use crate::support::{World, to_duration};
use bulwark_sealing::trim_job;
use bulwark_types::{
    ids::{GroupId, WorkerId},
    job::{FailureReason, Job, Outcome},
};
use bulwark_worker::{
    Message,
    message::{Abstention, Answer, Plan},
};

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
