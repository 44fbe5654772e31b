//! The rows that wait for a batch.
//!
//! Invariant: classes are served in their order. Among new rows, the bank with the lowest recent usage goes
//! first, which gives max-min fair rates. Within a flow the earliest cut-off goes first.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
};

use bulwark_types::{batch::MAX_ROW_COUNT, ids::BankId, time::Timestamp};

use super::{
    constants::{
        FULL_SHARE_MS, MAX_WAIT_FRACTION, MEMORY_MS, MIN_BANK_QUEUE_LENGTH, MIN_SHARE_MS,
        OVERLOAD_WAIT_FRACTION, PREDICTED_WAIT_FRACTION, SMALL_BANK_QUEUE_LENGTH, SMOOTHING_MS,
    },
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
    /// Returns when the row is refused, however fast its evaluation would be.
    pub fn compute_wait_end(&self) -> Timestamp {
        let remaining_ms = self
            .demand
            .cutoff
            .get_ms_since(self.queued_at)
            .min(FULL_SHARE_MS);
        (self.demand.cutoff).subtract_ms(((1.0 - MAX_WAIT_FRACTION) * remaining_ms as f64) as u64)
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
    /// `usage` and `arrivals`, averaged over [`MEMORY_MS`].
    lasting_usage: f64,
    lasting_arrivals: f64,
    /// The recently refused rows, with the same decay.
    refusals: f64,
    /// The recent fraction of time with refusals.
    overload_fraction: f64,
}

impl<K: Copy + Ord> Flow<K> {
    fn find_index(&self, key: K, demand: &RowDemand) -> Result<usize, usize> {
        (self.rows).binary_search_by_key(&(demand.cutoff, key), |row| (row.demand.cutoff, row.key))
    }

    fn get_first_cutoff(&self) -> Timestamp {
        self.rows
            .front()
            .map_or(Timestamp(0), |row| row.demand.cutoff)
    }

    fn remove_at(&mut self, index: usize) -> Option<QueuedRow<K>> {
        let row = self.rows.remove(index)?;
        self.queued_block_count -= row.demand.block_count;
        Some(row)
    }
}

pub struct FairQueue<K> {
    flows: BTreeMap<FlowId, Flow<K>>,
    now: Timestamp,
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            now: Timestamp::default(),
        }
    }
}

/// Returns the sort key of a flow. The bits of non-negative floats have the order of their values.
fn rank_flow<K: Copy + Ord>(
    id: &FlowId,
    flow: &Flow<K>,
    now: Timestamp,
) -> (RowClass, u64, Timestamp) {
    let cutoff = flow.get_first_cutoff();
    (
        id.0,
        (flow.usage / compute_share(cutoff, now)).to_bits(),
        cutoff,
    )
}

/// Returns the fraction of a full share that a flow gets whose first row has `cutoff`.
fn compute_share(cutoff: Timestamp, now: Timestamp) -> f64 {
    FULL_SHARE_MS as f64 / cutoff.get_ms_since(now).clamp(FULL_SHARE_MS, MIN_SHARE_MS) as f64
}

impl<K: Copy + Ord> FairQueue<K> {
    pub fn advance_time(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.now, now));
        let [decay, slow_decay] = [SMOOTHING_MS, MEMORY_MS]
            .map(|time_constant_ms| compute_decay(elapsed_ms, time_constant_ms));
        self.flows.retain(|_, flow| {
            (flow.usage, flow.arrivals) = (decay * flow.usage, decay * flow.arrivals);
            flow.lasting_usage += (1.0 - slow_decay) * (flow.usage - flow.lasting_usage);
            flow.lasting_arrivals += (1.0 - slow_decay) * (flow.arrivals - flow.lasting_arrivals);
            flow.refusals *= decay;
            flow.overload_fraction =
                slow_decay * flow.overload_fraction + (1.0 - slow_decay) * flow.refusals.min(1.0);
            !flow.rows.is_empty() || flow.usage + flow.arrivals >= 1.0
        });
    }

    pub fn insert_row(&mut self, row: QueuedRow<K>) {
        let flow = (self.flows.entry(get_flow_id(&row.demand))).or_insert_with(|| Flow {
            rows: VecDeque::new(),
            queued_block_count: 0,
            usage: 0.0,
            arrivals: 0.0,
            lasting_usage: 0.0,
            lasting_arrivals: 0.0,
            refusals: 0.0,
            overload_fraction: 0.0,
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

    /// Returns the recently queued blocks per millisecond.
    pub fn compute_arrival_rate(&self) -> f64 {
        self.flows.values().map(|flow| flow.arrivals).sum::<f64>() / SMOOTHING_MS
    }

    pub fn has_new_rows(&self) -> bool {
        (self.flows.iter()).any(|(id, flow)| id.0 == RowClass::New && !flow.rows.is_empty())
    }

    /// Returns the rows that can start a batch, in the order of service: all of the higher classes, which differ
    /// in their permitted groups, and each bank's first.
    pub fn list_leading_rows(&self) -> Vec<QueuedRow<K>> {
        let mut flows = Vec::from_iter(self.flows.iter().filter(|(_, flow)| !flow.rows.is_empty()));
        flows.sort_by_key(|(id, flow)| rank_flow(id, flow, self.now));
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
            && let Some(flow_index) = (0..flows.len())
                .min_by_key(|&index| rank_flow(flows[index].0, flows[index].1, self.now))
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

    /// Returns whether `flow` offers less than any flow gets that is being refused, and less than they all offer.
    fn is_within_share(&self, flow: &Flow<K>) -> bool {
        let mut refused_flows = (self.flows.values())
            .filter(|other| other.overload_fraction > flow.overload_fraction)
            .peekable();
        let mean_arrivals =
            self.flows.values().map(|flow| flow.arrivals).sum::<f64>() / self.flows.len() as f64;
        refused_flows.peek().is_some()
            && flow.arrivals < mean_arrivals
            && refused_flows.all(|other| flow.lasting_arrivals < other.lasting_usage)
    }

    /// Returns false if the row `key` is predicted to wait for too much of its `slack_ms`, if the other flows
    /// keep their arrival rates. `predict_supply` returns the blocks that leave the queue in a given time.
    pub fn review_row(
        &mut self,
        key: K,
        demand: &RowDemand,
        slack_ms: f64,
        predict_supply: impl Fn(f64) -> f64,
    ) -> bool {
        let own_id = get_flow_id(demand);
        let Some((own_flow, Ok(index))) =
            (self.flows.get(&own_id)).map(|flow| (flow, flow.find_index(key, demand)))
        else {
            return true;
        };
        if (index as f64) < MIN_BANK_QUEUE_LENGTH * (1.0 - own_flow.overload_fraction) || index == 0
        {
            return true;
        }
        if index < SMALL_BANK_QUEUE_LENGTH && self.is_within_share(own_flow) {
            return true;
        }
        let wait_ms = slack_ms
            * (PREDICTED_WAIT_FRACTION
                - own_flow.overload_fraction * (PREDICTED_WAIT_FRACTION - OVERLOAD_WAIT_FRACTION));
        let own_block_count =
            own_flow.queued_block_count as f64 * (index + 1) as f64 / own_flow.rows.len() as f64;
        let own_share = compute_share(demand.cutoff, self.now);
        let predict_blocks = |(id, flow): (&FlowId, &Flow<K>)| match id.0.cmp(&own_id.0) {
            Ordering::Less => flow.queued_block_count as f64,
            Ordering::Equal => {
                (flow.queued_block_count as f64 + flow.arrivals * wait_ms / SMOOTHING_MS).min(
                    own_block_count
                        * (compute_share(flow.get_first_cutoff(), self.now) / own_share).min(1.0),
                )
            }
            Ordering::Greater => 0.0,
        };
        let is_in_time =
            self.flows.iter().map(predict_blocks).sum::<f64>() <= predict_supply(wait_ms);
        (self.flows.entry(own_id)).and_modify(|flow| flow.refusals += f64::from(!is_in_time));
        is_in_time
    }
}
