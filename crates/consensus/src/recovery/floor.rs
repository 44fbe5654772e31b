//! The recovery rule. `docs/internals/replication.md` has its proof.

use crate::Config;
use crate::exclusion::Exclusion;
use crate::peer::Report;
use crate::types::{Ballot, LogId, compute_first_ballot};

/// An upper bound on every promise of this replica's earlier boots that any quorum can count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Floor {
    pub ballot: Option<Ballot>,
    pub log_id: Option<LogId>,
}

/// Returns the floor, if `peers` suffice. Each must be from one round of probes, under an epoch
/// that was known before the round began.
pub(super) fn compute_floor(config: &Config, own: &Report, peers: &[Report]) -> Option<Floor> {
    let majority = config.get_majority();
    // A peer with a hung disk forgets this incarnation at its next boot, whose poll must then include one that has stored it.
    let mut peers = peers.to_vec();
    if peers.iter().filter(|peer| peer.has_stored_prober).count() < majority {
        peers.retain(|peer| peer.has_stored_prober);
    }
    let peers = &peers[..];
    let reports = || peers.iter().chain([own]);
    let intact_count = reports().filter(|report| report.is_intact).count();
    let log_id = peers.iter().filter_map(|report| report.last_log_id).max();
    let is_polled = has_common_ballot(peers, log_id, majority)
        || (peers.len() == config.list_peers().count() && intact_count >= majority);
    let is_sufficient = apply_founding_rule(config, own, peers).unwrap_or(is_polled)
        || (has_all_but_excluded(config, own, peers) && intact_count + 1 >= majority);
    is_sufficient.then(|| Floor {
        ballot: reports().filter_map(|report| report.ballot).max(),
        log_id,
    })
}

/// The first election of a declared epoch is among its founders alone, so all of them know of it. Until
/// then they need no other replica, and no other has a floor. Returns `None` if the other rules decide.
fn apply_founding_rule(config: &Config, own: &Report, peers: &[Report]) -> Option<bool> {
    let start = config.epoch_start?;
    let first_ballot = Some(compute_first_ballot(start.copy_term, config.replica_count));
    let compute_mask = |is_selected: &dyn Fn(&Report) -> bool| {
        (peers
            .iter()
            .chain([own])
            .filter(|report| is_selected(report)))
        .fold(0u8, |mask, report| mask | 1 << report.replica_index)
    };
    let copy_mask =
        compute_mask(&|report| report.last_log_id.map(|id| id.leader_id) >= first_ballot);
    let unused_mask = compute_mask(&|report| report.ballot <= first_ballot);
    let voter_mask = compute_mask(&|report| report.stored_ballot > first_ballot);
    let has_voted = voter_mask == start.founder_mask || voter_mask & !start.founder_mask != 0;
    let is_founder = start.founder_mask >> own.replica_index & 1 == 1;
    if copy_mask == 0 || !(is_founder || has_voted) {
        return Some(false);
    }
    // Founders that have all lost their disks look unused, and any other replica may restore the copy at any time.
    let has_copy = start.founder_mask & copy_mask != 0;
    (!has_voted && has_copy && start.founder_mask & !unused_mask == 0).then_some(true)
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
