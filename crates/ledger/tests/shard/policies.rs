//! Which version of a policy is in force, and which jobs it admits.

use std::{sync::Arc, time::Duration};

use bulwark_messages::{
    heartbeat::Heartbeat,
    ledger_api::{BankRequest, LedgerRequest, PolicyStatus},
};
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    policy::{DEFAULT_POLICY_NAME, Policy, PolicyFile, PolicySet},
};
use futures::future::join_all;
use tokio::time::Instant;

use crate::support::{REPLICA_INDEXES, client::Client, wait_until};

const BANK_COUNT: u16 = 10;

fn build_policy(version: u32) -> Policy {
    let file = PolicyFile {
        version,
        ..PolicyFile::default()
    };
    Policy::new(file).expect("a valid policy")
}

fn install_versions(client: &Client, versions: &[u32]) {
    let mut policies = PolicySet::default();
    for &version in versions {
        policies
            .insert(build_policy(version))
            .expect("distinct versions");
    }
    client.shard.view.write().policies = Arc::new(policies);
}

/// Reports `get_versions` of each bank, and returns the status of the policy afterwards.
async fn report_versions(client: &Client, get_versions: impl Fn(u16) -> Vec<u32>) -> PolicyStatus {
    for bank in 0..BANK_COUNT {
        let digests = get_versions(bank)
            .into_iter()
            .map(|version| (build_policy(version).digest, DEFAULT_POLICY_NAME.into()));
        client
            .call_as_bank(BankId(bank), BankRequest::ReportPolicies(digests.collect()))
            .await;
    }
    client.get_directory().await.policies[DEFAULT_POLICY_NAME].clone()
}

/// Returns whether the ledger rejects a job under `version` as replaced.
async fn is_replaced(client: &Client, version: u32) -> bool {
    is_replaced_in_scope(client, version, false).await
}

async fn is_replaced_in_scope(client: &Client, version: u32, is_consortium_wide: bool) -> bool {
    let policy = build_policy(version);
    let mut job = client.build_job(version.into(), 60_000).await;
    job.header.policy_digest = policy.digest;
    let subject = job.header.subject.as_mut().expect("a subject");
    (subject.policy, subject.consortium_wide) = (policy.get_id(), is_consortium_wide);
    if is_consortium_wide {
        job.header.contributors = (0..BANK_COUNT).map(BankId).collect();
    }
    // Without inputs the job is never saved, so no later request is a retry.
    job.contributions.clear();
    client.expect_rejection(job).await.contains("replaced")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn version_comes_into_force_with_the_last_approval_and_never_decreases() {
    let client = Client::create().await;
    install_versions(&client, &[1, 2]);
    assert!(is_replaced(&client, 1).await);
    assert_eq!(
        client.get_directory().await.policies[DEFAULT_POLICY_NAME].version,
        2
    );
    assert!(is_replaced(&client, 1).await);

    // Bank 0 takes no part in the policy, and bank 1 approves last.
    install_versions(&client, &[1, 2, 3]);
    let get_versions = |bank, last_version| match bank {
        0 => vec![],
        1 => vec![last_version],
        _ => vec![2, 3],
    };
    wait_until(async || {
        let status = report_versions(&client, |bank| get_versions(bank, 2)).await;
        assert_eq!(status.version, 2);
        (status.awaited_banks[&3] == [BankId(1)]).then_some(())
    })
    .await;
    assert!(!is_replaced(&client, 2).await);
    wait_until(async || {
        let status = report_versions(&client, |bank| get_versions(bank, 3)).await;
        (status.version == 3).then_some(())
    })
    .await;

    // Replicas that have lost the file admit no job under the former version after its grace period.
    install_versions(&client, &[2]);
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.unwrap();
        client.shard.start_replica(index).await;
        client.shard.wait_for_voters().await;
    }
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 3);
    wait_until(async || is_replaced(&client, 2).await.then_some(())).await;
    // A consortium-wide check can still be collecting.
    install_versions(&client, &[1, 2]);
    assert!(!is_replaced_in_scope(&client, 2, true).await);
    assert!(is_replaced_in_scope(&client, 1, true).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn job_with_an_invalid_subject_is_rejected() {
    let client = Client::create().await;
    let job = client.build_job(0, 60_000).await;
    let mut subjects = [(); 3].map(|()| job.header.subject.clone());
    subjects[0] = None;
    subjects[1]
        .as_mut()
        .unwrap()
        .missing_contributors
        .push(BankId(7));
    subjects[2].as_mut().unwrap().policy.version += 1;
    for (subject, expected) in
        subjects
            .into_iter()
            .zip(["no commitments", "missing_contributors", "policy_directory"])
    {
        let mut job = job.clone();
        job.header.subject = subject;
        let reason = client.expect_rejection(job).await;
        assert!(reason.contains(expected), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwritten_file_of_the_leader_does_not_come_into_force() {
    let client = Client::create().await;
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
    install_versions(&client, &[3]);
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_agent_without_a_report_is_awaited() {
    let client = Client::create().await;
    let agent = AgentId {
        bank: BankId(1),
        index: 1,
    };
    client.shard.add_agent(agent.bank);
    client.get_directory().await;
    let send_heartbeats = async {
        loop {
            let request = LedgerRequest::Bank(
                Default::default(),
                BankRequest::Heartbeat(Heartbeat::default()),
            );
            client
                .shard
                .send_request(NodeId::Agent(agent), request)
                .await;
        }
    };
    let roll_out_version = async {
        report_versions(&client, |_| vec![2, 3]).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        install_versions(&client, &[2, 3]);
        report_versions(&client, |_| vec![2, 3]).await
    };
    tokio::select! {
        () = send_heartbeats => {}
        status = roll_out_version => assert_eq!(status.version, 2),
    }
}

pub async fn restart_shard(client: &Client, is_restore: bool) {
    for index in REPLICA_INDEXES {
        client
            .shard
            .stop_replica(index)
            .await
            .expect("a clean stop");
        if is_restore {
            bulwark_consensus::record_data_loss(&client.shard.get_directory(index))
                .expect("a writable directory");
        }
    }
    join_all(REPLICA_INDEXES.map(|index| client.shard.start_replica(index))).await;
}

/// Has `bank` report that it has seen `version` in force, and returns the version in force afterwards.
async fn report_seen_version(client: &Client, bank: u16, version: u32) -> u32 {
    let report = BankRequest::ReportVersionsInForce([(DEFAULT_POLICY_NAME.into(), version)].into());
    client.call_as_bank(BankId(bank), report).await;
    client.get_directory().await.policies[DEFAULT_POLICY_NAME].version
}

/// Has all banks but bank 1 report only `version`, and returns the version in force afterwards.
async fn roll_out_version(client: &Client, version: u32, duration_seconds: u64) -> u32 {
    let deadline = Instant::now() + Duration::from_secs(duration_seconds);
    while Instant::now() < deadline {
        for bank in (0..BANK_COUNT).filter(|&bank| bank != 1) {
            let report = BankRequest::ReportPolicies(vec![(
                build_policy(version).digest,
                DEFAULT_POLICY_NAME.into(),
            )]);
            client.call_as_bank(BankId(bank), report).await;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    client.get_directory().await.policies[DEFAULT_POLICY_NAME].version
}

/// Bank 1 is down during two rollouts, in which the other banks lack the version in force. Bank 0
/// falsely reports each new version as lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollout_that_no_recovery_has_lost_awaits_a_bank_that_is_down() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
    restart_shard(&client, true).await;

    // The last report of bank 1 shows that it never approved version 3.
    install_versions(&client, &[2, 3, 4]);
    client.get_directory().await;
    let read_term = || {
        let get_term = |index| client.shard.get_replica(index).watch_status().borrow().term;
        REPLICA_INDEXES.map(get_term).max()
    };
    let term = read_term();
    report_versions(&client, |_| vec![2]).await;
    report_seen_version(&client, 0, 3).await;
    let version = roll_out_version(&client, 3, 7).await;
    // On a loaded host, an election can discard that report.
    assert!(version == 2 || read_term() != term);
    wait_until(async || (report_versions(&client, |_| vec![3]).await.version == 3).then_some(()))
        .await;

    // A new leader has no report, but version 3 came into force after the restore.
    restart_shard(&client, false).await;
    client.get_directory().await;
    report_seen_version(&client, 0, 4).await;
    assert_eq!(roll_out_version(&client, 4, 4).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_rollout_after_a_restore_awaits_a_bank_that_is_down_throughout() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
    restart_shard(&client, true).await;
    client.shard.wait_for_voters().await;
    assert_eq!(roll_out_version(&client, 2, 2).await, 2);

    // The next leader has the confirmation from the log.
    restart_shard(&client, false).await;
    install_versions(&client, &[2, 3]);
    client.get_directory().await;
    report_seen_version(&client, 0, 3).await;
    assert_eq!(roll_out_version(&client, 3, 4).await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_from_before_a_policy_puts_no_unapproved_version_in_force() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    install_versions(&client, &[2, 3]);
    restart_shard(&client, true).await;
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
    wait_until(async || {
        (report_versions(&client, |_| vec![2, 3]).await.version == 3).then_some(())
    })
    .await;
}

/// Returns a shard that was restored with version 2 in force, and that has the files of `versions`.
async fn create_restored_shard(versions: &[u32]) -> Client {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 2);
    install_versions(&client, versions);
    restart_shard(&client, true).await;
    client.shard.wait_for_voters().await;
    client
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollout_that_spans_a_restore_awaits_a_bank_that_is_down_throughout() {
    let client = create_restored_shard(&[2, 3]).await;
    assert_eq!(roll_out_version(&client, 3, 4).await, 2);

    // Beside those approvals, one witness shows that the rollout had ended.
    wait_until(async || {
        report_seen_version(&client, 0, 3).await;
        (roll_out_version(&client, 3, 1).await == 3).then_some(())
    })
    .await;
}

/// Neither the replicas nor the running agents have version 4, as after their replacement.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_witnesses_restore_a_lost_version_without_a_grace_period() {
    let client = create_restored_shard(&[2]).await;
    report_versions(&client, |_| vec![2]).await;
    assert_eq!(report_seen_version(&client, 0, 9).await, 2);
    assert_eq!(report_seen_version(&client, 1, 9).await, 2);
    // An election discards the reports.
    let version = wait_until(async || {
        report_seen_version(&client, 0, 9).await;
        report_seen_version(&client, 1, 9).await;
        Some(report_seen_version(&client, 2, 4).await).filter(|&version| version != 2)
    })
    .await;
    assert_eq!(version, 4);
    assert!(is_replaced_in_scope(&client, 2, true).await);
}

/// The witnesses have seen version 3 in another shard.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollout_after_a_restore_has_a_grace_period_if_another_shard_completes_it_first() {
    let client = create_restored_shard(&[2]).await;
    assert_eq!(roll_out_version(&client, 2, 2).await, 2);
    install_versions(&client, &[2, 3]);
    wait_until(async || {
        let versions = join_all((1..4).map(|bank| report_seen_version(&client, bank, 3))).await;
        versions.contains(&3).then_some(())
    })
    .await;
    assert!(!is_replaced_in_scope(&client, 2, true).await);
}

/// See `journal/bug-restore-lowers-policy-version.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "restore-lowers-policy-version: the replaced version is admitted")]
async fn restored_shard_admits_no_replaced_version_before_the_first_reports() {
    let client = create_restored_shard(&[2, 3]).await;
    let is_rejected = is_replaced(&client, 2).await;
    wait_until(async || {
        let versions = join_all((1..4).map(|bank| report_seen_version(&client, bank, 3))).await;
        versions.contains(&3).then_some(())
    })
    .await;
    assert!(
        is_rejected,
        "restore-lowers-policy-version: the replaced version is admitted"
    );
}
