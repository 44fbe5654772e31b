//! Admission control against a model of the groups. The shard's capacity is 400 jobs/s throughout.

mod model;

use self::model::{Scenario, run_scenario};

const CAPACITY: f64 = 400.0;

fn list_bottlenecks() -> [Scenario; 4] {
    let production = Scenario::default();
    let evaluation = Scenario {
        production_rate: 4000.0,
        ..production.clone()
    };
    [
        Scenario {
            evaluation_rate: CAPACITY,
            ..evaluation.clone()
        },
        Scenario {
            min_service_ms: 315.0,
            ..evaluation
        },
        Scenario {
            report_factor: 4.0,
            ..production.clone()
        },
        production,
    ]
}

#[test]
fn burst_of_one_bank_costs_only_that_bank() {
    for bottleneck in list_bottlenecks() {
        for ordinary_rate in [100.0, 280.0] {
            let burst_rates = vec![3.0 * CAPACITY];
            let outcome = run_scenario(&Scenario {
                ordinary_rate,
                burst_rates,
                ..bottleneck.clone()
            });
            assert_eq!(
                (outcome.ordinary_refused_count, outcome.expired_count),
                (0, 0)
            );
            assert!(outcome.goodput >= 0.95 * CAPACITY);
            assert!(outcome.median_latency_ms < 600 && outcome.max_latency_ms < 2000);
        }
    }
}

#[test]
fn heavy_banks_get_equal_rates_whatever_they_offer() {
    let burst_rates = vec![3.0 * CAPACITY, 0.6 * CAPACITY];
    let outcome = run_scenario(&Scenario {
        burst_rates,
        is_pool_full: false,
        ..Scenario::default()
    });
    let counts: Vec<_> = outcome.burst_admitted_counts.into_values().collect();
    assert!(counts[0].abs_diff(counts[1]) < counts[0] / 4);
    assert_eq!(
        (outcome.ordinary_refused_count, outcome.expired_count),
        (0, 0)
    );
}

#[test]
fn overload_by_all_banks_keeps_goodput() {
    for bottleneck in list_bottlenecks() {
        let outcome = run_scenario(&Scenario {
            ordinary_rate: 3.0 * CAPACITY,
            ..bottleneck
        });
        assert_eq!(outcome.expired_count, 0);
        assert!(outcome.goodput >= 0.95 * CAPACITY);
        assert!(outcome.median_latency_ms < 700);
    }
}

#[test]
fn nothing_is_refused_below_capacity_at_a_cold_start_a_failover_or_a_pause() {
    for bottleneck in list_bottlenecks() {
        let outcome = run_scenario(&Scenario {
            ordinary_rate: 0.85 * CAPACITY,
            is_pool_full: false,
            ledger_outage_ms: 5000..5500,
            group_pause_ms: 12_000..12_700,
            ..bottleneck
        });
        assert_eq!(
            (outcome.ordinary_refused_count, outcome.expired_count),
            (0, 0)
        );
    }
}

#[test]
fn shard_without_production_admits_only_its_stock() {
    let outcome = run_scenario(&Scenario {
        production_rate: 0.0,
        ..Scenario::default()
    });
    assert!(outcome.ordinary_count - outcome.ordinary_refused_count >= 250);
    assert_eq!(outcome.expired_count, 0);
}

#[test]
fn overload_is_refused_when_groups_slow_down_instead_of_queueing() {
    // The slots hold 5 s of work, as those of many groups on one saturated host do.
    let outcome = run_scenario(&Scenario {
        ordinary_rate: 1.5 * CAPACITY,
        production_rate: 4000.0,
        evaluation_rate: CAPACITY,
        slot_count: 500,
        ..Scenario::default()
    });
    assert_eq!(outcome.expired_count, 0);
    assert!(outcome.goodput >= 0.95 * CAPACITY);
    assert!(outcome.median_latency_ms < 700);
}

#[test]
fn slow_network_is_not_taken_for_saturation() {
    let outcome = run_scenario(&Scenario {
        ordinary_rate: 0.85 * CAPACITY,
        min_service_ms: 900.0,
        slot_count: 500,
        ..Scenario::default()
    });
    assert_eq!(
        (outcome.ordinary_refused_count, outcome.expired_count),
        (0, 0)
    );
}

#[test]
fn network_that_becomes_slow_is_not_taken_for_saturation() {
    let scenario = Scenario {
        slot_count: 64,
        distant_ms: 5000..u64::MAX,
        distant_service_ms: 700.0,
        commit_ms: 72,
        ..Scenario::default()
    };
    let outcome = run_scenario(&scenario);
    assert_eq!(
        (outcome.ordinary_refused_count, outcome.expired_count),
        (0, 0)
    );

    // If only the workers are distant, it takes refusals to show that the delay is no queue.
    let outcome = run_scenario(&Scenario {
        commit_ms: 0,
        ..scenario
    });
    assert!(outcome.last_ordinary_refusal_ms < 10_000);
    assert_eq!(outcome.expired_count, 0);
}

#[test]
fn burst_with_a_long_timeout_queues_and_delays_no_other_job() {
    for bottleneck in list_bottlenecks() {
        let min_service_ms = bottleneck.min_service_ms as u64;
        let outcome = run_scenario(&Scenario {
            burst_rates: vec![1200.0],
            burst_ms: 3000..5000,
            burst_timeout_ms: 60_000,
            ..bottleneck
        });
        assert_eq!(
            (
                outcome.burst_refused_count,
                outcome.ordinary_refused_count,
                outcome.expired_count
            ),
            (0, 0, 0)
        );
        assert!(outcome.max_ordinary_latency_ms < min_service_ms + 300);
    }
}

#[test]
fn lasting_overload_with_a_long_timeout_is_refused_before_it_expires() {
    for bottleneck in list_bottlenecks() {
        let outcome = run_scenario(&Scenario {
            duration_ms: 40_000,
            burst_rates: vec![3.0 * CAPACITY],
            burst_ms: 3000..40_000,
            burst_timeout_ms: 20_000,
            ..bottleneck
        });
        assert_eq!(
            (outcome.ordinary_refused_count, outcome.expired_count),
            (0, 0)
        );
        assert!(outcome.goodput >= 0.7 * CAPACITY);
    }
}

#[test]
fn saturation_that_also_slows_commits_is_refused() {
    let outcome = run_scenario(&Scenario {
        ordinary_rate: 3.0 * CAPACITY,
        production_rate: 4000.0,
        evaluation_rate: CAPACITY,
        slot_count: 500,
        distant_ms: 0..u64::MAX,
        distant_service_ms: 20.0,
        commit_ms: 300,
        ..Scenario::default()
    });
    assert_eq!(outcome.expired_count, 0);
    assert!(outcome.goodput >= 0.95 * CAPACITY);
}

#[test]
fn delay_that_leaves_enough_slack_refuses_nothing_at_a_sustainable_rate() {
    // As under packet loss, evaluations become slow while the shortest commit does not.
    let outcome = run_scenario(&Scenario {
        slot_count: 64,
        min_service_ms: 300.0,
        distant_ms: 5000..9000,
        distant_service_ms: 750.0,
        commit_ms: 22,
        ..Scenario::default()
    });
    assert_eq!(
        (outcome.ordinary_refused_count, outcome.expired_count),
        (0, 0)
    );
}
