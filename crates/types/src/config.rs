//! The configuration file of one process (TOML), and the layout of its identity directory.

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// Version of the configuration file format.
pub const CONFIG_FORMAT_VERSION: u32 = 1;
/// The consortium's CA certificate (PEM), and a second one during a rotation, in the identity directory.
pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
/// The process's certificate (PEM), in the identity directory.
pub const CERTIFICATE_FILE: &str = "certificate.pem";
/// The process's TLS private key (PKCS #8 PEM), and its next one during a rotation, in the identity directory.
pub const TLS_KEY_FILE: &str = "tls-key.pem";
/// The process's [root secret](crate::keys::RootSecret), in the identity directory.
pub const ROOT_SECRET_FILE: &str = "root-secret";

/// The settings that every process has. Relative paths are relative to the configuration file.
///
/// An agent's file also has an `[agent]` table, which the agent crate defines.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Always [`CONFIG_FORMAT_VERSION`].
    pub format_version: u32,
    /// The process's name.
    pub node: NodeId,
    /// Where the process listens for other processes.
    pub listen_address: SocketAddr,
    /// Where the process serves `/metrics`, `/healthz` and `/readyz`.
    pub admin_address: SocketAddr,
    /// The topology, which the process reloads when the file is replaced.
    pub topology_file: PathBuf,
    /// The process's keys and certificates.
    pub identity_directory: PathBuf,
    /// One JSON file for each policy that the process's operator has approved.
    pub policy_directory: PathBuf,
    /// The process's mutable state.
    pub data_directory: PathBuf,
}

/// Returns the DNS name that the certificate of `node` must have, such as `worker.n12.n3.bulwark.internal`.
pub fn get_tls_name(node: NodeId) -> String {
    format!("{}.bulwark.internal", node.to_string().replace(':', ".n"))
}
