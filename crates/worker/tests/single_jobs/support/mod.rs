//! Workers, the ledger's state machine and a network in virtual time.

#![allow(dead_code, clippy::unwrap_used)]

pub mod ledger;
pub mod scheduler;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bulwark_messages::ledger_api::GroupKey;
use bulwark_mpc::{field::Fp, shamir::Polynomial};
use bulwark_sealing::testing::TestCluster;
use bulwark_types::{
    ids::{BankId, FencingToken, GroupId, JobId, NodeId, WorkerId},
    job::{Job, JobHeader, Outcome},
    policy::{Policy, PolicyFile, PolicySet},
    time::Timestamp,
};
use bulwark_worker::{Message, Now, Worker, WorkerConfig, WorkerSetup, WorkerStatus};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zeroize::Zeroizing;

use self::{
    ledger::Ledger,
    scheduler::{CostModel, Event, Input, Usage},
};

const WALL_ORIGIN: Timestamp = Timestamp(1_800_000_000_000);
const CONTRIBUTOR_COUNT: u16 = 5;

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

/// Returns whether `message` has a member's shares of `round`.
pub fn has_round(message: &Message, round: u8) -> bool {
    matches!(message, Message::Shares(_, shares)
        if (shares.first_round..shares.first_round + shares.rounds.len() as u8).contains(&round))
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
    /// Whether its fetches of inputs are lost.
    pub is_cut_off_from_holders: bool,
    /// Added to each of its ledger requests.
    pub ledger_delay: Duration,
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

pub struct World {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub cluster: TestCluster,
    pub policy: Policy,
    pub config: WorkerConfig,
    pub nodes: BTreeMap<WorkerId, Node>,
    pub ledger: Ledger,
    pub filter: Filter,
    pub delay: RangeInclusive<Duration>,
    /// By sender and recipient, the transmission time of a preprocessing message, and when the link is idle again.
    pub congested_links: BTreeMap<(WorkerId, WorkerId), (Duration, Duration)>,
    pub job_timeout_ms: u64,
    /// Whether banks use the reported tables. Otherwise positions have records.
    pub uses_seed_tables: bool,
    pub cost_model: Option<CostModel>,
    /// Each job with its submission time and its expected `exposure_ok`.
    pub jobs: Vec<(JobHeader, Duration, bool)>,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    sent_shares: BTreeMap<(WorkerId, FencingToken, u8), Bytes>,
    /// The consistency polynomial of each lease's shares after round 0.
    polynomials: BTreeMap<FencingToken, Option<Polynomial>>,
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
            policy,
            config,
            nodes: BTreeMap::new(),
            ledger: Ledger::new(),
            filter: Box::new(|_, _, _| true),
            delay: Duration::from_micros(200)..=Duration::from_micros(900),
            congested_links: BTreeMap::new(),
            job_timeout_ms: 3000,
            uses_seed_tables: true,
            cost_model: None,
            jobs: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            sent_shares: BTreeMap::new(),
            polynomials: BTreeMap::new(),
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

    /// Seals a job whose balance is exactly at the exposure limit, or one cent above it.
    pub fn build_job(&mut self) -> Job {
        let deadline = WALL_ORIGIN.add_ms(self.now.as_millis() as u64 + self.job_timeout_ms);
        let header = self.cluster.build_header(
            JobId(self.rng.random()),
            &self.policy,
            deadline,
            CONTRIBUTOR_COUNT,
        );
        self.cluster.table_ids = self.ledger.list_table_ids();
        self.cluster.table_ids.retain(|_, _| self.uses_seed_tables);
        let exposure_ok: bool = self.rng.random();
        let positions = [
            [1_000_000, 0, 100],
            [1_000_000, 0, 100],
            [1_000_000, 0, 100],
            [0, 0, 0],
            [2_000_000 + u64::from(!exposure_ok), 0, 100],
        ];
        let job = self
            .cluster
            .seal_job(
                header,
                &self.policy,
                [100_000, 1_000_000, 100],
                &positions,
                &mut self.rng,
            )
            .unwrap();
        self.jobs.push((job.header.clone(), self.now, exposure_ok));
        job
    }

    /// Returns a job whose first position is `value`, with an error in the shares of `wrong_member`.
    pub fn build_job_with_shares(&mut self, value: Fp, wrong_member: Option<u8>) -> Job {
        let mut job = self.build_job();
        let sealer = self
            .cluster
            .sealers
            .get_mut(&BankId(0))
            .expect("bank 0 exists");
        let sealed = sealer.seal_position_with_seeds(
            &self.cluster.topology,
            &job.header,
            [value.value(); 3],
            &mut self.rng,
            |member, seed| seed.map(|byte| byte ^ u8::from(wrong_member == Some(member as u8))),
        );
        job.contributions[0] = sealed.expect("the header is valid");
        job
    }

    pub fn submit_job(&mut self, job: Job) {
        self.ledger.submit_job(self.now, GroupId(0), job);
    }

    /// Submits 25 jobs per second.
    pub fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 40 {
            let job = self.build_job();
            self.submit_job(job);
            self.run_for(to_duration(40));
        }
    }

    /// Returns the verified outcome of the job `header`.
    pub fn get_outcome(&self, header: &JobHeader) -> Outcome {
        let (result, _) = self
            .ledger
            .results
            .get(&header.job_id)
            .expect("the job has a result");
        assert!(
            result.is_valid(
                header,
                &self
                    .ledger
                    .get_record(GroupId(0))
                    .key
                    .as_ref()
                    .unwrap()
                    .public_key
            )
        );
        result.outcome
    }

    /// Lets the jobs finish, checks every verdict and returns the longest latency.
    pub fn check_verdicts(&mut self) -> Duration {
        self.run_for(to_duration(1500));
        let check_job = |(header, time, exposure_ok): &(JobHeader, Duration, bool)| {
            let Outcome::Succeeded {
                masked_verdict,
                mask_commitment,
            } = self.get_outcome(header)
            else {
                panic!("job {} failed", header.job_id);
            };
            let (result, end_time) = &self.ledger.results[&header.job_id];
            let key =
                self.cluster.secrets[&NodeId::Agent(BankId(0).into())].derive_verdict_key(header);
            let verdict = key
                .unmask_verdict(
                    result.group,
                    result.attempt,
                    masked_verdict,
                    mask_commitment,
                    Some(true),
                )
                .unwrap();
            assert_eq!((verdict.exposure_ok, verdict.dti_ok), (*exposure_ok, true));
            *end_time - *time
        };
        self.jobs.iter().map(check_job).max().unwrap()
    }

    /// Asserts that every job is right, took less than `max_latency_ms` and needed one lease.
    #[track_caller]
    pub fn assert_no_double_work(&mut self, max_latency_ms: u64) {
        let latency = self.check_verdicts();
        assert!(latency < to_duration(max_latency_ms), "latency {latency:?}");
        assert_eq!(self.ledger.count_leases(), self.jobs.len() as u64);
    }
}
