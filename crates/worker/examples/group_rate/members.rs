//! The five production workers, each on a thread of its own.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use bulwark_node::{NodeContext, Readiness};
use bulwark_transport::testing::TestNetwork;
use bulwark_types::{
    config::{CONFIG_FORMAT_VERSION, NodeConfig},
    ids::NodeId,
    keys::RootSecret,
    policy::PolicySet,
};
use tempfile::TempDir;
use tokio::{runtime::Builder, sync::watch};

pub struct Member {
    pub readiness: Readiness,
    /// The thread's directory in `/proc`.
    thread_directory: PathBuf,
    _data_directory: TempDir,
}

impl Member {
    pub fn start(
        node: NodeId,
        links: &TestNetwork,
        secret: RootSecret,
        policies: Arc<PolicySet>,
    ) -> Result<Self> {
        let (data_directory, readiness) = (TempDir::new()?, Readiness::default());
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (network, inbox) = {
            let _guard = runtime.enter();
            links.start_node(node)
        };
        // Nothing binds it. It selects the pool of a worker that has its own machine.
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let context = NodeContext {
            config: NodeConfig {
                format_version: CONFIG_FORMAT_VERSION,
                node,
                listen_address: address,
                admin_address: address,
                topology_file: PathBuf::new(),
                identity_directory: PathBuf::new(),
                policy_directory: PathBuf::new(),
                data_directory: data_directory.path().into(),
            },
            agent_table: None,
            config_text: watch::channel(Arc::default()).1,
            config_directory: PathBuf::new(),
            root_secret: watch::channel(secret.into()).1,
            topology: links.topology.subscribe(),
            records: links.records.clone(),
            policies: watch::channel(policies).1,
            network,
            inbox,
            readiness: readiness.clone(),
            shutdown: Default::default(),
            api_runtimes: vec![runtime.handle().clone()],
        };
        let (sender, receiver) = mpsc::channel();
        thread::Builder::new()
            .name("member".into())
            .spawn(move || {
                _ = sender.send(fs::read_link("/proc/thread-self"));
                let result = runtime.block_on(runtime.spawn(bulwark_worker::run(context)));
                eprintln!("{node} has stopped: {result:?}");
                std::process::exit(1)
            })?;
        Ok(Self {
            readiness,
            thread_directory: Path::new("/proc").join(receiver.recv()??),
            _data_directory: data_directory,
        })
    }

    pub fn read_cpu_time(&self) -> Result<Duration> {
        let statistics = fs::read_to_string(self.thread_directory.join("schedstat"))?;
        let nanoseconds = statistics.split(' ').next().context("schedstat is empty")?;
        Ok(Duration::from_nanos(nanoseconds.parse()?))
    }
}
