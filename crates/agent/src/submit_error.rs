//! Why a valid request is not saved.

use bulwark_holds::HoldError;
use bulwark_messages::agent_api::ContributionFailureReason;
use bulwark_types::ids::BankId;

use crate::{
    ledger::{LedgerError, OutcomeLost},
    validation::FieldError,
};

/// This bank cannot run a check under a policy.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PolicyUnavailable {
    #[error("this bank has approved no policy of that name")]
    UnknownName,
    #[error(
        "version {version} of policy {name:?} is in force, and is not in this agent's policy_directory"
    )]
    VersionNotApproved { name: String, version: u32 },
}

/// Why a request has no job.
#[derive(Debug, Clone, thiserror::Error)]
pub enum SubmitError {
    #[error("the key was already used with another request body")]
    Conflict,
    #[error(transparent)]
    OutcomeLost(OutcomeLost),
    #[error("the cluster cannot finish the check before its deadline")]
    Overloaded { retry_after_ms: u32 },
    #[error("contributor {bank} {cause}")]
    Contributor {
        bank: BankId,
        reason: ContributionFailureReason,
        cause: String,
        /// The seconds until its exhausted budget has a unit.
        retry_after_seconds: Option<u32>,
    },
    #[error(transparent)]
    Policy(PolicyUnavailable),
    /// The field is invalid under the policy in force, or for this bank.
    #[error(transparent)]
    InvalidField(FieldError),
    #[error("{}", HoldError::Funded)]
    HoldFunded,
    #[error("the outcome is unknown, so retry with the same Idempotency-Key: {0}")]
    Unknown(String),
    /// The agent's files differ from the shard's. After another attempt, this becomes `Unknown`.
    #[error("{0}")]
    Mismatch(String),
    /// The caller submits the request again, under the key's new route.
    #[error("the idempotency key has moved to another shard")]
    Moved,
}

impl From<LedgerError> for SubmitError {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Moved => Self::Moved,
            LedgerError::OutcomeLost(error) => Self::OutcomeLost(error),
            error => Self::Unknown(error.to_string()),
        }
    }
}
