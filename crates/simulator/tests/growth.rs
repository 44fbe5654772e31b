//! Shards that join a running cluster.

use bulwark_simulator::{Changes, run_cluster_seed};

#[test]
fn no_key_gets_a_second_job_while_two_shards_join() {
    for seed in 0..3 {
        println!("seed {seed}");
        run_cluster_seed(seed, Changes::Growth);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(
        run_cluster_seed(100, Changes::Growth),
        run_cluster_seed(100, Changes::Growth)
    );
}
