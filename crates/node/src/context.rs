//! What a process's role starts from.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use bulwark_transport::{Inbox, Network, RecordStore};
use bulwark_types::{
    config::NodeConfig, ids::NodeId, keys::RootSecret, policy::PolicySet, topology::Topology,
};
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::Handle,
    sync::watch,
};
use tokio_util::sync::CancellationToken;

use crate::{
    AgentTable, ConfigFile, Readiness,
    config_file::watch_config_text,
    create_data_directory,
    identity::{check_keys_forever, watch_identity, watch_root_secret},
    records::watch_records,
    reload::{load_policies, load_topology, watch_path},
};

/// Holds a connection from every client of a shard at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Everything that an agent, a replica or a worker needs from its process.
pub struct NodeContext {
    /// The common settings, with absolute paths. `data_directory` exists.
    pub config: NodeConfig,
    /// The `[agent]` table at the start, unparsed.
    pub agent_table: AgentTable,
    /// The current text of the configuration file, which can be invalid.
    pub config_text: watch::Receiver<Arc<String>>,
    /// The directory to which paths in `agent_table` are relative.
    pub config_directory: PathBuf,
    /// The process's current root secret. Only a bank's changes.
    pub root_secret: watch::Receiver<Arc<RootSecret>>,
    /// The current topology.
    pub topology: watch::Receiver<Arc<Topology>>,
    /// The newest cluster record.
    pub records: RecordStore,
    /// The approved policies.
    pub policies: watch::Receiver<Arc<PolicySet>>,
    /// Reaches the peers.
    pub network: Network,
    /// What the peers send.
    pub inbox: Inbox,
    /// Sets the answer of `/readyz`.
    pub readiness: Readiness,
    /// Cancelled on SIGINT or SIGTERM. The role then finishes its work and returns.
    pub shutdown: CancellationToken,
    /// One for each thread of an agent's HTTP API. Not empty.
    pub api_runtimes: Vec<Handle>,
}

impl NodeContext {
    /// Loads the files that `file` names and listens for peers, on the current Tokio runtime.
    pub fn open(file: ConfigFile) -> Result<Self> {
        let config = file.config;
        let readiness = Readiness::default();
        let topology = watch_path(
            config.topology_file.clone(),
            None,
            readiness.build_report("topology file"),
            load_topology,
        )?;
        let identity = watch_identity(
            config.node,
            &config.identity_directory,
            topology.clone(),
            &readiness,
        )?;
        let root_secret = watch_root_secret(
            config.node,
            &config.identity_directory,
            topology.clone(),
            &readiness,
        )?;
        tokio::spawn(check_keys_forever(
            config.clone(),
            identity.clone(),
            root_secret.clone(),
            topology.clone(),
            readiness.clone(),
        ));
        let policies = watch_path(
            config.policy_directory.clone(),
            None,
            readiness.build_report("policy files"),
            load_policies,
        )?;
        create_data_directory(&config.data_directory)?;
        let records = watch_records(&config, readiness.clone())?;
        let identity = identity.with_cluster(records.get_record().cluster_id);
        if let NodeId::Agent(agent) = config.node {
            records
                .get_record()
                .check_root_secret(agent.bank, &root_secret.borrow())?;
        }
        let listener = bind_listener(config.listen_address).context("invalid listen_address")?;
        let (network, inbox) =
            Network::start(identity, topology.clone(), records.clone(), listener);
        Ok(Self {
            config,
            agent_table: file.agent_table,
            config_text: watch_config_text(
                file.path,
                readiness.build_report("configuration file"),
            )?,
            config_directory: file.directory,
            root_secret,
            topology,
            records,
            policies,
            network,
            inbox,
            readiness,
            shutdown: CancellationToken::new(),
            api_runtimes: vec![Handle::current()],
        })
    }
}

/// Validates the topology, the keys and the policies as a start does, on the current Tokio runtime. It writes nothing.
pub fn check_installed_files(config: &NodeConfig) -> Result<(Arc<Topology>, Arc<RootSecret>)> {
    let readiness = Readiness::default();
    let topology = watch_path(
        config.topology_file.clone(),
        None,
        readiness.build_report("topology file"),
        load_topology,
    )?;
    watch_identity(
        config.node,
        &config.identity_directory,
        topology.clone(),
        &readiness,
    )?;
    let root_secret = watch_root_secret(
        config.node,
        &config.identity_directory,
        topology.clone(),
        &readiness,
    )?;
    load_policies(&config.policy_directory, None)?;
    Ok((topology.borrow().clone(), root_secret.borrow().clone()))
}

/// Listens on `address`, also just after a restart, with a backlog for bursts of connections.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}
