//! The coordinator's side of one lease: it issues plans until one returns three signature shares.
//!
//! An earlier plan continues beside a later one, so a needless timeout costs work and no time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_signing::{KeyShare, SigningSession};
use bulwark_types::{
    GROUP_QUORUM,
    job::{Lease, SignedResult},
    receipt::build_signing_input,
};

use super::{
    plan_schedule::{PlanSchedule, is_last_attempt},
    planner::Planner,
};
use crate::{
    context::Context,
    member_set::MemberSet,
    message::{Abstention, Message, Plan, PlanId, Signature},
};

pub(super) struct LeaseRun {
    lease: Arc<Lease>,
    term: u64,
    schedule: PlanSchedule,
    /// By the plan's sequence number and the member.
    signatures: BTreeMap<(u32, u8), Signature>,
}

impl LeaseRun {
    pub(super) fn new(lease: Arc<Lease>, term: u64) -> Self {
        Self {
            schedule: PlanSchedule::new(lease.blocks, is_last_attempt(lease.attempt)),
            lease,
            term,
            signatures: BTreeMap::new(),
        }
    }

    pub(super) fn get_active_members(&self) -> MemberSet {
        self.schedule.get_active_members()
    }

    pub(super) fn needs_renewal(&self) -> bool {
        self.schedule.needs_renewal()
    }

    pub(super) fn record_abstention(&mut self, member: u8, reason: Abstention) {
        self.schedule.record_abstention(member, reason);
    }

    /// Returns the verified result if `signature` completes its plan.
    pub(super) fn record_signature(
        &mut self,
        key: &KeyShare,
        member: u8,
        signature: Signature,
    ) -> Option<SignedResult> {
        let PlanId { term, sequence } = signature.plan;
        if term != self.term
            || !self
                .schedule
                .list_plans()
                .get(sequence as usize)?
                .contains(member)
        {
            return None;
        }
        self.signatures.insert((sequence, member), signature);
        let (commitments, shares): (Vec<_>, Vec<_>) = (self.signatures)
            .range((sequence, 0)..=(sequence, u8::MAX))
            .map(|(&(_, member), entry)| ((member, entry.commitment), (member, entry.share)))
            .unzip();
        if shares.len() < GROUP_QUORUM {
            return None;
        }
        let Lease {
            token,
            group,
            attempt,
            ref job,
            ..
        } = *self.lease;
        let outcome = signature.outcome;
        let message = build_signing_input(&job.header, group, attempt, &outcome);
        let signature = SigningSession::new(key, message.as_bytes(), &commitments, None)
            .and_then(|session| session.aggregate(key, &shares))
            .inspect_err(|error| tracing::warn!(%token, %error, "signing will be repeated"))
            .ok()?;
        tracing::debug!(target: "timeline", job = %job.header.job_id, "lease concluded");
        Some(SignedResult {
            group,
            attempt,
            outcome,
            signature,
            verdict_nonce: None,
        })
    }

    /// Issues the plan that is due. Fails if no three live members can finish the lease.
    pub(super) fn update_plan(
        &mut self,
        context: &mut Context,
        planner: &mut Planner,
    ) -> Result<(), ReleaseReason> {
        let sequence = self.schedule.list_plans().len() as u32;
        let Some(members) = self
            .schedule
            .choose_plan(context, planner, Duration::ZERO)?
        else {
            return Ok(());
        };
        let plan = Plan {
            id: PlanId {
                term: self.term,
                sequence,
            },
            members,
            recovery_id: context.recovery_id,
            is_rejection: self.schedule.is_rejected(),
        };
        tracing::debug!(target: "timeline", job = %self.lease.job.header.job_id, ?members, "plan issued");
        planner.add_lease(members);
        for member in members.iter() {
            context.send_to_member(member, Message::Start(self.lease.clone(), plan));
        }
        Ok(())
    }
}
