//! A job costs one unit of query budget, and only time or the ledger's proof returns it.

use std::{fs, time::Duration};

use bulwark_deploy::{Authority, ClusterOptions, Launcher, LocalCluster};
use bulwark_harness::shim::{ShimControl, ShimState, install_library};
use bulwark_types::{
    ids::{GroupId, NodeId},
    job::FailureReason,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::{
    agents::read_audit_log,
    known_bugs::run_on_cluster,
    membership::{generate_keys, plan_agent, revise_topology},
    revisions::install_selectively,
    support::{
        BINARY, CSV_HEADER, QUERY_COUNT, TIMEOUT, Workspace, assert_refused, build_client,
        build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        fetch_metric, parse_node,
        recovery::{back_up_replica, recover_shard},
        run_successfully, wait_for_fault, wait_until,
    },
};

/// Submits until the answer is neither 429 nor 503, and returns the problem unless that is 202.
pub async fn submit_until_decided(desk: &Desk, key: &str, request: &Value) -> Result<Value, Value> {
    let mut result = None;
    wait_until("the submission is decided", async || {
        let response = desk.build_submission(key, request).send().await.unwrap();
        let status = response.status().as_u16();
        let body = response.json().await.unwrap();
        result = Some(if status == 202 { Ok(body) } else { Err(body) });
        !matches!(status, 429 | 503)
    })
    .await;
    result.unwrap()
}

/// Runs new checks of `borrower_id` until one is refused. Returns their number and the 424's reason.
async fn exhaust_budget(desk: &Desk, key_prefix: &str, borrower_id: &str) -> (usize, String) {
    repeat_until_refused(desk, key_prefix, &build_request(borrower_id)).await
}

/// Like [`exhaust_budget`], at `bank-01` alone. Another contributor would hold a unit for each refused check.
pub async fn exhaust_budget_of_one_bank(
    desk: &Desk,
    key_prefix: &str,
    borrower_id: &str,
) -> (usize, String) {
    let mut request = build_request(borrower_id);
    (request["contributors"], request["timeout_ms"]) = (json!(["bank-01"]), json!(6000));
    repeat_until_refused(desk, key_prefix, &request).await
}

pub async fn repeat_until_refused(
    desk: &Desk,
    key_prefix: &str,
    request: &Value,
) -> (usize, String) {
    for count in 0..=QUERY_COUNT {
        let key = format!("{key_prefix} {count}");
        match submit_until_decided(desk, &key, request).await {
            Ok(job) => {
                let job_id = job["job_id"].as_str().unwrap().parse().unwrap();
                assert!(desk.wait_until_terminal(job_id).await.verdict.is_some());
            }
            Err(problem) => return (count, problem["reason"].as_str().unwrap().to_owned()),
        }
    }
    panic!("{request} has more than {QUERY_COUNT} queries");
}

/// Uses up the budget for `borrower_id` at `bank-01`, and returns the number of verdicts.
pub async fn count_verdicts(desk: &Desk, borrower_id: &str) -> usize {
    let key_prefix = rand::random::<u64>().to_string();
    (exhaust_budget_of_one_bank(desk, &key_prefix, borrower_id).await).0
}

/// Restarts the agent of `bank-01` without `path` in its data directory.
async fn restart_without_directory(cluster: &LocalCluster, path: &str) {
    let agent = parse_node("bank:bank-01");
    cluster.stop_process(agent).await;
    fs::remove_dir_all(
        cluster
            .get_process(agent)
            .unwrap()
            .data_directory
            .join(path),
    )
    .unwrap();
    start_agent(cluster, agent).await;
}

async fn start_agent(cluster: &LocalCluster, agent: NodeId) {
    cluster.spawn_process(agent).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn attempts_while_a_contributor_is_down_cost_no_budget() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-02"));
    cluster.stop_process(agent).await;
    let mut request = build_request("b-1");
    request["timeout_ms"] = 1500.into();
    for index in 0..QUERY_COUNT {
        let result = submit_until_decided(&desk, &format!("attempt {index}"), &request).await;
        assert_eq!(result.unwrap_err()["reason"], "no_answer");
    }
    start_agent(&cluster, agent).await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let expected = (QUERY_COUNT, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "new", "b-1").await, expected);
    let metric = "bulwark_agent_refunded_queries_total";
    assert!(fetch_metric(&cluster, parse_node("bank:bank-01"), metric).await > 0.0);
}

/// The figure of `docs/concepts/query-budget.md`: `dti_ok` and `stress_ok` are two thresholds on one payment.
#[tokio::test]
async fn default_budget_locates_a_payment_within_185_dollars() {
    const PAYMENT_CENTS: u64 = 312_345;
    let workspace = Workspace::acquire().await;
    let directory = workspace.join("positions");
    fs::create_dir(&directory).unwrap();
    let book = format!("{CSV_HEADER}b-1,100,0,{PAYMENT_CENTS}\n");
    fs::write(directory.join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory),
        max_query_count: None,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    // The payment is above `low_cents`, by at most `width_cents`.
    let (mut low_cents, mut width_cents) = (0, 500_000u64);
    let mut request = build_request("b-1");
    loop {
        // Without variable-rate debt, the two tests allow payments of 43% and 44% of the income.
        let step_cents = width_cents.div_ceil(3);
        let application = &mut request["application"];
        application["monthly_income_cents"] = json!(100 * step_cents);
        application["monthly_payment_cents"] = json!((42 * step_cents).saturating_sub(low_cents));
        let Ok(job) = submit_until_decided(&desk, &step_cents.to_string(), &request).await else {
            break;
        };
        let job_id = job["job_id"].as_str().unwrap().parse().unwrap();
        let verdict = desk.wait_until_terminal(job_id).await.verdict.unwrap();
        low_cents += step_cents * (u64::from(!verdict.dti_ok) + u64::from(!verdict.stress_ok));
        width_cents = step_cents;
        assert!((low_cents + 1..=low_cents + width_cents).contains(&PAYMENT_CENTS));
    }
    assert_eq!(width_cents / 100, 185);
}

#[tokio::test]
async fn unusable_amount_costs_one_unit_in_total_and_an_unreadable_book_none() {
    let workspace = Workspace::acquire().await;
    let directory = workspace.join("positions");
    let replace_book = |rows: &str| {
        fs::write(workspace.join("book.new"), format!("{CSV_HEADER}{rows}")).unwrap();
        fs::rename(workspace.join("book.new"), directory.join("bank-01.csv")).unwrap();
    };
    let (valid_rows, unreadable_rows) = ("b-1,100,0,1\nb-2,1,0,1\nb-3,1,0,1\n", "\"b-1,1,0,1\n");
    fs::create_dir(&directory).unwrap();
    replace_book(&valid_rows.replace("100,0,1", "100,0,"));
    let options = ClusterOptions {
        positions_directory: Some(directory.clone()),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let mut request = build_request("b-1");
    request["timeout_ms"] = 5000.into();
    for index in 0..QUERY_COUNT {
        let document = desk.run_check(&format!("unusable {index}"), &request).await;
        assert_eq!(document.error, Some(FailureReason::InputOutOfRange));
    }
    for (agent, expected_count) in [("bank:bank-01", QUERY_COUNT), ("bank:bank-02", 0)] {
        let metric = "bulwark_agent_unusable_contributions_total";
        let count = fetch_metric(&cluster, parse_node(agent), metric).await;
        assert_eq!(count, expected_count as f64, "{agent}");
    }
    replace_book(valid_rows);
    tokio::time::sleep(Duration::from_secs(5)).await;
    let expected = (QUERY_COUNT - 1, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "fixed", "b-1").await, expected);

    request["contributors"] = json!(["bank-01"]);
    replace_book(unreadable_rows);
    let result = submit_until_decided(&desk, "excess", &request).await;
    assert_eq!(result.unwrap_err()["reason"], "budget_exhausted");
    request["borrower_id"] = "b-2".into();
    for index in 0..QUERY_COUNT {
        let result = submit_until_decided(&desk, &format!("unreadable {index}"), &request).await;
        assert_eq!(result.unwrap_err()["reason"], "source_unavailable");
    }
    replace_book(valid_rows);
    let expected = (QUERY_COUNT, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "new", "b-2").await, expected);
}

#[tokio::test]
async fn all_spellings_share_one_budget_and_one_audit_digest() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    for (index, spelling) in ["b-7", "B-7", "ｂ-７"].into_iter().enumerate() {
        (desk.run_check(&index.to_string(), &build_request(spelling))).await;
    }
    let expected = (QUERY_COUNT - 3, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "new", "B-7").await, expected);

    let bank = &cluster.get_manifest().banks[1];
    let query = (build_client().post(format!("{}/v1/borrower-digest", bank.url)))
        .bearer_auth(bank.api_token.expose())
        .json(&json!({"borrower_id": "B-7"}));
    let response: Value = query.send().await.unwrap().json().await.unwrap();
    let text = read_audit_log(&cluster, parse_node("bank:bank-01"));
    assert!(text.lines().count() >= QUERY_COUNT);
    for line in text.lines() {
        let record: Value = serde_json::from_str(line).unwrap();
        assert_eq!(record["borrower_digest"], response["borrower_digest"]);
    }
}

#[tokio::test]
async fn ids_that_differ_only_in_punctuation_share_one_budget() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    for (borrower_id, expected_count) in [
        ("b-7-1", QUERY_COUNT),
        ("b_7-1", 0),
        ("b7.1", 0),
        ("b-71", QUERY_COUNT),
    ] {
        let expected = (expected_count, "budget_exhausted".into());
        assert_eq!(
            exhaust_budget(&desk, borrower_id, borrower_id).await,
            expected
        );
    }
}

#[tokio::test]
async fn change_of_the_id_format_restores_no_query() {
    let build_format = |pattern| serde_json::from_value(json!({"pattern": pattern})).unwrap();
    let (workspace, mut options) = (Workspace::acquire().await, build_small_options());
    options.settings.borrower_id_format = build_format("[0-9]{3}-[0-9]{2}-[0-9]{4}");
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    assert_eq!(count_verdicts(&desk, "123-45-6789").await, QUERY_COUNT);
    let mut settings = cluster.get_topology().settings.clone();
    settings.borrower_id_format = build_format("[0-9]{3}-?[0-9]{2}-?[0-9]{4}");
    let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
    authority.change_settings(settings).unwrap();
    cluster.reload_topology().unwrap();
    install_selectively(&cluster, |_| true).await;
    for spelling in ["123456789", "123-45-6789"] {
        let result = exhaust_budget_of_one_bank(&desk, spelling, spelling).await;
        assert_eq!(result, (0, "budget_exhausted".into()));
    }
    restart_without_directory(&cluster, "journal/index").await;
    let result = exhaust_budget_of_one_bank(&desk, "rebuilt", "123456789").await;
    assert_eq!(result, (0, "budget_exhausted".into()));
}

#[tokio::test]
async fn upgraded_budget_store_contains_its_id_format() {
    let (workspace, mut options) = (Workspace::acquire().await, build_small_options());
    options.settings.borrower_id_format =
        serde_json::from_value(json!({"pattern": "[0-9]{3}-[0-9]{2}-[0-9]{4}"})).unwrap();
    let cluster = LocalCluster::create(&workspace.join("cluster"), &options).unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/released/b509b2b/cluster.tar.gz"
    );
    let mut command = std::process::Command::new("tar");
    command.args([
        "--no-same-owner",
        "-xzf",
        archive,
        "./cluster/bank-01/data/query-budget",
    ]);
    assert!(command.current_dir(&*workspace).status().unwrap().success());
    cluster.start(Launcher::new(BINARY), TIMEOUT).await.unwrap();
    let read_format = |bank| {
        let path = workspace.join(format!("cluster/{bank}/data/query-budget/former-format"));
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    };
    assert_eq!(
        ["bank-01", "bank-02"].map(read_format),
        [options.settings.borrower_id_format, None]
    );
}

#[tokio::test]
async fn idempotency_conflict_costs_no_budget() {
    const TIMEOUT_MS: u64 = 10_000;
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, mut request) = (connect_desk(&cluster), build_request("b-1"));
    request["timeout_ms"] = json!(TIMEOUT_MS);
    desk.submit_check("key", &request).await;
    request["borrower_id"] = json!("b-2");
    (desk.assert_unprocessable("key", &request, "idempotency_conflict")).await;
    tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 2000)).await;
    assert_eq!(count_verdicts(&desk, "b-2").await, QUERY_COUNT);
    assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT - 1);
}

#[tokio::test]
async fn overlapping_repeats_each_get_their_retry_delay() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, mut request) = (connect_desk(&cluster), build_request("b-1"));
    assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
    (request["contributors"], request["timeout_ms"]) = (json!(["bank-01"]), json!(20_000));
    // The pause keeps the first request in flight. The others get later deadlines.
    let agent = parse_node("bank:bank-01");
    cluster.pause_process(agent).unwrap();
    let submit_after = async |delay_ms| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        submit_until_decided(&desk, "repeat", &request).await
    };
    let resume_agent = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        (cluster.signal_process(agent, rustix::process::Signal::CONT)).unwrap();
    };
    let (first, second, ()) = tokio::join!(submit_after(0), submit_after(20), resume_agent);
    for problem in [first, second].map(Result::unwrap_err) {
        assert!(problem["retry_after_ms"].is_u64(), "{problem}");
    }
}

#[tokio::test]
async fn replacement_of_the_budget_store_restores_no_query() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-01"));
    assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
    cluster.stop_process(agent).await;
    let directory = cluster.get_process(agent).unwrap().data_directory;
    fs::remove_dir_all(directory.join("journal/index")).unwrap();
    start_agent(&cluster, agent).await;
    assert_eq!(count_verdicts(&desk, "b-2").await, QUERY_COUNT);
    assert_eq!(count_verdicts(&desk, "b-1").await, 0);
}

/// See `journal/bugs/budget-store-deletion-restores-budgets.md`.
#[tokio::test]
#[should_panic(expected = "LEAK20: an empty data directory has restored the budget")]
async fn loss_of_the_data_directory_restores_no_query() {
    let verdict_count = run_on_cluster(build_small_options(), async |cluster| {
        let desk = connect_desk(cluster);
        assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
        restart_without_directory(cluster, "").await;
        count_verdicts(&desk, "b-1").await
    })
    .await;
    assert_eq!(
        verdict_count, 0,
        "LEAK20: an empty data directory has restored the budget"
    );
}

#[tokio::test]
async fn export_of_a_sole_agent_names_the_loss_of_its_data_directory() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let mut export = std::process::Command::new(BINARY);
    (export.args(["journal", "export"])).arg(workspace.join("cluster/bank-01/data"));
    assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
    assert!(export.output().unwrap().status.success());
    tokio::time::sleep(3 * bulwark_journal::timing::REGISTER_INTERVAL).await;
    restart_without_directory(&cluster, "").await;
    wait_until("the export names the gap", async || {
        String::from_utf8_lossy(&export.output().unwrap().stderr).contains("was emptied")
    })
    .await;
}

#[tokio::test]
async fn loss_of_the_root_secret_restores_no_query() {
    let verdict_count = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, agent) = (connect_desk(cluster), parse_node("bank:bank-01"));
        assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
        cluster.stop_process(agent).await;
        let directory = cluster.get_directory();
        fs::rename(directory.join("bank-01"), directory.join("former")).unwrap();
        let request = generate_keys(cluster, vec![plan_agent(cluster, agent)], "").await;
        revise_topology(cluster, &format!("replace {request} --accept-data-loss")).await;
        fs::rename(
            directory.join("former/data"),
            directory.join("bank-01/data"),
        )
        .unwrap();
        cluster.spawn_process(agent).unwrap();
        wait_for_fault(
            &cluster.get_process(agent).unwrap().admin_url,
            "degraded\nquery budget: ",
        )
        .await;
        count_verdicts(&desk, "b-1").await
    })
    .await;
    assert_eq!(
        verdict_count, 0,
        "a new root secret has restored the budget"
    );
}

#[tokio::test]
async fn ambiguous_id_costs_one_unit_in_total_across_shards_and_agents() {
    const TIMEOUT_MS: u64 = 10_000;
    // Each agent's share of 3 has charges in both shards, with a probability of 3/4.
    const MAX_QUERY_COUNT: usize = 6;
    let workspace = Workspace::acquire().await;
    let directory = workspace.join("positions");
    fs::create_dir(&directory).unwrap();
    fs::write(
        directory.join("bank-01.csv"),
        format!("{CSV_HEADER}b-9,100,0,1\n"),
    )
    .unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory),
        agents_per_bank: 2,
        group_count: 2,
        shard_count: Some(2),
        max_query_count: Some(MAX_QUERY_COUNT as u32),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, mut request) = (connect_desk(&cluster), build_request("b_9"));
    request["timeout_ms"] = json!(TIMEOUT_MS);
    request["contributors"] = json!(["bank-01"]);
    for index in 0..MAX_QUERY_COUNT {
        let document = desk
            .run_check(&format!("ambiguous {index}"), &request)
            .await;
        assert_eq!(document.error, Some(FailureReason::InputOutOfRange));
    }
    tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 500)).await;
    let mut verdict_count = 0;
    // A slow first agent is asked again at the next refusal.
    wait_until("all units but one have returned", async || {
        verdict_count += count_verdicts(&desk, "b-9").await;
        verdict_count >= MAX_QUERY_COUNT - 1
    })
    .await;
    assert_eq!(verdict_count, MAX_QUERY_COUNT - 1);
}

#[tokio::test]
async fn damaged_journal_restores_no_query() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let (query_count, _) = exhaust_budget(&desk, "old", "b-1").await;
    assert_eq!(query_count, QUERY_COUNT);
    for agent in ["bank:bank-01", "bank:bank-02"].map(parse_node) {
        cluster.kill_process(agent).unwrap();
        let directory = cluster
            .get_process(agent)
            .unwrap()
            .data_directory
            .join("journal");
        fs::remove_dir_all(directory.join("index")).unwrap();
        let path = fs::read_dir(directory)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        let mut bytes = fs::read(&path).unwrap();
        // In the first charge's frame, which no slot has any more.
        bytes[(2052 << 10) + 200] ^= 1;
        fs::write(path, bytes).unwrap();
        cluster.spawn_process(agent).unwrap();
        let admin_url = cluster.get_process(agent).unwrap().admin_url;
        wait_for_fault(&admin_url, "degraded\nquery budget: ").await;
    }
    let expected = (0, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "new", "b-1").await, expected);
    for bank in ["bank-01", "bank-02"] {
        run_successfully(
            &workspace,
            &format!("journal accept-loss cluster/{bank}/data"),
        )
        .await;
        assert_refused(
            &workspace,
            &format!("journal export cluster/{bank}/data"),
            &["is damaged from byte"],
        )
        .await;
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(exhaust_budget(&desk, "other", "b-2").await.0, QUERY_COUNT);
}

#[tokio::test]
async fn wall_clock_step_restores_no_query() {
    const STEP_MS: i64 = 40 * 24 * 3600 * 1000;
    let workspace = Workspace::acquire().await;
    let cluster = LocalCluster::create(&workspace.join("cluster"), &build_small_options()).unwrap();
    let library_path = install_library(&workspace).unwrap();
    let agents = ["bank:bank-01", "bank:bank-02"].map(parse_node);
    let mut launcher = Launcher::new(BINARY);
    let controls = agents.map(|agent| {
        let control = ShimControl::create(&library_path, agent, [0; 3]).unwrap();
        (launcher.environments).insert(agent, control.environment.clone());
        control
    });
    let set_clock_offset = |clock_offset_ms| {
        let state = ShimState {
            clock_offset_ms,
            ..ShimState::default()
        };
        for control in &controls {
            control.write_state(&state).unwrap();
        }
    };
    cluster.start(launcher, TIMEOUT).await.unwrap();
    let desk = connect_desk(&cluster);
    let (query_count, _) = exhaust_budget(&desk, "old", "b-1").await;
    assert_eq!(query_count, QUERY_COUNT);

    let expected = (0, "budget_exhausted".into());
    set_clock_offset(STEP_MS);
    assert_eq!(exhaust_budget(&desk, "running", "b-1").await, expected);
    for agent in agents {
        cluster.stop_process(agent).await;
    }
    set_clock_offset(2 * STEP_MS);
    for agent in agents {
        cluster.spawn_process(agent).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(exhaust_budget(&desk, "restarted", "b-1").await, expected);
    let (query_count, _) = exhaust_budget(&desk, "other", "b-2").await;
    assert_eq!(query_count, QUERY_COUNT);

    // The dates of the audit lines show that the agent saw a step.
    let get_date = |line| {
        serde_json::from_str::<Value>(line).unwrap()["time"]
            .as_str()
            .unwrap()[..10]
            .to_owned()
    };
    let audit_log = read_audit_log(&cluster, agents[0]);
    assert_ne!(
        audit_log.lines().next().map(get_date),
        audit_log.lines().last().map(get_date)
    );
}

#[tokio::test]
async fn jobs_that_a_recovery_lost_keep_their_units_and_their_keys_cost_again() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas = Vec::from_iter((0..5).map(|index| parse_node(&format!("ledger:0:{index}"))));
    for &replica in &replicas[..2] {
        cluster.stop_process(replica).await;
    }
    let mut request = build_request("b-1");
    request["timeout_ms"] = 5000.into();
    for index in 0..3 {
        desk.run_check(&format!("lost {index}"), &request).await;
    }
    back_up_replica(&cluster, 0, 1, "backup").await;
    recover_shard(&cluster, 0, "backup").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let expected = (QUERY_COUNT - 3, "budget_exhausted".into());
    assert_eq!(exhaust_budget(&desk, "lost", "b-1").await, expected);
}

#[tokio::test]
async fn submitter_uses_its_own_group_only_while_the_other_is_down() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    let jwks = desk.fetch_jwks().await;
    let is_operated = |group| {
        let members = &topology.groups[&GroupId(group)].members;
        members.iter().any(|member| member.operator.0 == 0)
    };
    assert_eq!([0, 1].map(is_operated), [true, false]);
    for index in 0..10 {
        let key = format!("b-{index}");
        let document = desk.run_check(&key, &build_request(&key)).await;
        assert_eq!(assert_approved(&document, &jwks), GroupId(1));
    }
    for member in 0..5 {
        let worker = parse_node(&format!("worker:1:{member}"));
        cluster.kill_process(worker).unwrap();
    }
    let mut count = 0;
    wait_until("the submitter's own group signs", async || {
        count += 1;
        let key = format!("c-{count}");
        let mut request = build_request(&key);
        request["timeout_ms"] = 3000.into();
        let document = desk.run_check(&key, &request).await;
        document.verdict.is_some() && assert_approved(&document, &jwks) == GroupId(0)
    })
    .await;
}

#[tokio::test]
async fn jobs_that_wait_for_a_paused_bank_leave_room_for_the_others() {
    /// More than an agent has slots for.
    const STALLED_JOB_COUNT: usize = 4400;
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        max_query_count: Some(u32::MAX),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .unwrap();
    (cluster.pause_process(parse_node("bank:bank-02"))).unwrap();
    let mut request = build_request("b-1");
    request["timeout_ms"] = 60_000.into();
    request["contributors"] = json!(["bank-02"]);
    let mut stalled_jobs = JoinSet::new();
    for index in 0..STALLED_JOB_COUNT {
        let submission = desk.build_submission(&format!("stalled {index}"), &request);
        stalled_jobs.spawn(submission.send());
        if index % 10 == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
    request["contributors"] = json!(["bank-01"]);
    for index in 0..20 {
        let submission = desk.build_submission(&format!("healthy {index}"), &request);
        assert_eq!(submission.send().await.unwrap().status(), 202);
    }
    for response in stalled_jobs.join_all().await {
        let problem: Value = response.unwrap().json().await.unwrap();
        assert_eq!(problem["reason"], "no_answer", "{problem}");
    }
}
