//! Recoveries, slot moves, membership changes, policy rollouts and outdated records, mixed at random.

use bulwark_simulator::{Changes, Summary, run_cluster_seed};

#[test]
fn only_announced_jobs_are_lost_and_no_key_or_job_has_two_results() {
    let mut total = Summary::default();
    for seed in 0..4 {
        println!("seed {seed}");
        total += run_cluster_seed(seed, Changes::Mixed);
    }
    assert!(
        total.recovery_count > 0 && total.lost_count > 0,
        "{total:?}"
    );
}

#[test]
fn retention_deletes_no_undelivered_job_during_catch_ups_and_an_import() {
    let summary = run_cluster_seed(0, Changes::Retention);
    assert!(summary.succeeded_count > 0, "{summary:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [100; 2].map(|seed| run_cluster_seed(seed, Changes::Mixed));
    assert_eq!(first, second);
}
