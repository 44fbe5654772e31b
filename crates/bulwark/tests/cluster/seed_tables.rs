//! Banks send no seeds once a group has stored its seed table.

use std::fs;

use bulwark_deploy::LocalCluster;

use crate::support::{
    TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, parse_node, wait_until,
};

/// The length of an input without seeds that has one position.
const INPUT_LENGTH: f64 = 581.0;

/// Runs approved checks until bank 1 seals a position without seeds.
async fn wait_for_short_position(cluster: &LocalCluster, key_prefix: &str) {
    let (desk, mut check_count) = (connect_desk(cluster), 0);
    let metric = "bulwark_agent_sealed_position_bytes_total";
    let count_bytes = async || fetch_metric(cluster, parse_node("bank:bank-01"), metric).await;
    wait_until("a position has no seeds", async || {
        check_count += 1;
        let (key, earlier_count) = (format!("{key_prefix}-{check_count}"), count_bytes().await);
        let document = desk.run_check(&key, &build_request(&key)).await;
        assert_approved(&document, &desk.fetch_jwks().await);
        count_bytes().await - earlier_count == INPUT_LENGTH
    })
    .await;
}

#[tokio::test]
async fn positions_have_no_seeds_also_after_a_restart_with_a_lost_table() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    wait_for_short_position(&cluster, "first").await;

    let workers = Vec::from_iter(
        (0..10).map(|index| parse_node(&format!("worker:{}:{}", index / 5, index % 5))),
    );
    let get_path = |node| {
        cluster
            .get_process_directory(node)
            .path
            .join("data/seed-tables")
    };
    wait_until("all tables are stored", async || {
        workers.iter().all(|&node| get_path(node).exists())
    })
    .await;
    workers
        .iter()
        .for_each(|&node| cluster.kill_process(node).unwrap());
    fs::remove_file(get_path(workers[0])).unwrap();
    let kept_file = fs::read(get_path(workers[1])).unwrap();
    workers
        .iter()
        .for_each(|&node| _ = cluster.spawn_process(node).unwrap());
    for &node in &workers {
        cluster
            .wait_until_process_ready(node, TIMEOUT)
            .await
            .unwrap();
    }
    wait_for_short_position(&cluster, "second").await;
    wait_until("the table is replaced", async || {
        get_path(workers[0]).exists()
    })
    .await;
    assert_eq!(fs::read(get_path(workers[1])).unwrap(), kept_file);
}
