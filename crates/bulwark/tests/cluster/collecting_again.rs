//! No replica stores the inputs of a batch. An acknowledged job still gets its verdict after any loss that
//! P1 names, and each attempt costs a contributor one unit of its budget.

use std::fs;

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_types::ids::{GroupId, NodeId};

use crate::{
    budget::count_verdicts,
    revisions::find_leader,
    support::{
        CSV_HEADER, QUERY_COUNT, TIMEOUT, Workspace, build_small_options, connect_desk,
        paused_workers::{is_worker, list_nodes, restart_processes, submit_with_borrower_ids},
        wait_until,
    },
};

/// Returns a cluster whose workers are paused, and its live jobs with their borrowers. `bank-02` has a debt of
/// each, so a verdict without its position would be an approval.
async fn start_with_live_jobs(workspace: &Workspace) -> (LocalCluster, Vec<(String, JobDocument)>) {
    let rows =
        String::from_iter((1..10_000).map(|index| format!("key-{index},90000000,0,600000\n")));
    fs::write(workspace.join("bank-02.csv"), CSV_HEADER.to_owned() + &rows).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(workspace.to_path_buf()),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let jobs = submit_with_borrower_ids(&cluster, 60_000).await;
    (cluster, jobs)
}

/// Returns the group that signed each verdict.
async fn assert_verdicts_and_costs(
    cluster: &LocalCluster,
    jobs: &[(String, JobDocument)],
) -> Vec<GroupId> {
    for agent in list_nodes(cluster, |node| matches!(node, NodeId::Agent(_))) {
        (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    }
    let desk = connect_desk(cluster);
    let (jwks, mut receipts) = (desk.fetch_jwks().await, Vec::new());
    for (borrower_id, acknowledgement) in jobs {
        assert_eq!(acknowledgement.state, DocumentState::Leased);
        let document = desk.wait_until_terminal(acknowledgement.job_id).await;
        assert_eq!(document.state, DocumentState::Succeeded, "{document:?}");
        assert_eq!(document.deadline, acknowledgement.deadline);
        assert_eq!(document.missing_contributors, Some(Vec::new()));
        assert!(!document.verdict.unwrap().approved);
        let receipt = document.verify(&jwks).unwrap();
        let expected_count = QUERY_COUNT - 1 - usize::from(receipt.attempt);
        // An attempt that was collected and never leased is refunded only after the deadline.
        let mut verdict_count = 0;
        wait_until("the budget has all other units", async || {
            verdict_count += count_verdicts(&desk, borrower_id).await;
            verdict_count >= expected_count
        })
        .await;
        assert_eq!(verdict_count, expected_count);
        receipts.push(receipt);
    }
    assert!(receipts.iter().any(|receipt| receipt.attempt > 0));
    receipts.iter().map(|receipt| receipt.group).collect()
}

#[tokio::test]
async fn verdict_follows_the_loss_of_the_group() {
    let workspace = Workspace::acquire().await;
    let (cluster, jobs) = start_with_live_jobs(&workspace).await;
    for worker in list_nodes(&cluster, is_worker) {
        // The submitter operates a member of group 0, so group 1 has its jobs.
        match worker {
            NodeId::Worker(id) if id.group == GroupId(1) => cluster.kill_process(worker).unwrap(),
            _ => cluster.signal_process(worker, Signal::CONT).unwrap(),
        }
    }
    let groups = assert_verdicts_and_costs(&cluster, &jobs).await;
    assert_eq!(groups, vec![GroupId(0); jobs.len()]);
}

/// Deletes two replicas for good, and kills every process that has an input in memory.
async fn check_loss_of_two_replicas(includes_leader: bool) {
    let workspace = Workspace::acquire().await;
    let (cluster, jobs) = start_with_live_jobs(&workspace).await;
    let leader = find_leader(&connect_desk(&cluster)).await;
    let is_replica = |node: &NodeId| matches!(node, NodeId::Ledger(_));
    let mut replicas = list_nodes(&cluster, is_replica);
    replicas.sort_by_key(|&replica| (replica == leader) != includes_leader);
    for &replica in &replicas[..2] {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    restart_processes(&cluster, &list_nodes(&cluster, |node| !is_replica(node)));
    assert_verdicts_and_costs(&cluster, &jobs).await;
}

#[tokio::test]
async fn verdict_follows_the_loss_of_two_followers() {
    check_loss_of_two_replicas(false).await;
}

#[tokio::test]
async fn verdict_follows_the_loss_of_the_leader_and_a_follower() {
    check_loss_of_two_replicas(true).await;
}

#[tokio::test]
async fn verdict_follows_sigkill_of_every_process() {
    let workspace = Workspace::acquire().await;
    let (cluster, jobs) = start_with_live_jobs(&workspace).await;
    restart_processes(&cluster, &list_nodes(&cluster, |_| true));
    assert_verdicts_and_costs(&cluster, &jobs).await;
}
