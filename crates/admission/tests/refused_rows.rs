//! An overload ends although contributors refuse most rows.

use std::collections::BTreeMap;

use bulwark_admission::{Decision, GroupSupply, RowClass, RowDemand, Scheduler, StageRate};
use bulwark_types::{
    ids::{BankId, GroupId},
    time::Timestamp,
};

const BLOCK_COUNT: u64 = 100;
const STALL_MS: std::ops::Range<u64> = 5000..8000;

/// One bank sends 100 rows per second, of which contributors refuse 60%. A key is the row's arrival time.
#[test]
fn overload_ends_after_a_stall_although_most_rows_are_refused_by_contributors() {
    let (mut scheduler, mut last_refusal_ms) = (Scheduler::default(), 0);
    let mut supply = GroupSupply {
        group: GroupId(0),
        is_available: true,
        stock_block_count: 1000 * BLOCK_COUNT,
        peak_block_count: 1000 * BLOCK_COUNT,
        production_blocks_per_second: 1000 * BLOCK_COUNT,
        leased_row_count: 0,
        leased_block_count: 0,
        rate: StageRate::default(),
    };
    // Each has the time at which its stage began.
    let (mut collected_rows, mut leased_rows) = (BTreeMap::new(), BTreeMap::new());
    for time_ms in 0..30_000 {
        let now = Timestamp(1_000_000 + time_ms);
        if time_ms % 10 == 0 {
            let demand = RowDemand {
                bank: BankId(0),
                received_at: now,
                cutoff: now.add_ms(2900),
                block_count: BLOCK_COUNT,
                contributor_count: 10,
                class: RowClass::New,
            };
            scheduler.enqueue_row(time_ms, demand, now);
        }
        for (key, _) in collected_rows.extract_if(.., |_, start_ms| *start_ms + 10 <= time_ms) {
            match key % 50 < 30 {
                true => scheduler.finish_refused_row(key),
                false => scheduler.mark_ready(key, now),
            }
        }
        let is_finished =
            |_: &u64, start_ms: &mut u64| *start_ms + 30 <= time_ms && !STALL_MS.contains(&time_ms);
        for (_, start_ms) in leased_rows.extract_if(.., is_finished) {
            (supply.rate).record_result(BLOCK_COUNT, time_ms - start_ms, now);
        }
        supply.leased_row_count = leased_rows.len() as u64;
        supply.leased_block_count = supply.leased_row_count * BLOCK_COUNT;
        for decision in scheduler.poll_decisions(&[supply], |_, _| true, now) {
            match decision {
                Decision::Collect { rows, .. } => {
                    collected_rows.extend(rows.into_iter().map(|key| (key, time_ms)))
                }
                Decision::Lease { rows, .. } => {
                    scheduler.record_commit(5, now);
                    leased_rows.extend(rows.into_iter().map(|key| (key, time_ms)))
                }
                Decision::Refuse(..) => last_refusal_ms = time_ms,
            }
        }
    }
    let expected_ms = STALL_MS.start..STALL_MS.end + 4000;
    assert!(expected_ms.contains(&last_refusal_ms), "{last_refusal_ms}");
}
