//! The leader's scheduler, which is the only admission control of batches. See `docs/admission.md`.
//!
//! Invariant: work waits here, where it can still be refused. A row enters the collection, and later its
//! group, only within a window of what that stage has proven to finish in time.

mod backlog;
mod constants;
mod estimates;
mod groups;
mod queue;
mod rows;

use std::collections::BTreeMap;

use bulwark_types::{ids::GroupId, time::Timestamp};

use self::{
    backlog::Backlog,
    constants::{
        BASE_INTERVAL_MS, CONCURRENT_BATCH_COUNT, INTERVAL_MS_PER_BANK, MAX_GROWTH_FACTOR,
        MAX_INTERVAL_MS, MEMORY_MS, QUEUE_MS, STEADY_LOAD_FACTOR,
    },
    estimates::RecentMinimum,
    groups::{Delays, GroupLoad, ShardLoad},
    queue::QueuedRow,
    rows::{Batch, PendingRows, Stage},
};
pub use self::{
    constants::SILENT_BANK_MS,
    estimates::StageRate,
    groups::GroupSupply,
    queue::{RowClass, RowDemand},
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
}

impl Refusal {
    /// Every reason.
    pub const ALL: [Self; 4] = [Self::Cutoff, Self::Memory, Self::NoGroup, Self::Backlog];

    /// Returns the `reason` of `bulwark_ledger_refused_jobs_total`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Cutoff => "past_cutoff",
            Self::Memory => "memory",
            Self::NoGroup => "no_candidate",
            Self::Backlog => "backlog",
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

/// The pending rows of one leader's term, by a key `K` of its owner.
pub struct Scheduler<K> {
    rows: PendingRows<K>,
    /// The new rows whose wait has not been predicted.
    unreviewed_keys: Vec<K>,
    backlog: Option<Backlog>,
    /// The last network time that no queue has raised.
    unloaded_network_ms: f64,
    collection_delay: RecentMinimum,
    vote_delay: RecentMinimum,
    commit_delay: RecentMinimum,
    /// The last batch of each group.
    last_batches: BTreeMap<GroupId, Batch>,
    /// The interval that the banks of the last batch need.
    base_interval_ms: f64,
    overloaded_until: Timestamp,
    decisions: Vec<Decision<K>>,
    now: Timestamp,
    next_timeout: Option<Timestamp>,
}

impl<K> Default for Scheduler<K> {
    fn default() -> Self {
        Self {
            rows: PendingRows::default(),
            unreviewed_keys: Vec::new(),
            backlog: None,
            unloaded_network_ms: 0.0,
            collection_delay: RecentMinimum::default(),
            vote_delay: RecentMinimum::default(),
            commit_delay: RecentMinimum::default(),
            last_batches: BTreeMap::new(),
            base_interval_ms: 0.0,
            overloaded_until: Timestamp::default(),
            decisions: Vec::new(),
            now: Timestamp::default(),
            next_timeout: None,
        }
    }
}

impl<K: Copy + Ord> Scheduler<K> {
    /// Queues a row. A known `key` first leaves its batch. A refusal comes from [`Self::poll_decisions`].
    pub fn enqueue_row(&mut self, key: K, demand: RowDemand, now: Timestamp) {
        self.advance_time(now);
        if demand.class == RowClass::New {
            if !self.rows.has_memory(demand.bank) {
                return self.refuse_row(key, Refusal::Memory);
            }
            self.unreviewed_keys.push(key);
        }
        self.rows.insert_row(key, demand, Stage::QueuedSince(now));
    }

    /// Records that a row waits only for banks that are down, late, or silent for [`SILENT_BANK_MS`]. It holds
    /// no capacity until it is ready, so that a dead bank causes no overload.
    pub fn suspend_row(&mut self, key: K, now: Timestamp) {
        if let Some(demand) = self.end_collection(key, now)
            && let Some(backlog) = &mut self.backlog
        {
            backlog.record_suspension(demand.block_count);
        }
    }

    fn end_collection(&mut self, key: K, now: Timestamp) -> Option<RowDemand> {
        self.advance_time(now);
        let (demand, Stage::Collecting(batch)) = self.rows.get_row(key)? else {
            return None;
        };
        (self.collection_delay).add_sample(now.get_ms_since(batch.formed_at), now);
        self.rows.insert_row(key, demand, Stage::Suspended(batch));
        Some(demand)
    }

    /// Records that a row has its votes. It gets a [`Decision::Lease`] as soon as its group can take it.
    pub fn mark_ready(&mut self, key: K, now: Timestamp) {
        self.end_collection(key, now);
        if let Some((demand, Stage::Suspended(batch))) = self.rows.get_row(key) {
            (self.vote_delay).add_sample(now.get_ms_since(batch.formed_at), now);
            self.rows.insert_row(key, demand, Stage::Ready(batch));
        }
    }

    /// Removes a row that ends without a lease.
    pub fn remove_row(&mut self, key: K) {
        self.rows.remove_row(key);
    }

    /// Records that a lease has committed, `duration_ms` after its proposal.
    pub fn record_commit(&mut self, duration_ms: u64, now: Timestamp) {
        self.commit_delay.add_sample(duration_ms, now);
    }

    /// Returns the number of rows that wait for a batch.
    pub fn count_queued_rows(&self) -> usize {
        self.rows.queue.count_rows()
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
        let mut load = self.measure_load(groups);
        self.lease_ready_rows(&mut load);
        for (index, supply) in groups.iter().enumerate() {
            let reservation = self.rows.get_reservation(supply.group);
            load.add_rows(index, reservation.row_count, reservation.block_count);
        }
        let required_times_ms = (0..groups.len()).map(|index| load.compute_required_ms(index));
        let required_ms = required_times_ms.reduce(f64::min).unwrap_or(0.0);
        loop {
            let leading_rows = self.refuse_leading_rows(groups, &is_permitted, required_ms);
            if !self.form_batch(&leading_rows, &mut load, &is_permitted) {
                break;
            }
        }
        self.review_new_rows(&load, required_ms);
        std::mem::take(&mut self.decisions)
    }

    fn measure_load(&mut self, groups: &[GroupSupply]) -> ShardLoad {
        let delays = Delays {
            collection_ms: self.collection_delay.get_delay_ms(self.now),
            vote_ms: self.vote_delay.get_delay_ms(self.now),
            commit_ms: self.commit_delay.get_delay_ms(self.now),
        };
        let network_ms = delays.compute_network_ms();
        // A delay that rises with the load is a queue, and one that rises without it is the network's.
        let lasting_rate: f64 = (groups.iter())
            .map(|supply| supply.rate.compute_lasting_throughput(self.now))
            .sum();
        let is_overloaded = self.is_overloaded(self.now);
        let is_steady = !is_overloaded
            && self.rows.queue.compute_arrival_rate() <= STEADY_LOAD_FACTOR * lasting_rate;
        if is_steady || self.unloaded_network_ms == 0.0 || network_ms < self.unloaded_network_ms {
            self.unloaded_network_ms = network_ms;
        }
        ShardLoad::new(
            groups,
            delays,
            self.unloaded_network_ms,
            is_overloaded,
            self.now,
        )
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.now, now));
        if elapsed_ms > 0 {
            self.rows.queue.advance_time(now);
            if let Some(backlog) = &mut self.backlog {
                backlog.advance_time(elapsed_ms);
            }
        }
    }

    fn request_poll(&mut self, time: Timestamp) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |other| other.min(time)));
    }

    fn refuse_row(&mut self, key: K, refusal: Refusal) {
        self.rows.remove_row(key);
        self.decisions.push(Decision::Refuse(key, refusal));
        if refusal == Refusal::Backlog {
            self.overloaded_until = self.now.add_ms(MEMORY_MS as u64);
        }
    }

    /// Ready rows wait only if they were suspended, or their group has lost capacity. Those of a group that cannot
    /// take them at all are proposed, so that the ledger's refusal moves them to another batch.
    fn lease_ready_rows(&mut self, load: &mut ShardLoad) {
        let (mut leases, mut late_keys) = (BTreeMap::<Batch, Vec<K>>::new(), Vec::new());
        let (mut full_groups, mut leased_block_count) = (Vec::new(), 0);
        for (key, demand, batch) in self.rows.list_ready_rows() {
            let index = load
                .groups
                .iter()
                .map(|group| &group.supply)
                .position(|supply| {
                    supply.group == batch.group
                        && supply.is_available
                        && supply.can_supply(demand.block_count)
                });
            if let Some(index) = index {
                let remaining_ms = demand.cutoff.get_ms_since(self.now) as f64;
                if demand.class != RowClass::Saved
                    && remaining_ms <= load.groups[index].compute_required_ms()
                {
                    late_keys.push(key);
                    continue;
                }
                if full_groups.contains(&index) {
                    continue;
                }
                if !load.can_take_rows(index, 1, demand.block_count) {
                    full_groups.push(index);
                    continue;
                }
                load.add_rows(index, 1, demand.block_count);
                leased_block_count += demand.block_count;
            }
            leases.entry(batch).or_default().push(key);
        }
        if let Some(backlog) = &mut self.backlog {
            let stocks = load
                .groups
                .iter()
                .map(|group| group.supply.stock_block_count);
            backlog.record_poll(stocks.fold(0, u64::saturating_add), leased_block_count);
        }
        if !full_groups.is_empty() {
            self.request_poll(self.now.add_ms(MAX_INTERVAL_MS as u64));
        }
        (late_keys.into_iter()).for_each(|key| self.refuse_row(key, Refusal::Cutoff));
        for (Batch { group, .. }, rows) in leases {
            rows.iter().for_each(|&key| self.rows.remove_row(key));
            self.decisions.push(Decision::Lease { group, rows });
        }
    }

    /// Refuses leading rows until each has a group and `required_ms` left, and returns them.
    fn refuse_leading_rows(
        &mut self,
        groups: &[GroupSupply],
        is_permitted: impl Fn(K, GroupId) -> bool,
        required_ms: f64,
    ) -> Vec<QueuedRow<K>> {
        loop {
            let (rows, decision_count) =
                (self.rows.queue.list_leading_rows(), self.decisions.len());
            for row in rows
                .iter()
                .filter(|row| row.demand.class != RowClass::Saved)
            {
                let can_supply = |supply: &GroupSupply| {
                    supply.can_supply(row.demand.block_count) && is_permitted(row.key, supply.group)
                };
                let last_start = row.demand.cutoff.subtract_ms(required_ms as u64);
                let wait_end = row.compute_wait_end();
                if last_start <= self.now {
                    self.refuse_row(row.key, Refusal::Cutoff);
                } else if !groups.iter().any(can_supply) {
                    self.refuse_row(row.key, Refusal::NoGroup);
                } else if wait_end <= self.now {
                    self.refuse_row(row.key, Refusal::Backlog);
                } else {
                    self.request_poll(last_start.min(wait_end));
                }
            }
            if self.decisions.len() == decision_count {
                return rows;
            }
        }
    }

    /// Returns the index of the least utilized group that can take a leading row. A row that none can take
    /// keeps one for itself, or smaller rows would use up each new block.
    fn select_group(
        &self,
        leading_rows: &[QueuedRow<K>],
        load: &ShardLoad,
        is_eligible: impl Fn(&QueuedRow<K>, GroupId, f64) -> bool,
    ) -> Option<usize> {
        let mut indexes =
            Vec::from_iter((0..load.groups.len()).filter(|&index| load.can_take_rows(index, 1, 1)));
        indexes.sort_by_cached_key(|&index| {
            let group = &load.groups[index];
            (
                group.measure_utilization().to_bits(),
                self.last_batches.get(&group.supply.group),
            )
        });
        for row in leading_rows {
            let is_candidate = |&index: &usize| {
                let supply = &load.groups[index].supply;
                supply.can_supply(row.demand.block_count)
                    && is_eligible(row, supply.group, load.compute_required_ms(index))
            };
            let mut candidates = indexes.iter().copied().filter(is_candidate).peekable();
            let reserved_index = candidates.peek().copied();
            if let Some(index) =
                candidates.find(|&index| load.can_take_rows(index, 1, row.demand.block_count))
            {
                return Some(index);
            }
            indexes.retain(|&index| Some(index) != reserved_index);
        }
        None
    }

    /// Returns when the next batch for a group is due. Each batch costs every bank a wake-up and an fsync, so the
    /// interval grows with the load, unless the batch cannot grow.
    fn compute_batch_time(
        &self,
        load: &ShardLoad,
        group_index: usize,
        call_count: usize,
    ) -> Timestamp {
        let (row_count, block_count) = (
            self.rows.queue.count_rows() as u64,
            self.rows.queue.count_blocks(),
        );
        let (group, row_block_count) = (&load.groups[group_index], block_count / row_count);
        let full_row_count = load.count_full_batch_rows(group_index, row_block_count);
        let has_full_queue = row_count >= full_row_count;
        let is_full = has_full_queue
            && load.can_take_rows(
                group_index,
                full_row_count,
                full_row_count * row_block_count,
            );
        // Rows that wait for capacity anyway also wait until a group has room for a full batch.
        let usage = if has_full_queue
            && (self.is_overloaded(self.now)
                || group.measure_stock_usage() > group.window.measure_usage())
        {
            1.0
        } else {
            group.measure_utilization()
        };
        let rotation_ms = MAX_INTERVAL_MS.min(2.0 * QUEUE_MS / load.groups.len() as f64);
        // A slow bank must not delay the rows that name a few others.
        let width = (INTERVAL_MS_PER_BANK * call_count as f64 / BASE_INTERVAL_MS).min(1.0);
        let interval_ms = (self.base_interval_ms)
            .max(width * load.delays.vote_ms / CONCURRENT_BATCH_COUNT)
            .max(rotation_ms * usage.powi(2))
            .min(MAX_INTERVAL_MS);
        match self.last_batches.values().max() {
            Some(batch) if !is_full => batch.formed_at.add_ms(interval_ms as u64),
            _ => self.now,
        }
    }

    /// Forms one batch if it is due, and returns whether it did.
    fn form_batch(
        &mut self,
        leading_rows: &[QueuedRow<K>],
        load: &mut ShardLoad,
        is_permitted: impl Fn(K, GroupId) -> bool,
    ) -> bool {
        if leading_rows.is_empty() {
            return false;
        }
        let now = self.now;
        let is_eligible = |row: &QueuedRow<K>, group, required_ms: f64| {
            (row.demand.class == RowClass::Saved
                || row.demand.cutoff.get_ms_since(now) as f64 > required_ms)
                && is_permitted(row.key, group)
        };
        let Some(index) = self.select_group(leading_rows, load, is_eligible) else {
            self.backlog.get_or_insert(Backlog::new(now));
            self.request_poll(now.add_ms(MAX_INTERVAL_MS as u64));
            return false;
        };
        let call_counts = leading_rows.iter().map(|row| row.demand.contributor_count);
        let due_at = self.compute_batch_time(load, index, call_counts.sum());
        if now < due_at {
            self.request_poll(due_at);
            return false;
        }
        let (group, required_ms) = (
            load.groups[index].supply.group,
            load.compute_required_ms(index),
        );
        let try_add = |demand: &RowDemand| {
            let fits = load.can_take_rows(index, 1, demand.block_count);
            if fits {
                load.add_rows(index, 1, demand.block_count);
            }
            fits
        };
        let rows =
            (self.rows.queue).take_batch(|row| is_eligible(row, group, required_ms), try_add);
        self.start_collection(group, &rows);
        true
    }

    fn start_collection(&mut self, group: GroupId, rows: &[QueuedRow<K>]) {
        let batch = Batch {
            sequence: self
                .last_batches
                .values()
                .max()
                .map_or(0, |batch| batch.sequence + 1),
            group,
            formed_at: self.now,
        };
        self.last_batches.insert(group, batch);
        for row in rows {
            self.rows
                .insert_row(row.key, row.demand, Stage::Collecting(batch));
        }
        let call_count: usize = rows.iter().map(|row| row.demand.contributor_count).sum();
        self.base_interval_ms = BASE_INTERVAL_MS.min(INTERVAL_MS_PER_BANK * call_count as f64);
        // `review_new_rows` ends the backlog if this poll leaves no new row.
        self.backlog.get_or_insert(Backlog::new(self.now));
        let rows = rows.iter().map(|row| row.key).collect();
        self.decisions.push(Decision::Collect { group, rows });
    }

    /// Refuses the new rows that the backlog would delay too long. Each is reviewed once, so a 429 comes early.
    fn review_new_rows(&mut self, load: &ShardLoad, required_ms: f64) {
        if !self.rows.queue.has_new_rows() {
            self.backlog = None;
            self.unreviewed_keys.clear();
        }
        let Some(backlog) = self.backlog else {
            return;
        };
        let observation_end = backlog.compute_observation_end(self.unloaded_network_ms);
        if self.now < observation_end {
            return self.request_poll(observation_end);
        }
        // A stall drains nothing, and a window that still grows drains less than the capacity.
        let (group_count, now) = (load.groups.len() as f64, self.now);
        let lasting_rate: f64 = (load.groups.iter())
            .map(|group| group.supply.rate.compute_lasting_throughput(now))
            .sum();
        let stock_usage = load
            .groups
            .iter()
            .map(GroupLoad::measure_stock_usage)
            .sum::<f64>()
            / group_count;
        let weight = if self.is_overloaded(now) {
            0.0
        } else {
            (2.0 - 2.0 * stock_usage).min(1.0)
        };
        let is_steady = self.rows.queue.compute_arrival_rate() <= MAX_GROWTH_FACTOR * lasting_rate;
        let factor_after_stall = if is_steady {
            MAX_GROWTH_FACTOR
        } else {
            load.growth_factor
        };
        let predict_supply = |time_ms: f64| {
            let factor = (weight * load.growth_factor).max(1.0);
            backlog
                .predict_supply(factor * time_ms)
                .max(weight * factor_after_stall * lasting_rate * time_ms)
        };
        while let Some(key) = self.unreviewed_keys.pop() {
            if let Some((demand, _)) = self.rows.get_row(key) {
                let slack_ms = demand.cutoff.get_ms_since(self.now) as f64 - required_ms;
                if !self
                    .rows
                    .queue
                    .review_row(key, &demand, slack_ms, predict_supply)
                {
                    self.refuse_row(key, Refusal::Backlog);
                }
            }
        }
    }
}
