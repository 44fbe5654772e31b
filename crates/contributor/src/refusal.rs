//! Why this bank does not contribute.

use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason},
    batch_api::RowFailure,
};
use bulwark_sealing::{DecryptError, SealError};
use bulwark_types::{
    applicants::ApplicantError,
    batch::RowSet,
    borrower_id::BorrowerIdError,
    ids::{Digest, GroupId, ShardId},
    policy::PolicyId,
};

/// The journal is not open, or has failed during the operation.
#[derive(Debug, Clone, Copy)]
pub struct JournalUnavailable;

/// The submitter receives the message, so no variant depends on what the bank knows of the borrower.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("the request is invalid: {0}")]
    InvalidRequest(&'static str),
    #[error("the request is invalid: {0}")]
    InvalidBorrowerId(#[from] BorrowerIdError),
    #[error("the request is invalid: {0}")]
    InvalidApplicants(#[from] ApplicantError),
    #[error("it has not approved the policy with digest {0}")]
    PolicyNotApproved(Digest),
    #[error(transparent)]
    InvalidCandidates(#[from] SealError),
    #[error("the job's deadline has passed")]
    DeadlinePassed,
    #[error("the query budget for this borrower is exhausted")]
    BudgetExhausted,
    #[error("none of its query budgets has a unit yet")]
    NoBudgetUnits,
    #[error("the agent that answered must first get the charges of the bank's other agents")]
    CatchingUp,
    #[error("the agent that answered must first read the bank's holds")]
    MissingHolds,
    #[error("its position source is unavailable")]
    SourceUnavailable,
    #[error("it cannot record the request")]
    StorageFailed,
    #[error("its root secret is not verified")]
    UnverifiedSecret,
    #[error("it cannot reach the ledger")]
    LedgerUnavailable,
    #[error("its topology and those of the members of group {0} have different keys")]
    KeyMismatch(GroupId),
    #[error("its topology and the submitter's have different keys")]
    UnknownKey,
    #[error("it has no connection to most other banks")]
    Isolated,
    #[error("its topology lacks shard {0}, which is in use")]
    MissingShard(ShardId),
    #[error("it lacks policy {0}, which is in force")]
    MissingPolicyVersion(PolicyId),
}

impl Refusal {
    /// Returns whether the ledger, and not the submitter alone, shows that the agent's files differ from
    /// the shard's. The bank is then missing from a consortium-wide check, and does not fail it.
    fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::KeyMismatch(_)
                | Self::Isolated
                | Self::MissingShard(_)
                | Self::MissingPolicyVersion(_)
        )
    }

    /// Returns whether the submitter has not caused this, so that the bank may be missing from its check.
    fn allows_omission(&self) -> bool {
        self.get_reason().is_outage() || self.is_mismatch() || *self == Self::NoBudgetUnits
    }

    /// Returns the name in problem documents, audit lines and metrics.
    pub fn get_reason(&self) -> ContributionFailureReason {
        match self {
            Self::InvalidRequest(_) | Self::InvalidBorrowerId(_) | Self::InvalidApplicants(_) => {
                ContributionFailureReason::InvalidRequest
            }
            Self::PolicyNotApproved(_) | Self::MissingPolicyVersion(_) => {
                ContributionFailureReason::PolicyNotApproved
            }
            Self::InvalidCandidates(_)
            | Self::KeyMismatch(_)
            | Self::UnknownKey
            | Self::Isolated
            | Self::MissingShard(_) => ContributionFailureReason::InvalidCandidates,
            Self::DeadlinePassed => ContributionFailureReason::DeadlinePassed,
            Self::BudgetExhausted | Self::NoBudgetUnits => {
                ContributionFailureReason::BudgetExhausted
            }
            Self::SourceUnavailable => ContributionFailureReason::SourceUnavailable,
            Self::StorageFailed
            | Self::UnverifiedSecret
            | Self::CatchingUp
            | Self::MissingHolds => ContributionFailureReason::StorageFailed,
            Self::LedgerUnavailable => ContributionFailureReason::LedgerUnavailable,
        }
    }
}

impl From<JournalUnavailable> for Refusal {
    fn from(_: JournalUnavailable) -> Self {
        Self::StorageFailed
    }
}

impl From<Refusal> for ContributionFailure {
    fn from(refusal: Refusal) -> Self {
        Self {
            reason: refusal.get_reason(),
            detail: refusal.to_string(),
            retry_delay: None,
        }
    }
}

impl From<DecryptError> for Refusal {
    fn from(error: DecryptError) -> Self {
        match error {
            DecryptError::UnknownKey => Self::UnknownKey,
            DecryptError::Invalid => Self::InvalidRequest(
                "its ciphertext contradicts the row's fields or its borrower_commitment",
            ),
        }
    }
}

impl From<Refusal> for RowFailure {
    fn from(refusal: Refusal) -> Self {
        let build_failure = match refusal {
            Refusal::KeyMismatch(_)
            | Refusal::InvalidCandidates(
                SealError::UnknownGroup(_) | SealError::InvalidSealingKey(_),
            ) => Self::UnusableGroup,
            Refusal::UnknownKey => Self::UnknownKey,
            _ if refusal.allows_omission() => Self::Unavailable,
            _ => Self::Refused,
        };
        build_failure(refusal.into())
    }
}

/// Returns the `failures` of a vote, given each failure with its row's index.
pub fn group_failures(
    failures: impl IntoIterator<Item = (usize, RowFailure)>,
) -> Vec<(RowSet, RowFailure)> {
    let mut groups = Vec::<(RowSet, RowFailure)>::new();
    for (row_index, failure) in failures {
        match groups.iter_mut().find(|(_, other)| *other == failure) {
            Some((rows, _)) => rows.insert(row_index),
            None => groups.push((RowSet::from_iter([row_index]), failure)),
        }
    }
    groups
}
