//! Decides when unfinished rows get another plan, a rejection or a release.
//!
//! Invariant: rows keep their blocks for as long as three members can finish them. An earlier plan
//! continues beside a later one, so a needless timeout costs work and no time.

use std::{collections::BTreeMap, ops::BitOr, time::Duration};

use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, MAX_ATTEMPT_COUNT, job::BlockRange};

use super::planner::Planner;
use crate::{context::Context, liveness::Liveness, member_set::MemberSet, message::Abstention};

/// A plan takes four and a half or five, and a lost segment or a small congestion window adds some.
pub(super) const ROUND_TRIPS_PER_PLAN: u32 = 7;
/// The timeout grows after each this many plans of a lease.
const PLANS_PER_BACKOFF: usize = 4;

pub(super) fn is_last_attempt(attempt: u8) -> bool {
    usize::from(attempt) + 1 >= MAX_ATTEMPT_COUNT
}

#[derive(Clone)]
pub(super) struct PlanSchedule {
    blocks: BlockRange,
    is_last_attempt: bool,
    /// The members of each plan so far.
    plans: Vec<MemberSet>,
    /// Of the newest plan, when it was issued.
    defect_count: usize,
    timeout_time: Duration,
    abstentions: BTreeMap<u8, Abstention>,
    is_rejected: bool,
    /// Whether the rows need a member or a link that is down.
    is_blocked: bool,
}

impl PlanSchedule {
    pub(super) fn new(blocks: BlockRange, is_last_attempt: bool) -> Self {
        Self {
            blocks,
            is_last_attempt,
            plans: Vec::new(),
            defect_count: 0,
            timeout_time: Duration::ZERO,
            abstentions: BTreeMap::new(),
            is_rejected: false,
            is_blocked: false,
        }
    }

    pub(super) fn get_active_members(&self) -> MemberSet {
        self.plans.last().copied().unwrap_or_default()
    }

    /// Returns the members of the plans so far against which nothing is known.
    pub(super) fn list_resumable_members(&self, planner: &Planner) -> MemberSet {
        (self.plans.iter().copied())
            .filter(|&members| planner.count_defects(members, self.blocks) == 0)
            .filter(|members| {
                !self
                    .abstentions
                    .keys()
                    .any(|&member| members.contains(member))
            })
            .fold(MemberSet::default(), BitOr::bitor)
    }

    /// Returns whether the newest plan signs `input_invalid`.
    pub(super) fn is_rejected(&self) -> bool {
        self.is_rejected
    }

    /// Blocked rows lapse, so that another group gets them. The ledger keeps a job's last lease.
    pub(super) fn needs_renewal(&self) -> bool {
        !self.is_blocked
    }

    /// Returns whether a member lacks the blocks, and none an input.
    pub(super) fn lacks_only_blocks(&self) -> bool {
        !self.select_abstainers(Abstention::NoBlocks).is_empty()
            && self.select_abstainers(Abstention::MissingInput).is_empty()
    }

    pub(super) fn record_abstention(&mut self, member: u8, reason: Abstention) {
        self.abstentions.insert(member, reason);
    }

    /// Starts the timeout of the plan of `members` that the leader has issued.
    pub(super) fn adopt_plan(
        &mut self,
        context: &mut Context,
        planner: &Planner,
        members: MemberSet,
        evaluation_time: Duration,
    ) {
        // A member's confirmation of new blocks can follow their lease. One that lacks them abstains.
        let no_blocks = BlockRange {
            end: 0,
            ..self.blocks
        };
        self.defect_count =
            planner.count_defects(members, self.blocks) - planner.count_defects(members, no_blocks);
        self.record_plan(context, planner, members, evaluation_time);
    }

    /// Returns the members of another plan, if the newest one has timed out or lost a member. Fails if no
    /// three live members can finish the rows. `evaluation_time` is added to the new plan's timeout.
    pub(super) fn choose_plan(
        &mut self,
        context: &mut Context,
        planner: &Planner,
        evaluation_time: Duration,
    ) -> Result<Option<MemberSet>, ReleaseReason> {
        let has_timed_out = context.clock.check_timer(self.timeout_time);
        if has_timed_out {
            (self.abstentions).retain(|&member, reason| {
                let table_id = planner.liveness.get_heartbeat(member).state.seed_table_id;
                *reason != Abstention::MissingTable || table_id.is_none()
            });
        }
        let live_members = planner.liveness.get_live_members();
        let mut candidates = live_members.filter(|member| !self.abstentions.contains_key(&member));
        let was_rejected = self.is_rejected;
        self.is_rejected = !candidates.is_quorum() && self.is_input_invalid(planner.liveness);
        if self.is_rejected {
            candidates = live_members - self.select_abstainers(Abstention::CannotSign);
        }
        if !candidates.is_quorum() {
            self.check_release(live_members, candidates, has_timed_out)?;
            return Ok(None);
        }
        self.is_blocked = !planner.liveness.has_connected_quorum(candidates);
        let (active_members, blocks) = (self.get_active_members(), self.blocks);
        let has_failed = has_timed_out
            || was_rejected != self.is_rejected
            || !(active_members - candidates).is_empty();
        if (has_failed || planner.count_defects(active_members, blocks) > self.defect_count)
            && let Some(members) = planner.choose_members(candidates, blocks, &self.plans)
        {
            self.defect_count = planner.count_defects(members, blocks);
            if has_failed || members != active_members {
                self.record_plan(context, planner, members, evaluation_time);
                return Ok(Some(members));
            }
        }
        Ok(None)
    }

    fn select_abstainers(&self, reason: Abstention) -> MemberSet {
        MemberSet::ALL.filter(|member| self.abstentions.get(&member) == Some(&reason))
    }

    /// A member that has replaced another cannot read earlier inputs, so two such prove nothing.
    fn is_input_invalid(&self, liveness: &Liveness) -> bool {
        let [finders, unable_members] = [Abstention::InvalidInput, Abstention::Unreadable]
            .map(|reason| self.select_abstainers(reason));
        (!finders.is_empty() || unable_members.len() > GROUP_SIZE - GROUP_QUORUM)
            && liveness.is_rejection_due(finders | unable_members, self.blocks)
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
        let unsupporting_members = select(Abstention::Unsupported)
            | select(Abstention::CannotSign)
            | select(Abstention::InvalidInput);
        if (live_members - unsupporting_members).is_quorum() {
            let possible_members = MemberSet::ALL.filter(|member| {
                (self.abstentions.get(&member))
                    .is_none_or(|&reason| reason == Abstention::MissingTable)
            });
            if !(self.is_last_attempt && possible_members.is_quorum()) {
                return Err(ReleaseReason::TriplesLost);
            }
        } else if !(MemberSet::ALL - unsupporting_members).is_quorum() {
            return Err(ReleaseReason::Unsupported);
        }
        self.is_blocked = true;
        Ok(())
    }

    fn record_plan(
        &mut self,
        context: &mut Context,
        planner: &Planner,
        members: MemberSet,
        evaluation_time: Duration,
    ) {
        context.counters.repeated_plan_count += u64::from(!self.plans.is_empty());
        self.plans.push(members);
        let liveness = planner.liveness;
        let round_trips = members.iter().map(|member| liveness.get_round_trip(member));
        let timeout = context.config.plan_timeout
            + evaluation_time
            + liveness.get_extra_timeout()
            + round_trips.max().unwrap_or_default() * ROUND_TRIPS_PER_PLAN;
        self.timeout_time =
            context.get_now() + timeout * self.plans.len().div_ceil(PLANS_PER_BACKOFF) as u32;
        context.clock.check_timer(self.timeout_time);
    }
}
