//! Without batches, the inputs of an acknowledged job survive the loss of two replicas, and of every process.

use std::fs;

use bulwark_deploy::LocalCluster;
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::NodeId;

use crate::support::{
    TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::assert_approved,
    fetch_metric, parse_node,
    paused_workers::{list_nodes, restart_processes, submit_to_paused_workers},
};

async fn assert_all_approved(cluster: &LocalCluster, documents: &[JobDocument]) {
    let desk = connect_desk(cluster);
    let agent = parse_node("bank:bank-00");
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    let jwks = desk.fetch_jwks().await;
    for document in documents {
        assert_approved(&desk.wait_until_terminal(document.job_id).await, &jwks);
    }
}

#[tokio::test]
async fn inputs_survive_the_loss_of_two_replicas_that_had_them() {
    check_loss_of_two_replicas(false).await;
}

/// Deletes the two replicas with the most inputs, or with `includes_leader` the leader and one such.
async fn check_loss_of_two_replicas(includes_leader: bool) {
    let workspace = Workspace::acquire().await;
    let cluster = workspace
        .start_cluster_on_path(build_small_options(), false)
        .await;
    let documents = submit_to_paused_workers(&cluster, 60_000).await;
    let mut replicas = Vec::new();
    for replica in list_nodes(&cluster, |node| matches!(node, NodeId::Ledger(_))) {
        let is_leader = fetch_metric(&cluster, replica, "bulwark_ledger_is_leader").await == 1.0;
        let data_directory = cluster.get_process(replica).unwrap().data_directory;
        let input_bytes: u64 = (fs::read_dir(data_directory.join("inputs")).unwrap())
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum();
        let is_preferred = includes_leader && is_leader;
        replicas.push((
            is_preferred,
            input_bytes,
            is_leader,
            replica,
            data_directory,
        ));
    }
    replicas.sort();
    for (is_preferred, input_bytes, _, replica, data_directory) in &replicas[3..] {
        assert!(*is_preferred || *input_bytes > 0);
        cluster.kill_process(*replica).unwrap();
        fs::remove_dir_all(data_directory).unwrap();
    }
    restart_processes(
        &cluster,
        &list_nodes(&cluster, |node| !matches!(node, NodeId::Ledger(_))),
    );
    assert_all_approved(&cluster, &documents).await;
}

#[tokio::test]
async fn inputs_survive_sigkill_of_every_process() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace
        .start_cluster_on_path(build_small_options(), false)
        .await;
    let documents = submit_to_paused_workers(&cluster, 60_000).await;
    restart_processes(&cluster, &list_nodes(&cluster, |_| true));
    assert_all_approved(&cluster, &documents).await;
}

#[tokio::test]
async fn inputs_survive_the_loss_of_the_leader_and_of_another_replica_that_had_them() {
    check_loss_of_two_replicas(true).await;
}
