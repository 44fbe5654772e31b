//! Tells a slow network from slow groups, by the time that the leader takes to commit a submission.

use std::collections::VecDeque;

use bulwark_protocol::time::Timestamp;

/// The shortest commit of this period has little queueing in it.
const WINDOW_MS: u64 = 500;
/// About the round trips from a grant to its result: commit, poll, evaluation, signature and report.
const ROUND_TRIPS_PER_EVALUATION: f64 = 8.0;
/// Saturated hosts slow commits too, so no more of a service time than this is put down to the network.
pub(super) const MAX_NETWORK_MS: f64 = 1200.0;

#[derive(Default)]
pub(super) struct CommitLatency {
    /// The commits of the window that are shorter than all later ones, each with its time.
    minima: VecDeque<(f64, Timestamp)>,
}

impl CommitLatency {
    pub fn observe_commit(&mut self, duration_ms: f64, now: Timestamp) {
        self.minima.retain(|&(other_ms, time)| {
            other_ms < duration_ms && now.get_ms_since(time) < WINDOW_MS
        });
        self.minima.push_back((duration_ms, now));
    }

    /// Returns the part of a service time that the network explains.
    pub fn estimate_network_ms(&self) -> f64 {
        let round_trip_ms = self.minima.front().map_or(0.0, |sample| sample.0);
        MAX_NETWORK_MS.min(ROUND_TRIPS_PER_EVALUATION * round_trip_ms)
    }
}
