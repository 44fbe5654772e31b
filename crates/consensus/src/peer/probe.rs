//! Probes, which carry what recovery, ledger time and the choice of a leader need to know of each replica.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;

use super::client::call_peer;
use super::fencing::find_fence;
use super::message::{Report, Request};
use crate::ReplicaIndex;
use crate::lag::LogReport;
use crate::shared::Shared;

pub(crate) fn build_report(shared: &Shared) -> Report {
    let replica_index = shared.config.replica_index;
    // Read before the vote and the log, so that a true flag describes them.
    let has_floor = shared.incarnations.lock().has_floor();
    let recovery = *shared.recovery.lock();
    let is_recovered = shared.leadership.lock().is_recovered;
    let epoch = shared.epochs.lock().own;
    let snapshot_log_id = shared.snapshots.get_log_id();
    let write_duration = shared.write_queue.get_usual_write_duration();
    let health = shared.latencies.lock().build_health(write_duration);
    let log = shared.log.lock();
    Report {
        replica_index,
        epoch,
        wall_time: shared.clock.get_wall_time(),
        ballot: log.vote.map(|vote| vote.leader_id),
        stored_ballot: log.stored_ballot,
        last_log_id: log.get_last_log_id().max(snapshot_log_id),
        exclusion: log.get_exclusion(),
        log_floor: recovery.log_floor,
        has_floor,
        is_recovered,
        is_intact: recovery.is_intact,
        has_stored_prober: false,
        health,
    }
}

/// Probes all peers once. Returns the reports whose epoch was known
/// before the round began.
pub(crate) async fn probe_peers(shared: &Shared) -> Vec<Report> {
    let known = shared.epochs.lock().known.clone();
    // A new boot changes every epoch. A transfer of leadership has no pre-vote that would refresh them.
    let is_relayed = !shared.leadership.lock().is_recovered;
    let (due_at, timeout) = (Instant::now(), shared.get_request_timeout());
    let probe = |index| probe_peer(shared, index, Some(due_at), timeout, is_relayed);
    let reports = join_all(shared.config.list_peers().map(probe)).await;
    let fence = find_fence(shared);
    shared.update_leadership(|leadership| leadership.peer_fence = fence);
    let is_known = |report: &Report| known.get(&report.replica_index) == Some(&report.epoch);
    reports.into_iter().flatten().filter(is_known).collect()
}

/// Probes peer `index` in the background, with a timeout that lets it measure a long round trip.
pub(crate) fn spawn_probe(
    shared: &Arc<Shared>,
    index: ReplicaIndex,
    due_at: Option<Instant>,
    is_relayed: bool,
) {
    let (prober, timeout) = (shared.clone(), shared.config.get_stall_timeout());
    shared.tasks.spawn_task(async move {
        probe_peer(&prober, index, due_at, timeout, is_relayed).await;
    });
}

/// The round trip counts from `due_at`, so it includes this replica's wait for a CPU. Without
/// `due_at` it is not recorded.
async fn probe_peer(
    shared: &Shared,
    index: ReplicaIndex,
    due_at: Option<Instant>,
    timeout: Duration,
    is_relayed: bool,
) -> Option<Report> {
    let boot_id = shared.epochs.lock().own.boot_id;
    let request = Request::Probe {
        boot_id,
        is_recovered: shared.leadership.lock().is_recovered,
        is_relayed,
    };
    let sent_at = Instant::now();
    let report = call_peer::<Report>(shared, index, &request, timeout)
        .await
        .ok()?;
    if report.replica_index != index {
        tracing::error!(
            expected = index,
            actual = report.replica_index,
            "a peer has the wrong replica_index"
        );
        return None;
    }
    let (mut clock, reading) = shared.lock_ledger_clock();
    clock.add_sample(index, report.wall_time, sent_at, reading);
    drop(clock);
    shared.log_reports.lock().record_report(LogReport {
        replica_index: index,
        sent_at,
        last_log_id: report.last_log_id,
        is_excluded: report.exclusion.get_index() == Some(shared.config.replica_index),
    });
    if let Some(due_at) = due_at {
        shared.record_round_trip(index, due_at.elapsed());
    }
    shared.contacts.lock().record_voter(index, report.has_floor);
    shared.latencies.lock().record_health(index, report.health);
    shared.epochs.lock().known.insert(index, report.epoch);
    Some(report)
}
