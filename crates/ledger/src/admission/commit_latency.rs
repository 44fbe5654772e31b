//! Tells a slow network from slow groups, by the time that the leader takes to commit a submission.

use std::collections::VecDeque;

/// The shortest of this many samples has little queueing in it.
const SAMPLE_COUNT: usize = 16;
/// About the round trips from a grant to its result: commit, poll, evaluation, signature and report.
const ROUND_TRIPS_PER_EVALUATION: f64 = 8.0;

#[derive(Default)]
pub(super) struct CommitLatency {
    samples_ms: VecDeque<f64>,
}

impl CommitLatency {
    pub fn observe_commit(&mut self, duration_ms: f64) {
        self.samples_ms.truncate(SAMPLE_COUNT - 1);
        self.samples_ms.push_front(duration_ms);
    }

    /// Returns the part of a service time that the network explains.
    pub fn estimate_network_ms(&self) -> f64 {
        let round_trip_ms = self.samples_ms.iter().copied().reduce(f64::min);
        ROUND_TRIPS_PER_EVALUATION * round_trip_ms.unwrap_or(0.0)
    }
}
