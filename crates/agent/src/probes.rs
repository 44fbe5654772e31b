//! Exchanges the messages by which an agent learns whether other banks reach it.

use bulwark_messages::agent_api::AgentRequest;
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{AgentId, NodeId},
    outage::MIN_DOWN_DELAY,
    wire,
};
use rand::seq::IndexedRandom;

use crate::{agent::Agent, late_agents::LateAgents};

/// One bank's failure to send a probe proves nothing.
const MIN_RUNNING_BANK_COUNT: usize = 2;
/// The agents that each heartbeat samples, and so the mean number of probes that a late one gets.
const SAMPLED_AGENT_COUNT: usize = 3;

/// Sends a probe to some of `late_agents`, since one that cannot open connections cannot ask for it.
pub fn probe_late_agents(agent: &Agent, late_agents: &LateAgents) {
    let peers = Vec::from_iter(agent.get_topology().list_agents());
    for &peer in peers.choose_multiple(&mut rand::rng(), SAMPLED_AGENT_COUNT) {
        if peer.bank != agent.bank
            && !late_agents.get_agent_delay(peer).is_zero()
            && (agent.network).has_outbound_connection(NodeId::Agent(peer), Channel::Agent)
        {
            send_probe(agent, peer);
        }
    }
}

/// Asks for a probe unless another bank has just sent a message. `late_agents` must be a fresh list.
pub fn request_probes(agent: &Agent, late_agents: &LateAgents) {
    let asked_count = agent.reachability.start_request();
    if asked_count == 0 {
        return;
    }
    let mut peers = Vec::from_iter(agent.get_topology().list_agents());
    peers.retain(|&peer| {
        peer.bank != agent.bank && late_agents.get_agent_delay(peer) < MIN_DOWN_DELAY
    });
    let banks = Vec::from_iter(peers.chunk_by(|a, b| a.bank == b.bank));
    if banks.len() < MIN_RUNNING_BANK_COUNT {
        return agent.reachability.record_contact();
    }
    for &peer in banks
        .choose_multiple(&mut rand::rng(), asked_count)
        .copied()
        .flatten()
    {
        send_message(agent, peer, &AgentRequest::RequestProbe);
    }
}

/// Sends an [`AgentRequest::Probe`] to the address of `peer` in the topology.
pub fn send_probe(agent: &Agent, peer: AgentId) {
    send_message(agent, peer, &AgentRequest::Probe);
}

fn send_message(agent: &Agent, peer: AgentId, message: &AgentRequest) {
    (agent.network)
        .send(NodeId::Agent(peer), Channel::Agent, wire::encode(message))
        .ok();
}
