//! A leader's periodic checks: it excludes an absent follower, and hands over if it is slow itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep_until};

use crate::applier::Raft;
use crate::exclusion::Exclusion;
use crate::handover::{hand_over_leadership, resign_leadership};
use crate::latency::{LATENCY_WINDOW, MAX_ROUND_TRIP};
use crate::link_test::LinkTest;
use crate::peer::spawn_probe;
use crate::queue::CommandQueue;
use crate::shared::Shared;
use crate::slow_leader::{CHECK_INTERVAL, SlowLeaderDetector};
use crate::types::{Ballot, LogId};
use crate::{ReplicaIndex, Role};

/// A peer is present if it accepts entries, and has answered within this time.
const PRESENCE_WINDOW: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Absences {
    /// The consecutive checks that missed each peer.
    missed_counts: BTreeMap<ReplicaIndex, u32>,
    /// The end of the log when the last absence began.
    start_log_id: Option<LogId>,
}

impl Absences {
    fn get_present_mask(&self) -> u8 {
        (self.missed_counts.iter()).fold(0, |mask, (index, &count)| {
            mask | u8::from(count == 0) << index
        })
    }
}

/// Checks each term of leadership, until the task is cancelled.
pub(crate) async fn monitor_leadership<R: Send + 'static>(
    shared: Arc<Shared>,
    queue: Arc<CommandQueue<R>>,
    raft: Raft,
) {
    let mut status = shared.status.subscribe();
    while (status.wait_for(|status| status.role == Role::Leader).await).is_ok() {
        let first_ballot = shared.get_serving_ballot().ok();
        let (mut detector, mut absences) = (SlowLeaderDetector::new(), Absences::default());
        let (mut last_progress, mut link_test) = ((None, Duration::ZERO), LinkTest::default());
        loop {
            let due_at = Instant::now() + CHECK_INTERVAL;
            sleep_until(due_at).await;
            let Some(ballot) =
                first_ballot.filter(|first| shared.get_serving_ballot() == Ok(*first))
            else {
                end_interrupted_term(&shared, &raft, first_ballot, &detector).await;
                break;
            };
            (shared.latencies.lock()).update_queueing_delay(LATENCY_WINDOW);
            request_samples(&shared, due_at, !detector.slow_duration.is_zero());
            let planned = queue.get_planned_exclusion(ballot);
            if let Some(exclusion) = select_exclusion_step(&shared, &queue, planned, &mut absences)
            {
                tracing::info!(?exclusion, "changing which replicas count");
                queue.plan_exclusion(ballot, exclusion);
            }
            let successor_mask = find_better_connected(&shared, &absences);
            let is_stalled = measure_commit_stall(&shared, &mut last_progress)
                >= shared.config.get_stall_timeout();
            if is_stalled && successor_mask != 0 {
                tracing::warn!(
                    "no entry commits, and a follower reaches more replicas; handing leadership over"
                );
                hand_over_leadership(&shared, &queue, &raft, successor_mask).await;
                break;
            }
            let successor_mask = shared.find_successors_with_time() & absences.get_present_mask();
            if successor_mask != 0 {
                tracing::warn!("only a follower has ledger time; handing leadership over");
                shared.latencies.lock().record_demotion(Duration::ZERO);
                hand_over_leadership(&shared, &queue, &raft, successor_mask).await;
                break;
            }
            let present_mask = absences.get_present_mask();
            let faster_mask = link_test.poll_successors(&shared, &detector, present_mask);
            if let Some(successor_mask) = check_slowness(&shared, &mut detector, faster_mask) {
                hand_over_leadership(&shared, &queue, &raft, successor_mask).await;
                break;
            }
        }
        shared.latencies.lock().queueing_delay = Duration::ZERO;
    }
}

/// Handles a leader that no longer serves under `ballot`, and has not handed over. A slow leader
/// without a lease must resign: its queued requests and their `queueing_delay` prevent an election.
async fn end_interrupted_term(
    shared: &Shared,
    raft: &Raft,
    ballot: Option<Ballot>,
    detector: &SlowLeaderDetector,
) {
    let current_ballot = shared.log.lock().vote.map(|vote| vote.leader_id);
    let must_resign = current_ballot == ballot && !detector.slow_duration.is_zero();
    // Lost segments can cause an election before the handover is due.
    if must_resign || shared.latencies.lock().has_recent_loss() {
        shared.latencies.lock().record_demotion(Duration::ZERO);
    }
    if must_resign {
        tracing::warn!("this leader is slow and has lost its lease; handing leadership over");
        resign_leadership(shared, raft).await;
    }
}

/// Measures each link with its next entry or heartbeat, or with a probe if those get no answer. A
/// leader that seems slow needs its followers' current limits too, and so sets `is_relayed`.
fn request_samples(shared: &Arc<Shared>, due_at: Instant, is_relayed: bool) {
    for index in shared.config.list_peers() {
        let mut latencies = shared.latencies.lock();
        let is_unsent = (latencies.due_samples.remove(&index)).is_some();
        if is_relayed || is_unsent || !latencies.has_answered(index, PRESENCE_WINDOW / 2) {
            spawn_probe(shared, index, Some(due_at), is_relayed);
        } else {
            latencies.due_samples.insert(index, due_at.elapsed());
        }
    }
}

/// Returns the step that follows `planned`, once that is committed. An exclusion holds before its
/// commit, so it begins only after an entry has been committed without the absent replica.
fn select_exclusion_step<R: Send + 'static>(
    shared: &Shared,
    queue: &CommandQueue<R>,
    planned: Exclusion,
    absences: &mut Absences,
) -> Option<Exclusion> {
    for index in shared.config.list_peers() {
        let is_present = shared.get_peer_state(index).accepts_entries()
            && shared.latencies.lock().has_answered(index, PRESENCE_WINDOW);
        let count = absences.missed_counts.entry(index).or_default();
        *count = u32::from(!is_present) * count.saturating_add(1);
        if *count == 1 {
            absences.start_log_id = shared.log.lock().get_last_log_id();
            queue.request_tick();
        }
    }
    let applied = shared.log.lock().applied;
    // The other four must all acknowledge, or the exclusion leaves the shard no tolerance for a failure.
    let has_stalled_disk = (absences.missed_counts.iter())
        .any(|(&index, &count)| count == 0 && shared.get_peer_state(index).is_disk_stalled);
    let has_majority = planned != Exclusion::None
        || (applied.last_log_id > absences.start_log_id && !has_stalled_disk);
    let next = planned.select_next(&absences.missed_counts);
    (applied.exclusion == planned && has_majority && next != planned).then_some(next)
}

/// Returns the mask of the present followers that reach a counted replica which this leader misses.
fn find_better_connected(shared: &Shared, absences: &Absences) -> u8 {
    let list_peers = |is_present: bool| {
        (absences.missed_counts.iter())
            .filter(move |&(&index, &count)| (count == 0) == is_present && shared.is_counted(index))
            .map(|(&index, _)| (index, shared.get_peer_state(index)))
    };
    let missed_mask = (list_peers(false).filter(|(_, peer)| peer.accepts_entries()))
        .fold(0, |mask, (index, _)| mask | 1 << index);
    (list_peers(true).filter(|(_, peer)| peer.reachable_mask & missed_mask != 0))
        .fold(0, |mask, (index, _)| mask | 1 << index)
}

/// Returns for how long the log has had entries, and none of them was committed. `last_progress` is
/// the last commit and that duration. A stall of this process counts as one check.
fn measure_commit_stall(
    shared: &Shared,
    last_progress: &mut (Option<LogId>, Duration),
) -> Duration {
    let log = shared.log.lock();
    if log.locally_committed != last_progress.0 || log.locally_committed == log.get_last_log_id() {
        *last_progress = (log.locally_committed, Duration::ZERO);
    } else {
        last_progress.1 += CHECK_INTERVAL;
    }
    last_progress.1
}

/// Returns the mask of the possible successors, if this leader must hand over because it is slow.
/// `faster_mask` is the result of the [`LinkTest`].
fn check_slowness(
    shared: &Shared,
    detector: &mut SlowLeaderDetector,
    faster_mask: Option<u8>,
) -> Option<u8> {
    let disk_lag = detector.measure_disk_lag(find_overtaken_write(shared));
    if disk_lag >= shared.config.get_stall_timeout() {
        tracing::warn!(
            ?disk_lag,
            "a log write has stalled; handing leadership over"
        );
        return Some(u8::MAX);
    }
    // The transfer request waits in the same queue, so it must be sent before the lease expires.
    let is_lease_expiring = shared.measure_lease_age() >= Some(MAX_ROUND_TRIP);
    let mut latencies = shared.latencies.lock();
    let mut verdict = detector.check_latency(&latencies).zip(faster_mask);
    if is_lease_expiring && detector.is_handover_near() {
        let latency = latencies.measure_latency(LATENCY_WINDOW);
        verdict = latency.zip(faster_mask.or(Some(u8::MAX)));
    }
    let (latency, faster_mask) = verdict?;
    if faster_mask == 0 {
        tracing::warn!(
            ?latency,
            "this leader is slow, and no follower has a faster link"
        );
        detector.accept_latency(latency);
        return None;
    }
    tracing::warn!(?latency, "this leader is slow; handing leadership over");
    latencies.record_demotion(latency);
    Some(faster_mask)
}

/// Returns the start of the log write in progress, if a majority of followers has already committed
/// entries that this leader has not written.
fn find_overtaken_write(shared: &Shared) -> Option<Instant> {
    let started_at = shared.write_queue.get_write_start()?;
    let written = shared.get_matched_log_id(shared.config.replica_index);
    (written.index() < Some(shared.applied_index.load(Ordering::SeqCst))).then_some(started_at)
}
