//! Agents that vote at once, and members that only record what the leader sends them.

use std::time::Duration;

use bulwark_consensus::NetworkError;
use bulwark_ledger::BatchNetwork;
use bulwark_messages::batch_api::MemberMessage;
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
}

impl BatchNetwork for RecordingNetwork {
    fn call_agent(
        &self,
        _: AgentId,
        request: [Bytes; 2],
        _: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let request = wire::decode(&request.concat()).expect("a valid request");
        Box::pin(ready(Ok(wire::encode(&answer_collection(request)))))
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        let message = wire::decode(&message).expect("a valid message");
        self.member_messages.lock().push((worker, message));
    }
}
