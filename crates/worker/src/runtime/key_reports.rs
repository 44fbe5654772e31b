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
    shard_settings::SETTINGS_WIRE_VERSION,
    wire,
};
use tokio::{sync::watch, task::JoinSet, time::sleep};

const REPORT_INTERVAL_MS: u32 = 10_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

type PolicyVersions = BTreeMap<String, u32>;

/// What one replica has last answered.
#[derive(Default)]
struct Response {
    policy_versions: PolicyVersions,
    /// Zero while the replica does not answer, since it may return with an older release and backup.
    rules_version: u8,
}

/// Reports until it is dropped.
pub(super) struct KeyReporter {
    keys: watch::Sender<Arc<WorkerKeys>>,
    responses: Vec<watch::Receiver<Response>>,
    _tasks: JoinSet<()>,
}

impl KeyReporter {
    pub(super) fn start(network: &Network, shard: ShardId, keys: WorkerKeys) -> Self {
        let (keys, mut tasks) = (watch::Sender::new(Arc::new(keys)), JoinSet::new());
        let responses = Vec::from_iter((0..REPLICA_COUNT as u8).map(|replica| {
            let (sender, receiver) = watch::channel(Response::default());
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
            raise_versions(&mut in_force, response.borrow().policy_versions.clone());
        }
        in_force
    }

    /// Returns the newest wire version that all replicas are known to support, or zero.
    pub(super) fn get_rules_version(&self) -> u8 {
        (self.responses.iter()).fold(0, |version, response| {
            version.max(response.borrow().rules_version)
        })
    }
}

async fn report_keys_forever(
    network: Network,
    peer: NodeId,
    mut keys: watch::Receiver<Arc<WorkerKeys>>,
    response: watch::Sender<Response>,
) {
    let call_replica =
        |request, timeout| network.call(peer, Channel::Ledger, wire::encode(&request), timeout);
    loop {
        let retry_timer = sleep(RETRY_INTERVAL);
        let report = LedgerRequest::ReportKeys(keys.borrow_and_update().clone());
        if network.get_wire_version(peer, Channel::Ledger) >= SETTINGS_WIRE_VERSION
            && let Ok(bytes) = call_replica(report, CALL_TIMEOUT).await
            && let Ok(LedgerResponse::KeysRecorded {
                policy_versions,
                rules_version,
            }) = wire::decode(&bytes)
        {
            response.send_replace(Response {
                policy_versions,
                rules_version,
            });
            // The poll fails as soon as the replica stops, and so loses the report.
            let poll = LedgerRequest::WatchLeader {
                known_term: u64::MAX,
                wait_ms: REPORT_INTERVAL_MS,
            };
            tokio::select! {
                _ = call_replica(poll, CALL_TIMEOUT + Duration::from_millis(REPORT_INTERVAL_MS.into())) => {}
                _ = keys.changed() => {}
            }
        } else {
            response.send_modify(|response| response.rules_version = 0);
        }
        retry_timer.await;
    }
}
