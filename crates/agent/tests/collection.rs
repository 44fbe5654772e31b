//! A real agent's answers to the calls of a replica. The crate `contributor` tests the rules for each row.

#![allow(clippy::unwrap_used)]

mod support;

use std::time::Duration;

use bulwark_messages::{
    agent_api::ContributionFailureReason::{BudgetExhausted, PolicyNotApproved},
    batch_api::{CollectionRequest, CollectionResponse, PositionRequest, RowFailure, Vote},
    ledger_api::{BankRequest, BankResponse, ContributionUse, HistoryBounds},
};
use bulwark_sealing::testing::TestCheck;
use bulwark_transport::{CallError, Channel};
use bulwark_types::{
    batch::{BatchHeader, RowSet},
    ids::{BankId, Digest, GroupId, JobId, NodeId, ShardId},
    testing::BORROWER_ID,
    time::Timestamp,
    wire,
};
use bytes::Bytes;
use support::{JOB_TIMEOUT_MS, LEDGER_START_TIME, TestWorld};
use tokio::task::JoinHandle;

/// Returns a batch of bank 1's `jobs` about one borrower.
fn build_header(world: &TestWorld, jobs: std::ops::Range<u8>) -> BatchHeader {
    let checks = Vec::from_iter(jobs.map(|job| TestCheck {
        job_id: JobId([job; 16]),
        submitter: BankId(1),
        deadline: LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS),
        application: [1; 4],
        positions: vec![(BankId(0), [0; 3])],
        is_consortium_wide: false,
    }));
    (world.cluster).build_batch_header(GroupId(1), &world.policy, &checks)
}

fn encode_request(world: &TestWorld, mut header: BatchHeader, may_wait: bool) -> Bytes {
    let rows = (0..header.rows.len()).map(|index| {
        (world.cluster).encrypt_row_borrower(
            &mut header,
            index,
            [BORROWER_ID; 2],
            BankId(0),
            &mut rand::rng(),
        )
    });
    let (borrowers, keys) = rows.unzip();
    let request = PositionRequest {
        header,
        member_mask: 0b111,
        ledger_time: LEDGER_START_TIME,
        history_complete_since: Timestamp(0),
        retention_ms: None,
        may_wait,
        borrowers,
    };
    wire::encode(&CollectionRequest::SealPositions(request.into(), keys))
}

/// The task returns `None` if the agent drops the call.
fn call_agent(world: &TestWorld, payload: Bytes) -> JoinHandle<Option<CollectionResponse>> {
    let (agent, timeout) = (NodeId::Agent(BankId(0).into()), Duration::from_secs(30));
    let call = (world.replica_network).call(agent, Channel::Batch, payload, timeout);
    tokio::spawn(async {
        match call.await {
            Err(CallError::Unanswered) => None,
            response => Some(wire::decode(&response.unwrap()).unwrap()),
        }
    })
}

fn request_vote(world: &TestWorld, header: BatchHeader, may_wait: bool) -> JoinHandle<Vote> {
    let call = call_agent(world, encode_request(world, header, may_wait));
    tokio::spawn(async {
        match call.await.unwrap() {
            Some(CollectionResponse::Vote(vote)) => vote,
            response => panic!("expected a vote, got {response:?}"),
        }
    })
}

#[tokio::test]
async fn agent_applies_its_policies_and_budget_and_keeps_the_input_of_unreachable_members() {
    let world = TestWorld::start().await;
    let mut header = build_header(&world, 0..8);
    header.policies = vec![header.policies[0].clone(); 3];
    header.policies[1].id.version += 1;
    header.policies[2].digest = Digest::default();
    (header.rows[0].policy_index, header.rows[1].policy_index) = (1, 2);
    let vote = request_vote(&world, header, false).await.unwrap();
    let refusals = vote.failures.iter().map(|(rows, failure)| match failure {
        RowFailure::Refused(failure) => (rows.0, failure.reason),
        failure => panic!("expected a refusal, got {failure:?}"),
    });
    assert_eq!(
        Vec::from_iter(refusals),
        [
            (1, PolicyNotApproved),
            (1 << 1, PolicyNotApproved),
            (1 << 7, BudgetExhausted)
        ]
    );
    for (digest, is_stored) in [
        (vote.input_digest.unwrap(), true),
        (Digest::default(), false),
    ] {
        let call = call_agent(&world, wire::encode(&CollectionRequest::FetchInput(digest)));
        let Some(CollectionResponse::Input(input)) = call.await.unwrap() else {
            panic!("expected an input");
        };
        assert_eq!(
            input.map(|input| input.compute_digest()),
            is_stored.then_some(digest)
        );
    }
}

#[tokio::test]
async fn agent_drops_a_malformed_call_and_a_batch_of_another_shard() {
    let world = TestWorld::start().await;
    let mut headers = [0..1, 0..0, 0..65].map(|jobs| build_header(&world, jobs));
    headers[0].id.shard = ShardId(1);
    let payloads = headers.map(|header| encode_request(&world, header, false));
    for payload in payloads.into_iter().chain([vec![0xff; 100_000].into()]) {
        assert!(call_agent(&world, payload).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn deferred_row_gets_its_refund_and_meanwhile_delays_no_other_call() {
    let mut world = TestWorld::start().await;
    let mut header = build_header(&world, 0..5);
    header.rows[0].deadline =
        LEDGER_START_TIME.add_ms(world.started_at.elapsed().as_millis() as u64 + 3000);
    assert_eq!(
        request_vote(&world, header, false).await.unwrap().failures,
        []
    );
    tokio::time::sleep(Duration::from_secs(4)).await;
    let vote = request_vote(&world, build_header(&world, 5..6), false);
    assert_eq!(
        vote.await.unwrap().failures,
        [(RowSet(1), RowFailure::Deferred)]
    );
    let deferred_vote = request_vote(&world, build_header(&world, 5..6), true);
    let call = world.receive_ledger_call().await;
    assert!(matches!(
        call.request,
        BankRequest::CheckContributions { .. }
    ));
    let vote = request_vote(&world, build_header(&world, 1..5), false);
    assert_eq!(vote.await.unwrap().failures, []);
    call.respond(BankResponse::ContributionUses(vec![
        ContributionUse::Unused,
    ]));
    let bounds = HistoryBounds {
        complete_since: Timestamp(0),
        retention_ms: None,
    };
    let vote = world.answer_until_finished(deferred_vote, |_| BankResponse::HistoryBounds(bounds));
    assert_eq!(vote.await.unwrap().failures, []);
}
