//! Messages between the agents of one bank.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::contribution_failure::{ContributionFailure, ContributionFailureReason};
use crate::ledger_api::CallbackId;
use bulwark_types::ids::ShardId;

/// What one agent asks another.
#[derive(Clone, Serialize, Deserialize)]
pub enum AgentRequest {
    /// An encoded `ExchangeMessage` of the journal, answered with another.
    ExchangeJournals(Bytes),
    /// Answered with `()`.
    HoldCallbacks(CallbackHold),
    /// An encoded message of the holds, answered with `()`.
    StoreClaims(Bytes),
}

/// Asks an agent to start no attempt of some callbacks for a while.
#[derive(Clone, Serialize, Deserialize)]
pub struct CallbackHold {
    /// The time from the request's arrival to the end of the hold. Zero cancels a hold of `callbacks`.
    pub duration_ms: u32,
    /// The callbacks that the stopping sender still delivers, or `None` if the endpoint has paused all.
    pub callbacks: Option<(ShardId, Vec<CallbackId>)>,
    /// If set, the hold applies only to agents whose `callback_url` has this hash.
    pub url_hash: Option<u64>,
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
            url_hash: None,
        }
    }
}
