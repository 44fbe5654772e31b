//! Below the capacity nothing is refused, whatever only delays the checks.

use crate::{
    model::{Fault, run_scenario},
    *,
};

const FAULTS: [Fault; 11] = [
    Fault::Failover(1300),
    Fault::Stall(1300),
    Fault::Failover(500),
    Fault::Stall(500),
    Fault::PausedGroup(1000),
    Fault::RoundTrip(75),
    Fault::StarvedAgent(200),
    Fault::StarvedAgent(800),
    Fault::SlowFsync(300),
    Fault::SlowBank(1500),
    Fault::DeadBank,
];

/// Runs the load of `scenario` for [`DURATION_MS`] with each of `faults`.
fn check_faults(scenario: &Scenario, round_trips_ms: &[u64], faults: &[Fault]) {
    let mut requirements = Requirements::default();
    for &round_trip_ms in round_trips_ms {
        for &fault in faults {
            let jobs = run_scenario(&Scenario {
                round_trip_ms,
                fault: Some((5000, fault)),
                loads: vec![build_load(scenario.loads[0].jobs_per_second, 3000)],
                ..scenario.clone()
            });
            let name = format!(
                "{:?}, {}/s, {fault:?}, {round_trip_ms} ms",
                scenario.bottleneck, scenario.capacity
            );
            requirements.require_all_on_time(&name, jobs.iter());
        }
    }
}

/// Returns 15 s of `jobs_per_second` from a cold start.
fn build_short_scenario(bottleneck: Bottleneck, capacity: f64, jobs_per_second: f64) -> Scenario {
    Scenario {
        bottleneck,
        capacity,
        pool_row_count: 190,
        loads: vec![Load {
            period_ms: 0..15_000,
            ..build_load(jobs_per_second, 3000)
        }],
        ..build_peak_scenario(20)
    }
}

#[test]
fn shared_host_refuses_nothing_at_the_peak() {
    let scenario = build_short_scenario(Bottleneck::SharedHost, CAPACITY, PEAK_RATE);
    check_faults(&scenario, &[5, 35, 75], &FAULTS);
}

#[test]
fn two_agents_for_each_bank_refuse_nothing_at_the_peak() {
    let mut requirements = Requirements::default();
    for round_trip_ms in [5, 35, 75] {
        let jobs = run_scenario(&Scenario {
            agents_per_bank: 2,
            ..build_peak_scenario(round_trip_ms)
        });
        requirements.require_all_on_time(&format!("two agents, {round_trip_ms} ms"), jobs.iter());
    }
}

/// The capacity and the jitter are those of 100 workers on contended hosts.
fn check_cold_start(fault: Fault) {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        let jobs = run_scenario(&Scenario {
            jitter_ms: 60.0,
            fault: Some((0, fault)),
            ..build_short_scenario(bottleneck, 1800.0, PEAK_RATE)
        });
        requirements.require_all_on_time(&format!("cold, {bottleneck:?}, {fault:?}"), jobs.iter());
    }
}

#[test]
fn cold_shard_refuses_nothing_at_the_peak_beside_a_slow_bank() {
    check_cold_start(Fault::BusyBank(400, 800));
}

#[test]
fn cold_shard_refuses_nothing_at_the_peak_beside_slow_disks() {
    check_cold_start(Fault::SlowFsync(300));
}

#[test]
fn fast_shard_refuses_nothing_at_half_of_its_capacity() {
    let scenario = build_short_scenario(Bottleneck::Triples, HIGH_CAPACITY, HIGH_CAPACITY / 2.0);
    check_faults(&scenario, &[5, 35, 75], &FAULTS);
}

#[test]
fn fast_shard_refuses_nothing_after_a_long_stall_at_the_peak() {
    let scenario = build_short_scenario(Bottleneck::Workers, HIGH_CAPACITY, PEAK_RATE);
    check_faults(
        &scenario,
        &[5, 20],
        &[Fault::Failover(1300), Fault::Stall(1300), Fault::DeadBank],
    );
}

/// Few groups are never idle while commits are slow, so their service rates prove no spare capacity.
#[test]
fn small_shard_refuses_nothing_while_fsync_is_slow() {
    for (group_count, rate) in [(1, 15.0), (1, 60.0), (2, 60.0), (4, 60.0)] {
        let scenario = Scenario {
            group_count,
            ..build_short_scenario(Bottleneck::Workers, 2.0 * rate, rate)
        };
        check_faults(&scenario, &[20], &[Fault::SlowFsync(300)]);
    }
}

#[test]
fn nothing_is_refused_near_the_capacity() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (fraction, fault) in [
            (0.95, None),
            (0.9, Some(Fault::LostGroup(500))),
            (0.75, Some(Fault::DeadBank)),
        ] {
            let jobs = run_scenario(&Scenario {
                fault: fault.map(|fault| (5000, fault)),
                ..build_short_scenario(bottleneck, HIGH_CAPACITY, fraction * HIGH_CAPACITY)
            });
            requirements.require_all_on_time(
                &format!("{bottleneck:?}, {fraction}, {fault:?}"),
                jobs.iter(),
            );
        }
    }
}

#[test]
fn batches_grow_with_the_load_and_add_little_latency() {
    for (rate, row_counts) in [(5.0, 1..2), (500.0, 4..6), (3000.0, 23..40)] {
        let jobs = run_scenario(&build_short_scenario(
            Bottleneck::Triples,
            1.1 * HIGH_CAPACITY,
            rate,
        ));
        let summary = summarize_jobs(jobs.iter().filter(|job| job.arrival_ms > 5000));
        println!("{rate}/s: {summary:?}");
        assert!(row_counts.contains(&(summary.on_time_count / summary.batch_count)));
        assert!(summary.latencies_ms[1] <= 300);
    }
}

#[test]
fn new_leader_serves_the_backlog_of_a_failover_within_a_second() {
    let jobs = run_scenario(&Scenario {
        fault: Some((5000, Fault::Failover(500))),
        ..build_short_scenario(Bottleneck::Triples, HIGH_CAPACITY, HIGH_CAPACITY / 2.0)
    });
    let summary = summarize_jobs(
        jobs.iter()
            .filter(|job| (4000..9000).contains(&job.arrival_ms)),
    );
    assert!(summary.latencies_ms[1] < 1000, "{summary:?}");
}

#[test]
fn short_burst_with_a_long_timeout_waits() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        let loads = vec![
            build_load(20.0, 3000),
            build_bank_load(7, 1000.0, 60_000, 5000..7000),
        ];
        let jobs = run_scenario(&Scenario {
            bottleneck,
            group_count: 2,
            capacity: 250.0,
            loads,
            ..build_peak_scenario(5)
        });
        requirements.require_all_on_time(&format!("{bottleneck:?}"), jobs.iter());
    }
}

/// The workers are busy with the burst's first rows, so they show no production.
#[test]
fn burst_with_a_long_timeout_outlasts_a_short_pause_of_the_workers() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        let jobs = run_scenario(&Scenario {
            bottleneck,
            group_count: 2,
            capacity: 500.0,
            loads: vec![
                build_load(20.0, 3000),
                build_bank_load(7, 1200.0, 60_000, 5000..6250),
            ],
            fault: Some((5100, Fault::PausedWorkers(1000))),
            ..build_peak_scenario(1)
        });
        let name = format!("{bottleneck:?}, burst during a pause");
        requirements.require_all_on_time(&name, jobs.iter().filter(|job| job.bank == 7));
    }
}

/// Six banks offer their jobs at once to two groups that finish 100 jobs/s.
#[test]
fn idle_shard_serves_a_burst_that_fits_in_its_timeout() {
    check_idle_bursts(&[
        (18, 500, 12),
        (48, 1500, 12),
        (60, 2000, 35),
        (180, 3000, 5),
        (100, 3000, 60),
    ]);
}

fn check_idle_bursts(bursts: &[(usize, u64, u64)]) {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for &(job_count, timeout_ms, round_trip_ms) in bursts {
            let loads = (0..job_count)
                .map(|index| build_bank_load(index % 6, 0.001, timeout_ms, 0..1))
                .collect();
            let jobs = run_scenario(&Scenario {
                bottleneck,
                group_count: 2,
                capacity: 100.0,
                loads,
                ..build_peak_scenario(round_trip_ms)
            });
            requirements.require_all_on_time(
                &format!("{bottleneck:?}, {job_count} jobs, {timeout_ms} ms"),
                jobs.iter(),
            );
        }
    }
}
