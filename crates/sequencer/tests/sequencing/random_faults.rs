//! Random checks, while a few banks answer anything. The world checks each lease against the votes.

use std::collections::BTreeSet;

use bulwark_messages::{agent_api::ContributionFailureReason as Reason, batch_api::RowFailure};
use bulwark_sequencer::{Row, RowError, SavedJob};
use bulwark_types::ids::{AgentId, BankId, GroupId};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::world::*;

const FAULTY_BANKS: [BankId; 3] = [BankId(1), BankId(2), BankId(3)];

fn draw_failure(rng: &mut ChaCha8Rng) -> RowFailure {
    let cause = build_cause(*Reason::REFUSALS.choose(rng).unwrap());
    match rng.random_range(0..8) {
        0 => RowFailure::Refused(cause),
        1 => RowFailure::UnusableGroup(cause),
        2 => RowFailure::UnknownKey(cause),
        3 | 4 => RowFailure::Deferred,
        _ => RowFailure::Unavailable(cause),
    }
}

fn inject_fault(exchange: &mut Exchange, rng: &mut ChaCha8Rng) {
    match rng.random_range(0..12) {
        0..3 => exchange.latency_ms = None,
        3 => exchange.latency_ms = Some(rng.random_range(1..3000)),
        4 | 5 => exchange.is_connected = false,
        6 => exchange.edit_vote = |vote| vote.input_digest = None,
        7 => exchange.edit_vote = |vote| vote.applications.clear(),
        _ => {
            for key in exchange.list_keys() {
                exchange
                    .failures
                    .extend(rng.random_bool(0.8).then(|| (key, draw_failure(rng))));
            }
        }
    }
}

fn draw_row(world: &World, rng: &mut ChaCha8Rng) -> Row {
    let named_banks =
        BTreeSet::from_iter((0..rng.random_range(0..3)).map(|_| BankId(rng.random_range(0..8))));
    let timeout_ms = *[600, TIMEOUT_MS, TIMEOUT_MS, 9000].choose(rng).unwrap();
    let row = world.build_row(
        BankId(rng.random_range(3..8)),
        &Vec::from_iter(named_banks),
        timeout_ms,
    );
    let job = SavedJob {
        attempt: 1,
        last_group: GroupId(0),
        missing_banks: Vec::new(),
        excluded_groups: Vec::new(),
    };
    Row {
        saved_job: rng.random_bool(0.1).then_some(job),
        ..row
    }
}

/// Returns the name of each row's result.
fn run_seed(seed: u64) -> Vec<&'static str> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (agent_count, fault_probability) = (rng.random_range(1..=3), rng.random_range(0.1..1.0));
    let mut world = World::new(agent_count.into(), 4);
    (0..4).for_each(|index| world.view.groups[index].facts.operators[0] = BankId(index as u16 + 3));
    let mut script_rng = ChaCha8Rng::from_rng(&mut rng);
    world.script = Box::new(move |exchange| {
        if FAULTY_BANKS.contains(&exchange.agent.bank) && script_rng.random_bool(fault_probability)
        {
            inject_fault(exchange, &mut script_rng);
        }
    });
    let late_bits: u64 = rng.random();
    let is_late = move |agent: AgentId| {
        FAULTY_BANKS.contains(&agent.bank)
            && late_bits >> (3 * agent.bank.0 + u16::from(agent.index)) & 1 == 1
    };
    world.get_status = Box::new(move |agent, time_ms| {
        build_status(if is_late(agent) { 1500 + time_ms } else { 0 })
    });

    let mut rows = Vec::new();
    while rows.len() < 40 {
        world.run_until(world.time_ms + rng.random_range(1..200));
        for _ in 0..rng.random_range(1..6) {
            let row = draw_row(&world, &mut rng);
            rows.push((world.add_row(row.clone()), world.time_ms, row));
        }
    }
    world.run_until_answered();

    let check_row = |(key, start_ms, row): (u32, u64, Row)| {
        let (header, answer) = (&row.submission.header, &world.answers[&key]);
        assert!(
            START.add_ms(answer.time_ms) <= header.deadline.add_ms(50),
            "seed {seed}: {answer:?} is late"
        );
        if !header.list_banks().any(|bank| FAULTY_BANKS.contains(&bank)) {
            assert!(
                answer.result.is_ok() && answer.time_ms - start_ms <= 3 * LATENCY_MS,
                "seed {seed}: {answer:?} shares a fault"
            );
        }
        match &answer.result {
            Ok(leased) => {
                assert_ne!(
                    leased.candidates[0].0 + 3,
                    header.submitter.0,
                    "seed {seed}: the submitter operates a member"
                );
                for &bank in leased.get_missing_contributors() {
                    for agent in (0..agent_count).map(|index| AgentId { bank, index }) {
                        let is_outage = |exchange: &Exchange| {
                            let failure = exchange
                                .failures
                                .get(&key)
                                .filter(|_| exchange.agent == agent);
                            matches!(
                                failure,
                                Some(RowFailure::Unavailable(_) | RowFailure::UnusableGroup(_))
                            )
                        };
                        let is_timely_vote = |exchange: &Exchange| {
                            (exchange.agent == agent && exchange.asks_positions(bank))
                                && exchange.list_keys().contains(&key)
                                && exchange.header.group == leased.candidates[0]
                                && exchange.is_connected
                                && (exchange.latency_ms)
                                    .is_some_and(|ms| exchange.time_ms + ms + 50 < answer.time_ms)
                        };
                        let is_excused = bank == header.submitter
                            || (FAULTY_BANKS.contains(&bank)
                                && !world.exchanges.iter().any(is_timely_vote))
                            || is_late(agent)
                            || world.exchanges.iter().any(is_outage);
                        assert!(
                            is_excused,
                            "seed {seed}: row {key} omits the running {agent}"
                        );
                    }
                }
                if leased.get_missing_contributors().is_empty() {
                    "complete"
                } else {
                    "incomplete"
                }
            }
            Err(RowError::Contributor(bank, _)) => {
                assert!(
                    FAULTY_BANKS.contains(bank),
                    "seed {seed}: {answer:?} names a correct bank"
                );
                "424"
            }
            Err(RowError::Overloaded(_)) => "429",
            Err(_) => "503",
        }
    };
    rows.into_iter().map(check_row).collect()
}

#[test]
fn each_row_ends_once_and_only_faulty_banks_fail_or_delay_it() {
    let results = BTreeSet::from_iter((0..300).flat_map(run_seed));
    assert_eq!(
        Vec::from_iter(results),
        ["424", "429", "503", "complete", "incomplete"]
    );
}
