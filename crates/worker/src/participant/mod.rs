//! A member's side of a lease. It answers any king, and keeps no timer.
//!
//! The guards against using a triple or a nonce for two values are all in this module and in the block store:
//! blocks are bound once, one polynomial and one transcript are accepted, and nonces sign once.

mod evaluation;
mod exchange;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_mpc::{Evaluator, circuit::Circuit, field, loan};
use bulwark_protocol::{
    MAX_CONTRIBUTOR_COUNT,
    ids::{Digest, FencingToken},
    job::{FailureReason, Lease, Outcome},
    policy::PolicySet,
    receipt::build_signing_input,
    sealing::{UnsealError, Unsealer},
};
use bulwark_signing::{Commitment, KeyShare, Nonces, SigningSession};

use self::{
    evaluation::Evaluation,
    exchange::{Exchange, OpenRound},
};
use crate::{
    MemberSet, Message,
    block_store::BlockStore,
    context::Context,
    message::{Abstention, Answer, FirstShares, Retention, RoundShares, Signers, Step},
};

/// The session with the lowest token is dropped beyond this count.
pub(crate) const MAX_SESSION_COUNT: usize = 1024;
/// Longer than the longest job timeout.
const SESSION_LIFETIME: Duration = Duration::from_secs(65);

struct Session {
    lease: Arc<Lease>,
    end_time: Duration,
    evaluation: Result<Evaluation, Abstention>,
    exchange: Exchange,
    nonces: Option<Nonces>,
    /// What this member signed last, with the decoded commitments.
    signed: Option<(Outcome, Signers, SigningSession)>,
}

pub(crate) struct Participant {
    unsealer: Unsealer,
    policies: Arc<PolicySet>,
    /// By policy digest and contributor count.
    circuits: BTreeMap<(Digest, usize), Arc<Circuit>>,
    sessions: BTreeMap<FencingToken, Session>,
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

    pub(crate) fn set_policies(&mut self, policies: Arc<PolicySet>) {
        self.policies = policies;
        self.circuits.clear();
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.sessions.len()
    }

    /// Drops the inputs and blocks of the leases that have ended.
    pub(crate) fn drop_sessions(&mut self, context: &Context, retention: &Retention) {
        self.sessions.retain(|token, session| {
            retention.is_live(*token) && session.end_time > context.get_now()
        });
    }

    pub(crate) fn handle_start(
        &mut self,
        context: &Context,
        store: &mut BlockStore,
        lease: Arc<Lease>,
    ) -> Answer {
        let token = lease.token;
        if !self.sessions.contains_key(&token) {
            if self.sessions.len() >= MAX_SESSION_COUNT {
                self.sessions.pop_first();
            }
            let evaluation = self.start_evaluation(context, store, &lease);
            self.sessions.insert(
                token,
                Session {
                    lease,
                    end_time: context.get_now() + SESSION_LIFETIME,
                    evaluation,
                    exchange: Exchange::default(),
                    nonces: None,
                    signed: None,
                },
            );
        }
        match &self.sessions[&token].evaluation {
            Ok(evaluation) => Answer::Consistency(evaluation.first_shares.clone()),
            Err(reason) => Answer::Abstention(*reason),
        }
    }

    pub(crate) fn handle_step(
        &mut self,
        context: &mut Context,
        key: Option<&KeyShare>,
        king: u8,
        token: FencingToken,
        step: Step,
    ) {
        let Some(session) = self.sessions.get_mut(&token) else {
            let answer = Answer::Abstention(Abstention::UnknownLease);
            return context.send_to_member(king, Message::Answer(token, answer));
        };
        session.answer_step(context, key, king, step);
        session.open_rounds(context, key);
    }

    pub(crate) fn handle_peer_shares(
        &mut self,
        context: &mut Context,
        key: Option<&KeyShare>,
        member: u8,
        token: FencingToken,
        shares: RoundShares,
    ) {
        if let Some(session) = self.sessions.get_mut(&token) {
            session.exchange.insert_shares(member, shares);
            session.open_rounds(context, key);
        }
    }

    /// Returns the session in which this member signed `outcome` with `signers`, which saves a king
    /// that is a signer from decoding the commitments again.
    pub(crate) fn take_signing_session(
        &mut self,
        token: FencingToken,
        outcome: Outcome,
        signers: &Signers,
    ) -> Option<SigningSession> {
        let signed = self.sessions.get_mut(&token)?.signed.take()?;
        ((signed.0, signed.1.commitments) == (outcome, signers.commitments)).then_some(signed.2)
    }

    fn start_evaluation(
        &mut self,
        context: &Context,
        store: &mut BlockStore,
        lease: &Lease,
    ) -> Result<Evaluation, Abstention> {
        let circuit = self.get_circuit(lease).ok_or(Abstention::Unsupported)?;
        let mut inputs = self
            .unsealer
            .unseal_job(&context.topology, &lease.job, lease.attempt)
            .map_err(|error| {
                tracing::info!(job = %lease.job.header.job_id, %error, "abstaining");
                match error {
                    UnsealError::Invalid(_) => Abstention::InvalidInput,
                    UnsealError::Unreadable(_) => Abstention::Unreadable,
                }
            })?;
        let blocks = store.bind_range(lease.blocks).ok_or(Abstention::NoBlocks)?;
        let round_count = circuit.get_round_count();
        let evaluator = Evaluator::new(circuit, std::mem::take(&mut *inputs.shares), blocks)
            .map_err(|_| Abstention::Unsupported)?;
        Ok(Evaluation {
            first_shares: FirstShares {
                consistency_share: evaluator.get_consistency_share(&lease.challenge.0),
                shares: field::encode_elements(
                    &evaluator
                        .get_shares(0)
                        .map_err(|_| Abstention::Unsupported)?,
                ),
            },
            evaluator,
            round_count,
            mask_commitment: inputs.mask_commitment,
            polynomial: None,
        })
    }

    fn get_circuit(&mut self, lease: &Lease) -> Option<Arc<Circuit>> {
        let header = &lease.job.header;
        let policy = self.policies.get_by_digest(&header.policy_digest)?;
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

impl Session {
    /// Takes `step`, and sends the answer to the king or the shares to the peers.
    fn answer_step(&mut self, context: &mut Context, key: Option<&KeyShare>, king: u8, step: Step) {
        let (token, peers) = (self.lease.token, step.peers);
        self.exchange.round = None;
        let answer = self
            .take_step(context, key, step)
            .unwrap_or_else(|reason| Some(Answer::Abstention(reason)));
        match (answer, peers) {
            (Some(Answer::Shares(own_shares)), Some(peers))
                if !self
                    .evaluation
                    .as_ref()
                    .is_ok_and(|evaluation| evaluation.is_last_round(own_shares.round.into())) =>
            {
                for member in (peers - MemberSet::from_member(context.id.member)).iter() {
                    context.send_to_member(member, Message::PeerShares(token, own_shares.clone()));
                }
                self.exchange.round = Some(OpenRound {
                    king,
                    peers,
                    own_shares,
                });
            }
            (Some(answer), _) => context.send_to_member(king, Message::Answer(token, answer)),
            (None, _) => {}
        }
    }

    /// Continues for as long as the peers' shares are there.
    fn open_rounds(&mut self, context: &mut Context, key: Option<&KeyShare>) {
        while let Some((king, step)) = self.exchange.open_round(context.id.member) {
            if let Some(transcript) = step
                .transcript
                .as_ref()
                .filter(|_| king == context.id.member)
            {
                context.send(
                    context.id,
                    Message::Answer(self.lease.token, Answer::Opened(transcript.clone())),
                );
            }
            self.answer_step(context, key, king, step);
        }
    }

    fn take_step(
        &mut self,
        context: &mut Context,
        key: Option<&KeyShare>,
        step: Step,
    ) -> Result<Option<Answer>, Abstention> {
        let Some(transcript) = step.transcript else {
            return self.sign_outcome(
                context,
                key,
                Outcome::Failed(FailureReason::InputInvalid),
                None,
                step.signers,
            );
        };
        let evaluation = self.evaluation.as_mut().map_err(|reason| *reason)?;
        let polynomial = transcript.polynomial;
        let round = evaluation.apply_transcript(context.id.member, transcript)?;
        if let Some(outcome) = evaluation
            .get_outcome()
            .filter(|_| round == evaluation.evaluator.get_round())
        {
            return self.sign_outcome(context, key, outcome, Some(round as u8), step.signers);
        }
        let shares = evaluation
            .evaluator
            .get_shares(round)
            .map_err(|_| Abstention::NoBlocks)?;
        let is_output = evaluation.evaluator.is_output_round(round);
        let is_last = evaluation.is_last_round(round);
        let commitment = key
            .filter(|_| is_last)
            .map(|key| self.get_commitment(context, key));
        Ok(Some(Answer::Shares(RoundShares {
            polynomial,
            round: round as u8,
            is_output,
            shares: field::encode_elements(&shares),
            commitment,
        })))
    }

    /// Returns the commitment of the unused nonces, which it draws if there are none.
    fn get_commitment(&mut self, context: &mut Context, key: &KeyShare) -> Commitment {
        self.nonces
            .get_or_insert_with(|| key.generate_nonces(&mut context.rng))
            .get_commitment()
    }

    /// Answers with a commitment, or with a signature share if there are `signers`.
    fn sign_outcome(
        &mut self,
        context: &mut Context,
        key: Option<&KeyShare>,
        outcome: Outcome,
        round_count: Option<u8>,
        signers: Option<Signers>,
    ) -> Result<Option<Answer>, Abstention> {
        let header = &self.lease.job.header;
        let is_late =
            matches!(outcome, Outcome::Succeeded { .. }) && context.wall_time > header.deadline;
        let key = key.filter(|_| !is_late).ok_or(Abstention::CannotSign)?;
        let Some(
            signers @ Signers {
                attempt,
                commitments,
            },
        ) = signers
        else {
            return Ok(Some(Answer::Commitment {
                round_count,
                commitment: self.get_commitment(context, key),
            }));
        };
        let Some(nonces) = self
            .nonces
            .take_if(|nonces| commitments.contains(&(context.id.member, nonces.get_commitment())))
        else {
            return Ok(None);
        };
        let message = build_signing_input(header, context.id.group, self.lease.attempt, &outcome);
        let session = SigningSession::new(key, message.as_bytes(), &commitments, Some(&nonces))
            .map_err(|_| Abstention::CannotSign)?;
        let share = session
            .sign(key, nonces)
            .map_err(|_| Abstention::CannotSign)?;
        self.signed = Some((outcome, signers, session));
        Ok(Some(Answer::Signature {
            attempt,
            outcome,
            share,
        }))
    }
}
