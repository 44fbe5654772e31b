//! Chooses the active members of a lease before it starts.

use bulwark_protocol::{GROUP_QUORUM, job::BlockRange};

use crate::{MemberSet, context::Context, liveness::Liveness, message::Plan};

/// Plans a lease on `blocks` for this member and the two nearest other holders.
///
/// A plan saves two of eleven hops, and costs about ten small messages. So it returns `None` on a
/// network that is faster than `min_planned_round_trip`: see `journal/job-hops.md`.
pub(super) fn plan_lease(
    context: &Context,
    liveness: &Liveness,
    responsive_members: MemberSet,
    blocks: BlockRange,
) -> Option<Plan> {
    if liveness.get_quorum_round_trip() < context.config.min_planned_round_trip {
        return None;
    }
    let holders = responsive_members.filter(|member| {
        (liveness.get_heartbeat(member).stock.iter())
            .any(|&(epoch, end)| epoch == blocks.epoch && end >= blocks.end)
    });
    let signers = (holders & liveness.get_staying_members())
        .filter(|member| liveness.get_heartbeat(member).state.has_key);
    let mut ranked = Vec::from_iter(signers.iter());
    ranked.sort_by_key(|&member| liveness.get_round_trip(member));
    let peers: MemberSet = ranked.into_iter().take(GROUP_QUORUM).collect();
    (peers.is_quorum() && peers.contains(context.id.member)).then_some(Plan {
        peers,
        has_all_holders: holders == MemberSet::ALL,
    })
}
