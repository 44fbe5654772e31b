//! What a group tells the ledger about the rows of its batch leases.
//!
//! Invariant: only a row's newest lease changes its job, so every part can be repeated or delayed.

use bulwark_types::{batch::RowSet, ids::FencingToken, job::Outcome};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The part of a coordinator's report that is about batch leases.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchReport {
    /// Signed results. They count under any coordinator term, once the leader has verified them.
    pub completions: Vec<RowCompletion>,
    /// Rows that the group cannot finish. They are collected again.
    pub releases: Vec<RowRelease>,
    /// Rows to extend, or to revive if they have lapsed and have no newer lease.
    pub renewals: Vec<(FencingToken, RowSet)>,
}

impl BatchReport {
    /// Iterates over the tokens that the report names, with repeats.
    pub fn list_tokens(&self) -> impl Iterator<Item = FencingToken> {
        (self.completions.iter().map(|completion| completion.token))
            .chain(self.releases.iter().map(|release| release.token))
            .chain(self.renewals.iter().map(|&(token, _)| token))
    }
}

/// The signed result of one row. The lease determines the rest of its receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCompletion {
    /// The lease's token.
    pub token: FencingToken,
    /// The index in the batch.
    pub row_index: u8,
    /// What the group signed.
    pub outcome: Outcome,
    /// The 64-byte Ed25519 signature.
    pub signature: Bytes,
}

/// Rows that a group gives up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRelease {
    /// The lease's token.
    pub token: FencingToken,
    /// The rows.
    pub rows: RowSet,
    /// Why the group cannot finish them.
    pub reason: ReleaseReason,
    /// True if three members that hold the blocks have given up the rows for all plans, before they
    /// sent a share of a validity. The next lease then has the same `attempt`.
    pub has_no_opened_verdict: bool,
}

/// Why a group gives up a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReleaseReason {
    /// Fewer than three live members hold the range. The group can take the job again.
    TriplesLost,
    /// The group cannot evaluate this job at all, so it does not get the job again.
    Unsupported,
}

/// One member's part of the signatures of one plan of a lease, which it sends the leader. It may be lost.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LeaseShares {
    /// The lease's token.
    pub token: FencingToken,
    /// The rows that the member has signed, in ascending order.
    pub rows: Vec<RowShare>,
}

/// One member's part of one receipt's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowShare {
    /// The index in the batch.
    pub row_index: u8,
    /// What the member signed.
    pub outcome: Outcome,
    /// The first half of the signature.
    pub group_commitment: [u8; 32],
    /// A scalar. The sum of the three members' is the second half.
    pub share: [u8; 32],
}
