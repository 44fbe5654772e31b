//! A member's state of one lease: it exchanges shares with the members of its plans, and signs for each plan.
//!
//! Rows are independent, so one that lacks an input or has a wrong one delays no other.

use std::{collections::BTreeMap, mem, sync::Arc};

use bulwark_messages::{batch_api::LeaseShares, ledger_api::GroupRequest};
use bulwark_sealing::{
    LeaseEvaluation, MemberContext, RoundMessage, RowError, RowState, UnsealError,
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    batch::{BatchLease, HashedInput, RowSet},
    job::{FailureReason, Outcome},
    receipt::build_signing_input,
};

use super::{
    Environment, InputReader, input_store::InputStore, lease_inputs::LeaseInputs, signers::Signers,
    split_by_size,
};
use crate::{
    MemberSet,
    block_store::BlockStore,
    context::Context,
    message::{Abstention, BatchMessage, BatchPlan, LeaseId, PeerRounds, PlanId, RowAnswer},
};

pub(super) struct Session {
    id: LeaseId,
    evaluation: LeaseEvaluation,
    pub(super) inputs: LeaseInputs,
    has_unread_inputs: bool,
    signers: Signers,
    /// The issuer of the newest plan, unless that is the leader's.
    coordinator: Option<u8>,
    /// The rows of all plans, less those that the commit has refused.
    planned_rows: RowSet,
    /// The rows whose newest plan is a rejection.
    rejected_rows: RowSet,
    /// Those of them whose previous plan was a rejection too.
    twice_rejected_rows: RowSet,
    /// The rows from which this member has abstained since their newest plan.
    abstained_rows: RowSet,
    /// By member, the rows against whose inputs it has announced a finding.
    findings: [RowSet; GROUP_SIZE],
}

fn convert_error(error: RowError) -> Abstention {
    match error {
        RowError::Malformed | RowError::UnsupportedPolicy => Abstention::Unsupported,
        RowError::Input(error) => error.into(),
    }
}

impl Session {
    pub(super) fn new(
        context: &Context,
        id: LeaseId,
        lease: Arc<BatchLease>,
        store: &mut InputStore,
    ) -> Self {
        Self {
            id,
            inputs: LeaseInputs::new(&lease, store),
            has_unread_inputs: false,
            evaluation: LeaseEvaluation::new(context.id, lease),
            signers: Signers::default(),
            coordinator: None,
            planned_rows: RowSet::default(),
            rejected_rows: RowSet::default(),
            twice_rejected_rows: RowSet::default(),
            abstained_rows: RowSet::default(),
            findings: Default::default(),
        }
    }

    pub(super) fn count_planned_rows(&self) -> usize {
        self.planned_rows.len()
    }

    /// Takes part in the leader's plan, if that names this member.
    pub(super) fn start_first_plan(&mut self, environment: &mut Environment) {
        let lease = self.evaluation.get_lease();
        let plan = BatchPlan {
            id: PlanId::FIRST,
            members: MemberSet::from_mask(lease.member_mask),
            is_rejection: false,
        };
        self.start_plan(environment, None, plan, lease.rows);
    }

    /// Takes part in `plan` for `rows`. Its `coordinator` is `None` for the leader.
    pub(super) fn start_plan(
        &mut self,
        environment: &mut Environment,
        coordinator: Option<u8>,
        plan: BatchPlan,
        rows: RowSet,
    ) {
        let own_member = environment.context.id.member;
        if plan.members.len() != GROUP_QUORUM
            || !plan.members.contains(own_member)
            || !self.signers.start_plan(own_member, plan, rows)
        {
            return;
        }
        self.planned_rows = self.planned_rows | rows;
        self.abstained_rows = self.abstained_rows - rows;
        self.has_unread_inputs = true;
        self.inputs.record_plan(plan.members);
        if plan.is_rejection {
            self.twice_rejected_rows = self.twice_rejected_rows | (self.rejected_rows & rows);
            self.rejected_rows = self.rejected_rows | rows;
        } else {
            self.twice_rejected_rows = self.twice_rejected_rows - rows;
            self.rejected_rows = self.rejected_rows - rows;
        }
        self.repeat_messages(environment, coordinator, rows);
    }

    /// Sends all that any plan of `rows` needs of this member, since any earlier message may have been lost.
    pub(super) fn repeat_messages(
        &mut self,
        environment: &mut Environment,
        coordinator: Option<u8>,
        rows: RowSet,
    ) {
        self.coordinator = coordinator.or(self.coordinator);
        let own_member = MemberSet::from_member(environment.context.id.member);
        for (peers, rows) in self.signers.repeat_plans(rows) {
            self.evaluation
                .start_plan((peers | own_member).to_mask(), rows);
        }
        for shares in self.signers.list_shares(rows) {
            self.send_answer(environment, RowAnswer::Signed(shares));
        }
    }

    /// Permits the opening of the validity and the verdict of `rows`.
    pub(super) fn admit_rows(&mut self, rows: RowSet) {
        self.evaluation.admit_rows(rows);
    }

    /// Takes all rows that the commit has admitted, and stops the others.
    pub(super) fn record_commit(&mut self, admitted_rows: RowSet) {
        self.admit_rows(admitted_rows);
        (self.evaluation).abandon_rows(self.evaluation.get_lease().rows - admitted_rows);
        self.planned_rows = self.planned_rows & admitted_rows;
    }

    /// Stops `rows` for all plans.
    ///
    /// Only a session that has bound the blocks can say what this member has opened: an earlier boot or
    /// session may have used them, and no later one can.
    pub(super) fn abandon_rows(&mut self, store: &mut BlockStore, rows: RowSet) -> RowAnswer {
        self.bind_blocks(store);
        let unopened_rows = self.evaluation.abandon_rows(rows);
        self.abstained_rows = self.abstained_rows | rows;
        RowAnswer::Abandoned {
            rows,
            unopened_rows: match self.evaluation.has_blocks() {
                true => unopened_rows,
                false => RowSet::default(),
            },
        }
    }

    /// Returns whether `input` was missing.
    pub(super) fn insert_input(&mut self, input: &HashedInput) -> bool {
        let was_missing = self.inputs.insert_input(input);
        self.has_unread_inputs |= was_missing;
        was_missing
    }

    pub(super) fn record_rounds(&mut self, peer: u8, message: PeerRounds) {
        for (plan, commitment) in message.commitments {
            self.signers.record_commitment(peer, plan, commitment);
        }
        self.evaluation.handle_message(peer, message.rounds);
    }

    pub(super) fn record_finding(&mut self, member: u8, rows: RowSet) {
        let findings = &mut self.findings[usize::from(member)];
        *findings = *findings | rows;
    }

    pub(super) fn has_blocks(&self) -> bool {
        self.evaluation.has_blocks()
    }

    fn bind_blocks(&mut self, store: &mut BlockStore) {
        let lease = self.evaluation.get_lease();
        if !self.evaluation.has_blocks()
            && let Some(blocks) = store.bind_range(lease.blocks, lease.header.id.recovery_id)
        {
            self.evaluation.set_blocks(blocks);
        }
    }

    /// Opens what it can, or else does the other work. Returns whether another step must follow.
    ///
    /// Peers wait for a round's shares, so those leave first, and nonces are drawn while they travel.
    pub(super) fn take_step(
        &mut self,
        environment: &mut Environment,
        reader: &mut InputReader,
    ) -> bool {
        let Some(key) = environment.key else {
            self.abstain(environment, self.planned_rows, Abstention::NoBlocks);
            self.fetch_inputs(environment, RowSet::default());
            return false;
        };
        self.bind_blocks(environment.store);
        if mem::take(&mut self.has_unread_inputs) {
            let context = MemberContext {
                unsealer: &mut reader.unsealer,
                circuits: &mut reader.circuits,
                topology: &environment.context.topology,
                tables: environment.tables,
            };
            (self.evaluation)
                .read_inputs(context, |reference| self.inputs.get_input(reference.digest));
        }
        let messages = self.evaluation.poll_messages();
        if !messages.is_empty() {
            for (peer, message) in messages {
                self.send_rounds(environment.context, peer, message);
            }
            return true;
        }
        let failed_rows = self.signers.prepare_plans(environment.context, key);
        self.abstain(environment, failed_rows, Abstention::CannotSign);
        // The first plan's commitments can wait for its next round.
        if self.coordinator.is_some() || !self.evaluation.get_finished_rows().is_empty() {
            self.send_commitments(environment.context);
        }
        self.sign_rows(environment);
        self.check_rows(environment);
        false
    }

    fn send_rounds(&mut self, context: &mut Context, peer: u8, mut message: RoundMessage) {
        let rounds = mem::take(&mut message.rounds);
        for rounds in split_by_size(rounds, |round| round.shares.len()) {
            let message = PeerRounds {
                blocks: self.evaluation.get_lease().blocks,
                commitments: self.signers.take_commitments(peer),
                rounds: RoundMessage {
                    rounds,
                    ..mem::take(&mut message)
                },
            };
            context.send_about_lease(peer, self.id, BatchMessage::Rounds(message));
        }
    }

    fn send_commitments(&mut self, context: &mut Context) {
        for peer in MemberSet::ALL.iter() {
            let message = PeerRounds {
                blocks: self.evaluation.get_lease().blocks,
                commitments: self.signers.take_commitments(peer),
                rounds: RoundMessage::default(),
            };
            if !message.commitments.is_empty() {
                context.send_about_lease(peer, self.id, BatchMessage::Rounds(message));
            }
        }
    }

    /// Sends new shares to the leader, and to the coordinator in case the leader does not get all three.
    fn sign_rows(&mut self, environment: &mut Environment) {
        let mut signers = mem::take(&mut self.signers);
        let new_shares = signers.sign_rows(|row_index, is_rejection| {
            let outcome = match self.evaluation.get_row_state(row_index) {
                _ if is_rejection => (self.can_reject(environment, row_index))
                    .then_some(Outcome::Failed(FailureReason::InputInvalid))?,
                RowState::Finished(outcome) if !self.is_late(environment, row_index) => outcome,
                _ => return None,
            };
            let header = self.evaluation.get_job_header(row_index)?;
            let batch = &self.evaluation.get_lease().header;
            let attempt = batch.rows[row_index].attempt;
            Some((
                outcome,
                build_signing_input(header, batch.group, attempt, &outcome),
            ))
        });
        self.signers = signers;
        for rows in new_shares {
            let shares = LeaseShares {
                token: self.id.token,
                rows: rows.clone(),
            };
            (environment.context).call_ledger(GroupRequest::SubmitShares(shares));
            self.send_answer(environment, RowAnswer::Signed(rows));
        }
    }

    /// Returns whether the row is a success whose deadline has passed by this member's clock.
    fn is_late(&self, environment: &Environment, row_index: usize) -> bool {
        let state = self.evaluation.get_row_state(row_index);
        matches!(state, RowState::Finished(Outcome::Succeeded { .. }))
            && environment.context.wall_time
                > self.evaluation.get_lease().header.rows[row_index].deadline
    }

    /// Returns whether this member has a finding against the row's inputs, or its peers' findings leave too few members.
    fn can_reject(&self, environment: &Environment, row_index: usize) -> bool {
        let finders =
            MemberSet::ALL.filter(|member| self.findings[usize::from(member)].contains(row_index));
        let blocks = self.evaluation.get_lease().blocks;
        match self.evaluation.get_row_state(row_index) {
            RowState::Ready
            | RowState::Finished(_)
            | RowState::Blocked(RowError::Input(UnsealError::MissingTable(_))) => {
                environment.liveness.is_rejection_due(finders, blocks)
            }
            // A peer that does not know a retired key takes its MACs for wrong ones.
            RowState::Blocked(error) => convert_error(error).is_finding(),
            RowState::MissingInput | RowState::Abandoned => false,
        }
    }

    /// Fetches what `rows` lack, and returns those of them that use a lost input.
    fn fetch_inputs(&mut self, environment: &mut Environment, rows: RowSet) -> RowSet {
        let references = Vec::from_iter(self.evaluation.list_missing_inputs(rows).copied());
        let (context, liveness) = (&mut *environment.context, environment.liveness);
        rows & (self.inputs).fetch_inputs(context, liveness, self.id, references)
    }

    /// Fetches the missing inputs, and abstains from the rows that this member cannot finish.
    fn check_rows(&mut self, environment: &mut Environment) {
        // The leader leases blocks that three members have, so the others may still be finishing them.
        let lacks_blocks = !self.evaluation.has_blocks()
            && (self.coordinator.is_some()
                || !(environment.store).is_unfinished(self.evaluation.get_lease().blocks));
        let rows = self.planned_rows - self.abstained_rows;
        let waiting_rows = RowSet::from_iter(rows.iter().filter(|&row_index| {
            matches!(
                self.evaluation.get_row_state(row_index),
                RowState::MissingInput
            ) && (!lacks_blocks || self.rejected_rows.contains(row_index))
        }));
        let lost_rows = self.fetch_inputs(environment, waiting_rows);
        // The coordinator suspects a dead member sooner than this one, which hears it less often.
        let (liveness, context) = (environment.liveness, &*environment.context);
        let has_overdue_member = (liveness.get_live_members().iter())
            .any(|member| !liveness.get_overdue_time(context, member).is_zero());
        let mut abstentions = BTreeMap::<Abstention, RowSet>::new();
        for row_index in (rows - (waiting_rows - lost_rows)).iter() {
            let reason = match self.evaluation.get_row_state(row_index) {
                // An abstention is final, and the first rejection can overtake a finding or a suspicion.
                _ if self.twice_rejected_rows.contains(row_index)
                    && !has_overdue_member
                    && !self.can_reject(environment, row_index) =>
                {
                    Abstention::CannotSign
                }
                _ if self.rejected_rows.contains(row_index) => continue,
                RowState::Blocked(error) => {
                    tracing::info!(token = %self.id.token, row_index, ?error, "abstaining");
                    convert_error(error)
                }
                RowState::Abandoned => Abstention::NoBlocks,
                _ if lacks_blocks => Abstention::NoBlocks,
                RowState::MissingInput => Abstention::MissingInput,
                _ if self.is_late(environment, row_index) => Abstention::CannotSign,
                _ => continue,
            };
            abstentions.entry(reason).or_default().insert(row_index);
        }
        for (reason, rows) in abstentions {
            self.abstain(environment, rows, reason);
        }
    }

    fn abstain(&mut self, environment: &mut Environment, rows: RowSet, reason: Abstention) {
        let rows = rows - self.abstained_rows;
        if !rows.is_empty() {
            self.abstained_rows = self.abstained_rows | rows;
            self.send_answer(environment, RowAnswer::Abstained(rows, reason));
        }
    }

    /// Sends `answer` to the coordinator, and a finding against the inputs to all members.
    fn send_answer(&self, environment: &mut Environment, answer: RowAnswer) {
        let recipients = match answer {
            RowAnswer::Abstained(_, reason) if reason.is_finding() => MemberSet::ALL,
            _ => MemberSet::from_member(self.coordinator.unwrap_or(environment.coordinator)),
        };
        for member in recipients.iter() {
            let message = BatchMessage::Answer(answer.clone());
            (environment.context).send_about_lease(member, self.id, message);
        }
    }
}
