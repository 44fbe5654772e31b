//! The members that the coordinator has found slow, and when each is tried again.

use std::time::Duration;

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE};

use crate::{MemberSet, context::Context, liveness::Liveness};

/// A member or guest is avoided for this long after it was last found slow.
pub(super) const PENALTY_DURATION: Duration = Duration::from_secs(10);

pub(super) struct SlowMembers {
    members: MemberSet,
    /// By member, the penalized incarnation and the end of its penalty.
    penalties: [(u64, Duration); GROUP_SIZE],
}

impl SlowMembers {
    /// Starts with the members that the previous coordinator found slow.
    pub(super) fn new(now: Duration, liveness: &Liveness) -> Self {
        Self {
            members: liveness.get_slow_members(),
            penalties: std::array::from_fn(|member| {
                let incarnation = liveness.get_heartbeat(member as u8).incarnation;
                (incarnation, now + PENALTY_DURATION)
            }),
        }
    }

    pub(super) fn get_members(&self) -> MemberSet {
        self.members
    }

    /// Returns the slow members that are not tried again yet. A restart ends a penalty.
    pub(super) fn get_penalized(&self, now: Duration, liveness: &Liveness) -> MemberSet {
        self.members.filter(|member| {
            let (incarnation, end_time) = self.penalties[usize::from(member)];
            now < end_time && incarnation == liveness.get_heartbeat(member).incarnation
        })
    }

    /// Returns the one of `members` that is slow and was found so least recently, with the end of its penalty.
    pub(super) fn find_oldest_penalty(&self, members: MemberSet) -> Option<(Duration, u8)> {
        ((self.members & members).iter())
            .map(|member| (self.penalties[usize::from(member)].1, member))
            .min()
    }

    /// Adds the members whose heartbeats are late, and the `late_members` of batches, for as long as
    /// three others remain. A slow member that finds another one late is the faster of the two, and
    /// can be one of those three. Removes the `seated_members` whose penalty has ended.
    pub(super) fn update_members(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        seated_members: MemberSet,
        late_members: MemberSet,
    ) {
        let (now, staying_members) = (context.get_now(), liveness.get_staying_members());
        for member in MemberSet::ALL.iter() {
            let others = staying_members - MemberSet::from_member(member);
            let reporters = liveness.list_reporters(others, member, |report| report.late_links);
            let has_late_link = reporters.is_quorum();
            if !has_late_link && !late_members.contains(member) {
                continue;
            }
            let incarnation = liveness.get_heartbeat(member).incarnation;
            self.penalties[usize::from(member)] = (incarnation, now + PENALTY_DURATION);
            if self.members.contains(member) {
                continue;
            }
            if (others - self.members).len() == GROUP_QUORUM - 1
                && let Some((_, faster_member)) = self.find_oldest_penalty(reporters)
            {
                tracing::info!(member = faster_member, "member has recovered");
                self.members = self.members - MemberSet::from_member(faster_member);
            }
            if (others - self.members).is_quorum() {
                tracing::info!(member, has_late_link, "member is slow");
                context.counters.slow_detection_count += 1;
                self.members.insert(member);
            }
        }
        for member in ((self.members & seated_members) - self.get_penalized(now, liveness)).iter() {
            tracing::info!(member, "member has recovered");
            self.members = self.members - MemberSet::from_member(member);
        }
    }
}
