//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.

use super::*;

/// Returns the percentage of the admitted jobs of `scenario` that expire.
fn measure_expired_percent(scenario: &Scenario) -> f64 {
    let summary = summarize_jobs(run_scenario(scenario).iter());
    println!("{:?}: {summary:?}", scenario.bottleneck);
    100.0 * summary.expired_count as f64 / (summary.expired_count + summary.on_time_count) as f64
}

#[test]
#[should_panic(expected = "HANG25: over 1% of the admitted jobs expire")]
fn cold_shard_with_a_low_capacity_and_a_slow_network_finishes_its_admitted_jobs() {
    for bottleneck in BOTTLENECKS {
        for capacity in [CAPACITY / 5.0, CAPACITY / 10.0] {
            let percent = measure_expired_percent(&Scenario {
                bottleneck,
                capacity,
                loads: vec![build_load(4.0 * capacity, 3000)],
                ..build_peak_scenario(400)
            });
            assert!(
                percent <= 1.0,
                "HANG25: over 1% of the admitted jobs expire: {percent:.1}%"
            );
        }
    }
}

#[test]
#[should_panic(expected = "HANG26: a dead bank costs checks below the capacity")]
fn dead_bank_causes_no_refusal_on_a_slow_network() {
    let jobs = run_scenario(&Scenario {
        late_bank_ms: Some((10_000, DURATION_MS)),
        ..build_peak_scenario(900)
    });
    assert_all_on_time(
        "HANG26: a dead bank costs checks below the capacity",
        jobs.iter(),
    );
}

#[test]
#[should_panic(expected = "HANG28: over 1% of the admitted jobs expire")]
fn jobs_that_are_admitted_during_a_loss_of_capacity_finish() {
    for bottleneck in BOTTLENECKS {
        let percent = measure_expired_percent(&Scenario {
            bottleneck,
            slowdown: Some((5000, 3.0)),
            ..build_peak_scenario(60)
        });
        assert!(
            percent <= 1.0,
            "HANG28: over 1% of the admitted jobs expire: {percent:.1}%"
        );
    }
}
