//! The hosts of the ledger replicas.

use std::{sync::Arc, time::Duration};

use bulwark_consensus::{
    Clock, Config, Environment, Network, NetworkError, ReplicaIndex, Role, Status,
};
use bulwark_ledger::{
    BatchNetwork, ClusterView, Ledger, LedgerOptions, ShardEpochs,
    store::MemoryStore,
    testing::{is_fetch_request, shorten_fetched_page},
};
use bulwark_simulation_runtime::{Files, ProcessExecutor, ProcessIndex};
use bulwark_transport::RecordStore;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{AgentId, NodeId, ReplicaId, WorkerId},
    record::SignedRecord,
    topology::Topology,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use rand::Rng;

use crate::world::{World, ledger_client::LedgerClient};

/// Below the size of a replication request that takes no further entry, and above that of a snapshot.
const FULL_REQUEST_BYTES: usize = 45_000;
/// A run has too few jobs for a transfer of several full pages.
const SHORT_PAGE_ENTRY_COUNT: usize = 8;

/// The files of a replica that are outside its data directory.
#[derive(Clone)]
pub struct Installation {
    pub topology: Arc<Topology>,
    pub record: SignedRecord,
}

#[derive(Default)]
pub struct ReplicaHost {
    epoch: u32,
    records: Option<RecordStore>,
    /// The record in the data directory of a replica that is down.
    saved_record: Option<SignedRecord>,
    ledger: Option<Arc<Ledger>>,
    store: Arc<MemoryStore>,
    is_running: bool,
}

/// The durable contents of a replica's data directory. The default is an empty one.
#[derive(Default)]
pub struct DiskImage {
    pub log_files: Files,
    store: MemoryStore,
    /// The newest record of the process.
    record: Option<SignedRecord>,
}

impl DiskImage {
    /// Returns the part that a backup has.
    pub fn into_backup(self) -> Self {
        Self {
            record: None,
            ..self
        }
    }
}

impl Clone for DiskImage {
    fn clone(&self) -> Self {
        Self {
            log_files: self.log_files.clone(),
            store: self.store.copy_persisted_entries(),
            record: self.record.clone(),
        }
    }
}

/// The network and the clock of one replica.
struct ReplicaEnvironment(Arc<World>, ReplicaIndex);

impl Clock for ReplicaEnvironment {
    fn get_wall_time(&self) -> Duration {
        Duration::from_millis(self.0.get_wall_time(self.1).0)
    }
}

impl Network for ReplicaEnvironment {
    fn count_sent_bytes(&self) -> u64 {
        (self.0.conditions.lock().performance.as_ref())
            .and_then(|model| model.sent_byte_counts.get(&self.1).copied())
            .unwrap_or_default()
    }

    fn call(
        &self,
        to: ReplicaIndex,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let (from, mut is_page_short) = (self.1, false);
        if let Some(limit) = &mut self.0.conditions.lock().catch_up_limit
            && [from, to].contains(&limit.replica)
        {
            if limit.remaining_count == 0 {
                return limit_call(Box::pin(std::future::pending()), timeout);
            }
            is_page_short = is_fetch_request(&request);
            limit.remaining_count -=
                u64::from(is_page_short || request.len() >= FULL_REQUEST_BYTES);
        }
        let response = (self.0).call_replica(from, to, request, move |ledger, request| {
            let response = ledger.handle_peer_request(from, request);
            match is_page_short {
                true => Box::pin(async {
                    shorten_fetched_page(&response.await, SHORT_PAGE_ENTRY_COUNT)
                }),
                false => response,
            }
        });
        limit_call(response, timeout)
    }
}

fn limit_call(
    response: BoxFuture<'static, Option<Bytes>>,
    timeout: Duration,
) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
    Box::pin(async move {
        let response = tokio::time::timeout(timeout, response).await;
        response
            .ok()
            .flatten()
            .ok_or_else(|| NetworkError("no response".into()))
    })
}

impl BatchNetwork for ReplicaEnvironment {
    fn call_agent(
        &self,
        agent: AgentId,
        request: [Bytes; 2],
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        limit_call(
            self.0.call_agent(self.1, agent, request.concat().into()),
            timeout,
        )
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        let sender = NodeId::Ledger(ReplicaId {
            shard: self.0.shard,
            replica: self.1,
        });
        self.0.send_member_message(self.1, sender, worker, &message);
    }
}

impl World {
    pub fn get_ledger(&self, replica: ReplicaIndex) -> Option<Arc<Ledger>> {
        self.replicas[usize::from(replica)].lock().ledger.clone()
    }

    pub fn get_replica_status(&self, replica: ReplicaIndex) -> Option<Status> {
        Some(self.get_ledger(replica)?.watch_status().borrow().clone())
    }

    pub fn is_voter(&self, replica: ReplicaIndex) -> bool {
        self.get_ledger(replica)
            .is_some_and(|ledger| ledger.is_voter())
    }

    pub fn find_leader(&self) -> Option<ReplicaIndex> {
        let statuses = (0..REPLICA_COUNT as u8)
            .filter_map(|replica| Some((replica, self.get_replica_status(replica)?)));
        let leader = statuses
            .filter(|(_, status)| status.role == Role::Leader)
            .max_by_key(|(_, status)| status.term);
        leader.map(|(replica, _)| replica)
    }

    /// Sends `request` now, and runs `handle` in whichever boot of replica `to` it reaches.
    pub fn call_replica<H>(
        self: &Arc<Self>,
        from: ProcessIndex,
        to: ReplicaIndex,
        request: Bytes,
        handle: H,
    ) -> BoxFuture<'static, Option<Bytes>>
    where
        H: FnOnce(Arc<Ledger>, Bytes) -> BoxFuture<'static, Bytes> + Send + 'static,
    {
        self.call_process(from, to, request, move |world, request| {
            let ledger = world.get_ledger(to)?;
            Some(Box::pin(async move { handle(ledger, request).await }))
        })
    }

    /// Installs the revision of `record` at `replica`, unless that has a later one.
    pub fn install_record(&self, replica: ReplicaIndex, record: SignedRecord) {
        let records = self.replicas[usize::from(replica)].lock().records.clone();
        let mut installation = self.installations[usize::from(replica)].lock();
        if record.revision > installation.record.revision {
            Arc::make_mut(&mut installation.topology).revision = record.revision;
            installation.record = record.clone();
            if let Some(records) = records {
                records
                    .install_record(record)
                    .expect("the records form a chain");
            }
        }
    }

    /// Returns how many replicas' operators have installed `revision` or a later one.
    pub fn count_installations(&self, revision: u64) -> usize {
        (self.installations.iter())
            .filter(|installation| installation.lock().record.revision >= revision)
            .count()
    }

    pub fn get_replica_epoch(&self, replica: ReplicaIndex) -> u32 {
        self.replicas[usize::from(replica)].lock().epoch
    }

    pub fn start_replica(self: &Arc<Self>, replica: ReplicaIndex) {
        let mut host = self.replicas[usize::from(replica)].lock();
        if std::mem::replace(&mut host.is_running, true) {
            return;
        }
        let records = RecordStore::new(
            self.installations[usize::from(replica)]
                .lock()
                .record
                .clone(),
        );
        if let Some(record) = &host.saved_record {
            records
                .offer_record(record)
                .expect("the records form a chain");
        }
        host.records = Some(records.clone());
        (self.scheduler).spawn_task(Some(replica), self.clone().run_replica(replica, records));
    }

    /// Runs the replica in the epoch of its disk, and restarts it with an empty one once that has ended.
    async fn run_replica(self: Arc<Self>, replica: ReplicaIndex, records: RecordStore) {
        let installed = self.installations[usize::from(replica)].lock().clone();
        let (shard, topology, record) = (self.shard, &*installed.topology, &records.get_record());
        let epochs = ShardEpochs {
            shard,
            record,
            topology,
        };
        let mut epoch = epochs.get_epoch();
        if epoch > 0 {
            // Replication sets damaged files aside.
            let stored = epochs
                .read_identity(&self.disks[usize::from(replica)])
                .await;
            epoch = stored
                .ok()
                .flatten()
                .map_or(epoch, |stored| stored.identity.epoch);
        }
        self.replicas[usize::from(replica)].lock().epoch = epoch;
        let config = epochs.configure_epoch(Config::new(replica, REPLICA_COUNT as u8), epoch);
        let mut receiver = records.subscribe();
        let serve = async {
            let options = self.build_options(replica, config, records.clone());
            let ledger = Ledger::start(options).await.expect("the replica starts");
            self.replicas[usize::from(replica)].lock().ledger = Some(ledger.clone());
            let Some(source) = self.source_world.get() else {
                return ledger.run_maintenance().await;
            };
            let client = LedgerClient {
                world: source.clone(),
                node: NodeId::Ledger(ReplicaId { shard, replica }),
                process: source.count_servers(),
                records,
            };
            tokio::select! {
                biased;
                result = ledger.run_maintenance() => result,
                never = ledger.import_shards_forever(|_| client.clone()) => match never {},
            }
        };
        tokio::select! {
            biased;
            _ = receiver.wait_for(|record| ShardEpochs { shard, record, topology }.has_ended(epoch)) => {}
            result = serve => return result.unwrap_or_else(|failure| panic!("replica {replica} failed: {failure}")),
        }
        self.crash_process(replica);
        let image = DiskImage {
            record: Some(receiver.borrow().clone()),
            ..DiskImage::default()
        };
        self.restore_disk(replica, image);
        self.start_replica(replica);
    }

    fn build_options(
        self: &Arc<Self>,
        replica: ReplicaIndex,
        config: Config,
        records: RecordStore,
    ) -> LedgerOptions {
        let environment = Arc::new(ReplicaEnvironment(self.clone(), replica));
        let installation = self.installations[usize::from(replica)].clone();
        let policies = self.policies.clone();
        let fixed_interval_ms =
            (self.conditions.lock().snapshot_intervals_ms.get(&replica)).copied();
        LedgerOptions {
            shard: self.shard,
            config: Config {
                snapshot_interval: Duration::from_millis(
                    fixed_interval_ms
                        .unwrap_or_else(|| self.random.pick_from(&[300, 2000, 30_000])),
                ),
                ..config
            },
            environment: Environment {
                booted_at: tokio::time::Instant::now(),
                disk: Arc::new(self.disks[usize::from(replica)].clone()),
                clock: environment.clone(),
                executor: Arc::new(ProcessExecutor(self.scheduler.clone(), replica)),
                random_seed: self.random.lock_rng().random(),
            },
            network: environment.clone(),
            batch_network: environment.clone(),
            relay_network: environment,
            store: self.replicas[usize::from(replica)].lock().store.clone(),
            records,
            get_view: Box::new(move || ClusterView {
                topology: installation.lock().topology.clone(),
                policies: policies.clone(),
            }),
        }
    }

    pub fn crash_replica(&self, replica: ReplicaIndex) {
        self.disks[usize::from(replica)].cut_power();
        let image = self.copy_disk(replica);
        self.restore_disk(replica, image);
    }

    pub fn copy_disk(&self, replica: ReplicaIndex) -> DiskImage {
        let host = self.replicas[usize::from(replica)].lock();
        DiskImage {
            log_files: self.disks[usize::from(replica)].state.lock().files.clone(),
            store: host.store.copy_persisted_entries(),
            record: (host.records.as_ref().map(RecordStore::get_record))
                .or(host.saved_record.clone()),
        }
    }

    /// Replaces the disk of a crashed replica.
    pub fn restore_disk(&self, replica: ReplicaIndex, image: DiskImage) {
        self.disks[usize::from(replica)].state.lock().files = image.log_files;
        *self.replicas[usize::from(replica)].lock() = ReplicaHost {
            store: image.store.into(),
            saved_record: image.record,
            ..ReplicaHost::default()
        };
    }
}
