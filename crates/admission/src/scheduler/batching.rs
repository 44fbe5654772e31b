//! When the next batch starts, for which group, and with which rows.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{batch::MAX_ROW_COUNT, ids::GroupId, time::Timestamp};

use super::{Decision, Scheduler};
use crate::{
    constants::*,
    demand::{Amount, Batch, QueuedRow, RowClass},
    groups::{GroupLoad, ShardLoad},
    queue::FairQueue,
    rows::Stage,
};

/// Returns the interval that the banks of `rows` need between batches.
fn compute_base_interval_ms<K>(rows: &[QueuedRow<K>]) -> f64 {
    let call_count: usize = rows.iter().map(|row| row.demand.contributor_count).sum();
    BASE_INTERVAL_MS.min(INTERVAL_MS_PER_BANK * call_count as f64)
}

impl<K: Copy + Default + Ord> Scheduler<K> {
    /// Returns the index of the least utilized group that can take a leading row, and the index of that row. A row
    /// that none can take keeps one for itself, or smaller rows would use up each new block.
    fn select_group(
        &self,
        leading_rows: &[QueuedRow<K>],
        load: &ShardLoad,
        is_eligible: impl Fn(&QueuedRow<K>, &GroupLoad) -> bool,
    ) -> Option<(usize, usize)> {
        let has_room = |&index: &usize| load.can_take_rows(index, Amount::new(1, 1), RowClass::New);
        let mut indexes = Vec::from_iter((0..load.groups.len()).filter(has_room));
        indexes.sort_by_cached_key(|&index| {
            let group = &load.groups[index];
            let last_batch = self.last_batches.get(&group.supply.group);
            (group.measure_utilization().to_bits(), last_batch)
        });
        for (row_index, row) in leading_rows.iter().enumerate() {
            let is_candidate = |&index: &usize| {
                let supply = &load.groups[index].supply;
                supply.can_supply(row.demand.block_count) && is_eligible(row, &load.groups[index])
            };
            let mut candidates = indexes.iter().copied().filter(is_candidate).peekable();
            let reserved_index = candidates.peek().copied();
            let (added, class) = ((&row.demand).into(), row.demand.class);
            if let Some(index) = candidates.find(|&index| load.can_take_rows(index, added, class)) {
                return Some((index, row_index));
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
        let (queue, group) = (&self.rows.queue, &load.groups[group_index]);
        let queued_count = queue.count_rows() as u64;
        let row_block_count = queue.count_blocks() / queued_count.max(1);
        let row_count = load.count_full_batch_rows(group_index, row_block_count);
        let full_batch = Amount::new(row_count, row_block_count);
        let Some(last_batch) = self.last_batches.values().max().filter(|_| {
            queued_count < row_count || !load.can_take_rows(group_index, full_batch, RowClass::New)
        }) else {
            return self.now;
        };
        let rotation_ms = load.compute_rotation_ms();
        let stock_usage = group.measure_stock_usage();
        let window_usage = load.measure_usage(group_index, Amount::default());
        // Rows that wait for capacity anyway also wait until a group has room for a full batch.
        let load_ms = match queued_count >= row_count {
            true if stock_usage > window_usage => rotation_ms,
            true if self.measurements.window.has_queue() => (full_batch.block_count as f64
                / self.measurements.window.rate)
                .max(SATURATED_INTERVALS_MS.start),
            true => MAX_INTERVAL_MS * load.shard.measure_usage(Amount::default()).powi(2),
            false => {
                (rotation_ms * stock_usage.powi(2)).max(MAX_INTERVAL_MS * window_usage.powi(3))
            }
        };
        // A slow bank must not delay the rows that name a few others.
        let width = compute_base_interval_ms(leading_rows) / BASE_INTERVAL_MS;
        let timeouts_ms =
            (leading_rows.iter()).map(|row| row.demand.cutoff.get_ms_since(row.demand.received_at));
        let spare_ms = timeouts_ms.min().unwrap_or(0) as f64 - group.required_ms;
        // A silent bank catches up sooner on a few large batches, and a starved one keeps up only with those. So
        // the rows that it has answered since the last ordinary collection count too, as far as they had to wait.
        let measurements = &self.measurements;
        let answered_count =
            MAX_ROW_COUNT as f64 * measurements.suspension.recent_ms / SILENT_BANK_MS as f64;
        let suspended_count = (self.rows.suspended.row_count as f64)
            .max(answered_count.min(measurements.suspension_count as f64));
        let suspended_fraction = suspended_count / MAX_ROW_COUNT as f64;
        // Triples that wait for a batch are not replaced.
        let max_interval_ms = match stock_usage < BACKGROUND_STOCK_FRACTION {
            true => SATURATED_INTERVALS_MS.end,
            false => MAX_INTERVAL_MS,
        };
        let interval_ms = load_ms
            .max(self.shard_count as f64 * self.base_interval_ms)
            .max(MAX_INTERVAL_MS * (width * suspended_fraction.powi(2)).min(1.0))
            .max(width * load.collection_ms / CONCURRENT_BATCH_COUNT)
            .min(INTERVAL_FRACTION * spare_ms)
            .clamp(self.base_interval_ms, max_interval_ms);
        last_batch.formed_at.add_ms(interval_ms as u64)
    }

    /// Forms one batch if it is due, and returns whether it has removed a row from a queue.
    pub(super) fn form_batch(
        &mut self,
        leading_rows: &[QueuedRow<K>],
        load: &mut ShardLoad,
        is_permitted: impl Fn(K, GroupId) -> bool,
    ) -> bool {
        if leading_rows.is_empty() {
            return false;
        }
        let now = self.now;
        let is_eligible = |row: &QueuedRow<K>, group_load: &GroupLoad| {
            let group = group_load.supply.group;
            (row.demand.class == RowClass::Saved
                || row.demand.cutoff.get_ms_since(now) as f64
                    > group_load.compute_required_ms(row, now))
                && (row.batch).map_or_else(
                    || is_permitted(row.key, group),
                    |batch| batch.group == group,
                )
        };
        let is_collecting = self.rows.collecting.row_count > 0;
        let selection = match self.measurements.is_shared_queue_full(is_collecting, now) {
            true => None,
            false => self.select_group(leading_rows, load, is_eligible),
        };
        let Some((index, row_index)) = selection else {
            if self.rows.queue.count_rows() > MAX_ROW_COUNT {
                self.attempt_time = now.add_ms(ATTEMPT_INTERVAL_MS);
            }
            self.request_poll(now.add_ms(REVIEW_INTERVAL_MS));
            return false;
        };
        let due_at = (self.compute_batch_time(load, index, leading_rows)).max(self.paced_until);
        if now < due_at {
            self.attempt_time = due_at.min(now.add_ms(ATTEMPT_INTERVAL_MS));
            self.request_poll(due_at);
            return false;
        }
        let (group, other_count) = (load.groups[index].supply.group, load.shard.used.block_count);
        let group_load = load.groups[index];
        // A skipped row would end its flow before the row for which the group was selected.
        let skipped_keys = BTreeSet::from_iter(leading_rows[..row_index].iter().map(|row| row.key));
        let row_block_count = leading_rows[row_index].demand.block_count;
        let rows = self.take_rows(load, index, row_block_count, |row| {
            !skipped_keys.contains(&row.key) && is_eligible(row, &group_load)
        });
        let window = &self.measurements.window;
        // A window that is filled at once also empties at once, which leaves a shared resource idle.
        // So is that of a new leader, which has a rate and no delay yet.
        let is_inherited = window.sample.delay_ms == 0.0
            && window.proven_rate > 0.0
            && load.shard.used.row_count as f64 > INITIAL_ROW_COUNTS.end;
        if window.has_queue() || is_inherited {
            let block_count = (load.shard.used.block_count - other_count) as f64;
            let inherited_rate = f64::from(is_inherited) * GROWTH_FACTOR * window.rate;
            let rate = window.compute_pacing_gain() * window.predict_rate().max(inherited_rate);
            self.paced_until = now.add_ms(((block_count / rate) as u64).min(REVIEW_MS));
        }
        let (mut leases, mut new_rows) = (BTreeMap::<Batch, Vec<K>>::new(), Vec::new());
        for &row in &rows {
            match row.batch {
                Some(batch) => leases.entry(batch).or_default().push(row.key),
                None => new_rows.push(row),
            }
        }
        self.start_leases(leases);
        if !new_rows.is_empty() {
            self.start_collection(group, &new_rows, other_count);
        }
        !rows.is_empty()
    }

    /// Removes the rows of a group's next batch from the queues, and adds them to `load`.
    fn take_rows(
        &mut self,
        load: &mut ShardLoad,
        group_index: usize,
        row_block_count: u64,
        is_eligible: impl Fn(&QueuedRow<K>) -> bool,
    ) -> Vec<QueuedRow<K>> {
        let max_row_count = match self.measurements.window.has_queue() {
            true => load.count_full_batch_rows(group_index, row_block_count) as usize,
            false => MAX_ROW_COUNT,
        };
        // A whole window of background rows in one batch would leave the other groups idle, and end at once.
        let share =
            load.max_background_block_count / (load.groups.len() as u64 * row_block_count) as f64;
        let max_background_count = (share.ceil() as usize).max(MIN_BACKGROUND_BATCH_ROW_COUNT);
        let is_idle = load.shard.used.row_count == 0;
        let mut take_from = |queue: &mut FairQueue<K>, max_row_count| {
            queue.take_batch(max_row_count, &is_eligible, |demand| {
                let fits = load.can_take_rows(group_index, demand.into(), demand.class);
                if fits {
                    load.start_row(group_index, demand.into());
                }
                fits
            })
        };
        let mut rows = take_from(&mut self.rows.queue, max_row_count);
        if self.rows.queue.count_rows() == 0 {
            let row_count = max_background_count.min(max_row_count - rows.len());
            let background_rows = take_from(&mut self.rows.background, row_count);
            if !background_rows.is_empty() && !is_idle {
                self.foreground_delay.released_at = self.now;
            }
            rows.extend(background_rows);
        }
        rows
    }

    fn start_collection(&mut self, group: GroupId, rows: &[QueuedRow<K>], other_count: u64) {
        let last_batch = self.last_batches.values().max();
        let batch = Batch {
            sequence: last_batch.map_or(0, |batch| batch.sequence + 1),
            group,
            formed_at: self.now,
        };
        self.last_batches.insert(group, batch);
        let block_count: u64 = rows.iter().map(|row| row.demand.block_count).sum();
        (self.measurements).record_batch(batch, block_count + other_count);
        for row in rows {
            (self.rows).insert_row(row.key, row.demand, Stage::Collecting(batch));
        }
        self.base_interval_ms = compute_base_interval_ms(rows);
        let rows = rows.iter().map(|row| row.key).collect();
        self.decisions.push(Decision::Collect { group, rows });
    }
}
