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
