//! Each row is checked at its position in the log, and its refusal affects no other row.

use bulwark_ledger::{
    command::{Command, RowRefusal::*},
    state::Parameters,
    testing::{FEE_CENTS, LENDER_COUNT},
};
use bulwark_messages::ledger_api::JobState;
use bulwark_types::{
    batch::RowSet,
    book::{BookClaim, BookReport, NewestBook},
    ids::{BankId, FencingToken, ShardId},
    time::Timestamp,
};

use crate::support::{BANK, GROUPS, Scenario, get_key};

fn build_claim(as_of_ms: u64) -> BookClaim {
    BookClaim {
        as_of: Timestamp(as_of_ms),
        digest: [1; 6],
    }
}

fn record_book(scenario: &mut Scenario, as_of_ms: u64) {
    let (claim, key_id) = (build_claim(as_of_ms), 1);
    scenario.apply_command(Command::ReportBook {
        bank: BANK,
        report: BookReport {
            newest: Some(NewestBook { claim, key_id }),
            ..BookReport::default()
        },
        agent_index: 0,
        required_agent_count: 0,
    });
}

fn move_all_slots(scenario: &mut Scenario, lender_count: u16) {
    let target = ShardId(1);
    scenario.log_record(lender_count, |record| {
        (record.slots)
            .rebalance_slots(&[(target, 1)].into(), &[target].into(), record.revision)
            .unwrap();
    });
}

#[test]
fn commit_admits_only_the_rows_that_are_still_valid() {
    let mut scenario = Scenario::new();
    let mut rows = scenario.build_rows(0..4, 3000);
    rows[2].deadline = scenario.log.now.add_ms(200);
    let command = scenario.assign_lease(scenario.build_request(GROUPS[0], &rows));
    let other_lease = scenario.lease_rows(GROUPS[1], &rows[..2]);
    scenario.complete_row(&other_lease, 0);
    assert_eq!(scenario.append_tick(100).len(), 1);

    assert_eq!(
        scenario.commit_lease(&command),
        [
            Err(PossibleDuplicate),
            Err(PossibleDuplicate),
            Err(PastCutoff),
            Ok(())
        ]
    );
    let state = &scenario.log.state;
    let polled = Vec::from_iter(state.list_batch_leases(GROUPS[0], FencingToken(0)));
    assert_eq!(
        (&polled[0].lease, polled[0].admitted_rows),
        (&command.lease, RowSet(0b1000))
    );
    let (record, cutoff) = state.get_live_job(get_key(&rows[3])).unwrap();
    assert_eq!(Some(record.header), command.lease.build_job_header(3));
    assert_eq!(
        (record.state, cutoff.add_ms(100)),
        (JobState::Leased, rows[3].deadline)
    );
    assert_eq!(state.get_account(BANK).held_cents, 2 * FEE_CENTS);
    assert_eq!(
        (
            state.get_totals().admitted_count,
            state.get_totals().lease_count
        ),
        (3, 3)
    );
}

#[test]
fn two_rows_of_one_key_make_one_job() {
    let mut scenario = Scenario::new();
    let first = scenario.build_rows(0..1, 3000).remove(0);
    let mut retry = first.clone();
    (retry.job_id, retry.deadline) = (first.get_submission_id(), first.deadline.add_ms(1));
    // The mask of an ID is its own inverse.
    retry.job_id = retry.get_submission_id();
    assert_ne!(retry.job_id, first.job_id);
    let command = scenario.assign_lease(scenario.build_request(GROUPS[0], &[first, retry]));
    assert_eq!(
        scenario.commit_lease(&command),
        [Ok(()), Err(PossibleDuplicate)]
    );
}

#[test]
fn moved_slots_and_new_lenders_stop_new_rows_but_no_saved_job() {
    let changes: [(fn(&mut Scenario), _); 2] = [
        (
            |scenario| move_all_slots(scenario, LENDER_COUNT),
            PossibleDuplicate,
        ),
        (
            |scenario| scenario.log_record(LENDER_COUNT + 1, |_| {}),
            OtherLenders,
        ),
    ];
    for (change, expected) in changes {
        let mut scenario = Scenario::new();
        let rows = scenario.build_rows(0..2, 3000);
        let lease = scenario.lease_rows(GROUPS[0], &rows[..1]);
        scenario.release_lease(&lease, false);
        let command = scenario.assign_lease(scenario.build_request(GROUPS[1], &rows));
        change(&mut scenario);
        assert_eq!(scenario.commit_lease(&command), [Ok(()), Err(expected)]);
    }
}

#[test]
fn no_row_is_leased_with_a_book_that_the_log_has_replaced() {
    let mut scenario = Scenario::new();
    record_book(&mut scenario, 1);
    let rows = scenario.build_rows(0..3, 3000);
    let lease = scenario.lease_rows(GROUPS[0], &rows[..1]);
    scenario.release_lease(&lease, false);
    let mut request = scenario.build_request(GROUPS[1], &rows);
    (request.inputs[0].0.used_rows, request.inputs[0].1) = (RowSet(0b011), Some(build_claim(1)));
    let command = scenario.assign_lease(request);
    record_book(&mut scenario, 2);

    let refusal = Err(OutdatedBooks(vec![BANK]));
    assert_eq!(
        scenario.commit_lease(&command),
        [refusal.clone(), refusal, Ok(())]
    );
    // The released lease can still complete the saved job, until one with the new book replaces it.
    assert!(scenario.log.state.has_jobs_of_former_book(BANK));
    let mut request = scenario.build_request(GROUPS[1], &rows[..2]);
    request.inputs[0].1 = Some(build_claim(2));
    scenario.grant_request(request);
    assert!(!scenario.log.state.has_jobs_of_former_book(BANK));
}

#[test]
fn malformed_rows_get_no_lease() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..6, 3000);
    let lease = scenario.lease_rows(GROUPS[0], &rows[..2]);
    scenario.release_lease(&lease, false);
    let mut request = scenario.build_request(GROUPS[1], &rows);
    request.header.rows[0].borrower_commitment.0[0] ^= 1;
    request.header.rows[1].named_contributors = Some((0..LENDER_COUNT).map(BankId).collect());
    request.header.rows[2].attempt = 1;
    request.inputs.remove(usize::from(LENDER_COUNT) + 3);
    for (input, _) in &mut request.inputs[..2] {
        input.used_rows = input.used_rows - RowSet(1 << 4);
    }
    let assignment = scenario.assign_leases(request);
    assert_eq!(
        assignment.refusals,
        Vec::from_iter((0..5).map(|index| (index, Malformed)))
    );
    assert_eq!(
        scenario.commit_lease(&assignment.proposals[0].command),
        [Ok(())]
    );
}

#[test]
fn recovery_loses_the_outcomes_of_leased_rows_and_admits_no_earlier_batch() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..3, 3000);
    let lease = scenario.lease_rows(GROUPS[0], &rows[..2]);
    let earlier_request = scenario.build_request(GROUPS[0], &rows[2..]);
    scenario.complete_row(&lease, 0);
    scenario.apply_command(Command::StartEpoch {
        recovery_id: 9,
        keeps_live_jobs: false,
        needs_witnesses: false,
    });

    let (entries, state) = (scenario.list_terminal_entries(), &scenario.log.state);
    assert!(entries.len() == 2 && entries.iter().all(|entry| state.is_lost(entry)));
    assert_eq!(state.get_account(BANK), Default::default());
    assert_eq!(state.build_group_record(GROUPS[0]).live_batch_leases, []);
    assert_eq!(
        scenario.assign_leases(earlier_request).refusals,
        [(0, Malformed)]
    );
    // The copy still has the offer, whose blocks a lost lease may have taken.
    let command = scenario.assign_lease(scenario.build_request(GROUPS[0], &rows[2..]));
    assert_eq!(scenario.commit_lease(&command), [Err(NoStock)]);
}

#[test]
fn absence_of_a_key_outlasts_the_recent_keys_if_it_is_checked_again() {
    let mut scenario = Scenario::new();
    let parameters = Parameters {
        recent_key_count: 4,
        ..scenario.log.state.get_parameters()
    };
    scenario.apply_command(Command::SetParameters(parameters));
    let rows = scenario.build_rows(0..13, 3000);
    let (ended_key, absent_key) = (get_key(&rows[5]), get_key(&rows[12]));
    let mut sequences = [scenario.log.state.get_retained_sequences().end; 3];
    for rows in rows[..12].chunks(2) {
        let lease = scenario.lease_rows(GROUPS[0], rows);
        (0..2).for_each(|row_index| scenario.complete_row(&lease, row_index));
        let checks = [ended_key, absent_key].into_iter().zip(&mut sequences);
        scenario.log.state.advance_checked_sequences(checks);
    }
    let state = &scenario.log.state;
    assert!(!state.is_absent_since(ended_key, sequences[0]));
    assert!(state.is_absent_since(absent_key, sequences[1]));
    state.advance_checked_sequences([(absent_key, &mut sequences[2])]);
    assert!(!state.is_absent_since(absent_key, sequences[2]));
}
