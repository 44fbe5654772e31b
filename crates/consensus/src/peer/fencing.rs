//! Builds the trailer of each message, and by it refuses peers that are foreign, replaced or superseded.

use std::time::Duration;

use parking_lot::MutexGuard;

use super::message::{Refusal, Trailer};
use crate::membership::Members;
use crate::shared::{PeerState, Shared};
use crate::types::Ballot;
use crate::{Fence, NetworkError, ReplicaIndex};

/// Covers the interval between two rounds of a follower's probes.
const REACHABILITY_WINDOW: Duration = Duration::from_secs(1);

fn lock_members(shared: &Shared) -> MutexGuard<'_, Members> {
    let mut members = shared.members.lock();
    members.set_installed(shared.network.get_membership());
    members
}

pub(super) fn build_trailer(shared: &Shared) -> Trailer {
    let is_diverged = shared.leadership.lock().is_diverged;
    let (clock, reading) = shared.lock_ledger_clock();
    let time = clock.read_message_time(reading);
    drop(clock);
    let incarnations = shared.incarnations.lock().list_incarnations();
    let queueing_delay_ms = shared.latencies.lock().queueing_delay.as_millis() as u16;
    Trailer {
        time,
        queueing_delay_ms,
        reachable_mask: shared.compute_answer_mask(REACHABILITY_WINDOW),
        identity: shared.config.identity,
        is_diverged,
        is_disk_stalled: shared.is_disk_stalled(shared.config.get_disk_timeout()),
        membership: lock_members(shared).newest.clone(),
        incarnations,
        lineage: None,
    }
}

/// Records the `trailer` of any message of peer `index`, and refuses another identity.
pub(super) fn record_trailer(
    shared: &Shared,
    index: ReplicaIndex,
    trailer: &Trailer,
) -> Result<(), Refusal> {
    let is_foreign = trailer.identity != shared.config.identity;
    let state = PeerState {
        fence: (is_foreign.then_some(Fence::Foreign))
            .or(trailer.is_diverged.then_some(Fence::Diverged)),
        is_disk_stalled: trailer.is_disk_stalled,
        reachable_mask: trailer.reachable_mask,
    };
    let previous = shared.peer_states.lock().insert(index, state);
    if is_foreign {
        if previous.unwrap_or_default().fence != state.fence {
            tracing::error!(
                index,
                own = %shared.config.identity, peer = %trailer.identity, "a peer has another identity"
            );
        }
        return Err(Refusal::Diverged);
    }
    lock_members(shared).record_membership(&trailer.membership);
    if (shared.incarnations.lock()).merge_incarnations(&trailer.incarnations) {
        shared.incarnation_change.notify_one();
    }
    let (mut clock, reading) = shared.lock_ledger_clock();
    clock.record_message_time(index, trailer.time, reading);
    Ok(())
}

/// Checks that peer `index`, which sent `trailer`, may get a vote or an acknowledgement now.
pub(super) fn check_collector(
    shared: &Shared,
    index: ReplicaIndex,
    trailer: &Trailer,
) -> Result<(), Refusal> {
    check_members(shared, &lock_members(shared), index, trailer)?;
    let incarnations = shared.incarnations.lock();
    let is_current = |index| !incarnations.is_outdated(&trailer.incarnations, index);
    (incarnations.has_floor() && is_current(index) && is_current(shared.config.replica_index))
        .then_some(())
        .ok_or(Refusal::Recovering)
}

fn check_members(
    shared: &Shared,
    members: &Members,
    index: ReplicaIndex,
    request_trailer: &Trailer,
) -> Result<(), Refusal> {
    let is_refused = members.is_outdated(&request_trailer.membership)
        || members.is_replaced(index)
        || members.is_replaced(shared.config.replica_index);
    (!is_refused).then_some(()).ok_or(Refusal::Malformed)
}

/// Checks that a request under `ballot` may be sent. Call it after [`build_trailer`].
pub(super) fn check_ballot(shared: &Shared, ballot: Ballot) -> Result<(), NetworkError> {
    if !shared.incarnations.lock().has_floor() {
        return Err(Refusal::Recovering.into());
    }
    if Some(ballot) <= shared.members.lock().retired_ballot {
        // Recovery then ends this replica's leadership.
        shared.probe_request.notify_one();
        return Err(NetworkError(format!(
            "ballot {ballot} has counted a replaced replica"
        )));
    }
    Ok(())
}

/// Checks the response of peer `index` to a request under `ballot`.
pub(super) fn check_response(
    shared: &Shared,
    index: ReplicaIndex,
    ballot: Option<Ballot>,
    request_trailer: &Trailer,
    trailer: &Trailer,
) -> Result<(), NetworkError> {
    record_trailer(shared, index, trailer)?;
    let incarnations = shared.incarnations.lock();
    if incarnations.is_outdated(&trailer.incarnations, index)
        || incarnations.is_outdated(&request_trailer.incarnations, shared.config.replica_index)
    {
        return Err(NetworkError(format!(
            "a later boot has superseded this process or that of replica {index}"
        )));
    }
    drop(incarnations);
    let mut members = lock_members(shared);
    check_members(shared, &members, index, request_trailer)?;
    if let Some(ballot) = ballot {
        members.record_answer(index, ballot);
    }
    Ok(())
}

/// Returns why the shard refuses this replica's trailer, if it does.
pub(super) fn find_fence(shared: &Shared) -> Option<Fence> {
    if lock_members(shared).is_replaced(shared.config.replica_index) {
        return Some(Fence::Replaced);
    }
    let foreign_count = (shared.peer_states.lock().values())
        .filter(|state| state.fence == Some(Fence::Foreign))
        .count();
    ((foreign_count >= shared.config.get_majority()).then_some(Fence::Foreign)).or((shared
        .incarnations
        .lock()
        .is_superseded())
    .then_some(Fence::Duplicated))
}
