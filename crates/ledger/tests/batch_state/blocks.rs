//! The leader's assignment of blocks.

use bulwark_ledger::{
    command::{Command, RowRefusal::*},
    testing::{JOB_BLOCK_COUNT, build_job},
};
use bulwark_types::{batch::RowSet, ids::EpochId, job::BlockRange};

use crate::support::{BANK, GROUPS, STOCK_BLOCK_COUNT, Scenario};

#[test]
fn proposals_in_flight_have_their_own_blocks_and_count_once() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..5, 3000);
    let commands = [&rows[..2], &rows[2..]]
        .map(|rows| scenario.assign_lease(scenario.build_request(GROUPS[0], rows)));
    let [first, second] = commands.each_ref().map(|command| &command.lease);
    assert_eq!(first.blocks.end, second.blocks.start);
    assert!(first.token < second.token && first.challenge != second.challenge);
    let mut expected = scenario.get_capacity(GROUPS[0]);
    assert_eq!(
        (expected.leased_job_count, expected.leased_block_count),
        (5, 5 * JOB_BLOCK_COUNT)
    );
    assert_eq!(
        expected.stock_block_count,
        STOCK_BLOCK_COUNT - 5 * JOB_BLOCK_COUNT
    );
    for command in &commands {
        assert!(scenario.commit_lease(command).iter().all(Result::is_ok));
        expected.silence_ms += 1;
        assert_eq!(scenario.get_capacity(GROUPS[0]), expected);
    }
}

#[test]
fn rows_span_epochs_and_the_rest_can_be_proposed_again() {
    let mut scenario = Scenario::new();
    scenario.send_report(GROUPS[0], |report| {
        report.offer.ranges = Vec::from([1, 2].map(|sequence| BlockRange {
            epoch: EpochId { term: 1, sequence },
            start: 7,
            end: 10 + 2 * JOB_BLOCK_COUNT,
        }))
    });
    let mut rows = scenario.build_rows(0..6, 3000);
    rows[1].deadline = scenario.log.now.add_ms(100);
    let mut request = scenario.build_request(GROUPS[0], &rows);
    let assignment = scenario.assign_leases(request.clone());
    assert_eq!(assignment.refusals, [(1, PastCutoff), (5, NoStock)]);
    let leased_rows = assignment.proposals.iter().map(|proposal| {
        assert_eq!(scenario.commit_lease(&proposal.command), [Ok(()), Ok(())]);
        proposal.command.lease.rows
    });
    assert_eq!(
        Vec::from_iter(leased_rows),
        [RowSet(0b00101), RowSet(0b11000)]
    );
    scenario.send_report(GROUPS[0], |_| {});
    request.rows.drain(..5);
    assert_eq!(scenario.grant_request(request).rows, RowSet(1 << 5));
}

#[test]
fn unavailable_group_gets_no_lease() {
    let faults: [fn(&mut Scenario); 3] = [
        |scenario| (0..5).for_each(|_| drop(scenario.append_tick(100))),
        |scenario| drop(scenario.apply_command(scenario.log.build_claim(GROUPS[0]))),
        |scenario| {
            drop(scenario.send_report(GROUPS[0], |report| {
                report.health.live_members[2..].fill(false)
            }))
        },
    ];
    for inject_fault in faults {
        let mut scenario = Scenario::new();
        assert!(scenario.get_capacity(GROUPS[0]).is_available);
        inject_fault(&mut scenario);
        assert!(!scenario.get_capacity(GROUPS[0]).is_available);
        let request = scenario.build_request(GROUPS[0], &scenario.build_rows(0..1, 3000));
        assert_eq!(scenario.assign_leases(request).refusals, [(0, NoStock)]);
    }
}

#[test]
fn log_leases_no_block_twice_even_if_it_refused_every_row() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..2, 3000);
    let [refused, mut overlapping] = [&rows[..1], &rows[1..]]
        .map(|rows| scenario.assign_lease(scenario.build_request(GROUPS[0], rows)));
    std::sync::Arc::make_mut(&mut overlapping.lease).blocks = refused.lease.blocks;
    scenario.lease_rows(GROUPS[1], &rows[..1]);
    assert_eq!(scenario.commit_lease(&refused), [Err(PossibleDuplicate)]);
    assert_eq!(scenario.commit_lease(&overlapping), [Err(NoStock)]);
}

/// Returns whether the next lease, of the jobs `numbers`, may start before its commit.
fn assign_rows(scenario: &mut Scenario, numbers: std::ops::Range<u64>) -> (bool, BlockRange) {
    let request = scenario.build_request(GROUPS[0], &scenario.build_rows(numbers, 3000));
    let proposal = scenario.assign_leases(request).proposals.remove(0);
    (proposal.is_reserved, proposal.command.lease.blocks)
}

#[test]
fn lease_starts_early_only_inside_a_committed_reservation() {
    let mut scenario = Scenario::new();
    assert!(!assign_rows(&mut scenario, 0..2).0);
    assert!(
        !assign_rows(&mut scenario, 2..3).0,
        "the first reservation is not committed"
    );

    let mut scenario = Scenario::new();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..2, 3000));
    let starts = [2..4, 4..6, 6..7].map(|numbers| assign_rows(&mut scenario, numbers).0);
    assert_eq!(starts, [true, true, false]);
}

#[test]
fn full_batch_starts_early_in_a_pool_of_the_default_size() {
    let mut scenario = Scenario::new();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..64, 3000));
    assert!(assign_rows(&mut scenario, 64..128).0);
}

#[test]
fn no_later_leader_leases_a_block_that_may_have_started() {
    for is_first_entry_applied in [false, true] {
        let mut scenario = Scenario::new();
        scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..1, 3000));
        let (is_started, lost_blocks) = assign_rows(&mut scenario, 1..3);
        assert!(is_started);
        scenario.change_leader();
        if is_first_entry_applied {
            scenario.append_tick(1);
        }
        let (is_started, blocks) = assign_rows(&mut scenario, 3..4);
        assert!(
            !is_started && blocks.start == lost_blocks.end,
            "P10: {blocks:?} follows {lost_blocks:?}"
        );

        scenario.append_tick(1);
        let state = &scenario.log.state;
        assert_eq!(
            state.build_group_record(GROUPS[0]).leased_ends,
            [(blocks.epoch, blocks.start)]
        );
        let status = state.list_group_statuses(scenario.log.now).next().unwrap();
        assert_eq!(status.health.discarded_block_count, 2 * JOB_BLOCK_COUNT);
    }
}

#[test]
fn deposed_leader_starts_nothing_inside_its_successors_reservation() {
    let mut scenario = Scenario::new();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..1, 3000));
    let deposed_leader = (std::mem::take(&mut scenario.assigner), scenario.term);
    scenario.change_leader();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(1..2, 3000));
    (scenario.assigner, scenario.term) = deposed_leader;
    assert!(!assign_rows(&mut scenario, 2..3).0);
}

#[test]
fn change_of_leader_costs_at_most_a_third_of_a_pool() {
    let mut scenario = Scenario::new();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..64, 3000));
    let stock_block_count = scenario.get_capacity(GROUPS[0]).stock_block_count;
    scenario.change_leader();
    let expected_counts = [stock_block_count - STOCK_BLOCK_COUNT / 3, STOCK_BLOCK_COUNT];
    assert_eq!(
        GROUPS.map(|group| scenario.get_capacity(group).stock_block_count),
        expected_counts
    );
}

#[test]
fn lease_of_a_single_job_takes_no_reserved_block() {
    let mut scenario = Scenario::new();
    scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..1, 3000));
    let (_, started_blocks) = assign_rows(&mut scenario, 1..3);
    let job = build_job(9, BANK, &GROUPS[..1], scenario.log.now.add_ms(3000), 4);
    scenario.apply_command(Command::Submit(scenario.log.build_submission(job)));
    let lease = scenario
        .log
        .state
        .list_leases(GROUPS[0], Default::default())
        .next();
    assert_eq!(lease.unwrap().blocks.start, started_blocks.end);
}

#[test]
fn full_stock_follows_a_smaller_pool_and_outlasts_an_empty_one() {
    let mut scenario = Scenario::new();
    let small_count = STOCK_BLOCK_COUNT / 3;
    for (max_pool_block_count, stock_block_count, expected_count) in [
        (STOCK_BLOCK_COUNT, 1, STOCK_BLOCK_COUNT),
        (0, 1, STOCK_BLOCK_COUNT),
        (small_count, STOCK_BLOCK_COUNT, small_count),
        (small_count, 1, small_count),
    ] {
        scenario.send_report(GROUPS[0], |report| {
            report.offer.max_pool_block_count = max_pool_block_count;
            report.offer.ranges[0].end = stock_block_count;
        });
        let capacity = scenario.get_capacity(GROUPS[0]);
        assert_eq!(capacity.peak_block_count, expected_count);
    }
}

#[test]
fn group_with_neither_stock_nor_production_is_unavailable() {
    for (blocks_per_second, expected) in [(0, false), (1, true)] {
        let mut scenario = Scenario::new();
        scenario.send_report(GROUPS[0], |report| {
            report.offer.ranges.clear();
            report.health.production_blocks_per_second = blocks_per_second;
        });
        assert_eq!(scenario.get_capacity(GROUPS[0]).is_available, expected);
    }
}
