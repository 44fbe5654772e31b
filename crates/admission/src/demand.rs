//! What the scheduler knows of a row.

use std::ops::Add;

use bulwark_types::{
    ids::{BankId, GroupId},
    time::Timestamp,
};

use crate::constants::*;

/// A row's priority, the highest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowClass {
    /// An acknowledged job that is collected again. It is never refused.
    Saved,
    /// An unsaved row that needs another batch.
    Repeated,
    /// A row that has been in no batch.
    New,
    /// A new row that starts only while the shard has spare capacity.
    Background,
}

/// What the scheduler knows of a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RowDemand {
    /// The submitter.
    pub bank: BankId,
    /// When the submitter's agent has received the check.
    pub received_at: Timestamp,
    /// The last ledger time for its result.
    pub cutoff: Timestamp,
    /// Its cost for a group.
    pub block_count: u64,
    /// Its cost for the collection.
    pub contributor_count: usize,
    /// Its priority.
    pub class: RowClass,
}

impl RowDemand {
    /// Returns whether the row has waited. Only then can a later row of its bank have more time left.
    pub(crate) fn has_waited(&self, now: Timestamp) -> bool {
        now >= self.received_at.add_ms(REVIEW_MS)
    }
}

#[derive(Clone, Copy)]
pub struct QueuedRow<K> {
    pub key: K,
    pub demand: RowDemand,
    pub queued_at: Timestamp,
    /// Set if the row has been collected, and only needs a lease.
    pub batch: Option<Batch>,
    /// Whether its bank is within its share. The queue sets it when it lists the row.
    pub is_within_share: bool,
}

impl<K> QueuedRow<K> {
    /// Returns the part of `required_ms` that counts for a refusal. A long delay can end at any time, so it leaves the
    /// row [`UNREFUSED_WAIT_FRACTION`] of its time to wait.
    pub fn limit_required_ms(&self, required_ms: f64) -> f64 {
        let remaining_ms = self.demand.cutoff.get_ms_since(self.queued_at) as f64;
        required_ms.min((1.0 - UNREFUSED_WAIT_FRACTION) * remaining_ms)
    }

    /// Returns when the row is refused, however fast its evaluation would be.
    pub fn compute_wait_end(&self) -> Timestamp {
        let remaining_ms = self.demand.cutoff.get_ms_since(self.queued_at);
        if self.demand.class == RowClass::Background {
            let wait_ms = BACKGROUND_WAIT_FRACTION * remaining_ms as f64;
            return self.queued_at.add_ms(wait_ms as u64);
        }
        let reserve_ms = (1.0 - MAX_WAIT_FRACTION) * remaining_ms.min(FULL_SHARE_MS) as f64;
        self.demand.cutoff.subtract_ms(reserve_ms as u64)
    }
}

/// The batch of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Batch {
    pub sequence: u64,
    pub group: GroupId,
    pub formed_at: Timestamp,
}

/// A number of rows, and their blocks.
#[derive(Clone, Copy, Default)]
pub struct Amount {
    pub row_count: u64,
    pub block_count: u64,
}

impl Amount {
    /// Returns `row_count` rows of `row_block_count` blocks each.
    pub fn new(row_count: u64, row_block_count: u64) -> Self {
        Self {
            row_count,
            block_count: row_count * row_block_count,
        }
    }

    /// Applies `operation` to both counts.
    pub fn combine_with(&mut self, other: Self, operation: fn(u64, u64) -> u64) {
        self.row_count = operation(self.row_count, other.row_count);
        self.block_count = operation(self.block_count, other.block_count);
    }
}

impl From<&RowDemand> for Amount {
    fn from(demand: &RowDemand) -> Self {
        Self::new(1, demand.block_count)
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.combine_with(other, Add::add);
        self
    }
}
