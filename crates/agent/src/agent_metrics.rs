//! The agent's Prometheus metrics, registered once.

use std::time::Duration;

use bulwark_messages::ledger_api::JobRecord;
use bulwark_types::options::Priority;
use metrics::{Counter, Histogram, counter, histogram};

use crate::{
    shard::Shard,
    shards::Shards,
    submit_error::{PolicyUnavailable, SubmitError},
};

pub struct AgentMetrics {
    accepted_submissions: Counter,
    incomplete_submissions: Counter,
    conflicting_submissions: Counter,
    overloaded_submissions: Counter,
    deferred_submissions: Counter,
    contributor_failures: Counter,
    policy_failures: Counter,
    unknown_submissions: Counter,
    submission_duration: Histogram,
    pub delivered_callbacks: Counter,
    pub failed_callbacks: Counter,
}

impl AgentMetrics {
    pub fn register() -> Self {
        let submissions =
            |outcome| counter!("bulwark_agent_submissions_total", "outcome" => outcome);
        let callbacks =
            |outcome| counter!("bulwark_agent_callback_attempts_total", "outcome" => outcome);
        Self {
            accepted_submissions: submissions("accepted"),
            incomplete_submissions: counter!("bulwark_agent_incomplete_submissions_total"),
            conflicting_submissions: submissions("conflict"),
            overloaded_submissions: submissions("overloaded"),
            deferred_submissions: submissions("deferred"),
            contributor_failures: submissions("contributor_failed"),
            policy_failures: submissions("policy_unavailable"),
            unknown_submissions: submissions("unknown"),
            submission_duration: histogram!("bulwark_agent_submission_duration_seconds"),
            delivered_callbacks: callbacks("delivered"),
            failed_callbacks: callbacks("failed"),
        }
    }

    /// Counts the job that a request has just saved if it is incomplete. A retry saves none.
    pub fn record_new_job(&self, record: &JobRecord, shard: &Shard) {
        if !record.header.get_missing_contributors().is_empty() {
            shard.unreported_submissions.lock().incomplete_count += 1;
            self.incomplete_submissions.increment(1);
        }
    }

    /// Counts a submission that gets 503, at whichever step. A shard that answers can report it to the dashboard.
    pub fn record_unknown_outcome(&self, shards: &Shards) {
        self.unknown_submissions.increment(1);
        if let Some(shard) = shards.values().min_by_key(|shard| !shard.is_responsive()) {
            shard.unreported_submissions.lock().unknown_count += 1;
        }
    }

    /// Counts `result` in this agent's metrics, and for the next heartbeat to `shard`, unless its outcome is unknown.
    pub fn record_submission(
        &self,
        result: &Result<JobRecord, SubmitError>,
        priority: Priority,
        duration: Duration,
        shard: &Shard,
    ) {
        if priority == Priority::Live {
            self.submission_duration.record(duration);
        }
        let counts = &mut *shard.unreported_submissions.lock();
        let counter = match result {
            Ok(_) => &self.accepted_submissions,
            Err(
                SubmitError::Moved
                | SubmitError::InvalidField(_)
                | SubmitError::HoldFunded
                | SubmitError::Unknown(_)
                | SubmitError::Mismatch(_),
            ) => return,
            Err(SubmitError::Conflict | SubmitError::OutcomeLost(_)) => {
                &self.conflicting_submissions
            }
            Err(SubmitError::Overloaded { .. }) if priority == Priority::Background => {
                &self.deferred_submissions
            }
            Err(SubmitError::Overloaded { .. }) => {
                counts.overloaded_count += 1;
                &self.overloaded_submissions
            }
            Err(SubmitError::Contributor { .. }) => {
                counts.contributor_failed_count += 1;
                &self.contributor_failures
            }
            Err(SubmitError::Policy(error)) => {
                // An unknown name is the client's mistake.
                counts.policy_unavailable_count +=
                    u64::from(*error != PolicyUnavailable::UnknownName);
                &self.policy_failures
            }
        };
        counter.increment(1);
    }
}
