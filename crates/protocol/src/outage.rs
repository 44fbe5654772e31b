//! When a consortium-wide check may go ahead without a bank. `docs/consortium-checks.md` has the rules.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ids::{BankId, PublicKey},
    job::JobHeader,
    keys::{RootSecret, is_valid_signature},
    wire,
};

const STATEMENT_LABEL: &[u8] = b"bulwark v2 outage statement";
const SIGNATURE_LENGTH: usize = 64;

/// The ledger confirms no absence of a bank with a lower delay, however near the job's deadline is.
pub const MIN_OUTAGE_DELAY_MS: u32 = 250;

/// Returns how many of `asked_count` banks may be missing: a tenth, rounded up, and never all.
pub fn get_max_missing_count(asked_count: usize) -> usize {
    asked_count.div_ceil(10).min(asked_count.saturating_sub(1))
}

/// Returns the part of a job's `timeout_ms` in which the banks must answer.
pub fn compute_collection_time_ms(timeout_ms: u64) -> u64 {
    timeout_ms.saturating_mul(2) / 3
}

/// A bank's signed statement that it cannot read its positions or record the request of one job.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageStatement(Bytes);

fn build_message(bank: BankId, header: &JobHeader) -> Vec<u8> {
    let fields = wire::encode(&(bank, header.get_requested_header()));
    [STATEMENT_LABEL, &fields].concat()
}

impl OutageStatement {
    /// Signs the statement of `bank`, which has `secret`, about the job `header`.
    pub fn sign(bank: BankId, secret: &RootSecret, header: &JobHeader) -> Self {
        let signature = (secret.derive_signing_key()).sign(&build_message(bank, header));
        Self(Bytes::copy_from_slice(signature.as_ref()))
    }

    /// Returns whether the statement has the length of a signature.
    pub fn is_well_formed(&self) -> bool {
        self.0.len() == SIGNATURE_LENGTH
    }

    /// Returns whether `bank` has signed this for the job `header`, whichever banks are missing from it.
    pub fn is_valid(&self, bank: BankId, verifying_key: &PublicKey, header: &JobHeader) -> bool {
        is_valid_signature(verifying_key, &build_message(bank, header), &self.0)
    }
}
