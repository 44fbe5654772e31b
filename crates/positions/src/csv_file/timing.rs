//! The timeouts and intervals of a CSV source.

use std::time::Duration;

/// No submitter waits longer for a contribution.
pub const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the staged file is examined, and an unchanged file is read again after an I/O error.
pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How far the clock that sets a plain book's modification time may be ahead.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

const _: () = assert!(POLL_INTERVAL.as_millis() < LOAD_TIMEOUT.as_millis());
