//! The rows that wait for a batch.
//!
//! Invariant: classes are served in their order. Among new rows, the bank with the lowest recent usage goes
//! first, which gives max-min fair rates. Within a flow the earliest cut-off goes first. A row that has waited
//! longer than predicted yields only to the banks within their share, so a wrong prediction costs no late refusal.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
};

use bulwark_types::{batch::MAX_ROW_COUNT, ids::BankId, time::Timestamp};

use crate::{
    constants::*,
    demand::{QueuedRow, RowClass, RowDemand},
    estimates::compute_decay,
    forecast::Forecast,
};

/// A bank whose `overload_fraction` is below this has had no refusal for some seconds.
const MIN_OVERLOAD_FRACTION: f64 = 0.01;

/// What the review of a queued row assumes.
#[derive(Clone, Copy)]
pub struct Outlook {
    pub forecast: Forecast,
    /// The time that a row needs after its wait.
    pub required_ms: f64,
    /// For how long rows have waited without interruption.
    pub backlog_ms: u64,
    pub is_overloaded: bool,
}

/// Each bank's new rows are one flow, and so is each higher class.
type FlowId = (RowClass, Option<BankId>);

fn get_flow_id(demand: &RowDemand) -> FlowId {
    let bank = (demand.class >= RowClass::New).then_some(demand.bank);
    (demand.class, bank)
}

#[derive(Default)]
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
    /// What it offers, in equal shares of what is served. It is infinite during a burst.
    demand_shares: f64,
    /// The recently refused rows, with the same decay.
    refusals: f64,
    /// The recent fraction of time with refusals.
    overload_fraction: f64,
}

impl<K: Copy + Ord> Flow<K> {
    fn find_index(&self, key: K, demand: &RowDemand) -> Result<usize, usize> {
        (self.rows).binary_search_by_key(&(demand.cutoff, key), |row| (row.demand.cutoff, row.key))
    }

    /// Returns the index of the first row that has `required_ms` left or has not waited.
    fn find_index_with_time(&self, required_ms: f64, now: Timestamp) -> usize {
        let min_cutoff = now.add_ms(required_ms as u64);
        (self.rows)
            .partition_point(|row| row.demand.cutoff <= min_cutoff && row.demand.has_waited(now))
    }

    /// Iterates over the indexes of the rows that can be next: the first `count`, and as many of the first with the time
    /// that `ranking` requires or without a wait. So rows without that time block no later one until they are refused.
    fn list_next_indexes(&self, count: usize, ranking: Ranking) -> impl Iterator<Item = usize> {
        let length = self.rows.len();
        let index = self.find_index_with_time(ranking.required_ms, ranking.now);
        let later_indexes = index.max(count)..length;
        (0..length.min(count)).chain(later_indexes.take(count * usize::from(index > 0)))
    }

    /// Returns whether its bank offers no more than about an equal share of what is served.
    fn is_within_share(&self) -> bool {
        self.demand_shares < SMALL_BANK_SHARES
    }

    fn get_row(&self, index: usize) -> QueuedRow<K> {
        QueuedRow {
            is_within_share: self.is_within_share(),
            ..self.rows[index]
        }
    }

    fn get_first_cutoff(&self) -> Timestamp {
        (self.rows.front()).map_or(Timestamp(0), |row| row.demand.cutoff)
    }

    /// Returns the blocks of the first `row_count` rows, at the flow's mean size.
    fn estimate_blocks(&self, row_count: usize) -> f64 {
        self.queued_block_count as f64 * row_count as f64 / self.rows.len().max(1) as f64
    }

    fn remove_at(&mut self, index: usize) -> Option<QueuedRow<K>> {
        let row = self.rows.remove(index)?;
        self.queued_block_count -= row.demand.block_count;
        Some(row)
    }
}

/// What the order of the flows depends on.
#[derive(Clone, Copy, Default)]
pub struct Ranking {
    now: Timestamp,
    /// The time that a row needs after its wait.
    pub required_ms: f64,
    has_overdue_row: bool,
}

impl Ranking {
    /// Returns whether the first row of `flow` has waited for longer than a review allows.
    fn is_overdue<K>(&self, flow: &Flow<K>) -> bool {
        flow.rows.front().is_some_and(|row| {
            let (received_at, cutoff) = (row.demand.received_at, row.demand.cutoff);
            let spare_ms = cutoff.get_ms_since(received_at) as f64 - self.required_ms;
            row.batch.is_none()
                && self.now.get_ms_since(received_at) as f64 > OVERDUE_WAIT_FRACTION * spare_ms
        })
    }

    /// Returns the sort key of a flow. The bits of non-negative floats have the order of their values.
    fn rank_flow<K: Copy + Ord>(&self, id: &FlowId, flow: &Flow<K>) -> impl Ord + use<K> {
        let cutoff = flow.get_first_cutoff();
        let usage = flow.usage / compute_share(cutoff, self.now);
        let (tier, usage) = match self.has_overdue_row {
            true if flow.demand_shares < PRIORITY_SHARES => (0, usage),
            true if flow.is_within_share() && self.is_overdue(flow) => (0, usage),
            true if self.is_overdue(flow) => (1, 0.0),
            _ => (2, usage),
        };
        (id.0, tier, usage.to_bits(), cutoff)
    }
}

#[derive(Default)]
pub struct FairQueue<K> {
    flows: BTreeMap<FlowId, Flow<K>>,
    pub ranking: Ranking,
    /// The recently queued blocks, with exponential decay since their `received_at`.
    offered_block_count: f64,
}

/// Returns the fraction of a full share that a flow gets whose first row has `cutoff`.
fn compute_share(cutoff: Timestamp, now: Timestamp) -> f64 {
    FULL_SHARE_MS as f64 / cutoff.get_ms_since(now).clamp(FULL_SHARE_MS, MIN_SHARE_MS) as f64
}

impl<K: Copy + Default + Ord> FairQueue<K> {
    pub fn advance_time(&mut self, now: Timestamp) {
        if now.get_ms_since(self.ranking.now) < ATTEMPT_INTERVAL_MS {
            return;
        }
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.ranking.now, now));
        let [decay, slow_decay, lasting_decay] = [SMOOTHING_MS, REFUSAL_SMOOTHING_MS, MEMORY_MS]
            .map(|time_constant_ms| compute_decay(elapsed_ms, time_constant_ms));
        self.offered_block_count *= decay;
        self.flows.retain(|_, flow| {
            (flow.usage, flow.arrivals) = (decay * flow.usage, decay * flow.arrivals);
            flow.lasting_usage += (1.0 - lasting_decay) * (flow.usage - flow.lasting_usage);
            flow.lasting_arrivals +=
                (1.0 - lasting_decay) * (flow.arrivals - flow.lasting_arrivals);
            flow.refusals *= decay;
            flow.overload_fraction =
                slow_decay * flow.overload_fraction + (1.0 - slow_decay) * flow.refusals.min(1.0);
            !flow.rows.is_empty() || flow.usage + flow.arrivals >= 1.0
        });
        let compute_mean = |get_value: fn(&Flow<K>) -> f64| {
            self.flows.values().map(get_value).sum::<f64>() / self.flows.len() as f64
        };
        let max_arrivals = compute_mean(|flow| flow.arrivals);
        let share = compute_mean(|flow| flow.lasting_usage);
        self.ranking.has_overdue_row = false;
        for flow in self.flows.values_mut() {
            flow.demand_shares = match flow.arrivals < max_arrivals {
                true => flow.lasting_arrivals / share,
                false => f64::INFINITY,
            };
            self.ranking.has_overdue_row |= self.ranking.is_overdue(flow);
        }
    }

    pub fn record_refusal(&mut self, demand: &RowDemand) {
        (self.flows.entry(get_flow_id(demand))).and_modify(|flow| flow.refusals += 1.0);
    }

    pub fn insert_row(&mut self, row: QueuedRow<K>) {
        let flow = (self.flows.entry(get_flow_id(&row.demand))).or_insert_with(|| Flow {
            demand_shares: f64::INFINITY,
            ..Flow::default()
        });
        let (Ok(index) | Err(index)) = flow.find_index(row.key, &row.demand);
        flow.rows.insert(index, row);
        flow.queued_block_count += row.demand.block_count;
        if row.batch.is_none() {
            flow.arrivals += row.demand.block_count as f64;
            let age_ms = row.queued_at.get_ms_since(row.demand.received_at);
            self.offered_block_count +=
                row.demand.block_count as f64 * compute_decay(age_ms, SMOOTHING_MS);
        }
    }

    pub fn remove_row(&mut self, key: K, demand: &RowDemand) {
        if let Some(flow) = self.flows.get_mut(&get_flow_id(demand))
            && let Ok(index) = flow.find_index(key, demand)
        {
            flow.remove_at(index);
        }
    }

    pub fn get_row(&self, key: K, demand: &RowDemand) -> Option<QueuedRow<K>> {
        let flow = self.flows.get(&get_flow_id(demand))?;
        Some(flow.get_row(flow.find_index(key, demand).ok()?))
    }

    pub fn count_rows(&self) -> usize {
        self.flows.values().map(|flow| flow.rows.len()).sum()
    }

    pub fn count_blocks(&self) -> u64 {
        (self.flows.values().map(|flow| flow.queued_block_count)).sum()
    }

    /// Returns the blocks of the rows that have `required_ms` left or have not waited. Those with over
    /// [`FULL_SHARE_MS`] left do not count, since they can wait for the others.
    pub fn count_blocks_with_time(&self, required_ms: f64) -> f64 {
        let count_blocks = |flow: &Flow<K>| {
            let index = flow.find_index_with_time(required_ms, self.ranking.now);
            let max_cutoff = self.ranking.now.add_ms(FULL_SHARE_MS);
            let end = (flow.rows).partition_point(|row| row.demand.cutoff <= max_cutoff);
            flow.estimate_blocks(end.saturating_sub(index))
        };
        self.flows.values().map(count_blocks).sum()
    }

    /// Returns whether the last cut-off comes before `rate` has served all blocks.
    pub fn exceeds_rate(&self, rate: f64, now: Timestamp) -> bool {
        let last_rows = self.flows.values().filter_map(|flow| flow.rows.back());
        let remaining_ms = last_rows
            .map(|row| row.demand.cutoff.get_ms_since(now))
            .max();
        self.count_blocks() as f64 > rate * remaining_ms.unwrap_or(0) as f64
    }

    /// Returns the blocks per millisecond that the agents receive. Rows that an outage has held back do not raise it.
    pub fn compute_offered_rate(&self) -> f64 {
        self.offered_block_count / SMOOTHING_MS
    }

    pub fn is_within_share(&self, demand: &RowDemand) -> bool {
        (self.flows.get(&get_flow_id(demand))).is_some_and(Flow::is_within_share)
    }

    pub fn has_new_rows(&self) -> bool {
        (self.flows.iter()).any(|(id, flow)| id.0 == RowClass::New && !flow.rows.is_empty())
    }

    /// Returns the rows that can start a batch, in the order of service: all of the higher classes, which differ
    /// in their permitted groups, and each bank's first.
    pub fn list_leading_rows(&self) -> Vec<QueuedRow<K>> {
        let mut flows = Vec::from_iter(self.flows.iter().filter(|(_, flow)| !flow.rows.is_empty()));
        flows.sort_by_cached_key(|(id, flow)| self.ranking.rank_flow(id, flow));
        let rows = flows.into_iter().flat_map(|((_, bank), flow)| {
            flow.list_next_indexes(bank.map_or(flow.rows.len(), |_| 1), self.ranking)
                .map(|index| flow.get_row(index))
        });
        rows.collect()
    }

    /// Removes the rows of one batch in the order of service. A flow ends at the first row that `is_eligible`
    /// and that `try_add` does not accept.
    pub fn take_batch(
        &mut self,
        max_row_count: usize,
        is_eligible: impl Fn(&QueuedRow<K>) -> bool,
        mut try_add: impl FnMut(&RowDemand) -> bool,
    ) -> Vec<QueuedRow<K>> {
        let mut flows = Vec::from_iter(self.flows.iter_mut());
        flows.retain(|(_, flow)| !flow.rows.is_empty());
        let ranks = (flows.iter().enumerate())
            .map(|(index, (id, flow))| Reverse((self.ranking.rank_flow(id, flow), index)));
        let (mut ranks, mut rows) = (BinaryHeap::from_iter(ranks), Vec::new());
        while rows.len() < max_row_count
            && let Some(Reverse((_, flow_index))) = ranks.pop()
        {
            let (id, flow) = &mut flows[flow_index];
            let scanned_count = id.1.map_or(flow.rows.len(), |_| MAX_ROW_COUNT);
            let index = (flow.list_next_indexes(scanned_count, self.ranking))
                .find(|&index| is_eligible(&flow.get_row(index)));
            let row = (index.filter(|&index| try_add(&flow.rows[index].demand)))
                .and_then(|index| flow.remove_at(index));
            if let Some(row) = row {
                flow.usage += row.demand.block_count as f64;
                rows.push(row);
                ranks.push(Reverse((self.ranking.rank_flow(id, flow), flow_index)));
            }
        }
        rows
    }

    /// Iterates over each bank's new row with the latest cut-off.
    pub fn list_last_keys(&self) -> impl Iterator<Item = K> {
        let flows = self.flows.range((RowClass::New, None)..);
        flows.filter_map(|(_, flow)| Some(flow.rows.back()?.key))
    }

    /// Returns the row with the latest cut-off in the flow of `demand`.
    pub fn get_last_key(&self, demand: &RowDemand) -> Option<K> {
        Some(self.flows.get(&get_flow_id(demand))?.rows.back()?.key)
    }

    /// Returns whether the new `row` may stay, since either the fair order or that of the cut-offs serves it in time.
    pub fn review_row(&self, row: &QueuedRow<K>, outlook: &Outlook) -> bool {
        let (now, cutoff) = (self.ranking.now, row.demand.cutoff);
        let flow = &self.flows[&get_flow_id(&row.demand)];
        let age_ms = now.get_ms_since(row.queued_at);
        let (Ok(index) | Err(index)) = flow.find_index(row.key, &row.demand);
        if (age_ms > REVIEW_MS && !LATE_REVIEW_AGES_MS.contains(&age_ms))
            // A longer timeout needs a longer forecast, and so a longer observation.
            || outlook.backlog_ms * FULL_SHARE_MS < REVIEW_MS * cutoff.get_ms_since(now)
            || index == 0
            || (index as f64) < MIN_BANK_QUEUE_LENGTH * (1.0 - flow.overload_fraction)
            || (index < SMALL_BANK_QUEUE_LENGTH && flow.is_within_share())
        {
            return true;
        }
        let required_ms = match age_ms > REVIEW_MS {
            true => row.limit_required_ms(outlook.required_ms),
            false => outlook.required_ms.min(MAX_TARGET_MS),
        };
        let spare_ms = cutoff.get_ms_since(now) as f64 - required_ms;
        // The first forecast of an overload is too low, which must not cost a bank whose load has not risen.
        let fair_fraction = match flow.arrivals <= MARGIN_FACTOR * flow.lasting_arrivals
            && flow.overload_fraction < MIN_OVERLOAD_FRACTION
        {
            true => MARGIN_FACTOR * FAIR_WAIT_FRACTION,
            false => FAIR_WAIT_FRACTION,
        };
        let wait_ms = spare_ms
            * (fair_fraction - flow.overload_fraction * (fair_fraction - OVERLOAD_WAIT_FRACTION));
        if self.predict_fair_blocks(flow.estimate_blocks(index + 1), cutoff, wait_ms)
            <= outlook.forecast.count_blocks(wait_ms)
        {
            return true;
        }
        let fraction = if age_ms > REVIEW_MS {
            // It has no chance even if the forecast is too low.
            RATE_MARGIN_FACTOR
        } else if !outlook.is_overloaded {
            PREDICTED_WAIT_FRACTION
        } else if flow.overload_fraction < MIN_OVERLOAD_FRACTION {
            UNREFUSED_WAIT_FRACTION
        } else {
            return false;
        };
        let count_earlier_blocks = |flow: &Flow<K>| {
            flow.estimate_blocks((flow.rows).partition_point(|other| other.demand.cutoff <= cutoff))
        };
        self.flows.values().map(count_earlier_blocks).sum::<f64>()
            <= outlook.forecast.count_blocks(fraction * spare_ms)
    }

    /// Returns the blocks that the fair order serves until a bank has had `own_block_count`, the last of which
    /// have `cutoff`. The other banks keep their arrival rates for `wait_ms`.
    fn predict_fair_blocks(&self, own_block_count: f64, cutoff: Timestamp, wait_ms: f64) -> f64 {
        let now = self.ranking.now;
        let predict_blocks = |(&(class, _), flow): (&FlowId, &Flow<K>)| {
            let queued_count = flow.queued_block_count as f64;
            if class != RowClass::New {
                return queued_count;
            }
            let weight = compute_share(flow.get_first_cutoff(), now) / compute_share(cutoff, now);
            (queued_count + flow.arrivals * wait_ms.max(0.0) / SMOOTHING_MS)
                .min(own_block_count * weight.min(1.0))
        };
        self.flows.iter().map(predict_blocks).sum()
    }
}
