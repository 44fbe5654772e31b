//! The name of a bank's book. A vote has it, and the lease's command repeats it for the shard to check.

use serde::{Deserialize, Serialize};

use crate::time::Timestamp;

/// How far the clock of a booking system may be ahead of ledger time. A wrong `as_of` can delay the
/// bank's next book by this much.
pub const MAX_AS_OF_SKEW_MS: u64 = 60_000;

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
