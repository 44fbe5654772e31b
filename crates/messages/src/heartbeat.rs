//! The exchange that each agent keeps open with each shard's leader. It shows which agents answer.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use bulwark_types::{ids::AgentId, time::Timestamp};

/// How long the leader holds a heartbeat. The agent sends the next one as soon as it has the response.
pub const HEARTBEAT_INTERVAL_MS: u64 = 250;

/// An agent's state.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// How long the agent currently takes to contribute, whoever the borrower is.
    pub contribution_delay_ms: u32,
    /// Whether the agent is short of CPU time, so that its delay is a queue and no outage.
    pub is_saturated: bool,
    /// Whether the agent's `/readyz` names a fault.
    pub has_fault: bool,
    /// The agent's answers since its previous report. Only monitoring uses them.
    pub submissions: SubmissionCounts,
    /// Random. An agent repeats a report until it has a response, and a leader counts it once.
    pub report_id: u64,
}

/// The answers to submissions that the ledger's totals do not show.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionCounts {
    /// The first status 202 of a check with missing contributors.
    pub incomplete_count: u64,
    /// Status 422, since the agent lacks the policy version in force.
    pub policy_unavailable_count: u64,
    /// Status 424.
    pub contributor_failed_count: u64,
    /// Status 429.
    pub overloaded_count: u64,
    /// Status 503.
    pub unknown_count: u64,
}

impl AddAssign for SubmissionCounts {
    /// Saturates, since `other` can come from any bank.
    fn add_assign(&mut self, other: Self) {
        for (count, increase) in [
            (&mut self.incomplete_count, other.incomplete_count),
            (
                &mut self.policy_unavailable_count,
                other.policy_unavailable_count,
            ),
            (
                &mut self.contributor_failed_count,
                other.contributor_failed_count,
            ),
            (&mut self.overloaded_count, other.overloaded_count),
            (&mut self.unknown_count, other.unknown_count),
        ] {
            *count = count.saturating_add(increase);
        }
    }
}

/// The leader's response to a [`Heartbeat`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    /// The agents that are silent or slow, each with a lower bound on its delay in milliseconds.
    pub late_agents: Vec<(AgentId, u32)>,
    /// Whether the shard's directory would show no available group.
    pub lacks_available_group: bool,
    /// When the response was sent. It shows an agent that its own clocks have stood still.
    pub ledger_time: Timestamp,
}

/// What a leader has received from one agent in its term. Only monitoring and the authority use it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentReport {
    /// The heartbeats whose [`SubmissionCounts`] the leader has added.
    pub heartbeat_count: u64,
    /// Whether the agent's `/readyz` named a fault at the newest of them.
    pub has_fault: bool,
    /// Whether it is now too silent or slow for a check with the default timeout.
    pub is_down: bool,
}
