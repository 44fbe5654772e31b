//! Measures which agents are late, so that a check can go ahead without their banks.
//!
//! The response to a heartbeat is a probe, which the agent's next heartbeat answers. So the leader
//! measures each agent's round trip without opening a connection to it.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::heartbeat::{HEARTBEAT_INTERVAL_MS, Heartbeat};
use bulwark_sequencer::AgentStatus;
use bulwark_types::{
    ids::AgentId,
    outage::{MIN_DOWN_DELAY, MIN_OUTAGE_DELAY_MS},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::Ledger;

/// The time from a heartbeat to the next probe. An outage is noticed at most this late.
const PROBE_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);

/// The leader's measurements in one term. They are in memory, so a new leader starts without any.
pub(super) struct BankProbes {
    term: u64,
    /// An agent without a heartbeat in this term has been silent since this instant.
    started_at: Instant,
    probes: BTreeMap<AgentId, Probe>,
}

struct Probe {
    /// When the probe was sent, or is due. A response that fails leaves it set, so silence still counts.
    sent_at: Instant,
    /// The last round trip, plus the `contribution_delay_ms` that the agent reported with it.
    delay_ms: u32,
    is_saturated: bool,
}

fn convert_to_ms(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

impl BankProbes {
    fn new(term: u64, now: Instant) -> Self {
        Self {
            term,
            started_at: now,
            probes: BTreeMap::new(),
        }
    }

    pub(super) fn create_shared() -> Mutex<Self> {
        Self::new(0, Instant::now()).into()
    }

    fn get_probe(&mut self, agent: AgentId) -> &mut Probe {
        self.probes.entry(agent).or_insert(Probe {
            sent_at: self.started_at,
            is_saturated: false,
            delay_ms: 0,
        })
    }

    /// Returns when the next probe is due. An agent that was late is probed at once, so that its
    /// recovery shows.
    pub(super) fn record_heartbeat(
        &mut self,
        agent: AgentId,
        heartbeat: &Heartbeat,
        now: Instant,
    ) -> Instant {
        let probe = self.get_probe(agent);
        let round_trip_ms = convert_to_ms(now - probe.sent_at);
        let delay_ms = round_trip_ms.saturating_add(heartbeat.contribution_delay_ms);
        *probe = Probe {
            sent_at: if round_trip_ms < MIN_OUTAGE_DELAY_MS {
                now + PROBE_INTERVAL
            } else {
                now
            },
            delay_ms,
            is_saturated: heartbeat.is_saturated,
        };
        probe.sent_at
    }

    /// Records the response, which a busy leader sends later than it was due.
    pub(super) fn record_probe(&mut self, agent: AgentId, now: Instant) {
        self.get_probe(agent).sent_at = now;
    }

    /// Returns how long `agent` takes to answer, at least.
    fn get_delay_ms(&mut self, agent: AgentId, now: Instant) -> u32 {
        let probe = self.get_probe(agent);
        probe.delay_ms.max(convert_to_ms(now - probe.sent_at))
    }

    /// Returns whether `agent` seems to have stopped. A saturated one has a queue instead, until it is down.
    pub(super) fn is_late(&mut self, agent: AgentId, now: Instant) -> bool {
        let status = self.get_status(agent, now);
        status.delay_ms > 0 && (!status.is_saturated || self.is_down(agent, now))
    }

    /// Returns whether `agent` is too late for a job with the default timeout.
    pub(super) fn is_down(&mut self, agent: AgentId, now: Instant) -> bool {
        self.get_delay_ms(agent, now) >= convert_to_ms(MIN_DOWN_DELAY)
    }

    pub(super) fn get_status(&mut self, agent: AgentId, now: Instant) -> AgentStatus {
        let delay_ms = self.get_delay_ms(agent, now);
        AgentStatus {
            delay_ms: if delay_ms >= MIN_OUTAGE_DELAY_MS {
                delay_ms
            } else {
                0
            },
            is_saturated: self.get_probe(agent).is_saturated,
        }
    }

    /// Returns the delay of each of `agents` that is late.
    pub(super) fn list_late_agents(
        &mut self,
        agents: impl Iterator<Item = AgentId>,
        now: Instant,
    ) -> Vec<(AgentId, u32)> {
        agents
            .filter_map(|agent| {
                (self.is_late(agent, now)).then_some((agent, self.get_delay_ms(agent, now)))
            })
            .collect()
    }
}

impl Ledger {
    pub(super) fn lock_probes(&self) -> MutexGuard<'_, BankProbes> {
        let term = self.status.borrow().term;
        let mut probes = self.bank_probes.lock();
        if probes.term != term {
            *probes = BankProbes::new(term, Instant::now());
        }
        probes
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::ids::BankId;

    use super::*;

    fn build_heartbeat(contribution_delay_ms: u32, is_saturated: bool) -> Heartbeat {
        Heartbeat {
            contribution_delay_ms,
            is_saturated,
            ..Heartbeat::default()
        }
    }

    #[test]
    fn delay_is_the_silence_or_the_last_round_trip_plus_the_reported_delay() {
        let (start, agent) = (Instant::now(), BankId(1).into());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut probes = BankProbes::new(1, start);
        assert_eq!(probes.get_delay_ms(agent, at(30)), 30);
        assert_eq!(
            probes.record_heartbeat(agent, &build_heartbeat(5, false), at(40)),
            at(290)
        );
        // The time for which the leader holds a heartbeat is not the agent's.
        assert_eq!(probes.get_delay_ms(agent, at(290)), 45);
        probes.record_probe(agent, at(290));
        assert_eq!(probes.get_delay_ms(agent, at(2290)), 2000);
        assert_eq!(
            probes.record_heartbeat(agent, &build_heartbeat(0, false), at(2790)),
            at(2790)
        );
        assert_eq!(probes.get_delay_ms(agent, at(2791)), 2500);
        probes.record_heartbeat(agent, &build_heartbeat(0, false), at(2792));
        assert_eq!(probes.get_delay_ms(agent, at(2800)), 2);
        probes.record_heartbeat(agent, &build_heartbeat(u32::MAX, false), at(2900));
        assert_eq!(probes.get_delay_ms(agent, at(2900)), u32::MAX);
    }

    #[test]
    fn agent_that_dies_during_a_heartbeat_without_a_response_becomes_late() {
        let (start, agent) = (Instant::now(), BankId(1).into());
        let mut probes = BankProbes::new(1, start);
        let due_at = probes.record_heartbeat(agent, &Heartbeat::default(), start);
        assert_eq!(
            probes.get_delay_ms(agent, due_at + Duration::from_secs(3)),
            3000
        );
    }

    #[test]
    fn saturated_agent_is_late_only_once_it_is_down_and_its_status_has_its_delay() {
        let (start, agent) = (Instant::now(), BankId(1).into());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut probes = BankProbes::new(1, start);
        probes.record_heartbeat(agent, &build_heartbeat(0, true), at(1500));
        assert_eq!(probes.get_status(agent, at(3499)).delay_ms, 1999);
        assert!(!probes.is_late(agent, at(3499)));
        assert!(probes.is_late(agent, at(3500)));
    }
}
