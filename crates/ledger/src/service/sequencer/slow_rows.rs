//! Where the newest slow submissions have waited, for the log lines of their agents.

use std::collections::VecDeque;

use bulwark_messages::batch_api::CheckTiming;
use bulwark_types::{ids::BankId, time::Timestamp};
use parking_lot::Mutex;

use crate::state::JobKey;

/// Half of what an agent calls slow, so a row that is not kept explains less than half of that.
const SLOW_ROW_MS: u64 = 250;
const MAX_ROW_COUNT: usize = 1024;

#[derive(Default)]
pub(in crate::service) struct SlowRows(Mutex<VecDeque<(JobKey, CheckTiming)>>);

impl SlowRows {
    /// Keeps the row of `key` if it was slow. `get_batch` returns when its last batch was formed, and its last bank.
    pub(super) fn record_row(
        &self,
        key: JobKey,
        received_at: Timestamp,
        proposed_at: Option<Timestamp>,
        now: Timestamp,
        get_batch: impl FnOnce() -> Option<(Timestamp, Option<BankId>)>,
    ) {
        if now.get_ms_since(received_at) < SLOW_ROW_MS {
            return;
        }
        // A refused row has left its batch.
        let Some((formed_at, last_bank)) = get_batch() else {
            return;
        };
        let proposed_at = proposed_at.unwrap_or(now);
        let timing = CheckTiming {
            queue_ms: formed_at.get_ms_since(received_at),
            collection_ms: proposed_at.get_ms_since(formed_at),
            last_bank,
            commit_ms: now.get_ms_since(proposed_at),
        };
        let mut rows = self.0.lock();
        rows.truncate(MAX_ROW_COUNT - 1);
        rows.push_front((key, timing));
    }

    pub(in crate::service) fn find_timing(&self, key: JobKey) -> Option<CheckTiming> {
        (self.0.lock().iter()).find_map(|&(other, timing)| (other == key).then_some(timing))
    }
}
