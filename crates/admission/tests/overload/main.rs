//! Admission control against a queueing model, in virtual time. `--nocapture` prints each run.

mod known_bugs;
mod model;

use bulwark_admission::{Allocator, EndedJob};
use bulwark_types::{ids::BankId, time::Timestamp};

use self::model::{BANK_COUNT, Bottleneck, Job, Load, Outcome, Scenario, run_scenario};

const DURATION_MS: u64 = 30_000;
/// The design's peak for a shard of 20 groups, and the capacity that was measured beside it.
const PEAK_RATE: f64 = 500.0;
const CAPACITY: f64 = 700.0;
const BOTTLENECKS: [Bottleneck; 4] = [
    Bottleneck::Triples,
    Bottleneck::LedgerLink,
    Bottleneck::AgentCpu,
    Bottleneck::SharedHost,
];

fn build_load(jobs_per_second: f64, timeout_ms: u64) -> Load {
    Load {
        jobs_per_second,
        timeout_ms,
        bank: None,
        period_ms: 0..DURATION_MS,
    }
}

fn build_peak_scenario(delay_ms: u64) -> Scenario {
    Scenario {
        seed: 1,
        group_count: 20,
        agents_per_bank: 1,
        bottleneck: Bottleneck::SharedHost,
        capacity: CAPACITY,
        loads: vec![build_load(PEAK_RATE, 3000)],
        delays_ms: vec![(0, delay_ms)],
        failover_ms: 0..0,
        pause_ms: 0..0,
        late_bank_ms: None,
        slowdown: None,
    }
}

#[derive(Debug)]
struct Summary {
    offered_count: usize,
    discarded_count: usize,
    expired_count: usize,
    on_time_count: usize,
    /// Of the results within [`DURATION_MS`].
    goodput: f64,
    /// The median and the 99th percentile.
    #[expect(dead_code, reason = "it is printed")]
    latencies_ms: [u64; 2],
}

fn summarize_jobs<'a>(jobs: impl Iterator<Item = &'a Job> + Clone) -> Summary {
    let select_jobs = |outcome| jobs.clone().filter(move |job| job.outcome == outcome);
    assert_eq!(select_jobs(Outcome::Pending).count(), 0);
    let mut latencies_ms = Vec::from_iter(select_jobs(Outcome::OnTime).map(|job| job.latency_ms));
    latencies_ms.sort_unstable();
    let early_jobs =
        select_jobs(Outcome::OnTime).filter(|job| job.arrival_ms + job.latency_ms < DURATION_MS);
    Summary {
        offered_count: jobs.clone().count(),
        discarded_count: select_jobs(Outcome::Discarded).count(),
        expired_count: select_jobs(Outcome::Expired).count(),
        on_time_count: latencies_ms.len(),
        goodput: (early_jobs.count() as u64 * 1000 / DURATION_MS) as f64,
        latencies_ms: [50, 99].map(|percent| {
            *latencies_ms
                .get(latencies_ms.len() * percent / 100)
                .unwrap_or(&0)
        }),
    }
}

/// Returns the banks whose offered jobs are at most half of the max-min fair share of `capacity`.
fn list_light_banks(jobs: &[Job], capacity: f64) -> Vec<usize> {
    let count_jobs = |bank| jobs.iter().filter(|job| job.bank == bank).count();
    let counts = Vec::from_iter((0..BANK_COUNT).map(count_jobs));
    let is_full = |share: usize| {
        let total: usize = counts.iter().map(|&count| count.min(share)).sum();
        total as f64 >= capacity * (DURATION_MS / 1000) as f64
    };
    let share = (1..jobs.len())
        .find(|&share| is_full(share))
        .unwrap_or(jobs.len());
    (0..BANK_COUNT)
        .filter(|&bank| 2 * counts[bank] <= share)
        .collect()
}

fn assert_all_on_time<'a>(name: &str, jobs: impl Iterator<Item = &'a Job> + Clone) {
    let summary = summarize_jobs(jobs);
    println!("{name}: {summary:?}");
    assert!(summary.offered_count > 0);
    assert_eq!(summary.on_time_count, summary.offered_count, "{name}");
}

/// Asserts the goodput, the deadlines and the fair shares of an overload from a cold start.
fn check_overload(bottleneck: Bottleneck, capacity: f64, delay_ms: u64) {
    for (factor, timeout_ms, agents_per_bank) in [
        (1.4, 3000, 1),
        (2.0, 3000, 1),
        (2.0, 60_000, 1),
        (4.0, 3000, 1),
        (4.0, 3000, 2),
        (4.0, 60_000, 1),
    ] {
        let jobs = run_scenario(&Scenario {
            bottleneck,
            capacity,
            agents_per_bank,
            loads: vec![build_load(factor * capacity, timeout_ms)],
            ..build_peak_scenario(delay_ms)
        });
        let summary = summarize_jobs(jobs.iter());
        println!(
            "{bottleneck:?}, {delay_ms} ms, {factor} x {capacity:.0}/s, timeout {timeout_ms} ms, {agents_per_bank} agents: {summary:?}"
        );
        assert!(summary.goodput >= 0.9 * capacity);
        assert!(summary.expired_count <= summary.on_time_count / 1000);
        assert!(summary.discarded_count <= summary.on_time_count / 10);
        let light_banks = list_light_banks(&jobs, capacity);
        let light = summarize_jobs(jobs.iter().filter(|job| light_banks.contains(&job.bank)));
        assert!(
            light.offered_count - light.on_time_count <= light.offered_count / 100,
            "{light:?}"
        );
    }
}

#[test]
fn overload_from_a_cold_start_keeps_goodput_deadlines_and_fair_shares() {
    for bottleneck in BOTTLENECKS {
        check_overload(bottleneck, CAPACITY, 60);
        check_overload(bottleneck, CAPACITY / 3.0, 60);
    }
}

#[test]
fn cold_shard_with_a_low_capacity_admits_no_more_than_it_finishes() {
    for bottleneck in BOTTLENECKS {
        check_overload(bottleneck, CAPACITY / 3.0, 400);
        check_overload(bottleneck, CAPACITY / 5.0, 60);
    }
}

#[test]
fn window_follows_a_loss_of_capacity() {
    for bottleneck in [Bottleneck::LedgerLink, Bottleneck::SharedHost] {
        let jobs = run_scenario(&Scenario {
            bottleneck,
            slowdown: Some((5000, 3.0)),
            ..build_peak_scenario(60)
        });
        let summary = summarize_jobs(jobs.iter().filter(|job| job.arrival_ms >= 15_000));
        assert_eq!(summary.expired_count + summary.discarded_count, 0);
        assert!(summary.on_time_count as f64 >= 0.9 * 15.0 * CAPACITY / 3.0);
    }
}

#[test]
fn nothing_is_refused_below_capacity() {
    for delay_ms in [60, 400, 900] {
        let peak = build_peak_scenario(delay_ms);
        let late_load = Load {
            period_ms: 10_000..DURATION_MS,
            ..build_load(PEAK_RATE, 3000)
        };
        for (name, scenario) in [
            ("cold start", peak.clone()),
            (
                "fast first jobs",
                Scenario {
                    delays_ms: vec![(0, delay_ms * 2 / 3), (300, delay_ms)],
                    ..peak.clone()
                },
            ),
            (
                "failover",
                Scenario {
                    failover_ms: 10_000..10_500,
                    ..peak.clone()
                },
            ),
            (
                "long stall",
                Scenario {
                    failover_ms: 10_000..11_300,
                    ..peak.clone()
                },
            ),
            (
                "two agents",
                Scenario {
                    agents_per_bank: 2,
                    ..peak.clone()
                },
            ),
            (
                "peak after a low load",
                Scenario {
                    loads: vec![build_load(5.0, 3000), late_load],
                    ..peak.clone()
                },
            ),
            (
                "slower network",
                Scenario {
                    delays_ms: vec![(0, 60), (5000, delay_ms)],
                    ..peak.clone()
                },
            ),
            (
                "paused workers",
                Scenario {
                    pause_ms: 10_000..11_000,
                    ..peak.clone()
                },
            ),
            (
                "slow bank",
                Scenario {
                    late_bank_ms: Some((10_000, 1500)),
                    ..peak.clone()
                },
            ),
            (
                "few spare triples",
                Scenario {
                    bottleneck: Bottleneck::Triples,
                    capacity: 1.04 * PEAK_RATE,
                    ..peak.clone()
                },
            ),
        ] {
            assert_all_on_time(
                &format!("{name}, {delay_ms} ms"),
                run_scenario(&scenario).iter(),
            );
        }
    }
}

#[test]
fn stuck_jobs_with_long_timeouts_cause_no_refusal_when_they_end() {
    let stuck_load = Load {
        period_ms: 0..200,
        ..build_load(20.0, 60_000)
    };
    let later_load = Load {
        period_ms: 60_000..70_000,
        ..build_load(20.0, 3000)
    };
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        loads: vec![stuck_load, later_load],
        pause_ms: 0..60_000,
        ..build_peak_scenario(60)
    });
    assert_eq!(jobs[0].outcome, Outcome::Expired);
    assert_all_on_time(
        "later jobs",
        jobs.iter().filter(|job| job.timeout_ms == 3000),
    );
}

#[test]
fn dead_bank_causes_no_refusal() {
    for delay_ms in [60, 400] {
        let scenario = Scenario {
            late_bank_ms: Some((10_000, DURATION_MS)),
            ..build_peak_scenario(delay_ms)
        };
        assert_all_on_time(&format!("{delay_ms} ms"), run_scenario(&scenario).iter());
    }
}

fn build_burst(bank: usize, jobs_per_second: f64, timeout_ms: u64) -> Load {
    Load {
        bank: Some(bank),
        period_ms: 5000..15_000,
        ..build_load(jobs_per_second, timeout_ms)
    }
}

#[test]
fn bursts_cost_only_their_banks_and_get_equal_rates() {
    for bottleneck in BOTTLENECKS {
        for timeout_ms in [3000, 60_000] {
            let mut loads = vec![build_load(PEAK_RATE / 2.0, 3000)];
            loads.extend(
                [(7, 3.0), (8, 1.0)]
                    .map(|(bank, factor)| build_burst(bank, factor * CAPACITY, timeout_ms)),
            );
            let jobs = run_scenario(&Scenario {
                bottleneck,
                loads,
                ..build_peak_scenario(60)
            });
            let other_jobs = jobs.iter().filter(|job| !(7..=8).contains(&job.bank));
            assert_all_on_time(&format!("{bottleneck:?}, {timeout_ms} ms"), other_jobs);
            let is_in_burst =
                |job: &&Job| (8000..15_000).contains(&(job.arrival_ms + job.latency_ms));
            // A credit lasts a whole number of heartbeats, five for one bank and six for another.
            let counts = [7, 8].map(|bank| {
                summarize_jobs(
                    jobs.iter()
                        .filter(is_in_burst)
                        .filter(|job| job.bank == bank),
                )
                .on_time_count
            });
            assert!(counts[0].abs_diff(counts[1]) < counts[0] / 5, "{counts:?}");
            assert_eq!(summarize_jobs(jobs.iter()).expired_count, 0);
        }
    }
}

#[test]
fn new_burst_does_not_displace_the_largest_bank_of_the_peak() {
    for bottleneck in BOTTLENECKS {
        let jobs = run_scenario(&Scenario {
            bottleneck,
            loads: vec![
                build_load(480.0, 3000),
                build_burst(7, 3.0 * CAPACITY, 3000),
            ],
            ..build_peak_scenario(200)
        });
        let other_jobs = jobs.iter().filter(|job| job.bank != 7);
        assert_all_on_time(&format!("{bottleneck:?}"), other_jobs);
    }
}

#[test]
fn short_burst_with_a_long_timeout_waits_instead_of_being_refused() {
    for bottleneck in BOTTLENECKS {
        let burst = Load {
            period_ms: 5000..7000,
            ..build_burst(7, 1000.0, 60_000)
        };
        let jobs = run_scenario(&Scenario {
            bottleneck,
            group_count: 2,
            capacity: 250.0,
            loads: vec![build_load(20.0, 3000), burst],
            ..build_peak_scenario(60)
        });
        let jobs = jobs
            .iter()
            .filter(|job| job.bank != 7 || job.timeout_ms == 60_000);
        assert_all_on_time(&format!("{bottleneck:?}"), jobs);
    }
}

#[test]
fn bank_with_a_slow_link_is_limited_to_what_it_carries() {
    for factor in [2.0, 4.0] {
        let capacity = 0.21 * PEAK_RATE / factor;
        let jobs = run_scenario(&Scenario {
            bottleneck: Bottleneck::SubmitterLink,
            capacity,
            ..build_peak_scenario(60)
        });
        assert_all_on_time("other banks", jobs.iter().filter(|job| job.bank != 0));
        let summary = summarize_jobs(jobs.iter().filter(|job| job.bank == 0));
        println!("{factor}: {summary:?}");
        assert!(summary.goodput >= 0.9 * capacity);
        assert!(summary.expired_count <= summary.on_time_count / 200);
    }
}

/// Asserts P8 for the work of three and a half seconds that arrives within 10 ms, cold and warm.
fn check_simultaneous_burst(bottleneck: Bottleneck) {
    for (bank_count, timeout_ms) in [(1, 3000), (20, 3000), (60, 3000), (20, 60_000)] {
        for background_rate in [1.0, CAPACITY / 2.0] {
            let mut loads = vec![build_load(background_rate, 3000)];
            loads.extend((0..bank_count).map(|bank| Load {
                period_ms: 10_000..10_010,
                ..build_burst(bank, 350.0 * CAPACITY / bank_count as f64, timeout_ms)
            }));
            let jobs = run_scenario(&Scenario {
                bottleneck,
                loads,
                ..build_peak_scenario(60)
            });
            let summary = summarize_jobs(jobs.iter());
            println!(
                "{bottleneck:?}, {bank_count} banks, {timeout_ms} ms, {background_rate}/s: {summary:?}"
            );
            assert_eq!(summary.expired_count, 0, "admitted jobs expire");
            if timeout_ms == 60_000 {
                assert_all_on_time(
                    "long timeouts",
                    jobs.iter().filter(|job| job.timeout_ms == 60_000),
                );
            }
        }
    }
}

#[test]
fn simultaneous_burst_of_many_banks_expires_no_admitted_job() {
    for bottleneck in [
        Bottleneck::Triples,
        Bottleneck::AgentCpu,
        Bottleneck::SharedHost,
    ] {
        check_simultaneous_burst(bottleneck);
    }
}

#[test]
fn simultaneous_burst_on_full_ledger_links_expires_no_admitted_job() {
    check_simultaneous_burst(Bottleneck::LedgerLink);
}

#[test]
fn burst_with_a_short_timeout_within_the_window_is_not_refused() {
    let burst = Load {
        period_ms: 10_000..10_010,
        ..build_burst(0, 2000.0, 500)
    };
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        bottleneck: Bottleneck::Triples,
        loads: vec![burst],
        ..build_peak_scenario(60)
    });
    assert_all_on_time("short timeouts", jobs.iter());
}

/// Returns the percentage of the admitted jobs of `scenario` that expire.
fn measure_expired_percent(scenario: &Scenario) -> f64 {
    let summary = summarize_jobs(run_scenario(scenario).iter());
    println!("{:?}: {summary:?}", scenario.bottleneck);
    100.0 * summary.expired_count as f64 / (summary.expired_count + summary.on_time_count) as f64
}

#[test]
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
                "over 1% of the admitted jobs expire: {percent:.1}%"
            );
        }
    }
}

#[test]
fn jobs_that_are_admitted_during_a_loss_of_capacity_finish() {
    for bottleneck in BOTTLENECKS {
        let percent = measure_expired_percent(&Scenario {
            bottleneck,
            slowdown: Some((5000, 3.0)),
            ..build_peak_scenario(60)
        });
        assert!(
            percent <= 1.0,
            "over 1% of the admitted jobs expire: {percent:.1}%"
        );
    }
}

/// Thirty of the first jobs stay live, which is more than the later load proves.
#[test]
fn stuck_jobs_with_long_timeouts_cause_no_refusal_while_they_are_live() {
    let jobs = run_scenario(&Scenario {
        group_count: 2,
        loads: vec![
            Load {
                bank: Some(7),
                period_ms: 0..6000,
                ..build_load(100.0, 60_000)
            },
            Load {
                bank: Some(0),
                period_ms: 45_000..50_000,
                ..build_load(2.0, 3000)
            },
        ],
        pause_ms: 0..70_000,
        ..build_peak_scenario(60)
    });
    let summary = summarize_jobs(jobs.iter());
    assert!(summary.expired_count >= 25, "{summary:?}");
    let summary = summarize_jobs(jobs.iter().filter(|job| job.timeout_ms == 3000));
    assert_eq!(
        summary.on_time_count + summary.expired_count,
        summary.offered_count
    );
}

#[test]
fn idle_shard_admits_the_peak_after_its_network_has_become_slow() {
    let jobs = run_scenario(&Scenario {
        loads: vec![Load {
            period_ms: 5000..10_000,
            ..build_load(PEAK_RATE, 3000)
        }],
        delays_ms: vec![(0, 60), (2000, 900)],
        ..build_peak_scenario(60)
    });
    assert_all_on_time("slower network", jobs.iter());
}

/// Returns `job_count` jobs that six banks offer at once to an idle shard with a capacity of 100 jobs/s.
fn run_idle_burst(job_count: usize, timeout_ms: u64, delay_ms: u64) -> Vec<Job> {
    let loads = (0..job_count).map(|index| Load {
        period_ms: 5000..5001,
        ..build_burst(index % 6, 0.001, timeout_ms)
    });
    run_scenario(&Scenario {
        group_count: 2,
        capacity: 100.0,
        loads: loads.collect(),
        ..build_peak_scenario(delay_ms)
    })
}

#[test]
fn idle_shard_admits_a_burst_below_its_capacity() {
    for (job_count, timeout_ms, delay_ms) in [(18, 500, 150), (48, 1500, 150), (60, 2000, 400)] {
        let jobs = run_idle_burst(job_count, timeout_ms, delay_ms);
        assert_all_on_time(&format!("timeout {timeout_ms} ms"), jobs.iter());
    }
}

/// Bank 2 offers half of its share, so only its random bursts exceed that.
#[test]
fn small_bank_of_a_small_overloaded_shard_is_served() {
    let capacity = 24.0;
    let loads = Vec::from_iter([0.7, 0.26, 0.04].into_iter().enumerate().map(
        |(bank, fraction)| Load {
            bank: Some(bank),
            ..build_load(4.0 * fraction * capacity, 3000)
        },
    ));
    let jobs = Vec::from_iter((0..40).flat_map(|seed| {
        run_scenario(&Scenario {
            seed,
            group_count: 2,
            bottleneck: Bottleneck::LedgerLink,
            capacity,
            loads: loads.clone(),
            ..build_peak_scenario(120)
        })
    }));
    assert_eq!(summarize_jobs(jobs.iter()).expired_count, 0);
    let summary = summarize_jobs(jobs.iter().filter(|job| job.bank == 2));
    assert!(
        summary.offered_count - summary.on_time_count <= summary.offered_count / 2000,
        "{summary:?}"
    );
}

#[test]
fn deferred_jobs_do_not_refuse_the_default_timeout() {
    let mut allocator = Allocator::default();
    for index in 0..400 {
        let is_deferred = index % 10 != 0;
        let job = EndedJob {
            bank: BankId(is_deferred.into()),
            block_count: 307,
            contributor_count: 6,
            duration_ms: if is_deferred { 3500 } else { 100 },
            is_expired: false,
            is_deferrable: is_deferred,
        };
        allocator.record_job(job, Timestamp(25 * index));
    }
    assert!((149..=150).contains(&allocator.get_required_ledger_time_ms()));
}
