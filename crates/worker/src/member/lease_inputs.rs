//! The inputs of one lease at one member, which fetches those that it lacks.
//!
//! A bank sends its input to three members, once. A member asks one source at a time, since a standby
//! needs up to a megabyte: each of those members, and then the ledger, which asks the agent.
//!
//! Invariant: an input is accepted only by a digest that the lease names, so its source needs no trust.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bulwark_types::{
    batch::{BatchLease, HashedInput, InputReference, RowSet},
    ids::Digest,
};

use super::input_store::InputStore;
use crate::{
    MemberSet, Output,
    context::Context,
    liveness::Liveness,
    message::{BatchMessage, LeaseId},
};

/// The round trips that a source gets beyond its timeout, for TCP's slow start or the call to the agent.
const ROUND_TRIPS_PER_FETCH: u32 = 3;

/// One pass through all sources, for inputs that were found missing together.
struct Fetch {
    /// Those that are still needed.
    references: Vec<InputReference>,
    asked_members: MemberSet,
    /// The source that was asked last.
    source: Source,
    timeout_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Member(u8),
    Ledger,
}

pub(super) struct LeaseInputs {
    inputs: BTreeMap<Digest, HashedInput>,
    missing_digests: BTreeSet<Digest>,
    /// The members to which the banks have sent their inputs.
    recipients: MemberSet,
    /// The members of the newest plan, which are likelier to answer than the others.
    active_members: MemberSet,
    fetches: Vec<Fetch>,
    /// The inputs that no source has returned since the newest plan.
    lost_digests: BTreeSet<Digest>,
}

impl LeaseInputs {
    pub(super) fn new(lease: &BatchLease, store: &mut InputStore) -> Self {
        let (mut inputs, mut missing_digests) = (BTreeMap::new(), BTreeSet::new());
        for reference in &lease.inputs {
            match store.take_input(reference, lease.rows) {
                Some(input) => _ = inputs.insert(reference.digest, input),
                None => _ = missing_digests.insert(reference.digest),
            }
        }
        Self {
            inputs,
            missing_digests,
            recipients: MemberSet::from_mask(lease.member_mask),
            active_members: MemberSet::default(),
            fetches: Vec::new(),
            lost_digests: BTreeSet::new(),
        }
    }

    pub(super) fn get_input(&self, digest: Digest) -> Option<&HashedInput> {
        self.inputs.get(&digest)
    }

    /// Returns whether `input` was missing.
    pub(super) fn insert_input(&mut self, input: &HashedInput) -> bool {
        let was_missing = self.missing_digests.remove(&input.get_digest());
        if was_missing {
            self.inputs.insert(input.get_digest(), input.clone());
        }
        was_missing
    }

    /// Records that the ledger cannot get the input `digest`, and returns whether that is missing.
    pub(super) fn record_lost_input(&mut self, digest: Digest) -> bool {
        self.missing_digests.contains(&digest) && self.lost_digests.insert(digest)
    }

    /// Records that `member` lacks the inputs `digests`, and has sent the others that it was asked for.
    pub(super) fn record_absent_inputs(&mut self, member: u8, digests: &[Digest]) {
        for fetch in &mut self.fetches {
            if fetch.source == Source::Member(member)
                && (fetch.references.iter()).any(|reference| digests.contains(&reference.digest))
            {
                fetch.timeout_time = Duration::ZERO;
            }
        }
    }

    /// Takes the `members` of a new plan, which repeats the fetches that have failed.
    pub(super) fn record_plan(&mut self, members: MemberSet) {
        self.active_members = members;
        self.lost_digests.clear();
    }

    /// Returns whether a response is overdue.
    pub(super) fn check_timeouts(&self, context: &mut Context) -> bool {
        (self.fetches.iter()).any(|fetch| context.clock.check_timer(fetch.timeout_time))
    }

    /// Fetches exactly `references`. Returns the rows that use a lost input.
    pub(super) fn fetch_inputs(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        id: LeaseId,
        mut references: Vec<InputReference>,
    ) -> RowSet {
        let mut lost_rows = references
            .extract_if(.., |reference| {
                self.lost_digests.contains(&reference.digest)
            })
            .fold(RowSet::default(), |rows, reference| {
                rows | reference.used_rows
            });
        let mut fetches = std::mem::take(&mut self.fetches);
        for fetch in &mut fetches {
            fetch.references = Vec::from_iter(
                references.extract_if(.., |reference| fetch.references.contains(reference)),
            );
        }
        fetches.extend((!references.is_empty()).then(|| Fetch {
            references,
            asked_members: MemberSet::from_member(context.id.member),
            source: Source::Member(context.id.member),
            timeout_time: Duration::ZERO,
        }));
        fetches.retain(|fetch| !fetch.references.is_empty());
        for mut fetch in fetches {
            if !context.clock.check_timer(fetch.timeout_time) {
                self.fetches.push(fetch);
            } else if fetch.source != Source::Ledger {
                self.ask_next_source(context, liveness, id, &mut fetch);
                self.fetches.push(fetch);
            } else {
                for reference in fetch.references {
                    self.lost_digests.insert(reference.digest);
                    lost_rows = lost_rows | reference.used_rows;
                }
            }
        }
        lost_rows
    }

    fn ask_next_source(
        &self,
        context: &mut Context,
        liveness: &Liveness,
        id: LeaseId,
        fetch: &mut Fetch,
    ) {
        let member = ((self.recipients & liveness.get_live_members()) - fetch.asked_members)
            .iter()
            .min_by_key(|&member| {
                let delay =
                    liveness.get_round_trip(member) + liveness.get_overdue_time(context, member);
                (!self.active_members.contains(member), delay)
            });
        fetch.source = member.map_or(Source::Ledger, Source::Member);
        let timeout = if let Some(member) = member {
            fetch.asked_members.insert(member);
            context.send_about_lease(
                member,
                id,
                BatchMessage::FetchInputs(fetch.references.clone()),
            );
            context.config.plan_timeout
        } else {
            for &InputReference { agent, digest, .. } in &fetch.references {
                (context.outputs).push_back(Output::FetchInput { agent, digest });
            }
            context.config.ledger_timeout
        };
        context.counters.input_fetch_count += fetch.references.len() as u64;
        let network_time =
            liveness.get_extra_timeout() + liveness.get_quorum_round_trip() * ROUND_TRIPS_PER_FETCH;
        fetch.timeout_time = context.get_now() + timeout + network_time;
        context.clock.check_timer(fetch.timeout_time);
    }
}
