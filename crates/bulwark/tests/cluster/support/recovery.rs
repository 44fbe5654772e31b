//! The commands of `docs/operators/recovery.md`, for the cluster in a directory.

use std::path::Path;

use bulwark_deploy::LocalCluster;
use bulwark_types::ids::NodeId;

use super::{parse_node, run_successfully};

/// Has the stopped `founders` of `shard` consent to `backup` with `options`, and returns the names of their files.
pub async fn collect_consents(
    directory: &Path,
    shard: u16,
    backup: &str,
    founders: [u8; 3],
    options: &str,
) -> String {
    let names = founders.map(|index| format!("ledger-{shard}-{index}"));
    let files = names
        .each_ref()
        .map(|name| format!("{name}-{:x}.json", rand::random::<u64>()));
    for (name, file) in names.iter().zip(&files) {
        std::fs::create_dir_all(directory.join(name).join("data")).unwrap();
        let arguments = format!("--config {name}/node.toml --backup {backup} --output {file}");
        run_successfully(
            directory,
            &format!("ledger consent {arguments} --accept-data-loss{options}"),
        )
        .await;
    }
    files.join(" ")
}

/// Has the stopped `founders` of `shard` consent to `backup`, declares the recovery, and installs it at the founders.
pub async fn declare_recovery(directory: &Path, shard: u16, backup: &str, founders: [u8; 3]) {
    let files = collect_consents(directory, shard, backup, founders, "").await;
    declare_consents(directory, shard, &files, founders).await;
}

/// Declares the recovery to which the `files` of the `founders` consent, and installs it at the founders.
pub async fn declare_consents(directory: &Path, shard: u16, files: &str, founders: [u8; 3]) {
    let names = founders.map(|index| format!("ledger-{shard}-{index}"));
    for command in [
        format!("authority recover-shard --directory authority {shard} {files}"),
        format!("install --bundle authority/public {}", names.join(" ")),
    ] {
        run_successfully(directory, &command).await;
    }
}

/// Like [`declare_recovery`], then restores the founders and installs the revision at all five replicas.
/// Returns the output of a restore.
pub async fn restore_shard(
    directory: &Path,
    shard: u16,
    backup: &str,
    founders: [u8; 3],
) -> String {
    declare_recovery(directory, shard, backup, founders).await;
    restore_founders(directory, shard, backup, founders).await
}

/// Installs the declaration at all five replicas, and restores the `founders`. Returns the output of a restore.
pub async fn restore_founders(
    directory: &Path,
    shard: u16,
    backup: &str,
    founders: [u8; 3],
) -> String {
    let names = [0, 1, 2, 3, 4]
        .map(|index| format!("ledger-{shard}-{index}"))
        .join(" ");
    run_successfully(
        directory,
        &format!("install --bundle authority/public {names}"),
    )
    .await;
    let mut output = String::new();
    for index in founders {
        let restore =
            format!("ledger restore --config ledger-{shard}-{index}/node.toml --backup {backup}");
        output = run_successfully(directory, &restore).await;
    }
    output
}

fn list_replicas(shard: u16) -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:{shard}:{index}")))
}

/// Kills the running replicas of `shard`, and deletes the data directories of all five.
pub fn erase_shard(cluster: &LocalCluster, shard: u16) {
    let replicas = list_replicas(shard);
    for node in cluster.list_running_processes() {
        if replicas.contains(&node) {
            cluster.kill_process(node).unwrap();
        }
    }
    for replica in replicas {
        std::fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).ok();
    }
}

/// Restores replicas 0 to 2 of `shard`, whose recovery from `backup` is declared, and starts all five.
pub async fn start_recovered_shard(cluster: &LocalCluster, shard: u16, backup: &str) {
    restore_founders(cluster.get_directory(), shard, backup, [0, 1, 2]).await;
    cluster.reload_topology().unwrap();
    for replica in list_replicas(shard) {
        cluster.spawn_process(replica).unwrap();
    }
}

/// Kills the running replicas of `shard`, recovers it from `backup`, and starts all five.
pub async fn recover_shard(cluster: &LocalCluster, shard: u16, backup: &str) {
    erase_shard(cluster, shard);
    declare_recovery(cluster.get_directory(), shard, backup, [0, 1, 2]).await;
    start_recovered_shard(cluster, shard, backup).await;
}

/// Backs up the stopped replica `index` of `shard` to `backup`, which is relative to the cluster's directory.
pub async fn back_up_replica(cluster: &LocalCluster, shard: u16, index: u8, backup: &str) {
    let command =
        format!("ledger backup --config ledger-{shard}-{index}/node.toml --output {backup}");
    run_successfully(cluster.get_directory(), &command).await;
}
