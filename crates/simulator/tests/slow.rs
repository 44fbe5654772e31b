//! P8 with slow links and slow members. `bulwark-simulator --slow` runs more seeds and combinations.

use bulwark_simulator::{
    Impairment, SlowConditions, Target, run_slow_seed, run_uniform_overload_seed,
};

fn run_conditions(round_trip_ms: u64, loss: f64, fault: Option<(Target, Impairment)>) {
    let conditions = SlowConditions {
        round_trip_ms,
        loss,
        fault,
    };
    let summary = run_slow_seed(0, conditions);
    assert_eq!((summary.expired_count, summary.refused_count), (0, 0));
    assert!(summary.succeeded_count > 400, "{summary:?}");
}

#[test]
fn lossy_network_changes_no_committee() {
    run_conditions(20, 0.01, None);
}

#[test]
fn distant_network_changes_no_committee() {
    run_conditions(70, 0.0, None);
}

#[test]
fn network_that_slows_down_everywhere_evicts_nobody() {
    run_conditions(20, 0.0, Some((Target::Everyone, Impairment::Delay(25))));
}

#[test]
fn capped_coordinators_are_replaced_and_return() {
    run_conditions(20, 0.0, Some((Target::Coordinators, Impairment::Cap(60.0))));
}

#[test]
fn delayed_coordinators_are_replaced_and_return() {
    run_conditions(
        20,
        0.0,
        Some((Target::Coordinators, Impairment::Delay(100))),
    );
}

#[test]
fn lossy_members_are_replaced_and_return() {
    run_conditions(20, 0.0, Some((Target::Followers, Impairment::Loss(0.05))));
}

#[test]
fn members_with_a_tenth_of_a_core_are_replaced_and_return() {
    run_conditions(20, 0.0, Some((Target::Followers, Impairment::Cpu(0.1))));
}

#[test]
fn capped_guest_is_replaced() {
    run_conditions(20, 0.0, Some((Target::Guest, Impairment::Cap(60.0))));
}

#[test]
fn two_equally_capped_members_are_replaced_and_return() {
    run_conditions(
        20,
        0.0,
        Some((Target::TwoFollowers, Impairment::FairCap(20.0))),
    );
}

#[test]
fn generation_continues_when_the_round_trip_rises_from_2_to_50_ms() {
    run_conditions(2, 0.001, Some((Target::Everyone, Impairment::Delay(24))));
}

/// HANG29. The code decides which seed fails. A refusal ends its seed, and does not satisfy the mark.
#[test]
#[should_panic(expected = "HANG29: ")]
fn lossier_members_of_a_lossy_network_are_replaced_and_return() {
    let conditions = SlowConditions {
        round_trip_ms: 20,
        loss: 0.01,
        fault: Some((Target::Followers, Impairment::Loss(0.05))),
    };
    let mut refused_seeds = Vec::new();
    for seed in 0..20 {
        println!("seed {seed}");
        let Err(payload) = std::panic::catch_unwind(|| run_slow_seed(seed, conditions)) else {
            continue;
        };
        let message = payload.downcast_ref::<String>().map_or("", String::as_str);
        if message.starts_with("P8: group ") && message.ends_with(" refused a job") {
            refused_seeds.push(seed);
            continue;
        }
        let is_known = message == "P8: a worker with Loss(0.05) has a seat";
        assert!(is_known, "seed {seed} has another failure: {message}");
        panic!("HANG29: {message}");
    }
    assert!(
        refused_seeds.is_empty(),
        "P8: {refused_seeds:?} refused a job"
    );
}

#[test]
fn uniformly_full_links_evict_nobody() {
    for mbit_per_second in [40.0, 30.0, 20.0, 35.0, 45.0, 50.0] {
        println!("{mbit_per_second} Mbit/s");
        run_uniform_overload_seed(0, Impairment::FairCap(mbit_per_second), 100.0);
    }
}
