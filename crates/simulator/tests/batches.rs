//! A few seeds of the scenarios with batches. `bulwark-simulator --batches` runs more.

use bulwark_simulator::{SubmissionPath::Batches, *};

fn sum_seeds(
    seeds: impl IntoIterator<Item = u64>,
    run_scenario: impl Fn(u64) -> Summary,
) -> Summary {
    let mut total = Summary::default();
    for seed in seeds {
        println!("seed {seed}");
        total += run_scenario(seed);
    }
    total
}

#[test]
fn promises_hold_and_every_outcome_occurs() {
    let total = sum_seeds(0..12, |seed| run_seed(seed, Batches));
    let counts = [
        total.succeeded_count,
        total.failed_count,
        total.expired_count,
        total.refused_count,
    ];
    assert!(counts.iter().all(|&count| count > 0), "{total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 100..103 {
        assert_eq!(
            run_seed(seed, Batches),
            run_seed(seed, Batches),
            "seed {seed}"
        );
    }
}

#[test]
fn saved_jobs_are_collected_again_after_each_kind_of_loss() {
    let total = sum_seeds(0..8, run_durability_seed);
    assert!(
        total.lease_count > total.succeeded_count + total.failed_count,
        "{total:?}"
    );
}

#[test]
fn missing_bank_is_confirmed_and_never_counts_as_zero_debt() {
    assert!(sum_seeds(0..4, |seed| run_outage_seed(seed, Batches)).succeeded_count > 4);
}

#[test]
fn no_key_gets_a_second_job_while_two_shards_join() {
    sum_seeds(0..2, |seed| {
        run_cluster_seed(seed, Batches, Changes::Growth)
    });
}

#[test]
fn recoveries_lose_only_announced_jobs() {
    assert!(
        sum_seeds(0..2, |seed| run_cluster_seed(seed, Batches, Changes::Mixed)).recovery_count > 0
    );
}

#[test]
fn handlers_survive_corrupted_messages() {
    (0..3).for_each(|seed| assert!(fuzz_seed(seed, Batches) > 100, "seed {seed}"));
}

#[test]
fn every_job_finishes_with_loss_or_slow_members() {
    let total = sum_seeds([0, 7], |seed| {
        run_slow_seed(seed, Batches, SlowConditions::select(seed))
    });
    assert_eq!((total.expired_count, total.refused_count), (0, 0));
}

#[test]
fn overload_of_the_ledger_links_is_refused() {
    assert!(run_overload_seed(0, Batches, OverloadConditions::select(0)).refused_count > 0);
}

#[test]
fn overload_of_the_worker_links_is_refused() {
    assert!(run_overload_seed(1, Batches, OverloadConditions::select(1)).refused_count > 0);
}

#[test]
fn overload_of_the_worker_cpus_is_refused() {
    assert!(run_overload_seed(2, Batches, OverloadConditions::select(2)).refused_count > 0);
}

#[test]
fn failover_at_the_peak_leaves_no_backlog() {
    let report = run_failover_seed(0, Batches, 4);
    println!("{report:?}");
    let summary = &report.summary;
    let job_count = summary.succeeded_count + summary.failed_count;
    assert_eq!(
        (summary.expired_count, summary.refused_count),
        (0, 0),
        "P8: a failover costs jobs"
    );
    assert!(
        job_count > 500 && summary.lease_count * 100 <= job_count * 102,
        "a failover repeats leases"
    );
    // The cut is at 2 s.
    for (second, latencies_ms) in report.latencies_ms.iter().enumerate() {
        let max_limit_ms = if (1..=2).contains(&second) { 1400 } else { 900 };
        let [median_ms, max_ms] = latencies_ms.map(|ms| ms.expect("every job has a result"));
        assert!(
            median_ms <= 520 && max_ms <= max_limit_ms,
            "a failover delays second {second}"
        );
    }
}
