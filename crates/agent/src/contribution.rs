//! Serves the collection of batches, and shares the query budget with the bank's other agents.

mod collection;
mod server;
mod siblings;

use std::{sync::Arc, time::Duration};

use bulwark_node::Readiness;
use tokio::time::Instant;

pub use self::{
    server::serve_inbox,
    siblings::{hand_over_budget, share_budget_forever},
};
use crate::{agent::Agent, shard::Shard};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps `/readyz` failing, with the cause, while no request arrives or none can be recorded.
pub async fn report_contribution_health_forever(agent: Arc<Agent>, readiness: Readiness) {
    loop {
        tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        let is_unreachable =
            |shard: &&Shard| (shard.reachability.get_outage_duration(Instant::now())).is_some();
        let cause = agent.shards.list_used().find(is_unreachable).map(|shard| {
            format!("no replica of shard {} can connect to this agent; check its address in the topology, its listen_address and the firewall", shard.id)
        });
        readiness.set_fault("reachability", cause);
        agent.contributor.report_health(&readiness).await;
    }
}
