//! What the clients sent and received. Times are microseconds from the start of the run, by the
//! load generator's monotonic clock.

use std::{collections::BTreeMap, io::Write};

use anyhow::Result;
use bulwark_messages::ledger_api::Account;
use bulwark_types::{ids::BankId, time::Timestamp};
use bytes::Bytes;
use serde::Serialize;
use serde_json::{Value, json};

use crate::{json_lines::write_records, trace::TraceEntry};

/// A request about one job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    /// `POST /v1/idempotency-keys`.
    IssueKey,
    /// `POST /v1/checks`.
    Submit,
    /// `GET /v1/checks/{job_id}`.
    Read,
    /// `GET /v1/checks/{job_id}?wait_ms=N`.
    LongPoll,
}

/// How a request ended.
#[derive(Debug, Clone)]
pub(crate) enum Response {
    /// The agent answered.
    Http {
        status: u16,
        has_retry_after: bool,
        body: Bytes,
    },
    /// No connection was made, so the request had no effect.
    NotSent,
    /// The connection broke or timed out, so the request's effect is unknown.
    Lost,
}

impl Response {
    /// Returns the HTTP status, if the agent answered.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Http { status, .. } => Some(*status),
            Self::NotSent | Self::Lost => None,
        }
    }

    /// Returns the body of a 2xx response.
    pub fn get_success_body(&self) -> Option<&Bytes> {
        match self {
            Self::Http {
                status: 200..300,
                body,
                ..
            } => Some(body),
            _ => None,
        }
    }

    /// Returns whether the request may or may not have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Lost | Self::Http { status: 500.., .. })
    }

    /// Returns whether a client repeats the request.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NotSent) || self.is_outcome_unknown()
    }
}

/// One request and its response.
#[derive(Debug, Clone)]
pub(crate) struct Exchange {
    pub operation: Operation,
    pub sent_us: u64,
    pub received_us: u64,
    pub response: Response,
}

/// One request to a bank's webhook.
#[derive(Debug, Clone)]
pub(crate) struct Callback {
    pub bank: BankId,
    pub received_us: u64,
    /// False if the endpoint was down, and the agent must deliver the callback again.
    pub is_accepted: bool,
    pub webhook_id: String,
    pub webhook_timestamp: String,
    pub webhook_signature: String,
    pub body: Bytes,
}

/// One successful `GET /v1/account`.
#[derive(Debug, Clone, Copy, Serialize)]
pub(crate) struct AccountRead {
    pub bank: BankId,
    pub sent_us: u64,
    pub account: Account,
}

/// One submission of the trace, with every request about it.
#[derive(Clone)]
pub(crate) struct JobHistory {
    pub entry: TraceEntry,
    pub issued_key: Option<String>,
    pub exchanges: Vec<Exchange>,
}

/// The record of one run on one load machine.
#[derive(Clone, Default)]
pub(crate) struct History {
    /// The wall-clock time of the start of the run.
    pub start_time: Timestamp,
    /// From this time on, the only requests are the audit's.
    pub settlement_start_us: Option<u64>,
    pub jobs: Vec<JobHistory>,
    /// In the order of arrival.
    pub callbacks: Vec<Callback>,
    /// Each bank's account before the run, with no live job.
    pub initial_accounts: BTreeMap<BankId, Account>,
    /// Reads during the run.
    pub account_reads: Vec<AccountRead>,
    /// Each bank's account after the run. A bank that did not answer is absent.
    pub final_accounts: BTreeMap<BankId, Account>,
}

/// Returns the `Idempotency-Key` of the trace's entry `job_index`.
pub(crate) fn format_idempotency_key(start_time: Timestamp, job_index: usize) -> String {
    format!("bench-{}-{job_index}", start_time.0)
}

fn convert_to_ms(time_us: u64) -> f64 {
    time_us as f64 / 1e3
}

impl History {
    /// Writes the history as JSON Lines: the run, each job's requests, the callbacks and the account reads.
    pub fn write(&self, output: impl Write) -> Result<()> {
        let header = json!({
            "type": "run",
            "format_version": 1,
            "start_time": self.start_time,
            "initial_accounts": self.initial_accounts,
            "final_accounts": self.final_accounts,
        });
        let exchanges = self.jobs.iter().enumerate().flat_map(|(job_index, job)| {
            (job.exchanges.iter()).map(move |exchange| self.describe_exchange(job_index, exchange))
        });
        let account_reads = self.account_reads.iter().map(|read| {
            json!({"type": "account", "bank": read.bank, "sent_ms": convert_to_ms(read.sent_us), "response": read.account})
        });
        let records = ([header].into_iter().chain(exchanges))
            .chain(self.callbacks.iter().map(describe_callback))
            .chain(account_reads);
        write_records(output, records)
    }

    fn describe_exchange(&self, job_index: usize, exchange: &Exchange) -> Value {
        let entry = &self.jobs[job_index].entry;
        let mut record = json!({
            "type": exchange.operation,
            "job_index": job_index,
            "bank": entry.submitter,
            "scheduled_ms": entry.at_ms,
            "sent_ms": convert_to_ms(exchange.sent_us),
            "received_ms": convert_to_ms(exchange.received_us),
        });
        if exchange.operation == Operation::Submit {
            let key = (self.jobs[job_index].issued_key.clone())
                .unwrap_or_else(|| format_idempotency_key(self.start_time, job_index));
            record["idempotency_key"] = json!(key);
            record["request"] = json!(entry.build_request());
        }
        match &exchange.response {
            Response::Http { status, body, .. } => {
                record["status"] = json!(status);
                record["response"] = serde_json::from_slice(body)
                    .unwrap_or_else(|_| json!(String::from_utf8_lossy(body)));
            }
            Response::NotSent => record["error"] = json!("not_sent"),
            Response::Lost => record["error"] = json!("response_lost"),
        }
        record
    }
}

/// The body stays a string, since the webhook signature covers its exact bytes.
fn describe_callback(callback: &Callback) -> Value {
    json!({
        "type": "callback",
        "bank": callback.bank,
        "received_ms": convert_to_ms(callback.received_us),
        "is_accepted": callback.is_accepted,
        "headers": {
            "webhook-id": callback.webhook_id,
            "webhook-timestamp": callback.webhook_timestamp,
            "webhook-signature": callback.webhook_signature,
        },
        "body": String::from_utf8_lossy(&callback.body),
    })
}

/// Returns the number of jobs in `account`.
pub(crate) fn count_jobs(account: &Account) -> u64 {
    account.held_count + account.charged_count + account.refunded_count
}
