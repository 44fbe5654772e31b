//! A member's side of a lease. It follows the plans of any coordinator, and keeps no timer.
//!
//! The guards against using a triple or a nonce for two values are all in this module and in the block store:
//! blocks are bound once, one polynomial is accepted, each round is opened once, and nonces sign once.

mod evaluation;
mod session;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_mpc::{Evaluator, circuit::Circuit};
use bulwark_programs::loan;
use bulwark_sealing::{InputShares, SeedTables, Unsealer};
use bulwark_signing::KeyShare;
use bulwark_types::{
    MAX_CONTRIBUTOR_COUNT,
    ids::{Digest, FencingToken},
    job::Lease,
    policy::PolicySet,
    record::ClusterRecord,
};

pub(crate) use self::session::send_answer;
use self::{evaluation::Evaluation, session::Session};
use crate::{
    block_store::BlockStore,
    context::Context,
    member_set::MemberSet,
    message::{Abstention, LiveTokens, PeerShares, Plan},
};

/// The session with the lowest token is dropped beyond this count.
const MAX_SESSION_COUNT: usize = 1024;
/// Longer than the longest job timeout.
const SESSION_LIFETIME: Duration = Duration::from_secs(65);

pub(crate) struct Participant {
    unsealer: Unsealer,
    policies: Arc<PolicySet>,
    /// By policy digest and contributor count.
    circuits: BTreeMap<(Digest, usize), Arc<Circuit>>,
    /// Each with the time at which it is dropped, even if no coordinator says so.
    sessions: BTreeMap<FencingToken, (Session, Duration)>,
}

impl Participant {
    pub(crate) fn new(unsealer: Unsealer, policies: Arc<PolicySet>) -> Self {
        Self {
            unsealer,
            policies,
            circuits: BTreeMap::new(),
            sessions: BTreeMap::new(),
        }
    }

    pub(crate) fn set_record(&mut self, record: &ClusterRecord) {
        self.unsealer.set_record(record);
    }

    pub(crate) fn set_policies(&mut self, policies: Arc<PolicySet>) {
        self.policies = policies;
        self.circuits.clear();
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.sessions.len()
    }

    /// Drops the inputs and blocks of the leases that have ended.
    pub(crate) fn drop_sessions(&mut self, context: &Context, tokens: &LiveTokens) {
        (self.sessions)
            .retain(|token, entry| tokens.is_live(*token) && entry.1 > context.get_now());
    }

    fn get_session(&mut self, context: &Context, token: FencingToken) -> &mut Session {
        if self.sessions.len() > MAX_SESSION_COUNT {
            self.sessions.pop_first();
        }
        let create_entry = || (Session::default(), context.get_now() + SESSION_LIFETIME);
        &mut self.sessions.entry(token).or_insert_with(create_entry).0
    }

    /// Takes part in `plan`, or returns why this member cannot.
    #[expect(clippy::too_many_arguments)]
    pub(crate) fn start_plan(
        &mut self,
        context: &mut Context,
        store: &mut BlockStore,
        tables: &SeedTables,
        key: Option<&KeyShare>,
        live_members: MemberSet,
        coordinator: u8,
        lease: Arc<Lease>,
        plan: Plan,
    ) -> Result<(), Abstention> {
        let (token, key) = (lease.token, key.ok_or(Abstention::NoBlocks)?);
        let session = self.get_session(context, token);
        if session.has_started_plan(plan.id, context.id.member) {
            return Ok(());
        }
        let lease = session.lease.get_or_insert(lease).clone();
        if plan.is_rejection {
            let rejecting_members = session.rejecting_members;
            let has_too_few_readers =
                !rejecting_members.is_empty() && !(live_members - rejecting_members).is_quorum();
            let own_reason = match session.is_contradicted() {
                true => Some(Abstention::InvalidInput),
                false => self.unseal_inputs(context, tables, &lease).err(),
            };
            // A peer that does not know a retired key takes its MACs for wrong ones.
            let has_cause = own_reason.is_some_and(Abstention::is_finding)
                || (has_too_few_readers && own_reason != Some(Abstention::Unsupported));
            if !has_cause {
                // An abstention is final, and the first plan can overtake a finding or a suspicion.
                let session = self.get_session(context, token);
                return match std::mem::replace(&mut session.has_skipped_rejection, true) {
                    true => Err(Abstention::CannotSign),
                    false => Ok(()),
                };
            }
        } else if session.evaluation.is_none() {
            let evaluation =
                self.start_evaluation(context, store, tables, &lease, plan.recovery_id)?;
            self.get_session(context, token).evaluation = Some(evaluation);
        }
        let session = self.get_session(context, token);
        session.start_plan(context, key, coordinator, token, plan);
        session.take_steps(context, key);
        Ok(())
    }

    pub(crate) fn record_finding(&mut self, context: &Context, member: u8, token: FencingToken) {
        (self.get_session(context, token).rejecting_members).insert(member);
    }

    pub(crate) fn handle_shares(
        &mut self,
        context: &mut Context,
        key: &KeyShare,
        member: u8,
        token: FencingToken,
        message: PeerShares,
    ) {
        let session = self.get_session(context, token);
        session.record_shares(member, message);
        session.take_steps(context, key);
    }

    fn start_evaluation(
        &mut self,
        context: &Context,
        store: &mut BlockStore,
        tables: &SeedTables,
        lease: &Lease,
        recovery_id: u64,
    ) -> Result<Evaluation, Abstention> {
        let circuit = self.get_circuit(lease).ok_or(Abstention::Unsupported)?;
        let mut inputs = self.unseal_inputs(context, tables, lease)?;
        let blocks = store
            .bind_range(lease.blocks, recovery_id)
            .ok_or(Abstention::NoBlocks)?;
        let shares = std::mem::take(&mut *inputs.shares);
        let (challenge, input_digest) = (lease.challenge.0, inputs.input_digest.0);
        let evaluator = Evaluator::new(circuit, shares, blocks, challenge, input_digest)
            .map_err(|_| Abstention::Unsupported)?;
        Ok(Evaluation::new(
            evaluator,
            inputs.mask_commitment,
            inputs.is_consistent,
        ))
    }

    fn unseal_inputs(
        &mut self,
        context: &Context,
        tables: &SeedTables,
        lease: &Lease,
    ) -> Result<InputShares, Abstention> {
        self.unsealer
            .unseal_leased_job(
                &context.topology,
                tables,
                &lease.job,
                lease.attempt,
                lease.admission_revision,
            )
            .map_err(|error| {
                tracing::info!(job = %lease.job.header.job_id, %error, "abstaining");
                error.into()
            })
    }

    fn get_circuit(&mut self, lease: &Lease) -> Option<Arc<Circuit>> {
        let header = &lease.job.header;
        let policy = self.policies.get_for_job(header)?;
        let contributor_count = Some(header.contributors.len())
            .filter(|count| (1..=MAX_CONTRIBUTOR_COUNT).contains(count))?;
        let circuit = self
            .circuits
            .entry((policy.digest, contributor_count))
            .or_insert_with(|| Arc::new(loan::build_circuit(&policy.rules, contributor_count)));
        (lease.blocks.end.checked_sub(lease.blocks.start) == Some(circuit.get_block_count()))
            .then(|| circuit.clone())
    }
}
