//! The quick subset of seeds. The `bulwark-simulator` binary runs more.

use bulwark_messages::ledger_api::LedgerResponse;
use bulwark_simulator::{Summary, run_deposed_leader_seed, run_seed};

#[test]
fn promises_hold_and_every_outcome_occurs() {
    let mut total = Summary::default();
    for seed in 0..24 {
        println!("seed {seed}");
        total += run_seed(seed);
    }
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
    for seed in 100..106 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}

#[test]
fn deposed_leader_refuses_no_key_that_has_a_job() {
    let response = run_deposed_leader_seed(0);
    assert!(
        matches!(response, Some(LedgerResponse::NotLeader(_))),
        "P7: the deposed leader answered {response:?}"
    );
}
