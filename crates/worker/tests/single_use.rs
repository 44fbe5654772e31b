//! A member's own guards against using a triple or a nonce twice, driven by scripted peers.
#![allow(clippy::unwrap_used)]

mod support;

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bulwark_messages::ledger_api::GroupRequest;
use bulwark_mpc::{
    circuit::OpeningKind,
    field::{self, Fp},
};
use bulwark_types::{
    batch::{BatchLease, CommittedLease},
    ids::{GroupId, WorkerId},
};
use bulwark_worker::{
    MemberSet, Message, Worker,
    message::{Abstention, BatchMessage, BatchPlan, LeaseId, PeerRounds, PlanId, RowAnswer},
};
use support::{World, get_member, get_rounds, to_duration};

type Record = Rc<RefCell<Vec<(WorkerId, Message)>>>;

/// A lease of two rows whose first plan has run up to the signature shares, which were lost.
struct Fixture {
    world: World,
    lease: Arc<BatchLease>,
    /// The plan's members.
    active_members: [u8; 3],
    /// A member outside the plan, which does not coordinate.
    newcomer: u8,
    history: Vec<(WorkerId, Message)>,
    record: Record,
}

fn record_messages(world: &mut World) -> Record {
    let record = Record::default();
    let messages = record.clone();
    world.filter = Box::new(move |sender, _, message| {
        if let Message::Batch(..) = message {
            messages.borrow_mut().push((sender, message.clone()));
        }
        !matches!(message, Message::Batch(_, BatchMessage::Answer(_)))
    });
    world.request_filter = Box::new(|_, request| !matches!(request, GroupRequest::SubmitShares(_)));
    record
}

fn build_second_plan(members: [u8; 3]) -> BatchPlan {
    BatchPlan {
        id: PlanId {
            term: 1,
            sequence: 0,
        },
        members: MemberSet::from_iter(members),
        is_rejection: false,
    }
}

fn build_plan_message(lease: &Arc<BatchLease>, plan: BatchPlan) -> Message {
    let committed = CommittedLease {
        lease: lease.clone(),
        admitted_rows: lease.rows,
    };
    Message::Batch(LeaseId::new(lease), BatchMessage::Plan(committed, plan))
}

impl Fixture {
    fn new() -> Self {
        let mut world = World::start(1, 2);
        world.ledger.first_members = Some(world.get_followers([1, 2, 3]));
        let record = record_messages(&mut world);
        let batch = world.build_batch(2);
        world.submit_batch(batch);
        world.run_for(to_duration(30));
        Self {
            lease: world.get_newest_lease(),
            active_members: [1, 2, 3].map(|offset| world.get_follower(offset).member),
            newcomer: world.get_follower(4).member,
            history: record.take(),
            record,
            world,
        }
    }

    /// Returns what `recipient` sends about leases in response to `message`.
    fn send_from(&mut self, sender: WorkerId, recipient: u8, message: Message) -> Vec<Message> {
        self.record.take();
        let recipient = get_member(recipient);
        (self.world).call_worker(recipient, |worker, now| {
            worker.handle_message(now, sender, message)
        });
        // Nonces and signatures follow in the next slice.
        self.world.call_worker(recipient, Worker::handle_timeout);
        Vec::from_iter(self.record.take().into_iter().map(|entry| entry.1))
    }

    fn send_plan(
        &mut self,
        recipient: u8,
        lease: Arc<BatchLease>,
        plan: BatchPlan,
    ) -> Vec<Message> {
        self.send_from(
            self.world.get_coordinator(),
            recipient,
            build_plan_message(&lease, plan),
        )
    }

    /// Sends a plan of the active members for `lease`, and then its inputs.
    fn send_lease(&mut self, recipient: u8, lease: BatchLease) -> Vec<Message> {
        let id = LeaseId::new(&lease);
        let inputs = Vec::from_iter(
            (lease.inputs.iter()).map(|input| self.world.agent_inputs[&input.digest].clone()),
        );
        let mut members = self.active_members;
        members[0] = recipient;
        let mut messages = self.send_plan(recipient, lease.into(), build_second_plan(members));
        let message = Message::Batch(
            id,
            BatchMessage::Inputs {
                inputs,
                absent_digests: Vec::new(),
            },
        );
        messages.extend(self.send_from(self.world.get_coordinator(), recipient, message));
        messages
    }

    fn send_rounds(&mut self, sender: u8, recipient: u8, rounds: PeerRounds) -> Vec<Message> {
        let message = Message::Batch(LeaseId::new(&self.lease), BatchMessage::Rounds(rounds));
        self.send_from(get_member(sender), recipient, message)
    }

    /// Returns the first message of `member` in the first plan for which `predicate` holds.
    fn find_rounds(&self, member: u8, predicate: impl Fn(&PeerRounds) -> bool) -> PeerRounds {
        let messages = self.history.iter().filter(|entry| entry.0.member == member);
        let mut rounds = messages.filter_map(|entry| get_rounds(&entry.1));
        rounds.find(|rounds| predicate(rounds)).unwrap().clone()
    }

    /// Returns the lease with another sealing of one bank's positions, as its second agent would send it.
    fn build_lease_with_other_input(&mut self) -> BatchLease {
        let checks = Vec::from_iter(self.world.jobs.iter().map(|job| job.check.clone()));
        let input = self.world.seal_batch(&checks, 0).inputs.remove(1);
        (self.world.agent_inputs).insert(input.get_digest(), input.get_input().clone());
        let mut lease = (*self.lease).clone();
        lease.inputs[1].digest = input.get_digest();
        lease
    }
}

/// Returns the number of rounds up to the last one of which `messages` have shares.
fn count_rounds(messages: &[Message]) -> u8 {
    (messages.iter().filter_map(get_rounds))
        .flat_map(|message| &message.rounds.rounds)
        .fold(0, |count, entry| count.max(entry.round + 1))
}

fn list_answers(messages: &[Message]) -> Vec<&RowAnswer> {
    Vec::from_iter(messages.iter().filter_map(|message| match message {
        Message::Batch(_, BatchMessage::Answer(answer)) => Some(answer),
        _ => None,
    }))
}

#[track_caller]
fn assert_no_blocks(messages: &[Message]) {
    assert_eq!(count_rounds(messages), 0);
    assert!(
        matches!(list_answers(messages)[..], [RowAnswer::Abstained(rows, Abstention::NoBlocks)] if rows.len() == 2)
    );
}

#[test]
fn blocks_are_bound_to_one_token() {
    let mut fixture = Fixture::new();
    let block_count = fixture.lease.blocks.end - fixture.lease.blocks.start;
    let mut start_lease = |offset: u64| {
        let mut lease = (*fixture.lease).clone();
        lease.token.0 += 1 + offset;
        lease.blocks.start += offset;
        lease.blocks.end += offset;
        fixture.send_lease(fixture.active_members[0], lease)
    };
    assert_no_blocks(&start_lease(0));
    assert_no_blocks(&start_lease(block_count - 1));
    assert_eq!(count_rounds(&start_lease(block_count)), 1);
}

#[test]
fn blocks_are_bound_to_one_set_of_inputs() {
    let mut fixture = Fixture::new();
    let lease = fixture.build_lease_with_other_input();
    assert_no_blocks(&fixture.send_lease(fixture.active_members[0], lease));
}

#[test]
fn blocks_of_an_ended_lease_are_not_bound_again() {
    let mut fixture = Fixture::new();
    fixture.world.filter = Box::new(|_, _, _| true);
    fixture.world.assert_no_double_work(150);
    fixture.record = record_messages(&mut fixture.world);
    for member in [fixture.active_members[0], fixture.newcomer] {
        assert_no_blocks(&fixture.send_lease(member, (*fixture.lease).clone()));
    }
}

/// The world asserts that no member's shares of a round ever change.
#[test]
fn other_shares_of_an_opened_round_change_nothing() {
    let mut fixture = Fixture::new();
    let [member, first_peer, second_peer] = fixture.active_members;
    let mut message = fixture.find_rounds(first_peer, |message| !message.rounds.rounds.is_empty());
    let shares = &mut message.rounds.rounds[0].shares;
    let mut values = field::decode_elements(shares).unwrap();
    values[0] += Fp::ONE;
    *shares = field::encode_elements(&values);
    for peer in [first_peer, second_peer, fixture.newcomer] {
        assert!(
            fixture
                .send_rounds(peer, member, message.clone())
                .is_empty()
        );
    }
    let plan = build_second_plan([member, first_peer, fixture.newcomer]);
    assert_eq!(
        count_rounds(&fixture.send_plan(member, fixture.lease.clone(), plan)),
        fixture.world.observer.find_round(OpeningKind::Outputs) + 1
    );
}

#[test]
fn only_shares_of_the_same_lease_digest_open_a_round() {
    for is_altered in [false, true] {
        let mut fixture = Fixture::new();
        let mut lease = (*fixture.lease).clone();
        if is_altered {
            // As from a deposed leader: the same token, with other inputs and blocks.
            lease = fixture.build_lease_with_other_input();
            let blocks = &mut lease.blocks;
            (blocks.start, blocks.end) = (blocks.end, 2 * blocks.end - blocks.start);
        }
        let mut messages = fixture.send_lease(fixture.newcomer, lease);
        assert_eq!(count_rounds(&messages), 1);
        for peer in fixture.active_members {
            let rounds = fixture.find_rounds(peer, |message| !message.rounds.rounds.is_empty());
            messages.extend(fixture.send_rounds(peer, fixture.newcomer, rounds));
        }
        assert_eq!(count_rounds(&messages) > 1, !is_altered);
    }
}

#[test]
fn nonces_sign_once() {
    let mut fixture = Fixture::new();
    let [member, first_peer, second_peer] = fixture.active_members;
    let [own_rounds, first_rounds, second_rounds] = (fixture.active_members)
        .map(|member| fixture.find_rounds(member, |rounds| !rounds.commitments.is_empty()));
    let plan = build_second_plan(fixture.active_members);
    for is_rejection in [false, true] {
        let plan = BatchPlan {
            id: PlanId::FIRST,
            is_rejection,
            ..plan
        };
        assert!(
            fixture
                .send_plan(member, fixture.lease.clone(), plan)
                .is_empty()
        );
    }
    assert!(
        fixture
            .send_rounds(first_peer, member, second_rounds.clone())
            .is_empty()
    );

    let mut messages = fixture.send_plan(member, fixture.lease.clone(), plan);
    let (_, commitment) = (messages.iter().filter_map(get_rounds))
        .flat_map(|rounds| &rounds.commitments)
        .find(|entry| entry.0 == plan.id)
        .unwrap();
    let first_points = &own_rounds.commitments[0].1.points;
    assert!(
        commitment
            .points
            .iter()
            .all(|points| !first_points.contains(points))
    );
    for (peer, mut rounds) in [(first_peer, first_rounds), (second_peer, second_rounds)] {
        rounds.commitments[0].0 = plan.id;
        messages = fixture.send_rounds(peer, member, rounds);
    }
    assert!(
        matches!(list_answers(&messages)[..], [RowAnswer::Signed(shares)] if shares.len() == 2)
    );
}

#[test]
fn outcome_is_signed_only_for_the_lease_that_was_evaluated() {
    for keeps_id in [false, true] {
        let mut fixture = Fixture::new();
        let mut other_lease = fixture.lease.clone();
        Arc::make_mut(&mut other_lease).header = fixture.world.build_batch(2).lease.header;
        let mut count_signers = |lease: &Arc<BatchLease>| {
            let mut message = build_plan_message(lease, build_second_plan(fixture.active_members));
            if keeps_id && let Message::Batch(id, _) = &mut message {
                *id = LeaseId::new(&fixture.lease);
            }
            for member in fixture.active_members {
                fixture
                    .world
                    .call_worker(get_member(member), |worker, now| {
                        worker.handle_message(now, get_member(fixture.newcomer), message.clone())
                    });
            }
            fixture.world.run_for(to_duration(10));
            (fixture.record.take().iter())
                .filter(|entry| {
                    matches!(
                        entry.1,
                        Message::Batch(_, BatchMessage::Answer(RowAnswer::Signed(_)))
                    )
                })
                .map(|entry| entry.0.member)
                .collect::<MemberSet>()
                .len()
        };
        assert_eq!(count_signers(&other_lease), 0);
        assert_eq!(count_signers(&fixture.lease), 3);
    }
}

#[test]
fn worker_of_another_group_gets_no_shares_or_inputs() {
    let mut fixture = Fixture::new();
    let [member, peer, _] = fixture.active_members;
    let stranger = WorkerId {
        group: GroupId(1),
        member: 0,
    };
    let fetch = BatchMessage::FetchInputs(fixture.lease.inputs.clone());
    for message in [
        build_plan_message(
            &fixture.lease,
            build_second_plan([member, peer, fixture.newcomer]),
        ),
        Message::Batch(LeaseId::new(&fixture.lease), fetch),
    ] {
        assert!(
            fixture
                .send_from(stranger, member, message.clone())
                .is_empty()
        );
        assert!(
            !fixture
                .send_from(get_member(peer), member, message)
                .is_empty()
        );
    }
}
