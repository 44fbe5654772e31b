//! `cluster.json`: how tools reach a cluster's agents and processes.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use bulwark_node::agent_config::SecretString;
use bulwark_types::ids::{BankId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{
    DeployError,
    files::{self, Access},
};

/// The manifest's name in a cluster directory.
pub const MANIFEST_FILE: &str = "cluster.json";

/// The content of `cluster.json`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClusterManifest {
    /// The banks, in order of ID.
    pub banks: Vec<BankManifest>,
    /// Replicas, then workers, then agents, then archives.
    pub processes: Vec<ProcessManifest>,
}

/// One bank's HTTP API.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BankManifest {
    /// The bank.
    pub id: BankId,
    /// The base URL of the first agent, without a trailing slash.
    pub url: String,
    /// The base URLs of all agents, in order of index.
    #[serde(default)]
    pub urls: Vec<String>,
    /// The bearer token of all agents.
    pub api_token: SecretString,
    /// The Standard Webhooks secret of the bank's callbacks.
    pub webhook_secret: SecretString,
}

/// One process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProcessManifest {
    /// The process's name.
    pub name: NodeId,
    /// The process ID at its latest start, or `None` if it was never started here.
    pub pid: Option<u32>,
    /// The program and arguments that start the process.
    pub command: Vec<String>,
    /// The process's configuration file.
    pub config_file: PathBuf,
    /// The process's mutable state.
    pub data_directory: PathBuf,
    /// Receives the process's standard output and error.
    pub log_file: PathBuf,
    /// Where other processes reach it, as `host:port`.
    pub address: String,
    /// Where it serves `/metrics`, `/healthz` and `/readyz`.
    pub admin_address: SocketAddr,
    /// The base URL of `admin_address`, with the host of `address` if it listens on all interfaces.
    pub admin_url: String,
}

impl ClusterManifest {
    /// Reads the manifest file at `path`.
    pub fn load(path: &Path) -> Result<Self, DeployError> {
        let mut manifest: Self = files::read_secret_json(path)?;
        for bank in manifest
            .banks
            .iter_mut()
            .filter(|bank| bank.urls.is_empty())
        {
            bank.urls.push(bank.url.clone());
        }
        Ok(manifest)
    }

    /// Writes the manifest into `cluster_directory`. It holds tokens, so only the owner can read it.
    pub fn save(&self, cluster_directory: &Path) -> Result<(), DeployError> {
        files::write_json(
            &cluster_directory.join(MANIFEST_FILE),
            self,
            Access::Private,
        )
    }

    /// Returns the entry of `bank`.
    pub fn get_bank(&self, bank: BankId) -> Result<&BankManifest, DeployError> {
        (self.banks.iter().find(|entry| entry.id == bank))
            .ok_or(DeployError::UnknownProcess(NodeId::Agent(bank.into())))
    }

    /// Returns the entry of `node`.
    pub fn get_process(&self, node: NodeId) -> Result<&ProcessManifest, DeployError> {
        (self.processes.iter().find(|entry| entry.name == node))
            .ok_or(DeployError::UnknownProcess(node))
    }
}
