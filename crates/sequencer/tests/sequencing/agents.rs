//! A bank's further agents, and the path through a follower.

use bulwark_sequencer::{Route, Row, RowError};
use bulwark_types::{
    batch::InputKind,
    book::{BookClaim, BookRecord, NewestBook},
    ids::{AgentId, BankId},
    time::Timestamp,
};

use crate::world::*;

fn measure_complete_check_ms(world: &mut World) -> u64 {
    let (duration_ms, result) = world.run_check();
    assert_eq!(list_missing_banks(result), []);
    duration_ms
}

#[test]
fn silent_agent_is_hedged_and_then_bypassed_until_its_sibling_is_silent() {
    let mut world = World::new(2, 1);
    measure_complete_check_ms(&mut world);
    world.script = Box::new(|exchange| {
        let index = u8::from(exchange.time_ms >= 10_000);
        if exchange.agent
            == (AgentId {
                bank: LENDER,
                index,
            })
        {
            exchange.latency_ms = None;
        }
    });
    for time_ms in [100, 10_000] {
        world.run_until(time_ms);
        assert_eq!(
            measure_complete_check_ms(&mut world),
            20 + 2 * LATENCY_MS + LATENCY_MS
        );
        world.run_until(time_ms + 5000);
        assert_eq!(measure_complete_check_ms(&mut world), LATENCY_MS);
    }
    let exchanges = world
        .exchanges
        .iter()
        .filter(|exchange| exchange.agent.bank == LENDER && exchange.route == Route::Direct);
    assert_eq!(
        Vec::from_iter(exchanges.map(|exchange| exchange.agent.index)),
        [0, 0, 1, 1, 1, 0, 0]
    );
}

/// Returns the duration of the last of 200 checks, and the calls to [`LENDER`], whose agents have `latencies_ms`.
fn run_slow_agents(latencies_ms: [u64; 2]) -> (u64, usize) {
    let mut world = World::new(2, 4);
    world.script = Box::new(move |exchange| {
        if exchange.agent.bank == LENDER {
            exchange.latency_ms = Some(latencies_ms[usize::from(exchange.agent.index)]);
        }
    });
    let durations_ms = Vec::from_iter((0..200).map(|_| measure_complete_check_ms(&mut world)));
    (
        durations_ms[199],
        world.count_calls(|exchange| exchange.asks_positions(LENDER)),
    )
}

#[test]
fn sibling_hides_an_agent_that_has_always_been_slow() {
    assert_eq!(run_slow_agents([100, LATENCY_MS]), (LATENCY_MS, 201));
}

#[test]
fn equally_slow_sibling_is_rarely_asked() {
    // It gets two calls in each 3 s.
    let (duration_ms, call_count) = run_slow_agents([100, 100]);
    assert!(
        duration_ms == 100 && call_count <= 215,
        "{duration_ms} ms, {call_count} calls"
    );
}

#[test]
fn delay_that_all_banks_share_adds_no_call() {
    let mut world = World::new(2, 1);
    world.script = Box::new(|exchange| exchange.latency_ms = Some(900));
    assert_eq!(measure_complete_check_ms(&mut world), 900);
    assert_eq!(world.exchanges.len(), usize::from(BANK_COUNT) + 1);
}

#[test]
fn sibling_seals_the_application_of_a_submitting_agent_that_has_died() {
    let mut world = World::new(2, 1);
    world.script = Box::new(|exchange| {
        exchange.is_connected = exchange.agent
            != AgentId {
                bank: SUBMITTER,
                index: 1,
            }
    });
    let (duration_ms, result) = world.run_row(Row {
        agent_index: 1,
        ..world.build_row(SUBMITTER, &[], TIMEOUT_MS)
    });
    assert_eq!(
        (duration_ms, list_missing_banks(result)),
        (2 * LATENCY_MS, vec![])
    );
    let first = world
        .exchanges
        .iter()
        .find(|exchange| exchange.kind == InputKind::Applications);
    assert_eq!(first.unwrap().agent.index, 1);
}

#[test]
fn restarting_agent_gets_calls_at_a_fixed_rate_and_then_answers_all_batches() {
    let mut world = World::new(1, 20);
    world.script = Box::new(|exchange| {
        exchange.is_connected = exchange.agent.bank != LENDER || exchange.time_ms >= 1000
    });
    for time_ms in (0..1000).step_by(10) {
        world.run_until(time_ms);
        world.submit_check();
    }
    assert!(world.count_calls(|exchange| exchange.agent.bank == LENDER) <= 2 * 30);
    world.run_until_answered();
    assert!(world.time_ms <= 1100);
    world
        .answers
        .into_values()
        .for_each(|answer| assert_eq!(list_missing_banks(answer.result), []));
}

#[test]
fn banks_that_are_cut_from_the_leader_contribute_through_a_follower() {
    let is_cut = |bank: BankId| (1..=7).contains(&bank.0);
    let mut world = World::new(1, 4);
    world.script = Box::new(move |exchange| {
        let is_usable = matches!(exchange.route, Route::Relayed(number) if number % 4 == 2);
        if is_cut(exchange.agent.bank) && !is_usable {
            exchange.latency_ms = None;
        }
    });
    world.get_status =
        Box::new(move |agent, time_ms| build_status(if is_cut(agent.bank) { time_ms } else { 0 }));
    for time_ms in (0..5000).step_by(50) {
        world.run_until(time_ms);
        world.submit_check();
    }
    world.run_until_answered();
    assert!(measure_complete_check_ms(&mut world) <= 3 * LATENCY_MS);
    world
        .answers
        .into_values()
        .for_each(|answer| assert_eq!(list_missing_banks(answer.result), []));
}

const fn build_claim(as_of_ms: u64) -> BookClaim {
    BookClaim {
        as_of: Timestamp(as_of_ms),
        digest: [0; 6],
    }
}

fn build_book_record() -> BookRecord {
    BookRecord {
        newest: Some(NewestBook {
            claim: build_claim(2),
            key_id: 0,
        }),
        history: Some(0),
        is_confirmed: true,
        ..BookRecord::default()
    }
}

#[test]
fn input_is_leased_with_the_book_claim_of_its_own_vote_whatever_the_submitter_claims() {
    let mut world = World::new(2, 1);
    world.view.banks.get_mut(&LENDER).unwrap().book = build_book_record();
    world.script = Box::new(|exchange| {
        exchange.edit_vote = match (exchange.kind, exchange.agent.bank, exchange.agent.index) {
            (InputKind::Applications, ..) => |vote| vote.book_claim = Some(build_claim(3)),
            (_, LENDER, 0) => |vote| vote.book_claim = Some(build_claim(1)),
            (_, LENDER, _) => |vote| vote.book_claim = Some(build_claim(2)),
            _ => |_| {},
        };
    });
    measure_complete_check_ms(&mut world);
    let agent = AgentId {
        bank: LENDER,
        index: 1,
    };
    assert_eq!(world.book_claims, [(agent, build_claim(2))]);
}

#[test]
fn vote_of_an_agent_that_has_missed_a_failover_never_counts() {
    let mut world = World::new(1, 1);
    let timelines = &mut world
        .view
        .banks
        .get_mut(&LENDER)
        .unwrap()
        .book
        .followers
        .timelines;
    for (agent_index, number) in [(0, 1), (1, 2)] {
        let timeline = bulwark_types::book::Timeline {
            system_identifier: 7,
            number,
        };
        timelines.update_agent(agent_index, timeline, Timestamp(1));
    }
    assert_eq!(world.run_check().1, Err(RowError::OutdatedBook(LENDER)));
}

#[test]
fn vote_from_an_outdated_book_never_counts() {
    let mut world = World::new(1, 1);
    world.view.banks.get_mut(&LENDER).unwrap().book = build_book_record();
    world.script = Box::new(|exchange| {
        if exchange.agent.bank == LENDER {
            exchange.edit_vote = match exchange.time_ms < 2400 {
                true => |vote| vote.book_claim = Some(build_claim(1)),
                false => |vote| vote.book_claim = Some(build_claim(2)),
            };
        }
    });
    assert_eq!(world.run_check().1, Err(RowError::OutdatedBook(LENDER)));
    assert!((2400 - world.time_ms..300).contains(&measure_complete_check_ms(&mut world)));
    assert_eq!(
        world.count_calls(|exchange| exchange.asks_positions(SUBMITTER)),
        2
    );
}

#[test]
fn vote_of_a_fenced_agent_counts_only_after_it_has_joined_again() {
    let mut world = World::new(1, 1);
    world.view.banks.get_mut(&LENDER).unwrap().min_hold_epochs[0] = 2;
    world.script = Box::new(|exchange| {
        if exchange.agent.bank == LENDER {
            exchange.edit_vote = match exchange.time_ms < 2400 {
                true => |vote| vote.hold_epoch = 1,
                false => |vote| vote.hold_epoch = 2,
            };
        }
    });
    assert_eq!(world.run_check().1, Err(RowError::OutdatedBook(LENDER)));
    assert!((2400 - world.time_ms..300).contains(&measure_complete_check_ms(&mut world)));
}
