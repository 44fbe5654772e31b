//! A member's side of batch leases. It follows the leader's first plan, and the plans of any coordinator.
//!
//! Invariant: one range of blocks meets one set of inputs. A session exists for one lease digest, which
//! fixes both, takes only messages with that digest, and gets blocks that the store hands out once.
//!
//! Messages are only recorded. The work follows in [`Member::take_steps`], so messages that arrive
//! together share it.

mod input_store;
mod lease_inputs;
mod session;
mod signers;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bulwark_messages::batch_api::MemberMessage;
use bulwark_sealing::{Circuits, SeedTables, Unsealer};
use bulwark_signing::KeyShare;
use bulwark_types::{
    batch::{BatchInput, BatchLease, HashedInput, InputReference, MAX_BATCH_INPUT_BYTES, RowSet},
    ids::{AgentId, Digest, NodeId},
    policy::PolicySet,
    record::ClusterRecord,
};

use self::{input_store::InputStore, session::Session};
use crate::{
    block_store::BlockStore,
    context::Context,
    liveness::Liveness,
    message::{BatchMessage, LeaseId, LiveTokens, PeerRounds, RowAnswer},
    timing::{EXPIRY_INTERVAL, MAX_LIFETIME},
};

/// The lease with the lowest token is dropped beyond this count.
const MAX_LEASE_COUNT: usize = 1024;
/// The oldest of the messages that precede a lease are dropped beyond this count. Each plan repeats them.
const MAX_EARLY_EVENT_COUNT: usize = 32;
/// After steps for this many rows, their messages leave before the next lease has its turn.
const ROWS_PER_SLICE: usize = 16;
/// Shares and inputs are split into messages of about this size, far below the channel's limit.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Splits `items` into one or more lists that each fit into a message.
fn split_by_size<T>(items: Vec<T>, count_bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut lists, mut list, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for item in items {
        if byte_count >= MAX_MESSAGE_BYTES {
            lists.push(std::mem::take(&mut list));
            byte_count = 0;
        }
        byte_count += count_bytes(&item);
        list.push(item);
    }
    lists.push(list);
    lists
}

/// The other parts of the worker that a member uses.
pub(crate) struct Environment<'a> {
    pub(crate) context: &'a mut Context,
    pub(crate) store: &'a mut BlockStore,
    pub(crate) liveness: &'a Liveness,
    pub(crate) tables: &'a SeedTables,
    pub(crate) key: Option<&'a KeyShare>,
    /// The coordinator of the newest known term.
    pub(crate) coordinator: u8,
}

/// The caches with which all sessions read their inputs.
struct InputReader {
    unsealer: Unsealer,
    circuits: Circuits,
}

/// What can overtake its lease.
enum Event {
    Commit(RowSet),
    Rounds(u8, PeerRounds),
    Finding(u8, RowSet),
}

/// What a member has for one lease ID.
struct Entry {
    /// `None` until the lease has arrived.
    session: Option<Session>,
    /// The session takes them at its next step.
    events: VecDeque<Event>,
    expiry_time: Duration,
}

pub(crate) struct Member {
    reader: InputReader,
    inputs: InputStore,
    entries: BTreeMap<LeaseId, Entry>,
    /// The leases whose session may have work.
    runnable_leases: BTreeSet<LeaseId>,
    next_expiry_time: Duration,
}

fn get_entry<'a>(
    entries: &'a mut BTreeMap<LeaseId, Entry>,
    context: &Context,
    id: LeaseId,
) -> &'a mut Entry {
    if entries.len() > MAX_LEASE_COUNT {
        entries.pop_first();
    }
    entries.entry(id).or_insert_with(|| Entry {
        session: None,
        events: VecDeque::new(),
        expiry_time: context.get_now() + MAX_LIFETIME,
    })
}

impl Member {
    pub(crate) fn new(unsealer: Unsealer, policies: Arc<PolicySet>) -> Self {
        Self {
            reader: InputReader {
                unsealer,
                circuits: Circuits::new(policies),
            },
            inputs: InputStore::default(),
            entries: BTreeMap::new(),
            runnable_leases: BTreeSet::new(),
            next_expiry_time: Duration::ZERO,
        }
    }

    pub(crate) fn set_record(&mut self, record: &ClusterRecord) {
        self.reader.unsealer.set_record(record);
    }

    pub(crate) fn set_policies(&mut self, policies: Arc<PolicySet>) {
        self.reader.circuits = Circuits::new(policies);
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn count_unleased_input_bytes(&self) -> usize {
        self.inputs.count_bytes()
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.runnable_leases.is_empty()
    }

    /// Drops the inputs and blocks of the leases that have ended.
    pub(crate) fn drop_sessions(&mut self, tokens: &LiveTokens) {
        self.entries.retain(|id, _| tokens.is_live(id.token));
    }

    /// Makes the sessions runnable for which `update_session` returns true.
    fn wake_sessions(&mut self, mut update_session: impl FnMut(&mut Session) -> bool) {
        for (&id, entry) in &mut self.entries {
            if entry.session.as_mut().is_some_and(&mut update_session) {
                self.runnable_leases.insert(id);
            }
        }
    }

    pub(crate) fn handle_new_blocks(&mut self) {
        self.wake_sessions(|session| !session.has_blocks());
    }

    pub(crate) fn check_timeouts(&mut self, context: &mut Context) {
        self.wake_sessions(|session| session.inputs.check_timeouts(context));
        let now = context.get_now();
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + EXPIRY_INTERVAL;
            self.entries.retain(|_, entry| entry.expiry_time > now);
            self.inputs.drop_expired(now);
        }
    }

    /// Gives `input` to the sessions that lack it. Returns `None` if it is too long.
    fn insert_input(&mut self, input: BatchInput) -> Option<HashedInput> {
        let input = (input.0.len() <= MAX_BATCH_INPUT_BYTES).then(|| HashedInput::new(input))?;
        self.wake_sessions(|session| session.insert_input(&input));
        Some(input)
    }

    pub(crate) fn handle_fetched_input(&mut self, digest: Digest, input: Option<BatchInput>) {
        if let Some(input) = input {
            self.insert_input(input);
        }
        self.wake_sessions(|session| session.inputs.record_lost_input(digest));
    }

    /// Authorizes `message` by its `sender`: inputs come from agents, and leases from the shard's replicas.
    pub(crate) fn handle_member_message(
        &mut self,
        environment: &mut Environment,
        sender: NodeId,
        message: MemberMessage,
    ) {
        let context = &*environment.context;
        let is_replica = matches!(sender, NodeId::Ledger(replica)
            if context.topology.get_worker_shard(context.id) == Some(replica.shard));
        match (message, sender) {
            (MemberMessage::ForwardedInput { .. }, _) if !is_replica => {}
            (MemberMessage::Input { lifetime_ms, input }, NodeId::Agent(AgentId { bank, .. }))
            | (
                MemberMessage::ForwardedInput {
                    bank,
                    lifetime_ms,
                    input,
                },
                _,
            ) => {
                let lifetime = Duration::from_millis(lifetime_ms.into()).min(MAX_LIFETIME);
                if let Some(input) = self.insert_input(input) {
                    (self.inputs).insert_input(bank, input, context.get_now() + lifetime);
                }
            }
            (
                MemberMessage::Start {
                    lease,
                    admitted_rows,
                },
                _,
            ) if is_replica => {
                let id = LeaseId::new(&lease);
                if let Some(session) = self.open_session(environment, id, lease) {
                    session.start_first_plan(environment);
                }
                if let Some(admitted_rows) = admitted_rows {
                    self.record_commit(environment.context, id, admitted_rows);
                }
            }
            (
                MemberMessage::Commit {
                    token,
                    lease_digest: digest,
                    admitted_rows,
                },
                _,
            ) if is_replica => {
                self.record_commit(context, LeaseId { token, digest }, admitted_rows)
            }
            _ => tracing::debug!(%sender, "ignored a message that its sender may not send"),
        }
    }

    fn record_commit(&mut self, context: &Context, id: LeaseId, admitted_rows: RowSet) {
        match admitted_rows.is_empty() {
            true => _ = self.entries.remove(&id),
            false => self.push_event(context, id, Event::Commit(admitted_rows)),
        }
    }

    /// Handles a `message` of `member` about the lease `id`.
    pub(crate) fn handle_peer_message(
        &mut self,
        environment: &mut Environment,
        member: u8,
        id: LeaseId,
        message: BatchMessage,
    ) {
        match message {
            BatchMessage::Plan(committed, _)
            | BatchMessage::Resume(committed)
            | BatchMessage::Abandon(committed)
                if LeaseId::new(&committed.lease) != id =>
            {
                tracing::warn!(member, "ignored a lease that has another digest")
            }
            BatchMessage::Plan(committed, plan) => {
                if let Some(session) = self.open_session(environment, id, committed.lease) {
                    session.admit_rows(committed.admitted_rows);
                    session.start_plan(environment, Some(member), plan, committed.admitted_rows);
                }
            }
            BatchMessage::Resume(committed) => {
                if let Some(session) = self.open_session(environment, id, committed.lease) {
                    session.admit_rows(committed.admitted_rows);
                    session.start_first_plan(environment);
                    session.repeat_messages(environment, Some(member), committed.admitted_rows);
                }
            }
            BatchMessage::Abandon(committed) => {
                if let Some(session) = self.open_session(environment, id, committed.lease) {
                    let answer = session.abandon_rows(environment.store, committed.admitted_rows);
                    (environment.context).send_about_lease(
                        member,
                        id,
                        BatchMessage::Answer(answer),
                    );
                }
            }
            BatchMessage::Rounds(rounds) => {
                environment.store.record_lease(rounds.blocks);
                self.push_event(environment.context, id, Event::Rounds(member, rounds));
            }
            BatchMessage::Answer(RowAnswer::Abstained(rows, reason)) if reason.is_finding() => {
                self.push_event(environment.context, id, Event::Finding(member, rows))
            }
            BatchMessage::Answer(_) => {}
            BatchMessage::FetchInputs(references) => {
                self.send_inputs(environment.context, member, id, references)
            }
            BatchMessage::Inputs {
                inputs,
                absent_digests,
            } => {
                for input in inputs {
                    self.insert_input(input);
                }
                let entry = self.entries.get_mut(&id);
                if let Some(session) = entry.and_then(|entry| entry.session.as_mut()) {
                    session.inputs.record_absent_inputs(member, &absent_digests);
                    self.runnable_leases.insert(id);
                }
            }
        }
    }

    /// Returns the session of `lease`, whose ID is `id`, unless the lease is another group's.
    fn open_session(
        &mut self,
        environment: &mut Environment,
        id: LeaseId,
        lease: Arc<BatchLease>,
    ) -> Option<&mut Session> {
        let context = &*environment.context;
        if lease.header.group != context.id.group {
            return None;
        }
        environment.store.record_lease(lease.blocks);
        self.runnable_leases.insert(id);
        let session = &mut get_entry(&mut self.entries, context, id).session;
        Some(session.get_or_insert_with(|| Session::new(context, id, lease, &mut self.inputs)))
    }

    fn push_event(&mut self, context: &Context, id: LeaseId, event: Event) {
        let entry = get_entry(&mut self.entries, context, id);
        entry.events.push_back(event);
        if entry.session.is_some() {
            self.runnable_leases.insert(id);
        } else if entry.events.len() > MAX_EARLY_EVENT_COUNT {
            entry.events.pop_front();
        }
    }

    fn send_inputs(
        &self,
        context: &mut Context,
        member: u8,
        id: LeaseId,
        references: Vec<InputReference>,
    ) {
        let session = (self.entries.get(&id)).and_then(|entry| entry.session.as_ref());
        let inputs = BTreeMap::from_iter(references.iter().map(|reference| {
            let input = session.and_then(|session| session.inputs.get_input(reference.digest));
            (
                reference.digest,
                input.or_else(|| self.inputs.get_input(reference)),
            )
        }));
        let absent_digests = Vec::from_iter(
            (inputs.iter()).filter_map(|(&digest, input)| input.is_none().then_some(digest)),
        );
        let inputs =
            Vec::from_iter((inputs.into_values().flatten()).map(|input| input.get_input().clone()));
        let mut lists = split_by_size(inputs, |input| input.0.len()).into_iter();
        while let Some(inputs) = lists.next() {
            let absent_digests = if lists.len() == 0 {
                absent_digests.clone()
            } else {
                Vec::new()
            };
            context.send_about_lease(
                member,
                id,
                BatchMessage::Inputs {
                    inputs,
                    absent_digests,
                },
            );
        }
    }

    /// Takes one step in the runnable sessions, the oldest first, until a slice is full.
    pub(crate) fn take_steps(&mut self, environment: &mut Environment) {
        let (mut row_count, mut unfinished_leases) = (0, Vec::new());
        while row_count < ROWS_PER_SLICE
            && let Some(id) = self.runnable_leases.pop_first()
        {
            let Some(Entry {
                session: Some(session),
                events,
                ..
            }) = self.entries.get_mut(&id)
            else {
                continue;
            };
            for event in events.drain(..) {
                match event {
                    Event::Commit(admitted_rows) => session.record_commit(admitted_rows),
                    Event::Rounds(peer, rounds) => session.record_rounds(peer, rounds),
                    Event::Finding(member, rows) => session.record_finding(member, rows),
                }
            }
            let output_count = environment.context.outputs.len();
            if session.take_step(environment, &mut self.reader) {
                unfinished_leases.push(id);
            }
            if environment.context.outputs.len() > output_count {
                row_count += session.count_planned_rows();
            }
        }
        self.runnable_leases.extend(unfinished_leases);
    }
}
