//! Rows share a batch's messages, and none shares another's failure or delay.

use bulwark_messages::{
    agent_api::ContributionFailureReason as Reason,
    batch_api::{RowFailure, Vote},
};
use bulwark_sequencer::RowError;
use bulwark_types::{
    batch::{InputKind, RowSet},
    ids::BankId,
};

use crate::world::*;

/// The wait of a ready row for the rest of its batch.
const LEASE_DELAY_MS: u64 = 4;

fn assert_prompt_and_complete(world: &World, key: u32) {
    assert_eq!(
        world
            .exchanges
            .iter()
            .map(|exchange| exchange.header.id.sequence)
            .max(),
        Some(0)
    );
    assert!(world.answers[&key].time_ms <= LATENCY_MS + LEASE_DELAY_MS);
    assert_eq!(list_missing_banks(world.answers[&key].result.clone()), []);
}

#[test]
fn batch_has_one_frame_one_call_for_each_bank_and_one_lease() {
    let mut world = World::new(2, 1);
    let keys = [(); 8].map(|()| world.submit_check());
    world.run_until_answered();
    assert_eq!(
        (world.frames.len(), world.exchanges.len(), world.lease_count),
        (1, usize::from(BANK_COUNT) + 1, 1)
    );
    assert_eq!(world.time_ms, LATENCY_MS);
    keys.into_iter()
        .for_each(|key| assert_prompt_and_complete(&world, key));
}

#[test]
fn refused_row_and_bad_application_fail_alone() {
    let mut world = World::new(1, 1);
    let [refused, invalid, other] = [(); 3].map(|()| world.submit_check());
    world.script = Box::new(move |exchange| {
        if exchange.asks_positions(LENDER) {
            exchange.failures.insert(
                refused,
                RowFailure::Refused(build_cause(Reason::BudgetExhausted)),
            );
        } else if exchange.kind == InputKind::Applications {
            exchange.failures.insert(
                invalid,
                RowFailure::Refused(build_cause(Reason::InvalidRequest)),
            );
        }
    });
    world.run_until_answered();
    assert_eq!(
        expect_contributor_error(world.answers[&refused].result.clone()),
        (LENDER, Reason::BudgetExhausted)
    );
    assert!(matches!(
        world.answers[&invalid].result,
        Err(RowError::NoApplication(_))
    ));
    assert_prompt_and_complete(&world, other);
}

#[test]
fn silent_bank_delays_no_row_that_does_not_need_it() {
    let mut world = World::new(1, 1);
    world.pause_banks(&[LENDER], 0);
    let [asking, submitted, other] = [
        (SUBMITTER, LENDER),
        (LENDER, SUBMITTER),
        (SUBMITTER, SUBMITTER),
    ]
    .map(|(submitter, bank)| world.add_row(world.build_row(submitter, &[bank], TIMEOUT_MS)));
    world.run_until_answered();
    assert_eq!(
        expect_contributor_error(world.answers[&asking].result.clone()),
        (LENDER, Reason::NoAnswer)
    );
    assert!(matches!(
        world.answers[&submitted].result,
        Err(RowError::NoApplication(_))
    ));
    assert_prompt_and_complete(&world, other);
}

#[test]
fn short_timeout_does_not_shorten_the_wait_of_other_rows() {
    let mut world = World::new(1, 1);
    world.script = Box::new(|exchange| {
        if exchange.agent.bank == LENDER {
            exchange.latency_ms = Some(1500);
        }
    });
    world.get_status =
        Box::new(|agent, _| build_status(if agent.bank == LENDER { 1500 } else { 0 }));
    let (short, long) = (
        world.add_row(world.build_row(SUBMITTER, &[], 900)),
        world.submit_check(),
    );
    world.run_until_answered();
    assert_eq!(
        [short, long].map(|key| list_missing_banks(world.answers[&key].result.clone())),
        [vec![LENDER], vec![]]
    );
    assert_eq!(
        (world.sequencer.get_next_id().sequence, world.lease_count),
        (1, 2)
    );
}

#[test]
fn deferred_rows_are_asked_again_at_one_bank_and_end_singly() {
    let mut world = World::new(1, 1);
    let [refunded, fenced, other] = [(); 3].map(|()| world.submit_check());
    world.script = Box::new(move |exchange| {
        if exchange.asks_positions(LENDER) {
            match (exchange.may_wait, exchange.list_keys().contains(&refunded)) {
                (false, _) => {
                    exchange.failures = [refunded, fenced]
                        .map(|key| (key, RowFailure::Deferred))
                        .into()
                }
                (true, true) => exchange.failures = [(fenced, RowFailure::Deferred)].into(),
                (true, false) => exchange.latency_ms = Some(1500),
            }
        }
    });
    world.run_until_answered();
    assert_prompt_and_complete(&world, other);
    assert_eq!(
        [refunded, fenced].map(|key| world.answers[&key].time_ms),
        [2 * LATENCY_MS + LEASE_DELAY_MS, 2 * LATENCY_MS + 1500]
    );
    assert_eq!(
        (
            world.count_calls(|exchange| exchange.asks_positions(SUBMITTER)),
            world.lease_count
        ),
        (1, 3)
    );
}

#[test]
fn malformed_vote_fails_only_the_rows_that_ask_its_bank() {
    let edits: [fn(&mut Vote); 4] = [
        |vote| vote.input_digest = None,
        |vote| vote.failures = vec![(RowSet(0b10), RowFailure::Deferred)],
        |vote| vote.failures = vec![(RowSet(1), RowFailure::Deferred); 2],
        |vote| vote.failures = vec![(RowSet(0), RowFailure::Deferred)],
    ];
    for edit_vote in edits {
        let mut world = World::new(1, 1);
        world.script = Box::new(move |exchange| {
            if exchange.agent.bank == LENDER {
                exchange.edit_vote = edit_vote;
            }
        });
        let (asking, other) = (
            world.submit_check(),
            world.add_row(world.build_row(SUBMITTER, &[SUBMITTER], TIMEOUT_MS)),
        );
        world.run_until_answered();
        assert_eq!(
            expect_contributor_error(world.answers[&asking].result.clone()),
            (LENDER, Reason::InvalidResponse)
        );
        assert_prompt_and_complete(&world, other);
    }
}

#[test]
fn repeat_shares_an_error_only_once_it_has_had_as_much_time_as_the_first_request() {
    let mut world = World::new(1, 1);
    let first = world.build_row(SUBMITTER, &[LENDER], TIMEOUT_MS);
    world.time_ms = 1700;
    let repeat = world.build_row(SUBMITTER, &[LENDER], TIMEOUT_MS);
    let error = bulwark_sequencer::RowError::Contributor(LENDER, build_cause(Reason::NoAnswer));
    for (row, time_ms, expected) in [
        (&first, 100, true),
        (&repeat, COLLECTION_MS, false),
        (&repeat, 1700 + COLLECTION_MS, true),
    ] {
        let is_shared = row.shares_error(&first.submission.header, &error, START.add_ms(time_ms));
        assert_eq!(is_shared, expected, "time_ms is {time_ms}");
    }
}

#[test]
fn rows_with_other_lenders_get_another_batch() {
    let mut world = World::new(1, 1);
    let earlier = world.submit_check();
    world
        .view
        .banks
        .insert(BankId(BANK_COUNT), world.view.banks[&LENDER].clone());
    let later = world.submit_check();
    world.run_until_answered();
    let counts = [earlier, later].map(|key| {
        world.answers[&key]
            .result
            .as_ref()
            .unwrap()
            .contributors
            .len() as u16
    });
    assert_eq!(counts, [BANK_COUNT, BANK_COUNT + 1]);
}
