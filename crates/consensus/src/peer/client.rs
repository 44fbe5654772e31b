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
use serde::de::DeserializeOwned;

use super::message::{AppendReply, Refusal, Request, VoteReply, decode_message, encode_message};
use super::snapshot_transfer::send_snapshot;
use crate::shared::Shared;
use crate::types::{Snapshot, Types, Vote};
use crate::{NetworkError, ReplicaIndex};

/// The number of replication requests in flight to one follower.
const PIPELINE_DEPTH: usize = 16;
/// The timeout of a request that waits for the peer's disk, in election timeouts.
const DISK_TIMEOUT_FACTOR: u32 = 8;

type RpcResult<T> = Result<T, RPCError<Types>>;

pub(super) async fn call_peer<T: DeserializeOwned>(
    shared: &Shared,
    index: ReplicaIndex,
    request: &Request,
    timeout: Duration,
) -> Result<T, NetworkError> {
    let request = encode_message(&shared.config, request);
    let response = shared.network.call(index, request, timeout).await?;
    Ok(decode_message::<Result<T, Refusal>>(
        &shared.config,
        &response,
    )??)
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
        let timeout = self.0.config.election_timeout * DISK_TIMEOUT_FACTOR;
        Client {
            shared: self.0.clone(),
            target,
            timeout,
        }
    }

    async fn new_heartbeat_client(&mut self, target: ReplicaIndex, _: &EmptyNode) -> Client {
        Client {
            shared: self.0.clone(),
            target,
            timeout: self.0.config.election_timeout,
        }
    }
}

pub(crate) struct Client {
    pub(super) shared: Arc<Shared>,
    target: ReplicaIndex,
    timeout: Duration,
}

impl Client {
    pub(super) async fn call_target<T: DeserializeOwned>(&self, request: Request) -> RpcResult<T> {
        Ok(call_peer(&self.shared, self.target, &request, self.timeout).await?)
    }

    async fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> RpcResult<AppendResult<Types>> {
        // Raft purges no entry that a stream still has to send, so a slow follower would fill the
        // leader's log. Ending its stream makes Raft send a snapshot instead.
        let retained_index = self.shared.retained_index.load(Ordering::Relaxed);
        if !request.entries.is_empty() && request.prev_log_id.next_index() < retained_index {
            return Err(
                NetworkError(format!("the follower is behind index {retained_index}")).into(),
            );
        }
        Ok(self
            .call_target::<AppendReply>(Request::Append(request))
            .await?
            .into())
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteReply> {
        let reply: VoteReply = self
            .call_target(Request::Vote {
                request,
                is_pre_vote,
            })
            .await?;
        self.shared
            .epochs
            .lock()
            .known
            .insert(self.target, reply.epoch);
        Ok(reply)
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
            .map(move |(_, request)| client.send_entries(request))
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
        let reply = self.request_vote(request, false).await?;
        if reply.response.vote_granted && Some(reply.epoch) != expected {
            return Err(
                NetworkError("the voter's epoch changed during the election".into()).into(),
            );
        }
        Ok(reply.response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        let reply = self.request_vote(request, true).await?;
        if self
            .shared
            .rivals
            .lock()
            .has_outranking_rival(&self.shared.config)
        {
            return Err(NetworkError("another candidate goes first".into()).into());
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
            result = send_snapshot(self, vote, snapshot.snapshot) => Ok(SnapshotResponse::new(result?)),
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
