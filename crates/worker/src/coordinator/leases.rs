//! The coordinator's live leases, from their arrival until the ledger has their conclusion.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{GroupReport, ReleaseReason};
use bulwark_signing::KeyShare;
use bulwark_types::{
    ids::{EpochId, FencingToken},
    job::{BlockRange, Lease, SignedResult},
};

use super::{lease_run::LeaseRun, plan_schedule::ROUND_TRIPS_PER_PLAN, planner::Planner};
use crate::{LedgerCall, WorkerConfig, context::Context, liveness::Liveness, message::Answer};

/// The most reports whose acknowledgement of one conclusion is remembered.
const MAX_REMEMBERED_REPORT_COUNT: usize = 32;
/// The most leases per second for which slots are added on a slow network.
const MAX_LEASES_PER_SECOND: f64 = 100.0;

/// Returns the lease slots that keep a group busy when its members are `round_trip` apart.
pub(super) fn count_lease_slots(config: &WorkerConfig, round_trip: Duration) -> u32 {
    let network_time = round_trip * ROUND_TRIPS_PER_PLAN;
    config.max_lease_count + (network_time.as_secs_f64() * MAX_LEASES_PER_SECOND) as u32
}

enum State {
    Running(LeaseRun),
    /// The conclusion, and the reports that have carried it.
    Concluded(Result<SignedResult, ReleaseReason>, Vec<LedgerCall>),
}

#[derive(Default)]
pub(super) struct Leases {
    states: BTreeMap<FencingToken, (BlockRange, State)>,
}

impl Leases {
    pub(super) fn insert(&mut self, term: u64, lease: Lease) {
        tracing::debug!(target: "timeline", job = %lease.job.header.job_id, "lease received");
        let (token, blocks) = (lease.token, lease.blocks);
        let run = LeaseRun::new(Arc::new(lease), term);
        self.states.insert(token, (blocks, State::Running(run)));
    }

    pub(super) fn list_ranges(&self) -> impl Iterator<Item = (FencingToken, BlockRange)> + Clone {
        (self.states.iter()).map(|(&token, entry)| (token, entry.0))
    }

    /// Issues the plans that are due, and releases the leases that the group cannot finish.
    pub(super) fn update_plans(&mut self, context: &mut Context, liveness: &Liveness) {
        let active_sets = self.states.values().filter_map(|(_, state)| match state {
            State::Running(run) => Some(run.get_active_members()).filter(|set| !set.is_empty()),
            State::Concluded(..) => None,
        });
        let mut planner = Planner::new(context, liveness);
        active_sets.for_each(|members| planner.add_lease(members));
        for (token, (_, state)) in &mut self.states {
            if let State::Running(run) = state
                && let Err(reason) = run.update_plan(context, &mut planner)
            {
                tracing::warn!(%token, ?reason, "released a lease");
                context.counters.released_lease_count += 1;
                *state = State::Concluded(Err(reason), Vec::new());
            }
        }
    }

    pub(super) fn record_answer(
        &mut self,
        context: &mut Context,
        key: &KeyShare,
        member: u8,
        token: FencingToken,
        answer: Answer,
    ) {
        let Some((_, state)) = self.states.get_mut(&token) else {
            return;
        };
        match (answer, &mut *state) {
            (Answer::Abstention(reason), State::Running(run)) => {
                run.record_abstention(member, reason)
            }
            (Answer::Signature(signature), State::Running(run)) => {
                if let Some(result) = run.record_signature(key, member, signature) {
                    context.counters.completed_lease_count += 1;
                    *state = State::Concluded(Ok(result), Vec::new());
                }
            }
            (_, State::Concluded(..)) => {}
        }
    }

    /// Iterates over the epochs of the leases that are being released for lack of members with their blocks.
    pub(super) fn list_lost_epochs(&self) -> impl Iterator<Item = EpochId> {
        (self.states.values())
            .filter(|(_, state)| {
                matches!(state, State::Concluded(Err(ReleaseReason::TriplesLost), _))
            })
            .map(|(blocks, _)| blocks.epoch)
    }

    pub(super) fn has_unreported_conclusion(&self) -> bool {
        self.states
            .values()
            .any(|(_, state)| matches!(state, State::Concluded(_, calls) if calls.is_empty()))
    }

    /// Lists the leases that need a renewal.
    pub(super) fn list_renewals(&self) -> Vec<FencingToken> {
        (self.states.iter())
            .filter(|(_, (_, state))| matches!(state, State::Running(run) if run.needs_renewal()))
            .map(|(&token, _)| token)
            .collect()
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
                    Ok(result) => report.completions.push((token, result.clone())),
                    Err(reason) => report.releases.push((token, *reason)),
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
