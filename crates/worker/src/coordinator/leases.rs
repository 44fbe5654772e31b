//! The coordinator's live leases, from their assignment to a king until the ledger has their conclusion.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_protocol::{
    GROUP_SIZE,
    ids::FencingToken,
    job::{BlockRange, Lease},
    ledger_api::GroupReport,
};

use crate::{
    LedgerCall, MemberSet, Message, WorkerConfig, adaptive_timeout::AdaptiveTimeout,
    context::Context, liveness::Liveness, message::Conclusion,
};

/// The most reports whose acknowledgement of one conclusion is remembered.
const MAX_REMEMBERED_REPORT_COUNT: usize = 32;

/// The time constant of the lease rate.
const RATE_WINDOW: Duration = Duration::from_millis(500);

/// Assignments older than this are repeated at this interval, in case a message was lost.
const REPETITION_INTERVAL: Duration = Duration::from_millis(250);

/// From an assignment to its conclusion, with a member down.
const ROUND_TRIPS_PER_LEASE: u32 = 7;
/// The most leases per second for which slots are added on a slow network.
const MAX_LEASES_PER_SECOND: f64 = 100.0;

/// Returns the lease slots that keep a group busy when its members are `round_trip` apart.
pub(super) fn count_lease_slots(config: &WorkerConfig, round_trip: Duration) -> u32 {
    let network_time = round_trip * ROUND_TRIPS_PER_LEASE;
    config.max_lease_count + (network_time.as_secs_f64() * MAX_LEASES_PER_SECOND) as u32
}

enum State {
    Unassigned,

    Assigned {
        king: u8,
        time: Duration,
    },
    /// The coordinator has taken over from the first king, which may still finish.
    Reassigned {
        first_king: u8,
        time: Duration,
    },
    /// The conclusion, and the reports that have carried it.
    Concluded(Conclusion, Vec<LedgerCall>),
}

pub(super) struct Leases {
    states: BTreeMap<FencingToken, (Arc<Lease>, State)>,
    /// For the time from an assignment to another member until its conclusion, less `network_time`.
    king_timeout: AdaptiveTimeout,
    /// What the current round trip adds to a lease.
    network_time: Duration,
    /// The leases per second, as of `rate_time`, with exponential decay.
    lease_rate: f64,
    rate_time: Duration,
    next_repetition_time: Duration,
}

impl Leases {
    pub(super) fn new(config: &WorkerConfig) -> Self {
        Self {
            states: BTreeMap::new(),
            network_time: Duration::ZERO,
            lease_rate: 0.0,
            rate_time: Duration::ZERO,
            next_repetition_time: Duration::ZERO,
            king_timeout: AdaptiveTimeout::new(config.king_timeout_bounds.clone()),
        }
    }

    /// Returns the recent leases per second.
    pub(super) fn get_rate(&self, now: Duration) -> f64 {
        self.lease_rate * (-(now - self.rate_time).div_duration_f64(RATE_WINDOW)).exp()
    }

    pub(super) fn insert(&mut self, now: Duration, lease: Lease) {
        tracing::debug!(target: "timeline", job = %lease.job.header.job_id, "lease received");
        self.lease_rate = self.get_rate(now) + 1.0 / RATE_WINDOW.as_secs_f64();
        self.rate_time = now;
        self.states
            .insert(lease.token, (Arc::new(lease), State::Unassigned));
    }

    pub(super) fn list_ranges(&self) -> impl Iterator<Item = (FencingToken, BlockRange)> + Clone {
        self.states
            .iter()
            .map(|(&token, (lease, _))| (token, lease.blocks))
    }

    /// Assigns each new lease: at a low rate to this member, which saves a round trip, and otherwise
    /// to the one of `candidates` that has the fewest. This member takes over from an absent or slow king.
    pub(super) fn assign_kings(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        candidates: MemberSet,
    ) {
        let fast_members = liveness.get_live_members() - liveness.get_slow_members();
        let candidates = candidates & fast_members;
        self.network_time = liveness.get_quorum_round_trip() * ROUND_TRIPS_PER_LEASE;
        let own_member = context.id.member;
        let now = context.get_now();
        let repeats = now >= self.next_repetition_time;
        if repeats {
            self.next_repetition_time = now + REPETITION_INTERVAL;
        }
        let mut lease_counts = [0; GROUP_SIZE];
        // The coordinator has the ledger's traffic too.
        lease_counts[usize::from(own_member)] = 1;
        for (_, state) in self.states.values() {
            if let State::Assigned { king, .. } = state {
                lease_counts[usize::from(*king)] += 1;
            }
        }
        for (lease, state) in self.states.values_mut() {
            let king = match *state {
                State::Unassigned if self.lease_rate > context.config.king_rotation_rate => {
                    candidates
                        .iter()
                        .min_by_key(|&member| {
                            (
                                lease_counts[usize::from(member)],
                                (lease.token.0 + u64::from(member)) % GROUP_SIZE as u64,
                            )
                        })
                        .unwrap_or(own_member)
                }
                State::Unassigned => own_member,
                State::Assigned { king, time }
                    if king != own_member
                        && (!fast_members.contains(king)
                            || context.clock.check_timer(
                                time + self.network_time + self.king_timeout.get_timeout(0),
                            )) =>
                {
                    context.counters.replaced_king_count += 1;
                    *state = State::Reassigned {
                        first_king: king,
                        time,
                    };
                    context.send(context.id, Message::Assignment(lease.clone()));
                    continue;
                }
                State::Assigned { king, time } if repeats && now >= time + REPETITION_INTERVAL => {
                    context.send_to_member(king, Message::Assignment(lease.clone()));
                    continue;
                }
                _ => continue,
            };
            lease_counts[usize::from(king)] += 1;
            *state = State::Assigned {
                king,
                time: context.get_now(),
            };
            context.send_to_member(king, Message::Assignment(lease.clone()));
        }
    }

    /// Accepts a result from any king, and a release from this member only.
    pub(super) fn record_conclusion(
        &mut self,
        context: &mut Context,
        member: u8,
        token: FencingToken,
        conclusion: Conclusion,
    ) {
        let Some((lease, state)) = self.states.get_mut(&token) else {
            return;
        };
        match (&conclusion, &*state) {
            (
                Conclusion::Completed(_),
                &State::Assigned { king, time }
                | &State::Reassigned {
                    first_king: king,
                    time,
                },
            ) => {
                context.counters.completed_lease_count += 1;
                if member == king {
                    self.king_timeout.record_duration(
                        (context.get_now() - time).saturating_sub(self.network_time),
                    );
                }
            }
            // Another member's view of the group may be partial, so this member tries for itself.
            (Conclusion::Released(_), &State::Assigned { king, time })
                if member != context.id.member && member == king =>
            {
                *state = State::Reassigned {
                    first_king: king,
                    time,
                };
                return context.send(context.id, Message::Assignment(lease.clone()));
            }
            (Conclusion::Released(reason), State::Assigned { .. } | State::Reassigned { .. })
                if member == context.id.member =>
            {
                tracing::warn!(%token, ?reason, "released a lease");
                context.counters.released_lease_count += 1;
            }
            _ => return,
        }
        tracing::debug!(target: "timeline", job = %lease.job.header.job_id, "lease concluded");
        *state = State::Concluded(conclusion, Vec::new());
    }

    pub(super) fn has_unreported_conclusion(&self) -> bool {
        self.states
            .values()
            .any(|(_, state)| matches!(state, State::Concluded(_, calls) if calls.is_empty()))
    }

    /// Lists the leases that need a renewal.
    pub(super) fn list_running(&self) -> Vec<FencingToken> {
        let running = self
            .states
            .iter()
            .filter(|(_, (_, state))| !matches!(state, State::Concluded(..)));
        running.map(|(&token, _)| token).collect()
    }

    /// Adds the new conclusions to the `report` of `call`, and the unacknowledged ones if `repeats`.
    pub(super) fn add_conclusions(
        &mut self,
        report: &mut GroupReport,
        call: LedgerCall,
        repeats: bool,
    ) {
        for (&token, (_, state)) in &mut self.states {
            if let State::Concluded(conclusion, calls) = state
                && (repeats || calls.is_empty())
            {
                match conclusion {
                    Conclusion::Completed(result) => {
                        report.completions.push((token, result.clone()))
                    }
                    Conclusion::Released(reason) => report.releases.push((token, *reason)),
                }
                if calls.len() == MAX_REMEMBERED_REPORT_COUNT {
                    calls.remove(0);
                }
                calls.push(call);
            }
        }
    }

    /// Removes `lost_tokens`, and the leases whose conclusion the report of `call` has committed.
    pub(super) fn remove_ended(&mut self, call: LedgerCall, lost_tokens: &[FencingToken]) {
        self.states.retain(|token, (_, state)| {
            !lost_tokens.contains(token)
                && !matches!(state, State::Concluded(_, calls) if calls.contains(&call))
        });
    }
}
