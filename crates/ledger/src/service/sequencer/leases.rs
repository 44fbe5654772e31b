//! Proposes the lease of ready rows, and acts on each row's result.

use std::collections::BTreeMap;

use bulwark_admission::Refusal;
use bulwark_sequencer::{ReadyRows, RowError};
use bulwark_types::time::Timestamp;
use futures::FutureExt;

use super::{CheckOutcome, Event, Leadership, Requests};
use crate::{
    command::{NewJob, RowRefusal},
    service::{RequestError, batch_leases::RowResult},
    state::{JobKey, LeaseRequest, ReadyRow},
};

/// The end of one proposal.
pub(super) struct Commit {
    proposed_at: Timestamp,
    /// By row index.
    keys: BTreeMap<usize, JobKey>,
    results: Result<Vec<(usize, RowResult)>, RequestError>,
}

fn build_new_job(requests: &Requests) -> NewJob {
    let submission = &requests.submission;
    NewJob {
        request: submission.request.clone(),
        reference: submission.header.reference.clone(),
        claim: submission.claim.clone(),
        timeout_ms: submission.timeout_ms,
        has_callback: submission.has_callback,
        route_revision: submission.route_revision,
        checked_sequence: requests.checked_sequence,
    }
}

impl Leadership<'_> {
    pub(super) fn propose_rows(&mut self, ready: ReadyRows<JobKey>) -> Result<(), RequestError> {
        let rows = (ready.rows.iter()).map(|&(row_index, key, application)| ReadyRow {
            row_index,
            application,
            new_job: self.jobs[&key].requests.as_ref().map(build_new_job),
        });
        let request = LeaseRequest {
            header: ready.header,
            member_mask: ready.member_mask,
            inputs: ready.inputs,
            rows: rows.collect(),
        };
        let proposal = self.ledger.propose_lease(request, self.now)?;
        let mut keys = BTreeMap::from_iter(
            ready
                .rows
                .iter()
                .map(|&(row_index, key, _)| (row_index, key)),
        );
        for (row_index, refusal) in proposal.refusals {
            let key = keys
                .remove(&row_index)
                .expect("a refusal names a ready row");
            self.handle_result(key, Err(refusal));
        }
        if keys.is_empty() {
            return Ok(());
        }
        keys.values().for_each(|&key| self.set_proposed(key, true));
        let proposed_at = self.now;
        let build_event = move |results| {
            Event::Commit(Commit {
                proposed_at,
                keys,
                results,
            })
        };
        self.tasks.push(proposal.commit.map(build_event).boxed());
        Ok(())
    }

    pub(super) fn handle_commit(&mut self, commit: Commit) {
        let results = match commit.results {
            Ok(results) => results,
            Err(error) => {
                let outcome =
                    matches!(error, RequestError::NotLeader).then_some(CheckOutcome::NotLeader);
                let keys = commit.keys.into_values();
                return keys.for_each(|key| self.end_job(key, outcome.clone()));
            }
        };
        self.sequencer
            .record_commit(self.now.get_ms_since(commit.proposed_at), self.now);
        for (row_index, result) in results {
            self.handle_result(commit.keys[&row_index], result);
        }
    }

    fn set_proposed(&mut self, key: JobKey, is_proposed: bool) {
        let job = self.jobs.get_mut(&key).expect("the job is pending");
        job.is_proposed = is_proposed;
        if let Some(requests) = &mut job.requests {
            requests.proposed_at = is_proposed.then_some(self.now);
        }
    }

    fn handle_result(&mut self, key: JobKey, result: RowResult) {
        let outcome = match result {
            Ok(record) => return self.end_job(key, Some(CheckOutcome::Saved(record.into()))),
            Err(RowRefusal::NoStock | RowRefusal::OutdatedBooks(_)) => {
                self.view_expires_at = self.now;
                self.set_proposed(key, false);
                return self.sequencer.repeat_row(key, self.now);
            }
            Err(RowRefusal::PossibleDuplicate) => Some(CheckOutcome::PossibleDuplicate),
            Err(RowRefusal::OtherLenders | RowRefusal::Claim(_)) => Some(CheckOutcome::Superseded),
            Err(RowRefusal::PastCutoff) => {
                Some(CheckOutcome::Refused(RowError::Overloaded(Refusal::Cutoff)))
            }
            Err(RowRefusal::NotCollectable) => None,
            Err(RowRefusal::Malformed) => {
                tracing::warn!(job = %key.job_id, "the state refuses a collected row as malformed");
                None
            }
        };
        self.postpone_saved_job(key);
        self.end_job(key, outcome);
    }
}
