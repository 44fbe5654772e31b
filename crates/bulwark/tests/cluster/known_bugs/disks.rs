//! Data directories that are outdated or foreign, and do not show it.

use std::{fs, process::Command, time::Duration};

use bulwark_deploy::{LocalCluster, Signal};
use bulwark_messages::document::DocumentState;
use tokio::time::sleep;

use super::run_on_cluster;
use crate::{
    inputs::submit_to_paused_workers,
    support::{
        build_small_options, connect_desk, desk::build_request, parse_node, run_command,
        run_successfully, wait_until,
    },
};

fn create_other_cluster(cluster: &LocalCluster) -> LocalCluster {
    LocalCluster::create(
        &cluster.get_directory().join("other"),
        &build_small_options(),
    )
    .unwrap()
}

#[tokio::test]
#[should_panic(expected = "LOSS3: another cluster's data has become this cluster's backup")]
async fn ledger_data_of_an_earlier_release_is_refused_in_another_cluster() {
    let output = run_on_cluster(build_small_options(), async |cluster| {
        (connect_desk(cluster).run_check("key", &build_request("b-1"))).await;
        cluster.stop().await;
        let (directory, _other) = (cluster.get_directory(), create_other_cluster(cluster));
        // Earlier releases wrote none.
        fs::remove_file(directory.join("ledger-0-0/data/raft/identity.v1")).unwrap();
        let command = "ledger backup --config other/ledger-0-0/node.toml --data-directory ledger-0-0/data --output backup";
        run_command(directory, command).await
    })
    .await;
    assert!(
        !output.status.success(),
        "LOSS3: another cluster's data has become this cluster's backup"
    );
}

#[tokio::test]
#[should_panic(expected = "RESULT10: a job that had succeeded has expired")]
async fn forced_recovery_from_rolled_back_disks_expires_no_decided_job() {
    const TIMEOUT_MS: u64 = 20_000;
    let state = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, directory) = (connect_desk(cluster), cluster.get_directory());
        let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
        let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
        let job_id = submit_to_paused_workers(cluster, TIMEOUT_MS).await[0].job_id;
        let deadline = sleep(Duration::from_millis(TIMEOUT_MS + 1000));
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
        }
        for node in cluster.list_running_processes() {
            cluster.signal_process(node, Signal::CONT).unwrap();
        }
        assert_eq!(
            desk.wait_until_terminal(job_id).await.state,
            DocumentState::Succeeded
        );

        for replica in replicas {
            cluster.kill_process(replica).unwrap();
            fs::remove_dir_all(get_path(replica)).unwrap();
        }
        deadline.await;
        for (index, &replica) in replicas[..3].iter().enumerate() {
            fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
            cluster.spawn_process(replica).unwrap();
            let command = format!(
                "ledger force-recovery --config ledger-0-{index}/node.toml --accept-data-loss"
            );
            run_successfully(directory, &command).await;
        }
        for &replica in &replicas[3..] {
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
    })
    .await;
    assert_ne!(
        state,
        Some(DocumentState::Expired),
        "RESULT10: a job that had succeeded has expired"
    );
}
