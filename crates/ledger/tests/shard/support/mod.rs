//! Five replicas in one process, on real files and real time.

mod banks;
mod batch_network;
pub mod client;
mod disk;
pub mod signer;
mod store;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Weak, atomic::AtomicBool},
    time::Duration,
};

use bulwark_consensus::{
    Config, Environment, FileDisk, Network, NetworkError, ReplicaIndex, Role, StartError,
};
use bulwark_ledger::{ClusterView, Ledger, LedgerOptions, ShardEpochs, store::DiskStore};
use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_sealing::testing::TestCluster;
use bulwark_transport::RecordStore;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{BankId, NodeId, ReplicaId, ShardId},
    policy::{Policy, PolicyFile, PolicySet},
    record::ClusterRecord,
    testing::{build_first_record, derive_tls_key, pin_replica_keys, revise_record},
    topology::Topology,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::task::JoinHandle;

pub const REPLICA_INDEXES: std::ops::Range<u8> = 0..REPLICA_COUNT as u8;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

type Replicas = RwLock<BTreeMap<ReplicaIndex, Arc<Ledger>>>;

/// The caller and the callee of a connection that cannot be opened.
type BlockedLink = Arc<RwLock<Option<(ReplicaIndex, ReplicaIndex)>>>;

struct InProcessNetwork(ReplicaIndex, Weak<Replicas>, BlockedLink);

impl Network for InProcessNetwork {
    fn call(
        &self,
        to: ReplicaIndex,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let peer = (self.1.upgrade()).and_then(|replicas| replicas.read().get(&to).cloned());
        let call = peer
            .filter(|_| *self.2.read() != Some((self.0, to)))
            .map(|peer| tokio::time::timeout(timeout, peer.handle_peer_request(self.0, request)));
        Box::pin(async move {
            match call {
                Some(call) => call.await.map_err(|_| NetworkError("timeout".into())),
                None => Err(NetworkError(format!("replica {to} is stopped"))),
            }
        })
    }
}

pub struct Shard {
    pub view: Arc<RwLock<ClusterView>>,
    /// The records of the replicas that start afterwards.
    pub records: RecordStore,
    /// Holding it exclusively stalls the writes of every replica's log.
    pub write_lock: Arc<tokio::sync::RwLock<()>>,
    /// Whether each replica's terminal store reports a stalled read.
    pub store_stalls: [Arc<AtomicBool>; REPLICA_COUNT],
    /// Applies to the replicas that start afterwards.
    pub id: ShardId,
    pub batch_network: Arc<batch_network::RecordingNetwork>,
    pub blocked_link: BlockedLink,
    replicas: Arc<Replicas>,
    maintenance_tasks: RwLock<BTreeMap<ReplicaIndex, JoinHandle<Result<(), String>>>>,
    directory: TempDir,
}

impl Shard {
    /// Installs the next revision, with `change`, at every replica.
    pub fn install_revision(&self, change: impl FnOnce(&mut Topology, &mut ClusterRecord)) {
        let mut view = self.view.write();
        let topology = Arc::make_mut(&mut view.topology);
        let record = revise_record(&self.records.get_record(), |record| {
            topology.revision = record.revision;
            change(topology, record);
            record.copy_settings(topology);
        });
        self.records.install_record(record).expect("a successor");
    }

    pub fn set_retention(&self, seconds: Option<u64>) {
        self.install_revision(|topology, _| topology.settings.retention_seconds = seconds);
    }

    /// Gives `bank` one more agent.
    pub fn add_agent(&self, bank: BankId) {
        let mut view = self.view.write();
        let entry = (Arc::make_mut(&mut view.topology).banks.get_mut(&bank)).expect("a member");
        entry.further_endpoints.push(entry.endpoint.clone());
    }

    /// Starts a shard of 10 banks and 2 groups, which knows the default policy.
    pub async fn create() -> Self {
        Self::create_with_record(|_| {}).await
    }

    /// Like [`Self::create`], with `change` applied to the first record.
    pub async fn create_with_record(change: impl FnOnce(&mut ClusterRecord)) -> Self {
        let mut policies = PolicySet::default();
        let policy = Policy::new(PolicyFile::default()).expect("a valid policy");
        policies.insert(policy).expect("an empty set");
        let mut topology = TestCluster::new(10, 2, &mut ChaCha8Rng::seed_from_u64(0)).topology;
        pin_replica_keys(&mut topology);
        let view = ClusterView {
            topology: topology.into(),
            policies: policies.into(),
        };
        let mut record = ClusterRecord::clone(&build_first_record(&view.topology));
        change(&mut record);
        let shard = Self {
            records: RecordStore::new(bulwark_types::testing::sign_record(record)),
            view: Arc::new(view.into()),
            write_lock: Arc::default(),
            store_stalls: Default::default(),
            id: ShardId(0),
            batch_network: Arc::default(),
            blocked_link: Arc::default(),
            replicas: Arc::default(),
            maintenance_tasks: RwLock::default(),
            directory: TempDir::new().expect("a temporary directory"),
        };
        for index in REPLICA_INDEXES {
            bulwark_ledger::initialize(&shard.get_directory(index)).expect("a new directory");
            shard.start_replica(index).await;
        }
        shard
    }

    pub fn get_directory(&self, index: ReplicaIndex) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub async fn start_replica(&self, index: ReplicaIndex) {
        self.try_start_replica(index).await.expect("valid storage");
    }

    pub async fn try_start_replica(&self, index: ReplicaIndex) -> Result<(), StartError> {
        let (directory, view) = (self.get_directory(index), self.view.clone());
        let mut environment = Environment::open(&directory).expect("a usable directory");
        environment.disk = Arc::new(disk::StallableDisk {
            disk: environment.disk,
            write_lock: self.write_lock.clone(),
        });
        let network = Arc::new(InProcessNetwork(
            index,
            Arc::downgrade(&self.replicas),
            self.blocked_link.clone(),
        ));
        let (record, topology) = (self.records.get_record(), self.view.read().topology.clone());
        let epochs = ShardEpochs {
            shard: self.id,
            record: &record,
            topology: &topology,
        };
        let options = LedgerOptions {
            shard: self.id,
            config: Config {
                snapshot_interval: Duration::from_millis(200),
                ..epochs
                    .configure_epoch(Config::new(index, REPLICA_INDEXES.end), epochs.get_epoch())
            },
            environment,
            network: network.clone(),
            batch_network: self.batch_network.clone(),
            relay_network: network,
            store: Arc::new(store::StallableStore {
                store: Arc::new(DiskStore::open(&directory).expect("a usable store")),
                is_stalled: self.store_stalls[usize::from(index)].clone(),
            }),
            records: self.records.clone(),
            get_view: Box::new(move || view.read().clone()),
        };
        let ledger = Ledger::start(options).await?;
        self.replicas.write().insert(index, ledger.clone());
        let task = tokio::spawn(async move { ledger.run_maintenance().await });
        self.maintenance_tasks.write().insert(index, task);
        Ok(())
    }

    /// Declares a recovery of the stopped shard from the disk of replica `source`, and erases the others.
    pub async fn declare_recovery(&self, source: ReplicaIndex) {
        let (shard, record, topology) = (
            self.id,
            &self.records.get_record(),
            &self.view.read().topology.clone(),
        );
        let epochs = ShardEpochs {
            shard,
            record,
            topology,
        };
        let open_disk =
            |index| FileDisk::open(&self.get_directory(index)).expect("a usable directory");
        let erase_others = || {
            for index in REPLICA_INDEXES.filter(|&index| index != source) {
                std::fs::remove_dir_all(self.get_directory(index)).ok();
            }
        };
        erase_others();
        let copy = epochs
            .describe_copy(&open_disk(source), Default::default())
            .await
            .expect("a log");
        let mut consents = Vec::new();
        for replica in (0..3).map(|offset| (source + offset) % REPLICA_INDEXES.end) {
            let (disk, keys) = (
                open_disk(replica),
                [derive_tls_key(ReplicaId { shard, replica })],
            );
            let details = bulwark_types::record::ConsentDetails {
                has_intact_log: true,
                is_not_rolled_back: true,
                ..Default::default()
            };
            consents.push(
                epochs
                    .leave_epoch(&disk, replica, &copy, details, &keys)
                    .await
                    .expect("a consent"),
            );
        }
        self.install_revision(|topology, record| {
            record
                .declare_recovery(shard, &consents, topology)
                .expect("valid consents");
        });
        erase_others();
        let record = &self.records.get_record();
        (ShardEpochs { record, ..epochs }
            .start_epoch(&open_disk(source))
            .await)
            .expect("a log");
    }

    /// Returns the failure that had stopped the replica, if any.
    pub async fn stop_replica(&self, index: ReplicaIndex) -> Result<(), String> {
        self.get_replica(index).shutdown().await;
        self.replicas.write().remove(&index);
        let task = self.maintenance_tasks.write().remove(&index);
        let result = task.expect("a running replica").await.expect("no panic");
        // Cancelled writes hold the locks of the log and the store until they end.
        // So does a request that another future of this task has sent, so the wait must not block this thread.
        let directory = self.get_directory(index);
        let path = directory.clone();
        let wait_for_lock = tokio::task::spawn_blocking(move || drop(FileDisk::open(&path)));
        wait_for_lock.await.expect("no panic");
        wait_until(async || DiskStore::open(&directory).ok()).await;
        result
    }

    /// Fails all further calls to the followers, which keep running. Returns the leader.
    pub fn disconnect_followers(&self) -> Option<Arc<Ledger>> {
        let mut replicas = self.replicas.write();
        let is_leader = |ledger: &Ledger| ledger.watch_status().borrow().role == Role::Leader;
        let (&index, _) = replicas.iter().find(|(_, ledger)| is_leader(ledger))?;
        replicas.retain(|&other, _| other == index);
        Some(replicas[&index].clone())
    }

    /// Leaves each replica with only what requests make it do.
    pub fn stop_maintenance(&self) {
        (self.maintenance_tasks.read().values()).for_each(JoinHandle::abort);
    }

    pub fn get_replica(&self, index: ReplicaIndex) -> Arc<Ledger> {
        self.replicas.read()[&index].clone()
    }

    pub async fn wait_for_voters(&self) {
        let are_voters = || {
            self.replicas
                .read()
                .values()
                .all(|ledger| ledger.is_voter())
        };
        wait_until(async || are_voters().then_some(())).await;
    }

    /// Repeats `request` until a leader answers it.
    pub async fn send_request(&self, caller: NodeId, request: LedgerRequest) -> LedgerResponse {
        wait_until(async || {
            let replicas: Vec<_> = self.replicas.read().values().cloned().collect();
            for ledger in replicas {
                match ledger.handle_request(caller, request.clone()).await {
                    LedgerResponse::NotLeader(_) | LedgerResponse::OutcomeUnknown => {}
                    response => return Some(response),
                }
            }
            None
        })
        .await
    }
}

/// Polls `condition` until it returns a value, and panics after two minutes.
pub async fn wait_until<T>(mut condition: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match condition().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, poll).await;
    result.expect("the condition holds within two minutes")
}
