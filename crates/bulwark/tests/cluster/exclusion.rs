//! A shard recovers without a replica that stays down.

use std::fs;

use bulwark_protocol::ids::NodeId;

use crate::support::{
    TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, parse_node, wait_until,
};

const EXCLUSION_METRIC: &str = "bulwark_ledger_has_excluded_replica";

#[tokio::test]
async fn four_replicas_resume_while_the_fifth_stays_down() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas: [NodeId; 5] =
        std::array::from_fn(|index| parse_node(&format!("ledger:0:{index}")));
    let [terminated, wiped, running, _, absent] = replicas;
    let read_exclusion = async || fetch_metric(&cluster, running, EXCLUSION_METRIC).await;

    cluster.kill_process(absent).unwrap();
    wait_until("the replica is excluded", async || {
        read_exclusion().await == 1.0
    })
    .await;
    let finished = desk.run_check("finished", &build_request("finished")).await;

    cluster.stop_process(terminated).await;
    cluster.kill_process(wiped).unwrap();
    fs::remove_dir_all(workspace.join("cluster/ledger-0-1/data")).unwrap();
    for replica in [terminated, wiped] {
        cluster.spawn_process(replica).unwrap();
    }
    for replica in [terminated, wiped] {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    assert_eq!(desk.wait_until_terminal(finished.job_id).await, finished);
    let document = desk.run_check("new", &build_request("new")).await;
    assert_approved(&document, &desk.fetch_jwks().await);

    cluster.spawn_process(absent).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_until("the replica counts again", async || {
        read_exclusion().await == 0.0
    })
    .await;
}
