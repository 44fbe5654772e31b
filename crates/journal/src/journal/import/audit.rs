//! Counts the queries in the audit files of an earlier release whose budget store is missing.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use bulwark_types::{
    ids::{BankId, Digest},
    time::Timestamp,
};
use serde::Deserialize;

use crate::{
    audit_files::{list_audit_files, read_lines},
    budget::{BudgetKeys, Level, build_bucket_key},
    clock::{BudgetClock, START_TIME, Uptime},
    error::{Result, WithPath},
    journal::Journal,
};

/// Has a line for each audit file that was written, with the times of its first and last record.
const INDEX_FILE: &str = "audit.index";

/// The members of an audit line that a budget depends on.
#[derive(Deserialize)]
struct QueryRecord {
    time: Timestamp,
    #[serde(default)]
    uptime: (u32, u64),
    submitter: BankId,
    /// `None` in the lines of b509b2b and earlier releases.
    search_digest: Option<Digest>,
    reduced_digest: Option<Digest>,
    format_hash: Option<u32>,
    outcome: String,
}

/// Skips a truncated line, whose request got no contribution.
fn read_records(path: &Path) -> Result<impl Iterator<Item = Result<QueryRecord>>> {
    let parse_line = |line: Vec<u8>| serde_json::from_slice(&line).ok();
    Ok(read_lines(path)?.filter_map(move |line| line.with_path(path).map(parse_line).transpose()))
}

impl Journal {
    /// Counts every contribution, since a line shows neither a retry nor a refund. After missing lines, or
    /// one without its budget's key, every budget is exhausted. Budget time runs with the lines' uptime.
    pub(super) fn import_audit_files(&mut self, data_directory: &Path) -> Result<()> {
        // The time of its first line identifies a file. Of several copies, the longest counts.
        let mut files = BTreeMap::<Timestamp, Vec<PathBuf>>::new();
        for path in list_audit_files(data_directory)? {
            let first = read_records(&path)?.next().transpose()?;
            if let Some(record) = first {
                files.entry(record.time).or_default().push(path);
            }
        }
        let index_path = data_directory.join(INDEX_FILE);
        let index = match fs::read(&index_path) {
            Err(error) if error.kind() == ErrorKind::NotFound && files.is_empty() => Vec::new(),
            Err(error) if error.kind() == ErrorKind::NotFound => "unknown".into(),
            result => result.with_path(&index_path)?,
        };
        let mut entries = Vec::from_iter(String::from_utf8_lossy(&index).lines().map(|line| {
            let mut times =
                (line.split(' ')).map(|text| serde_json::from_value::<Timestamp>(text.into()).ok());
            (times.next().flatten(), times.next().flatten())
        }));
        // The files of b509b2b and earlier releases are not in the index.
        for &time in files.keys() {
            if entries.iter().all(|entry| entry.0 != Some(time)) {
                let index = entries.iter().position(|entry| entry.0 > Some(time));
                entries.insert(index.unwrap_or(entries.len()), (Some(time), None));
            }
        }
        self.clock = BudgetClock {
            time: START_TIME,
            ..BudgetClock::default()
        };
        let query_count = self.limits.get_capacity().query_count;
        let mut is_after_gap = false;
        for (first_time, last_time) in entries {
            let count_lines = |path: &&PathBuf| {
                read_lines(path).map_or(0, |lines| lines.map_while(io::Result::ok).count())
            };
            let path = first_time.and_then(|time| files.get(&time)?.iter().max_by_key(count_lines));
            let mut is_complete = false;
            for record in path
                .map(|path| read_records(path))
                .transpose()?
                .into_iter()
                .flatten()
            {
                let record = record?;
                let time = self.clock.advance_to(Uptime {
                    boot_id: record.uptime.0.into(),
                    elapsed_ms: record.uptime.1,
                });
                is_complete |= last_time.is_none_or(|time| time == record.time);
                if std::mem::take(&mut is_after_gap) || record.search_digest.is_none() {
                    self.state.floor = Level { query_count, time };
                }
                if let Some(digest) = record
                    .search_digest
                    .filter(|_| record.outcome == "contributed")
                {
                    let keys = BudgetKeys {
                        key: build_bucket_key(record.submitter, digest),
                        reduced_key: build_bucket_key(
                            record.submitter,
                            record.reduced_digest.unwrap_or(digest),
                        ),
                        format_hash: record.format_hash,
                        ..BudgetKeys::default()
                    };
                    self.sequence += 1;
                    let sequence = self.sequence;
                    self.get_budgets().import_query(&keys, sequence)?;
                    self.sync_full_batch()?;
                }
            }
            if !is_complete {
                tracing::warn!(
                    first_record_time = first_time.map(tracing::field::display),
                    "an audit file is missing or incomplete, and counts as if it had exhausted every budget"
                );
                (is_after_gap, self.state.floor) = (
                    true,
                    Level {
                        query_count,
                        time: self.clock.time,
                    },
                );
            }
        }
        self.clock.uptime = Uptime::default();
        Ok(())
    }
}
