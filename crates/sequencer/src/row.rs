//! One check that needs a lease, and why it can end without one.

use std::sync::Arc;

use bulwark_admission::Refusal;
use bulwark_messages::{agent_api::ContributionFailure, batch_api::CheckSubmission};
use bulwark_types::{
    ids::{BankId, GroupId},
    job::JobHeader,
    outage::{compute_collection_time_ms, get_max_missing_count},
    time::Timestamp,
};

use crate::timing::MAX_NAMED_COLLECTION_MS;

/// A validated check.
#[derive(Debug, Clone)]
pub struct Row {
    /// Its header has a subject, and its envelope a key for each asked bank.
    pub submission: Arc<CheckSubmission>,
    /// The index of the submitter's agent that is asked first for the application.
    pub agent_index: u8,
    /// The triple blocks that one evaluation consumes.
    pub block_count: u64,
    /// The deadline less the clock-skew bound.
    pub cutoff: Timestamp,
    /// `None` until the job has had a committed lease.
    pub saved_job: Option<SavedJob>,
}

/// What the log has of a job that is collected again.
#[derive(Debug, Clone)]
pub struct SavedJob {
    /// The `attempt` of its next lease.
    pub attempt: u8,
    /// The group of its last lease.
    pub last_group: GroupId,
    /// The banks that were missing from that lease.
    pub missing_banks: Vec<BankId>,
    /// The groups that cannot evaluate it.
    pub excluded_groups: Vec<GroupId>,
}

/// Why a row has ended without a lease.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    /// Status 429.
    #[error("the shard cannot finish the check before its deadline")]
    Overloaded(Refusal),
    /// Status 424. Every later variant is status 503.
    #[error("contributor {} {}", .0, .1.detail)]
    Contributor(BankId, ContributionFailure),
    /// A contributor needs an answer of the ledger, or a key of the submitter.
    #[error("contributor {0} {1}")]
    ContributorNotReady(BankId, String),
    /// Every vote of this bank came from a book that the shard does not admit, or from a fenced agent.
    #[error("the shard has yet to accept the book of {0}, or the holds of its agent")]
    OutdatedBook(BankId),
    /// The submitter's own agents have failed, with this cause.
    #[error("no agent of the submitter has sealed the application: {0}")]
    NoApplication(String),
    /// No group that the submitter may use can read all inputs.
    #[error(
        "too few members of each group have the policy and the same keys as the banks; \
         an operator has yet to install a revision or a policy file"
    )]
    NoEvaluators,
}

impl Row {
    /// Returns whether this row, which has waited for the row of `first` with the same key, ends with that row's
    /// `error`. It does not while it has more time than that row had.
    pub fn shares_error(&self, first: &JobHeader, error: &RowError, now: Timestamp) -> bool {
        let header = self.get_header();
        // Only the first request's salt opens its retry delay.
        let has_retry_delay =
            matches!(error, RowError::Contributor(_, failure) if failure.retry_delay.is_some());
        header.request_digest == first.request_digest
            && !has_retry_delay
            && (header.deadline <= first.deadline
                || now >= self.get_arrival_time().add_ms(self.get_collection_ms()))
    }

    /// Returns when the request has reached its agent.
    pub(crate) fn get_arrival_time(&self) -> Timestamp {
        (self.get_header().deadline).subtract_ms(self.submission.timeout_ms.into())
    }

    pub(crate) fn get_header(&self) -> &JobHeader {
        &self.submission.header
    }

    /// Returns how long each bank has to answer.
    pub(crate) fn get_collection_ms(&self) -> u64 {
        let collection_ms = compute_collection_time_ms(self.submission.timeout_ms.into());
        match self.get_header().is_consortium_wide() {
            true => collection_ms,
            false => collection_ms.min(MAX_NAMED_COLLECTION_MS),
        }
    }

    pub(crate) fn get_max_missing_count(&self) -> usize {
        match self.get_header().is_consortium_wide() {
            true => get_max_missing_count(self.get_header().contributors.len()),
            false => 0,
        }
    }
}
