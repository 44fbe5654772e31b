//! How a bank's agents and the shards agree on the bank's current book, without I/O.
//!
//! Invariant: once an agent finds its book [exclusive](BookAgreement::check_exclusive), no shard has or
//! admits a job with a contribution from a book of an earlier `as_of` and other rows.
//!
//! Each contribution is sealed with a [`BookClaim`]. Each shard keeps a [`BookRecord`] of the bank's newest
//! claim, and admits no older one. Each agent runs a [`BookAgreement`], which carries the newest claim to
//! every shard.

mod agreement;
mod claim_prefix;
mod record;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::{
    agreement::{BookAgreement, BookRefusal, Exchange, PendingSwitch},
    record::{BookRecord, BookReport, BookStatus, NewestBook},
};
use crate::time::Timestamp;

/// How far the clock of a booking system may be ahead of ledger time. A wrong `as_of` can delay the
/// bank's next book by this much.
pub const MAX_AS_OF_SKEW_MS: u64 = 60_000;

/// One file or snapshot of a bank's loans. It stays on the bank's machines, since `digest` tests a guess of the rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookVersion {
    /// The time up to which the book has every booking, from its control record.
    pub as_of: Timestamp,
    /// Equal for books with the same rows, in any order and under any ID schemes.
    pub digest: [u8; 16],
}

/// The books that a position source has validated.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BookVersions {
    /// The book from which it answers.
    pub active: Option<BookVersion>,
    /// The book to which it can switch at once.
    pub staged: Option<BookVersion>,
    /// The last active book, while the file that has replaced it is refused.
    pub replaced: Option<BookVersion>,
}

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
}
