//! Workers, the ledger's state machine and a network in virtual time.

#![allow(dead_code, clippy::unwrap_used)]

pub mod checks;
pub mod ledger;
pub mod observer;
pub mod scheduler;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bulwark_messages::{
    batch_api::MemberMessage,
    ledger_api::{GroupKey, GroupRequest},
};
use bulwark_sealing::testing::TestCluster;
use bulwark_types::{
    batch::{BatchInput, BatchLease},
    ids::{Digest, GroupId, NodeId, WorkerId},
    policy::{Policy, PolicyFile, PolicySet},
    time::Timestamp,
};
use bulwark_worker::{
    LedgerCall, MemberSet, Message, Now, Worker, WorkerConfig, WorkerSetup, WorkerStatus,
    message::{BatchMessage, PeerRounds},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zeroize::Zeroizing;

use self::{
    checks::Job,
    ledger::Ledger,
    observer::Observer,
    scheduler::{CostModel, Event, Input, Usage},
};

pub const WALL_ORIGIN: Timestamp = Timestamp(1_800_000_000_000);

pub const fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns a member of group 0, which gets all jobs.
pub const fn get_member(member: u8) -> WorkerId {
    WorkerId {
        group: GroupId(0),
        member,
    }
}

pub fn get_rounds(message: &Message) -> Option<&PeerRounds> {
    match message {
        Message::Batch(_, BatchMessage::Rounds(rounds)) => Some(rounds),
        _ => None,
    }
}

/// Returns whether `message` has a member's shares of `round`.
pub fn has_round(message: &Message, round: u8) -> bool {
    get_rounds(message).is_some_and(|message| {
        message
            .rounds
            .rounds
            .iter()
            .any(|entry| entry.round == round)
    })
}

#[derive(Default)]
pub struct Node {
    pub worker: Option<Worker>,
    pub key_file: Option<Zeroizing<Vec<u8>>>,
    pub registered_key: Option<GroupKey>,
    pub seed_file: Option<Vec<u8>>,
    pub pause_end_time: Duration,
    pub wall_offset_ms: u64,
    pub is_cut_off_from_ledger: bool,
    /// Added to each of its ledger requests.
    pub ledger_delay: Duration,
    /// Added to each of its messages to workers.
    pub send_delay: Duration,
    pub usage: Usage,
    /// The fraction by which its writes and bytes cost more than the model says.
    pub extra_cost: f64,
    boot_count: u32,
    busy_end_time: Duration,
    inputs: Vec<Input>,
    bulk_inputs: VecDeque<Input>,
}

/// Returns whether a message from the first worker to the second is delivered.
pub type Filter = Box<dyn FnMut(WorkerId, WorkerId, &Message) -> bool>;

/// Returns whether a message of an agent or the leader is delivered.
pub type MemberFilter = Box<dyn FnMut(NodeId, WorkerId, &MemberMessage) -> bool>;
/// Returns whether a worker's request reaches the ledger.
pub type RequestFilter = Box<dyn FnMut(WorkerId, &GroupRequest) -> bool>;

pub struct World {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub cluster: TestCluster,
    pub policy: Policy,
    pub config: WorkerConfig,
    pub nodes: BTreeMap<WorkerId, Node>,
    pub ledger: Ledger<LedgerCall>,
    pub filter: Filter,
    pub member_filter: MemberFilter,
    pub request_filter: RequestFilter,
    /// The inputs that the ledger can fetch from agents.
    pub agent_inputs: BTreeMap<Digest, BatchInput>,
    /// Whether those fetches get no response.
    pub are_agents_silent: bool,
    pub fetch_count: u64,
    /// Whether a job whose lease has lapsed or was released gets another.
    pub collects_again: bool,
    /// The rows in each batch of [`Self::run_load`].
    pub load_row_count: usize,
    pub delay: RangeInclusive<Duration>,
    /// Added to each message with shares of a round.
    pub round_delay: Duration,
    /// By sender and recipient, the transmission time of a preprocessing message, and when the link is idle again.
    pub congested_links: BTreeMap<(WorkerId, WorkerId), (Duration, Duration)>,
    pub job_timeout_ms: u64,
    /// Whether banks use the reported tables. Otherwise positions have records.
    pub uses_seed_tables: bool,
    pub cost_model: Option<CostModel>,
    pub jobs: Vec<Job>,
    pub observer: Observer,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl World {
    /// Starts `group_count` groups with a small policy, and runs until all workers are ready.
    pub fn start(seed: u64, group_count: u16) -> Self {
        Self::start_with_pool(seed, group_count, 32)
    }

    /// Like [`Self::start`], with stock for `pool_job_count` jobs.
    pub fn start_with_pool(seed: u64, group_count: u16, pool_job_count: u64) -> Self {
        let mut file = PolicyFile::default();
        file.rules.scenarios.truncate(16);
        file.rules.min_passed_scenarios = 1;
        let policy = Policy::new(file).unwrap();
        let job_block_count = policy.count_blocks();
        let config = WorkerConfig {
            batch_block_count: 88,
            pool_block_count: pool_job_count * job_block_count,
            ..WorkerConfig::default()
        };
        Self::start_with(seed, group_count, policy, config)
    }

    pub fn start_with(seed: u64, group_count: u16, policy: Policy, config: WorkerConfig) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = Self {
            now: Duration::ZERO,
            cluster: TestCluster::new(8, group_count, &mut rng),
            rng,
            observer: Observer::new(&policy),
            policy,
            config,
            nodes: BTreeMap::new(),
            ledger: Ledger::new(WALL_ORIGIN),
            member_filter: Box::new(|_, _, _| true),
            request_filter: Box::new(|_, _| true),
            agent_inputs: BTreeMap::new(),
            are_agents_silent: false,
            fetch_count: 0,
            collects_again: true,
            load_row_count: 1,
            filter: Box::new(|_, _, _| true),
            delay: Duration::from_micros(200)..=Duration::from_micros(900),
            round_delay: Duration::ZERO,
            congested_links: BTreeMap::new(),
            job_timeout_ms: 3000,
            uses_seed_tables: true,
            cost_model: None,
            jobs: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        for group in (0..group_count).map(GroupId) {
            (0..5).for_each(|member| world.boot_worker(WorkerId { group, member }));
        }
        world.run_for(to_duration(1500));
        assert!(
            world
                .nodes
                .keys()
                .all(|&id| world.get_status(id).is_ready())
        );
        world
    }

    fn get_now(&self, id: WorkerId) -> Now {
        Now {
            monotonic: self.now,
            wall: WALL_ORIGIN.add_ms(self.now.as_millis() as u64 + self.nodes[&id].wall_offset_ms),
        }
    }

    pub fn get_node(&mut self, id: WorkerId) -> &mut Node {
        self.nodes.entry(id).or_default()
    }

    pub fn get_status(&self, id: WorkerId) -> WorkerStatus {
        self.nodes[&id].worker.as_ref().unwrap().get_status()
    }

    pub fn get_coordinator(&self) -> WorkerId {
        get_member(self.ledger.get_record(GroupId(0)).coordinator)
    }

    /// Returns the member of group 0 that is `offset` after the coordinator.
    pub fn get_follower(&self, offset: u8) -> WorkerId {
        get_member((self.get_coordinator().member + offset) % 5)
    }

    /// Returns the members of group 0 that are `offsets` after the coordinator.
    pub fn get_followers(&self, offsets: [u8; 3]) -> MemberSet {
        MemberSet::from_iter(offsets.map(|offset| self.get_follower(offset).member))
    }

    pub fn get_newest_lease(&self) -> Arc<BatchLease> {
        self.ledger.newest_lease.clone().unwrap()
    }

    pub fn count_repeated_plans(&self) -> u64 {
        self.get_status(self.get_coordinator())
            .counters
            .repeated_plan_count
    }

    /// Sets whether no lease reaches the group, by `Start` or by poll. Reports and offers still reach the ledger.
    pub fn set_lease_loss(&mut self, loses_leases: bool) {
        self.ledger.lease_filter =
            Box::new(move |polled| !loses_leases || polled.leases.is_empty());
        self.member_filter =
            Box::new(move |sender, _, _| !loses_leases || sender != ledger::LEADER);
    }

    pub fn get_term(&self) -> u64 {
        self.ledger.get_record(GroupId(0)).term
    }

    pub fn boot_worker(&mut self, id: WorkerId) {
        let mut policies = PolicySet::default();
        policies.insert(self.policy.clone()).unwrap();
        let setup = WorkerSetup {
            id,
            config: self.config.clone(),
            topology: Arc::new(self.cluster.topology.clone()),
            policies: Arc::new(policies),
            secret: self.cluster.secrets[&NodeId::Worker(id)].clone(),
            key_file: self.get_node(id).key_file.clone(),
            registered_key: self.get_node(id).registered_key.clone(),
            seed_file: self.get_node(id).seed_file.clone(),
            seed: self.rng.random(),
        };
        self.get_node(id).worker = Some(Worker::new(setup, self.get_now(id)));
        let node = self.get_node(id);
        node.boot_count += 1;
        (node.inputs, node.bulk_inputs) = Default::default();
    }

    pub fn kill_worker(&mut self, id: WorkerId) {
        self.get_node(id).worker = None;
    }

    pub fn pause_worker(&mut self, id: WorkerId, duration: Duration) {
        self.get_node(id).pause_end_time = self.now + duration;
    }
}
