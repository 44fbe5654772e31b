//! The tunable parameters of a worker.

use std::time::Duration;

use bulwark_mpc::preprocessing::DEFAULT_BATCH_BLOCK_COUNT;
use bulwark_types::topology::MAX_GUEST_SEAT_COUNT;

/// The tunable parameters of a worker. The members of a group need not agree on them.
#[derive(Debug, Clone)]
pub struct WorkerConfig {
    /// The interval of heartbeats to and from the coordinator, and while a group has none or only three
    /// members that are not slow. Candidates claim a term this far apart.
    pub heartbeat_interval: Duration,
    /// The interval of heartbeats between two members of which neither coordinates, and of repeated requests.
    pub slow_heartbeat_interval: Duration,
    /// The silence after which a peer is suspected. False suspicions raise it for a while.
    pub suspicion_timeout: Duration,
    /// The silence of the ledger, beyond four round trips, after which a coordinator asks to be replaced.
    pub ledger_timeout: Duration,
    /// The interval of lease renewals.
    pub renewal_interval: Duration,
    /// The time, beyond the network's delay, after which an unfinished lease gets another plan.
    pub plan_timeout: Duration,
    /// The `max_lease_count` of each offer.
    pub max_lease_count: u32,
    /// The blocks in one generated batch.
    pub batch_block_count: u32,
    /// The stock that the coordinator maintains, including the blocks in generation. After restarts
    /// a member holds up to about twice as much.
    pub pool_block_count: u64,
    /// The most batches of one epoch in generation at once.
    pub max_batch_count: u64,
    /// The batches in generation at once during a refill at full speed, and at most in a trial.
    pub refill_batch_count: u64,
    /// The silence of unfinished batches after which a new epoch starts, beyond the network's delay.
    pub batch_timeout: Duration,
    /// How long a suspected member waits for its trial, and the shortest duration of a trial.
    pub readmission_delay: Duration,
    /// The most groups that one worker serves as a guest.
    pub max_guest_seat_count: usize,
}

impl Default for WorkerConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(50),
            slow_heartbeat_interval: Duration::from_millis(250),
            suspicion_timeout: Duration::from_millis(200),
            ledger_timeout: Duration::from_millis(500),
            renewal_interval: Duration::from_millis(150),
            plan_timeout: Duration::from_millis(100),
            max_lease_count: 32,
            batch_block_count: DEFAULT_BATCH_BLOCK_COUNT as u32,
            // 190 jobs of the default policy, or 89 MB per member.
            pool_block_count: 60_000,
            max_batch_count: 16,
            refill_batch_count: 5,
            batch_timeout: Duration::from_millis(400),
            readmission_delay: Duration::from_secs(1),
            max_guest_seat_count: MAX_GUEST_SEAT_COUNT,
        }
    }
}
