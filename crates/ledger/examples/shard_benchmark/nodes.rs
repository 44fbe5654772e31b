//! The identities under which the benchmark's process acts as banks and workers.

use std::time::Duration;

use anyhow::Result;
use bulwark_deploy::LocalCluster;
use bulwark_node::{ConfigFile, NodeContext};
use bulwark_transport::{Inbox, LedgerClient};
use bulwark_types::ids::{NodeId, ShardId};

pub const WAIT_MS: u32 = 10_000;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub fn connect_node(cluster: &LocalCluster, node: NodeId) -> Result<(LedgerClient, Inbox)> {
    let context = NodeContext::open(ConfigFile::load(&cluster.get_process(node)?.config_file)?)?;
    Ok((
        LedgerClient::new(context.network, ShardId(0)),
        context.inbox,
    ))
}

pub fn spawn_checked(task: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async { task.await.unwrap_or_else(|error| eprintln!("{error:#}")) });
}
