//! The leader's scheduler: which rows start a batch, when, for which group, and which get 429.
//!
//! Invariant: work waits here, where it can still be refused. A row enters a batch only within the windows
//! of what the shard and its group have proven to finish in time.

mod batching;
mod refusals;

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{ids::GroupId, time::Timestamp};

use crate::{
    background::ForegroundDelay,
    constants::*,
    demand::{Batch, RowClass, RowDemand},
    forecast::Forecaster,
    groups::ShardLoad,
    measurements::Measurements,
    rows::{PendingRows, Stage},
    supply::{GroupSupply, PathDelays},
};

/// Why a row gets 429.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// Its cut-off is nearer than an evaluation takes.
    Cutoff,
    /// Its bank has too many pending rows.
    Memory,
    /// No permitted group has or makes its triples.
    NoGroup,
    /// It would wait, or has waited, too long for other rows.
    Backlog,
    /// It is a background row, and live rows have left it no capacity.
    Background,
}

impl Refusal {
    /// Every reason.
    pub const ALL: [Self; 5] = [
        Self::Cutoff,
        Self::Memory,
        Self::NoGroup,
        Self::Backlog,
        Self::Background,
    ];

    /// Returns the `reason` of `bulwark_ledger_refused_jobs_total`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Cutoff => "past_cutoff",
            Self::Memory => "memory",
            Self::NoGroup => "no_candidate",
            Self::Backlog => "backlog",
            Self::Background => "background",
        }
    }
}

/// What the scheduler's owner must do before its next poll.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Decision<K> {
    /// Collect a new batch.
    Collect {
        /// The group for which the inputs are sealed.
        group: GroupId,
        /// Between 1 and [`bulwark_types::batch::MAX_ROW_COUNT`] rows.
        rows: Vec<K>,
    },
    /// Propose a lease. The scheduler has removed these rows.
    Lease {
        /// The group of their batch.
        group: GroupId,
        /// Ready rows of one batch.
        rows: Vec<K>,
    },
    /// Answer 429. The scheduler has removed the row.
    Refuse(K, Refusal),
}

/// What the scheduler has measured at its last poll.
#[derive(Debug, Clone, Copy, Default)]
pub struct SchedulerStatus {
    /// The rows that the shard may have in flight.
    pub window_row_count: f64,
    /// The time from the start of a batch to its results.
    pub delay_ms: f64,
    /// The time before its cut-off that a ready row needs, in the fastest group.
    pub lease_ms: f64,
}

/// The pending rows of one leader's term, by a key `K` of its owner.
#[derive(Default)]
pub struct Scheduler<K> {
    rows: PendingRows<K>,
    measurements: Measurements,
    foreground_delay: ForegroundDelay,
    forecaster: Forecaster,
    /// The new rows whose wait has not been predicted, and when that is next done.
    unreviewed_keys: Vec<K>,
    review_time: Timestamp,
    /// The new rows from before this time have waited through a stall of an overloaded shard.
    stale_until: Timestamp,
    /// The last batch of each group.
    last_batches: BTreeMap<GroupId, Batch>,
    /// When the newest batch that is ready after a suspension was formed, and when it may be leased.
    last_resumption: (Timestamp, Timestamp),
    /// The interval that the banks of the last batch need.
    base_interval_ms: f64,
    /// The shards that send batches to the same agents, with this one.
    shard_count: usize,
    /// No batch starts before `paced_until`, and the queue is not looked at before `attempt_time`.
    paced_until: Timestamp,
    attempt_time: Timestamp,
    overloaded_until: Timestamp,
    status: SchedulerStatus,
    decisions: Vec<Decision<K>>,
    now: Timestamp,
    next_timeout: Option<Timestamp>,
}

impl<K: Copy + Default + Ord> Scheduler<K> {
    /// Replaces the delays that the replicas have measured, and spaces the batches so that `shard_count` shards
    /// together call an agent no more often than one would.
    pub fn set_environment(&mut self, shard_count: usize, path: PathDelays) {
        (self.shard_count, self.measurements.path) = (shard_count, path);
    }

    /// Queues a row. A known `key` first leaves its batch. A refusal comes from [`Self::poll_decisions`].
    pub fn enqueue_row(&mut self, key: K, demand: RowDemand, now: Timestamp) {
        self.advance_time(now);
        if !self.rows.has_memory(&demand) {
            return self.refuse_row(key, refusals::select_reason(demand.class, Refusal::Memory));
        }
        self.measurements.row_block_count = demand.block_count;
        if demand.class == RowClass::New {
            self.measurements.record_new_row(&demand, now);
            self.unreviewed_keys.push(key);
        }
        (self.rows).insert_row(key, demand, Stage::QueuedSince(now, None));
    }

    /// Records that half of the banks have voted in the batch of the row `key`. Only the first such call counts.
    pub fn record_majority(&mut self, key: K, now: Timestamp) {
        if let Some((_, Stage::Collecting(batch))) = self.rows.get_row(key) {
            self.measurements.record_majority(batch, now);
        }
    }

    /// Records that a row waits only for banks that are down, late, or silent for [`crate::SILENT_BANK_MS`]. It holds
    /// no capacity until it is ready, so that a dead bank causes no overload.
    pub fn suspend_row(&mut self, key: K, now: Timestamp) {
        self.advance_time(now);
        if let Some((demand, Stage::Collecting(batch))) = self.rows.get_row(key) {
            self.rows.insert_row(key, demand, Stage::Suspended(batch));
            self.measurements.record_suspension(batch);
            self.forecaster.record_production(demand.block_count);
        }
    }

    /// Records that a row has its votes. It gets a [`Decision::Lease`] as soon as its group can take it.
    pub fn mark_ready(&mut self, key: K, now: Timestamp) {
        self.advance_time(now);
        match self.rows.get_row(key) {
            Some((demand, Stage::Collecting(batch))) => {
                self.measurements.record_collection(batch, now);
                self.rows.insert_row(key, demand, Stage::Ready(batch, now));
            }
            // Any number of rows can be suspended, so those that can wait pass the queue again.
            Some((demand, Stage::Suspended(batch)))
                if demand.cutoff.get_ms_since(now) > FULL_SHARE_MS =>
            {
                (self.rows).insert_row(key, demand, Stage::QueuedSince(now, Some(batch)));
            }
            Some((demand, Stage::Suspended(batch))) => {
                let duration_ms = now.get_ms_since(batch.formed_at) as f64;
                self.measurements.suspension.add_sample(duration_ms, now);
                let lease_time = self.schedule_resumption(batch, demand.cutoff);
                (self.rows).insert_row(key, demand, Stage::Ready(batch, lease_time));
            }
            _ => {}
        }
    }

    /// Returns when a suspended row of `batch` may be leased. A silent bank's batches become ready at once. Those whose
    /// `cutoff` is near keep a part of their spacing, so that the oldest do not share their groups with all others.
    fn schedule_resumption(&mut self, batch: Batch, cutoff: Timestamp) -> Timestamp {
        let (formed_at, lease_time) = &mut self.last_resumption;
        if batch.formed_at < *formed_at {
            return self.now;
        }
        let is_near = cutoff.get_ms_since(self.now) as f64 <= MARGIN_FACTOR * MAX_TARGET_MS;
        let gap_ms = u64::from(is_near) * batch.formed_at.get_ms_since(*formed_at).min(REVIEW_MS);
        *lease_time = (lease_time.add_ms(gap_ms / RESUMPTION_SPEED_FACTOR)).max(self.now);
        *formed_at = batch.formed_at;
        *lease_time
    }

    /// Removes a row that ends without a lease. No later decision concerns it, even if it has been refused.
    pub fn remove_row(&mut self, key: K) {
        self.rows.remove_row(key);
        (self.decisions)
            .retain(|decision| !matches!(decision, Decision::Refuse(other, _) if *other == key));
    }

    /// Removes a row that a contributor has refused, which leaves its triples and its room to another.
    pub fn finish_refused_row(&mut self, key: K) {
        if let Some((demand, Stage::Collecting(_))) = self.rows.get_row(key) {
            self.measurements.window.record_end(demand.block_count);
            self.forecaster.record_production(demand.block_count);
        }
        self.remove_row(key);
    }

    /// Records that a lease has committed, `duration_ms` after its proposal.
    pub fn record_commit(&mut self, duration_ms: u64, now: Timestamp) {
        self.measurements.record_commit(duration_ms, now);
    }

    /// Returns the number of rows that wait for a batch.
    pub fn count_queued_rows(&self) -> usize {
        self.rows.queue.count_rows()
    }

    /// Returns the measurements of the last poll.
    pub fn get_status(&self) -> SchedulerStatus {
        self.status
    }

    /// Returns whether a row has recently been refused for the backlog.
    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }

    /// Returns when to poll again, if no event comes first. It is after the last poll.
    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        self.next_timeout
    }

    /// Returns all that is due. Call it after other methods, when `groups` change, and at the next timeout.
    /// `is_permitted` tells whether a row may be given to a group now.
    pub fn poll_decisions(
        &mut self,
        groups: &[GroupSupply],
        is_permitted: impl Fn(K, GroupId) -> bool,
        now: Timestamp,
    ) -> Vec<Decision<K>> {
        self.advance_time(now);
        self.next_timeout = None;
        (self.measurements).update_window(groups, self.is_load_steady(), now);
        let (collecting, is_overloaded) = (self.rows.collecting, self.is_overloaded(now));
        let load = &mut ShardLoad::new(groups, &self.measurements, collecting, is_overloaded, now);
        self.lease_ready_rows(load);
        for (index, supply) in groups.iter().enumerate() {
            load.add_rows(index, self.rows.get_reservation(supply.group));
        }
        let has_excess = self.has_excess(load);
        if !has_excess {
            (load.groups.iter_mut()).for_each(|group| group.excess_ms = group.overload_ms);
        }
        load.max_background_block_count = self.compute_background_limit();
        self.rows.queue.ranking.required_ms =
            load.find_minimum(|group| group.required_ms.max(group.excess_ms));
        match now < self.attempt_time {
            true => self.request_poll(self.attempt_time),
            false => loop {
                let leading_rows = self.refuse_leading_rows(load, has_excess, &is_permitted);
                if !self.form_batch(&leading_rows, load, &is_permitted) {
                    break;
                }
            },
        }
        let required_ms = load.find_minimum(|group| group.required_ms.max(group.overload_ms));
        self.review_new_rows(load, required_ms);
        let queue = &self.rows.queue;
        self.measurements.has_backlog = self.is_overloaded(now)
            || queue.count_blocks() as f64 > REVIEW_MS as f64 * queue.compute_offered_rate();
        self.status = SchedulerStatus {
            window_row_count: load.shard.count_max_rows(self.measurements.row_block_count),
            delay_ms: self.measurements.window.sample.delay_ms,
            lease_ms: load.find_minimum(|group| group.lease_ms.max(group.overload_lease_ms)),
        };
        std::mem::take(&mut self.decisions)
    }

    /// Returns whether the shard has lately finished what the banks offer, and could soon finish its backlog.
    fn is_load_steady(&self) -> bool {
        let (queue, proven_rate) = (&self.rows.queue, self.measurements.window.proven_rate);
        !self.is_overloaded(self.now)
            && queue.compute_offered_rate() <= STEADY_LOAD_FACTOR * proven_rate
            && queue.count_blocks() as f64 <= MEMORY_MS * proven_rate
    }

    /// Returns whether some queued rows must be refused, and those with [`crate::groups::GroupLoad::excess_ms`] can fill a
    /// whole window. That margin then only selects the rows to refuse, and leaves no capacity unused.
    fn has_excess(&self, load: &ShardLoad) -> bool {
        let (queue, window) = (&self.rows.queue, &self.measurements.window);
        let is_overloaded = self.is_overloaded(self.now);
        // An overloaded shard refuses new rows at once, so the queue lacks those that could fill the window.
        let refused_count =
            f64::from(is_overloaded) * REVIEW_MS as f64 * queue.compute_offered_rate();
        let excess_ms = load.find_minimum(|group| group.excess_ms);
        let row_block_count = self.measurements.row_block_count;
        (is_overloaded || queue.exceeds_rate(window.rate.max(window.proven_rate), self.now))
            && queue.count_blocks_with_time(excess_ms) + refused_count
                > load.shard.count_max_rows(row_block_count) * row_block_count as f64
    }

    /// Returns the blocks that may be in flight with a background row.
    fn compute_background_limit(&mut self) -> f64 {
        let window = &self.measurements.window;
        let (delay_ms, min_ms) = (window.delay.recent_ms, window.delay.min_ms);
        if delay_ms > 0.0 {
            self.foreground_delay.add_sample(delay_ms, self.now);
        }
        if self.is_overloaded(self.now) {
            return 0.0;
        }
        let block_count =
            (self.foreground_delay).compute_max_blocks(min_ms, window.smoothed_rate, self.now);
        // An idle shard takes a row, since only a result gives it a rate.
        block_count.max(1.0) - self.rows.suspended.block_count as f64
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.now, now));
        if elapsed_ms > 0 {
            self.rows.queue.advance_time(now);
            self.rows.background.advance_time(now);
            self.forecaster.advance_time(elapsed_ms);
        }
    }

    fn request_poll(&mut self, time: Timestamp) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |other| other.min(time)));
    }

    fn start_leases(&mut self, leases: BTreeMap<Batch, Vec<K>>) {
        for (batch, rows) in leases {
            self.measurements.record_lease(batch, self.now);
            rows.iter().for_each(|&key| self.rows.remove_row(key));
            let group = batch.group;
            self.decisions.push(Decision::Lease { group, rows });
        }
    }

    /// Leases each batch whole, unless the stock or the room is short. The rows of a group that cannot take them at all are
    /// proposed, so that the ledger's refusal moves them to another batch.
    fn lease_ready_rows(&mut self, load: &mut ShardLoad) {
        let (mut leases, mut late_keys) = (BTreeMap::<Batch, Vec<K>>::new(), Vec::new());
        let (mut full_groups, leased) = (BTreeSet::new(), load.shard.used);
        let mut poll_times = Vec::new();
        for (key, demand, batch, lease_time) in self.rows.list_ready_rows() {
            if self.now < lease_time {
                poll_times.push(lease_time);
                continue;
            }
            if let Some(index) = load.find_group(batch.group, &demand) {
                let group = &load.groups[index];
                let remaining_ms = demand.cutoff.get_ms_since(self.now);
                if demand.class != RowClass::Saved
                    && remaining_ms as f64 <= group.compute_lease_ms(&demand, self.now)
                {
                    late_keys.push(key);
                    continue;
                }
                let has_room = !full_groups.contains(&index) && load.can_start_lease(index);
                if !has_room || group.free_block_count < demand.block_count {
                    full_groups.insert(index);
                    poll_times.push(self.now.add_ms(REVIEW_INTERVAL_MS));
                    continue;
                }
                load.add_rows(index, (&demand).into());
            }
            leases.entry(batch).or_default().push(key);
        }
        let stocks = (load.groups.iter()).map(|group| group.supply.stock_block_count);
        let leased_block_count = load.shard.used.block_count - leased.block_count;
        (self.forecaster).record_stock(stocks.fold(0, u64::saturating_add), leased_block_count);
        (poll_times.into_iter()).for_each(|time| self.request_poll(time));
        (late_keys.into_iter()).for_each(|key| self.refuse_row(key, Refusal::Cutoff));
        self.start_leases(leases);
    }
}
