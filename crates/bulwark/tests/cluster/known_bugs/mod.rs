//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.

mod ledger;

use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster};

use crate::support::{BINARY, TIMEOUT, Workspace};

/// Runs `scenario` on the directories of a cluster that is not started. The caller asserts on the
/// result, since a panic within `scenario` keeps the directories.
async fn run_on_directories<T>(
    options: ClusterOptions,
    scenario: impl AsyncFnOnce(&LocalCluster) -> T,
) -> T {
    let workspace = Workspace::acquire().await;
    let cluster = LocalCluster::create(&workspace.join("cluster"), &options).unwrap();
    scenario(&cluster).await
}

/// Like [`run_on_directories`], once every process is ready.
pub async fn run_on_cluster<T>(
    options: ClusterOptions,
    scenario: impl AsyncFnOnce(&LocalCluster) -> T,
) -> T {
    run_on_directories(options, async |cluster| {
        cluster.start(Launcher::new(BINARY), TIMEOUT).await.unwrap();
        scenario(cluster).await
    })
    .await
}
