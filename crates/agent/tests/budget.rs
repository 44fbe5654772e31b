//! What a contributor grants a submitter that sends any header, with a scripted ledger.

#![allow(clippy::unwrap_used)]

mod support;

use std::{sync::atomic::Ordering, time::Duration};

use bulwark_messages::{
    agent_api::{
        ContributionFailureReason::{self, *},
        ContributionRequest, ContributionResponse,
    },
    ledger_api::{BankRequest, BankResponse, ContributionUse, HistoryBounds},
};
use bulwark_types::{
    ids::{BankId, GroupId, JobId},
    job::JobHeader,
    subject::BorrowerSalt,
    testing::BORROWER_ID,
    time::Timestamp,
};
use support::{JOB_TIMEOUT_MS, LEDGER_START_TIME, TestWorld, encode_request};

/// Returns a job of bank 1, which operates a member of group 0.
fn build_header(world: &TestWorld, number: u8, candidates: &[u16]) -> JobHeader {
    let deadline = LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS);
    JobHeader {
        submitter: BankId(1),
        candidates: candidates.iter().copied().map(GroupId).collect(),
        ..(world.cluster).build_header(JobId([number; 16]), &world.policy, deadline, 2)
    }
}

async fn request_position(
    world: &mut TestWorld,
    header: JobHeader,
    answer_ledger_request: impl FnMut(&BankRequest) -> BankResponse,
) -> Result<(), ContributionFailureReason> {
    let call = world.call_agent(encode_request(ContributionRequest {
        header,
        borrower_id: BORROWER_ID.to_owned(),
        borrower_salt: BorrowerSalt::default(),
    }));
    match (world
        .answer_until_finished(call, answer_ledger_request)
        .await)
        .unwrap()
    {
        ContributionResponse::Sealed(_) | ContributionResponse::PartlyReadable(..) => Ok(()),
        ContributionResponse::Refused(failure)
        | ContributionResponse::Unavailable(failure, _)
        | ContributionResponse::RefusedCandidate(failure, _) => Err(failure.reason),
    }
}

fn reject_ledger_request(request: &BankRequest) -> BankResponse {
    panic!("unexpected {request:?}")
}

#[tokio::test]
async fn operated_candidate_is_accepted_only_alone_and_while_no_other_group_is_available() {
    let mut world = TestWorld::start().await;
    let request_with = async |world: &mut TestWorld, candidates: &[u16]| {
        let header = build_header(world, 1, candidates);
        request_position(world, header, reject_ledger_request).await
    };
    for candidates in [[0, 1], [1, 0]] {
        let result = request_with(&mut world, &candidates).await;
        assert_eq!(result, Err(OperatedCandidate));
    }
    assert_eq!(request_with(&mut world, &[0]).await, Ok(()));

    world.is_group_1_available.store(true, Ordering::Relaxed);
    let refusal = async {
        while request_with(&mut world, &[0]).await != Err(OperatedCandidate) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(30), refusal).await).unwrap();
    assert_eq!(request_with(&mut world, &[1]).await, Ok(()));
    // The contributor's outdated directory is no reason to refuse.
    world.is_group_1_available.store(false, Ordering::Relaxed);
    assert_eq!(request_with(&mut world, &[0]).await, Ok(()));
}

#[tokio::test]
async fn contribution_for_a_later_day_is_refused() {
    let mut world = TestWorld::start().await;
    let mut header = build_header(&world, 1, &[1]);
    header.deadline = header.deadline.add_ms(24 * 3600 * 1000);
    let result = request_position(&mut world, header, reject_ledger_request).await;
    assert_eq!(result, Err(InvalidRequest));
}

#[tokio::test]
async fn retries_cost_nothing_until_the_ledger_may_have_forgotten_the_job() {
    let mut world = TestWorld::start().await;
    let mut header = build_header(&world, 1, &[1]);
    let mut count_retries = async |complete_since| {
        let answer = |_: &BankRequest| {
            BankResponse::HistoryBounds(HistoryBounds {
                complete_since,
                retention_ms: None,
            })
        };
        for count in 0..10 {
            header.deadline = header.deadline.add_ms(1);
            if let Err(reason) = request_position(&mut world, header.clone(), answer).await {
                assert_eq!(reason, BudgetExhausted);
                return count;
            }
        }
        10
    };
    assert_eq!(count_retries(Timestamp(0)).await, 10);
    assert_eq!(count_retries(Timestamp(u64::MAX)).await, 4);
}

#[tokio::test]
async fn only_the_proof_that_a_job_was_never_leased_returns_its_unit() {
    let mut world = TestWorld::start().await;
    let elapsed_ms = world.started_at.elapsed().as_millis() as u64;
    let deadline = LEDGER_START_TIME.add_ms(elapsed_ms + 3000);
    for number in 0..5 {
        let mut header = build_header(&world, number, &[1]);
        if number < 3 {
            header.deadline = deadline;
        }
        let result = request_position(&mut world, header, reject_ledger_request).await;
        assert_eq!(result, Ok(()));
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    use ContributionUse::*;
    // The ledger is asked only about jobs past their deadlines, and only until it has decided.
    for (number, uses, expected) in [
        (
            5,
            vec![Pending, PossiblyUsed, Pending],
            Err(BudgetExhausted),
        ),
        (5, vec![Unused, Pending], Ok(())),
        (6, vec![PossiblyUsed], Err(BudgetExhausted)),
        (6, vec![], Err(BudgetExhausted)),
    ] {
        let answer = |request: &BankRequest| {
            let BankRequest::CheckContributions { submitter, spans } = request else {
                assert!(matches!(request, BankRequest::GetHistoryBounds) && uses.contains(&Unused));
                return BankResponse::HistoryBounds(HistoryBounds {
                    complete_since: Timestamp(0),
                    retention_ms: None,
                });
            };
            assert_eq!((*submitter, spans.len()), (BankId(1), uses.len()));
            assert!(spans.iter().all(|span| span.last_deadline == deadline));
            BankResponse::ContributionUses(uses.clone())
        };
        let header = build_header(&world, number, &[1]);
        assert_eq!(request_position(&mut world, header, answer).await, expected);
    }
}

#[tokio::test]
async fn charge_that_waits_for_the_ledger_is_no_delay_of_the_agent() {
    let mut world = TestWorld::start().await;
    let calls = [0, 1].map(|offset_ms| {
        let mut header = build_header(&world, 1, &[1]);
        header.deadline = header.deadline.add_ms(offset_ms);
        world.call_agent(encode_request(ContributionRequest {
            header,
            borrower_id: BORROWER_ID.to_owned(),
            borrower_salt: BorrowerSalt::default(),
        }))
    });
    let call = world.receive_ledger_call().await;
    assert!(matches!(call.request, BankRequest::GetHistoryBounds));
    futures::future::select_all(calls).await.0.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;
    let heartbeat = world.answer_heartbeats(Default::default()).await;
    assert_eq!(heartbeat.contribution_delay_ms, 0);
}
