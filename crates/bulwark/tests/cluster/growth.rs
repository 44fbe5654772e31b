//! Shards that are added to a running cluster, with the operator's commands.

use std::collections::BTreeSet;

use bulwark_deploy::{ClusterOptions, LocalCluster, ProcessPlan};
use bulwark_messages::document::{ClusterStatus, JobDocument};
use bulwark_types::ids::{BankId, GroupId, NodeId, ReplicaId, ShardId};
use futures::future::join_all;
use serde_json::Value;

use crate::{
    agents::{connect_desks, start_agent},
    membership::{generate_keys, get_directory_name, revise_topology, run_authority},
    policies::install_new_version,
    revisions::{install_selectively, wait_for_missing_banks},
    support::{
        TIMEOUT, Workspace, assert_refused,
        authority::{run_authority_when_ready, save_status},
        build_command, build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        fetch_readiness,
        load::Load,
        parse_node,
        recovery::{back_up_replica, recover_shard, restore_shard},
        run_successfully, wait_for_fault, wait_until,
        webhook::Webhook,
    },
};

/// Plans the replicas of `shard`, and one group with the same number.
pub fn plan_shard(cluster: &LocalCluster, shard: u16) -> Vec<ProcessPlan> {
    let plan_process = |name: String| cluster.plan_process(parse_node(&name)).unwrap();
    let replicas = (0..5).map(|replica| plan_process(format!("ledger:{shard}:{replica}")));
    let workers = (0..5).map(|member| ProcessPlan {
        operator: Some(BankId(20 + member)),
        shard: ShardId(shard),
        ..plan_process(format!("worker:{shard}:{member}"))
    });
    replicas.chain(workers).collect()
}

pub async fn start_new_processes(cluster: &LocalCluster, nodes: &[NodeId]) {
    for &node in nodes {
        if let NodeId::Ledger(_) = node {
            let name = get_directory_name(cluster, node);
            let arguments = format!("ledger init --config {name}/node.toml");
            run_successfully(cluster.get_directory(), &arguments).await;
        }
        cluster.spawn_process(node).unwrap();
    }
}

/// Gives the added shards slots once they are ready. Only the first agent's operator installs that revision.
pub async fn rebalance_slots(cluster: &LocalCluster) {
    run_authority_when_ready(cluster, "rebalance").await;
    install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
}

/// Submits each key at `desk`, and returns the terminal jobs.
pub async fn run_checks(desk: &Desk, prefix: &str) -> Vec<JobDocument> {
    let run_check = async |index| {
        let key = format!("{prefix}-{index}");
        desk.run_check(&key, &build_request(&key)).await
    };
    join_all((0..30).map(run_check)).await
}

/// Returns the IDs of the jobs after `cursor`, and the last cursor.
pub async fn list_jobs(desk: &Desk, mut cursor: String) -> (Vec<String>, String) {
    let mut ids = Vec::new();
    loop {
        let page: Value = (desk.fetch_json(&format!("/v1/checks?limit=25&cursor={cursor}"))).await;
        let jobs = page["jobs"].as_array().unwrap();
        ids.extend(jobs.iter().map(|job| job["job_id"].to_string()));
        cursor = page["next_cursor"].as_str().unwrap().to_owned();
        if page["has_more"] == false {
            return (ids, cursor);
        }
    }
}

#[tokio::test]
async fn two_shards_join_under_load_and_faults_and_every_key_keeps_its_job() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        agents_per_bank: 2,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let directory = cluster.get_directory();
    let desks = connect_desks(&cluster, 0);
    let earlier_jobs = run_checks(&desks[0], "earlier").await;
    let (earlier_ids, cursor) = list_jobs(&desks[0], "v1".into()).await;
    let earlier_keys = desks[0].fetch_jwks().await;

    // This agent misses the change, and returns with the first revision.
    let stale_agent = parse_node("bank:bank-02:1");
    cluster.stop_process(stale_agent).await;
    let stale_path = (cluster.get_process_directory(stale_agent).path).join("topology.json");
    let first_revision = std::fs::read(&stale_path).unwrap();
    let plans = [1, 2].map(|shard| plan_shard(&cluster, shard)).concat();
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;

    // The new shards are down.
    let agent = parse_node("bank:bank-00");
    cluster.kill_process(agent).unwrap();
    start_agent(&cluster, agent).await;
    assert_eq!(desks[0].fetch_jwks().await, earlier_keys);
    let statement: Value = desks[0].fetch_json("/v1/statement").await;
    assert_eq!(statement["total"]["charged_count"], earlier_jobs.len());

    save_status(&cluster).await;
    let rebalance = "authority rebalance --directory authority --status status.json";
    assert_refused(directory, rebalance, &["shard 1 has not answered"]).await;

    let load = Load::start_racing(desks.to_vec(), earlier_jobs.clone());
    load.wait_for_group(GroupId(0)).await;
    start_new_processes(&cluster, &new_nodes).await;
    wait_until(
        "only the stopped agent keeps the shards from getting slots",
        async || {
            save_status(&cluster).await;
            let output = build_command(directory, rebalance).output().await.unwrap();
            String::from_utf8_lossy(&output.stderr).contains("reached shard 1: bank:bank-02:1\n")
        },
    )
    .await;
    run_authority(&cluster, "rebalance --force").await;
    // One of the two racing agents has the record first.
    install_selectively(&cluster, |&node| node == agent).await;
    for (shard, group) in [(0, 1), (1, 2)] {
        let mut leader = None;
        wait_until("the shard has a leader", async || {
            let status: ClusterStatus = desks[0].fetch_json("/v1/cluster").await;
            let directory = status.shards[&ShardId(shard)].as_ref();
            leader = (directory.filter(|directory| directory.voter_mask == 0b11111))
                .map(|directory| directory.leader.replica);
            leader.is_some()
        })
        .await;
        let (shard, replica) = (ShardId(shard), leader.unwrap());
        (cluster.restart_process(NodeId::Ledger(ReplicaId { shard, replica }))).unwrap();
        load.wait_for_group(GroupId(group)).await;
    }
    load.wait_for_group(GroupId(0)).await;
    let job_count = load.finish().await;

    assert_eq!(run_checks(&desks[1], "earlier").await, earlier_jobs);
    let (later_ids, _) = list_jobs(&desks[1], cursor).await;
    let ids = [earlier_ids, later_ids].concat();
    assert_eq!(ids.len(), job_count);
    assert_eq!(BTreeSet::from_iter(ids).len(), job_count);
    let statement: Value = desks[1].fetch_json("/v1/statement").await;
    assert_eq!(statement["total"]["charged_count"], job_count);

    let [current_desk, stale_desk] = connect_desks(&cluster, 2);
    let later_jobs = run_checks(&current_desk, "later").await;
    std::fs::remove_file(&stale_path).unwrap();
    std::fs::write(&stale_path, first_revision).unwrap();
    cluster.spawn_process(stale_agent).unwrap();
    let admin_url = cluster.get_process(stale_agent).unwrap().admin_url;
    let is_refused = async |request: reqwest::RequestBuilder| {
        let Ok(response) = request.send().await else {
            return false;
        };
        assert_eq!(response.status(), 503);
        (response.text().await.unwrap()).contains("install the newest revision")
    };
    wait_until("the stale agent refuses a partial total", async || {
        is_refused(stale_desk.build_read("/v1/account")).await
    })
    .await;
    let topology = cluster.get_topology();
    for (index, job) in later_jobs.iter().enumerate() {
        if topology.get_job_shard(job.job_id) != ShardId(0) {
            let key = format!("later-{index}");
            let build_retry = || stale_desk.build_submission(&key, &build_request(&key));
            wait_until("the stale agent refuses", async || {
                is_refused(build_retry()).await
            })
            .await;
            assert!(is_refused(stale_desk.build_read(&format!("/v1/checks/{}", job.job_id))).await);
        }
    }
    assert_eq!(fetch_readiness(&admin_url).await, Some(false));
    let name = get_directory_name(&cluster, stale_agent);
    run_successfully(
        directory,
        &format!("install --bundle authority/public {name}"),
    )
    .await;
    (cluster.wait_until_process_ready(stale_agent, TIMEOUT).await).unwrap();
    assert_eq!(run_checks(&stale_desk, "later").await, later_jobs);

    assert_refused(directory, rebalance, &["has slots already"]).await;
    let arguments = "authority drain 2 --directory authority";
    assert_refused(directory, arguments, &["shard 2 has no group"]).await;
}

#[tokio::test]
async fn a_shard_that_is_restored_from_before_a_slot_move_gives_no_key_a_second_job() {
    restore_from_before_a_slot_move(0).await;
}

#[tokio::test]
async fn a_restored_shard_whose_topologies_all_lack_the_added_shard_takes_no_key_for_free() {
    restore_from_before_a_slot_move(5).await;
}

#[tokio::test]
async fn a_shard_that_has_recovered_without_a_replica_serves_while_another_is_added() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (directory, desk) = (cluster.get_directory(), connect_desk(&cluster));
    desk.run_check("first", &build_request("first")).await;
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    for replica in replicas {
        cluster.kill_process(replica).unwrap();
    }
    back_up_replica(&cluster, 0, 0, "backup").await;
    for &replica in &replicas[1..3] {
        std::fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    restore_shard(directory, 0, "backup", [0, 1, 2]).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    assert!(is_key_free(&desk, "unused").await);
    let requests = generate_keys(&cluster, plan_shard(&cluster, 1), "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    assert!(
        is_key_free(&desk, "unused").await,
        "the shard waits for a new one"
    );
}

/// Waits until the lookup of `key` finds no job, or fails at the added shard. Returns whether it finds none.
async fn is_key_free(desk: &Desk, key: &str) -> bool {
    let (mut status, mut body) = (503, String::new());
    wait_until("the restored shard answers a lookup", async || {
        let lookup = desk.build_read(&format!("/v1/checks?idempotency_key={key}"));
        let response = lookup.send().await.unwrap();
        (status, body) = (response.status().as_u16(), response.text().await.unwrap());
        status != 503 || body.contains("shard 1")
    })
    .await;
    if status != 503 {
        assert_eq!(status, 200, "{body}");
        let page: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(page["jobs"], Value::Array(Vec::new()));
    }
    status != 503
}

/// The first `outdated_count` replicas are restored with the backup's revision of the topology. Checks that
/// a moved key is then not free while its shard is down, and that it has its job afterwards.
async fn restore_from_before_a_slot_move(outdated_count: usize) {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (directory, desk) = (cluster.get_directory(), connect_desk(&cluster));
    let list_replicas =
        |shard| [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:{shard}:{index}")));
    cluster.stop_process(list_replicas(0)[4]).await;
    run_successfully(
        directory,
        "ledger backup --config ledger-0-4/node.toml --output backup",
    )
    .await;
    cluster.spawn_process(list_replicas(0)[4]).unwrap();
    let get_topology_path = |node| (cluster.get_process_directory(node).path).join("topology.json");
    let first_revision = std::fs::read(get_topology_path(list_replicas(0)[0])).unwrap();

    let plans = plan_shard(&cluster, 1);
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    start_new_processes(&cluster, &new_nodes).await;
    rebalance_slots(&cluster).await;
    let mut checks = Vec::new();
    wait_until("the added shard has a job", async || {
        let key = format!("key-{}", checks.len());
        let job = desk.run_check(&key, &build_request(&key)).await;
        let shard = cluster.get_topology().get_job_shard(job.job_id);
        checks.push((key, job));
        shard == ShardId(1)
    })
    .await;
    let (key, job) = checks.pop().unwrap();

    for replica in [list_replicas(0), list_replicas(1)].concat() {
        cluster.kill_process(replica).unwrap();
    }
    for replica in list_replicas(0) {
        std::fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    restore_shard(directory, 0, "backup", [0, 1, 2]).await;
    for &replica in &list_replicas(0)[..outdated_count] {
        std::fs::write(get_topology_path(replica), &first_revision).unwrap();
    }
    for replica in list_replicas(0) {
        cluster.spawn_process(replica).unwrap();
    }
    (cluster
        .wait_until_process_ready(list_replicas(0)[0], TIMEOUT)
        .await)
        .unwrap();
    // The added shard is down, so no agent can know that the key is free.
    assert!(!is_key_free(&desk, &key).await, "the key counts as free");
    for replica in list_replicas(1) {
        cluster.spawn_process(replica).unwrap();
    }
    assert_eq!(desk.run_check(&key, &build_request(&key)).await, job);
}

/// The backup has jobs whose keys got later ones in the added shard, after retention had deleted the first.
#[tokio::test]
async fn a_restored_job_does_not_hide_the_later_job_of_its_key() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, replica) = (connect_desk(&cluster), parse_node("ledger:0:4"));
    let deleted_jobs = run_checks(&desk, "key").await;
    let plans = plan_shard(&cluster, 1);
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    cluster.stop_process(replica).await;
    back_up_replica(&cluster, 0, 4, "backup").await;
    cluster.spawn_process(replica).unwrap();

    start_new_processes(&cluster, &new_nodes).await;
    let set_retention = async |seconds| {
        let plan = format!("process = []\nsettings.retention_seconds = {seconds}");
        std::fs::write(cluster.get_directory().join("retention.toml"), plan).unwrap();
        revise_topology(&cluster, "configure --plan retention.toml").await;
    };
    rebalance_slots(&cluster).await;
    set_retention(1).await;
    let is_deleted = async || list_jobs(&desk, "v1".into()).await.0.is_empty();
    wait_until("retention has deleted the jobs", is_deleted).await;
    set_retention(3600).await;
    let later_jobs = run_checks(&desk, "key").await;

    recover_shard(&cluster, 0, "backup").await;
    // The agent's last directory from before the recovery lets it skip shard 0.
    let agent = parse_node("bank:bank-00");
    cluster.stop_process(agent).await;
    start_agent(&cluster, agent).await;
    let mut moved_count = 0;
    for (index, (deleted_job, later_job)) in deleted_jobs.into_iter().zip(later_jobs).enumerate() {
        if cluster.get_topology().get_job_shard(later_job.job_id) == ShardId(1) {
            moved_count += 1;
            assert_eq!(
                desk.wait_until_terminal(deleted_job.job_id).await,
                deleted_job
            );
            let key = format!("key-{index}");
            assert_eq!(desk.run_check(&key, &build_request(&key)).await, later_job);
            let page: Value = (desk.fetch_json(&format!("/v1/checks?idempotency_key={key}"))).await;
            assert_eq!(page["jobs"][0]["job_id"], later_job.job_id.to_string());
        }
    }
    assert_ne!(moved_count, 0);
}

#[tokio::test]
async fn a_shard_that_starts_during_a_rollout_takes_the_version_in_force() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let plans = plan_shard(&cluster, 1);
    let nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    for &node in &nodes {
        install_new_version(&cluster, node);
    }
    start_new_processes(&cluster, &nodes).await;
    rebalance_slots(&cluster).await;
    let jobs = run_checks(&connect_desk(&cluster), "key").await;
    let topology = cluster.get_topology();
    let list_version = |job: JobDocument| {
        (
            topology.get_job_shard(job.job_id).0,
            job.policy.unwrap().version,
        )
    };
    assert_eq!(
        BTreeSet::from_iter(jobs.into_iter().map(list_version)),
        [(0, 2), (1, 2)].into()
    );
}

#[tokio::test]
async fn an_agent_that_lacks_a_used_shard_is_missing_from_its_checks() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-02"));
    cluster.stop_process(agent).await;
    let plans = plan_shard(&cluster, 1);
    let nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    run_authority(&cluster, &format!("add {requests}")).await;
    install_selectively(&cluster, |&node| node != agent).await;
    start_new_processes(&cluster, &nodes).await;
    for &node in &nodes {
        (cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
    }
    run_authority(&cluster, "rebalance --force").await;
    install_selectively(&cluster, |&node| node != agent).await;
    cluster.spawn_process(agent).unwrap();
    wait_for_missing_banks(&desk, &[]).await;
    wait_for_missing_banks(&desk, &[BankId(2)]).await;
    wait_for_fault(
        &cluster.get_process(agent).unwrap().admin_url,
        "has no shard 1",
    )
    .await;
}

#[tokio::test]
async fn a_recovery_of_an_unused_shard_leaves_cursors_valid() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let plans = plan_shard(&cluster, 1);
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;
    let (_, cursor) = list_jobs(&desk, "v1".into()).await;

    for node in new_nodes {
        if let NodeId::Ledger(_) = node {
            let directory = cluster.get_process(node).unwrap().data_directory;
            bulwark_consensus::initialize(&directory).unwrap();
        } else {
            cluster.spawn_process(node).unwrap();
        }
    }
    back_up_replica(&cluster, 1, 0, "backup").await;
    recover_shard(&cluster, 1, "backup").await;
    rebalance_slots(&cluster).await;
    wait_until("the recovered shard is used", async || {
        desk.fetch_json::<Value>("/v1/account").await["recovery_id"].is_string()
    })
    .await;
    let page = desk.build_read(&format!("/v1/checks?cursor={cursor}"));
    assert_eq!(page.send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn an_added_shard_keeps_the_callbacks_of_an_agent_that_omits_its_former_url() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    // The host name also exercises the agent's resolver.
    options.set_callback_url(&webhook.url.replace("127.0.0.1", "localhost"));
    let cluster = workspace.start_cluster(options).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-00"));
    let run_check = async || {
        let key = format!("b-{}", rand::random::<u64>());
        desk.run_check(&key, &build_request(&key)).await
    };
    let wait_for_callback = async |job: JobDocument| {
        let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
        wait_until("the callback arrives", has_callback).await;
    };
    wait_for_callback(run_check().await).await;
    let plans = plan_shard(&cluster, 1);
    let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(&cluster, plans, "").await;
    revise_topology(&cluster, &format!("add {requests}")).await;

    let config_path = cluster.get_process_directory(agent).path.join("node.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    let restart_agent = async |config: &str| {
        cluster.stop_process(agent).await;
        std::fs::write(&config_path, config).unwrap();
        start_agent(&cluster, agent).await;
    };
    restart_agent(&config.replace("callback_url", "# callback_url")).await;
    start_new_processes(&cluster, &new_nodes).await;
    rebalance_slots(&cluster).await;
    let mut job = None;
    wait_until("the added shard has a job", async || {
        assert_approved(job.insert(run_check().await), &desk.fetch_jwks().await) == GroupId(1)
    })
    .await;
    // The agent reports its setting every 5 s.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    restart_agent(&config).await;
    wait_for_callback(job.unwrap()).await;
}
