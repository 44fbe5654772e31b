//! Restores, settings, retention and listings.

use bulwark_deploy::ClusterOptions;
use bulwark_types::ids::NodeId;
use serde_json::Value;

use super::{poll_until, run_on_cluster};
use crate::{
    growth::plan_shard,
    membership::{generate_keys, revise_topology, run_authority},
    revisions::install_selectively,
    support::{TIMEOUT, build_small_options, connect_desk, desk::build_request, parse_node},
};

#[tokio::test]
#[should_panic(expected = "LOSS29: recovery_id has changed, although no job was lost")]
async fn recovery_of_an_unused_shard_leaves_the_recovery_id_unchanged() {
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let account = run_on_cluster(options, async |cluster| {
        let (desk, plans) = (connect_desk(cluster), plan_shard(cluster, 1));
        let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
        let requests = generate_keys(cluster, plans, "").await;
        revise_topology(cluster, &format!("add {requests}")).await;
        for node in new_nodes {
            if let NodeId::Ledger(_) = node {
                let directory = cluster.get_process(node).unwrap().data_directory;
                bulwark_consensus::initialize(&directory).unwrap();
                bulwark_consensus::record_data_loss(&directory).unwrap();
            }
            cluster.spawn_process(node).unwrap();
        }
        let mut account = Value::Null;
        poll_until(TIMEOUT, async || {
            account = desk.fetch_json("/v1/account").await;
            !account["recovery_id"].is_null()
        })
        .await;
        account
    })
    .await;
    assert!(
        account["recovery_id"].is_null(),
        "LOSS29: recovery_id has changed, although no job was lost"
    );
}

#[tokio::test]
#[should_panic(expected = "RESULT3: the agent accepts no check")]
async fn agent_that_installs_a_removal_before_the_replicas_accepts_checks() {
    let is_accepted = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, mut request) = (connect_desk(cluster), build_request("b-1"));
        request["contributors"].take();
        desk.run_check("before", &request).await;
        run_authority(cluster, "remove bank-02").await;
        install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
        let response = desk.build_submission("after", &request).send().await;
        response.unwrap().status() == 202
    })
    .await;
    assert!(is_accepted, "RESULT3: the agent accepts no check");
}
