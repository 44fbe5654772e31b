//! Query budgets that the previous release has counted.

use super::{
    QUERY_BUDGET, RELEASE_1AE7CD0, RELEASE_28EB9EF9, Release, start_released_cluster,
    start_upgraded_cluster, stop_and_prepare,
};
use crate::support::{Workspace, connect_desk, desk::build_request};

#[tokio::test]
#[ignore = "needs the builds of scripts/test-upgrade"]
async fn queries_under_another_spelling_count_after_the_upgrade() {
    for release in [RELEASE_1AE7CD0, RELEASE_28EB9EF9] {
        check_budget_of_spellings(release).await;
    }
}

async fn check_budget_of_spellings(release: Release) {
    let workspace = Workspace::acquire().await;
    let up = start_released_cluster(&workspace, release, "[0-9]{3}-?[0-9]{2}-?[0-9]{4}", "").await;
    for index in 0..QUERY_BUDGET {
        let (key, request) = (format!("separated-{index}"), build_request("078-05-1120"));
        up.desk.run_check(&key, &request).await;
    }
    stop_and_prepare(&workspace, release, up).await;

    let cluster = start_upgraded_cluster(&workspace).await;
    let desk = connect_desk(&cluster);
    desk.run_check("other", &build_request("780511200")).await;
    let submission = desk.build_submission("plain", &build_request("078051120"));
    let body = submission.send().await.unwrap().text().await.unwrap();
    assert!(body.contains("budget_exhausted"), "{body}");
}
