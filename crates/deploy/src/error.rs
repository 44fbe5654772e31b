//! The crate's error type.

use std::{
    error::Error,
    path::{Path, PathBuf},
    process::ExitStatus,
};

use bulwark_types::{
    ids::NodeId,
    record::{AdoptionError, RecordError},
    topology::TopologyError,
};

/// A cluster cannot be created, changed or run.
#[derive(Debug, thiserror::Error)]
pub enum DeployError {
    /// A file or directory cannot be read, parsed or written.
    #[error("{0}: {1}")]
    File(PathBuf, Box<dyn Error + Send + Sync>),
    /// An option, a plan or a set of join requests is invalid.
    #[error("{0}")]
    Invalid(String),
    /// The resulting topology is invalid.
    #[error(transparent)]
    Topology(#[from] TopologyError),
    /// The resulting cluster record is invalid.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// The copies of the shards' logs give no valid first record.
    #[error(transparent)]
    Adoption(#[from] AdoptionError),
    /// The consents do not permit a recovery.
    #[error(transparent)]
    Recovery(#[from] bulwark_types::record::RecoveryError),
    /// A key or certificate cannot be created.
    #[error(transparent)]
    Certificate(#[from] bulwark_transport::IdentityError),
    /// The cluster has no such process.
    #[error("the cluster has no process {0}")]
    UnknownProcess(NodeId),
    /// A process cannot be started or signalled.
    #[error("{0}: {1}")]
    Process(NodeId, String),
    /// A process ended by itself.
    #[error("{node} ended with {status}; {log_file} ends with:\n{log_tail}")]
    Exited {
        /// The process.
        node: NodeId,
        /// How it ended.
        status: ExitStatus,
        /// Its log.
        log_file: PathBuf,
        /// The last lines of its log.
        log_tail: String,
    },
    /// The cluster did not become ready in time.
    #[error("the cluster is not ready after {timeout_seconds} s: {reason}")]
    NotReady {
        /// The timeout.
        timeout_seconds: u64,
        /// The last failed condition.
        reason: String,
    },
    /// The HTTP client cannot be created.
    #[error(transparent)]
    Http(#[from] reqwest::Error),
}

/// Adds a path to the error of a file operation.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, DeployError>;
}

impl<T, E: Into<Box<dyn Error + Send + Sync>>> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, DeployError> {
        self.map_err(|error| DeployError::File(path.to_owned(), error.into()))
    }
}
