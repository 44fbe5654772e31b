//! A sealed position starts with its claim, if it has one: a marker, `as_of` and the digest.
//!
//! The position's MACs cover the claim, and a job's manifest repeats it. The replicas derive that manifest
//! from the inputs that they store. So the claim that a shard admits is the one that the workers verify.

use super::BookClaim;
use crate::{job::SealedInput, time::Timestamp};

/// No envelope has this version.
const MARKER: u8 = 0xb0;

impl BookClaim {
    /// Returns the bytes with which a sealed position starts.
    pub fn encode_prefix(&self) -> Vec<u8> {
        [&[MARKER][..], &self.as_of.0.to_le_bytes(), &self.digest].concat()
    }
}

impl SealedInput {
    /// Returns the claim of a position, and the bytes after it.
    pub fn split_claim(&self) -> (Option<BookClaim>, &[u8]) {
        let parse_prefix = || {
            let (as_of, rest) = self.0.strip_prefix(&[MARKER])?.split_first_chunk()?;
            let (&digest, rest) = rest.split_first_chunk()?;
            let as_of = Timestamp(u64::from_le_bytes(*as_of));
            Some((Some(BookClaim { as_of, digest }), rest))
        };
        parse_prefix().unwrap_or((None, &self.0))
    }
}
