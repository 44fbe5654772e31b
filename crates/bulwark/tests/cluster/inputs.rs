//! The inputs of an acknowledged job survive the loss of two replicas, and of every process.

use std::fs;

use bulwark_deploy::{LocalCluster, Signal};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::NodeId;
use serde_json::json;

use crate::support::{
    TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, parse_node, wait_until,
};

const JOB_COUNT: usize = 4;

fn list_nodes(cluster: &LocalCluster, is_selected: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
    let processes = cluster.get_manifest().processes.into_iter();
    processes
        .map(|process| process.name)
        .filter(is_selected)
        .collect()
}

fn is_worker(node: &NodeId) -> bool {
    matches!(node, NodeId::Worker(_))
}

/// Returns acknowledged jobs that no worker has seen, and leaves all workers paused. The ledger
/// admits jobs until it notices that they are silent.
pub async fn submit_to_paused_workers(cluster: &LocalCluster, timeout_ms: u64) -> Vec<JobDocument> {
    let desk = connect_desk(cluster);
    let (mut documents, mut key_count) = (Vec::new(), 0);
    wait_until("a job is acknowledged", async || {
        for worker in list_nodes(cluster, is_worker) {
            cluster.pause_process(worker).unwrap();
        }
        for _ in 0..JOB_COUNT {
            key_count += 1;
            let key = format!("key-{key_count}");
            let mut request = build_request(&key);
            request["timeout_ms"] = json!(timeout_ms);
            let response = desk.build_submission(&key, &request).send().await.unwrap();
            if response.status() != 202 {
                break;
            }
            documents.push(response.json().await.unwrap());
        }
        if documents.is_empty() {
            for worker in list_nodes(cluster, is_worker) {
                cluster.signal_process(worker, Signal::CONT).unwrap();
            }
        }
        !documents.is_empty()
    })
    .await;
    documents
}

fn restart_processes(cluster: &LocalCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.kill_process(node).unwrap();
    }
    for &node in nodes {
        cluster.spawn_process(node).unwrap();
    }
}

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
    let cluster = workspace.start_cluster(build_small_options()).await;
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
    let cluster = workspace.start_cluster(build_small_options()).await;
    let documents = submit_to_paused_workers(&cluster, 60_000).await;
    restart_processes(&cluster, &list_nodes(&cluster, |_| true));
    assert_all_approved(&cluster, &documents).await;
}

#[tokio::test]
async fn inputs_survive_the_loss_of_the_leader_and_of_another_replica_that_had_them() {
    check_loss_of_two_replicas(true).await;
}
