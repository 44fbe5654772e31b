//! Serves the requests of other agents, and the calls of replicas.
//!
//! One task has all requests of agents, so none wakes another thread or competes for a lock. A replica's call
//! has many rows, and gets its own task. A request that waits, as for the journal's sync, delays no other.

use std::{iter, pin::pin, sync::Arc, time::Duration};

use bulwark_messages::agent_api::{AgentRequest, ContributionReply, ContributionResponse};
use bulwark_transport::{Channel, Inbox, Incoming};
use bulwark_types::{ids::NodeId, wire};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    task::{coop::unconstrained, yield_now},
    time::sleep,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{answer::build_reply, collection::answer_collection_call, siblings::answer_exchange};
use crate::{agent::Agent, contributor::Refusal, probes::send_probe};

/// Well above another bank's valid request, so that a request in progress holds little memory.
const MAX_REQUEST_BYTES: usize = 2048;
/// The thread's other tasks run after this many requests, which take a few milliseconds.
const MAX_BATCH_COUNT: usize = 128;
/// How long the shutdown waits for the contributions in progress.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves `inbox` until `stop`, and then finishes the requests in progress. The transport bounds each
/// peer's open calls, and with them the requests in progress.
pub async fn serve_agents(agent: Arc<Agent>, inbox: Inbox, stop: CancellationToken) {
    let drain_timeout = async {
        stop.cancelled().await;
        sleep(DRAIN_TIMEOUT).await;
    };
    tokio::select! {
        biased;
        // Past Tokio's budget, each poll of this task would poll every waiting request in vain.
        () = unconstrained(serve_batches(&agent, inbox, &stop)) => {}
        () = drain_timeout => {}
    }
}

async fn serve_batches(agent: &Arc<Agent>, inbox: Inbox, stop: &CancellationToken) {
    let (mut inbox, mut stopped) = (Some(inbox), pin!(stop.cancelled()));
    let mut requests = FuturesUnordered::new();
    let (mut request_count, collection_calls) = (0, TaskTracker::new());
    loop {
        tokio::select! {
            biased;
            Some(_) = requests.next() => {}
            // A caller whose request is dropped asks the bank's next agent, or this one after its restart.
            () = &mut stopped, if inbox.is_some() => inbox = None,
            Some(first) = async { inbox.as_mut()?.recv().await } => {
                if request_count >= MAX_BATCH_COUNT {
                    request_count = 0;
                    yield_now().await;
                }
                let others = iter::from_fn(|| inbox.as_mut()?.try_recv());
                for incoming in iter::once(first).chain(others).take(MAX_BATCH_COUNT) {
                    request_count += 1;
                    if incoming.channel == Channel::Batch {
                        let agent = agent.clone();
                        collection_calls.spawn(async move { answer_collection_call(&agent, incoming).await });
                    } else {
                        requests.push(serve_request(agent, incoming));
                    }
                }
            }
            else => break,
        }
    }
    collection_calls.close();
    collection_calls.wait().await;
}

/// Returns `None` if it sends no response.
async fn serve_request(agent: &Agent, incoming: Incoming) -> Option<()> {
    let Incoming {
        from: NodeId::Agent(sender),
        payload,
        responder,
        ..
    } = incoming
    else {
        return None;
    };
    if sender.bank != agent.bank {
        agent.reachability.record_contact();
    }
    let request = (payload.len() <= MAX_REQUEST_BYTES || sender.bank == agent.bank)
        .then(|| wire::decode(&payload));
    drop(payload);
    let response = match request.and_then(Result::ok) {
        Some(AgentRequest::Contribute(request)) => {
            wire::encode(&build_reply(agent, sender.bank, request).await)
        }
        Some(AgentRequest::ExchangeJournals(request)) if sender.bank == agent.bank => {
            answer_exchange(agent, sender, &request).await?
        }
        Some(AgentRequest::HoldCallbacks(hold)) if sender.bank == agent.bank => {
            agent.callback_holds.record_hold(&hold);
            wire::encode(&())
        }
        Some(AgentRequest::StoreClaims(message)) => {
            (sender.bank == agent.bank).then_some(())?;
            wire::encode(&agent.holds.answer_sibling(&message).await?)
        }
        Some(AgentRequest::RequestProbe) => {
            send_probe(agent, sender);
            return None;
        }
        Some(AgentRequest::Probe) => return None,
        Some(AgentRequest::ExchangeJournals(_) | AgentRequest::HoldCallbacks(_)) | None => {
            let failure = Refusal::InvalidRequest("it is malformed").into();
            wire::encode(&ContributionReply::from(ContributionResponse::Refused(
                failure,
            )))
        }
    };
    responder.respond(response);
    Some(())
}
