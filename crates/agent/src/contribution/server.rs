//! Serves the calls of replicas, and those of the bank's other agents.
//!
//! A request that can wait, as for the journal's sync, has its own task, and so delays no other.

use std::{sync::Arc, time::Duration};

use bulwark_messages::agent_api::AgentRequest;
use bulwark_transport::{Channel, Inbox, Incoming};
use bulwark_types::{ids::NodeId, wire};
use tokio::time::timeout;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{collection::answer_collection_call, siblings::answer_exchange};
use crate::agent::Agent;

/// How long the shutdown waits for the contributions in progress.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves `inbox` until `stop`, and then finishes the requests in progress. The transport bounds each
/// peer's open calls, and with them the requests in progress.
pub async fn serve_inbox(agent: Arc<Agent>, mut inbox: Inbox, stop: CancellationToken) {
    let tasks = TaskTracker::new();
    let serve_requests = async {
        while let Some(incoming) = inbox.recv().await {
            if incoming.channel == Channel::Batch {
                let agent = agent.clone();
                tasks.spawn(async move { answer_collection_call(&agent, incoming).await });
            } else {
                serve_sibling_request(&agent, incoming, &tasks);
            }
        }
    };
    stop.run_until_cancelled(serve_requests).await;
    // A leader whose call is dropped asks the bank's next agent, or this one after its restart.
    drop(inbox);
    tasks.close();
    drop(timeout(DRAIN_TIMEOUT, tasks.wait()).await);
}

/// Drops a request that is malformed, or from another bank.
fn serve_sibling_request(agent: &Arc<Agent>, incoming: Incoming, tasks: &TaskTracker) {
    let (sender, responder) = match incoming.from {
        NodeId::Agent(sender) if sender.bank == agent.bank => (sender, incoming.responder),
        _ => return,
    };
    match wire::decode(&incoming.payload) {
        Ok(AgentRequest::ExchangeJournals(request)) => {
            let agent = agent.clone();
            tasks.spawn(async move {
                if let Some(response) = answer_exchange(&agent, sender, &request).await {
                    responder.respond(response);
                }
            });
        }
        Ok(AgentRequest::HoldCallbacks(hold)) => {
            agent.callback_holds.record_hold(&hold);
            responder.respond(wire::encode(&()));
        }
        Ok(AgentRequest::StoreClaims(message)) => {
            let agent = agent.clone();
            tasks.spawn(async move {
                if let Some(response) = agent.holds.answer_sibling(&*agent, &message).await {
                    responder.respond(wire::encode(&response));
                }
            });
        }
        _ => {}
    }
}
