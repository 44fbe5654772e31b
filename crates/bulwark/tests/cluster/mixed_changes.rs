//! Changes of the cluster record in random order under load, each followed by a declared recovery.
//!
//! No job ID has two results. No job is lost, and no key has a second job, beyond what a recovery announced.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    env, fs,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{
    ClusterOptions, LocalCluster, ProcessPlan,
    files::{self, Access},
};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_types::{
    ids::{BankId, JobId, NodeId, ShardId},
    policy::PolicyFile,
    record::{RECORD_FILE, SignedRecord},
    time::Timestamp,
};
use futures::{StreamExt, future::join_all, stream};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use reqwest::RequestBuilder;
use serde_json::Value;
use tokio::time::sleep;

use crate::{
    growth::{plan_shard, rebalance_slots, start_new_processes},
    membership::{generate_keys, plan_agent, revise_topology, run_authority},
    policies::{activate_new_version, install_new_version},
    revisions::{generate_check, install_selectively, start_process},
    support::{
        TIMEOUT, Workspace,
        desk::{Desk, build_request},
        parse_node,
        recovery::{back_up_replica, recover_shard, restore_shard},
        run_successfully, wait_until,
    },
};

const SUBMITTER_COUNT: usize = 3;
const CLIENT_COUNT: usize = 2 * SUBMITTER_COUNT;
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);

fn get_time() -> Timestamp {
    SystemTime::now().into()
}

/// The submitter's index, and the idempotency key.
type Key = (usize, String);

/// One response with a job.
struct Observation {
    sent_at: Timestamp,
    received_at: Timestamp,
    job: JobDocument,
}

/// What a recovery has announced.
struct Loss {
    shard: ShardId,
    /// No job that was decided earlier is lost.
    complete_before: Timestamp,
    /// No job that was admitted later is lost.
    stopped_at: Timestamp,
}

struct Clients {
    desks: Vec<Desk>,
    observations: RefCell<BTreeMap<Key, Vec<Observation>>>,
    is_stopping: Cell<bool>,
}

impl Clients {
    /// Returns the job's ID, or the status of an error, which is 0 without a response.
    async fn send_request(&self, key: &Key, request: RequestBuilder) -> Result<JobId, u16> {
        self.observations
            .borrow_mut()
            .entry(key.clone())
            .or_default();
        let sent_at = get_time();
        let response = request.send().await.map_err(|_| 0u16)?;
        if !response.status().is_success() {
            return Err(response.status().as_u16());
        }
        let job: JobDocument = response.json().await.map_err(|_| 0u16)?;
        let (job_id, received_at) = (job.job_id, get_time());
        let observation = Observation {
            sent_at,
            received_at,
            job,
        };
        self.observations
            .borrow_mut()
            .get_mut(key)
            .unwrap()
            .push(observation);
        Ok(job_id)
    }

    /// Submits `key` once, and waits for its result.
    async fn run_check(&self, key: &Key) -> Result<JobId, u16> {
        let (desk, mut request) = (&self.desks[key.0], build_request(&key.1));
        request.as_object_mut().unwrap().remove("contributors");
        let job_id = (self.send_request(key, desk.build_submission(&key.1, &request))).await?;
        let read = desk.build_read(&format!("/v1/checks/{job_id}?wait_ms=30000"));
        self.send_request(key, read).await
    }

    /// Submits a new key or, as often, any earlier one.
    async fn generate_load(&self, mut rng: StdRng) {
        while !self.is_stopping.get() {
            let index = rng.random_range(0..=2 * self.observations.borrow().len());
            let earlier_key = self.observations.borrow().keys().nth(index).cloned();
            let new_key = (
                index % SUBMITTER_COUNT,
                format!("b-{}", rng.random::<u64>()),
            );
            self.run_check(&earlier_key.unwrap_or(new_key)).await.ok();
            sleep(REQUEST_INTERVAL).await;
        }
    }

    async fn wait_for_responses(&self) {
        let count_responses = || {
            self.observations
                .borrow()
                .values()
                .map(Vec::len)
                .sum::<usize>()
        };
        let expected_count = count_responses() + 100;
        wait_until("the load has responses", async || {
            count_responses() >= expected_count
        })
        .await;
    }

    /// Submits every key again, and returns its present job, unless its outcome is lost.
    async fn find_present_jobs(&self) -> BTreeSet<JobId> {
        let find_job = async |key| {
            let mut result = Err(0);
            wait_until("the key has a job", async || {
                result = self.run_check(&key).await;
                matches!(result, Ok(_) | Err(410))
            })
            .await;
            result.ok()
        };
        let keys = Vec::from_iter(self.observations.borrow().keys().cloned());
        let lookups = stream::iter(keys)
            .map(&find_job)
            .buffer_unordered(CLIENT_COUNT);
        lookups.flat_map(stream::iter).collect().await
    }

    /// Checks that the banks have and pay for no other jobs than `expected_ids`, which hold one job for each key.
    async fn assert_histories(&self, expected_ids: &BTreeSet<JobId>) {
        let mut job_ids = BTreeSet::new();
        for desk in &self.desks {
            let response = desk.build_read("/v1/export").send().await.unwrap();
            let text = response.error_for_status().unwrap().text().await.unwrap();
            let mut success_count = 0;
            for line in text.lines() {
                let job: JobDocument = serde_json::from_str(line).unwrap();
                assert!(job_ids.insert(job.job_id), "{job:?} is exported twice");
                success_count += u64::from(job.state == DocumentState::Succeeded);
            }
            let account: Value = desk.fetch_json("/v1/account").await;
            assert_eq!(account["charged_count"], success_count);
            assert_eq!(account["held_count"], 0);
        }
        assert_eq!(Vec::from_iter(&job_ids ^ expected_ids), []);
    }
}

/// Checks the `observations` of one key, and returns its lost jobs.
fn check_key(
    observations: &[Observation],
    present_ids: &BTreeSet<JobId>,
    losses: &[Loss],
) -> BTreeSet<JobId> {
    let mut lost_ids = BTreeSet::new();
    for Observation { sent_at, job, .. } in observations {
        let (same_job, other_jobs): (Vec<_>, Vec<_>) =
            (observations.iter()).partition(|other| other.job.job_id == job.job_id);
        let result = (same_job.iter().map(|other| &other.job)).find(|job| job.state.is_terminal());
        assert!(
            !job.state.is_terminal() || result == Some(job),
            "two results: {job:?} and {result:?}"
        );
        let is_interleaved = |other: &&Observation| {
            same_job[0].received_at < other.sent_at && other.received_at < *sent_at
        };
        assert!(
            !other_jobs.iter().any(is_interleaved),
            "{job:?} has returned after another job of its key"
        );
        if !present_ids.contains(&job.job_id) {
            let decided_at = result
                .and_then(|job| job.decided_at)
                .unwrap_or(job.deadline);
            let is_announced = |loss: &Loss| {
                loss.shard == job.job_id.get_shard(&[ShardId(0)])
                    && decided_at >= loss.complete_before
                    && same_job[0].sent_at <= loss.stopped_at
            };
            assert!(losses.iter().any(is_announced), "{job:?} is lost");
            lost_ids.insert(job.job_id);
        }
    }
    lost_ids
}

#[derive(Debug, Clone, Copy)]
enum Change {
    AddShard,
    ActivateBank,
    DeactivateBank,
    ActivatePolicy,
}

struct Operators<'a> {
    cluster: &'a LocalCluster,
    options: ClusterOptions,
    first_record: SignedRecord,
    expected_lenders: Vec<BankId>,
    expected_policy_version: u32,
}

fn read_record(cluster: &LocalCluster) -> SignedRecord {
    let path = cluster
        .get_directory()
        .join("authority/public")
        .join(RECORD_FILE);
    SignedRecord::from_json(&fs::read_to_string(path).unwrap()).unwrap()
}

fn list_replicas(shard: u16) -> [NodeId; 5] {
    [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:{shard}:{index}")))
}

impl Operators<'_> {
    async fn add_processes(&self, plans: Vec<ProcessPlan>) {
        let (cluster, nodes) = (
            self.cluster,
            Vec::from_iter(plans.iter().map(|plan| plan.name)),
        );
        let requests = generate_keys(cluster, plans, "").await;
        revise_topology(cluster, &format!("add {requests}")).await;
        nodes
            .iter()
            .for_each(|&node| install_new_version(cluster, node));
        cluster.configure_agents(&self.options).unwrap();
        start_new_processes(cluster, &nodes).await;
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }

    /// Installs each record on as few processes as its change needs.
    async fn apply_change(&mut self, change: Change) {
        let (cluster, first_agent) = (self.cluster, parse_node("bank:bank-00"));
        match change {
            Change::AddShard => {
                self.add_processes(plan_shard(cluster, 2)).await;
                rebalance_slots(cluster).await;
            }
            Change::ActivateBank => {
                self.add_processes(vec![plan_agent(cluster, parse_node("bank:bank-04"))])
                    .await;
                run_authority(cluster, "activate bank-04 --force").await;
                install_selectively(cluster, |&node| node == first_agent).await;
                self.expected_lenders.push(BankId(4));
            }
            Change::DeactivateBank => {
                run_authority(cluster, "deactivate bank-03").await;
                let is_needed =
                    |&node: &NodeId| node == first_agent || matches!(node, NodeId::Ledger(_));
                install_selectively(cluster, is_needed).await;
                self.expected_lenders.retain(|&bank| bank != BankId(3));
            }
            Change::ActivatePolicy => {
                for node in cluster.list_running_processes() {
                    install_new_version(cluster, node);
                }
                activate_new_version(cluster).await;
                self.expected_policy_version += 1;
            }
        }
    }

    /// Restarts an agent that has no later record than the first.
    async fn restart_outdated_agent(&self) {
        let (cluster, agent) = (self.cluster, parse_node("bank:bank-02"));
        cluster.kill_process(agent).unwrap();
        let directory = cluster.get_process_directory(agent).path;
        fs::remove_file(directory.join("data").join(RECORD_FILE)).unwrap();
        files::write_file(
            &directory.join(RECORD_FILE),
            &self.first_record.to_json(),
            Access::Public,
        )
        .unwrap();
        cluster.spawn_process(agent).unwrap();
        let desk = Desk::new(&cluster.get_manifest().banks[2]);
        wait_until("the agent listens", async || {
            desk.build_read("/").send().await.is_ok()
        })
        .await;
    }

    /// Backs up the longest log of the first three replicas of `shard`, which are stopped.
    async fn back_up_longest_log(&self, shard: u16, backup: &str) {
        let mut positions = BTreeMap::new();
        for index in 0..3 {
            let command = format!("ledger inspect --config ledger-{shard}-{index}/node.toml");
            let output = run_successfully(self.cluster.get_directory(), &command).await;
            let words = output.lines().nth(1).unwrap().split([' ', ',']);
            positions.insert(Vec::from_iter(words.flat_map(str::parse::<u64>)), index);
        }
        back_up_replica(self.cluster, shard, positions.pop_last().unwrap().1, backup).await;
    }

    /// Kills `shard`, and recovers it from `backup` if `is_restore`, and otherwise from three of its disks.
    async fn recover_shard(&self, shard: u16, backup: &str, is_restore: bool) -> Loss {
        let cluster = self.cluster;
        for replica in list_replicas(shard) {
            cluster.kill_process(replica).unwrap();
        }
        let stopped_at = get_time();
        self.restart_outdated_agent().await;
        if is_restore {
            recover_shard(cluster, shard, backup).await;
        } else {
            let backup = &format!("{backup}-longest");
            self.back_up_longest_log(shard, backup).await;
            restore_shard(cluster.get_directory(), shard, backup, [0, 1, 2]).await;
            cluster.reload_topology().unwrap();
            for replica in list_replicas(shard) {
                cluster.spawn_process(replica).unwrap();
            }
        }
        let (record, shard) = (read_record(cluster), ShardId(shard));
        let complete_before = record.recoveries[&shard]
            .last()
            .unwrap()
            .get_copy()
            .complete_before;
        Loss {
            shard,
            complete_before,
            stopped_at,
        }
    }

    /// Checks the lenders and the policy version of the outdated agent's next jobs.
    async fn assert_current_facts(&self, clients: &Clients) {
        for _ in 0..8 {
            let (key, request) = generate_check();
            clients
                .observations
                .borrow_mut()
                .insert((2, key.clone()), Vec::new());
            let job = clients.desks[2].run_check(&key, &request).await;
            let mut asked_banks =
                [job.contributors.unwrap(), job.missing_contributors.unwrap()].concat();
            asked_banks.sort_unstable();
            assert_eq!(asked_banks, self.expected_lenders);
            assert_eq!(job.policy.unwrap().version, self.expected_policy_version);
        }
    }
}

async fn run_seed(seed: u64) {
    use Change::*;

    let (workspace, mut rng) = (Workspace::acquire().await, StdRng::seed_from_u64(seed));
    let options = ClusterOptions {
        bank_count: 4,
        max_query_count: Some(100),
        ..ClusterOptions::default()
    };
    let cluster = &workspace.start_cluster(options.clone()).await;
    let clients = &Clients {
        desks: Vec::from_iter(
            cluster.get_manifest().banks[..SUBMITTER_COUNT]
                .iter()
                .map(Desk::new),
        ),
        observations: RefCell::default(),
        is_stopping: Cell::default(),
    };
    let mut operators = Operators {
        cluster,
        options,
        first_record: read_record(cluster),
        expected_lenders: (0..4).map(BankId).collect(),
        expected_policy_version: PolicyFile::default().version,
    };
    let load =
        join_all([(); CLIENT_COUNT].map(|()| clients.generate_load(StdRng::from_rng(&mut rng))));
    let mut changes = [AddShard, ActivateBank, DeactivateBank, ActivatePolicy];
    changes.shuffle(&mut rng);
    let apply_changes = async {
        let mut losses = Vec::new();
        for change in changes {
            let shards = Vec::from_iter(cluster.get_topology().shards.keys().copied());
            let (shard, index) = (
                shards[rng.random_range(0..shards.len())].0,
                rng.random_range(0..5),
            );
            let (backup, is_restore) = (format!("before-{change:?}"), rng.random_ratio(2, 3));
            eprintln!("seed {seed}: {change:?}, then shard {shard} with is_restore = {is_restore}");
            clients.wait_for_responses().await;
            let replica = list_replicas(shard)[usize::from(index)];
            cluster.stop_process(replica).await;
            back_up_replica(cluster, shard, index, &backup).await;
            start_process(cluster, replica).await;
            operators.apply_change(change).await;
            clients.wait_for_responses().await;
            losses.push(operators.recover_shard(shard, &backup, is_restore).await);
            operators.assert_current_facts(clients).await;
            cluster.wait_until_ready(TIMEOUT).await.unwrap();
        }
        clients.is_stopping.set(true);
        losses
    };
    let (_, losses) = tokio::join!(load, apply_changes);

    let present_ids = clients.find_present_jobs().await;
    clients.assert_histories(&present_ids).await;
    let observations = clients.observations.borrow();
    let lost_ids = (observations.values())
        .flat_map(|observations| check_key(observations, &present_ids, &losses));
    eprintln!(
        "seed {seed}: {} keys, {} jobs lost as announced",
        observations.len(),
        lost_ids.count()
    );
}

#[tokio::test]
async fn recoveries_among_random_changes_lose_only_what_they_announce() {
    let text = env::var("MIXED_SEEDS").unwrap_or("1..2".into());
    let (start, end) = text.split_once("..").expect("MIXED_SEEDS is START..END");
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        run_seed(seed).await;
    }
}
