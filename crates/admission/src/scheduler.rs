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

use bulwark_types::{batch::MAX_ROW_COUNT, ids::GroupId, time::Timestamp};

use self::{
    backlog::Backlog,
    constants::{
        BASE_INTERVAL_MS, COLLECTION_TARGET_MS, CONCURRENT_BATCH_COUNT, INITIAL_CONTRIBUTION_COUNT,
        INTERVAL_MS_PER_BANK, MAX_INTERVAL_MS, MAX_WAIT_FRACTION, MEMORY_MS,
        PREDICTED_WAIT_FRACTION,
    },
    estimates::RecentMinimum,
    groups::{Delays, GroupWindow},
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
        /// Between 1 and [`MAX_ROW_COUNT`] rows.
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
    backlog: Backlog,
    collection_rate: StageRate,
    collection_delay: RecentMinimum,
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
            backlog: Backlog::default(),
            collection_rate: StageRate::default(),
            collection_delay: RecentMinimum::default(),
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
        if let Some((demand, Stage::Collecting(batch))) = self.rows.get_row(key) {
            let duration_ms = now.get_ms_since(batch.formed_at);
            (self.collection_rate).record_result(demand.contributor_count as u64, duration_ms, now);
            self.rows.insert_row(key, demand, Stage::Suspended(batch));
        }
    }

    /// Records that a row has its votes. It gets a [`Decision::Lease`] as soon as its group can take it.
    pub fn mark_ready(&mut self, key: K, now: Timestamp) {
        self.suspend_row(key, now);
        if let Some((demand, Stage::Suspended(batch))) = self.rows.get_row(key) {
            (self.collection_delay).add_sample(now.get_ms_since(batch.formed_at), now);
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
        let delays = Delays {
            collection_ms: self
                .collection_delay
                .get_delay_ms(now)
                .min(COLLECTION_TARGET_MS),
            commit_ms: self.commit_delay.get_delay_ms(now),
        };
        let mut windows =
            Vec::from_iter((groups.iter()).map(|&supply| GroupWindow::new(supply, delays, now)));
        self.lease_ready_rows(&mut windows);
        for window in &mut windows {
            let reservation = self.rows.get_reservation(window.supply.group);
            window.add_rows(reservation.row_count, reservation.block_count);
        }
        let required_ms = delays.collection_ms
            + (windows.iter().map(GroupWindow::compute_required_ms))
                .reduce(f64::min)
                .unwrap_or(0.0);
        loop {
            let leading_rows = self.refuse_leading_rows(groups, &is_permitted, required_ms);
            if !self.form_batch(&leading_rows, &mut windows, &is_permitted, delays) {
                break;
            }
        }
        self.review_new_rows(required_ms);
        std::mem::take(&mut self.decisions)
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.now, now));
        if elapsed_ms > 0 {
            self.rows.queue.advance_time(elapsed_ms);
            self.backlog.advance_time(elapsed_ms);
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
    fn lease_ready_rows(&mut self, windows: &mut [GroupWindow]) {
        let (mut leases, mut late_keys) = (BTreeMap::<Batch, Vec<K>>::new(), Vec::new());
        let mut full_groups = Vec::new();
        for (key, demand, batch) in self.rows.list_ready_rows() {
            let window = windows.iter_mut().find(|window| {
                let supply = &window.supply;
                supply.group == batch.group
                    && supply.is_available
                    && supply.can_supply(demand.block_count)
            });
            if let Some(window) = window {
                let remaining_ms = demand.cutoff.get_ms_since(self.now) as f64;
                if demand.class != RowClass::Saved && remaining_ms <= window.compute_required_ms() {
                    late_keys.push(key);
                    continue;
                }
                if full_groups.contains(&batch.group) {
                    continue;
                }
                if !window.can_take_row(demand.block_count) {
                    full_groups.push(batch.group);
                    continue;
                }
                window.add_rows(1, demand.block_count);
            }
            self.backlog.record_lease(demand.block_count);
            leases.entry(batch).or_default().push(key);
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
                let wait_end = row.compute_wait_end(MAX_WAIT_FRACTION);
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

    /// Returns the index of the least utilized window that can take a leading row. A row that none can take
    /// keeps one for itself, or smaller rows would use up each new block.
    fn select_window(
        &self,
        leading_rows: &[QueuedRow<K>],
        windows: &[GroupWindow],
        is_eligible: impl Fn(&QueuedRow<K>, GroupId, f64) -> bool,
    ) -> Option<usize> {
        let mut indexes =
            Vec::from_iter((0..windows.len()).filter(|&index| windows[index].can_take_row(1)));
        indexes.sort_by_cached_key(|&index| {
            let window = &windows[index];
            (
                window.measure_utilization().to_bits(),
                self.last_batches.get(&window.supply.group),
            )
        });
        for row in leading_rows {
            let mut candidates = indexes
                .iter()
                .copied()
                .filter(|&index| {
                    let window = &windows[index];
                    window.supply.can_supply(row.demand.block_count)
                        && is_eligible(row, window.supply.group, window.compute_required_ms())
                })
                .peekable();
            let reserved_index = candidates.peek().copied();
            if let Some(index) =
                candidates.find(|&index| windows[index].can_take_row(row.demand.block_count))
            {
                return Some(index);
            }
            indexes.retain(|&index| Some(index) != reserved_index);
        }
        None
    }

    /// Returns when the next batch for `window` is due. Each batch costs every bank a wake-up and an fsync, so the
    /// interval grows with the load, unless the batch cannot grow.
    fn compute_batch_time(
        &self,
        window: &GroupWindow,
        delays: Delays,
        can_collect_full_batch: bool,
    ) -> Timestamp {
        let (row_count, block_count) =
            (self.rows.queue.count_rows(), self.rows.queue.count_blocks());
        let full_block_count = block_count * MAX_ROW_COUNT as u64 / row_count as u64;
        let is_full = (row_count >= MAX_ROW_COUNT
            && can_collect_full_batch
            && window.can_take_rows(MAX_ROW_COUNT as u64, full_block_count))
            || window.is_filled_by(row_count as u64, block_count);
        let interval_ms = (self.base_interval_ms)
            .max(delays.collection_ms / CONCURRENT_BATCH_COUNT)
            .max(MAX_INTERVAL_MS * window.measure_utilization().powi(2))
            .min(MAX_INTERVAL_MS);
        match self.last_batches.values().max() {
            Some(batch) if !is_full && batch.formed_at <= self.now => {
                batch.formed_at.add_ms(interval_ms as u64)
            }
            _ => self.now,
        }
    }

    /// Forms one batch if it is due, and returns whether it did.
    fn form_batch(
        &mut self,
        leading_rows: &[QueuedRow<K>],
        windows: &mut [GroupWindow],
        is_permitted: impl Fn(K, GroupId) -> bool,
        delays: Delays,
    ) -> bool {
        let now = self.now;
        if leading_rows.is_empty() {
            return false;
        }
        let is_eligible = |row: &QueuedRow<K>, group, required_ms: f64| {
            let remaining_ms = row.demand.cutoff.get_ms_since(now) as f64;
            (row.demand.class == RowClass::Saved
                || remaining_ms > delays.collection_ms + required_ms)
                && is_permitted(row.key, group)
        };
        let collection_ms = self.collection_rate.compute_duration_ms(now);
        let mut free_contribution_count = (self.collection_rate)
            .compute_window(COLLECTION_TARGET_MS, collection_ms, now)
            .max(INITIAL_CONTRIBUTION_COUNT)
            - self.rows.get_contribution_count() as f64;
        let index = self.select_window(leading_rows, windows, is_eligible);
        let Some(window) =
            (index.filter(|_| free_contribution_count > 0.0)).map(|index| &mut windows[index])
        else {
            self.backlog.record_start(now);
            self.request_poll(now.add_ms(MAX_INTERVAL_MS as u64));
            return false;
        };
        let full_contribution_count = MAX_ROW_COUNT * leading_rows[0].demand.contributor_count;
        let due_at = self.compute_batch_time(
            window,
            delays,
            free_contribution_count >= full_contribution_count as f64,
        );
        if now < due_at {
            self.request_poll(due_at);
            return false;
        }
        let (group, required_ms) = (window.supply.group, window.compute_required_ms());
        let try_add = |demand: &RowDemand| {
            let fits = free_contribution_count > 0.0 && window.can_take_row(demand.block_count);
            if fits {
                free_contribution_count -= demand.contributor_count as f64;
                window.add_rows(1, demand.block_count);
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
        self.backlog.record_start(self.now);
        let rows = rows.iter().map(|row| row.key).collect();
        self.decisions.push(Decision::Collect { group, rows });
    }

    /// Refuses the new rows that the backlog would delay too long. Each is reviewed once, so a 429 comes early.
    fn review_new_rows(&mut self, required_ms: f64) {
        if !self.rows.queue.has_new_rows() {
            self.backlog.record_end();
            self.unreviewed_keys.clear();
        }
        let Some(blocks_per_ms) = self.backlog.compute_blocks_per_ms(self.now) else {
            if let Some(time) = self.backlog.get_observation_end() {
                self.request_poll(time);
            }
            return;
        };
        while let Some(key) = self.unreviewed_keys.pop() {
            let Some((demand, _)) = self.rows.get_row(key) else {
                continue;
            };
            let remaining_ms = demand.cutoff.get_ms_since(self.now) as f64;
            let wait_ms = (MAX_WAIT_FRACTION * remaining_ms).min(remaining_ms - required_ms)
                * (PREDICTED_WAIT_FRACTION / MAX_WAIT_FRACTION);
            let block_count = (self.rows.queue).predict_preceding_blocks(key, &demand, wait_ms);
            if block_count.is_some_and(|count| count > blocks_per_ms * wait_ms) {
                self.refuse_row(key, Refusal::Backlog);
            }
        }
    }
}
