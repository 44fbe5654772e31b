//! Bugs that the default seed does not show, each with a seed that does.

use crate::{
    model::{Fault, run_scenario},
    *,
};

/// Requires that at most 1% of the admitted jobs of `scenario` are late.
fn require_deadlines(name: &str, scenario: &Scenario) {
    let summary = summarize_jobs(run_scenario(scenario).iter());
    let percent = compute_percent(summary.late_count, summary.on_time_count);
    Requirements::default().require_at_most(format!("{name}: percent late"), percent, 1.0);
}

fn check_loss_of_capacity(seed: u64) {
    let scenario = Scenario {
        seed,
        bottleneck: Bottleneck::LeaderLink,
        loads: vec![Load {
            period_ms: 0..15_000,
            ..build_load(2.0 * CAPACITY, 3000)
        }],
        fault: Some((5000, Fault::Slowdown(5.0))),
        ..build_peak_scenario(5)
    };
    require_deadlines(&format!("seed {seed}, loss of capacity"), &scenario);
}

/// With this seed, a whole batch is ready for a group that has become slower.
#[test]
fn ready_batch_is_leased_only_within_the_room_of_its_group() {
    check_loss_of_capacity(303);
}

#[test]
#[should_panic(expected = "only known misses")]
fn admitted_jobs_survive_a_loss_of_capacity_with_any_seed() {
    check_loss_of_capacity(314);
}

#[test]
fn shard_with_a_very_low_capacity_finishes_its_admitted_jobs_with_any_seed() {
    let scenario = Scenario {
        seed: 310,
        group_count: 2,
        bottleneck: Bottleneck::Workers,
        capacity: 4.0,
        loads: vec![build_load(80.0, 3000)],
        ..build_peak_scenario(5)
    };
    require_deadlines("seed 310, very low capacity", &scenario);
}

#[test]
#[should_panic(expected = "only known misses")]
fn failover_refuses_nothing_at_the_peak_with_any_seed() {
    let jobs = run_scenario(&Scenario {
        seed: 403,
        pool_row_count: 190,
        fault: Some((5000, Fault::Failover(1300))),
        ..build_peak_scenario(35)
    });
    Requirements::default().require_all_on_time("seed 403, failover", jobs.iter());
}
