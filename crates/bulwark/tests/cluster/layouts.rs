//! Every accepted layout keeps making triples with one worker of each group down.

use std::fs;

use bulwark_deploy::{ClusterOptions, LocalCluster, Plan, ProcessPlan, Signal};
use bulwark_types::{
    ids::{BankId, GroupId, NodeId},
    topology::Topology,
};

use crate::support::{
    Workspace, assert_refused, build_small_options, connect_desk, fetch_metric, load::Load,
    parse_node, run_successfully, up::Up, wait_until,
};

/// Waits until the spares of `shard` have generated more blocks than a surviving member stores.
async fn wait_for_guest_blocks(cluster: &LocalCluster, shard: u16, stock_block_count: f64) {
    wait_until("the spares have replaced the whole stock", async || {
        let mut block_count = 0.0;
        for index in 0..2 {
            let spare = parse_node(&format!("spare:{shard}:{index}"));
            block_count += fetch_metric(cluster, spare, "bulwark_worker_guest_blocks_total").await;
        }
        block_count > stock_block_count
    })
    .await;
}

#[tokio::test]
async fn the_only_group_of_a_shard_keeps_working_with_spares() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let survivor = parse_node("worker:0:2");
    let stock_block_count = fetch_metric(&cluster, survivor, "bulwark_worker_stock_blocks").await;
    assert!(stock_block_count > 0.0);
    for name in ["worker:0:0", "worker:1:3", "worker:1:4"] {
        cluster.kill_process(parse_node(name)).unwrap();
    }
    let load = Load::start(connect_desk(&cluster));
    for shard in 0..2 {
        wait_for_guest_blocks(&cluster, shard, stock_block_count).await;
        load.wait_for_group(GroupId(shard)).await;
    }
    load.finish().await;
}

#[tokio::test]
async fn up_adds_spares_to_a_cluster_that_was_created_without_them() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    drop(LocalCluster::create(&workspace.join("cluster"), &options).unwrap());
    let path = workspace.join("cluster/authority/public/topology.json");
    let mut topology: Topology = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    topology.spares.clear();
    fs::write(&path, serde_json::to_vec(&topology).unwrap()).unwrap();

    let up = Up::start(&workspace, "").await;
    assert!(up.manifest.get_process(parse_node("spare:0:1")).is_ok());
    assert!(up.end_with(Signal::TERM).await.success());
}

#[tokio::test]
async fn a_plan_with_five_operators_is_refused_until_it_has_a_spare() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut plan: Plan = toml::from_str(include_str!("../../../../deploy/plan.toml")).unwrap();
    for process in &mut plan.processes {
        if let NodeId::Worker(worker) = process.name {
            process.operator = Some(BankId(worker.member.into()));
        }
    }
    let write_plan =
        |plan: &Plan| fs::write(directory.join("plan.toml"), toml::to_string(plan).unwrap());
    let init = "init --plan plan.toml --directory cluster";
    write_plan(&plan).unwrap();
    assert_refused(
        directory,
        init,
        &["worker:0:0", "Add spare workers (spare:0:0"],
    )
    .await;

    plan.processes.push(ProcessPlan {
        operator: Some(BankId(5)),
        ..ProcessPlan::new(parse_node("spare:0:1"), "spare.example:7000".into())
    });
    write_plan(&plan).unwrap();
    assert_refused(directory, init, &["spare:0:0 is missing"]).await;
    plan.processes.last_mut().unwrap().name = parse_node("spare:0:0");
    write_plan(&plan).unwrap();
    run_successfully(directory, init).await;
}
