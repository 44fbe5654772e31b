//! The agents that a shard's leader finds silent or slow.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_types::{
    ids::{AgentId, BankId},
    topology::Topology,
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A bank whose agents are all late.
struct LateBank {
    /// That of its fastest agent.
    delay: Duration,
    /// From the request to the answer.
    last_contribution: Option<Range<Instant>>,
    /// How long the last check waited for it, with or without an answer.
    last_wait: Duration,
}

impl LateBank {
    /// A check that waits much longer than a heartbeat takes is in a queue, which less load shortens.
    /// The leader's figure is up to two heartbeats old.
    fn has_queue(&self) -> bool {
        self.last_wait > self.delay * 5 / 4 + Duration::from_millis(2 * HEARTBEAT_INTERVAL_MS)
    }
}

#[derive(Default)]
struct State {
    agents: BTreeMap<AgentId, Duration>,
    banks: BTreeMap<BankId, LateBank>,
    /// Whether half of the banks are late, which shows a slow leader or a shared bottleneck.
    is_widespread: bool,
}

/// The leader's newest list.
#[derive(Default)]
pub struct LateAgents(Mutex<State>);

impl LateAgents {
    pub fn replace_list(&self, delays_ms: &[(AgentId, u32)], topology: &Topology) {
        let mut state = self.0.lock();
        let convert_delay =
            |&(agent, delay_ms)| (agent, Duration::from_millis(u64::from(delay_ms)));
        state.agents = delays_ms.iter().map(convert_delay).collect();
        let find_late_bank = |bank| {
            let delays = (topology.list_bank_agents(bank)).map(|agent| state.agents.get(&agent));
            let previous = state.banks.get(&bank);
            let late_bank = LateBank {
                delay: *delays.min()??,
                last_contribution: previous.and_then(|bank| bank.last_contribution.clone()),
                last_wait: previous.map_or(Duration::ZERO, |bank| bank.last_wait),
            };
            Some((bank, late_bank))
        };
        state.banks = (state.agents.keys().map(|agent| agent.bank))
            .filter_map(find_late_bank)
            .collect();
        state.is_widespread = 2 * state.banks.len() >= topology.banks.len();
    }

    /// Returns zero for an agent that is not late.
    pub fn get_agent_delay(&self, agent: AgentId) -> Duration {
        self.0
            .lock()
            .agents
            .get(&agent)
            .copied()
            .unwrap_or_default()
    }

    /// Returns whether `bank` is late by a fault of its own, and not through overload.
    pub fn is_late(&self, bank: BankId) -> bool {
        let state = self.0.lock();
        !state.is_widespread && (state.banks.get(&bank)).is_some_and(|bank| !bank.has_queue())
    }

    pub fn record_contribution(&self, bank: BankId, requested_at: Instant) {
        if let Some(late_bank) = self.0.lock().banks.get_mut(&bank) {
            late_bank.last_contribution = Some(requested_at..Instant::now());
            late_bank.last_wait = requested_at.elapsed();
        }
    }

    pub fn record_timeout(&self, bank: BankId, requested_at: Instant) {
        if let Some(late_bank) = self.0.lock().banks.get_mut(&bank) {
            late_bank.last_wait = requested_at.elapsed();
        }
    }

    /// Returns the banks that need more than `duration` to contribute. A bank that has just
    /// contributed in less is cut off from the ledger alone.
    pub fn list_slower_banks(&self, duration: Duration) -> Vec<BankId> {
        let is_recent =
            |span: &Range<Instant>| (span.end - span.start).max(span.end.elapsed()) <= duration;
        (self.0.lock().banks.iter())
            .filter(|(_, bank)| {
                bank.delay > duration && !bank.last_contribution.as_ref().is_some_and(is_recent)
            })
            .map(|(&bank, _)| bank)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use bulwark_sealing::testing::TestCluster;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bank_is_late_only_if_few_are_and_its_delay_explains_the_wait() {
        let topology = TestCluster::new(10, 2, &mut ChaCha8Rng::seed_from_u64(0)).topology;
        let (late_agents, bank, requested_at) = (LateAgents::default(), BankId(0), Instant::now());
        let is_late_with = |bank_count, delay_ms| {
            let delays =
                Vec::from_iter((0..bank_count).map(|index| (BankId(index).into(), delay_ms)));
            late_agents.replace_list(&delays, &topology);
            late_agents.is_late(bank)
        };
        assert!(!is_late_with(0, 300) && !is_late_with(5, 300) && is_late_with(4, 300));
        sleep(Duration::from_secs(2)).await;
        late_agents.record_timeout(bank, requested_at);
        assert!(!is_late_with(1, 300) && is_late_with(1, 1500));
    }
}
