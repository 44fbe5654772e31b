//! openraft's network interface, on top of [`crate::Network`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::{Instant, sleep};

use super::fencing::{build_trailer, check_ballot, check_response};
use super::message::{
    AppendReply, Refusal, Request, SnapshotChunk, SnapshotReply, Trailer, VoteReply,
    decode_message, encode_message,
};
use super::validation::Reply;
use crate::shared::Shared;
use crate::types::{Lineage, Snapshot, Types, Vote};
use crate::{NetworkError, ReplicaIndex};

/// The number of replication requests in flight to one follower: one for each entry of a round trip.
const PIPELINE_DEPTH: usize = 256;
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

type RpcResult<T> = Result<T, RPCError<Types>>;

pub(super) async fn call_peer<T: Reply>(
    shared: &Shared,
    index: ReplicaIndex,
    request: &Request,
    timeout: Duration,
) -> Result<T, NetworkError> {
    exchange_messages(shared, index, request, None, timeout).await
}

/// Like [`call_peer`], but also sends `lineage`.
async fn exchange_messages<T: Reply>(
    shared: &Shared,
    index: ReplicaIndex,
    request: &Request,
    lineage: Option<Lineage>,
    timeout: Duration,
) -> Result<T, NetworkError> {
    let request_trailer = Trailer {
        lineage,
        ..build_trailer(shared)
    };
    let ballot = request.get_collecting_ballot();
    ballot.map_or(Ok(()), |ballot| check_ballot(shared, ballot))?;
    let payload = encode_message(&shared.config, request, &request_trailer);
    shared.contacts.lock().record_call(index);
    let response = shared.network.call(index, payload, timeout).await?;
    shared.contacts.lock().record_response(index);
    let (reply, trailer) = decode_message::<Result<T, Refusal>>(&shared.config, &response)?;
    check_response(shared, index, ballot, &request_trailer, &trailer)?;
    let reply = reply?;
    if !reply.is_valid(&shared.config, request) {
        return Err(NetworkError(format!(
            "the response of replica {index} does not fit its request"
        )));
    }
    Ok(reply)
}

impl From<NetworkError> for RPCError<Types> {
    fn from(error: NetworkError) -> Self {
        Unreachable::new(&error).into()
    }
}

pub(crate) struct ClientFactory(pub Arc<Shared>);

impl RaftNetworkFactory<Types> for ClientFactory {
    type Network = Client;

    async fn new_client(&mut self, target: ReplicaIndex, _: &EmptyNode) -> Client {
        Client {
            shared: self.0.clone(),
            target,
            is_for_heartbeats: false,
        }
    }

    async fn new_heartbeat_client(&mut self, target: ReplicaIndex, _: &EmptyNode) -> Client {
        Client {
            shared: self.0.clone(),
            target,
            is_for_heartbeats: true,
        }
    }
}

pub(crate) struct Client {
    shared: Arc<Shared>,
    target: ReplicaIndex,
    is_for_heartbeats: bool,
}

impl Client {
    async fn call_target<T: Reply>(&self, request: Request) -> RpcResult<T> {
        self.check_recipient(&request)?;
        let timeout = if self.is_for_heartbeats {
            self.shared.get_request_timeout()
        } else {
            self.shared.config.get_disk_timeout()
        };
        Ok(call_peer(&self.shared, self.target, &request, timeout).await?)
    }

    fn check_exclusion(&self) -> Result<(), NetworkError> {
        if !self.shared.is_counted(self.target) {
            return Err(NetworkError(format!("replica {} is excluded", self.target)));
        }
        Ok(())
    }

    /// An excluded replica gets no entry, so it can neither acknowledge one nor hold the exclusion.
    fn check_recipient(&self, request: &Request) -> Result<(), NetworkError> {
        let vote = match request {
            Request::Append(request) => request.vote,
            Request::Snapshot(chunk) => chunk.vote,
            _ => return Ok(()),
        };
        self.check_exclusion()?;
        // That was decided by the log, which a later leader may have changed.
        if self.shared.log.lock().vote.map(|own| own.leader_id) > Some(vote.leader_id) {
            return Err(NetworkError(format!("the leadership of {vote} has ended")));
        }
        Ok(())
    }

    /// Raft logs each failed request and repeats it at once, for as long as a replica is excluded.
    async fn wait_for_readmission(&self, request: &AppendEntriesRequest<Types>) {
        let config = &self.shared.config;
        let deadline = Instant::now() + config.get_disk_timeout();
        while !self.shared.is_counted(self.target)
            && !self.is_delaying_purge(request)
            && Instant::now() < deadline
        {
            sleep(config.get_heartbeat_interval()).await;
        }
    }

    /// Raft purges no entry that a stream still has to send, so a slow follower would fill the
    /// leader's log. Ending its stream makes Raft send a snapshot instead.
    fn is_delaying_purge(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let retained_index = self.shared.retained_index.load(Ordering::Relaxed);
        !request.entries.is_empty() && request.prev_log_id.next_index() < retained_index
    }

    /// A leader that can send but not receive falls silent, so that the others elect. It sends only
    /// probes, which renew no lease, and continues as soon as a majority answers anything.
    async fn wait_for_majority(&self) -> Result<(), NetworkError> {
        let (shared, config) = (&self.shared, &self.shared.config);
        let deadline = Instant::now() + config.election_timeout;
        let round_trip = shared.get_latency();
        while shared
            .contacts
            .lock()
            .must_suspend_replication(config, round_trip)
        {
            if Instant::now() >= deadline {
                return Err(NetworkError("no majority answers this leader".into()));
            }
            shared.probe_request.notify_one();
            sleep(config.get_retry_interval()).await;
        }
        Ok(())
    }

    async fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> RpcResult<AppendResult<Types>> {
        self.wait_for_readmission(&request).await;
        self.wait_for_majority().await?;
        if self.is_delaying_purge(&request) {
            return Err(NetworkError("the follower is behind the retained log".into()).into());
        }
        let sent_at = Instant::now();
        let lateness = (self.shared.latencies.lock().due_samples).remove(&self.target);
        let (mut reply, held_duration) = self.call_target(Request::Append(request)).await?;
        if let Some(lateness) = lateness {
            let round_trip = (lateness + sent_at.elapsed()).saturating_sub(held_duration);
            self.shared.record_round_trip(self.target, round_trip);
        }
        if let AppendReply::HigherVote(vote) = &mut reply {
            *vote = self.replace_forgotten_vote(*vote);
        }
        Ok(reply.into())
    }

    /// Returns the receiver's vote. The first request is empty, in case the receiver is down. Restoring
    /// can take minutes, so the sender polls for the result.
    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> RpcResult<Vote> {
        let checksum = snapshot.compute_checksum();
        let state = snapshot.application_state;
        let mut range = 0..0;
        loop {
            let lineage = (range.end == state.len()).then(|| snapshot.lineage.clone());
            let chunk = SnapshotChunk {
                vote,
                applied: snapshot.applied,
                checksum,
                total_bytes: state.len() as u64,
                offset: range.start as u64,
                data: state.slice(range),
            };
            let (request, timeout) = (
                Request::Snapshot(chunk),
                self.shared.config.get_disk_timeout(),
            );
            self.check_recipient(&request)?;
            let reply =
                exchange_messages(&self.shared, self.target, &request, lineage, timeout).await?;
            range = match reply {
                SnapshotReply::Finished(vote) => return Ok(vote),
                SnapshotReply::Continue(offset) => {
                    let start = state.len().min(offset as usize);
                    start..state.len().min(start + SNAPSHOT_CHUNK_BYTES)
                }
                SnapshotReply::Restoring => {
                    sleep(self.shared.config.get_retry_interval()).await;
                    0..0
                }
            };
        }
    }

    /// A peer can report a campaign of this replica's earlier boot, which a rolled-back disk forgot.
    /// Raft must not take that for its own vote, so it gets a higher one, which is always safe.
    fn replace_forgotten_vote(&self, vote: Vote) -> Vote {
        let is_forgotten = vote.leader_id.node_id == self.shared.config.replica_index
            && Some(vote.leader_id) > self.shared.log.lock().vote.map(|own| own.leader_id);
        if is_forgotten {
            Vote::new(vote.leader_id.term + 1, self.target)
        } else {
            vote
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.send_entries(request).await
    }

    /// Drops the requests that only advance the commit index, which halves the messages. The next
    /// entry or heartbeat carries that index.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        let results = requests
            .enumerate()
            .filter(|(position, request)| ready(*position == 0 || !request.entries.is_empty()))
            .map(|(_, request)| client.send_entries(request))
            .buffered(PIPELINE_DEPTH);
        Box::pin(ready(Ok(results.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        let expected = self
            .shared
            .epochs
            .lock()
            .get_voter_epoch(request.vote.leader_id, self.target);
        let request = Request::Vote {
            request,
            is_pre_vote: false,
        };
        let mut reply: VoteReply = self.call_target(request).await?;
        (self.shared.epochs.lock().known).insert(self.target, reply.epoch);
        // An excluded replica takes the ballot, and its vote is not counted.
        self.check_exclusion()?;
        reply.response.vote = self.replace_forgotten_vote(reply.response.vote);
        if reply.response.vote_granted && Some(reply.epoch) != expected {
            return Err(
                NetworkError("the voter's epoch changed during the election".into()).into(),
            );
        }
        Ok(reply.response)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot.snapshot) => Ok(SnapshotResponse::new(self.replace_forgotten_vote(result?))),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        self.call_target(Request::TransferLeader(request))
            .await
            .map(Ok)
    }
}
