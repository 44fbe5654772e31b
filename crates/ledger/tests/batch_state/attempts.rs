//! Lapses, releases, further leases, and what each attempt costs the contributors.

use bulwark_ledger::{
    command::{Command, CommandResult, RowRefusal::NotCollectable},
    testing::{build_completion, build_job},
};
use bulwark_messages::{
    lease_api::{ReleaseReason, RowRelease},
    ledger_api::{ContributionUse::*, JobState},
};
use bulwark_types::{
    batch::RowSet,
    ids::{BankId, Digest, FencingToken},
    job::{FailureReason, Outcome},
    reference::SealedReference,
};

use crate::support::{BANK, GROUPS, Scenario, get_key};

#[test]
fn rows_lapse_singly_and_the_next_lease_fences_the_former() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..2, 3000);
    let reference = Some(Box::new(SealedReference {
        digest: Digest([3; 32]),
        ciphertext: "loan".into(),
    }));
    let mut request = scenario.build_request(GROUPS[0], &rows);
    request.rows[1].new_job.as_mut().unwrap().reference = reference.clone();
    let first = scenario.grant_request(request);
    scenario.advance_time(700);
    scenario.send_report(GROUPS[0], |report| {
        report.batches.renewals = vec![(first.token, RowSet(0b01))]
    });
    assert_eq!(scenario.list_collectable_jobs(), []);
    scenario.advance_time(100);
    assert_eq!(scenario.list_collectable_jobs(), [get_key(&rows[1])]);

    let second = scenario.lease_rows(GROUPS[1], &rows[1..]);
    let result = scenario.send_report(GROUPS[0], |report| {
        report.batches.completions = vec![build_completion(&first, 1)]
    });
    let live_rows = vec![(first.token, RowSet(0b01))];
    assert_eq!(result, CommandResult::Reported { live_rows });
    assert_eq!(scenario.append_tick(1), []);

    scenario.complete_row(&second, 0);
    let record = &scenario.append_tick(1)[0].record;
    let JobState::Completed { result, .. } = &record.state else {
        panic!("expected a result, got {record:?}");
    };
    assert_eq!((result.group, result.attempt), (GROUPS[1], 1));
    assert_eq!(
        result.verdict_nonce,
        Some(second.applications[0].verdict_nonce)
    );
    let mut expected_header = second.build_job_header(0).unwrap();
    expected_header.reference = reference;
    assert_eq!(record.header, expected_header);
    let account = scenario.log.state.get_account(BANK);
    assert_eq!((account.held_count, account.charged_count), (1, 1));
}

#[test]
fn lapsed_row_is_revived_or_completed_until_its_next_lease_commits() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..3, 3000);
    let first = scenario.lease_rows(GROUPS[0], &rows);
    scenario.advance_time(800);
    let second = scenario.assign_lease(scenario.build_request(GROUPS[1], &rows));
    scenario.send_report(GROUPS[0], |report| {
        report.batches.renewals = vec![(first.token, RowSet(0b001))];
        report.batches.completions = vec![build_completion(&first, 1)];
    });
    assert_eq!(
        scenario.commit_lease(&second),
        [Err(NotCollectable), Err(NotCollectable), Ok(())]
    );
    assert_eq!(scenario.log.state.get_totals().succeeded_count, 1);
}

#[test]
fn new_coordinator_revives_lapsed_rows_and_new_leader_only_extends_running_ones() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..3, 10_000);
    let released = scenario.lease_rows(GROUPS[0], &rows[..1]);
    scenario.release_lease(&released, false);
    let lapsed = scenario.lease_rows(GROUPS[0], &rows[1..2]);
    scenario.advance_time(800);
    let running = scenario.lease_rows(GROUPS[0], &rows[2..]);
    scenario.change_leader();
    scenario.append_tick(2000);
    assert_eq!(
        scenario.list_collectable_jobs(),
        [get_key(&rows[0]), get_key(&rows[1])]
    );

    scenario.apply_command(scenario.log.build_claim(GROUPS[0]));
    assert_eq!(scenario.list_collectable_jobs(), [get_key(&rows[0])]);
    let polled = scenario
        .log
        .state
        .list_batch_leases(GROUPS[0], FencingToken(0));
    assert_eq!(
        Vec::from_iter(polled.map(|polled| polled.lease)),
        [lapsed, running]
    );
}

#[test]
fn attempt_is_leased_again_only_with_proof_that_it_opened_no_verdict() {
    for has_no_opened_verdict in [false, true] {
        let mut scenario = Scenario::new();
        let rows = scenario.build_rows(0..1, 3000);
        let lease = scenario.lease_rows(GROUPS[0], &rows);
        scenario.release_lease(&lease, has_no_opened_verdict);
        let mut request = scenario.build_request(GROUPS[1], &rows);
        request.header.rows[0].attempt = 0;
        let is_leased = scenario.assign_leases(request).refusals.is_empty();
        assert_eq!(
            is_leased, has_no_opened_verdict,
            "one unit buys one verdict"
        );
    }
}

/// A contributor lets only a later attempt exceed its budget under a new recovery ID.
#[test]
fn job_that_a_recovery_keeps_takes_a_later_attempt_after_an_unopened_release() {
    for is_released_early in [true, false] {
        let mut scenario = Scenario::new();
        let rows = scenario.build_rows(0..1, 3000);
        let lease = scenario.lease_rows(GROUPS[0], &rows);
        let get_attempt = |scenario: &Scenario| {
            let job = scenario.log.state.get_collectable_job(get_key(&rows[0]));
            job.unwrap().attempt
        };
        if is_released_early {
            scenario.release_lease(&lease, true);
            assert_eq!(get_attempt(&scenario), 0);
        }
        scenario.apply_command(Command::StartEpoch {
            recovery_id: 9,
            keeps_live_jobs: true,
            needs_witnesses: false,
        });
        scenario.release_lease(&lease, true);
        assert_eq!(get_attempt(&scenario), 1);
    }
}

#[test]
fn last_lease_is_never_replaced_and_can_finish_until_the_cutoff() {
    for (has_no_opened_verdict, expected_count) in [(false, 3), (true, 6)] {
        let mut scenario = Scenario::new();
        let rows = scenario.build_rows(0..1, 3000);
        for _ in 1..expected_count {
            let lease = scenario.lease_rows(GROUPS[0], &rows);
            scenario.release_lease(&lease, has_no_opened_verdict);
        }
        let lease = scenario.lease_rows(GROUPS[0], &rows);
        scenario.advance_time(2700);
        scenario.release_lease(&lease, has_no_opened_verdict);
        assert_eq!(scenario.list_collectable_jobs(), []);
        scenario.complete_row(&lease, 0);
        assert!(matches!(
            scenario.append_tick(1)[0].record.state,
            JobState::Completed { .. }
        ));
    }
}

/// See `journal/bugs/job-uses-up-its-leases.md`.
#[test]
#[should_panic(expected = "RESULT26: the job gets no further lease")]
fn job_is_leased_after_three_losses_of_triples() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..1, 60_000);
    for _ in 0..3 {
        let lease = scenario.lease_rows(GROUPS[0], &rows);
        scenario.release_lease(&lease, false);
    }
    assert!(
        !scenario.list_collectable_jobs().is_empty(),
        "RESULT26: the job gets no further lease"
    );
}

#[test]
fn last_attempt_waits_for_a_release_or_for_the_last_seconds() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..2, 10_000);
    scenario.lease_rows(GROUPS[0], &rows);
    scenario.advance_time(800);
    let second = scenario.lease_rows(GROUPS[1], &rows);
    scenario.advance_time(5000);
    assert_eq!(scenario.list_collectable_jobs(), []);
    scenario.send_report(GROUPS[1], |report| {
        report.batches.releases.push(RowRelease {
            token: second.token,
            rows: RowSet(0b10),
            reason: ReleaseReason::Unsupported,
            has_no_opened_verdict: false,
        })
    });
    assert_eq!(scenario.list_collectable_jobs(), [get_key(&rows[1])]);
    let job = scenario
        .log
        .state
        .get_collectable_job(get_key(&rows[1]))
        .unwrap();
    assert_eq!((job.attempt, job.excluded_groups), (2, vec![GROUPS[1]]));
    assert_eq!(job.request.0[..], rows[1].job_id.0);
    scenario.advance_time(100);
    assert_eq!(scenario.list_collectable_jobs().len(), 2);
}

#[test]
fn former_coordinator_completes_rows_but_neither_releases_nor_renews_them() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..2, 3000);
    let lease = scenario.lease_rows(GROUPS[0], &rows);
    scenario.apply_command(scenario.log.build_claim(GROUPS[0]));
    scenario.advance_time(700);
    scenario.send_report(GROUPS[0], |report| {
        report.term -= 1;
        report.batches.completions = vec![build_completion(&lease, 0)];
        report.batches.renewals = vec![(lease.token, lease.rows)];
        report.batches.releases.push(RowRelease {
            token: lease.token,
            rows: lease.rows,
            reason: ReleaseReason::TriplesLost,
            has_no_opened_verdict: true,
        });
    });
    assert_eq!(scenario.list_collectable_jobs(), []);
    assert_eq!(scenario.append_tick(100).len(), 1);
    let job = scenario.log.state.get_collectable_job(get_key(&rows[1]));
    assert_eq!(job.unwrap().attempt, 1);
}

/// Bank 1 is missing in attempt 0. In attempt 1, bank 2 is missing in both leases, or only in the last.
#[test]
fn unit_is_refunded_only_if_its_bank_counted_in_no_lease_of_the_attempt() {
    let out_of_range = Outcome::Failed(FailureReason::InputOutOfRange);
    for (outcome, last_use) in [(None, PossiblyUsed), (Some(out_of_range), OutOfRange)] {
        for (missing_bank, second_use) in [(2, Unused), (3, last_use)] {
            let mut scenario = Scenario::new();
            let rows = scenario.build_rows(0..1, 3000);
            let lease_without = |scenario: &mut Scenario, bank: usize| {
                let mut request = scenario.build_request(GROUPS[0], &rows);
                request.inputs.remove(bank);
                scenario.grant_request(request)
            };
            for (bank, has_no_opened_verdict) in [(1, false), (missing_bank, true)] {
                let lease = lease_without(&mut scenario, bank);
                scenario.release_lease(&lease, has_no_opened_verdict);
            }
            let mut completion = build_completion(&lease_without(&mut scenario, 2), 0);
            completion.outcome = outcome.unwrap_or(completion.outcome);
            scenario.apply_command(Command::CompleteRows {
                group: GROUPS[0],
                completions: vec![completion],
            });
            let entry = scenario.append_tick(1).remove(0);
            let list_uses =
                |bank| [0, 1, 2].map(|attempt| entry.find_contribution_use(BankId(bank), attempt));
            assert_eq!(list_uses(1), [Unused, last_use, Unused]);
            assert_eq!(list_uses(2), [PossiblyUsed, second_use, Unused]);
            assert_eq!(list_uses(9), [Unused; 3]);
        }
    }
}

#[test]
fn second_application_of_a_job_takes_another_attempt_and_only_its_result_counts() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..1, 3000);
    let first = scenario.lease_rows(GROUPS[0], &rows);
    scenario.advance_time(800);
    let mut request = scenario.build_request(GROUPS[1], &rows);
    request.header.rows[0].attempt = first.header.rows[0].attempt;
    assert_eq!(
        scenario.assign_leases(request).refusals,
        [(0, NotCollectable)]
    );

    let second = scenario.lease_rows(GROUPS[1], &rows);
    let headers = [&first, &second].map(|lease| lease.build_job_header(0).unwrap());
    assert_ne!(headers[0].subject, headers[1].subject);
    scenario.complete_row(&first, 0);
    scenario.complete_row(&second, 0);
    let record = &scenario.append_tick(1)[0].record;
    assert_eq!(record.header, headers[1]);
    assert!(matches!(&record.state, JobState::Completed { result, .. }
        if (result.group, result.attempt) == (GROUPS[1], 1)));
}

#[test]
fn live_job_of_an_earlier_release_gets_no_lease_and_is_refunded() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..1, 3000);
    let job = build_job(0, BANK, &GROUPS, rows[0].deadline, 8);
    let result = scenario.apply_command(Command::Submit(scenario.log.build_submission(job)));
    assert_eq!(result, CommandResult::Admitted);
    for _ in 0..25 {
        scenario.advance_time(100);
        assert_eq!(scenario.list_collectable_jobs(), []);
        let assignment = scenario.assign_leases(scenario.build_request(GROUPS[0], &rows));
        assert_eq!(assignment.refusals, [(0, NotCollectable)]);
    }
    let state = &scenario.append_tick(1000)[0].record.state;
    assert!(matches!(state, JobState::Expired { .. }), "{state:?}");
    let account = scenario.log.state.get_account(BANK);
    assert_eq!((account.held_cents, account.refunded_count), (0, 1));
}
