//! A review uses the capacity that live checks leave, and barely delays them.

use crate::{
    model::{Fault, run_scenario, run_with_review},
    *,
};

const REVIEW_CONCURRENCY: usize = 1024;

/// Returns the live p99 without and with a review, and the percentage of the spare capacity that stays unused.
fn measure_review(requirements: &mut Requirements, name: &str, scenario: &Scenario) -> [f64; 3] {
    let jobs = run_with_review(scenario, REVIEW_CONCURRENCY);
    let live_jobs = jobs.iter().filter(|job| !job.is_background);
    requirements.require_all_on_time(name, live_jobs.clone());
    let [alone_ms, beside_ms] = [
        summarize_jobs(run_scenario(scenario).iter()),
        summarize_jobs(live_jobs),
    ]
    .map(|summary| summary.latencies_ms[1] as f64);
    let review_jobs = jobs.iter().filter(|job| job.is_background);
    assert!(review_jobs.clone().all(|job| job.outcome != Outcome::Late));
    let finished_count = review_jobs
        .filter(|job| job.outcome == Outcome::OnTime)
        .filter(|job| (5000..DURATION_MS).contains(&(job.arrival_ms + job.latency_ms)))
        .count();
    let spare_rate = scenario.capacity - scenario.loads[0].jobs_per_second;
    let percent = 1e5 * finished_count as f64 / (DURATION_MS - 5000) as f64 / spare_rate;
    println!("{name}: {percent:.0}% of the spare capacity, p99 {alone_ms} -> {beside_ms} ms");
    [alone_ms, beside_ms, 100.0 - percent]
}

#[test]
#[should_panic(expected = "only known misses")]
fn review_gets_the_spare_capacity() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (round_trip_ms, live_rate) in [(1, 70.0), (1, 350.0), (20, 70.0), (20, 350.0)] {
            let scenario = Scenario {
                bottleneck,
                loads: vec![build_load(live_rate, 3000)],
                ..build_peak_scenario(round_trip_ms)
            };
            let name = format!("review, {bottleneck:?}, {round_trip_ms} ms, {live_rate}/s");
            let [alone_ms, beside_ms, unused_percent] =
                measure_review(&mut requirements, &name, &scenario);
            if round_trip_ms == 20 {
                requirements.require_at_most(format!("{name}: p99"), beside_ms, 1.5 * alone_ms);
                requirements.require_at_most(
                    format!("{name}: percent unused"),
                    unused_percent,
                    20.0,
                );
            } else {
                // Half of such a latency is shorter than the interval between efficient batches.
                requirements.require_at_most(format!("{name}: p99"), beside_ms, alone_ms + 80.0);
            }
        }
    }
}

#[test]
fn review_yields_to_a_rise_of_the_live_load_and_during_faults() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for fault in [None, Some(Fault::Failover(1300)), Some(Fault::DeadBank)] {
            let rise = Load {
                period_ms: 15_000..DURATION_MS,
                ..build_load(PEAK_RATE - 100.0, 3000)
            };
            let scenario = Scenario {
                bottleneck,
                loads: vec![build_load(100.0, 3000), rise],
                fault: fault.map(|fault| (8000, fault)),
                ..build_peak_scenario(20)
            };
            let jobs = run_with_review(&scenario, REVIEW_CONCURRENCY);
            requirements.require_all_on_time(
                &format!("review and rise, {bottleneck:?}, {fault:?}"),
                jobs.iter().filter(|job| !job.is_background),
            );
        }
    }
}

#[test]
fn review_gets_nothing_under_overload() {
    let scenario = Scenario {
        loads: vec![build_load(2.0 * CAPACITY, 3000)],
        ..build_peak_scenario(20)
    };
    let jobs = run_with_review(&scenario, REVIEW_CONCURRENCY);
    let review_jobs = (jobs.iter()).filter(|job| {
        job.is_background && (2000..DURATION_MS).contains(&(job.arrival_ms + job.latency_ms))
    });
    let summary = summarize_jobs(review_jobs);
    assert_eq!((summary.on_time_count, summary.discarded_count), (0, 0));
}

#[test]
fn review_follows_a_slower_network_and_does_not_raise_its_own_limit() {
    const END_MS: u64 = 200_000;
    for (bottleneck, round_trip_ms) in [(Bottleneck::Triples, 1), (Bottleneck::SharedHost, 12)] {
        let [changed, constant] = [round_trip_ms, 20].map(|first_round_trip_ms| {
            let scenario = Scenario {
                bottleneck,
                loads: vec![Load {
                    period_ms: 0..END_MS,
                    ..build_load(70.0, 3000)
                }],
                fault: Some((5000, Fault::RoundTrip(20))),
                ..build_peak_scenario(first_round_trip_ms)
            };
            let jobs = run_with_review(&scenario, REVIEW_CONCURRENCY);
            [10_000..60_000, 130_000..190_000].map(|period_ms| {
                [false, true].map(|is_background| {
                    summarize_jobs(jobs.iter().filter(|job| {
                        job.is_background == is_background && period_ms.contains(&job.arrival_ms)
                    }))
                })
            })
        });
        let [first_live, first_review] = &constant[0];
        for [live, review] in [&changed[1], &constant[1]] {
            // The last period has 60 s with a pause, and the first has 50 s without one.
            let rate_ratio = review.on_time_count as f64 / first_review.on_time_count as f64 / 1.2;
            println!("{bottleneck:?}: {rate_ratio:.2} of the first rate, {live:?}");
            assert!(rate_ratio > 0.9, "{bottleneck:?}: {rate_ratio}");
            let [p99_ms, first_p99_ms] = [live, first_live].map(|summary| summary.latencies_ms[1]);
            assert!(10 * p99_ms < 11 * first_p99_ms, "{bottleneck:?}: {p99_ms}");
            assert_eq!(live.on_time_count, live.offered_count);
        }
    }
}
