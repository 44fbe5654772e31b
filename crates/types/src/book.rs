//! Identifies the book from which a bank answers.

use serde::{Deserialize, Serialize};

use crate::time::Timestamp;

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
}
