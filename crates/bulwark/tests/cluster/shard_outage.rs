//! What a bank can do while one of two shards is down.

use std::collections::BTreeSet;

use bulwark_deploy::{ClusterOptions, LocalCluster};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::{NodeId, ShardId};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::{
    agents::{connect_desks, start_agent},
    growth::{list_jobs, plan_shard, rebalance_slots, run_checks, start_new_processes},
    membership::{generate_keys, revise_topology},
    support::{
        QUERY_COUNT, Workspace, build_small_options,
        desk::{Desk, assert_approved, build_request},
        fetch_metric, fetch_readiness, parse_node, run_successfully, wait_until,
        webhook::Webhook,
    },
};

fn list_replicas(shard: u16) -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:{shard}:{index}")))
}

fn list_agents(cluster: &LocalCluster) -> Vec<NodeId> {
    (cluster.get_topology().list_agents().map(NodeId::Agent)).collect()
}

async fn wait_for_outage(cluster: &LocalCluster) {
    for agent in list_agents(cluster) {
        wait_until("the agent finds one shard down", async || {
            fetch_metric(cluster, agent, "bulwark_agent_is_shard_down").await == 1.0
        })
        .await;
    }
}

async fn restart_agents(cluster: &LocalCluster) {
    let agents = list_agents(cluster);
    for &agent in &agents {
        cluster.kill_process(agent).unwrap();
    }
    join_all(agents.iter().map(|&agent| start_agent(cluster, agent))).await;
}

/// Runs consortium-wide checks whose keys one of `desks` issues and the other submits, in turn.
async fn run_issued_checks(desks: &[Desk; 2]) -> Vec<(String, JobDocument)> {
    let run_check = async |index: usize| {
        let key = desks[index % 2].issue_key().await;
        let mut request = build_request(&key);
        request["contributors"].take();
        // A proxy may quote or repeat the header.
        let header = [key.clone(), format!("\"{key}\""), format!("{key}, {key}")];
        let job = (desks[1 - index % 2].run_check(&header[index % 3], &request)).await;
        (key, job)
    };
    join_all((0..24).map(run_check)).await
}

async fn assert_unavailable(request: reqwest::RequestBuilder) {
    let response = request.send().await.unwrap();
    let (status, body) = (response.status(), response.text().await.unwrap());
    assert!(
        status == 503 && body.contains("shard 0"),
        "{status}: {body}"
    );
}

#[tokio::test]
async fn banks_keep_lending_while_the_previous_owner_of_every_slot_is_down() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = ClusterOptions {
        group_count: 1,
        agents_per_bank: 2,
        ..build_small_options()
    };
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let desks = connect_desks(&cluster, 0);
    let early_key = desks[0].issue_key().await;
    let early_job = desks[0].run_check(&early_key, &build_request("b-1")).await;
    let plans = plan_shard(&cluster, 1);
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    start_new_processes(&cluster, &new_nodes).await;
    rebalance_slots(&cluster).await;
    for agent in list_agents(&cluster) {
        let path =
            (cluster.get_process(agent).unwrap().data_directory).join("settled-slot-revision");
        wait_until("both shards have logged the move", async || path.exists()).await;
    }
    let chosen_jobs = run_checks(&desks[0], "chosen").await;
    let (keys, topology) = (desks[0].fetch_jwks().await, cluster.get_topology());
    let is_in_healthy_shard = |job: &JobDocument| topology.get_job_shard(job.job_id) == ShardId(1);
    let first_page: Value = desks[0].fetch_json("/v1/checks?limit=1").await;

    for replica in list_replicas(0) {
        cluster.kill_process(replica).unwrap();
    }
    wait_for_outage(&cluster).await;
    let mut issued_jobs = run_issued_checks(&desks).await;
    restart_agents(&cluster).await;
    wait_for_outage(&cluster).await;
    issued_jobs.extend(run_issued_checks(&desks).await);
    assert_eq!(desks[1].fetch_jwks().await, keys);
    for (_, job) in &issued_jobs {
        assert_approved(job, &keys);
        assert!(is_in_healthy_shard(job));
        let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
        wait_until("the callback arrives", has_callback).await;
    }
    for agent in list_agents(&cluster) {
        let admin_url = cluster.get_process(agent).unwrap().admin_url;
        assert_eq!(fetch_readiness(&admin_url).await, Some(true));
    }
    let request = build_request("b-2");
    std::fs::write(workspace.join("request.json"), request.to_string()).unwrap();
    for _ in 0..QUERY_COUNT {
        run_successfully(&workspace, "submit request.json --directory cluster --wait").await;
    }
    let refusal = desks[0].build_submission(&desks[0].issue_key().await, &request);
    let problem: Value = refusal.send().await.unwrap().json().await.unwrap();
    assert_eq!(problem["reason"], "budget_exhausted", "{problem}");

    // Any key that is older than the move can have a job in the shard that is down.
    assert_unavailable(desks[1].build_submission(&early_key, &build_request("b-1"))).await;
    for index in 0..chosen_jobs.len() {
        let key = format!("chosen-{index}");
        assert_unavailable(desks[1].build_submission(&key, &build_request(&key))).await;
    }
    let job_path = format!("/v1/checks/{}", early_job.job_id);
    for path in [&job_path, "/v1/account", "/v1/checks", "/v1/statement"] {
        assert_unavailable(desks[0].build_read(path)).await;
    }
    let new_count = issued_jobs.len() + QUERY_COUNT;
    let healthy_count =
        new_count + (chosen_jobs.iter().filter(|job| is_in_healthy_shard(job))).count();
    let account: Value = desks[0].fetch_json("/v1/account?allow_partial=true").await;
    assert_eq!(account["missing_shards"], json!([0]));
    assert_eq!(account["charged_count"], healthy_count);
    let statement: Value = (desks[0].fetch_json("/v1/statement?allow_partial=true")).await;
    assert_eq!(statement["missing_shards"], json!([0]));
    assert_eq!(statement["total"]["charged_count"], healthy_count);
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let path = format!("/v1/checks?allow_partial=true&limit=500&cursor={cursor}");
    let page: Value = desks[0].fetch_json(&path).await;
    assert_eq!(page["missing_shards"], json!([0]));
    assert_eq!(page["jobs"].as_array().unwrap().len(), healthy_count);

    for replica in list_replicas(0) {
        cluster.spawn_process(replica).unwrap();
    }
    let (mut ids, _) = list_jobs(&desks[1], page["next_cursor"].as_str().unwrap().into()).await;
    let earlier_jobs = [&first_page, &page].map(|page| page["jobs"].as_array().unwrap());
    ids.extend((earlier_jobs.into_iter().flatten()).map(|job| job["job_id"].to_string()));
    let job_count = 1 + chosen_jobs.len() + new_count;
    assert_eq!([ids.len(), BTreeSet::from_iter(ids).len()], [job_count; 2]);
    assert_eq!(
        desks[1].run_check(&early_key, &build_request("b-1")).await,
        early_job
    );
    for (key, job) in issued_jobs {
        let page: Value = (desks[0].fetch_json(&format!("/v1/checks?idempotency_key={key}"))).await;
        assert_eq!(page["jobs"][0]["job_id"], job.job_id.to_string());
    }
    let account: Value = desks[0].fetch_json("/v1/account?allow_partial=true").await;
    assert_eq!(account["missing_shards"], json!([]));
    assert_eq!(account["charged_count"], job_count);
}
