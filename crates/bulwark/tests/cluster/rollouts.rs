//! Every kind of change under load, in a seeded order, while one operator is far behind and leaders
//! restart. `ROLLOUT_SEEDS=0..20` selects other seeds.

use std::{cell::Cell, env, fs, ops::Range, time::Duration};

use bulwark_deploy::{ClusterOptions, LocalCluster, ProcessPlan};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_types::ids::{AgentId, BankId, JobId, NodeId};
use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;
use tokio::{
    process::Command,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    growth::{plan_shard, rebalance_slots},
    membership::{
        format_directory_names, generate_keys, get_directory_name, plan_agent, run_authority,
    },
    policies::install_new_version,
    revisions::{generate_check, install_selectively, plan_group, wait_for_missing_banks},
    support::{
        QUERY_COUNT, Workspace, authority::run_authority_when_ready, build_small_options,
        connect_desk, desk::Desk, fetch_metric, fetch_readiness, parse_node, run_successfully,
        wait_until,
    },
};

/// Each operator has an agent and a worker, and the even ones have a replica.
const OPERATOR_COUNT: u16 = 10;
/// The last bank of the first revision. Two banks may be missing from a check, also without it.
const REMOVED_BANK: BankId = BankId(11);
/// It is activated last, since that needs the late operator.
const ADDED_BANK: BankId = BankId(12);
const CHECK_TIMEOUT: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(80);
const NEW_FEE_CENTS: u64 = 40;

#[derive(Debug, Clone, Copy)]
enum Change {
    AddBank,
    RemoveBank,
    AddAgent,
    ReplaceAgent,
    ReplaceWorker,
    ReplaceReplica,
    AddGroup,
    DrainAndResumeGroup,
    AddShard,
    ConfigureFee,
    RefreshShares,
    RotateKeys,
    RollOutPolicy,
}

struct Rollout<'a> {
    cluster: &'a LocalCluster,
    /// Installs only the revisions of a rotation, which needs every operator, and the last one.
    late_operator: u16,
    has_new_policy: bool,
    rng: StdRng,
}

impl Rollout<'_> {
    fn get_operator(&self, node: NodeId) -> u16 {
        let topology = self.cluster.get_topology();
        let number = match node {
            NodeId::Agent(id) => id.bank.0,
            NodeId::Ledger(id) | NodeId::Archive(id) => 2 * u16::from(id.replica),
            NodeId::Worker(id) => topology.get_worker(id).unwrap().operator.0,
        };
        number % OPERATOR_COUNT
    }

    fn shuffle_operators(&mut self, includes_late_operator: bool) -> Vec<u16> {
        let mut operators = Vec::from_iter(0..OPERATOR_COUNT);
        operators.retain(|&operator| includes_late_operator || operator != self.late_operator);
        operators.shuffle(&mut self.rng);
        operators
    }

    /// Returns a process named `prefix` and a digit from 0 to 4, which is not the late operator's.
    fn choose_process(&mut self, prefix: &str) -> NodeId {
        loop {
            let node = parse_node(&format!("{prefix}{}", self.rng.random_range(0..5)));
            if self.get_operator(node) != self.late_operator {
                return node;
            }
        }
    }

    /// Has the operators install the newest revision in three steps.
    async fn install_revision(&mut self, includes_late_operator: bool) {
        for operators in self.shuffle_operators(includes_late_operator).chunks(4) {
            let is_selected = |&node: &NodeId| operators.contains(&self.get_operator(node));
            install_selectively(self.cluster, is_selected).await;
            self.maybe_restart_leader().await;
        }
    }

    async fn revise_topology(&mut self, arguments: &str) {
        run_authority(self.cluster, arguments).await;
        self.install_revision(false).await;
    }

    /// In one of five calls, restarts the leader of shard 0 if all five replicas are ready.
    async fn maybe_restart_leader(&mut self) {
        let (is_due, is_graceful) = (self.rng.random_ratio(1, 5), self.rng.random());
        let (cluster, mut leader) = (self.cluster, None);
        for node in (0..5).map(|index| parse_node(&format!("ledger:0:{index}"))) {
            if !is_due || !is_ready(cluster, node).await {
                return;
            }
            if fetch_metric(cluster, node, "bulwark_ledger_is_leader").await == 1.0 {
                leader = Some(node);
            }
        }
        let Some(leader) = leader else { return };
        if is_graceful {
            cluster.stop_process(leader).await;
        }
        cluster.kill_process(leader).unwrap();
        self.spawn_process(leader).await;
    }

    /// Does not wait for readiness, which can depend on the late operator.
    async fn spawn_process(&self, node: NodeId) {
        if self.has_new_policy {
            install_new_version(self.cluster, node);
        }
        self.cluster.spawn_process(node).unwrap();
        let admin_url = self.cluster.get_process(node).unwrap().admin_url;
        let is_listening = async || fetch_readiness(&admin_url).await.is_some();
        wait_until(&format!("{node} listens"), is_listening).await;
    }

    async fn add_processes(&mut self, plans: Vec<ProcessPlan>) {
        let nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
        let requests = generate_keys(self.cluster, plans, "").await;
        self.revise_topology(&format!("add {requests}")).await;
        install_selectively(self.cluster, |node| nodes.contains(node)).await;
        for node in nodes {
            if let NodeId::Ledger(_) = node {
                let name = get_directory_name(self.cluster, node);
                let arguments = format!("ledger init --config {name}/node.toml");
                run_successfully(self.cluster.get_directory(), &arguments).await;
            }
            self.spawn_process(node).await;
        }
    }

    async fn copy_journal(&self, source_name: &str, destination: NodeId) {
        let data_directory = self
            .cluster
            .get_process(destination)
            .unwrap()
            .data_directory;
        fs::create_dir_all(&data_directory).unwrap();
        let mut command = Command::new("cp");
        (command.args(["-a", &format!("{source_name}/data/journal")]))
            .arg(data_directory)
            .current_dir(self.cluster.get_directory());
        assert!(command.status().await.unwrap().success());
    }

    async fn add_agent(&mut self) {
        let bank = BankId(if self.late_operator == 5 { 6 } else { 5 });
        let second = NodeId::Agent(AgentId { bank, index: 1 });
        let plan = self.cluster.plan_process(second).unwrap();
        let request = generate_keys(self.cluster, vec![plan], "").await;
        self.revise_topology(&format!("add {request}")).await;
        self.spawn_process(second).await;
    }

    async fn replace_process(&mut self, prefix: &str) {
        let (cluster, node) = (self.cluster, self.choose_process(prefix));
        let former_name = format!("former-{}", get_directory_name(cluster, node));
        cluster.stop_process(node).await;
        let former_directory = cluster.get_directory().join(&former_name);
        fs::rename(cluster.get_process_directory(node).path, former_directory).unwrap();
        let (mut plan, options) = match node {
            NodeId::Agent(_) => (
                plan_budgeted_agent(cluster, node),
                format!("--root-secret {former_name}/identity/root-secret"),
            ),
            _ => (cluster.plan_process(node).unwrap(), String::new()),
        };
        if let NodeId::Worker(_) = node {
            plan.operator = Some(BankId(self.get_operator(node)));
        }
        let request = generate_keys(cluster, vec![plan], &options).await;
        self.revise_topology(&format!("replace {request}")).await;
        if let NodeId::Agent(_) = node {
            self.copy_journal(&former_name, node).await;
        }
        self.spawn_process(node).await;
    }

    async fn rotate_keys(&mut self) {
        let names = format_directory_names(self.cluster, &self.cluster.list_running_processes());
        let mut requests = String::new();
        for arguments in [&format!("tls-key {names}"), "root-secret bank-01"] {
            let arguments = format!("rotate {arguments} --requests requests");
            requests += &run_successfully(self.cluster.get_directory(), &arguments).await;
        }
        for step in [&format!("begin --ca {requests}"), "switch", "finish"] {
            if step == "finish" {
                sleep(CHECK_TIMEOUT).await;
            }
            run_authority(self.cluster, &format!("rotate {step}")).await;
            self.install_revision(true).await;
        }
    }

    async fn roll_out_policy(&mut self) {
        self.has_new_policy = true;
        for is_agent in [false, true] {
            for operator in self.shuffle_operators(true) {
                (self.cluster.list_running_processes().into_iter())
                    .filter(|node| matches!(node, NodeId::Agent(_)) == is_agent)
                    .filter(|&node| self.get_operator(node) == operator)
                    .for_each(|node| install_new_version(self.cluster, node));
                sleep(2 * CHECK_INTERVAL).await;
            }
            self.maybe_restart_leader().await;
        }
        let arguments = "activate-policy ledger-0-0/policies/default-v3.json";
        run_authority_when_ready(self.cluster, arguments).await;
        self.install_revision(false).await;
    }

    async fn apply_change(&mut self, change: Change) {
        let cluster = self.cluster;
        match change {
            Change::AddBank => {
                // The new bank starts before any other operator has its revision.
                let agent = NodeId::Agent(ADDED_BANK.into());
                let plan = plan_budgeted_agent(cluster, agent);
                let request = generate_keys(cluster, vec![plan], "").await;
                run_authority(cluster, &format!("add {request}")).await;
                install_selectively(cluster, |&node| node == agent).await;
                self.spawn_process(agent).await;
                self.install_revision(false).await;
            }
            Change::RemoveBank => {
                for command in ["deactivate", "remove"] {
                    (self.revise_topology(&format!("{command} {REMOVED_BANK}"))).await;
                }
                (cluster.kill_process(NodeId::Agent(REMOVED_BANK.into()))).unwrap();
            }
            Change::AddAgent => self.add_agent().await,
            Change::ReplaceAgent => self.replace_process("bank:bank-0").await,
            Change::ReplaceWorker => self.replace_process("worker:1:").await,
            Change::ReplaceReplica => self.replace_process("ledger:0:").await,
            Change::AddGroup => self.add_processes(plan_group(cluster)).await,
            Change::DrainAndResumeGroup => {
                self.revise_topology("drain 1").await;
                self.revise_topology("resume 1").await;
            }
            Change::AddShard => self.add_processes(plan_shard(cluster, 2)).await,
            Change::ConfigureFee => {
                let plan = format!("process = []\nsettings.fee_cents = {NEW_FEE_CENTS}");
                fs::write(cluster.get_directory().join("fee.toml"), plan).unwrap();
                self.revise_topology("configure --plan fee.toml").await;
            }
            Change::RefreshShares => self.revise_topology("refresh-shares").await,
            Change::RotateKeys => self.rotate_keys().await,
            Change::RollOutPolicy => self.roll_out_policy().await,
        }
    }

    async fn apply_all_changes(&mut self) {
        use Change::*;
        let mut changes = [
            AddBank,
            RemoveBank,
            AddAgent,
            ReplaceAgent,
            ReplaceWorker,
            ReplaceReplica,
            AddGroup,
            DrainAndResumeGroup,
            AddShard,
            ConfigureFee,
            RefreshShares,
            RotateKeys,
            RollOutPolicy,
        ];
        changes.shuffle(&mut self.rng);
        for change in changes {
            let revision = self.cluster.get_topology().revision;
            eprintln!("{change:?} after revision {revision}");
            self.apply_change(change).await;
        }
        install_selectively(self.cluster, |_| true).await;
        for node in self.cluster.list_running_processes() {
            let is_done = async || is_ready(self.cluster, node).await;
            wait_until(&format!("{node} is ready"), is_done).await;
        }
        rebalance_slots(self.cluster).await;
        let (desk, topology) = (connect_desk(self.cluster), self.cluster.get_topology());
        wait_until("the added shard gets checks", async || {
            topology
                .get_job_shard(wait_for_missing_banks(&desk, &[]).await.job_id)
                .0
                > 0
        })
        .await;
    }
}

/// Plans an agent that has the query budget of the other agents.
fn plan_budgeted_agent(cluster: &LocalCluster, node: NodeId) -> ProcessPlan {
    let mut plan = plan_agent(cluster, node);
    let table = toml::toml! { query_budget = { max_query_count = (QUERY_COUNT as u32) } };
    plan.agent.as_mut().unwrap().extend(table);
    plan
}

async fn is_ready(cluster: &LocalCluster, node: NodeId) -> bool {
    fetch_readiness(&cluster.get_process(node).unwrap().admin_url).await == Some(true)
}

fn connect_agent(cluster: &LocalCluster, agent: AgentId) -> Desk {
    let mut bank = cluster.get_manifest().get_bank(agent.bank).unwrap().clone();
    bank.url = bank.urls[usize::from(agent.index)].clone();
    Desk::new(&bank)
}

enum Outcome {
    Saved(JobId),
    Refused {
        request: Value,
        deadline: Instant,
        /// `None` if the agent was no longer ready after the refusal.
        cause: Option<String>,
    },
}

/// Submits one check without a retry. Returns `None` if `agent` is not ready.
async fn offer_check(cluster: &LocalCluster, agent: AgentId) -> Option<(AgentId, Outcome)> {
    if !is_ready(cluster, NodeId::Agent(agent)).await {
        return None;
    }
    let (key, mut request) = generate_check();
    request["timeout_ms"] = (CHECK_TIMEOUT.as_millis() as u64).into();
    let (deadline, revision) = (
        Instant::now() + CHECK_TIMEOUT,
        cluster.get_topology().revision,
    );
    let submission = connect_agent(cluster, agent).build_submission(&key, &request);
    let body = async { submission.send().await?.text().await }.await;
    let body = body.unwrap_or_else(|error| error.to_string());
    let outcome = match serde_json::from_str::<JobDocument>(&body) {
        Ok(document) => Outcome::Saved(document.job_id),
        Err(_) => Outcome::Refused {
            request,
            deadline,
            cause: (is_ready(cluster, NodeId::Agent(agent)).await)
                .then(|| format!("{agent} in revision {revision}: {body}")),
        },
    };
    Some((agent, outcome))
}

/// Offers checks at a constant rate to the agents in turn, until `is_stopping`.
async fn offer_checks(cluster: &LocalCluster, is_stopping: &Cell<bool>) -> Vec<(AgentId, Outcome)> {
    let indexes = (0..).take_while(|_| !is_stopping.get());
    let checks = stream::iter(indexes).then(async |index: usize| {
        sleep(CHECK_INTERVAL).await;
        let mut agents = Vec::from_iter(cluster.get_topology().list_agents());
        agents.retain(|agent| ![REMOVED_BANK, ADDED_BANK].contains(&agent.bank));
        agents[index % agents.len()]
    });
    let outcomes = (checks.map(|agent| offer_check(cluster, agent))).buffer_unordered(usize::MAX);
    outcomes.flat_map(stream::iter).collect().await
}

async fn assert_outcomes(cluster: &LocalCluster, outcomes: Vec<(AgentId, Outcome)>) {
    let (mut success_count, mut refusals) = (0, Vec::new());
    let jwks = connect_desk(cluster).fetch_jwks().await;
    for (agent, outcome) in outcomes {
        let desk = connect_agent(cluster, agent);
        match outcome {
            Outcome::Saved(job_id) => {
                let document = desk.wait_until_terminal(job_id).await;
                assert_eq!(document.state, DocumentState::Succeeded, "{document:?}");
                document.verify(&jwks).unwrap();
                success_count += 1;
            }
            Outcome::Refused {
                request,
                deadline,
                cause,
            } => {
                // After its deadline, a refusal has cost no query budget.
                sleep_until(deadline + Duration::from_secs(1)).await;
                for _ in 0..QUERY_COUNT {
                    desk.run_check(&generate_check().0, &request).await;
                }
                refusals.extend(cause);
            }
        }
    }
    eprintln!("{success_count} verdicts, and these refusals by ready agents: {refusals:#?}");
    assert!(success_count > 99 * refusals.len());
}

async fn run_seed(seed: u64) {
    let workspace = Workspace::acquire_exclusively().await;
    let options = ClusterOptions {
        bank_count: REMOVED_BANK.0 + 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let mut rng = StdRng::seed_from_u64(seed);
    let mut rollout = Rollout {
        cluster: &cluster,
        late_operator: rng.random_range(0..OPERATOR_COUNT),
        has_new_policy: false,
        rng,
    };
    eprintln!(
        "seed {seed}, with the late operator {}",
        rollout.late_operator
    );
    let is_stopping = Cell::new(false);
    let apply_changes = async {
        rollout.apply_all_changes().await;
        let is_ready = async || is_ready(&cluster, NodeId::Agent(ADDED_BANK.into())).await;
        wait_until("the added bank is ready", is_ready).await;
        (rollout.revise_topology(&format!("activate {ADDED_BANK} --force"))).await;
        is_stopping.set(true);
    };
    let ((), outcomes) = tokio::join!(apply_changes, offer_checks(&cluster, &is_stopping));
    assert_outcomes(&cluster, outcomes).await;
    for agent in cluster.get_topology().list_agents() {
        let desk = connect_agent(&cluster, agent);
        wait_until("a check has the new fee, members and policy", async || {
            let document = wait_for_missing_banks(&desk, &[]).await;
            let bank_count = document.contributors.unwrap().len();
            (
                document.fee_cents,
                bank_count,
                document.policy.unwrap().version,
            ) == (NEW_FEE_CENTS, 12, 3)
        })
        .await;
    }
}

fn read_seeds() -> Range<u64> {
    let text = env::var("ROLLOUT_SEEDS").unwrap_or("1..2".into());
    let (start, end) = text.split_once("..").expect("ROLLOUT_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
#[ignore = "a soak test for an idle machine"]
async fn checks_succeed_under_load_while_operators_install_every_kind_of_change() {
    for seed in read_seeds() {
        run_seed(seed).await;
    }
}
