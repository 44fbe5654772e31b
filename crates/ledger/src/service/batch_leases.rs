//! Takes a batch's ready rows to a committed lease, and tells the members of its first plan.
//!
//! Invariant: a member learns that a row is admitted only after the log has committed that.

use std::sync::Arc;

use bulwark_consensus::ProposeError;
use bulwark_messages::{
    batch_api::MemberMessage,
    ledger_api::{JobRecord, JobState},
};
use bulwark_types::{
    batch::{BatchLease, RowSet},
    time::Timestamp,
};
use futures::future::BoxFuture;
use tokio::sync::watch;

use super::{Ledger, RequestError};
use crate::{
    command::{Command, CommandResult, RowRefusal},
    state::{GroupCapacity, LeaseRequest, LeaseSettings},
};

/// `Ok` if the row's lease is committed. The record has the current fee, so it is that of a new job only.
pub(super) type RowResult = Result<JobRecord, RowRefusal>;

pub(super) struct LeaseProposal {
    /// The rows that are in no lease, and so can be proposed again with the same inputs.
    pub refusals: Vec<(usize, RowRefusal)>,
    /// The result of each other row. It also sends the members their messages, so poll it to its end.
    /// It fails with `NotLeader` only if the log has none of the commands.
    pub commit: BoxFuture<'static, Result<Vec<(usize, RowResult)>, RequestError>>,
}

impl Ledger {
    /// Queues the commands that lease the rows of `request`. It fails unless this replica still leads
    /// in the term of their batch.
    pub(super) fn propose_lease(
        &self,
        request: LeaseRequest,
        now: Timestamp,
    ) -> Result<LeaseProposal, RequestError> {
        let (term, settings) = (request.header.id.term, self.get_settings());
        self.require_leadership()?;
        let settings = LeaseSettings {
            now,
            report_time: self.compute_report_time(now),
            fee_cents: settings.fee_cents,
            clock_skew_bound_ms: settings.clock_skew_bound_ms,
            seed: self.challenge_seed,
        };
        let network = self.batch_network.clone();
        let send_to_members = move |lease: &BatchLease, message: &MemberMessage| {
            network.send_to_members(lease.header.group, lease.member_mask, message)
        };
        // The lock also keeps the commands in the order of their tokens.
        let mut assigner = self.lease_assigner.lock();
        if self.status.borrow().term != term {
            return Err(RequestError::NotLeader);
        }
        let assignment = {
            let state = &self.shared.core.lock().state;
            assigner.assign_leases(state, request, settings)
        };
        let proposals = Vec::from_iter(assignment.proposals.into_iter().map(|assigned| {
            let lease = assigned.command.lease.clone();
            let commit = (self.replica).propose(Command::GrantLease(assigned.command).encode());
            if assigned.is_reserved {
                let start = MemberMessage::Start {
                    lease: lease.clone(),
                    admitted_rows: None,
                };
                send_to_members(&lease, &start);
            }
            (lease, assigned.is_reserved, commit)
        }));
        drop(assigner);

        let assigner = self.lease_assigner.clone();
        let commit = async move {
            let (mut row_results, mut is_outcome_known) = (Vec::new(), true);
            let mut is_any_appended = false;
            for (lease, is_started, commit) in proposals {
                let result = commit.await;
                assigner.lock().end_proposal(&lease);
                is_any_appended |= !matches!(result, Err(ProposeError::NotLeader(_)));
                let Ok(CommandResult::Granted(results)) = result else {
                    is_outcome_known = false;
                    continue;
                };
                let results = Vec::from_iter(lease.rows.iter().zip(results));
                let admitted_rows = RowSet::from_iter(
                    (results.iter()).filter_map(|(index, result)| result.is_ok().then_some(*index)),
                );
                let start_label = if is_started { "early" } else { "late" };
                metrics::counter!("bulwark_ledger_batch_leases_total", "start" => start_label)
                    .increment(1);
                if is_started {
                    let commit = MemberMessage::Commit {
                        token: lease.token,
                        lease_digest: lease.compute_digest(),
                        admitted_rows,
                    };
                    send_to_members(&lease, &commit);
                } else if !admitted_rows.is_empty() {
                    let start = MemberMessage::Start {
                        lease: Arc::clone(&lease),
                        admitted_rows: Some(admitted_rows),
                    };
                    send_to_members(&lease, &start);
                }
                row_results.extend(results.into_iter().map(|(row_index, result)| {
                    let record = result.map(|job| JobRecord {
                        header: job.header.clone(),
                        fee_cents: settings.fee_cents,
                        state: JobState::Leased,
                    });
                    (row_index, record)
                }));
            }
            match (is_outcome_known, is_any_appended) {
                (true, _) => Ok(row_results),
                (false, true) => Err(RequestError::OutcomeUnknown),
                (false, false) => Err(RequestError::NotLeader),
            }
        };
        Ok(LeaseProposal {
            refusals: assignment.refusals,
            commit: Box::pin(commit),
        })
    }

    pub(super) fn list_group_capacities(&self, now: Timestamp) -> Vec<GroupCapacity> {
        let report_time = self.compute_report_time(now);
        let mut assigner = self.lease_assigner.lock();
        let term = self.status.borrow().term;
        let state = &self.shared.core.lock().state;
        assigner.enter_term(state, term);
        assigner.list_capacities(state, report_time)
    }

    /// Returns a receiver that changes with the groups' capacities and the collectable jobs.
    pub(super) fn watch_groups(&self) -> watch::Receiver<()> {
        self.shared.state_changes.subscribe()
    }
}
