//! Policy versions on a running cluster.

use std::{fs, path::PathBuf, time::Duration};

use bulwark_deploy::{
    ClusterOptions, LocalCluster,
    files::{self, Access},
};
use bulwark_messages::document::{ClusterStatus, JobDocument};
use bulwark_types::{
    ids::{BankId, NodeId},
    policy::PolicyFile,
};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::revisions::{find_leader, install_selectively, wait_for_missing_banks};
use crate::support::{
    TIMEOUT, Workspace, assert_refused,
    authority::{run_authority_when_ready, save_status},
    build_client, build_small_options, connect_desk,
    desk::{Desk, assert_approved, build_request},
    fetch_readiness, parse_node,
    recovery::restore_shard,
    run_successfully, wait_for_fault, wait_until,
};

const NEW_VERSION: u32 = 3;

fn get_new_file(cluster: &LocalCluster, node: NodeId) -> PathBuf {
    (cluster.get_process_directory(node).path).join("policies/default-v3.json")
}

pub fn install_new_version(cluster: &LocalCluster, node: NodeId) {
    let policy = PolicyFile {
        version: NEW_VERSION,
        ..PolicyFile::default()
    };
    files::write_json(&get_new_file(cluster, node), &policy, Access::Public).unwrap();
}

/// Puts the installed new version in force. Only the first agent's operator installs that revision.
pub async fn activate_new_version(cluster: &LocalCluster) {
    run_authority_when_ready(
        cluster,
        "activate-policy ledger-0-0/policies/default-v3.json",
    )
    .await;
    install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
    let desk = connect_desk(cluster);
    wait_until("the first shard has the new version in force", async || {
        let status: Value = desk.fetch_json("/v1/cluster").await;
        status["shards"]["0"]["policies"]["default"]["version"] == NEW_VERSION
    })
    .await;
}

async fn assert_activation_refused(cluster: &LocalCluster, path: &str, reason: &str) {
    save_status(cluster).await;
    let arguments =
        format!("authority activate-policy --directory authority --status status.json {path}");
    assert_refused(cluster.get_directory(), &arguments, &[reason]).await;
}

async fn wait_for_missing_version(admin_url: &str) {
    wait_for_fault(admin_url, "version 3 of policy").await;
}

/// Runs a check of `desk` under `key`, which must be accepted at once and approved.
async fn run_check_without_retry(desk: &Desk, key: &str) -> JobDocument {
    let response = desk
        .build_submission(key, &build_request(key))
        .send()
        .await
        .unwrap();
    let (status, body) = (response.status(), response.text().await.unwrap());
    assert_eq!(status, 202, "{body}");
    let job_id = serde_json::from_str::<JobDocument>(&body).unwrap().job_id;
    let document = desk.wait_until_terminal(job_id).await;
    assert_approved(&document, &desk.fetch_jwks().await);
    document
}

#[tokio::test]
async fn rollout_fails_no_check_and_an_agent_without_the_version_decides_nothing() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 4,
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desks = Vec::from_iter(cluster.get_manifest().banks.iter().map(Desk::new));
    let mut round = 0;
    let mut run_round = async || {
        round += 1;
        let run_check = async |(index, desk)| {
            let document = run_check_without_retry(desk, &format!("check-{round}-{index}")).await;
            document.policy.unwrap().version
        };
        let mut versions = Vec::new();
        for entry in desks.iter().enumerate() {
            versions.push(run_check(entry).await);
        }
        versions
    };
    let (agents, other_nodes): (Vec<_>, Vec<_>) = (cluster.list_running_processes().into_iter())
        .partition(|node| matches!(node, NodeId::Agent(_)));
    let (path, last_worker) = (
        "worker-0-0/policies/default-v3.json",
        parse_node("worker:3:4"),
    );
    install_new_version(&cluster, parse_node("worker:0:0"));
    assert_activation_refused(&cluster, path, "the leader of shard 0 lacks").await;
    for node in other_nodes.into_iter().filter(|&node| node != last_worker) {
        install_new_version(&cluster, node);
    }
    for (index, &agent) in agents.iter().enumerate() {
        let expected = json!(Vec::from_iter(
            (index..agents.len()).map(|bank| BankId(bank as u16))
        ));
        wait_until("the rollout awaits the remaining banks", async || {
            assert_eq!(run_round().await, [2; 3]);
            let status: Value = desks[0].fetch_json("/v1/cluster").await;
            status["shards"]["0"]["policies"]["default"]["awaited_banks"]["3"] == expected
        })
        .await;
        assert_activation_refused(&cluster, path, "bank-02").await;
        install_new_version(&cluster, agent);
    }
    wait_until("the rollout awaits only the last worker", async || {
        let status: ClusterStatus = desks[0].fetch_json("/v1/cluster").await;
        let policies = Vec::from_iter(
            status
                .shards
                .values()
                .flatten()
                .map(|shard| &shard.policies["default"]),
        );
        policies
            .iter()
            .all(|policy| policy.awaited_banks[&3].is_empty())
            && policies
                .iter()
                .flat_map(|policy| &policy.awaited_workers[&3])
                .eq([&last_worker])
    })
    .await;
    assert_activation_refused(&cluster, path, "worker:3:4").await;
    install_new_version(&cluster, last_worker);
    assert_eq!(run_round().await, [2; 3]);
    let checks = wait_until("every bank uses the new version", async || {
        run_round().await == [NEW_VERSION; 3]
    });
    tokio::join!(activate_new_version(&cluster), checks);
    assert_activation_refused(
        &cluster,
        "worker-0-0/policies/default.json",
        "is not above version 3",
    )
    .await;
    let saved_document = run_check_without_retry(&desks[0], "saved").await;

    // This is the directory of a replaced agent, which has the initial policy only.
    let (agent, desk) = (agents[0], &desks[0]);
    cluster.kill_process(agent).unwrap();
    fs::remove_file(get_new_file(&cluster, agent)).unwrap();
    cluster.spawn_process(agent).unwrap();
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_missing_version(&admin_url).await;
    desk.assert_unprocessable("new", &build_request("new"), "version 3 of policy")
        .await;
    assert_eq!(
        desk.submit_check("saved", &build_request("saved")).await,
        saved_document
    );

    install_new_version(&cluster, agent);
    wait_until("the agent is ready", async || {
        fetch_readiness(&admin_url).await == Some(true)
    })
    .await;
    assert_eq!(run_round().await, [NEW_VERSION; 3]);
}

#[tokio::test]
async fn new_replica_and_worker_join_only_with_the_version_in_force() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    for node in cluster.list_running_processes() {
        install_new_version(&cluster, node);
    }
    activate_new_version(&cluster).await;
    for name in ["ledger:0:0", "worker:1:0"] {
        let node = parse_node(name);
        cluster.stop_process(node).await;
        fs::remove_file(get_new_file(&cluster, node)).unwrap();
        fs::remove_dir_all(cluster.get_process_directory(node).path.join("data")).unwrap();
        cluster.spawn_process(node).unwrap();
        let admin_url = cluster.get_process(node).unwrap().admin_url;
        wait_for_missing_version(&admin_url).await;
        let document = desk.run_check(name, &build_request(name)).await;
        assert_approved(&document, &desk.fetch_jwks().await);
        assert_eq!(document.policy.unwrap().version, NEW_VERSION);
        assert_eq!(fetch_readiness(&admin_url).await, Some(false));

        install_new_version(&cluster, node);
        wait_until("the process is ready", async || {
            fetch_readiness(&admin_url).await == Some(true)
        })
        .await;
    }
}

#[tokio::test]
async fn restarted_agent_never_names_a_pending_version() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), NodeId::Agent(BankId(0).into()));
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    for node in replicas.into_iter().chain([agent]) {
        cluster.kill_process(node).unwrap();
    }
    install_new_version(&cluster, agent);
    cluster.spawn_process(agent).unwrap();
    let bank = &cluster.get_manifest().banks[0].clone();
    wait_until("the agent answers", async || {
        let request = build_client().get(format!("{}/v1/policies/default", bank.url));
        let response = request.bearer_auth(bank.api_token.expose()).send().await;
        response
            .inspect(|response| assert_eq!(response.status(), 503))
            .is_ok()
    })
    .await;
    for node in replicas {
        cluster.spawn_process(node).unwrap();
    }
    let policy: Value = desk.fetch_json("/v1/policies/default").await;
    assert_eq!(policy["version"], 2);
}

#[tokio::test]
async fn policy_file_is_read_in_any_letter_case_or_refused_by_name() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let mut policy = PolicyFile {
        name: "strict".into(),
        ..PolicyFile::default()
    };
    policy.rules.max_dti_bps = 1;
    let install_policy = |node, file_name: &str, policy: &PolicyFile| {
        let path = (cluster.get_process_directory(node).path).join("policies");
        files::write_json(&path.join(file_name), policy, Access::Public).unwrap();
    };
    for node in cluster.list_running_processes() {
        install_policy(node, "strict.JSON", &policy);
    }
    let mut request = build_request("");
    (request["policy"], request["timeout_ms"]) = ("strict".into(), 5000.into());
    let mut attempt_count = 0;
    // Each process reloads its directory by itself, so a check can fail until the last one has.
    wait_until("the policy declines a check", async || {
        attempt_count += 1;
        let key = format!("check-{attempt_count}");
        request["borrower_id"] = key.clone().into();
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        let Ok(document) = response.json::<JobDocument>().await else {
            return false;
        };
        let verdict = desk.wait_until_terminal(document.job_id).await.verdict;
        verdict
            .inspect(|verdict| assert!(!verdict.dti_ok))
            .is_some()
    })
    .await;

    policy.version += 1;
    let agent = NodeId::Agent(BankId(0).into());
    install_policy(agent, "strict.json.txt", &policy);
    let log_file = cluster.get_process(agent).unwrap().log_file;
    wait_until("the log names the file", async || {
        let log = fs::read_to_string(&log_file).unwrap();
        log.contains("strict.json.txt: the file looks like a policy")
    })
    .await;
}

#[tokio::test]
async fn processes_that_lose_the_version_in_force_say_so_and_stop_no_other_bank() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    for node in cluster.list_running_processes() {
        install_new_version(&cluster, node);
    }
    activate_new_version(&cluster).await;
    let nodes = [
        find_leader(&desk).await,
        parse_node("worker:1:0"),
        parse_node("bank:bank-02"),
    ];
    for node in nodes {
        fs::remove_file(get_new_file(&cluster, node)).unwrap();
    }
    for node in nodes {
        wait_for_missing_version(&cluster.get_process(node).unwrap().admin_url).await;
    }
    wait_for_missing_banks(&desk, &[BankId(2)]).await;
}

#[tokio::test]
async fn leader_without_any_file_of_a_policy_hands_over() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let leader = find_leader(&desk).await;
    fs::remove_file((cluster.get_process_directory(leader).path).join("policies/default.json"))
        .unwrap();
    wait_until("another replica leads", async || {
        find_leader(&desk).await != leader
    })
    .await;
    wait_for_missing_banks(&desk, &[]).await;
}

/// Backs up the shard, puts version 3 in force, stops the cluster and restores the backup.
async fn restore_from_before_a_rollout(cluster: &LocalCluster, deletes_former_file: bool) {
    let (desk, directory) = (connect_desk(cluster), cluster.get_directory());
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    // With two replicas down, the third has every committed entry.
    for &replica in &replicas[..2] {
        cluster.stop_process(replica).await;
    }
    desk.run_check("first", &build_request("b-1")).await;
    cluster.stop_process(replicas[2]).await;
    let backup = "ledger backup --config ledger-0-2/node.toml --output backup";
    run_successfully(directory, backup).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    let nodes = cluster.list_running_processes();
    for &node in &nodes {
        install_new_version(cluster, node);
    }
    activate_new_version(cluster).await;
    install_selectively(cluster, |node| matches!(node, NodeId::Ledger(_))).await;
    for node in nodes.into_iter().filter(|_| deletes_former_file) {
        let path = cluster.get_process_directory(node).path;
        fs::remove_file(path.join("policies/default.json")).unwrap();
    }

    cluster.kill_all_processes();
    for replica in replicas {
        fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    restore_shard(directory, 0, "backup", [0, 1, 2]).await;
}

fn spawn_all_but_one_bank(cluster: &LocalCluster) {
    for (node, _) in cluster.get_topology().list_endpoints() {
        if node != parse_node("bank:bank-02") {
            cluster.spawn_process(node).unwrap();
        }
    }
}

#[tokio::test]
async fn restore_from_before_a_rollout_decides_no_check_by_the_former_version() {
    let workspace = Workspace::acquire().await;
    let cluster = &workspace.start_cluster(build_small_options()).await;
    restore_from_before_a_rollout(cluster, false).await;
    spawn_all_but_one_bank(cluster);
    let agent = parse_node("bank:bank-00");
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    let (desk, mut request) = (connect_desk(cluster), build_request("b-2"));
    request["contributors"] = json!(["bank-01"]);
    let document = desk.run_check("second", &request).await;
    assert_eq!(document.policy.unwrap().version, NEW_VERSION);
    wait_until("the shard has version 3 in force", async || {
        let status: Value = desk.fetch_json("/v1/cluster").await;
        status["shards"]["0"]["policies"]["default"]["version"] == NEW_VERSION
    })
    .await;
}

#[tokio::test]
async fn restore_from_before_a_rollout_needs_no_record_of_an_agent() {
    let workspace = Workspace::acquire().await;
    let cluster = &workspace.start_cluster(build_small_options()).await;
    restore_from_before_a_rollout(cluster, true).await;
    // This agent has installed only the first revision, and no other one runs.
    let agent = parse_node("bank:bank-01");
    let data_directory = cluster.get_process(agent).unwrap().data_directory;
    fs::remove_dir_all(data_directory).unwrap();
    for (node, _) in cluster.get_topology().list_endpoints() {
        if node == agent || !matches!(node, NodeId::Agent(_)) {
            cluster.spawn_process(node).unwrap();
        }
    }
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    let status: Value = Desk::new(&cluster.get_manifest().banks[1])
        .fetch_json("/v1/cluster")
        .await;
    assert_eq!(
        status["shards"]["0"]["policies"]["default"]["version"],
        NEW_VERSION
    );
}

#[tokio::test]
async fn restore_from_before_a_rollout_serves_checks_while_a_bank_is_down() {
    let workspace = Workspace::acquire().await;
    let cluster = &workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(cluster);
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    restore_from_before_a_rollout(cluster, true).await;
    spawn_all_but_one_bank(cluster);
    let mut request = build_request("b-2");
    request["contributors"] = json!(["bank-01"]);
    let mut answer = (0, String::new());
    let mut submit_check = async || {
        if let Ok(response) = desk.build_submission("second", &request).send().await
            && let status @ (202 | 422) = response.status().as_u16()
        {
            answer = (status, response.text().await.unwrap());
        }
        answer.0
    };
    wait_until("the shard answers", async || submit_check().await != 0).await;
    let acceptance = wait_until("a check is saved", async || submit_check().await == 202);
    let is_accepted = timeout(Duration::from_secs(15), acceptance).await.is_ok();
    assert!(is_accepted, "a check gets {answer:?}");
    for replica in replicas {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
}
