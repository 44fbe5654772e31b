//! How a bank's agents and the shards agree on the bank's current book, without I/O.
//!
//! Invariant: once an agent finds its book [exclusive](BookAgreement::check_exclusive), no shard has or
//! admits a job with a contribution from a book of an earlier `as_of` and other rows.
//!
//! Each contribution is sealed with a [`BookClaim`]. Each shard keeps a [`BookRecord`] of the bank's newest
//! claim, and admits no older one. Each agent runs a [`BookAgreement`], which carries the newest claim to
//! every shard. An agent that follows a database seals no claim, and supersedes every book that has one
//! through the [`FollowerTable`].

mod agreement;
mod followers;
mod record;
#[cfg(test)]
mod tests;
mod timelines;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::{
    agreement::{BookAgreement, BookRefusal, Exchange, PendingSwitch},
    followers::FollowerTable,
    record::{BookRecord, BookReport, BookStatus, NewestBook},
    timelines::{BookOrigin, Timeline, TimelineTable},
};
pub use crate::book_claim::{BookClaim, MAX_AS_OF_SKEW_MS};
use crate::time::Timestamp;

/// One file or snapshot of a bank's loans. It stays on the bank's machines, since `digest` tests a guess of the rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookVersion {
    /// The time up to which the book has every booking, from its control record.
    pub as_of: Timestamp,
    /// Equal for books with the same rows, in any order and under any ID schemes.
    pub digest: [u8; 16],
    /// Whether the file was written over [`MAX_AS_OF_SKEW_MS`] before `as_of`, so that it cannot have every booking.
    pub is_postdated: bool,
}

impl BookVersion {
    /// Returns the book of an agent with `source = "none"`. It has the `digest` of a book without rows, and
    /// precedes every other, so it counts only while the bank has no book or an empty one.
    pub fn without_source(digest: [u8; 16]) -> Self {
        Self {
            as_of: Timestamp(0),
            digest,
            is_postdated: false,
        }
    }

    /// Returns false for the result of [`Self::without_source`].
    pub fn has_source(&self) -> bool {
        self.as_of != Timestamp(0)
    }
}

/// Returns whether a book that existed at `time` cannot have every booking up to `as_of`.
pub fn is_postdated(as_of: Timestamp, time: Timestamp) -> bool {
    as_of > time.add_ms(MAX_AS_OF_SKEW_MS)
}

/// The `as_of` and the digest of each book that an agent has had before that time.
pub type FutureBooks = BTreeSet<(Timestamp, [u8; 16])>;

/// The books that a position source has validated.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BookVersions {
    /// The book from which it answers.
    pub active: Option<BookVersion>,
    /// The book to which it can switch at once.
    pub staged: Option<BookVersion>,
    /// The book that a file has replaced. No agent may use it, even if that file is refused.
    pub replaced: Option<BookVersion>,
    /// Whether it follows a database instead, whose book has no version.
    pub is_following: bool,
    /// The newest timeline of its database.
    pub timeline: Timeline,
    /// Whether no host of that database has answered yet, so that the agent's recorded timeline stands.
    pub is_timeline_unknown: bool,
}
