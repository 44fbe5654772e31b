//! The agents that a shard's leader finds silent or slow.

use std::{collections::BTreeMap, time::Duration};

use bulwark_types::ids::AgentId;
use parking_lot::Mutex;

/// The leader's newest list, with delays in milliseconds.
#[derive(Default)]
pub struct LateAgents(Mutex<BTreeMap<AgentId, u32>>);

impl LateAgents {
    pub fn replace_list(&self, delays_ms: &[(AgentId, u32)]) {
        *self.0.lock() = delays_ms.iter().copied().collect();
    }

    /// Returns zero for an agent that is not late.
    pub fn get_agent_delay(&self, agent: AgentId) -> Duration {
        Duration::from_millis(self.0.lock().get(&agent).copied().unwrap_or(0).into())
    }
}
