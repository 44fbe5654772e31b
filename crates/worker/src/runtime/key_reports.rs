//! Tells each replica of the shard which keys and policies the worker has.

use std::{sync::Arc, time::Duration};

use bulwark_messages::{
    ledger_api::{LedgerRequest, LedgerResponse},
    worker_keys::WorkerKeys,
};
use bulwark_transport::{Channel, Network};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    wire,
};
use tokio::{sync::watch, task::JoinSet, time::sleep};

const REPORT_INTERVAL_MS: u32 = 10_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Reports until it is dropped.
pub(super) struct KeyReporter {
    keys: watch::Sender<Arc<WorkerKeys>>,
    _tasks: JoinSet<()>,
}

impl KeyReporter {
    pub(super) fn start(network: &Network, shard: ShardId, keys: WorkerKeys) -> Self {
        let (keys, mut tasks) = (watch::Sender::new(Arc::new(keys)), JoinSet::new());
        for replica in 0..REPLICA_COUNT as u8 {
            let peer = NodeId::Ledger(ReplicaId { shard, replica });
            tasks.spawn(report_keys_forever(network.clone(), peer, keys.subscribe()));
        }
        Self {
            keys,
            _tasks: tasks,
        }
    }

    /// Call it only once the worker uses `keys`.
    pub(super) fn replace_keys(&self, keys: WorkerKeys) {
        self.keys.send_replace(keys.into());
    }
}

async fn report_keys_forever(
    network: Network,
    peer: NodeId,
    mut keys: watch::Receiver<Arc<WorkerKeys>>,
) {
    let call_replica =
        |request, timeout| network.call(peer, Channel::Ledger, wire::encode(&request), timeout);
    loop {
        let retry_timer = sleep(RETRY_INTERVAL);
        let report = LedgerRequest::ReportKeys(keys.borrow_and_update().clone());
        if let Ok(bytes) = call_replica(report, CALL_TIMEOUT).await
            && let Ok(LedgerResponse::KeysRecorded) = wire::decode(&bytes)
        {
            // The poll fails as soon as the replica stops, and so loses the report.
            let poll = LedgerRequest::WatchLeader {
                known_term: u64::MAX,
                wait_ms: REPORT_INTERVAL_MS,
                seen_entry: None,
            };
            tokio::select! {
                _ = call_replica(poll, CALL_TIMEOUT + Duration::from_millis(REPORT_INTERVAL_MS.into())) => {}
                _ = keys.changed() => {}
            }
        }
        retry_timer.await;
    }
}
