//! Turns a valid request into a saved job.
//!
//! Every error but [`SubmitError::Unknown`] means two things: this request saved nothing, and a
//! linearizable read found no job that the request repeats.

mod batch;
mod claims;
mod collection;
mod request;
mod single;

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::JobRecord;
use bulwark_submitter::NewCheck;
use bulwark_types::{
    ids::{Digest, JobId},
    outage::compute_collection_time_ms,
    policy::Policy,
    record::MemberRole,
    slot_table::Route,
};
use futures::FutureExt;
use tokio::time::Instant;

use crate::{
    agent::Agent,
    ledger::{LedgerError, expect_key_job},
    pending_submissions::SubmitResult,
    policies::DIRECTORY_TIMEOUT,
    revisions::describe_unreachable_bank,
    shard::{Shard, ShardView},
    submit_error::SubmitError,
    validation::{Check, FieldError},
};

/// The longest wait for named contributors, which also get at most two thirds of the job's timeout.
const MAX_COLLECTION_TIME: Duration = Duration::from_secs(10);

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
    let job_id = route.submission_id;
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
        None if agent.uses_batches => submission.submit_to_leader().await,
        None if submission.check.request.options.hold.is_some() => Err(SubmitError::InvalidField(
            FieldError::new("hold", "needs batches"),
        )),
        None if submission.check.request.application.has_payoff()
            || submission.check.request.borrower_ids.len() > 1
            || submission
                .select_policy()
                .is_ok_and(|policy| policy.position_grid.is_some()) =>
        {
            Err(SubmitError::InvalidField(FieldError::new(
                "application",
                "a payoff, a co-borrower or a grid needs batches",
            )))
        }
        None => submission.wait_for_result().await,
    };
    agent
        .metrics
        .record_submission(&result, arrived_at.elapsed(), agent.get_job_shard(job_id));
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

/// Returns the answer to a request whose job ID is taken, or `None` if the ID is free.
async fn find_saved_job(
    shard: &Shard,
    job_id: JobId,
    route_revision: u64,
    request_digest: Digest,
) -> Option<SubmitResult> {
    let response = shard.ledger.find_submission(job_id, route_revision).await;
    answer_retry(response.and_then(expect_key_job), request_digest)
}

impl Submission {
    async fn find_saved_job(&self, shard: &Shard) -> Option<SubmitResult> {
        find_saved_job(shard, self.job_id, self.route_revision, self.request_digest).await
    }

    fn get_collection_time(&self) -> Duration {
        let time = Duration::from_millis(compute_collection_time_ms(self.check.timeout_ms.into()));
        match self.check.is_consortium_wide {
            true => time,
            false => time.min(MAX_COLLECTION_TIME),
        }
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
        let deadline = self.arrived_at + self.get_collection_time();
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
