//! Checks that a decoded message is one that a correct replica could have sent. Raft indexes and
//! counts with these values, and stops on an impossible one.

use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt};

use super::message::{AppendReply, MAX_TEST_BYTES, Report, Request, SnapshotReply, VoteReply};
use crate::storage::Log;
use crate::types::{Ballot, LogId, Snapshot, Types, Vote};
use crate::{Config, ReplicaIndex};

/// No term or index gets here in a thousand years, and no arithmetic on a smaller one overflows.
const MAX_COUNTER: u64 = 1 << 50;

fn is_valid_ballot(config: &Config, ballot: Ballot) -> bool {
    ballot.term <= MAX_COUNTER && ballot.node_id < config.replica_count
}

fn is_valid_log_id(config: &Config, log_id: Option<LogId>) -> bool {
    log_id.is_none_or(|id| id.index <= MAX_COUNTER && is_valid_ballot(config, id.leader_id))
}

/// Whether `log_id` can be in the log of the replica that has `vote`.
fn is_known_under(config: &Config, log_id: Option<LogId>, vote: Vote) -> bool {
    is_valid_log_id(config, log_id) && log_id.is_none_or(|id| id.leader_id <= vote.leader_id)
}

/// Whether one log can hold both IDs.
fn is_same_log(left: Option<LogId>, right: Option<LogId>) -> bool {
    left.cmp(&right) == left.index().cmp(&right.index())
}

/// Whether `log_id` can be in a log that has `anchor`. If `log` has `anchor`, it knows the IDs before it.
fn can_share_log(log: &Log, log_id: Option<LogId>, anchor: Option<LogId>) -> bool {
    let contradicts_prefix = log_id.zip(anchor).is_some_and(|(log_id, anchor)| {
        log_id.index < anchor.index
            && log.find_log_id(anchor.index) == Some(anchor)
            && (log.find_log_id(log_id.index)).is_some_and(|held| held != log_id)
    });
    is_same_log(log_id, anchor) && !contradicts_prefix
}

fn has_valid_entries(config: &Config, request: &AppendEntriesRequest<Types>) -> bool {
    let mut previous = request.prev_log_id;
    is_known_under(config, previous, request.vote)
        && is_known_under(config, request.leader_commit, request.vote)
        && is_same_log(previous, request.leader_commit)
        && request.entries.iter().all(|entry| {
            let log_id = Some(entry.log_id);
            let previous = std::mem::replace(&mut previous, log_id);
            let has_valid_payload = match &entry.payload {
                EntryPayload::Blank => true,
                EntryPayload::Normal(batch) => batch.decode_commands().is_some(),
                EntryPayload::Membership(_) => false,
            };
            entry.log_id.index == previous.next_index()
                && log_id > previous
                && is_known_under(config, log_id, request.vote)
                && is_same_log(log_id, request.leader_commit)
                && has_valid_payload
        })
}

/// Returns whether `request` agrees with the entries that `log` knows as committed or as the
/// sender's, and if so adds those that it commits. Raft would otherwise remove those entries.
pub(super) fn merge_commits(request: &AppendEntriesRequest<Types>, log: &mut Log) -> bool {
    // Raft rejects a deposed leader, whose log may differ.
    if log.vote > Some(request.vote) {
        return true;
    }
    log.forget_missing_commit(request.vote.leader_id);
    // A leader never withdraws an entry that it has sent.
    let ballot = request.vote.leader_id;
    let own_entry = (log.get_last_log_id()).filter(|id| id.leader_id == ballot);
    let acknowledged = (log.acknowledged).and_then(|(leader, id)| (leader == ballot).then_some(id));
    let is_consistent = [
        log.committed,
        log.get_local_commit(),
        own_entry,
        acknowledged,
    ]
    .into_iter()
    .all(|anchor| {
        (request.entries.iter().map(|entry| Some(entry.log_id)))
            .chain([request.prev_log_id, request.leader_commit])
            .all(|log_id| can_share_log(log, log_id, anchor))
    });
    if is_consistent {
        log.committed = (log.committed).max(request.leader_commit.min(request.last_log_id()));
    }
    is_consistent
}

/// Like [`merge_commits`], for `snapshot` from the leader with `vote`. The state machine keeps what
/// it has applied, so that must be a prefix of the snapshot.
pub(super) fn merge_snapshot_commit(vote: Vote, snapshot: &Snapshot, log: &mut Log) -> bool {
    log.forget_missing_commit(vote.leader_id);
    let log_id = snapshot.applied.last_log_id;
    let is_contradicted =
        |own: LogId| Some(own.index) <= log_id.index() && snapshot.lineage.contradicts_entry(own);
    let is_consistent = [log.committed, log.get_local_commit()]
        .into_iter()
        .all(|own| can_share_log(log, log_id, own) && !own.is_some_and(is_contradicted));
    if is_consistent {
        log.committed = log.committed.max(log_id);
    }
    is_consistent
}

impl Request {
    /// Returns whether replica `from_index` can have sent this request.
    pub fn is_valid(&self, config: &Config, from_index: ReplicaIndex) -> bool {
        let is_senders = |vote: Vote, is_leader: bool| {
            is_valid_ballot(config, vote.leader_id)
                && (vote.leader_id.node_id, vote.committed) == (from_index, is_leader)
        };
        match self {
            Self::Probe { .. } | Self::Padding(_) => true,
            Self::TestTransfer(test) => {
                test.byte_count <= MAX_TEST_BYTES
                    && config.list_peers().any(|index| index == test.receiver)
            }
            Self::Append(request) => {
                is_senders(request.vote, true) && has_valid_entries(config, request)
            }
            Self::Vote { request, .. } => {
                is_senders(request.vote, false)
                    && is_known_under(config, request.last_log_id, request.vote)
            }
            Self::Snapshot(chunk) => {
                is_senders(chunk.vote, true)
                    && is_known_under(config, chunk.applied.last_log_id, chunk.vote)
            }
            Self::TransferLeader(request) => {
                is_senders(*request.from_leader(), true)
                    && *request.to_node_id() < config.replica_count
            }
        }
    }
}

/// The value of a response.
pub(super) trait Reply: serde::de::DeserializeOwned {
    /// Returns whether a replica can have answered `request` with this.
    fn is_valid(&self, config: &Config, request: &Request) -> bool;
}

impl Reply for () {
    fn is_valid(&self, _: &Config, _: &Request) -> bool {
        true
    }
}

impl Reply for bool {
    fn is_valid(&self, _: &Config, _: &Request) -> bool {
        true
    }
}

impl Reply for Report {
    fn is_valid(&self, config: &Config, _: &Request) -> bool {
        (self.ballot).is_none_or(|ballot| is_valid_ballot(config, ballot))
            && is_valid_log_id(config, self.last_log_id)
    }
}

impl Reply for VoteReply {
    fn is_valid(&self, config: &Config, _: &Request) -> bool {
        is_valid_ballot(config, self.response.vote.leader_id)
            && is_valid_log_id(config, self.response.last_log_id)
    }
}

impl Reply for SnapshotReply {
    fn is_valid(&self, config: &Config, _: &Request) -> bool {
        !matches!(self, Self::Finished(vote) if !is_valid_ballot(config, vote.leader_id))
    }
}

impl Reply for (AppendReply, Duration) {
    fn is_valid(&self, config: &Config, request: &Request) -> bool {
        let Request::Append(request) = request else {
            return false;
        };
        match &self.0 {
            AppendReply::Matched(log_id) => *log_id == request.last_log_id(),
            AppendReply::Conflict(log_id, hint) => {
                Some(*log_id) == request.prev_log_id
                    && (hint.iter().flatten()).all(|id| is_valid_log_id(config, Some(*id)))
            }
            AppendReply::HigherVote(vote) => {
                is_valid_ballot(config, vote.leader_id) && *vote > request.vote
            }
        }
    }
}
