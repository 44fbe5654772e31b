//! A rolling upgrade from the previous release to this build, which `scripts/test-upgrade` runs.

mod budget;
mod replicas;

use std::{
    env, fs,
    io::{BufRead, BufReader},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bulwark_deploy::{
    BankManifest, Launcher, LocalCluster,
    files::{self, Access},
};
use bulwark_messages::document::JobDocument;
use bulwark_types::{ids::NodeId, policy::PolicyFile, wire::WIRE_VERSION};
use reqwest::{Client, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use tokio::task::JoinSet;

use crate::revisions::{generate_check, install_selectively, publish_new_bank, start_process};
use crate::support::{
    BINARY, TIMEOUT, Workspace, build_client, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, fetch_readiness, parse_node, run_successfully, wait_until,
};

const CLIENTS_PER_BANK: usize = 2;
const REQUEST_INTERVAL: Duration = Duration::from_millis(40);
/// How many checks end after each step.
const STEP_CHECK_COUNT: usize = 30;

/// Sends a request to the bank's agents in turn, until one is running. Its answer must be a success.
async fn send_to_agents(
    bank: &BankManifest,
    build: impl Fn(&str) -> RequestBuilder,
) -> JobDocument {
    for url in bank.urls.iter().chain(&bank.urls) {
        let request = build(url).bearer_auth(bank.api_token.expose());
        if let Ok(response) = request.send().await {
            let (status, body) = (response.status(), response.text().await.unwrap());
            assert!(status.is_success(), "{url}: {status}: {body}");
            return serde_json::from_str(&body).unwrap();
        }
    }
    panic!("no agent of {} answers", bank.id);
}

/// Runs a consortium-wide check with the default timeout, which must be approved before its deadline.
async fn run_check(client: &Client, bank: &BankManifest, key: &str) -> JobDocument {
    let mut request = build_request(key);
    (request.as_object_mut().unwrap())
        .retain(|name, _| name != "contributors" && name != "timeout_ms");
    let submit = |url: &str| {
        client
            .post(format!("{url}/v1/checks"))
            .header("Idempotency-Key", key)
            .json(&request)
    };
    let mut document = send_to_agents(bank, submit).await;
    while !document.state.is_terminal() {
        let job_id = document.job_id;
        let read = |url: &str| client.get(format!("{url}/v1/checks/{job_id}?wait_ms=10000"));
        document = send_to_agents(bank, read).await;
    }
    assert!(
        document.verdict.is_some_and(|verdict| verdict.approved),
        "{document:?}"
    );
    assert!(document.decided_at.unwrap() < document.deadline);
    document
}

/// Has `binary` write the directory `cluster`.
fn create_cluster(workspace: &Workspace, binary: &Path) {
    let mut up = Command::new(binary)
        .args("up --directory cluster --banks 3 --agents-per-bank 2 --query-budget 5".split(' '))
        .current_dir(&**workspace)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("ready")));
    kill_process(Pid::from_child(&up), Signal::TERM).unwrap();
    assert!(up.wait().unwrap().success());
}

/// A cluster under load from every bank. Its processes start from the symbolic link `binary_link`.
struct LoadedCluster {
    cluster: LocalCluster,
    binary_link: PathBuf,
    documents: Arc<Mutex<Vec<JobDocument>>>,
    is_stopping: Arc<AtomicBool>,
    clients: JoinSet<()>,
}

impl LoadedCluster {
    async fn start(workspace: &Workspace, binary: &Path) -> Self {
        create_cluster(workspace, binary);
        let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
        let binary_link = workspace.join("bulwark");
        symlink(binary, &binary_link).unwrap();
        cluster
            .start(Launcher::new(&binary_link), TIMEOUT)
            .await
            .unwrap();
        let (documents, is_stopping) = (
            Arc::new(Mutex::new(Vec::new())),
            Arc::new(AtomicBool::new(false)),
        );
        let mut clients = JoinSet::new();
        for bank in cluster.get_manifest().banks {
            for client_index in 0..CLIENTS_PER_BANK {
                let (mut bank, documents, is_stopping) =
                    (bank.clone(), documents.clone(), is_stopping.clone());
                bank.urls.rotate_left(client_index);
                clients.spawn(async move {
                    let client = build_client();
                    for index in (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                        let key = format!("{}-{client_index}-{index}", bank.id);
                        let document = run_check(&client, &bank, &key).await;
                        documents.lock().unwrap().push(document);
                        tokio::time::sleep(REQUEST_INTERVAL).await;
                    }
                });
            }
        }
        Self {
            cluster,
            binary_link,
            documents,
            is_stopping,
            clients,
        }
    }

    /// Waits for further checks, and returns the last one.
    async fn wait_for_checks(&mut self) -> JobDocument {
        let end = self.documents.lock().unwrap().len() + STEP_CHECK_COUNT;
        wait_until("further checks have ended", async || {
            assert!(self.clients.try_join_next().is_none(), "a check has failed");
            self.documents.lock().unwrap().len() >= end
        })
        .await;
        self.documents.lock().unwrap()[end - 1].clone()
    }

    async fn restart_process(&self, node: NodeId, binary: &Path) {
        eprintln!("restarting {node} as {}", binary.display());
        fs::remove_file(&self.binary_link).unwrap();
        symlink(binary, &self.binary_link).unwrap();
        self.cluster.stop_process(node).await;
        self.cluster.spawn_process(node).unwrap();
    }

    /// One step of the procedure in `docs/operations.md`.
    async fn replace_process(&mut self, node: NodeId, binary: &Path) -> JobDocument {
        self.restart_process(node, binary).await;
        (self.cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
        self.wait_for_checks().await
    }

    async fn sum_metric(&self, nodes: &[NodeId], name: &str) -> f64 {
        let mut sum = 0.0;
        for &node in nodes {
            sum += fetch_metric(&self.cluster, node, name).await;
        }
        sum
    }

    async fn finish(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
        let jwks = connect_desk(&self.cluster).fetch_jwks().await;
        let documents = self.documents.lock().unwrap();
        for document in documents.iter() {
            assert_approved(document, &jwks);
        }
        let margins = documents
            .iter()
            .map(|job| job.deadline.get_ms_since(job.decided_at.unwrap()));
        eprintln!(
            "{} checks, each at least {} ms before its deadline",
            documents.len(),
            margins.min().unwrap()
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the second build of scripts/test-upgrade"]
async fn rolling_upgrade_and_policy_rollout_fail_no_check() {
    let next_binary = PathBuf::from(BINARY);
    let old_binary = &PathBuf::from(env::var_os("BULWARK_RELEASED_BINARY").unwrap());
    let workspace = Workspace::acquire().await;
    let mut run = LoadedCluster::start(&workspace, old_binary).await;
    let old_fee_cents = run.wait_for_checks().await.fee_cents;
    let nodes = run.cluster.list_running_processes();
    let list_role = |prefix| {
        Vec::from_iter(
            nodes
                .iter()
                .copied()
                .filter(|node| node.to_string().starts_with(prefix)),
        )
    };
    let roles @ [replicas, ..] = &["ledger", "worker", "bank"].map(list_role);
    let last_replica = replicas[0];

    // The roles take turns, so that each has old and new peers of every role.
    for index in 0..nodes.len() {
        for &node in roles.iter().filter_map(|role| role.get(index)) {
            if node != last_replica {
                let document = run.replace_process(node, &next_binary).await;
                assert_eq!(document.fee_cents, old_fee_cents);
            }
        }
    }
    // While one replica is old, every process can go back.
    for role in roles {
        run.replace_process(role[1], old_binary).await;
        run.replace_process(role[1], &next_binary).await;
    }
    let compute_sum = |version: u8| f64::from(version) * replicas.len() as f64;
    assert_eq!(
        run.sum_metric(replicas, "bulwark_ledger_version").await,
        compute_sum(WIRE_VERSION - 1)
    );

    run.replace_process(last_replica, &next_binary).await;
    wait_until("the new version is turned on", async || {
        run.wait_for_checks().await.fee_cents == old_fee_cents
            && run.sum_metric(replicas, "bulwark_ledger_version").await == compute_sum(WIRE_VERSION)
    })
    .await;

    run.restart_process(last_replica, old_binary).await;
    let mut errors = Vec::new();
    wait_until("the old replica exits", async || {
        errors = run.cluster.reap_exited_processes();
        !errors.is_empty()
    })
    .await;
    eprintln!("{}", errors[0]);
    assert!(errors[0].to_string().contains("run a newer release"));
    run.replace_process(last_replica, &next_binary).await;

    let mut policy = PolicyFile::default();
    policy.version += 1;
    for node in nodes {
        let path = (run.cluster.get_process_directory(node).path).join("policies/next.json");
        files::write_json(&path, &policy, Access::Public).unwrap();
    }
    wait_until("the new policy version is in force", async || {
        run.wait_for_checks().await.policy.unwrap().version == policy.version
    })
    .await;
    run.wait_for_checks().await;
    run.finish().await;
}

/// See `journal/bug-retry-costs-budget-at-released-contributor.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the second build of scripts/test-upgrade"]
async fn retries_are_free_at_a_contributor_of_the_previous_release() {
    let old_binary = &PathBuf::from(env::var_os("BULWARK_RELEASED_BINARY").unwrap());
    let workspace = Workspace::acquire().await;
    let mut run = LoadedCluster::start(&workspace, old_binary).await;
    run.clients.shutdown().await;
    let nodes = run.cluster.list_running_processes();
    for prefix in ["ledger", "bank:bank-00"] {
        for &node in (nodes.iter()).filter(|node| node.to_string().starts_with(prefix)) {
            run.restart_process(node, Path::new(BINARY)).await;
            (run.cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
        }
        wait_until("the new version is turned on", async || {
            let replica = parse_node("ledger:0:0");
            fetch_metric(&run.cluster, replica, "bulwark_ledger_version").await
                == f64::from(WIRE_VERSION)
        })
        .await;
    }
    let (desk, mut request) = (connect_desk(&run.cluster), build_request("retried"));
    request["timeout_ms"] = 60_000.into();
    for _ in 0..20 {
        desk.submit_check("first", &request).await;
    }
    let response = desk
        .build_submission("second", &request)
        .send()
        .await
        .unwrap();
    let body = response.text().await.unwrap();
    assert!(
        !body.contains("budget_exhausted"),
        "retries have used up the query budget"
    );
}

#[tokio::test]
#[ignore = "needs the second build of scripts/test-upgrade"]
async fn a_restore_with_a_replica_of_the_previous_release_gives_no_second_result() {
    let old_binary = PathBuf::from(env::var_os("BULWARK_RELEASED_BINARY").unwrap());
    let workspace = Workspace::acquire().await;
    create_cluster(&workspace, &old_binary);
    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    let binary_link = workspace.join("bulwark");
    symlink(&old_binary, &binary_link).unwrap();
    (cluster.start(Launcher::new(&binary_link), TIMEOUT).await).unwrap();
    let desk = connect_desk(&cluster);
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    let signal_workers = |signal| {
        for node in cluster.list_running_processes() {
            if matches!(node, NodeId::Worker(_)) {
                cluster.signal_process(node, signal).unwrap();
            }
        }
    };

    let select_binary = |binary: &Path| {
        fs::remove_file(&binary_link).unwrap();
        symlink(binary, &binary_link).unwrap();
    };
    // The last replica runs the previous release.
    let start_replica = |index: usize| {
        select_binary(if index == 4 {
            &old_binary
        } else {
            Path::new(BINARY)
        });
        cluster.spawn_process(replicas[index]).unwrap();
    };
    let restore_replica = async |index: usize, backup: &str| {
        fs::remove_dir_all(cluster.get_process(replicas[index]).unwrap().data_directory).unwrap();
        let restore = format!(
            "ledger restore --config cluster/ledger-0-{index}/node.toml --backup {backup} --accept-data-loss"
        );
        run_successfully(&workspace, &restore).await;
    };
    let restore_shard = async |backup: &str| {
        for replica in replicas {
            cluster.kill_process(replica).unwrap();
        }
        for index in 0..5 {
            restore_replica(index, backup).await;
            start_replica(index);
        }
    };

    // With two replicas down, the third has every acknowledged job.
    for &replica in &replicas[..2] {
        cluster.stop_process(replica).await;
    }
    let backup = "ledger backup --config cluster/ledger-0-0/node.toml --output idle-backup";
    run_successfully(&workspace, backup).await;
    let (mut live_id, mut attempt_count) = (None, 0);
    wait_until("a check is admitted for paused groups", async || {
        attempt_count += 1;
        let key = format!("live-{attempt_count}");
        let request = build_request(&key);
        signal_workers(Signal::CONT);
        desk.run_check(&format!("{key}-earlier"), &request).await;
        signal_workers(Signal::STOP);
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        live_id = (response.json::<JobDocument>().await.ok()).map(|job| job.job_id);
        live_id.is_some()
    })
    .await;
    let live_id = live_id.unwrap();
    cluster.kill_process(replicas[2]).unwrap();
    let backup = "ledger backup --config cluster/ledger-0-2/node.toml --output backup";
    run_successfully(&workspace, backup).await;
    signal_workers(Signal::CONT);
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let decided = desk.wait_until_terminal(live_id).await;

    restore_shard("backup").await;
    for &replica in &replicas[..4] {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    let mut status = 503;
    wait_until("the shard answers", async || {
        let read = desk.build_read(&format!("/v1/checks/{live_id}"));
        status = read.send().await.unwrap().status().as_u16();
        status != 503
    })
    .await;
    if status != 404 {
        let restored = desk.wait_until_terminal(live_id).await;
        assert_eq!(restored, decided, "the job has a second result");
    }
    select_binary(Path::new(BINARY));
    cluster.restart_process(replicas[4]).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();

    // This restore removes no live job. The previous release would give a lost job's ID to its retry.
    restore_shard("idle-backup").await;
    let wait_for_upgraded_replicas = async || {
        for &replica in &replicas[..4] {
            (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
        }
    };
    let restart_mixed_shard = async || {
        for replica in replicas {
            cluster.kill_process(replica).unwrap();
        }
        // The replica of the previous release starts first, so it can campaign first.
        (0..5).rev().for_each(start_replica);
        wait_for_upgraded_replicas().await;
    };
    wait_for_upgraded_replicas().await;
    // Usually no snapshot shows the restore yet.
    restart_mixed_shard().await;
    let restart_processes = |is_selected: fn(&NodeId) -> bool| {
        for node in cluster
            .list_running_processes()
            .into_iter()
            .filter(is_selected)
        {
            cluster.restart_process(node).unwrap();
        }
    };
    restart_processes(|node| matches!(node, NodeId::Worker(_)));
    let key = format!("live-{attempt_count}");
    let request = build_request(&key);
    wait_until("the agent of the previous release is refused", async || {
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        assert_ne!(response.status(), 202, "the lost job's ID is reused");
        response.text().await.unwrap().contains("needs a unique ID")
    })
    .await;
    restart_processes(|node| matches!(node, NodeId::Agent(_)));
    for node in cluster.list_running_processes() {
        if node != replicas[4] {
            (cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
        }
    }
    let retried = desk.run_check(&key, &request).await;
    assert_ne!(retried.job_id, live_id);
    let account: serde_json::Value = desk.fetch_json("/v1/account").await;

    // A restart keeps the new history's job and recovery ID, and the previous release stays outside.
    restart_mixed_shard().await;
    assert_eq!(desk.run_check(&key, &request).await, retried);
    let admin_url = cluster.get_process(replicas[4]).unwrap().admin_url;
    assert_ne!(fetch_readiness(&admin_url).await, Some(true));
    cluster.restart_process(replicas[4]).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(desk.run_check(&key, &request).await, retried);
    assert_eq!(
        desk.fetch_json::<serde_json::Value>("/v1/account").await,
        account
    );
}

/// See `journal/bug-bank-addition-during-upgrade.md`.
#[tokio::test]
#[ignore = "needs the second build of scripts/test-upgrade"]
#[should_panic(expected = "a job that asks a new bank gets no verdict")]
async fn a_bank_is_added_while_the_replicas_run_the_previous_release() {
    let document = {
        let old_binary = &PathBuf::from(env::var_os("BULWARK_RELEASED_BINARY").unwrap());
        let workspace = Workspace::acquire().await;
        let mut run = LoadedCluster::start(&workspace, old_binary).await;
        run.clients.shutdown().await;
        let (cluster, agent) = (&run.cluster, parse_node("bank:bank-03"));
        for node in cluster.list_running_processes() {
            if !matches!(node, NodeId::Ledger(_)) {
                run.restart_process(node, Path::new(BINARY)).await;
            }
        }
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        publish_new_bank(cluster, agent).await;
        let is_late = |node: &NodeId| matches!(node, NodeId::Worker(id) if id.member >= 2);
        install_selectively(cluster, |node| !is_late(node)).await;
        start_process(cluster, agent).await;
        let (key, mut request) = generate_check();
        request["timeout_ms"] = 6000.into();
        connect_desk(cluster).run_check(&key, &request).await
    };
    assert!(
        document.verdict.is_some(),
        "a job that asks a new bank gets no verdict"
    );
}
