//! Measures which agents are late, so that a check can go ahead without their banks.
//!
//! The response to a heartbeat is a probe, which the agent's next heartbeat answers. So the leader
//! measures each agent's round trip without opening a connection to it.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::heartbeat::{HEARTBEAT_INTERVAL_MS, Heartbeat};
use bulwark_sequencer::AgentStatus;
use bulwark_types::{
    ids::AgentId,
    outage::{MIN_DOWN_DELAY, MIN_OUTAGE_DELAY_MS, MIN_SATURATED_OUTAGE_DELAY_MS},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::Ledger;

/// The time from a heartbeat to the next probe. An outage is noticed at most this late.
const PROBE_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// A saturated agent's queue explains a delay of up to this multiple of its recent ones.
const QUEUE_GROWTH_FACTOR: u32 = 3;
/// The time constant of `Probe::peak_delay_ms`, in heartbeats.
const PEAK_HEARTBEAT_COUNT: u32 = 16;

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
    /// The highest recent `delay_ms`.
    peak_delay_ms: u32,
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
            peak_delay_ms: 0,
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
            peak_delay_ms: (probe.peak_delay_ms - probe.peak_delay_ms / PEAK_HEARTBEAT_COUNT)
                .max(delay_ms.min(MIN_SATURATED_OUTAGE_DELAY_MS)),
            is_saturated: heartbeat.is_saturated,
        };
        probe.sent_at
    }

    /// Records the response, which a busy leader sends later than it was due.
    pub(super) fn record_probe(&mut self, agent: AgentId, now: Instant) {
        self.get_probe(agent).sent_at = now;
    }

    /// An agent without a connection has no heartbeat in a queue, so its saturation excuses no silence.
    fn record_connections(&mut self, is_connected: impl Fn(AgentId) -> bool) {
        for (&agent, probe) in &mut self.probes {
            probe.is_saturated = probe.is_saturated && is_connected(agent);
        }
    }

    /// Returns how long `agent` takes to answer, at least.
    fn get_delay_ms(&mut self, agent: AgentId, now: Instant) -> u32 {
        let probe = self.get_probe(agent);
        let delay_ms = probe.delay_ms.max(convert_to_ms(now - probe.sent_at));
        let max_queue_delay_ms = (QUEUE_GROWTH_FACTOR * probe.peak_delay_ms)
            .clamp(convert_to_ms(MIN_DOWN_DELAY), MIN_SATURATED_OUTAGE_DELAY_MS);
        match probe.is_saturated && delay_ms < max_queue_delay_ms {
            true => 0,
            false => delay_ms,
        }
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

    /// Returns the delay of each of `agents` that has one of at least [`MIN_OUTAGE_DELAY_MS`].
    pub(super) fn list_late_agents(
        &mut self,
        agents: impl Iterator<Item = AgentId>,
        now: Instant,
    ) -> Vec<(AgentId, u32)> {
        (agents.map(|agent| (agent, self.get_delay_ms(agent, now))))
            .filter(|&(_, delay_ms)| delay_ms >= MIN_OUTAGE_DELAY_MS)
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

    /// Records which agents have a connection to this replica.
    pub(crate) fn record_connections(&self, is_connected: impl Fn(AgentId) -> bool) {
        self.lock_probes().record_connections(is_connected);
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

    fn measure_silence_after_saturation(is_connected: bool) -> u32 {
        let (start, agent) = (Instant::now(), BankId(1).into());
        let mut probes = BankProbes::new(1, start);
        let due_at = probes.record_heartbeat(agent, &build_heartbeat(0, true), start);
        probes.record_connections(|_| is_connected);
        probes.get_delay_ms(agent, due_at + MIN_DOWN_DELAY)
    }

    #[test]
    fn saturated_agent_that_loses_its_connection_is_late() {
        assert_eq!(measure_silence_after_saturation(false), 2000);
    }

    #[test]
    fn saturated_agent_that_is_paused_is_late() {
        assert_eq!(
            measure_silence_after_saturation(true),
            2000,
            "a pause is taken for a queue"
        );
    }

    #[test]
    fn prompt_heartbeat_of_a_starved_agent_does_not_end_its_tolerance() {
        let (mut now, agent) = (Instant::now(), BankId(1).into());
        let mut probes = BankProbes::new(1, now);
        now = probes.record_heartbeat(agent, &build_heartbeat(1500, true), now);
        for (heartbeat_count, expected_ms) in [(1, 0), (16, 3000)] {
            for _ in 0..heartbeat_count {
                now = probes.record_heartbeat(agent, &build_heartbeat(0, true), now);
            }
            let delay_ms = probes.get_delay_ms(agent, now + Duration::from_secs(3));
            assert_eq!(delay_ms, expected_ms);
        }
    }

    #[test]
    fn saturated_agent_is_late_only_beyond_the_delay_of_a_queue() {
        let (start, agent) = (Instant::now(), BankId(1).into());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut probes = BankProbes::new(1, start);
        probes.record_heartbeat(agent, &build_heartbeat(900, true), at(1500));
        assert_eq!(probes.get_delay_ms(agent, at(5400)), 0);
        assert_eq!(probes.get_delay_ms(agent, at(5500)), 4000);
        probes.record_heartbeat(agent, &build_heartbeat(0, true), at(6500));
        assert_eq!(probes.get_delay_ms(agent, at(6500)), 5000);
    }
}
