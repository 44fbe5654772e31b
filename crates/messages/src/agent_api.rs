//! Messages between agents.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::contribution_failure::{ContributionFailure, ContributionFailureReason};
use crate::ledger_api::CallbackId;
use bulwark_types::{
    ids::{GroupId, ShardId},
    job::{JobHeader, SealedInput},
    outage::OutageStatement,
    subject::BorrowerSalt,
};

/// What one agent asks another.
#[derive(Clone, Serialize, Deserialize)]
pub enum AgentRequest {
    /// Answered with a [`ContributionReply`].
    Contribute(ContributionRequest),
    /// Between the agents of one bank. An encoded `ExchangeMessage` of the journal, answered with another.
    ExchangeJournals(Bytes),
    /// Between the agents of one bank. Answered with `()`.
    HoldCallbacks(CallbackHold),
    /// Between the agents of one bank. An encoded message of the holds, answered with `()`.
    StoreClaims(Bytes),
}

/// Asks an agent to start no attempt of some callbacks for a while.
#[derive(Clone, Serialize, Deserialize)]
pub struct CallbackHold {
    /// The time from the request's arrival to the end of the hold. Zero cancels a hold of `callbacks`.
    pub duration_ms: u32,
    /// The callbacks that the stopping sender still delivers, or `None` if the endpoint has paused all.
    pub callbacks: Option<(ShardId, Vec<CallbackId>)>,
}

impl CallbackHold {
    /// Rounds `duration` up to milliseconds.
    pub fn new(duration: Duration, callbacks: Option<(ShardId, Vec<CallbackId>)>) -> Self {
        Self {
            duration_ms: duration
                .as_micros()
                .div_ceil(1000)
                .try_into()
                .unwrap_or(u32::MAX),
            callbacks,
        }
    }
}

/// Asks a bank for its sealed position. The sender must be `header.submitter`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ContributionRequest {
    /// The job to which the contribution is bound.
    pub header: JobHeader,
    /// The borrower whose position is requested.
    pub borrower_id: String,
    /// With `borrower_id`, opens the header's `borrower_commitment`.
    pub borrower_salt: BorrowerSalt,
}

/// The message that answers a [`ContributionRequest`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ContributionReply {
    /// The agent's answer.
    pub response: ContributionResponse,
    /// Whether the agent gets so many requests that submitters should send theirs in batches.
    pub is_busy: bool,
}

impl From<ContributionResponse> for ContributionReply {
    fn from(response: ContributionResponse) -> Self {
        Self {
            response,
            is_busy: false,
        }
    }
}

/// The answer to a [`ContributionRequest`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ContributionResponse {
    /// The bank's position.
    Sealed(SealedInput),
    /// The bank refuses, for a reason that does not depend on whether it knows the borrower.
    Refused(ContributionFailure),
    /// The agent has an outage. A consortium-wide job goes ahead unless another one of the bank can answer.
    Unavailable(ContributionFailure, OutageStatement),
    /// The bank's position, which some members cannot unseal. For each candidate, bit `i` is set if
    /// member `i` can.
    PartlyReadable(SealedInput, Vec<u8>),
    /// This candidate cannot read the bank's input, and another group can.
    RefusedCandidate(ContributionFailure, GroupId),
}

impl ContributionResponse {
    /// Returns why there is no contribution, or `None` if there is one.
    pub fn get_failure_reason(&self) -> Option<ContributionFailureReason> {
        match self {
            Self::Sealed(_) | Self::PartlyReadable(..) => None,
            Self::Refused(failure)
            | Self::Unavailable(failure, _)
            | Self::RefusedCandidate(failure, _) => Some(failure.reason),
        }
    }
}
