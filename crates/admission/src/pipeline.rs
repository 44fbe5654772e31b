//! The throughput and the delay of everything between a batch's start and its results, whichever resource limits it.
//!
//! Invariant: the throughput is what has finished during one row's time in flight, divided by that time. So one
//! round of results proves it, however the rows are grouped, and a queue does not raise it.

use std::{collections::VecDeque, mem};

use bulwark_types::time::Timestamp;

use crate::{
    capacity::{Capacity, Sample},
    constants::{
        BASE_DELAY_FACTOR, GENERATION_QUEUE_FRACTION, MARGIN_FACTOR, MAX_BASE_DELAY_MS,
        MAX_TARGET_MS, MEMORY_MS, MIN_QUEUE_MS, PROOF_MS, QUEUE_DELAY_FACTOR, QUEUE_MS,
        ROUND_TRIP_COUNT, SATURATION_FRACTION, SMOOTHING_MS,
    },
    estimates::{RecentMinimum, compute_decay},
    vote_latency::VoteLatency,
};

/// The count of finished blocks at some time.
#[derive(Clone, Copy, Default)]
struct Progress {
    time: Timestamp,
    finished_block_count: u64,
}

/// Blocks that have started together. Blocks are taken to finish in the order of their starts.
struct Entry {
    started_at: Timestamp,
    block_count: u64,
    progress: Progress,
}

/// What has finished since the last poll.
#[derive(Clone, Copy, Default)]
pub struct Results {
    /// Includes suspended rows.
    pub block_count: u64,
    /// The shortest duration of a lease among them.
    pub lease_ms: Option<u64>,
}

/// Rates are in blocks per millisecond.
#[derive(Default)]
pub struct Pipeline {
    entries: VecDeque<Entry>,
    block_count: u64,
    progress: Progress,
    /// The `progress` of the entry that has finished last.
    sample_start: Option<Progress>,
    /// The recently finished blocks, with exponential decay.
    recent_block_count: f64,
    /// The highest recent throughput, with a slow decay.
    pub proven_throughput: f64,
    /// What the groups' generation may add to the delay.
    pub generation_ms: f64,
    pub capacity: Capacity,
    pub vote_latency: VoteLatency,
    updated_at: Timestamp,
    last_delay_ms: u64,
    recent_delay: RecentMinimum,
    /// The lowest delay, and when a delay was last low enough to confirm it.
    base_delay: Option<(f64, Timestamp)>,
    /// The shortest collection since the last results.
    min_collection_ms: Option<u64>,
}

/// Returns the time in flight that a window allows, if a row without a queue takes `base_ms`.
pub fn compute_target_ms(base_ms: f64) -> f64 {
    (BASE_DELAY_FACTOR * base_ms + QUEUE_MS).min(MAX_TARGET_MS)
}

impl Pipeline {
    /// Records `results`, after which `block_count` blocks are in flight.
    pub fn record_blocks(&mut self, results: Results, block_count: u64, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(mem::replace(&mut self.updated_at, now));
        self.recent_block_count = self.recent_block_count * compute_decay(elapsed_ms, SMOOTHING_MS)
            + results.block_count as f64;
        self.proven_throughput = (self.proven_throughput * compute_decay(elapsed_ms, PROOF_MS))
            .max(self.recent_block_count / SMOOTHING_MS);
        let interval_ms = now.get_ms_since(self.progress.time);
        if self.entries.is_empty() {
            self.capacity.record_idle_time(now);
        }
        if results.block_count > 0 || self.entries.is_empty() {
            self.progress.time = now;
        }
        self.progress.finished_block_count += results.block_count;
        let previous_count = mem::replace(&mut self.block_count, block_count);
        let ended_count = (previous_count.saturating_sub(block_count))
            .max(results.block_count.min(previous_count));
        if let Some((started_at, progress)) = self.remove_blocks(ended_count)
            && results.block_count > 0
        {
            self.sample_start = Some(progress);
            if let Some(lease_ms) = results.lease_ms {
                self.record_delay(now.get_ms_since(started_at).max(lease_ms), now);
                let saturated_ms = SATURATION_FRACTION
                    * compute_target_ms(self.get_base_delay_ms(now))
                    + self.vote_latency.get_latency_ms();
                let sample = Sample {
                    started_at,
                    interval_ms,
                    block_count: results.block_count,
                    pending_block_count: previous_count,
                    throughput: self.measure_throughput(now),
                    smoothed_throughput: self.get_smoothed_throughput(),
                    has_queue: self.last_delay_ms as f64 > saturated_ms,
                };
                self.capacity.record_results(&sample, now);
            }
        }
        if block_count + ended_count > previous_count {
            self.entries.push_back(Entry {
                started_at: now,
                block_count: block_count + ended_count - previous_count,
                progress: self.progress,
            });
        }
    }

    /// Removes the oldest `block_count` blocks, and returns the start of the last.
    fn remove_blocks(&mut self, mut block_count: u64) -> Option<(Timestamp, Progress)> {
        let mut start = None;
        while let Some(entry) = self.entries.front_mut().filter(|_| block_count > 0) {
            start = Some((entry.started_at, entry.progress));
            let count = block_count.min(entry.block_count);
            (block_count, entry.block_count) = (block_count - count, entry.block_count - count);
            if entry.block_count == 0 {
                self.entries.pop_front();
            }
        }
        start
    }

    pub fn record_collection(&mut self, duration_ms: u64, now: Timestamp) {
        self.capacity.record_progress(now);
        let min_ms = self.min_collection_ms.get_or_insert(duration_ms);
        *min_ms = duration_ms.min(*min_ms);
    }

    /// A window keeps the delay near its target, so a delay that stays above the target is a new base delay.
    fn record_delay(&mut self, delay_ms: u64, now: Timestamp) {
        let is_first = self.recent_delay.get_delay_ms(now) == 0.0;
        let collection_ms = self.min_collection_ms.take().unwrap_or(delay_ms);
        self.last_delay_ms = delay_ms;
        self.recent_delay.add_sample(delay_ms, now);
        let delay_ms = delay_ms as f64;
        let allowance_ms = self.generation_ms + self.compute_vote_allowance_ms();
        self.base_delay = Some(match self.get_base_delay(now) {
            Some((base_ms, _)) if delay_ms <= compute_target_ms(base_ms) + allowance_ms => {
                (base_ms.min(delay_ms), now)
            }
            Some(base_delay) => base_delay,
            // The first rows of a burst wait behind each other, but the first collection does not.
            None if is_first => (
                delay_ms
                    .min(ROUND_TRIP_COUNT * collection_ms.max(1) as f64)
                    .min(MAX_BASE_DELAY_MS),
                now,
            ),
            None => (
                self.recent_delay.get_delay_ms(now).min(MAX_BASE_DELAY_MS),
                now,
            ),
        });
    }

    fn get_base_delay(&self, now: Timestamp) -> Option<(f64, Timestamp)> {
        (self.base_delay).filter(|&(_, time)| (now.get_ms_since(time) as f64) < MEMORY_MS)
    }

    /// Returns the delay without a queue, or 0 if that is unknown.
    pub fn get_base_delay_ms(&self, now: Timestamp) -> f64 {
        self.get_base_delay(now).map_or(0.0, |(base_ms, _)| base_ms)
    }

    /// Returns what a window allows for a slow bank.
    pub fn compute_vote_allowance_ms(&self) -> f64 {
        MARGIN_FACTOR * self.vote_latency.get_latency_ms()
    }

    /// Returns the lowest of the latest delays.
    pub fn get_recent_delay_ms(&self, now: Timestamp) -> f64 {
        self.recent_delay.get_delay_ms(now)
    }

    /// Returns the time that the rows in flight take.
    pub fn measure_delay_ms(&self, now: Timestamp) -> f64 {
        let last_delay_ms = match self.capacity.is_after_stall() {
            true => self.get_base_delay_ms(now),
            false => self.last_delay_ms as f64,
        };
        match self.entries.front() {
            Some(entry) => last_delay_ms.max(now.get_ms_since(entry.started_at) as f64),
            None => self.get_base_delay_ms(now),
        }
    }

    /// Returns whether the delay is so far above the base delay that some resource is saturated.
    pub fn has_queue(&self, now: Timestamp) -> bool {
        self.get_base_delay(now).is_some_and(|(base_ms, _)| {
            self.measure_delay_ms(now)
                >= QUEUE_DELAY_FACTOR * base_ms
                    + MIN_QUEUE_MS
                    + GENERATION_QUEUE_FRACTION * self.generation_ms
        })
    }

    /// Returns the mean throughput of about the last [`SMOOTHING_MS`].
    pub fn get_smoothed_throughput(&self) -> f64 {
        self.recent_block_count / SMOOTHING_MS
    }

    pub fn measure_throughput(&self, now: Timestamp) -> f64 {
        self.sample_start.map_or(0.0, |start| {
            (self.progress.finished_block_count - start.finished_block_count) as f64
                / now.get_ms_since(start.time).max(1) as f64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts 800 blocks at `start_ms`, and finishes them together.
    fn run_round(pipeline: &mut Pipeline, start_ms: u64, delay_ms: u64) -> Timestamp {
        let (end, lease_ms) = (Timestamp(start_ms + delay_ms), Some(1));
        pipeline.record_blocks(Results::default(), 800, Timestamp(start_ms));
        let block_count = 800;
        pipeline.record_blocks(
            Results {
                block_count,
                lease_ms,
            },
            0,
            end,
        );
        end
    }

    #[test]
    fn one_round_proves_its_blocks_over_its_delay() {
        for delay_ms in [50, 2000] {
            let pipeline = &mut Pipeline::default();
            let now = run_round(pipeline, 60_000, delay_ms);
            assert_eq!(pipeline.measure_throughput(now), 800.0 / delay_ms as f64);
        }
    }

    #[test]
    fn base_delay_ignores_a_queue_within_the_target_and_follows_a_longer_delay() {
        for (delay_ms, expected_ms) in [(400, 50.0), (1000, 1000.0)] {
            let pipeline = &mut Pipeline::default();
            let mut now = run_round(pipeline, 60_000, 50);
            for _ in 0..20 {
                now = run_round(pipeline, now.0, delay_ms);
            }
            assert_eq!(pipeline.get_base_delay_ms(now), expected_ms);
        }
    }
}
