//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.
//! `journal/admission-scheduler.md` has their sizes.

use crate::{
    below_capacity::{build_short_scenario, check_faults, check_idle_bursts},
    model::{Fault, run_scenario},
    overload::{
        check_lasting_bursts, check_overload, check_simultaneous_bursts, require_deadlines,
    },
    *,
};

#[test]
#[should_panic(expected = "missed: late refusals")]
fn first_refusals_of_an_overload_come_early() {
    let loads = vec![Load {
        period_ms: 0..10_000,
        ..build_load(2.0 * CAPACITY, 3000)
    }];
    let summary = summarize_jobs(
        run_scenario(&Scenario {
            loads,
            ..build_peak_scenario(5)
        })
        .iter(),
    );
    Requirements::default().require(
        summary.refusal_latencies_ms[1] <= 300,
        format!("late refusals: {summary:?}"),
    );
}

#[test]
#[should_panic(expected = "missed: ")]
fn start_of_a_burst_on_a_shared_bottleneck_costs_other_banks_nothing() {
    check_lasting_bursts(SHARED_BOTTLENECKS);
}

#[test]
#[should_panic(expected = "missed: ")]
fn simultaneous_burst_on_a_loaded_shared_bottleneck_is_on_time() {
    check_simultaneous_bursts(SHARED_BOTTLENECKS, &[CAPACITY / 2.0]);
}

#[test]
#[should_panic(expected = "missed: SharedHost, 700/s, Failover(1300)")]
fn long_stall_near_the_capacity_causes_no_refusal() {
    let scenario = build_short_scenario(Bottleneck::SharedHost, CAPACITY, PEAK_RATE);
    check_faults(
        &scenario,
        &[5],
        &[Fault::Failover(1300), Fault::Stall(1300)],
    );
}

#[test]
#[should_panic(expected = "DeadBank, 75 ms")]
fn late_bank_on_a_slow_network_causes_no_refusal() {
    let scenario = build_short_scenario(Bottleneck::SharedHost, CAPACITY, PEAK_RATE);
    check_faults(
        &scenario,
        &[75],
        &[
            Fault::SlowFsync(300),
            Fault::SlowBank(1500),
            Fault::DeadBank,
        ],
    );
}

#[test]
#[should_panic(expected = "missed: Workers, 3000/s, DeadBank")]
fn dead_bank_near_the_capacity_causes_no_refusal() {
    let scenario = build_short_scenario(Bottleneck::Workers, HIGH_CAPACITY, 0.75 * HIGH_CAPACITY);
    check_faults(&scenario, &[20], &[Fault::DeadBank]);
}

#[test]
#[should_panic(expected = "missed: Triples, 3000/s")]
fn cold_shard_on_a_slow_network_takes_three_times_the_peak() {
    let scenario = build_short_scenario(Bottleneck::Triples, HIGH_CAPACITY, 3.0 * PEAK_RATE);
    check_faults(&scenario, &[75], &[Fault::RoundTrip(75)]);
}

#[test]
#[should_panic(expected = "Slowdown(5.0)")]
fn admitted_jobs_survive_the_loss_of_most_of_a_shared_resource() {
    let requirements = &mut Requirements::default();
    for &bottleneck in SHARED_BOTTLENECKS {
        let loads = vec![Load {
            period_ms: 0..15_000,
            ..build_load(2.0 * CAPACITY, 3000)
        }];
        let fault = Some((5000, Fault::Slowdown(5.0)));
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

#[test]
#[should_panic(expected = "missed: LeaderLink, 4/s")]
fn leader_link_that_carries_four_jobs_per_second_delays_no_admitted_job() {
    let (bottleneck, loads) = (Bottleneck::LeaderLink, vec![build_load(80.0, 3000)]);
    let scenario = Scenario {
        group_count: 2,
        bottleneck,
        capacity: 4.0,
        loads,
        ..build_peak_scenario(5)
    };
    require_deadlines(&mut Requirements::default(), &scenario);
}

#[test]
#[should_panic(expected = "missed: goodput: LeaderLink")]
fn overload_of_a_slow_leader_link_on_a_slow_network_is_refused() {
    check_overload(&[Bottleneck::LeaderLink], CAPACITY / 3.0, 35, 64, &[]);
}

#[test]
#[should_panic(expected = "100 jobs")]
fn idle_shard_on_a_slow_network_serves_a_large_burst() {
    check_idle_bursts(&[(100, 3000, 60)]);
}
