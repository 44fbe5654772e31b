//! The JSON documents of the agent's HTTP API.

#[cfg(feature = "openapi")]
mod schemas;

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};

use crate::{
    ids::{BankId, JobId, ShardId},
    job::{FailureReason, Outcome},
    ledger_api::{Directory, JobRecord, JobState},
    receipt::{Jwks, ReceiptError, ReceiptPayload, ReceiptState, verify_receipt},
    time::Timestamp,
    verdict::{UnmaskError, Verdict, VerdictKey},
};

/// The `timeout_ms` of a request that has none.
pub const DEFAULT_TIMEOUT_MS: u32 = 3000;

/// The body of `POST /v1/checks`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CheckRequest {
    /// The borrower, as the contributors' books name it.
    #[cfg_attr(feature = "openapi", schema(min_length = 1, max_length = 128))]
    pub borrower_id: String,
    /// The banks whose positions count.
    #[cfg_attr(feature = "openapi", schema(min_items = 1, max_items = 60))]
    pub contributors: Vec<BankId>,
    /// The time from the request to the deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(
        feature = "openapi",
        schema(minimum = 200, maximum = 60000, default = 3000)
    )]
    pub timeout_ms: Option<u32>,
    /// The policy's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(default = "default"))]
    pub policy: Option<String>,
    /// The loan application.
    #[serde(deserialize_with = "deserialize_application")]
    pub application: Application,
}

/// Accepts only an object. The derived code would also take an array of amounts, by position.
fn deserialize_application<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Application, D::Error> {
    struct ObjectVisitor;

    impl<'de> Visitor<'de> for ObjectVisitor {
        type Value = Application;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Application, A::Error> {
            Application::deserialize(MapAccessDeserializer::new(map))
        }
    }

    deserializer.deserialize_map(ObjectVisitor)
}

/// The amounts of a loan application.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Application {
    /// The borrower's monthly income.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub monthly_income_cents: u64,
    /// The amount of the new loan.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub requested_amount_cents: u64,
    /// The monthly payment of the new loan.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub monthly_payment_cents: u64,
}

/// The `state` of a job document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum DocumentState {
    /// Waits for a group.
    Queued,
    /// A group evaluates it.
    Leased,
    /// Ended with a signed verdict.
    Succeeded,
    /// Ended with a signed failure.
    Failed,
    /// Ended without a result.
    Expired,
}

impl DocumentState {
    /// Returns whether the state is final.
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Queued | Self::Leased)
    }
}

/// The `fee` of a job document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum FeeState {
    /// The job is live.
    Held,
    /// The job succeeded.
    Charged,
    /// The job failed or expired.
    Refunded,
}

/// A job as its submitter sees it, and the body of a callback.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct JobDocument {
    /// The job's ID.
    pub job_id: JobId,
    /// The job's state.
    pub state: DocumentState,
    /// No success is issued after this time.
    pub deadline: Timestamp,
    /// When the job reached its terminal state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decided_at: Option<Timestamp>,
    /// What happened to the fee.
    pub fee: FeeState,
    /// The fee.
    #[serde(default)]
    pub fee_cents: u64,
    /// The verdict of a success.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// Opens the masked verdict in the receipt of a success.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict_key: Option<VerdictKey>,
    /// The reason for a failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<FailureReason>,
    /// The group's signed result, as a compact JWS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// A job document does not follow from its receipt.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The document lacks the named member.
    #[error("the job document has no {0}")]
    Missing(&'static str),
    /// The named member differs from what the group signed.
    #[error("the job document's {0} contradicts its receipt")]
    Mismatch(&'static str),
    /// The receipt does not verify.
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    /// The verdict does not open.
    #[error(transparent)]
    Unmask(#[from] UnmaskError),
}

impl JobDocument {
    /// Builds the document of `record`, unmasking a verdict with the job's `verdict_key`.
    pub fn build(record: &JobRecord, verdict_key: VerdictKey) -> Result<Self, UnmaskError> {
        let mut document = Self {
            job_id: record.header.job_id,
            state: DocumentState::Queued,
            deadline: record.header.deadline,
            decided_at: None,
            fee: FeeState::Held,
            fee_cents: record.fee_cents,
            verdict: None,
            verdict_key: None,
            error: None,
            receipt: None,
        };
        match &record.state {
            JobState::Queued => {}
            JobState::Leased => document.state = DocumentState::Leased,
            JobState::Expired { decided_at } => {
                document.set_terminal_state(DocumentState::Expired, *decided_at)
            }
            JobState::Completed { decided_at, result } => {
                document.receipt = Some(result.build_receipt(&record.header));
                match result.outcome {
                    Outcome::Succeeded {
                        masked_verdict,
                        mask_commitment,
                    } => {
                        document.set_terminal_state(DocumentState::Succeeded, *decided_at);
                        document.verdict = Some(verdict_key.unmask_verdict(
                            result.group,
                            result.attempt,
                            masked_verdict,
                            mask_commitment,
                        )?);
                        document.verdict_key = Some(verdict_key);
                    }
                    Outcome::Failed(reason) => {
                        document.set_terminal_state(DocumentState::Failed, *decided_at);
                        document.error = Some(reason);
                    }
                }
            }
        }
        Ok(document)
    }

    fn set_terminal_state(&mut self, state: DocumentState, decided_at: Timestamp) {
        self.state = state;
        self.decided_at = Some(decided_at);
        self.fee = if state == DocumentState::Succeeded {
            FeeState::Charged
        } else {
            FeeState::Refunded
        };
    }

    /// Verifies the receipt, and that the ID, deadline, state, verdict, error and fee follow from it.
    pub fn verify(&self, jwks: &Jwks) -> Result<ReceiptPayload, VerifyError> {
        let payload = verify_receipt(
            self.receipt
                .as_ref()
                .ok_or(VerifyError::Missing("receipt"))?,
            jwks,
        )?;
        let (state, fee, verdict, error) = match payload.state {
            ReceiptState::Succeeded {
                masked_verdict,
                mask_commitment,
            } => {
                let key = self
                    .verdict_key
                    .as_ref()
                    .ok_or(VerifyError::Missing("verdict_key"))?;
                let masked_verdict = u64::from_be_bytes(masked_verdict);
                let verdict = key.unmask_verdict(
                    payload.group,
                    payload.attempt,
                    masked_verdict,
                    mask_commitment,
                )?;
                (
                    DocumentState::Succeeded,
                    FeeState::Charged,
                    Some(verdict),
                    None,
                )
            }
            ReceiptState::Failed { error } => {
                (DocumentState::Failed, FeeState::Refunded, None, Some(error))
            }
        };
        let comparisons = [
            ("job_id", self.job_id == payload.job_id),
            ("deadline", self.deadline == payload.deadline),
            ("state", self.state == state),
            ("verdict", self.verdict == verdict),
            ("error", self.error == error),
            ("fee", self.fee == fee),
        ];
        match comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
            Some((member, _)) => Err(VerifyError::Mismatch(member)),
            None => Ok(payload),
        }
    }
}

/// The body of `GET /v1/cluster`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterStatus {
    /// Triples in one block, the unit of every block count.
    pub block_triple_count: u64,
    /// Each shard's directory, or `None` if its leader did not answer.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub shards: BTreeMap<ShardId, Option<Directory>>,
}
