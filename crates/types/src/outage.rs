//! When a consortium-wide check may go ahead without a bank. `docs/concepts/consortium-checks.md` has the rules.

use std::time::Duration;

pub use crate::subject::get_max_missing_count;

/// The ledger confirms no absence of a bank with a lower delay, however near the job's deadline is.
pub const MIN_OUTAGE_DELAY_MS: u32 = 250;
/// The whole collection time of a default job. An agent with this delay is down.
pub const MIN_DOWN_DELAY: Duration = Duration::from_secs(2);

/// Returns the part of a job's `timeout_ms` in which the banks must answer.
pub fn compute_collection_time_ms(timeout_ms: u64) -> u64 {
    timeout_ms.saturating_mul(2) / 3
}
