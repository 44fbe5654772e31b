//! Replication of one ledger shard: Raft, a durable log, ledger time and recovery, generic over
//! an application [`StateMachine`]. `docs/internals/replication.md` describes the protocols.

mod applier;
mod archive;
mod archive_page;
mod clock_monitor;
mod compaction;
mod competitors;
mod config;
mod contact;
mod election;
mod environment;
mod epochs;
mod error;
mod exclusion;
mod handover;
mod identity;
mod incarnations;
mod lag;
mod latency;
mod leader_monitor;
mod leadership;
mod ledger_clock;
mod link_test;
mod log_store;
mod membership;
mod peer;
mod proposer;
mod queue;
mod reader;
mod recent_peak;
mod recovery;
mod released_recovery;
mod replica;
mod runtime;
mod shared;
mod slow_leader;
mod state_machine;
mod status;
mod storage;
mod types;

pub use archive::Archive;
pub use archive_page::{ArchivePage, ArchiveRefusal, ArchiveRequest};
pub use config::{Config, EpochStart};
pub use environment::{
    Clock, Disk, Environment, Executor, Membership, Network, NetworkError, SegmentCounts,
    SystemClock, TokioExecutor,
};
pub use error::{NotLeader, ProposeError, StartError};
pub use identity::Identity;
pub use ledger_clock::LedgerTime;
pub use queue::Urgency;
pub use released_recovery::{RecoveryMark, compute_released_recovery_id};
pub use replica::Replica;
pub use state_machine::{
    AppliedEntry, Certification, RestoreSource, SnapshotFuture, StateMachine, StateMachineError,
};
pub use status::{Fence, Lag, Role, Statistics, Status};
pub use storage::{
    FileDisk, INTACT_MARKER, SET_ASIDE_PREFIX, STORAGE_DIRECTORY, StoredIdentity, StoredLog,
    decode_frame, encode_frame, has_storage, initialize, is_intact, is_log_segment,
    is_unreadable_data, lock_intact_storage, lock_storage, read_stored_log, reinstate_storage,
    start_epoch,
};
pub use types::Position;

/// The position of a replica in its shard, from 0 to `replica_count - 1`.
pub type ReplicaIndex = u8;

/// The largest command that [`Replica::propose`] accepts, in bytes.
pub const MAX_COMMAND_BYTES: usize = 2 << 20;
