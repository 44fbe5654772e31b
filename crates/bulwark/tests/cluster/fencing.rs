//! Data directories, backups and processes that do not belong to a shard's current epoch.

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown},
    time::Duration,
};

use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster};
use bulwark_types::ids::NodeId;

use crate::support::{
    BINARY, TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
    desk::build_request,
    fetch_metric, parse_node,
    recovery::{declare_recovery, restore_shard},
    run_successfully, wait_until,
};

async fn wait_for_snapshot(cluster: &LocalCluster, replica: NodeId) {
    // Lets the gauges reflect the last check.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let index = fetch_metric(cluster, replica, "bulwark_ledger_applied_index").await;
    // A replica takes its first snapshot 3 s after its start.
    cluster.restart_process(replica).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_until("the replica has a snapshot", async || {
        fetch_metric(cluster, replica, "bulwark_ledger_snapshot_index").await >= index.max(1.0)
    })
    .await;
}

#[tokio::test]
async fn data_of_another_shard_or_cluster_is_refused() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options.clone()).await;
    wait_for_snapshot(&cluster, parse_node("ledger:1:0")).await;
    cluster.stop().await;

    let arguments =
        "--config cluster/ledger-0-0/node.toml --data-directory cluster/ledger-1-0/data";
    let cause = ["holds the data of shard 1"];
    assert_refused(&workspace, &format!("node {arguments}"), &cause).await;
    let backup = format!("ledger backup {arguments} --output mislabelled");
    assert_refused(&workspace, &backup, &cause).await;
    let backup = "ledger backup --config cluster/ledger-1-0/node.toml --output backup";
    run_successfully(&workspace, backup).await;

    let _other = LocalCluster::create(&workspace.join("other"), &options).unwrap();
    fs::create_dir(workspace.join("restored")).unwrap();
    for command in [
        "node --data-directory cluster/ledger-1-1/data",
        "ledger restore --data-directory restored --backup backup --accept-data-loss",
    ] {
        let command = format!("{command} --config other/ledger-1-1/node.toml");
        assert_refused(&workspace, &command, &["another cluster"]).await;
    }
}

#[tokio::test]
async fn key_share_of_an_earlier_release_is_refused_in_another_cluster() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let former_keys = connect_desk(&cluster).fetch_jwks().await.keys;
    cluster.stop().await;
    let other = LocalCluster::create(&workspace.join("other"), &build_small_options()).unwrap();
    let worker = parse_node("worker:0:0");
    let source = cluster.get_process(worker).unwrap().data_directory;
    // Earlier releases wrote none.
    fs::remove_file(source.join("registration.v1")).unwrap();
    fs::remove_file(source.join("cluster-record.json")).unwrap();
    fs::rename(source, other.get_process(worker).unwrap().data_directory).unwrap();
    other.start(Launcher::new(BINARY), TIMEOUT).await.unwrap();
    let desk = connect_desk(&other);
    wait_until("every group has a key", async || {
        desk.fetch_jwks().await.keys.len() == other.get_topology().groups.len()
    })
    .await;
    let keys = desk.fetch_jwks().await.keys;
    assert!(
        !keys.iter().any(|key| former_keys.contains(key)),
        "a group has registered the key of another cluster"
    );
}

#[tokio::test]
async fn a_replica_from_before_a_restore_keeps_its_files_and_joins_the_new_epoch() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    cluster.stop_process(replicas[0]).await;
    let backup = "ledger backup --config cluster/ledger-0-0/node.toml --output backup";
    run_successfully(&workspace, backup).await;
    cluster.spawn_process(replicas[0]).unwrap();
    // The agents and the former replica learn a higher term than the backup's.
    for &replica in replicas.iter().cycle().take(15) {
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        cluster.restart_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    desk.run_check("lost", &build_request("lost")).await;
    let former = replicas[4];
    wait_for_snapshot(&cluster, former).await;

    for replica in replicas {
        cluster.kill_process(replica).unwrap();
    }
    for &replica in &replicas[..4] {
        fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    let record_file = workspace.join("cluster/ledger-0-4/cluster-record.json");
    let former_files = [record_file.with_file_name("topology.json"), record_file]
        .map(|path| (fs::read(&path).unwrap(), path));
    restore_shard(cluster.get_directory(), 0, "../backup", [0, 1, 2]).await;
    for (content, path) in former_files {
        fs::remove_file(&path)
            .and_then(|()| fs::write(&path, content))
            .unwrap();
    }
    for &replica in &replicas[..4] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let kept = desk.run_check("kept", &build_request("kept")).await;

    // It starts in the former epoch, and gets the declaration from an agent.
    let node = "node --config cluster/ledger-0-4/node.toml";
    assert_refused(&workspace, node, &["a recovery has ended epoch 0"]).await;
    cluster.spawn_process(former).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert!(
        workspace
            .join("cluster/ledger-0-4/data/epoch-0/raft/snapshot.v1")
            .exists()
    );
    for &replica in &replicas[..4] {
        cluster.restart_process(replica).unwrap();
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    assert_eq!(desk.wait_until_terminal(kept.job_id).await, kept);
}

#[tokio::test]
async fn a_replica_that_has_lost_its_identity_file_rebuilds_itself() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let replica = parse_node("ledger:0:4");
    wait_for_snapshot(&cluster, replica).await;
    cluster.kill_process(replica).unwrap();
    let directory = workspace.join("cluster/ledger-0-4/data/raft");
    fs::remove_file(directory.join("epoch.v1")).unwrap();
    cluster.spawn_process(replica).unwrap();
    (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    assert!(directory.join("corrupt-snapshot.v1").exists());
}

#[tokio::test]
async fn commands_leave_files_that_the_replica_can_use() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    cluster.stop().await;
    let directory = workspace.join("restored");
    fs::create_dir(&directory).unwrap();
    // Only root can give the directory to another user.
    chown(&directory, Some(65534), None).ok();
    let run_script = async |script: &str| {
        let mut command = tokio::process::Command::new("sh");
        command.args([
            "-ec",
            script,
            BINARY,
            "--config=cluster/ledger-0-0/node.toml",
        ]);
        let status = command.current_dir(&*workspace).status().await;
        assert!(status.unwrap().success(), "{script}");
    };
    run_script(
        r#""$0" ledger backup $1 --output backup
        find backup -type f -exec chmod 400 {} +
        rm -r cluster/ledger-0-*/data
        ln -s ../../restored cluster/ledger-0-0/data"#,
    )
    .await;
    declare_recovery(cluster.get_directory(), 0, "../backup", [0, 1, 2]).await;
    run_script(
        r#""$0" ledger restore $1 --data-directory restored --backup backup --accept-data-loss"#,
    )
    .await;
    let file = directory.join("raft/intact.v1").metadata().unwrap();
    let owner = directory.metadata().unwrap().uid();
    assert_eq!((file.mode() & 0o777, file.uid()), (0o600, owner));
}
