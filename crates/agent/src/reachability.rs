//! Notices that no replica of a shard can connect to this agent, and so none can ask it for a contribution.
//!
//! Heartbeats do not show that, since the agent opens their connection itself. Each replica keeps a connection
//! to each agent open, so the measurement needs only probes while all of those are idle.

use std::time::Duration;

use bulwark_transport::{Channel, Network};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    outage::MIN_DOWN_DELAY,
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Since when the shard has answered heartbeats while none of its replicas was connected to this agent.
#[derive(Default)]
pub struct Reachability(Mutex<Option<Instant>>);

pub fn has_replica_connection(network: &Network, shard: ShardId) -> bool {
    let replicas =
        (0..REPLICA_COUNT as u8).map(|replica| NodeId::Ledger(ReplicaId { shard, replica }));
    network.check_inbound_connections(replicas, Channel::Batch)
}

impl Reachability {
    /// `is_unreachable` must be false unless the shard has just answered.
    pub fn record_sample(&self, is_unreachable: bool, now: Instant) {
        let since = &mut *self.0.lock();
        *since = is_unreachable.then_some(since.unwrap_or(now));
    }

    /// Returns for how long the agent has been unreachable, once that exceeds the time of a reconnection.
    pub fn get_outage_duration(&self, now: Instant) -> Option<Duration> {
        Some(now - (*self.0.lock())?).filter(|&duration| duration >= MIN_DOWN_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_needs_consecutive_samples_and_ends_with_any_connection() {
        let (reachability, start) = (Reachability::default(), Instant::now());
        let durations = [true, false, true, true, true, false]
            .into_iter()
            .zip(0..)
            .map(|(is_unreachable, index)| {
                let now = start + MIN_DOWN_DELAY * index / 2;
                reachability.record_sample(is_unreachable, now);
                reachability.get_outage_duration(now)
            });
        let expected = [None, None, None, None, Some(MIN_DOWN_DELAY), None];
        assert_eq!(Vec::from_iter(durations), expected);
    }
}
