//! Orders a bank's agents for one contribution request. No I/O and no clock.
//!
//! Every submitter prefers the lowest index. So a retry reaches the agent that charged the job, and a
//! further agent costs no messages while the first one answers. See `journal/several-agents.md`.

use std::{collections::HashMap, time::Duration};

use bulwark_types::ids::{AgentId, BankId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The next agent is also asked after this time plus [`LATENCY_FACTOR`] times the bank's mean latency.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const LATENCY_FACTOR: u32 = 3;
/// The mean latency is over about this many contributions.
const SAMPLE_COUNT: u32 = 8;
/// How long a bypassed agent is asked last. By then the ledger lists it if it is still late.
const BYPASS_DURATION: Duration = Duration::from_secs(3);

/// Returns whether most of a job's other banks have not answered either. The cause of a delay is then
/// the submitter or an overload, and asking further agents would only add to it.
pub fn is_delay_shared(answered_count: usize, contributor_count: usize) -> bool {
    2 * answered_count + 1 < contributor_count
}

#[derive(Default)]
struct State {
    mean_latencies: HashMap<BankId, Duration>,
    bypassed_until: HashMap<AgentId, Instant>,
}

/// What this agent has observed of the agents that it asks.
pub struct Router {
    state: Mutex<State>,
    bypass_counter: metrics::Counter,
}

impl Default for Router {
    fn default() -> Self {
        Self {
            state: Mutex::default(),
            bypass_counter: metrics::counter!("bulwark_agent_bypassed_requests_total"),
        }
    }
}

impl Router {
    /// Moves the late and the bypassed ones of `agents` to the end, and keeps the order otherwise.
    pub fn sort_agents(
        &self,
        agents: &mut [AgentId],
        is_late: impl Fn(AgentId) -> bool,
        now: Instant,
    ) {
        let state = self.state.lock();
        agents.sort_by_key(|&agent| {
            let bypassed_until = state.bypassed_until.get(&agent).filter(|&&time| time > now);
            (bypassed_until.copied(), is_late(agent))
        });
    }

    /// Returns how long one agent of `bank` has before the next one is asked too.
    pub fn get_hedge_delay(&self, bank: BankId) -> Duration {
        let latency = self.state.lock().mean_latencies.get(&bank).copied();
        MIN_HEDGE_DELAY + LATENCY_FACTOR * latency.unwrap_or_default()
    }

    /// Records that `agent` contributed `latency` after it was asked, and that `bypassed_agents` were
    /// asked before it and had an outage or no answer.
    pub fn record_contribution(
        &self,
        agent: AgentId,
        latency: Duration,
        bypassed_agents: impl Iterator<Item = AgentId>,
        now: Instant,
    ) {
        let mut state = self.state.lock();
        let mean = state.mean_latencies.entry(agent.bank).or_insert(latency);
        *mean = (*mean * (SAMPLE_COUNT - 1) + latency) / SAMPLE_COUNT;
        state.bypassed_until.remove(&agent);
        for other in bypassed_agents {
            state.bypassed_until.insert(other, now + BYPASS_DURATION);
            self.bypass_counter.increment(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    const BANK: BankId = BankId(7);
    const LATENCY: Duration = Duration::from_millis(10);

    fn get_agent(index: u8) -> AgentId {
        AgentId { bank: BANK, index }
    }

    #[test]
    fn first_agent_is_preferred_unless_it_is_bypassed_or_late() {
        let (router, start) = (Router::default(), Instant::now());
        let list_indexes = |late_index, now| {
            let mut agents = [0, 1, 2].map(get_agent);
            router.sort_agents(&mut agents, |agent| Some(agent.index) == late_index, now);
            agents.map(|agent| agent.index)
        };
        assert_eq!(list_indexes(None, start), [0, 1, 2]);
        router.record_contribution(get_agent(1), LATENCY, iter::once(get_agent(0)), start);
        assert_eq!(list_indexes(None, start), [1, 2, 0]);
        assert_eq!(list_indexes(Some(0), start + BYPASS_DURATION), [1, 2, 0]);
        assert_eq!(list_indexes(None, start + BYPASS_DURATION), [0, 1, 2]);
        // A rolling restart: the first agent is back, and the ledger's list is out of date.
        router.record_contribution(
            get_agent(0),
            LATENCY,
            [1, 2].map(get_agent).into_iter(),
            start,
        );
        assert_eq!(list_indexes(Some(0), start), [0, 1, 2]);
    }

    #[test]
    fn delay_is_shared_until_half_of_the_other_banks_have_answered() {
        let count_required_answers =
            |count| (0..).find(|&answered| !is_delay_shared(answered, count));
        assert_eq!(
            [1, 2, 3, 8, 60].map(count_required_answers),
            [0, 1, 1, 4, 30].map(Some)
        );
    }

    #[test]
    fn distant_bank_is_not_asked_twice() {
        let (router, latency) = (Router::default(), Duration::from_millis(200));
        assert_eq!(router.get_hedge_delay(BANK), MIN_HEDGE_DELAY);
        router.record_contribution(get_agent(0), latency, iter::empty(), Instant::now());
        assert!(router.get_hedge_delay(BANK) > 2 * latency);
        assert_eq!(router.get_hedge_delay(BankId(8)), MIN_HEDGE_DELAY);
    }
}
