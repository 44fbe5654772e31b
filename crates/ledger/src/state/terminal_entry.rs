//! What the state emits for each terminal job.

use bulwark_messages::ledger_api::JobRecord;
use bulwark_types::time::Timestamp;

/// A terminal job, or a repeat of one for redelivery. All replicas number entries alike.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TerminalEntry {
    /// The index among the shard's entries, from 0. It changes when retention moves the entry.
    pub sequence: u64,
    /// The index among the submitter's entries, from 1.
    pub bank_sequence: u64,
    /// The ledger time of the entry, which does not decrease with `bank_sequence`.
    pub appended_at: Timestamp,
    /// Whether an earlier entry has the same record.
    pub is_redelivery: bool,
    /// Whether the job is known to have ended before any group opened its verdict: without a lease,
    /// or with one lease that found an input out of range.
    pub has_no_opened_verdict: bool,
    /// The job.
    pub record: JobRecord,
}
