//! Why a check has no contribution from a bank.

use bulwark_types::subject::SealedRetryDelay;
use serde::{Deserialize, Serialize};

/// Why a submitter has no contribution from a bank.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContributionFailure {
    /// What a program branches on.
    pub reason: ContributionFailureReason,
    /// The cause, for a person.
    pub detail: String,
    /// For an exhausted budget that time will restore.
    pub retry_delay: Option<SealedRetryDelay>,
}

/// The kind of a contributor's failure. Later versions may add values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ContributionFailureReason {
    /// The submitter has no query left for this borrower.
    BudgetExhausted,
    /// The bank has not approved the policy.
    PolicyNotApproved,
    /// The bank cannot read its positions.
    SourceUnavailable,
    /// The bank cannot write its query budget or its audit log.
    StorageFailed,
    /// The bank needs an answer of the ledger, and has none.
    LedgerUnavailable,
    /// The request arrived after the job's deadline.
    DeadlinePassed,
    /// The bank's topology does not have the batch's group or shard.
    InvalidCandidates,
    /// The request is malformed, or contradicts itself or the bank's settings.
    InvalidRequest,
    /// The bank did not answer in time. The submitter reports this.
    NoAnswer,
    /// The bank's answer is malformed. The submitter reports this.
    InvalidResponse,
}

impl ContributionFailureReason {
    /// The reasons that a contributor itself gives.
    pub const REFUSALS: [Self; 8] = [
        Self::BudgetExhausted,
        Self::PolicyNotApproved,
        Self::SourceUnavailable,
        Self::StorageFailed,
        Self::LedgerUnavailable,
        Self::DeadlinePassed,
        Self::InvalidCandidates,
        Self::InvalidRequest,
    ];

    /// Returns whether the bank itself has failed, whoever asks and whatever the job is.
    pub fn is_outage(self) -> bool {
        matches!(self, Self::SourceUnavailable | Self::StorageFailed)
    }

    /// Returns whether the agent may be late or cut off, which the ledger must confirm.
    pub fn may_be_lateness(self) -> bool {
        matches!(self, Self::DeadlinePassed | Self::LedgerUnavailable)
    }

    /// Returns the name in problem documents, audit records and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::BudgetExhausted => "budget_exhausted",
            Self::PolicyNotApproved => "policy_not_approved",
            Self::SourceUnavailable => "source_unavailable",
            Self::StorageFailed => "storage_failed",
            Self::LedgerUnavailable => "ledger_unavailable",
            Self::DeadlinePassed => "deadline_passed",
            Self::InvalidCandidates => "invalid_candidates",
            Self::InvalidRequest => "invalid_request",
            Self::NoAnswer => "no_answer",
            Self::InvalidResponse => "invalid_response",
        }
    }
}
