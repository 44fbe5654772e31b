//! Acknowledged jobs survive the loss of every process.

use std::time::Duration;

use bulwark_deploy::Signal;
use bulwark_messages::document::{DocumentState, FeeState, JobDocument};
use bulwark_types::ids::NodeId;
use tokio::task::JoinSet;

use crate::support::{
    TIMEOUT, Workspace, assert_refused, build_small_options, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, fetch_readiness, parse_node,
    recovery::{back_up_replica, recover_shard, restore_shard},
    run_successfully,
    up::{Up, send_signal},
    wait_until,
    webhook::Webhook,
};

const JOB_COUNT: usize = 40;

#[tokio::test]
async fn acknowledged_jobs_survive_sigkill_of_every_process() {
    let workspace = Workspace::acquire().await;
    let up = Up::start(&workspace, "--banks 3").await;
    let finished = up
        .desk
        .run_check("finished", &build_request("finished"))
        .await;
    let jwks = up.desk.fetch_jwks().await;

    // The kill comes with the last acknowledgement, so some jobs are queued or being evaluated.
    let mut submissions = JoinSet::new();
    for index in 0..JOB_COUNT {
        let (desk, key) = (up.desk.clone(), format!("key-{index}"));
        submissions.spawn(async move {
            let document = desk.submit_check(&key, &build_request(&key)).await;
            (key, document)
        });
    }
    let acknowledged: Vec<(String, JobDocument)> = submissions.join_all().await;
    for process in &up.manifest.processes {
        send_signal(process.pid.unwrap(), Signal::KILL);
    }
    up.end_with(Signal::KILL).await;

    let up = Up::start(&workspace, "").await;
    assert_eq!(up.desk.fetch_jwks().await, jwks);
    assert_eq!(up.desk.wait_until_terminal(finished.job_id).await, finished);
    let mut charged_count = 1;
    for (key, acknowledgement) in &acknowledged {
        let document = up.desk.wait_until_terminal(acknowledgement.job_id).await;
        assert_eq!(document.deadline, acknowledgement.deadline);
        assert_eq!(
            up.desk.submit_check(key, &build_request(key)).await,
            document
        );
        if document.state == DocumentState::Expired {
            assert_eq!((document.fee, document.receipt), (FeeState::Refunded, None));
        } else {
            assert_approved(&document, &jwks);
            charged_count += 1;
        }
    }
    let account: serde_json::Value = up.desk.fetch_json("/v1/account").await;
    assert_eq!(account["held_count"], 0);
    assert_eq!(account["charged_count"], charged_count);
    assert_eq!(account["refunded_count"], 1 + JOB_COUNT - charged_count);
    assert_approved(
        &up.desk.run_check("new", &build_request("new")).await,
        &jwks,
    );
}

#[tokio::test]
async fn a_shard_with_missing_replicas_resumes_only_after_a_declared_recovery() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas: Vec<NodeId> = (0..5)
        .map(|index| parse_node(&format!("ledger:0:{index}")))
        .collect();
    let finished = desk.run_check("finished", &build_request("finished")).await;
    // A listing commits an entry, which certifies the decision.
    desk.fetch_json::<serde_json::Value>("/v1/checks").await;
    for &replica in &replicas {
        cluster.kill_process(replica).unwrap();
    }
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(3)).await;

    for &replica in &replicas[..3] {
        let admin_url = cluster.get_process(replica).unwrap().admin_url;
        assert_ne!(fetch_readiness(&admin_url).await, Some(true));
    }
    let (directory, mut ends) = (cluster.get_directory(), Vec::new());
    for (index, &replica) in (0..3).zip(&replicas) {
        cluster.stop_process(replica).await;
        let output = run_successfully(
            directory,
            &format!("ledger inspect --config ledger-0-{index}/node.toml"),
        )
        .await;
        let words = output.lines().nth(1).unwrap().split([' ', ',']);
        ends.push((
            Vec::from_iter(words.filter_map(|word| word.parse::<u64>().ok())),
            index,
        ));
    }
    back_up_replica(&cluster, 0, ends.iter().max().unwrap().1, "backup").await;
    let consent = "ledger consent --config ledger-0-0/node.toml --backup backup";
    for (arguments, expected_parts) in [
        (
            "--output consent.json",
            ["loses every job", "--accept-data-loss"],
        ),
        (
            "--output consent.json --accept-data-loss --data-directory missing",
            ["missing does not exist", "--data-directory"],
        ),
        (
            "--output missing/consent.json --accept-data-loss",
            ["cannot create", "consent.json"],
        ),
    ] {
        assert_refused(
            directory,
            &format!("{consent} {arguments}"),
            &expected_parts,
        )
        .await;
    }
    let force = "ledger force-recovery --config ledger-0-0/node.toml --accept-data-loss";
    assert_refused(directory, force, &["ledger consent"]).await;
    restore_shard(directory, 0, "backup", [0, 1, 2]).await;
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(desk.wait_until_terminal(finished.job_id).await, finished);
    assert_approved(
        &desk.run_check("new", &build_request("new")).await,
        &desk.fetch_jwks().await,
    );
}

#[tokio::test]
async fn recovery_from_older_disks_loses_only_the_old_jobs() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = build_small_options();
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let jwks = desk.fetch_jwks().await;
    let run_checks = async |prefix: &str| {
        for index in 0..JOB_COUNT {
            let key = format!("{prefix}-{index}");
            let document = desk.run_check(&key, &build_request(&key)).await;
            assert_approved(&document, &jwks);
            let has_callback = async || !webhook.list_callbacks(document.job_id).is_empty();
            wait_until("the job has its callback", has_callback).await;
        }
    };
    run_checks("kept").await;
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    for &replica in &replicas[..2] {
        cluster.kill_process(replica).unwrap();
    }
    run_checks("lost").await;
    back_up_replica(&cluster, 0, 1, "backup").await;
    recover_shard(&cluster, 0, "backup").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    run_checks("new").await;
}

#[tokio::test]
async fn a_declared_recovery_does_not_apply_to_a_later_outage() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    let (rolled_back, holders) = (replicas[0], &replicas[3..]);
    cluster.stop_process(rolled_back).await;
    back_up_replica(&cluster, 0, 0, "copy").await;
    recover_shard(&cluster, 0, "copy").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();

    // A paused process is a consistent source for the backup.
    let directory = cluster.get_process(rolled_back).unwrap().data_directory;
    let backup = workspace.join("backup");
    cluster.pause_process(rolled_back).unwrap();
    let mut copy = tokio::process::Command::new("cp");
    let status = copy.arg("-a").args([&directory, &backup]).status().await;
    assert!(status.unwrap().success());
    cluster.signal_process(rolled_back, Signal::CONT).unwrap();

    for &replica in &replicas[1..3] {
        cluster.kill_process(replica).unwrap();
    }
    let finished = desk.run_check("finished", &build_request("finished")).await;
    for &replica in holders.iter().chain([&rolled_back]) {
        cluster.kill_process(replica).unwrap();
    }
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&backup, &directory).unwrap();
    for &replica in &replicas[..3] {
        cluster.spawn_process(replica).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    let admin_url = cluster.get_process(rolled_back).unwrap().admin_url;
    assert_ne!(fetch_readiness(&admin_url).await, Some(true));

    for &replica in holders {
        cluster.spawn_process(replica).unwrap();
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(desk.wait_until_terminal(finished.job_id).await, finished);
}

const EXCLUSION_METRIC: &str = "bulwark_ledger_has_excluded_replica";

#[tokio::test]
async fn four_replicas_resume_while_the_fifth_stays_down() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let replicas: [NodeId; 5] =
        std::array::from_fn(|index| parse_node(&format!("ledger:0:{index}")));
    let [terminated, wiped, running, _, absent] = replicas;
    let read_exclusion = async || fetch_metric(&cluster, running, EXCLUSION_METRIC).await;

    cluster.kill_process(absent).unwrap();
    wait_until("the replica is excluded", async || {
        read_exclusion().await == 1.0
    })
    .await;
    let finished = desk.run_check("finished", &build_request("finished")).await;

    cluster.stop_process(terminated).await;
    cluster.kill_process(wiped).unwrap();
    std::fs::remove_dir_all(workspace.join("cluster/ledger-0-1/data")).unwrap();
    for replica in [terminated, wiped] {
        cluster.spawn_process(replica).unwrap();
    }
    for replica in [terminated, wiped] {
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    assert_eq!(desk.wait_until_terminal(finished.job_id).await, finished);
    let document = desk.run_check("new", &build_request("new")).await;
    assert_approved(&document, &desk.fetch_jwks().await);

    cluster.spawn_process(absent).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_until("the replica counts again", async || {
        read_exclusion().await == 0.0
    })
    .await;
}

#[tokio::test]
async fn four_replicas_that_include_the_excluded_one_serve() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let [dead, restarted, running, _, paused] =
        [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    cluster.pause_process(paused).unwrap();
    wait_until("the replica is excluded", async || {
        fetch_metric(&cluster, running, EXCLUSION_METRIC).await == 1.0
    })
    .await;
    let finished = desk.run_check("finished", &build_request("finished")).await;

    cluster.kill_process(dead).unwrap();
    cluster.kill_process(restarted).unwrap();
    cluster.signal_process(paused, Signal::CONT).unwrap();
    cluster.spawn_process(restarted).unwrap();
    (cluster.wait_until_process_ready(restarted, TIMEOUT).await).unwrap();
    assert_eq!(desk.wait_until_terminal(finished.job_id).await, finished);
    let document = desk.run_check("new", &build_request("new")).await;
    assert_approved(&document, &desk.fetch_jwks().await);
}
