//! The messages that a replica starts towards agents and workers. No method waits for a socket.

use std::time::Duration;

use bulwark_consensus::NetworkError;
use bulwark_messages::batch_api::MemberMessage;
use bulwark_transport::{Channel, Network};
use bulwark_types::{
    GROUP_SIZE,
    ids::{AgentId, GroupId, NodeId, WorkerId},
    wire,
};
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

impl dyn BatchNetwork {
    /// Sends `message` to each member of `group` whose bit is set in `member_mask`.
    pub(crate) fn send_to_members(&self, group: GroupId, member_mask: u8, message: &MemberMessage) {
        let message = wire::encode(message);
        for member in (0..GROUP_SIZE as u8).filter(|member| member_mask >> member & 1 == 1) {
            self.send_to_worker(WorkerId { group, member }, message.clone());
        }
    }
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
