//! What a job keeps between its batch leases, since the ledger stores none of its inputs.
//!
//! Invariant: for each attempt, at most one committed lease can open the job's verdict.

use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    batch::{EncryptedRequest, VerdictNonce},
    ids::{BankId, FencingToken, GroupId},
    time::Timestamp,
};

/// Bounds the triples of a job whose releases cost no attempt. It is part of the stored format.
const MAX_LEASE_COUNT: u8 = 6;

/// A job's row in its newest lease.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct RowGrant {
    pub group: GroupId,
    pub token: FencingToken,
    pub row_index: u8,
    pub attempt: u8,
    pub verdict_nonce: VerdictNonce,
    pub granted_at: Timestamp,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct BatchJob {
    pub request: EncryptedRequest,
    pub timeout_ms: u32,
    pub grant: RowGrant,
    pub lease_count: u8,
    /// The lowest attempt of which no lease can have opened the verdict.
    pub next_attempt: u8,
    /// For each attempt, the banks that counted in any of its leases, in ascending order.
    pub counted_banks: Vec<Vec<BankId>>,
    /// The groups that have released the job as unsupported.
    pub excluded_groups: Vec<GroupId>,
    /// Whether the job's terminal entry enters the bank's outbox.
    pub has_callback: bool,
}

impl BatchJob {
    pub fn new(
        request: EncryptedRequest,
        timeout_ms: u32,
        has_callback: bool,
        grant: RowGrant,
        contributors: &[BankId],
    ) -> Self {
        let mut job = Self {
            request,
            timeout_ms,
            grant,
            lease_count: 0,
            next_attempt: 0,
            counted_banks: Vec::new(),
            excluded_groups: Vec::new(),
            has_callback,
        };
        job.record_grant(grant, contributors);
        job
    }

    pub fn record_grant(&mut self, grant: RowGrant, contributors: &[BankId]) {
        self.grant = grant;
        self.lease_count += 1;
        self.next_attempt = grant.attempt + 1;
        (self.counted_banks).resize(self.next_attempt.into(), Vec::new());
        let banks = &mut self.counted_banks[usize::from(grant.attempt)];
        banks.extend(contributors);
        banks.sort_unstable();
        banks.dedup();
    }

    /// Returns whether the job can get another lease, with `attempt`.
    pub fn permits_attempt(&self, attempt: u8) -> bool {
        self.lease_count < MAX_LEASE_COUNT
            && (self.next_attempt..MAX_ATTEMPT_COUNT as u8).contains(&attempt)
    }
}
