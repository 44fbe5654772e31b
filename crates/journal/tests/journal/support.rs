//! An agent's journal in a temporary directory, with clocks that the test sets.

use std::{
    fs,
    path::{Path, PathBuf},
};

use bulwark_journal::{
    AuditRow, BucketKey, BudgetKeys, Charge, Denial, HostTime, JobRequest, Journal, JournalError,
    Limits, Outcome, Query, Row, Settings, Ticket, Uptime, build_bucket_key, export_audit_lines,
};
use bulwark_messages::ledger_api::HistoryBounds;
use bulwark_types::{
    ids::{BankId, Digest, JobId, compute_sha256},
    time::Timestamp,
};
use serde_json::Value;
use tempfile::TempDir;

pub const QUERY_COUNT: u32 = 3;
pub const DAY_MS: u64 = 24 * 3600 * 1000;
/// The time in which one query is restored.
pub const UNIT_MS: u64 = 10 * DAY_MS;
pub const LEDGER_TIME: Timestamp = Timestamp(1_000_000_000);
pub const COMPLETE_HISTORY: HistoryBounds = HistoryBounds {
    complete_since: Timestamp(0),
    retention_ms: None,
};
/// At noon of 2027-01-01.
pub const START: HostTime = HostTime {
    wall_time: Timestamp(1_798_804_800_000),
    uptime: Uptime {
        boot_id: 1,
        elapsed_ms: 1_000_000,
    },
};

pub fn build_digest(borrower: u32) -> Digest {
    compute_sha256(&borrower.to_le_bytes())
}

pub fn build_key(borrower: u32) -> BucketKey {
    build_bucket_key(BankId(1), build_digest(borrower))
}

pub fn build_job_id(job: u32) -> JobId {
    JobId(u128::from(job).to_be_bytes())
}

pub fn build_query(borrower: u32, job: u32) -> Query {
    Query {
        keys: BudgetKeys {
            key: build_key(borrower),
            reduced_key: build_key(borrower),
            ..BudgetKeys::default()
        },
        request: JobRequest {
            request_tag: Digest::default().into(),
            job_id: build_job_id(job),
            deadline: LEDGER_TIME.add_ms(3000),
            since: LEDGER_TIME,
            attempt: 0,
            recovery_id: 0,
            history: COMPLETE_HISTORY,
        },
    }
}

/// Returns a request for `job` whose deadline is `delay_ms` later than that of [`build_query`].
pub fn build_retry(borrower: u32, job: u32, delay_ms: u64) -> Query {
    let mut query = build_query(borrower, job);
    query.request.deadline = query.request.deadline.add_ms(delay_ms);
    query
}

pub fn build_row(query: Query) -> Row {
    Row {
        policy_digest: Digest([7; 32]),
        audit: AuditRow {
            submitter: BankId(1),
            job_id: query.request.job_id,
            borrower_digest: Digest([9; 32]),
            spelling_digest: None,
            search_digest: None,
            reduced_digest: None,
            format_hash: None,
            outcome: Outcome::Contributed,
        },
        query: Some(query),
    }
}

/// Lists the files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(paths.flat_map(|path| {
        if path.is_dir() {
            list_files(&path)
        } else {
            vec![path]
        }
    }));
    files.sort();
    files
}

pub type Backup = Vec<(PathBuf, Vec<u8>)>;

pub struct TestAgent {
    pub journal: Option<Journal>,
    pub directory: TempDir,
    pub settings: Settings,
    pub now: HostTime,
    job_count: u32,
}

impl TestAgent {
    /// Returns a stopped agent. Its files are in memory, since the tests sync thousands of times.
    pub fn create() -> Self {
        Self {
            journal: None,
            directory: tempfile::tempdir_in("/dev/shm").unwrap(),
            settings: Settings {
                limits: Limits {
                    max_query_count: QUERY_COUNT,
                    window_seconds: 30 * 24 * 3600,
                    agent_index: 0,
                    agent_count: 1,
                },
                is_added_agent: false,
                key_fingerprint: 1,
                retention_days: None,
            },
            now: START,
            job_count: 1 << 30,
        }
    }

    pub fn start() -> Self {
        let mut agent = Self::create();
        agent.restart();
        agent
    }

    /// Opens the journal, after a crash if it is open.
    pub fn try_restart(&mut self) -> Result<(), JournalError> {
        self.journal = None;
        self.journal = Some(Journal::open(
            self.directory.path(),
            self.settings,
            self.now,
        )?);
        Ok(())
    }

    pub fn restart(&mut self) {
        self.try_restart().unwrap();
    }

    pub fn stop(&mut self) {
        self.journal.take().unwrap().close().unwrap();
    }

    pub fn get_journal(&mut self) -> &mut Journal {
        self.journal.as_mut().unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn list_files(&self, extension: &str) -> Vec<PathBuf> {
        let mut paths = list_files(self.directory.path());
        paths.retain(|path| path.extension() == Some(extension.as_ref()));
        paths
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.now.uptime = self.now.uptime.add_ms(duration_ms);
        self.now.wall_time = self.now.wall_time.add_ms(duration_ms);
        if let Some(journal) = &mut self.journal {
            journal.set_time(self.now);
        }
    }

    pub fn charge_query(&mut self, query: Query) -> Result<Option<Ticket>, Denial> {
        self.get_journal()
            .append_rows(&[build_row(query)])
            .unwrap()
            .remove(0)
    }

    /// Uses up the budget of `query` with new jobs, and returns how many it allowed.
    pub fn exhaust_budget_of(&mut self, mut query: Query) -> u32 {
        let mut count = 0;
        loop {
            self.job_count += 1;
            query.request.job_id = build_job_id(self.job_count);
            if self.charge_query(query.clone()).is_err() {
                return count;
            }
            count += 1;
        }
    }

    pub fn exhaust_budget(&mut self, borrower: u32) -> u32 {
        self.exhaust_budget_of(build_query(borrower, 0))
    }

    /// The budget of `borrower` must be exhausted.
    pub fn list_refundable_charges(&mut self, borrower: u32) -> Vec<Charge> {
        match self.charge_query(build_query(borrower, u32::MAX)) {
            Err(Denial::Exhausted(charges)) => charges,
            result => panic!("expected an exhausted budget, got {result:?}"),
        }
    }

    /// Returns the number of refunded charges.
    pub fn refund_charge(&mut self, borrower: u32, charge: &Charge) -> usize {
        (self
            .get_journal()
            .settle_charges(&build_key(borrower), vec![(charge.clone(), true)]))
        .unwrap()
    }

    pub fn create_backup(&self) -> Backup {
        let paths = list_files(self.directory.path());
        (paths
            .into_iter()
            .map(|path| (path.clone(), fs::read(path).unwrap())))
        .collect()
    }

    /// Crashes the agent, and replaces all of its files.
    pub fn restore_backup(&mut self, backup: &Backup) {
        self.journal = None;
        fs::remove_dir_all(&self.directory).unwrap();
        fs::create_dir(&self.directory).unwrap();
        for (path, content) in backup {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            write_sparse_file(path, content).unwrap();
        }
    }

    /// Returns the audit lines and the gaps.
    pub fn export_lines(&self) -> (Vec<Value>, Vec<String>) {
        export_paths(&[self.directory.path().into()])
    }
}

/// Like `fs::write`, but leaves holes for the blocks of zeros, which are most of a segment's slots.
pub fn write_sparse_file(path: &std::path::Path, content: &[u8]) -> std::io::Result<()> {
    use std::os::unix::fs::FileExt;
    const ZEROS: [u8; 4096] = [0; 4096];
    let file = fs::File::create(path)?;
    file.set_len(content.len() as u64)?;
    ((0..).step_by(ZEROS.len()).zip(content.chunks(ZEROS.len())))
        .filter(|(_, block)| **block != ZEROS)
        .try_for_each(|(offset, block)| file.write_all_at(block, offset))
}

pub fn export_paths(paths: &[PathBuf]) -> (Vec<Value>, Vec<String>) {
    let mut output = Vec::new();
    let gaps = export_audit_lines(paths, &mut output).unwrap();
    let lines = str::from_utf8(&output).unwrap().lines();
    (
        lines
            .map(|line| serde_json::from_str(line).unwrap())
            .collect(),
        gaps,
    )
}
