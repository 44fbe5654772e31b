//! Holds on a real cluster. Each application fits alone, and no two fit together.

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_types::{
    ids::{BankId, NodeId},
    time::Timestamp,
};
use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    activation::run_complete_check,
    agents::{connect_desks, start_agent, wait_for_catch_up},
    membership::{generate_keys, plan_agent, revise_topology, run_authority},
    revisions::install_selectively,
    support::{
        CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
        desk::Desk, parse_node, run_successfully, wait_for_fault, wait_until,
    },
};

const AGENTS: [&str; 2] = ["bank:bank-00", "bank:bank-00:1"];
const BALANCE_CENTS: u64 = 2_500_000;
const PAYMENT_CENTS: u64 = 170_000;

fn build_quote(borrower_id: &str) -> Value {
    json!({
        "borrower_id": borrower_id,
        "timeout_ms": 20_000,
        "application": {
            "monthly_income_cents": 650_000,
            "requested_amount_cents": BALANCE_CENTS,
            "monthly_payment_cents": PAYMENT_CENTS,
        },
    })
}

fn build_application(borrower_id: &str, hold_id: &str) -> Value {
    let mut request = build_quote(borrower_id);
    request["hold"] = json!({"id": hold_id, "ttl_seconds": 3600});
    request
}

async fn start_cluster(
    workspace: &Workspace,
    shard_count: u16,
    agents_per_bank: u8,
) -> LocalCluster {
    let options = ClusterOptions {
        shard_count: Some(shard_count),
        agents_per_bank,
        positions_directory: Some(workspace.to_path_buf()),
        max_query_count: Some(1000),
        ..build_small_options()
    };
    write_book(&workspace.join("bank-00.csv"), 3600, None);
    workspace.start_cluster(options).await
}

/// Writes a book of 200 other borrowers, which is `age_seconds` old. `loan` is a loan's ID and its borrower's.
fn write_book(path: &Path, age_seconds: u64, loan: Option<(&str, &str)>) {
    let mut rows =
        Vec::from_iter((0..200).map(|index| format!("L{index},b-{}", 880_000_001 + 7 * index)));
    rows.extend(loan.map(|(loan_id, borrower_id)| format!("{loan_id},{borrower_id}")));
    let (count, as_of) = (
        rows.len() as u64,
        SystemTime::now() - Duration::from_secs(age_seconds),
    );
    let book = format!(
        "loan_id,{CSV_HEADER}{}Total,,{},0,{}\n({count} rows)\nas_of,{}\n",
        String::from_iter(
            rows.iter()
                .map(|row| format!("{row},{BALANCE_CENTS},0,{PAYMENT_CENTS}\n"))
        ),
        count * BALANCE_CENTS,
        count * PAYMENT_CENTS,
        Timestamp::from(as_of),
    );
    fs::write(path.with_extension("new"), book).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn connect_bank(cluster: &LocalCluster, bank_index: usize) -> Desk {
    Desk::new(&cluster.get_manifest().banks[bank_index])
}

/// Returns the verdict of a check that the ledger has accepted under a new key, or `None` after a 503.
async fn try_check(desk: &Desk, request: &Value) -> Option<bool> {
    let key = rand::random::<u64>().to_string();
    let response = desk.build_submission(&key, request).send().await.unwrap();
    if matches!(response.status().as_u16(), 429 | 503) {
        return None;
    }
    let document: Value = response.json().await.unwrap();
    let job_id = serde_json::from_value(document["job_id"].clone()).expect("the status is 202");
    let document = desk.wait_until_terminal(job_id).await;
    assert_eq!(document.missing_contributors, Some(Vec::new()));
    Some(document.verdict.unwrap().approved)
}

/// Like [`try_check`], with new keys until one reaches a shard that runs.
async fn is_approved(desk: &Desk, request: &Value) -> bool {
    let mut verdict = None;
    wait_until("a check is accepted", async || {
        verdict = try_check(desk, request).await;
        verdict.is_some()
    })
    .await;
    verdict.unwrap()
}

async fn send_request(desk: &Desk, method: Method, path: &str, body: &str) -> (u16, Value) {
    let response = desk
        .build_call(method, path)
        .body(body.to_owned())
        .send()
        .await
        .unwrap();
    (
        response.status().as_u16(),
        response.json().await.unwrap_or_default(),
    )
}

fn list_replicas(shard: u16) -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:{shard}:{index}")))
}

fn erase_disk(cluster: &LocalCluster, agent: NodeId) {
    cluster.kill_process(agent).unwrap();
    fs::remove_dir_all(cluster.get_process(agent).unwrap().data_directory).unwrap();
}

fn assert_no_plaintext(directory: &Path, text: &str) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            assert_no_plaintext(&path, text);
        } else if let Ok(content) = fs::read(&path) {
            assert!(
                !String::from_utf8_lossy(&content).contains(text),
                "{path:?} has {text}"
            );
        }
    }
}

#[tokio::test]
async fn hold_counts_in_every_other_check_from_its_application_until_its_loan_is_booked() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 2, 1).await;
    let [lender, rival] = [0, 1].map(|index| connect_bank(&cluster, index));
    let (borrower_id, path) = ("b-770000001", "/v1/holds/loan-8841");
    let (application, quote) = (
        build_application(borrower_id, "loan-8841"),
        build_quote(borrower_id),
    );
    let first = lender.run_check("first", &application).await;
    assert!(first.verdict.unwrap().approved && is_approved(&lender, &application).await);
    assert!(!is_approved(&lender, &quote).await);
    assert!(!is_approved(&rival, &build_application(borrower_id, "loan-8841")).await);
    assert_eq!(
        rival.fetch_json::<Value>("/v1/holds").await["holds"],
        json!([])
    );
    let list: Value = lender.fetch_json("/v1/holds").await;
    let hold = &list["holds"][0];
    assert_eq!(
        [
            &hold["id"],
            &hold["state"],
            &hold["balance_cents"],
            &hold["monthly_payment_cents"],
            &list["next_after"]
        ],
        [
            &json!("loan-8841"),
            &json!("approved"),
            &json!(BALANCE_CENTS),
            &json!(PAYMENT_CENTS),
            &Value::Null
        ]
    );

    for _ in 0..2 {
        assert_eq!(send_request(&lender, Method::DELETE, path, "").await.0, 204);
    }
    assert_eq!(lender.run_check("first", &application).await, first);
    assert!(is_approved(&rival, &quote).await);
    let fund_path = &format!("{path}/fund");
    let (status, problem) = send_request(&lender, Method::POST, fund_path, "").await;
    assert_eq!((status, &problem["code"]), (404, &json!("hold_not_found")));

    assert!(is_approved(&lender, &application).await);
    assert_eq!(
        send_request(&lender, Method::POST, fund_path, r#"{"loan_id": ""}"#)
            .await
            .0,
        422
    );
    let funded = send_request(&lender, Method::POST, fund_path, r#"{"loan_id": "M-1"}"#).await;
    assert_eq!(
        (funded.0, &funded.1["state"], &funded.1["expires_at"]),
        (200, &json!("funded"), &Value::Null)
    );
    assert_eq!(
        send_request(&lender, Method::POST, fund_path, "").await,
        funded
    );
    assert_eq!(send_request(&lender, Method::DELETE, path, "").await.0, 409);
    let refusal = lender
        .build_submission("funded", &application)
        .send()
        .await
        .unwrap();
    assert_eq!(refusal.status(), 409);
    assert_eq!(lender.run_check("first", &application).await, first);

    let agent = parse_node(AGENTS[0]);
    assert_no_plaintext(cluster.get_directory(), borrower_id);
    erase_disk(&cluster, agent);
    start_agent(&cluster, agent).await;
    assert!(!is_approved(&rival, &quote).await);

    // Only a book from after the funding replaces the hold. The loan then counts once.
    let mut small_quote = quote.clone();
    small_quote["application"]["monthly_payment_cents"] = json!(1000);
    let config_file = cluster.get_process(agent).unwrap().config_file;
    for (age_seconds, is_booked) in [(1800, false), (0, true)] {
        write_book(
            &workspace.join("bank-00.csv.next"),
            age_seconds,
            Some(("M-1", borrower_id)),
        );
        run_successfully(
            &workspace,
            &format!("book switch --config {}", config_file.display()),
        )
        .await;
        assert_eq!(is_approved(&rival, &small_quote).await, is_booked);
    }
    wait_until("the hold is closed", async || {
        send_request(&lender, Method::GET, path, "").await.0 == 404
    })
    .await;
    assert!(!is_approved(&rival, &quote).await);
}

#[tokio::test]
async fn no_race_approves_two_applications_and_a_lone_retry_is_approved() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 2, 2).await;
    let desks = Vec::from_iter((0..3).flat_map(|index| connect_desks(&cluster, index)));
    let mut retry_count = 0;
    for race in 0..30 {
        let borrower_id = &format!("b-race-{race}");
        let checks = (desks.iter().enumerate().skip(race % 5)).map(|(index, desk)| async move {
            is_approved(
                desk,
                &build_application(borrower_id, &format!("{race}-{index}")),
            )
            .await
        });
        let approval_count = join_all(checks)
            .await
            .into_iter()
            .filter(|&approved| approved)
            .count();
        assert!(
            approval_count <= 1,
            "race {race} has {approval_count} approvals"
        );
        let retry = build_application(borrower_id, &format!("{race}-retry"));
        assert_eq!(
            is_approved(&desks[race % 6], &retry).await,
            approval_count == 0,
            "race {race}"
        );
        retry_count += usize::from(approval_count == 0);
    }
    assert!(retry_count > 0, "no applications have raced");
}

#[tokio::test]
async fn holds_outlast_the_loss_of_an_agent_or_a_shard_and_are_refused_without_both() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 2, 2).await;
    let ([first_desk, second_desk], rival) =
        (connect_desks(&cluster, 0), connect_bank(&cluster, 1));
    let [first, second] = AGENTS.map(parse_node);
    let place_hold =
        async |desk, id| assert!(is_approved(desk, &build_application(id, id)).await, "{id}");
    let assert_held = async |id| assert!(!is_approved(&rival, &build_quote(id)).await, "{id}");

    // The paused agent, which the leaders ask first, does not know that it is fenced.
    cluster.pause_process(first).unwrap();
    place_hold(&second_desk, "b-fenced").await;
    erase_disk(&cluster, second);
    cluster.signal_process(first, Signal::CONT).unwrap();
    wait_until("the fenced agent has joined alone", async || {
        send_request(&first_desk, Method::GET, "/v1/holds/b-fenced", "")
            .await
            .0
            == 200
    })
    .await;
    // The agent's own checks need no query budget, which the lost disk has stopped.
    assert!(!is_approved(&first_desk, &build_quote("b-fenced")).await);
    start_agent(&cluster, second).await;
    wait_for_catch_up(&cluster, second).await;
    assert_held("b-fenced").await;

    list_replicas(1)
        .into_iter()
        .for_each(|replica| cluster.kill_process(replica).unwrap());
    place_hold(&first_desk, "b-outage").await;
    cluster.kill_process(first).unwrap();
    assert_held("b-outage").await;
    let refusals = (0..8)
        .map(|_| async { try_check(&second_desk, &build_application("b-both", "both")).await });
    assert_eq!(join_all(refusals).await, [None; 8]);
    list_replicas(1)
        .into_iter()
        .for_each(|replica| _ = cluster.spawn_process(replica).unwrap());
    place_hold(&second_desk, "b-both").await;
}

#[tokio::test]
async fn sole_agent_restarts_during_a_shard_outage_unless_its_disk_is_lost() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 2, 1).await;
    let ([lender, rival], agent) = (
        [0, 1].map(|index| connect_bank(&cluster, index)),
        parse_node(AGENTS[0]),
    );
    // Each check goes to a random shard, so this many reach both.
    let ids = &Vec::from_iter((0..12).map(|index| format!("b-held-{index}")));
    let assert_held = async || {
        let checks = ids
            .iter()
            .map(|id| async { is_approved(&rival, &build_quote(id)).await });
        assert_eq!(join_all(checks).await, [false; 12]);
    };
    for id in ids {
        assert!(is_approved(&lender, &build_application(id, id)).await);
    }
    list_replicas(1)
        .into_iter()
        .for_each(|replica| cluster.kill_process(replica).unwrap());
    cluster.kill_process(agent).unwrap();
    cluster.spawn_process(agent).unwrap();
    wait_until("the agent has its holds", async || {
        let response = lender.build_read("/v1/holds?limit=5").send().await;
        response.is_ok_and(|response| response.status() == 200)
    })
    .await;
    assert!(is_approved(&lender, &build_application("b-new", "new")).await);
    assert_held().await;

    erase_disk(&cluster, agent);
    cluster.spawn_process(agent).unwrap();
    wait_for_fault(
        &cluster.get_process(agent).unwrap().admin_url,
        "cannot read those of shard 1",
    )
    .await;
    list_replicas(1)
        .into_iter()
        .for_each(|replica| _ = cluster.spawn_process(replica).unwrap());
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_for_catch_up(&cluster, agent).await;
    assert_held().await;
    let page: Value = lender.fetch_json("/v1/holds?limit=5").await;
    let rest: Value = lender
        .fetch_json(&format!(
            "/v1/holds?after={}",
            page["next_after"].as_str().unwrap()
        ))
        .await;
    assert_eq!(
        [&page, &rest].map(|page| page["holds"].as_array().unwrap().len()),
        [5, 8]
    );
}

#[tokio::test]
async fn holds_under_a_lost_root_secret_stop_the_bank_until_it_gives_them_up() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let agent = parse_node(AGENTS[0]);
    let application = build_application("b-lost", "lost");
    assert!(is_approved(&connect_desk(&cluster), &application).await);
    cluster.stop_process(agent).await;
    fs::remove_dir_all(cluster.get_process_directory(agent).path).unwrap();
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], "").await;
    revise_topology(&cluster, &format!("replace {request} --accept-data-loss")).await;
    cluster.spawn_process(agent).unwrap();
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "DELETE /v1/lost-holds").await;

    let desk = connect_desk(&cluster);
    let get_status = async |method, path| send_request(&desk, method, path, "").await.0;
    assert_eq!(get_status(Method::GET, "/v1/holds").await, 503);
    wait_until("the loss is accepted", async || {
        get_status(Method::DELETE, "/v1/lost-holds").await == 204
    })
    .await;
    assert!(is_approved(&desk, &build_quote("b-lost")).await);
}

#[tokio::test]
async fn repeat_of_a_saved_check_places_no_claim() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 1, 1).await;
    let (desk, application) = (connect_desk(&cluster), build_application("b-1", "loan-1"));
    let job = desk.run_check("first", &application).await;
    let process = cluster.get_process(parse_node(AGENTS[0])).unwrap();
    let count_bytes = || {
        fs::metadata(process.data_directory.join("holds"))
            .unwrap()
            .len()
    };
    let byte_count = count_bytes();
    for _ in 0..20 {
        assert_eq!(desk.run_check("first", &application).await, job);
    }
    // Each claim appends at least 160 bytes before its submission.
    assert!(count_bytes() < byte_count + 20 * 160);
}

#[tokio::test]
async fn export_shows_a_decline_only_once_its_claim_is_released() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 1, 2).await;
    let [first_desk, second_desk] = connect_desks(&cluster, 0);
    let mut application = build_application("b-1", "loan-1");
    application["application"]["monthly_payment_cents"] = json!(2 * PAYMENT_CENTS);
    application["callback"] = json!(false);
    second_desk.submit_check("first", &application).await;
    cluster.pause_process(parse_node(AGENTS[1])).unwrap();
    wait_until("the export has the job", async || {
        let export = first_desk.build_read("/v1/export").send().await.unwrap();
        export.text().await.unwrap().contains("job_id")
    })
    .await;
    assert_eq!(
        send_request(&first_desk, Method::GET, "/v1/holds/loan-1", "")
            .await
            .0,
        404
    );
}

#[tokio::test]
async fn bank_with_a_hold_cannot_declare_that_it_has_no_book() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 1, 1).await;
    let (desk, directory) = (connect_bank(&cluster, 1), cluster.get_directory());
    assert!(is_approved(&desk, &build_application("b-1", "loan-1")).await);
    assert_refused(directory, "declare-no-book bank-01", &["has 1 holds"]).await;
    assert_eq!(
        send_request(&desk, Method::DELETE, "/v1/holds/loan-1", "")
            .await
            .0,
        204
    );
    let statement = run_successfully(directory, "declare-no-book bank-01").await;

    // A hold from after the statement keeps the agent unready, and cannot be funded.
    fs::write(directory.join("statement.json"), statement).unwrap();
    assert!(is_approved(&desk, &build_application("b-1", "loan-2")).await);
    let agent = parse_node("bank:bank-01");
    run_authority(&cluster, "activate bank-01 --inquiry-only statement.json").await;
    install_selectively(&cluster, |&node| node == agent).await;
    wait_for_fault(&cluster.get_process(agent).unwrap().admin_url, "a hold").await;
    assert_eq!(
        send_request(&desk, Method::POST, "/v1/holds/loan-2/fund", "")
            .await
            .0,
        422
    );
}

#[tokio::test]
async fn hold_from_after_the_statement_that_its_bank_has_no_book_counts() {
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 1, 1).await;
    let [rival, desk] = [0, 1].map(|index| connect_bank(&cluster, index));
    assert!(is_approved(&desk, &build_quote("b-1")).await);
    let statement = run_successfully(cluster.get_directory(), "declare-no-book bank-01").await;
    fs::write(cluster.get_directory().join("statement.json"), statement).unwrap();
    assert!(is_approved(&desk, &build_application("b-1", "loan-1")).await);
    assert!(!is_approved(&rival, &build_quote("b-1")).await);
    run_authority(&cluster, "activate bank-01 --inquiry-only statement.json").await;
    install_selectively(&cluster, |_| true).await;
    let agent = cluster.get_process(parse_node("bank:bank-01")).unwrap();
    wait_for_fault(&agent.admin_url, "a hold").await;
    for _ in 0..50 {
        let is_approved = is_approved(&rival, &build_quote("b-1")).await;
        assert!(!is_approved, "CLAIM8: a check has not counted a hold");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }

    // The bank gets no further hold, and is asked until its last one ends.
    let status: Value = rival.fetch_json("/v1/cluster").await;
    assert_eq!(status["agent_view"]["unasked_banks"], json!([]));
    let application = build_application("b-2", "loan-2");
    (desk.assert_unprocessable("second", &application, "inquiry-only")).await;
    let (status, _) = send_request(&desk, Method::DELETE, "/v1/holds/loan-1", "").await;
    assert_eq!(status, 204);
    let is_omitted = async || !run_complete_check(&rival).await.contains(&BankId(1));
    wait_until("the receipt names only the lenders", is_omitted).await;
}

#[tokio::test]
async fn stop_of_a_shard_extends_no_hold_of_an_agent_that_runs() {
    const TTL: Duration = Duration::from_secs(12);
    let workspace = Workspace::acquire().await;
    let cluster = start_cluster(&workspace, 1, 1).await;
    let desk = connect_bank(&cluster, 1);
    let mut application = build_application("b-1", "loan-1");
    application["hold"]["ttl_seconds"] = TTL.as_secs().into();
    application["timeout_ms"] = 10_000.into();
    assert!(is_approved(&desk, &application).await);
    for replica in list_replicas(0) {
        cluster.kill_process(replica).unwrap();
    }
    tokio::time::sleep(TTL).await;
    for replica in list_replicas(0) {
        cluster.spawn_process(replica).unwrap();
    }
    let mut status = 503;
    wait_until("the hold is read", async || {
        (status, _) = send_request(&desk, Method::GET, "/v1/holds/loan-1", "").await;
        status != 503
    })
    .await;
    assert_eq!(status, 404);
}
