//! Keeps acknowledged jobs live while a test destroys processes.

use bulwark_deploy::{LocalCluster, Signal};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::NodeId;
use serde_json::json;

use super::{connect_desk, desk::build_request, wait_until};

const JOB_COUNT: usize = 4;

pub fn list_nodes(cluster: &LocalCluster, is_selected: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
    let processes = cluster.get_manifest().processes.into_iter();
    processes
        .map(|process| process.name)
        .filter(is_selected)
        .collect()
}

pub fn is_worker(node: &NodeId) -> bool {
    matches!(node, NodeId::Worker(_))
}

/// Returns acknowledged jobs that no worker has seen, and leaves all workers paused. The ledger
/// admits jobs until it notices that they are silent.
pub async fn submit_to_paused_workers(cluster: &LocalCluster, timeout_ms: u64) -> Vec<JobDocument> {
    let jobs = submit_with_borrower_ids(cluster, timeout_ms).await;
    jobs.into_iter().map(|(_, document)| document).collect()
}

/// Like [`submit_to_paused_workers`], with each job's borrower ID.
pub async fn submit_with_borrower_ids(
    cluster: &LocalCluster,
    timeout_ms: u64,
) -> Vec<(String, JobDocument)> {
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
            documents.push((key, response.json().await.unwrap()));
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

pub fn restart_processes(cluster: &LocalCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.kill_process(node).unwrap();
    }
    for &node in nodes {
        cluster.spawn_process(node).unwrap();
    }
}
