//! Loads and capacities that change during a run: earlier measurements must not cause refusals or late jobs.

use crate::{
    model::{Fault, run_scenario},
    *,
};

#[test]
fn goodput_follows_a_loss_of_capacity() {
    let mut requirements = Requirements::default();
    for bottleneck in [Bottleneck::LeaderLink, Bottleneck::SharedHost] {
        let jobs = run_scenario(&Scenario {
            bottleneck,
            fault: Some((5000, Fault::Slowdown(3.0))),
            ..build_peak_scenario(5)
        });
        let summary = summarize_jobs(jobs.iter().filter(|job| job.arrival_ms >= 15_000));
        let unused_percent = 100.0 - 100.0 * summary.on_time_count as f64 / (15.0 * CAPACITY / 3.0);
        let lost_count = summary.late_count + summary.discarded_count;
        for (name, value, limit) in [
            ("late or discarded jobs", lost_count as f64, 0.0),
            ("percent of the capacity unused", unused_percent, 10.0),
        ] {
            let name = format!("{bottleneck:?}, after a slowdown: {name}");
            requirements.require_at_most(name, value, limit);
        }
    }
}

#[test]
fn peak_is_not_refused_after_a_low_load_or_with_few_spare_triples() {
    let mut requirements = Requirements::default();
    for round_trip_ms in [5, 35, 75] {
        let peak = build_peak_scenario(round_trip_ms);
        let late_load = Load {
            period_ms: 10_000..DURATION_MS,
            ..build_load(PEAK_RATE, 3000)
        };
        let after_low_load = Scenario {
            loads: vec![build_load(5.0, 3000), late_load],
            ..peak.clone()
        };
        let few_triples = Scenario {
            bottleneck: Bottleneck::Triples,
            capacity: 1.04 * PEAK_RATE,
            ..peak
        };
        for (name, scenario) in [
            ("peak after a low load", after_low_load),
            ("few spare triples", few_triples),
        ] {
            let name = format!("{name}, {round_trip_ms} ms");
            requirements.require_all_on_time(&name, run_scenario(&scenario).iter());
        }
    }
}

#[test]
fn idle_shard_admits_the_peak_after_its_network_has_become_slow() {
    let jobs = run_scenario(&Scenario {
        loads: vec![Load {
            period_ms: 5000..10_000,
            ..build_load(PEAK_RATE, 3000)
        }],
        fault: Some((2000, Fault::RoundTrip(75))),
        ..build_peak_scenario(5)
    });
    Requirements::default().require_all_on_time("peak on a slower network", jobs.iter());
}

#[test]
fn burst_with_a_short_timeout_within_the_window_is_not_refused() {
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        bottleneck: Bottleneck::Triples,
        loads: vec![build_bank_load(0, 2000.0, 500, 10_000..10_010)],
        ..build_peak_scenario(5)
    });
    Requirements::default().require_all_on_time("short timeouts", jobs.iter());
}

#[test]
fn new_burst_does_not_displace_the_largest_bank_of_the_peak() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        let burst = build_bank_load(7, 3.0 * CAPACITY, 3000, 5000..15_000);
        let jobs = run_scenario(&Scenario {
            bottleneck,
            loads: vec![build_load(480.0, 3000), burst],
            ..build_peak_scenario(17)
        });
        let name = format!("{bottleneck:?}, other banks beside a burst");
        requirements.require_all_on_time(&name, jobs.iter().filter(|job| job.bank != 7));
    }
}

#[test]
fn stuck_jobs_with_long_timeouts_cause_no_refusal_when_they_end() {
    let [stuck_load, later_load] =
        [(0..200, 60_000), (60_000..70_000, 3000)].map(|(period_ms, timeout_ms)| Load {
            period_ms,
            ..build_load(20.0, timeout_ms)
        });
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        loads: vec![stuck_load, later_load],
        fault: Some((0, Fault::PausedWorkers(60_000))),
        ..build_peak_scenario(5)
    });
    assert_ne!(jobs[0].outcome, Outcome::OnTime);
    let later_jobs = jobs.iter().filter(|job| job.timeout_ms == 3000);
    Requirements::default().require_all_on_time("after stuck jobs", later_jobs);
}

#[test]
fn stuck_jobs_with_long_timeouts_cause_no_refusal_while_they_are_live() {
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        loads: vec![
            build_bank_load(7, 100.0, 60_000, 0..6000),
            build_bank_load(0, 2.0, 3000, 45_000..50_000),
        ],
        fault: Some((0, Fault::StuckRows(70_000))),
        ..build_peak_scenario(5)
    });
    let summary = summarize_jobs(jobs.iter());
    assert!(summary.late_count >= 25, "{summary:?}");
    let summary = summarize_jobs(jobs.iter().filter(|job| job.timeout_ms == 3000));
    assert_eq!(
        summary.on_time_count + summary.late_count,
        summary.offered_count
    );
}

#[test]
fn slight_overload_from_a_cold_start_keeps_goodput_and_deadlines() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (capacity, round_trip_ms) in [(CAPACITY, 5), (CAPACITY / 3.0, 35), (CAPACITY / 5.0, 5)]
        {
            for (factor, timeout_ms) in [(1.4, 3000), (2.0, 60_000)] {
                let jobs = run_scenario(&Scenario {
                    bottleneck,
                    capacity,
                    loads: vec![build_load(factor * capacity, timeout_ms)],
                    ..build_peak_scenario(round_trip_ms)
                });
                let summary = summarize_jobs(jobs.iter());
                let is_early = |job: &&Job| job.arrival_ms + job.latency_ms < DURATION_MS;
                let good_count = summarize_jobs(jobs.iter().filter(is_early)).on_time_count;
                let goodput = good_count as f64 / capacity / (DURATION_MS / 1000) as f64;
                let late_percent = compute_percent(summary.late_count, summary.on_time_count);
                for (name, value, limit) in [
                    ("percent unused", 100.0 * (1.0 - goodput), 10.0),
                    ("percent late", late_percent, 0.1),
                ] {
                    let run =
                        format!("{bottleneck:?}, {factor} x {capacity:.0}/s, {timeout_ms} ms");
                    requirements.require_at_most(format!("{run}: {name}"), value, limit);
                }
            }
        }
    }
}

#[test]
fn refusals_end_within_a_second_of_the_end_of_a_stall() {
    let mut requirements = Requirements::default();
    for (duration_ms, rate) in [3000, 5000, 10_000]
        .into_iter()
        .flat_map(|ms| [(ms, 20.0), (ms, PEAK_RATE)])
    {
        for fault in [Fault::Stall(duration_ms), Fault::PausedWorkers(duration_ms)] {
            let jobs = run_scenario(&Scenario {
                loads: vec![build_load(rate, 3000)],
                fault: Some((5000, fault)),
                ..build_peak_scenario(5)
            });
            let lost_jobs = jobs.iter().filter(|job| job.outcome != Outcome::OnTime);
            let last_ms = lost_jobs.map(|job| job.arrival_ms).max().unwrap_or(0);
            let name = format!("{fault:?}, {rate}/s: ms from its end to the last lost job");
            requirements.require_at_most(
                name,
                last_ms as f64 - (5000 + duration_ms) as f64,
                1000.0,
            );
        }
    }
}

/// Returns 150 checks/s on two groups, of whose capacity that is a quarter.
fn build_small_scenario(round_trip_ms: u64, fault: (u64, Fault)) -> Scenario {
    Scenario {
        group_count: 2,
        pool_row_count: 1000,
        capacity: 600.0,
        loads: vec![build_load(150.0, 3000)],
        fault: Some(fault),
        ..build_peak_scenario(round_trip_ms)
    }
}

#[test]
fn lasting_rise_of_the_round_trip_refuses_nothing() {
    let mut requirements = Requirements::default();
    for (first_ms, later_ms) in [(20, 150), (1, 120)] {
        let scenario = build_small_scenario(first_ms, (5000, Fault::RoundTrip(later_ms)));
        let name = format!("round trip from {first_ms} to {later_ms} ms");
        requirements.require_all_on_time(&name, run_scenario(&scenario).iter());
    }
}

#[test]
fn gradual_rise_of_the_round_trip_refuses_nothing() {
    let mut requirements = Requirements::default();
    for (last_ms, duration_ms) in [(150, 2000), (150, 9000), (200, 20_000)] {
        let fault = Fault::RisingRoundTrip(last_ms, duration_ms);
        let jobs = run_scenario(&build_small_scenario(20, (5000, fault)));
        requirements.require_all_on_time(&format!("{fault:?}"), jobs.iter());
    }
}

#[test]
fn cold_shard_with_a_long_round_trip_or_slow_disks_refuses_nothing() {
    let mut requirements = Requirements::default();
    for fault in [
        Fault::RoundTrip(120),
        Fault::RoundTrip(150),
        Fault::SlowFsync(300),
    ] {
        let jobs = run_scenario(&build_small_scenario(1, (0, fault)));
        requirements.require_all_on_time(&format!("cold, {fault:?}"), jobs.iter());
    }
}

#[test]
fn sudden_delay_of_all_votes_refuses_nothing() {
    let jobs = run_scenario(&build_small_scenario(20, (5000, Fault::SlowVotes(300))));
    Requirements::default().require_all_on_time("slow votes", jobs.iter());
}

#[test]
#[should_panic(expected = "only known misses")]
fn long_sudden_delay_of_all_votes_refuses_nothing() {
    let jobs = run_scenario(&build_small_scenario(1, (5000, Fault::SlowVotes(500))));
    require_early_misses_only("very slow votes", &jobs, 11_000);
}

#[test]
#[should_panic(expected = "only known misses")]
fn cold_shard_with_very_slow_disks_refuses_nothing() {
    let jobs = run_scenario(&Scenario {
        bottleneck: Bottleneck::Triples,
        capacity: 200.0,
        ..build_small_scenario(1, (0, Fault::SlowFsync(450)))
    });
    require_early_misses_only("cold, very slow disks", &jobs, 8000);
}

/// Requires that all `jobs` are on time, so that no known miss of `name` covers those from `recovery_ms` on.
fn require_early_misses_only(name: &str, jobs: &[Job], recovery_ms: u64) {
    let mut requirements = Requirements::default();
    requirements.require_all_on_time(name, jobs.iter());
    let later_jobs = jobs.iter().filter(|job| job.arrival_ms >= recovery_ms);
    requirements.require_all_on_time(&format!("{name}, later"), later_jobs);
}

/// The fault begins before the burst, or during it.
#[test]
fn refusals_end_after_a_burst_although_the_latency_has_risen() {
    let mut requirements = Requirements::default();
    for fault in [
        Fault::SlowFsync(300),
        Fault::RoundTrip(150),
        Fault::RoundTrip(200),
    ] {
        for (fault_start_ms, recovery_ms) in [(3000, 15_000), (9000, 20_000)] {
            let mut scenario = build_small_scenario(20, (fault_start_ms, fault));
            scenario.loads.push(Load {
                period_ms: 8000..10_000,
                ..build_load(1500.0, 3000)
            });
            let jobs = run_scenario(&scenario);
            requirements.require_all_on_time(
                &format!("{fault:?} from {fault_start_ms} ms, after a burst"),
                jobs.iter().filter(|job| job.arrival_ms >= recovery_ms),
            );
        }
    }
}

#[test]
#[should_panic(expected = "only known misses")]
fn jobs_that_are_admitted_after_the_disks_slow_down_finish() {
    let mut requirements = Requirements::default();
    for fsync_ms in [300, 550] {
        let jobs = run_scenario(&Scenario {
            loads: vec![build_load(5.0, 3000)],
            ..build_small_scenario(1, (3000, Fault::SlowFsync(fsync_ms)))
        });
        let summary = summarize_jobs(jobs.iter().filter(|job| job.arrival_ms >= 6000));
        let admitted_count = summary.late_count + summary.on_time_count;
        requirements.require_at_most(
            format!("fsync rises to {fsync_ms} ms: percent late"),
            compute_percent(summary.late_count, admitted_count),
            1.0,
        );
    }
}

#[test]
#[should_panic(expected = "only known misses")]
fn admitted_jobs_of_a_burst_on_slow_disks_finish() {
    let mut requirements = Requirements::default();
    for fsync_ms in [300, 340] {
        let burst = build_bank_load(0, 1500.0, 3000, 6000..6100);
        let jobs = run_scenario(&Scenario {
            group_count: 1,
            loads: vec![build_load(5.0, 3000), burst],
            ..build_small_scenario(1, (3000, Fault::SlowFsync(fsync_ms)))
        });
        let summary = summarize_jobs(jobs.iter());
        let admitted_count = summary.late_count + summary.on_time_count;
        requirements.require_at_most(
            format!("burst with an fsync of {fsync_ms} ms: percent late"),
            compute_percent(summary.late_count, admitted_count),
            1.0,
        );
    }
}
