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

/// Why the shard does not accept a replica. The replica keeps its files, and acknowledges no entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fence {
    /// The replica has committed an entry that the shard's log lacks.
    #[error(
        "the data directory holds entries that the shard's log lacks, as after the rollback of three disks; back it up, and recover the shard"
    )]
    Diverged,
    /// A majority has another [`crate::Identity`].
    #[error(
        "most peers are in another epoch or cluster; install the newest record, or start the replica with an empty data directory"
    )]
    Foreign,
    /// A newer configuration gives the replica's index to another process.
    #[error("a newer topology revision has replaced this replica; stop it")]
    Replaced,
    /// A later boot with this replica's key has polled the peers.
    #[error(
        "another process has started with this replica's key; stop the one that is not at the topology's address"
    )]
    Duplicated,
}

/// Why a replica cannot complete a majority at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    /// Its role is neither [`Role::Follower`] nor [`Role::Leader`].
    Recovering,
    /// No leader has recently answered it.
    NoLeader,
    /// The leader does not count it.
    Excluded,
    /// It lacks entries that the leader had about a second ago, or needs a snapshot.
    Behind,
    /// A write to its log does not end.
    DiskStalled,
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
    /// Set while the shard does not accept this replica. Its role is then [`Role::Recovering`].
    pub fence: Option<Fence>,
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
