//! Restores, settings, retention and listings.

use std::time::Duration;

use bulwark_deploy::Signal;
use tokio::time::timeout;

use super::run_on_cluster;
use crate::{
    membership::run_authority,
    revisions::install_selectively,
    support::{build_small_options, connect_desk, desk::build_request, parse_node, wait_for_fault},
};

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

#[tokio::test]
#[should_panic(expected = "shard-outage: a load balancer drops every agent")]
async fn agent_stays_ready_while_one_of_two_shards_is_down() {
    let mut options = build_small_options();
    options.shard_count = Some(2);
    let is_ready = run_on_cluster(options, async |cluster| {
        for index in 0..5 {
            let replica = parse_node(&format!("ledger:1:{index}"));
            cluster.signal_process(replica, Signal::KILL).unwrap();
        }
        let agent = cluster.get_process(parse_node("bank:bank-00")).unwrap();
        let fault = wait_for_fault(&agent.admin_url, "not ready\n");
        timeout(Duration::from_secs(30), fault).await.is_err()
    })
    .await;
    assert!(is_ready, "shard-outage: a load balancer drops every agent");
}
