//! What the shard has proven to finish, so that a window which a stall has closed opens again at once.
//!
//! Invariant: only results that keep coming, and have waited in a queue, show that a resource is saturated. The rows
//! that were in flight during a stall show nothing.

use std::mem;

use bulwark_types::time::Timestamp;

use crate::{
    constants::{
        MEMORY_MS, MIN_RECOVERY_ROWS_PER_MS, MIN_STALL_BATCH_COUNT, MIN_STALL_MS, PROOF_MS,
        SATURATION_MS, SUPPLY_SMOOTHING_MS,
    },
    estimates::compute_decay,
};

/// The results of one poll. Rates are in blocks per millisecond.
pub struct Sample {
    pub started_at: Timestamp,
    /// The time since the previous results.
    pub interval_ms: u64,
    pub block_count: u64,
    /// The blocks that were in flight before them.
    pub pending_block_count: u64,
    pub throughput: f64,
    pub smoothed_throughput: f64,
    pub has_queue: bool,
}

#[derive(Default)]
pub struct Capacity {
    /// The mean size of the last batch's rows.
    pub row_block_count: f64,
    throughput: f64,
    measured_at: Timestamp,
    /// The last collection, commit or result, or the last time without a row in flight.
    progress_time: Timestamp,
    /// The longest time without progress since the last results.
    max_silence_ms: u64,
    stall_end: Option<Timestamp>,
    is_after_stall: bool,
    saturated_until: Timestamp,
}

impl Capacity {
    pub fn set_throughput(&mut self, throughput: f64, now: Timestamp) {
        (self.throughput, self.measured_at) = (throughput, now);
    }

    pub fn get_throughput(&self, now: Timestamp) -> f64 {
        self.throughput * compute_decay(now.get_ms_since(self.measured_at), PROOF_MS)
    }

    pub fn record_idle_time(&mut self, now: Timestamp) {
        self.progress_time = now;
    }

    pub fn record_progress(&mut self, now: Timestamp) {
        let silence_ms = now.get_ms_since(mem::replace(&mut self.progress_time, now));
        self.max_silence_ms = self.max_silence_ms.max(silence_ms);
    }

    /// Records that the rows in flight have been delayed by a stall.
    pub fn record_stall_end(&mut self, now: Timestamp) {
        self.stall_end = Some(now);
    }

    pub fn record_results(&mut self, sample: &Sample, now: Timestamp) {
        self.record_progress(now);
        let silence_ms = mem::take(&mut self.max_silence_ms);
        if silence_ms > MIN_STALL_MS && self.is_unusual_silence(silence_ms as f64, sample) {
            self.record_stall_end(now);
        }
        self.is_after_stall = Some(sample.started_at) < self.stall_end;
        // A cohort that finishes at once raises only the smoothed throughput, and a short flight only the other.
        let mut throughput =
            (self.get_throughput(now)).max(sample.throughput.min(sample.smoothed_throughput));
        if sample.has_queue && !self.is_after_stall {
            self.saturated_until = now.add_ms(SATURATION_MS);
            let excess = throughput - sample.throughput.max(sample.smoothed_throughput);
            let weight = 1.0 - compute_decay(sample.interval_ms, SUPPLY_SMOOTHING_MS);
            throughput -= weight * excess.max(0.0);
        }
        self.set_throughput(throughput, now);
    }

    /// Returns false if the shard is so slow that `silence_ms` can pass between two of its batches.
    fn is_unusual_silence(&self, silence_ms: f64, sample: &Sample) -> bool {
        if self.throughput == 0.0 {
            return self.has_many_rows(sample.pending_block_count as f64 / SUPPLY_SMOOTHING_MS);
        }
        self.has_many_rows(self.throughput)
            && silence_ms * self.throughput > MIN_STALL_BATCH_COUNT * sample.block_count as f64
    }

    /// Returns whether a window for `throughput` has so many rows that a few fast ones are no accident.
    fn has_many_rows(&self, throughput: f64) -> bool {
        throughput > MIN_RECOVERY_ROWS_PER_MS * self.row_block_count
    }

    /// Returns whether the last results are those of rows that a stall has delayed.
    pub fn is_after_stall(&self) -> bool {
        self.is_after_stall
    }

    pub fn has_recent_stall(&self, now: Timestamp) -> bool {
        (self.stall_end).is_some_and(|time| now < time.add_ms(MEMORY_MS as u64))
    }

    /// Returns whether the recent results show that no resource is saturated.
    pub fn has_room(&self, now: Timestamp) -> bool {
        now >= self.saturated_until && self.has_many_rows(self.throughput)
    }
}
