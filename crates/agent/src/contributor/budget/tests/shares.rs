//! One budget in the stores of several agents.

use super::{
    super::bucket::{Bucket, Level},
    *,
};

#[test]
fn shares_add_up_to_the_budget_and_each_outlasts_a_crash() {
    for (max_query_count, agent_count) in
        (0..40).flat_map(|max| (1..=8).map(move |count| (max, count)))
    {
        let budget = QueryBudgetConfig {
            max_query_count,
            ..CONFIG
        };
        let shares =
            Vec::from_iter((0..agent_count).map(|index| budget.compute_share(index, agent_count)));
        assert_eq!(
            shares
                .iter()
                .map(|share| share.max_query_count)
                .sum::<u32>(),
            max_query_count
        );
        for share in shares
            .iter()
            .filter(|_| max_query_count >= agent_count.into())
        {
            assert!(share.get_reserved_query_count() < share.max_query_count);
        }
    }
}

#[tokio::test]
async fn unused_share_allows_a_query_after_a_crash_with_a_configured_reservation() {
    for (reserved_count, agent_count, index) in [(1, 3, 0), (2, 2, 1)] {
        let budget = QueryBudgetConfig {
            max_query_count: 3,
            reserved_query_count: Some(reserved_count),
            ..CONFIG
        };
        let (directory, share) = (tempdir().unwrap(), budget.compute_share(index, agent_count));
        drop(QueryBudget::open(directory.path(), share, START).await);
        let restarted = QueryBudget::open(directory.path(), share, START).await;
        assert_eq!(exhaust_budget(&restarted, 1, START).await, 1);
    }
}

#[tokio::test]
async fn added_agent_gives_no_query_that_the_first_one_may_have_given() {
    let [first_directory, empty_directory] = [(); 2].map(|()| tempdir().unwrap());
    let [first_share, added_share] = [0, 1].map(|index| CONFIG.compute_share(index, 2));
    let first = QueryBudget::open(first_directory.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&first, 1, START).await, 5);
    first.change_config(first_share, START).await.unwrap();
    assert_eq!(exhaust_budget(&first, 1, START).await, 0);
    assert_eq!(exhaust_budget(&first, 2, START).await, 3);
    first.close(START).await.unwrap();

    let copied_directory = copy_store(&first_directory);
    for (directory, unused_count) in [(empty_directory, 0), (copied_directory, 2)] {
        let history = build_history(&tempdir().unwrap(), true);
        create_missing_store(directory.path(), added_share, &history).unwrap();
        let added = QueryBudget::open(directory.path(), added_share, START).await;
        assert_eq!(exhaust_budget(&added, 1, START).await, 0);
        assert_eq!(exhaust_budget(&added, 3, START).await, unused_count);
        assert_eq!(
            exhaust_budget(&added, 4, START.add_ms(5 * QUERY_LIFETIME_MS)).await,
            2
        );
    }
}

#[test]
fn charge_is_adopted_only_for_the_same_job_and_within_the_share() {
    let (mut bucket, request, floor) = (Bucket::default(), build_request(1), Level::default());
    for job in 1..=3 {
        bucket
            .charge_job(&build_request(job), 0.0, floor, CONFIG)
            .unwrap();
    }
    let own_span = ContributionSpan {
        job_id: request.job_id,
        since: request.since,
        last_deadline: request.deadline,
    };
    let span = ContributionSpan {
        since: request.since.subtract_ms(900),
        ..own_span
    };
    let other_job = ContributionSpan {
        job_id: build_request(4).job_id,
        ..span
    };
    let other_deadline = ContributionSpan {
        last_deadline: request.deadline.add_ms(1),
        ..span
    };
    // The ledger may have forgotten a job with the other agent's contribution, or may do so too soon.
    let recovered = HistoryBounds {
        complete_since: request.since,
        retention_ms: None,
    };
    let short_retention = HistoryBounds {
        retention_ms: Some(3900),
        ..COMPLETE_HISTORY
    };
    let spans = [
        (other_deadline, recovered),
        (other_deadline, short_retention),
        (other_job, COMPLETE_HISTORY),
        (span, recovered),
    ];
    // Counts from before the split can be in both stores, and exceed one share.
    let small_share = CONFIG.compute_share(1, 2);
    assert_eq!(bucket.adopt_charges(&spans, floor.time, small_share), []);
    assert_eq!(bucket.adopt_charges(&spans, floor.time, CONFIG), [span]);
    // Either agent can have the later deadline.
    for span in [other_deadline, span] {
        let spans = [(span, COMPLETE_HISTORY)];
        assert_eq!(bucket.adopt_charges(&spans, floor.time, CONFIG), [span]);
    }
    // Only an answer that also covers the other agent's contributions refunds the unit.
    for (span, first_deadline, is_refunded) in [
        (own_span, request.deadline, false),
        (span, span.since, false),
        (other_deadline, request.deadline, false),
        (other_deadline, span.since, true),
    ] {
        let charge = RefundableCharge {
            span,
            first_deadline,
        };
        assert_eq!(bucket.settle_charge(charge, true), is_refunded);
    }
}
