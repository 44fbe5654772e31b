//! The durations of a row's stages, which tell the window what a longer flight means.
//!
//! Invariant: the slowest bank, the replicas' disks and a stall are measured where they occur, and count as no
//! queue. A delay that most banks' votes share is a queue at the leader, on its link or on a common host.

use std::{collections::BTreeMap, mem};

use bulwark_types::{ids::GroupId, time::Timestamp};

use crate::{
    constants::*,
    demand::{Batch, RowDemand},
    estimates::{Baseline, Delay},
    supply::{GroupSupply, PathDelays},
    window::{Conditions, Flight, Window},
};

#[derive(Default)]
pub struct Measurements {
    pub window: Window,
    /// From the start of a batch until half of its banks have voted, from then until all have, and the sum.
    majority: Baseline,
    slowest_bank: Delay,
    pub collection: Delay,
    /// The same for the rows that were suspended.
    pub suspension: Delay,
    /// The rows that have been suspended since the last ordinary collection.
    pub suspension_count: u64,
    /// From the proposal of a lease to its commit, and to that of its results.
    pub commit: Baseline,
    pub evaluation: Delay,
    pub path: PathDelays,
    /// Whether rows wait for capacity, or have lately been refused for it.
    pub has_backlog: bool,
    /// The size of the last queued row.
    pub row_block_count: u64,
    /// The shortest timeout of a recent row, and when it is forgotten.
    shortest_timeout: Option<(u64, Timestamp)>,
    /// The batches of the last [`PROOF_MS`], each with the time of its majority, and their leases.
    /// A batch that was suspended has no flight.
    batch_flights: BTreeMap<Batch, (Flight, Option<Timestamp>)>,
    lease_flights: BTreeMap<(Timestamp, GroupId), Option<Flight>>,
    /// The start of each batch that waits for most of its banks, by its sequence number.
    unanswered_batches: BTreeMap<u64, Timestamp>,
    /// Each group's finished blocks at the last poll.
    finished_block_counts: BTreeMap<GroupId, u64>,
    /// The last result, or the last time without a row in flight.
    progress_time: Timestamp,
    /// When the last long time without progress has ended.
    pub stall_end: Timestamp,
}

impl Measurements {
    pub fn record_new_row(&mut self, demand: &RowDemand, now: Timestamp) {
        let timeout_ms = demand.cutoff.get_ms_since(demand.received_at);
        if (self.shortest_timeout)
            .is_none_or(|(shortest_ms, end)| timeout_ms <= shortest_ms || end <= now)
        {
            self.shortest_timeout = Some((timeout_ms, now.add_ms(MEMORY_MS as u64)));
        }
    }

    /// Records that `batch` starts, and the shard then has `block_count` blocks in flight.
    pub fn record_batch(&mut self, batch: Batch, block_count: u64) {
        let is_alone = block_count as f64 <= INITIAL_ROW_COUNTS.start * self.row_block_count as f64;
        let flight = (self.window).start_flight(block_count, is_alone, batch.formed_at);
        self.batch_flights.insert(batch, (flight, None));
        (self.unanswered_batches).insert(batch.sequence, batch.formed_at);
    }

    pub fn record_lease(&mut self, batch: Batch, now: Timestamp) {
        let flight = self.batch_flights.get(&batch).map(|&(flight, _)| flight);
        self.lease_flights.insert((now, batch.group), flight);
    }

    pub fn record_majority(&mut self, batch: Batch, now: Timestamp) {
        if let Some((_, majority_time @ None)) = self.batch_flights.get_mut(&batch) {
            *majority_time = Some(now);
            let duration_ms = now.get_ms_since(batch.formed_at) as f64;
            (self.majority).add_sample(duration_ms, self.path.round_trip_ms, self.has_backlog, now);
            // A batch that another has overtaken waits in no shared queue.
            self.unanswered_batches = self.unanswered_batches.split_off(&(batch.sequence + 1));
        }
    }

    pub fn record_suspension(&mut self, batch: Batch) {
        self.suspension_count += 1;
        self.unanswered_batches.remove(&batch.sequence);
        self.batch_flights.remove(&batch);
    }

    pub fn record_collection(&mut self, batch: Batch, now: Timestamp) {
        self.suspension_count = 0;
        self.record_majority(batch, now);
        if let Some(&(_, Some(time))) = self.batch_flights.get(&batch) {
            (self.slowest_bank).add_sample(now.get_ms_since(time) as f64, now);
        }
        (self.collection).add_sample(now.get_ms_since(batch.formed_at) as f64, now);
    }

    pub fn record_commit(&mut self, duration_ms: u64, now: Timestamp) {
        // A single commit that is so much slower than all other delays is that of a stall.
        let usual_ms = (self.commit.delay.recent_ms).max(self.majority.delay.recent_ms);
        if duration_ms as f64 <= (GROWTH_FACTOR * usual_ms + MIN_STALL_MS).max(MAX_TARGET_MS) {
            let path_ms = self.path.round_trip_ms + self.path.fsync_ms;
            (self.commit).add_sample(duration_ms as f64, path_ms, self.has_backlog, now);
        }
    }

    fn record_progress(&mut self, now: Timestamp) {
        let silence_ms = now.get_ms_since(mem::replace(&mut self.progress_time, now)) as f64;
        let missing_row_count = silence_ms * self.window.rate / self.row_block_count as f64;
        let usual_ms = (self.window.get_usual_ms()).max(self.path.compute_flight_ms());
        if silence_ms > MIN_STALL_MS.max(MARGIN_FACTOR * usual_ms)
            && (self.window.conditions.shared_queue_ms == 0.0
                || silence_ms > GROWTH_FACTOR * self.window.compute_target_ms())
            && (missing_row_count > MIN_STALL_ROW_COUNT || self.window.rate == 0.0)
        {
            self.stall_end = now;
            self.commit.delay.clear_recent();
        }
    }

    /// Returns whether the shard has no result yet, and a larger first window would only put more rows at risk: they
    /// can all wait for that result, or have no other of `group_count` groups to move to if theirs has failed.
    pub fn is_probing(&self, group_count: usize) -> bool {
        let can_wait =
            (self.shortest_timeout).is_some_and(|(timeout_ms, _)| timeout_ms > MIN_SHARE_MS);
        self.window.rate == 0.0 && (can_wait || group_count == 1)
    }

    /// Returns whether a recent commit has waited in a queue, as on a full link.
    pub fn has_commit_queue(&self, now: Timestamp) -> bool {
        let max_ms = GROWTH_FACTOR * self.commit.get_min_ms() + QUEUE_RANGE_MS.start;
        self.window.has_queue() && self.commit.delay.get_peak_ms(now) > max_ms
    }

    /// Returns by how much most banks' votes have lately exceeded their shortest time.
    pub fn measure_shared_wait_ms(&self) -> f64 {
        self.majority.delay.recent_ms - self.majority.get_min_ms()
    }

    /// Returns the time after which half of a batch's votes show a shared queue.
    fn compute_max_majority_ms(&self, queue_ms: f64) -> f64 {
        GROWTH_FACTOR * self.majority.get_min_ms() + queue_ms
    }

    /// Returns whether several batches already wait in a shared queue, so that a further one would only lengthen it.
    pub fn is_shared_queue_full(&mut self, is_collecting: bool, now: Timestamp) -> bool {
        if !is_collecting {
            self.unanswered_batches.clear();
        }
        let max_age_ms = self.compute_max_majority_ms(MAX_SHARED_QUEUE_MS);
        let mut starts = self.unanswered_batches.values();
        starts.len() > 1
            && (starts.next()).is_some_and(|&time| now.get_ms_since(time) as f64 > max_age_ms)
    }

    /// Takes the new results of `groups` into account.
    pub fn update_window(&mut self, groups: &[GroupSupply], is_steady: bool, now: Timestamp) {
        (self.window).advance_time(self.measure_conditions(groups, is_steady, now), now);
        let is_idle = |supply: &GroupSupply| {
            let count = self.finished_block_counts.get(&supply.group);
            supply.leased_row_count == 0 && count == Some(&supply.rate.total_block_count)
        };
        if self.finished_block_counts.is_empty() {
            self.progress_time = now;
            self.inherit_rates(groups, now);
        } else if groups.iter().all(is_idle) {
            self.progress_time = now;
        }
        for &GroupSupply { group, rate, .. } in groups {
            let previous_count = (self.finished_block_counts).insert(group, rate.total_block_count);
            let block_count =
                previous_count.map_or(0, |count| rate.total_block_count.saturating_sub(count));
            let mut flights = self.lease_flights.range(..=(rate.get_last_start(), group));
            // The leases of a former leader have no flight, and prove nothing.
            if block_count > 0
                && let Some((&(leased_at, _), &flight)) = flights.rfind(|(key, _)| key.1 == group)
            {
                self.record_progress(now);
                match flight {
                    None => self.window.record_resumed_results(block_count),
                    Some(flight) if flight.started_at < self.stall_end => {
                        (self.window).record_stalled_results(&flight, block_count, now)
                    }
                    Some(flight) => {
                        if self.window.record_results(&flight, block_count, now) {
                            self.majority.confirm_recent();
                            self.commit.confirm_recent();
                        }
                    }
                }
                if leased_at >= self.stall_end {
                    (self.evaluation).add_sample(now.get_ms_since(leased_at) as f64, now);
                }
            }
        }
        let oldest_time = now.subtract_ms(PROOF_MS as u64);
        while (self.batch_flights.keys().next()).is_some_and(|batch| batch.formed_at < oldest_time)
        {
            self.batch_flights.pop_first();
        }
        self.lease_flights = self.lease_flights.split_off(&(oldest_time, GroupId(0)));
    }

    /// Every replica measures the groups' results, so a new leader starts with them.
    fn inherit_rates(&mut self, groups: &[GroupSupply], now: Timestamp) {
        let rates = groups.iter().map(|supply| supply.rate);
        let throughput = rates.clone().map(|rate| rate.get_last_throughput()).sum();
        let duration_sum: f64 = rates.map(|rate| rate.compute_duration_ms(now)).sum();
        if duration_sum > 0.0 {
            let duration_ms = duration_sum / groups.len() as f64;
            (self.window).inherit_rate(throughput, MARGIN_FACTOR * duration_ms);
            (self.evaluation).add_sample(duration_ms.min(MIN_STALL_MS), now);
        }
    }

    fn measure_conditions(
        &self,
        groups: &[GroupSupply],
        is_steady: bool,
        now: Timestamp,
    ) -> Conditions {
        // A timeout that even an empty window would miss limits nothing.
        let min_timeout_ms = self.window.delay.min_ms + self.slowest_bank.recent_ms;
        let timeout_ms = (self.shortest_timeout.map(|(timeout_ms, _)| timeout_ms))
            .filter(|&timeout_ms| timeout_ms as f64 > min_timeout_ms)
            .unwrap_or(u64::MAX);
        let queue_ms = (QUEUE_TIMEOUT_FRACTION * timeout_ms as f64)
            .clamp(QUEUE_RANGE_MS.start, QUEUE_RANGE_MS.end);
        let shortfalls =
            (groups.iter()).map(|supply| supply.measure_shortfall(supply.stock_block_count));
        let shortfall = shortfalls.sum::<f64>() / groups.len().max(1) as f64;
        let majority_ms = self.majority.delay.recent_ms;
        // A full link can delay commits far more than votes, but not without load, nor at one that it has carried.
        let base_commit_ms = match is_steady {
            true => self.commit.delay.recent_ms,
            false => self.commit.get_min_ms(),
        };
        let disk_ms = (base_commit_ms - MARGIN_FACTOR * majority_ms).max(0.0);
        let commit_queue_ms =
            self.commit.delay.recent_ms - GROWTH_FACTOR * base_commit_ms - SHARED_QUEUE_MS;
        // A flight passes the leader's link three times. What it waits there is not allowed again at the groups.
        let link_ms = 3.0 * (self.commit.delay.recent_ms - SHARED_QUEUE_MS).max(0.0);
        let [vote_ms, commit_ms] = [&self.majority, &self.commit].map(Baseline::get_confirmed_ms);
        let [min_vote_ms, min_commit_ms] = [&self.majority, &self.commit].map(Baseline::get_min_ms);
        Conditions {
            base_ms: compute_round_trips_ms(vote_ms, commit_ms)
                + FSYNC_COUNT * (commit_ms - MARGIN_FACTOR * vote_ms).max(0.0),
            queue_ms,
            bank_ms: (MARGIN_FACTOR * self.slowest_bank.recent_ms)
                .min(BANK_QUEUE_FACTOR * queue_ms),
            disk_ms: (FSYNC_COUNT * disk_ms).min(MARGIN_FACTOR * MAX_TARGET_MS),
            generation_ms: (GROWTH_FACTOR * queue_ms * (shortfall / SHORT_STOCK_FRACTION).min(1.0)
                - link_ms)
                .max(0.0),
            is_steady,
            shared_queue_ms: (majority_ms - self.compute_max_majority_ms(SHARED_QUEUE_MS))
                .max(commit_queue_ms)
                .max(0.0),
            has_commit_queue: self.has_commit_queue(now),
            round_trips_ms: compute_round_trips_ms(min_vote_ms, min_commit_ms),
        }
    }
}

/// Returns the time of a flight's round trips. A bank's agents can delay the votes, and the disks a commit.
fn compute_round_trips_ms(vote_ms: f64, commit_ms: f64) -> f64 {
    GROWTH_FACTOR * vote_ms + (ROUND_TRIP_COUNT - GROWTH_FACTOR) * vote_ms.min(commit_ms)
}
