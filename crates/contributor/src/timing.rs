//! The contributor's timeouts. Those of the bank's other agents are the journal's.

use std::time::Duration;

use bulwark_types::{TIMEOUT_RANGE_MS, outage::MIN_OUTAGE_DELAY_MS};

/// How far two banks' estimates of ledger time can differ.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 2000;
/// A later deadline is refused, so that no submitter collects contributions for a later day.
pub const MAX_TIME_TO_DEADLINE_MS: u64 = *TIMEOUT_RANGE_MS.end() as u64 + MAX_CLOCK_DIFFERENCE_MS;
/// How long a slow outage counts without a further request.
pub(crate) const OUTAGE_LIFETIME: Duration = Duration::from_secs(10);
/// An outage that is found faster delays no check.
pub(crate) const MIN_OUTAGE_DELAY: Duration = Duration::from_millis(MIN_OUTAGE_DELAY_MS as u64);

const _: () = assert!(MIN_OUTAGE_DELAY.as_millis() < OUTAGE_LIFETIME.as_millis());
