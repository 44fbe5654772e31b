//! The wire format: a tag, the sender's `replica_count`, a postcard value and a [`Trailer`].

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::epochs::Epoch;
use crate::exclusion::Exclusion;
use crate::latency::Health;
use crate::ledger_clock::MessageTime;
use crate::types::{AppliedState, Ballot, Lineage, LogId, Types, Vote, encode_after};
use crate::{Config, Identity, Membership, NetworkError, ReplicaIndex};

/// Not 0, with which the application's own peer requests start.
const MESSAGE_TAG: u8 = 2;
/// The highest `byte_count` of a [`TransferTest`].
pub(super) const MAX_TEST_BYTES: u32 = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with a [`Report`]. With `is_relayed`, the receiver probes its own peers too.
    Probe {
        boot_id: u64,
        is_recovered: bool,
        is_relayed: bool,
    },
    /// Answered with an [`AppendReply`] and the time for which the receiver held the request.
    Append(AppendEntriesRequest<Types>),
    /// Answered with a [`VoteReply`].
    Vote {
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    },
    /// Answered with a [`SnapshotReply`].
    Snapshot(SnapshotChunk),
    /// Answered with `()`.
    TransferLeader(TransferLeaderRequest<Types>),
    /// Answered with whether the test has passed.
    TestTransfer(TransferTest),
    /// The data of that test. Answered with `()`.
    Padding(Bytes),
}

/// Asks a replica to send `byte_count` bytes to `receiver` within `max_duration`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TransferTest {
    pub receiver: ReplicaIndex,
    pub byte_count: u32,
    pub max_duration: Duration,
}

impl Request {
    /// Returns the ballot under which the sender counts the response toward a quorum.
    pub fn get_collecting_ballot(&self) -> Option<Ballot> {
        match self {
            Self::Append(request) => Some(request.vote.leader_id),
            Self::Vote {
                request,
                is_pre_vote: false,
            } => Some(request.vote.leader_id),
            Self::Snapshot(chunk) => Some(chunk.vote.leader_id),
            _ => None,
        }
    }
}

/// Describes the sender of a request or a response.
#[derive(Serialize, Deserialize)]
pub(super) struct Trailer {
    pub identity: Identity,
    /// The sender counts no process that this revision has replaced.
    pub membership: Membership,
    /// See [`crate::incarnations::Incarnations::list_incarnations`].
    pub incarnations: Vec<u64>,
    /// The sender cannot take the shard's entries. See [`crate::Fence::Diverged`].
    pub is_diverged: bool,
    /// A write to the sender's log has exceeded the disk timeout, so it refuses entries.
    pub is_disk_stalled: bool,
    /// The replicas that answer the sender's probes.
    pub reachable_mask: u8,
    /// See [`crate::latency::Latencies::queueing_delay`].
    pub queueing_delay_ms: u16,
    pub time: MessageTime,
    /// That of the snapshot, if the message is its last chunk.
    pub lineage: Option<Lineage>,
}

/// Why a request was not handled. A response is a `Result<Reply, Refusal>`.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error(
        "the request is malformed, its tag or replica_count differs, or it involves a replaced replica"
    )]
    Malformed,
    #[error("the replica is recovering")]
    Recovering,
    #[error("the replica's log has reached max_log_bytes")]
    LogFull,
    #[error("the replica could not restore the snapshot")]
    RestoreFailed,
    #[error("the replica has stopped")]
    Stopped,
    #[error("a write to the replica's log has stalled")]
    DiskStalled,
    #[error("the request contradicts an entry that the replica knows as committed")]
    Diverged,
}

/// A replica's answer to a probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub replica_index: ReplicaIndex,
    pub(super) epoch: Epoch,
    pub wall_time: Duration,
    pub ballot: Option<Ballot>,
    /// The last `ballot` that has reached its disk.
    pub stored_ballot: Option<Ballot>,
    pub last_log_id: Option<LogId>,
    /// As of `last_log_id`, or of a later committed entry.
    pub exclusion: Exclusion,
    /// Its floor, until its log has reached that.
    pub log_floor: Option<LogId>,
    /// It has raised its vote to its floor during this boot.
    pub has_floor: bool,
    pub is_recovered: bool,
    /// Its storage is not known to have lost anything.
    pub is_intact: bool,
    /// The prober's incarnation is on its disk, so its later boots count no process that the prober has superseded.
    pub has_stored_prober: bool,
    pub(super) health: Health,
}

#[derive(Serialize, Deserialize)]
pub(super) struct VoteReply {
    pub response: VoteResponse<Types>,
    /// Read after the vote was cast.
    pub epoch: Epoch,
}

/// [`AppendResult`], which has no serialization of its own.
#[derive(Serialize, Deserialize)]
pub(super) enum AppendReply {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendReply> for AppendResult<Types> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Matched(log_id) => Ok(log_id),
            AppendReply::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotChunk {
    pub vote: Vote,
    pub applied: AppliedState,
    /// Covers the whole snapshot, including `applied`.
    pub checksum: u32,
    pub total_bytes: u64,
    pub offset: u64,
    pub data: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) enum SnapshotReply {
    /// The receiver needs the bytes from this offset.
    Continue(u64),
    /// A restore is in progress; the sender asks again.
    Restoring,
    /// The receiver's vote. It installed the snapshot, unless that is above the sender's.
    Finished(Vote),
}

pub(super) fn encode_message(
    config: &Config,
    message: &impl Serialize,
    trailer: &Trailer,
) -> Bytes {
    encode_after(&[MESSAGE_TAG, config.replica_count], &(message, trailer)).into()
}

pub(super) fn decode_message<T: DeserializeOwned>(
    config: &Config,
    data: &[u8],
) -> Result<(T, Trailer), Refusal> {
    data.strip_prefix(&[MESSAGE_TAG, config.replica_count])
        .and_then(|payload| postcard::from_bytes(payload).ok())
        .ok_or(Refusal::Malformed)
}

impl From<Refusal> for NetworkError {
    fn from(refusal: Refusal) -> Self {
        Self(refusal.to_string())
    }
}

#[cfg(test)]
mod tests {
    use bulwark_simulation_runtime::check_golden_messages;

    use super::*;

    #[test]
    fn wire_encodings_are_unchanged() {
        check_golden_messages::<Request>("raft-request");
        check_golden_messages::<Result<(Report, VoteReply, AppendReply, SnapshotReply), Refusal>>(
            "raft-replies",
        );
    }
}
