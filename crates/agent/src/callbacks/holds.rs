//! Tells the bank's other agents which callbacks not to attempt, since the lease can move to them.

use std::time::Duration;

use bulwark_messages::agent_api::{AgentRequest, CallbackHold};
use bulwark_transport::Channel;
use bulwark_types::{ids::NodeId, wire};
use futures::future::join_all;

use crate::agent::Agent;

const SIBLING_TIMEOUT: Duration = Duration::from_millis(500);

/// Keeps every agent of the bank with this one's `callback_url` from starting an attempt for `duration`.
pub async fn pause_callbacks(agent: &Agent, duration: Duration) {
    let hold = CallbackHold {
        url_hash: agent.callback_holds.url_hash.get().copied(),
        ..CallbackHold::new(duration, None)
    };
    agent.callback_holds.record_hold(&hold);
    send_hold(agent, hold).await;
}

/// Returns whether any sibling has recorded `hold`.
pub async fn send_hold(agent: &Agent, hold: CallbackHold) -> bool {
    let (topology, network) = (agent.get_topology(), &agent.network);
    let request = wire::encode(&AgentRequest::HoldCallbacks(hold));
    let mut calls = Vec::new();
    for sibling in topology.list_bank_agents(agent.bank) {
        let node = NodeId::Agent(sibling);
        if sibling != agent.id {
            calls.push(network.call(node, Channel::Agent, request.clone(), SIBLING_TIMEOUT));
        }
    }
    join_all(calls).await.iter().any(Result::is_ok)
}
