//! What a worker checks by itself when one other process lies.
#![allow(clippy::unwrap_used)]

mod support;

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bulwark_messages::{batch_api::MemberMessage, ledger_api::GroupRequest};
use bulwark_types::{
    batch::{BatchInput, BatchLease, CommittedLease, MAX_BATCH_INPUT_BYTES},
    ids::{BankId, EpochId, GroupId, NodeId, WorkerId},
    job::{FailureReason, Outcome},
};
use bulwark_worker::{
    Message,
    message::{
        Abstention, BatchMessage, BatchPlan, EpochPlan, Generation, LeaseId, PlanId, RowAnswer,
        Seat,
    },
};
use bytes::Bytes;
use support::{World, get_member, ledger::LEADER, to_duration};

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
fn member_refuses_a_fetched_input_with_another_digest() {
    let mut world = World::start(1, 1);
    let checks = [world.build_check()];
    // Both inputs are valid for this header.
    let [batch, other_batch] = [(); 2].map(|()| world.seal_batch(&checks, 0));
    let digest = batch.inputs[1].get_digest();
    world.member_filter = Box::new(|sender, _, _| sender != NodeId::Agent(BankId(1).into()));
    world.collects_again = false;
    world.submit_batch(batch);
    (world.agent_inputs).insert(digest, other_batch.inputs[1].get_input().clone());
    let rounds = record_messages(&mut world, |message| {
        support::has_round(message, 0).then_some(())
    });
    world.run_for(to_duration(200));
    assert!(world.fetch_count > 0 && rounds.borrow().is_empty());
    assert!(world.ledger.results.is_empty());
}

#[test]
fn flood_of_one_bank_is_bounded_and_displaces_no_input_of_another() {
    let mut world = World::start(1, 1);
    let member = world.get_follower(1);
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    world.set_lease_loss(true);
    world.submit_job();
    world.run_for(to_duration(1));
    let count_bytes = |world: &World| world.get_status(member).unleased_input_byte_count;
    let send_input = |world: &mut World, length: usize| {
        let (lifetime_ms, input) = (u32::MAX, BatchInput(vec![0; length].into()));
        world.call_worker(member, |worker, now| {
            worker.handle_member_message(
                now,
                NodeId::Agent(BankId(7).into()),
                MemberMessage::Input { lifetime_ms, input },
            )
        })
    };
    let honest_byte_count = count_bytes(&world);
    send_input(&mut world, MAX_BATCH_INPUT_BYTES + 1);
    assert_eq!(count_bytes(&world), honest_byte_count);
    (0..100).for_each(|index| send_input(&mut world, MAX_BATCH_INPUT_BYTES - index));
    assert!((1 << 20..=2 << 20).contains(&(count_bytes(&world) - honest_byte_count)));

    let lease = world.get_newest_lease();
    for offset in 1..=3 {
        let (lease, admitted_rows) = (lease.clone(), Some(lease.rows));
        world.call_worker(world.get_follower(offset), |worker, now| {
            worker.handle_member_message(
                now,
                LEADER,
                MemberMessage::Start {
                    lease,
                    admitted_rows,
                },
            )
        });
    }
    world.assert_no_double_work(25);
    assert_eq!(world.get_status(member).counters.input_fetch_count, 0);
    // No coordinator has heard of the lease, so only their lifetime ends the session and the inputs.
    world.run_for(to_duration(66_000));
    assert_eq!(
        (count_bytes(&world), world.get_status(member).session_count),
        (0, 0)
    );
}

/// Runs one job in which the first `wrong_count` signature shares of one member of its first plan are wrong.
fn run_with_wrong_shares(mut wrong_count: usize) -> World {
    let mut world = World::start(1, 1);
    let (coordinator, member) = (world.get_coordinator(), world.get_follower(1));
    world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
    world.request_filter = Box::new(|_, request| !matches!(request, GroupRequest::SubmitShares(_)));
    let answers = Rc::<RefCell<Vec<_>>>::default();
    let record = answers.clone();
    world.filter = Box::new(move |sender, _, message| match message {
        Message::Batch(id, BatchMessage::Answer(RowAnswer::Signed(shares)))
            if sender == member && wrong_count > 0 =>
        {
            wrong_count -= 1;
            record.borrow_mut().push((*id, shares.clone()));
            false
        }
        _ => true,
    });
    world.submit_job();
    let mut delivered_count = 0;
    for _ in 0..1000 {
        world.run_for(to_duration(1));
        for (id, mut shares) in answers.take() {
            shares[0].share[0] ^= 1;
            let message = Message::Batch(id, BatchMessage::Answer(RowAnswer::Signed(shares)));
            deliver_message(&mut world, member, coordinator, message);
            delivered_count += 1;
        }
    }
    assert!(delivered_count > 0);
    world
}

#[test]
fn coordinator_reports_no_signature_with_a_wrong_share() {
    run_with_wrong_shares(1).assert_no_double_work(200);
}

#[test]
fn job_succeeds_although_every_signature_share_of_one_member_is_wrong() {
    run_with_wrong_shares(usize::MAX).assert_no_double_work(1000);
}

/// Returns how many members sign the rejection of a valid job whose lease the coordinator sends after
/// `alter_lease`, and in which it claims to have found an error.
fn count_rejection_signers(alter_lease: impl FnOnce(&mut BatchLease)) -> usize {
    let mut world = World::start(1, 1);
    let members = world.get_followers([1, 2, 3]);
    world.ledger.first_members = Some(members);
    world.set_lease_loss(true);
    world.submit_job();
    world.run_for(to_duration(1));
    let mut lease = world.get_newest_lease();
    alter_lease(Arc::make_mut(&mut lease));
    let (id, admitted_rows) = (LeaseId::new(&lease), lease.rows);
    let committed = CommittedLease {
        lease,
        admitted_rows,
    };
    let rejection = BatchPlan {
        id: PlanId {
            term: 1,
            sequence: 0,
        },
        members,
        is_rejection: true,
    };
    let outcomes = record_messages(&mut world, |message| match message {
        Message::Batch(_, BatchMessage::Answer(RowAnswer::Signed(shares))) => {
            Some(shares[0].outcome)
        }
        _ => None,
    });
    let coordinator = world.get_coordinator();
    for follower in members.iter().map(get_member) {
        let finding = BatchMessage::Answer(RowAnswer::Abstained(
            admitted_rows,
            Abstention::InvalidInput,
        ));
        for message in [finding, BatchMessage::Plan(committed.clone(), rejection)] {
            deliver_message(
                &mut world,
                coordinator,
                follower,
                Message::Batch(id, message),
            );
        }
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

/// See `journal/bugs/members-sign-unfounded-rejection.md`.
#[test]
#[should_panic(expected = "LEAK22: members reject a job that their coordinator has altered")]
fn members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered() {
    assert!(
        count_rejection_signers(|lease| lease.header.id.sequence += 1) == 0,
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
