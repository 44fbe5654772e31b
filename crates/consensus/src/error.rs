//! Errors of the public API.

use std::io;

use crate::{Identity, MAX_COMMAND_BYTES, ReplicaIndex, StateMachineError};

/// This replica is not the leader, or could not confirm that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is not the leader (leader_hint: {leader_hint:?})")]
pub struct NotLeader {
    /// The replica that this one takes for the leader.
    pub leader_hint: Option<ReplicaIndex>,
}

/// Why a proposal returned no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command was not appended, and will never be applied.
    #[error(transparent)]
    NotLeader(#[from] NotLeader),
    /// The command was not appended, because the proposal queue is full.
    #[error("the proposal queue is full")]
    Overloaded,
    /// The command was not appended, because it exceeds [`MAX_COMMAND_BYTES`].
    #[error("the command has {0} bytes, and the limit is {MAX_COMMAND_BYTES}")]
    TooLarge(usize),
    /// The command was appended, and may or may not be applied.
    #[error("leadership ended before the command was committed; its outcome is unknown")]
    OutcomeUnknown,
}

/// Why a replica could not be initialized or started.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A setting is out of range.
    #[error("invalid replication configuration: {0}")]
    InvalidConfig(String),
    /// `initialize` found existing storage.
    #[error("the data directory already holds replication storage")]
    AlreadyInitialized,
    /// The disk belongs to another log.
    #[error("the data belongs to {actual}, expected {expected}")]
    OtherIdentity {
        /// The disk's identity.
        actual: Identity,
        /// The replica's identity.
        expected: Identity,
    },
    /// See [`crate::StoredIdentity::has_left`].
    #[error(
        "the replica has left epoch {0}, since its operator consented to a recovery; install the record that declares it"
    )]
    LeftEpoch(u32),
    /// A file was written by another version of the storage format.
    #[error("replication file {0} has an unsupported format version; this build reads v1")]
    UnsupportedFormat(String),
    /// The disk failed.
    #[error("replication storage failed: {0}")]
    Storage(#[from] io::Error),
    /// The state machine could not be restored.
    #[error(transparent)]
    StateMachine(#[from] StateMachineError),
}
