//! Keeps a new replica or worker out of the cluster until it has the policy versions in force.

use std::time::Duration;

use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
};
use futures::future::join_all;

use crate::NodeContext;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl NodeContext {
    /// Waits while this process has only other versions of a policy than the one in force in `shard`,
    /// and names that version in `/readyz`. Returns false if the process is told to shut down first.
    ///
    /// A replica that no peer answers continues, since the shard's recovery may need it.
    pub async fn wait_for_policies(&self, shard: ShardId) -> bool {
        let wait = async {
            let mut is_known = matches!(self.config.node, NodeId::Ledger(_));
            loop {
                is_known |= self.fetch_peer_records(shard).await;
                let record = self.records.get_record();
                let cause = self.policies.borrow().describe_missing_version(&record);
                let is_done = is_known && cause.is_none();
                self.readiness.set_fault("policies", cause);
                if is_done {
                    return;
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        self.shutdown.run_until_cancelled(wait).await.is_some()
    }

    /// Exchanges records with each other replica of `shard`, and returns whether any has answered.
    async fn fetch_peer_records(&self, shard: ShardId) -> bool {
        let exchanges = (0..REPLICA_COUNT as u8)
            .map(|replica| ReplicaId { shard, replica })
            .filter(|&peer| NodeId::Ledger(peer) != self.config.node)
            .map(|peer| self.network.exchange_records(peer));
        join_all(exchanges).await.iter().any(Option::is_some)
    }
}
