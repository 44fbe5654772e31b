//! Moves leadership to a follower: at shutdown, and when the leader is slow or its disk stalls.

use std::cmp::Reverse;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep, timeout};

use crate::applier::Raft;
use crate::queue::CommandQueue;
use crate::shared::Shared;
use crate::{ReplicaIndex, Role};

/// Returns the recovered follower in `successor_mask` with the longest log. Those that have `min_index` and are not slow
/// go first. A tie goes to the lowest index, which a rolling restart has already passed.
fn select_successor(shared: &Shared, successor_mask: u8, min_index: u64) -> Option<ReplicaIndex> {
    let excluded = shared.log.lock().get_exclusion().get_index();
    let (epochs, latencies) = (shared.epochs.lock(), shared.latencies.lock());
    (shared.config.list_peers())
        .filter(|index| successor_mask >> index & 1 == 1)
        .filter(|index| epochs.is_recovered(*index) && Some(*index) != excluded)
        .max_by_key(|index| {
            let matched = shared.get_matched_log_id(*index);
            let is_preferred =
                matched.index() >= Some(min_index) && latencies.is_peer_healthy(*index);
            (is_preferred, matched, Reverse(*index))
        })
}

/// If this replica leads, answers the commands that it has accepted, hands leadership to a follower
/// and waits for that one to take over. Raft sends no heartbeat after that, so the followers elect
/// a leader even if the transfer fails.
pub(crate) async fn hand_over_leadership<R: Send + 'static>(
    shared: &Shared,
    queue: &CommandQueue<R>,
    raft: &Raft,
    successor_mask: u8,
) -> Option<()> {
    let ballot = shared.get_serving_ballot().ok()?;
    let min_index = shared.applied_index.load(Ordering::SeqCst);
    let first_choice = select_successor(shared, successor_mask, min_index)?;
    let deadline = Instant::now() + shared.config.election_timeout;
    // With a longer `queueing_delay`, the accepted commands cannot commit before `deadline`.
    let can_commit = shared.latencies.lock().queueing_delay < shared.config.election_timeout;
    while !queue.close_queue(ballot) && can_commit && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
    let successor = select_successor(shared, successor_mask, min_index).unwrap_or(first_choice);
    raft.trigger().transfer_leader(successor).await.ok()?;
    let mut status = shared.status.subscribe();
    let has_successor =
        status.wait_for(|status| status.role != Role::Leader && status.leader.is_some());
    (timeout(shared.get_request_timeout(), has_successor).await)
        .ok()
        .map(drop)
}

/// Hands leadership over without a lease, and so without waiting for the accepted commands.
pub(crate) async fn resign_leadership(shared: &Shared, raft: &Raft) -> Option<()> {
    let min_index = shared.applied_index.load(Ordering::SeqCst);
    let successor = select_successor(shared, u8::MAX, min_index)?;
    raft.trigger().transfer_leader(successor).await.ok()
}
