//! Answers the calls by which a shard's replicas collect a batch.
//!
//! A replica speaks only for its own shard.

use bulwark_messages::batch_api::{CollectionRequest, CollectionResponse};
use bulwark_transport::Incoming;
use bulwark_types::{
    batch::{BatchHeader, MAX_ROW_COUNT},
    ids::NodeId,
    wire,
};

use crate::agent::Agent;

/// Returns `None` if the call is invalid, which the caller learns at once.
pub async fn answer_collection_call(agent: &Agent, incoming: Incoming) -> Option<()> {
    let NodeId::Ledger(replica) = incoming.from else {
        return None;
    };
    let is_valid = |header: &BatchHeader| {
        header.id.shard == replica.shard && (1..=MAX_ROW_COUNT).contains(&header.rows.len())
    };
    let contributor = &agent.contributor.core;
    let response = match wire::decode(&incoming.payload).ok()? {
        CollectionRequest::SealPositions(request, keys) if is_valid(&request.header) => {
            CollectionResponse::Vote(contributor.seal_positions(agent, &request, &keys).await)
        }
        CollectionRequest::SealApplications(request) if is_valid(&request.header) => {
            let vote = (agent.submitter).seal_applications(agent, contributor, &request);
            CollectionResponse::Vote(vote.await)
        }
        CollectionRequest::EncryptBorrowers(jobs) => {
            let envelopes = (agent.submitter).encrypt_borrowers(agent, replica.shard, &jobs);
            CollectionResponse::Borrowers(envelopes.await)
        }
        CollectionRequest::FetchInput(digest) => {
            CollectionResponse::Input(contributor.find_input(replica.shard, digest))
        }
        _ => return None,
    };
    incoming.responder.respond(wire::encode(&response));
    Some(())
}
