//! The counts that a run reports.

use std::ops::AddAssign;

/// What happened in one or more seeds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// Jobs with a signed success.
    pub succeeded_count: u64,
    /// Jobs with a signed failure.
    pub failed_count: u64,
    /// Jobs that expired.
    pub expired_count: u64,
    /// Jobs that were never saved.
    pub refused_count: u64,
    /// Saved jobs whose outcome or key a recovery has lost.
    pub lost_count: u64,
    /// Declared recoveries.
    pub recovery_count: u64,
    /// Leases that reached a worker.
    pub lease_count: u64,
    /// The triple blocks of all started leases, committed or not. A pause's run adds the discarded stock.
    pub consumed_block_count: u64,
    /// The triple blocks that the signed results needed.
    pub needed_block_count: u64,
    /// Messages on the network.
    pub message_count: u64,
    /// Virtual time.
    pub duration_ms: u64,
    /// A hash of all messages and their times.
    pub trace_digest: u64,
}

impl AddAssign for Summary {
    fn add_assign(&mut self, other: Self) {
        self.succeeded_count += other.succeeded_count;
        self.failed_count += other.failed_count;
        self.expired_count += other.expired_count;
        self.refused_count += other.refused_count;
        self.lost_count += other.lost_count;
        self.recovery_count += other.recovery_count;
        self.lease_count += other.lease_count;
        self.consumed_block_count += other.consumed_block_count;
        self.needed_block_count += other.needed_block_count;
        self.message_count += other.message_count;
        self.duration_ms += other.duration_ms;
        self.trace_digest ^= other.trace_digest;
    }
}
