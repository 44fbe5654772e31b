//! Which version of a policy is in force, and which jobs it admits.

use std::sync::Arc;

use bulwark_messages::{
    heartbeat::Heartbeat,
    ledger_api::{BankRequest, BankResponse, LedgerRequest, LedgerResponse, PolicyStatus},
};
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    policy::{DEFAULT_POLICY_NAME, Policy, PolicyFile, PolicySet},
    record::ActivePolicy,
};
use futures::future::join_all;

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

fn activate_version(client: &Client, version: u32) {
    client.shard.install_revision(|_, record| {
        let revision = record.revision;
        (record.policies).insert(
            DEFAULT_POLICY_NAME.into(),
            ActivePolicy { version, revision },
        );
    });
}

/// Returns whether the ledger accepts `version` as that of a job.
async fn is_admitted(client: &Client, version: u32, is_consortium_wide: bool) -> bool {
    let policy = build_policy(version);
    let mut job = client.build_job(version.into(), 60_000).await;
    job.header.policy_digest = policy.digest;
    let subject = job.header.subject.as_mut().expect("a subject");
    (subject.policy, subject.consortium_wide) = (policy.get_id(), is_consortium_wide);
    if is_consortium_wide {
        job.header.contributors = (0..BANK_COUNT).map(BankId).collect();
        job.borrower.wrapped_keys = job.borrower.wrapped_keys.repeat(2);
    }
    // A valid job that is too late gets 429 and is never saved, so no later request is a retry.
    job.header.deadline = job.header.deadline.subtract_ms(60_000);
    let request = LedgerRequest::Bank(Default::default(), BankRequest::SubmitCheck(job.into()));
    match (client
        .shard
        .send_request(NodeId::Agent(BankId(0).into()), request))
    .await
    {
        LedgerResponse::Bank(BankResponse::Overloaded { .. }) => true,
        LedgerResponse::Rejected(reason) if reason.contains("policy") => false,
        response => panic!("{response:?}"),
    }
}

async fn list_admitted_versions(client: &Client, is_consortium_wide: bool) -> Vec<u32> {
    let check_version = async |version| {
        is_admitted(client, version, is_consortium_wide)
            .await
            .then_some(version)
    };
    join_all((1..=4).map(check_version))
        .await
        .into_iter()
        .flatten()
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn version_comes_into_force_with_the_record_and_not_with_the_approvals() {
    let client = Client::create().await;
    install_versions(&client, &[1, 2, 3, 4]);
    // Bank 0 takes no part in the policy, and bank 1 approves last.
    for (last_version, awaited_banks) in [(2, vec![BankId(1)]), (3, vec![])] {
        let get_versions = |bank| match bank {
            0 => vec![],
            1 => vec![last_version],
            _ => vec![2, 3],
        };
        wait_until(async || {
            let status = report_versions(&client, get_versions).await;
            assert_eq!(status.version, 2);
            (status.awaited_banks[&3] == awaited_banks).then_some(())
        })
        .await;
    }
    assert_eq!(list_admitted_versions(&client, false).await, [2]);
    activate_version(&client, 3);
    // A consortium-wide check under version 2 can still be collecting.
    assert_eq!(list_admitted_versions(&client, true).await, [2, 3]);

    install_versions(&client, &[2]);
    assert_eq!(report_versions(&client, |_| vec![2]).await.version, 3);
    wait_until(async || (!is_admitted(&client, 2, false).await).then_some(())).await;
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
        install_versions(&client, &[2, 3]);
        report_versions(&client, |_| vec![2, 3]).await
    };
    tokio::select! {
        () = send_heartbeats => {}
        status = roll_out_version => assert_eq!(status.awaited_banks[&3], [agent.bank]),
    }
}

pub async fn restart_shard(client: &Client, is_restore: bool) {
    for index in REPLICA_INDEXES {
        client
            .shard
            .stop_replica(index)
            .await
            .expect("a clean stop");
    }
    if is_restore {
        client.shard.declare_recovery(4).await;
    }
    join_all(REPLICA_INDEXES.map(|index| client.shard.start_replica(index))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_shard_admits_no_replaced_version_and_gives_the_next_rollout_its_grace_period() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    install_versions(&client, &[1, 2, 3, 4]);
    assert_eq!(list_admitted_versions(&client, true).await, [2]);
    activate_version(&client, 3);
    restart_shard(&client, true).await;
    assert_eq!(list_admitted_versions(&client, true).await, [3]);
    activate_version(&client, 4);
    assert_eq!(list_admitted_versions(&client, true).await, [3, 4]);
}
