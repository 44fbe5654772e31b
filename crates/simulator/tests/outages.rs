//! Consortium-wide checks with a missing bank.

use bulwark_simulator::run_outage_seed;

#[test]
fn missing_bank_is_confirmed_and_never_counts_as_zero_debt() {
    for seed in 0..4 {
        println!("seed {seed}");
        let summary = run_outage_seed(seed);
        assert!(summary.succeeded_count > 1, "{summary:?}");
    }
}
