//! A member's side of a lease. It answers any king, and keeps no timer.
//!
//! The guards against using a triple or a nonce for two values are all here and in the block store:
//! blocks are bound once, one polynomial and one transcript are accepted, and nonces sign once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_mpc::{
    Evaluator,
    circuit::Circuit,
    field::{self, Fp},
    loan,
    shamir::Polynomial,
};
use bulwark_protocol::{
    MAX_CONTRIBUTOR_COUNT,
    ids::{Digest, FencingToken},
    job::{FailureReason, Lease, Outcome},
    policy::PolicySet,
    receipt::build_signing_input,
    sealing::{UnsealError, Unsealer},
};
use bulwark_signing::{Commitment, KeyShare, Nonces, SigningSession};

use crate::{
    block_store::BlockStore,
    context::Context,
    message::{Abstention, Answer, Opening, Retention, RoundShares, Signers, Step, Transcript},
};

/// The session with the lowest token is dropped beyond this count.
pub(crate) const MAX_SESSION_COUNT: usize = 1024;
/// Longer than the longest job timeout.
const SESSION_LIFETIME: Duration = Duration::from_secs(65);

struct Session {
    lease: Arc<Lease>,
    end_time: Duration,
    evaluation: Result<Evaluation, Abstention>,
    nonces: Option<Nonces>,
    /// What this member signed last, with the decoded commitments.
    signed: Option<(Outcome, Signers, SigningSession)>,
}

struct Evaluation {
    evaluator: Evaluator,
    round_count: usize,
    consistency_share: Fp,
    mask_commitment: Digest,
    polynomial: Option<Polynomial>,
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
                    nonces: None,
                    signed: None,
                },
            );
        }
        match &self.sessions[&token].evaluation {
            Ok(evaluation) => Answer::Consistency(evaluation.consistency_share),
            Err(reason) => Answer::Abstention(*reason),
        }
    }

    pub(crate) fn handle_step(
        &mut self,
        context: &mut Context,
        key: Option<&KeyShare>,
        token: FencingToken,
        step: Step,
    ) -> Option<Answer> {
        let session = self
            .sessions
            .get_mut(&token)
            .ok_or(Abstention::UnknownLease);
        session
            .and_then(|session| session.take_step(context, key, step))
            .unwrap_or_else(|reason| Some(Answer::Abstention(reason)))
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
            consistency_share: evaluator.get_consistency_share(&lease.challenge.0),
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
        Ok(Some(Answer::Shares(RoundShares {
            polynomial,
            round: round as u8,
            is_output,
            shares: field::encode_elements(&shares),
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
        let session = SigningSession::new(message.as_bytes(), &commitments, Some(&nonces))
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

impl Evaluation {
    /// Applies the new openings, compares the repeated ones, and returns the round after them.
    fn apply_transcript(
        &mut self,
        member: u8,
        transcript: Transcript,
    ) -> Result<usize, Abstention> {
        let polynomial = *self.polynomial.get_or_insert(transcript.polynomial);
        if polynomial != transcript.polynomial
            || polynomial.get_share(member.into()) != self.consistency_share
        {
            return Err(Abstention::InvalidInput);
        }
        let mut round = usize::from(transcript.first_round);
        for opening in transcript.openings {
            self.apply_opening(member, round, opening).ok_or_else(|| {
                tracing::error!(
                    round,
                    "refused an opening that contradicts this member's transcript or shares"
                );
                Abstention::NoBlocks
            })?;
            round += 1;
        }
        Ok(round)
    }

    fn apply_opening(&mut self, member: u8, round: usize, opening: Opening) -> Option<()> {
        if round > self.evaluator.get_round() || round >= self.round_count {
            return None;
        }
        let values = match (opening, self.evaluator.is_output_round(round)) {
            (Opening::Values(bytes), false) => field::decode_elements(&bytes).ok()?,
            (Opening::Polynomials(polynomials), true) => {
                let shares = polynomials
                    .iter()
                    .map(|polynomial| polynomial.get_share(member.into()));
                shares
                    .eq(self.evaluator.get_shares(round).ok()?)
                    .then(|| polynomials.iter().map(Polynomial::get_secret).collect())?
            }
            _ => return None,
        };
        match self.evaluator.get_openings().get(round) {
            Some(accepted_values) => (*accepted_values == values).then_some(()),
            None => self.evaluator.apply_opening(values).ok(),
        }
    }

    fn get_outcome(&self) -> Option<Outcome> {
        Some(match self.evaluator.get_outcome()? {
            bulwark_mpc::Outcome::Invalid => Outcome::Failed(FailureReason::InputOutOfRange),
            bulwark_mpc::Outcome::Valid(outputs) => Outcome::Succeeded {
                masked_verdict: outputs.first()?.value(),
                mask_commitment: self.mask_commitment,
            },
        })
    }
}
