//! A member's own guards against using a triple or a nonce twice, driven by scripted peers.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use crate::support::{World, get_member, to_duration};
use bulwark_mpc::field::{self, Fp};
use bulwark_signing::{KeyManager, SigningSession};
use bulwark_types::{
    ids::{FencingToken, GroupId, WorkerId},
    job::Lease,
    receipt::build_signing_input,
};
use bulwark_worker::{
    MemberSet, Message,
    message::{Abstention, Answer, PeerShares, Plan, PlanId},
};

type Record = Rc<RefCell<Vec<(WorkerId, WorkerId, Message)>>>;

/// A lease whose first plan has run up to the signature shares, which were lost.
struct Fixture {
    world: World,
    lease: Arc<Lease>,
    plan: Plan,
    /// The plan's members. The first does not coordinate.
    active_members: Vec<u8>,
    /// A member outside the plan, which does not coordinate.
    newcomer: u8,
    history: Vec<(WorkerId, WorkerId, Message)>,
    record: Record,
}

fn record_messages(world: &mut World) -> Record {
    let record = Record::default();
    let messages = record.clone();
    world.filter = Box::new(move |sender, recipient, message| {
        (messages.borrow_mut()).push((sender, recipient, message.clone()));
        !matches!(message, Message::Answer(..))
    });
    record
}

impl Fixture {
    fn new(uses_seed_tables: bool) -> Self {
        let mut world = World::start(1, 2);
        world.uses_seed_tables = uses_seed_tables;
        let record = record_messages(&mut world);
        let job = world.build_job();
        world.submit_job(job);
        world.run_for(to_duration(30));
        let history = record.take();
        let (lease, plan) = (history.iter())
            .find_map(|entry| match &entry.2 {
                Message::Start(lease, plan) => Some((lease.clone(), *plan)),
                _ => None,
            })
            .expect("the lease has started");
        let coordinator = world.get_coordinator().member;
        let mut active_members = Vec::from_iter(plan.members.iter());
        active_members.sort_by_key(|&member| member == coordinator);
        let newcomer = (MemberSet::ALL - plan.members)
            .iter()
            .find(|&member| member != coordinator);
        Self {
            world,
            lease,
            plan,
            active_members,
            newcomer: newcomer.expect("two members are outside the plan"),
            history,
            record,
        }
    }

    /// Returns what `recipient` sends about leases in response to `message`.
    fn send_from(&mut self, sender: WorkerId, recipient: u8, message: Message) -> Vec<Message> {
        self.record.take();
        self.world
            .call_worker(get_member(recipient), |worker, now| {
                worker.handle_message(now, sender, message)
            });
        (self.record.take().into_iter().map(|entry| entry.2))
            .filter(|message| matches!(message, Message::Shares(..) | Message::Answer(..)))
            .collect()
    }

    fn send_start(&mut self, recipient: u8, lease: Arc<Lease>, plan: Plan) -> Vec<Message> {
        self.send_from(
            self.world.get_coordinator(),
            recipient,
            Message::Start(lease, plan),
        )
    }

    fn send_shares(&mut self, sender: u8, recipient: u8, shares: PeerShares) -> Vec<Message> {
        self.send_from(
            get_member(sender),
            recipient,
            Message::Shares(self.lease.token, shares),
        )
    }

    fn build_second_plan(&self, members: [u8; 3]) -> Plan {
        Plan {
            id: PlanId {
                sequence: 1,
                ..self.plan.id
            },
            members: members.into_iter().collect(),
            ..self.plan
        }
    }

    /// Returns the first message of `member` in the first plan for which `predicate` holds.
    fn find_shares(&self, member: u8, predicate: impl Fn(&PeerShares) -> bool) -> PeerShares {
        let messages = self.history.iter().filter(|entry| entry.0.member == member);
        (messages
            .filter_map(|entry| get_shares(&entry.2))
            .find(|shares| predicate(shares)))
        .expect("the member has sent such shares")
        .clone()
    }
}

fn get_shares(message: &Message) -> Option<&PeerShares> {
    match message {
        Message::Shares(_, shares) => Some(shares),
        _ => None,
    }
}

/// Returns the number of rounds up to the last one of which `messages` have shares.
fn count_rounds(messages: &[Message]) -> usize {
    (messages.iter().filter_map(get_shares))
        .map(|shares| usize::from(shares.first_round) + shares.rounds.len())
        .fold(0, usize::max)
}

fn is_abstention(messages: &[Message], expected: Abstention) -> bool {
    matches!(messages, [Message::Answer(_, Answer::Abstention(reason))] if *reason == expected)
}

#[test]
fn blocks_are_bound_to_one_token() {
    let mut fixture = Fixture::new(true);
    let block_count = fixture.lease.job.block_count;
    let mut start_lease = |offset: u64| {
        let mut lease = (*fixture.lease).clone();
        lease.token = FencingToken(lease.token.0 + 1 + offset);
        lease.blocks.start += offset;
        lease.blocks.end += offset;
        fixture.send_start(fixture.active_members[0], Arc::new(lease), fixture.plan)
    };
    assert!(is_abstention(&start_lease(0), Abstention::NoBlocks));
    assert!(is_abstention(
        &start_lease(block_count - 1),
        Abstention::NoBlocks
    ));
    assert_eq!(count_rounds(&start_lease(block_count)), 1);
}

#[test]
fn blocks_of_an_ended_lease_are_not_bound_again() {
    let mut fixture = Fixture::new(true);
    fixture.world.filter = Box::new(|_, _, _| true);
    fixture.world.assert_no_double_work(150);
    fixture.record = record_messages(&mut fixture.world);
    for member in [fixture.active_members[0], fixture.newcomer] {
        let messages = fixture.send_start(member, fixture.lease.clone(), fixture.plan);
        assert!(is_abstention(&messages, Abstention::NoBlocks));
    }
}

/// The world asserts that no member's shares of a round ever change.
#[test]
fn other_shares_of_an_opened_round_change_nothing() {
    let mut fixture = Fixture::new(true);
    let [member, first_peer, second_peer] = fixture.active_members[..] else {
        panic!("a plan has three members")
    };
    let mut shares = fixture.find_shares(first_peer, |shares| shares.first_round == 0);
    let mut values = field::decode_elements(&shares.rounds[0]).expect("the shares are canonical");
    values[0] += Fp::ONE;
    shares.rounds[0] = field::encode_elements(&values);
    for peer in [first_peer, second_peer, fixture.newcomer] {
        assert!(fixture.send_shares(peer, member, shares.clone()).is_empty());
    }
    let plan = fixture.build_second_plan([member, first_peer, fixture.newcomer]);
    assert_eq!(
        count_rounds(&fixture.send_start(member, fixture.lease.clone(), plan)),
        7
    );
}

#[test]
fn only_shares_under_the_accepted_polynomial_open_a_round() {
    for is_altered in [false, true] {
        let mut fixture = Fixture::new(false);
        let (member, peers) = (
            fixture.newcomer,
            [0, 1].map(|index| fixture.active_members[index]),
        );
        let plan = fixture.build_second_plan([member, peers[0], peers[1]]);
        let mut messages = fixture.send_start(member, fixture.lease.clone(), plan);
        assert_eq!((messages.len(), count_rounds(&messages)), (2, 0));
        for peer in peers {
            let mut shares = fixture.find_shares(peer, |shares| !shares.commitments.is_empty());
            let share = shares
                .consistency_share
                .as_mut()
                .expect("the positions have records");
            *share += Fp::new(is_altered.into());
            (shares.polynomial, shares.rounds) = (None, Vec::new());
            messages = fixture.send_shares(peer, member, shares);
        }
        assert_eq!(count_rounds(&messages), 1);

        // These repeat the true consistency shares, whose polynomial passes through the member's share too.
        for peer in peers {
            let shares = fixture.find_shares(peer, |shares| !shares.rounds.is_empty());
            messages.extend(fixture.send_shares(peer, member, shares));
        }
        assert_eq!(count_rounds(&messages) > 1, !is_altered);
    }
}

#[test]
fn nonces_sign_once() {
    let mut fixture = Fixture::new(true);
    let [member, first_peer, second_peer] = fixture.active_members[..] else {
        panic!("a plan has three members")
    };
    let [own_shares, first_shares, second_shares] = [member, first_peer, second_peer]
        .map(|member| fixture.find_shares(member, |shares| !shares.commitments.is_empty()));
    let rejection = Plan {
        is_rejection: true,
        ..fixture.plan
    };
    for plan in [fixture.plan, rejection] {
        assert!(
            fixture
                .send_start(member, fixture.lease.clone(), plan)
                .is_empty()
        );
    }
    assert!(
        fixture
            .send_shares(first_peer, member, second_shares.clone())
            .is_empty()
    );

    let plan = fixture.build_second_plan([member, first_peer, second_peer]);
    let mut messages = fixture.send_start(member, fixture.lease.clone(), plan);
    for (peer, mut shares) in [(first_peer, first_shares), (second_peer, second_shares)] {
        shares.commitments[0].0 = plan.id;
        messages = fixture.send_shares(peer, member, shares);
    }
    let [Message::Answer(_, Answer::Signature(signature))] = messages[..] else {
        panic!("the member signs for the second plan")
    };
    assert_ne!(own_shares.commitments[0].1, signature.commitment);
}

#[test]
fn outcome_is_signed_only_for_the_lease_that_was_evaluated() {
    let mut fixture = Fixture::new(true);
    let other_lease = Arc::new(Lease {
        job: fixture.world.build_job().into(),
        ..(*fixture.lease).clone()
    });
    fixture.world.jobs.pop();
    let plan = Plan {
        id: PlanId {
            sequence: 1,
            ..fixture.plan.id
        },
        ..fixture.plan
    };
    for member in fixture.active_members.clone() {
        let message = Message::Start(other_lease.clone(), plan);
        fixture
            .world
            .call_worker(get_member(member), |worker, now| {
                worker.handle_message(now, get_member(fixture.newcomer), message)
            });
    }
    fixture.world.run_for(to_duration(10));
    let signatures = fixture
        .record
        .take()
        .into_iter()
        .filter_map(|entry| match entry.2 {
            Message::Answer(_, Answer::Signature(signature)) if signature.plan == plan.id => {
                Some((entry.0.member, signature))
            }
            _ => None,
        });
    let signatures = BTreeMap::from_iter(signatures);
    let outcome = signatures[&fixture.active_members[0]].outcome;
    let commitments = Vec::from_iter(
        signatures
            .iter()
            .map(|(&member, entry)| (member, entry.commitment)),
    );
    let shares = Vec::from_iter(
        signatures
            .iter()
            .map(|(&member, entry)| (member, entry.share)),
    );
    let mut keys = KeyManager::new(0);
    let key_file = fixture.world.get_node(get_member(0)).key_file.clone();
    keys.load_key_file(&key_file.expect("the member has a key"))
        .expect("the file is intact");
    keys.handle_registered_key(fixture.world.ledger.get_record(GroupId(0)).key.as_ref());
    let key = keys.get_key_share().expect("the key is registered");
    let is_signed = |lease: &Lease| {
        let message = build_signing_input(&lease.job.header, lease.group, lease.attempt, &outcome);
        SigningSession::new(key, message.as_bytes(), &commitments, None)
            .is_ok_and(|session| session.aggregate(key, &shares).is_ok())
    };
    assert!(is_signed(&fixture.lease) && !is_signed(&other_lease));
}

#[test]
fn worker_of_another_group_gets_no_shares() {
    let mut fixture = Fixture::new(true);
    let (member, peer) = (fixture.active_members[0], fixture.active_members[1]);
    let plan = fixture.build_second_plan([member, peer, fixture.newcomer]);
    let stranger = WorkerId {
        group: GroupId(1),
        member: 0,
    };
    let message = Message::Start(fixture.lease.clone(), plan);
    assert!(fixture.send_from(stranger, member, message).is_empty());
    assert!(
        !fixture
            .send_start(member, fixture.lease.clone(), plan)
            .is_empty()
    );
}
