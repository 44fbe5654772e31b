//! The choice of the coordinator. The ledger decides between claims; this decides when to claim.

use std::time::Duration;

use bulwark_messages::ledger_api::GroupRequest;
use bulwark_types::GROUP_SIZE;

use crate::{context::Context, liveness::Liveness, message::Leadership};

/// A coordinator whose group generates nothing for this long asks to be replaced. A pool lasts much longer.
const MAX_GENERATION_OUTAGE: Duration = Duration::from_secs(2);
/// Each resignation that no finished batch has followed doubles that time, up to this many times.
const MAX_OUTAGE_DOUBLING_COUNT: u32 = 4;

#[derive(Default)]
pub(crate) struct Election {
    leadership: Leadership,
    /// The term that a claim replaces. It is below the known term only if the ledger was restored
    /// from older disks, and then repeated claims raise it until it is a new term again.
    ledger_term: u64,
    next_claim_time: Option<Duration>,
    /// When this member last claimed.
    claim_time: Option<Duration>,
    /// The terms that this member has resigned since it last finished a batch, and the newest of them.
    resignation_count: u32,
    resigned_term: Option<u64>,
}

impl Election {
    pub(crate) fn get_leadership(&self) -> Leadership {
        self.leadership
    }

    pub(crate) fn set_ledger_term(&mut self, term: u64) {
        self.ledger_term = term;
    }

    /// Adopts `leadership` if it is newer than the known one, and returns whether it was.
    pub(crate) fn observe_leadership(&mut self, leadership: Leadership) -> bool {
        let is_newer =
            leadership.term > self.leadership.term && usize::from(leadership.member) < GROUP_SIZE;
        if is_newer {
            tracing::info!(
                term = leadership.term,
                member = leadership.member,
                "new coordinator"
            );
            (self.leadership, self.ledger_term, self.next_claim_time) =
                (leadership, leadership.term, None);
        }
        is_newer
    }

    /// Returns whether another member coordinates the known term, has good links and does not ask
    /// to be replaced. A congested coordinator hears of its own slowness too late, so the others judge.
    pub(crate) fn has_remote_coordinator(&self, context: &Context, liveness: &Liveness) -> bool {
        let Leadership {
            term,
            member,
            incarnation,
        } = self.leadership;
        let heartbeat = liveness.get_heartbeat(member);
        term > 0
            && member != context.id.member
            && liveness.get_live_members().contains(member)
            && !liveness.is_replaceable(context, member)
            && heartbeat.incarnation == incarnation
            && (heartbeat.state.leadership.term < term || !heartbeat.state.needs_coordinator)
    }

    /// Returns whether another member has told this one that it has won the term, and the ledger's
    /// answer to its claim may still arrive.
    pub(crate) fn is_awaiting_record(&self, context: &Context) -> bool {
        (self.leadership.member, self.leadership.incarnation)
            == (context.id.member, context.incarnation)
            && (self.claim_time).is_some_and(|time| {
                context.get_now() < time + context.config.slow_heartbeat_interval
            })
    }

    /// Returns whether this coordinator resigns after a `generation_outage`. The fault may be in its own
    /// links, which no other member can show, so each gets its turn.
    pub(crate) fn check_resignation(&mut self, generation_outage: Duration) -> bool {
        let term = Some(self.leadership.term);
        let timeout =
            MAX_GENERATION_OUTAGE * (1 << self.resignation_count.min(MAX_OUTAGE_DOUBLING_COUNT));
        if self.resigned_term != term && generation_outage >= timeout {
            tracing::warn!(
                ?generation_outage,
                "the group generates no triples, so its coordinator resigns"
            );
            (self.resigned_term, self.resignation_count) = (term, self.resignation_count + 1);
        }
        self.resigned_term == term && !generation_outage.is_zero()
    }

    pub(crate) fn record_finished_batch(&mut self) {
        (self.resigned_term, self.resignation_count) = (None, 0);
    }

    /// Claims the next term once three live members need a coordinator and it is this member's turn.
    ///
    /// Requiring three keeps a member that alone cannot hear the coordinator from deposing it.
    pub(crate) fn send_claim(&mut self, context: &mut Context, liveness: &Liveness) {
        let get_state = |member| liveness.get_heartbeat(member).state;
        let voters = liveness.get_live_members().filter(|member| {
            get_state(member).needs_coordinator
                && get_state(member).leadership.term == self.leadership.term
        });
        let capable_members =
            voters.filter(|member| get_state(member).has_key && !get_state(member).is_leaving);
        let candidates = match (capable_members - liveness.get_slow_members())
            .filter(|member| !liveness.is_replaceable(context, member))
        {
            fast_members if fast_members.is_empty() => capable_members,
            fast_members => fast_members,
        };
        let own_member = context.id.member;
        if !voters.is_quorum() || !candidates.contains(own_member) {
            self.next_claim_time = None;
            return;
        }
        // The order starts after the previous coordinator. The first order differs between groups.
        let previous = match self.leadership.term {
            0 => usize::from(context.id.group.0) % GROUP_SIZE,
            _ => usize::from(self.leadership.member),
        };
        let get_position =
            |member: u8| (usize::from(member) + GROUP_SIZE - 1 - previous) % GROUP_SIZE;
        let rank = candidates
            .filter(|member| get_position(member) < get_position(own_member))
            .len() as u32;
        let next_claim_time = self
            .next_claim_time
            .get_or_insert(context.get_now() + context.config.heartbeat_interval * rank);
        if context
            .clock
            .check_interval(next_claim_time, context.config.slow_heartbeat_interval)
        {
            self.claim_time = Some(context.get_now());
            context.call_ledger(GroupRequest::ClaimCoordinator {
                previous_term: self.ledger_term,
                incarnation: context.incarnation,
            });
        }
    }
}
