//! The records beside the buckets.

use super::*;

#[tokio::test]
async fn budget_continues_across_formats_and_stays_separate_within_one() {
    let directory = tempdir().unwrap();
    // The first two are two borrowers. Then the format changes, changes back, and changes again.
    for (format_hash, borrower, query_count, expected_count) in [
        (1, 1, 2, 2),
        (1, 2, 3, 3),
        (2, 3, 1, 1),
        (1, 2, 5, 1),
        (3, 4, 5, 0),
    ] {
        let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
        for index in 0..query_count {
            let query = Query {
                reduced_key: build_key(0),
                format_hash: Some(format_hash),
                ..build_query(borrower, rand::random())
            };
            let result = budget.charge_query(&query, START).await.unwrap();
            assert_ne!(result, Err(Denial::NoShare));
            assert_eq!(
                result.is_ok(),
                index < expected_count,
                "borrower {borrower}"
            );
        }
        budget.close(START).await.unwrap();
    }
}

#[tokio::test]
async fn neither_retries_nor_new_jobs_get_more_unpadded_lookups_than_the_budget() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    let count_lookup = async |borrower, job, now| {
        budget
            .count_lookup(&build_query(borrower, job), now)
            .await
            .unwrap()
    };
    for job in 0..10 {
        assert_eq!(
            count_lookup(1, job, START).await,
            job < CONFIG.max_query_count
        );
        assert!(!count_lookup(1, job, START).await);
    }
    assert!(count_lookup(2, 0, START).await);
    let later = START.add_ms(QUERY_LIFETIME_MS);
    assert!(count_lookup(1, 10, later).await);
    assert!(!count_lookup(1, 11, later).await);
}

#[tokio::test]
async fn budget_continues_from_a_former_bucket_without_a_peak_level() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for job in 0..3 {
        charge_job(&budget, 1, job, START).await;
    }
    for (job, is_allowed) in [(3, true), (4, true), (5, false)] {
        let query = Query {
            former_keys: vec![build_key(0), build_key(1)],
            ..build_query(2, job)
        };
        let result = budget.charge_query(&query, START).await.unwrap();
        assert_eq!(result.is_ok(), is_allowed, "job {job}");
    }
}

/// See `journal/bug-conflict-costs-query-budget.md`.
#[tokio::test]
#[should_panic(expected = "conflict-costs-query-budget: a charge covers the saved job's deadline")]
async fn charge_covers_no_deadline_between_those_of_its_contributions() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    let mut query = build_query(1, 1);
    query.request.history = Some(COMPLETE_HISTORY);
    for timeout_ms in [1000, 3000] {
        query.request.deadline = LEDGER_TIME.add_ms(timeout_ms);
        budget.charge_query(&query, START).await.unwrap().unwrap();
    }
    let saved_deadline = LEDGER_TIME.add_ms(2000);
    for charge in budget
        .list_refundable_charges(&query.key, START)
        .await
        .unwrap()
    {
        assert!(
            !(charge.first_deadline..=charge.span.last_deadline).contains(&saved_deadline),
            "conflict-costs-query-budget: a charge covers the saved job's deadline"
        );
    }
}

#[tokio::test]
async fn ambiguous_ids_share_one_budget_and_retries_stay_free() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    let charge_id = async |borrower, job, now| {
        let others = (0..4).filter(|&other| other != borrower);
        let query = Query {
            ambiguous_keys: others.map(build_key).collect(),
            ..build_query(borrower, job)
        };
        budget.charge_query(&query, now).await.unwrap()
    };
    for job in 0..CONFIG.max_query_count {
        charge_id(job % 3, job, START).await.unwrap();
    }
    for borrower in 0..4 {
        let result = charge_id(borrower, 100, START).await;
        assert!(matches!(result, Err(Denial::Exhausted(_))), "{result:?}");
    }
    charge_id(0, 0, START).await.unwrap();
    let later = START.add_ms(QUERY_LIFETIME_MS);
    charge_id(3, 100, later).await.unwrap();
}
