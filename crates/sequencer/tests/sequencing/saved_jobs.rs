//! A job that has had its 202 is collected again.

use bulwark_messages::{agent_api::ContributionFailureReason as Reason, batch_api::RowFailure};
use bulwark_sequencer::{Row, SavedJob};
use bulwark_types::ids::{BankId, GroupId};

use crate::world::*;

fn build_saved_row(world: &World, missing_banks: &[BankId]) -> Row {
    let job = SavedJob {
        attempt: 1,
        last_group: GroupId(0),
        missing_banks: missing_banks.to_vec(),
        excluded_groups: vec![GroupId(1)],
    };
    Row {
        saved_job: Some(job),
        ..world.build_row(SUBMITTER, &[], TIMEOUT_MS)
    }
}

#[test]
fn saved_job_has_its_attempt_and_prefers_another_group() {
    for (group_count, expected_group) in [(3, GroupId(2)), (2, GroupId(0))] {
        let mut world = World::new(1, group_count);
        assert_eq!(
            world
                .run_row(build_saved_row(&world, &[]))
                .1
                .unwrap()
                .candidates,
            [expected_group]
        );
        assert!(
            world
                .exchanges
                .iter()
                .all(|exchange| exchange.header.rows[0].attempt == 1)
        );
    }
}

#[test]
fn bank_that_counted_before_is_awaited_until_one_evaluation_before_the_cutoff() {
    for (missing_banks, expected_ms) in [(&[][..], 2400), (&[LENDER], 2 * LATENCY_MS)] {
        let mut world = World::new(1, 1);
        world.pause_banks(&[LENDER], 10_000);
        let (duration_ms, result) = world.run_row(build_saved_row(&world, missing_banks));
        assert_eq!(
            (duration_ms, list_missing_banks(result)),
            (expected_ms, vec![LENDER])
        );
    }
}

#[test]
fn failure_is_retried_and_a_refusal_never_omits_a_bank_that_counted() {
    let run_row = |failure: &RowFailure, end_ms, missing_banks: &[BankId]| {
        let (mut world, failure) = (World::new(1, 1), failure.clone());
        world.script = Box::new(move |exchange| {
            if exchange.agent.bank == LENDER && exchange.time_ms < end_ms {
                exchange.fail_all_rows(failure.clone());
            }
        });
        world.run_row(build_saved_row(&world, missing_banks)).1
    };
    let refusal = RowFailure::Refused(build_cause(Reason::InvalidRequest));
    let outage = RowFailure::Unavailable(build_cause(Reason::StorageFailed));
    assert_eq!(list_missing_banks(run_row(&refusal, 1500, &[])), []);
    assert_eq!(list_missing_banks(run_row(&outage, 1500, &[])), []);
    assert!(run_row(&refusal, u64::MAX, &[]).is_err());
    assert_eq!(
        list_missing_banks(run_row(&refusal, u64::MAX, &[LENDER])),
        [LENDER]
    );
    assert_eq!(
        list_missing_banks(run_row(&outage, u64::MAX, &[])),
        [LENDER]
    );
}
