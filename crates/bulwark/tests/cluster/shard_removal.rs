//! Shards that are removed from a running cluster, with the operator's commands.

use std::collections::BTreeSet;

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_messages::document::{ClusterStatus, JobDocument};
use bulwark_types::ids::{NodeId, ReplicaId, ShardId};
use serde_json::{Value, json};

use crate::{
    agents::{connect_desks, start_agent},
    declared_recovery::copy_directory,
    growth::{list_jobs, plan_shard, run_checks},
    membership::{generate_keys, install_revision, revise_topology, run_authority},
    revisions::install_selectively,
    support::{
        TIMEOUT, Workspace, assert_refused,
        authority::{run_authority_when_ready, save_status},
        build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        fetch_metric,
        load::Load,
        parse_node,
        recovery::{
            back_up_replica, collect_consents, erase_shard, recover_shard, start_recovered_shard,
        },
        wait_until,
        webhook::Webhook,
    },
};

/// Returns the replicas and workers of `shard`.
fn list_processes(cluster: &LocalCluster, shard: u16) -> Vec<NodeId> {
    let topology = cluster.get_topology();
    let is_in_shard = |&node: &NodeId| match node {
        NodeId::Ledger(id) | NodeId::Archive(id) => id.shard == ShardId(shard),
        NodeId::Worker(id) => topology.get_worker_shard(id) == Some(ShardId(shard)),
        NodeId::Agent(_) => false,
    };
    let nodes = topology.list_endpoints().map(|(node, _)| node);
    nodes.filter(is_in_shard).collect()
}

async fn find_leader(cluster: &LocalCluster, shard: u16) -> NodeId {
    let (shard, mut leader) = (ShardId(shard), None);
    wait_until("the shard has five voters", async || {
        let status: ClusterStatus = connect_desk(cluster).fetch_json("/v1/cluster").await;
        leader = (status.shards[&shard].as_ref())
            .filter(|directory| directory.voter_mask == 0b11111)
            .map(|directory| directory.leader.replica);
        leader.is_some()
    })
    .await;
    let replica = leader.unwrap();
    NodeId::Ledger(ReplicaId { shard, replica })
}

async fn restart_leader(cluster: &LocalCluster, shard: u16) {
    (cluster.restart_process(find_leader(cluster, shard).await)).unwrap();
}

/// Installs the removal of `shard` at one agent, and kills `processes` once `desks` no longer use it.
async fn stop_removed_shard(
    cluster: &LocalCluster,
    desks: &[Desk],
    shard: u16,
    processes: &[NodeId],
) {
    install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
    for desk in desks {
        wait_until("the agent has the removal", async || {
            let status: ClusterStatus = desk.fetch_json("/v1/cluster").await;
            !status.shards.contains_key(&ShardId(shard))
        })
        .await;
    }
    for &node in processes {
        cluster.kill_process(node).unwrap();
    }
}

/// Waits until shard 0 has a complete import of shard 1.
async fn wait_for_import(desk: &Desk) {
    wait_until("the import is complete", async || {
        let status: Value = desk.fetch_json("/v1/cluster").await;
        status["shards"]["0"]["imports"]["1"]["is_complete"] == true
    })
    .await
}

/// Returns a request that fits alone, and not together with another one about `borrower_id`.
fn build_large_request(borrower_id: &str) -> Value {
    json!({
        "borrower_id": borrower_id,
        "timeout_ms": 20_000,
        "application": {
            "monthly_income_cents": 650_000,
            "requested_amount_cents": 2_500_000,
            "monthly_payment_cents": 170_000,
        },
    })
}

async fn place_holds(desk: &Desk) -> Vec<String> {
    let borrower_ids = Vec::from_iter((0..12).map(|index| format!("b-77000000{index}")));
    for id in &borrower_ids {
        let mut request = build_large_request(id);
        request["hold"] = json!({"id": id, "ttl_seconds": 3600});
        request["reference"] = json!("held");
        assert!(desk.run_check(id, &request).await.verdict.unwrap().approved);
    }
    borrower_ids
}

#[tokio::test]
async fn two_shards_leave_under_load_and_faults_and_everything_stays_valid() {
    let (workspace, webhook) = (Workspace::acquire().await, Webhook::start().await);
    let mut options = ClusterOptions {
        group_count: 3,
        shard_count: Some(3),
        agents_per_bank: 2,
        ..build_small_options()
    };
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let all_desks = [0, 1, 2].map(|bank| connect_desks(&cluster, bank)).concat();
    let (desks, lender_desk) = (&all_desks[..2], &all_desks[2]);
    webhook.set_available(false);
    let earlier_jobs = run_checks(&desks[0], "earlier").await;
    let (earlier_ids, cursor) = list_jobs(&desks[0], "v1".into()).await;
    let first_page: Value = desks[0].fetch_json("/v1/checks?limit=11").await;
    let keys = desks[0].fetch_jwks().await;
    let held_ids = place_holds(lender_desk).await;
    let paths = ["/v1/account", "/v1/statement", "/v1/checks?reference=held"];
    let fetch_documents = async || {
        let mut documents = Vec::<Value>::new();
        for path in paths {
            documents.push(lender_desk.fetch_json(path).await);
        }
        documents
    };
    let earlier_documents = fetch_documents().await;

    let load = Load::start_racing(desks.to_vec(), earlier_jobs.clone());
    // The second removal passes on the jobs of the first.
    for shard in [0, 1] {
        load.wait_for_new_checks().await;
        let processes = list_processes(&cluster, shard);
        let removal =
            format!("authority remove-shard {shard} --directory authority --status status.json");
        save_status(&cluster).await;
        assert_refused(cluster.get_directory(), &removal, &["is not retired"]).await;
        run_authority_when_ready(&cluster, &format!("retire-shard {shard}")).await;
        assert_refused(
            cluster.get_directory(),
            &removal,
            &["has not begun to import"],
        )
        .await;
        install_selectively(&cluster, |&node| node == parse_node("bank:bank-00")).await;
        restart_leader(&cluster, shard).await;
        restart_leader(&cluster, shard + 1).await;
        run_authority_when_ready(&cluster, &format!("remove-shard {shard}")).await;
        stop_removed_shard(&cluster, &all_desks, shard, &processes).await;
    }
    load.wait_for_new_checks().await;
    let job_count = load.finish().await;
    let agent = parse_node("bank:bank-00:1");
    let outage_count = fetch_metric(&cluster, agent, "bulwark_agent_is_shard_down").await;
    assert_eq!(outage_count, 0.0);

    // This agent has never seen the removed shards, or their keys.
    install_selectively(&cluster, |_| true).await;
    cluster.kill_process(agent).unwrap();
    std::fs::remove_dir_all(cluster.get_process(agent).unwrap().data_directory).unwrap();
    start_agent(&cluster, agent).await;
    assert_eq!(desks[1].fetch_jwks().await, keys);
    assert_eq!(run_checks(&desks[1], "earlier").await, earlier_jobs);
    let (later_ids, _) = list_jobs(&desks[1], cursor).await;
    let all_ids = [earlier_ids, later_ids].concat();
    assert_eq!(
        [all_ids.len(), BTreeSet::from_iter(&all_ids).len()],
        [job_count; 2]
    );
    let cursor = first_page["next_cursor"].as_str().unwrap();
    assert_eq!(list_jobs(&desks[1], cursor.into()).await.0, all_ids[11..]);
    let statement: Value = desks[1].fetch_json("/v1/statement").await;
    assert_eq!(statement["total"]["charged_count"], job_count);
    assert_eq!(fetch_documents().await, earlier_documents);

    webhook.set_available(true);
    let count_callbacks = |job: &JobDocument| webhook.list_callbacks(job.job_id).len();
    let has_callbacks = async || earlier_jobs.iter().all(|job| count_callbacks(job) > 0);
    wait_until("the undelivered callbacks arrive", has_callbacks).await;
    for job in &earlier_jobs {
        desks[0].redeliver_callback(job.job_id).await;
    }
    let has_callbacks = async || earlier_jobs.iter().all(|job| count_callbacks(job) > 1);
    wait_until("the redeliveries arrive", has_callbacks).await;

    // A fence of the sibling's budgets and holds needs no removed shard.
    cluster.kill_process(parse_node("bank:bank-01:1")).unwrap();
    for id in held_ids {
        let job = (lender_desk.run_check(&format!("quote-{id}"), &build_large_request(&id))).await;
        assert_eq!(job.missing_contributors, Some(Vec::new()));
        assert!(!job.verdict.unwrap().approved, "the hold on {id} is lost");
    }
    for index in 0..3 {
        let key = format!("fenced-{index}");
        let job = desks[0].run_check(&key, &build_request("fenced")).await;
        assert_approved(&job, &keys);
    }

    start_agent(&cluster, parse_node("bank:bank-01:1")).await;
    let plan = "process = []\nsettings.retention_seconds = 1";
    std::fs::write(cluster.get_directory().join("retention.toml"), plan).unwrap();
    revise_topology(&cluster, "configure --plan retention.toml").await;
    wait_until("retention has deleted the imported jobs", async || {
        let status: ClusterStatus = desks[0].fetch_json("/v1/cluster").await;
        let imports = &status.shards[&ShardId(2)].as_ref().unwrap().imports;
        Vec::from_iter(imports.values().map(|import| import.entry_count)) == [0, 0]
    })
    .await;
    let account: Value = desks[0].fetch_json("/v1/account").await;
    assert_eq!(account["charged_count"], job_count + 3);
    let retirement = "authority retire-shard 2 --force --directory authority";
    assert_refused(cluster.get_directory(), retirement, &["no other shard"]).await;
}

#[tokio::test]
async fn heir_that_lacks_a_removed_shard_reports_its_jobs_as_lost() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    let jobs = run_checks(&desk, "key").await;
    let is_kept = |job: &JobDocument| topology.get_job_shard(job.job_id) == ShardId(0);
    let (_, cursor) = list_jobs(&desk, "v1".into()).await;
    let (processes, plans) = (list_processes(&cluster, 1), plan_shard(&cluster, 1));

    // A heir that is restored before the removal imports the shard again.
    back_up_replica(&cluster, 0, 0, "backup").await;
    run_authority(&cluster, "retire-shard 1 --force").await;
    install_selectively(&cluster, |_| true).await;
    wait_for_import(&desk).await;
    save_status(&cluster).await;
    recover_shard(&cluster, 0, "backup").await;
    let (directory, removal) = (
        cluster.get_directory(),
        "authority remove-shard 1 --directory authority --status status.json",
    );
    assert_refused(directory, removal, &["shard 0 has answered in epoch 0"]).await;
    wait_for_import(&desk).await;
    run_authority_when_ready(&cluster, "remove-shard 1").await;
    stop_removed_shard(&cluster, std::slice::from_ref(&desk), 1, &processes).await;
    assert_eq!(run_checks(&desk, "key").await, jobs);
    let (_, later_cursor) = list_jobs(&desk, "v1".into()).await;
    assert_eq!(later_cursor.rsplit('.').next(), cursor.rsplit('.').next());

    // After it, only a backup from after the import has the jobs.
    erase_shard(&cluster, 0);
    install_revision(
        &cluster,
        &[
            parse_node("ledger:0:0"),
            parse_node("ledger:0:1"),
            parse_node("ledger:0:2"),
        ],
    )
    .await;
    std::fs::create_dir(directory.join("ledger-0-0/data")).unwrap();
    let consent = "ledger consent --config ledger-0-0/node.toml --backup backup --output consent.json --accept-data-loss";
    assert_refused(
        directory,
        consent,
        &["lacks the import of the removed shard 1"],
    )
    .await;
    let consents = collect_consents(directory, 0, "backup", [0, 1, 2], " --abandon-shard 1").await;
    run_authority(&cluster, &format!("recover-shard 0 {consents}")).await;
    start_recovered_shard(&cluster, 0, "backup").await;
    wait_for_import(&desk).await;
    let (ids, last_cursor) = list_jobs(&desk, "v1".into()).await;
    assert_eq!(ids.len(), jobs.iter().filter(|job| is_kept(job)).count());
    assert_ne!(last_cursor.rsplit('.').next(), cursor.rsplit('.').next());
    for (job, retry) in jobs.iter().zip(run_checks(&desk, "key").await) {
        assert_eq!(retry.job_id == job.job_id, is_kept(job));
    }

    for node in processes {
        std::fs::remove_dir_all(cluster.get_process_directory(node).path).unwrap();
    }
    let requests = generate_keys(&cluster, plans, "").await;
    let addition = format!("authority add {requests} --directory authority");
    assert_refused(
        cluster.get_directory(),
        &addition,
        &["cannot be used again"],
    )
    .await;
}

#[tokio::test]
async fn premature_removal_loses_jobs_only_with_the_approval_of_the_heirs_operators() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 3,
        shard_count: Some(3),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    let jobs = run_checks(&desk, "key").await;
    let fetch_account = async || {
        let response = desk.build_read("/v1/account").send().await.unwrap();
        response.json::<Value>().await.unwrap()
    };
    let force_removal = async |shard: u16| {
        let processes = list_processes(&cluster, shard);
        for &node in &processes {
            cluster.pause_process(node).unwrap();
        }
        run_authority(&cluster, &format!("retire-shard {shard} --force")).await;
        run_authority(&cluster, &format!("remove-shard {shard} --force")).await;
        install_selectively(&cluster, |&node| node == parse_node("bank:bank-00")).await;
        let cause = format!("has not imported the removed shard {shard}");
        let is_refused = async || fetch_account().await.to_string().contains(&cause);
        wait_until("the heir refuses to serve", is_refused).await;
        processes
    };
    let wait_for_count = async |count: usize| {
        let has_count = async || fetch_account().await["charged_count"] == count;
        wait_until("the heir serves", has_count).await
    };

    for node in force_removal(2).await {
        cluster.signal_process(node, Signal::CONT).unwrap();
    }
    wait_for_count(jobs.len()).await;
    assert!(fetch_account().await["recovery_id"].is_null());

    force_removal(1).await;
    install_selectively(&cluster, |_| true).await;
    let is_kept = |job: &&JobDocument| topology.get_job_shard(job.job_id) != ShardId(1);
    wait_for_count(jobs.iter().filter(is_kept).count()).await;
    assert!(fetch_account().await["recovery_id"].is_string());

    // The heir has never had the keys of that shard's groups.
    let (keys, agent) = (desk.fetch_jwks().await, parse_node("bank:bank-00"));
    cluster.kill_process(agent).unwrap();
    std::fs::remove_dir_all(cluster.get_process(agent).unwrap().data_directory).unwrap();
    cluster.spawn_process(agent).unwrap();
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    assert_eq!(desk.fetch_jwks().await, keys);
}

/// See `journal/contradictions.md`.
#[tokio::test]
#[should_panic(expected = "P1: the forced removal has lost the jobs of its shard")]
async fn forced_removal_of_an_intact_shard_loses_no_job() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    let (jobs, processes) = (run_checks(&desk, "key").await, list_processes(&cluster, 1));
    for &node in &processes {
        cluster.pause_process(node).unwrap();
    }
    run_authority(&cluster, "retire-shard 1 --force").await;
    run_authority(&cluster, "remove-shard 1 --force").await;
    install_selectively(&cluster, |_| true).await;
    let mut charged_count = None;
    wait_until("the heir serves", async || {
        let response = desk.build_read("/v1/account").send().await.unwrap();
        charged_count = response.json::<Value>().await.unwrap()["charged_count"].as_u64();
        charged_count.is_some()
    })
    .await;
    let is_kept = |job: &&JobDocument| topology.get_job_shard(job.job_id) != ShardId(1);
    assert!(
        charged_count != Some(jobs.iter().filter(is_kept).count() as u64),
        "P1: the forced removal has lost the jobs of its shard"
    );
    assert_eq!(charged_count, Some(jobs.len() as u64));
}

#[tokio::test]
async fn removal_brings_back_no_job_that_a_recovery_of_the_retired_shard_has_lost() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    let processes = list_processes(&cluster, 1);
    let kept_jobs = run_checks(&desk, "kept").await;
    // A recovery keeps only the decisions that a later entry certifies.
    run_checks(&desk, "certifying").await;
    back_up_replica(&cluster, 1, 0, "source").await;
    let mut lost_jobs = run_checks(&desk, "lost").await;
    lost_jobs.retain(|job| topology.get_job_shard(job.job_id) == ShardId(1));
    run_authority(&cluster, "retire-shard 1 --force").await;
    install_selectively(&cluster, |_| true).await;
    wait_for_import(&desk).await;
    save_status(&cluster).await;
    let directory = cluster.get_directory();
    std::fs::rename(directory.join("status.json"), directory.join("old.json")).unwrap();
    back_up_replica(&cluster, 0, 0, "heir").await;

    erase_shard(&cluster, 1);
    let consents = collect_consents(directory, 1, "source", [0, 1, 2], "").await;
    let declaration = format!("authority recover-shard --directory authority 1 {consents}");
    assert_refused(directory, &declaration, &["is retired", "remove-shard 1"]).await;
    let declaration = format!("{declaration} --status old.json");
    assert_refused(directory, &declaration, &["has every job of shard 1"]).await;
    run_authority(&cluster, &format!("recover-shard 1 {consents} --force")).await;
    start_recovered_shard(&cluster, 1, "source").await;
    // That backup has the import of the former epoch.
    recover_shard(&cluster, 0, "heir").await;
    let retried_jobs = run_checks(&desk, "lost").await;
    let account: Value = desk.fetch_json("/v1/account").await;
    let (ids, _) = list_jobs(&desk, "v1".into()).await;
    let removal = "authority remove-shard 1 --directory authority --status old.json";
    assert_refused(directory, removal, &["expected epoch 1"]).await;
    run_authority_when_ready(&cluster, "remove-shard 1").await;
    stop_removed_shard(&cluster, std::slice::from_ref(&desk), 1, &processes).await;

    assert_eq!(desk.fetch_json::<Value>("/v1/account").await, account);
    assert_eq!(list_jobs(&desk, "v1".into()).await.0, ids);
    assert_eq!(run_checks(&desk, "kept").await, kept_jobs);
    assert_eq!(run_checks(&desk, "lost").await, retried_jobs);
    assert!(!lost_jobs.is_empty());
    for job in lost_jobs {
        let request = desk.build_read(&format!("/v1/checks/{}", job.job_id));
        assert_eq!(request.send().await.unwrap().status(), 404);
    }
}

#[tokio::test]
async fn heir_imports_the_shard_if_only_its_leader_has_installed_a_premature_removal() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let jobs = run_checks(&desk, "key").await;
    let leader = find_leader(&cluster, 0).await;
    run_authority(&cluster, "retire-shard 1 --force").await;
    run_authority(&cluster, "remove-shard 1 --force").await;
    install_selectively(&cluster, |&node| node == leader).await;
    wait_for_import(&desk).await;
    assert_eq!(run_checks(&desk, "key").await, jobs);
}

/// All disks of the heir return to a time before the import, and every operator has installed the removal.
#[tokio::test]
async fn rolled_back_heir_gives_up_no_shard_that_it_had_imported() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, directory) = (connect_desk(&cluster), cluster.get_directory());
    let (jobs, processes) = (run_checks(&desk, "key").await, list_processes(&cluster, 1));
    back_up_replica(&cluster, 0, 0, "earlier").await;
    run_authority(&cluster, "retire-shard 1 --force").await;
    install_selectively(&cluster, |_| true).await;
    run_authority_when_ready(&cluster, "remove-shard 1").await;
    stop_removed_shard(&cluster, std::slice::from_ref(&desk), 1, &processes).await;
    install_selectively(&cluster, |_| true).await;
    run_checks(&desk, "certifying").await;
    back_up_replica(&cluster, 0, 0, "later").await;

    erase_shard(&cluster, 0);
    let agent = parse_node("bank:bank-00");
    cluster.kill_process(agent).unwrap();
    std::fs::remove_file(directory.join("bank-00/data/seen-entry-0.v1")).unwrap();
    for index in 0..5 {
        let replica = parse_node(&format!("ledger:0:{index}"));
        copy_directory(
            &directory.join("earlier"),
            &cluster.get_process(replica).unwrap().data_directory,
        );
        cluster.spawn_process(replica).unwrap();
    }
    cluster.spawn_process(agent).unwrap();
    wait_until("the heir names the lost import", async || {
        let Ok(response) = desk.build_read("/v1/account").send().await else {
            return false;
        };
        assert_eq!(
            response.status(),
            503,
            "VIOLATION: the heir serves without the import"
        );
        (response.text().await.unwrap()).contains("has lost its import of the removed shard 1")
    })
    .await;
    recover_shard(&cluster, 0, "later").await;
    assert_eq!(run_checks(&desk, "key").await, jobs);
}

#[tokio::test]
async fn redelivery_from_after_the_import_outlasts_the_removal() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = ClusterOptions {
        shard_count: Some(2),
        ..build_small_options()
    };
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let (desk, processes) = (connect_desk(&cluster), list_processes(&cluster, 1));
    let (jobs, topology) = (run_checks(&desk, "key").await, cluster.get_topology());
    let job_id = (jobs.iter().map(|job| job.job_id))
        .find(|&id| topology.get_job_shard(id) == ShardId(1))
        .unwrap();
    let count_callbacks = || webhook.list_callbacks(job_id).len();
    wait_until("the callback arrives", async || count_callbacks() > 0).await;
    run_authority(&cluster, "retire-shard 1 --force").await;
    install_selectively(&cluster, |_| true).await;
    wait_for_import(&desk).await;

    webhook.set_available(false);
    let former_count = count_callbacks();
    desk.redeliver_callback(job_id).await;
    run_authority_when_ready(&cluster, "remove-shard 1").await;
    stop_removed_shard(&cluster, std::slice::from_ref(&desk), 1, &processes).await;
    webhook.set_available(true);
    wait_until("the redelivery arrives", async || {
        count_callbacks() > former_count
    })
    .await;
}

/// Starts `shard_count` shards, runs `prepare`, and removes shard 1, whose heir is shard 0.
async fn start_and_remove_shard(
    workspace: &Workspace,
    shard_count: u16,
    prepare: impl AsyncFnOnce(&Desk),
) -> LocalCluster {
    let options = ClusterOptions {
        shard_count: Some(shard_count),
        group_count: shard_count,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, processes) = (connect_desk(&cluster), list_processes(&cluster, 1));
    prepare(&desk).await;
    run_authority(&cluster, "retire-shard 1 --heir 0 --force").await;
    install_selectively(&cluster, |_| true).await;
    run_authority_when_ready(&cluster, "remove-shard 1").await;
    stop_removed_shard(&cluster, &[desk], 1, &processes).await;
    cluster
}

#[tokio::test]
async fn keys_of_a_removed_shard_need_no_heir_that_has_none_of_its_jobs() {
    let workspace = Workspace::acquire().await;
    let cluster = start_and_remove_shard(&workspace, 3, async |_| {}).await;
    let (desk, topology) = (connect_desk(&cluster), cluster.get_topology());
    // The agent must no longer have a directory of shard 1 itself.
    let agent = parse_node("bank:bank-00");
    cluster.restart_process(agent).unwrap();
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    // A third of the keys of shard 2 are from shard 1.
    let mut keys = Vec::new();
    for key in (0..60).map(|index| format!("b-7800000{index:02}")) {
        let job = desk.run_check(&key, &build_request(&key)).await;
        keys.extend((topology.get_job_shard(job.job_id) == ShardId(2)).then_some(key));
    }
    for node in list_processes(&cluster, 0) {
        cluster.kill_process(node).unwrap();
    }
    assert!(keys.len() >= 10);
    for key in keys {
        let request = desk.build_read(&format!("/v1/checks?idempotency_key={key}"));
        assert_eq!(request.send().await.unwrap().status(), 200, "{key}");
    }
}

#[tokio::test]
#[should_panic(expected = "KO8: the removed shard's successes are not counted")]
async fn count_of_successes_outlasts_the_removal_of_a_shard() {
    let (workspace, mut job_count) = (Workspace::acquire().await, 0);
    let prepare = async |desk: &Desk| job_count = run_checks(desk, "key").await.len() as u64;
    let cluster = start_and_remove_shard(&workspace, 2, prepare).await;
    let status: ClusterStatus = connect_desk(&cluster).fetch_json("/v1/cluster").await;
    let totals = &status.shards[&ShardId(0)].as_ref().unwrap().totals;
    assert!(
        totals.succeeded_count >= job_count,
        "KO8: the removed shard's successes are not counted"
    );
}
