//! Traces of loan checks, and the banks' books that they imply.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use bulwark_messages::document::{Application, CheckRequest, DEFAULT_TIMEOUT_MS, HoldRequest};
use bulwark_types::{
    MAX_AMOUNT_CENTS, MAX_CONTRIBUTOR_COUNT, TIMEOUT_RANGE_MS, applicants::MAX_APPLICANT_COUNT,
    ids::BankId, options::MAX_HOLD_TTL_SECONDS,
};
use serde::{Deserialize, Serialize};

use crate::{
    books::{Books, Position},
    json_lines::{TimedRecord, read_records},
};

const MAX_REPEAT_COUNT: u32 = 1000;

/// One submission.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TraceEntry {
    pub at_ms: f64,
    pub submitter: BankId,
    pub borrower_id: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub co_borrower_ids: Vec<String>,
    #[serde(default = "get_default_timeout_ms")]
    pub timeout_ms: u32,
    pub application: Application,
    /// The contributors and their books, or in a consortium-wide check the banks with a record. A line of a
    /// file has the loans of exactly its applicants, and an entry in memory all that any of them owes.
    pub positions: BTreeMap<BankId, Position>,
    /// How many more times the submission is sent, concurrently, under the same idempotency key.
    #[serde(default)]
    pub repeat: u32,
    /// Whether the request has a hold, which outlasts the run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold: bool,
    /// Names the hold.
    #[serde(skip)]
    pub index: usize,
    /// Set for a whole run, by `--consortium-wide`.
    #[serde(skip)]
    pub is_consortium_wide: bool,
}

fn get_default_timeout_ms() -> u32 {
    DEFAULT_TIMEOUT_MS
}

impl TimedRecord for TraceEntry {
    fn get_time_ms(&self) -> f64 {
        self.at_ms
    }
}

impl TraceEntry {
    /// Returns the body of `POST /v1/checks`.
    pub fn build_request(&self) -> CheckRequest {
        CheckRequest {
            borrower_id: self.borrower_id.clone(),
            co_borrower_ids: Some(self.co_borrower_ids.clone()).filter(|ids| !ids.is_empty()),
            hold: self.hold.then(|| HoldRequest {
                id: format!("hold-{}", self.index),
                ttl_seconds: MAX_HOLD_TTL_SECONDS,
            }),
            contributors: (!self.is_consortium_wide)
                .then(|| self.positions.keys().copied().collect()),
            timeout_ms: Some(self.timeout_ms),
            application: self.application,
            ..CheckRequest::default()
        }
    }

    /// Returns `borrower_id`, followed by `co_borrower_ids`.
    pub fn list_applicant_ids(&self) -> Vec<String> {
        [
            std::slice::from_ref(&self.borrower_id),
            &self.co_borrower_ids,
        ]
        .concat()
    }

    /// Sets `positions` to what the applicants owe the asked banks in `books`.
    pub fn read_positions(&mut self, books: &Books) {
        let positions = books.list_positions(&self.list_applicant_ids());
        if self.is_consortium_wide {
            self.positions = positions;
        } else {
            for (bank, position) in &mut self.positions {
                *position = positions.get(bank).copied().unwrap_or_default();
            }
        }
    }

    /// Returns the scheduled arrival, in microseconds from the start of the run.
    pub fn get_arrival_us(&self) -> u64 {
        (self.at_ms * 1e3) as u64
    }

    /// Returns the time by which the first callback must arrive for the job to be on time.
    pub fn get_due_us(&self) -> u64 {
        self.get_arrival_us() + u64::from(self.timeout_ms) * 1000
    }

    fn validate(&self, bank_count: u16, is_consortium_wide: bool) -> Result<()> {
        ensure!(!self.borrower_id.is_empty(), "borrower_id is empty");
        ensure!(
            self.co_borrower_ids.len() < MAX_APPLICANT_COUNT,
            "co_borrower_ids must have fewer than {MAX_APPLICANT_COUNT} IDs"
        );
        ensure!(
            is_consortium_wide || !self.hold,
            "hold needs --consortium-wide"
        );
        ensure!(
            TIMEOUT_RANGE_MS.contains(&self.timeout_ms),
            "timeout_ms is {}, but must be in {TIMEOUT_RANGE_MS:?}",
            self.timeout_ms
        );
        ensure!(
            self.repeat <= MAX_REPEAT_COUNT,
            "repeat is {}, but must be at most {MAX_REPEAT_COUNT}",
            self.repeat
        );
        ensure!(
            is_consortium_wide || (1..=MAX_CONTRIBUTOR_COUNT).contains(&self.positions.len()),
            "positions names {} banks, but must name 1 to {MAX_CONTRIBUTOR_COUNT}",
            self.positions.len()
        );
        for bank in self.positions.keys().chain([&self.submitter]) {
            ensure!(
                bank.0 < bank_count,
                "{bank} is not one of the cluster's {bank_count} banks"
            );
        }
        let application = &self.application;
        check_amounts([
            ("monthly_income_cents", application.monthly_income_cents),
            ("requested_amount_cents", application.requested_amount_cents),
            ("monthly_payment_cents", application.monthly_payment_cents),
        ])
        .context("application")?;
        self.positions.iter().try_for_each(|(bank, position)| {
            check_amounts(position.list_amounts()).with_context(|| format!("positions.{bank}"))
        })
    }
}

fn check_amounts(amounts: [(&str, u64); 3]) -> Result<()> {
    for (field, amount) in amounts {
        ensure!(
            amount <= MAX_AMOUNT_CENTS,
            "{field} is {amount}, but must be at most {MAX_AMOUNT_CENTS}"
        );
    }
    Ok(())
}

/// Reads and validates the trace at `path`, for a cluster of `bank_count` banks.
pub(crate) fn read_trace(
    path: &Path,
    bank_count: u16,
    is_consortium_wide: bool,
) -> Result<(Vec<TraceEntry>, Books)> {
    let mut books = Books::default();
    let mut entries = read_records(path, |entry: &TraceEntry| {
        entry.validate(bank_count, is_consortium_wide)?;
        for (&bank, &position) in &entry.positions {
            ensure!(
                books.insert(bank, &entry.list_applicant_ids(), position),
                "positions.{bank} of borrower {:?} differs from an earlier line; a borrower's positions must be constant",
                entry.borrower_id
            );
        }
        Ok(())
    })?;
    ensure!(!entries.is_empty(), "{} has no submissions", path.display());
    // A check also finds the loans that only other lines list.
    for entry in &mut entries {
        entry.is_consortium_wide = is_consortium_wide;
        entry.read_positions(&books);
    }
    Ok((entries, books))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const LINE: &str = r#"{"at_ms": 12.5, "submitter": "bank-07", "borrower_id": "b,\"1", "timeout_ms": 3000, "application": {"monthly_income_cents": 650000, "requested_amount_cents": 2500000, "monthly_payment_cents": 48000}, "positions": {"bank-03": {"balance_cents": 18000000, "variable_rate_balance_cents": 0, "monthly_payment_cents": 120000}}}"#;

    fn read_text(text: &str, is_consortium_wide: bool) -> Result<(Vec<TraceEntry>, Books)> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), text).unwrap();
        read_trace(file.path(), 60, is_consortium_wide)
    }

    #[test]
    fn books_of_a_trace_are_written_as_quoted_csv() {
        let (entries, books) = read_text(&format!("{LINE}\r\n\n{LINE}"), false).unwrap();
        assert_eq!(entries.len(), 2);
        let directory = tempfile::tempdir().unwrap();
        books.write_files(directory.path(), 60).unwrap();
        assert_eq!(
            fs::read_to_string(directory.path().join("bank-03.csv")).unwrap(),
            "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n\"b,\"\"1\",18000000,0,120000\n"
        );
        assert!(directory.path().join("bank-59.csv").exists());
    }

    #[test]
    fn consortium_wide_entry_has_every_position_of_its_borrower() {
        let mut without_positions: serde_json::Value = LINE.parse().unwrap();
        without_positions["positions"] = serde_json::json!({});
        let text = format!("{without_positions}\n{LINE}");
        assert!(read_text(&text, false).is_err());
        for entry in read_text(&text, true).unwrap().0 {
            assert_eq!(Vec::from_iter(entry.positions.keys()), [&BankId(3)]);
            assert_eq!(entry.build_request().contributors, None);
        }
    }

    #[test]
    fn joint_line_has_a_shared_loan_that_counts_once_and_for_each_holder() {
        let joint_line = LINE.replace(
            r#""timeout_ms""#,
            r#""co_borrower_ids": ["c"], "timeout_ms""#,
        );
        let (entries, books) = read_text(&format!("{LINE}\n{joint_line}"), false).unwrap();
        for entry in entries {
            assert_eq!(entry.positions[&BankId(3)].monthly_payment_cents, 240_000);
        }
        let directory = tempfile::tempdir().unwrap();
        books.write_files(directory.path(), 60).unwrap();
        let text = fs::read_to_string(directory.path().join("bank-03.csv")).unwrap();
        let loan_ids = text.lines().map(|line| line.rsplit(',').next().unwrap());
        assert_eq!(Vec::from_iter(loan_ids), ["loan_id", "0", "1", "1"]);
    }

    #[test]
    fn errors_name_the_line_and_the_field() {
        for (original, replacement, expected) in [
            ("12.5", "3", "sorted by at_ms"),
            ("12.5", "1e300", "must be 0 to"),
            ("3000", "100", "timeout_ms is 100"),
            ("bank-07", "bank-60", "bank-60 is not one of"),
            (
                "650000",
                "17179869184",
                "application: monthly_income_cents is",
            ),
            ("120000", "120001", "must be constant"),
            ("timeout_ms", "timeout", "unknown field `timeout`"),
        ] {
            let text = format!("{LINE}\n{}", LINE.replace(original, replacement));
            let message = format!("{:#}", read_text(&text, false).err().unwrap());
            assert!(
                message.contains("line 2") && message.contains(expected),
                "{message}"
            );
        }
    }
}
