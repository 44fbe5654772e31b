//! Query budgets that the previous release has counted.

use std::{env, path::Path};

use bulwark_deploy::{Authority, Launcher, LocalCluster};
use serde_json::json;

use super::create_cluster;
use crate::revisions::install_selectively;
use crate::support::{BINARY, TIMEOUT, Workspace, connect_desk, desk::build_request};

#[tokio::test]
#[ignore = "needs the second build of scripts/test-upgrade"]
async fn queries_under_a_padded_id_count_after_the_upgrade() {
    let old_binary = env::var_os("BULWARK_RELEASED_BINARY").unwrap();
    let (old_binary, workspace) = (Path::new(&old_binary), Workspace::acquire().await);
    create_cluster(&workspace, old_binary);
    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    let mut settings = cluster.get_topology().settings.clone();
    settings.borrower_id_format = serde_json::from_value(json!({"pattern": "b-[0-9]+"})).unwrap();
    let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
    authority.change_settings(settings).unwrap();
    cluster.reload_topology().unwrap();
    install_selectively(&cluster, |_| true).await;
    (cluster.start(Launcher::new(old_binary), TIMEOUT).await).unwrap();
    for index in 0..5 {
        let (key, request) = (format!("padded-{index}"), build_request("b-01"));
        connect_desk(&cluster).run_check(&key, &request).await;
    }
    cluster.stop().await;
    drop(cluster);

    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    (cluster.start(Launcher::new(BINARY), TIMEOUT).await).unwrap();
    let desk = connect_desk(&cluster);
    desk.run_check("other", &build_request("b-10")).await;
    let submission = desk.build_submission("short", &build_request("b-1"));
    let body = submission.send().await.unwrap().text().await.unwrap();
    assert!(body.contains("budget_exhausted"), "{body}");
}
