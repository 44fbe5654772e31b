//! A shard that loses every disk, and is restored from a backup.

use std::fs;

use bulwark_deploy::ClusterOptions;
use bulwark_messages::document::{ClusterStatus, FeeState, JobDocument};
use bulwark_types::ids::{GroupId, ShardId};
use serde_json::Value;

use crate::{
    membership::{add_group, install_revision, revise_topology},
    support::{
        QUERY_COUNT, TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
        desk::{Desk, assert_approved, build_request},
        parse_node,
        recovery::{back_up_replica, declare_recovery, recover_shard},
        run_successfully, wait_until,
        webhook::Webhook,
    },
};

async fn fetch_coordinator(desk: &Desk) -> Option<u8> {
    let status: ClusterStatus = desk.fetch_json("/v1/cluster").await;
    let group = &status.shards[&ShardId(0)].as_ref()?.groups[0];
    group.is_available.then_some(group.coordinator)
}

#[tokio::test]
async fn a_restored_shard_has_the_jobs_of_its_backup_and_reports_the_loss_of_the_others() {
    check_restore(true).await;
}

#[tokio::test]
async fn a_group_that_the_backup_lacks_serves_the_restored_shard_without_a_restart() {
    check_restore(false).await;
}

/// Restores a backup that lacks group 1, whose workers restart if `restarts_added_group` is set.
async fn check_restore(restarts_added_group: bool) {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let kept = desk.run_check("kept", &build_request("kept")).await;
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));

    // With two replicas down, the third has every acknowledged job. The last one is usually still live.
    let backup = "ledger backup --config cluster/ledger-0-2/node.toml --output backup";
    for &replica in &replicas[..2] {
        cluster.stop_process(replica).await;
    }
    let mut request = build_request("live");
    request["timeout_ms"] = 5000.into();
    let live_id = desk.submit_check("live", &request).await.job_id;
    cluster.kill_process(replicas[2]).unwrap();
    let data_directory = cluster.get_process(replicas[2]).unwrap().data_directory;
    fs::write(data_directory.join("raft/corrupt-log.v1"), "damage").unwrap();
    fs::create_dir_all(workspace.join("backup/lost+found")).unwrap();
    run_successfully(&workspace, backup).await;
    assert!(!workspace.join("backup/raft/corrupt-log.v1").exists());
    assert_refused(&workspace, backup, &["backup is not empty"]).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let decided = desk.wait_until_terminal(live_id).await;

    // The backup lacks a coordinator term, a group with its key, and the jobs that use up one budget.
    let mut coordinator = None;
    wait_until("the group has a coordinator", async || {
        coordinator = fetch_coordinator(&desk).await;
        coordinator.is_some()
    })
    .await;
    let worker = parse_node(&format!("worker:0:{}", coordinator.unwrap()));
    cluster.restart_process(worker).unwrap();
    let mut lost_jobs = Vec::new();
    for index in 0..QUERY_COUNT {
        let key = format!("lost-{index}");
        lost_jobs.push(desk.run_check(&key, &build_request("lost")).await);
    }
    add_group(&cluster, GroupId(1), [0, 21, 22, 23, 24]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let jwks = desk.fetch_jwks().await;
    assert_eq!(jwks.keys.len(), 2);
    let page: Value = desk.fetch_json("/v1/checks").await;
    let next_page = format!(
        "/v1/checks?cursor={}",
        page["next_cursor"].as_str().unwrap()
    );
    let account: Value = desk.fetch_json("/v1/account").await;
    assert_eq!(account["recovery_id"], Value::Null);

    for &replica in &replicas[1..] {
        cluster.kill_process(replica).unwrap();
    }
    cluster.pause_process(replicas[0]).unwrap();
    let consent = "ledger consent --config cluster/ledger-0-0/node.toml --backup backup --output consent.json --accept-data-loss";
    let volume = cluster.get_process(replicas[0]).unwrap().data_directory;
    for entry in fs::read_dir(&volume).unwrap() {
        let path = entry.unwrap().path();
        (fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path))).unwrap();
    }
    fs::create_dir(volume.join("lost+found")).unwrap();
    assert_refused(&workspace, consent, &["is running"]).await;
    cluster.kill_process(replicas[0]).unwrap();
    for &replica in &replicas[1..] {
        fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
    }
    let marker = workspace.join("backup/raft/intact.v1");
    fs::write(&marker, "damage").unwrap();
    let parts = ["is damaged", "intact.v1"];
    assert_refused(&workspace, consent, &parts).await;
    fs::write(&marker, "").unwrap();
    declare_recovery(cluster.get_directory(), 0, "../backup", [0, 1, 2]).await;
    let restore =
        "ledger restore --config cluster/ledger-0-0/node.toml --backup backup --accept-data-loss";
    fs::write(&marker, "damage").unwrap();
    assert_refused(&workspace, restore, &parts).await;
    fs::write(&marker, "").unwrap();
    // The other replicas copy the state from this one.
    run_successfully(&workspace, restore).await;
    install_revision(&cluster, &replicas).await;
    // A group that is not restarted keeps its higher term and its triples.
    if restarts_added_group {
        for member in 0..5 {
            let worker = parse_node(&format!("worker:1:{member}"));
            cluster.restart_process(worker).unwrap();
        }
    }
    for replica in replicas {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();

    assert_eq!(desk.run_check("kept", &build_request("kept")).await, kept);
    let read = desk.build_read(&format!("/v1/checks/{live_id}"));
    let is_kept = read.send().await.unwrap().status() != 410;
    if is_kept {
        assert_eq!(desk.wait_until_terminal(live_id).await, decided);
    }
    let read = desk.build_read(&format!("/v1/checks/{}", lost_jobs[0].job_id));
    assert_eq!(read.send().await.unwrap().status(), 404);
    let refusal = desk.build_read(&next_page).send().await.unwrap();
    assert_eq!(refusal.status(), 409);
    let account: Value = desk.fetch_json("/v1/account").await;
    assert!(account["recovery_id"].is_string());
    assert_eq!(
        account["charged_count"],
        1 + u64::from(is_kept && decided.fee == FeeState::Charged)
    );
    assert_eq!(account["held_count"], 0);
    // The lost jobs gave verdicts, so their units stay spent, and a retry is not free.
    for key in ["lost-0", "another"] {
        let submission = desk.build_submission(key, &build_request("lost"));
        let body = submission.send().await.unwrap().text().await.unwrap();
        assert!(body.contains("budget_exhausted"), "{body}");
    }

    let agent = parse_node("bank:bank-00");
    cluster.restart_process(agent).unwrap();
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    assert_eq!(desk.fetch_jwks().await, jwks);
    let mut missing_groups = vec![GroupId(0), GroupId(1)];
    for index in 0.. {
        let key = format!("new-{index}");
        let document = desk.run_check(&key, &build_request(&key)).await;
        let signer = assert_approved(&document, &jwks);
        let has_callback = async || !webhook.list_callbacks(document.job_id).is_empty();
        wait_until("the job has its callback", has_callback).await;
        missing_groups.retain(|&group| group != signer);
        if missing_groups.is_empty() {
            break;
        }
        assert!(index < 1000, "{missing_groups:?} signed nothing");
    }
    for (_, body) in webhook.list_callbacks(live_id) {
        assert_eq!(serde_json::from_str::<JobDocument>(&body).unwrap(), decided);
    }
}

#[tokio::test]
async fn a_restore_keeps_the_key_of_a_drained_group_that_the_backup_lacks() {
    let workspace = Workspace::acquire().await;
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let (desk, replica) = (connect_desk(&cluster), parse_node("ledger:0:0"));
    cluster.stop_process(replica).await;
    back_up_replica(&cluster, 0, 0, "backup").await;
    cluster.spawn_process(replica).unwrap();
    add_group(&cluster, GroupId(1), [20, 21, 22, 23, 24]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let jwks = desk.fetch_jwks().await;
    let mut keys = (0..).map(|index| format!("b-{index}"));
    wait_until("the added group has signed a receipt", async || {
        let key = keys.next().unwrap();
        assert_approved(&desk.run_check(&key, &build_request(&key)).await, &jwks) == GroupId(1)
    })
    .await;
    revise_topology(&cluster, "drain 1").await;
    let members = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("worker:1:{index}")));
    let erase_process = |node| {
        cluster.kill_process(node).unwrap();
        fs::remove_dir_all(cluster.get_process(node).unwrap().data_directory).unwrap();
    };
    members.into_iter().for_each(erase_process);
    recover_shard(&cluster, 0, "backup").await;

    // An agent needs no installation to keep the key, and one that has lost its key set gets it from the record.
    let agent = parse_node("bank:bank-00");
    let assert_key_set = async || {
        cluster.spawn_process(agent).unwrap();
        cluster
            .wait_until_process_ready(agent, TIMEOUT)
            .await
            .unwrap();
        assert_eq!(desk.fetch_jwks().await, jwks);
        cluster.stop_process(agent).await;
    };
    cluster.stop_process(agent).await;
    assert_key_set().await;
    for member in members {
        cluster.spawn_process(member).unwrap();
    }
    wait_until("the group's new key is refused", async || {
        let log = fs::read_to_string(cluster.get_process(members[0]).unwrap().log_file).unwrap();
        log.contains("the cluster record has another key for group 1")
    })
    .await;
    fs::remove_file(
        cluster
            .get_process(agent)
            .unwrap()
            .data_directory
            .join("jwks.json"),
    )
    .unwrap();
    install_revision(&cluster, &[agent]).await;
    assert_key_set().await;
}

#[tokio::test]
async fn a_recovery_needs_a_key_set_of_its_cluster() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    cluster.stop().await;
    let directory = cluster.get_directory();
    back_up_replica(&cluster, 0, 0, "backup").await;
    for index in 0..3 {
        for name in [format!("ledger-0-{index}"), format!("bank-0{index}")] {
            fs::rename(directory.join(&name).join("data"), workspace.join(&name)).unwrap();
            fs::create_dir(directory.join(name).join("data")).unwrap();
        }
        let consent = format!(
            "ledger consent --config ledger-0-{index}/node.toml --backup backup --output {index}.json --accept-data-loss"
        );
        run_successfully(directory, &consent).await;
    }
    let declare = "authority recover-shard --directory authority 0 0.json 1.json 2.json";
    assert_refused(directory, declare, &["pass --key-set"]).await;

    let declare = format!("{declare} --key-set ../bank-00/jwks.json");
    let key_set: Value =
        serde_json::from_slice(&fs::read(workspace.join("bank-00/jwks.json")).unwrap()).unwrap();
    for (pointer, value, expected_text) in [
        ("/cluster_id", "0".repeat(32), "belongs to cluster"),
        (
            "/keys/1/x",
            "A".repeat(43),
            "disagree on the key of group 1",
        ),
    ] {
        let mut other = key_set.clone();
        *other.pointer_mut(pointer).unwrap() = value.into();
        fs::write(directory.join("other.json"), other.to_string()).unwrap();
        assert_refused(
            directory,
            &format!("{declare} --key-set other.json"),
            &[expected_text],
        )
        .await;
    }
    run_successfully(directory, &declare).await;
}
