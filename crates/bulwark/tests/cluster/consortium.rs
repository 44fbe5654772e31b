//! A check that asks every bank goes ahead without one that cannot answer, and is then never approved.

use std::{fs, path::Path, time::Duration};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_messages::document::JobDocument;
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    verdict::Verdict,
};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::{Value, json};

use crate::support::{
    CSV_HEADER, TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::{Desk, build_request},
    run_successfully, wait_for_fault, wait_until,
};

/// The only bank that is owed anything, by [`DEBTOR`].
const LENDER: BankId = BankId(2);
const DEBTOR: &str = "debtor";
const TIMEOUT_MS: u64 = 6000;
const COLLECTION_TIME: Duration = Duration::from_millis(TIMEOUT_MS * 2 / 3);

struct Fixture {
    cluster: LocalCluster,
    desk: Desk,
    workspace: Workspace,
}

fn build_consortium_request(borrower_id: &str, timeout_ms: u64) -> Value {
    let mut request = build_request(borrower_id);
    request.as_object_mut().unwrap().remove("contributors");
    request["timeout_ms"] = timeout_ms.into();
    request
}

fn generate_key() -> String {
    rand::random::<u64>().to_string()
}

impl Fixture {
    async fn start(options: ClusterOptions) -> Self {
        let workspace = Workspace::acquire().await;
        let book = format!("{CSV_HEADER}{DEBTOR},40000000,0,300000\n");
        fs::write(workspace.join(format!("{LENDER}.csv")), book).unwrap();
        let options = ClusterOptions {
            positions_directory: Some(workspace.to_owned()),
            ..options
        };
        let cluster = workspace.start_cluster(options).await;
        Self {
            desk: connect_desk(&cluster),
            cluster,
            workspace,
        }
    }

    fn pause_agent(&self, bank: BankId) {
        (self.cluster.pause_process(NodeId::Agent(bank.into()))).unwrap();
    }

    fn resume_agent(&self, bank: BankId) {
        (self
            .cluster
            .signal_process(NodeId::Agent(bank.into()), Signal::CONT))
        .unwrap();
    }

    /// Returns the document, which verifies with its request.
    async fn run_check(&self, borrower_id: &str, timeout_ms: u64) -> JobDocument {
        let request = build_consortium_request(borrower_id, timeout_ms);
        let document = self.desk.run_check(&generate_key(), &request).await;
        let (jwks, request) = (
            self.desk.fetch_jwks().await,
            serde_json::from_value(request),
        );
        (document.verify_with_request(&jwks, &request.unwrap(), None)).unwrap();
        document
    }

    async fn assert_debtor_declined(&self, timeout_ms: u64) {
        let document = self.run_check(DEBTOR, timeout_ms).await;
        assert_eq!(document.missing_contributors, Some(Vec::new()));
        let verdict = document.verdict.unwrap();
        assert_eq!((verdict.complete, verdict.dti_ok), (Some(true), false));
    }

    async fn assert_lender_missing(&self) -> JobDocument {
        let document = self.run_check(DEBTOR, TIMEOUT_MS).await;
        assert_eq!(document.missing_contributors, Some(vec![LENDER]));
        let expected = Verdict {
            approved: false,
            complete: Some(false),
            dti_ok: true,
            exposure_ok: true,
            stress_ok: true,
        };
        assert_eq!(document.verdict, Some(expected));
        document
    }

    /// Returns the status and the problem document of a request that must be refused.
    async fn fetch_problem(&self, request: &Value) -> (u16, Value) {
        let submission = self.desk.build_submission(&generate_key(), request);
        let response = submission.send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    async fn assert_failed(&self, request: &Value, expected_reason: &str) -> Value {
        let (status, problem) = self.fetch_problem(request).await;
        assert_eq!((status, &problem["reason"]), (424, &expected_reason.into()));
        problem
    }
}

/// A job that waited for the missing bank has at most a third of its timeout left.
fn has_waited(document: &JobDocument) -> bool {
    document.deadline.get_ms_since(document.decided_at.unwrap()) <= TIMEOUT_MS / 3
}

#[tokio::test]
async fn dead_or_paused_bank_is_missing_until_it_recovers() {
    let options = ClusterOptions {
        max_query_count: Some(1000),
        ..build_small_options()
    };
    let fixture = Fixture::start(options).await;
    let (cluster, agent) = (&fixture.cluster, NodeId::Agent(LENDER.into()));
    assert!(
        fixture
            .run_check("b-1", 20_000)
            .await
            .verdict
            .unwrap()
            .approved
    );
    for is_dead in [true, false] {
        fixture.assert_debtor_declined(20_000).await;
        match is_dead {
            true => cluster.kill_process(agent).unwrap(),
            false => fixture.pause_agent(LENDER),
        }
        assert!(has_waited(&fixture.assert_lender_missing().await));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(!has_waited(&fixture.assert_lender_missing().await));

        let mut named_request = build_consortium_request(DEBTOR, 1000);
        named_request["contributors"] = json!(["bank-00", "bank-01", "bank-02"]);
        fixture.assert_failed(&named_request, "no_answer").await;

        // A check with a longer timeout still waits for the bank.
        tokio::join!(fixture.assert_debtor_declined(60_000), async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            match is_dead {
                true => drop(cluster.spawn_process(agent).unwrap()),
                false => fixture.resume_agent(LENDER),
            }
        });
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        fixture.assert_debtor_declined(TIMEOUT_MS).await;
    }
}

#[tokio::test]
async fn idle_time_after_a_late_check_causes_no_refusal() {
    let fixture = Fixture::start(build_small_options()).await;
    fixture.assert_debtor_declined(20_000).await;
    fixture.pause_agent(LENDER);
    fixture.assert_lender_missing().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut request = build_consortium_request("b-1", 1000);
    request["contributors"] = json!([LENDER]);
    fixture.assert_failed(&request, "no_answer").await;
}

#[tokio::test]
async fn bank_that_answers_within_two_thirds_of_the_timeout_contributes() {
    let fixture = Fixture::start(build_small_options()).await;
    fixture.pause_agent(LENDER);
    tokio::join!(fixture.assert_debtor_declined(TIMEOUT_MS), async {
        tokio::time::sleep(COLLECTION_TIME * 3 / 4).await;
        fixture.resume_agent(LENDER);
    });
}

#[tokio::test]
async fn bank_reports_its_own_outage_and_a_second_outage_is_424() {
    let fixture = Fixture::start(build_small_options()).await;
    let path = fixture.workspace.join(format!("{LENDER}.csv"));
    fs::write(path, "damaged\n").unwrap();
    wait_until("the lender refuses its book", async || {
        let document = fixture.run_check(&generate_key(), 20_000).await;
        document.missing_contributors == Some(vec![LENDER])
    })
    .await;
    let document = fixture.assert_lender_missing().await;
    assert!(!has_waited(&document));

    let jwks = fixture.desk.fetch_jwks().await;
    for (name, value) in [("job.json", json!(document)), ("jwks.json", json!(jwks))] {
        fs::write(fixture.workspace.join(name), value.to_string()).unwrap();
    }
    let output = run_successfully(&fixture.workspace, "verify --jwks jwks.json job.json").await;
    assert!(output.contains(": incomplete (") && output.contains("all banks but bank-02"));

    fixture.pause_agent(BankId(1));
    let request = build_consortium_request(DEBTOR, 1000);
    let problem = fixture.assert_failed(&request, "source_unavailable").await;
    assert!(
        problem["detail"]
            .to_string()
            .contains("at most 1 may be missing")
    );
}

#[tokio::test]
async fn incomplete_checks_cost_budget_and_an_exhausted_one_is_424() {
    let options = ClusterOptions {
        max_query_count: Some(3),
        ..build_small_options()
    };
    let fixture = Fixture::start(options).await;
    fixture
        .cluster
        .stop_process(NodeId::Agent(LENDER.into()))
        .await;
    for _ in 0..3 {
        fixture.assert_lender_missing().await;
    }
    // Past their deadlines, the ledger is asked whether the three units can be refunded.
    tokio::time::sleep(Duration::from_millis(TIMEOUT_MS)).await;
    let request = build_consortium_request(DEBTOR, TIMEOUT_MS);
    let problem = fixture.assert_failed(&request, "budget_exhausted").await;
    assert_eq!(problem["bank"], "bank-01");
    fixture
        .cluster
        .spawn_process(NodeId::Agent(LENDER.into()))
        .unwrap();
    fixture.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    // Now the exhausted bank alone would be few enough to go ahead without.
    fixture.assert_failed(&request, "budget_exhausted").await;
}

#[tokio::test]
async fn consortium_can_require_that_every_bank_is_asked() {
    let mut options = build_small_options();
    options.settings.require_consortium_wide = Some(true);
    let fixture = Fixture::start(options).await;
    let (status, problem) = fixture.fetch_problem(&build_request(DEBTOR)).await;
    assert_eq!((status, &problem["field"]), (422, &"contributors".into()));
    fixture.assert_debtor_declined(20_000).await;
}

#[tokio::test]
async fn bank_that_no_replica_can_connect_to_is_missing_and_not_ready() {
    let fixture = Fixture::start(build_small_options()).await;
    let (cluster, agent) = (&fixture.cluster, NodeId::Agent(LENDER.into()));
    let process = cluster.get_process(agent).unwrap();
    let config = fs::read_to_string(&process.config_file).unwrap();
    let restart_with = async |config: &str| {
        cluster.stop_process(agent).await;
        fs::write(&process.config_file, config).unwrap();
        cluster.spawn_process(agent).unwrap();
    };
    restart_with(&config.replace(&format!("\"{}\"", process.address), "\"127.0.0.1:0\"")).await;
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "degraded\nreachability: ").await;
    fixture.assert_lender_missing().await;

    restart_with(&config).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    fixture.assert_debtor_declined(20_000).await;
}

/// Makes each `open` of `path` block, as on a file system that hangs.
fn replace_with_fifo(path: &Path) {
    let fifo_path = path.with_extension("fifo");
    mkfifoat(CWD, &fifo_path, Mode::RUSR | Mode::WUSR).unwrap();
    fs::rename(fifo_path, path).unwrap();
}

#[tokio::test]
async fn bank_whose_book_hangs_is_missing() {
    let fixture = Fixture::start(build_small_options()).await;
    replace_with_fifo(&fixture.workspace.join(format!("{LENDER}.csv")));
    assert!(has_waited(&fixture.assert_lender_missing().await));
}

#[tokio::test]
async fn bank_whose_budget_store_fails_or_hangs_is_missing_and_not_ready() {
    let fixture = Fixture::start(build_small_options()).await;
    let (cluster, agent) = (&fixture.cluster, NodeId::Agent(LENDER.into()));
    let path = (cluster.get_process(agent).unwrap().data_directory).join("journal/index/manifest");
    cluster.stop_process(agent).await;
    // A link to itself cannot be opened.
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    cluster.spawn_process(agent).unwrap();
    fixture.assert_lender_missing().await;
    // The next attempt to open the journal blocks its thread, as a stalled sync does.
    replace_with_fifo(&path);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(has_waited(&fixture.assert_lender_missing().await));
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "degraded\njournal: ").await;
}

#[tokio::test]
async fn bank_whose_running_agent_has_no_share_of_the_budget_is_missing() {
    let options = ClusterOptions {
        agents_per_bank: 2,
        max_query_count: Some(1),
        ..build_small_options()
    };
    let fixture = Fixture::start(options).await;
    let [first, second] = [0, 1].map(|index| {
        NodeId::Agent(AgentId {
            bank: LENDER,
            index,
        })
    });
    // The first agent stops while it is detached, so the second cannot fence it.
    fixture.cluster.stop_process(second).await;
    assert_eq!(
        fixture
            .run_check("b-1", TIMEOUT_MS)
            .await
            .missing_contributors,
        Some(Vec::new())
    );
    fixture.cluster.stop_process(first).await;
    crate::agents::start_agent(&fixture.cluster, second).await;
    fixture.assert_lender_missing().await;
}

#[tokio::test]
async fn paused_submitter_blames_no_bank_that_has_answered() {
    let fixture = Fixture::start(build_small_options()).await;
    let mut request = build_consortium_request(DEBTOR, 3000);
    request["contributors"] = json!([LENDER]);
    for _ in 0..3 {
        fixture.pause_agent(LENDER);
        let ((status, body), ()) = tokio::join!(fixture.fetch_problem(&request), async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            fixture.pause_agent(BankId(0));
            tokio::time::sleep(Duration::from_millis(50)).await;
            fixture.resume_agent(LENDER);
            tokio::time::sleep(Duration::from_secs(2)).await;
            fixture.resume_agent(BankId(0));
        });
        assert_ne!(status, 424, "{body}");
    }
}
