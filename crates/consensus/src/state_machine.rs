//! The interface to the replicated application.

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::{RecoveryMark, ReplicaIndex};

/// The leader's statement that a majority held a log prefix at a given time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certification {
    /// Every entry up to this index was committed when the leader read `time_ms`.
    pub commit_index: u64,
    /// Ledger time, read after `commit_index` was observed.
    pub time_ms: u64,
}

/// One committed log entry. Every replica sees the same values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedEntry {
    /// The log index. It increases, with gaps for Raft's own entries.
    pub index: u64,
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// Whether this is the first entry of its term that the state machine sees.
    pub is_first_of_term: bool,
    /// Set if this is the first entry that the state machine sees after a recovery under 1ae7cd0.
    pub recovery: Option<RecoveryMark>,
    /// Ledger time in milliseconds since the Unix epoch. It never decreases.
    pub time_ms: u64,
    /// Random bytes, drawn by the leader after it received `commands`.
    pub seed: [u8; 32],
    /// Certifies earlier entries. Its `time_ms` equals the entry's.
    pub certification: Certification,
    /// The proposed commands in order; empty for a tick. They are slices of one shared buffer,
    /// so a state machine that keeps one for long copies it.
    pub commands: Vec<Bytes>,
}

/// Where the state passed to [`StateMachine::restore`] comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreSource {
    /// This replica has no snapshot. The log is replayed from its start, or a snapshot follows.
    Empty,
    /// This replica's own last snapshot, at boot. Later entries are applied again.
    Local {
        /// The bytes that [`StateMachine::build_snapshot`] returned.
        snapshot: Bytes,
    },
    /// The leader's snapshot, because this replica's log is too far behind.
    Peer {
        /// The bytes that [`StateMachine::build_snapshot`] returned on `replica_index`.
        snapshot: Bytes,
        /// The replica that sent the snapshot, and holds all data that it refers to.
        replica_index: ReplicaIndex,
    },
}

/// A failure of the state machine.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StateMachineError {
    /// The state machine's own storage lacks data that a [`RestoreSource::Local`] snapshot refers
    /// to. The replica sets its storage aside, restores [`RestoreSource::Empty`] and recovers.
    #[error("the state machine's storage is corrupt: {0}")]
    Corrupt(String),
    /// A [`RestoreSource::Peer`] restore could not fetch its data, and left the previous state
    /// in place. The leader sends a snapshot again.
    #[error("the state machine could not fetch data from a peer: {0}")]
    PeerUnavailable(String),
    /// Any other failure, such as a full disk. The replica stops.
    #[error("the state machine failed: {0}")]
    Fatal(String),
}

/// Finishes a snapshot in the background. See [`StateMachine::build_snapshot`].
pub type SnapshotFuture = BoxFuture<'static, Result<Bytes, StateMachineError>>;

/// A deterministic application. One task calls these methods, one at a time.
pub trait StateMachine: Send + 'static {
    /// The result of one command.
    type Response: Send + 'static;

    /// Applies a committed entry, and returns one response for each command, in order.
    fn apply(
        &mut self,
        entry: AppliedEntry,
    ) -> impl Future<Output = Result<Vec<Self::Response>, StateMachineError>> + Send;

    /// Captures the state as of the last applied entry, and returns without blocking.
    ///
    /// The returned future runs while later entries are applied. It serializes the captured
    /// state and makes durable whatever the snapshot refers to.
    fn build_snapshot(&mut self) -> SnapshotFuture;

    /// Replaces the whole state. It is called once at boot, before any `apply`, and again for each
    /// snapshot from the leader. It may take minutes, and makes fetched data durable.
    fn restore(
        &mut self,
        source: RestoreSource,
    ) -> impl Future<Output = Result<(), StateMachineError>> + Send;
}
