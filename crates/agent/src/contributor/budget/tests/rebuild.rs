//! A new store from the audit log.

use super::*;
use crate::contributor::audit::{AuditLog, AuditRecord, tests::build_record};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// One query is restored each day.
const DAILY_CONFIG: QueryBudgetConfig = QueryBudgetConfig {
    window_seconds: 5 * 24 * 3600,
    ..CONFIG
};

/// Returns the queries that borrowers 1 to 3 have in a rebuilt store.
async fn count_rebuilt_queries(history: &QueryHistory) -> Vec<u32> {
    let directory = tempdir().unwrap();
    let budget =
        QueryBudget::open_or_rebuild(directory.path(), history.clone(), DAILY_CONFIG, START).await;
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
        let mut search_digest = Digest::default();
        search_digest.0[..16].copy_from_slice(&build_key(borrower)[2..]);
        let records = (0..record_count).map(|_| AuditRecord {
            search_digest,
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
