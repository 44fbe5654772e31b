//! Two groups on one host, as `bulwark up` starts them.

use crate::{
    model::{Fault, run_scenario},
    *,
};

/// Panics if over 1% of `jobs` were refused or late.
fn require_on_time<'a>(jobs: impl Iterator<Item = &'a Job> + Clone) {
    let summary = summarize_jobs(jobs);
    let is_met = 100 * summary.on_time_count >= 99 * summary.offered_count;
    assert!(is_met, "checks are refused or late: {summary:?}");
}

fn run_small_shard(loads: Vec<Load>, fault: Option<(u64, Fault)>) -> Vec<Job> {
    run_scenario(&Scenario {
        group_count: 2,
        capacity: 500.0,
        loads,
        fault,
        ..build_peak_scenario(1)
    })
}

#[test]
fn cold_shard_with_slow_disks_admits_its_checks() {
    let jobs = run_small_shard(
        vec![build_load(100.0, 3000)],
        Some((0, Fault::SlowFsync(300))),
    );
    require_on_time(jobs.iter().filter(|job| job.arrival_ms > 15_000));
}

/// A bank's first row waits longer than a flight leaves it, and its later rows must not wait for its refusal.
#[test]
fn rows_without_enough_time_block_no_later_row_of_their_bank() {
    let jobs = run_small_shard(
        vec![build_bank_load(0, 150.0, 3000, 0..DURATION_MS)],
        Some((0, Fault::SlowFsync(450))),
    );
    require_on_time(jobs.iter().filter(|job| job.arrival_ms > 10_000));
}

#[test]
fn backlog_with_long_timeouts_costs_a_small_bank_nothing() {
    let loads = [(0, 800.0, 30_000), (1, 10.0, 400)]
        .map(|(bank, rate, timeout_ms)| build_bank_load(bank, rate, timeout_ms, 0..DURATION_MS));
    let jobs = run_small_shard(loads.into(), None);
    require_on_time(jobs.iter().filter(|job| job.bank == 1));
}

/// The jitter alone costs the small bank nothing.
#[test]
#[should_panic(expected = "only known misses")]
fn backlog_on_busy_hosts_costs_a_small_bank_nothing() {
    let mut requirements = Requirements::default();
    for other_rate in [50.0, 800.0] {
        let loads = [(0, other_rate, 30_000), (1, 10.0, 400)].map(|(bank, rate, timeout_ms)| {
            build_bank_load(bank, rate, timeout_ms, 0..DURATION_MS)
        });
        let jobs = run_scenario(&Scenario {
            group_count: 2,
            capacity: 500.0,
            jitter_ms: 30.0,
            loads: loads.into(),
            ..build_peak_scenario(1)
        });
        let name = format!("short timeouts beside {other_rate}/s");
        requirements.require_all_on_time(&name, jobs.iter().filter(|job| job.bank == 1));
    }
}

/// The stall is one retransmission timeout of the first commit, at a third of the capacity.
#[test]
#[should_panic(expected = "only known misses")]
fn lost_packet_refuses_nothing_on_a_cold_shard() {
    let jobs = run_scenario(&Scenario {
        group_count: 1,
        bottleneck: Bottleneck::Workers,
        capacity: 75.0,
        loads: vec![build_bank_load(0, 25.0, 3000, 0..DURATION_MS)],
        fault: Some((50, Fault::Stall(220))),
        ..build_peak_scenario(20)
    });
    let mut requirements = Requirements::default();
    requirements.require_all_on_time("cold, lost packet", jobs.iter());
    let later_jobs = jobs.iter().filter(|job| job.arrival_ms >= 4000);
    requirements.require_all_on_time("cold, lost packet, later", later_jobs);
}

/// The margin of a row that has waited exceeds the whole timeout, so only a new row can start.
#[test]
fn refusals_on_a_long_round_trip_end_with_their_backlog() {
    for round_trip_ms in [240, 270] {
        let jobs = run_scenario(&Scenario {
            group_count: 1,
            capacity: 150.0,
            loads: vec![build_bank_load(0, 50.0, 3000, 0..2 * DURATION_MS)],
            ..build_peak_scenario(round_trip_ms)
        });
        require_on_time(jobs.iter().filter(|job| job.arrival_ms > DURATION_MS));
    }
}

/// The rate halves before the first refusal, as when the generation starts on a saturated host.
#[test]
fn cold_saturated_shard_finishes_its_admitted_jobs() {
    for seed in 1..=20 {
        let summary = summarize_jobs(
            run_scenario(&Scenario {
                seed,
                group_count: 2,
                capacity: 35.0,
                jitter_ms: 30.0,
                loads: vec![Load {
                    period_ms: 0..10_000,
                    ..build_load(250.0, 3000)
                }],
                fault: Some((1500, Fault::Slowdown(2.0))),
                ..build_peak_scenario(20)
            })
            .iter(),
        );
        assert!(summary.on_time_count > 100, "seed {seed}: {summary:?}");
        assert_eq!(summary.late_count, 0, "seed {seed}");
    }
}

/// The first flight proves too low a rate for the burst, and no later row has more time.
#[test]
fn cold_shard_with_a_long_flight_finishes_a_burst() {
    for (round_trip_ms, timeout_ms) in [(100, 3000), (20, 1000)] {
        let jobs = run_scenario(&Scenario {
            group_count: 1,
            capacity: 500.0,
            loads: vec![build_bank_load(0, 3000.0, timeout_ms, 0..20)],
            ..build_peak_scenario(round_trip_ms)
        });
        require_on_time(jobs.iter());
    }
}

/// See `journal/bugs/small-bank-refused-on-long-round-trip.md`.
#[test]
#[should_panic(expected = "the small bank loses checks")]
fn overload_on_a_long_round_trip_costs_a_small_bank_nothing() {
    let loads = [(0, 150.0), (1, 4.0)]
        .map(|(bank, rate)| build_bank_load(bank, rate, 3000, 0..DURATION_MS));
    let jobs = run_scenario(&Scenario {
        group_count: 1,
        capacity: 50.0,
        loads: loads.into(),
        ..build_peak_scenario(200)
    });
    let summary = summarize_jobs(jobs.iter().filter(|job| job.bank == 1));
    assert!(summary.on_time_count > 0, "{summary:?}");
    assert!(
        100 * summary.on_time_count >= 99 * summary.offered_count,
        "the small bank loses checks: {summary:?}"
    );
}

/// See `journal/bugs/refusals-outlast-their-backlog.md`.
#[test]
#[should_panic(expected = "checks are refused or late")]
fn shard_with_slow_disks_admits_checks_with_a_short_timeout() {
    let jobs = run_scenario(&Scenario {
        group_count: 1,
        capacity: 500.0,
        loads: vec![build_bank_load(0, 50.0, 1000, 0..DURATION_MS)],
        fault: Some((0, Fault::SlowFsync(150))),
        ..build_peak_scenario(20)
    });
    require_on_time(jobs.iter().filter(|job| job.arrival_ms > 15_000));
}

/// The rows with a long timeout can wait, so they take no room from the burst.
#[test]
fn backlog_with_long_timeouts_displaces_no_burst_on_a_cold_shard() {
    let loads = [(0, 3000.0, 3000), (1, 10_000.0, 30_000)]
        .map(|(bank, rate, timeout_ms)| build_bank_load(bank, rate, timeout_ms, 0..20));
    let jobs = run_scenario(&Scenario {
        group_count: 1,
        capacity: 500.0,
        loads: loads.into(),
        ..build_peak_scenario(100)
    });
    require_on_time(jobs.iter().filter(|job| job.bank == 0));
}

/// See `journal/bugs/burst-expires-admitted-checks.md`.
#[test]
#[should_panic(expected = "a burst's admitted jobs are late")]
fn burst_beyond_the_capacity_finishes_its_admitted_jobs() {
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        capacity: 40.0,
        loads: vec![build_bank_load(0, 3000.0, 1500, 0..20)],
        ..build_peak_scenario(20)
    });
    let summary = summarize_jobs(jobs.iter());
    assert!(summary.on_time_count > 0, "{summary:?}");
    assert_eq!(summary.late_count, 0, "a burst's admitted jobs are late");
}
