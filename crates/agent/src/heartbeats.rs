//! Shows a shard's leader that this bank answers, and learns from it which banks do not.

use std::{sync::Arc, time::Duration};

use bulwark_protocol::ids::{BankId, ShardId};
use tokio::time::{Instant, sleep};

use crate::{agent::Agent, shard::Shard};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Answers each of the leader's responses with the next heartbeat. The leader paces them.
pub async fn send_heartbeats_forever(agent: Arc<Agent>, shard_id: ShardId) {
    let shard = &agent.shards[&shard_id];
    loop {
        let delay_ms = agent.contributor.delay_meter.get_delay_ms(Instant::now());
        match shard.ledger.send_heartbeat(delay_ms).await {
            Ok(late_banks) => *shard.late_banks.lock() = late_banks,
            Err(error) => {
                tracing::debug!(%error, "cannot send a heartbeat");
                shard.late_banks.lock().clear();
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns the banks that are known to need more than `collection_time` for a contribution.
pub fn list_late_banks(agent: &Agent, shard: &Shard, collection_time: Duration) -> Vec<BankId> {
    let (open_requests, now) = (&agent.pending_submissions.open_requests, Instant::now());
    let mut delays = shard.late_banks.lock().clone();
    // The ledger confirms nothing about the submitter, which knows its own delay better.
    delays.retain(|&(bank, _)| bank != agent.bank);
    delays.push((agent.bank, agent.contributor.delay_meter.get_delay_ms(now)));
    (delays.into_iter())
        .filter(|&(_, delay_ms)| u128::from(delay_ms) > collection_time.as_millis())
        .map(|(bank, _)| bank)
        // A bank can be cut off from the ledger alone.
        .filter(|&bank| !open_requests.has_contributed_within(bank, collection_time, now))
        .collect()
}
