//! The network, disk, clock and scheduler of a replica, as traits, so that a simulator can replace them.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::ReplicaIndex;

/// A call that returned no response. The peer may or may not have handled the request.
#[derive(Clone, Debug, thiserror::Error)]
#[error("peer call failed: {0}")]
pub struct NetworkError(pub String);

/// The TCP segments with data that this replica has sent to one peer, since any fixed time.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    /// All of them.
    pub sent_count: u64,
    /// Those that had to be sent again.
    pub lost_count: u64,
}

/// Which process each replica index stands for, in one revision of the cluster's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Increases with every change of the configuration.
    pub revision: u64,
    /// For each index, fingerprints of the keys that the revision accepts. The two differ only
    /// while the replica rotates its key.
    pub keys: Vec<[[u8; 4]; 2]>,
}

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

    /// Returns the counts for the requests and responses sent to replica `replica_index`.
    fn count_segments(&self, _replica_index: ReplicaIndex) -> SegmentCounts {
        SegmentCounts::default()
    }

    /// Returns how many bytes this process has sent to any process, since any fixed time.
    fn count_sent_bytes(&self) -> u64 {
        0
    }

    /// Returns the processes that this network now accepts as the replicas.
    fn get_membership(&self) -> Membership {
        Membership::default()
    }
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

/// One directory of files. Each change is durable when its future returns `Ok`; a crash before
/// that may leave any part of it.
pub trait Disk: Send + Sync + 'static {
    /// Returns the names of all files.
    fn list_files(&self) -> BoxFuture<'static, io::Result<Vec<String>>>;
    /// Returns the contents of file `name`.
    fn read_file(&self, name: &str) -> BoxFuture<'static, io::Result<Bytes>>;
    /// Returns the bytes `range` of file `name`, and fails if the file is shorter.
    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>>;
    /// Writes `data` at `offset` of file `name`, which is created if it does not exist. The offset
    /// is at most the file's length.
    fn write_file(
        &self,
        name: &str,
        offset: u64,
        data: Bytes,
    ) -> BoxFuture<'static, io::Result<()>>;
    /// Shortens file `name` to `length` bytes, and makes those bytes durable.
    fn truncate_file(&self, name: &str, length: u64) -> BoxFuture<'static, io::Result<()>>;
    /// Atomically renames file `name`, replacing any file `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> BoxFuture<'static, io::Result<()>>;
    /// Removes file `name`, if it exists.
    fn remove_file(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;
}

/// Runs a replica's background tasks, inside a Tokio runtime.
pub trait Executor: Send + Sync + 'static {
    /// Starts `task`.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);

    /// Starts `task`, which computes for long between its waits and must not delay the others.
    fn spawn_long_task(&self, task: BoxFuture<'static, ()>) {
        self.spawn_task(task);
    }
}

/// Runs tasks on the current Tokio runtime.
#[derive(Clone, Copy, Debug)]
pub struct TokioExecutor;

impl Executor for TokioExecutor {
    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_long_task(&self, task: BoxFuture<'static, ()>) {
        tokio::task::spawn_blocking(|| tokio::runtime::Handle::current().block_on(task));
    }
}

/// Everything nondeterministic that a replica uses, except the network.
pub struct Environment {
    /// When the process began to open its storage. Its first election timeout runs from then.
    pub booted_at: Instant,
    /// Holds the log and the snapshot.
    pub disk: Arc<dyn Disk>,
    /// The wall clock.
    pub clock: Arc<dyn Clock>,
    /// Runs the background tasks.
    pub executor: Arc<dyn Executor>,
    /// Seeds all of the replica's random values. It must be secret and differ at every boot.
    pub random_seed: [u8; 32],
}
