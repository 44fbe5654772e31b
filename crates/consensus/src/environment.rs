//! The network, disk and clock of a replica, as traits, so that a simulator can replace them.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::ReplicaIndex;

/// A call that returned no response. The peer may or may not have handled the request.
#[derive(Clone, Debug, thiserror::Error)]
#[error("peer call failed: {0}")]
pub struct NetworkError(pub String);

/// Authenticated request-response calls to the other replicas of the shard.
pub trait Network: Send + Sync + 'static {
    /// Passes `request` (at most 4 MiB) to `handle_peer_request` of replica `replica_index`, and
    /// returns its response.
    ///
    /// Many calls are in flight at once. Loss, duplication and reordering are safe.
    fn call(
        &self,
        replica_index: ReplicaIndex,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>>;
}

/// The wall clock. Monotonic time is `tokio::time`, which a simulator pauses.
pub trait Clock: Send + Sync + 'static {
    /// Returns the time since the Unix epoch. It may be wrong and may jump.
    fn get_wall_time(&self) -> Duration;
}

/// The operating system's wall clock.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn get_wall_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

/// One directory of files.
pub trait Disk: Send + Sync + 'static {}

/// Everything nondeterministic that a replica uses, except the network.
pub struct Environment {
    /// Holds the log and the snapshot.
    pub disk: Arc<dyn Disk>,
    /// The wall clock.
    pub clock: Arc<dyn Clock>,
    /// Seeds all of the replica's random values. It must be secret and differ at every boot.
    pub random_seed: [u8; 32],
}

impl Environment {
    /// Returns the production environment, with storage in `data_directory/raft`.
    pub fn open(_data_directory: &Path) -> io::Result<Self> {
        unimplemented!()
    }
}
