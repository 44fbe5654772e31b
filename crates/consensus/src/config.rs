//! Settings of one replica.

use std::time::Duration;

use crate::ReplicaIndex;

/// Settings of one replica. All replicas of a shard use the same values, except `replica_index`.
#[derive(Clone, Debug)]
pub struct Config {
    /// This replica's position in the shard.
    pub replica_index: ReplicaIndex,
    /// The number of replicas in the shard.
    pub replica_count: u8,
    /// The largest difference between ledger time and true time that callers allow for.
    pub clock_skew_bound: Duration,
    /// The longest time between an entry's application and the snapshot that covers it.
    pub snapshot_interval: Duration,
    /// The number of command bytes applied since the last snapshot that triggers the next one.
    pub snapshot_threshold_bytes: u64,
}

impl Config {
    /// Returns the default settings for replica `replica_index` of `replica_count`.
    pub fn new(replica_index: ReplicaIndex, replica_count: u8) -> Self {
        Self {
            replica_index,
            replica_count,
            clock_skew_bound: Duration::from_millis(100),
            snapshot_interval: Duration::from_secs(30),
            snapshot_threshold_bytes: 128 << 20,
        }
    }
}
