//! Passes the workers' keys on to the agents. Workers report to every replica, so a new leader has them.

use std::{array, collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::{
    ledger_api::MAX_BATCH_COUNT,
    worker_keys::{MemberKeys, ShardConfiguration, WorkerKeys},
};
use bulwark_types::{
    ids::{BankId, Digest, NodeId, PublicKey, WorkerId},
    shard_settings::ShardSettings,
};
use tokio::time::Instant;

use super::Ledger;

/// Several intervals of a running worker's reports.
const REPORT_LIFETIME: Duration = Duration::from_secs(60);
/// The key in a bank's entry, and its other one in a rotation.
const MAX_BANK_KEY_COUNT: usize = 2;

/// The newest report of each worker, with its arrival time.
pub(super) type KeyReports = BTreeMap<WorkerId, (Arc<WorkerKeys>, Instant)>;

impl Ledger {
    pub(super) fn record_worker_keys(&self, worker: WorkerId, keys: Arc<WorkerKeys>) {
        // Every agent downloads these lists with its directory.
        if keys.policy_digests.len() <= MAX_BATCH_COUNT
            && (keys.verifying_keys.values()).all(|keys| keys.len() <= MAX_BANK_KEY_COUNT)
        {
            (self.key_reports.lock()).insert(worker, (keys, Instant::now()));
        }
    }

    /// Returns the newest report of `worker`, unless it is down.
    pub(super) fn get_worker_keys(&self, worker: WorkerId) -> Option<Arc<WorkerKeys>> {
        let (keys, time) = self.key_reports.lock().get(&worker)?.clone();
        (time.elapsed() < REPORT_LIFETIME).then_some(keys)
    }

    /// Returns the running members of groups whose newest report lacks the policy with `digest`.
    pub(super) fn list_workers_without_policy(&self, digest: Digest) -> Vec<NodeId> {
        let topology = (self.get_view)().topology;
        let silent_workers = self.list_silent_workers(&topology);
        (self.key_reports.lock().iter())
            .filter(|(worker, (keys, _))| {
                topology.groups.contains_key(&worker.group)
                    && !silent_workers.contains(worker)
                    && !keys.policy_digests.contains(&digest)
            })
            .map(|(&worker, _)| NodeId::Worker(worker))
            .collect()
    }

    /// A member without a report is down. It is taken to have this replica's files.
    pub(super) fn build_configuration(
        &self,
        bank: BankId,
        settings: ShardSettings,
    ) -> ShardConfiguration {
        let view = (self.get_view)();
        let default_keys = WorkerKeys::new(PublicKey::default(), &view.topology, &view.policies)
            .select_bank(bank, &settings);
        let (mut groups, mut operators) = (BTreeMap::new(), BTreeMap::new());
        for (group, entry) in view.topology.list_shard_groups(self.shard) {
            let get_keys = |index: usize| match self.get_worker_keys(WorkerId {
                group,
                member: index as u8,
            }) {
                Some(keys) => keys.select_bank(bank, &settings),
                _ => MemberKeys {
                    sealing_key: entry.members[index].sealing_key,
                    ..default_keys.clone()
                },
            };
            groups.insert(group, array::from_fn(get_keys));
            operators.insert(group, array::from_fn(|index| entry.members[index].operator));
        }
        ShardConfiguration {
            settings,
            groups,
            operators,
        }
    }
}
