//! Chooses the three active members of a plan.

use std::time::Duration;

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, job::BlockRange};

use crate::{context::Context, liveness::Liveness, member_set::MemberSet};

/// About what a running lease adds to a member's delay.
const LEASE_CPU_TIME: Duration = Duration::from_millis(1);
/// A member that is unlikely to finish is tried after this many plans of each better set.
const PLANS_PER_DEFECT: usize = 2;

/// The coordinator's view of the members at one instant.
pub(super) struct Planner<'a> {
    pub(super) liveness: &'a Liveness,
    own_member: u8,
    /// By member, the time in which it is expected to answer.
    delays: [Duration; GROUP_SIZE],
    /// The members that are not slow, and have not missed a heartbeat.
    responsive_members: MemberSet,
}

impl<'a> Planner<'a> {
    /// `active_sets` has the active members of each running lease.
    pub(super) fn new(
        context: &Context,
        liveness: &'a Liveness,
        active_sets: impl Iterator<Item = MemberSet>,
    ) -> Self {
        let delays = std::array::from_fn(|member| match member as u8 {
            member if member == context.id.member => liveness.get_quorum_round_trip(),
            member => liveness.get_round_trip(member) + liveness.get_overdue_time(context, member),
        });
        let max_overdue_time = context.config.heartbeat_interval + liveness.get_extra_timeout();
        let responsive_members = (MemberSet::ALL - liveness.get_slow_members())
            .filter(|member| liveness.get_overdue_time(context, member) <= max_overdue_time);
        let mut planner = Self {
            liveness,
            own_member: context.id.member,
            delays,
            responsive_members,
        };
        active_sets.for_each(|members| planner.add_lease(members));
        planner
    }

    /// The coordinator's own work for a lease is about that of an active member.
    pub(super) fn add_lease(&mut self, members: MemberSet) {
        for member in members.iter().chain([self.own_member]) {
            self.delays[usize::from(member)] += LEASE_CPU_TIME;
        }
    }

    /// Counts the known reasons for which `members` may not finish a lease on `blocks`.
    pub(super) fn count_defects(&self, members: MemberSet, blocks: BlockRange) -> usize {
        let liveness = self.liveness;
        let equipped_members = (members & self.responsive_members).filter(|member| {
            let state = liveness.get_heartbeat(member).state;
            state.has_key && liveness.get_held_end(member, blocks.epoch) >= blocks.end
        });
        (members - equipped_members).len() + usize::from(!liveness.is_clique(members))
    }

    /// Returns the three `candidates` with the fewest defects and plans in `earlier_sets`, then with the
    /// fewest parts of other members in those sets, since any may have stalled them, then with the least delay.
    pub(super) fn choose_members(
        &self,
        candidates: MemberSet,
        blocks: BlockRange,
        earlier_sets: &[MemberSet],
    ) -> Option<MemberSet> {
        let sets = (candidates.list_subsets()).filter(|members| members.len() == GROUP_QUORUM);
        sets.min_by_key(|&members| {
            let plan_count = earlier_sets.iter().filter(|&&set| set == members).count();
            let other_members = members - MemberSet::from_member(self.own_member);
            let part_count: usize = earlier_sets
                .iter()
                .map(|&set| (set & other_members).len())
                .sum();
            let delays = members
                .iter()
                .map(|member| self.delays[usize::from(member)]);
            (
                self.count_defects(members, blocks) * PLANS_PER_DEFECT + plan_count,
                part_count,
                delays.sum::<Duration>(),
            )
        })
    }
}
