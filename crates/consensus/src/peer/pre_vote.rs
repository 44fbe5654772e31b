//! The pre-vote, which asks whether a majority has lost its leader too. openraft's own depends on
//! a lease of constant length, and this one on the timeouts that each replica has measured.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::Instant as _;
use openraft::alias::InstantOf;
use openraft::errors::Fatal;
use openraft::raft::{VoteRequest, VoteResponse};

use super::client::call_peer;
use super::message::{Refusal, Request, VoteReply};
use crate::applier::Raft;
use crate::shared::Shared;
use crate::types::{Ballot, LogId, Types, Vote};

/// What Raft knows that decides about a campaign.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ElectionState {
    pub vote: Vote,
    /// When `vote` last changed, or its leader's last request arrived.
    pub modified_at: Option<InstantOf<Types>>,
    pub last_log_id: Option<LogId>,
}

pub(crate) async fn read_election_state(raft: &Raft) -> Result<ElectionState, Fatal<Types>> {
    raft.with_raft_state(|state| ElectionState {
        vote: *state.vote_ref(),
        modified_at: state.vote_last_modified(),
        last_log_id: state.log_ids.last().copied(),
    })
    .await
}

/// Returns `state` and the highest ballot of the voters, if a majority would vote for this replica.
/// An excluded replica counts here: a campaign that cannot win still gives three replicas a common
/// ballot, from which a fourth recovers.
pub(crate) async fn run_pre_vote(
    shared: &Shared,
    state: ElectionState,
) -> Option<(ElectionState, Option<Ballot>)> {
    let config = &shared.config;
    let next_vote = Vote::new(state.vote.leader_id.term + 1, config.replica_index);
    let request = &Request::Vote {
        request: VoteRequest::new(next_vote, state.last_log_id),
        is_pre_vote: true,
    };
    let request_pre_vote = |index| async move {
        let timeout = config.get_disk_timeout();
        let reply: VoteReply = call_peer(shared, index, request, timeout).await.ok()?;
        shared.epochs.lock().known.insert(index, reply.epoch);
        (reply.response.vote_granted).then_some(reply.response.vote.leader_id)
    };
    let replies: FuturesUnordered<_> = config.list_peers().map(request_pre_vote).collect();
    let needed_count = config.get_majority() - 1;
    let grants = replies.filter_map(std::future::ready).take(needed_count);
    let ballots: Vec<_> = grants.collect().await;
    let is_granted = ballots.len() == needed_count
        && !(shared.competitors.lock()).has_better_competitor(shared.get_candidate_timeout());
    is_granted.then_some((state, ballots.into_iter().max()))
}

/// Grants a pre-vote to a candidate whose log is as long, unless this replica has a live leader.
pub(super) async fn answer_pre_vote(
    shared: &Shared,
    raft: &Raft,
    request: VoteRequest<Types>,
) -> Result<VoteResponse<Types>, Refusal> {
    let state = (read_election_state(raft).await).map_err(|_| Refusal::Stopped)?;
    let (own_index, candidate) = (shared.config.replica_index, request.vote.leader_id.node_id);
    let leader = state.vote.leader_id.node_id;
    let silence = (shared.measure_lease_age().filter(|_| leader == own_index))
        .or(state.modified_at.map(|instant| instant.elapsed()))
        .unwrap_or(Duration::MAX);
    let base_timeout = shared.get_base_timeout();
    let is_candidate_slow = shared.latencies.lock().is_peer_slow(candidate);
    let contacts = shared.contacts.lock();
    let lease = match is_candidate_slow {
        // This replica campaigns first, also if late requests have made its timeout the longer one.
        true => contacts.compute_timeout(&shared.config, base_timeout) + base_timeout,
        false => contacts.compute_lease(&shared.config, base_timeout),
    };
    drop(contacts);
    // A leader that campaigns has stepped down.
    let has_live_leader = state.vote.committed && leader != candidate && silence < lease;
    let mut competitors = shared.competitors.lock();
    // With a stalled disk it could not store the vote, and the candidate would wait for it.
    let is_granted = !has_live_leader
        && !shared.is_disk_stalled(shared.config.get_stall_timeout())
        && request.last_log_id >= state.last_log_id
        && !competitors.has_voted_against(base_timeout, candidate);
    if is_granted {
        let is_better = (request.last_log_id, candidate) > (state.last_log_id, own_index);
        competitors.record_grant(shared.get_candidate_timeout(), is_better);
    }
    Ok(VoteResponse::new(state.vote, state.last_log_id, is_granted))
}
