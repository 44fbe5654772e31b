//! Tells each replica of the shard which keys and policies the worker has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::{
    ledger_api::{LedgerRequest, LedgerResponse},
    worker_keys::WorkerKeys,
};
use bulwark_transport::{Channel, Network};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    policy::raise_versions,
    wire,
};
use tokio::{sync::watch, task::JoinSet, time::sleep};

const REPORT_INTERVAL_MS: u32 = 10_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

type PolicyVersions = BTreeMap<String, u32>;

/// Reports until it is dropped.
pub(super) struct KeyReporter {
    keys: watch::Sender<Arc<WorkerKeys>>,
    responses: Vec<watch::Receiver<PolicyVersions>>,
    _tasks: JoinSet<()>,
}

impl KeyReporter {
    pub(super) fn start(network: &Network, shard: ShardId, keys: WorkerKeys) -> Self {
        let (keys, mut tasks) = (watch::Sender::new(Arc::new(keys)), JoinSet::new());
        let responses = Vec::from_iter((0..REPLICA_COUNT as u8).map(|replica| {
            let (sender, receiver) = watch::channel(PolicyVersions::default());
            let peer = NodeId::Ledger(ReplicaId { shard, replica });
            tasks.spawn(report_keys_forever(
                network.clone(),
                peer,
                keys.subscribe(),
                sender,
            ));
            receiver
        }));
        Self {
            keys,
            responses,
            _tasks: tasks,
        }
    }

    /// Call it only once the worker uses `keys`.
    pub(super) fn replace_keys(&self, keys: WorkerKeys) {
        self.keys.send_replace(keys.into());
    }

    /// Returns the version in force of each policy, by name.
    pub(super) fn get_policy_versions(&self) -> PolicyVersions {
        let mut in_force = PolicyVersions::new();
        for response in &self.responses {
            raise_versions(&mut in_force, response.borrow().clone());
        }
        in_force
    }
}

async fn report_keys_forever(
    network: Network,
    peer: NodeId,
    mut keys: watch::Receiver<Arc<WorkerKeys>>,
    response: watch::Sender<PolicyVersions>,
) {
    let call_replica =
        |request, timeout| network.call(peer, Channel::Ledger, wire::encode(&request), timeout);
    loop {
        let retry_timer = sleep(RETRY_INTERVAL);
        let report = LedgerRequest::ReportKeys(keys.borrow_and_update().clone());
        if let Ok(bytes) = call_replica(report, CALL_TIMEOUT).await
            && let Ok(LedgerResponse::PolicyVersions(versions)) = wire::decode(&bytes)
        {
            response.send_replace(versions);
            // The poll fails as soon as the replica stops, and so loses the report.
            let poll = LedgerRequest::WatchLeader {
                known_term: u64::MAX,
                wait_ms: REPORT_INTERVAL_MS,
            };
            tokio::select! {
                _ = call_replica(poll, CALL_TIMEOUT + Duration::from_millis(REPORT_INTERVAL_MS.into())) => {}
                _ = keys.changed() => {}
            }
        }
        retry_timer.await;
    }
}
