//! Replication of one ledger shard: Raft, a durable log, ledger time and recovery, generic over
//! an application [`StateMachine`]. `docs/replication.md` describes the protocols.

mod config;
mod environment;
mod error;
mod replica;
mod state_machine;
mod status;

pub use config::Config;
pub use environment::{Clock, Disk, Environment, Network, NetworkError, SystemClock};
pub use error::{NotLeader, ProposeError, StartError};
pub use replica::{Replica, force_recovery, initialize};
pub use state_machine::{
    AppliedEntry, Certification, RestoreSource, SnapshotFuture, StateMachine, StateMachineError,
};
pub use status::{Role, Status};

/// The position of a replica in its shard, from 0 to `replica_count - 1`.
pub type ReplicaIndex = u8;

/// The largest command that [`Replica::propose`] accepts, in bytes.
pub const MAX_COMMAND_BYTES: usize = 2 << 20;
