//! The time that a slow bank adds to every collection, however few rows are in flight.
//!
//! A window that took it for a queue would shrink in each round. Invariant: it rises only while the throughput is far
//! below its peak, which a queue at an unchanged capacity never causes. It falls with the collections' delay.

use std::mem;

use bulwark_types::time::Timestamp;

use crate::{
    constants::{
        LOST_CAPACITY_FRACTION, LOST_CAPACITY_VOTE_MS, LOW_THROUGHPUT_FRACTION, MIN_QUEUE_MS,
        MIN_VOTE_LATENCY_ROWS_PER_MS, PEAK_THROUGHPUT_MS, SMOOTHING_MS, VOTE_LATENCY_RANGE_MS,
    },
    estimates::compute_decay,
};

/// One row's collection. Rates are in blocks per millisecond.
pub struct Collection {
    /// Its time beyond that of the shortest one.
    pub extra_ms: f64,
    pub block_count: u64,
    pub throughput: f64,
    pub smoothed_throughput: f64,
    /// Whether rows are refused, and the leader's own link does not explain the delay.
    pub may_limit_shard: bool,
}

#[derive(Default)]
pub struct VoteLatency {
    latency_ms: f64,
    mean_extra_ms: f64,
    peak_throughput: f64,
    updated_at: Timestamp,
}

impl VoteLatency {
    pub fn add_sample(&mut self, collection: &Collection, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(mem::replace(&mut self.updated_at, now));
        self.mean_extra_ms += (1.0 - compute_decay(elapsed_ms, SMOOTHING_MS))
            * (collection.extra_ms.max(0.0) - self.mean_extra_ms);
        let (mean_ms, throughput) = (self.mean_extra_ms, collection.smoothed_throughput);
        let peak = (self.peak_throughput * compute_decay(elapsed_ms, PEAK_THROUGHPUT_MS))
            .max(throughput.min(collection.throughput));
        self.peak_throughput = peak;
        if mean_ms > LOST_CAPACITY_VOTE_MS && throughput < LOST_CAPACITY_FRACTION * peak {
            (self.peak_throughput, self.latency_ms) = (throughput, 0.0);
        } else if collection.may_limit_shard
            && mean_ms > VOTE_LATENCY_RANGE_MS.start
            && throughput < LOW_THROUGHPUT_FRACTION * peak
            && peak > MIN_VOTE_LATENCY_ROWS_PER_MS * collection.block_count as f64
        {
            self.latency_ms = mean_ms.min(VOTE_LATENCY_RANGE_MS.end);
        } else if mean_ms > MIN_QUEUE_MS / 2.0 {
            // The mean varies by about a fifth.
            self.latency_ms = self.latency_ms.min(1.2 * mean_ms);
        } else {
            self.latency_ms = 0.0;
        }
    }

    /// Returns 0 unless a slow bank has limited the shard.
    pub fn get_latency_ms(&self) -> f64 {
        self.latency_ms
    }
}
