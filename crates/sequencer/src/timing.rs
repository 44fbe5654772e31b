//! The collection's durations, in milliseconds, and its limits.

use bulwark_admission::SILENT_BANK_MS;
use bulwark_types::outage::{MIN_DOWN_DELAY, MIN_OUTAGE_DELAY_MS};

/// The owner replaces a view of this age before it polls.
pub const VIEW_LIFETIME_MS: u64 = 20;
/// The interval between the calls to an agent whose calls fail.
pub const RETRY_DELAY_MS: u64 = 40;
/// How long a submitter's agents have to encrypt the borrowers of saved jobs, before they are asked again.
pub const ENVELOPE_TIMEOUT_MS: u64 = 1000;
/// An agent without any response for this long is silent.
pub(crate) const SILENCE_MS: u64 = SILENT_BANK_MS;
/// An agent without any response for this long is down.
pub(crate) const DOWN_MS: u64 = MIN_DOWN_DELAY.as_millis() as u64;
/// A call stays open this long after its rows' end, since a late response tells a queue from an outage.
pub(crate) const LATE_RESPONSE_MS: u64 = 10_000;
/// How often a waiting batch looks at the agents' delays.
pub(crate) const RECHECK_INTERVAL_MS: u64 = 50;

/// A bank's next agent is also asked after this time plus [`HEDGE_LATENCY_FACTOR`] times its own expected latency.
pub(crate) const MIN_HEDGE_DELAY_MS: u64 = 20;
pub(crate) const HEDGE_LATENCY_FACTOR: f64 = 2.0;
/// A delay below this multiple of the median bank's latency is no fault of its bank.
pub(crate) const USUAL_LATENCY_FACTOR: f64 = 3.0;
/// The mean latency is over about this many votes.
pub(crate) const LATENCY_SAMPLE_COUNT: f64 = 8.0;
/// How long that mean counts without a further vote.
pub(crate) const LATENCY_LIFETIME_MS: u64 = 3000;

/// Once the others have voted, a late bank gets as long again as they took, within these bounds.
/// So a bank that has just recovered, or that only the leader cannot hear, still contributes.
pub(crate) const MIN_LATE_BANK_WAIT_MS: u64 = 10;
pub(crate) const MAX_LATE_BANK_WAIT_MS: u64 = 50;
/// A bank that is connected, or whose absence is not confirmed, gets this fraction of the collection time on top.
pub(crate) const EXTENSION_DIVISOR: u64 = 6;
/// The longest wait for named contributors.
pub(crate) const MAX_NAMED_COLLECTION_MS: u64 = 10_000;
/// A saved job waits for a bank that counted before until this long before its cut-off.
pub(crate) const EVALUATION_MS: u64 = 500;
/// How long ready rows wait for the rest of their batch, to share its lease.
pub(crate) const LEASE_DELAY_MS: u64 = 4;

/// A poll that is later than this follows a pause of the leader, whose sockets can still hold votes.
pub(crate) const MIN_PAUSE_MS: u64 = 50;
/// The longest time after such a pause in which no bank's silence decides a row.
pub(crate) const MAX_PAUSE_EXTENSION_MS: u64 = 100;
/// How long rows avoid a group that one of their banks cannot use.
pub(crate) const UNUSABLE_GROUP_LIFETIME_MS: u64 = 5000;

/// With this many open calls, an agent that is down gets one further call in each [`SILENCE_MS`].
pub(crate) const MAX_UNANSWERED_CALL_COUNT: usize = 64;
/// The same for any other agent.
pub(crate) const MAX_OPEN_CALL_COUNT: usize = 1024;

const _: () = {
    assert!(VIEW_LIFETIME_MS < RECHECK_INTERVAL_MS && RECHECK_INTERVAL_MS < SILENCE_MS);
    // An agent stays unreachable from one failed call to the next.
    assert!(RETRY_DELAY_MS < SILENCE_MS);
    // A sibling is asked before a follower, and a follower before the bank can be left out.
    assert!(MIN_HEDGE_DELAY_MS < SILENCE_MS && SILENCE_MS <= MIN_OUTAGE_DELAY_MS as u64);
    assert!(LEASE_DELAY_MS < MIN_LATE_BANK_WAIT_MS && MAX_LATE_BANK_WAIT_MS < EVALUATION_MS);
};
