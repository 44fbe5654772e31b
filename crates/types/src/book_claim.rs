//! A sealed position starts with its claim, if it has one: a marker, `as_of` and the digest.
//!
//! The position's MACs cover the claim, and a job's manifest repeats it. The replicas derive that manifest
//! from the inputs that they store. So the claim that a shard admits is the one that the workers verify.

use serde::{Deserialize, Serialize};

use crate::time::Timestamp;

/// How far the clock of a booking system may be ahead of ledger time. A wrong `as_of` can delay the
/// bank's next book by this much.
pub const MAX_AS_OF_SKEW_MS: u64 = 60_000;

/// No envelope has this version.
const MARKER: u8 = 0xb0;

/// What submitters, shards and workers learn of a book.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookClaim {
    /// Orders the bank's books.
    pub as_of: Timestamp,
    /// Of `as_of` and the rows, under the bank's secret. It does not show whether two books have the same rows.
    pub digest: [u8; 6],
}

impl BookClaim {
    /// Returns whether `as_of` is too far ahead of `ledger_time`.
    pub fn is_in_future(&self, ledger_time: Timestamp) -> bool {
        self.as_of > ledger_time.add_ms(MAX_AS_OF_SKEW_MS)
    }

    /// Returns the bytes with which a sealed position starts.
    pub fn encode_prefix(&self) -> Vec<u8> {
        [&[MARKER][..], &self.as_of.0.to_le_bytes(), &self.digest].concat()
    }

    /// Returns the claim with which `bytes` start, and the rest.
    pub(crate) fn parse_prefix(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (as_of, rest) = bytes.strip_prefix(&[MARKER])?.split_first_chunk()?;
        let (&digest, rest) = rest.split_first_chunk()?;
        let as_of = Timestamp(u64::from_le_bytes(*as_of));
        Some((Self { as_of, digest }, rest))
    }
}
