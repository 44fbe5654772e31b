//! Keeps a new replica or worker out of the cluster until it has the policy versions in force.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_transport::Channel;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    policy::raise_versions,
    wire,
};
use futures::future::join_all;

use crate::NodeContext;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl NodeContext {
    /// Waits while this process has only other versions of a policy than the one in force in `shard`,
    /// and names that version in `/readyz`. Returns false if the process is told to shut down first.
    ///
    /// A replica that no peer answers continues, since the shard's recovery may need it.
    pub async fn wait_for_policies(&self, shard: ShardId) -> bool {
        let wait = async {
            let mut in_force = BTreeMap::new();
            let mut is_known = matches!(self.config.node, NodeId::Ledger(_));
            loop {
                for versions in self.fetch_policy_versions(shard).await {
                    is_known = true;
                    raise_versions(&mut in_force, versions);
                }
                let cause = self.policies.borrow().describe_missing_version(&in_force);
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

    /// Returns the versions in force at each other replica of `shard` that answers.
    async fn fetch_policy_versions(&self, shard: ShardId) -> Vec<BTreeMap<String, u32>> {
        let fetch_versions = async |peer| {
            let request = wire::encode(&LedgerRequest::GetPolicyVersions);
            let call = (self.network).call(peer, Channel::Ledger, request, REQUEST_TIMEOUT);
            match wire::decode(&call.await.ok()?).ok()? {
                LedgerResponse::PolicyVersions(versions) => Some(versions),
                _ => None,
            }
        };
        let peers = (0..REPLICA_COUNT as u8)
            .map(|replica| NodeId::Ledger(ReplicaId { shard, replica }))
            .filter(|&peer| peer != self.config.node);
        Vec::from_iter(
            join_all(peers.map(fetch_versions))
                .await
                .into_iter()
                .flatten(),
        )
    }
}
