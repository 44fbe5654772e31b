//! The upgrade of a running cluster from each previous release, by the steps in `CHANGELOG.md`.
//! `scripts/test-upgrade` builds those releases, and runs these tests.

mod budget;
mod holds;
mod load;

use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use bulwark_deploy::{ClusterManifest, Launcher, LocalCluster, ProcessManifest, Signal};
use bulwark_types::{ids::NodeId, receipt::Jwks, time::Timestamp, wire::WIRE_VERSION};
use serde_json::Value;
use tokio::process::Command;

use self::load::{Check, Load};
use crate::agents::export_audit_log;
use crate::support::{
    BINARY, CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_client, connect_desk,
    desk::{Desk, build_request},
    fetch_metric, fetch_readiness, parse_node, run_successfully,
    up::{Up, is_running, send_signal},
    wait_until,
    webhook::Webhook,
};

const MAX_STOP_DURATION: Duration = Duration::from_secs(60);
const QUERY_BUDGET: usize = 5;
/// Borrowers with debt at `bank-01`, and the queries that `bank-00` uses before the upgrade.
const DEBTORS: [(&str, usize); 3] = [("b-1001", 0), ("b-1002", 2), ("b-1003", QUERY_BUDGET)];

const ID_PATTERN: &str = "b-(0|[1-9][0-9]*)";
const RELEASE_1AE7CD0: Release = Release {
    commit: "1ae7cd0",
    has_record: false,
    read_audit_log: read_audit_files,
};
const RELEASE_28EB9EF9: Release = Release {
    commit: "28eb9ef9",
    has_record: true,
    read_audit_log: |data_directory| {
        let mut command = std::process::Command::new(RELEASE_28EB9EF9.get_binary());
        let output = command
            .args(["journal", "export"])
            .arg(data_directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    },
};

#[derive(Clone, Copy)]
struct Release {
    commit: &'static str,
    /// Whether its clusters have a cluster record, and so need no adoption.
    has_record: bool,
    read_audit_log: fn(&Path) -> String,
}

impl Release {
    fn get_binary(self) -> PathBuf {
        let directory = PathBuf::from(env::var_os("BULWARK_RELEASE_DIRECTORY").unwrap());
        directory.join(format!("bulwark-{}", self.commit))
    }
}

/// Runs the `up` of `release`, with borrower IDs of `pattern`.
async fn start_released_cluster(
    workspace: &Workspace,
    release: Release,
    pattern: &str,
    options: &str,
) -> Up {
    let settings = format!(
        "[settings]\nrequire_consortium_wide = false\nborrower_id_format = {{ pattern = {pattern:?} }}\n"
    );
    fs::write(workspace.join("settings.toml"), settings).unwrap();
    let arguments = format!(
        "up --directory cluster --banks 3 --agents-per-bank 2 --query-budget {QUERY_BUDGET} --settings settings.toml {options}"
    );
    let mut command = Command::new(release.get_binary());
    command
        .args(arguments.split_whitespace())
        .current_dir(&**workspace)
        .kill_on_drop(true);
    Up::spawn(workspace, command).await
}

fn get_directory(process: &ProcessManifest) -> &Path {
    process.config_file.parent().unwrap()
}

async fn check_processes(workspace: &Workspace, processes: &[ProcessManifest]) {
    for process in processes {
        run_successfully(
            workspace,
            &format!("check-upgrade --config {}", process.config_file.display()),
        )
        .await;
    }
}

async fn stop_agents(processes: &[ProcessManifest]) {
    let agents = processes
        .iter()
        .filter(|process| matches!(process.name, NodeId::Agent(_)));
    let agent_pids = Vec::from_iter(agents.map(|agent| agent.pid.unwrap()));
    agent_pids
        .iter()
        .for_each(|&pid| send_signal(pid, Signal::TERM));
    wait_until("the agents have stopped", async || {
        !agent_pids.iter().any(|&pid| is_running(pid))
    })
    .await;
}

/// Takes the changelog's steps up to the start. Returns the time at which the agents were stopped.
async fn stop_and_prepare(workspace: &Workspace, release: Release, up: Up) -> Instant {
    let processes = up.manifest.processes.clone();
    check_processes(workspace, &processes).await;
    let stopped_at = Instant::now();
    stop_agents(&processes).await;
    for replica in processes
        .iter()
        .filter(|process| matches!(process.name, NodeId::Ledger(_)))
    {
        wait_until("the live jobs have ended", async || {
            let response = build_client()
                .get(format!("{}/metrics", replica.admin_url))
                .send();
            let metrics = response.await.unwrap().text().await.unwrap();
            metrics
                .lines()
                .any(|line| line.starts_with("bulwark_ledger_live_jobs") && line.ends_with(" 0"))
        })
        .await;
    }
    up.end_with(Signal::TERM).await;
    if release.has_record {
        return stopped_at;
    }

    run_successfully(
        workspace,
        "authority adopt --directory cluster/authority 0=cluster/ledger-0-0/data",
    )
    .await;
    let directories = Vec::from_iter(
        processes
            .iter()
            .map(|process| get_directory(process).display().to_string()),
    );
    let install = format!(
        "install --bundle cluster/authority/public {}",
        directories.join(" ")
    );
    run_successfully(workspace, &install).await;
    stopped_at
}

/// Has `bank-01` prepare a deployment's settings, and an export of `rows` that satisfies the book contract.
/// Returns each prepared file with the one that it replaces.
async fn prepare_next_book(
    workspace: &Workspace,
    header: &str,
    rows: &[String],
) -> Vec<(String, String)> {
    let loans = String::from_iter(
        rows.iter()
            .enumerate()
            .map(|(index, row)| format!("L-{index},{row}")),
    );
    let as_of = serde_json::to_value(Timestamp::from(SystemTime::now())).unwrap();
    let trailer = format!(
        "Total,,270000000,0,1200000\nTRL,3\nas_of,{}\n",
        as_of.as_str().unwrap()
    );
    fs::write(
        workspace.join("next.csv"),
        [header, &loans, &trailer].concat(),
    )
    .unwrap();
    let mut files = vec![("next.csv".into(), "books/bank-01.csv".into())];
    for agent in ["bank-01", "bank-01-1"] {
        let [next, current] = ["next", "node"].map(|name| format!("cluster/{agent}/{name}.toml"));
        let config = fs::read_to_string(workspace.join(&current)).unwrap();
        fs::write(
            workspace.join(&next),
            config.replace("require_totals = false", ""),
        )
        .unwrap();
        let check = format!("check-upgrade --config {next}");
        assert_refused(workspace, &check, &["not ready for the upgrade: book"]).await;
        run_successfully(workspace, &format!("{check} --book next.csv")).await;
        files.push((next, current));
    }
    files
}

async fn start_upgraded_cluster(workspace: &Workspace) -> LocalCluster {
    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    cluster.start(Launcher::new(BINARY), TIMEOUT).await.unwrap();
    cluster
}

fn read_audit_files(data_directory: &Path) -> String {
    let files = fs::read_dir(data_directory.join("audit")).unwrap();
    files
        .map(|file| fs::read_to_string(file.unwrap().path()).unwrap())
        .collect()
}

/// Returns each line of each agent's audit log.
fn read_audit_lines(
    manifest: &ClusterManifest,
    read_log: fn(&Path) -> String,
) -> BTreeSet<(NodeId, String)> {
    let mut lines = BTreeSet::new();
    for agent in manifest
        .processes
        .iter()
        .filter(|process| matches!(process.name, NodeId::Agent(_)))
    {
        let text = read_log(&agent.data_directory);
        lines.extend(text.lines().map(|line| (agent.name, line.to_owned())));
    }
    lines
}

async fn run_declined_checks(desk: &Desk, borrower_id: &str, indexes: std::ops::Range<usize>) {
    for index in indexes {
        let document = desk
            .run_check(
                &format!("{borrower_id} {index}"),
                &build_request(borrower_id),
            )
            .await;
        assert!(!document.verdict.unwrap().exposure_ok, "{document:?}");
    }
}

/// What [`upgrade_under_load`] has seen.
struct Upgrade {
    cluster: LocalCluster,
    webhook: Webhook,
    checks: Vec<Check>,
    released_jwks: Jwks,
    released_audit_lines: BTreeSet<(NodeId, String)>,
}

/// Upgrades `up` beside `load`, with used query budgets and undelivered callbacks. During the stop, it renames
/// each of `prepared_files`.
async fn upgrade_under_load(
    workspace: &Workspace,
    release: Release,
    up: Up,
    webhook: Webhook,
    mut load: Load,
    prepared_files: Vec<(String, String)>,
) -> Upgrade {
    let (released_manifest, released_jwks) = (up.manifest.clone(), up.desk.fetch_jwks().await);
    for (borrower_id, used_count) in DEBTORS {
        run_declined_checks(&up.desk, borrower_id, 0..used_count).await;
    }
    load.wait_for_checks().await;
    webhook.set_available(false);
    load.wait_for_checks().await;

    load.announce_stop();
    let stopped_at = stop_and_prepare(workspace, release, up).await;
    for (source, target) in prepared_files {
        fs::rename(workspace.join(source), workspace.join(target)).unwrap();
    }
    let released_audit_lines = read_audit_lines(&released_manifest, release.read_audit_log);
    webhook.set_available(true);
    let cluster = start_upgraded_cluster(workspace).await;
    load.announce_start(&cluster.get_manifest());
    load.wait_for_checks().await;
    let stop_duration = stopped_at.elapsed();
    load.wait_for_checks().await;
    let checks = load.finish().await;
    eprintln!(
        "{}: {} checks, and a stop of {stop_duration:.1?}",
        release.commit,
        checks.len()
    );
    assert!(stop_duration < MAX_STOP_DURATION);
    Upgrade {
        cluster,
        webhook,
        checks,
        released_jwks,
        released_audit_lines,
    }
}

/// Checks every job, callback, fee, query budget and audit line, and stops the cluster. `upgrade.checks` must
/// list every job but those of [`DEBTORS`].
async fn assert_nothing_lost(upgrade: Upgrade) {
    let Upgrade {
        cluster,
        webhook,
        checks,
        released_jwks,
        released_audit_lines,
    } = upgrade;
    let manifest = cluster.get_manifest();
    let desk = connect_desk(&cluster);
    assert_eq!(desk.fetch_jwks().await, released_jwks);
    for shard in cluster.get_topology().shards.keys() {
        let replica = parse_node(&format!("ledger:{shard}:0"));
        let version = fetch_metric(&cluster, replica, "bulwark_ledger_version");
        assert_eq!(version.await, f64::from(WIRE_VERSION));
    }
    for (borrower_id, used_count) in DEBTORS {
        run_declined_checks(&desk, borrower_id, used_count..QUERY_BUDGET).await;
        let excess = desk.build_submission(
            &format!("{borrower_id} excess"),
            &build_request(borrower_id),
        );
        let body = excess.send().await.unwrap().text().await.unwrap();
        assert!(body.contains("budget_exhausted"), "{body}");
    }
    for check in &checks {
        let (desk, document) = (
            Desk::new(manifest.get_bank(check.bank).unwrap()),
            &check.document,
        );
        document.verify(&released_jwks).unwrap();
        assert_eq!(desk.wait_until_terminal(document.job_id).await, *document);
        assert_eq!(
            desk.submit_check(&check.key, &check.request).await,
            *document
        );
        wait_until("the callback has arrived", async || {
            !webhook.list_callbacks(document.job_id).is_empty()
        })
        .await;
        for (bank, body) in webhook.list_callbacks(document.job_id) {
            assert_eq!(
                (bank, &serde_json::from_str(&body).unwrap()),
                (check.bank, document)
            );
        }
    }
    let mut charged_count = 0;
    for bank in &manifest.banks {
        let account: Value = Desk::new(bank).fetch_json("/v1/account").await;
        assert_eq!([&account["held_count"], &account["refunded_count"]], [0, 0]);
        charged_count += account["charged_count"].as_u64().unwrap() as usize;
    }
    assert_eq!(charged_count, checks.len() + DEBTORS.len() * QUERY_BUDGET);

    cluster.stop().await;
    let audit_lines = read_audit_lines(&manifest, export_audit_log);
    assert!(audit_lines.is_superset(&released_audit_lines));
    for check in &checks {
        let (job_id, document) = (check.document.job_id.to_string(), &check.document);
        let missing_banks = document.missing_contributors.as_ref().unwrap();
        for bank in manifest
            .banks
            .iter()
            .filter(|bank| !missing_banks.contains(&bank.id))
        {
            let has_line = audit_lines.iter().any(|(node, line)| {
                matches!(node, NodeId::Agent(agent) if agent.bank == bank.id)
                    && line.contains(&job_id)
            });
            assert!(has_line, "the audit log of {} lacks job {job_id}", bank.id);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the builds of scripts/test-upgrade"]
async fn a_loaded_cluster_upgrades_with_one_short_stop_and_loses_nothing() {
    let (workspace, webhook) = (Workspace::acquire().await, Webhook::start().await);
    let rows = DEBTORS.map(|(borrower_id, _)| format!("{borrower_id},90000000,0,400000\n"));
    fs::create_dir(workspace.join("books")).unwrap();
    fs::write(
        workspace.join("books/bank-01.csv"),
        CSV_HEADER.to_owned() + &rows.concat(),
    )
    .unwrap();
    let options = format!("--positions books --callback-url {}", webhook.url);
    let up = start_released_cluster(&workspace, RELEASE_1AE7CD0, ID_PATTERN, &options).await;
    let load = Load::start(&up.manifest, false);
    let files = prepare_next_book(&workspace, &format!("loan_id,{CSV_HEADER}"), &rows).await;
    let upgrade = upgrade_under_load(&workspace, RELEASE_1AE7CD0, up, webhook, load, files).await;
    assert_nothing_lost(upgrade).await;
}

#[tokio::test]
#[ignore = "needs the builds of scripts/test-upgrade"]
async fn a_process_of_the_previous_release_is_refused_with_the_cause() {
    for release in [RELEASE_1AE7CD0, RELEASE_28EB9EF9] {
        check_refusal_of_released_replica(release).await;
    }
}

async fn check_refusal_of_released_replica(release: Release) {
    let workspace = Workspace::acquire().await;
    let up = start_released_cluster(&workspace, release, ID_PATTERN, "").await;
    stop_and_prepare(&workspace, release, up).await;
    let cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    let late_replica = cluster.get_process(parse_node("ledger:0:4")).unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-r")
        .arg(&late_replica.data_directory)
        .arg(workspace.join("released-data"));
    assert!(copy.status().await.unwrap().success());
    cluster.start(Launcher::new(BINARY), TIMEOUT).await.unwrap();
    cluster.stop_process(late_replica.name).await;
    let mut command = Command::new(release.get_binary());
    command
        .args(["node", "--config"])
        .arg(&late_replica.config_file)
        .kill_on_drop(true);
    command
        .arg("--data-directory")
        .arg(workspace.join("released-data"));
    let mut released_replica = command.stderr(std::process::Stdio::null()).spawn().unwrap();
    let peer = cluster.get_process(parse_node("ledger:0:0")).unwrap();
    wait_until("a peer names the cause", async || {
        fs::read_to_string(&peer.log_file)
            .unwrap()
            .contains("upgrade the older process")
    })
    .await;
    assert_ne!(fetch_readiness(&late_replica.admin_url).await, Some(true));
    let document = connect_desk(&cluster)
        .run_check("key", &build_request("b-1"))
        .await;
    assert!(document.verdict.unwrap().approved);

    released_replica.kill().await.unwrap();
    cluster.spawn_process(late_replica.name).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
}
