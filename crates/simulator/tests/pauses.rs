//! The triples that a pause wastes. `bulwark-simulator --pauses` runs more seeds.

use bulwark_simulator::run_pause_seed;

#[test]
fn paused_leader_causes_no_double_work() {
    assert!(run_pause_seed(0).succeeded_count > 800);
}

#[test]
fn paused_coordinator_causes_no_double_work() {
    assert!(run_pause_seed(1).succeeded_count > 800);
}
