//! The rows of one committed lease that can still get a result from it.
//!
//! Invariant: each row of `live_rows` is the newest grant of a live job without a result.

use std::sync::Arc;

use bulwark_types::{
    batch::{BatchLease, RowSet},
    time::Timestamp,
};

use super::job::JobKey;

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct LeasedRows {
    pub lease: Arc<BatchLease>,
    pub live_rows: RowSet,
    /// A renewal revives these.
    pub lapsed_rows: RowSet,
    /// Nothing revives these.
    pub released_rows: RowSet,
    /// When each row of the batch lapses.
    pub expiry_times: Vec<Timestamp>,
}

/// Returns the blocks that `rows` of `lease` consume. A row without a policy has none.
pub(super) fn count_row_blocks(lease: &BatchLease, rows: RowSet) -> u64 {
    let header = &lease.header;
    (rows.iter())
        .filter_map(|index| {
            (header.policies).get(usize::from(header.rows.get(index)?.policy_index))
        })
        .map(|policy| policy.block_count)
        .sum()
}

impl LeasedRows {
    pub fn get_job_key(&self, row_index: usize) -> JobKey {
        let row = &self.lease.header.rows[row_index];
        JobKey {
            bank: row.submitter,
            job_id: row.job_id,
        }
    }

    /// Returns the rows of which the coordinator must know.
    pub fn get_unreleased_rows(&self) -> RowSet {
        self.live_rows - self.released_rows
    }

    pub fn get_running_rows(&self) -> RowSet {
        self.get_unreleased_rows() - self.lapsed_rows
    }

    /// Returns the rows that have lapsed or were released.
    pub fn get_stalled_rows(&self) -> RowSet {
        self.live_rows - self.get_running_rows()
    }

    pub fn renew_rows(&mut self, rows: RowSet, expires_at: Timestamp) {
        self.lapsed_rows = self.lapsed_rows - rows;
        for row_index in (rows & self.live_rows).iter() {
            self.expiry_times[row_index] = expires_at;
        }
    }

    /// Returns the rows that lapse at `now`.
    pub fn expire_rows(&mut self, now: Timestamp) -> RowSet {
        let running_rows = self.get_running_rows().iter();
        let due_rows = RowSet::from_iter(running_rows.filter(|&row| self.expiry_times[row] <= now));
        self.lapsed_rows = self.lapsed_rows | due_rows;
        due_rows
    }
}
