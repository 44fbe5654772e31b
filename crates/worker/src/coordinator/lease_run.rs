//! The coordinator's side of one lease: it issues plans until one returns three signature shares.
//!
//! An earlier plan continues beside a later one, so a needless timeout costs work and no time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_signing::{KeyShare, SigningSession};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE, MAX_ATTEMPT_COUNT,
    job::{Lease, SignedResult},
    receipt::build_signing_input,
};

use super::planner::Planner;
use crate::{
    context::Context,
    member_set::MemberSet,
    message::{Abstention, Message, Plan, PlanId, Signature},
};

/// A plan takes four and a half or five, and a lost segment or a small congestion window adds some.
pub(super) const ROUND_TRIPS_PER_PLAN: u32 = 7;
/// The timeout grows after each this many plans of a lease.
const PLANS_PER_BACKOFF: usize = 4;

pub(super) struct LeaseRun {
    lease: Arc<Lease>,
    term: u64,
    /// The members of each plan, by sequence number.
    plans: Vec<MemberSet>,
    /// Of the newest plan, when it was issued.
    defect_count: usize,
    timeout_time: Duration,
    abstentions: BTreeMap<u8, Abstention>,
    is_rejected: bool,
    /// Whether the lease needs a member that is down.
    is_blocked: bool,
    /// By the plan's sequence number and the member.
    signatures: BTreeMap<(u32, u8), Signature>,
}

impl LeaseRun {
    pub(super) fn new(lease: Arc<Lease>, term: u64) -> Self {
        Self {
            lease,
            term,
            plans: Vec::new(),
            defect_count: 0,
            timeout_time: Duration::ZERO,
            abstentions: BTreeMap::new(),
            is_rejected: false,
            is_blocked: false,
            signatures: BTreeMap::new(),
        }
    }

    pub(super) fn get_active_members(&self) -> MemberSet {
        self.plans.last().copied().unwrap_or_default()
    }

    /// A blocked lease lapses, so that the other candidate gets the job. The ledger keeps a job's last lease.
    pub(super) fn needs_renewal(&self) -> bool {
        !self.is_blocked
    }

    pub(super) fn record_abstention(&mut self, member: u8, reason: Abstention) {
        self.abstentions.insert(member, reason);
    }

    /// Returns the verified result if `signature` completes its plan.
    pub(super) fn record_signature(
        &mut self,
        key: &KeyShare,
        member: u8,
        signature: Signature,
    ) -> Option<SignedResult> {
        let PlanId { term, sequence } = signature.plan;
        if term != self.term || !self.plans.get(sequence as usize)?.contains(member) {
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

    /// Issues a plan if the newest one has timed out or lost a member. Fails if no three live members
    /// can finish the lease.
    pub(super) fn update_plan(
        &mut self,
        context: &mut Context,
        planner: &mut Planner,
    ) -> Result<(), ReleaseReason> {
        let has_timed_out = context.clock.check_timer(self.timeout_time);
        if has_timed_out {
            (self.abstentions).retain(|&member, reason| {
                let table_id = planner.liveness.get_heartbeat(member).state.seed_table_id;
                *reason != Abstention::MissingTable || table_id.is_none()
            });
        }
        let live_members = planner.liveness.get_live_members();
        let mut candidates = live_members.filter(|member| match self.abstentions.get(&member) {
            Some(&reason) => self.is_rejected && reason != Abstention::CannotSign,
            None => true,
        });
        let must_reject = !self.is_rejected && !candidates.is_quorum() && self.is_input_invalid();
        if must_reject {
            self.is_rejected = true;
            candidates = live_members - self.select_abstainers(Abstention::CannotSign);
        }
        if !candidates.is_quorum() {
            return self.check_release(live_members, candidates, has_timed_out);
        }
        self.is_blocked = false;
        let (active_members, blocks) = (self.get_active_members(), self.lease.blocks);
        let has_failed = has_timed_out || must_reject || !(active_members - candidates).is_empty();
        if (has_failed || planner.count_defects(active_members, blocks) > self.defect_count)
            && let Some(members) = planner.choose_members(candidates, blocks, &self.plans)
        {
            self.defect_count = planner.count_defects(members, blocks);
            if has_failed || members != active_members {
                self.issue_plan(context, planner, members);
            }
        }
        Ok(())
    }

    fn select_abstainers(&self, reason: Abstention) -> MemberSet {
        MemberSet::ALL.filter(|member| self.abstentions.get(&member) == Some(&reason))
    }

    /// A member that has replaced another cannot read earlier inputs, so two such prove nothing.
    fn is_input_invalid(&self) -> bool {
        !self.select_abstainers(Abstention::InvalidInput).is_empty()
            || self.select_abstainers(Abstention::Unreadable).len() > GROUP_SIZE - GROUP_QUORUM
    }

    /// Waits without a quorum, for a seed table, for the answers that may show the inputs invalid, and
    /// for a member that is down and may be the third to support the job, or to hold the last attempt's blocks.
    fn check_release(
        &mut self,
        live_members: MemberSet,
        candidates: MemberSet,
        has_timed_out: bool,
    ) -> Result<(), ReleaseReason> {
        let select = |reason| self.select_abstainers(reason) & live_members;
        if !live_members.is_quorum()
            || (candidates | select(Abstention::MissingTable)).is_quorum()
            || !(has_timed_out || select(Abstention::Unreadable).is_empty())
        {
            return Ok(());
        }
        let unsupporting_members = select(Abstention::Unsupported) | select(Abstention::CannotSign);
        if (live_members - unsupporting_members).is_quorum() {
            let is_last_attempt = usize::from(self.lease.attempt) + 1 >= MAX_ATTEMPT_COUNT;
            let possible_members = MemberSet::ALL.filter(|member| {
                (self.abstentions.get(&member))
                    .is_none_or(|&reason| reason == Abstention::MissingTable)
            });
            if !(is_last_attempt && possible_members.is_quorum()) {
                return Err(ReleaseReason::TriplesLost);
            }
        } else if !(MemberSet::ALL - unsupporting_members).is_quorum() {
            return Err(ReleaseReason::Unsupported);
        }
        self.is_blocked = true;
        Ok(())
    }

    fn issue_plan(&mut self, context: &mut Context, planner: &mut Planner, members: MemberSet) {
        let plan = Plan {
            id: PlanId {
                term: self.term,
                sequence: self.plans.len() as u32,
            },
            members,
            recovery_id: context.recovery_id,
            is_rejection: self.is_rejected,
        };
        tracing::debug!(target: "timeline", job = %self.lease.job.header.job_id, ?members, "plan issued");
        context.counters.repeated_plan_count += u64::from(!self.plans.is_empty());
        self.plans.push(members);
        planner.add_lease(members);
        let liveness = planner.liveness;
        let round_trips = members.iter().map(|member| liveness.get_round_trip(member));
        let timeout = context.config.plan_timeout
            + liveness.get_extra_timeout()
            + round_trips.max().unwrap_or_default() * ROUND_TRIPS_PER_PLAN;
        self.timeout_time =
            context.get_now() + timeout * self.plans.len().div_ceil(PLANS_PER_BACKOFF) as u32;
        context.clock.check_timer(self.timeout_time);
        for member in members.iter() {
            context.send_to_member(member, Message::Start(self.lease.clone(), plan));
        }
    }
}
