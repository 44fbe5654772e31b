//! Each contribution has an audit line on disk, which a search for its borrower finds.

use bulwark_deploy::{Launcher, LocalCluster};
use bulwark_harness::shim::{ShimControl, ShimState, install_library};
use serde_json::{Value, json};

use crate::{
    agents::read_audit_log,
    budget::exhaust_budget_of_one_bank,
    support::{
        BINARY, TIMEOUT, Workspace, build_client, build_small_options, connect_desk,
        desk::build_request, parse_node, wait_for_fault,
    },
};

const CONTRIBUTOR: &str = "bank:bank-01";

#[tokio::test]
async fn audit_search_finds_a_check_under_another_punctuation() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let bank = &cluster.get_manifest().banks[1];
    let query = (build_client().post(format!("{}/v1/borrower-digest", bank.url)))
        .bearer_auth(bank.api_token.expose())
        .json(&json!({"borrower_id": "b-9"}));
    let response: Value = query.send().await.unwrap().json().await.unwrap();
    for (borrower_id, is_expected) in [("b-9", true), ("b_9", true), ("B9", true), ("b-8", false)] {
        let job =
            (connect_desk(&cluster).run_check(borrower_id, &build_request(borrower_id))).await;
        let audit_log = read_audit_log(&cluster, parse_node(CONTRIBUTOR));
        let line = (audit_log
            .lines()
            .find(|line| line.contains(&job.job_id.to_string())))
        .unwrap();
        let is_found = (response["digests"].as_array().unwrap().iter())
            .any(|digest| line.contains(digest.as_str().unwrap()));
        assert_eq!(is_found, is_expected, "{borrower_id}");
    }
}

#[tokio::test]
async fn no_contribution_leaves_before_its_audit_line_is_synced() {
    let workspace = Workspace::acquire().await;
    let cluster = LocalCluster::create(&workspace.join("cluster"), &build_small_options()).unwrap();
    let (agent, mut launcher) = (parse_node(CONTRIBUTOR), Launcher::new(BINARY));
    let control =
        ShimControl::create(&install_library(&workspace).unwrap(), agent, [0; 3]).unwrap();
    (launcher.environments).insert(agent, control.environment.clone());
    let set_disk_stalled = |is_disk_stalled| {
        let state = ShimState {
            is_disk_stalled,
            ..ShimState::default()
        };
        control.write_state(&state).unwrap();
    };
    cluster.start(launcher, TIMEOUT).await.unwrap();
    let desk = connect_desk(&cluster);
    desk.submit_check("before", &build_request("b-1")).await;

    set_disk_stalled(true);
    let result = exhaust_budget_of_one_bank(&desk, "during", "b-2").await;
    assert_eq!(result, (0, "no_answer".into()));
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "degraded\njournal: ").await;

    set_disk_stalled(false);
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    desk.submit_check("after", &build_request("b-3")).await;
}
