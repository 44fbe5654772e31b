//! On busy hosts, delays vary without a queue. Neither that nor a stall is evidence of a lower capacity.

use crate::{
    model::{Fault, run_scenario},
    *,
};

/// Like that of 100 workers with one core each.
const BUSY_CAPACITY: f64 = 1800.0;
const END_MS: u64 = 15_000;

fn build_busy_scenario(bottleneck: Bottleneck, round_trip_ms: u64, load_factor: f64) -> Scenario {
    Scenario {
        bottleneck,
        capacity: BUSY_CAPACITY,
        pool_row_count: 190,
        jitter_ms: 60.0,
        loads: vec![Load {
            period_ms: 0..END_MS,
            ..build_load(load_factor * BUSY_CAPACITY, 3000)
        }],
        ..build_peak_scenario(round_trip_ms)
    }
}

/// Requires 90% of `expected_rate` from the jobs that arrive in the 4 s from `start_ms`, and that none of those is late.
fn require_goodput(
    requirements: &mut Requirements,
    scenario: &Scenario,
    start_ms: u64,
    expected_rate: f64,
) {
    let jobs = run_scenario(scenario);
    let count_jobs = |period_ms: Range<u64>, outcome| {
        let is_counted = |job: &&Job| job.outcome == outcome && period_ms.contains(&job.arrival_ms);
        jobs.iter().filter(is_counted).count()
    };
    let run = format!(
        "busy hosts, {:?}, {} ms, {:.0}/s, {:?}",
        scenario.bottleneck,
        scenario.round_trip_ms,
        scenario.loads[0].jobs_per_second,
        scenario.fault
    );
    let seconds = (0..END_MS).step_by(1000);
    let counts = Vec::from_iter(seconds.map(|ms| count_jobs(ms..ms + 1000, Outcome::OnTime)));
    println!("{run}: {counts:?}");
    let on_time_count = count_jobs(start_ms..start_ms + 4000, Outcome::OnTime);
    let late_count = count_jobs(start_ms..END_MS, Outcome::Late);
    let unused_percent = 100.0 - 25.0 * on_time_count as f64 / expected_rate;
    requirements.require_at_most(format!("{run}: percent unused"), unused_percent, 10.0);
    let late_percent = compute_percent(late_count, count_jobs(start_ms..END_MS, Outcome::OnTime));
    requirements.require_at_most(format!("{run}: percent late"), late_percent, 0.1);
}

#[test]
fn cold_overload_reaches_the_capacity_soon_after_a_slow_first_second() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (round_trip_ms, fault) in [(2, Fault::PausedWorkers(700)), (20, Fault::Stall(1000))] {
            let scenario = Scenario {
                fault: Some((0, fault)),
                ..build_busy_scenario(bottleneck, round_trip_ms, 2.2)
            };
            require_goodput(requirements, &scenario, 3000, BUSY_CAPACITY);
        }
    }
}

#[test]
fn goodput_returns_within_a_second_of_an_outage() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (load_factor, fault) in [
            (0.5, Fault::Stall(3000)),
            (0.5, Fault::Failover(3000)),
            (2.0, Fault::Stall(3000)),
        ] {
            let scenario = Scenario {
                fault: Some((5000, fault)),
                ..build_busy_scenario(bottleneck, 20, load_factor)
            };
            require_goodput(
                requirements,
                &scenario,
                9000,
                load_factor.min(1.0) * BUSY_CAPACITY,
            );
        }
    }
}

#[test]
fn slow_bank_costs_latency_and_no_goodput() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (round_trip_ms, load_factor, fault) in [
            (2, 2.0, Fault::BusyBank(300, 800)),
            (20, 2.0, Fault::BusyBank(400, 600)),
            (20, 0.7, Fault::BusyBank(400, 600)),
        ] {
            let scenario = Scenario {
                fault: Some((5000, fault)),
                ..build_busy_scenario(bottleneck, round_trip_ms, load_factor)
            };
            require_goodput(
                requirements,
                &scenario,
                8000,
                load_factor.min(1.0) * BUSY_CAPACITY,
            );
        }
    }
}

/// The burst ends the steady state, whose windows have room for the slow bank.
#[test]
fn refusals_beside_a_slow_bank_end_with_the_burst_that_caused_them() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS {
        let mut scenario = Scenario {
            fault: Some((2000, Fault::BusyBank(400, 600))),
            ..build_busy_scenario(bottleneck, 20, 0.7)
        };
        (scenario.loads).push(build_bank_load(7, 3.0 * BUSY_CAPACITY, 3000, 5000..6500));
        require_goodput(requirements, &scenario, 10_000, 0.7 * BUSY_CAPACITY);
    }
}
