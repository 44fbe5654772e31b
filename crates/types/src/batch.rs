//! Every bank is in every check, so the cost of a message, an fsync or a proof is shared by a *batch*:
//! the checks, or *rows*, that a shard's leader collects together for one group.
//!
//! Invariant: a sealed input is bound to the header of exactly the rows that its bank was asked for, and a
//! lease names each input by its digest. So one range of triples meets one set of inputs.

mod header;
mod lease;
mod row_set;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{
    header::{BatchHeader, BatchId, BatchPolicy, BatchRow},
    lease::{
        ApplicationFacts, BatchLease, CommittedLease, InputKind, InputReference, VerdictNonce,
    },
    row_set::{MAX_ROW_COUNT, RowSet},
};

/// A check's borrower IDs and salt, padded, under a key of its own. It is never stored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedBorrower(pub Bytes);

/// The key of an [`EncryptedBorrower`], encrypted for one contributor. It is never stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    /// Identifies the contributor's public key. Zeros if the submitter has none.
    pub key_id: [u8; 4],
    /// The key, XOR a pad.
    pub ciphertext: [u8; 16],
}

/// A check's whole request under its submitter's root secret, bound to its row. The ledger stores it
/// while the job is live, so any of the bank's agents can seal the check again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedRequest(pub Bytes);

/// One bank's positions or applications for some rows of a batch. All five members get the same bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchInput(pub Bytes);

impl BatchInput {
    /// Returns the digest by which a vote and a lease name the input.
    pub fn compute_digest(&self) -> crate::ids::Digest {
        crate::ids::Digest(blake3::hash(&self.0).into())
    }
}
