//! When a consortium-wide check may go ahead without a bank. `docs/consortium-checks.md` has the rules.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::subject::get_max_missing_count;
use crate::{
    MAX_AGENT_COUNT,
    ids::{AgentId, PublicKey},
    job::JobHeader,
    keys::{RootSecret, is_valid_signature},
    wire,
};

const STATEMENT_LABEL: &[u8] = b"bulwark v3 outage statement";
const SIGNATURE_LENGTH: usize = 64;

/// The ledger confirms no absence of a bank with a lower delay, however near the job's deadline is.
pub const MIN_OUTAGE_DELAY_MS: u32 = 250;
/// The whole collection time of a default job. An agent with this delay is down.
pub const MIN_DOWN_DELAY: Duration = Duration::from_secs(2);
/// A saturated agent's delay is a queue, which the credits shorten. It is always an outage from this
/// value on, which allows for a heartbeat that passes that queue several times.
pub const MIN_SATURATED_OUTAGE_DELAY_MS: u32 = 4000;

/// Returns the part of a job's `timeout_ms` in which the banks must answer.
pub fn compute_collection_time_ms(timeout_ms: u64) -> u64 {
    timeout_ms.saturating_mul(2) / 3
}

/// The signed statements of a bank's agents, by index, that they cannot read their positions or record
/// the request of one job. An agent speaks only for itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageStatement(BTreeMap<u8, Bytes>);

fn build_message(agent: AgentId, header: &JobHeader) -> Vec<u8> {
    let fields = wire::encode(&(agent, header.get_requested_header()));
    [STATEMENT_LABEL, &fields].concat()
}

impl OutageStatement {
    /// Signs the statement of `agent`, whose bank has `secret`, about the job `header`.
    pub fn sign(agent: AgentId, secret: &RootSecret, header: &JobHeader) -> Self {
        let signature = (secret.derive_signing_key()).sign(&build_message(agent, header));
        Self([(agent.index, Bytes::copy_from_slice(signature.as_ref()))].into())
    }

    /// Adds the signatures of `other`, which is from another agent of the same bank.
    pub fn merge(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Returns whether every entry has an agent's index and the length of a signature.
    pub fn is_well_formed(&self) -> bool {
        (self.0.iter()).all(|(&index, signature)| {
            index < MAX_AGENT_COUNT && signature.len() == SIGNATURE_LENGTH
        })
    }

    /// Returns whether `agent` has signed this for the job `header`, whichever banks are missing from it.
    pub fn is_valid(&self, agent: AgentId, verifying_key: &PublicKey, header: &JobHeader) -> bool {
        (self.0.get(&agent.index)).is_some_and(|signature| {
            is_valid_signature(verifying_key, &build_message(agent, header), signature)
        })
    }
}
