//! The holds and books of a cluster of 28eb9ef9, with two shards and two agents for each bank.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{BankManifest, ClusterManifest, Signal};
use bulwark_types::{ids::NodeId, time::Timestamp};
use reqwest::Method;
use serde_json::{Value, json};

use super::{
    DEBTORS, ID_PATTERN, RELEASE_28EB9EF9, assert_nothing_lost, check_processes,
    load::{Check, Load},
    start_released_cluster, start_upgraded_cluster, stop_agents, upgrade_under_load,
};
use crate::support::{
    CSV_HEADER, Workspace, assert_refused, desk::Desk, up::send_signal, wait_until,
    webhook::Webhook,
};

const LAYOUT: &str = "--shards 2 --groups 2";
/// The bank with the book, and the holds of [`HOLDS`].
const LENDER_INDEX: usize = 1;
/// Two such payments fit the income of [`build_quote`], and three do not.
const PAYMENT_CENTS: u64 = 110_000;
/// The borrower and ID of each hold, what follows its approval, and whether the debt then counts.
const HOLDS: [(&str, &str, bool); 5] = [
    ("b-2001", "approved", true),
    ("b-2002", "funded", true),
    ("b-2003", "deleted", false),
    ("b-2004", "booked", true),
    ("b-2005", "rescinded", false),
];

fn build_quote(borrower_id: &str, payment_count: u64) -> Value {
    json!({
        "borrower_id": borrower_id,
        "timeout_ms": 60_000,
        "application": {
            "monthly_income_cents": 650_000,
            "requested_amount_cents": 1_000_000,
            "monthly_payment_cents": payment_count * PAYMENT_CENTS,
        },
    })
}

fn build_application(borrower_id: &str, payment_count: u64) -> Value {
    let mut request = build_quote(borrower_id, payment_count);
    request["hold"] = json!({"id": borrower_id, "ttl_seconds": 3600});
    request
}

/// Replaces `path` with a book of `as_of`. It has the loans of [`DEBTORS`], and that of each of `booked_holds`.
fn write_book(path: &Path, as_of: SystemTime, booked_holds: &[&str]) {
    let debts = DEBTORS.map(|(borrower_id, _)| (borrower_id, 90_000_000, 400_000));
    let other_ids = Vec::from_iter((0..200).map(|index| format!("b-{}", 3000 + index)));
    let ids = (booked_holds.iter().copied()).chain(other_ids.iter().map(String::as_str));
    let loans = Vec::from_iter(ids.map(|id| (id, 1_000_000, PAYMENT_CENTS)).chain(debts));
    let rows =
        (loans.iter()).map(|(id, balance, payment)| format!("{id},{id},{balance},0,{payment}\n"));
    let book = format!(
        "loan_id,{CSV_HEADER}{}Total,,{},0,{}\nTRL,{}\nas_of,{}\n",
        String::from_iter(rows),
        loans.iter().map(|loan| loan.1).sum::<u64>(),
        loans.iter().map(|loan| loan.2).sum::<u64>(),
        loans.len(),
        Timestamp::from(as_of),
    );
    fs::write(path.with_extension("new"), book).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn connect_agents(bank: &BankManifest) -> impl Iterator<Item = Desk> {
    (bank.urls.iter()).map(|url| {
        Desk::new(&BankManifest {
            url: url.clone(),
            ..bank.clone()
        })
    })
}

async fn list_holds(desk: &Desk) -> BTreeMap<String, Value> {
    let (mut holds, mut path) = (BTreeMap::new(), "/v1/holds".to_owned());
    loop {
        let page: Value = desk.fetch_json(&path).await;
        for hold in page["holds"].as_array().unwrap() {
            holds.insert(hold["id"].as_str().unwrap().to_owned(), hold.clone());
        }
        match page["next_after"].as_str() {
            Some(id) => path = format!("/v1/holds?after={id}"),
            None => return holds,
        }
    }
}

/// Waits until each agent of `bank` lists exactly the holds and states of `expected`.
async fn wait_for_holds(bank: &BankManifest, expected: &BTreeMap<&str, &str>) {
    for desk in connect_agents(bank) {
        wait_until(
            &format!("{} has the holds {expected:?}", bank.id),
            async || {
                let holds = list_holds(&desk).await;
                let states =
                    (holds.iter()).map(|(id, hold)| (&**id, hold["state"].as_str().unwrap()));
                BTreeMap::from_iter(states) == *expected
            },
        )
        .await;
    }
}

async fn change_hold(desk: &Desk, method: Method, path: &str) {
    let path = format!("/v1/holds/{path}");
    wait_until("the hold has changed", async || {
        let status = desk
            .build_call(method.clone(), &path)
            .send()
            .await
            .unwrap()
            .status();
        assert!(status.is_success() || status == 503, "{path}: {status}");
        status.is_success()
    })
    .await;
}

async fn run_check(bank: &BankManifest, key: String, request: Value) -> Check {
    let document = Desk::new(bank).run_check(&key, &request).await;
    assert_eq!(document.missing_contributors, Some(Vec::new()));
    Check {
        bank: bank.id,
        key,
        request,
        document,
    }
}

/// Checks that the payment of `borrower_id` counts once if it `has_debt`, and otherwise not at all.
async fn check_debt(
    manifest: &ClusterManifest,
    step: &str,
    borrower_id: &str,
    has_debt: bool,
) -> Vec<Check> {
    let mut checks = Vec::new();
    for (payment_count, expected) in [(1, true), (2, !has_debt)] {
        let key = format!("{step} {borrower_id} {payment_count}");
        let check = run_check(
            &manifest.banks[0],
            key,
            build_quote(borrower_id, payment_count),
        )
        .await;
        assert_eq!(
            check.document.verdict.unwrap().approved,
            expected,
            "{}",
            check.key
        );
        checks.push(check);
    }
    checks
}

/// Has `lender` place [`HOLDS`], and replace its book at `book_path`. Returns the checks.
async fn place_holds(lender: &BankManifest, book_path: &Path) -> Vec<Check> {
    let (desk, mut checks) = (Desk::new(lender), Vec::new());
    for (id, outcome, _) in HOLDS {
        checks.push(run_check(lender, id.into(), build_application(id, 1)).await);
        if matches!(outcome, "funded" | "booked" | "rescinded") {
            change_hold(&desk, Method::POST, &format!("{id}/fund")).await;
        }
        if matches!(outcome, "deleted" | "rescinded") {
            change_hold(&desk, Method::DELETE, &format!("{id}?force=true")).await;
        }
    }
    write_book(book_path, SystemTime::now(), &["b-2004"]);
    wait_for_holds(
        lender,
        &[("b-2001", "approved"), ("b-2002", "funded")].into(),
    )
    .await;
    checks
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the builds of scripts/test-upgrade"]
async fn a_loaded_cluster_upgrades_with_its_holds_and_books() {
    let (workspace, webhook) = (Workspace::acquire().await, Webhook::start().await);
    fs::create_dir(workspace.join("books")).unwrap();
    let book_path = workspace.join("books/bank-01.csv");
    write_book(
        &book_path,
        SystemTime::now() - Duration::from_secs(600),
        &[],
    );
    fs::copy(&book_path, workspace.join("former.csv")).unwrap();
    let options = format!("{LAYOUT} --positions books --callback-url {}", webhook.url);
    let up = start_released_cluster(&workspace, RELEASE_28EB9EF9, ID_PATTERN, &options).await;
    let mut checks = place_holds(&up.manifest.banks[LENDER_INDEX], &book_path).await;
    let released_holds = list_holds(&Desk::new(&up.manifest.banks[LENDER_INDEX])).await;

    let load = Load::start(&up.manifest, true);
    let mut upgrade =
        upgrade_under_load(&workspace, RELEASE_28EB9EF9, up, webhook, load, Vec::new()).await;
    let manifest = upgrade.cluster.get_manifest();
    let lender = &manifest.banks[LENDER_INDEX];
    // An agent has stopped before the outcome of some of the load's holds.
    for bank in &manifest.banks {
        let approvals = (upgrade.checks.iter())
            .filter(|check| check.bank == bank.id && check.document.verdict.unwrap().approved);
        let mut expected = BTreeMap::from_iter(approvals.map(|check| (&*check.key, "approved")));
        if bank.id == lender.id {
            expected.extend([("b-2001", "approved"), ("b-2002", "funded")]);
        }
        wait_for_holds(bank, &expected).await;
    }
    let holds = list_holds(&Desk::new(lender)).await;
    for (id, released) in &released_holds {
        for (name, value) in released.as_object().unwrap() {
            assert_eq!(holds[id][name], *value, "{name} of hold {id}");
        }
    }
    for (borrower_id, _, has_debt) in HOLDS {
        checks.extend(check_debt(&manifest, "upgraded", borrower_id, has_debt).await);
    }

    let command = "book check former.csv --config cluster/bank-01-1/node.toml";
    assert_refused(
        &workspace,
        command,
        &["an earlier book that has been replaced"],
    )
    .await;
    change_hold(&Desk::new(lender), Method::DELETE, "b-2001").await;
    write_book(&book_path, SystemTime::now(), &["b-2002", "b-2004"]);
    for desk in connect_agents(lender) {
        wait_until("the book has replaced the funded hold", async || {
            !list_holds(&desk).await.contains_key("b-2002")
        })
        .await;
    }
    for (borrower_id, has_debt) in [("b-2001", false), ("b-2002", true)] {
        checks.extend(check_debt(&manifest, "changed", borrower_id, has_debt).await);
    }
    upgrade.checks.extend(checks);
    assert_nothing_lost(upgrade).await;
}

#[tokio::test]
#[ignore = "needs the builds of scripts/test-upgrade"]
async fn pending_holds_get_the_outcomes_of_their_jobs_after_the_upgrade() {
    let workspace = Workspace::acquire().await;
    let up = start_released_cluster(&workspace, RELEASE_28EB9EF9, ID_PATTERN, LAYOUT).await;
    let processes = up.manifest.processes.clone();
    check_processes(&workspace, &processes).await;
    let signal_workers = |signal| {
        (processes
            .iter()
            .filter(|process| matches!(process.name, NodeId::Worker(_))))
        .for_each(|worker| send_signal(worker.pid.unwrap(), signal))
    };
    // The shards admit jobs until they notice that the workers are silent.
    let desk = Desk::new(&up.manifest.banks[LENDER_INDEX]);
    let (mut attempt_count, mut jobs) = (0, Vec::new());
    wait_until("both applications are acknowledged", async || {
        attempt_count += 1;
        signal_workers(Signal::STOP);
        let submissions = [1, 3].map(|payment_count| {
            let id = format!("b-{payment_count}00{attempt_count}");
            let submission = desk.build_submission(&id, &build_application(&id, payment_count));
            async move {
                let document: Value = submission.send().await.unwrap().json().await.unwrap();
                let job_id = serde_json::from_value(document["job_id"].clone()).ok()?;
                Some((id, job_id, payment_count == 1))
            }
        });
        let results = futures::future::join_all(submissions).await;
        let is_complete = results.iter().all(Option::is_some);
        jobs.extend(results.into_iter().flatten());
        if !is_complete {
            signal_workers(Signal::CONT);
        }
        is_complete
    })
    .await;
    let holds = list_holds(&desk).await;
    assert!(
        jobs.iter()
            .rev()
            .take(2)
            .all(|(id, ..)| holds[id]["state"] == "pending"),
        "{holds:?}"
    );
    stop_agents(&processes).await;
    signal_workers(Signal::KILL);
    up.end_with(Signal::TERM).await;

    let cluster = start_upgraded_cluster(&workspace).await;
    let manifest = cluster.get_manifest();
    let (lender, mut expected) = (&manifest.banks[LENDER_INDEX], BTreeMap::new());
    for (id, job_id, is_affordable) in &jobs {
        let document = Desk::new(lender).wait_until_terminal(*job_id).await;
        let verdict = document.verdict.unwrap_or_else(|| panic!("{document:?}"));
        // A job that is collected again can miss a bank that has not started yet.
        assert_eq!(
            verdict.approved,
            *is_affordable && verdict.complete == Some(true)
        );
        check_debt(&manifest, "upgraded", id, verdict.approved).await;
        expected.extend(verdict.approved.then_some((&**id, "approved")));
    }
    wait_for_holds(lender, &expected).await;
}
