//! Answers an agent's heartbeat with the late agents.

use bulwark_messages::heartbeat::{Heartbeat, HeartbeatResponse};
use bulwark_types::{MAX_AGENT_COUNT, ids::AgentId};
use tokio::time::{Instant, sleep_until};

use super::{Ledger, RequestError};

impl Ledger {
    pub(super) async fn handle_heartbeat(
        &self,
        agent: AgentId,
        heartbeat: Heartbeat,
    ) -> Result<HeartbeatResponse, RequestError> {
        self.get_leader_time()?;
        let response_time =
            (self.lock_probes()).record_heartbeat(agent, &heartbeat, Instant::now());
        sleep_until(response_time).await;
        let ledger_time = self.wait_for_leader_time().await?;
        let time = self.compute_report_time(ledger_time);
        // The agent repeats the counts of a heartbeat that has no response.
        let term = self.status.borrow().term;
        (self.observations.lock()).record_heartbeat(term, agent, &heartbeat);
        let (topology, now) = ((self.get_view)().topology, Instant::now());
        // This replica does not know how many agents a bank of a newer revision has.
        let unknown_agents = (self.get_settings().banks.into_iter())
            .filter(|bank| !topology.banks.contains_key(bank))
            .flat_map(|bank| (0..MAX_AGENT_COUNT).map(move |index| AgentId { bank, index }));
        let lacks_available_group = (self.shared.core.lock().state.list_group_statuses(time))
            .all(|status| !status.is_available);
        let mut probes = self.lock_probes();
        probes.record_probe(agent, now);
        Ok(HeartbeatResponse {
            lacks_available_group,
            ledger_time,
            late_agents: probes.list_late_agents(topology.list_agents().chain(unknown_agents), now),
        })
    }
}
