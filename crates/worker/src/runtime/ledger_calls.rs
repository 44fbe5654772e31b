//! The worker's calls to its shard. A failed call returns `None`, since the worker repeats what it needs.

use std::time::Duration;

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse, LedgerRequest, LedgerResponse};
use bulwark_transport::{Channel, LedgerClient, Network};
use bulwark_types::{
    REPLICA_COUNT,
    batch::BatchInput,
    ids::{AgentId, Digest, NodeId, ReplicaId, ShardId},
    wire,
};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::LedgerCall;

/// Longer than a ledger election. The worker repeats its requests much sooner.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) enum LedgerResult {
    Response(LedgerCall, GroupResponse),
    Input(Digest, Option<BatchInput>),
}

pub(super) type PendingCall = BoxFuture<'static, Option<LedgerResult>>;

pub(super) struct LedgerCaller {
    client: LedgerClient,
    network: Network,
    shard: ShardId,
}

impl LedgerCaller {
    pub(super) fn new(network: Network, shard: ShardId) -> Self {
        let client = LedgerClient::new(network.clone(), shard);
        Self {
            client,
            network,
            shard,
        }
    }

    pub(super) fn call_leader(&self, call: LedgerCall, request: GroupRequest) -> PendingCall {
        let client = self.client.clone();
        Box::pin(async move {
            let reply = client.request_as_worker(request, LEDGER_TIMEOUT);
            match reply.await.map(|reply| reply.response) {
                Ok(LedgerResponse::Group(response)) => {
                    return Some(LedgerResult::Response(call, response));
                }
                Ok(response) => tracing::warn!(?response, "the ledger refused a request"),
                Err(error) => tracing::debug!(%error, "a ledger request failed"),
            }
            None
        })
    }

    /// Asks the leader and the next replica, since either may be cut off from `agent`.
    pub(super) fn fetch_input(&self, agent: AgentId, digest: Digest) -> PendingCall {
        let leader = (self.client.watch_leader().borrow()).map_or(0, |hint| hint.replica);
        let request = wire::encode(&LedgerRequest::FetchInput { agent, digest });
        let mut calls = FuturesUnordered::from_iter((leader..=leader + 1).map(|index| {
            let replica = NodeId::Ledger(ReplicaId {
                shard: self.shard,
                replica: index % REPLICA_COUNT as u8,
            });
            (self.network).call(replica, Channel::Ledger, request.clone(), LEDGER_TIMEOUT)
        }));
        Box::pin(async move {
            let mut result = None;
            while let Some(response) = calls.next().await {
                match response.map(|bytes| wire::decode(&bytes)) {
                    Ok(Ok(LedgerResponse::Input(None))) => {
                        result = Some(LedgerResult::Input(digest, None))
                    }
                    Ok(Ok(LedgerResponse::Input(input))) => {
                        return Some(LedgerResult::Input(digest, input));
                    }
                    response => tracing::debug!(?response, "a fetch of an input failed"),
                }
            }
            result
        })
    }
}
