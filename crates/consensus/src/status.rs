//! What a replica reports about itself.

use crate::ReplicaIndex;

/// A replica's current function in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Booted, and not yet known to hold everything that it promised before the boot.
    Recovering,
    /// A full member that is not the leader.
    Follower,
    /// The leader, with all earlier terms applied. It accepts proposals and reads.
    Leader,
    /// Shut down, or halted by the storage failure in [`Status::failure`].
    Stopped,
}

/// A replica's role and its view of the shard. It does not change with each entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This replica's role.
    pub role: Role,
    /// The replica that this one takes for the leader.
    pub leader: Option<ReplicaIndex>,
    /// The current term. No two leaders have the same one.
    pub term: u64,
    /// The error that halted the replica. The process should exit with it.
    pub failure: Option<String>,
}

/// A replica's progress, for monitoring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The index of the last entry in the log.
    pub last_log_index: u64,
    /// The index of the last entry passed to the state machine.
    pub applied_index: u64,
    /// The index of the last entry that the current snapshot covers.
    pub snapshot_index: u64,
    /// The size of the log in memory.
    pub log_bytes: u64,
    /// The absent replica that no quorum counts and no recovery needs, as of `applied_index`.
    pub excluded_index: Option<ReplicaIndex>,
}
