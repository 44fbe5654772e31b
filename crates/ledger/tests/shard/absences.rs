//! The ledger admits a job without a bank only on that bank's statement, or on its own measurement.

use std::collections::BTreeMap;

use bulwark_ledger::testing::apply_default_policy;
use bulwark_messages::{
    heartbeat::Heartbeat,
    ledger_api::{BankRequest, BankResponse, LedgerResponse},
};
use bulwark_sealing::testing::TestCluster;
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    job::Job,
    outage::OutageStatement,
    record::MemberRole,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::support::{
    client::{BANK, Client, expect_variant},
    wait_until,
};

const MISSING_BANK: BankId = BankId(7);

/// Returns a consortium-wide job that asks the first `asked_count` banks, and lacks `missing_banks`.
async fn build_job(
    client: &Client,
    number: u64,
    asked_count: u16,
    missing_banks: &[BankId],
) -> Job {
    let mut job = client.build_job(number, 60_000).await;
    job.header.contributors = (0..asked_count).map(BankId).collect();
    (job.header.subject.as_mut().expect("a subject")).consortium_wide = true;
    job.header.set_missing_contributors(missing_banks.to_vec());
    job.contributions = vec![job.application.clone(); job.header.contributors.len()];
    apply_default_policy(job)
}

/// Returns whether the job is admitted. Otherwise [`MISSING_BANK`] must be the reason.
async fn is_admitted(client: &Client, job: &Job, statement: Option<OutageStatement>) -> bool {
    let statements = BTreeMap::from_iter(statement.map(|statement| (MISSING_BANK, statement)));
    wait_until(async || {
        client.send_report(Vec::new()).await;
        let response = client.shard.submit_job(BANK, job, &statements).await;
        match expect_variant!(response, LedgerResponse::Bank) {
            BankResponse::Overloaded { .. } => None,
            BankResponse::Job(_) => Some(true),
            response => {
                let banks = expect_variant!(response, BankResponse::UnconfirmedAbsences);
                assert_eq!(banks, [MISSING_BANK]);
                Some(false)
            }
        }
    })
    .await
}

async fn assert_rejected(client: &Client, job: Job, expected: &str) {
    let reason = client.expect_rejection(job).await;
    assert!(reason.contains(expected), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submitter_cannot_declare_a_bank_missing() {
    let client = Client::create().await;
    let secrets = TestCluster::new(10, 2, &mut ChaCha8Rng::seed_from_u64(0)).secrets;
    let sign = |signer: BankId, job: &Job| {
        let secret = &secrets[&NodeId::Agent(signer.into())];
        Some(OutageStatement::sign(
            MISSING_BANK.into(),
            secret,
            &job.header,
        ))
    };
    let job = build_job(&client, 0, 10, &[MISSING_BANK]).await;
    let other_job = build_job(&client, 1, 10, &[MISSING_BANK]).await;
    for statement in [None, sign(BANK, &job), sign(MISSING_BANK, &other_job)] {
        assert!(!is_admitted(&client, &job, statement).await);
    }
    let response = client.submit_as_bank(BANK, job.clone());
    expect_variant!(response.await, BankResponse::UnconfirmedAbsences);
    assert!(is_admitted(&client, &job, sign(MISSING_BANK, &job)).await);
    assert!(is_admitted(&client, &build_job(&client, 2, 10, &[BANK]).await, None).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_is_missing_only_if_each_of_its_agents_has_signed_or_is_late() {
    let client = Client::create().await;
    client.shard.add_agent(MISSING_BANK);
    let secrets = TestCluster::new(10, 2, &mut ChaCha8Rng::seed_from_u64(0)).secrets;
    let agents = [0, 1].map(|index| AgentId {
        bank: MISSING_BANK,
        index,
    });
    let sign = |job: &Job| {
        agents.map(|agent| {
            OutageStatement::sign(agent, &secrets[&NodeId::Agent(agents[0])], &job.header)
        })
    };
    let job = build_job(&client, 0, 10, &[MISSING_BANK]).await;
    let [first, second] = sign(&job);
    assert!(!is_admitted(&client, &job, Some(first.clone())).await);
    assert!(!is_admitted(&client, &job, Some(second.clone())).await);
    assert!(is_admitted(&client, &job, Some(first.merge(second))).await);

    let heartbeat = BankRequest::Heartbeat(Heartbeat {
        contribution_delay_ms: u32::MAX,
        ..Heartbeat::default()
    });
    client.call_as_bank(MISSING_BANK, heartbeat).await;
    let job = build_job(&client, 1, 10, &[MISSING_BANK]).await;
    let [first, second] = sign(&job);
    assert!(!is_admitted(&client, &job, None).await);
    assert!(!is_admitted(&client, &job, Some(first)).await);
    assert!(is_admitted(&client, &job, Some(second)).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absence_is_confirmed_only_while_the_delay_exceeds_the_collection_time() {
    let client = Client::create().await;
    for (number, (contribution_delay_ms, expected)) in
        (0..).zip([(5000, false), (40_000, true), (0, false)])
    {
        let heartbeat = BankRequest::Heartbeat(Heartbeat {
            contribution_delay_ms,
            ..Heartbeat::default()
        });
        let response = client.call_as_bank(MISSING_BANK, heartbeat).await;
        let delays =
            BTreeMap::from_iter(expect_variant!(response, BankResponse::Heartbeat).late_agents);
        assert!(delays.get(&MISSING_BANK.into()).unwrap_or(&0) >= &contribution_delay_ms);
        let job = build_job(&client, number, 10, &[MISSING_BANK]).await;
        assert_eq!(is_admitted(&client, &job, None).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consortium_wide_job_asks_every_member_and_lacks_at_most_a_tenth() {
    let client = Client::create().await;
    let job = build_job(&client, 0, 9, &[]).await;
    assert_rejected(&client, job, "must ask the 10 banks").await;
    let job = build_job(&client, 0, 10, &[BANK, MISSING_BANK]).await;
    assert_rejected(&client, job, "the limit for this job is 1").await;
    client.shard.install_revision(|topology, _| {
        topology.settings.require_consortium_wide = Some(true);
    });
    let job = client.build_job(0, 60_000).await;
    assert_rejected(&client, job, "require_consortium_wide").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submitter_cannot_declare_a_just_activated_bank_missing() {
    let client = Client::create().await;
    for (number, role) in [(0, MemberRole::Inactive), (1, MemberRole::Lender)] {
        (client.shard).install_revision(|_, record| record.set_role(MISSING_BANK, role));
        // A submission logs the revision.
        client.submit_job(number, 60_000).await;
    }
    let heartbeat = BankRequest::Heartbeat(Heartbeat::default());
    client.call_as_bank(MISSING_BANK, heartbeat).await;
    let job = build_job(&client, 2, 10, &[MISSING_BANK]).await;
    assert!(!is_admitted(&client, &job, None).await);
}
