//! Every bank is in every check, so the cost of a message, an fsync or a proof is shared by a *batch*:
//! the checks, or *rows*, that a shard's leader collects together for one group.
//!
//! Invariant: a sealed input is bound to the header of exactly the rows that its bank was asked for, and a
//! lease names each input by its digest. So one range of triples meets one set of inputs.

mod header;
mod input;
mod lease;
mod row_set;

use bulwark_programs::loan::APPLICATION_AMOUNT_COUNT;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{
    header::{BatchHeader, BatchId, BatchPolicy, BatchRow},
    input::{BatchInput, HashedInput, MAX_BATCH_INPUT_BYTES},
    lease::{
        ApplicationFacts, BatchLease, CommittedLease, InputKind, InputReference, VerdictNonce,
    },
    row_set::{MAX_ROW_COUNT, RowSet},
};
use crate::options::FIXED_OPTIONS_LENGTH;

/// Most bytes of a check's borrower IDs and its hold's ID, with one between each two.
pub const MAX_BORROWER_LIST_BYTES: usize = 4 * crate::borrower_id::MAX_BORROWER_ID_LENGTH;

/// A check's borrower IDs and salt, padded, under a key of its own. It is never stored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedBorrower(pub Bytes);

/// The key of an [`EncryptedBorrower`], encrypted for one contributor. It is never stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    /// Identifies the public keys of both banks. Zeros if the submitter lacks the contributor's.
    pub key_id: [u8; 4],
    /// The key, XOR a pad.
    pub ciphertext: [u8; 16],
}

/// A check's whole request under its submitter's root secret, bound to its row. The ledger stores it
/// while the job is live, so any of the bank's agents can seal the check again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedRequest(pub Bytes);

impl EncryptedBorrower {
    /// The length with the longest IDs.
    pub const MAX_LENGTH: usize =
        32 + size_of::<crate::borrower_id::IdReading>() + MAX_BORROWER_LIST_BYTES;
}

impl WrappedKey {
    /// The entry of a bank for which the submitter has no key.
    pub const ABSENT: Self = Self {
        key_id: [0; 4],
        ciphertext: [0; 16],
    };
}

impl EncryptedRequest {
    /// The length of every request: a version, a nonce, the amounts, the options, the padded IDs and a tag.
    pub const LENGTH: usize =
        1 + 12 + 8 * APPLICATION_AMOUNT_COUNT + FIXED_OPTIONS_LENGTH + MAX_BORROWER_LIST_BYTES + 16;
}
