//! A real agent's answers to the calls of a replica. The crate `contributor` tests the rules for each row.

#![allow(clippy::unwrap_used)]

mod support;

use std::time::Duration;

use bulwark_messages::{
    agent_api::{
        AgentRequest, CallbackHold,
        ContributionFailureReason::{BudgetExhausted, PolicyNotApproved},
    },
    batch_api::{CollectionRequest, CollectionResponse, RowFailure},
    ledger_api::{BankRequest, BankResponse, ContributionUse, HistoryBounds},
};
use bulwark_transport::{CallError, Channel};
use bulwark_types::{
    batch::RowSet,
    ids::{Digest, ShardId},
    time::Timestamp,
    wire,
};
use support::{AGENT, API_RUNTIME, LEDGER_RUNTIME, LEDGER_START_TIME, TestWorld, WAIT_TIMEOUT};

#[tokio::test]
async fn agent_applies_its_policies_and_budget_and_keeps_the_input_of_unreachable_members() {
    let world = TestWorld::start().await;
    let mut header = world.build_batch_header(0..8);
    header.policies = vec![header.policies[0].clone(); 3];
    header.policies[1].id.version += 1;
    header.policies[2].digest = Digest::default();
    (header.rows[0].policy_index, header.rows[1].policy_index) = (1, 2);
    let vote = world.request_vote(header, false).await.unwrap();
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
        let call = world.call_agent(wire::encode(&CollectionRequest::FetchInput(digest)));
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
async fn agent_contributes_while_the_threads_of_its_api_are_busy() {
    let world = TestWorld::start().await;
    let (start_sender, start) = tokio::sync::oneshot::channel();
    let (end_sender, end) = std::sync::mpsc::channel::<()>();
    API_RUNTIME.spawn(async move { (start_sender.send(()), end.recv()) });
    start.await.unwrap();
    let response = world.get_json("/openapi.json");
    for job in 0..5 {
        let vote = world.request_vote(world.build_batch_header(job..job + 1), false);
        assert!(vote.await.unwrap().input_digest.is_some());
    }
    assert!(!response.is_finished());
    drop(end_sender);
    assert_eq!(response.await.unwrap().0, 200);
}

#[tokio::test]
async fn agent_contributes_while_the_thread_of_its_ledger_links_is_busy() {
    let world = TestWorld::start().await;
    let request_vote = |job| world.request_vote(world.build_batch_header(job..job + 1), false);
    // The first contribution after a start can need the ledger.
    assert!(request_vote(0).await.unwrap().input_digest.is_some());
    let (start_sender, start) = tokio::sync::oneshot::channel();
    let (end_sender, end) = std::sync::mpsc::channel::<()>();
    LEDGER_RUNTIME.spawn(async move { (start_sender.send(()), end.recv()) });
    start.await.unwrap();
    for job in 1..5 {
        assert!(request_vote(job).await.unwrap().input_digest.is_some());
    }
    drop(end_sender);
}

#[tokio::test]
async fn agent_drops_a_malformed_call_and_a_batch_of_another_shard() {
    let world = TestWorld::start().await;
    let mut headers = [0..1, 0..0, 0..65].map(|jobs| world.build_batch_header(jobs));
    headers[0].id.shard = ShardId(1);
    let payloads = headers.map(|header| world.encode_position_request(header, false));
    for payload in payloads.into_iter().chain([vec![0xff; 100_000].into()]) {
        assert!(world.call_agent(payload).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn other_bank_gets_no_position_and_holds_no_callback() {
    let world = TestWorld::start().await;
    let hold = CallbackHold::new(Duration::from_secs(60), None);
    let position_request = world.encode_position_request(world.build_batch_header(0..1), false);
    let call_agent =
        |channel, payload| (world.peer_network).call(AGENT, channel, payload, WAIT_TIMEOUT);
    for payload in [
        position_request.clone(),
        wire::encode(&AgentRequest::HoldCallbacks(hold)),
        vec![0xff; 100_000].into(),
    ] {
        let result = call_agent(Channel::Agent, payload).await;
        assert!(matches!(result, Err(CallError::Unanswered)), "{result:?}");
    }
    let result = call_agent(Channel::Batch, position_request).await;
    assert!(matches!(result, Err(CallError::NotSent(_))), "{result:?}");
}

#[tokio::test]
async fn deferred_row_gets_its_refund_and_meanwhile_delays_no_other_call() {
    let mut world = TestWorld::start().await;
    let mut header = world.build_batch_header(0..5);
    header.rows[0].deadline =
        LEDGER_START_TIME.add_ms(world.started_at.elapsed().as_millis() as u64 + 3000);
    assert_eq!(
        world.request_vote(header, false).await.unwrap().failures,
        []
    );
    tokio::time::sleep(Duration::from_secs(4)).await;
    let vote = world.request_vote(world.build_batch_header(5..6), false);
    assert_eq!(
        vote.await.unwrap().failures,
        [(RowSet(1), RowFailure::Deferred)]
    );
    let deferred_vote = world.request_vote(world.build_batch_header(5..6), true);
    let call = world.receive_ledger_call().await;
    assert!(matches!(
        call.request,
        BankRequest::CheckContributions { .. }
    ));
    let vote = world.request_vote(world.build_batch_header(1..5), false);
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
