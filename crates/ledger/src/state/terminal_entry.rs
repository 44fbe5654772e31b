//! What the state emits for each terminal job.

use bulwark_messages::ledger_api::{ContributionUse, JobRecord, JobState};
use bulwark_types::{ids::BankId, time::Timestamp};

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
    /// Whether the job's last attempt is known to have opened no verdict: it had no lease, or its
    /// lease found an input out of range.
    pub has_no_opened_verdict: bool,
    /// For each attempt, the banks that counted in any of its leases. It is empty if the job had one
    /// set of inputs, whose banks the header has.
    pub counted_banks: Vec<Vec<BankId>>,
    /// The job.
    pub record: JobRecord,
}

impl TerminalEntry {
    /// Returns what became of the positions that `bank` sealed for `attempt` of this job.
    pub fn find_contribution_use(&self, bank: BankId, attempt: u8) -> ContributionUse {
        let attempts = match &self.counted_banks[..] {
            [] => std::slice::from_ref(&self.record.header.contributors),
            attempts => attempts,
        };
        let attempt = usize::from(attempt);
        if attempts
            .get(attempt)
            .is_none_or(|banks| !banks.contains(&bank))
        {
            ContributionUse::Unused
        } else if attempt + 1 < attempts.len() || !self.has_no_opened_verdict {
            ContributionUse::PossiblyUsed
        } else if matches!(self.record.state, JobState::Completed { .. }) {
            ContributionUse::OutOfRange
        } else {
            ContributionUse::Unused
        }
    }
}
