//! Every pending row, from its arrival to its lease.
//!
//! Invariant: the queue, the ready set and the sums follow from the rows' stages, since only
//! [`PendingRows::insert_row`] and [`PendingRows::remove_row`] change them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Add, Sub},
};

use bulwark_types::{
    ids::{BankId, GroupId},
    time::Timestamp,
};

use crate::{
    constants::{MAX_BACKGROUND_ROW_COUNT, MAX_PENDING_ROW_COUNT},
    demand::{Amount, Batch, QueuedRow, RowClass, RowDemand},
    queue::FairQueue,
};

#[derive(Clone, Copy)]
pub enum Stage {
    /// It has a batch if it is ready after a suspension, and waits for its bank's turn to be leased.
    QueuedSince(Timestamp, Option<Batch>),
    Collecting(Batch),
    /// It holds no capacity.
    Suspended(Batch),
    /// With the earliest time of its lease.
    Ready(Batch, Timestamp),
}

#[derive(Default)]
pub struct PendingRows<K> {
    stages: BTreeMap<K, (RowDemand, Stage)>,
    pub queue: FairQueue<K>,
    /// The background rows wait apart, so that they are no backlog and no demand.
    pub background: FairQueue<K>,
    /// Saved rows first, and then by cut-off.
    ready_keys: BTreeSet<(bool, Timestamp, K)>,
    /// The rows that will need a lease of each group.
    reservations: BTreeMap<GroupId, Amount>,
    banks: BTreeMap<BankId, Amount>,
    pub collecting: Amount,
    pub suspended: Amount,
}

impl<K: Copy + Default + Ord> PendingRows<K> {
    fn update_sums(&mut self, demand: &RowDemand, stage: Stage, operation: fn(u64, u64) -> u64) {
        let update_sum = |sum: &mut Amount| sum.combine_with(demand.into(), operation);
        update_sum(self.banks.entry(demand.bank).or_default());
        if let Stage::Collecting(batch) | Stage::Ready(batch, _) = stage {
            update_sum(self.reservations.entry(batch.group).or_default());
        }
        match stage {
            Stage::Collecting(_) => update_sum(&mut self.collecting),
            Stage::Suspended(_) => update_sum(&mut self.suspended),
            Stage::QueuedSince(..) | Stage::Ready(..) => {}
        }
    }

    fn get_queue(&mut self, class: RowClass) -> &mut FairQueue<K> {
        match class {
            RowClass::Background => &mut self.background,
            _ => &mut self.queue,
        }
    }

    /// Adds the row `key`, or moves it to `stage`.
    pub fn insert_row(&mut self, key: K, demand: RowDemand, stage: Stage) {
        self.remove_row(key);
        self.stages.insert(key, (demand, stage));
        self.update_sums(&demand, stage, Add::add);
        match stage {
            Stage::QueuedSince(queued_at, batch) => {
                self.get_queue(demand.class).insert_row(QueuedRow {
                    key,
                    demand,
                    queued_at,
                    batch,
                    is_within_share: false,
                })
            }
            Stage::Ready(..) => _ = self.ready_keys.insert(rank_ready_row(key, &demand)),
            Stage::Collecting(_) | Stage::Suspended(_) => {}
        }
    }

    pub fn remove_row(&mut self, key: K) {
        if let Some((demand, stage)) = self.stages.remove(&key) {
            self.update_sums(&demand, stage, Sub::sub);
            match stage {
                Stage::QueuedSince(..) => self.get_queue(demand.class).remove_row(key, &demand),
                Stage::Ready(..) => _ = self.ready_keys.remove(&rank_ready_row(key, &demand)),
                Stage::Collecting(_) | Stage::Suspended(_) => {}
            }
        }
    }

    pub fn get_row(&self, key: K) -> Option<(RowDemand, Stage)> {
        self.stages.get(&key).copied()
    }

    /// Returns the row `key` if it waits for its first batch.
    pub fn get_new_row(&self, key: K) -> Option<QueuedRow<K>> {
        let row = self.queue.get_row(key, &self.get_row(key)?.0)?;
        (row.batch.is_none() && row.demand.class == RowClass::New).then_some(row)
    }

    /// Returns whether the bank of `demand` has fewer rows than remain free.
    pub fn has_memory(&self, demand: &RowDemand) -> bool {
        let bank_row_count = self.banks.get(&demand.bank).map_or(0, |sum| sum.row_count) as usize;
        match demand.class {
            RowClass::Saved | RowClass::Repeated => true,
            RowClass::New => bank_row_count + self.stages.len() < MAX_PENDING_ROW_COUNT,
            RowClass::Background => {
                bank_row_count + self.background.count_rows() < MAX_BACKGROUND_ROW_COUNT
            }
        }
    }

    /// Iterates over the ready rows in the order of their leases.
    pub fn list_ready_rows(&self) -> impl Iterator<Item = (K, RowDemand, Batch, Timestamp)> {
        (self.ready_keys.iter()).filter_map(|&(_, _, key)| match self.get_row(key)? {
            (demand, Stage::Ready(batch, time)) => Some((key, demand, batch, time)),
            _ => None,
        })
    }

    pub fn get_reservation(&self, group: GroupId) -> Amount {
        self.reservations.get(&group).copied().unwrap_or_default()
    }
}

fn rank_ready_row<K>(key: K, demand: &RowDemand) -> (bool, Timestamp, K) {
    (demand.class != RowClass::Saved, demand.cutoff, key)
}
