//! Creates the files of a cluster, and runs a cluster on one machine.
//!
//! A [`Plan`] lists the processes. Each operator creates a [`ProcessDirectory`] with its own keys
//! and sends the public [`JoinRequest`] to the [`Authority`], which issues certificates and the
//! topology. [`initialize_cluster`] does all of that in one place, and [`LocalCluster`] also runs
//! the processes.

mod authority;
mod bundle;
mod error;
pub mod files;
mod initialize;
mod join_request;
mod local;
mod manifest;
mod pem_file;
mod plan;
mod process_directory;
mod process_rotation;

pub use authority::{Authority, AuthorityLock, find_heir, list_successors, merge_settings};
pub use bundle::PublicBundle;
pub use error::DeployError;
pub use initialize::{AUTHORITY_DIRECTORY, initialize_cluster};
pub use join_request::{JoinRequest, JoinRole};
pub use local::{
    ClusterOptions, Launcher, LocalCluster, PARENT_PID_VARIABLE, Signal, build_http_client,
};
pub use manifest::{BankManifest, ClusterManifest, MANIFEST_FILE, ProcessManifest};
pub use plan::{Plan, ProcessPlan};
pub use process_directory::{ProcessConfig, ProcessDirectory};
pub use process_rotation::RotationRequest;
