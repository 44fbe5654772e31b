//! Replicas of the previous release with foreign or restored data directories.

use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use bulwark_deploy::{Launcher, LocalCluster, Signal};
use bulwark_ledger::state::LedgerState;
use bulwark_messages::document::DocumentState;
use bulwark_types::ids::NodeId;

use super::create_cluster;
use crate::inputs::submit_to_paused_workers;
use crate::support::{
    BINARY, TIMEOUT, Workspace, connect_desk, desk::build_request, parse_node, run_successfully,
    wait_until,
};

fn get_released_binary() -> PathBuf {
    env::var_os("BULWARK_RELEASED_BINARY").unwrap().into()
}

fn list_replicas() -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")))
}

/// Makes later processes in `workspace` start from `binary`.
fn select_binary(workspace: &Workspace, binary: &Path) {
    fs::remove_file(workspace.join("bulwark")).ok();
    symlink(binary, workspace.join("bulwark")).unwrap();
}

async fn start_released_cluster(workspace: &Workspace) -> LocalCluster {
    create_cluster(workspace, &get_released_binary());
    select_binary(workspace, &get_released_binary());
    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    let launcher = Launcher::new(workspace.join("bulwark"));
    cluster.start(launcher, TIMEOUT).await.unwrap();
    cluster
}

async fn wait_for_snapshots_with_keys(cluster: &LocalCluster) {
    for replica in list_replicas() {
        let directory = cluster.get_process(replica).unwrap().data_directory;
        wait_until("the snapshot has the first group's key", async || {
            let disk = bulwark_consensus::FileDisk::open_unlocked(&directory).unwrap();
            (bulwark_consensus::read_stored_log(&disk, 5)
                .await
                .ok()
                .and_then(|log| log.snapshot))
            .map(|snapshot| LedgerState::decode(&snapshot).unwrap())
            .is_some_and(|state| state.list_group_keys().any(|(group, _)| group.0 == 0))
        })
        .await;
    }
}

/// All five restart, and the foreign log has the highest term.
#[tokio::test]
#[ignore = "needs the second build of scripts/test-upgrade"]
async fn upgraded_replicas_refuse_the_foreign_log_of_a_replica_of_the_previous_release() {
    let (workspace, replicas) = (Workspace::acquire().await, list_replicas());
    let other = start_released_cluster(&workspace).await;
    for _ in 0..10 {
        for replica in replicas {
            other.restart_process(replica).unwrap();
        }
        other.wait_until_ready(TIMEOUT).await.unwrap();
    }
    // A snapshot of the first terms could end with a log ID that both clusters have.
    let read_snapshot =
        || fs::read(workspace.join("cluster/ledger-0-4/data/raft/snapshot.v1")).ok();
    let previous_snapshot = read_snapshot();
    (connect_desk(&other).run_check("key", &build_request("b-1"))).await;
    wait_until("the snapshot changes", async || {
        read_snapshot() != previous_snapshot
    })
    .await;
    wait_for_snapshots_with_keys(&other).await;
    other.stop().await;
    drop(other);
    fs::rename(workspace.join("cluster"), workspace.join("other")).unwrap();

    let cluster = start_released_cluster(&workspace).await;
    let desk = connect_desk(&cluster);
    let expected = desk.run_check("key", &build_request("b-1")).await;
    wait_for_snapshots_with_keys(&cluster).await;
    for replica in replicas {
        cluster.kill_process(replica).unwrap();
    }
    let directory = cluster.get_process(replicas[4]).unwrap().data_directory;
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(workspace.join("other/ledger-0-4/data"), &directory).unwrap();
    cluster.spawn_process(replicas[4]).unwrap();
    select_binary(&workspace, Path::new(BINARY));
    for &replica in &replicas[..4] {
        cluster.spawn_process(replica).unwrap();
    }
    let path = format!("/v1/checks/{}", expected.job_id);
    let is_job_readable = async || {
        let status = desk.build_read(&path).send().await.unwrap().status();
        assert_ne!(status, 404, "LOSS3: the shard has taken the foreign log");
        status.is_success()
    };
    let log_file = cluster.get_process(replicas[0]).unwrap().log_file;
    wait_until("a replica refuses the foreign snapshot", async || {
        (fs::read_to_string(&log_file).unwrap()).contains("holds another cluster's data")
            || is_job_readable().await
    })
    .await;

    cluster.kill_process(replicas[4]).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    cluster.spawn_process(replicas[4]).unwrap();
    wait_until("the shard answers", is_job_readable).await;
    assert_eq!(desk.wait_until_terminal(expected.job_id).await, expected);
}

/// See `journal/bug-mixed-recovery-expires-success.md`.
#[tokio::test]
#[ignore = "needs the second build of scripts/test-upgrade"]
#[should_panic(expected = "RESULT10: a job that had succeeded has expired")]
async fn a_restore_by_three_replicas_of_the_previous_release_expires_no_decided_job() {
    const TIMEOUT_MS: u64 = 20_000;
    let state = {
        let (workspace, replicas) = (Workspace::acquire().await, list_replicas());
        let cluster = start_released_cluster(&workspace).await;
        let desk = connect_desk(&cluster);
        // With two replicas down, the third has every acknowledged job.
        for &replica in &replicas[..2] {
            cluster.stop_process(replica).await;
        }
        let job_id = submit_to_paused_workers(&cluster, TIMEOUT_MS).await[0].job_id;
        let deadline = tokio::time::sleep(std::time::Duration::from_millis(TIMEOUT_MS + 1000));
        cluster.kill_process(replicas[2]).unwrap();
        let backup = "ledger backup --config cluster/ledger-0-2/node.toml --output backup";
        run_successfully(&workspace, backup).await;
        for &replica in &replicas[..3] {
            cluster.spawn_process(replica).unwrap();
        }
        for node in cluster.list_running_processes() {
            cluster.signal_process(node, Signal::CONT).unwrap();
        }
        let decided = desk.wait_until_terminal(job_id).await;
        assert_eq!(decided.state, DocumentState::Succeeded);

        for (index, replica) in replicas.into_iter().enumerate() {
            cluster.kill_process(replica).unwrap();
            fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
            let restore = format!(
                "ledger restore --config cluster/ledger-0-{index}/node.toml --backup backup --accept-data-loss"
            );
            run_successfully(&workspace, &restore).await;
        }
        deadline.await;
        for (index, replica) in replicas.into_iter().enumerate() {
            if index == 3 {
                select_binary(&workspace, Path::new(BINARY));
            }
            cluster.spawn_process(replica).unwrap();
        }
        let mut status = 503;
        wait_until("the shard answers", async || {
            let read = desk.build_read(&format!("/v1/checks/{job_id}"));
            status = read.send().await.unwrap().status().as_u16();
            status != 503
        })
        .await;
        match status {
            404 => None,
            _ => Some(desk.wait_until_terminal(job_id).await.state),
        }
    };
    assert_ne!(
        state,
        Some(DocumentState::Expired),
        "RESULT10: a job that had succeeded has expired"
    );
}
