//! The recovery rule. `docs/replication.md` has its proof.

use crate::Config;
use crate::exclusion::Exclusion;
use crate::history::{get_ballot_history, get_log_history};
use crate::peer::Report;
use crate::types::{Ballot, LogId};

/// An upper bound on every promise of this replica's earlier boots that any quorum can count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Floor {
    pub ballot: Option<Ballot>,
    pub log_id: Option<LogId>,
}

/// Returns the floor, if `peers` suffice. Each must be from one round of probes, under an epoch
/// that was known before the round began.
pub(super) fn compute_floor(
    config: &Config,
    own: &Report,
    peers: &[Report],
    is_forced: bool,
) -> Option<Floor> {
    let majority = config.get_majority();
    let reports = || peers.iter().chain([own]);
    let intact_count = reports().filter(|report| report.is_intact).count();
    let log_id = peers.iter().filter_map(|report| report.last_log_id).max();
    let is_joining = has_common_ballot(peers, log_id, majority);
    let is_sufficient = is_joining
        || (peers.len() == config.list_peers().count() && intact_count >= majority)
        || (has_all_but_excluded(config, own, peers) && intact_count + 1 >= majority)
        || (is_forced && reports().count() >= majority && intact_count > 0);
    let select_ballot = |report: &Report| match is_joining && is_abandoned(report, peers) {
        true => report.last_log_id.map(|log_id| log_id.leader_id),
        false => report.ballot,
    };
    is_sufficient.then(|| Floor {
        ballot: reports().filter_map(select_ballot).max(),
        log_id,
    })
}

/// Whether the ballot of a booting replica's `report` is of a history that neither its log nor any of
/// `peers` with a floor has reached. If those are a majority, that history has elected no leader.
fn is_abandoned(report: &Report, peers: &[Report]) -> bool {
    let history = get_ballot_history(report.ballot);
    !report.has_floor
        && history > get_log_history(report.last_log_id)
        && (peers.iter()).all(|peer| !peer.has_floor || history > get_ballot_history(peer.ballot))
}

/// Whether `peers` include a majority with one ballot, which a replica joins without being forced.
pub(super) fn is_majority_running(config: &Config, peers: &[Report]) -> bool {
    let log_id = peers.iter().filter_map(|report| report.last_log_id).max();
    has_common_ballot(peers, log_id, config.get_majority())
}

/// Whether a majority of the shard has intact disks that are not from a backup.
pub(super) fn has_original_majority(config: &Config, own: &Report, peers: &[Report]) -> bool {
    let originals =
        (peers.iter().chain([own])).filter(|report| report.is_intact && !report.is_restored);
    originals.count() >= config.get_majority()
}

/// Whether this replica's disk has a commit, or an entry of a leader, that `peers` do not know.
/// If [`is_majority_running`], they know all of their own history.
pub(super) fn is_contradicted(own: &Report, committed: Option<LogId>, peers: &[Report]) -> bool {
    let leader = own.last_log_id.map(|log_id| log_id.leader_id);
    peers.iter().all(|peer| peer.last_log_id < committed)
        || peers.iter().all(|peer| peer.ballot < leader)
}

/// Whether one peer is missing, and the longest reported log has fully excluded it.
fn has_all_but_excluded(config: &Config, own: &Report, peers: &[Report]) -> bool {
    let is_missing = |index: &_| peers.iter().all(|peer| peer.replica_index != *index);
    let missing: Vec<_> = config.list_peers().filter(is_missing).collect();
    let longest = (peers.iter().chain([own])).max_by_key(|report| report.last_log_id);
    matches!(missing[..], [index] if longest.is_some_and(|report| report.exclusion == Exclusion::Full(index)))
}

/// Whether a majority of the shard has stored the ballot of one of its members, and `log_id` covers
/// the floors of that majority. No replica outside it can then complete a commit.
fn has_common_ballot(peers: &[Report], log_id: Option<LogId>, majority: usize) -> bool {
    let list_members = || (peers.iter()).filter(|peer| peer.has_floor && peer.log_floor <= log_id);
    list_members().any(|owner| {
        let ballot = owner.stored_ballot;
        ballot.is_some_and(|ballot| ballot.node_id == owner.replica_index)
            && list_members()
                .filter(|peer| peer.stored_ballot == ballot)
                .count()
                >= majority
    })
}
