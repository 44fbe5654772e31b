//! The values that decide how the state machine applies an entry.
//!
//! They are part of the replicated state, and only a logged command changes them. So a replica
//! that replays a log applies it as its writer did, whatever values its own build would choose.

/// See the module's description.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Parameters {
    /// The newest wire version that all replicas have supported. It turns on that version's rules
    /// and commands, and never decreases.
    pub version: u8,
    /// How long a lease lasts after its grant or renewal.
    pub lease_duration_ms: u64,
    /// How long after its report an offer is used.
    pub offer_lifetime_ms: u64,
    /// An entry stamped this long after the newest entry that it certifies follows an outage of the
    /// ledger, during which no group could renew.
    pub outage_threshold_ms: u64,
    /// The preferred candidate gets a job unless it has more than this many leases above the other.
    pub preference_margin: u32,
    /// The most leases of one job to one candidate group.
    pub max_attempt_count: u8,
    /// The most jobs at the head of a queue that are passed over for being larger than any offer.
    pub max_skipped_count: u32,
    /// The most epochs of a group whose leased end is recorded. Older epochs are never leased again.
    pub max_epoch_count: u32,
    /// The most ranges of sequence numbers in one outbox.
    pub max_outbox_range_count: u32,
    /// The number of terminal jobs whose keys stay in memory, to cover a submission's time in the log.
    pub recent_key_count: u32,
    /// A fencing token is at least this multiple of its grant's ledger time. So tokens keep
    /// increasing after a forced recovery, which coordinators rely on to poll new leases.
    pub tokens_per_ms: u32,
    /// A job is deferrable while its cut-off is further away than this.
    pub deferral_threshold_ms: u64,
    /// The part of a busy group's slots and of its stock that no deferrable job takes.
    pub reserved_percent: u8,
}

impl Parameters {
    /// The values of a log before its first `SetParameters`, and so of every entry of format
    /// version 1. They are part of the stored format, and never change.
    pub const INITIAL: Self = Self {
        version: 4,
        lease_duration_ms: 800,
        offer_lifetime_ms: 500,
        outage_threshold_ms: 400,
        preference_margin: 1,
        max_attempt_count: 3,
        max_skipped_count: 64,
        max_epoch_count: 64,
        max_outbox_range_count: 4096,
        recent_key_count: 1 << 14,
        tokens_per_ms: 0,
        deferral_threshold_ms: u64::MAX,
        reserved_percent: 0,
    };
}

impl Default for Parameters {
    fn default() -> Self {
        Self::INITIAL
    }
}
