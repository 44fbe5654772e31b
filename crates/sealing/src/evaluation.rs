//! One member's evaluation of a batch's lease. Its rows share their inputs, proofs and messages, and each
//! must still succeed, fail or wait by itself.
//!
//! Invariants:
//! - A row's shares depend only on the lease, its blocks and its earlier openings. Members that accept its
//!   inputs have consistent shares, so every plan opens the same values, and a member opens each round once.
//! - A member produces shares of a validity or a verdict only for an admitted row, and those of a verdict
//!   only after it has itself opened the validity as true.

mod input;
mod message;
mod rounds;
mod row;

use std::{collections::BTreeMap, sync::Arc};

use bulwark_mpc::{circuit::Circuit, preprocessing::BlockRange};
use bulwark_programs::loan;
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    batch::{BatchLease, HashedInput, InputReference, RowSet},
    ids::{Digest, WorkerId},
    job::JobHeader,
    policy::PolicySet,
    topology::Topology,
};

use self::{input::Input, message::Outbox, row::Row};
pub use self::{
    message::{RoundMessage, RoundShares},
    row::{RowError, RowState},
};
use super::{
    batch_input::{InputView, Shape},
    envelope::Binding,
    seed_table::SeedTables,
    unsealer::{UnsealError, Unsealer},
};

/// The circuits of the approved policies, each built at its first use.
pub struct Circuits {
    policies: Arc<PolicySet>,
    circuits: BTreeMap<Digest, Arc<Circuit>>,
}

impl Circuits {
    /// Creates the cache of `policies`.
    pub fn new(policies: Arc<PolicySet>) -> Self {
        Self {
            policies,
            circuits: BTreeMap::new(),
        }
    }

    fn get_circuit(&mut self, header: &JobHeader) -> Option<&Arc<Circuit>> {
        let policy = self.policies.get_for_job(header)?;
        let build_circuit = || Arc::new(loan::build_row_circuit(&policy.rules));
        Some(
            self.circuits
                .entry(policy.digest)
                .or_insert_with(build_circuit),
        )
    }
}

/// What a member reads inputs with.
pub struct MemberContext<'a> {
    /// Its keys.
    pub unsealer: &'a mut Unsealer,
    /// Its policies.
    pub circuits: &'a mut Circuits,
    /// The banks' keys.
    pub topology: &'a Topology,
    /// Its seed tables.
    pub tables: &'a SeedTables,
}

/// One member's state of one lease. Its methods accept repeated calls, in any order.
pub struct LeaseEvaluation {
    member: u8,
    lease: Arc<BatchLease>,
    lease_digest: Digest,
    /// For each of the lease's inputs.
    inputs: Vec<Input>,
    /// The well-formed rows, by index.
    rows: BTreeMap<usize, Row>,
    blocks: Option<BlockRange>,
    admitted_rows: RowSet,
}

impl LeaseEvaluation {
    /// Starts the evaluation of `lease` at `worker`.
    pub fn new(worker: WorkerId, lease: Arc<BatchLease>) -> Self {
        let lease_digest = lease.compute_digest();
        let is_supported =
            lease.header.group == worker.group && u16::try_from(lease.inputs.len()).is_ok();
        let row_blocks = lease.list_row_blocks().filter(|_| is_supported);
        Self {
            member: worker.member,
            inputs: Input::build_all(&lease_digest, lease.inputs.len()),
            rows: (row_blocks.into_iter().flatten())
                .filter_map(|(index, blocks)| Some((index, Row::new(&lease, index, blocks)?)))
                .collect(),
            lease,
            lease_digest,
            blocks: None,
            admitted_rows: RowSet::default(),
        }
    }

    /// Returns the lease.
    pub fn get_lease(&self) -> &Arc<BatchLease> {
        &self.lease
    }

    /// Unseals each input that this member has not read and `get_input` returns. It retries earlier errors.
    pub fn read_inputs<'a>(
        &mut self,
        context: MemberContext,
        mut get_input: impl FnMut(&InputReference) -> Option<&'a HashedInput>,
    ) {
        let MemberContext {
            unsealer,
            circuits,
            topology,
            tables,
        } = context;
        let lease = &*self.lease;
        // Most banks are asked for the same rows.
        let mut bindings = BTreeMap::new();
        for (reference, input) in lease.inputs.iter().zip(&mut self.inputs) {
            let &InputReference {
                agent,
                kind,
                sealed_rows,
                digest,
                ..
            } = reference;
            if matches!(input.shares, Some(Ok(_))) {
                continue;
            }
            let Some(bytes) = get_input(reference).filter(|bytes| bytes.get_digest() == digest)
            else {
                continue;
            };
            let binding = bindings.entry((kind, sealed_rows)).or_insert_with(|| {
                Binding::for_batch(
                    &lease.header.select_rows(sealed_rows).compute_digest(),
                    kind,
                )
            });
            let (row_count, invalid) = (sealed_rows.len(), UnsealError::Invalid(agent.bank));
            let view = InputView::parse(
                bytes,
                Shape { kind, row_count },
                binding,
                self.member.into(),
            );
            input.shares = Some(view.ok_or(invalid).and_then(|view| {
                let request = view.build_seed_request(agent.bank);
                let seeds =
                    unsealer.read_seeds(topology, tables, lease.admission_revision, request)?;
                view.read_shares(&seeds).ok_or(invalid)
            }));
        }
        for row in self.rows.values_mut() {
            row.collect_shares(lease, &self.inputs, |header| {
                circuits.get_circuit(header).cloned()
            });
        }
    }

    /// Iterates over the inputs that `rows` use, and that [`Self::read_inputs`] has not been given.
    pub fn list_missing_inputs(&self, rows: RowSet) -> impl Iterator<Item = &InputReference> {
        (self.lease.inputs.iter().zip(&self.inputs))
            .filter(|(_, input)| input.shares.is_none())
            .map(|(reference, _)| reference)
            .filter(move |reference| !(reference.used_rows & rows).is_empty())
    }

    /// Sets this member's shares of all of the lease's blocks, which must serve no other evaluation. Only
    /// the first call counts.
    pub fn set_blocks(&mut self, blocks: BlockRange) {
        self.blocks.get_or_insert(blocks);
    }

    /// Returns whether [`Self::set_blocks`] has been called.
    pub fn has_blocks(&self) -> bool {
        self.blocks.is_some()
    }

    /// Evaluates `rows` with the members of `member_mask`, besides any earlier plan, and sends them again all
    /// that they need. A mask that is not this member and two others is ignored.
    pub fn start_plan(&mut self, member_mask: u8, rows: RowSet) {
        let members = Vec::from_iter(message::list_members(member_mask));
        if members.len() != GROUP_QUORUM || !members.contains(&self.member) {
            return;
        }
        let peer_mask = members.iter().map(|member| 1 << member).sum::<u8>() ^ 1 << self.member;
        for (_, row) in (self.rows.iter_mut()).filter(|(index, _)| rows.contains(**index)) {
            row.rounds.add_peers(peer_mask);
        }
        let inputs = self.lease.inputs.iter().zip(&mut self.inputs);
        for ((reference, input), checker) in inputs.zip(members.iter().cycle()) {
            if !(reference.used_rows & rows).is_empty() {
                input.add_peers(peer_mask, *checker);
            }
        }
    }

    /// Permits the opening of the validity and the verdict of `rows`, which a committed lease must have admitted.
    pub fn admit_rows(&mut self, rows: RowSet) {
        self.admitted_rows = self.admitted_rows | rows;
    }

    /// Irrevocably stops `rows`, for all plans. Returns those for which this member has produced no share
    /// of the validity. If three members return a row, no share of its verdict is ever produced.
    pub fn abandon_rows(&mut self, rows: RowSet) -> RowSet {
        let abandon_row = |index: &usize| self.rows.get_mut(index).is_none_or(Row::abandon);
        rows.iter().filter(abandon_row).collect()
    }

    /// Stores a message that the transport has authenticated as that of member `peer`.
    pub fn handle_message(&mut self, peer: u8, message: RoundMessage) {
        if peer == self.member || usize::from(peer) >= GROUP_SIZE {
            return;
        }
        for RoundShares {
            row_index,
            round,
            shares,
        } in message.rounds
        {
            if let Some(row) = self.rows.get_mut(&row_index.into()) {
                row.rounds.insert_shares(peer, round.into(), shares);
            }
        }
        for (index, shares) in message.masked_digits {
            if let Some(input) = self.inputs.get_mut(usize::from(index)) {
                input.insert_masked_digits(peer, shares);
            }
        }
        for (index, value) in message.proof_values {
            if let Some(input) = self.inputs.get_mut(usize::from(index)) {
                input.set_value(value);
            }
        }
    }

    /// Opens all that it can, and returns at most one message for each peer.
    pub fn poll_messages(&mut self) -> Vec<(u8, RoundMessage)> {
        let mut outbox = Outbox::default();
        for (index, input) in (0..u16::MAX).zip(&mut self.inputs) {
            input.check_proof(self.member, index, &mut outbox);
        }
        if let Some(blocks) = &self.blocks {
            for (&index, row) in &mut self.rows {
                let is_admitted = self.admitted_rows.contains(index);
                row.start_evaluator(blocks, &self.lease.challenge, &self.lease_digest);
                row.take_steps(self.member, &self.inputs, is_admitted, &mut outbox);
            }
        }
        outbox.into_messages()
    }

    /// Returns how far this member is with a row.
    pub fn get_row_state(&self, row_index: usize) -> RowState {
        (self.rows.get(&row_index)).map_or(RowState::Blocked(RowError::Malformed), Row::get_state)
    }

    /// Returns the rows that have an outcome.
    pub fn get_finished_rows(&self) -> RowSet {
        let is_finished = |row: &Row| matches!(row.get_state(), RowState::Finished(_));
        (self.rows.iter())
            .filter_map(|(&index, row)| is_finished(row).then_some(index))
            .collect()
    }

    /// Returns the header that the receipt of a row signs, unless the row is [`RowError::Malformed`].
    pub fn get_job_header(&self, row_index: usize) -> Option<&JobHeader> {
        self.rows.get(&row_index).map(|row| &row.header)
    }
}
