//! The metrics of the collection. `docs/internals/batches.md` describes them.

use std::collections::BTreeMap;

use bulwark_admission::SchedulerStatus;
use bulwark_types::{batch::MAX_ROW_COUNT, ids::BankId};
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};

const BATCH_SIZE_LIMITS: [usize; 4] = [1, 4, 16, MAX_ROW_COUNT];

pub(crate) struct Metrics {
    /// By the element of [`BATCH_SIZE_LIMITS`].
    batches: [Counter; 4],
    batch_rows: Counter,
    pub queue_seconds: Histogram,
    pub collection_seconds: Histogram,
    pub commit_seconds: Histogram,
    /// By the call's path.
    pub calls: [Counter; 2],
    pub bypassed_agents: Counter,
    pub outdated_books: Counter,
    pub repeated_rows: Counter,
    window_rows: Gauge,
    delay_seconds: Gauge,
    last_votes: BTreeMap<BankId, Counter>,
}

impl Metrics {
    pub fn register() -> Self {
        let register_stage =
            |stage| histogram!("bulwark_ledger_batch_stage_seconds", "stage" => stage);
        Self {
            batches: BATCH_SIZE_LIMITS.map(
                |limit| counter!("bulwark_ledger_batches_total", "max_rows" => limit.to_string()),
            ),
            batch_rows: counter!("bulwark_ledger_batch_rows_total"),
            queue_seconds: register_stage("queue"),
            collection_seconds: register_stage("collection"),
            commit_seconds: register_stage("commit"),
            calls: ["direct", "relayed"]
                .map(|path| counter!("bulwark_ledger_agent_calls_total", "path" => path)),
            bypassed_agents: counter!("bulwark_ledger_bypassed_agents_total"),
            outdated_books: counter!("bulwark_ledger_outdated_books_total"),
            repeated_rows: counter!("bulwark_ledger_repeated_rows_total"),
            window_rows: gauge!("bulwark_ledger_admission_window_jobs"),
            delay_seconds: gauge!("bulwark_ledger_job_delay_seconds"),
            last_votes: BTreeMap::new(),
        }
    }

    pub fn record_batch(&self, row_count: usize) {
        self.batches[BATCH_SIZE_LIMITS.partition_point(|&limit| limit < row_count)].increment(1);
        self.batch_rows.increment(row_count as u64);
    }

    pub fn record_status(&self, status: SchedulerStatus) {
        self.window_rows.set(status.window_row_count);
        self.delay_seconds.set(status.delay_ms / 1000.0);
    }

    /// Counts a batch whose collection ended with the vote of `bank`.
    pub fn record_last_vote(&mut self, bank: BankId) {
        self.last_votes
            .entry(bank)
            .or_insert_with(|| register_last_votes(bank))
            .increment(1);
    }
}

fn register_last_votes(bank: BankId) -> Counter {
    counter!("bulwark_ledger_last_votes_total", "bank" => bank.to_string())
}

/// Makes a replica export the collection's metrics before it has led.
pub fn register_metrics(banks: impl Iterator<Item = BankId>) {
    banks.for_each(|bank| register_last_votes(bank).increment(0));
    Metrics::register();
}
