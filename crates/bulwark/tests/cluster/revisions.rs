//! Operators install each revision at their own pace. Every job that is saved meanwhile gets a verdict.

use std::{collections::BTreeSet, fs, time::Instant};

use bulwark_deploy::{ClusterOptions, LocalCluster, ProcessPlan};
use bulwark_messages::document::{ClusterStatus, DocumentState, JobDocument};
use bulwark_types::ids::{BankId, GroupId, NodeId};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;

use crate::{
    growth::{plan_shard, start_new_processes},
    membership::{
        generate_keys, get_directory_name, install_revision, plan_agent, run_authority,
        wait_for_revision,
    },
    support::{
        QUERY_COUNT, TIMEOUT, Workspace, build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        fetch_readiness, parse_node,
        recovery::recover_shard,
        run_successfully, wait_for_fault, wait_until,
    },
};

/// Returns a new idempotency key, and a consortium-wide check of a new borrower.
pub fn generate_check() -> (String, Value) {
    let key = format!("b-{}", rand::random::<u64>());
    let mut request = build_request(&key);
    request.as_object_mut().unwrap().remove("contributors");
    (key, request)
}

/// Runs consortium-wide checks, which must all succeed, until one lacks exactly `expected_banks`.
pub async fn wait_for_missing_banks(desk: &Desk, expected_banks: &[BankId]) -> JobDocument {
    let mut result = None;
    wait_until("a check lacks the expected banks", async || {
        let (key, request) = generate_check();
        let document = result.insert(desk.run_check(&key, &request).await);
        assert_eq!(document.state, DocumentState::Succeeded, "{document:?}");
        document.missing_contributors.as_deref().unwrap_or_default() == expected_banks
    })
    .await;
    let document = result.unwrap();
    assert_eq!(
        document.verdict.unwrap().approved,
        expected_banks.is_empty()
    );
    document
}

pub async fn find_leader(desk: &Desk) -> NodeId {
    let mut leader = None;
    wait_until("shard 0 has a leader", async || {
        let status: ClusterStatus = desk.fetch_json("/v1/cluster").await;
        leader = (status.shards.into_values().next().flatten()).map(|directory| directory.leader);
        leader.is_some()
    })
    .await;
    parse_node(&format!("ledger:0:{}", leader.unwrap().replica))
}

/// Installs the newest revision on the selected processes, and waits until they use it.
pub async fn install_selectively(cluster: &LocalCluster, is_selected: impl Fn(&NodeId) -> bool) {
    let topology = cluster.get_topology();
    let nodes = Vec::from_iter(
        topology
            .list_endpoints()
            .map(|(node, _)| node)
            .filter(is_selected),
    );
    install_revision(cluster, &nodes).await;
    wait_for_revision(cluster, &nodes).await;
}

pub async fn start_process(cluster: &LocalCluster, node: NodeId) {
    cluster.spawn_process(node).unwrap();
    (cluster.wait_until_process_ready(node, TIMEOUT).await).unwrap();
}

/// Adds the bank of `agent`, and activates it without waiting for any operator.
pub async fn publish_new_bank(cluster: &LocalCluster, agent: NodeId) {
    let request = generate_keys(cluster, vec![plan_agent(cluster, agent)], "").await;
    run_authority(cluster, &format!("add {request}")).await;
    run_authority(
        cluster,
        &format!("activate {} --force", get_directory_name(cluster, agent)),
    )
    .await;
}

/// Stops `node`, and publishes a revision in which it has a new root secret.
async fn publish_replacement(cluster: &LocalCluster, node: NodeId) {
    cluster.stop_process(node).await;
    fs::remove_dir_all(cluster.get_process_directory(node).path).unwrap();
    let plan = match node {
        NodeId::Worker(id) => ProcessPlan {
            operator: Some(cluster.get_topology().get_worker(id).unwrap().operator),
            ..cluster.plan_process(node).unwrap()
        },
        NodeId::Agent(_) => plan_agent(cluster, node),
        NodeId::Ledger(_) | NodeId::Archive(_) => cluster.plan_process(node).unwrap(),
    };
    let request = generate_keys(cluster, vec![plan], "").await;
    run_authority(cluster, &format!("replace --accept-data-loss {request}")).await;
}

/// Returns members of group 1, which evaluates the checks of bank 0.
fn list_members<const COUNT: usize>(indexes: [u8; COUNT]) -> [NodeId; COUNT] {
    indexes.map(|index| parse_node(&format!("worker:1:{index}")))
}

#[tokio::test]
async fn a_bank_that_is_activated_early_is_missing_until_four_members_have_it() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-03"));
    publish_new_bank(&cluster, agent).await;
    let late_members = list_members([2, 3, 4]);
    install_selectively(&cluster, |node| !late_members.contains(node)).await;
    start_process(&cluster, agent).await;
    wait_for_missing_banks(&desk, &[BankId(3)]).await;
    install_selectively(&cluster, |node| late_members[..2].contains(node)).await;
    wait_for_missing_banks(&desk, &[]).await;
}

#[tokio::test]
async fn the_submitters_candidates_do_not_decide_whether_a_new_bank_is_missing() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 4,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options.clone()).await;
    let desk = connect_desk(&cluster);
    let agent = parse_node("bank:bank-03");
    let late_members = list_members([3, 4]);
    publish_new_bank(&cluster, agent).await;
    install_selectively(&cluster, |node| !late_members.contains(node)).await;
    cluster.configure_agents(&options).unwrap();
    start_process(&cluster, agent).await;

    // Groups 1 and 3 are the candidates of each first attempt, and only the latter can read the bank's input.
    let document = wait_for_missing_banks(&desk, &[]).await;
    assert_eq!(
        assert_approved(&document, &desk.fetch_jwks().await),
        GroupId(3)
    );
    // The second attempt costs no further unit of the budget.
    let (key, request) = generate_check();
    for index in 0..QUERY_COUNT {
        let document = desk.run_check(&format!("{key}-{index}"), &request).await;
        assert_eq!(document.missing_contributors, Some(Vec::new()));
    }
}

/// Bank 3 is activated, and bank 4 only added. The backup has neither, and two agents lack the latter.
#[tokio::test]
async fn a_restore_keeps_a_member_bank_a_member_and_an_added_bank_inactive() {
    let (workspace, options) = (Workspace::acquire().await, build_small_options());
    let cluster = workspace.start_cluster(options.clone()).await;
    let (desk, directory) = (connect_desk(&cluster), cluster.get_directory());
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    wait_until("the shard logs its settings", async || {
        replicas.iter().any(|&replica| {
            let log = fs::read_to_string(cluster.get_process(replica).unwrap().log_file);
            log.unwrap().contains("logging the cluster record")
        })
    })
    .await;
    // With two replicas down, the third has every committed entry.
    for &replica in &replicas[..2] {
        cluster.stop_process(replica).await;
    }
    wait_for_missing_banks(&desk, &[]).await;
    cluster.stop_process(replicas[2]).await;
    let backup = "ledger backup --config ledger-0-2/node.toml --output backup";
    run_successfully(directory, backup).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();

    let late_agents = ["bank:bank-00", "bank:bank-01"].map(parse_node);
    let [member, added_agent] = ["bank:bank-03", "bank:bank-04"].map(parse_node);
    publish_new_bank(&cluster, member).await;
    install_selectively(&cluster, |_| true).await;
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, added_agent)], "").await;
    run_authority(&cluster, &format!("add {request}")).await;
    install_selectively(&cluster, |node| !late_agents.contains(node)).await;
    cluster.configure_agents(&options).unwrap();
    start_process(&cluster, member).await;
    cluster.spawn_process(added_agent).unwrap();

    recover_shard(&cluster, 0, "backup").await;
    let document = wait_for_missing_banks(&desk, &[]).await;
    assert_eq!(document.contributors.unwrap(), [0, 1, 2, 3].map(BankId));
}

#[tokio::test]
async fn a_bank_with_a_new_root_secret_is_missing_until_the_workers_have_its_key() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-01"));
    publish_replacement(&cluster, agent).await;
    install_selectively(&cluster, |node| !matches!(node, NodeId::Worker(_))).await;
    cluster.spawn_process(agent).unwrap();
    wait_for_missing_banks(&desk, &[BankId(1)]).await;
    wait_for_fault(
        &cluster.get_process(agent).unwrap().admin_url,
        "have other keys",
    )
    .await;
    wait_for_missing_banks(&desk, &[BankId(1)]).await;
    assert_refused_for_keys(&Desk::new(&cluster.get_manifest().banks[1])).await;
    install_selectively(&cluster, |_| true).await;
    wait_for_missing_banks(&desk, &[]).await;
}

async fn assert_refused_for_keys(desk: &Desk) {
    wait_until("a check is refused for the group's keys", async || {
        let (key, request) = generate_check();
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        assert!(
            matches!(response.status().as_u16(), 429 | 503),
            "{response:?}"
        );
        response.text().await.unwrap().contains("too few members")
    })
    .await;
}

#[tokio::test]
async fn an_agent_that_missed_worker_replacements_is_missing_and_says_why() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-01"));
    // The bank is missing once two live members cannot read its input.
    let missing_banks = [&[][..], &[], &[BankId(1)]];
    for (member, expected_banks) in list_members([2, 3, 4]).into_iter().zip(missing_banks) {
        wait_for_missing_banks(&desk, expected_banks).await;
        publish_replacement(&cluster, member).await;
        install_selectively(&cluster, |node| *node != agent).await;
        start_process(&cluster, member).await;
    }
    wait_for_missing_banks(&desk, &[BankId(1)]).await;
    wait_for_fault(
        &cluster.get_process(agent).unwrap().admin_url,
        "have other keys",
    )
    .await;
    install_selectively(&cluster, |_| true).await;
    wait_for_missing_banks(&desk, &[]).await;
}

#[tokio::test]
async fn a_job_is_refused_if_no_three_members_can_read_all_of_its_inputs() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let [new_agent, late_agent] = ["bank:bank-03", "bank:bank-01"].map(parse_node);
    let [replaced_member, late_member, stopped_member] = list_members([2, 3, 4]);
    publish_replacement(&cluster, replaced_member).await;
    install_selectively(&cluster, |node| *node != late_agent).await;
    start_process(&cluster, replaced_member).await;
    cluster.stop_process(stopped_member).await;
    publish_new_bank(&cluster, new_agent).await;
    install_selectively(&cluster, |node| ![late_agent, late_member].contains(node)).await;
    start_process(&cluster, new_agent).await;
    let desk = connect_desk(&cluster);
    // After its start, the submitter's directory has the stopped member.
    let submitter = parse_node("bank:bank-00");
    cluster.stop_process(submitter).await;
    start_process(&cluster, submitter).await;
    assert_refused_for_keys(&desk).await;
    install_selectively(&cluster, |node| *node == late_agent).await;
    wait_for_missing_banks(&desk, &[]).await;
}

#[tokio::test]
async fn a_removed_bank_is_asked_until_three_replicas_have_the_revision() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let count_contributors = async || {
        wait_for_missing_banks(&desk, &[])
            .await
            .contributors
            .unwrap()
            .len()
    };
    run_authority(&cluster, "remove bank-02").await;
    install_selectively(&cluster, |node| matches!(node, NodeId::Worker(_))).await;
    assert_eq!(count_contributors().await, 3);
    let leader = find_leader(&desk).await;
    let replicas = (0..5).map(|index| parse_node(&format!("ledger:0:{index}")));
    let followers = Vec::from_iter(replicas.filter(|&node| node != leader));
    install_selectively(&cluster, |node| followers[..2].contains(node)).await;
    assert_eq!(count_contributors().await, 3);
    install_selectively(&cluster, |&node| node == followers[2]).await;
    wait_until("a check asks two banks", async || {
        count_contributors().await == 2
    })
    .await;

    install_selectively(&cluster, |&node| node != leader).await;
    wait_until("the outdated leader hands over", async || {
        find_leader(&desk).await != leader
    })
    .await;
}

#[tokio::test]
async fn a_check_stops_waiting_for_a_stopped_bank_that_the_replicas_remove() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, (key, mut request)) = (connect_desk(&cluster), generate_check());
    wait_for_missing_banks(&desk, &[]).await;
    run_authority(&cluster, "remove bank-02").await;
    cluster.stop_process(parse_node("bank:bank-02")).await;
    // The collection time is 40 s, so the check waits for the stopped bank.
    request["timeout_ms"] = 60_000.into();
    let started_at = Instant::now();
    let (document, ()) = tokio::join!(
        desk.run_check(&key, &request),
        install_selectively(&cluster, |node| matches!(node, NodeId::Ledger(_))),
    );
    assert_approved(&document, &desk.fetch_jwks().await);
    assert_eq!(document.contributors.unwrap().len(), 2);
    assert!(
        started_at.elapsed().as_secs() < 40,
        "the check has waited for the whole collection time"
    );
}

#[tokio::test]
async fn draining_and_resuming_refuse_no_check_while_an_agent_lacks_the_revision() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let jwks = desk.fetch_jwks().await;
    for (command, late_agent, expected_group) in [
        ("drain 1", "bank:bank-02", 0),
        ("resume 1", "bank:bank-00", 1),
    ] {
        run_authority(&cluster, command).await;
        install_selectively(&cluster, |node| *node != parse_node(late_agent)).await;
        wait_until("the other group signs", async || {
            assert_approved(&wait_for_missing_banks(&desk, &[]).await, &jwks)
                == GroupId(expected_group)
        })
        .await;
    }
}

#[tokio::test]
async fn agents_that_refuse_each_other_for_a_revision_are_not_ready() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        bank_count: 4,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let agents = ["bank:bank-00", "bank:bank-01", "bank:bank-02"].map(parse_node);
    let urls = agents.map(|agent| cluster.get_process(agent).unwrap().admin_url);
    publish_replacement(&cluster, agents[1]).await;
    install_selectively(&cluster, |&node| node != agents[2]).await;
    start_process(&cluster, agents[1]).await;
    let replacement_url = cluster.get_process(agents[1]).unwrap().admin_url;
    wait_for_fault(&replacement_url, "cannot connect to bank-02").await;
    wait_for_fault(&urls[2], "cannot connect to bank-01").await;
    assert_eq!(fetch_readiness(&urls[0]).await, Some(true));
    install_selectively(&cluster, |_| true).await;
    for url in [&replacement_url, &urls[2]] {
        wait_until("the agent is ready", async || {
            fetch_readiness(url).await == Some(true)
        })
        .await;
    }
}

#[tokio::test]
async fn checks_go_ahead_while_one_bank_reaches_a_replaced_agent() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        // Isolation needs three disconnected banks that are not late, so two of the five may be late.
        bank_count: 7,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let agents = ["bank:bank-01", "bank:bank-02"].map(parse_node);
    publish_replacement(&cluster, agents[0]).await;
    let is_early = |node: &NodeId| agents.contains(node) || !matches!(node, NodeId::Agent(_));
    install_selectively(&cluster, is_early).await;
    cluster.spawn_process(agents[0]).unwrap();
    let admin_url = cluster.get_process(agents[0]).unwrap().admin_url;
    wait_for_fault(&admin_url, "cannot connect to bank-00").await;
    let desk = connect_desk(&cluster);
    // The leader learns of the isolation with the next heartbeat.
    wait_until("a bank without the revision gets 202", async || {
        let (key, mut request) = generate_check();
        request["timeout_ms"] = 3000.into();
        let response = desk.build_submission(&key, &request).send().await;
        response.unwrap().status() == 202
    })
    .await;
    for bank_index in [0, 2] {
        let desk = Desk::new(&cluster.get_manifest().banks[bank_index]);
        wait_for_missing_banks(&desk, &[BankId(1)]).await;
    }
    install_selectively(&cluster, |_| true).await;
    wait_for_missing_banks(&desk, &[]).await;
}

/// See `journal/bugs/early-replacement-refuses-checks.md`.
#[tokio::test]
#[should_panic(expected = "the bank without the revision is refused")]
async fn checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent() {
    let is_refused = {
        let workspace = Workspace::acquire().await;
        let options = ClusterOptions {
            bank_count: 4,
            ..build_small_options()
        };
        let cluster = workspace.start_cluster(options).await;
        let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-01"));
        publish_replacement(&cluster, agent).await;
        install_selectively(&cluster, |&node| node != parse_node("bank:bank-00")).await;
        cluster.spawn_process(agent).unwrap();
        let wait_for_refusal = async {
            loop {
                let (key, mut request) = generate_check();
                request["timeout_ms"] = 3000.into();
                let response = desk.build_submission(&key, &request).send().await.unwrap();
                let (status, body) = (response.status(), response.text().await.unwrap());
                if status == 503 && body.contains("different keys") {
                    return;
                }
                assert_ne!(status, 424, "{body}");
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_refusal)
            .await
            .is_ok()
    };
    assert!(!is_refused, "the bank without the revision is refused");
}

/// Adds and starts the processes of `plans`. All processes but `late_agent` get the revision.
async fn add_processes_without(
    cluster: &LocalCluster,
    late_agent: NodeId,
    plans: Vec<ProcessPlan>,
) {
    let nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
    let requests = generate_keys(cluster, plans, "").await;
    run_authority(cluster, &format!("add {requests}")).await;
    install_selectively(cluster, |&node| node != late_agent).await;
    start_new_processes(cluster, &nodes).await;
}

/// Plans group 3 of shard 0, with the odd operators.
pub fn plan_group(cluster: &LocalCluster) -> Vec<ProcessPlan> {
    let plan_member = |member: u16| ProcessPlan {
        operator: Some(BankId(2 * member + 1)),
        ..(cluster.plan_process(parse_node(&format!("worker:3:{member}")))).unwrap()
    };
    (0..5).map(plan_member).collect()
}

#[tokio::test]
async fn an_agent_that_lacks_a_running_group_is_not_ready() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let agent = parse_node("bank:bank-01");
    add_processes_without(&cluster, agent, plan_group(&cluster)).await;
    // Banks 0 and 1 operate members of group 0, so they must now use the new group.
    run_authority(&cluster, "drain 1").await;
    install_selectively(&cluster, |&node| node != agent).await;
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "group 3").await;
    wait_for_missing_banks(&connect_desk(&cluster), &[BankId(1)]).await;
    run_authority(&cluster, "resume 1").await;
    install_selectively(&cluster, |&node| node != agent).await;
    wait_until("the agent is ready with group 1", async || {
        fetch_readiness(&admin_url).await == Some(true)
    })
    .await;
}

#[tokio::test]
async fn an_agent_that_lacks_the_leader_is_missing_from_a_new_group_and_shard() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let agent = parse_node("bank:bank-01");
    // A leader would hand over to a replica that the agent reaches.
    for replica in (0..5).map(|index| parse_node(&format!("ledger:0:{index}"))) {
        publish_replacement(&cluster, replica).await;
        install_selectively(&cluster, |&node| node != agent).await;
        start_process(&cluster, replica).await;
    }
    let plans = [plan_group(&cluster), plan_shard(&cluster, 2)].concat();
    add_processes_without(&cluster, agent, plans).await;
    run_authority(&cluster, "rebalance --force").await;
    install_selectively(&cluster, |&node| node != agent).await;
    let mut groups = BTreeSet::from([GroupId(2), GroupId(3)]);
    wait_until("both new groups sign", async || {
        let (key, mut request) = generate_check();
        request["timeout_ms"] = 6000.into();
        let document = desk.run_check(&key, &request).await;
        groups.remove(&document.verify(&desk.fetch_jwks().await).unwrap().group);
        groups.is_empty()
    })
    .await;
}

const OPERATOR_COUNT: u16 = 10;

/// Installs revisions in a random order of the operators, each of which has an agent and a worker.
struct Rollout<'a> {
    cluster: &'a LocalCluster,
    operators: Vec<BankId>,
    rng: StdRng,
}

impl Rollout<'_> {
    fn get_operator(&self, node: NodeId) -> BankId {
        let number = match node {
            NodeId::Agent(id) => id.bank.0,
            NodeId::Ledger(id) | NodeId::Archive(id) => 2 * u16::from(id.replica),
            NodeId::Worker(id) => {
                self.cluster
                    .get_topology()
                    .get_worker(id)
                    .unwrap()
                    .operator
                    .0
            }
        };
        BankId(number % OPERATOR_COUNT)
    }

    /// Has the operators install the newest revision, in three steps.
    async fn install_revision(&mut self) {
        self.operators.shuffle(&mut self.rng);
        for operators in self.operators.rchunks(4).rev() {
            install_selectively(self.cluster, |&node| {
                operators.contains(&self.get_operator(node))
            })
            .await;
        }
    }

    async fn revise_topology(&mut self, arguments: &str) {
        run_authority(self.cluster, arguments).await;
        self.install_revision().await;
    }

    async fn restart_leader(&self) {
        let desk = Desk::new(
            self.cluster
                .get_manifest()
                .get_bank(self.operators[0])
                .unwrap(),
        );
        let leader = find_leader(&desk).await;
        self.cluster.stop_process(leader).await;
        start_process(self.cluster, leader).await;
    }

    async fn run_all_changes(&mut self) {
        let cluster = self.cluster;
        // This operator also has a replica. It installs nothing before the rotation, which needs everyone.
        let late_operator = self.operators.remove(4);
        fs::write(
            cluster.get_directory().join("fee.toml"),
            "process = []\nsettings.fee_cents = 40",
        )
        .unwrap();
        for arguments in [
            "configure --plan fee.toml",
            "deactivate bank-10",
            "remove bank-10",
            "drain 1",
            "resume 1",
        ] {
            self.revise_topology(arguments).await;
        }
        cluster.kill_process(parse_node("bank:bank-10")).unwrap();
        self.restart_leader().await;
        let [worker, agent] = ["worker:1:2", "bank:bank-11"].map(parse_node);
        publish_replacement(cluster, worker).await;
        self.install_revision().await;
        start_process(cluster, worker).await;
        let request = generate_keys(cluster, vec![plan_agent(cluster, agent)], "").await;
        run_authority(cluster, &format!("add {request}")).await;
        install_selectively(cluster, |&node| node == agent).await;
        cluster.spawn_process(agent).unwrap();
        self.install_revision().await;
        self.restart_leader().await;

        self.operators.push(late_operator);
        let arguments = "rotate root-secret --requests requests bank-01";
        let request = run_successfully(cluster.get_directory(), arguments).await;
        for step in [&format!("begin {request}"), "switch"] {
            self.revise_topology(&format!("rotate {step}")).await;
        }
        (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
        self.revise_topology("activate bank-11 --force").await;
    }
}

#[tokio::test]
async fn every_saved_job_succeeds_while_operators_install_revisions_in_random_order() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        bank_count: OPERATOR_COUNT + 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let banks = &cluster.get_manifest().banks[..OPERATOR_COUNT.into()];
    let desks = Vec::from_iter(banks.iter().map(Desk::new));
    let mut rollout = Rollout {
        cluster: &cluster,
        operators: (0..OPERATOR_COUNT).map(BankId).collect(),
        rng: StdRng::seed_from_u64(1),
    };
    let (mut success_count, mut refusals) = (0, Vec::new());
    let run_checks = async {
        for (number, desk) in (0..).zip(&desks).cycle() {
            let admin_url = cluster
                .get_process(NodeId::Agent(BankId(number).into()))
                .unwrap()
                .admin_url;
            let is_ready = async || fetch_readiness(&admin_url).await == Some(true);
            if !is_ready().await {
                continue;
            }
            let (key, request) = generate_check();
            let response = desk.build_submission(&key, &request).send().await.unwrap();
            if response.status() == 202 {
                let job_id = response.json::<JobDocument>().await.unwrap().job_id;
                let document = desk.wait_until_terminal(job_id).await;
                assert_eq!(document.state, DocumentState::Succeeded, "{document:?}");
                success_count += 1;
            } else if is_ready().await {
                refusals.push(response.text().await.unwrap());
            }
        }
    };
    tokio::select! {
        () = run_checks => {}
        () = rollout.run_all_changes() => {}
    }
    eprintln!("{success_count} verdicts, and these refusals by ready agents: {refusals:#?}");
    assert!(success_count > 99 * refusals.len());
    for desk in &desks {
        let document = wait_for_missing_banks(desk, &[]).await;
        assert_eq!(
            (document.fee_cents, document.contributors.unwrap().len()),
            (40, 11)
        );
    }
}
