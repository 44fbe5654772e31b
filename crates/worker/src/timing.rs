//! A worker's fixed durations. [`WorkerConfig`](crate::WorkerConfig) has the timeouts.

use std::time::Duration;

/// A member drops an input or a session after this time, whatever others say. It exceeds every job's timeout.
pub(crate) const MAX_LIFETIME: Duration = Duration::from_secs(65);
/// The interval of dropping the inputs and sessions whose lifetime has ended.
pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The most that each block in evaluation adds to a plan's timeout: 9 ms for a row of the default policy.
pub(crate) const MAX_EVALUATION_TIME_PER_BLOCK: Duration = Duration::from_micros(32);
/// A member is distant if its least round trip exceeds twice that of a quorum by this much.
pub(crate) const DISTANCE_MARGIN: Duration = Duration::from_millis(5);
/// The memory of used blocks waits this long for a new batch, and is then erased.
pub(crate) const SPARE_BATCH_LIFETIME: Duration = Duration::from_millis(500);

const _: () = assert!(EXPIRY_INTERVAL.as_millis() * 10 < MAX_LIFETIME.as_millis());
