//! The task of one `SubmitCheck`: the lookup of its key, its validation, and its answer.
//!
//! Invariant: a refusal stands only if a later linearizable read finds no job of the key.

use std::sync::Arc;

use bulwark_admission::RETRY_AFTER_MS;
use bulwark_messages::{batch_api::CheckSubmission, ledger_api::BankResponse};
use bulwark_sequencer::{Row, RowError};
use bulwark_types::{
    TIMEOUT_RANGE_MS, batch::EncryptedRequest, ids::AgentId, job::JobHeader, time::Timestamp,
};
use tokio::sync::oneshot;

use super::{CheckOutcome, CheckRequest};
use crate::{
    service::{
        Ledger, RequestError,
        validation::{JobTerms, check_ownership, require},
    },
    state::JobKey,
};

/// The log refuses a row that has no job only if thousands of jobs have ended during its proposal.
const MAX_PROPOSAL_COUNT: usize = 3;

fn build_refusal(error: RowError) -> BankResponse {
    match error {
        RowError::Overloaded(refusal) => {
            metrics::counter!("bulwark_ledger_refused_jobs_total", "reason" => refusal.get_label())
                .increment(1);
            BankResponse::Overloaded {
                retry_after_ms: RETRY_AFTER_MS,
            }
        }
        RowError::Contributor(bank, failure) => BankResponse::ContributorFailed(bank, failure),
        error => BankResponse::Unavailable(error.to_string()),
    }
}

impl Ledger {
    pub(in crate::service) async fn submit_check(
        &self,
        agent: AgentId,
        submission: Arc<CheckSubmission>,
    ) -> Result<BankResponse, RequestError> {
        let (header, route_revision) = (&submission.header, submission.route_revision);
        check_ownership(&(self.get_view)(), self.shard, agent.bank, header)?;
        tracing::debug!(target: "timeline", job = %header.job_id, "submission received");
        let mut proposal_count = 0;
        while proposal_count < MAX_PROPOSAL_COUNT {
            let checked_sequence = self.find_checked_sequence(header).await?;
            let mut refusal = None;
            if let Some(sequence) = checked_sequence {
                match self.check_submission(&submission, self.wait_for_leader_time().await?) {
                    Err(error) => refusal = Some(Err(error)),
                    Ok(terms) => match self
                        .sequence_check(agent, &submission, terms, sequence)
                        .await?
                    {
                        CheckOutcome::Saved(record) => {
                            return self.confirm_admission(*record, terms.cutoff).await;
                        }
                        CheckOutcome::Refused(error) => refusal = Some(Ok(error)),
                        CheckOutcome::Superseded => continue,
                        CheckOutcome::PossibleDuplicate => {}
                        CheckOutcome::NotLeader => return Err(RequestError::NotLeader),
                    },
                }
            }
            if !self
                .is_key_still_free(header, route_revision, checked_sequence)
                .await?
                && let Some(response) = self.answer_retry(header, route_revision).await?
            {
                return Ok(response);
            }
            if let Some(refusal) = refusal {
                return refusal.map(build_refusal);
            }
            proposal_count += 1;
        }
        Err(RequestError::OutcomeUnknown)
    }

    pub(super) fn check_submission(
        &self,
        submission: &CheckSubmission,
        now: Timestamp,
    ) -> Result<JobTerms, RequestError> {
        let CheckSubmission {
            header, timeout_ms, ..
        } = submission;
        require!(
            header.has_unique_id()
                && header.candidates.is_empty()
                && header.get_missing_contributors().is_empty(),
            "the header must have a unique job_id, and neither candidates nor missing_contributors"
        );
        require!(
            TIMEOUT_RANGE_MS.contains(timeout_ms),
            "timeout_ms is {timeout_ms}, expected {TIMEOUT_RANGE_MS:?}"
        );
        let (length, expected_length) = (submission.request.0.len(), EncryptedRequest::LENGTH);
        require!(
            length == expected_length,
            "request has {length} bytes, expected {expected_length}"
        );
        require!(
            submission
                .borrower
                .is_well_formed(header.contributors.len()),
            "borrower is too long, or does not have one wrapped key for each contributor"
        );
        if let Some(claim) = &submission.claim {
            self.check_claim(header.submitter, claim)?;
        }
        // Its job may have been lost, and a second one before the deadline would have the same ID.
        let arrived_at = header.deadline.subtract_ms((*timeout_ms).into());
        let may_be_lost = now < header.deadline && {
            let state = &self.shared.core.lock().state;
            !state.forced_recovery_ids.is_empty() && arrived_at < state.complete_since
        };
        require!(
            !may_be_lost,
            "the request may precede a recovery of the shard; repeat it"
        );
        self.check_new_job(header, submission.route_revision, now)
    }

    async fn sequence_check(
        &self,
        agent: AgentId,
        submission: &Arc<CheckSubmission>,
        terms: JobTerms,
        checked_sequence: u64,
    ) -> Result<CheckOutcome, RequestError> {
        let row = Row {
            submission: submission.clone(),
            agent_index: agent.index,
            block_count: terms.block_count,
            cutoff: terms.cutoff,
            saved_job: None,
        };
        let (responder, outcome) = oneshot::channel();
        drop(self.check_queue.sender.send(CheckRequest {
            row,
            checked_sequence,
            responder,
        }));
        outcome.await.map_err(|_| RequestError::OutcomeUnknown)
    }

    /// Returns true only if the key has neither a job nor moved, linearizably. It reads no disk, and concurrent
    /// calls share one round trip, so a refusal is cheap.
    async fn is_key_still_free(
        &self,
        header: &JobHeader,
        route_revision: u64,
        checked_sequence: Option<u64>,
    ) -> Result<bool, RequestError> {
        let Some(checked_sequence) = checked_sequence else {
            return Ok(false);
        };
        self.replica.wait_for_linearizable_read().await?;
        let (key, state) = (
            JobKey::from_submission(header),
            &self.shared.core.lock().state,
        );
        Ok(state.is_absent_since(key, checked_sequence)
            && state.check_route(key.job_id, route_revision).is_ok())
    }
}
