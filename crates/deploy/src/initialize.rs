//! Creates all files of a cluster in one place.

use std::{
    net::SocketAddr,
    path::{self, Path},
};

use bulwark_types::{
    ids::NodeId,
    topology::{Topology, split_address},
};
use rayon::prelude::*;

use crate::{
    Authority, BankManifest, ClusterManifest, DeployError, MANIFEST_FILE, Plan, ProcessDirectory,
    ProcessManifest, error::WithPath,
};

/// The authority's directory in a cluster directory.
pub const AUTHORITY_DIRECTORY: &str = "authority";

/// Writes the authority, one directory per process and `cluster.json` into `directory`, which
/// must have none of them.
///
/// The replicas' data directories are not created, since each belongs on the replica's machine.
pub fn initialize_cluster(plan: &Plan, directory: &Path) -> Result<ClusterManifest, DeployError> {
    let directory = path::absolute(directory).with_path(directory)?;
    let process_paths =
        (plan.processes.iter()).map(|process| ProcessDirectory::new(&directory, process.name).path);
    let other_paths = [MANIFEST_FILE, AUTHORITY_DIRECTORY].map(|name| directory.join(name));
    if let Some(path) = other_paths
        .into_iter()
        .chain(process_paths)
        .find(|path| path.exists())
    {
        return Err("it already exists").with_path(&path);
    }
    plan.check_first_agents()?;
    bulwark_storage::create_missing_directories(&directory, 0o777).with_path(&directory)?;
    // An invalid plan leaves nothing behind.
    let staging = tempfile::tempdir_in(&directory).with_path(&directory)?;
    // Concurrent fsyncs share journal commits.
    let create_directories = |is_further_agent| {
        (plan.processes.par_iter())
            .filter(|process| process.is_further_agent() == is_further_agent)
            .map(|process| {
                ProcessDirectory::new(staging.path(), process.name).create(process, None)
            })
            .collect::<Result<Vec<_>, _>>()
    };
    let requests = [create_directories(false)?, create_directories(true)?].concat();
    let authority = Authority::create(&staging.path().join(AUTHORITY_DIRECTORY), plan, &requests)?;
    let topology = authority.bundle.read_topology()?;
    for request in &requests {
        authority
            .bundle
            .link_into(&ProcessDirectory::new(staging.path(), request.name))?;
    }
    for entry in std::fs::read_dir(staging.path()).with_path(staging.path())? {
        let entry = entry.with_path(staging.path())?;
        std::fs::rename(entry.path(), directory.join(entry.file_name())).with_path(&directory)?;
    }
    let manifest = build_manifest(&directory, &topology, Path::new("bulwark"))?;
    manifest.save(&directory)?;
    Ok(manifest)
}

/// Describes the processes of `topology` from their configuration files in `directory`.
pub(crate) fn build_manifest(
    directory: &Path,
    topology: &Topology,
    binary: &Path,
) -> Result<ClusterManifest, DeployError> {
    let mut manifest = ClusterManifest::default();
    for (name, endpoint) in topology.list_endpoints() {
        let process_directory = ProcessDirectory::new(directory, name);
        let config = process_directory.read_config()?;
        let config_file = process_directory.get_config_file();
        manifest.processes.push(ProcessManifest {
            name,
            pid: None,
            command: vec![
                binary.display().to_string(),
                "node".to_owned(),
                "--config".to_owned(),
                config_file.display().to_string(),
            ],
            config_file,
            data_directory: process_directory.path.join(&config.node.data_directory),
            log_file: process_directory.path.join("node.log"),
            address: endpoint.address.clone(),
            admin_address: config.node.admin_address,
            admin_url: format_url("http", config.node.admin_address, &endpoint.address),
        });
        if let (NodeId::Agent(id), Some(agent)) = (name, config.agent) {
            let scheme = if agent.tls.is_some() { "https" } else { "http" };
            let url = format_url(scheme, agent.http_address, &endpoint.address);
            match manifest.banks.last_mut() {
                Some(bank) if bank.id == id.bank => bank.urls.push(url),
                _ => manifest.banks.push(BankManifest {
                    id: id.bank,
                    urls: vec![url.clone()],
                    url,
                    api_token: agent.api_token,
                    webhook_secret: agent.webhook_secret,
                }),
            }
        }
    }
    Ok(manifest)
}

/// Returns the URL of a server on `listen_address` in the process whose peers use `peer_address`.
fn format_url(scheme: &str, listen_address: SocketAddr, peer_address: &str) -> String {
    match split_address(peer_address) {
        Some((host, _)) if listen_address.ip().is_unspecified() => {
            format!("{scheme}://{host}:{}", listen_address.port())
        }
        _ => format!("{scheme}://{listen_address}"),
    }
}
