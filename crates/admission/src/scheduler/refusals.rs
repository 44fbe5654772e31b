//! Which queued rows get 429.
//!
//! Invariant: a row is refused when it can no longer finish, or early, when the backlog would delay it that long.

use bulwark_types::{ids::GroupId, time::Timestamp};

use super::{Decision, Refusal, Scheduler};
use crate::{
    constants::*,
    demand::{QueuedRow, RowClass},
    groups::{GroupLoad, ShardLoad},
    queue::Outlook,
};

/// Returns the reason for a row of `class` that gets no room. A background row's does not show an overload.
pub fn select_reason(class: RowClass, live_reason: Refusal) -> Refusal {
    match class {
        RowClass::Background => Refusal::Background,
        _ => live_reason,
    }
}

impl<K: Copy + Default + Ord> Scheduler<K> {
    pub(super) fn refuse_row(&mut self, key: K, refusal: Refusal) {
        let is_stale = (self.rows.get_new_row(key)).is_some_and(|row| self.is_stale(&row));
        if let Some((demand, _)) = self.rows.get_row(key) {
            self.rows.queue.record_refusal(&demand);
        }
        self.rows.remove_row(key);
        self.decisions.push(Decision::Refuse(key, refusal));
        if refusal == Refusal::Backlog && !is_stale {
            self.overloaded_until = self.now.add_ms(MEMORY_MS as u64);
        }
    }

    /// Returns whether `row` has waited through a stall of an overloaded shard, and its bank exceeds its share.
    fn is_stale(&self, row: &QueuedRow<K>) -> bool {
        row.queued_at < self.stale_until
            && row.demand.class == RowClass::New
            && row.demand.cutoff < self.now.add_ms(FULL_SHARE_MS)
            && !self.rows.queue.is_within_share(&row.demand)
    }

    /// Refuses leading rows until each has a group and time left, and returns those that can start a batch.
    pub(super) fn refuse_leading_rows(
        &mut self,
        load: &ShardLoad,
        has_excess: bool,
        is_permitted: impl Fn(K, GroupId) -> bool,
    ) -> Vec<QueuedRow<K>> {
        let get_required_ms = |group: &GroupLoad| group.required_ms.max(group.overload_ms);
        let fastest_group =
            (load.groups.iter()).min_by_key(|group| get_required_ms(group).to_bits());
        let min_ms = self.measurements.window.delay.predict_ms(0.0, self.now);
        loop {
            let mut rows = self.rows.queue.list_leading_rows();
            let (live_count, decision_count) = (rows.len(), self.decisions.len());
            rows.extend(self.rows.background.list_leading_rows());
            for row in &rows {
                if let Some(batch) = row.batch
                    && load.find_group(batch.group, &row.demand).is_none()
                {
                    self.start_leases([(batch, vec![row.key])].into());
                } else if row.demand.class != RowClass::Saved {
                    let required_ms = (fastest_group
                        .filter(|_| has_excess || self.is_overloaded(self.now)))
                    .map_or(min_ms, |group| {
                        row.limit_required_ms(group.compute_required_ms(row, self.now))
                            .max(min_ms)
                    });
                    match self.find_refusal(row, load, &is_permitted, required_ms) {
                        Ok(refusal) => self.refuse_row(row.key, refusal),
                        Err(time) => self.request_poll(time),
                    }
                }
            }
            if self.decisions.len() == decision_count {
                // Background rows start only behind the last live row.
                if live_count > 0 {
                    rows.truncate(live_count);
                }
                return rows;
            }
        }
    }

    /// Returns why the leading `row` is refused, or else until when it can wait.
    fn find_refusal(
        &self,
        row: &QueuedRow<K>,
        load: &ShardLoad,
        is_permitted: impl Fn(K, GroupId) -> bool,
        required_ms: f64,
    ) -> Result<Refusal, Timestamp> {
        let (demand, now) = (row.demand, self.now);
        let can_supply = |GroupLoad { supply, .. }: &GroupLoad| {
            (supply.can_supply(demand.block_count) || self.has_recent_batch(supply.group))
                && is_permitted(row.key, supply.group)
        };
        let last_start = demand.cutoff.subtract_ms(required_ms as u64);
        let wait_end = row.compute_wait_end();
        if last_start <= now {
            Ok(Refusal::Cutoff)
        } else if row.batch.is_none() && !load.groups.iter().any(can_supply) {
            Ok(Refusal::NoGroup)
        } else if self.is_stale(row) || wait_end <= now {
            Ok(select_reason(demand.class, Refusal::Backlog))
        } else {
            Err(last_start.min(wait_end))
        }
    }

    /// Returns whether `group` has had a batch within [`MEMORY_MS`]. If it now has neither stock nor production, it
    /// is probably replacing a member or its coordinator.
    fn has_recent_batch(&self, group: GroupId) -> bool {
        (self.last_batches.get(&group))
            .is_some_and(|batch| self.now < batch.formed_at.add_ms(MEMORY_MS as u64))
    }

    /// Refuses the rows that the backlog would delay too long: each new one, and the last ones of each bank.
    pub(super) fn review_new_rows(&mut self, load: &ShardLoad, required_ms: f64) {
        let (now, is_overloaded) = (self.now, self.is_overloaded(self.now));
        if !self.rows.queue.has_new_rows() {
            self.unreviewed_keys.clear();
            self.forecaster.backlog = None;
            return;
        }
        (self.forecaster.backlog).get_or_insert((now, Default::default()));
        if now < self.review_time {
            return self.request_poll(self.review_time);
        }
        self.review_time = now.add_ms(REVIEW_INTERVAL_MS);
        self.request_poll(self.review_time);
        let window = &self.measurements.window;
        let (backlog_start, forecast) =
            (self.forecaster).compute_forecast(load, window, is_overloaded, now);
        let is_excess =
            self.rows.queue.compute_offered_rate() > RATE_MARGIN_FACTOR * window.proven_rate;
        // An overloaded shard never catches up, so the backlog of a stall would only bring every row near its cut-off.
        if is_overloaded
            && backlog_start.max(self.stale_until) < self.measurements.stall_end
            && (window.has_queue() || is_excess)
            && GROWTH_FACTOR * window.smoothed_rate > window.proven_rate
        {
            if !is_excess {
                self.overloaded_until = now;
            }
            self.stale_until = now.subtract_ms(REVIEW_MS);
        }
        let outlook = Outlook {
            forecast,
            required_ms,
            backlog_ms: now.get_ms_since(backlog_start),
            is_overloaded,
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
