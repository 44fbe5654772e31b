//! Above the capacity: goodput, deadlines, fair shares and early refusals.

use crate::{
    model::{BANK_COUNT, Fault, run_scenario},
    *,
};

/// Returns the banks whose offered jobs are at most half of the max-min fair share of `total_count`.
fn list_light_banks(jobs: &[Job], total_count: f64) -> Vec<usize> {
    let mut counts = [0; BANK_COUNT];
    jobs.iter().for_each(|job| counts[job.bank] += 1);
    let is_full = |&share: &usize| {
        counts.iter().map(|&count| share.min(count)).sum::<usize>() as f64 >= total_count
    };
    let share = (1..jobs.len()).find(is_full).unwrap_or(jobs.len());
    (0..BANK_COUNT)
        .filter(|&bank| 2 * counts[bank] <= share)
        .collect()
}

/// The multiple of the capacity, the timeout, the start time, and the agents of each bank.
type Overload = (f64, u64, u64, usize);

const ONE_AGENT_LOADS: &[Overload] = &[
    (2.0, 3000, 0, 1),
    (2.0, 3000, 5000, 1),
    (4.0, 3000, 0, 1),
    (4.0, 3000, 5000, 1),
    (4.0, 60_000, 0, 1),
];
const TWO_AGENT_LOADS: &[Overload] = &[(4.0, 3000, 0, 2)];

/// Overloads a shard for [`DURATION_MS`], from idle or after 5 s at half of its capacity.
fn check_overload(capacity: f64, round_trip_ms: u64, pool_row_count: u64, loads: &[Overload]) {
    let mut requirements = Requirements::default();
    for (bottleneck, (factor, timeout_ms, start_ms, agents_per_bank)) in BOTTLENECKS
        .iter()
        .flat_map(|&bottleneck| loads.iter().map(move |&load| (bottleneck, load)))
    {
        let period_ms = start_ms..start_ms + DURATION_MS;
        let mut jobs = run_scenario(&Scenario {
            bottleneck,
            capacity,
            pool_row_count,
            agents_per_bank,
            loads: vec![
                Load {
                    period_ms: 0..start_ms,
                    ..build_load(capacity / 2.0, 3000)
                },
                Load {
                    period_ms: period_ms.clone(),
                    ..build_load(factor * capacity, timeout_ms)
                },
            ],
            ..build_peak_scenario(round_trip_ms)
        });
        jobs.retain(|job| job.arrival_ms >= start_ms);
        let (summary, capacity_count) = (
            summarize_jobs(jobs.iter()),
            capacity * (DURATION_MS / 1000) as f64,
        );
        let is_good = |job: &&Job| {
            job.outcome == Outcome::OnTime && period_ms.contains(&(job.arrival_ms + job.latency_ms))
        };
        let goodput = jobs.iter().filter(is_good).count() as f64 / capacity_count;
        let light_banks = list_light_banks(&jobs, capacity_count);
        let light_jobs = jobs.iter().filter(|job| light_banks.contains(&job.bank));
        let lost_count = (light_jobs
            .clone()
            .filter(|job| job.outcome != Outcome::OnTime))
        .count();
        let agents = ["", ", two agents"][agents_per_bank - 1];
        let run = format!(
            "{bottleneck:?}, {round_trip_ms} ms, {factor} x {capacity:.0}/s from {start_ms} ms, timeout {timeout_ms} ms{agents}"
        );
        println!("{run}: goodput {goodput:.3}, light banks lose {lost_count}, {summary:?}");
        for (name, value, limit) in [
            (
                "percent of the capacity unused",
                100.0 * (1.0 - goodput),
                10.0,
            ),
            (
                "percent late",
                compute_percent(summary.late_count, summary.on_time_count),
                0.1,
            ),
            (
                "percent discarded",
                compute_percent(summary.discarded_count, summary.on_time_count),
                1.0,
            ),
            (
                "percent not leased at once",
                summary.delayed_lease_percent,
                1.0,
            ),
            (
                "percent lost by light banks",
                compute_percent(lost_count, light_jobs.count()),
                1.0,
            ),
            (
                "p99 of refusals",
                summary.refusal_latencies_ms[1] as f64,
                300.0,
            ),
        ] {
            requirements.require_at_most(format!("{run}: {name}"), value, limit);
        }
    }
}

#[test]
fn overload_of_a_fast_shard_is_refused() {
    check_overload(HIGH_CAPACITY, 20, 190, ONE_AGENT_LOADS);
}

#[test]
#[should_panic(expected = "only known misses")]
fn overload_of_a_fast_shard_with_two_agents_is_refused() {
    check_overload(HIGH_CAPACITY, 20, 190, TWO_AGENT_LOADS);
}

#[test]
fn overload_of_a_shard_near_the_peak_is_refused() {
    check_overload(
        CAPACITY,
        5,
        64,
        &[ONE_AGENT_LOADS, TWO_AGENT_LOADS].concat(),
    );
}

#[test]
fn overload_of_a_slow_shard_is_refused() {
    check_overload(
        CAPACITY / 5.0,
        5,
        64,
        &[ONE_AGENT_LOADS, TWO_AGENT_LOADS].concat(),
    );
}

#[test]
#[should_panic(expected = "only known misses")]
fn overload_of_a_slow_shard_on_a_slow_network_is_refused() {
    check_overload(
        CAPACITY / 3.0,
        35,
        64,
        &[ONE_AGENT_LOADS, TWO_AGENT_LOADS].concat(),
    );
}

#[test]
fn bursts_cost_only_their_banks_and_get_equal_rates() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (background_rate, timeout_ms) in [(250.0, 3000), (250.0, 60_000), (400.0, 3000)] {
            let mut loads = vec![build_load(background_rate, 3000)];
            loads.extend([(7, 3.0), (8, 1.0)].map(|(bank, factor)| {
                build_bank_load(bank, factor * CAPACITY, timeout_ms, 5000..15_000)
            }));
            let jobs = run_scenario(&Scenario {
                bottleneck,
                loads,
                ..build_peak_scenario(5)
            });
            let name = format!("{bottleneck:?}, {background_rate}/s, {timeout_ms} ms");
            requirements.require_all_on_time(
                &name,
                jobs.iter().filter(|job| !(7..=8).contains(&job.bank)),
            );
            let burst_jobs = (jobs.iter())
                .filter(|job| (8000..15_000).contains(&(job.arrival_ms + job.latency_ms)));
            let counts = [7, 8].map(|bank| {
                summarize_jobs(burst_jobs.clone().filter(|job| job.bank == bank)).on_time_count
            });
            let summary = summarize_jobs(jobs.iter());
            for (quantity, value, limit) in [
                (
                    "percent between the bursts",
                    compute_percent(counts[0].abs_diff(counts[1]), counts[0]),
                    5.0,
                ),
                ("late jobs", summary.late_count as f64, 0.0),
                (
                    "p99 of refusals",
                    summary.refusal_latencies_ms[1] as f64,
                    300.0,
                ),
            ] {
                requirements.require_at_most(format!("{name}: {quantity}"), value, limit);
            }
        }
    }
}

/// The work of three and a half seconds, or of ten, arrives within 10 ms.
#[test]
fn simultaneous_burst_is_served_as_far_as_its_timeout_allows() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        for (bank_count, seconds, timeout_ms) in [
            (1, 3.5, 3000),
            (20, 3.5, 3000),
            (60, 3.5, 3000),
            (20, 10.0, 3000),
            (20, 3.5, 60_000),
        ] {
            for background_rate in [1.0, CAPACITY / 2.0] {
                let mut loads = vec![Load {
                    period_ms: 0..10_000,
                    ..build_load(background_rate, 3000)
                }];
                let rate = 100.0 * seconds * CAPACITY / bank_count as f64;
                loads.extend(
                    (0..bank_count).map(|bank| build_bank_load(bank, rate, timeout_ms, 5000..5010)),
                );
                let jobs = run_scenario(&Scenario {
                    bottleneck,
                    loads,
                    ..build_peak_scenario(5)
                });
                let summary = summarize_jobs(jobs.iter().filter(|job| job.arrival_ms >= 5000));
                let first_second = summarize_jobs(
                    jobs.iter()
                        .filter(|job| (5000..6000).contains(&job.arrival_ms)),
                );
                let run = format!(
                    "{bottleneck:?}, {bank_count} banks, {seconds} s, {timeout_ms} ms, {background_rate}/s"
                );
                println!("{run}: {summary:?}");
                let is_lost = |job: &&Job| job.timeout_ms > 3000 && job.outcome != Outcome::OnTime;
                for (name, value) in [
                    ("late jobs", summary.late_count as f64),
                    (
                        "jobs below one second's work",
                        CAPACITY - first_second.on_time_count as f64,
                    ),
                    (
                        "lost jobs with a long timeout",
                        jobs.iter().filter(is_lost).count() as f64,
                    ),
                ] {
                    requirements.require_at_most(format!("{run}: {name}"), value, 0.0);
                }
            }
        }
    }
}

/// Requires that at most 1% of the admitted jobs of `scenario` are late.
fn require_deadlines(requirements: &mut Requirements, scenario: &Scenario) {
    let summary = summarize_jobs(run_scenario(scenario).iter());
    let run = format!(
        "{:?}, {}/s, {:?}",
        scenario.bottleneck, scenario.capacity, scenario.fault
    );
    println!("{run}: {summary:?}");
    assert!(summary.on_time_count > 50, "{run}");
    let percent = compute_percent(summary.late_count, summary.on_time_count);
    requirements.require_at_most(format!("{run}: percent late"), percent, 1.0);
}

#[test]
fn cold_shard_with_a_very_low_capacity_finishes_its_admitted_jobs() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS.into_iter().chain([Bottleneck::Evaluation]) {
        for (group_count, capacity, rate, round_trip_ms) in [
            (20, 140.0, 560.0, 35),
            (20, 70.0, 280.0, 35),
            (2, 4.0, 80.0, 5),
        ] {
            let loads = vec![build_load(rate, 3000)];
            require_deadlines(
                requirements,
                &Scenario {
                    group_count,
                    bottleneck,
                    capacity,
                    loads,
                    ..build_peak_scenario(round_trip_ms)
                },
            );
        }
    }
}

#[test]
fn admitted_jobs_survive_a_loss_of_capacity() {
    let requirements = &mut Requirements::default();
    for bottleneck in BOTTLENECKS.into_iter().chain([Bottleneck::Evaluation]) {
        for (rate, end_ms, factor) in [(PEAK_RATE, DURATION_MS, 3.0), (2.0 * CAPACITY, 15_000, 5.0)]
        {
            let loads = vec![Load {
                period_ms: 0..end_ms,
                ..build_load(rate, 3000)
            }];
            let fault = Some((5000, Fault::Slowdown(factor)));
            require_deadlines(
                requirements,
                &Scenario {
                    bottleneck,
                    loads,
                    fault,
                    ..build_peak_scenario(5)
                },
            );
        }
    }
}

/// Bank 2 offers half of its share, so only its random bursts exceed that.
#[test]
fn small_bank_of_a_small_overloaded_shard_is_served() {
    let capacity = 24.0;
    let fractions = [0.7, 0.26, 0.04].into_iter().enumerate();
    let loads = Vec::from_iter(fractions.map(|(bank, fraction)| {
        build_bank_load(bank, 4.0 * fraction * capacity, 3000, 0..DURATION_MS)
    }));
    let jobs = Vec::from_iter((0..40).flat_map(|seed| {
        let bottleneck = BOTTLENECKS[seed as usize % BOTTLENECKS.len()];
        run_scenario(&Scenario {
            seed,
            group_count: 2,
            bottleneck,
            capacity,
            loads: loads.clone(),
            ..build_peak_scenario(10)
        })
    }));
    let summary = summarize_jobs(jobs.iter().filter(|job| job.bank == 2));
    let mut requirements = Requirements::default();
    for (name, count, limit) in [
        ("late jobs", summarize_jobs(jobs.iter()).late_count, 0),
        (
            "jobs lost by the small bank",
            summary.offered_count - summary.on_time_count,
            summary.offered_count / 2000,
        ),
    ] {
        requirements.require_at_most(format!("small shard: {name}"), count as f64, limit as f64);
    }
}

/// A few groups have gaps between their results that look like a stall.
#[test]
fn short_stall_of_an_overloaded_shard_costs_a_small_bank_nothing() {
    let mut requirements = Requirements::default();
    for bottleneck in BOTTLENECKS {
        let rates = [280.0, 104.0, 16.0].into_iter().enumerate();
        let jobs = run_scenario(&Scenario {
            group_count: 2,
            bottleneck,
            capacity: 100.0,
            loads: Vec::from_iter(
                rates.map(|(bank, rate)| build_bank_load(bank, rate, 3000, 0..15_000)),
            ),
            fault: Some((10_000, Fault::PausedWorkers(900))),
            ..build_peak_scenario(10)
        });
        let name = format!("{bottleneck:?}, small bank after a stall");
        requirements.require_all_on_time(&name, jobs.iter().filter(|job| job.bank == 2));
    }
}

#[test]
#[should_panic(expected = "only known misses")]
fn bank_with_a_slow_link_is_limited_to_what_it_carries() {
    let mut requirements = Requirements::default();
    for factor in [2.0, 4.0] {
        let capacity = 0.21 * PEAK_RATE / factor;
        let jobs = run_scenario(&Scenario {
            bottleneck: Bottleneck::SubmitterLink,
            capacity,
            ..build_peak_scenario(5)
        });
        let run = format!("SubmitterLink, {factor} x");
        requirements.require_all_on_time(&run, jobs.iter().filter(|job| job.bank != 0));
        let summary = summarize_jobs(jobs.iter().filter(|job| job.bank == 0));
        assert!(
            summary.late_count <= summary.on_time_count / 200,
            "{summary:?}"
        );
        let goodput = summary.on_time_count as f64 / (capacity * (DURATION_MS / 1000) as f64);
        requirements.require_at_most(
            format!("{run}: percent unused"),
            100.0 * (1.0 - goodput),
            10.0,
        );
    }
}

#[test]
fn first_refusals_of_an_overload_come_early() {
    let loads = vec![Load {
        period_ms: 0..10_000,
        ..build_load(2.0 * CAPACITY, 3000)
    }];
    let jobs = run_scenario(&Scenario {
        loads,
        ..build_peak_scenario(5)
    });
    let summary = summarize_jobs(jobs.iter());
    assert!(summary.refusal_latencies_ms[1] <= 300, "{summary:?}");
}
