//! Measures whether other banks reach this agent. Heartbeats do not show that, since it opens their
//! connection itself.
//!
//! Any message of another bank is proof, so no bank can make this one unreachable. An agent that gets
//! none asks for one.

use std::time::Duration;

use bulwark_protocol::{
    agent_api::{AgentRequest, PROBE_WIRE_VERSION},
    heartbeat::HEARTBEAT_INTERVAL_MS,
    ids::{AgentId, NodeId},
    outage::MIN_DOWN_DELAY,
    wire,
};
use bulwark_transport::Channel;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::{agent::Agent, late_agents::LateAgents};

const MAX_SILENCE: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// One bank's failure to send a probe proves nothing.
const MIN_RUNNING_BANK_COUNT: usize = 2;
/// The banks that get a repeated request: one more than may collude.
const RETRY_BANK_COUNT: usize = 3;

/// The requests for a probe since the last message of another bank.
struct OpenRequests {
    first_sent_at: Instant,
    last_sent_at: Instant,
    /// Omits the last heartbeat's round trip, which the leader adds itself.
    delay: Duration,
}

#[derive(Default)]
struct State {
    contacted_at: Option<Instant>,
    open_requests: Option<OpenRequests>,
}

#[derive(Default)]
pub struct Reachability(Mutex<State>);

impl Reachability {
    /// Records a message on a connection that another bank has opened.
    pub fn record_contact(&self) {
        *self.0.lock() = State {
            contacted_at: Some(Instant::now()),
            open_requests: None,
        };
    }

    /// Returns how long other banks take to reach this agent, at least.
    pub fn get_delay(&self) -> Duration {
        (self.0.lock().open_requests.as_ref()).map_or(Duration::ZERO, |requests| requests.delay)
    }

    /// Returns the cause for `/readyz`, if no other bank reaches this agent.
    pub fn describe_fault(&self) -> Option<String> {
        let cause = "no other bank can connect to this agent; check its address in the topology, its listen_address and the firewall";
        (self.get_delay() >= MIN_DOWN_DELAY).then(|| cause.to_owned())
    }

    /// Returns how many banks to ask for a probe now.
    fn start_request(&self) -> usize {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        if let Some(requests) = &mut state.open_requests {
            requests.delay = requests.last_sent_at - requests.first_sent_at;
            requests.last_sent_at = now;
            return RETRY_BANK_COUNT;
        }
        if (state.contacted_at).is_some_and(|time| now < time + MAX_SILENCE) {
            return 0;
        }
        state.open_requests = Some(OpenRequests {
            first_sent_at: now,
            last_sent_at: now,
            delay: Duration::ZERO,
        });
        1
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
    let is_old_release = |&peer: &AgentId| {
        !supports_probes(agent, peer)
            && (agent.network).has_outbound_connection(NodeId::Agent(peer), Channel::Agent)
    };
    if banks.len() < MIN_RUNNING_BANK_COUNT || peers.iter().any(is_old_release) {
        return agent.reachability.record_contact();
    }
    for &peer in banks
        .choose_multiple(&mut rand::rng(), asked_count)
        .copied()
        .flatten()
    {
        if supports_probes(agent, peer) {
            send_message(agent, peer, &AgentRequest::RequestProbe);
        }
    }
}

/// Answers the [`AgentRequest::RequestProbe`] of `peer`, at its address in the topology.
pub fn send_probe(agent: &Agent, peer: AgentId) {
    send_message(agent, peer, &AgentRequest::Probe);
}

fn supports_probes(agent: &Agent, peer: AgentId) -> bool {
    (agent.network).get_wire_version(NodeId::Agent(peer), Channel::Agent) >= PROBE_WIRE_VERSION
}

fn send_message(agent: &Agent, peer: AgentId, message: &AgentRequest) {
    (agent.network)
        .send(NodeId::Agent(peer), Channel::Agent, wire::encode(message))
        .ok();
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_omits_the_last_round_trip_and_ends_with_any_contact() {
        let (reachability, round_trip) = (Reachability::default(), Duration::from_secs(3));
        for (expected_count, expected_delay) in
            [(1, Duration::ZERO), (3, Duration::ZERO), (3, round_trip)]
        {
            advance(round_trip).await;
            assert_eq!(reachability.start_request(), expected_count);
            assert_eq!(reachability.get_delay(), expected_delay);
        }
        reachability.record_contact();
        assert_eq!(reachability.start_request(), 0);
        assert_eq!(reachability.get_delay(), Duration::ZERO);
    }
}
