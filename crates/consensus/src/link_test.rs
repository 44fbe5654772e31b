//! Tells a leader with a slow link from a load that would fill any replica's link. Idle followers
//! have short round trips in both cases. See `journal/consensus-full-links.md`.
//!
//! Invariant: a slow leader stays only if no pair of its followers has carried twice its own traffic.

use std::sync::{Arc, OnceLock};

use tokio::time::Instant;

use crate::ReplicaIndex;
use crate::latency::LATENCY_WINDOW;
use crate::peer::request_transfer_test;
use crate::shared::Shared;
use crate::slow_leader::SlowLeaderDetector;

/// A successor must be able to send this multiple of the leader's rate.
const MIN_RATE_FACTOR: f64 = 2.0;

/// The test of the followers' links, in one term.
#[derive(Default)]
pub(crate) struct LinkTest {
    /// The bytes that this process had sent at the last checks before it became slow. Its rate counts
    /// from the first, since a later start can miss the burst that has filled its queue.
    sent_counts: Vec<(Instant, u64)>,
    /// The result of the test that has started.
    successor_mask: Option<Arc<OnceLock<u8>>>,
}

impl LinkTest {
    /// Runs one test for as long as `detector` is near a handover. Once that has ended, returns the mask of the
    /// replicas that may succeed this leader, which is 0 if none is faster.
    pub fn poll_successors(
        &mut self,
        shared: &Arc<Shared>,
        detector: &SlowLeaderDetector,
        present_mask: u8,
    ) -> Option<u8> {
        let (now, sent_count) = (Instant::now(), shared.network.count_sent_bytes());
        if detector.slow_duration.is_zero() {
            // The median latency follows a queue by half of its window.
            (self.sent_counts).retain(|&(time, _)| now - time <= LATENCY_WINDOW / 2);
            self.sent_counts.push((now, sent_count));
        }
        let &(start_time, start_count) = self.sent_counts.first()?;
        if !detector.is_handover_near() {
            self.successor_mask = None;
            return None;
        }
        let result = self.successor_mask.get_or_insert_with(|| {
            let rate = (sent_count - start_count) as f64 / (now - start_time).as_secs_f64();
            let result = Arc::new(OnceLock::new());
            let (tester, output) = (shared.clone(), result.clone());
            shared.tasks.spawn_task(async move {
                let mask = find_successors(&tester, present_mask, rate * MIN_RATE_FACTOR).await;
                output.set(mask).ok();
            });
            result
        });
        result.get().copied()
    }
}

/// Tests one pair of followers at a time, so that the others still form a majority with the leader.
/// Each follower is in a pair, since one slow follower must not keep this leader.
async fn find_successors(shared: &Shared, present_mask: u8, bytes_per_second: f64) -> u8 {
    let mut followers: Vec<ReplicaIndex> = (shared.config.list_peers())
        .filter(|index| present_mask >> index & 1 == 1)
        .collect();
    if followers.len() < 2 {
        return u8::MAX;
    }
    followers.sort_by_key(|index| !shared.latencies.lock().is_peer_healthy(*index));
    let mut successor_mask = u8::MAX;
    for pair in followers.chunks(2) {
        let (sender, receiver) = (pair[0], *pair.get(1).unwrap_or(&followers[0]));
        let result = request_transfer_test(shared, sender, receiver, bytes_per_second).await;
        tracing::info!(sender, receiver, bytes_per_second, ?result, "tested a link");
        // A leader that cannot get the result may be the slow one.
        if result.unwrap_or(true) {
            return successor_mask | 1 << receiver;
        }
        successor_mask &= !(1 << sender | 1 << receiver);
    }
    0
}
