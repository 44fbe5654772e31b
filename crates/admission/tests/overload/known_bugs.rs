//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.

use super::*;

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
#[should_panic(expected = "HANG28: a loss of capacity expires live jobs")]
fn live_jobs_of_an_overloaded_shard_survive_a_loss_of_capacity() {
    let percent = measure_expired_percent(&Scenario {
        loads: vec![Load {
            period_ms: 0..15_000,
            ..build_load(2.0 * CAPACITY, 3000)
        }],
        slowdown: Some((5000, 5.0)),
        ..build_peak_scenario(60)
    });
    assert!(
        percent <= 1.0,
        "HANG28: a loss of capacity expires live jobs: {percent:.1}%"
    );
}

#[test]
#[should_panic(expected = "HANG25: a cold shard admits more than it finishes")]
fn cold_shard_with_two_jobs_per_second_for_each_group_finishes_its_admitted_jobs() {
    let percent = measure_expired_percent(&Scenario {
        group_count: 2,
        capacity: 4.0,
        loads: vec![build_load(80.0, 3000)],
        ..build_peak_scenario(60)
    });
    assert!(
        percent <= 1.0,
        "HANG25: a cold shard admits more than it finishes: {percent:.1}%"
    );
}

/// See `journal/bug-outdated-round-trip-refuses-jobs.md`.
#[test]
#[should_panic(expected = "P8: an idle shard refuses a burst that it could finish")]
fn idle_shard_on_a_slow_network_admits_a_large_burst() {
    assert_all_on_time(
        "P8: an idle shard refuses a burst that it could finish",
        run_idle_burst(100, 3000, 720).iter(),
    );
}
