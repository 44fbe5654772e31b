//! What a contributor learns about the use of its contributions.

use bulwark_ledger::testing::build_job_id;
use bulwark_messages::batch_api::{CheckSubmission, Vote};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, ContributionSpan,
    ContributionUse::{self, *},
    HistoryBounds,
};
use bulwark_types::{ids::BankId, time::Timestamp};

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client, expect_variant},
    wait_until,
};

pub const CONTRIBUTOR: BankId = BankId(1);
const OUTSIDER: BankId = BankId(9);
const TIMEOUT_MS: u32 = 1500;

fn build_span(number: u64, since: Timestamp, last_deadline: Timestamp) -> ContributionSpan {
    ContributionSpan {
        job_id: build_job_id(number),
        since,
        last_deadline,
        attempt: 0,
        request_tag: None,
        recovery_id: None,
    }
}

async fn check_span(client: &Client, bank: BankId, span: ContributionSpan) -> ContributionUse {
    let request = BankRequest::CheckContributions {
        submitter: BANK,
        spans: vec![span],
    };
    let response = client.call_as_bank(bank, request).await;
    expect_variant!(response, BankResponse::ContributionUses)[0]
}

pub async fn wait_for_answer(
    client: &Client,
    bank: BankId,
    span: ContributionSpan,
) -> ContributionUse {
    let get_answer = async || Some(check_span(client, bank, span).await).filter(|&u| u != Pending);
    wait_until(get_answer).await
}

async fn get_history_bounds(client: &Client) -> HistoryBounds {
    let response =
        (client.call_as_bank(CONTRIBUTOR, BankRequest::GetHistoryBounds(client.shard.id))).await;
    expect_variant!(response, BankResponse::HistoryBounds)
}

/// Runs `operation` on three replicas, and recovers the shard from the other two.
async fn lose_in_recovery<T>(client: &Client, operation: impl Future<Output = T>) -> T {
    let shard = &client.shard;
    shard.wait_for_voters().await;
    for index in 0..2 {
        assert_eq!(shard.stop_replica(index).await, Ok(()));
    }
    let output = operation.await;
    for index in 2..5 {
        assert_eq!(shard.stop_replica(index).await, Ok(()));
    }
    shard.declare_recovery(1).await;
    for index in REPLICA_INDEXES {
        shard.start_replica(index).await;
    }
    output
}

/// Submits job `number`, which is leased at once and then expires.
async fn submit_leased_job(client: &Client, number: u64) -> ContributionSpan {
    let since = client.get_directory().await.ledger_time;
    let header = client.submit_job(number, TIMEOUT_MS).await.header;
    ContributionSpan {
        job_id: header.get_submission_id(),
        request_tag: Some(header.request_digest.into()),
        ..build_span(number, since, header.deadline)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn contribution_is_unused_only_after_its_deadline_and_without_a_lease() {
    let client = Client::create().await;
    let leased = submit_leased_job(&client, 0).await;
    let absent = build_span(1, leased.since, leased.last_deadline);
    for span in [leased, absent] {
        let open_span = ContributionSpan {
            last_deadline: span.since.add_ms(600_000),
            ..span
        };
        assert_eq!(check_span(&client, CONTRIBUTOR, open_span).await, Pending);
    }
    let later_retry = ContributionSpan {
        since: leased.last_deadline.add_ms(1),
        last_deadline: leased.last_deadline.add_ms(2),
        ..leased
    };
    let mut other_request = leased;
    other_request.request_tag.as_mut().unwrap().0[0] ^= 1;
    for (bank, span, expected) in [
        (CONTRIBUTOR, other_request, Unused),
        (CONTRIBUTOR, leased, PossiblyUsed),
        (CONTRIBUTOR, absent, Unused),
        (CONTRIBUTOR, later_retry, Unused),
        (OUTSIDER, leased, Unused),
    ] {
        assert_eq!(wait_for_answer(&client, bank, span).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn check_that_one_bank_refuses_leaves_the_other_contributions_unused() {
    let client = Client::create().await;
    let refuse_rows = |vote: &mut Vote| vote.input_digest = None;
    (client.shard.batch_network.vote_edits.lock()).insert(BankId(2).into(), refuse_rows);
    let since = client.get_directory().await.ledger_time;
    let job = client.build_job(0, 3000).await;
    let response = client.submit_until_decided(&job).await;
    assert!(matches!(
        response,
        BankResponse::ContributorFailed(BankId(2), _)
    ));
    let span = ContributionSpan {
        job_id: job.header.get_submission_id(),
        ..build_span(0, since, job.header.deadline)
    };
    assert_eq!(wait_for_answer(&client, CONTRIBUTOR, span).await, Unused);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absence_proves_nothing_across_retention() {
    let client = Client::create().await;
    let leased = submit_leased_job(&client, 0).await;
    client.shard.set_retention(Some(1));
    wait_until(async || {
        client.send_report(Vec::new()).await;
        (client.acknowledge_callbacks(BANK, &client.list_callback_ids(BANK).await)).await;
        matches!(client.get_job(BANK, 0, 0).await, BankResponse::NotFound).then_some(())
    })
    .await;
    let answer = wait_for_answer(&client, CONTRIBUTOR, leased).await;
    assert_eq!(answer, PossiblyUsed);
    let bounds = get_history_bounds(&client).await;
    assert!(bounds.complete_since > leased.since && bounds.retention_ms == Some(1000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absence_is_proof_across_a_restart_and_none_across_a_recovery() {
    let client = Client::create().await;
    let shard = &client.shard;
    let start_time = client.get_directory().await.ledger_time;
    shard.wait_for_voters().await;
    for index in REPLICA_INDEXES {
        assert_eq!(shard.stop_replica(index).await, Ok(()));
    }
    for index in REPLICA_INDEXES {
        shard.start_replica(index).await;
    }
    let absent = build_span(1, start_time, start_time.add_ms(1));
    assert_eq!(wait_for_answer(&client, CONTRIBUTOR, absent).await, Unused);

    let lost = lose_in_recovery(&client, submit_leased_job(&client, 0)).await;
    let answer = wait_for_answer(&client, CONTRIBUTOR, lost).await;
    assert_eq!(answer, PossiblyUsed);
    let job = client.get_job(BANK, 0, 0).await;
    assert!(matches!(job, BankResponse::NotFound));
    let now = client.get_directory().await.ledger_time;
    let new_span = build_span(1, now, now.add_ms(1));
    assert_eq!(
        wait_for_answer(&client, CONTRIBUTOR, new_span).await,
        Unused
    );
}

/// If the clocks had stepped forward after the backup, the lost jobs' times follow that of the recovery.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absence_proves_nothing_about_another_recovery_id_at_any_time() {
    let client = Client::create().await;
    lose_in_recovery(&client, async {}).await;
    let response = client
        .call_as_bank(BANK, BankRequest::GetShardSummary)
        .await;
    let recovery_id = expect_variant!(response, BankResponse::ShardSummary).recovery_id;
    let now = client.get_directory().await.ledger_time;
    for (recovery_id, expected) in [(0, PossiblyUsed), (recovery_id, Unused)] {
        let span = ContributionSpan {
            recovery_id: Some(recovery_id),
            ..build_span(1, now, now.add_ms(1))
        };
        assert_eq!(wait_for_answer(&client, CONTRIBUTOR, span).await, expected);
    }
}

/// A contributor charges a unit for each recovery ID. See `journal/bugs/one-unit-buys-two-verdicts.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_job_is_admitted_again_only_with_votes_for_the_new_recovery_id() {
    let client = Client::create().await;
    let run_job = async |job: &CheckSubmission| {
        expect_variant!(client.submit_until_decided(job).await, BankResponse::Job);
        client.list_leases().await[0].lease.header.id.recovery_id
    };
    let job = client.build_job(0, 60_000).await;
    let former_id = lose_in_recovery(&client, run_job(&job)).await;
    let request = BankRequest::FindSubmission {
        submission_id: job.header.get_submission_id(),
        route_revision: 0,
    };
    let response = client.call_as_bank(BANK, request).await;
    assert!(matches!(response, BankResponse::NotFound));
    wait_until(async || {
        client.claim_coordinator().await;
        client.send_report(Vec::new()).await;
        client.get_directory().await.groups[0]
            .is_available
            .then_some(())
    })
    .await;
    // The same request would give its job ID a second result.
    let reason = client.expect_rejection(job.clone()).await;
    assert!(reason.contains("precede a recovery"), "{reason}");
    let repeat = client.build_job(0, 60_000).await;
    assert_ne!(run_job(&repeat).await, former_id);
}
