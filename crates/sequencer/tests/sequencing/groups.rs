//! Which group a row gets.

use std::sync::Arc;

use bulwark_messages::{agent_api::ContributionFailureReason as Reason, batch_api::RowFailure};
use bulwark_sequencer::{Row, RowError, SavedJob};
use bulwark_types::{
    batch::InputKind,
    ids::{BankId, GroupId},
    options::Priority,
};

use crate::world::*;

fn refuse_groups(world: &mut World, is_unusable: fn(&Exchange, u16) -> bool) {
    world.script = Box::new(move |exchange| {
        if is_unusable(exchange, exchange.header.group.0) {
            exchange.fail_all_rows(RowFailure::UnusableGroup(build_cause(
                Reason::InvalidCandidates,
            )));
        }
    });
}

fn assert_group(world: &mut World, expected_index: u16) {
    for _ in 0..4 {
        let header = world.run_check().1.unwrap();
        assert_eq!(
            (header.candidates[0], header.contributors.len()),
            (GroupId(expected_index), BANK_COUNT.into())
        );
    }
}

#[test]
fn submitter_gets_its_own_group_only_while_no_other_is_available() {
    let mut world = World::new(1, 2);
    world.view.groups[0].facts.operators[3] = SUBMITTER;
    assert_group(&mut world, 1);
    world.view.groups[1].facts.is_available = false;
    assert_group(&mut world, 0);
    world.view.groups[1].facts.is_available = true;
    world.view.groups[1].facts.is_draining = true;
    assert_group(&mut world, 0);
}

#[test]
fn draining_group_gets_no_row_even_if_no_other_is_running() {
    let mut world = World::new(1, 2);
    world.view.groups[0].facts.is_draining = true;
    assert_group(&mut world, 1);
    world.view.groups.pop();
    assert!(world.run_check().1.is_err());
}

#[test]
fn submitter_cannot_reach_its_own_group_by_refusing_the_others() {
    let mut world = World::new(1, 3);
    world.view.groups[0].facts.operators[3] = SUBMITTER;
    refuse_groups(&mut world, |exchange, group| {
        exchange.kind == InputKind::Applications && group != 0
    });
    assert_eq!(world.run_check().1, Err(RowError::NoEvaluators));
}

#[test]
fn submitter_cannot_omit_a_bank_by_refusing_the_groups_that_it_can_use() {
    let mut world = World::new(1, 2);
    refuse_groups(&mut world, |exchange, group| match group {
        0 => exchange.agent.bank == LENDER,
        _ => exchange.kind == InputKind::Applications,
    });
    assert_eq!(world.run_check().1, Err(RowError::NoEvaluators));
}

#[test]
fn rows_avoid_the_groups_that_a_bank_cannot_use() {
    let mut world = World::new(1, 3);
    refuse_groups(&mut world, |exchange, group| {
        exchange.agent.bank == LENDER && group != 2
    });
    assert_group(&mut world, 2);
    assert_eq!(
        world.count_calls(|exchange| !exchange.failures.is_empty()),
        2
    );
}

#[test]
fn bank_is_not_missing_while_its_only_group_changes_its_coordinator() {
    let mut world = World::new(1, 2);
    refuse_groups(&mut world, |exchange, group| {
        exchange.agent.bank == LENDER && group == 0
    });
    world.view.groups[1].facts.is_available = false;
    let key = world.submit_check();
    world.run_until(300);
    world.view.groups[1].facts.is_available = true;
    world.run_until_answered();
    assert_eq!(list_missing_banks(world.answers[&key].result.clone()), []);
}

#[test]
fn bank_that_can_use_no_group_is_missing_until_it_can() {
    let mut world = World::new(1, 3);
    refuse_groups(&mut world, |exchange, _| exchange.agent.bank == LENDER);
    for expected_ms in [3 * LATENCY_MS, LATENCY_MS] {
        let (duration_ms, result) = world.run_check();
        assert_eq!(
            (duration_ms, list_missing_banks(result)),
            (expected_ms, vec![LENDER])
        );
    }
    refuse_groups(&mut world, |_, _| false);
    assert_eq!(list_missing_banks(world.run_check().1), []);
}

#[test]
fn row_needs_three_live_members_that_read_all_inputs_and_have_the_policy() {
    let mut world = World::new(1, 2);
    world.view.groups[0].facts.live_mask = 0b01111;
    world.script = Box::new(|exchange| match exchange.agent.bank {
        BankId(1) => exchange.edit_vote = |vote| vote.reader_mask = 0b11110,
        BankId(2) => exchange.edit_vote = |vote| vote.reader_mask = 0b11101,
        _ => {}
    });
    assert_group(&mut world, 1);
    world.view.groups[1]
        .facts
        .policy_masks
        .values_mut()
        .for_each(|mask| *mask = 0b01111);
    assert_eq!(world.run_check().1, Err(RowError::NoEvaluators));
}

#[test]
fn failure_of_a_removed_row_does_not_end_the_next_row_of_its_key() {
    let mut world = World::new(1, 1);
    world.run_until(0);
    let (mut row, now) = (
        world.build_row(SUBMITTER, &[], TIMEOUT_MS),
        world.get_time(),
    );
    row.saved_job = Some(build_saved_job(0));
    world.sequencer.add_row(0, row, now);
    world.sequencer.remove_row(0);
    assert!(world.run_check().1.is_ok());
}

#[test]
fn refusal_of_a_removed_row_does_not_end_the_next_row_of_its_key() {
    let mut world = World::new(1, 1);
    world.run_until(0);
    let (mut row, now) = (
        world.build_row(SUBMITTER, &[], TIMEOUT_MS),
        world.get_time(),
    );
    Arc::make_mut(&mut row.submission).priority = Priority::Background;
    // The background queue is full long before key 0.
    let keys = (0..1 << 13).rev();
    (keys.clone()).for_each(|key| world.sequencer.add_row(key, row.clone(), now));
    keys.for_each(|key| world.sequencer.remove_row(key));
    assert!(world.run_check().1.is_ok());
}

/// Returns a job that group 0 has released as unsupported.
fn build_saved_job(attempt: u8) -> SavedJob {
    SavedJob {
        attempt,
        last_group: GroupId(0),
        missing_banks: Vec::new(),
        excluded_groups: vec![GroupId(0)],
    }
}

#[test]
fn released_job_gets_its_submitters_group_only_after_an_evaluation() {
    for (attempt, expected) in [(0, Err(RowError::NoEvaluators)), (1, Ok(GroupId(1)))] {
        let mut world = World::new(1, 2);
        world.view.groups[1].facts.operators[3] = SUBMITTER;
        world.run_until(0);
        let row = Row {
            saved_job: Some(build_saved_job(attempt)),
            ..world.build_row(SUBMITTER, &[], TIMEOUT_MS)
        };
        let result = world.run_row(row).1;
        assert_eq!(result.map(|header| header.candidates[0]), expected);
    }
}
