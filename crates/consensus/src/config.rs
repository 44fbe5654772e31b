//! Settings of one replica.

use std::time::Duration;

use crate::types::{compute_first_ballot, convert_to_term};
use crate::{Identity, ReplicaIndex, StartError};

/// The interval after an entry with two commands. It grows with the square root of their number,
/// which makes it proportional to the rate of commands: 4 ms at 1,000 per second.
const INTERVAL_SCALE: Duration = Duration::from_millis(2);

/// What replication needs of the declaration of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochStart {
    /// The term of the last entry of the copy from which the epoch starts.
    pub copy_term: u64,
    /// The majority that starts the epoch without the other replicas, with bit `i` for replica `i`.
    pub founder_mask: u8,
}

impl EpochStart {
    /// Returns the term of the epoch's first entry, which no other entry has.
    pub fn compute_first_term(self, replica_count: u8) -> u64 {
        convert_to_term(
            compute_first_ballot(self.copy_term, replica_count),
            replica_count,
        )
    }
}

/// Settings of one replica. All replicas of a shard use the same values, except `replica_index`.
#[derive(Clone, Debug)]
pub struct Config {
    /// This replica's position in the shard.
    pub replica_index: ReplicaIndex,
    /// The number of replicas in the shard.
    pub replica_count: u8,
    /// The log that the replica belongs to.
    pub identity: Identity,
    /// How the epoch of `identity` began, unless it is the first.
    pub epoch_start: Option<EpochStart>,
    /// The largest difference between ledger time and true time that callers allow for.
    pub clock_skew_bound: Duration,
    /// The longest time between an entry's application and the snapshot that covers it.
    pub snapshot_interval: Duration,
    /// The number of command bytes applied since the last snapshot that triggers the next one.
    pub snapshot_threshold_bytes: u64,
    /// The size of the log in memory at which a replica appends no more until it has compacted.
    pub max_log_bytes: u64,
    /// The scale of all timeouts. A follower campaigns after two fifths of it plus two round trips
    /// of silence, and after all of it while requests arrive irregularly.
    pub election_timeout: Duration,
    /// The shortest time between two entries, unless the second is full. A command that arrives
    /// at an idle leader is not delayed. See `journal/consensus-batching.md`.
    pub min_entry_interval: Duration,
    /// The interval grows with the number of commands in the previous entry, up to this value.
    pub max_entry_interval: Duration,
}

impl Config {
    /// Returns the default settings for replica `replica_index` of `replica_count`.
    pub fn new(replica_index: ReplicaIndex, replica_count: u8) -> Self {
        Self {
            replica_index,
            replica_count,
            identity: Identity::default(),
            epoch_start: None,
            clock_skew_bound: Duration::from_millis(100),
            snapshot_interval: Duration::from_secs(30),
            snapshot_threshold_bytes: 64 << 20,
            max_log_bytes: 512 << 20,
            election_timeout: Duration::from_millis(250),
            min_entry_interval: Duration::from_millis(2),
            max_entry_interval: Duration::from_millis(16),
        }
    }

    pub(crate) fn validate(&self) -> Result<(), StartError> {
        if self.replica_index >= self.replica_count {
            return Err(StartError::InvalidConfig(format!(
                "replica_index {} is not below replica_count {}",
                self.replica_index, self.replica_count
            )));
        }
        if self.election_timeout < Duration::from_millis(50) {
            return Err(StartError::InvalidConfig(format!(
                "election_timeout {:?} is below 50ms",
                self.election_timeout
            )));
        }
        if self.max_log_bytes / 2 < self.snapshot_threshold_bytes {
            return Err(StartError::InvalidConfig(format!(
                "max_log_bytes {} is below twice snapshot_threshold_bytes {}",
                self.max_log_bytes, self.snapshot_threshold_bytes
            )));
        }
        Ok(())
    }

    pub(crate) fn get_majority(&self) -> usize {
        usize::from(self.replica_count) / 2 + 1
    }

    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        self.election_timeout / 10
    }

    /// Returns how long a follower waits for a leader whose requests have arrived regularly.
    pub(crate) fn compute_base_timeout(&self, round_trip: Duration) -> Duration {
        self.election_timeout * 2 / 5 + round_trip * 2
    }

    /// Returns the longest wait of a deferrable command for another command's entry.
    pub(crate) fn get_command_deferral(&self) -> Duration {
        self.election_timeout / 6
    }

    /// Returns the interval at which a task checks again for a condition that has no notification.
    pub(crate) fn get_retry_interval(&self) -> Duration {
        self.election_timeout / 24
    }

    /// Returns how long a leader continues without a majority, or without its own disk.
    pub(crate) fn get_stall_timeout(&self) -> Duration {
        self.election_timeout * 3
    }

    /// Returns the timeout of a request that waits for the peer's disk.
    pub(crate) fn get_disk_timeout(&self) -> Duration {
        self.election_timeout * 8
    }

    /// Returns the spacing after an entry, or a read round, that served `request_count` requests.
    pub(crate) fn compute_entry_interval(&self, request_count: usize) -> Duration {
        let interval = INTERVAL_SCALE.mul_f64((request_count.saturating_sub(1) as f64).sqrt());
        interval
            .min(self.max_entry_interval)
            .max(self.min_entry_interval)
    }

    pub(crate) fn list_peers(&self) -> impl Iterator<Item = ReplicaIndex> + use<> {
        let own_index = self.replica_index;
        (0..self.replica_count).filter(move |index| *index != own_index)
    }
}
