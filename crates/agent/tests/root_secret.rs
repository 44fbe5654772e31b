//! An agent whose root secret is damaged or has replaced a lost one, with the jobs of earlier releases.

#![allow(clippy::unwrap_used)]

mod support;

use std::{fs, time::Duration};

use bulwark_messages::{
    batch_api::RowFailure,
    document::JobDocument,
    ledger_api::{BankRequest, BankResponse, JobBatch, JobRecord, JobState},
};
use bulwark_mpc::shamir::reconstruct;
use bulwark_types::{
    ids::{Digest, GroupId},
    job::{FailureReason, Outcome, SignedResult},
    keys::RootSecret,
    salted_shares::{SaltedShares, combine_digests},
    time::Timestamp,
};
use serde_json::{Value, json};
use support::{History, LEDGER_START_TIME, TestWorld};

const KEY_PATH: &str = "/v1/checks?idempotency_key=key";
const STOP_TIME: Timestamp = Timestamp(500_000);
const LAST_LOST_DEADLINE: Timestamp = Timestamp(560_000);
const LATER_DEADLINE: Timestamp = Timestamp(560_001);

/// Returns a file as b509b2b wrote it, with a line for each of `digits`.
fn parse_secret(digits: &str) -> RootSecret {
    let lines = Vec::from_iter(digits.chars().map(|digit| digit.to_string().repeat(64)));
    lines.join("\n").parse().unwrap()
}

fn build_history(digits: &str) -> History {
    History {
        secret: parse_secret(digits),
        secret_lost_at: None,
        lost_secret_used_until: None,
        data_files: Vec::new(),
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum JobKind {
    Success,
    SuccessWithReference,
    Failure,
}
use JobKind::*;

/// Returns a job that an earlier release submitted with the file `digits`.
fn build_job(world: &TestWorld, digits: &str, kind: JobKind, deadline: Timestamp) -> JobRecord {
    let secret = parse_secret(digits);
    let job_id = secret.derive_job_id(b"key");
    let mut header = (world.cluster).build_header(job_id, &world.policy, deadline, 2);
    header.request_digest = match digits.len() {
        1 => Digest([7; 32]),
        _ => secret.derive_request_digest(job_id, b"request"),
    };
    if kind == SuccessWithReference {
        header.reference = Some(secret.seal_reference(&header, "loan-1").into());
    }
    let mask = secret
        .derive_verdict_key(&header)
        .derive_mask(GroupId(0), 0);
    let outcome = match kind {
        Failure => Outcome::Failed(FailureReason::InputOutOfRange),
        _ => Outcome::Succeeded {
            masked_verdict: reconstruct(
                [0, 1, 2].map(|member| (member, &mask.sharing[member].shares[..])),
            )
            .unwrap()[0]
                .value(),
            mask_commitment: combine_digests(mask.sharing.iter().map(SaltedShares::compute_digest)),
        },
    };
    let result = SignedResult {
        verdict_nonce: None,
        group: GroupId(0),
        attempt: 0,
        outcome,
        signature: vec![0; 64].into(),
    };
    JobRecord {
        header,
        fee_cents: 25,
        state: JobState::Completed {
            decided_at: deadline,
            result,
        },
    }
}

/// The directory has only groups 0 and 1, as one that is older than a group's registration.
#[tokio::test]
async fn key_of_a_new_group_is_stored_before_its_first_receipt_leaves() {
    let mut world = TestWorld::start_with_history(build_history("1")).await;
    let mut job = build_job(&world, "1", Failure, LATER_DEADLINE);
    if let JobState::Completed { result, .. } = &mut job.state {
        result.group = GroupId(2);
    }
    assert!(is_check_submitted(&mut world, &[job]).await);
    let keys: Value =
        serde_json::from_slice(&fs::read(world.get_data_directory().join("jwks.json")).unwrap())
            .unwrap();
    assert_eq!(keys["keys"].as_array().unwrap().len(), 3);
}

/// Answers as a shard whose terminal jobs are `jobs`, and in which no key has a job.
fn answer_request(jobs: &[JobRecord], request: &BankRequest) -> BankResponse {
    match request {
        BankRequest::ScanJobs(scan) => {
            let remaining = (1..).zip(jobs.to_vec()).skip(scan.after_sequence as usize);
            let page = Vec::from_iter(remaining.take(scan.max_count as usize));
            let scanned_sequence = scan.after_sequence + page.len() as u64;
            BankResponse::JobBatch(JobBatch {
                jobs: page,
                scanned_sequence,
                next_time: (scanned_sequence < jobs.len() as u64).then_some(STOP_TIME),
            })
        }
        BankRequest::SubmitCheck(_) => BankResponse::Overloaded { retry_after_ms: 1 },
        _ => BankResponse::NotFound,
    }
}

/// Returns whether the agent sends a check to a ledger that has `jobs`.
async fn is_check_submitted(world: &mut TestWorld, jobs: &[JobRecord]) -> bool {
    let response = world.post_check("key", "bank-00");
    let result = world.answer_until_finished(response, |request| answer_request(jobs, request));
    let (status, body) = result.await.unwrap();
    let is_refused = status == 503 && body.to_string().contains("missing or has changed");
    assert!(is_refused || status == 429, "{body}");
    !is_refused
}

#[tokio::test]
async fn agent_submits_only_with_the_lines_that_its_retained_jobs_need() {
    let all_jobs = [
        ("3", Failure),
        ("3", Success),
        ("34", Success),
        ("345", Success),
    ];
    let late_jobs = [("345", Success), ("345", SuccessWithReference)];
    let repaired_jobs = [("3", Success), ("64", SuccessWithReference)];
    for (digits, jobs, expected) in [
        ("345", &all_jobs[..], true),
        ("645", &all_jobs, false),
        ("365", &all_jobs, false),
        ("35", &all_jobs, false),
        ("435", &all_jobs, false),
        ("5", &all_jobs, false),
        ("345", &late_jobs, true),
        ("645", &late_jobs, false),
        ("5", &late_jobs, false),
        ("34", &repaired_jobs, true),
        ("345", &[], true),
    ] {
        let mut world = TestWorld::start_with_history(build_history(digits)).await;
        let build_record = |&(digits, kind)| build_job(&world, digits, kind, LATER_DEADLINE);
        let records = Vec::from_iter(jobs.iter().map(build_record));
        let is_submitted = is_check_submitted(&mut world, &records).await;
        assert_eq!(is_submitted, expected, "{digits} with {jobs:?}");
    }
}

#[tokio::test]
async fn damaged_secret_gives_no_contribution_even_after_a_chained_rotation() {
    let mut history = build_history("64");
    let verifying_key = history.secret.prepare_next_version(&mut rand::rng());
    history.secret.activate_version(verifying_key);
    let mut world = TestWorld::start_with_history(history).await;
    let jobs = [build_job(&world, "3", Success, LATER_DEADLINE)];
    let call = world.request_vote(world.build_batch_header(0..1), false);
    let vote = world.answer_until_finished(call, |request| answer_request(&jobs, request));
    let vote = vote.await.unwrap();
    let (None, [(_, RowFailure::Unavailable(failure))]) = (vote.input_digest, &vote.failures[..])
    else {
        panic!("expected an outage, got {vote:?}");
    };
    assert!(failure.detail.contains("root secret"), "{}", failure.detail);
    assert!(world.readiness.has_fault());
}

#[tokio::test]
async fn only_the_first_start_with_a_secret_waits_for_the_comparison() {
    const FILE_NAME: &str = "root-secret-verified";
    let mut world = TestWorld::start_with_history(build_history("34")).await;
    assert!(!world.readiness.is_ready());
    let jobs = [build_job(&world, "3", Success, LATER_DEADLINE)];
    assert!(is_check_submitted(&mut world, &jobs).await);
    while !world.readiness.is_ready() {
        assert!(world.started_at.elapsed() < Duration::from_secs(30));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let content = fs::read(world.get_data_directory().join(FILE_NAME)).unwrap();
    for (digits, expected) in [("34", true), ("64", false), ("3", true)] {
        let history = History {
            data_files: vec![(FILE_NAME, content.clone())],
            ..build_history(digits)
        };
        let world = TestWorld::start_with_history(history).await;
        assert_eq!(world.readiness.is_ready(), expected, "{digits}");
    }
}

#[tokio::test]
async fn job_of_a_secret_whose_loss_is_recorded_stops_no_agent() {
    for (used_until, deadline, expected) in [
        (None, LATER_DEADLINE, true),
        (Some(STOP_TIME), LAST_LOST_DEADLINE, true),
        (Some(STOP_TIME), LATER_DEADLINE, false),
    ] {
        let history = History {
            secret_lost_at: Some(LEDGER_START_TIME),
            lost_secret_used_until: used_until,
            ..build_history("34")
        };
        let mut world = TestWorld::start_with_history(history).await;
        let jobs = [build_job(&world, "1", Success, deadline)];
        assert_eq!(is_check_submitted(&mut world, &jobs).await, expected);
    }
}

/// Returns the body of `path`, from a shard that answers each lookup with `job`.
async fn read_job(world: &mut TestWorld, path: &str, job: &JobRecord) -> Value {
    let get_response = |request: &BankRequest| match request {
        BankRequest::ScanJobs(_) => answer_request(&[], request),
        _ => BankResponse::Job(job.clone()),
    };
    let response = world.get_json(path);
    let (status, body) = (world.answer_until_finished(response, get_response).await).unwrap();
    assert_eq!(status, 200, "{body}");
    body
}

#[tokio::test]
async fn untagged_failure_is_unreadable_only_if_the_lost_secret_can_have_submitted_it() {
    let history = History {
        secret_lost_at: Some(LEDGER_START_TIME),
        lost_secret_used_until: Some(STOP_TIME),
        ..build_history("3")
    };
    let mut world = TestWorld::start_with_history(history).await;
    let build_document = |job| json!(JobDocument::build(job, &parse_secret("3")).unwrap());
    let [early_job, later_job] = [LAST_LOST_DEADLINE, LATER_DEADLINE]
        .map(|deadline| build_job(&world, "3", Failure, deadline));
    let mut job_without_subject = early_job.clone();
    job_without_subject.header.subject = None;
    let path = format!("/v1/checks/{}", later_job.header.job_id);
    for job in [&later_job, &job_without_subject] {
        assert_eq!(read_job(&mut world, &path, job).await, build_document(job));
    }

    let document = read_job(&mut world, &path, &early_job).await;
    assert_eq!(document["unreadable"], true);
    assert_eq!(document.get("request_key"), None);
    let page = read_job(&mut world, KEY_PATH, &early_job).await;
    assert_eq!(page["jobs"][0], build_document(&early_job));
}
