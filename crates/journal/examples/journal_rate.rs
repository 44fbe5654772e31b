//! Charges new budgets in batches, and prints the rate, the memory and the disk space as the journal grows.
//!
//! Usage: `journal_rate DIRECTORY BUDGET_COUNT BATCH_COUNT`. Closed segments are removed, as if shipped.

use std::{error::Error, fs, path::Path, time::Instant};

use bulwark_journal::{
    AuditRow, BudgetKeys, HostTime, JobRequest, Journal, Limits, Outcome, Query, Row, Settings,
    build_bucket_key, timing::MAINTENANCE_INTERVAL,
};
use bulwark_messages::ledger_api::HistoryBounds;
use bulwark_types::ids::{BankId, Digest, JobId, compute_sha256};

const REPORT_COUNT: u64 = 10;

fn build_row(borrower: u64, job: u64, now: HostTime) -> Row {
    let (submitter, digest) = (
        BankId((borrower % 60) as u16),
        compute_sha256(&borrower.to_le_bytes()),
    );
    let (key, job_id) = (
        build_bucket_key(submitter, digest),
        JobId(u128::from(job).to_le_bytes()),
    );
    Row {
        policy_digest: Digest::default(),
        audit: AuditRow {
            submitter,
            job_id,
            borrower_digest: digest,
            spelling_digest: None,
            search_digest: None,
            reduced_digest: None,
            format_hash: Some(u32::MAX),
            outcome: Outcome::Contributed,
        },
        query: Some(Query {
            keys: BudgetKeys {
                key,
                reduced_key: key,
                format_hash: Some(u32::MAX),
                ..BudgetKeys::default()
            },
            request: JobRequest {
                request_tag: Digest::default().into(),
                job_id,
                deadline: now.wall_time.add_ms(3000),
                since: now.wall_time,
                attempt: 0,
                recovery_id: 0,
                history: HistoryBounds {
                    complete_since: Default::default(),
                    retention_ms: None,
                },
            },
        }),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, budget_count, batch_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: journal_rate DIRECTORY BUDGET_COUNT BATCH_COUNT".into());
    };
    let (directory, batch_count) = (Path::new(directory), batch_count.parse()?);
    let interval_count = budget_count.parse::<u64>()? / REPORT_COUNT;
    let settings = Settings {
        limits: Limits {
            max_query_count: 1,
            window_seconds: 30 * 24 * 3600,
            agent_index: 0,
            agent_count: 1,
        },
        is_added_agent: false,
        key_fingerprint: 0,
        retention_days: None,
    };
    let mut journal = Journal::open(directory, settings, HostTime::now())?;
    let (mut maintained_at, mut log_bytes) = (Instant::now(), 0);
    println!(
        "budgets  rows/s  slowest batch  log B/budget  index B/budget  index files  peak memory"
    );
    for end in (1..=REPORT_COUNT).map(|index| index * interval_count) {
        let (started_at, mut max_duration) = (Instant::now(), Default::default());
        for first in (end - interval_count..end).step_by(batch_count) {
            let (now, batch_started_at) = (HostTime::now(), Instant::now());
            let rows = (first..end)
                .take(batch_count)
                .map(|index| build_row(index, index, now));
            journal.set_time(now);
            assert!(
                journal
                    .append_rows(&Vec::from_iter(rows))?
                    .iter()
                    .all(Result::is_ok)
            );
            if maintained_at.elapsed() >= MAINTENANCE_INTERVAL {
                journal.maintain_files()?;
                maintained_at = Instant::now();
            }
            max_duration = batch_started_at.elapsed().max(max_duration);
        }
        let rate = interval_count as f64 / started_at.elapsed().as_secs_f64();
        for entry in fs::read_dir(directory.join("journal"))? {
            let path = entry?.path();
            if path.extension() == Some("segment".as_ref()) {
                log_bytes += path.metadata()?.len();
                fs::remove_file(path)?;
            }
        }
        let files = fs::read_dir(directory.join("journal/index"))?;
        let lengths =
            Vec::from_iter(files.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())));
        let status = fs::read_to_string("/proc/self/status")?;
        let memory = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))
            .unwrap_or_default();
        let index_bytes: u64 = lengths.iter().sum();
        println!(
            "{end}  {rate:.0}  {max_duration:.0?}  {}  {}  {}  {}",
            log_bytes / end,
            index_bytes / end,
            lengths.len(),
            memory.trim()
        );
    }
    drop(journal);
    let started_at = Instant::now();
    let mut journal = Journal::open(directory, settings, HostTime::now())?;
    println!("start after a crash: {:.0?}", started_at.elapsed());
    let borrowers =
        (0..REPORT_COUNT * interval_count).step_by(interval_count as usize / 10_000 + 1);
    let rows = Vec::from_iter(borrowers.map(|index| build_row(index, u64::MAX, HostTime::now())));
    let started_at = Instant::now();
    assert!(journal.append_rows(&rows)?.iter().all(Result::is_err));
    println!(
        "{} sampled budgets are exhausted: {:.1?} each",
        rows.len(),
        started_at.elapsed() / rows.len() as u32
    );
    Ok(())
}
