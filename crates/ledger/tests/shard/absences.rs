//! The leader alone decides which banks a check lacks. `bulwark-sequencer` tests the rules.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason},
    batch_api::{RowFailure, Vote},
    heartbeat::Heartbeat,
    ledger_api::{BankRequest, BankResponse},
};
use bulwark_types::{
    batch::RowSet,
    ids::{AgentId, BankId},
    record::MemberRole,
};

use crate::support::client::{BANK, Client, expect_variant};

const MISSING_BANK: BankId = BankId(7);

fn report_outage(vote: &mut Vote) {
    let failure = ContributionFailure {
        reason: ContributionFailureReason::SourceUnavailable,
        detail: String::new(),
        retry_delay: None,
    };
    vote.failures = vec![(RowSet(1), RowFailure::Unavailable(failure))];
}

fn start_outage(client: &Client, agent: AgentId) {
    (client.shard.batch_network.vote_edits.lock()).insert(agent, report_outage);
}

async fn list_missing_banks(client: &Client, number: u64) -> Vec<BankId> {
    let record = client.submit_check(number, 60_000).await;
    client.run_jobs(0..0).await;
    record.header.get_missing_contributors().to_vec()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submitter_cannot_declare_a_bank_missing() {
    let client = Client::create().await;
    for bank in [MISSING_BANK, BANK] {
        let mut job = Arc::unwrap_or_clone(client.build_submission(0, 60_000).await);
        job.header.set_missing_contributors(vec![bank]);
        let reason = client.expect_rejection(job).await;
        assert!(reason.contains("missing_contributors"), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_is_missing_only_if_each_of_its_agents_has_an_outage() {
    let client = Client::create().await;
    client.shard.add_agent(MISSING_BANK);
    for (index, expected) in [(0, &[][..]), (1, &[MISSING_BANK])] {
        let bank = MISSING_BANK;
        start_outage(&client, AgentId { bank, index });
        assert_eq!(list_missing_banks(&client, index.into()).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reported_delay_is_listed_and_omits_no_bank_that_votes() {
    let client = Client::create().await;
    let heartbeat = BankRequest::Heartbeat(Heartbeat {
        contribution_delay_ms: 50_000,
        ..Heartbeat::default()
    });
    let response = client.call_as_bank(MISSING_BANK, heartbeat).await;
    let delays =
        BTreeMap::from_iter(expect_variant!(response, BankResponse::Heartbeat).late_agents);
    assert!(delays[&MISSING_BANK.into()] >= 50_000);
    assert_eq!(list_missing_banks(&client, 0).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consortium_wide_job_asks_every_member_and_lacks_at_most_a_tenth() {
    let client = Client::create().await;
    let mut job = client.build_job(0, 60_000).await;
    (job.header.subject.as_mut().expect("a subject")).consortium_wide = true;
    let reason = client.expect_rejection(job).await;
    assert!(reason.contains("must ask the 10 banks"), "{reason}");

    for bank in [MISSING_BANK, BankId(8)] {
        start_outage(&client, bank.into());
    }
    let job = client.build_submission(0, 60_000).await;
    let response = client.submit_until_decided(&job).await;
    assert!(
        matches!(response, BankResponse::ContributorFailed(..)),
        "{response:?}"
    );

    client.shard.install_revision(|topology, _| {
        topology.settings.require_consortium_wide = Some(true);
    });
    let reason = client
        .expect_rejection(client.build_job(0, 60_000).await)
        .await;
    assert!(reason.contains("require_consortium_wide"), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn just_activated_bank_is_not_missing() {
    let client = Client::create().await;
    for (number, role) in [(0, MemberRole::Inactive), (1, MemberRole::Lender)] {
        (client.shard).install_revision(|_, record| record.set_role(MISSING_BANK, role));
        // A submission logs the revision.
        client.run_jobs(number..number + 1).await;
    }
    assert_eq!(list_missing_banks(&client, 2).await, []);
}
