//! Single decisions of the scheduler.

use bulwark_admission::{
    Decision, GroupSupply, Refusal, RowClass, RowDemand, Scheduler, StageRate,
};
use bulwark_types::{
    ids::{BankId, GroupId},
    time::Timestamp,
};

const START: Timestamp = Timestamp(1_000_000);
const BLOCK_COUNT: u64 = 100;

/// Returns a group with a high proven rate, and triples for `stock_row_count` rows.
fn build_group(index: u16, stock_row_count: u64) -> GroupSupply {
    let mut rate = StageRate::default();
    rate.record_result(100 * BLOCK_COUNT, 10, START);
    GroupSupply {
        group: GroupId(index),
        is_available: true,
        stock_block_count: stock_row_count * BLOCK_COUNT,
        peak_block_count: stock_row_count * BLOCK_COUNT,
        production_blocks_per_second: 100 * BLOCK_COUNT,
        leased_row_count: 0,
        leased_block_count: 0,
        rate,
    }
}

fn build_demand(bank: u16, remaining_ms: u64, class: RowClass) -> RowDemand {
    RowDemand {
        bank: BankId(bank),
        received_at: START,
        cutoff: START.add_ms(remaining_ms),
        block_count: BLOCK_COUNT,
        contributor_count: 60,
        class,
    }
}

/// Returns a scheduler with one row for each of `demands`, whose key is its index.
fn create_scheduler(demands: impl IntoIterator<Item = RowDemand>) -> Scheduler<usize> {
    let mut scheduler = Scheduler::default();
    for (key, demand) in demands.into_iter().enumerate() {
        scheduler.enqueue_row(key, demand, START);
    }
    scheduler
}

fn build_batch(group: u16, rows: &[usize]) -> Decision<usize> {
    Decision::Collect {
        group: GroupId(group),
        rows: rows.into(),
    }
}

fn build_lease(group: u16, rows: &[usize]) -> Decision<usize> {
    Decision::Lease {
        group: GroupId(group),
        rows: rows.into(),
    }
}

fn poll_at(
    scheduler: &mut Scheduler<usize>,
    groups: &[GroupSupply],
    elapsed_ms: u64,
) -> Vec<Decision<usize>> {
    scheduler.poll_decisions(groups, |_, _| true, START.add_ms(elapsed_ms))
}

#[test]
fn four_shards_space_their_batches_four_times_as_far_as_one() {
    let (groups, demand) = (
        [build_group(0, 100), build_group(1, 100)],
        build_demand(0, 3000, RowClass::New),
    );
    let scheduler = &mut create_scheduler([demand]);
    scheduler.set_environment(4, Default::default());
    assert_eq!(poll_at(scheduler, &groups, 0), [build_batch(0, &[0])]);
    scheduler.enqueue_row(1, demand, START.add_ms(1));
    assert_eq!(poll_at(scheduler, &groups, 31), []);
    assert_eq!(poll_at(scheduler, &groups, 32), [build_batch(1, &[1])]);
}

#[test]
fn idle_leader_forms_a_batch_at_once_and_the_next_after_the_interval() {
    let (groups, demand) = (
        [build_group(0, 100), build_group(1, 100)],
        build_demand(0, 3000, RowClass::New),
    );
    let scheduler = &mut create_scheduler([demand]);
    assert_eq!(poll_at(scheduler, &groups, 0), [build_batch(0, &[0])]);
    for key in [1, 2] {
        scheduler.enqueue_row(key, demand, START.add_ms(1));
    }
    assert_eq!(poll_at(scheduler, &groups, 1), []);
    assert_eq!(scheduler.get_next_timeout(), Some(START.add_ms(8)));
    assert_eq!(poll_at(scheduler, &groups, 8), [build_batch(1, &[1, 2])]);
    (0..3).for_each(|key| scheduler.mark_ready(key, START.add_ms(9)));
    assert_eq!(
        poll_at(scheduler, &groups, 9),
        [build_lease(0, &[0]), build_lease(1, &[1, 2])]
    );
    assert_eq!(scheduler.get_next_timeout(), None);
}

#[test]
fn saved_rows_go_first_and_banks_alternate_with_their_earliest_cutoffs() {
    let scheduler = &mut create_scheduler([
        build_demand(0, 3000, RowClass::New),
        build_demand(0, 1000, RowClass::New),
        build_demand(0, 2000, RowClass::New),
        build_demand(1, 9000, RowClass::New),
        build_demand(0, 9000, RowClass::Repeated),
        build_demand(0, 9000, RowClass::Saved),
    ]);
    assert_eq!(
        poll_at(scheduler, &[build_group(0, 5)], 0),
        [build_batch(0, &[5, 4, 1, 3, 2])]
    );
}

#[test]
fn row_gets_only_a_permitted_group_and_only_an_unsaved_row_is_refused_without_one() {
    let classes = [RowClass::New, RowClass::New, RowClass::New, RowClass::Saved];
    let mut scheduler = create_scheduler(
        (0..)
            .zip(classes)
            .map(|(bank, class)| build_demand(bank, 3000, class)),
    );
    let groups = [build_group(0, 100), build_group(1, 100)];
    let mut poll_decisions = |elapsed_ms| {
        let is_permitted = |key, group: GroupId| key == usize::from(1 - group.0);
        scheduler.poll_decisions(&groups, is_permitted, START.add_ms(elapsed_ms))
    };
    assert_eq!(
        poll_decisions(0),
        [Decision::Refuse(2, Refusal::NoGroup), build_batch(1, &[0])]
    );
    assert_eq!(poll_decisions(8), [build_batch(0, &[1])]);
    assert_eq!(poll_decisions(5000), []);
    assert_eq!(scheduler.count_queued_rows(), 1);
}

#[test]
fn row_waits_for_interrupted_generation_until_three_seconds_after_the_last_batch() {
    let interrupted_group = GroupSupply {
        production_blocks_per_second: 0,
        ..build_group(0, 0)
    };
    for (elapsed_ms, group, expected_decision) in [
        (2999, build_group(0, 1), build_batch(0, &[1])),
        (
            3000,
            interrupted_group,
            Decision::Refuse(1, Refusal::NoGroup),
        ),
    ] {
        let demand = build_demand(0, 40_000, RowClass::New);
        let scheduler = &mut create_scheduler([demand]);
        assert_eq!(
            poll_at(scheduler, &[build_group(0, 1)], 0),
            [build_batch(0, &[0])]
        );
        scheduler.remove_row(0);
        scheduler.enqueue_row(1, demand, START.add_ms(100));
        for time_ms in [100, 2900] {
            assert_eq!(poll_at(scheduler, &[interrupted_group], time_ms), []);
        }
        assert_eq!(
            poll_at(scheduler, &[group], elapsed_ms),
            [expected_decision]
        );
    }
}

#[test]
fn small_rows_leave_the_stock_for_which_a_large_row_waits() {
    let large_demand = RowDemand {
        block_count: 7 * BLOCK_COUNT,
        ..build_demand(0, 3000, RowClass::New)
    };
    let scheduler = &mut create_scheduler([large_demand, build_demand(1, 3000, RowClass::New)]);
    assert_eq!(poll_at(scheduler, &[build_group(0, 6)], 0), []);
    assert_eq!(
        poll_at(scheduler, &[build_group(0, 7)], 1),
        [build_batch(0, &[0])]
    );
}

#[test]
fn suspended_row_releases_its_stock_and_is_leased_by_its_cutoff() {
    let scheduler = &mut create_scheduler(
        [2000, 3000].map(|remaining_ms| build_demand(0, remaining_ms, RowClass::New)),
    );
    let groups = [build_group(0, 1)];
    assert_eq!(poll_at(scheduler, &groups, 0), [build_batch(0, &[0])]);
    assert_eq!(poll_at(scheduler, &groups, 250), []);
    scheduler.suspend_row(0, START.add_ms(250));
    assert_eq!(poll_at(scheduler, &groups, 250), [build_batch(0, &[1])]);
    for key in [1, 0] {
        scheduler.mark_ready(key, START.add_ms(500));
    }
    assert_eq!(poll_at(scheduler, &groups, 500), [build_lease(0, &[0])]);
    assert_eq!(
        poll_at(scheduler, &groups, 2999),
        [Decision::Refuse(1, Refusal::Cutoff)]
    );
}

#[test]
fn bank_that_fills_its_memory_leaves_some_for_the_others() {
    let mut scheduler = create_scheduler(vec![build_demand(0, 60_000, RowClass::New); 32_769]);
    scheduler.enqueue_row(40_000, build_demand(1, 60_000, RowClass::New), START);
    let decisions = poll_at(&mut scheduler, &[build_group(0, 0)], 0);
    assert_eq!(decisions, [Decision::Refuse(32_768, Refusal::Memory)]);
}

#[test]
fn small_saved_row_passes_a_large_one_that_no_group_can_take() {
    let large_demand = RowDemand {
        block_count: 7 * BLOCK_COUNT,
        ..build_demand(0, 1, RowClass::Saved)
    };
    let scheduler = &mut create_scheduler([large_demand, build_demand(1, 3000, RowClass::Saved)]);
    let groups = [build_group(0, 6), build_group(1, 6)];
    assert_eq!(poll_at(scheduler, &groups, 0), [build_batch(1, &[1])]);
}

fn list_collected_keys(decisions: Vec<Decision<usize>>) -> Vec<usize> {
    let batches = decisions.into_iter().filter_map(|decision| match decision {
        Decision::Collect { rows, .. } => Some(rows),
        _ => None,
    });
    batches.flatten().collect()
}

#[test]
fn burst_that_resumes_after_an_outage_leaves_room_for_another_bank() {
    let (groups, row_count) = ([build_group(0, 100)], 2000);
    let demands = (0..row_count).map(|_| build_demand(0, 60_000, RowClass::New));
    let (scheduler, mut keys) = (&mut create_scheduler(demands), Vec::new());
    for elapsed_ms in (0..10_000).step_by(10) {
        for key in list_collected_keys(poll_at(scheduler, &groups, elapsed_ms)) {
            scheduler.suspend_row(key, START.add_ms(elapsed_ms));
            keys.push(key);
        }
    }
    let now = START.add_ms(10_000);
    keys.iter().for_each(|&key| scheduler.mark_ready(key, now));
    let demand = RowDemand {
        received_at: now,
        ..build_demand(1, 13_000, RowClass::New)
    };
    scheduler.enqueue_row(row_count, demand, now);
    // The group's supply is constant, as if it finished each lease at once.
    let is_collected = (10_000..10_100).step_by(10).any(|elapsed_ms| {
        list_collected_keys(poll_at(scheduler, &groups, elapsed_ms)).contains(&row_count)
    });
    assert!(
        is_collected,
        "the other bank's row waits for {} rows",
        keys.len()
    );
}

#[test]
fn background_rows_keep_the_reserve_of_their_only_group() {
    let mut groups = [build_group(0, 100), build_group(1, 100)];
    groups[1].stock_block_count /= 2;
    let scheduler = &mut create_scheduler([build_demand(0, 30_000, RowClass::Background); 4]);
    for elapsed_ms in (0..3000).step_by(10) {
        let is_permitted = |_, group| group == GroupId(1);
        let decisions = scheduler.poll_decisions(&groups, is_permitted, START.add_ms(elapsed_ms));
        assert!(
            list_collected_keys(decisions).is_empty(),
            "background rows use the reserve"
        );
    }
}

#[test]
fn batches_are_spaced_while_many_rows_wait_for_a_silent_bank() {
    let groups = [GroupSupply {
        rate: StageRate::default(),
        ..build_group(0, 1000)
    }];
    let demand = build_demand(0, 3000, RowClass::New);
    let (scheduler, mut batch_counts) = (&mut Scheduler::default(), [0; 2]);
    for elapsed_ms in (0..2000).step_by(5) {
        scheduler.enqueue_row(elapsed_ms as usize, demand, START.add_ms(elapsed_ms));
        let keys = list_collected_keys(poll_at(scheduler, &groups, elapsed_ms));
        batch_counts[elapsed_ms as usize / 1000] += usize::from(!keys.is_empty());
        (keys.into_iter()).for_each(|key| scheduler.suspend_row(key, START.add_ms(elapsed_ms)));
    }
    assert!(batch_counts[1] <= 40, "{batch_counts:?}");
    assert!(scheduler.count_queued_rows() <= 20);
}

/// The bank answers all its calls every 300 ms, so few rows are suspended at any time.
#[test]
fn starved_bank_gets_few_batches() {
    let groups = [GroupSupply {
        rate: StageRate::default(),
        ..build_group(0, 1000)
    }];
    let (scheduler, mut suspended_keys, mut batch_count) = (&mut Scheduler::default(), vec![], 0);
    for elapsed_ms in (0..3000).step_by(5) {
        let now = START.add_ms(elapsed_ms);
        let demand = RowDemand {
            received_at: now,
            ..build_demand(0, elapsed_ms + 3000, RowClass::New)
        };
        scheduler.enqueue_row(elapsed_ms as usize, demand, now);
        if elapsed_ms % 300 == 0 {
            (suspended_keys.drain(..)).for_each(|key| scheduler.mark_ready(key, now));
        }
        let keys = list_collected_keys(poll_at(scheduler, &groups, elapsed_ms));
        batch_count += usize::from(elapsed_ms >= 1000 && !keys.is_empty());
        for key in keys {
            scheduler.suspend_row(key, now);
            suspended_keys.push(key);
        }
    }
    assert!((10..=40).contains(&batch_count), "{batch_count}");
    assert!(scheduler.count_queued_rows() <= 20);
}

/// The group's second lease takes ten times as long as the others, as on hosts that have been idle.
#[test]
fn slow_lease_refuses_no_later_row_of_an_idle_shard() {
    let mut groups = [GroupSupply {
        rate: StageRate::default(),
        ..build_group(0, 100)
    }];
    let scheduler = &mut Scheduler::default();
    for (key, duration_ms) in [20, 200, 20, 20].into_iter().enumerate() {
        let start_ms = 500 * key as u64;
        let demand = RowDemand {
            received_at: START.add_ms(start_ms),
            ..build_demand(0, start_ms + 150, RowClass::New)
        };
        scheduler.enqueue_row(key, demand, START.add_ms(start_ms));
        assert_eq!(
            poll_at(scheduler, &groups, start_ms),
            [build_batch(0, &[key])]
        );
        scheduler.mark_ready(key, START.add_ms(start_ms + 5));
        assert_eq!(
            poll_at(scheduler, &groups, start_ms + 5),
            [build_lease(0, &[key])]
        );
        let end_ms = start_ms + 5 + duration_ms;
        (groups[0].rate).record_result(BLOCK_COUNT, duration_ms, START.add_ms(end_ms));
        assert_eq!(poll_at(scheduler, &groups, end_ms), []);
    }
}
