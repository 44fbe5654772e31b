//! Every pending row, from its arrival to its lease.
//!
//! Invariant: the queue, the ready set and the sums follow from the rows' stages, since only
//! [`PendingRows::insert_row`] and [`PendingRows::remove_row`] change them.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{
    ids::{BankId, GroupId},
    time::Timestamp,
};

use crate::{
    constants::MAX_PENDING_ROW_COUNT,
    queue::{FairQueue, QueuedRow, RowClass, RowDemand},
};

/// The batch of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Batch {
    pub sequence: u64,
    pub group: GroupId,
    pub formed_at: Timestamp,
}

#[derive(Clone, Copy)]
pub enum Stage {
    /// It has a batch if it is ready after a suspension, and waits for its bank's turn to be leased.
    QueuedSince(Timestamp, Option<Batch>),
    Collecting(Batch),
    /// It holds no capacity.
    Suspended(Batch),
    Ready(Batch),
    /// It is ready after a suspension, and needs room again.
    Resumed(Batch),
}

/// The rows that will need a lease of one group.
#[derive(Clone, Copy, Default)]
pub struct Reservation {
    pub row_count: u64,
    pub block_count: u64,
}

pub struct PendingRows<K> {
    stages: BTreeMap<K, (RowDemand, Stage)>,
    pub queue: FairQueue<K>,
    /// Saved rows first, and then by cut-off.
    ready_keys: BTreeSet<(bool, Timestamp, K)>,
    reservations: BTreeMap<GroupId, Reservation>,
    bank_row_counts: BTreeMap<BankId, u64>,
    suspended_block_count: u64,
}

impl<K> Default for PendingRows<K> {
    fn default() -> Self {
        Self {
            stages: BTreeMap::new(),
            queue: FairQueue::default(),
            ready_keys: BTreeSet::new(),
            reservations: BTreeMap::new(),
            bank_row_counts: BTreeMap::new(),
            suspended_block_count: 0,
        }
    }
}

impl<K: Copy + Ord> PendingRows<K> {
    fn update_sums(&mut self, demand: &RowDemand, stage: Stage, apply: fn(&mut u64, u64)) {
        apply(self.bank_row_counts.entry(demand.bank).or_default(), 1);
        if let Stage::Collecting(batch) | Stage::Ready(batch) | Stage::Resumed(batch) = stage {
            let reservation = self.reservations.entry(batch.group).or_default();
            apply(&mut reservation.row_count, 1);
            apply(&mut reservation.block_count, demand.block_count);
        } else if let Stage::Suspended(_) = stage {
            apply(&mut self.suspended_block_count, demand.block_count);
        }
    }

    /// Adds the row `key`, or moves it to `stage`.
    pub fn insert_row(&mut self, key: K, demand: RowDemand, stage: Stage) {
        self.remove_row(key);
        self.stages.insert(key, (demand, stage));
        self.update_sums(&demand, stage, |sum, value| *sum += value);
        match stage {
            Stage::QueuedSince(queued_at, batch) => self.queue.insert_row(QueuedRow {
                key,
                demand,
                queued_at,
                batch,
            }),
            Stage::Ready(_) | Stage::Resumed(_) => {
                _ = self.ready_keys.insert(rank_ready_row(key, &demand))
            }
            Stage::Collecting(_) | Stage::Suspended(_) => {}
        }
    }

    pub fn remove_row(&mut self, key: K) {
        if let Some((demand, stage)) = self.stages.remove(&key) {
            self.update_sums(&demand, stage, |sum, value| *sum -= value);
            self.queue.remove_row(key, &demand);
            self.ready_keys.remove(&rank_ready_row(key, &demand));
        }
    }

    pub fn get_row(&self, key: K) -> Option<(RowDemand, Stage)> {
        self.stages.get(&key).copied()
    }

    /// Returns the row `key` if it waits for its first batch.
    pub fn get_new_row(&self, key: K) -> Option<QueuedRow<K>> {
        match self.get_row(key)? {
            (demand, Stage::QueuedSince(queued_at, None)) if demand.class == RowClass::New => {
                Some(QueuedRow {
                    key,
                    demand,
                    queued_at,
                    batch: None,
                })
            }
            _ => None,
        }
    }

    pub fn has_memory(&self, bank: BankId) -> bool {
        let bank_row_count = self.bank_row_counts.get(&bank).copied().unwrap_or(0);
        bank_row_count as usize + self.stages.len() < MAX_PENDING_ROW_COUNT
    }

    /// Iterates over the ready rows in the order of their leases, each with whether it was suspended.
    pub fn list_ready_rows(&self) -> impl Iterator<Item = (K, RowDemand, Batch, bool)> {
        (self.ready_keys.iter()).filter_map(|&(_, _, key)| match self.get_row(key)? {
            (demand, Stage::Ready(batch)) => Some((key, demand, batch, false)),
            (demand, Stage::Resumed(batch)) => Some((key, demand, batch, true)),
            _ => None,
        })
    }

    pub fn count_suspended_blocks(&self) -> u64 {
        self.suspended_block_count
    }

    pub fn get_reservation(&self, group: GroupId) -> Reservation {
        self.reservations.get(&group).copied().unwrap_or_default()
    }
}

fn rank_ready_row<K>(key: K, demand: &RowDemand) -> (bool, Timestamp, K) {
    (demand.class != RowClass::Saved, demand.cutoff, key)
}
