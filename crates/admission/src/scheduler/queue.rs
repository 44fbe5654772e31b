//! The rows that wait for a batch.
//!
//! Invariant: classes are served in their order. Among new rows, the bank with the lowest recent usage goes
//! first, which gives max-min fair rates. Within a flow the earliest cut-off goes first.

use std::collections::{BTreeMap, VecDeque};

use bulwark_types::{batch::MAX_ROW_COUNT, ids::BankId, time::Timestamp};

use super::{
    constants::{MIN_BANK_QUEUE_LENGTH, SMOOTHING_MS},
    estimates::compute_decay,
};

/// A row's priority, the highest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowClass {
    /// An acknowledged job that is collected again. It is never refused.
    Saved,
    /// An unsaved row that needs another batch.
    Repeated,
    /// A row that has been in no batch.
    New,
}

/// What the scheduler knows of a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RowDemand {
    /// The submitter.
    pub bank: BankId,
    /// The last ledger time for its result.
    pub cutoff: Timestamp,
    /// Its cost for a group.
    pub block_count: u64,
    /// Its cost for the collection.
    pub contributor_count: usize,
    /// Its priority.
    pub class: RowClass,
}

#[derive(Clone, Copy)]
pub struct QueuedRow<K> {
    pub key: K,
    pub demand: RowDemand,
    pub queued_at: Timestamp,
}

impl<K> QueuedRow<K> {
    /// Returns when the row has waited for `fraction` of the time that it had at first.
    pub fn compute_wait_end(&self, fraction: f64) -> Timestamp {
        let remaining_ms = self.demand.cutoff.get_ms_since(self.queued_at);
        self.queued_at
            .add_ms((fraction * remaining_ms as f64) as u64)
    }
}

/// Each bank's new rows are one flow, and so is each higher class.
type FlowId = (RowClass, Option<BankId>);

fn get_flow_id(demand: &RowDemand) -> FlowId {
    (
        demand.class,
        (demand.class >= RowClass::New).then_some(demand.bank),
    )
}

struct Flow<K> {
    /// Sorted by cut-off and key.
    rows: VecDeque<QueuedRow<K>>,
    queued_block_count: u64,
    /// The recently dequeued blocks, with exponential decay.
    usage: f64,
    /// The recently queued blocks, with the same decay.
    arrivals: f64,
}

impl<K: Copy + Ord> Flow<K> {
    fn find_index(&self, key: K, demand: &RowDemand) -> Result<usize, usize> {
        (self.rows).binary_search_by_key(&(demand.cutoff, key), |row| (row.demand.cutoff, row.key))
    }

    fn remove_at(&mut self, index: usize) -> Option<QueuedRow<K>> {
        let row = self.rows.remove(index)?;
        self.queued_block_count -= row.demand.block_count;
        Some(row)
    }
}

pub struct FairQueue<K> {
    flows: BTreeMap<FlowId, Flow<K>>,
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
        }
    }
}

/// Returns the sort key of a flow. The bits of non-negative floats have the order of their values.
fn rank_flow<K>(id: &FlowId, flow: &Flow<K>) -> (RowClass, u64, Option<Timestamp>) {
    (
        id.0,
        flow.usage.to_bits(),
        flow.rows.front().map(|row| row.demand.cutoff),
    )
}

impl<K: Copy + Ord> FairQueue<K> {
    pub fn advance_time(&mut self, elapsed_ms: u64) {
        let decay = compute_decay(elapsed_ms, SMOOTHING_MS);
        self.flows.retain(|_, flow| {
            (flow.usage, flow.arrivals) = (decay * flow.usage, decay * flow.arrivals);
            !flow.rows.is_empty() || flow.usage + flow.arrivals >= 1.0
        });
    }

    pub fn insert_row(&mut self, row: QueuedRow<K>) {
        let flow = (self.flows.entry(get_flow_id(&row.demand))).or_insert_with(|| Flow {
            rows: VecDeque::new(),
            queued_block_count: 0,
            usage: 0.0,
            arrivals: 0.0,
        });
        let (Ok(index) | Err(index)) = flow.find_index(row.key, &row.demand);
        flow.rows.insert(index, row);
        flow.queued_block_count += row.demand.block_count;
        flow.arrivals += row.demand.block_count as f64;
    }

    pub fn remove_row(&mut self, key: K, demand: &RowDemand) {
        if let Some(flow) = self.flows.get_mut(&get_flow_id(demand))
            && let Ok(index) = flow.find_index(key, demand)
        {
            flow.remove_at(index);
        }
    }

    pub fn count_rows(&self) -> usize {
        self.flows.values().map(|flow| flow.rows.len()).sum()
    }

    pub fn count_blocks(&self) -> u64 {
        self.flows
            .values()
            .map(|flow| flow.queued_block_count)
            .sum()
    }

    pub fn has_new_rows(&self) -> bool {
        (self.flows.iter()).any(|(id, flow)| id.0 == RowClass::New && !flow.rows.is_empty())
    }

    /// Returns the rows that can start a batch, in the order of service: all of the higher classes, which differ
    /// in their permitted groups, and each bank's first.
    pub fn list_leading_rows(&self) -> Vec<QueuedRow<K>> {
        let mut flows = Vec::from_iter(self.flows.iter().filter(|(_, flow)| !flow.rows.is_empty()));
        flows.sort_by_key(|(id, flow)| rank_flow(id, flow));
        let rows = flows
            .into_iter()
            .flat_map(|((_, bank), flow)| flow.rows.iter().take(bank.map_or(usize::MAX, |_| 1)));
        rows.copied().collect()
    }

    /// Removes the rows of one batch in the order of service. A flow ends at the first row that `is_eligible`
    /// and that `try_add` does not accept.
    pub fn take_batch(
        &mut self,
        is_eligible: impl Fn(&QueuedRow<K>) -> bool,
        mut try_add: impl FnMut(&RowDemand) -> bool,
    ) -> Vec<QueuedRow<K>> {
        let mut flows = Vec::from_iter(
            self.flows
                .iter_mut()
                .filter(|(_, flow)| !flow.rows.is_empty()),
        );
        let mut rows = Vec::new();
        while rows.len() < MAX_ROW_COUNT
            && let Some(flow_index) =
                (0..flows.len()).min_by_key(|&index| rank_flow(flows[index].0, flows[index].1))
        {
            let ((_, bank), flow) = &mut flows[flow_index];
            let scanned_count = bank.map_or(usize::MAX, |_| MAX_ROW_COUNT);
            let row = (flow.rows.iter().take(scanned_count).position(&is_eligible))
                .filter(|&index| try_add(&flow.rows[index].demand))
                .and_then(|index| flow.remove_at(index));
            match row {
                Some(row) => {
                    flow.usage += row.demand.block_count as f64;
                    rows.push(row);
                }
                None => _ = flows.swap_remove(flow_index),
            }
        }
        rows
    }

    /// Returns the blocks that are served up to and including the row `key`, if the other flows continue at their
    /// arrival rates for `duration_ms`. Returns `None` if the row is not queued, or is among its bank's first.
    pub fn predict_preceding_blocks(
        &self,
        key: K,
        demand: &RowDemand,
        duration_ms: f64,
    ) -> Option<f64> {
        let own_id = get_flow_id(demand);
        let own_flow = self.flows.get(&own_id)?;
        let index = (own_flow.find_index(key, demand).ok())
            .filter(|&index| index >= MIN_BANK_QUEUE_LENGTH)?;
        let own_block_count =
            own_flow.queued_block_count as f64 * (index + 1) as f64 / own_flow.rows.len() as f64;
        let predict_blocks = |(id, flow): (&FlowId, &Flow<K>)| match id.0 < own_id.0 {
            true => flow.queued_block_count as f64,
            false => (flow.queued_block_count as f64 + flow.arrivals * duration_ms / SMOOTHING_MS)
                .min(own_block_count),
        };
        let flows = self.flows.iter().filter(|(id, _)| id.0 <= own_id.0);
        Some(flows.map(predict_blocks).sum())
    }
}
