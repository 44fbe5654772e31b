//! The rules of `docs/concepts/consortium-checks.md`.

use bulwark_messages::{agent_api::ContributionFailureReason as Reason, batch_api::RowFailure};
use bulwark_sequencer::{AgentStatus, RowError};
use bulwark_types::{batch::InputKind, ids::BankId};

use crate::world::*;

fn build_failing_world(failures: Vec<RowFailure>) -> World {
    let mut world = World::new(failures.len(), 1);
    world.script = Box::new(move |exchange| {
        if exchange.agent.bank == LENDER {
            exchange.fail_all_rows(failures[usize::from(exchange.agent.index)].clone());
        }
    });
    world
}

#[test]
fn silent_bank_gets_seven_ninths_of_the_timeout_until_it_is_known_to_be_down() {
    let mut world = World::new(2, 1);
    world.pause_banks(&[LENDER], 1);
    for expected_ms in [EXTENDED_COLLECTION_MS, 2 * LATENCY_MS] {
        let (duration_ms, result) = world.run_check();
        assert_eq!(
            (duration_ms, list_missing_banks(result)),
            (expected_ms, vec![LENDER])
        );
    }
    assert_eq!(
        world.run_row(world.build_row(SUBMITTER, &[], 60_000)).0,
        46_666
    );
    let (duration_ms, result) = world.run_row(world.build_row(SUBMITTER, &[LENDER], 60_000));
    assert_eq!(
        (duration_ms, expect_contributor_error(result)),
        (10_000, (LENDER, Reason::NoAnswer))
    );
}

#[test]
fn silent_bank_with_prompt_heartbeats_is_missing_after_its_whole_time_and_returns_at_once() {
    let mut world = World::new(1, 1);
    world.pause_banks(&[LENDER], 0);
    world.get_status = Box::new(|_, _| build_status(0));
    for expected_ms in [EXTENDED_COLLECTION_MS, 2 * LATENCY_MS] {
        let (duration_ms, result) = world.run_check();
        assert_eq!(
            (duration_ms, list_missing_banks(result)),
            (expected_ms, vec![LENDER])
        );
        world.run_until(world.time_ms + 1);
    }
    world.script = Box::new(|_| {});
    assert_eq!(list_missing_banks(world.run_check().1), []);
}

#[test]
fn bank_that_votes_and_has_prompt_heartbeats_is_never_missing() {
    let (duration_ms, result) = build_failing_world(vec![RowFailure::Deferred]).run_check();
    assert_eq!(
        (duration_ms, expect_contributor_error(result)),
        (EXTENDED_COLLECTION_MS, (LENDER, Reason::NoAnswer))
    );
}

#[test]
fn bank_whose_link_passes_only_small_frames_fails_no_check() {
    let mut world = World::new(1, 4);
    world.script = Box::new(|exchange| {
        if exchange.agent.bank == LENDER {
            exchange.latency_ms = (exchange.header.rows.len() == 1).then_some(900);
        }
    });
    for (index, row_count) in (0..).zip([[1, 2]; 30].concat().into_iter().chain([1; 4])) {
        world.run_until(100 * index);
        (0..row_count).for_each(|_| _ = world.submit_check());
    }
    world.run_until_answered();
    for answer in world.answers.into_values() {
        assert!(answer.result.is_ok(), "{answer:?}");
    }
}

#[test]
fn too_many_banks_that_are_down_get_their_whole_time_and_then_fail_the_check() {
    let mut world = World::new(1, 1);
    world.pause_banks(&[LENDER, BankId(8), BankId(9)], 10_000);
    let (duration_ms, result) = world.run_check();
    let expected = "contributor bank-07 did not answer in time; 3 banks cannot answer, and at most 2 may be missing";
    assert_eq!(
        (duration_ms, result.unwrap_err().to_string()),
        (COLLECTION_MS, expected.into())
    );
}

#[test]
fn outage_of_every_agent_makes_a_bank_missing_at_once_and_a_refusal_takes_precedence() {
    let outage = RowFailure::Unavailable(build_cause(Reason::SourceUnavailable));
    let (duration_ms, result) = build_failing_world(vec![outage.clone(); 2]).run_check();
    assert_eq!(
        (duration_ms, list_missing_banks(result)),
        (2 * LATENCY_MS, vec![LENDER])
    );

    let refusal = RowFailure::Refused(build_cause(Reason::BudgetExhausted));
    for failures in [vec![outage.clone(), refusal.clone()], vec![refusal, outage]] {
        assert_eq!(
            expect_contributor_error(build_failing_world(failures).run_check().1),
            (LENDER, Reason::BudgetExhausted)
        );
    }
}

#[test]
fn outage_omits_only_its_own_bank_and_only_from_the_rows_of_its_vote() {
    let mut world = World::new(1, 1);
    world.script = Box::new(|exchange| {
        let key = match exchange.kind {
            InputKind::Positions if exchange.agent.bank == LENDER => 1,
            InputKind::Positions => return,
            InputKind::Applications => 2,
        };
        let outage = RowFailure::Unavailable(build_cause(Reason::SourceUnavailable));
        exchange.failures.insert(key, outage);
    });
    let keys = [(); 4].map(|()| world.submit_check());
    world.run_until_answered();
    let missing_banks = keys.map(|key| {
        let result = world.answers[&key].result.clone();
        result.is_ok().then(|| list_missing_banks(result))
    });
    assert_eq!(
        missing_banks,
        [Some(vec![]), Some(vec![LENDER]), None, Some(vec![])]
    );
    assert_eq!(
        world.count_calls(|exchange| exchange.asks_positions(SUBMITTER)),
        1
    );
    assert_eq!(list_missing_banks(world.run_check().1), []);
}

#[test]
fn unknown_key_or_unreachable_ledger_makes_a_bank_missing_only_if_its_heartbeats_confirm_it() {
    for (failure, unconfirmed_ms, confirmed_ms) in [
        (
            RowFailure::UnknownKey(build_cause(Reason::InvalidRequest)),
            10_000,
            u32::MAX.into(),
        ),
        (
            RowFailure::Refused(build_cause(Reason::LedgerUnavailable)),
            1000,
            COLLECTION_MS,
        ),
    ] {
        let run_check = |delay_ms| {
            let mut world = build_failing_world(vec![failure.clone()]);
            world.get_status = Box::new(move |agent, _| {
                build_status(if agent.bank == LENDER { delay_ms } else { 0 })
            });
            world.run_check().1
        };
        assert!(matches!(
            run_check(unconfirmed_ms),
            Err(RowError::ContributorNotReady(LENDER, _))
        ));
        assert_eq!(list_missing_banks(run_check(confirmed_ms)), [LENDER]);
    }
}

#[test]
fn timeout_at_a_saturated_agent_is_an_overload() {
    for banks in [&[LENDER], &[SUBMITTER]] {
        let mut world = World::new(1, 1);
        world.script = Box::new(|exchange| {
            if exchange.asks_positions(banks[0]) {
                exchange.latency_ms = None;
            }
        });
        world.get_status = Box::new(|_, _| AgentStatus {
            delay_ms: 0,
            is_saturated: true,
        });
        assert!(matches!(world.run_check().1, Err(RowError::Overloaded(_))));
    }
}

#[test]
fn agent_that_is_the_bottleneck_causes_refusals_and_neither_failures_nor_incomplete_checks() {
    let (mut world, mut idle_at_ms) = (World::new(1, 4), 0);
    world.script = Box::new(move |exchange| {
        if exchange.agent.bank == LENDER {
            let row_ms = if exchange.time_ms < 1000 { 1 } else { 150 };
            idle_at_ms =
                exchange.time_ms.max(idle_at_ms) + row_ms * exchange.header.rows.len() as u64;
            exchange.latency_ms = Some(idle_at_ms - exchange.time_ms + LATENCY_MS);
        }
    });
    for time_ms in (0..4000).step_by(5) {
        world.run_until(time_ms);
        world.submit_check();
    }
    world.run_until_answered();
    let (leases, errors): (Vec<_>, Vec<_>) = world
        .answers
        .into_values()
        .map(|answer| answer.result)
        .partition(Result::is_ok);
    assert!(leases.len() >= 200 && errors.len() >= 500);
    leases
        .into_iter()
        .for_each(|result| assert_eq!(list_missing_banks(result), []));
    errors
        .into_iter()
        .for_each(|result| assert!(matches!(result, Err(RowError::Overloaded(_))), "{result:?}"));
}

#[test]
fn bank_that_dies_under_load_causes_no_refusal() {
    let mut world = World::new(1, 20);
    world.pause_banks(&[LENDER], 0);
    for time_ms in (0..4500).step_by(2) {
        world.run_until(time_ms);
        world.submit_check();
    }
    world.run_until_answered();
    // Each path then has four calls in a second, and the relayed one from the start.
    let relayed_count = world.count_calls(|exchange| {
        exchange.route != bulwark_sequencer::Route::Direct && exchange.time_ms < 2000
    });
    assert!(
        (1..=2 * 4).contains(&relayed_count),
        "relayed_count is {relayed_count}"
    );
    // Until the bank is down it gets one direct call for each batch, and 64 waiting rows space those by 100 ms.
    let direct_count = world.count_calls(|exchange| {
        exchange.agent.bank == LENDER
            && exchange.route == bulwark_sequencer::Route::Direct
            && (500..2000).contains(&exchange.time_ms)
    });
    assert!(
        (1..=1500 / 100).contains(&direct_count),
        "direct_count is {direct_count}"
    );
    let call_count = world.count_calls(|exchange| {
        exchange.agent.bank == LENDER && (2000..4000).contains(&exchange.time_ms)
    });
    assert!(
        (1..=2 * 2 * 4).contains(&call_count),
        "call_count is {call_count}"
    );
    world
        .answers
        .into_values()
        .for_each(|answer| assert_eq!(list_missing_banks(answer.result), [LENDER]));
}

#[test]
fn leader_that_was_paused_reads_the_votes_before_it_omits_a_bank() {
    let mut world = World::new(1, 1);
    world.pause_banks(&[LENDER], 0);
    world.script = Box::new(|exchange| {
        if exchange.agent.bank == LENDER {
            exchange.latency_ms = Some(2210);
        }
    });
    let key = world.submit_check();
    world.run_until(100);
    world.time_ms = 2200;
    world.run_until_answered();
    assert_eq!(list_missing_banks(world.answers[&key].result.clone()), []);
}
