//! A member's state of one lease: it exchanges shares with the members of its plans, and signs for each plan.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_signing::{Commitment, KeyShare, Nonces, SigningSession};
use bulwark_types::{
    GROUP_QUORUM,
    ids::FencingToken,
    job::{FailureReason, Lease, Outcome},
    receipt::build_signing_input,
};

use super::evaluation::{Evaluation, Inbox};
use crate::{
    context::Context,
    member_set::MemberSet,
    message::{Abstention, Answer, Message, PeerShares, Plan, PlanId, Signature},
};

/// The oldest plan is dropped beyond this count.
const MAX_PLAN_COUNT: usize = 8;

/// This member's part in a plan that it has not signed yet.
struct Signer {
    coordinator: u8,
    plan: Plan,
    nonces: Nonces,
}

#[derive(Default)]
struct PlanState {
    /// By member. This member's own shows that the plan has started.
    commitments: BTreeMap<u8, Commitment>,
    signer: Option<Signer>,
    /// What this member has answered, and to which coordinator.
    answer: Option<(u8, Answer)>,
}

#[derive(Default)]
pub(super) struct Session {
    /// The first lease that a plan has named with this token. No other is evaluated or signed.
    pub(super) lease: Option<Arc<Lease>>,
    pub(super) evaluation: Option<Evaluation>,
    inbox: Inbox,
    plans: BTreeMap<PlanId, PlanState>,
    /// The other members of all plans so far.
    peers: MemberSet,
    /// `None` until they have been sent the commitments of the newest plan.
    sent_round_count: Option<usize>,
    /// The members that have announced a finding against the inputs.
    pub(super) rejecting_members: MemberSet,
    /// Whether this member has left a rejection plan unanswered.
    pub(super) has_skipped_rejection: bool,
}

/// Sends `answer` to `coordinator`, and a finding against the inputs to all members.
pub(crate) fn send_answer(
    context: &mut Context,
    coordinator: u8,
    token: FencingToken,
    answer: Answer,
) {
    let recipients = match answer {
        Answer::Abstention(reason) if reason.is_finding() => MemberSet::ALL,
        _ => MemberSet::from_member(coordinator),
    };
    for member in recipients.iter() {
        context.send_to_member(member, Message::Answer(token, answer));
    }
}

impl Session {
    fn get_plan(&mut self, id: PlanId) -> &mut PlanState {
        if self.plans.len() > MAX_PLAN_COUNT {
            self.plans.pop_first();
        }
        self.plans.entry(id).or_default()
    }

    /// Returns whether a peer has accepted another consistency polynomial than this member.
    pub(super) fn is_contradicted(&self) -> bool {
        (self.evaluation.as_ref()).is_some_and(|evaluation| evaluation.is_contradicted(&self.inbox))
    }

    pub(super) fn has_started_plan(&self, id: PlanId, own_member: u8) -> bool {
        (self.plans.get(&id)).is_some_and(|state| state.commitments.contains_key(&own_member))
    }

    /// Draws nonces for a new `plan`. All that the earlier plans have sent is repeated, since any of it may have been lost.
    pub(super) fn start_plan(
        &mut self,
        context: &mut Context,
        key: &KeyShare,
        coordinator: u8,
        token: FencingToken,
        plan: Plan,
    ) {
        let (own_member, state) = (context.id.member, self.get_plan(plan.id));
        let nonces = key.generate_nonces(&mut context.rng);
        state
            .commitments
            .insert(own_member, nonces.get_commitment());
        state.signer = Some(Signer {
            coordinator,
            plan,
            nonces,
        });
        self.peers = (self.peers | plan.members) - MemberSet::from_member(own_member);
        self.sent_round_count = None;
        for (coordinator, answer) in self.plans.values().filter_map(|state| state.answer) {
            send_answer(context, coordinator, token, answer);
        }
    }

    pub(super) fn record_shares(&mut self, member: u8, message: PeerShares) {
        for &(id, commitment) in &message.commitments {
            self.get_plan(id).commitments.insert(member, commitment);
        }
        self.inbox.insert_shares(member, message);
    }

    /// Opens what it can, sends the peers the shares that they lack, and signs once there is an outcome.
    pub(super) fn take_steps(&mut self, context: &mut Context, key: &KeyShare) {
        let Some(lease) = self.lease.clone() else {
            return;
        };
        if let Some(evaluation) = &mut self.evaluation {
            evaluation.open_rounds(context.id.member, &mut self.inbox);
        }
        self.send_shares(context, &lease);
        self.send_answers(context, key, &lease);
    }

    fn send_shares(&mut self, context: &mut Context, lease: &Lease) {
        let evaluation = self.evaluation.as_ref();
        let own_shares = evaluation.map_or(&[][..], |evaluation| &evaluation.own_shares);
        let first_round = self.sent_round_count.replace(own_shares.len());
        if first_round == self.sent_round_count {
            return;
        }
        let plans = self.plans.iter().filter(|_| first_round.is_none());
        let message = PeerShares {
            blocks: lease.blocks,
            commitments: plans
                .filter_map(|(&id, state)| Some((id, *state.commitments.get(&context.id.member)?)))
                .collect(),
            consistency_share: evaluation.and_then(|evaluation| evaluation.consistency_share),
            polynomial: evaluation.and_then(|evaluation| evaluation.polynomial),
            first_round: first_round.unwrap_or(0) as u8,
            rounds: own_shares[first_round.unwrap_or(0)..].to_vec(),
        };
        for member in self.peers.iter() {
            context.send_to_member(member, Message::Shares(lease.token, message.clone()));
        }
    }

    fn send_answers(&mut self, context: &mut Context, key: &KeyShare, lease: &Lease) {
        let evaluation = self.evaluation.as_ref();
        for state in self.plans.values_mut() {
            let outcome = match (&state.signer, evaluation) {
                (Some(signer), _) if signer.plan.is_rejection => {
                    Ok(Outcome::Failed(FailureReason::InputInvalid))
                }
                (Some(_), Some(evaluation)) => match evaluation.get_outcome() {
                    Some(outcome) => Ok(outcome),
                    None if evaluation.is_contradicted(&self.inbox) => {
                        Err(Abstention::InvalidInput)
                    }
                    None => continue,
                },
                _ => continue,
            };
            let Some(signer) = (state.signer).take_if(|_| state.commitments.len() == GROUP_QUORUM)
            else {
                continue;
            };
            let coordinator = signer.coordinator;
            let commitments = Vec::from_iter(state.commitments.clone());
            let answer = outcome.and_then(|outcome| {
                signer.sign_outcome(context, key, lease, outcome, &commitments)
            });
            let answer = answer.map_or_else(Answer::Abstention, Answer::Signature);
            state.answer = Some((coordinator, answer));
            send_answer(context, coordinator, lease.token, answer);
        }
    }
}

impl Signer {
    /// Consumes the nonces, so that they sign once.
    fn sign_outcome(
        self,
        context: &Context,
        key: &KeyShare,
        lease: &Lease,
        outcome: Outcome,
        commitments: &[(u8, Commitment)],
    ) -> Result<Signature, Abstention> {
        let (header, commitment) = (&lease.job.header, self.nonces.get_commitment());
        if matches!(outcome, Outcome::Succeeded { .. }) && context.wall_time > header.deadline {
            return Err(Abstention::CannotSign);
        }
        let message = build_signing_input(header, context.id.group, lease.attempt, &outcome);
        let share = SigningSession::new(key, message.as_bytes(), commitments, Some(&self.nonces))
            .and_then(|session| session.sign(key, self.nonces))
            .map_err(|_| Abstention::CannotSign)?;
        Ok(Signature {
            plan: self.plan.id,
            outcome,
            commitment,
            share,
        })
    }
}
