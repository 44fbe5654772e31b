//! Errors as RFC 9457 problem documents.

use std::num::NonZeroU64;

use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use bulwark_holds::HoldError;
use bulwark_messages::agent_api::ContributionFailureReason;
use bulwark_types::ids::{BankId, JobId};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    ledger::{LedgerError, OutcomeLost},
    secret_evidence::SecretError,
    submit_error::SubmitError,
    validation::FieldError,
};

pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
const MAX_DETAIL_LENGTH: usize = 500;

/// Identifies the kind of a problem.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    MalformedRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    JobNotTerminal,
    HistoryChanged,
    HoldNotFound,
    HoldFunded,
    HoldChanged,
    OutcomeLost,
    BodyTooLarge,
    InvalidField,
    IdempotencyConflict,
    ContributorFailed,
    Overloaded,
    Internal,
    Unavailable,
}

impl ProblemCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::MalformedRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::HoldNotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::JobNotTerminal | Self::HistoryChanged | Self::HoldFunded => StatusCode::CONFLICT,
            Self::OutcomeLost => StatusCode::GONE,
            Self::HoldChanged => StatusCode::PRECONDITION_FAILED,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::InvalidField | Self::IdempotencyConflict => StatusCode::UNPROCESSABLE_ENTITY,
            Self::ContributorFailed => StatusCode::FAILED_DEPENDENCY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// An RFC 9457 problem document.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`; `code` tells the kinds of problem apart.
    r#type: &'static str,
    /// The reason phrase of `status`.
    title: &'static str,
    /// The HTTP status.
    status: u16,
    /// The kind of problem.
    code: ProblemCode,
    /// The cause.
    detail: String,
    /// The offending field, header or parameter.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// The contributor that did not answer, or refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    bank: Option<BankId>,
    /// Why `bank` has not contributed. Every 424 has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<ContributionFailureReason>,
    /// The job whose outcome is lost. Every 410 has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    job_id: Option<JobId>,
    /// A finer `Retry-After`, of a 429 or of a 424 for an exhausted budget.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    retry_after_ms: Option<NonZeroU64>,
}

impl Problem {
    pub fn new(code: ProblemCode, detail: impl ToString) -> Self {
        let status = code.get_status();
        Self {
            r#type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            code,
            detail: detail.to_string().chars().take(MAX_DETAIL_LENGTH).collect(),
            field: None,
            bank: None,
            reason: None,
            job_id: None,
            retry_after_ms: None,
        }
    }

    pub fn get_status(&self) -> u16 {
        self.status
    }

    pub fn from_field(code: ProblemCode, error: FieldError) -> Self {
        let problem = Self::new(code, &error);
        Self {
            field: Some(error.field),
            ..problem
        }
    }

    pub fn from_overload(detail: impl ToString, retry_after_ms: u32) -> Self {
        Self {
            retry_after_ms: NonZeroU64::new(retry_after_ms.max(1).into()),
            ..Self::new(ProblemCode::Overloaded, detail)
        }
    }
}

impl From<FieldError> for Problem {
    fn from(error: FieldError) -> Self {
        Self::from_field(ProblemCode::InvalidField, error)
    }
}

impl From<OutcomeLost> for Problem {
    fn from(error: OutcomeLost) -> Self {
        Self {
            job_id: Some(error.0),
            ..Self::new(ProblemCode::OutcomeLost, error)
        }
    }
}

impl From<LedgerError> for Problem {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::OutcomeLost(error) => error.into(),
            error => Self::new(ProblemCode::Unavailable, error),
        }
    }
}

impl From<HoldError> for Problem {
    fn from(error: HoldError) -> Self {
        let code = match error {
            HoldError::NotFound => ProblemCode::HoldNotFound,
            HoldError::Funded => ProblemCode::HoldFunded,
            HoldError::Changed => ProblemCode::HoldChanged,
            _ => ProblemCode::Unavailable,
        };
        Self::new(code, error)
    }
}

impl From<SecretError> for Problem {
    fn from(error: SecretError) -> Self {
        Self::new(ProblemCode::Unavailable, error)
    }
}

impl From<SubmitError> for Problem {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Conflict => Self::from_field(
                ProblemCode::IdempotencyConflict,
                FieldError::new("Idempotency-Key", error.to_string()),
            ),
            SubmitError::HoldFunded => HoldError::Funded.into(),
            SubmitError::OutcomeLost(error) => error.into(),
            SubmitError::Overloaded { retry_after_ms } => {
                Self::from_overload(error, retry_after_ms)
            }
            SubmitError::Contributor {
                bank,
                reason,
                retry_after_seconds,
                ..
            } => Self {
                // The other banks have charged the same check a moment later.
                retry_after_ms: retry_after_seconds
                    .and_then(|seconds| NonZeroU64::new(1000 * (u64::from(seconds) + 1))),
                bank: Some(bank),
                reason: Some(reason),
                ..Self::new(ProblemCode::ContributorFailed, error)
            },
            SubmitError::InvalidField(error) => error.into(),
            SubmitError::Policy(error) => FieldError::new("policy", error.to_string()).into(),
            SubmitError::Unknown(_) | SubmitError::Mismatch(_) | SubmitError::Moved => {
                Self::new(ProblemCode::Unavailable, error)
            }
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.code.get_status(), axum::Json(&self)).into_response();
        let headers = response.headers_mut();
        let content_type = HeaderValue::from_static(PROBLEM_CONTENT_TYPE);
        headers.insert(header::CONTENT_TYPE, content_type);
        if self.code == ProblemCode::Unauthorized {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if self.retry_after_ms.is_some()
            || self.code.get_status() == StatusCode::SERVICE_UNAVAILABLE
        {
            let seconds = self.retry_after_ms.map_or(1, |ms| ms.get().div_ceil(1000));
            headers.insert(header::RETRY_AFTER, seconds.into());
        }
        response
    }
}
