//! Identifies a bank's newest CSV book among its agents and in the ledger.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Orders the CSV books of one bank. Only that bank's agents see its digest unmasked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookStamp {
    /// The file's modification time, and its change time for a tie, in Unix seconds and nanoseconds.
    pub times: [(i64, i64); 2],
    /// Equal for files with the same rows. It is zero for a file that no agent has accepted.
    pub digest: [u8; 16],
}

impl BookStamp {
    /// How far the clock of the machine that writes a file may be ahead.
    pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

    /// Returns the stamp of a file that is being loaded or is refused. It is below the stamp that any
    /// copy of that file gets once it is accepted.
    pub fn from_unaccepted_file(modified_at: (i64, i64)) -> Self {
        Self {
            times: [modified_at, (0, 0)],
            digest: [0; 16],
        }
    }

    /// Returns whether an agent has accepted the file, so that `digest` is known.
    pub fn is_accepted(&self) -> bool {
        self.digest != [0; 16]
    }

    /// Returns whether the modification time is from a clock that is too far ahead of `now`.
    pub fn is_in_future(&self, now: SystemTime) -> bool {
        let limit = now.duration_since(UNIX_EPOCH).unwrap_or_default() + Self::MAX_CLOCK_SKEW;
        self.times[0].0 > limit.as_secs() as i64
    }

    /// Returns whether `other` is a later book with different rows.
    pub fn is_superseded_by(&self, other: &Self) -> bool {
        self.times < other.times && self.digest != other.digest
    }
}
