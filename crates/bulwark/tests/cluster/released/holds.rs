//! The holds that a release has stored in its agents' files and its shards.

use std::fs;

use bulwark_types::ids::BankId;
use serde_json::{Value, json};

use super::{assert_extends, connect_bank, extract_fixture, start_fixture};
use crate::support::wait_until;

/// The fixture is older than any `ttl_seconds`, so only its funded holds remain.
#[tokio::test]
async fn released_funded_holds_count_and_ended_ones_do_not() {
    for has_files in [true, false] {
        let (workspace, answers) = extract_fixture("28eb9ef9/held").await;
        for agent in ["bank-02", "bank-02-1"].iter().filter(|_| !has_files) {
            fs::remove_file(workspace.join(format!("cluster/{agent}/data/holds"))).unwrap();
        }
        let (up, _webhook) = start_fixture(&workspace).await;
        let desk = connect_bank(&up, BankId(2));
        let expected_holds =
            Vec::from_iter((answers.holds.iter()).filter(|hold| hold["state"] == "funded"));
        assert_eq!(expected_holds.len(), 2);
        wait_until("the approved hold has expired", async || {
            let page: Value = desk.fetch_json("/v1/holds").await;
            page["holds"].as_array().unwrap().len() == expected_holds.len()
        })
        .await;
        for expected in expected_holds {
            let path = format!("/v1/holds/{}", expected["id"].as_str().unwrap());
            assert_extends(&desk.fetch_json(&path).await, expected);
        }

        // This payment fits alone, and not beside that of a hold or of its booked loan.
        for (borrower_id, has_debt) in [
            ("500-00-0002", false),
            ("500-00-0003", false),
            ("500-00-0004", true),
            ("500-00-0099", true),
            ("500-00-0006", true),
        ] {
            let request = json!({
                "borrower_id": borrower_id,
                "timeout_ms": 20_000,
                "application": {
                    "monthly_income_cents": 160_000,
                    "requested_amount_cents": 100_000,
                    "monthly_payment_cents": 40_000,
                },
            });
            let verdict = (up.desk.run_check(borrower_id, &request).await.verdict).unwrap();
            assert_eq!(verdict.complete, Some(true));
            assert_eq!(verdict.approved, !has_debt, "{borrower_id}");
        }
    }
}
