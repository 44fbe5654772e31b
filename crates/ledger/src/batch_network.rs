//! The messages that a replica starts towards agents and workers. No method waits for a socket.

use std::time::Duration;

use bulwark_consensus::NetworkError;
use bulwark_transport::{Channel, Network};
use bulwark_types::ids::{AgentId, NodeId, WorkerId};
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};

/// Reaches the agents, and the workers of the replica's shard.
pub trait BatchNetwork: Send + Sync {
    /// Queues a `CollectionRequest`, whose encoding is the concatenation of the parts of `request`.
    /// Dropping the future cancels the call.
    fn call_agent(
        &self,
        agent: AgentId,
        request: [Bytes; 2],
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>>;

    /// Queues an encoded `MemberMessage`, which may be lost.
    fn send_to_worker(&self, worker: WorkerId, message: Bytes);
}

impl BatchNetwork for Network {
    fn call_agent(
        &self,
        agent: AgentId,
        request: [Bytes; 2],
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        self.call_parts(NodeId::Agent(agent), Channel::Batch, request, timeout)
            .map_err(|error| NetworkError(error.to_string()))
            .boxed()
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        self.send(NodeId::Worker(worker), Channel::Batch, message)
            .ok();
    }
}
