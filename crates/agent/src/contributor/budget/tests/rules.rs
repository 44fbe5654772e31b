//! Retries and refunds in one bucket.

use super::{
    super::bucket::{Bucket, Level, MAX_CHARGE_COUNT},
    *,
};

fn build_floor(time_ms: u64) -> Level {
    Level {
        query_count: 0.0,
        time: Timestamp(time_ms),
    }
}

/// Returns the charge of a job whose first request was that of [`build_request`].
fn build_span(request: &JobRequest) -> RefundableCharge {
    RefundableCharge {
        span: ContributionSpan {
            job_id: request.job_id,
            since: request.since,
            last_deadline: request.deadline,
        },
        first_deadline: build_request(0).deadline,
    }
}

#[test]
fn answer_about_a_later_first_deadline_refunds_nothing() {
    let (mut bucket, first) = (Bucket::default(), build_request(1));
    let retry = JobRequest {
        deadline: first.deadline.subtract_ms(1),
        history: Some(COMPLETE_HISTORY),
        ..first
    };
    for request in [first, retry] {
        assert_eq!(
            bucket.charge_job(&request, 0.0, build_floor(0), CONFIG),
            Ok(1.0)
        );
    }
    let mut charge = build_span(&first);
    assert!(!bucket.settle_charge(charge, true));
    charge.first_deadline = retry.deadline;
    assert!(bucket.settle_charge(charge, true));
}

#[test]
fn retry_is_free_only_while_the_ledger_remembers_every_job_with_its_id() {
    let first = build_request(1);
    let build_history = |complete_since, retention_ms| HistoryBounds {
        complete_since,
        retention_ms,
    };
    let retained = build_history(LEDGER_TIME, Some(10_000));
    let recovered = build_history(LEDGER_TIME.add_ms(1), None);
    for (deadline_offset_ms, history, expected) in [
        (3000, None, Ok(1.0)),
        (3001, None, Err(Denial::NeedsHistory)),
        (3001, Some(COMPLETE_HISTORY), Ok(1.0)),
        (1000, Some(COMPLETE_HISTORY), Ok(1.0)),
        (10_000, Some(retained), Ok(1.0)),
        (10_001, Some(retained), Ok(2.0)),
        (1000, Some(build_history(LEDGER_TIME, Some(2000))), Ok(2.0)),
        (3001, Some(recovered), Ok(2.0)),
    ] {
        let mut bucket = Bucket::default();
        assert_eq!(
            bucket.charge_job(&first, 0.0, build_floor(0), CONFIG),
            Ok(1.0)
        );
        let retry = JobRequest {
            deadline: LEDGER_TIME.add_ms(deadline_offset_ms),
            history,
            ..first
        };
        let result = bucket.charge_job(&retry, 0.0, build_floor(0), CONFIG);
        assert_eq!(result, expected, "{retry:?}");
    }
}

#[test]
fn answer_about_an_earlier_deadline_refunds_nothing() {
    let (mut bucket, first) = (Bucket::default(), build_request(1));
    let retry = JobRequest {
        deadline: first.deadline.add_ms(5000),
        history: Some(COMPLETE_HISTORY),
        ..first
    };
    for request in [first, retry] {
        assert_eq!(
            bucket.charge_job(&request, 0.0, build_floor(0), CONFIG),
            Ok(1.0)
        );
    }
    assert!(!bucket.settle_charge(build_span(&first), true));
    assert!(bucket.settle_charge(build_span(&retry), true));
    assert!(!bucket.settle_charge(build_span(&retry), true));
    // The refunded ID is no longer paid for.
    assert_eq!(bucket.count_queries(Timestamp(0), CONFIG), 0.0);
    assert_eq!(
        bucket.charge_job(&retry, 0.0, build_floor(0), CONFIG),
        Ok(1.0)
    );
}

/// The model is a bucket that is charged only for the jobs that were leased.
#[test]
fn refunds_leave_the_level_of_the_leased_jobs_alone() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut bucket, mut model, mut unused_spans) =
            (Bucket::default(), Level::default(), Vec::new());
        for job in 0..MAX_CHARGE_COUNT as u32 {
            let time = model.time.add_ms(rng.random_range(0..QUERY_LIFETIME_MS));
            model = model.drain_until(time, CONFIG);
            let request = build_request(job);
            if (bucket.charge_job(&request, 0.0, build_floor(time.0), CONFIG)).is_ok() {
                match rng.random() {
                    true => model.query_count += 1.0,
                    false => unused_spans.push(build_span(&request)),
                }
            }
            if rng.random_ratio(1, 6) {
                for span in unused_spans.drain(..) {
                    bucket.settle_charge(span, true);
                }
            }
            let excess = bucket.count_queries(time, CONFIG) - model.query_count;
            let max_excess = unused_spans.len() as f64;
            assert!((-1e-9..max_excess + 1e-9).contains(&excess), "seed {seed}");
        }
    }
}

#[test]
fn bucket_has_a_bounded_size_and_counts_the_jobs_that_it_drops() {
    let config = QueryBudgetConfig {
        max_query_count: 1000,
        ..CONFIG
    };
    let mut bucket = Bucket::default();
    for job in 1..=1000 {
        let result = bucket.charge_job(&build_request(job), 0.0, build_floor(0), config);
        assert_eq!(result, Ok(job.into()));
    }
    assert_eq!(bucket.charges.len(), MAX_CHARGE_COUNT);
}
