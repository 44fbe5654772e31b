//! The cluster directory that each release wrote, under this build. See `tests/released/README.md`.

mod check_upgrade;
mod holds;

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::Command,
};

use bulwark_deploy::{ClusterManifest, LocalCluster, ProcessDirectory, Signal};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_types::{
    ids::{BankId, JobId},
    receipt::Jwks,
    time::Timestamp,
    topology::split_address,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::support::{
    Workspace, assert_refused, build_client, build_small_options,
    desk::{Desk, assert_approved, build_request},
    parse_node,
    recovery::restore_shard,
    run_successfully,
    up::Up,
    wait_until,
    webhook::Webhook,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released");
const RELEASES: [&str; 5] = ["a3fc69a", "1cbca2c", "b509b2b", "1ae7cd0", "28eb9ef9"];

/// What the released binary answered.
#[derive(Deserialize)]
struct Answers {
    jobs: Vec<ReleasedJob>,
    jwks: Jwks,
    accounts: BTreeMap<BankId, Value>,
    budgets: Vec<ReleasedBudget>,
    /// The listing of `bank-02`.
    #[serde(default)]
    holds: Vec<Value>,
}

#[derive(Deserialize)]
struct ReleasedJob {
    bank: BankId,
    idempotency_key: String,
    request: Value,
    document: Value,
    /// `None` for a job that was live when the cluster stopped.
    callback_body: Option<String>,
    is_delivered: bool,
}

/// The budget of `bank-00` for one borrower, who has debt at `bank-01`.
#[derive(Deserialize)]
struct ReleasedBudget {
    borrower_id: String,
    borrower_digest: String,
    used_query_count: usize,
    remaining_query_count: usize,
}

impl ReleasedJob {
    fn get_id(&self) -> JobId {
        serde_json::from_value(self.document["job_id"].clone()).unwrap()
    }
}

/// Unpacks the fixture. Its files get the current time, so that no book is too old.
async fn extract_fixture(release: &str) -> (Workspace, Answers) {
    let workspace = Workspace::acquire().await;
    let fixture = Path::new(FIXTURE_DIRECTORY).join(release);
    let mut command = Command::new("tar");
    command.args(["--touch", "--no-same-owner", "-xzf"]);
    (command.arg(fixture.join("cluster.tar.gz"))).current_dir(&*workspace);
    assert!(command.status().unwrap().success());
    let answers = fs::read(fixture.join("answers.json")).unwrap();
    (workspace, serde_json::from_slice(&answers).unwrap())
}

/// Starts the cluster on free ports, with a webhook of this test.
async fn start_fixture(workspace: &Workspace) -> (Up, Webhook) {
    let webhook = Webhook::start().await;
    // A cluster moves to other ports if the port before its first one is taken.
    let manifest = ClusterManifest::load(&workspace.join("cluster/cluster.json")).unwrap();
    let (host, first_port) = split_address(&manifest.processes[0].address).unwrap();
    let _port_guard = TcpListener::bind((host, first_port - 1));
    let arguments = format!("--callback-url {}", webhook.url);
    (Up::start(workspace, &arguments).await, webhook)
}

/// Makes `node` listen on ports that the kernel picks, since any other cluster can hold the fixture's.
fn assign_ephemeral_ports(workspace: &Workspace, node: &str) {
    let directory = ProcessDirectory::new(&workspace.join("cluster"), parse_node(node));
    let mut config = directory.read_config().unwrap();
    config.node.listen_address.set_port(0);
    config.node.admin_address.set_port(0);
    directory.write_config(&config).unwrap();
}

fn connect_bank(up: &Up, bank: BankId) -> Desk {
    Desk::new(up.manifest.get_bank(bank).unwrap())
}

/// Checks that `actual` has every member of `released`. It can have more.
fn assert_extends(actual: &Value, released: &Value) {
    match released.as_object() {
        Some(members) => (members.iter()).for_each(|(name, value)| match actual.get(name) {
            Some(member) => assert_extends(member, value),
            None => panic!("{actual} has no member {name:?}"),
        }),
        None => assert_eq!(actual, released),
    }
}

async fn check_job(up: &Up, job: &ReleasedJob, jwks: &Jwks) {
    let desk = connect_bank(up, job.bank);
    let document = desk.wait_until_terminal(job.get_id()).await;
    match job.callback_body {
        Some(_) => {
            let path = format!("/v1/checks/{}", job.get_id());
            assert_extends(&desk.fetch_json(&path).await, &job.document);
        }
        None => assert_eq!(document.state, DocumentState::Expired),
    }
    if document.state != DocumentState::Expired {
        document.verify(jwks).unwrap();
    }
    let retried = desk.submit_check(&job.idempotency_key, &job.request).await;
    assert_eq!(retried, document);
    let mut other_request = job.request.clone();
    other_request["application"]["monthly_payment_cents"] = json!(1);
    let conflict = desk.build_submission(&job.idempotency_key, &other_request);
    assert_eq!(conflict.send().await.unwrap().status(), 422);
}

async fn check_callbacks(jobs: &[ReleasedJob], webhook: &Webhook) {
    let list_callbacks = |job: &ReleasedJob| webhook.list_callbacks(job.get_id());
    wait_until("every undelivered callback has arrived", async || {
        (jobs.iter()).all(|job| job.is_delivered || !list_callbacks(job).is_empty())
    })
    .await;
    for job in jobs {
        for (bank, body) in list_callbacks(job) {
            assert!(!job.is_delivered, "{} repeats", job.idempotency_key);
            assert_eq!(bank, job.bank);
            match &job.callback_body {
                Some(released_body) => assert_eq!(body, *released_body),
                None => {
                    let document: JobDocument = serde_json::from_str(&body).unwrap();
                    assert_eq!(document.state, DocumentState::Expired);
                }
            }
        }
    }
}

async fn check_history(up: &Up, answers: &Answers) {
    for (&bank, released) in &answers.accounts {
        let desk = connect_bank(up, bank);
        let account: Value = desk.fetch_json("/v1/account").await;
        for unit in ["count", "cents"] {
            let list_totals = |account: &Value| {
                ["held", "charged", "refunded"]
                    .map(|state| account[format!("{state}_{unit}")].as_u64().unwrap())
            };
            let [held, charged, refunded] = list_totals(released);
            assert_eq!(list_totals(&account), [0, charged, refunded + held]);
        }
        let page: Value = desk.fetch_json("/v1/checks?limit=500").await;
        let jobs = answers.jobs.iter().filter(|job| job.bank == bank);
        assert_eq!(page["jobs"].as_array().unwrap().len(), jobs.count());
    }
}

#[tokio::test]
async fn released_jobs_are_read_retried_and_delivered() {
    for release in RELEASES {
        check_released_jobs(release).await;
    }
}

#[tokio::test]
async fn released_clusters_with_an_added_shard_or_recoveries_open_whole() {
    for fixture in ["1ae7cd0/grown", "1ae7cd0/recovered"] {
        check_released_jobs(fixture).await;
    }
}

#[tokio::test]
async fn released_clusters_with_a_record_of_changes_open_whole() {
    for name in ["grown", "shrunk", "recovered", "held"] {
        check_released_jobs(&format!("28eb9ef9/{name}")).await;
    }
}

#[tokio::test]
async fn a_released_store_that_ends_in_a_redelivery_opens_whole() {
    for fixture in ["1cbca2c/redelivered", "b509b2b/redelivered"] {
        check_released_jobs(fixture).await;
    }
}

async fn check_released_jobs(release: &str) {
    let (workspace, answers) = extract_fixture(release).await;
    check_cluster_jobs(workspace, answers).await;
}

/// Flips a bit in the first block of the largest table under `directory`, and returns that table.
fn damage_table(directory: &Path) -> PathBuf {
    let list_paths = |path: PathBuf| {
        fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path())
    };
    let tables = list_paths(directory.join("keyspaces/1/tables"));
    let path = tables
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(&path, bytes).unwrap();
    path
}

#[tokio::test]
async fn a_shard_that_a_release_has_set_aside_is_reinstated() {
    for fixture in ["1cbca2c/set-aside", "b509b2b/set-aside"] {
        let (workspace, answers) = extract_fixture(fixture).await;
        let build_command =
            |index| format!("ledger reinstate --config cluster/ledger-0-{index}/node.toml");
        let table = damage_table(&workspace.join("cluster/ledger-0-4/data/terminal.damaged"));
        assert_refused(&workspace, &build_command(4), &["are damaged"]).await;
        assert!(table.exists());
        for index in 0..4 {
            run_successfully(&workspace, &build_command(index)).await;
        }
        assert_refused(&workspace, &build_command(0), &["its data is newer"]).await;
        check_cluster_jobs(workspace, answers).await;
    }
}

const BACKUP_COMMAND: &str = "ledger backup --config cluster/ledger-0-0/node.toml --output backup";

/// Unpacks the fixture, and adopts it if its release had no cluster record.
async fn extract_with_record(release: &str) -> (Workspace, Answers) {
    let (workspace, answers) = extract_fixture(release).await;
    if !release.starts_with("28eb9ef9") {
        run_successfully(&workspace, "authority adopt --directory cluster/authority").await;
    }
    (workspace, answers)
}

async fn adopt_fixture(release: &str) -> (Workspace, Answers) {
    let (workspace, answers) = extract_with_record(release).await;
    // The certificates of a fixture may have expired.
    run_successfully(&workspace, "authority renew --directory cluster/authority").await;
    let names = [0, 1, 2, 3, 4]
        .map(|index| format!("cluster/ledger-0-{index}"))
        .join(" ");
    run_successfully(
        &workspace,
        &format!("install --bundle cluster/authority/public {names}"),
    )
    .await;
    (workspace, answers)
}

/// Erases all replicas, recovers the shard from `backup/`, and returns the last command's output.
async fn restore_replicas(workspace: &Workspace) -> String {
    for index in 0..5 {
        fs::remove_dir_all(workspace.join(format!("cluster/ledger-0-{index}/data"))).unwrap();
    }
    restore_shard(&workspace.join("cluster"), 0, "../backup", [0, 1, 2]).await
}

#[tokio::test]
async fn a_released_recovery_id_and_its_cursors_stay_valid() {
    let (workspace, answers) = extract_fixture("1ae7cd0/recovered").await;
    let (up, _webhook) = start_fixture(&workspace).await;
    let released_id = answers.accounts[&BankId(0)]["recovery_id"]
        .as_str()
        .unwrap();
    let account: Value = up.desk.fetch_json("/v1/account").await;
    assert_eq!(account["recovery_id"], released_id);
    // That release's cursors after the first job, from after and from before its recoveries.
    for (id, expected) in [(released_id, 200), ("0000000000000000", 409)] {
        let page = up.desk.build_read(&format!("/v1/checks?cursor=v1-1.{id}"));
        assert_eq!(page.send().await.unwrap().status(), expected);
    }
}

#[tokio::test]
async fn a_backup_that_a_released_restore_abandoned_is_refused() {
    let (workspace, _) = adopt_fixture("1ae7cd0/abandoned").await;
    let directory = workspace.join("cluster");
    let build_consent = |backup| {
        let data_directory = directory.join("ledger-0-0/data");
        fs::remove_dir_all(&data_directory).unwrap();
        fs::create_dir(&data_directory).unwrap();
        format!(
            "ledger consent --config ledger-0-0/node.toml --backup backup-{backup} --output {backup}.json --accept-data-loss"
        )
    };
    let command = build_consent("abandoned");
    assert_refused(&directory, &command, &["abandoned timeline"]).await;
    for backup in ["kept", "current"] {
        run_successfully(&directory, &build_consent(backup)).await;
    }
}

#[tokio::test]
async fn released_ledger_data_is_refused_in_another_shard() {
    let (workspace, _) = adopt_fixture("1ae7cd0/grown").await;
    assign_ephemeral_ports(&workspace, "ledger:0:0");
    let arguments =
        "--config cluster/ledger-0-0/node.toml --data-directory cluster/ledger-1-0/data";
    for command in ["node", "ledger backup --output mislabelled"] {
        let command = format!("{command} {arguments}");
        assert_refused(&workspace, &command, &["holds the data of shard 1"]).await;
    }
}

/// The data of those releases names no cluster. The last two have no `identity.v1` either.
#[tokio::test]
async fn released_ledger_data_is_refused_in_another_cluster() {
    for release in ["1ae7cd0", "b509b2b", "1cbca2c"] {
        let foreign = tempfile::tempdir().unwrap();
        let data_directory = foreign.path().join("data");
        let (workspace, _) = extract_fixture(release).await;
        fs::rename(workspace.join("cluster/ledger-0-0/data"), &data_directory).unwrap();
        drop(workspace);
        let (workspace, _) = adopt_fixture("b509b2b/redelivered").await;
        assign_ephemeral_ports(&workspace, "ledger:0:0");
        let _created =
            LocalCluster::create(&workspace.join("created"), &build_small_options()).unwrap();
        for cluster in ["cluster", "created"] {
            for command in ["node", "ledger backup --output foreign-backup"] {
                let command = format!(
                    "{command} --config {cluster}/ledger-0-0/node.toml --data-directory {}",
                    data_directory.display()
                );
                assert_refused(&workspace, &command, &["another cluster", "group keys"]).await;
                fs::remove_file(data_directory.join("cluster-record.json")).ok();
            }
        }
    }
}

#[tokio::test]
async fn a_released_backup_is_restored_whole() {
    for release in ["b509b2b", "1ae7cd0", "28eb9ef9"] {
        let (workspace, answers) = adopt_fixture(release).await;
        restore_replicas(&workspace).await;
        let (up, _webhook) = start_fixture(&workspace).await;
        for job in answers
            .jobs
            .iter()
            .filter(|job| job.callback_body.is_some())
        {
            check_job(&up, job, &answers.jwks).await;
        }
    }
}

#[tokio::test]
async fn a_backup_reports_the_time_of_its_contents() {
    let (workspace, answers) = adopt_fixture("b509b2b/redelivered").await;
    let output = run_successfully(&workspace, BACKUP_COMMAND).await;
    let time = output.split_whitespace().last().unwrap();
    let parse_time = |value| serde_json::from_value::<Timestamp>(value).unwrap();
    let last_decision = parse_time(answers.jobs.last().unwrap().document["decided_at"].clone());
    let running_period = last_decision..last_decision.add_ms(120_000);
    assert!(
        running_period.contains(&parse_time(json!(time))),
        "{output}"
    );
    assert!(restore_replicas(&workspace).await.contains(time));
}

#[tokio::test]
async fn a_damaged_table_is_neither_backed_up_nor_restored() {
    let (workspace, _) = adopt_fixture("b509b2b").await;
    // The release hashed whatever it copied.
    let backup_directory = workspace.join("backup");
    let table = damage_table(&backup_directory.join("terminal"));
    let manifest_path = backup_directory.join("backup.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&manifest_path).unwrap()).unwrap();
    let name = table
        .strip_prefix(&backup_directory)
        .unwrap()
        .to_str()
        .unwrap();
    manifest["files"][name] = json!(blake3::hash(&fs::read(&table).unwrap()).to_string());
    fs::write(manifest_path, manifest.to_string()).unwrap();
    fs::create_dir(workspace.join("new")).unwrap();
    let consent = "ledger consent --config cluster/ledger-0-0/node.toml --data-directory new --backup backup --output consent.json --accept-data-loss";
    assert_refused(&workspace, consent, &["the terminal store is corrupt"]).await;

    fs::remove_dir_all(&backup_directory).unwrap();
    damage_table(&workspace.join("cluster/ledger-0-0/data/terminal"));
    assert_refused(&workspace, BACKUP_COMMAND, &["back up another replica"]).await;
    run_successfully(
        &workspace,
        &BACKUP_COMMAND.replace("ledger-0-0", "ledger-0-1"),
    )
    .await;
}

async fn check_cluster_jobs(workspace: Workspace, answers: Answers) {
    let (mut up, webhook) = start_fixture(&workspace).await;
    check_callbacks(&answers.jobs, &webhook).await;
    check_history(&up, &answers).await;
    assert_eq!(up.desk.fetch_jwks().await, answers.jwks);
    for job in &answers.jobs {
        check_job(&up, job, &answers.jwks).await;
    }
    let new_document = up
        .desk
        .run_check("new", &build_request("123-45-6789"))
        .await;
    assert_approved(&new_document, &answers.jwks);

    // An empty replica gets the released entries from a peer, and the others read both versions.
    assert!(up.end_with(Signal::TERM).await.success());
    fs::remove_dir_all(workspace.join("cluster/ledger-0-0/data")).unwrap();
    (up, _) = start_fixture(&workspace).await;
    for job in &answers.jobs {
        check_job(&up, job, &answers.jwks).await;
    }
    let document = up.desk.wait_until_terminal(new_document.job_id).await;
    assert_eq!(document, new_document);
}

/// Counts the contributions in the audit log of `bank-01` whose digest is in `digests`. A leader can ask both
/// agents for one job, which costs one unit, so a job counts as often as it does at either agent.
fn count_contributions(workspace: &Workspace, digests: &str) -> usize {
    let directories =
        ["bank-01", "bank-01-1"].map(|agent| workspace.join(format!("cluster/{agent}/data")));
    let mut job_counts = BTreeMap::<String, [usize; 2]>::new();
    for (index, directory) in (directories.iter().enumerate()).filter(|(_, path)| path.exists()) {
        (crate::agents::export_audit_log(directory).lines())
            .map(|line| serde_json::from_str::<Value>(line).unwrap())
            .filter(|record| record["outcome"] == "contributed")
            .filter(|record| digests.contains(record["borrower_digest"].as_str().unwrap()))
            .for_each(|record| {
                job_counts.entry(record["job_id"].to_string()).or_default()[index] += 1
            });
    }
    job_counts
        .values()
        .map(|[first, second]| first.max(second))
        .sum()
}

#[tokio::test]
async fn released_budgets_and_audit_digests_match() {
    for release in RELEASES {
        check_released_budgets(release).await;
    }
}

#[tokio::test]
async fn released_budgets_of_two_agents_under_an_id_format_match() {
    for fixture in ["1ae7cd0/formatted", "28eb9ef9/held"] {
        check_released_budgets(fixture).await;
    }
}

async fn check_released_budgets(release: &str) {
    let (workspace, answers) = extract_fixture(release).await;
    let (up, _) = start_fixture(&workspace).await;
    let contributor = up.manifest.get_bank(BankId(1)).unwrap();
    for budget in &answers.budgets {
        let borrower_id = &budget.borrower_id;
        let request = build_request(borrower_id);
        for index in 0..budget.remaining_query_count {
            let key = format!("new {borrower_id} {index}");
            let document = up.desk.run_check(&key, &request).await;
            document.verify(&answers.jwks).unwrap();
            assert!(!document.verdict.unwrap().exposure_ok, "{borrower_id}");
        }
        let excess = (up.desk).build_submission(&format!("excess {borrower_id}"), &request);
        let refusal = excess.send().await.unwrap();
        assert_eq!(refusal.status(), 424, "{borrower_id}");
        assert!(refusal.text().await.unwrap().contains("budget"));

        let query = (build_client().post(format!("{}/v1/borrower-digest", contributor.url)))
            .bearer_auth(contributor.api_token.expose())
            .json(&json!({ "borrower_id": borrower_id }));
        let digests = query.send().await.unwrap().text().await.unwrap();
        assert!(digests.contains(&budget.borrower_digest), "{borrower_id}");
        assert_eq!(
            count_contributions(&workspace, &digests),
            budget.used_query_count + budget.remaining_query_count,
            "{borrower_id}"
        );
    }
}

#[tokio::test]
async fn released_documents_verify_offline() {
    for release in RELEASES {
        check_released_documents(release).await;
    }
}

async fn check_released_documents(release: &str) {
    let (workspace, answers) = extract_fixture(release).await;
    let jwks = serde_json::to_vec(&answers.jwks).unwrap();
    fs::write(workspace.join("jwks.json"), jwks).unwrap();
    for job in (answers.jobs.iter()).filter(|job| job.document.get("receipt").is_some()) {
        fs::write(workspace.join("job.json"), job.document.to_string()).unwrap();
        run_successfully(&workspace, "verify --jwks jwks.json job.json").await;
    }
}

#[tokio::test]
async fn released_authority_accepts_a_released_join_request() {
    for release in RELEASES {
        check_released_authority(release).await;
    }
}

async fn check_released_authority(release: &str) {
    let (workspace, _) = extract_with_record(release).await;
    for arguments in [
        "authority replace --directory cluster/authority replacement/requests/worker-1-0.json",
        "install --bundle cluster/authority/public replacement/worker-1-0 cluster/bank-00",
    ] {
        run_successfully(&workspace, arguments).await;
    }
}

#[tokio::test]
async fn worker_stops_at_a_key_file_of_a_newer_release() {
    let (workspace, _) = extract_fixture(RELEASES[0]).await;
    run_successfully(&workspace, "authority adopt --directory cluster/authority").await;
    // Opening installs the record.
    let _cluster = LocalCluster::open(&workspace.join("cluster")).unwrap();
    assign_ephemeral_ports(&workspace, "worker:0:0");
    let path = workspace.join("cluster/worker-0-0/data/key-share");
    let body = b"\x03an encoding of version 3";
    let newer_file = [&body[..], blake3::hash(body).as_bytes()].concat();
    fs::write(&path, &newer_file).unwrap();
    let arguments = "node --config cluster/worker-0-0/node.toml";
    assert_refused(&workspace, arguments, &["key-share", "format version 3"]).await;
    assert_eq!(fs::read(&path).unwrap(), newer_file);
}
