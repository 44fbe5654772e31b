//! From the members' signature shares to a certified result.

use bulwark_ledger::state::ShareCollector;
use bulwark_messages::{
    lease_api::{LeaseShares, RowShare},
    ledger_api::JobState,
};
use bulwark_types::{
    ids::WorkerId,
    job::{FailureReason, Outcome},
};

use crate::support::{GROUPS, Scenario};

#[test]
fn row_succeeds_only_if_it_is_certified_before_its_cutoff() {
    for (delay_ms, is_on_time) in [(197, true), (198, false)] {
        let mut scenario = Scenario::new();
        let lease = scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..1, 300));
        scenario.complete_row(&lease, 0);
        assert_eq!(scenario.list_terminal_entries(), []);
        let state = &scenario.append_tick(delay_ms)[0].record.state;
        assert_eq!(matches!(state, JobState::Completed { .. }), is_on_time);
    }
}

#[test]
fn signature_is_the_sum_of_three_members_shares_of_one_plan() {
    let mut scenario = Scenario::new();
    let lease = scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..2, 3000));
    let mut collector = ShareCollector::default();
    // The share of member `i` is 2^i, so a sum names its members.
    let mut add_share = |group, member, row_index, plan| {
        let share = RowShare {
            row_index,
            outcome: Outcome::Failed(FailureReason::InputInvalid),
            group_commitment: [plan; 32],
            share: std::array::from_fn(|index| u8::from(index == 0) << member),
        };
        let shares = LeaseShares {
            token: lease.token,
            rows: vec![share],
        };
        let worker = WorkerId { group, member };
        let completion = collector
            .add_shares(&scenario.log.state, worker, shares)
            .pop()?;
        Some((
            completion.row_index,
            completion.signature[0],
            completion.signature[32],
        ))
    };
    for (member, row_index, plan) in [
        (0, 1, 7),
        (0, 1, 7),
        (1, 1, 7),
        (1, 1, 8),
        (2, 0, 7),
        (3, 1, 8),
    ] {
        assert_eq!(add_share(GROUPS[0], member, row_index, plan), None);
    }
    for member in 0..3 {
        assert_eq!(add_share(GROUPS[1], member, 1, 7), None);
        assert_eq!(add_share(GROUPS[0], member, 200, 7), None);
    }
    for _ in 0..1000 {
        assert_eq!(add_share(GROUPS[0], 4, 1, 9), None);
    }
    assert_eq!(add_share(GROUPS[0], 4, 1, 8), Some((1, 8, 0b11010)));
    assert_eq!(add_share(GROUPS[0], 2, 1, 7), Some((1, 7, 0b00111)));
}
