//! What a loan desk and an operator see of a CSV book under a deployment's settings.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use bulwark_types::{borrower_id::IdSchemes, time::Timestamp};
use serde_json::{Value, json};

use crate::{
    books::{DEBT, Fixture, Outcome::*},
    support::{CSV_HEADER, assert_refused, build_small_options, run_successfully},
};

/// Starts a cluster in which `bank-01` has the default of `require_totals`, and still has a plain book.
async fn start_deployment(max_unattributed_balance_cents: u64) -> Fixture {
    let mut options = build_small_options();
    options.settings.borrower_id_schemes =
        IdSchemes::from_templates(&["9{9}", "999-99-9999"]).unwrap();
    options.settings.max_unattributed_balance_cents = max_unattributed_balance_cents;
    let fixture = Fixture::start(options).await;
    let text = fs::read_to_string(fixture.get_config_file()).unwrap();
    fs::write(
        fixture.get_config_file(),
        text.replace("require_totals = false", ""),
    )
    .unwrap();
    fixture.add_settings("").await;
    fixture
}

/// Returns a book whose control record has the count and the sums of `rows`.
fn export_book(other_columns: &str, rows: &[String], as_of: SystemTime) -> String {
    let totals = [2, 3, 4].map(|index| {
        let cells = rows.iter().filter_map(|row| row.split(',').nth(index));
        cells
            .map(|cell| cell.parse::<i64>().unwrap())
            .sum::<i64>()
            .to_string()
    });
    format!(
        "loan_id,{}{other_columns}\n{}\nTotal,,{}{}\nTRL,{}\nas_of,{}\n",
        CSV_HEADER.trim_end(),
        rows.join("\n"),
        totals.join(","),
        ",".repeat(other_columns.matches(',').count()),
        rows.len(),
        Timestamp::from(as_of),
    )
}

fn replace_loans(fixture: &Fixture, other_columns: &str, rows: &[&str]) {
    let rows = Vec::from_iter(rows.iter().map(|row| row.replace("DEBT", DEBT)));
    fixture.replace_book(&export_book(other_columns, &rows, SystemTime::now()));
}

fn build_check_command(fixture: &Fixture) -> String {
    format!(
        "book check bank-01.csv --config {}",
        fixture.get_config_file().display()
    )
}

/// Asserts that the bank gives no verdict, and that `/readyz` and `book check` both state `causes`.
async fn assert_book_refused(fixture: &Fixture, causes: &[&str]) {
    assert_eq!(fixture.run_check("200000001").await, Refused(424));
    for cause in causes {
        fixture.wait_for_readiness(503, cause).await;
    }
    assert_refused(&fixture.workspace, &build_check_command(fixture), causes).await;
}

#[tokio::test]
async fn book_that_could_hide_debt_gives_no_verdict_and_its_correction_the_right_one() {
    let fixture = &start_deployment(0).await;
    let gaps = [
        "add the column loan_id",
        "add a row count",
        "add a line as_of",
    ];
    assert_book_refused(fixture, &gaps).await;

    replace_loans(fixture, ",note", &["L1,100000001,DEBT,joint200000001"]);
    assert_book_refused(fixture, &[r#"declare the columns ["note"]"#]).await;
    replace_loans(fixture, "", &["L1,100000001,DEBT", "L1,200000001,DEBT"]);
    assert_eq!(fixture.run_check("200000001").await, Declined);

    replace_loans(fixture, "", &["L7,2000OOOO1,DEBT"]);
    assert_book_refused(fixture, &["row 2, column borrower_id"]).await;

    // One such loan is affordable, and two are not.
    let row = "L1,200000001,10000000,0,150000";
    replace_loans(fixture, "", &[row, row]);
    assert_book_refused(fixture, &["two rows of one holder", "rows 2, 3: "]).await;
    replace_loans(fixture, "", &[row]);
    assert_eq!(fixture.run_check("200000001").await, Approved);
    replace_loans(fixture, "", &[row, "L2,200-00-0001,10000000,0,150000"]);
    assert_eq!(fixture.run_check("200000001").await, Declined);

    for (balance, expected) in [(4_000_000_000_i64, Declined), (-4_000_000_000, Failed)] {
        let row = format!("L2,200000001,{balance},{balance},0");
        replace_loans(fixture, "", &["L1,100000001,DEBT", &row]);
        assert_eq!(fixture.run_check("200000001").await, expected);
    }
    assert_eq!(fixture.run_check("100000001").await, Declined);
    assert_refused(
        &fixture.workspace,
        &build_check_command(fixture),
        &["allow_credit_balances"],
    )
    .await;
    fixture.add_settings("allow_credit_balances = true").await;
    assert_eq!(fixture.run_check("200000001").await, Approved);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn consortium_can_admit_a_bounded_and_visible_unattributed_balance() {
    let fixture = &start_deployment(5000).await;
    replace_loans(fixture, "", &["L1,200000001,DEBT", "L7,unknown,5001,0,1"]);
    assert_book_refused(fixture, &["max_unattributed_balance_cents", "rows 3: "]).await;
    replace_loans(fixture, "", &["L1,200000001,DEBT", "L7,unknown,5000,0,1"]);
    assert_eq!(fixture.run_check("200000001").await, Declined);
    let report = run_successfully(&fixture.workspace, &build_check_command(fixture)).await;
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["unattributed_loan_ids"], json!(["L7"]));
    (fixture.wait_for_metric("bulwark_agent_book_unattributed_loans", |count| {
        count == 1.0
    }))
    .await;
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn old_export_with_a_new_modification_time_is_refused_whether_or_not_it_was_in_use() {
    let fixture = &start_deployment(0).await;
    let now = SystemTime::now();
    let rows = [
        format!("L1,100000001,{DEBT}"),
        format!("L2,200000001,{DEBT}"),
    ];
    let build_export = |rows, order| export_book("", rows, now + Duration::from_millis(order));
    let other_rows = Vec::from_iter((0..100).map(|index| format!("L{index},100000001,1,0,0")));
    let (used, unseen) = (build_export(&rows[..1], 1), build_export(&other_rows, 2));
    fixture.replace_book(&used);
    assert_eq!(fixture.run_check("200000001").await, Approved);
    fixture.replace_book(&build_export(&rows, 3));
    assert_eq!(fixture.run_check("200000001").await, Declined);
    for export in [used, unseen] {
        fixture.replace_book(&export);
        assert_book_refused(fixture, &["older"]).await;
    }
    fixture.replace_book(&build_export(&other_rows, 4));
    assert_eq!(fixture.run_check("200000001").await, Approved);
    fixture.cluster.stop().await;
}
