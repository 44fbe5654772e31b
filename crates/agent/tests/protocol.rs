//! The agent's answers when the ledger or another bank behaves in a scripted way.

mod support;

use std::{sync::atomic::Ordering, time::Duration};

use bulwark_messages::{
    agent_api::{
        ContributionFailure, ContributionFailureReason, ContributionRequest, ContributionResponse,
    },
    heartbeat::{Credits, HeartbeatResponse},
    ledger_api::{BankRequest, BankResponse, JobRecord, JobState, ShardSummary},
};
use bulwark_types::{
    ids::{BankId, Digest, GroupId, JobId},
    job::{JobHeader, MAX_SEALED_INPUT_BYTES, SealedInput},
    subject::BorrowerSalt,
    testing::BORROWER_ID,
};
use bytes::Bytes;
use futures::future::join_all;
use support::{JOB_TIMEOUT_MS, LEDGER_START_TIME, TestWorld, encode_reply, encode_request};

const OVERLOADED: BankResponse = BankResponse::Overloaded {
    retry_after_ms: 250,
};

fn encode_refusal(reason: ContributionFailureReason, detail: &str) -> Bytes {
    let detail = detail.to_owned();
    encode_reply(ContributionResponse::Refused(ContributionFailure {
        reason,
        detail,
        retry_delay: None,
    }))
}

fn build_job_response(header: &JobHeader, state: JobState) -> BankResponse {
    BankResponse::Job(JobRecord {
        header: header.clone(),
        fee_cents: 25,
        state,
    })
}

#[tokio::test]
async fn deadline_is_in_ledger_time_and_counts_from_the_arrival() {
    let mut world = TestWorld::start().await;
    let _response = world.post_check("key", "bank-01");
    let (request, _) = world.receive_contribution_request().await;
    let earliest = LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS);
    let latest = earliest.add_ms(world.started_at.elapsed().as_millis() as u64);
    let deadline = request.header.deadline;
    assert!((earliest.subtract_ms(1000)..=latest).contains(&deadline));
    // The responder was dropped, so the agent asks again, for the same job.
    let (retry, _) = world.receive_contribution_request().await;
    assert_eq!(retry.header, request.header);
}

#[tokio::test]
async fn contributor_does_not_receive_the_reference() {
    let mut world = TestWorld::start().await;
    let _response = world.post_check("key", "bank-01");
    let (request, _) = world.receive_contribution_request().await;
    assert_eq!(request.header.reference, None);
}

#[tokio::test]
async fn refusal_after_an_unknown_outcome_is_not_a_4xx() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    loop {
        let call = world.receive_ledger_call().await;
        if matches!(call.request, BankRequest::Submit { .. }) {
            break call.respond_with_unknown_outcome();
        }
    }
    let (status, _) = (world.answer_until_finished(response, |_| OVERLOADED).await).unwrap();
    assert_eq!(status, 503);
}

#[tokio::test]
async fn conflict_with_a_job_that_then_disappears_is_not_a_4xx() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    let get_response = |request: &BankRequest| match request {
        BankRequest::Submit { .. } => BankResponse::Conflict,
        _ => BankResponse::NotFound,
    };
    let result = world.answer_until_finished(response, get_response).await;
    assert_eq!(result.unwrap().0, 503);
}

fn build_heartbeat_response(
    available_cost: u32,
    reserved_time_ms: Option<u32>,
) -> HeartbeatResponse {
    HeartbeatResponse {
        lacks_available_group: false,
        late_agents: Vec::new(),
        credits: Credits {
            available_cost,
            limit_cost: available_cost,
            delay_ms: u32::MAX,
            reserved_time_ms,
        },
    }
}

#[tokio::test]
async fn refusal_of_the_ledger_is_429() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("key", "bank-00");
    let (status, problem) = (world.answer_until_finished(response, |_| OVERLOADED).await).unwrap();
    assert_eq!((status, &problem["retry_after_ms"]), (429, &250.into()));
}

#[tokio::test]
async fn job_without_a_credit_asks_no_contributor_and_its_retry_returns_the_saved_job() {
    let mut world = TestWorld::start().await;
    let response = world.post_check("saved", "bank-00");
    let call = world.receive_ledger_call().await;
    let BankRequest::Submit { job, .. } = &call.request else {
        panic!("expected a submission")
    };
    let (job_id, saved_job) = (
        job.header.get_submission_id(),
        build_job_response(&job.header, JobState::Queued),
    );
    call.respond(saved_job.clone());
    assert_eq!(response.await.unwrap().0, 202);
    let look_up = |request: &BankRequest| match request {
        BankRequest::FindSubmission { submission_id, .. } if *submission_id == job_id => {
            saved_job.clone()
        }
        BankRequest::FindSubmission { .. } => BankResponse::NotFound,
        request => panic!("expected a lookup, got {request:?}"),
    };
    // First the job would wait for a credit, and then it is refused at once.
    for reserved_time_ms in [None, Some(u32::MAX)] {
        (world.answer_heartbeats(build_heartbeat_response(0, reserved_time_ms))).await;
        let response = world.post_check("saved", "bank-00");
        assert_eq!(
            (world.answer_until_finished(response, look_up).await)
                .unwrap()
                .0,
            202
        );
    }
    let response = world.post_check("new", "bank-01");
    assert_eq!(
        (world.answer_until_finished(response, look_up).await)
            .unwrap()
            .0,
        429
    );
    assert!(world.peer.1.is_empty());
}

#[tokio::test]
async fn job_that_waits_for_a_late_bank_leaves_its_credit_to_the_next_job() {
    let mut world = TestWorld::start().await;
    let mut heartbeat_response = build_heartbeat_response(1, None);
    heartbeat_response.late_agents.push((BankId(1).into(), 300));
    world.answer_heartbeats(heartbeat_response).await;
    let _responses = ["first", "second"].map(|key| world.post_check(key, "bank-01"));
    let (first, _responder) = world.receive_contribution_request().await;
    let (second, _) = world.receive_contribution_request().await;
    assert_ne!(first.header.job_id, second.header.job_id);
}

#[tokio::test]
async fn job_that_waits_for_an_unreachable_bank_leaves_its_credit_to_the_next_job() {
    let mut world = TestWorld::start().await;
    (world.answer_heartbeats(build_heartbeat_response(1, None))).await;
    let first = world.post_check("first", "bank-02");
    // Its lookup shows that the first job has asked for the credit.
    world
        .receive_ledger_call()
        .await
        .respond(BankResponse::NotFound);
    let _second = world.post_check("second", "bank-01");
    let request = world.receive_contribution_request();
    (tokio::time::timeout(Duration::from_secs(8), request).await).expect("the credit is free");
    assert!(!first.is_finished());
}

#[tokio::test]
async fn late_agent_gets_a_probe_without_a_request() {
    let mut world = TestWorld::start().await;
    let response = HeartbeatResponse {
        late_agents: vec![(BankId(1).into(), 5000)],
        ..HeartbeatResponse::default()
    };
    let answer_until_probed = async {
        while !world.is_peer_probed.load(Ordering::SeqCst) {
            world.answer_heartbeats(response.clone()).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(10), answer_until_probed).await)
        .expect("bank 1 gets a probe");
}

#[tokio::test]
async fn job_that_meets_a_backlog_is_submitted_again() {
    let mut world = TestWorld::start().await;
    let (response, mut submission_count) = (world.post_check("key", "bank-00"), 0);
    let answer_request = |request: &BankRequest| {
        let BankRequest::Submit { job, .. } = request else {
            return BankResponse::NotFound;
        };
        submission_count += 1;
        match submission_count {
            ..3 => BankResponse::Backlogged,
            _ => build_job_response(&job.header, JobState::Queued),
        }
    };
    let (status, _) = (world.answer_until_finished(response, answer_request).await).unwrap();
    assert_eq!((status, submission_count), (202, 3));
}

#[tokio::test]
async fn unusable_contribution_is_424_and_nothing_is_submitted() {
    let oversized = SealedInput(vec![0; MAX_SEALED_INPUT_BYTES + 1].into());
    let mut world = TestWorld::start().await;
    let long_detail = "no".repeat(100_000);
    for (payload, reason) in [
        (
            encode_refusal(ContributionFailureReason::BudgetExhausted, &long_detail),
            "budget_exhausted",
        ),
        (
            encode_reply(ContributionResponse::Sealed(oversized)),
            "invalid_response",
        ),
        (vec![0xff; 3].into(), "invalid_response"),
    ] {
        let response = world.post_check("key", "bank-01");
        world
            .receive_contribution_request()
            .await
            .1
            .respond(payload);
        let answer_lookup = |request: &BankRequest| {
            assert!(matches!(request, BankRequest::FindSubmission { .. }));
            BankResponse::NotFound
        };
        let (status, problem) =
            (world.answer_until_finished(response, answer_lookup).await).unwrap();
        assert_eq!((status, &problem["bank"]), (424, &"bank-01".into()));
        assert_eq!(problem["reason"], reason);
        assert!(problem.to_string().len() < 1000);
    }
}

#[tokio::test]
async fn saved_job_is_returned_although_its_contributor_refuses_or_is_silent() {
    let mut world = TestWorld::start().await;
    for is_silent in [false, true] {
        let response = world.post_check("key", "bank-01");
        let (request, responder) = world.receive_contribution_request().await;
        if !is_silent {
            responder.respond(encode_refusal(
                ContributionFailureReason::BudgetExhausted,
                "no",
            ));
        }
        let get_job = |_: &BankRequest| build_job_response(&request.header, JobState::Leased);
        let (status, document) = (world.answer_until_finished(response, get_job).await).unwrap();
        assert_eq!((status, &document["state"]), (202, &"leased".into()));
    }
}

#[tokio::test]
async fn refused_candidate_is_replaced_from_a_new_directory() {
    let mut world = TestWorld::start().await;
    let _response = world.post_check("key", "bank-01");
    let (request, responder) = world.receive_contribution_request().await;
    assert_eq!(request.header.candidates, [GroupId(0)]);
    world.is_group_1_available.store(true, Ordering::Relaxed);
    responder.respond(encode_refusal(
        ContributionFailureReason::OperatedCandidate,
        "no",
    ));
    let lookup = world.receive_ledger_call().await;
    lookup.respond(BankResponse::NotFound);
    let (request, _) = world.receive_contribution_request().await;
    assert_eq!(request.header.candidates, [GroupId(1)]);
}

#[tokio::test]
async fn concurrent_repeats_all_get_the_job_from_a_ledger_response_of_their_own() {
    let mut world = TestWorld::start().await;
    let responses = join_all((0..20).map(|_| world.post_check("key", "bank-00")));
    let (mut saved_header, mut response_count) = (None, 0);
    let answer = |request: &BankRequest| {
        if let BankRequest::Submit { job, .. } = request {
            saved_header.get_or_insert(job.header.clone());
        }
        saved_header
            .as_ref()
            .map_or(BankResponse::NotFound, |header| {
                response_count += 1;
                build_job_response(header, JobState::Queued)
            })
    };
    let responses = world.answer_until_finished(responses, answer).await;
    let job_id = saved_header.unwrap().job_id.to_string();
    for (status, document) in responses.into_iter().map(Result::unwrap) {
        assert_eq!((status, document["job_id"].as_str()), (202, Some(&*job_id)));
    }
    assert!(response_count >= 20);
}

#[tokio::test]
async fn contributor_refuses_every_invalid_header() {
    let world = TestWorld::start().await;
    let valid_header = JobHeader {
        submitter: BankId(1),
        candidates: vec![GroupId(1)],
        ..(world.cluster).build_header(
            JobId([7; 16]),
            &world.policy,
            LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS),
            2,
        )
    };
    let request_position = async |header, borrower_id: &str| {
        let call = world.call_agent(encode_request(ContributionRequest {
            header,
            borrower_id: borrower_id.to_owned(),
            borrower_salt: BorrowerSalt::default(),
        }));
        call.await.unwrap()
    };
    let assert_refused = |response: ContributionResponse, expected: &str| {
        let is_refused = matches!(&response, ContributionResponse::Refused(failure) if failure.detail.contains(expected));
        assert!(is_refused, "{expected}: {response:?}");
    };
    let response = request_position(valid_header.clone(), BORROWER_ID).await;
    assert!(matches!(response, ContributionResponse::Sealed(_)));
    for other_id in ["b-2", &BORROWER_ID.to_uppercase()] {
        let response = request_position(valid_header.clone(), other_id).await;
        assert_refused(response, "borrower_commitment");
    }
    type Edit = fn(&mut JobHeader);
    let cases: [(Edit, &str); 10] = [
        (|header| header.subject = None, "no commitments"),
        (
            |header| header.subject.as_mut().unwrap().policy.version += 1,
            "not approved",
        ),
        (
            |header| header.subject.as_mut().unwrap().missing_contributors = vec![BankId(3)],
            "missing_contributors",
        ),
        (
            |header| header.deadline = LEDGER_START_TIME.subtract_ms(1),
            "deadline has passed",
        ),
        (
            |header| header.submitter = BankId(2),
            "not the job's submitter",
        ),
        (
            |header| header.submitter = BankId(0),
            "not the job's submitter",
        ),
        (
            |header| header.contributors = vec![BankId(1)],
            "not one of the job's contributors",
        ),
        (
            |header| header.contributors = vec![BankId(0); 2],
            "repeated",
        ),
        (
            |header| header.policy_digest = Digest::default(),
            "not approved",
        ),
        (|header| header.candidates = vec![GroupId(1); 2], "distinct"),
    ];
    for (edit, expected) in cases {
        let mut header = valid_header.clone();
        edit(&mut header);
        assert_refused(request_position(header, BORROWER_ID).await, expected);
    }
    let header = JobHeader {
        candidates: vec![GroupId(9)],
        ..valid_header
    };
    let response = request_position(header, BORROWER_ID).await;
    let ContributionResponse::RefusedCandidate(failure, GroupId(9)) = response else {
        panic!("{response:?}")
    };
    assert!(failure.detail.contains("group 9 is not in the job's shard"));
    let response = world.call_agent(vec![0xff; 100_000].into()).await.unwrap();
    assert!(matches!(response, ContributionResponse::Refused(_)));
}

#[tokio::test]
async fn joined_request_does_not_inherit_a_refusal_whose_read_predates_it() {
    let mut world = TestWorld::start().await;
    let first_response = world.post_check("key", "bank-01");
    let (request, responder) = world.receive_contribution_request().await;
    responder.respond(encode_refusal(
        ContributionFailureReason::BudgetExhausted,
        "",
    ));
    // Another agent of the bank saves the job while the responses to these reads are delayed.
    let mut delayed_reads = vec![world.receive_ledger_call().await];
    let second_response = world.post_check("key", "bank-01");
    let delay_reads = async {
        loop {
            delayed_reads.push(world.receive_ledger_call().await);
        }
    };
    let _: Result<(), _> = tokio::time::timeout(Duration::from_millis(500), delay_reads).await;
    let saved_job = build_job_response(&request.header, JobState::Queued);
    delayed_reads.remove(0).respond(BankResponse::NotFound);
    (delayed_reads.into_iter()).for_each(|call| call.respond(saved_job.clone()));
    let responses = join_all([first_response, second_response]);
    let results = (world.answer_until_finished(responses, |_| saved_job.clone())).await;
    assert_eq!(results[1].as_ref().unwrap().0, 202);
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
