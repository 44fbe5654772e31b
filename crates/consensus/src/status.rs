//! What a replica reports about itself.

use crate::ReplicaIndex;

/// A replica's current function in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Booted, and not yet allowed to vote, campaign or count toward a commit.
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
    /// The current Raft term.
    pub term: u64,
    /// The error that halted the replica. The process should exit with it.
    pub failure: Option<String>,
}
