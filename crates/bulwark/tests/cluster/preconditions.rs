//! The authority's `--status` refuses a change exactly while a process that it will use is not ready for it.

use bulwark_deploy::{
    ClusterOptions, LocalCluster,
    files::{self, Access},
};
use bulwark_messages::document::ClusterStatus;
use bulwark_types::{ids::NodeId, policy::PolicyFile};

use crate::{
    growth::{plan_shard, start_new_processes},
    membership::{generate_keys, plan_agent, revise_topology},
    support::{
        TIMEOUT, Workspace, assert_refused,
        authority::{run_authority_when_ready, save_status},
        build_small_options, connect_desk, parse_node, run_command, wait_for_fault, wait_until,
    },
};

const POLICY_FILE: &str = "policies/strict.json";

async fn start_cluster(workspace: &Workspace) -> LocalCluster {
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    workspace.start_cluster(options).await
}

/// Gives `nodes` the first version of a second policy.
fn install_policy(cluster: &LocalCluster, nodes: &[NodeId]) {
    let policy = PolicyFile {
        name: "strict".into(),
        version: 1,
        ..PolicyFile::default()
    };
    for &node in nodes {
        let path = cluster.get_process_directory(node).path.join(POLICY_FILE);
        files::write_json(&path, &policy, Access::Public).unwrap();
    }
}

/// Repeats `bulwark authority ARGUMENTS` with a new status until its error has `reason`. It must never succeed.
async fn wait_for_refusal(cluster: &LocalCluster, arguments: &str, reason: &str) {
    let arguments = format!("authority {arguments} --directory authority --status status.json");
    wait_until(reason, async || {
        save_status(cluster).await;
        let output = run_command(cluster.get_directory(), &arguments).await;
        assert!(
            !output.status.success(),
            "expected a refusal with {reason:?}"
        );
        String::from_utf8_lossy(&output.stderr).contains(reason)
    })
    .await;
}

/// Waits until the first shard shows the second policy.
async fn wait_for_policy(cluster: &LocalCluster) {
    wait_until("the leader has the policy", async || {
        let status: ClusterStatus = connect_desk(cluster).fetch_json("/v1/cluster").await;
        (status.shards.values().flatten()).any(|shard| shard.policies.contains_key("strict"))
    })
    .await;
}

#[tokio::test]
async fn first_version_of_a_policy_is_activated_once_every_worker_has_it() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace).await;
    let (mut nodes, worker) = (cluster.list_running_processes(), parse_node("worker:0:4"));
    nodes.retain(|&node| node != worker);
    install_policy(&cluster, &nodes);
    let command = format!("activate-policy bank-00/{POLICY_FILE}");
    wait_for_refusal(&cluster, &command, "version 1: worker:0:4\n").await;
    install_policy(&cluster, &[worker]);
    run_authority_when_ready(&cluster, &command).await;
}

#[tokio::test]
async fn bank_is_activated_only_while_its_agent_runs_with_every_policy() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace).await;
    install_policy(&cluster, &cluster.list_running_processes());
    wait_for_policy(&cluster).await;
    let agent = parse_node("bank:bank-03");
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], "").await;
    revise_topology(&cluster, &format!("add {request}")).await;
    cluster.spawn_process(agent).unwrap();
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "checks under policy \"strict\"").await;
    wait_for_refusal(&cluster, "activate bank-03", "bank:bank-03").await;

    install_policy(&cluster, &[agent]);
    cluster
        .wait_until_process_ready(agent, TIMEOUT)
        .await
        .unwrap();
    let fetch_status =
        async || -> ClusterStatus { connect_desk(&cluster).fetch_json("/v1/cluster").await };
    wait_until("the agent has reported that it is ready", async || {
        let reports = fetch_status().await.agent_view.agent_reports;
        reports
            .values()
            .any(|reports| reports.get(&agent).is_some_and(|report| !report.has_fault))
    })
    .await;
    cluster.kill_process(agent).unwrap();
    wait_until("the agent has been silent for 2 s", async || {
        let delays = fetch_status().await.agent_view.agent_delays_ms;
        delays
            .iter()
            .any(|&(node, delay_ms)| node == agent && delay_ms >= 2000)
    })
    .await;
    save_status(&cluster).await;
    let command = "authority activate bank-03 --directory authority --status status.json";
    assert_refused(
        cluster.get_directory(),
        command,
        &["are down", "bank:bank-03"],
    )
    .await;
    cluster.spawn_process(agent).unwrap();
    run_authority_when_ready(&cluster, "activate bank-03").await;
}

#[tokio::test]
async fn added_shard_gets_slots_only_with_every_policy() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace).await;
    install_policy(&cluster, &cluster.list_running_processes());
    wait_for_policy(&cluster).await;
    let plans = plan_shard(&cluster, 1);
    let nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    start_new_processes(&cluster, &nodes).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_for_refusal(
        &cluster,
        "rebalance",
        "the leader of shard 1 lacks this file of policy \"strict\"",
    )
    .await;
    install_policy(&cluster, &nodes[..9]);
    wait_for_refusal(&cluster, "rebalance", "version 1: worker:1:4\n").await;
    install_policy(&cluster, &nodes[9..]);
    run_authority_when_ready(&cluster, "rebalance").await;
}
