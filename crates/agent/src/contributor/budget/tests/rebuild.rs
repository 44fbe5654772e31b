//! A new store from the audit log.

use super::*;
use crate::contributor::audit::{AuditLog, AuditRecord, create_missing_index, tests::build_record};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// One query is restored each day.
const DAILY_CONFIG: QueryBudgetConfig = QueryBudgetConfig {
    window_seconds: 5 * 24 * 3600,
    ..CONFIG
};

fn build_digest(borrower: u32) -> Digest {
    let mut digest = Digest::default();
    digest.0[..16].copy_from_slice(&build_key(borrower)[2..]);
    digest
}

/// Returns the queries that borrowers 1 to 3 have in a rebuilt store.
async fn count_rebuilt_queries(history: &QueryHistory) -> Vec<u32> {
    let directory = tempdir().unwrap();
    let budget =
        QueryBudget::open_or_rebuild(directory.path(), history.clone(), DAILY_CONFIG, START).await;
    let deadline = Instant::now() + Duration::from_secs(60);
    while let Some(fault) = budget.describe_fault(START).await {
        assert!(Instant::now() < deadline, "{fault}");
        tokio::time::sleep(REOPEN_DELAY).await;
    }
    join_all([1, 2, 3].map(|borrower| exhaust_budget(&budget, borrower, START))).await
}

#[tokio::test]
async fn new_store_counts_audited_contributions_and_is_exhausted_after_a_missing_file() {
    let data_directory = tempdir().unwrap();
    let history = build_history(&data_directory, false);
    assert_eq!(count_rebuilt_queries(&history).await, [5, 5, 5]);
    let log = AuditLog::start(history.audit_directory.clone(), None).unwrap();
    for (day, borrower, outcome, record_count) in [
        (0, 1, "contributed", 4),
        (1, 2, "contributed", 2),
        (2, 3, "source_unavailable", 5),
    ] {
        let records = (0..record_count).map(|_| AuditRecord {
            search_digest: build_digest(borrower),
            outcome,
            ..build_record(day * DAY_MS)
        });
        log.append_records(records.collect()).await.unwrap();
    }
    assert_eq!(count_rebuilt_queries(&history).await, [3, 4, 5]);

    // Each file is shipped, and then returned compressed and under another name.
    for (date, expected) in [("01", [1, 1, 1]), ("02", [0, 0, 0]), ("03", [0, 0, 0])] {
        let path = history
            .audit_directory
            .join(format!("1970-01-{date}.jsonl"));
        let compressed = zstd::encode_all(fs::File::open(&path).unwrap(), 1).unwrap();
        fs::remove_file(&path).unwrap();
        assert_eq!(count_rebuilt_queries(&history).await, expected, "{date}");
        fs::write(path.with_file_name(format!("{date}.zst")), compressed).unwrap();
    }
    assert_eq!(count_rebuilt_queries(&history).await, [3, 4, 5]);
}

/// Returns a history with the audit file of three contributions for borrower 1, and that file's path.
async fn write_history(data_directory: &TempDir) -> (QueryHistory, PathBuf) {
    let history = build_history(data_directory, false);
    create_missing_index(&history.audit_directory).unwrap();
    let log = AuditLog::start(history.audit_directory.clone(), None).unwrap();
    for time_ms in 0..3 {
        let mut record = build_record(time_ms);
        record.search_digest = build_digest(1);
        log.append_records(vec![record]).await.unwrap();
    }
    let path = history.audit_directory.join("1970-01-01.jsonl");
    (history, path)
}

#[tokio::test]
async fn only_the_longest_copy_of_a_file_counts_and_a_short_one_is_a_gap() {
    let data_directory = tempdir().unwrap();
    let (history, path) = write_history(&data_directory).await;
    let text = fs::read_to_string(&path).unwrap();
    for name in ["0.jsonl", "copy.jsonl"] {
        fs::write(path.with_file_name(name), &text[..text.len() / 3 * 2]).unwrap();
    }
    assert_eq!(count_rebuilt_queries(&history).await, [2, 5, 5]);
    fs::remove_file(path).unwrap();
    assert_eq!(count_rebuilt_queries(&history).await, [0, 0, 0]);
}

#[tokio::test]
async fn records_from_a_rollback_are_a_gap() {
    for name in ["1970-01-01.jsonl", "1970-01-02.jsonl"] {
        let data_directory = tempdir().unwrap();
        let (history, path) = write_history(&data_directory).await;
        let mut record = serde_json::to_value(build_record(DAY_MS)).unwrap();
        record.as_object_mut().unwrap().remove("search_digest");
        let path = path.with_file_name(name);
        let text = fs::read_to_string(&path).unwrap_or_default();
        fs::write(path, format!("{text}{record}\n")).unwrap();
        assert_eq!(count_rebuilt_queries(&history).await, [0, 0, 0], "{name}");
    }
}

#[tokio::test]
async fn start_does_not_wait_for_a_rebuild() {
    let data_directory = tempdir().unwrap();
    let (history, path) = write_history(&data_directory).await;
    let lines = fs::read(&path).unwrap();
    fs::write(
        path,
        lines.repeat(creation::MAX_INLINE_REPLAY_BYTES as usize / lines.len() + 1),
    )
    .unwrap();
    let directory = data_directory.path().join("query-budget");
    let budget = QueryBudget::open_or_rebuild(&directory, history, CONFIG, START).await;
    assert_eq!(
        budget.thread.state.lock().await.last_error,
        BudgetError::Rebuilding.to_string()
    );
}

#[tokio::test]
async fn outdated_copy_of_the_store_is_refused_until_it_is_deleted() {
    let (data_directory, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut history = build_history(&data_directory, false);
    history.watermark_path = data_directory.path().join("watermark");
    let open_budget = async |directory: &TempDir| {
        QueryBudget::open_or_rebuild(directory.path(), history.clone(), CONFIG, START).await
    };
    open_budget(&directory).await.close(START).await.unwrap();
    let copy = copy_store(&directory);
    assert_eq!(
        exhaust_budget(&open_budget(&directory).await, 1, START).await,
        5
    );
    let budget = open_budget(&copy).await;
    assert!((budget.describe_fault(START).await.unwrap()).contains("outdated copy"));
    fs::remove_dir_all(&copy).unwrap();
    tokio::time::sleep(REOPEN_DELAY).await;
    assert_eq!(budget.describe_fault(START).await, None);
}

#[tokio::test]
async fn copy_from_before_a_rebuild_is_refused() {
    let (data_directory, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut history = build_history(&data_directory, false);
    history.watermark_path = data_directory.path().join("watermark");
    let open_budget = async |directory: &TempDir| {
        QueryBudget::open_or_rebuild(directory.path(), history.clone(), CONFIG, START).await
    };
    let budget = open_budget(&directory).await;
    exhaust_budget(&budget, 2, START).await;
    budget.close(START).await.unwrap();
    write_history(&data_directory).await;
    let rebuilt_directory = tempdir().unwrap();
    let rebuilt = open_budget(&rebuilt_directory).await;
    rebuilt.close(START).await.unwrap();
    let copy = copy_store(&directory);
    let fault = open_budget(&copy).await.describe_fault(START).await;
    assert!(fault.is_some_and(|fault| fault.contains("outdated copy")));
}

#[tokio::test]
async fn rebuild_during_a_forward_clock_step_restores_no_query() {
    let (data_directory, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut history, _) = write_history(&data_directory).await;
    history.watermark_path = data_directory.path().join("watermark");
    let budget =
        QueryBudget::open_or_rebuild(directory.path(), history.clone(), DAILY_CONFIG, START).await;
    // The wall clock advances by 10 days, and the uptime by 1 ms.
    let refusal = AuditRecord {
        outcome: "deadline_passed",
        uptime: build_record(3).uptime,
        ..build_record(10 * DAY_MS)
    };
    let log = AuditLog::start(history.audit_directory.clone(), None).unwrap();
    log.append_records(vec![refusal]).await.unwrap();
    budget.close(START).await.unwrap();
    assert_eq!(count_rebuilt_queries(&history).await, [2, 5, 5]);
}
