//! The runbook in `docs/operators/recovery.md`, and what banks see of a recovery.

use std::{collections::BTreeMap, fs, path::Path, process::Command, time::Duration};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_messages::ledger_api::CommittedEntry;
use bulwark_storage::decode_frame;
use bulwark_types::{
    ids::{NodeId, ShardId},
    record::{RECORD_FILE, SignedRecord},
};
use serde_json::{Value, json};

use crate::agents::connect_desks;
use crate::membership::{generate_keys, install_revision, run_authority};
use crate::support::{
    TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
    desk::{Desk, assert_approved, build_request},
    parse_node,
    paused_workers::{is_worker, list_nodes, restart_processes, submit_to_paused_workers},
    recovery::{
        back_up_replica, collect_consents, declare_consents, erase_shard, recover_shard,
        restore_founders, restore_shard,
    },
    run_successfully, wait_until,
    webhook::Webhook,
};

pub const RUNBOOK: &str = include_str!("../../../../docs/operators/recovery.md");

fn list_replicas() -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")))
}

/// Checks `actual` against `expected`, in which each `<name>` has the same value throughout the runbook.
fn check_line<'a>(expected: &'a str, actual: &str, values: &mut BTreeMap<&'a str, String>) {
    let message = format!("expected {expected:?}, got {actual:?}");
    let mut parts = expected.split(['<', '>']);
    let mut rest = actual.strip_prefix(parts.next().unwrap()).expect(&message);
    while let (Some(name), Some(text)) = (parts.next(), parts.next()) {
        let value;
        (value, rest) = match text {
            "" => (rest, ""),
            _ => rest.split_once(text).expect(&message),
        };
        assert_eq!(
            values.entry(name).or_insert(value.into()),
            value,
            "{message}"
        );
    }
    assert_eq!(rest, "", "{message}");
}

/// Runs every `console` block. `cluster` takes the role of systemd. Returns the value of each placeholder.
async fn follow_runbook(cluster: &LocalCluster) -> BTreeMap<&'static str, String> {
    let mut values = BTreeMap::new();
    let blocks = RUNBOOK
        .split("```")
        .filter_map(|text| text.strip_prefix("console"));
    for step in blocks.flat_map(|block| block.split("\n$ ").skip(1)) {
        let mut lines = step.lines();
        let (program, arguments) = lines.next().unwrap().split_once(' ').unwrap();
        let output = match (program, arguments.split_once(' ').unwrap()) {
            ("bulwark", _) => run_successfully(cluster.get_directory(), arguments).await,
            ("systemctl", (action @ ("start" | "stop"), units)) => {
                for unit in units.split(' ') {
                    let node =
                        parse_node(&unit.strip_prefix("bulwark@").unwrap().replace('-', ":"));
                    // A stopped unit's data is outside its process's directory.
                    let data = cluster.get_process(node).unwrap().data_directory;
                    let link = data.with_file_name(bulwark_node::DATA_LINK);
                    let state = cluster.get_directory().join(unit);
                    if action == "stop" {
                        cluster.stop_process(node).await;
                        std::fs::rename(&data, &state).unwrap();
                        std::os::unix::fs::symlink(&state, link).unwrap();
                    } else {
                        if link.exists() {
                            std::fs::rename(&state, &data).unwrap();
                        }
                        cluster.spawn_process(node).unwrap();
                    }
                }
                if action == "start" {
                    cluster.wait_until_ready(TIMEOUT).await.unwrap();
                }
                String::new()
            }
            _ => panic!("unknown step {step:?}"),
        };
        let mut output_lines = output.lines();
        for expected in lines.clone().take_while(|line| *line != "...") {
            check_line(
                expected,
                output_lines.next().unwrap_or_default(),
                &mut values,
            );
        }
        assert!(
            lines.any(|line| line == "...") || output_lines.next().is_none(),
            "{output}"
        );
    }
    values
}

async fn fetch_problem(request: reqwest::RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

/// `job` was submitted by [`submit_to_paused_workers`] with `key`, and has delivered its result.
async fn assert_outcome_lost(desk: &Desk, webhook: &Webhook, key: &str, job: &JobDocument) {
    for request in [
        desk.build_read(&format!("/v1/checks/{}?wait_ms=1000", job.job_id)),
        desk.build_read(&format!("/v1/checks?idempotency_key={key}")),
        desk.build_redelivery(job.job_id),
        desk.build_submission(key, &build_request(key)),
        desk.build_submission(key, &build_request("another-borrower")),
    ] {
        let (status, problem) = fetch_problem(request).await;
        assert_eq!(
            (status, &problem["code"]),
            (410, &json!("outcome_lost")),
            "{problem}"
        );
        assert_eq!(problem["job_id"], json!(job.job_id));
    }
    for (_, body) in webhook.list_callbacks(job.job_id) {
        assert_eq!(serde_json::from_str::<JobDocument>(&body).unwrap(), *job);
    }
}

async fn find_key(desk: &Desk, job: &JobDocument) -> String {
    for key in (1..1000).map(|number| format!("key-{number}")) {
        let page: Value = desk
            .fetch_json(&format!("/v1/checks?idempotency_key={key}"))
            .await;
        if page["jobs"][0]["job_id"] == json!(job.job_id) {
            return key;
        }
    }
    panic!("no key has job {}", job.job_id);
}

fn resume_processes(cluster: &LocalCluster) {
    for node in cluster.list_running_processes() {
        cluster.signal_process(node, Signal::CONT).unwrap();
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    let status = Command::new("cp").arg("-a").args([source, target]).status();
    assert!(status.unwrap().success());
}

async fn start_with_webhook(workspace: &Workspace) -> (LocalCluster, Webhook) {
    let (webhook, mut options) = (Webhook::start().await, build_small_options());
    options.set_callback_url(&webhook.url);
    (workspace.start_cluster(options).await, webhook)
}

/// Replica 1 stops while a job is live. The job then succeeds on disks that are lost.
#[tokio::test]
async fn the_runbook_recovers_a_shard_and_gives_no_live_job_a_second_result() {
    let workspace = Workspace::acquire().await;
    let (cluster, webhook) = start_with_webhook(&workspace).await;
    let (desk, replicas) = (connect_desk(&cluster), list_replicas());
    let kept = desk.run_check("kept", &build_request("kept")).await;
    for index in [0, 4] {
        cluster.kill_process(replicas[index]).unwrap();
    }
    let live_id = submit_to_paused_workers(&cluster, 60_000).await[0].job_id;
    cluster.spawn_process(replicas[4]).unwrap();
    (cluster.wait_until_process_ready(replicas[4], TIMEOUT).await).unwrap();
    cluster.kill_process(replicas[1]).unwrap();
    resume_processes(&cluster);
    let decided = desk.wait_until_terminal(live_id).await;
    assert_eq!(decided.state, DocumentState::Succeeded);
    let key = find_key(&desk, &decided).await;
    let absent = desk.run_check("absent", &build_request("absent")).await;
    for &replica in &replicas[2..] {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    fs::create_dir(cluster.get_process(replicas[2]).unwrap().data_directory).unwrap();
    for &replica in &replicas[..2] {
        cluster.spawn_process(replica).unwrap();
    }

    let values = follow_runbook(&cluster).await;
    let parse_index = |name| values[name].parse::<u64>().unwrap();
    assert!(parse_index("earlier index") < parse_index("index"));
    assert_eq!(desk.run_check("kept", &build_request("kept")).await, kept);
    assert_outcome_lost(&desk, &webhook, &key, &decided).await;
    let command = format!("status {live_id} --directory .");
    assert_refused(
        cluster.get_directory(),
        &command,
        &["410", "has lost the outcome"],
    )
    .await;
    let account: Value = desk.fetch_json("/v1/account").await;
    assert!(account["recovery_id"].is_string());
    let counts = ["held_count", "charged_count", "refunded_count"].map(|name| &account[name]);
    assert_eq!(json!(counts), json!([0, 1, 0]));
    let page: Value = desk.fetch_json("/v1/checks").await;
    assert_eq!(page["jobs"].as_array().unwrap().len(), 1, "{page}");
    let retry = desk.run_check("absent", &build_request("absent")).await;
    assert_ne!(retry.job_id, absent.job_id);
    assert_approved(&retry, &desk.fetch_jwks().await);
}

/// Three disks return to a time at which a job was live, after its success was delivered.
#[tokio::test]
async fn rolled_back_disks_expire_no_decided_job_before_or_after_a_recovery() {
    const TIMEOUT_MS: u64 = 20_000;
    let workspace = Workspace::acquire().await;
    let (cluster, webhook) = start_with_webhook(&workspace).await;
    let (desk, replicas) = (connect_desk(&cluster), list_replicas());
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    let job_id = submit_to_paused_workers(&cluster, TIMEOUT_MS).await[0].job_id;
    let deadline = tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 1000));
    for &replica in &replicas[..3] {
        cluster.pause_process(replica).unwrap();
        copy_directory(
            &get_path(replica),
            &get_path(replica).with_extension("copy"),
        );
    }
    resume_processes(&cluster);
    let decided = desk.wait_until_terminal(job_id).await;
    assert_eq!(decided.state, DocumentState::Succeeded);
    let key = find_key(&desk, &decided).await;

    for replica in replicas {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(get_path(replica)).unwrap();
    }
    deadline.await;
    cluster.restart_process(parse_node("bank:bank-00")).unwrap();
    for (index, replica) in replicas.into_iter().enumerate() {
        if index < 3 {
            fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
        }
        cluster.spawn_process(replica).unwrap();
    }
    wait_until("the agent names the loss", async || {
        let read = desk.build_read(&format!("/v1/checks/{job_id}"));
        let Ok(response) = read.send().await else {
            return false;
        };
        let (status, body) = (response.status(), response.text().await.unwrap());
        assert_eq!(
            status, 503,
            "VIOLATION: the agent serves a rolled-back shard: {body}"
        );
        body.contains("lacks an entry that this agent has seen")
    })
    .await;
    let (status, problem) =
        fetch_problem(desk.build_submission("new", &build_request("new"))).await;
    assert_eq!(status, 503, "{problem}");

    // The copy has the expiry and the agent's report.
    for replica in replicas {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.stop_process(replicas[0]).await;
    back_up_replica(&cluster, 0, 0, "backup").await;
    recover_shard(&cluster, 0, "backup").await;
    let path = (cluster.get_directory())
        .join("authority/public")
        .join(RECORD_FILE);
    let record = SignedRecord::from_json(&fs::read_to_string(path).unwrap()).unwrap();
    let complete_before = record.recoveries[&ShardId(0)][0].get_copy().complete_before;
    assert!(
        Some(complete_before) <= decided.decided_at,
        "VIOLATION: the loss is announced from {complete_before} on, after the lost decision"
    );
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let job = desk.run_check("new", &build_request("new")).await;
    assert_approved(&job, &desk.fetch_jwks().await);
    let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
    wait_until("the new job has its callback", has_callback).await;
    assert_outcome_lost(&desk, &webhook, &key, &decided).await;
}

/// The agent is killed as soon as it has answered with the success, and starts again after the recovery.
#[tokio::test]
async fn an_agent_that_is_down_from_a_rollback_until_the_recovery_delivers_no_expiry() {
    const TIMEOUT_MS: u64 = 20_000;
    let workspace = Workspace::acquire().await;
    let (cluster, webhook) = start_with_webhook(&workspace).await;
    let (desk, replicas) = (connect_desk(&cluster), list_replicas());
    let agent = parse_node("bank:bank-00");
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    let job = submit_to_paused_workers(&cluster, TIMEOUT_MS)
        .await
        .remove(0);
    let deadline = tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 1000));
    let key = find_key(&desk, &job).await;
    for &replica in &replicas[..3] {
        cluster.pause_process(replica).unwrap();
        copy_directory(
            &get_path(replica),
            &get_path(replica).with_extension("copy"),
        );
    }
    resume_processes(&cluster);
    let decided = desk.wait_until_terminal(job.job_id).await;
    cluster.kill_process(agent).unwrap();
    assert_eq!(decided.state, DocumentState::Succeeded);
    let content = fs::read(get_path(agent).join("seen-entry-0.v1")).unwrap();
    let (entries, _): (Vec<CommittedEntry>, _) = decode_frame(1, &content).unwrap();
    assert!(
        Some(entries[0].time) >= decided.decided_at,
        "VIOLATION: the stored entries {entries:?} do not cover the delivered result"
    );

    for replica in replicas {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(get_path(replica)).unwrap();
    }
    deadline.await;
    for (index, replica) in replicas.into_iter().enumerate() {
        if index < 3 {
            fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
        }
        cluster.spawn_process(replica).unwrap();
    }
    for replica in replicas {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    // The copy has the certified expiry, and no report of this bank.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.stop_process(replicas[0]).await;
    back_up_replica(&cluster, 0, 0, "backup").await;
    recover_shard(&cluster, 0, "backup").await;
    cluster.spawn_process(agent).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let job = desk.run_check("new", &build_request("new")).await;
    let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
    wait_until("the new job has its callback", has_callback).await;
    assert_outcome_lost(&desk, &webhook, &key, &decided).await;
}

#[tokio::test]
async fn only_a_declared_recovery_changes_the_recovery_id_and_none_returns_to_an_abandoned_timeline()
 {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, directory, replicas) = (
        connect_desk(&cluster),
        cluster.get_directory(),
        list_replicas(),
    );
    let fetch_recovery_id =
        async || desk.fetch_json::<Value>("/v1/account").await["recovery_id"].take();
    let back_up = async |name| {
        cluster.stop_process(replicas[0]).await;
        back_up_replica(&cluster, 0, 0, name).await;
    };
    let build_consent = |index, backup| {
        format!(
            "ledger consent --config ledger-0-{index}/node.toml --backup {backup} --output consent.json --accept-data-loss"
        )
    };
    back_up("older").await;
    cluster.spawn_process(replicas[0]).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let lost = desk.run_check("key", &build_request("key")).await;
    back_up("newer").await;

    // A recovery is begun, and abandoned.
    let restore = "ledger restore --config ledger-0-0/node.toml --backup newer";
    assert_refused(directory, restore, &["declares no recovery"]).await;
    assert_refused(directory, &build_consent(1, "newer"), &["is running"]).await;
    assert_refused(directory, &build_consent(0, "older"), &["after the copy"]).await;
    run_successfully(directory, &build_consent(0, "newer")).await;
    assert_refused(
        directory,
        "node --config ledger-0-0/node.toml",
        &["has left epoch 0"],
    )
    .await;
    let declare =
        "authority recover-shard --directory authority 0 consent.json consent.json consent.json";
    assert_refused(directory, declare, &["1 of the shard's replicas"]).await;
    fs::remove_file(directory.join("consent.json")).unwrap();
    fs::remove_dir_all(directory.join("ledger-0-0/data")).unwrap();
    cluster.spawn_process(replicas[0]).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(fetch_recovery_id().await, Value::Null);
    assert_eq!(desk.wait_until_terminal(lost.job_id).await, lost);

    let mut recovery_ids = vec![Value::Null];
    for _ in 0..2 {
        recover_shard(&cluster, 0, "older").await;
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        assert_ne!(
            desk.run_check("key", &build_request("key")).await.job_id,
            lost.job_id
        );
        let recovery_id = fetch_recovery_id().await;
        assert!(!recovery_ids.contains(&recovery_id));
        cluster.stop_process(replicas[0]).await;
        assert_refused(
            directory,
            &build_consent(0, "newer"),
            &["abandoned timeline"],
        )
        .await;
        assert_refused(directory, restore, &["abandoned timeline"]).await;
        assert_refused(
            directory,
            &restore.replace("newer", "older"),
            &["already has a log"],
        )
        .await;
        cluster.spawn_process(replicas[0]).unwrap();
        for &replica in &replicas[1..] {
            cluster.restart_process(replica).unwrap();
        }
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        assert_eq!(fetch_recovery_id().await, recovery_id);
        recovery_ids.push(recovery_id);
    }
}

/// The replacement keeps the founder's data, and cannot recover from the two other founders alone.
#[tokio::test]
async fn disks_of_a_former_epoch_rejoin_after_a_founder_was_replaced() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, replicas) = (connect_desk(&cluster), list_replicas());
    desk.run_check("first", &build_request("first")).await;
    for replica in replicas {
        cluster.kill_process(replica).unwrap();
    }
    back_up_replica(&cluster, 0, 0, "backup").await;
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    for &replica in &replicas[1..3] {
        fs::remove_dir_all(get_path(replica)).unwrap();
    }
    restore_shard(cluster.get_directory(), 0, "backup", [0, 1, 2]).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    let job = desk.run_check("second", &build_request("second")).await;

    cluster.kill_process(replicas[0]).unwrap();
    let former_directory = workspace.join("former");
    fs::rename(
        cluster.get_process_directory(replicas[0]).path,
        &former_directory,
    )
    .unwrap();
    let plan = cluster.plan_process(replicas[0]).unwrap();
    let request = generate_keys(&cluster, vec![plan], "").await;
    run_authority(&cluster, &format!("replace {request}")).await;
    let topology = cluster.get_topology();
    let nodes = Vec::from_iter(topology.list_endpoints().map(|(node, _)| node));
    install_revision(&cluster, &nodes).await;
    fs::rename(former_directory.join("data"), get_path(replicas[0])).unwrap();

    // Two replicas of the new epoch are no evidence.
    for &replica in &replicas[3..] {
        cluster.spawn_process(replica).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(cluster.reap_exited_processes().is_empty());
    cluster.spawn_process(replicas[0]).unwrap();
    let mut exit_count = 0;
    wait_until("both replicas exit", async || {
        exit_count += cluster.reap_exited_processes().len();
        exit_count == 2
    })
    .await;
    for &replica in &replicas[3..] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert!(get_path(replicas[4]).join("epoch-0").is_dir());
    for &replica in &replicas[1..3] {
        cluster.kill_process(replica).unwrap();
    }
    assert_eq!(
        desk.run_check("second", &build_request("second")).await,
        job
    );
}

/// Backs up the longest log of the stopped replicas 0 to 2, recovers from it once for each of `consent_options`,
/// and then starts those three.
async fn recover_from_longest_log(cluster: &LocalCluster, consent_options: &[&str]) {
    let (directory, mut positions) = (cluster.get_directory(), BTreeMap::new());
    for index in 0..3 {
        let command = format!("ledger inspect --config ledger-0-{index}/node.toml");
        let output = run_successfully(directory, &command).await;
        let words = output.lines().nth(1).unwrap().split([' ', ',']);
        positions.insert(Vec::from_iter(words.flat_map(str::parse::<u64>)), index);
    }
    back_up_replica(cluster, 0, positions.pop_last().unwrap().1, "backup").await;
    for options in consent_options {
        let files = collect_consents(directory, 0, "backup", [0, 1, 2], options).await;
        declare_consents(directory, 0, &files, [0, 1, 2]).await;
        restore_founders(directory, 0, "backup", [0, 1, 2]).await;
    }
    for &replica in &list_replicas()[..3] {
        cluster.spawn_process(replica).unwrap();
    }
}

async fn check_verdicts_after_recovery(consent_options: &[&str], restarts_agent: bool) {
    let workspace = Workspace::acquire().await;
    let (cluster, webhook) = start_with_webhook(&workspace).await;
    let desk = connect_desk(&cluster);
    let jobs = submit_to_paused_workers(&cluster, 60_000).await;
    for replica in list_replicas() {
        cluster.kill_process(replica).unwrap();
    }
    resume_processes(&cluster);
    if restarts_agent {
        cluster.restart_process(parse_node("bank:bank-00")).unwrap();
    }
    recover_from_longest_log(&cluster, consent_options).await;
    for job in &jobs {
        let job = desk.wait_until_terminal(job.job_id).await;
        assert_approved(&job, &desk.fetch_jwks().await);
        let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
        wait_until("the job has its callback", has_callback).await;
    }
    let account: Value = desk.fetch_json("/v1/account").await;
    assert_eq!(account["charged_count"], jobs.len());
}

#[tokio::test]
async fn a_recovery_from_intact_logs_gives_each_live_job_its_verdict() {
    check_verdicts_after_recovery(&[""], false).await;
}

#[tokio::test]
async fn founders_that_exclude_a_rollback_keep_the_live_jobs_of_a_restarted_agent() {
    check_verdicts_after_recovery(&[" --not-rolled-back"], true).await;
}

#[tokio::test]
async fn two_recoveries_that_exclude_a_rollback_keep_the_live_jobs_of_a_restarted_agent() {
    check_verdicts_after_recovery(&[" --not-rolled-back"; 2], true).await;
}

/// The founders' disks return to a time at which a decided job was live, and they wrongly state otherwise.
#[tokio::test]
async fn a_rolled_back_founder_gives_no_kept_job_a_second_result() {
    let workspace = Workspace::acquire().await;
    let (cluster, webhook) = start_with_webhook(&workspace).await;
    let (desk, replicas) = (connect_desk(&cluster), list_replicas());
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    let job_id = submit_to_paused_workers(&cluster, 60_000).await[0].job_id;
    for &replica in &replicas[..3] {
        cluster.pause_process(replica).unwrap();
        copy_directory(
            &get_path(replica),
            &get_path(replica).with_extension("copy"),
        );
    }
    resume_processes(&cluster);
    let decided = desk.wait_until_terminal(job_id).await;
    let key = find_key(&desk, &decided).await;
    erase_shard(&cluster, 0);
    for &replica in &replicas[..3] {
        fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
    }
    recover_from_longest_log(&cluster, &[" --not-rolled-back"]).await;
    let job = desk.run_check("new", &build_request("new")).await;
    let has_callback = async || !webhook.list_callbacks(job.job_id).is_empty();
    wait_until("the new job has its callback", has_callback).await;
    assert_outcome_lost(&desk, &webhook, &key, &decided).await;
}

#[tokio::test]
async fn each_consent_permits_one_restore_in_its_own_directory() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, directory) = (connect_desk(&cluster), cluster.get_directory());
    let job = desk.run_check("kept", &build_request("kept")).await;
    desk.run_check("certifying", &build_request("certifying"))
        .await;
    back_up_replica(&cluster, 0, 0, "backup").await;
    fs::create_dir(directory.join("other")).unwrap();
    let consent = "ledger consent --config ledger-0-0/node.toml --data-directory other --backup backup --output consent.json --accept-data-loss";
    assert_refused(directory, consent, &["is running"]).await;
    erase_shard(&cluster, 0);
    // The shard has not served after the first, and the founders consent to the same copy again.
    for _ in 0..2 {
        restore_shard(directory, 0, "backup", [0, 1, 2]).await;
    }
    for replica in list_replicas() {
        cluster.spawn_process(replica).unwrap();
    }
    assert_eq!(desk.run_check("kept", &build_request("kept")).await, job);

    erase_shard(&cluster, 0);
    let restore = "ledger restore --config ledger-0-0/node.toml --backup backup";
    for command in [restore, "ledger inspect --config ledger-0-0/node.toml"] {
        assert_refused(directory, command, &["does not exist", "--data-directory"]).await;
    }
    fs::create_dir(directory.join("ledger-0-0/data")).unwrap();
    assert_refused(directory, restore, &["has no unused consent to epoch 2"]).await;
}

/// The shard runs on after its rollback until its log is longer than the backup's, and no agent reports the loss.
#[tokio::test]
async fn a_backup_with_entries_that_a_rollback_has_lost_is_abandoned() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, directory) = (connect_desk(&cluster), cluster.get_directory());
    let inspect_backup = async |name: &str| {
        let command = format!("ledger inspect --config ledger-0-0/node.toml --backup {name}");
        run_successfully(directory, &command).await
    };
    let read_index = async |name: &str| {
        let output = inspect_backup(name).await;
        let line = output.lines().nth(1).unwrap();
        line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    back_up_replica(&cluster, 0, 0, "kept").await;
    for key in ["lost", "certifying"] {
        desk.run_check(key, &build_request(key)).await;
    }
    back_up_replica(&cluster, 0, 0, "lost").await;
    erase_shard(&cluster, 0);
    for agent in list_nodes(&cluster, |node| matches!(node, NodeId::Agent(_))) {
        cluster.kill_process(agent).unwrap();
    }
    for replica in list_replicas() {
        copy_directory(
            &directory.join("kept"),
            &cluster.get_process(replica).unwrap().data_directory,
        );
        cluster.spawn_process(replica).unwrap();
    }
    let lost_index = read_index("lost").await;
    wait_until("the log has passed the backup's", async || {
        fs::remove_dir_all(directory.join("longest")).ok();
        back_up_replica(&cluster, 0, 0, "longest").await;
        read_index("longest").await > lost_index + 2
    })
    .await;
    erase_shard(&cluster, 0);
    restore_shard(directory, 0, "longest", [0, 1, 2]).await;
    for (name, expected) in [
        ("kept", "recovery: yes"),
        ("longest", "recovery: yes"),
        ("lost", "abandoned timeline"),
    ] {
        let output = inspect_backup(name).await;
        assert!(output.contains(expected), "{name}: {output}");
    }
}

/// What happens between a rollback and the start of the sibling.
#[derive(Clone, Copy, PartialEq)]
enum RollbackStep {
    RestartWorkers,
    RecoverShard,
    /// Before any founder starts, all consent to the same copy again, and state that their restored disks are not rolled back.
    RepeatRecovery,
    WaitForWorkerReport,
    /// The leader is paused from the time of the copies on, and so neither has the lost entries nor restarts.
    KeepLeaderPaused,
    /// The sibling runs throughout, and is paused while the lost entries exist.
    KeepSiblingPaused,
}

/// The first agent answers with a job's success while its sibling is down. All disks then return to a time at which
/// the job was live, and only the sibling starts. Returns its answer to a read after the deadline.
async fn read_at_sibling_after_rollback(steps: &[RollbackStep]) -> (u16, Value) {
    const TIMEOUT_MS: u64 = 12_000;
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desks, replicas) = (connect_desks(&cluster, 0), list_replicas());
    let [agent, sibling] = ["bank:bank-00", "bank:bank-00:1"].map(parse_node);
    let get_path = |replica| cluster.get_process(replica).unwrap().data_directory;
    let leader = crate::revisions::find_leader(&desks[0]).await;
    let is_kept = |node| node == leader && steps.contains(&RollbackStep::KeepLeaderPaused);
    let rolled_back = Vec::from_iter(replicas.into_iter().filter(|&node| !is_kept(node)));
    let keeps_sibling = steps.contains(&RollbackStep::KeepSiblingPaused);
    match keeps_sibling {
        true => cluster.pause_process(sibling).unwrap(),
        false => cluster.stop_process(sibling).await,
    }
    desks[0].run_check("alone", &build_request("alone")).await;
    let job_id = submit_to_paused_workers(&cluster, TIMEOUT_MS).await[0].job_id;
    let deadline = tokio::time::sleep(Duration::from_millis(TIMEOUT_MS));
    for replica in replicas {
        cluster.pause_process(replica).unwrap();
        copy_directory(
            &get_path(replica),
            &get_path(replica).with_extension("copy"),
        );
    }
    for node in cluster.list_running_processes() {
        if node != sibling && !is_kept(node) {
            cluster.signal_process(node, Signal::CONT).unwrap();
        }
    }
    let decided = desks[0].wait_until_terminal(job_id).await;
    assert_eq!(decided.state, DocumentState::Succeeded);
    if !steps.contains(&RollbackStep::RestartWorkers) {
        // No worker need see the entries of a result. This lease shows one of them a later entry.
        desks[0].run_check("later", &build_request("later")).await;
    }

    cluster.kill_process(agent).unwrap();
    for &replica in &rolled_back {
        cluster.kill_process(replica).unwrap();
        fs::remove_dir_all(get_path(replica)).unwrap();
    }
    let workers = list_nodes(&cluster, is_worker);
    if steps.contains(&RollbackStep::RestartWorkers) {
        restart_processes(&cluster, &workers);
    }
    deadline.await;
    for &replica in &rolled_back {
        fs::rename(get_path(replica).with_extension("copy"), get_path(replica)).unwrap();
    }
    resume_processes(&cluster);
    let mut stopped_replicas = &rolled_back[..];
    if steps.contains(&RollbackStep::RecoverShard) {
        let consent_options: &[&str] = match steps.contains(&RollbackStep::RepeatRecovery) {
            true => &["", " --not-rolled-back"],
            false => &[""],
        };
        recover_from_longest_log(&cluster, consent_options).await;
        stopped_replicas = &replicas[3..];
    }
    for &replica in stopped_replicas {
        cluster.spawn_process(replica).unwrap();
    }
    if steps.contains(&RollbackStep::WaitForWorkerReport) {
        wait_until("the leader has a worker's report", async || {
            replicas.iter().any(|&replica| {
                let log = fs::read_to_string(cluster.get_process(replica).unwrap().log_file);
                log.unwrap().contains("a worker has seen a committed entry")
            })
        })
        .await;
    }
    for node in replicas.into_iter().chain(workers) {
        (cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
    }
    if !keeps_sibling {
        cluster.spawn_process(sibling).unwrap();
    }
    let mut answer = (0, Value::Null);
    wait_until("the sibling has the shard's answer", async || {
        let read = desks[1].build_read(&format!("/v1/checks/{job_id}"));
        if let Ok(response) = read.send().await {
            answer = (response.status().as_u16(), response.json().await.unwrap());
        }
        [200, 410].contains(&answer.0) || answer.1.to_string().contains("lacks an entry")
    })
    .await;
    answer
}

#[tokio::test]
async fn a_running_worker_keeps_a_rollbacks_expiry_from_a_sibling() {
    let (status, document) = read_at_sibling_after_rollback(&[]).await;
    assert_eq!(status, 503, "{document}");
}

#[tokio::test]
async fn a_leader_reports_a_workers_lost_entry_before_any_agent_asks() {
    let (status, document) =
        read_at_sibling_after_rollback(&[RollbackStep::WaitForWorkerReport]).await;
    assert_eq!(status, 503, "{document}");
}

#[tokio::test]
async fn a_default_recovery_from_rolled_back_disks_gives_no_second_result() {
    let steps = [RollbackStep::RestartWorkers, RollbackStep::RecoverShard];
    let (status, document) = read_at_sibling_after_rollback(&steps).await;
    assert_eq!(status, 410, "{document}");
}

#[tokio::test]
async fn a_second_recovery_from_a_rolled_back_copy_gives_no_second_result() {
    use RollbackStep::{RecoverShard, RepeatRecovery, RestartWorkers};
    let (status, document) =
        read_at_sibling_after_rollback(&[RestartWorkers, RecoverShard, RepeatRecovery]).await;
    assert_eq!(status, 410, "{document}");
}

#[tokio::test]
async fn a_leader_from_before_a_rollback_reports_a_workers_lost_entry() {
    let (status, document) =
        read_at_sibling_after_rollback(&[RollbackStep::KeepLeaderPaused]).await;
    assert_eq!(status, 503, "{document}");
}

#[tokio::test]
async fn a_running_agent_keeps_no_job_of_a_default_recovery_while_its_sibling_is_down() {
    use RollbackStep::{KeepSiblingPaused, RecoverShard, RestartWorkers};
    let (status, document) =
        read_at_sibling_after_rollback(&[KeepSiblingPaused, RestartWorkers, RecoverShard]).await;
    assert_eq!(status, 410, "{document}");
}

#[tokio::test]
#[should_panic(expected = "LEDGER11: a job that has succeeded reads as expired")]
async fn a_rollback_without_a_running_witness_gives_no_second_result() {
    let (_, document) = read_at_sibling_after_rollback(&[RollbackStep::RestartWorkers]).await;
    assert_ne!(
        document["state"], "expired",
        "LEDGER11: a job that has succeeded reads as expired"
    );
}
