//! Two shards join under load and faults, while agents with stale directories retry each other's keys.
//!
//! Each shard is a [`World`] of its own. Only the agents of this scenario cross between them.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_ledger::ShardCaller;
use bulwark_messages::{
    heartbeat::Heartbeat,
    ledger_api::{BankRequest, BankResponse, ContributionSpan, ContributionUse},
};
use bulwark_simulation_runtime::{Random, run_in_virtual_time, sleep_ms};
use bulwark_types::{
    forwarding::{ForwardingStatus, find_forwarding, follow_forwarding},
    ids::{BankId, GroupId, JobId, NodeId, ReplicaId, ShardId},
    job::Job,
    time::Timestamp,
    topology::{GroupEntry, Topology},
};
use futures::future::{join, join_all, join3, select};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Barrier;

use crate::{
    Summary,
    agents::Agent,
    faults::FaultInjector,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, start_agents},
    world::{AGENT_COUNT, World},
};

const SHARD_COUNT: u16 = 3;
const FAULT_PHASE_MS: u64 = 6000;
const KEY_COUNT: u64 = 90;
/// An older sealed job is not sent again, so that every admitted job has time to finish.
const MAX_JOB_AGE_MS: u64 = 300;
/// Its agent answers heartbeats, and lacks the new shards until the faults start.
const STALE_BANK: BankId = BankId(9);

/// What one agent of a bank has read from each shard's directory.
type Directories = Mutex<BTreeMap<ShardId, Vec<ForwardingStatus>>>;

struct Cluster {
    random: Random,
    is_tolerated: bool,
    worlds: Vec<Arc<World>>,
    /// The agents of every bank. The last one never reads a directory.
    directories: [Directories; 3],
    jobs: Mutex<BTreeMap<JobId, Arc<Job>>>,
    /// The ID that each key has been acknowledged with.
    acknowledged_ids: Mutex<BTreeMap<JobId, JobId>>,
    /// Separates the phases of the shards and of the clients.
    barrier: Barrier,
}

/// Runs the growth scenario of `seed`.
///
/// # Panics
/// If a promise is violated.
pub fn run_growth_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let random = Random::new(seed);
        let create_world = |shard| World::new_shard(random.lock_rng().random(), ShardId(shard));
        let cluster = Arc::new(Cluster {
            worlds: (0..SHARD_COUNT).map(create_world).map(Arc::new).collect(),
            is_tolerated: random.draw_bool(0.4),
            directories: Default::default(),
            jobs: Mutex::default(),
            acknowledged_ids: Mutex::default(),
            barrier: Barrier::new(usize::from(SHARD_COUNT) + 1),
            random,
        });
        for world in &cluster.worlds {
            (world.call_shard).get_or_init(|| create_shard_caller(&cluster, world.shard));
        }
        let clients = cluster.clone().run_clients();
        cluster.worlds[0].scheduler.spawn_task(None, clients);
        let shards = (cluster.worlds.iter())
            .map(|world| world.run_scenario(seed, cluster.clone().run_shard(world.clone())));
        let mut total = Summary::default();
        for summary in join_all(shards).await {
            assert!(summary.succeeded_count > 0, "liveness: a shard had no job");
            total += summary;
        }
        total
    })
}

/// The calls of shard `source` reach the target over the links of its first agent.
fn create_shard_caller(cluster: &Arc<Cluster>, source: ShardId) -> ShardCaller {
    let cluster = Arc::downgrade(cluster);
    Box::new(move |target, request| {
        let cluster = cluster.upgrade();
        Box::pin(async move {
            let mut client = Agent::new(cluster?.get_world(target), 0).client;
            client.node = NodeId::Ledger(ReplicaId {
                shard: source,
                replica: 0,
            });
            client.request(request, 2000).await.0
        })
    })
}

/// Returns the topology of `world` with all shards. The groups of the others only weigh the rules.
fn build_grown_topology(world: &World) -> Topology {
    let mut topology = Topology::clone(&world.topology);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        if shard != world.shard {
            (topology.shards).insert(shard, world.topology.shards[&world.shard].clone());
            for (group, entry) in &world.topology.groups {
                let entry = GroupEntry {
                    shard,
                    ..entry.clone()
                };
                (topology.groups).insert(GroupId(100 * (shard.0 + 1) + group.0), entry);
            }
        }
    }
    topology
}

impl Cluster {
    fn get_shard(&self, job_id: JobId) -> ShardId {
        self.worlds[0].topology.get_job_shard(job_id)
    }

    fn get_world(&self, shard: ShardId) -> &Arc<World> {
        &self.worlds[usize::from(shard.0)]
    }

    /// Returns the client of `job_id`'s submitter at `job_id`'s shard.
    fn connect_agent(&self, job_id: JobId) -> Agent {
        Agent::new(
            self.get_world(self.get_shard(job_id)),
            job_id.0[2] % AGENT_COUNT,
        )
    }

    async fn run_shard(self: Arc<Self>, world: Arc<World>) -> Summary {
        let agents = start_agents(&world);
        let injector = FaultInjector::new(world.clone());
        let is_recovered = || (0..world.count_servers()).all(|index| injector.is_recovered(index));
        world.wait_until("the shard boots", is_recovered).await;
        *world.ledger_topology.lock() = build_grown_topology(&world).into();
        self.check_stale_agent_is_awaited(&agents[0]).await;
        self.barrier.wait().await;

        for _ in 0..2 {
            (world.scheduler).spawn_task(None, self.clone().report_shards(world.clone()));
        }
        match self.is_tolerated {
            true => injector.inject_tolerated_faults(FAULT_PHASE_MS).await,
            false => injector.inject_arbitrary_faults(FAULT_PHASE_MS).await,
        }
        (world.wait_until("every process recovers", is_recovered)).await;
        self.barrier.wait().await;
        self.barrier.wait().await;
        check_final_state(&world, &agents).await
    }

    async fn check_stale_agent_is_awaited(&self, agent: &Agent) {
        let stale_agent = agent.clone_as_bank(STALE_BANK);
        let heartbeats = Box::pin(async {
            loop {
                let heartbeat = BankRequest::Heartbeat(Heartbeat::default());
                stale_agent.request(heartbeat).await;
            }
        });
        let report = Box::pin(async {
            sleep_ms(DEFAULT_TIMEOUT_MS).await;
            let shards = Vec::from_iter((0..SHARD_COUNT).map(ShardId));
            agent.request(BankRequest::ReportReadyShards(shards)).await;
            let response = agent.request(BankRequest::GetShardSummary).await;
            assert!(
                matches!(&response, Some(BankResponse::ShardSummary(summary)) if summary.forwardings.is_empty()),
                "P8: {STALE_BANK} lacks the new shards, and the rules are {response:?}"
            );
        });
        select(heartbeats, report).await;
    }

    /// Acts as one agent that can use each shard from a random time on.
    async fn report_shards(self: Arc<Self>, world: Arc<World>) {
        let (random, agent) = (&world.random, Agent::new(&world, 0));
        let draw_time = || (world.get_true_time()).add_ms(random.draw_in(0..=FAULT_PHASE_MS));
        let ready_times = Vec::from_iter((0..SHARD_COUNT).map(|id| (ShardId(id), draw_time())));
        loop {
            let ready_shards = (ready_times.iter())
                .filter(|&&(_, time)| time <= world.get_true_time())
                .map(|&(shard, _)| shard);
            (agent.request(BankRequest::ReportReadyShards(ready_shards.collect()))).await;
            if let Some(BankResponse::Directory(directory)) =
                agent.request(BankRequest::GetDirectory).await
            {
                let directories = &self.directories[random.pick_from(&[0, 0, 0, 0, 1])];
                (directories.lock()).insert(world.shard, directory.forwardings);
            }
            sleep_ms(random.draw_in(0..=600)).await;
        }
    }

    async fn run_clients(self: Arc<Self>) {
        let random = &self.random;
        let draw_keys =
            |count| Vec::from_iter((0..count).map(|_| JobId(random.lock_rng().random())));
        let submit_later = async |key, delay_ms| {
            sleep_ms(delay_ms).await;
            self.submit_key(key).await
        };
        let submit_three_times = |&key| {
            let delay_ms = random.draw_in(0..=FAULT_PHASE_MS);
            join3(
                submit_later(key, delay_ms),
                submit_later(key, delay_ms + random.draw_in(0..=50)),
                submit_later(key, delay_ms + random.draw_in(0..=FAULT_PHASE_MS / 2)),
            )
        };
        self.barrier.wait().await;
        let keys = draw_keys(KEY_COUNT);
        let load = join_all(keys.iter().map(submit_three_times));
        join(load, self.barrier.wait()).await;

        for world in &self.worlds {
            let rule_count = usize::from(SHARD_COUNT - 1 - world.shard.0);
            let get_count = || self.directories[0].lock().get(&world.shard).map(Vec::len);
            let has_all_rules = || get_count() == Some(rule_count);
            world
                .wait_until("the shard has its rules", has_all_rules)
                .await;
        }
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        let final_keys = [draw_keys(KEY_COUNT / 2), keys].concat();
        let retries = (0..).zip(&final_keys);
        join_all(retries.map(|(index, &key)| submit_later(key, 20 * index))).await;
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        join_all(final_keys.iter().map(|&key| self.check_key(key))).await;
        self.barrier.wait().await;
    }

    /// Returns the target of `job_id`, or `Err` without an answer.
    async fn fetch_target(&self, job_id: JobId) -> Result<Option<ShardId>, ()> {
        let agent = self.connect_agent(job_id);
        match agent.request(BankRequest::FindSubmission(job_id)).await {
            Some(BankResponse::Forwarded(target)) => Ok(Some(target)),
            response => response.map(|_| None).ok_or(()),
        }
    }

    /// Submits the key whose first ID is `key` through a random agent. Returns `None` if the outcome is unknown.
    async fn submit_key(&self, key: JobId) -> Option<()> {
        let directories = &self.directories[self.random.pick_from(&[0, 1, 2])];
        let get_status =
            |job_id| find_forwarding(directories.lock().get(&self.get_shard(job_id))?, job_id);
        let earlier_id = self.acknowledged_ids.lock().get(&key).copied();
        let mut job_id = key;
        loop {
            let path = follow_forwarding(job_id, get_status, |id| self.fetch_target(id));
            job_id = path.await.ok()?;
            let agent = self.connect_agent(job_id);
            let job = self.get_sealed_job(&agent, job_id);
            let remaining_ms = (job.header.deadline).get_ms_since(self.worlds[0].get_true_time());
            if remaining_ms + MAX_JOB_AGE_MS >= DEFAULT_TIMEOUT_MS
                && agent.submit_job(&job, 1000).await == Some(true)
            {
                break;
            }
            match agent.request(BankRequest::FindSubmission(job_id)).await? {
                BankResponse::Job(_) => break,
                BankResponse::Forwarded(target) => {
                    check_refund(&agent, &job).await;
                    job_id = job_id.forward_to(target);
                }
                _ => {
                    assert_eq!(earlier_id, None, "P7: the job of key {key} was not found");
                    return Some(());
                }
            }
        }
        let first_id = *self.acknowledged_ids.lock().entry(key).or_insert(job_id);
        assert_eq!(first_id, job_id, "P9: key {key} has two jobs");
        Some(())
    }

    fn get_sealed_job(&self, agent: &Agent, job_id: JobId) -> Arc<Job> {
        let draw_job = || {
            let world = self.get_world(self.get_shard(job_id));
            let job = world.draw_job_with_id(job_id, agent.bank, DEFAULT_TIMEOUT_MS, None);
            agent.track_job(job, self.is_tolerated)
        };
        self.jobs
            .lock()
            .entry(job_id)
            .or_insert_with(draw_job)
            .clone()
    }

    /// Also finds a second job that was never acknowledged.
    async fn check_key(&self, key: JobId) {
        let mut saved_ids = Vec::new();
        for job_id in (1..SHARD_COUNT)
            .map(|id| key.forward_to(ShardId(id)))
            .chain([key])
        {
            let agent = self.connect_agent(job_id);
            let response = agent.request(BankRequest::FindSubmission(job_id)).await;
            if let BankResponse::Job(_) = response.expect("liveness: a shard did not answer") {
                saved_ids.push(job_id);
            }
        }
        let acknowledged_id = self.acknowledged_ids.lock().get(&key).copied();
        assert_eq!(
            saved_ids,
            Vec::from_iter(acknowledged_id),
            "P9: the jobs of key {key}"
        );
    }
}

/// The contributions to a forwarded job must not count, even before its deadline.
async fn check_refund(agent: &Agent, job: &Job) {
    let header = &job.header;
    let request = BankRequest::CheckContributions {
        submitter: header.submitter,
        spans: vec![ContributionSpan {
            job_id: header.job_id,
            since: Timestamp(header.deadline.0 - DEFAULT_TIMEOUT_MS),
            last_deadline: header.deadline,
        }],
    };
    let contributor = agent.clone_as_bank(header.contributors[0]);
    if let Some(BankResponse::ContributionUses(uses)) = contributor.request(request).await {
        assert_eq!(uses, [ContributionUse::Unused], "job {}", header.job_id);
    }
}
