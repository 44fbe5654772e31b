//! Agents that vote at once, and members that only record what the leader sends them.

use std::time::Duration;

use bulwark_consensus::NetworkError;
use bulwark_ledger::BatchNetwork;
use bulwark_messages::batch_api::{CollectionResponse, MemberMessage};
use bulwark_types::{
    ids::{AgentId, WorkerId},
    wire,
};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;

use super::banks::answer_collection;

#[derive(Default)]
pub struct RecordingNetwork {
    pub member_messages: Mutex<Vec<(WorkerId, MemberMessage)>>,
    /// The agents that vote for an input which they return to nobody.
    pub withholding_agents: Mutex<Vec<AgentId>>,
}

impl BatchNetwork for RecordingNetwork {
    fn call_agent(
        &self,
        agent: AgentId,
        request: [Bytes; 2],
        _: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let request = wire::decode(&request.concat()).expect("a valid request");
        let mut response = answer_collection(request);
        if let CollectionResponse::Input(input) = &mut response {
            input.take_if(|_| self.withholding_agents.lock().contains(&agent));
        }
        Box::pin(ready(Ok(wire::encode(&response))))
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        let message = wire::decode(&message).expect("a valid message");
        self.member_messages.lock().push((worker, message));
    }
}
