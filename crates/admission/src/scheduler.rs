//! The leader's scheduler: which rows start a batch, when, for which group, and which get 429.
//!
//! Invariant: work waits here, where it can still be refused. A row enters a batch only within the windows
//! of what the shard and its group have proven to finish in time.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{ids::GroupId, time::Timestamp};

use crate::{
    background::{BackgroundQueue, ForegroundDelay},
    commits::CommitDelays,
    constants::{
        BASE_DELAY_DRIFT, BASE_INTERVAL_MS, CONCURRENT_BATCH_COUNT, FULL_SHARE_MS,
        INTERVAL_FRACTION, INTERVAL_MS_PER_BANK, MARGIN_FACTOR, MAX_BASE_DELAY_MS, MAX_INTERVAL_MS,
        MAX_PACING_MS, MAX_TARGET_MS, MEMORY_MS, MIN_BACKGROUND_BATCH_ROW_COUNT, MIN_QUEUE_MS,
        OUTAGE_MS, ROTATION_MS, SMOOTHING_MS, STEADY_LOAD_FACTOR, TAKEOVER_LOAD_FACTOR,
    },
    estimates::{RecentMinimum, compute_decay},
    forecast::Forecaster,
    groups::{Delays, GroupSupply, LoadState, ShardLoad, estimate_generation_ms},
    pipeline::{Pipeline, Results},
    queue::{FairQueue, Outlook, QueuedRow, RowClass, RowDemand},
    rows::{Batch, PendingRows, Stage},
    vote_latency::Collection,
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
    /// The time before its cut-off that a ready row needs, at the fastest group.
    pub lease_ms: f64,
}

/// The pending rows of one leader's term, by a key `K` of its owner.
pub struct Scheduler<K> {
    rows: PendingRows<K>,
    background: BackgroundQueue<K>,
    foreground_delay: ForegroundDelay,
    /// The new rows whose wait has not been predicted.
    unreviewed_keys: Vec<K>,
    forecaster: Forecaster,
    pipeline: Pipeline,
    /// Each group's finished blocks at the last poll.
    finished_block_counts: BTreeMap<GroupId, u64>,
    /// The blocks that have been suspended since then, less those that have recently resumed and will finish again.
    suspended_block_count: f64,
    /// The blocks of the rows that contributors have refused since the last poll.
    refused_block_count: u64,
    /// When this leader has taken over a shard with results.
    takeover_time: Option<Timestamp>,
    collection_delay: RecentMinimum,
    commits: CommitDelays,
    /// The shortest collection, with a slow increase.
    base_collection_ms: f64,
    /// The last batch of each group.
    last_batches: BTreeMap<GroupId, Batch>,
    /// The interval that the banks of the last batch need.
    base_interval_ms: f64,
    /// The shards that send batches to the same agents, with this one.
    shard_count: usize,
    /// No batch starts before this time.
    paced_until: Timestamp,
    overloaded_until: Timestamp,
    status: SchedulerStatus,
    decisions: Vec<Decision<K>>,
    now: Timestamp,
    next_timeout: Option<Timestamp>,
}

impl<K> Default for Scheduler<K> {
    fn default() -> Self {
        Self {
            rows: PendingRows::default(),
            background: BackgroundQueue::default(),
            foreground_delay: ForegroundDelay::default(),
            unreviewed_keys: Vec::new(),
            forecaster: Forecaster::default(),
            pipeline: Pipeline::default(),
            finished_block_counts: BTreeMap::new(),
            suspended_block_count: 0.0,
            refused_block_count: 0,
            takeover_time: None,
            collection_delay: RecentMinimum::default(),
            commits: CommitDelays::default(),
            base_collection_ms: f64::INFINITY,
            last_batches: BTreeMap::new(),
            base_interval_ms: 0.0,
            shard_count: 1,
            paced_until: Timestamp::default(),
            overloaded_until: Timestamp::default(),
            status: SchedulerStatus::default(),
            decisions: Vec::new(),
            now: Timestamp::default(),
            next_timeout: None,
        }
    }
}

impl<K: Copy + Ord> Scheduler<K> {
    /// Spaces the batches so that `shard_count` shards together call an agent no more often than one would.
    pub fn set_shard_count(&mut self, shard_count: usize) {
        self.shard_count = shard_count;
    }

    /// Queues a row. A known `key` first leaves its batch. A refusal comes from [`Self::poll_decisions`].
    pub fn enqueue_row(&mut self, key: K, demand: RowDemand, now: Timestamp) {
        self.advance_time(now);
        self.background.remove_row(key);
        if demand.class == RowClass::Background {
            self.rows.remove_row(key);
            if !self.background.try_insert_row(key, demand, now) {
                self.refuse_row(key, Refusal::Background);
            }
            return;
        }
        if demand.class == RowClass::New {
            if !self.rows.has_memory(demand.bank) {
                return self.refuse_row(key, Refusal::Memory);
            }
            self.unreviewed_keys.push(key);
        }
        self.rows
            .insert_row(key, demand, Stage::QueuedSince(now, None));
    }

    /// Records that a row waits only for banks that are down, late, or silent for [`crate::SILENT_BANK_MS`]. It holds
    /// no capacity until it is ready, so that a dead bank causes no overload.
    pub fn suspend_row(&mut self, key: K, now: Timestamp) {
        self.advance_time(now);
        if let Some((demand, Stage::Collecting(batch))) = self.rows.get_row(key) {
            self.rows.insert_row(key, demand, Stage::Suspended(batch));
            self.suspended_block_count += demand.block_count as f64;
            self.forecaster.record_production(demand.block_count);
        }
    }

    /// Records that a row has its votes. It gets a [`Decision::Lease`] as soon as its group can take it.
    pub fn mark_ready(&mut self, key: K, now: Timestamp) {
        self.advance_time(now);
        let (demand, batch, stage) = match self.rows.get_row(key) {
            Some((demand, Stage::Collecting(batch))) => (demand, batch, Stage::Ready(batch)),
            Some((demand, Stage::Suspended(batch))) => {
                self.suspended_block_count -= demand.block_count as f64;
                // Any number of rows can be suspended, so those that can wait pass the queue again.
                match demand.cutoff.get_ms_since(now) > FULL_SHARE_MS {
                    true => (demand, batch, Stage::QueuedSince(now, Some(batch))),
                    false => (demand, batch, Stage::Resumed(batch)),
                }
            }
            _ => return,
        };
        let duration_ms = now.get_ms_since(batch.formed_at);
        self.pipeline.record_collection(duration_ms, now);
        // A suspended row holds no capacity, so its delay needs no allowance.
        if let Stage::Ready(_) = stage {
            let collection = Collection {
                extra_ms: duration_ms as f64 - self.base_collection_ms,
                block_count: demand.block_count,
                throughput: self.pipeline.measure_throughput(now),
                smoothed_throughput: self.pipeline.get_smoothed_throughput(),
                may_limit_shard: self.is_overloaded(now) && !self.commits.has_standing_queue(now),
            };
            self.pipeline.vote_latency.add_sample(&collection, now);
        }
        self.collection_delay.add_sample(duration_ms, now);
        self.base_collection_ms = self.base_collection_ms.min(duration_ms as f64);
        self.rows.insert_row(key, demand, stage);
    }

    /// Removes a row that ends without a lease. No later decision concerns it, even if it has been refused.
    pub fn remove_row(&mut self, key: K) {
        self.rows.remove_row(key);
        self.background.remove_row(key);
        (self.decisions)
            .retain(|decision| !matches!(decision, Decision::Refuse(other, _) if *other == key));
    }

    /// Removes a row that a contributor has refused. During an overload it counts as throughput, since it was paced like
    /// any other. Otherwise it proves no capacity.
    pub fn finish_refused_row(&mut self, key: K) {
        if let Some((demand, Stage::Collecting(_))) = self.rows.get_row(key)
            && self.is_overloaded(self.now)
        {
            self.refused_block_count += demand.block_count;
            self.forecaster.record_production(demand.block_count);
        }
        self.remove_row(key);
    }

    /// Records that a lease has committed, `duration_ms` after its proposal.
    pub fn record_commit(&mut self, duration_ms: u64, now: Timestamp) {
        self.advance_time(now);
        self.pipeline.capacity.record_progress(now);
        // The sample of a stall would refuse the very rows whose commits could correct it.
        if duration_ms as f64 <= MAX_TARGET_MS {
            self.commits.add_sample(duration_ms, now);
        } else {
            self.pipeline.capacity.record_stall_end(now);
        }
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
        self.record_results(groups);
        if self.pipeline.capacity.is_after_stall() {
            self.commits.clear_queue();
        }
        let delays = self.measure_delays();
        let mut load = ShardLoad::new(groups, &self.pipeline, self.classify_load(), delays, now);
        self.lease_ready_rows(&mut load);
        for (index, supply) in groups.iter().enumerate() {
            let reservation = self.rows.get_reservation(supply.group);
            load.add_rows(index, reservation.row_count, reservation.block_count);
        }
        self.release_background_rows(&load, &is_permitted);
        let required_times_ms = (0..groups.len()).map(|index| load.compute_required_ms(index));
        let mut required_ms = required_times_ms.reduce(f64::min).unwrap_or(0.0);
        self.rows.queue.set_required_ms(required_ms);
        // A long delay can end at any time, so it refuses no row that can still wait.
        required_ms = required_ms.min(match load.state {
            LoadState::Overloaded => MAX_BASE_DELAY_MS,
            LoadState::Steady | LoadState::Rising => self.pipeline.get_base_delay_ms(now),
        });
        loop {
            let leading_rows = self.refuse_leading_rows(&load, &is_permitted, required_ms);
            if !self.form_batch(&leading_rows, &mut load, &is_permitted) {
                break;
            }
        }
        (self.pipeline).record_blocks(Results::default(), load.window.block_count, now);
        self.review_new_rows(&load, required_ms);
        self.status = SchedulerStatus {
            window_row_count: load.window.estimate_max_rows(),
            delay_ms: self.pipeline.measure_delay_ms(now),
            lease_ms: (load.groups.iter().map(|group| group.required_ms))
                .reduce(f64::min)
                .unwrap_or(0.0),
        };
        std::mem::take(&mut self.decisions)
    }

    /// Moves background rows to the queue while there is spare capacity, and refuses those that have waited too long.
    fn release_background_rows(
        &mut self,
        load: &ShardLoad,
        is_permitted: impl Fn(K, GroupId) -> bool,
    ) {
        let (now, foreground) = (self.now, &mut self.foreground_delay);
        let delay_ms = self.pipeline.get_recent_delay_ms(now);
        if delay_ms > 0.0 {
            foreground.add_sample(delay_ms, now);
        }
        if self.background.is_empty() {
            return;
        }
        let throughput = match foreground.needs_pause(now) {
            true => 0.0,
            false => self.pipeline.get_smoothed_throughput(),
        };
        let window = load.compute_background_window(foreground.get_delay_ms(), throughput);
        let spare_count = window - load.window.block_count as f64;
        // A whole window in one batch would leave the other groups idle, and end at once.
        let share = window / load.groups.len() as f64;
        let has_room = |queue: &FairQueue<K>| {
            let block_count = queue.count_blocks() as f64;
            block_count < spare_count
                && (block_count < share || queue.count_rows() < MIN_BACKGROUND_BATCH_ROW_COUNT)
        };
        while load.state != LoadState::Overloaded
            && has_room(&self.rows.queue)
            && let Some((key, demand)) = self.background.take_next_row(|key| {
                let block_count =
                    self.rows.queue.count_blocks() + self.rows.count_suspended_blocks();
                (block_count as f64) < load.count_spare_stock(|group| is_permitted(key, group))
            })
        {
            if load.window.block_count + self.rows.queue.count_blocks() > 0 {
                self.foreground_delay.record_release(now);
            }
            let class = RowClass::New;
            self.enqueue_row(key, RowDemand { class, ..demand }, self.now);
        }
        for key in self.background.list_overdue_keys(self.now) {
            self.refuse_row(key, Refusal::Background);
        }
        self.request_poll(self.now.add_ms(MAX_INTERVAL_MS as u64));
    }

    fn measure_delays(&self) -> Delays {
        let (now, commits) = (self.now, &self.commits);
        let collection_ms = self.collection_delay.get_delay_ms(now);
        Delays {
            collection_ms,
            commit_ms: commits.recent.get_delay_ms(now),
            peak_commit_ms: commits.peak_ms,
            has_commit_queue: commits.has_queue(now),
            has_standing_commit_queue: commits.has_standing_queue(now),
            has_collection_queue: self.pipeline.vote_latency.get_latency_ms() == 0.0
                && collection_ms > MARGIN_FACTOR * self.base_collection_ms + MIN_QUEUE_MS,
            has_inherited_overload: self.has_inherited_overload(),
        }
    }

    /// Returns whether this leader has just taken over a shard that gets far more than it finishes.
    fn has_inherited_overload(&self) -> bool {
        (self.takeover_time).is_some_and(|time| self.now < time.add_ms(MEMORY_MS as u64))
            && self.rows.queue.compute_offered_rate()
                > TAKEOVER_LOAD_FACTOR * self.pipeline.proven_throughput
    }

    fn classify_load(&self) -> LoadState {
        let (queue, throughput) = (&self.rows.queue, self.pipeline.proven_throughput);
        // The rows that have waited for a new leader arrive at once.
        let outage_factor = OUTAGE_MS as f64 / SMOOTHING_MS
            * compute_decay(
                self.now
                    .get_ms_since(self.takeover_time.unwrap_or_default()),
                SMOOTHING_MS,
            );
        let has_steady_arrivals =
            queue.compute_arrival_rate() <= (STEADY_LOAD_FACTOR + outage_factor) * throughput;
        if self.is_overloaded(self.now) {
            LoadState::Overloaded
        } else if has_steady_arrivals
            && !self.has_inherited_overload()
            && queue.count_blocks() as f64 <= OUTAGE_MS as f64 * throughput
        {
            LoadState::Steady
        } else {
            LoadState::Rising
        }
    }

    fn record_results(&mut self, groups: &[GroupSupply]) {
        let is_first_poll = self.finished_block_counts.is_empty();
        // Under overload, a full link also makes banks silent, and their rows prove no throughput.
        let is_overloaded = self.is_overloaded(self.now) || self.has_inherited_overload();
        let suspended_count = self.suspended_block_count.max(0.0);
        self.suspended_block_count -= suspended_count;
        let mut results = Results {
            block_count: u64::from(!is_overloaded) * suspended_count as u64
                + std::mem::take(&mut self.refused_block_count),
            lease_ms: None,
        };
        let mut block_count = 0;
        for GroupSupply {
            group,
            rate,
            leased_block_count,
            ..
        } in groups
        {
            let previous_count =
                (self.finished_block_counts).insert(*group, rate.total_block_count);
            if let Some(count) = previous_count.filter(|&count| count < rate.total_block_count) {
                results.block_count += rate.total_block_count - count;
                results.lease_ms = results
                    .lease_ms
                    .into_iter()
                    .chain([rate.last_duration_ms])
                    .min();
            }
            block_count += leased_block_count + self.rows.get_reservation(*group).block_count;
        }
        self.pipeline.generation_ms = estimate_generation_ms(groups);
        (self.pipeline).record_blocks(results, block_count, self.now);
        if is_first_poll {
            let rates = groups
                .iter()
                .map(|supply| supply.rate.get_last_throughput());
            self.pipeline.proven_throughput = rates.sum();
            (self.pipeline.capacity).set_throughput(self.pipeline.proven_throughput, self.now);
            if self.pipeline.proven_throughput > 0.0 {
                self.takeover_time = Some(self.now);
            }
        }
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.now, now));
        if elapsed_ms > 0 {
            self.rows.queue.advance_time(now);
            self.commits.advance_time(elapsed_ms, now);
            self.base_collection_ms += BASE_DELAY_DRIFT * elapsed_ms as f64;
            self.suspended_block_count *= compute_decay(elapsed_ms, SMOOTHING_MS);
            (self.forecaster).advance_time(elapsed_ms, self.pipeline.measure_throughput(now));
        }
    }

    fn request_poll(&mut self, time: Timestamp) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |other| other.min(time)));
    }

    fn refuse_row(&mut self, key: K, refusal: Refusal) {
        if let Some((demand, _)) = self.rows.get_row(key) {
            self.rows.queue.record_refusal(&demand);
        }
        self.rows.remove_row(key);
        self.background.remove_row(key);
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
        for (key, demand, batch, was_suspended) in self.rows.list_ready_rows() {
            if let Some(index) = load.find_group(batch.group, demand.block_count) {
                let remaining_ms = demand.cutoff.get_ms_since(self.now) as f64;
                if demand.class != RowClass::Saved && remaining_ms <= load.groups[index].required_ms
                {
                    late_keys.push(key);
                    continue;
                }
                if full_groups.contains(&index) {
                    continue;
                }
                let has_kept_room = !was_suspended
                    && load.state == LoadState::Steady
                    && load.groups[index].free_block_count >= demand.block_count;
                if !has_kept_room && !load.can_take_rows(index, 1, demand.block_count) {
                    full_groups.push(index);
                    continue;
                }
                load.add_rows(index, 1, demand.block_count);
                leased_block_count += demand.block_count;
            }
            leases.entry(batch).or_default().push(key);
        }
        let stocks = (load.groups.iter()).map(|group| group.supply.stock_block_count);
        (self.forecaster).record_stock(stocks.fold(0, u64::saturating_add), leased_block_count);
        if !full_groups.is_empty() {
            self.request_poll(self.now.add_ms(MAX_INTERVAL_MS as u64));
        }
        (late_keys.into_iter()).for_each(|key| self.refuse_row(key, Refusal::Cutoff));
        self.start_leases(leases);
    }

    fn start_leases(&mut self, leases: BTreeMap<Batch, Vec<K>>) {
        for (Batch { group, .. }, rows) in leases {
            rows.iter().for_each(|&key| self.rows.remove_row(key));
            self.decisions.push(Decision::Lease { group, rows });
        }
    }

    /// Refuses leading rows until each has a group and `required_ms` left, and returns them.
    fn refuse_leading_rows(
        &mut self,
        load: &ShardLoad,
        is_permitted: impl Fn(K, GroupId) -> bool,
        required_ms: f64,
    ) -> Vec<QueuedRow<K>> {
        loop {
            let (rows, decision_count) =
                (self.rows.queue.list_leading_rows(), self.decisions.len());
            for row in &rows {
                if let Some(batch) = row.batch
                    && load
                        .find_group(batch.group, row.demand.block_count)
                        .is_none()
                {
                    self.start_leases([(batch, vec![row.key])].into());
                    continue;
                }
                if row.demand.class == RowClass::Saved {
                    continue;
                }
                let can_supply = |supply: &GroupSupply| {
                    (supply.can_supply(row.demand.block_count)
                        || self.has_recent_batch(supply.group))
                        && is_permitted(row.key, supply.group)
                };
                let last_start = row.demand.cutoff.subtract_ms(required_ms as u64);
                let wait_end = row.compute_wait_end();
                if last_start <= self.now {
                    self.refuse_row(row.key, Refusal::Cutoff);
                } else if row.batch.is_none()
                    && !load.groups.iter().any(|group| can_supply(&group.supply))
                {
                    self.refuse_row(row.key, Refusal::NoGroup);
                } else if wait_end <= self.now {
                    self.pipeline.proven_throughput = 0.0;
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

    /// Returns whether `group` has had a batch within [`MEMORY_MS`]. If it now has neither stock nor production, it
    /// is probably replacing a member or its coordinator.
    fn has_recent_batch(&self, group: GroupId) -> bool {
        (self.last_batches.get(&group))
            .is_some_and(|batch| self.now < batch.formed_at.add_ms(MEMORY_MS as u64))
    }

    /// Returns the index of the least utilized group that can take a leading row, and the rows before that one. A row
    /// that none can take keeps one for itself, or smaller rows would use up each new block.
    fn select_group<'a>(
        &self,
        leading_rows: &'a [QueuedRow<K>],
        load: &ShardLoad,
        is_eligible: impl Fn(&QueuedRow<K>, GroupId, f64) -> bool,
    ) -> Option<(usize, &'a [QueuedRow<K>])> {
        let mut indexes =
            Vec::from_iter((0..load.groups.len()).filter(|&index| load.can_take_rows(index, 1, 1)));
        indexes.sort_by_cached_key(|&index| {
            let group = &load.groups[index];
            (
                group.measure_utilization().to_bits(),
                self.last_batches.get(&group.supply.group),
            )
        });
        for (row_index, row) in leading_rows.iter().enumerate() {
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
                return Some((index, &leading_rows[..row_index]));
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
        leading_rows: &[QueuedRow<K>],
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
        let rotation_ms = MAX_INTERVAL_MS.min(ROTATION_MS / load.groups.len() as f64);
        let (stock_usage, window_usage) =
            (group.measure_stock_usage(), group.window.measure_usage());
        // Rows that wait for capacity anyway also wait until a group has room for a full batch.
        let load_ms = if has_full_queue && stock_usage > window_usage {
            rotation_ms
        } else if has_full_queue
            && (load.state == LoadState::Overloaded || self.forecaster.is_saturated())
        {
            MAX_INTERVAL_MS
        } else {
            (rotation_ms * stock_usage.powi(2)).max(MAX_INTERVAL_MS * window_usage.powi(3))
        };
        // A slow bank must not delay the rows that name a few others.
        let call_count: usize = (leading_rows.iter())
            .map(|row| row.demand.contributor_count)
            .sum();
        let width = (INTERVAL_MS_PER_BANK * call_count as f64 / BASE_INTERVAL_MS).min(1.0);
        let remaining_times_ms =
            (leading_rows.iter()).map(|row| row.demand.cutoff.get_ms_since(self.now));
        let interval_ms = load_ms
            .max(self.shard_count as f64 * self.base_interval_ms)
            .max(
                width
                    * load
                        .delays
                        .collection_ms
                        .min(MAX_INTERVAL_MS * CONCURRENT_BATCH_COUNT)
                    / CONCURRENT_BATCH_COUNT,
            )
            .max(
                f64::from(load.state != LoadState::Steady) * load.queue_ms / CONCURRENT_BATCH_COUNT,
            )
            .min(
                INTERVAL_FRACTION
                    * (remaining_times_ms.min().unwrap_or(0) as f64
                        - load.compute_required_ms(group_index)),
            )
            .clamp(self.base_interval_ms, MAX_PACING_MS);
        match self.last_batches.values().max() {
            Some(batch) if !is_full => batch.formed_at.add_ms(interval_ms as u64),
            _ => self.now,
        }
    }

    /// Forms one batch if it is due, and returns whether it has removed a row from the queue.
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
                && (row.batch).map_or_else(
                    || is_permitted(row.key, group),
                    |batch| batch.group == group,
                )
        };
        let Some((index, skipped_rows)) = self.select_group(leading_rows, load, is_eligible) else {
            self.forecaster.start_backlog(now);
            self.request_poll(now.add_ms(MAX_INTERVAL_MS as u64));
            return false;
        };
        let due_at = (self.compute_batch_time(load, index, leading_rows)).max(self.paced_until);
        if now < due_at {
            self.request_poll(due_at);
            return false;
        }
        let (group, required_ms) = (
            load.groups[index].supply.group,
            load.compute_required_ms(index),
        );
        let mut block_count = 0;
        let try_add = |demand: &RowDemand| {
            let fits = block_count as f64 <= load.max_batch_block_count
                && load.can_take_rows(index, 1, demand.block_count);
            if fits {
                block_count += demand.block_count;
                load.add_rows(index, 1, demand.block_count);
            }
            fits
        };
        // A skipped row would end its flow before the row for which the group was selected.
        let skipped_keys = BTreeSet::from_iter(skipped_rows.iter().map(|row| row.key));
        let rows = (self.rows.queue).take_batch(
            |row| !skipped_keys.contains(&row.key) && is_eligible(row, group, required_ms),
            try_add,
        );
        if rows.is_empty() {
            return false;
        }
        self.pipeline.capacity.row_block_count = block_count as f64 / rows.len() as f64;
        let (mut leases, mut new_rows) = (BTreeMap::<Batch, Vec<K>>::new(), Vec::new());
        for row in rows {
            match row.batch {
                Some(batch) => leases.entry(batch).or_default().push(row.key),
                None => new_rows.push(row),
            }
        }
        self.start_leases(leases);
        if !new_rows.is_empty() {
            self.start_collection(group, &new_rows);
        }
        // A window that is filled at once also empties at once, which leaves a shared resource idle.
        if load.state == LoadState::Overloaded
            || load.delays.has_inherited_overload
            || (load.state == LoadState::Rising && self.forecaster.is_saturated())
        {
            let duration_ms = block_count as f64 / (MARGIN_FACTOR * load.expected_throughput);
            self.paced_until = now.add_ms(duration_ms.min(MAX_PACING_MS) as u64);
        }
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
        self.forecaster.start_backlog(self.now);
        let rows = rows.iter().map(|row| row.key).collect();
        self.decisions.push(Decision::Collect { group, rows });
    }

    /// Refuses the rows that the backlog would delay too long: each new one, and the last ones of each bank.
    fn review_new_rows(&mut self, load: &ShardLoad, required_ms: f64) {
        if !self.rows.queue.has_new_rows() {
            self.forecaster.end_backlog();
            self.unreviewed_keys.clear();
        }
        let forecast = (self.forecaster).take_forecast(load, &self.pipeline, self.now);
        if let Some(time) = self.forecaster.get_review_time(load.state) {
            self.request_poll(time);
        }
        let Some(forecast) = forecast else {
            return;
        };
        let outlook = Outlook {
            forecast,
            required_ms,
            excess_block_count: load.window.count_excess_blocks(),
            is_overloaded: load.state == LoadState::Overloaded,
            backlog_ms: self.forecaster.measure_backlog_ms(self.now),
        };
        let mut keys = std::mem::take(&mut self.unreviewed_keys);
        keys.extend(self.rows.queue.list_last_keys());
        while let Some(key) = keys.pop() {
            if let Some(row) = self.rows.get_new_row(key)
                && !self.rows.queue.review_row(&row, &outlook)
            {
                self.refuse_row(key, Refusal::Backlog);
                keys.extend(self.rows.queue.get_last_key(&row.demand));
            }
        }
    }
}
