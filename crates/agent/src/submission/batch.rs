//! Hands a check to its shard's leader, which joins repeats, admits the check and collects its inputs.

use super::{Submission, SubmitResult};
use crate::{
    ledger::{CheckAnswer, LedgerError},
    shard::Shard,
    submit_error::SubmitError,
};

impl Submission {
    /// The submission outlives a client that disconnects.
    pub(super) async fn submit_to_leader(self) -> SubmitResult {
        let task = tokio::spawn(async move { self.send_with_refresh().await });
        (task.await).unwrap_or_else(|error| Err(SubmitError::Unknown(error.to_string())))
    }

    async fn send_with_refresh(&self) -> SubmitResult {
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
                SubmitError::Overloaded { .. }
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
        let submission = self.select_policy().and_then(|policy| {
            self.check_membership(shard, &view)?;
            (self.check.request.application.check_new_loan(&policy.rules))
                .map_err(|error| SubmitError::InvalidField(error.into()))?;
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
        let job_id = submission.header.job_id;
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
                refused_candidate: None,
            }),
            CheckAnswer::Unavailable(cause) => Err(SubmitError::Unknown(cause)),
            CheckAnswer::Rejected(error) => Err(SubmitError::Mismatch(error.to_string())),
        }
    }
}
