//! A shard's archive, and backups of running processes.

use std::{fs, process::Command};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_ledger::store::{DiskStore, EntryKey, TerminalStore};
use bulwark_types::{
    ids::{BankId, NodeId, ShardId},
    record::{RECORD_FILE, SignedRecord},
};
use serde_json::Value;

use crate::{
    growth::run_checks,
    membership::{generate_keys, revise_topology},
    support::{
        TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
        desk::build_request,
        fetch_metric,
        load::Load,
        parse_node,
        recovery::{recover_shard, restore_shard},
        run_successfully, wait_for_fault, wait_until,
    },
};

const BACKUP: &str = "ledger backup --config archive-0-0/node.toml --output";

fn get_archive() -> NodeId {
    parse_node("archive:0:0")
}

fn list_replicas() -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")))
}

fn build_options(has_archives: bool) -> ClusterOptions {
    ClusterOptions {
        group_count: 1,
        has_archives,
        ..build_small_options()
    }
}

async fn fetch_lag_seconds(cluster: &LocalCluster) -> f64 {
    fetch_metric(cluster, get_archive(), "bulwark_archive_lag_seconds").await
}

/// Waits until the lag says that the archive has everything from before this call, and the entries that certify it.
async fn wait_for_archive(cluster: &LocalCluster) {
    let start = std::time::Instant::now();
    (cluster
        .wait_until_process_ready(get_archive(), TIMEOUT)
        .await)
        .unwrap();
    wait_until("the archive has caught up", async || {
        let elapsed_seconds = start.elapsed().as_secs_f64();
        fetch_lag_seconds(cluster).await + 1.0 < elapsed_seconds
    })
    .await;
}

#[tokio::test]
async fn archive_that_joins_under_load_and_faults_restores_every_job_after_the_loss_of_all_disks() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options(false)).await;
    let (directory, desk) = (cluster.get_directory(), connect_desk(&cluster));
    let (archive, replicas) = (get_archive(), list_replicas());
    let earlier_jobs = run_checks(&desk, "earlier").await;
    let load = Load::start_racing(vec![desk.clone()], earlier_jobs.clone());
    // After a restart a replica has no entry from before its snapshot, so the archive starts from one.
    for replica in replicas {
        let fetch_index = async |name| fetch_metric(&cluster, replica, name).await;
        let has_snapshot = async || fetch_index("bulwark_ledger_snapshot_index").await > 0.0;
        wait_until("the replica has a snapshot", has_snapshot).await;
        cluster.restart_process(replica).unwrap();
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    let request = generate_keys(&cluster, vec![cluster.plan_process(archive).unwrap()], "").await;
    revise_topology(&cluster, &format!("add {request}")).await;
    assert_refused(directory, &format!("{BACKUP} early"), &["no ledger data"]).await;
    cluster.spawn_process(archive).unwrap();
    wait_for_archive(&cluster).await;
    for (index, name) in ["archive-0-0", "ledger-0-1", "ledger-0-3"]
        .iter()
        .enumerate()
    {
        let command = format!("ledger backup --config {name}/node.toml --output running-{index}");
        run_successfully(directory, &command).await;
        cluster.restart_process(archive).unwrap();
        load.wait_for_new_checks().await;
    }
    // It is no third replica.
    for &replica in &replicas[..3] {
        cluster.pause_process(replica).unwrap();
    }
    wait_until("the lag grows", async || {
        fetch_lag_seconds(&cluster).await > 3.0
    })
    .await;
    wait_for_fault(
        &cluster.get_process(archive).unwrap().admin_url,
        "lags behind",
    )
    .await;
    for &replica in &replicas[..3] {
        cluster.signal_process(replica, Signal::CONT).unwrap();
    }
    load.wait_for_new_checks().await;
    let job_count = load.finish().await;
    let jobs: Value = desk.fetch_json("/v1/checks?limit=500").await;
    wait_for_archive(&cluster).await;

    for replica in replicas {
        cluster.kill_process(replica).unwrap();
    }
    run_successfully(directory, &format!("{BACKUP} backup")).await;
    let consent = "ledger consent --config archive-0-0/node.toml --backup backup --output consent.json --accept-data-loss";
    assert_refused(directory, consent, &["expected a ledger replica"]).await;
    recover_shard(&cluster, 0, "backup").await;
    let account: Value = desk.fetch_json("/v1/account").await;
    assert_eq!(account["charged_count"], job_count);
    assert_eq!(
        desk.fetch_json::<Value>("/v1/checks?limit=500").await["jobs"],
        jobs["jobs"]
    );
    assert_eq!(run_checks(&desk, "earlier").await, earlier_jobs);

    let has_exited = async || !cluster.reap_exited_processes().is_empty();
    wait_until("the archive leaves its epoch", has_exited).await;
    // Its operator has not installed the revision, so its next start depends on the stored record.
    let read_record = |path| SignedRecord::from_json(&fs::read_to_string(path).unwrap()).unwrap();
    let data_directory = cluster.get_process(archive).unwrap().data_directory;
    assert_eq!(
        read_record(data_directory.join(RECORD_FILE)).get_epoch(ShardId(0)),
        1
    );
    cluster.spawn_process(archive).unwrap();
    let later_job = desk.run_check("later", &build_request("later")).await;
    wait_for_archive(&cluster).await;
    run_successfully(directory, "install --bundle authority/public archive-0-0").await;
    run_successfully(directory, &format!("{BACKUP} second")).await;
    recover_shard(&cluster, 0, "second").await;
    assert_eq!(
        desk.run_check("later", &build_request("later")).await,
        later_job
    );
}

#[tokio::test]
async fn archive_keeps_the_jobs_that_a_rollback_of_three_disks_has_lost() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options(true)).await;
    let (directory, desk, replicas) = (
        cluster.get_directory(),
        connect_desk(&cluster),
        list_replicas(),
    );
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    for &replica in &replicas[..3] {
        cluster.pause_process(replica).unwrap();
        let paths = [get_path(replica), get_path(replica).with_extension("copy")];
        assert!(
            Command::new("cp")
                .arg("-a")
                .args(paths)
                .status()
                .unwrap()
                .success()
        );
        cluster.signal_process(replica, Signal::CONT).unwrap();
    }
    let jobs = run_checks(&desk, "key").await;
    wait_for_archive(&cluster).await;
    // The shard passes the archive's last index meanwhile.
    cluster.stop_process(get_archive()).await;
    for (index, replica) in replicas.into_iter().enumerate() {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(get_path(replica)).unwrap();
        if index < 3 {
            fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
        }
    }
    for replica in replicas {
        cluster.spawn_process(replica).unwrap();
    }
    let output = run_successfully(directory, "ledger inspect --config archive-0-0/node.toml").await;
    let (_, rest) = output.split_once("index ").unwrap();
    let last_index: f64 = rest.lines().next().unwrap().parse().unwrap();
    (cluster.wait_until_process_ready(replicas[0], TIMEOUT).await).unwrap();
    wait_until("the shard has reused the index", async || {
        fetch_metric(&cluster, replicas[0], "bulwark_ledger_applied_index").await > last_index
    })
    .await;
    cluster.spawn_process(get_archive()).unwrap();
    let admin_url = cluster.get_process(get_archive()).unwrap().admin_url;
    wait_for_fault(&admin_url, "lacks a committed entry").await;

    run_successfully(directory, &format!("{BACKUP} backup")).await;
    for replica in replicas {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(get_path(replica)).unwrap();
    }
    restore_shard(directory, 0, "backup", [0, 1, 2]).await;
    for replica in replicas {
        cluster.spawn_process(replica).unwrap();
    }
    assert_eq!(run_checks(&desk, "key").await, jobs);
}

#[tokio::test]
async fn archive_deletes_the_jobs_whose_retention_has_ended() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options(true)).await;
    let (desk, archive) = (connect_desk(&cluster), get_archive());
    let data_directory = cluster.get_process(archive).unwrap().data_directory;
    // Each start takes a snapshot.
    let has_first_job = async || {
        wait_for_archive(&cluster).await;
        cluster.restart_process(archive).unwrap();
        wait_for_archive(&cluster).await;
        cluster.stop_process(archive).await;
        let store = DiskStore::open(&data_directory).unwrap();
        let entry = store.read_entry(EntryKey::Bank(BankId(0), 1)).await;
        drop(store);
        cluster.spawn_process(archive).unwrap();
        entry.unwrap().is_some()
    };
    let mut request = build_request("key");
    request["timeout_ms"] = 5000.into();
    desk.run_check("key", &request).await;
    wait_until("the archive has stored the job", has_first_job).await;
    let plan = "process = []\nsettings.retention_seconds = 1";
    fs::write(cluster.get_directory().join("retention.toml"), plan).unwrap();
    revise_topology(&cluster, "configure --plan retention.toml").await;
    wait_until("the archive has deleted it", async || {
        !has_first_job().await
    })
    .await;
}
