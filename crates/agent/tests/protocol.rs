//! The agent's answers when the ledger behaves in a scripted way.

mod support;

use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason},
    ledger_api::{BankRequest, BankResponse, JobRecord, JobState, ShardSummary},
};
use bulwark_types::{ids::BankId, job::JobHeader, testing::BORROWER_ID, wire};
use futures::future::join_all;
use support::{JOB_TIMEOUT_MS, LEDGER_START_TIME, TestWorld};

const OVERLOADED: BankResponse = BankResponse::Overloaded {
    retry_after_ms: 250,
};

fn build_contributor_failure(detail: &str) -> BankResponse {
    let failure = ContributionFailure {
        reason: ContributionFailureReason::BudgetExhausted,
        detail: detail.to_owned(),
        retry_delay: None,
    };
    BankResponse::ContributorFailed(BankId(1), failure)
}

fn build_job_response(header: &JobHeader) -> BankResponse {
    BankResponse::Job(JobRecord {
        header: header.clone(),
        fee_cents: 25,
        state: JobState::Leased,
    })
}

#[tokio::test]
async fn deadline_is_in_ledger_time_and_counts_from_the_arrival() {
    let mut world = TestWorld::start().await;
    let _response = world.post_check("key", "bank-01");
    let (submission, _) = world.receive_submission().await;
    let earliest = LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS);
    let latest = earliest.add_ms(world.started_at.elapsed().as_millis() as u64);
    assert!((earliest.subtract_ms(1000)..=latest).contains(&submission.header.deadline));
    // The call was dropped, so the agent submits the same job again.
    let (retry, _) = world.receive_submission().await;
    assert_eq!(retry.header, submission.header);
}

#[tokio::test]
async fn leader_receives_neither_the_borrower_id_nor_the_reference_in_plaintext() {
    let mut world = TestWorld::start().await;
    let _response = world.post_check("key", "bank-01");
    let bytes = wire::encode(&world.receive_submission().await.0);
    for text in [BORROWER_ID, "loan-1"] {
        assert!(!(bytes.windows(text.len())).any(|window| window == text.as_bytes()));
    }
}

#[tokio::test]
async fn refusal_after_an_unknown_outcome_is_not_a_4xx() {
    let mut world = TestWorld::start().await;
    for refusal in [
        OVERLOADED,
        build_contributor_failure("no"),
        BankResponse::OutcomeLost(Default::default()),
    ] {
        let response = world.post_check("key", "bank-01");
        (world.receive_submission().await.1).respond_with_unknown_outcome();
        world.receive_submission().await.1.respond(refusal);
        assert_eq!(response.await.unwrap().0, 503);
    }
}

/// Retention can delete the conflicting job before the unanswered attempt arrives.
#[tokio::test]
async fn conflict_after_an_unknown_outcome_is_not_a_4xx() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    let (submission, call) = world.receive_submission().await;
    call.respond_with_unknown_outcome();
    let other_header = JobHeader {
        request_digest: Default::default(),
        ..submission.header.clone()
    };
    let get_response = |request: &BankRequest| match request {
        BankRequest::SubmitCheck(_) => BankResponse::Conflict,
        _ => build_job_response(&other_header),
    };
    let result = world.answer_until_finished(response, get_response).await;
    assert_eq!(result.unwrap().0, 503);
}

#[tokio::test]
async fn conflict_with_a_job_that_then_disappears_is_not_a_4xx() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    let get_response = |request: &BankRequest| match request {
        BankRequest::SubmitCheck(_) => BankResponse::Conflict,
        _ => BankResponse::NotFound,
    };
    let result = world.answer_until_finished(response, get_response).await;
    assert_eq!(result.unwrap().0, 503);
}

#[tokio::test]
async fn refusal_of_the_ledger_is_429() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    let (status, problem) = (world.answer_until_finished(response, |_| OVERLOADED).await).unwrap();
    assert_eq!((status, &problem["retry_after_ms"]), (429, &250.into()));
}

#[tokio::test]
async fn failure_of_a_contributor_is_a_short_424_with_its_bank_and_reason() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-01");
    let failure = build_contributor_failure(&"no".repeat(100_000));
    world.receive_submission().await.1.respond(failure);
    let (status, problem) = response.await.unwrap();
    assert_eq!((status, &problem["bank"]), (424, &"bank-01".into()));
    assert_eq!(problem["reason"], "budget_exhausted");
    assert!(problem.to_string().len() < 1000);
}

#[tokio::test]
async fn refusal_of_the_agent_itself_follows_a_lookup_of_the_key() {
    let mut world = TestWorld::start().await;
    let response = world.post_check_with_policy("key", "bank-01", "unknown");
    let call = world.receive_ledger_call().await;
    assert!(matches!(call.request, BankRequest::FindSubmission { .. }));
    assert!(!response.is_finished());
    call.respond(BankResponse::NotFound);
    let (status, problem) = response.await.unwrap();
    assert_eq!((status, &problem["field"]), (422, &"policy".into()));
}

#[tokio::test]
async fn rejected_check_is_submitted_once_more_after_a_new_directory() {
    let mut world = TestWorld::start().await;
    for is_rejected_twice in [false, true] {
        let response = world.post_check("key", "bank-01");
        world.receive_submission().await.1.reject("other lenders");
        let (submission, call) = world.receive_submission().await;
        match is_rejected_twice {
            true => call.reject("other lenders"),
            false => call.respond(build_job_response(&submission.header)),
        }
        let expected = if is_rejected_twice { 503 } else { 202 };
        assert_eq!(response.await.unwrap().0, expected);
    }
}

#[tokio::test]
async fn concurrent_repeats_all_get_the_job_from_a_ledger_response_of_their_own() {
    let mut world = TestWorld::start().await;
    let responses = join_all((0..20).map(|_| world.post_check("key", "bank-00")));
    let (mut saved_header, mut response_count) = (None, 0);
    let answer = |request: &BankRequest| {
        let BankRequest::SubmitCheck(submission) = request else {
            panic!("expected a submission, got {request:?}");
        };
        response_count += 1;
        build_job_response(saved_header.get_or_insert(submission.header.clone()))
    };
    let responses = world.answer_until_finished(responses, answer).await;
    let job_id = saved_header.unwrap().job_id.to_string();
    for (status, document) in responses.into_iter().map(Result::unwrap) {
        assert_eq!((status, document["job_id"].as_str()), (202, Some(&*job_id)));
    }
    assert_eq!(response_count, 20);
}

#[tokio::test]
async fn repeat_does_not_inherit_a_refusal_whose_read_predates_it() {
    let mut world = TestWorld::start().await;
    let first_response = world.post_check("key", "bank-01");
    let (_, first_call) = world.receive_submission().await;
    // Another agent of the bank saves the job while the refusal is delayed.
    let second_response = world.post_check("key", "bank-01");
    let (submission, second_call) = world.receive_submission().await;
    first_call.respond(build_contributor_failure("no"));
    assert_eq!(first_response.await.unwrap().0, 424);
    second_call.respond(build_job_response(&submission.header));
    assert_eq!(second_response.await.unwrap().0, 202);
}

/// Requests `path` from a shard whose recovery ID changes from 0 to 7 just before its first scan or account read.
async fn read_across_restore(path: &str) -> (u16, serde_json::Value) {
    let mut world = TestWorld::start().await;
    let mut recovery_id = 0;
    let get_response = |request: &BankRequest| {
        if matches!(request, BankRequest::ScanJobs(_) | BankRequest::GetAccount) {
            recovery_id = 7;
        }
        match request {
            BankRequest::GetShardSummary => BankResponse::ShardSummary(ShardSummary {
                slot_revision: 0,
                recovery_id,
            }),
            BankRequest::ScanJobs(_) => BankResponse::JobBatch(Default::default()),
            BankRequest::GetAccount => BankResponse::Account(Default::default()),
            _ => BankResponse::Done,
        }
    };
    let response = world.get_json(path);
    (world.answer_until_finished(response, get_response).await).expect("a response")
}

#[tokio::test]
async fn later_page_that_spans_a_restore_is_409() {
    let (status, body) = read_across_restore("/v1/checks?cursor=v1-500.0000000000000000").await;
    assert_eq!(status, 409, "{body}");
}

#[tokio::test]
async fn first_page_that_spans_a_restore_has_the_new_recovery_id() {
    let (_, body) = read_across_restore("/v1/checks").await;
    assert_eq!(body["next_cursor"], "v1-0.0000000000000007", "{body}");
}

#[tokio::test]
async fn account_that_spans_a_restore_has_the_new_recovery_id() {
    let (_, body) = read_across_restore("/v1/account").await;
    assert_eq!(body["recovery_id"], "0000000000000007", "{body}");
}

#[tokio::test]
async fn checks_that_would_fill_the_link_to_the_leader_get_429() {
    let mut world = TestWorld::start().await;
    let mut open_calls = Vec::new();
    while open_calls.len() < bulwark_transport::MAX_CALL_COUNT / 4 * 3 {
        let indexes = open_calls.len()..open_calls.len() + 64;
        let responses =
            Vec::from_iter(indexes.map(|index| world.post_check(&format!("{index}"), "bank-01")));
        for _ in &responses {
            open_calls.push(world.receive_submission().await.1);
        }
        responses.iter().for_each(|response| response.abort());
    }
    let response = world.post_check("excess", "bank-01");
    let call = world.receive_ledger_call().await;
    assert!(matches!(call.request, BankRequest::FindSubmission { .. }));
    call.respond(BankResponse::NotFound);
    assert_eq!(response.await.unwrap().0, 429);
}
