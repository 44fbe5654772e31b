//! Both sides of the rule for a slow bank: no load excludes it, and its own delay causes no refusal.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use bulwark_sequencer::{AgentStatus, Route, RowError};

use crate::world::*;

/// Submits a check every `interval_ms` until `end_ms`, and returns how many have each outcome.
fn run_load(mut world: World, interval_ms: usize, end_ms: u64) -> BTreeMap<&'static str, usize> {
    for time_ms in (0..end_ms).step_by(interval_ms) {
        world.run_until(time_ms);
        world.submit_check();
    }
    world.run_until_answered();
    let mut counts = BTreeMap::new();
    for answer in world.answers.into_values() {
        let outcome = match answer.result {
            Ok(header) if header.get_missing_contributors().is_empty() => "complete",
            Ok(_) => "incomplete",
            Err(RowError::Overloaded(_)) => "429",
            Err(_) => "failed",
        };
        *counts.entry(outcome).or_default() += 1;
    }
    counts
}

/// Returns a world in which [`LENDER`] votes after `get_latency_ms` of the call's time.
fn build_slow_world(
    get_latency_ms: impl Fn(u64) -> u64 + 'static,
    get_status: impl Fn(u64) -> AgentStatus + 'static,
) -> World {
    let mut world = World::new(1, 20);
    world.script = Box::new(move |exchange| {
        if exchange.agent.bank == LENDER {
            exchange.latency_ms = Some(get_latency_ms(exchange.time_ms));
        }
    });
    world.get_status = Box::new(move |agent, time_ms| match agent.bank {
        LENDER => get_status(time_ms),
        _ => AgentStatus::default(),
    });
    world
}

#[test]
fn agent_that_runs_for_an_eighth_of_the_time_completes_every_check() {
    for is_saturated in [false, true] {
        let world = build_slow_world(
            |time_ms| 2200_u64.saturating_sub(time_ms % 2500) + LATENCY_MS,
            move |time_ms| AgentStatus {
                is_saturated,
                ..build_status(u64::from(time_ms % 2500 < 2200) * (time_ms % 2500))
            },
        );
        assert_eq!(run_load(world, 5, 10_000), [("complete", 2000)].into());
    }
}

/// A call waits for the sync in progress and for its own. The heartbeats have the oldest wait, and are up to 250 ms old.
#[test]
fn slow_disk_causes_no_refusal_and_omits_its_bank_only_from_the_checks_that_it_is_late_for() {
    const SYNC_MS: u64 = 1300;
    for interval_ms in [10, 100, 700] {
        let world = build_slow_world(
            |time_ms| 2 * SYNC_MS - time_ms % SYNC_MS,
            move |time_ms| {
                let sample_ms = time_ms - time_ms % 250;
                let first_ms = (sample_ms - sample_ms % SYNC_MS).saturating_sub(SYNC_MS);
                build_status(sample_ms.saturating_sub(first_ms.next_multiple_of(interval_ms)))
            },
        );
        let mut counts = run_load(world, interval_ms as usize, 30_000);
        let total_count: usize = counts.values().sum();
        counts.remove("incomplete");
        let complete_count = counts.remove("complete").unwrap();
        assert_eq!(counts, [].into(), "interval_ms is {interval_ms}");
        // That many have their vote within two thirds of the timeout.
        assert!(complete_count as u64 * SYNC_MS >= total_count as u64 * (COLLECTION_MS - SYNC_MS));
    }
}

#[test]
fn slow_link_causes_no_refusal_on_either_side_of_the_collection_time() {
    for (delay_ms, expected) in [(1900, "complete"), (2600, "incomplete")] {
        let world = build_slow_world(
            move |_| delay_ms,
            move |time_ms| build_status(time_ms.min(delay_ms)),
        );
        assert_eq!(run_load(world, 5, 10_000), [(expected, 2000)].into());
    }
}

#[test]
fn time_in_the_leaders_queue_does_not_shorten_the_time_of_a_late_bank() {
    let mut world = build_slow_world(|_| 1000, |_| build_status(900));
    let row = world.build_row(SUBMITTER, &[], TIMEOUT_MS);
    world.time_ms = 1400;
    assert_eq!(list_missing_banks(world.run_row(row).1), []);
}

#[test]
fn short_timeout_does_not_omit_a_bank_with_prompt_heartbeats() {
    let mut world = build_slow_world(|_| 480, |_| build_status(0));
    let (_, result) = world.run_row(world.build_row(SUBMITTER, &[], 500));
    assert!(result.is_err(), "{result:?}");
}

#[test]
fn saturated_agent_whose_heartbeats_wait_in_its_queue_is_never_missing() {
    let world = build_slow_world(
        |time_ms| time_ms.clamp(LATENCY_MS, 5000),
        |time_ms| AgentStatus {
            is_saturated: true,
            ..build_status(time_ms.min(5000))
        },
    );
    let counts = run_load(world, 20, 10_000);
    assert_eq!(Vec::from_iter(counts.into_keys()), ["429", "complete"]);
}

/// From the second second on, the agent serves half of the offered rate, in steps of `step_ms`, each in reverse order.
/// Its heartbeats wait as long as its calls, and show no saturation.
#[test]
fn agent_that_falls_behind_while_it_votes_is_never_missing_whatever_its_heartbeats_show() {
    for step_ms in [1, 200, 600] {
        let (mut world, idle_at_ms) = (World::new(1, 20), Rc::new(Cell::new(0)));
        let status_idle_at_ms = idle_at_ms.clone();
        world.script = Box::new(move |exchange| {
            if exchange.asks_positions(LENDER) && exchange.time_ms >= 1000 {
                let work_ms = 10 * exchange.header.rows.len() as u64;
                idle_at_ms.set(idle_at_ms.get().max(exchange.time_ms) + work_ms);
                let step_end_ms = idle_at_ms.get().next_multiple_of(step_ms);
                let vote_ms = step_end_ms + (step_end_ms - idle_at_ms.get()) / 20;
                exchange.latency_ms = Some(vote_ms - exchange.time_ms);
            }
        });
        world.get_status = Box::new(move |agent, time_ms| match agent.bank {
            LENDER => build_status(status_idle_at_ms.get().saturating_sub(time_ms)),
            _ => AgentStatus::default(),
        });
        let counts = run_load(world, 5, 15_000);
        assert_eq!(
            Vec::from_iter(counts.keys()),
            [&"429", &"complete"],
            "step_ms is {step_ms}: {counts:?}"
        );
    }
}

/// From the second second on, the link from the leader takes `call_ms` for each call. The followers' links are free.
#[test]
fn queue_on_the_leaders_link_to_one_agent_is_bypassed_through_a_follower() {
    for (interval_ms, call_ms) in [(60, 120), (60, 240), (5, 60)] {
        let (mut world, idle_at_ms) = (World::new(1, 20), Rc::new(Cell::new(0)));
        let status_idle_at_ms = idle_at_ms.clone();
        world.script = Box::new(move |exchange| {
            if exchange.asks_positions(LENDER)
                && exchange.route == Route::Direct
                && exchange.time_ms >= 1000
            {
                idle_at_ms.set(idle_at_ms.get().max(exchange.time_ms) + call_ms);
                exchange.latency_ms = Some(idle_at_ms.get() - exchange.time_ms);
            }
        });
        world.get_status = Box::new(move |agent, time_ms| match agent.bank {
            LENDER => build_status(status_idle_at_ms.get().saturating_sub(time_ms)),
            _ => AgentStatus::default(),
        });
        let counts = run_load(world, interval_ms, 15_000);
        let expected = [("complete", 15_000 / interval_ms)];
        assert_eq!(counts, expected.into(), "call_ms is {call_ms}");
    }
}

/// The votes fall behind by `queue_ms` in the second second. From the third, their connections stall or are reset for
/// 4 s, while the small heartbeats pass.
fn check_full_link(queue_ms: u64) {
    for is_reset in [false, true] {
        let mut world = World::new(1, 20);
        world.script = Box::new(move |exchange| match exchange.time_ms {
            _ if exchange.agent.bank != LENDER => {}
            time_ms @ 1000..2000 => {
                exchange.latency_ms = Some(LATENCY_MS + queue_ms * (time_ms - 1000) / 1000)
            }
            2000..6000 => (exchange.latency_ms, exchange.is_connected) = (None, !is_reset),
            _ => {}
        });
        let counts = run_load(world, 20, 10_000);
        assert!(
            counts["complete"] >= 250 && !counts.contains_key("failed"),
            "{counts:?}"
        );
        assert!(
            !counts.contains_key("incomplete"),
            "KW14: a bank with a full link is missing: {counts:?}"
        );
    }
}

#[test]
fn bank_whose_full_link_stalls_its_votes_is_never_missing() {
    check_full_link(500);
}

#[test]
#[should_panic(expected = "KW14: a bank with a full link is missing")]
fn bank_whose_full_link_stalls_its_votes_at_once_is_never_missing() {
    check_full_link(200);
}

/// The votes fall behind in the second second and then stop, while the heartbeats stay prompt.
#[test]
#[should_panic(expected = "JOB13: the outage is detected late")]
fn bank_whose_calls_stop_after_a_queue_is_missing_in_time() {
    let mut world = World::new(1, 20);
    world.script = Box::new(|exchange| match exchange.time_ms {
        _ if exchange.agent.bank != LENDER => {}
        time_ms @ 1000..2000 => exchange.latency_ms = Some(LATENCY_MS + (time_ms - 1000) / 2),
        2000.. => exchange.latency_ms = None,
        _ => {}
    });
    let submissions = Vec::from_iter((0..15_000).step_by(50).map(|time_ms| {
        world.run_until(time_ms);
        (time_ms, world.submit_check())
    }));
    world.run_until_answered();
    let refusals = (submissions.iter()).filter(|(_, key)| world.answers[key].result.is_err());
    let last_ms = refusals.map(|&(time_ms, _)| time_ms).max().unwrap_or(0);
    assert!(last_ms < 13_000, "last_ms is {last_ms}");
    assert!(
        last_ms <= 6500,
        "JOB13: the outage is detected late: last_ms is {last_ms}"
    );
}

/// A pause of the leader counts as an overload.
#[test]
fn short_silence_is_no_outage_while_the_shard_is_overloaded() {
    let mut world = build_slow_world(|_| 3000, build_status);
    let key = world.submit_check();
    world.run_until(1000);
    world.time_ms = 2000;
    world.run_until_answered();
    let result = &world.answers[&key].result;
    assert!(matches!(result, Err(RowError::Overloaded(_))), "{result:?}");
}

#[test]
fn saturated_agent_that_is_paused_fails_no_check() {
    let world = build_slow_world(
        |time_ms| if time_ms < 1000 { 300 } else { 100_000 },
        |time_ms| AgentStatus {
            is_saturated: true,
            ..build_status(time_ms.saturating_sub(1000))
        },
    );
    let counts = run_load(world, 5, 5000);
    assert_eq!(
        Vec::from_iter(counts.into_keys()),
        ["complete", "incomplete"]
    );
}

/// Its votes and heartbeats take `delay_ms` until the pause. The checks in that queue can get 429.
#[test]
fn saturated_agent_that_is_paused_after_slow_heartbeats_fails_no_later_check() {
    for delay_ms in [700, 1000, 1500] {
        let mut world = build_slow_world(
            move |time_ms| match time_ms + delay_ms < 5000 {
                true => delay_ms,
                false => 100_000,
            },
            move |time_ms| AgentStatus {
                is_saturated: true,
                ..build_status(time_ms.saturating_sub(5000).max(delay_ms))
            },
        );
        let submissions = Vec::from_iter((0..10_000).step_by(50).map(|time_ms| {
            world.run_until(time_ms);
            (time_ms, world.submit_check())
        }));
        world.run_until_answered();
        for (time_ms, key) in submissions {
            let result = &world.answers[&key].result;
            let is_queued = (5000 - 2 * delay_ms..5000).contains(&time_ms);
            assert!(
                result.is_ok() || (is_queued && matches!(result, Err(RowError::Overloaded(_)))),
                "delay_ms is {delay_ms}, and time_ms is {time_ms}: {result:?}"
            );
        }
    }
}

#[test]
fn delay_that_all_banks_share_blames_none_of_them() {
    let mut world = World::new(1, 20);
    world.script = Box::new(|exchange| {
        let extra_ms = 30 * u64::from(exchange.agent.bank.0);
        exchange.latency_ms = Some(exchange.time_ms.clamp(LATENCY_MS, 1800) + extra_ms);
    });
    world.get_status = Box::new(|_, time_ms| build_status(time_ms));
    let counts = run_load(world, 500, 10_000);
    assert_eq!(Vec::from_iter(counts.into_keys()), ["429", "complete"]);
}

#[test]
fn sudden_delay_of_most_banks_blames_none_of_them() {
    for (min_latency_ms, step_ms) in [(2500, 0), (1500, 40), (1000, 100)] {
        let mut world = World::new(1, 1);
        world.get_status = Box::new(|_, time_ms| build_status(time_ms));
        world.run_check().1.unwrap();
        world.script = Box::new(move |exchange| {
            exchange.latency_ms = Some(min_latency_ms + step_ms * u64::from(exchange.agent.bank.0));
        });
        let (_, result) = world.run_check();
        assert!(matches!(result, Err(RowError::Overloaded(_))), "{result:?}");
    }
}

#[test]
fn disconnected_bank_gets_two_thirds_of_the_timeout() {
    let mut world = World::new(1, 1);
    world.pause_banks(&[LENDER], 0);
    world.script = Box::new(|exchange| exchange.is_connected = exchange.agent.bank != LENDER);
    let (duration_ms, result) = world.run_check();
    assert_eq!(
        (duration_ms, list_missing_banks(result)),
        (COLLECTION_MS, vec![LENDER])
    );
}
