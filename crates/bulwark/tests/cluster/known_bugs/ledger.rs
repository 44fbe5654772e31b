//! Restores, settings, retention and listings.

use super::run_on_cluster;
use crate::{
    membership::run_authority,
    revisions::install_selectively,
    support::{build_small_options, connect_desk, desk::build_request, parse_node},
};

#[tokio::test]
#[should_panic(expected = "RESULT3: the agent accepts no check")]
async fn agent_that_installs_a_removal_before_the_replicas_accepts_checks() {
    let (status, body) = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, mut request) = (connect_desk(cluster), build_request("b-1"));
        request["contributors"].take();
        desk.run_check("before", &request).await;
        run_authority(cluster, "remove bank-02").await;
        install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
        let response = desk.build_submission("after", &request).send().await;
        let response = response.unwrap();
        (response.status(), response.text().await.unwrap())
    })
    .await;
    let is_known = status == 503 && body.contains("and not in this agent's revision");
    assert!(!is_known, "RESULT3: the agent accepts no check");
    assert_eq!(status, 202, "{body}");
}
