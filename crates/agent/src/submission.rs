//! Hands a valid request to its shard's leader, which joins repeats, admits the check and collects its inputs.
//!
//! Every error but [`SubmitError::Unknown`] means two things: this request saved nothing, and a
//! linearizable read found no job that the request repeats.

mod claims;

use std::{sync::Arc, time::Duration};

use bulwark_admission::RETRY_AFTER_MS;
use bulwark_messages::ledger_api::JobRecord;
use bulwark_submitter::NewCheck;
use bulwark_types::{
    TIMEOUT_RANGE_MS,
    ids::{Digest, JobId},
    outage::compute_collection_time_ms,
    policy::Policy,
    record::MemberRole,
    slot_table::Route,
    time::Timestamp,
};
use futures::FutureExt;
use tokio::time::Instant;

use crate::{
    agent::Agent,
    ledger::{CheckAnswer, LedgerError, expect_key_job},
    policies::DIRECTORY_TIMEOUT,
    revisions::describe_unreachable_bank,
    shard::{Shard, ShardView},
    submit_error::SubmitError,
    validation::Check,
};

/// The longest wait for a newer directory, which also gets at most two thirds of the job's timeout.
const MAX_REFRESH_TIME: Duration = Duration::from_secs(10);

type SubmitResult = Result<JobRecord, SubmitError>;

/// One request on its way to the ledger.
struct Submission {
    agent: Arc<Agent>,
    job_id: JobId,
    route_revision: u64,
    request_digest: Digest,
    check: Check,
    arrived_at: Instant,
}

/// Saves the job of `check` at the owner of `route`, or returns the saved job that `check` repeats.
pub async fn submit_check(
    agent: &Arc<Agent>,
    route: &Route,
    request_digest: Digest,
    check: Check,
    arrived_at: Instant,
) -> SubmitResult {
    let (job_id, priority) = (route.submission_id, check.request.options.priority);
    tracing::debug!(target: "timeline", submission_id = %job_id, "request received");
    let submission = Submission {
        agent: agent.clone(),
        job_id,
        route_revision: route.revision,
        request_digest,
        check,
        arrived_at,
    };
    let result = match answer_retry(agent.find_previous_job(route).await, request_digest) {
        Some(result) => result,
        // The submission outlives a client that disconnects.
        None => (tokio::spawn(submission.send_with_refresh()).await)
            .unwrap_or_else(|error| Err(SubmitError::Unknown(error.to_string()))),
    };
    agent.metrics.record_submission(
        &result,
        priority,
        arrived_at.elapsed(),
        agent.get_job_shard(job_id),
    );
    result
}

/// Returns the answer to a request whose key has had `lookup`, or `None` if that found no job.
fn answer_retry(
    lookup: Result<Option<JobRecord>, LedgerError>,
    request_digest: Digest,
) -> Option<SubmitResult> {
    match lookup.transpose()? {
        Ok(record) if record.header.request_digest == request_digest => Some(Ok(record)),
        Ok(_) => Some(Err(SubmitError::Conflict)),
        Err(error) => Some(Err(error.into())),
    }
}

/// Returns whether retention can free the key of a job with `job_deadline` before `deadline`, until which a delayed attempt is admitted.
fn may_be_deleted_before(
    job_deadline: Timestamp,
    deadline: Timestamp,
    retention_seconds: Option<u64>,
) -> bool {
    let earliest_decision = job_deadline.subtract_ms((*TIMEOUT_RANGE_MS.end()).into());
    job_deadline < deadline
        && retention_seconds
            .is_some_and(|seconds| earliest_decision.add_ms(1000 * seconds) < deadline)
}

impl Submission {
    async fn send_with_refresh(self) -> SubmitResult {
        let shard = self.agent.get_job_shard(self.job_id);
        self.wait_for_ledger_clock(shard).await?;
        let mut had_unknown_outcome = false;
        let mut result = self.send_check(shard, &mut had_unknown_outcome).await;
        // The shard's directory can be newer than this agent's.
        if matches!(result, Err(SubmitError::Mismatch(_))) && self.refresh_view(shard).await {
            result = self.send_check(shard, &mut had_unknown_outcome).await;
        }
        match result {
            Err(SubmitError::Mismatch(cause)) => Err(SubmitError::Unknown(cause)),
            Err(
                // Retention can free the key before a delayed attempt arrives.
                SubmitError::Conflict
                | SubmitError::OutcomeLost(_)
                | SubmitError::Overloaded { .. }
                | SubmitError::Contributor { .. }
                | SubmitError::Policy(_)
                | SubmitError::InvalidField(_),
            ) if had_unknown_outcome => Err(LedgerError::RefusedAfterUnknownOutcome.into()),
            result => result,
        }
    }

    /// Sets `had_unknown_outcome` if a call that got no answer may still save the job.
    async fn send_check(&self, shard: &Shard, had_unknown_outcome: &mut bool) -> SubmitResult {
        let (agent, view) = (&self.agent, self.get_view(shard).await?);
        let permit = shard.check_permits.try_acquire();
        let submission = self.select_policy().and_then(|policy| {
            self.check_membership(shard, &view)?;
            (self.check.request.application.check_new_loan(&policy.rules))
                .map_err(|error| SubmitError::InvalidField(error.into()))?;
            if permit.is_err() {
                let retry_after_ms = RETRY_AFTER_MS;
                return Err(SubmitError::Overloaded { retry_after_ms });
            }
            Ok(agent.submitter.build_submission(
                &agent.get_topology(),
                &agent.get_secret(),
                &self.resolve_check(&view, &policy),
                &mut rand::rng(),
            ))
        });
        let submission = match submission {
            Ok(submission) => submission,
            Err(error) => return self.find_saved_job(shard).await.unwrap_or(Err(error)),
        };
        let retention_seconds = view.configuration.settings.retention_seconds;
        let (job_id, deadline) = (submission.header.job_id, submission.header.deadline);
        let request_key = agent.get_secret().derive_request_key(&submission.header);
        tracing::debug!(target: "timeline", job = %job_id, submission_id = %self.job_id, "check sent");
        match self
            .send_submission(shard, submission, had_unknown_outcome)
            .await?
        {
            CheckAnswer::Saved(record) => {
                // The job of an earlier request has another ID.
                if record.header.job_id == job_id {
                    agent.metrics.record_new_job(&record, shard);
                } else if *had_unknown_outcome
                    && may_be_deleted_before(record.header.deadline, deadline, retention_seconds)
                {
                    return Err(LedgerError::RefusedAfterUnknownOutcome.into());
                }
                Ok(*record)
            }
            CheckAnswer::Conflict => Err(SubmitError::Conflict),
            CheckAnswer::Overloaded { retry_after_ms } => {
                Err(SubmitError::Overloaded { retry_after_ms })
            }
            CheckAnswer::ContributorFailed(bank, failure) => Err(SubmitError::Contributor {
                bank,
                reason: failure.reason,
                cause: failure.detail,
                retry_after_seconds: failure.retry_delay.and_then(|delay| {
                    let salt = request_key.derive_salt(self.check.request.options.get_hold_id());
                    salt.open_retry_delay(delay)
                }),
            }),
            CheckAnswer::Unavailable(cause) => Err(SubmitError::Unknown(cause)),
            CheckAnswer::Rejected(error) => Err(SubmitError::Mismatch(error.to_string())),
        }
    }

    /// Returns the answer to a request whose job ID is taken, or `None` if the ID is free.
    async fn find_saved_job(&self, shard: &Shard) -> Option<SubmitResult> {
        let lookup = (shard.ledger).find_submission(self.job_id, self.route_revision);
        answer_retry(lookup.await.and_then(expect_key_job), self.request_digest)
    }

    async fn get_view(&self, shard: &Shard) -> Result<Arc<ShardView>, SubmitError> {
        let view = shard.get_view(self.arrived_at + DIRECTORY_TIMEOUT);
        (shard
            .ledger
            .fail_if_down(view.map(Ok::<_, LedgerError>))
            .await?)
            .ok_or_else(|| SubmitError::Unknown(format!("shard {} has not answered", shard.id)))
    }

    /// Returns whether a newer directory has arrived while the check can still use it.
    async fn refresh_view(&self, shard: &Shard) -> bool {
        let time = Duration::from_millis(compute_collection_time_ms(self.check.timeout_ms.into()));
        let deadline = self.arrived_at + time.min(MAX_REFRESH_TIME);
        shard.refresh_view(deadline).await.is_some()
    }

    /// Waits for an estimate of ledger time that no suspension of the host has outdated.
    async fn wait_for_ledger_clock(&self, shard: &Shard) -> Result<(), SubmitError> {
        if self.get_view(shard).await?.may_precede_suspension() {
            self.refresh_view(shard).await;
        }
        Ok(())
    }

    fn select_policy(&self) -> Result<Arc<Policy>, SubmitError> {
        (self.agent.select_policy(&self.check.policy_name)).map_err(SubmitError::Policy)
    }

    /// Checks that the bank is a member, and that the agent knows each bank without which the check would fail.
    fn check_membership(&self, shard: &Shard, view: &ShardView) -> Result<(), SubmitError> {
        let bank = self.agent.bank;
        let cause = if *self.agent.get_record().get_role(bank) == MemberRole::Inactive {
            Some(format!(
                "{bank} is no member until the authority activates it"
            ))
        } else if self.check.is_consortium_wide {
            describe_unreachable_bank(&self.agent, shard, view)
        } else {
            None
        };
        cause.map_or(Ok(()), |cause| Err(SubmitError::Mismatch(cause)))
    }

    fn resolve_check<'a>(&'a self, view: &ShardView, policy: &'a Policy) -> NewCheck<'a> {
        let check = &self.check;
        NewCheck {
            submission_id: self.job_id,
            route_revision: self.route_revision,
            request_digest: self.request_digest,
            arrival_time: view.clock.get_time_at(self.arrived_at),
            timeout_ms: check.timeout_ms,
            policy,
            // A consortium-wide check asks the shard's lenders, whichever revision this agent has.
            asked_banks: match check.is_consortium_wide {
                true => view.configuration.settings.banks.iter().copied().collect(),
                false => check.contributors.clone(),
            },
            is_consortium_wide: check.is_consortium_wide,
            request: &check.request,
            reference: check.reference.as_deref(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_job_is_final_unless_retention_can_end_before_the_deadline() {
        let job_deadline = Timestamp(1_000_000);
        for (delay_ms, retention_seconds, expected) in [
            (86_400_000, None, false),
            (5000, Some(86_400), false),
            (0, Some(1), false),
            (5000, Some(1), true),
            (86_400_000, Some(86_400), true),
        ] {
            let deadline = job_deadline.add_ms(delay_ms);
            let result = may_be_deleted_before(job_deadline, deadline, retention_seconds);
            assert_eq!(result, expected, "{delay_ms} ms, {retention_seconds:?}");
        }
    }
}
