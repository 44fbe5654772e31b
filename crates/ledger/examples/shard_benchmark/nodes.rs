//! The identities under which the benchmark's process acts as banks and workers.

use std::time::Duration;

use anyhow::{Error, Result};
use bulwark_deploy::LocalCluster;
use bulwark_node::{ConfigFile, NodeContext};
use bulwark_transport::{Inbox, LedgerClient};
use bulwark_types::ids::{NodeId, ShardId};
use tokio::sync::SetOnce;

pub const WAIT_MS: u32 = 10_000;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

static TASK_ERROR: SetOnce<Error> = SetOnce::const_new();

pub fn connect_node(cluster: &LocalCluster, node: NodeId) -> Result<(LedgerClient, Inbox)> {
    let context = NodeContext::open(ConfigFile::load(&cluster.get_process(node)?.config_file)?)?;
    Ok((
        LedgerClient::new(context.network, ShardId(0)),
        context.inbox,
    ))
}

/// Runs `task` in the background. Its error ends the benchmark, whose jobs would otherwise wait for ever.
pub fn spawn_checked(task: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async {
        if let Err(error) = task.await {
            drop(TASK_ERROR.set(error));
        }
    });
}

/// Returns the first error of a task of [`spawn_checked`].
pub async fn wait_for_task_error() -> &'static Error {
    TASK_ERROR.wait().await
}
