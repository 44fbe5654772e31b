//! A bank counts from its activation to its deactivation, and neither fails a check.

use std::{cell::RefCell, fs};

use bulwark_deploy::{ClusterOptions, LocalCluster};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::{BankId, NodeId};
use futures::future::join_all;

use crate::{
    membership::{generate_keys, plan_agent, revise_topology, run_authority},
    revisions::{generate_check, install_selectively, start_process, wait_for_missing_banks},
    support::{
        CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        fetch_metric, parse_node, run_command, run_successfully, wait_for_fault, wait_until,
    },
};

/// Submits one consortium-wide check without a retry, and returns the banks in its approving receipt.
pub async fn run_complete_check(desk: &Desk) -> Vec<BankId> {
    let (key, request) = generate_check();
    let response = desk.build_submission(&key, &request).send().await.unwrap();
    assert_eq!(response.status(), 202, "{}", response.text().await.unwrap());
    let job_id = response.json::<JobDocument>().await.unwrap().job_id;
    let (document, jwks) = (
        desk.wait_until_terminal(job_id).await,
        desk.fetch_jwks().await,
    );
    assert_approved(&document, &jwks);
    document.verify(&jwks).unwrap().contributors
}

/// Returns whether the authority activates `bank-03` on the current status.
async fn try_activation(cluster: &LocalCluster) -> bool {
    let status: serde_json::Value = connect_desk(cluster).fetch_json("/v1/cluster").await;
    let directory = cluster.get_directory();
    fs::write(directory.join("status.json"), status.to_string()).unwrap();
    let arguments = "authority activate bank-03 --status status.json --directory authority";
    let output = run_command(directory, arguments).await;
    cluster.reload_topology().unwrap();
    output.status.success()
}

async fn add_bank(cluster: &LocalCluster, agent: NodeId) {
    let request = generate_keys(cluster, vec![plan_agent(cluster, agent)], "").await;
    run_authority(cluster, &format!("add {request}")).await;
}

#[tokio::test]
async fn bank_joins_and_leaves_under_load_and_no_check_is_refused_or_incomplete() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desks = Vec::from_iter(cluster.get_manifest().banks.iter().map(Desk::new));
    let bank_counts = RefCell::new(Vec::new());
    let run_checks = async |desk| {
        loop {
            let bank_count = run_complete_check(desk).await.len();
            bank_counts.borrow_mut().push(bank_count);
        }
    };
    let wait_for_checks = async |bank_count| {
        let start = bank_counts.borrow().len();
        let is_done = async || bank_counts.borrow()[start..].ends_with(&[bank_count; 10]);
        wait_until("ten checks ask the expected banks", is_done).await;
    };
    let change_members = async {
        let agent = parse_node("bank:bank-03");
        let late_nodes = ["ledger:0:4", "bank:bank-02", "worker:1:4"].map(parse_node);
        add_bank(&cluster, agent).await;
        install_selectively(&cluster, |node| !late_nodes.contains(node)).await;
        wait_for_checks(3).await;
        cluster.spawn_process(agent).unwrap();
        let admin_url = cluster.get_process(agent).unwrap().admin_url;
        for late_node in late_nodes {
            wait_for_fault(&admin_url, &format!("its revision: {late_node}")).await;
            wait_for_checks(3).await;
            assert!(!try_activation(&cluster).await);
            install_selectively(&cluster, |&node| node == late_node).await;
        }
        (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
        let (new_desk, (key, request)) = (
            Desk::new(&cluster.get_manifest().banks[3]),
            generate_check(),
        );
        let refusal = new_desk.build_submission(&key, &request).send().await;
        let text = refusal.unwrap().text().await.unwrap();
        assert!(text.contains("until the authority activates it"), "{text}");

        // One installation suffices, since the other processes fetch the record.
        wait_until("the bank is activated", async || {
            try_activation(&cluster).await
        })
        .await;
        install_selectively(&cluster, |&node| node == agent).await;
        wait_for_checks(4).await;
        assert_eq!(run_complete_check(&new_desk).await.len(), 4);
        for node in cluster.list_running_processes() {
            let has_record =
                async || fetch_metric(&cluster, node, "bulwark_record_revision").await == 3.0;
            wait_until("the process has fetched the record", has_record).await;
        }

        run_authority(&cluster, "deactivate bank-03").await;
        for (replica_count, bank_count) in [(2, 4), (3, 3)] {
            let is_late =
                |node: &NodeId| matches!(node, NodeId::Ledger(id) if id.replica >= replica_count);
            install_selectively(&cluster, |node| !is_late(node)).await;
            wait_for_checks(bank_count).await;
        }
    };
    tokio::select! {
        _ = join_all(desks.iter().map(&run_checks)) => {}
        () = change_members => {}
    }
    assert_eq!(run_complete_check(&desks[0]).await, [0, 1, 2].map(BankId));
}

#[tokio::test]
async fn banks_that_are_added_together_are_not_asked_before_their_activations() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, banks) = (connect_desk(&cluster), [BankId(3), BankId(4)]);
    for bank in banks {
        add_bank(&cluster, NodeId::Agent(bank.into())).await;
    }
    install_selectively(&cluster, |_| true).await;
    for bank in banks {
        start_process(&cluster, NodeId::Agent(bank.into())).await;
        assert_eq!(run_complete_check(&desk).await.len(), usize::from(bank.0));
        revise_topology(&cluster, &format!("activate {bank} --force")).await;
    }
    assert_eq!(run_complete_check(&desk).await.len(), 5);
}

#[tokio::test]
async fn inquiry_only_member_submits_checks_and_its_outage_makes_none_incomplete() {
    let workspace = Workspace::acquire().await;
    fs::create_dir(workspace.join("books")).unwrap();
    fs::write(
        workspace.join("books/bank-01.csv"),
        format!("{CSV_HEADER}b-0,100,0,1\n"),
    )
    .unwrap();
    let options = ClusterOptions {
        positions_directory: Some(workspace.join("books")),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, directory) = (connect_desk(&cluster), cluster.get_directory());
    assert_refused(directory, "declare-no-book bank-01", &["has a book"]).await;
    let statement = run_successfully(directory, "declare-no-book bank-02").await;
    fs::write(directory.join("statement.json"), statement).unwrap();
    let arguments =
        "authority activate bank-01 --inquiry-only statement.json --directory authority";
    assert_refused(directory, arguments, &["not signed by bank-01"]).await;

    // The bank's own statement needs no replica's operator.
    let agent = parse_node("bank:bank-02");
    run_authority(&cluster, "activate bank-02 --inquiry-only statement.json").await;
    install_selectively(&cluster, |&node| node == agent).await;
    let (inquirer, lenders) = (
        Desk::new(&cluster.get_manifest().banks[2]),
        [0, 1].map(BankId),
    );
    let is_omitted = async || run_complete_check(&inquirer).await == lenders;
    wait_until("the receipt names only the lenders", is_omitted).await;
    cluster.kill_process(agent).unwrap();
    assert_eq!(run_complete_check(&desk).await, lenders);
    (desk.assert_unprocessable(
        "named",
        &build_request("b-1"),
        "not a member bank with a book",
    ))
    .await;

    revise_topology(&cluster, "activate bank-02 --force").await;
    wait_for_missing_banks(&desk, &[BankId(2)]).await;
    let arguments = arguments.replace("bank-01", "bank-02");
    assert_refused(directory, &arguments, &["precedes its last activation"]).await;
}

/// The other agents keep its entry from before the removal, which has other keys.
#[tokio::test]
async fn returning_bank_is_not_asked_before_its_activation() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-02"));
    cluster.stop_process(agent).await;
    fs::rename(
        cluster.get_process_directory(agent).path,
        workspace.join("former"),
    )
    .unwrap();
    run_authority(&cluster, "remove bank-02").await;
    let option = "--root-secret ../former/identity/root-secret";
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], option).await;
    run_authority(&cluster, &format!("add {request}")).await;
    install_selectively(&cluster, |&node| {
        node == agent || !matches!(node, NodeId::Agent(_))
    })
    .await;
    cluster.spawn_process(agent).unwrap();
    let admin_url = cluster.get_process(agent).unwrap().admin_url;
    wait_for_fault(&admin_url, "bank:bank-00, bank:bank-01").await;
    assert_eq!(run_complete_check(&desk).await, [0, 1].map(BankId));
}
