//! P1 without stored inputs. `bulwark-simulator --durability` runs more seeds.

use bulwark_simulator::{Summary, run_durability_seed};

#[test]
fn saved_jobs_are_collected_again_after_each_kind_of_loss() {
    let mut total = Summary::default();
    for seed in 0..8 {
        println!("seed {seed}");
        total += run_durability_seed(seed);
    }
    assert!(
        total.lease_count > total.succeeded_count + total.failed_count,
        "{total:?}"
    );
}
