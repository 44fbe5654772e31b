//! P8 under overload. `bulwark-simulator --overload` runs more seeds and combinations.

use bulwark_simulator::{Bottleneck, OverloadConditions, run_overload_seed};

fn run_conditions(bottleneck: Bottleneck, load_factor: f64, timeout_ms: u64) {
    let conditions = OverloadConditions {
        bottleneck,
        load_factor,
        timeout_ms,
    };
    let summary = run_overload_seed(0, conditions);
    assert!(
        summary.refused_count > 0 && summary.succeeded_count > 200,
        "{summary:?}"
    );
}

#[test]
fn overload_of_the_ledger_links_is_refused() {
    run_conditions(Bottleneck::LedgerLinks, 4.0, 3000);
}

#[test]
fn overload_of_the_ledger_links_with_the_longest_timeout_is_refused() {
    run_conditions(Bottleneck::LedgerLinks, 4.0, 60_000);
}

#[test]
fn overload_of_faster_ledger_links_is_refused() {
    run_conditions(Bottleneck::FastLedgerLinks, 4.0, 3000);
}

#[test]
fn overload_of_the_triples_with_long_timeouts_is_refused() {
    run_conditions(Bottleneck::WorkerLinks, 4.0, 12_000);
}

#[test]
fn overload_of_the_worker_cpus_is_refused() {
    run_conditions(Bottleneck::WorkerCpus, 2.0, 3000);
}

#[test]
fn overload_of_faster_ledger_links_with_the_longest_timeout_is_refused() {
    run_conditions(Bottleneck::FastLedgerLinks, 4.0, 60_000);
}

#[test]
fn overload_of_the_triples_is_refused() {
    run_conditions(Bottleneck::WorkerLinks, 4.0, 3000);
}
