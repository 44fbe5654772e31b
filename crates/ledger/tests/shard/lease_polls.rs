//! A coordinator's polls: several wait at once.

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse, PolledLeases};
use bulwark_types::ids::FencingToken;
use futures::{StreamExt, stream::FuturesUnordered};

use crate::support::client::{Client, expect_variant};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_lease_answers_one_of_the_waiting_polls() {
    let client = Client::create().await;
    // A lease that lapsed would be granted again, and answer the next job's poll.
    tokio::select! {
        () = check_waiting_polls(&client) => {}
        _ = client.renew_leases_forever() => {}
    }
}

async fn check_waiting_polls(client: &Client) {
    let request = GroupRequest::PollBatchLeases {
        term: 1,
        after_token: FencingToken(0),
        wait_ms: 60_000,
    };
    let send_poll = || client.call_as_worker(request.clone());
    let mut polls = FuturesUnordered::from_iter((0..3).map(|_| send_poll()));
    let mut last_token = FencingToken(0);
    for number in 0..3 {
        let (response, record) = tokio::join!(polls.next(), client.submit_job(number, 60_000));
        let PolledLeases {
            previous_token,
            leases,
            ..
        } = expect_variant!(
            response.expect("a poll is left"),
            GroupResponse::BatchLeases
        );
        assert_eq!(previous_token, last_token);
        let [committed] = &leases[..] else {
            panic!("expected one lease, got {leases:?}");
        };
        assert!(committed.lease.token > last_token);
        assert_eq!(committed.lease.build_job_header(0), Some(record.header));
        last_token = committed.lease.token;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn poll_that_times_out_names_the_last_lease_and_repeats_none() {
    let client = Client::create().await;
    client.submit_job(0, 60_000).await;
    let request = GroupRequest::PollBatchLeases {
        term: 1,
        after_token: FencingToken(0),
        wait_ms: 10,
    };
    let response = client.call_as_worker(request.clone()).await;
    let expected_token = expect_variant!(response, GroupResponse::BatchLeases).leases[0]
        .lease
        .token;
    let response = client.call_as_worker(request).await;
    assert!(matches!(
        response,
        GroupResponse::BatchLeases(PolledLeases { previous_token, leases, .. })
            if previous_token == expected_token && leases.is_empty()
    ));
}
