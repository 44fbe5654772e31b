//! Batch leases between the leader and a group: the start, the results, and the proofs for refunds.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bulwark_ledger::testing::build_report;
use bulwark_messages::{
    batch_api::{CheckSubmission, MemberMessage},
    lease_api::LeaseShares,
    ledger_api::{
        BankRequest, BankResponse, ContributionSpan, ContributionUse::*, GroupRequest,
        GroupResponse, JobRecord, JobState, LedgerRequest, LedgerResponse, REPORT_INTERVAL_MS,
    },
};
use bulwark_types::{
    batch::{BatchLease, RowSet},
    ids::{BankId, FencingToken, NodeId, WorkerId},
};
use tokio::time::{sleep, timeout};

use crate::{
    contributions::{CONTRIBUTOR, wait_for_answer},
    policies::restart_shard,
    support::{
        REPLICA_INDEXES,
        client::{BANK, Client, WORKER, expect_variant},
        wait_until,
    },
};

/// Runs `test` while the group offers stock and renews nothing.
async fn run_with_group(test: impl AsyncFnOnce(&Client)) {
    let client = Client::create().await;
    let send_reports = async || -> Infallible {
        loop {
            client.send_report(Vec::new()).await;
            sleep(Duration::from_millis(REPORT_INTERVAL_MS)).await;
        }
    };
    tokio::select! {
        () = test(&client) => {}
        never = send_reports() => match never {},
    }
}

async fn wait_for_lease(client: &Client, after_token: FencingToken) -> Arc<BatchLease> {
    let request = GroupRequest::PollBatchLeases {
        term: 1,
        after_token,
        wait_ms: 0,
    };
    wait_until(async || {
        let response = client.call_as_worker(request.clone()).await;
        Some(
            expect_variant!(response, GroupResponse::BatchLeases)
                .leases
                .pop()?
                .lease,
        )
    })
    .await
}

/// Returns the lease with attempt 1 of the only live job, which is not replaced until its last seconds.
async fn wait_for_second_attempt(client: &Client) -> Arc<BatchLease> {
    let lease = wait_for_lease(client, FencingToken(0)).await;
    match lease.header.rows[0].attempt {
        0 => wait_for_lease(client, lease.token).await,
        _ => lease,
    }
}

async fn submit_shares(client: &Client, shares: [LeaseShares; 3]) {
    for (member, shares) in (0..).zip(shares) {
        let request = LedgerRequest::Group(GroupRequest::SubmitShares(shares));
        let worker = NodeId::Worker(WorkerId { member, ..WORKER });
        let response = client.shard.send_request(worker, request).await;
        assert!(matches!(
            response,
            LedgerResponse::Group(GroupResponse::SharesReceived)
        ));
    }
}

async fn read_job(client: &Client, number: u64, wait_ms: u32) -> JobRecord {
    expect_variant!(
        client.get_job(BANK, number, wait_ms).await,
        BankResponse::Job
    )
}

fn take_messages(client: &Client) -> Option<Vec<(WorkerId, MemberMessage)>> {
    let mut messages = client.shard.batch_network.member_messages.lock();
    (messages.len() >= 3).then(|| messages.drain(..3).collect())
}

/// Finishes job 0, whose lease reserves the next blocks.
async fn reserve_blocks(client: &Client) {
    client.submit_check(0, 60_000).await;
    wait_until(async || {
        while let Some(messages) = take_messages(client) {
            if let MemberMessage::Start { lease, .. } = &messages[0].1 {
                submit_shares(client, client.signer.sign_rows(lease, lease.rows)).await;
            }
        }
        (read_job(client, 0, 100).await.state != JobState::Leased).then_some(())
    })
    .await;
    client.shard.batch_network.member_messages.lock().clear();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn job_is_collected_again_after_a_restart_and_only_valid_shares_complete_it() {
    run_with_group(async |client| {
        let record = client.submit_check(0, 60_000).await;
        assert_eq!(record.state, JobState::Leased);
        restart_shard(client, false).await;
        let lease = wait_for_second_attempt(client).await;

        let mut wrong_shares = client.signer.sign_rows(&lease, lease.rows);
        wrong_shares[1].rows[0].share[0] = 1;
        submit_shares(client, wrong_shares).await;
        let mut report = build_report(1, 0, 0, 1);
        (report.batches.completions).push(bulwark_ledger::testing::build_completion(&lease, 0));
        let response = client.call_as_worker(GroupRequest::Report(report)).await;
        assert!(
            matches!(&response, GroupResponse::Reported { live_rows, .. } if live_rows[..].iter().all(|&(_, rows)| rows == lease.rows))
        );
        assert_eq!(read_job(client, 0, 100).await.state, JobState::Leased);

        submit_shares(client, client.signer.sign_rows(&lease, lease.rows)).await;
        let record = read_job(client, 0, 60_000).await;
        let JobState::Completed { result, .. } = &record.state else {
            panic!("expected a result, got {record:?}");
        };
        assert!(result.is_valid(&record.header, &client.signer.get_group_key().public_key));
        assert_eq!(result.verdict_nonce, Some(lease.applications[0].verdict_nonce));
        assert_eq!(client.poll_callbacks(BANK).await, [(1, record)]);
        assert_eq!(client.get_account().await.charged_count, 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offer_with_an_invalid_member_mask_is_rejected() {
    let client = Client::create().await;
    for mask in [0b11, 0b1111, 0b100011] {
        let mut report = build_report(1, 0, 0, 1);
        report.offer.member_masks = vec![mask];
        let request = LedgerRequest::Group(GroupRequest::Report(report));
        let response = client
            .shard
            .send_request(NodeId::Worker(WORKER), request)
            .await;
        assert!(expect_variant!(response, LedgerResponse::Rejected).contains("member_masks"));
    }
}

/// Submits `submission` while no replica can write, and runs `action` once the members have its lease.
async fn run_before_commit<T>(
    client: &Client,
    submission: Arc<CheckSubmission>,
    action: impl AsyncFnOnce(Arc<BatchLease>) -> T,
) -> T {
    let stall = client.shard.write_lock.write().await;
    let run_action = async {
        let messages = wait_until(async || take_messages(client)).await;
        assert!(messages.iter().map(|(worker, _)| worker.member).eq(0..3));
        let MemberMessage::Start {
            lease,
            admitted_rows: None,
        } = &messages[0].1
        else {
            panic!("expected a start without admitted_rows, got {messages:?}");
        };
        let output = action(lease.clone()).await;
        drop(stall);
        output
    };
    let submit = client.call_as_bank(BANK, BankRequest::SubmitCheck(submission));
    tokio::join!(run_action, submit).0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_start_before_the_commit_and_learn_of_the_admission_after_it() {
    run_with_group(async |client| {
        reserve_blocks(client).await;
        let submission = client.build_submission(1, 60_000).await;
        let lease = run_before_commit(client, submission, async |lease| {
            sleep(Duration::from_millis(50)).await;
            assert!(take_messages(client).is_none(), "a member may open an uncommitted row");
            lease
        })
        .await;
        for (_, message) in wait_until(async || take_messages(client)).await {
            assert!(matches!(message, MemberMessage::Commit { lease_digest, admitted_rows: RowSet(1), .. }
                if lease_digest == lease.compute_digest()));
        }
    })
    .await;
}

/// The lease's entry has its time before the cut-off, and commits after the deadline.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unit_is_not_refunded_while_its_lease_can_commit() {
    run_with_group(async |client| {
        reserve_blocks(client).await;
        let submission = client.build_submission(1, 500).await;
        let span = ContributionSpan {
            recovery_id: None,
            job_id: submission.header.get_submission_id(),
            since: submission.header.deadline.subtract_ms(500),
            last_deadline: submission.header.deadline,
            attempt: 0,
            request_tag: None,
        };
        let early_answer = run_before_commit(client, submission, async |_| {
            timeout(
                Duration::from_millis(600),
                wait_for_answer(client, CONTRIBUTOR, span),
            )
            .await
        })
        .await;
        let answer = wait_for_answer(client, CONTRIBUTOR, span).await;
        assert_eq!(
            early_answer.unwrap_or(answer),
            answer,
            "the answer changed with the commit"
        );
        let is_saved = matches!(client.get_job(BANK, 1, 0).await, BankResponse::Job(_));
        assert_eq!(answer, if is_saved { PossiblyUsed } else { Unused });
        let next_attempt = ContributionSpan { attempt: 1, ..span };
        assert_eq!(
            wait_for_answer(client, CONTRIBUTOR, next_attempt).await,
            Unused
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_whose_input_was_lost_counts_only_with_an_input_that_the_leader_has_forwarded() {
    run_with_group(async |client| {
        let (bank, network) = (BankId(7), &client.shard.batch_network);
        network.withholding_agents.lock().push(bank.into());
        let submit_check = async |number, timeout_ms| {
            let request = LedgerRequest::FetchInput {
                agent: bank.into(),
                digest: Default::default(),
            };
            for replica in REPLICA_INDEXES.map(|index| client.shard.get_replica(index)) {
                (replica.handle_request(NodeId::Worker(WORKER), request.clone())).await;
            }
            client.submit_check(number, timeout_ms).await.header
        };
        let count_forwarded_inputs = || {
            let messages = network.member_messages.lock();
            let is_forwarded = |message: &&(_, _)| {
                matches!(
                    message.1,
                    MemberMessage::ForwardedInput {
                        bank: BankId(7),
                        ..
                    }
                )
            };
            messages.iter().filter(is_forwarded).count()
        };
        let header = submit_check(0, 3000).await;
        assert_eq!(header.get_missing_contributors(), [bank]);
        assert_eq!(count_forwarded_inputs(), 0);

        network.withholding_agents.lock().clear();
        let header = submit_check(1, 60_000).await;
        assert_eq!(header.get_missing_contributors(), []);
        assert!(count_forwarded_inputs() >= 3);
    })
    .await;
}
