//! The public handle of a replica.

use std::marker::PhantomData;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::watch;

use crate::{
    Config, Environment, Network, NotLeader, ProposeError, ReplicaIndex, StartError, StateMachine,
    Status,
};

/// Creates one replica's storage in `data_directory/raft`. Call it once for each replica of a new
/// shard, and never for a replacement machine, which starts with an empty directory.
pub fn initialize(_data_directory: &Path) -> Result<(), StartError> {
    unimplemented!()
}

/// Permits the next boot of this stopped replica to recover with peers missing. Writes that only
/// the missing peers hold are lost.
pub fn force_recovery(_data_directory: &Path) -> Result<(), StartError> {
    unimplemented!()
}

/// A running replica whose state machine answers each command with an `R`.
pub struct Replica<R>(PhantomData<fn() -> R>);

impl<R> Clone for Replica<R> {
    fn clone(&self) -> Self {
        Self(PhantomData)
    }
}

impl<R: Send + 'static> Replica<R> {
    /// Restores `state_machine` from the disk and starts recovery. It does not wait for peers.
    pub async fn start<S: StateMachine<Response = R>>(
        _config: Config,
        _environment: Environment,
        _network: Arc<dyn Network>,
        _state_machine: S,
    ) -> Result<Self, StartError> {
        unimplemented!()
    }

    /// Queues `command` at once, in call order. The future returns its response, after a majority
    /// has it on disk and this replica has applied it. Dropping the future cancels nothing.
    pub fn propose(
        &self,
        _command: Bytes,
    ) -> impl Future<Output = Result<R, ProposeError>> + Send + use<R> {
        async { unimplemented!() }
    }

    /// Makes the leader append an entry soon, empty if no command is queued. The entry certifies
    /// all entries applied before this call. Calls coalesce; a follower ignores them.
    pub fn request_tick(&self) {}

    /// Waits until the state machine reflects every write acknowledged before this call.
    pub async fn wait_for_linearizable_read(&self) -> Result<(), NotLeader> {
        unimplemented!()
    }

    /// Returns current ledger time in milliseconds since the Unix epoch. It is `None` until this
    /// replica has compared clocks with a majority, and never `None` in [`crate::Role::Leader`].
    pub fn get_ledger_time(&self) -> Option<u64> {
        unimplemented!()
    }

    /// Returns a receiver of this replica's role, leader and term.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        unimplemented!()
    }

    /// Handles a request that authenticated replica `from_index` passed to [`Network::call`].
    /// Call it in arrival order, and await the returned futures concurrently.
    pub fn handle_peer_request(
        &self,
        _from_index: ReplicaIndex,
        _request: Bytes,
    ) -> BoxFuture<'static, Bytes> {
        unimplemented!()
    }

    /// Stops the replica. A leader first hands leadership to a follower.
    pub async fn shutdown(&self) {}
}
