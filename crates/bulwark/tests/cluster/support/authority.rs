//! The authority's commands that read the cluster's status.

use bulwark_deploy::LocalCluster;
use serde_json::Value;

use super::{build_command, connect_desk, wait_until};

/// Saves `GET /v1/cluster` as `status.json` in the cluster's directory.
pub async fn save_status(cluster: &LocalCluster) {
    let status: Value = connect_desk(cluster).fetch_json("/v1/cluster").await;
    let path = cluster.get_directory().join("status.json");
    std::fs::write(path, status.to_string()).unwrap();
}

/// Repeats `bulwark authority ARGUMENTS` with a new status until that shows a ready cluster.
pub async fn run_authority_when_ready(cluster: &LocalCluster, arguments: &str) {
    let arguments = format!("authority {arguments} --directory authority --status status.json");
    wait_until(&format!("`{arguments}` succeeds"), async || {
        save_status(cluster).await;
        let output = build_command(cluster.get_directory(), &arguments)
            .output()
            .await
            .unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() || error.contains("is not ready"),
            "{error}"
        );
        output.status.success()
    })
    .await;
    cluster.reload_topology().unwrap();
}
