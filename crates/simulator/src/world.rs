//! The state of one simulation, and its parts.

pub mod agent_hosts;
pub mod job_checker;
pub mod lease_checker;
pub mod ledger_client;
pub mod network;
pub mod opening_checker;
pub mod performance;
pub mod replicas;
pub mod witnesses;
pub mod workers;
pub mod workload;

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use bulwark_sealing::testing::TestCluster;
use bulwark_simulation_runtime::{ProcessIndex, Random, Scheduler, SimulatedDisk, sleep_ms};
use bulwark_types::{
    GROUP_SIZE, REPLICA_COUNT,
    ids::{BankId, GroupId, ShardId, WorkerId},
    policy::{Policy, PolicySet},
    record::SignedRecord,
    testing::{build_first_record, pin_replica_keys},
    time::Timestamp,
    topology::Topology,
};
use bulwark_worker::WorkerConfig;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    agent_hosts::{AgentHost, create_agent_hosts},
    job_checker::JobChecker,
    lease_checker::LeaseChecker,
    network::Conditions,
    replicas::{Installation, ReplicaHost},
    witnesses::Witnesses,
    workers::WorkerHost,
    workload::{Books, POLICY_VERSIONS, build_policy},
};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
/// Replicas have the indexes below this, workers the next ones, and agents the last ones.
pub const FIRST_WORKER_INDEX: ProcessIndex = REPLICA_COUNT as u8;
/// The banks that submit jobs.
pub const AGENT_COUNT: u8 = 3;
/// How long the scenario waits for anything that must happen.
const LIVENESS_TIMEOUT_MS: u64 = 30_000;

pub struct World {
    pub scheduler: Arc<Scheduler>,
    pub random: Random,
    pub shard: ShardId,
    pub topology: Arc<Topology>,
    pub first_record: SignedRecord,
    /// The revision that each replica's operator has installed.
    pub installations: Vec<Arc<Mutex<Installation>>>,
    /// With the refreshes of key shares so far.
    pub worker_topology: Mutex<Arc<Topology>>,
    pub policy: Policy,
    pub policies: Arc<PolicySet>,
    /// Replaces the small pool and the random batch size.
    pub worker_config: Option<WorkerConfig>,
    /// The contributors of a random job.
    pub contributor_counts: RangeInclusive<u64>,
    /// Whether random jobs can exhaust a query budget.
    pub has_frequent_borrowers: bool,
    pub cluster: Mutex<TestCluster>,
    pub conditions: Mutex<Conditions>,
    pub clock_offsets_ms: Mutex<BTreeMap<ProcessIndex, i64>>,
    pub disks: Vec<SimulatedDisk>,
    pub replicas: Vec<Mutex<ReplicaHost>>,
    pub workers: Vec<WorkerHost>,
    pub agents: Vec<AgentHost>,
    pub books: Mutex<Books>,
    /// When the banks stop using a seed table that its group no longer reports.
    pub table_id_expiries: Mutex<BTreeMap<GroupId, Timestamp>>,
    pub jobs: Mutex<JobChecker>,
    pub leases: Mutex<LeaseChecker>,
    pub witnesses: Mutex<Witnesses>,
    /// Whether the banks take no callbacks.
    pub are_webhooks_down: AtomicBool,
    /// The shard that this one imports, once the record has retired it.
    pub source_world: OnceLock<Arc<World>>,
    pub started_at: Instant,
    /// Whether messages are corrupted, so that no promise holds.
    pub is_fuzzing: bool,
}

pub fn get_worker_index(worker: WorkerId) -> ProcessIndex {
    FIRST_WORKER_INDEX + worker.group.0 as u8 * GROUP_SIZE as u8 + worker.member
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with_size(seed, ShardId(0), None)
    }

    /// `size` is the number of banks and of groups. By default each of two or three groups has five banks.
    /// Two more banks operate no worker, and two banks have a second agent.
    pub fn with_size(seed: u64, shard: ShardId, size: Option<(u16, u16)>) -> Self {
        let random = Random::new(seed);
        let group_count = random.draw_in(2..=3) as u16;
        let (bank_count, group_count) =
            size.unwrap_or((group_count * GROUP_SIZE as u16 + 2, group_count));
        let mut cluster = TestCluster::new(bank_count, group_count, &mut *random.lock_rng());
        let topology = &mut cluster.topology;
        topology.shards = [(shard, topology.shards[&ShardId(0)].clone())].into();
        (topology.groups.values_mut()).for_each(|entry| entry.shard = shard);
        pin_replica_keys(topology);
        for (bank, entry) in &mut topology.banks {
            if size.is_none() && [1, bank_count - 1].contains(&bank.0) {
                entry.further_endpoints.push(entry.endpoint.clone());
            }
        }
        let installation = Installation {
            record: build_first_record(topology),
            topology: topology.clone().into(),
        };
        let (policy, mut policies) = (build_policy(*POLICY_VERSIONS.start()), PolicySet::default());
        for version in POLICY_VERSIONS {
            policies
                .insert(build_policy(version))
                .expect("the versions differ");
        }
        let workers = (0..group_count).flat_map(|group| {
            (0..GROUP_SIZE as u8).map(move |member| WorkerId {
                group: GroupId(group),
                member,
            })
        });
        let disks = Vec::from_iter((0..REPLICA_COUNT).map(|_| SimulatedDisk::new(random.clone())));
        Self {
            agents: create_agent_hosts(&cluster),
            books: Mutex::default(),
            leases: LeaseChecker::new(disks.clone()).into(),
            scheduler: Arc::default(),
            shard,
            topology: cluster.topology.clone().into(),
            worker_topology: Mutex::new(cluster.topology.clone().into()),
            first_record: installation.record.clone(),
            installations: Vec::from_iter(
                (0..REPLICA_COUNT).map(|_| Arc::new(installation.clone().into())),
            ),
            policy,
            policies: policies.into(),
            worker_config: None,
            contributor_counts: 1..=2,
            has_frequent_borrowers: false,
            cluster: cluster.into(),
            conditions: Conditions::draw(&random).into(),
            clock_offsets_ms: Mutex::default(),
            disks,
            replicas: (0..REPLICA_COUNT).map(|_| Mutex::default()).collect(),
            workers: workers.map(WorkerHost::new).collect(),
            table_id_expiries: Mutex::default(),
            jobs: Mutex::default(),
            witnesses: Mutex::default(),
            are_webhooks_down: AtomicBool::new(false),
            source_world: OnceLock::new(),
            started_at: Instant::now(),
            is_fuzzing: false,
            random,
        }
    }

    /// Boots every process, and runs until `scenario` returns.
    pub async fn run_scenario<T: Send + 'static>(
        self: &Arc<Self>,
        seed: u64,
        scenario: impl Future<Output = T> + Send + 'static,
    ) -> T {
        (0..self.count_processes()).for_each(|process| self.start_process(process));
        let output = self.scheduler.run_until(seed, scenario).await;
        // Replicas refer to the world, so it is freed only without them.
        (0..self.count_processes()).for_each(|process| self.crash_process(process));
        output
    }

    /// Passes the lease checker to `observe`, unless messages are corrupted.
    pub fn check_leases(&self, observe: impl FnOnce(&mut LeaseChecker)) {
        if !self.is_fuzzing {
            observe(&mut self.leases.lock());
        }
    }

    pub fn get_true_time(&self) -> Timestamp {
        START_TIME.add_ms(self.started_at.elapsed().as_millis() as u64)
    }

    pub fn get_wall_time(&self, process: ProcessIndex) -> Timestamp {
        let offset_ms = self
            .clock_offsets_ms
            .lock()
            .get(&process)
            .copied()
            .unwrap_or(0);
        Timestamp(self.get_true_time().0.saturating_add_signed(offset_ms))
    }

    /// Returns the number of replicas and workers, which is also the first agent's index.
    pub fn count_servers(&self) -> u8 {
        FIRST_WORKER_INDEX + self.workers.len() as u8
    }

    /// Returns the number of replicas, workers and agents.
    pub fn count_processes(&self) -> u8 {
        self.count_servers() + self.agents.len() as u8
    }

    /// Returns the submitter with `index`. A leader avoids the group that a row's submitter operates, so
    /// only the last submitter is an operator, if enough banks are none.
    pub fn get_submitter(&self, index: u8) -> BankId {
        let group_count = self.topology.groups.len();
        let bank = BankId((GROUP_SIZE * group_count) as u16 + u16::from(index));
        let is_free =
            group_count > 1 && index + 1 < AGENT_COUNT && self.topology.banks.contains_key(&bank);
        if is_free { bank } else { BankId(index.into()) }
    }

    pub fn get_worker(&self, process: ProcessIndex) -> &WorkerHost {
        &self.workers[usize::from(process - FIRST_WORKER_INDEX)]
    }

    /// Boots a process, unless it is running.
    pub fn start_process(self: &Arc<Self>, process: ProcessIndex) {
        match process < FIRST_WORKER_INDEX {
            true => self.start_replica(process),
            false if process >= self.count_servers() => self.start_agent(process),
            false => self.start_worker(process),
        }
    }

    /// Cuts the power of a process.
    pub fn crash_process(&self, process: ProcessIndex) {
        self.scheduler.drop_tasks(Some(process));
        self.scheduler.set_paused(process, false);
        self.witnesses.lock().restart_process(process);
        match process < FIRST_WORKER_INDEX {
            true => self.crash_replica(process),
            false if process >= self.count_servers() => self.get_agent(process).discard_memory(),
            false => self.get_worker(process).discard_memory(),
        }
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = self.get_true_time().add_ms(LIVENESS_TIMEOUT_MS);
        while !condition() {
            assert!(
                self.get_true_time() < deadline,
                "liveness: timeout until {description}"
            );
            sleep_ms(20).await;
        }
    }
}
