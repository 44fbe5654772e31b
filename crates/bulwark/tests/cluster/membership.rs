//! Changes of membership under load, with the operator's commands.

use std::{fs, path::Path};

use bulwark_deploy::{ClusterOptions, LocalCluster, PARENT_PID_VARIABLE, Plan, ProcessPlan};
use bulwark_messages::document::ClusterStatus;
use bulwark_types::ids::{BankId, GroupId, NodeId};

use crate::budget::exhaust_budget_of_one_bank;
use crate::support::{
    QUERY_COUNT, TIMEOUT, Workspace, assert_refused, build_command, build_small_options,
    connect_desk,
    desk::{Desk, assert_approved, build_request},
    fetch_metric, fetch_readiness,
    load::Load,
    parse_node, run_successfully, wait_until,
};

/// Runs `keygen` for `processes` in the cluster's directory, and returns the paths of the requests.
pub async fn generate_keys(
    cluster: &LocalCluster,
    processes: Vec<ProcessPlan>,
    options: &str,
) -> String {
    let directory = cluster.get_directory();
    let selection: String = processes
        .iter()
        .map(|process| format!(" --process {}", process.name))
        .collect();
    let requests = processes
        .iter()
        .map(|process| {
            format!(
                " requests/{}.json",
                get_directory_name(cluster, process.name)
            )
        })
        .collect();
    let plan = Plan {
        processes,
        ..Plan::default()
    };
    fs::write(directory.join("plan.toml"), toml::to_string(&plan).unwrap()).unwrap();
    run_successfully(
        directory,
        &format!("keygen --plan plan.toml --directory . {selection} {options}"),
    )
    .await;
    requests
}

pub fn get_directory_name(cluster: &LocalCluster, node: NodeId) -> String {
    cluster
        .get_process_directory(node)
        .path
        .file_name()
        .unwrap()
        .display()
        .to_string()
}

/// Runs `bulwark authority ARGUMENTS`, and loads the new revision into `cluster`.
pub async fn run_authority(cluster: &LocalCluster, arguments: &str) {
    let arguments = format!("authority {arguments} --directory authority");
    run_successfully(cluster.get_directory(), &arguments).await;
    cluster.reload_topology().unwrap();
}

pub fn format_directory_names(cluster: &LocalCluster, nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(|&node| get_directory_name(cluster, node))).join(" ")
}

/// Installs the authority's newest revision in the directories of `nodes`.
pub async fn install_revision(cluster: &LocalCluster, nodes: &[NodeId]) {
    let names = format_directory_names(cluster, nodes);
    let arguments = format!("install --bundle authority/public {names}");
    run_successfully(cluster.get_directory(), &arguments).await;
}

/// Runs `bulwark authority ARGUMENTS`, and installs the new revision everywhere.
pub async fn revise_topology(cluster: &LocalCluster, arguments: &str) {
    run_authority(cluster, arguments).await;
    let nodes = Vec::from_iter(
        cluster
            .get_topology()
            .list_endpoints()
            .map(|(node, _)| node),
    );
    install_revision(cluster, &nodes).await;
    wait_for_revision(cluster, &nodes).await;
}

/// Replaces `node` with a process that has new keys, a new address and no data, and checks that
/// the former process, started again from `former_directory`, is refused by `peers`.
async fn replace_process(
    cluster: &LocalCluster,
    node: NodeId,
    operator: Option<BankId>,
    peers: &[NodeId],
    former_directory: &Path,
) {
    let former_admin_url = cluster.get_process(node).unwrap().admin_url;
    cluster.kill_process(node).unwrap();
    fs::rename(cluster.get_process_directory(node).path, former_directory).unwrap();
    let plan = ProcessPlan {
        operator,
        ..cluster.plan_process(node).unwrap()
    };
    let request = generate_keys(cluster, vec![plan], "").await;
    revise_topology(cluster, &format!("replace {request}")).await;
    cluster.spawn_process(node).unwrap();
    cluster
        .wait_until_process_ready(node, TIMEOUT)
        .await
        .unwrap();

    let count_refusals =
        async |peer| fetch_metric(cluster, peer, "bulwark_transport_failed_handshakes_total").await;
    let mut earlier_counts = Vec::new();
    for &peer in peers {
        earlier_counts.push(count_refusals(peer).await);
    }
    let _former_process = build_command(former_directory, "node --config node.toml")
        .env(PARENT_PID_VARIABLE, std::process::id().to_string())
        .stderr(fs::File::create(former_directory.join("node.log")).unwrap())
        .spawn()
        .unwrap();
    for (&peer, earlier_count) in peers.iter().zip(earlier_counts) {
        wait_until("the peer refuses the former key", async || {
            count_refusals(peer).await >= earlier_count + 3.0
        })
        .await;
    }
    assert_eq!(fetch_readiness(&former_admin_url).await, Some(false));
}

/// Adds `group` to shard 0, with new operators, and starts its members.
pub async fn add_group(cluster: &LocalCluster, group: GroupId, operators: [u16; 5]) {
    let (members, requests) = generate_group(cluster, group, operators).await;
    revise_topology(cluster, &format!("add {requests}")).await;
    for node in members {
        cluster.spawn_process(node).unwrap();
    }
}

/// Returns the members of a new `group`, and the paths of their requests.
async fn generate_group(
    cluster: &LocalCluster,
    group: GroupId,
    operators: [u16; 5],
) -> ([NodeId; 5], String) {
    let members: [NodeId; 5] =
        std::array::from_fn(|member| parse_node(&format!("worker:{group}:{member}")));
    let plans = operators
        .into_iter()
        .zip(members)
        .map(|(operator, node)| ProcessPlan {
            operator: Some(BankId(operator)),
            ..cluster.plan_process(node).unwrap()
        });
    (members, generate_keys(cluster, plans.collect(), "").await)
}

#[tokio::test]
async fn an_agent_without_the_revision_publishes_the_key_of_a_new_group() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    wait_until("both groups have a key", async || {
        desk.fetch_jwks().await.keys.len() == 2
    })
    .await;
    let (members, requests) = generate_group(&cluster, GroupId(2), [20, 21, 22, 23, 24]).await;
    run_authority(&cluster, &format!("add {requests}")).await;
    let mut nodes = cluster.list_running_processes();
    nodes.retain(|&node| node != parse_node("bank:bank-00"));
    nodes.extend(members);
    install_revision(&cluster, &nodes).await;
    for node in members {
        cluster.spawn_process(node).unwrap();
    }
    wait_until("the key set has group 2", async || {
        desk.fetch_jwks().await.keys.len() == 3
    })
    .await;
}

/// Only the reloaded topology tells the running workers that the guest exists and who operates it.
#[tokio::test]
async fn running_workers_borrow_a_guest_from_a_group_that_was_added() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let load = Load::start(desk.clone());
    // The submitter operates a member of both groups, so it avoids neither.
    add_group(&cluster, GroupId(1), [0, 21, 22, 23, 24]).await;
    load.wait_for_group(GroupId(1)).await;

    for name in ["spare:0:0", "spare:0:1", "worker:0:4"] {
        cluster.kill_process(parse_node(name)).unwrap();
    }
    wait_until("group 0 has a guest from group 1", async || {
        let status: ClusterStatus = desk.fetch_json("/v1/cluster").await;
        let groups = status
            .shards
            .values()
            .flatten()
            .flat_map(|shard| &shard.groups);
        (groups.filter(|status| status.group == GroupId(0)))
            .flat_map(|status| &status.health.guests)
            .any(|guest| guest.group == GroupId(1))
    })
    .await;
    load.wait_for_group(GroupId(0)).await;
    load.finish().await;
}

#[tokio::test]
async fn a_group_is_added_and_another_drained() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let load = Load::start(connect_desk(&cluster));
    load.wait_for_group(GroupId(1)).await;

    add_group(&cluster, GroupId(2), [20, 21, 22, 23, 24]).await;
    load.wait_for_group(GroupId(2)).await;

    revise_topology(&cluster, "drain 1").await;
    wait_until("group 1 gets no jobs", async || {
        !load.collect_groups(60).await.contains(&GroupId(1))
    })
    .await;
    for member in 0..5 {
        cluster
            .stop_process(parse_node(&format!("worker:1:{member}")))
            .await;
    }
    load.collect_groups(20).await;
    // An agent that never saw group 1 running still publishes its key.
    let agent = parse_node("bank:bank-00");
    let jwks = connect_desk(&cluster).fetch_jwks().await;
    load.finish().await;
    cluster.restart_process(agent).unwrap();
    cluster
        .wait_until_process_ready(agent, TIMEOUT)
        .await
        .unwrap();
    assert_eq!(connect_desk(&cluster).fetch_jwks().await, jwks);
    assert_eq!(jwks.keys.len(), 3);
}

#[tokio::test]
async fn a_replaced_worker_signs_under_the_same_key() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let jwks = connect_desk(&cluster).fetch_jwks().await;
    let load = Load::start(connect_desk(&cluster));
    load.wait_for_group(GroupId(1)).await;

    let members: [NodeId; 5] =
        std::array::from_fn(|member| parse_node(&format!("worker:1:{member}")));
    replace_process(
        &cluster,
        members[0],
        Some(BankId(5)),
        &members[1..],
        &workspace.join("former"),
    )
    .await;
    for member in members {
        wait_until("the member has a refreshed key share", async || {
            fetch_metric(&cluster, member, "bulwark_worker_key_generation").await == 1.0
        })
        .await;
    }
    // With two other members down, group 1 needs the replacement for every result.
    for &node in &members[3..] {
        cluster.stop_process(node).await;
    }
    load.collect_groups(10).await;
    load.wait_for_group(GroupId(1)).await;
    load.finish().await;
    assert_eq!(connect_desk(&cluster).fetch_jwks().await, jwks);
}

#[tokio::test]
async fn a_replaced_replica_counts_toward_the_majority() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let load = Load::start(connect_desk(&cluster));
    load.collect_groups(20).await;

    let replicas: [NodeId; 5] =
        std::array::from_fn(|index| parse_node(&format!("ledger:0:{index}")));
    replace_process(
        &cluster,
        replicas[0],
        None,
        &replicas[1..],
        &workspace.join("former"),
    )
    .await;
    // With two other replicas down, every write needs the replacement.
    for &node in &replicas[3..] {
        cluster.kill_process(node).unwrap();
    }
    load.collect_groups(20).await;
    load.finish().await;
}

pub fn plan_agent(cluster: &LocalCluster, node: NodeId) -> ProcessPlan {
    ProcessPlan {
        agent: Some(toml::toml! { positions = { source = "none" } }),
        ..cluster.plan_process(node).unwrap()
    }
}

async fn start_agent(
    cluster: &LocalCluster,
    bank: BankId,
    action: &str,
    keygen_options: &str,
) -> Desk {
    let node = NodeId::Agent(bank.into());
    let request = generate_keys(cluster, vec![plan_agent(cluster, node)], keygen_options).await;
    revise_topology(cluster, &format!("{action} {request}")).await;
    cluster.spawn_process(node).unwrap();
    cluster
        .wait_until_process_ready(node, TIMEOUT)
        .await
        .unwrap();
    Desk::new(cluster.get_manifest().get_bank(bank).unwrap())
}

#[tokio::test]
async fn a_bank_joins_and_later_moves_its_agent_with_its_root_secret() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let load = Load::start(connect_desk(&cluster));
    let (bank, node) = (BankId(3), parse_node("bank:bank-03"));
    let mut request = build_request("b-1");
    request["contributors"] = serde_json::json!(["bank-01", "bank-03"]);
    let desk = start_agent(&cluster, bank, "add", "").await;
    let is_listed = async || {
        let banks: serde_json::Value = connect_desk(&cluster).fetch_json("/v1/banks").await;
        banks.to_string().contains("bank-03")
    };
    assert!(!is_listed().await);
    revise_topology(&cluster, "activate bank-03 --force").await;
    wait_until("the bank is listed", is_listed).await;
    let document = desk.run_check("first", &request).await;
    assert_approved(&document, &desk.fetch_jwks().await);

    cluster.kill_process(node).unwrap();
    fs::rename(
        cluster.get_process_directory(node).path,
        workspace.join("former"),
    )
    .unwrap();
    let requests = generate_keys(&cluster, vec![plan_agent(&cluster, node)], "").await;
    let arguments = format!("authority replace --directory authority {requests}");
    assert_refused(
        cluster.get_directory(),
        &arguments,
        &["another root secret"],
    )
    .await;
    fs::remove_dir_all(cluster.get_process_directory(node).path).unwrap();
    let desk = start_agent(
        &cluster,
        bank,
        "replace",
        "--root-secret ../former/identity/root-secret",
    )
    .await;
    assert_eq!(desk.run_check("first", &request).await, document);
    assert_approved(
        &desk.run_check("second", &request).await,
        &desk.fetch_jwks().await,
    );
    load.finish().await;
}

#[tokio::test]
async fn an_added_agent_mints_no_query() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let count_queries = async |borrower_id| {
        exhaust_budget_of_one_bank(&desk, &rand::random::<u64>().to_string(), borrower_id)
            .await
            .0
    };
    assert_eq!(count_queries("b-1").await, QUERY_COUNT);

    let [first, added] = ["bank:bank-01", "bank:bank-01:1"].map(parse_node);
    let request = generate_keys(&cluster, vec![cluster.plan_process(added).unwrap()], "").await;
    revise_topology(&cluster, &format!("add {request}")).await;
    cluster.spawn_process(added).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(count_queries("b-1").await, 0);
    assert_eq!(count_queries("b-2").await, QUERY_COUNT);

    cluster.stop_process(first).await;
    assert_eq!(count_queries("b-1").await, 0);
    assert_eq!(count_queries("b-2").await, 0);
    assert_eq!(count_queries("b-3").await, QUERY_COUNT);
}

#[tokio::test]
async fn checks_are_approved_again_once_a_departed_bank_is_removed() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let mut request = build_request("b-1");
    request.as_object_mut().unwrap().remove("contributors");
    let earlier = desk.run_check("earlier", &request).await;
    let named = desk.run_check("named", &build_request("b-1")).await;
    cluster.stop_process(parse_node("bank:bank-01")).await;
    revise_topology(&cluster, "remove bank-01").await;
    let jwks = desk.fetch_jwks().await;
    let document = desk.run_check("later", &request).await;
    assert_approved(&document, &jwks);
    assert_eq!(
        document.verify(&jwks).unwrap().contributors,
        [BankId(0), BankId(2)]
    );
    assert_eq!(desk.run_check("earlier", &request).await, earlier);
    assert_eq!(desk.run_check("named", &build_request("b-1")).await, named);
    (desk.assert_unprocessable("new", &build_request("b-1"), "not a member bank")).await;
    let arguments = "authority remove bank-01 --directory authority";
    assert_refused(
        cluster.get_directory(),
        arguments,
        &["bank-01 is not a member"],
    )
    .await;
}

#[tokio::test]
async fn a_new_fee_applies_to_later_jobs_only() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let first = desk.run_check("first", &build_request("first")).await;
    assert_eq!(first.fee_cents, 25);
    fs::write(
        workspace.join("plan.toml"),
        "process = []\nsettings.fee_cents = 40",
    )
    .unwrap();
    revise_topology(&cluster, "configure --plan ../plan.toml").await;
    assert_eq!(
        desk.run_check("second", &build_request("second"))
            .await
            .fee_cents,
        40
    );
    assert_eq!(desk.wait_until_terminal(first.job_id).await, first);
}

/// Waits until those of `nodes` that run use the newest revision.
pub async fn wait_for_revision(cluster: &LocalCluster, nodes: &[NodeId]) {
    let revision = cluster.get_topology().revision as f64;
    for &node in nodes
        .iter()
        .filter(|&&node| cluster.get_pid(node).is_some())
    {
        wait_until("the process has the revision", async || {
            fetch_metric(cluster, node, "bulwark_topology_revision").await == revision
        })
        .await;
    }
}
