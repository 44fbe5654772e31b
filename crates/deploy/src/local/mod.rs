//! A cluster of real processes on this machine.

mod launcher;
mod options;
mod ports;
mod positions_directory;
mod processes;
mod readiness;
mod scheduling;

use std::{
    collections::BTreeMap,
    fs::File,
    net::{SocketAddr, TcpListener},
    path::{self, Path, PathBuf},
    process::Child,
    sync::Arc,
    time::SystemTime,
};

use bulwark_transport::certificates::CERTIFICATE_VALIDITY;
use bulwark_types::{ids::NodeId, record::RECORD_FILE, topology::Topology};
use parking_lot::Mutex;
pub use rustix::process::Signal;

pub use self::{
    launcher::{Launcher, PARENT_PID_VARIABLE},
    options::ClusterOptions,
    readiness::build_http_client,
};
use self::{options::plan_spares, ports::PortReservation};
use crate::{
    Authority, ClusterManifest, DeployError, ProcessDirectory, ProcessManifest, ProcessPlan,
    error::WithPath,
    initialize::{AUTHORITY_DIRECTORY, build_manifest},
    initialize_cluster,
};

/// A cluster directory and the processes started from it. Dropping it kills them.
pub struct LocalCluster {
    directory: PathBuf,
    authority: Authority,
    state: Mutex<State>,
    _directory_lock: File,
}

struct State {
    topology: Arc<Topology>,
    manifest: ClusterManifest,
    ports: PortReservation,
    launcher: Launcher,
    children: BTreeMap<NodeId, Child>,
}

impl LocalCluster {
    /// Creates a cluster in `directory`, and starts nothing.
    pub fn create(directory: &Path, options: &ClusterOptions) -> Result<Self, DeployError> {
        options.validate()?;
        let mut ports = PortReservation::default();
        let manifest = initialize_cluster(&options.build_plan(&mut ports)?, directory)?;
        for process in &manifest.processes {
            if matches!(process.name, NodeId::Ledger(_)) {
                bulwark_consensus::initialize(&process.data_directory)
                    .with_path(&process.data_directory)?;
            }
        }
        let cluster = Self::load(directory, ports)?;
        cluster.configure_agents(options)?;
        Ok(cluster)
    }

    /// Opens the stopped cluster in `directory`, and starts nothing.
    ///
    /// The cluster keeps its ports, unless another cluster has taken them. Certificates that are past
    /// half of their validity are renewed, and a record that the authority has just adopted is installed.
    pub fn open(directory: &Path) -> Result<Self, DeployError> {
        let cluster = Self::load(directory, PortReservation::default())?;
        let topology = cluster.get_topology();
        let mut ports = Vec::new();
        for (node, endpoint) in topology.list_endpoints() {
            match endpoint.address.parse::<SocketAddr>() {
                Ok(address) if address.ip().is_loopback() => ports.push(address.port()),
                _ => {
                    return Err(format!(
                        "the cluster is not local: {node} is at {}",
                        endpoint.address
                    ))
                    .with_path(directory);
                }
            }
        }
        cluster.authority.bundle.read_current_record()?;
        let has_record =
            |node| (cluster.get_process_directory(node).path.join(RECORD_FILE)).exists();
        if !topology.list_endpoints().all(|(node, _)| has_record(node)) {
            cluster.install_topology()?;
        }
        match PortReservation::reclaim(ports.into_iter()) {
            Some(ports) => cluster.state.lock().ports = ports,
            None => cluster.reassign_ports()?,
        }
        cluster.add_missing_spares()?;
        let expiry = cluster.authority.find_earliest_expiry()?;
        if expiry.is_some_and(|expiry| expiry < SystemTime::now() + CERTIFICATE_VALIDITY / 2) {
            cluster.authority.renew_certificates(CERTIFICATE_VALIDITY)?;
            cluster.install_topology()?;
        }
        Ok(cluster)
    }

    /// Gives spare workers to each shard that has one group and none.
    fn add_missing_spares(&self) -> Result<(), DeployError> {
        let topology = self.get_topology();
        let mut plans = Vec::new();
        for &shard in (topology.shards.keys()).filter(|shard| !topology.spares.contains_key(shard))
        {
            let members = (topology.list_shard_groups(shard)).flat_map(|(_, entry)| &entry.members);
            let operators = members.map(|member| member.operator).collect();
            plans.extend(plan_spares(
                shard,
                &operators,
                &mut self.state.lock().ports,
            )?);
        }
        if plans.is_empty() {
            return Ok(());
        }
        let create_directory = |plan: &ProcessPlan| {
            let directory = self.get_process_directory(plan.name);
            // An interrupted attempt leaves keys that no topology lists.
            if directory.path.exists() {
                std::fs::remove_dir_all(&directory.path).with_path(&directory.path)?;
            }
            directory.create(plan, None)
        };
        let requests: Vec<_> = plans
            .iter()
            .map(create_directory)
            .collect::<Result<_, _>>()?;
        self.authority.add_processes(&requests)?;
        self.install_topology()
    }

    fn load(directory: &Path, ports: PortReservation) -> Result<Self, DeployError> {
        let directory = path::absolute(directory).with_path(directory)?;
        let directory_lock = File::open(&directory).with_path(&directory)?;
        (directory_lock
            .try_lock()
            .map_err(|_| "the cluster is already running"))
        .with_path(&directory)?;
        let authority = Authority::open(&directory.join(AUTHORITY_DIRECTORY))?;
        authority.lock_directory()?;
        let topology = Arc::new(authority.bundle.read_topology()?);
        let launcher = Launcher::new("bulwark");
        let manifest = build_manifest(&directory, &topology, &launcher.binary)?;
        let state = State {
            topology,
            manifest,
            ports,
            launcher,
            children: BTreeMap::new(),
        };
        Ok(Self {
            directory,
            authority,
            state: Mutex::new(state),
            _directory_lock: directory_lock,
        })
    }

    /// Applies the positions directory, callback URLs and query budget that `options` sets. An
    /// agent reads them at its next start.
    pub fn configure_agents(&self, options: &ClusterOptions) -> Result<(), DeployError> {
        options.validate()?;
        for id in self.get_topology().list_agents() {
            let process_directory = self.get_process_directory(NodeId::Agent(id));
            let mut config = process_directory.read_config()?;
            if let Some(agent) = &mut config.agent {
                options.apply_to_agent(id.bank, agent)?;
            }
            process_directory.write_config(&config)?;
        }
        Ok(())
    }

    /// Returns the absolute path of the cluster directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the current topology.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.state.lock().topology.clone()
    }

    /// Returns a copy of `cluster.json`.
    pub fn get_manifest(&self) -> ClusterManifest {
        self.state.lock().manifest.clone()
    }

    /// Returns the manifest entry of `node`.
    pub fn get_process(&self, node: NodeId) -> Result<ProcessManifest, DeployError> {
        self.state.lock().manifest.get_process(node).cloned()
    }

    /// Returns the directory with the configuration and identity of `node`.
    pub fn get_process_directory(&self, node: NodeId) -> ProcessDirectory {
        ProcessDirectory::new(&self.directory, node)
    }

    /// Reserves ports for a process that is to be added or replaced.
    pub fn plan_process(&self, name: NodeId) -> Result<ProcessPlan, DeployError> {
        self.state.lock().ports.plan_process(name)
    }

    /// Returns a loopback listener whose port stays the same for as long as the processes' ports do.
    pub fn open_listener(&self) -> Result<TcpListener, DeployError> {
        let state = self.state.lock();
        (state.manifest.processes.iter())
            .find_map(|process| state.ports.find_guard(process.admin_address.port()))
            .ok_or_else(|| DeployError::Invalid("the cluster has reserved no port".into()))?
            .try_clone()
            .with_path(&self.directory)
    }

    fn reassign_ports(&self) -> Result<(), DeployError> {
        let mut addresses = BTreeMap::new();
        for (node, _) in self.get_topology().list_endpoints() {
            let plan = self.plan_process(node)?;
            let process_directory = self.get_process_directory(node);
            let mut config = process_directory.read_config()?;
            config.node.listen_address = plan.get_listen_address()?;
            config.node.admin_address = plan.get_admin_address()?;
            if let Some(agent) = &mut config.agent {
                agent.http_address = plan.get_http_address()?;
            }
            process_directory.write_config(&config)?;
            addresses.insert(node, plan.address);
        }
        self.authority.move_processes(&addresses)?;
        self.install_topology()
    }

    fn install_topology(&self) -> Result<(), DeployError> {
        for (node, _) in self.authority.bundle.read_topology()?.list_endpoints() {
            self.authority
                .bundle
                .link_into(&self.get_process_directory(node))?;
        }
        self.reload_topology()
    }

    /// Takes note of the authority's newest topology, and rewrites `cluster.json`.
    pub fn reload_topology(&self) -> Result<(), DeployError> {
        let topology = self.authority.bundle.read_topology()?;
        let mut state = self.state.lock();
        state.manifest = build_manifest(&self.directory, &topology, &state.launcher.binary)?;
        state.topology = Arc::new(topology);
        state.save_manifest(&self.directory)
    }
}
