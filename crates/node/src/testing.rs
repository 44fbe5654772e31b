//! A process's context without its files.

use std::{net::SocketAddr, path::Path, sync::Arc};

use bulwark_transport::testing::TestNetwork;
use bulwark_types::{
    config::{CONFIG_FORMAT_VERSION, NodeConfig},
    ids::NodeId,
    keys::RootSecret,
    policy::PolicySet,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{NodeContext, Readiness};

impl NodeContext {
    /// Builds the context of `node` inside a test's process, with `directory` as every directory.
    pub fn build_for_test(
        test_network: &TestNetwork,
        node: NodeId,
        root_secret: RootSecret,
        policies: PolicySet,
        directory: &Path,
    ) -> Self {
        let (network, inbox) = test_network.start_node(node);
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        Self {
            config: NodeConfig {
                format_version: CONFIG_FORMAT_VERSION,
                node,
                listen_address: address,
                admin_address: address,
                topology_file: directory.join("topology.json"),
                identity_directory: directory.into(),
                policy_directory: directory.into(),
                data_directory: directory.into(),
            },
            agent_table: None,
            config_text: watch::channel(Arc::default()).1,
            config_directory: directory.into(),
            root_secret: watch::channel(Arc::new(root_secret)).1,
            topology: test_network.topology.subscribe(),
            records: test_network.records.clone(),
            policies: watch::channel(Arc::new(policies)).1,
            network,
            inbox,
            readiness: Readiness::default(),
            shutdown: CancellationToken::new(),
            api_runtimes: vec![tokio::runtime::Handle::current()],
        }
    }
}
