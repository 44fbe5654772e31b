//! Agents that vote at once, and members that only record what the leader sends them.

use std::{collections::BTreeMap, time::Duration};

use bulwark_consensus::NetworkError;
use bulwark_ledger::BatchNetwork;
use bulwark_messages::batch_api::{CollectionResponse, MemberMessage, Vote};
use bulwark_types::{
    ids::{AgentId, WorkerId},
    wire,
};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;

use super::banks::answer_collection;

type VoteEdit = fn(&mut Vote);

#[derive(Default)]
pub struct RecordingNetwork {
    pub member_messages: Mutex<Vec<(WorkerId, MemberMessage)>>,
    /// The agents that vote for an input which they return to nobody.
    pub withholding_agents: Mutex<Vec<AgentId>>,
    /// What replaces a part of an agent's votes.
    pub vote_edits: Mutex<BTreeMap<AgentId, VoteEdit>>,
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
        if let CollectionResponse::Vote(vote) = &mut response
            && let Some(edit_vote) = self.vote_edits.lock().get(&agent)
        {
            edit_vote(vote);
        }
        Box::pin(ready(Ok(wire::encode(&response))))
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        let message = wire::decode(&message).expect("a valid message");
        self.member_messages.lock().push((worker, message));
    }
}
