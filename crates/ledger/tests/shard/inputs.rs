//! Sealed inputs apart from the log: their copies, and what the leader knows of them.

use std::{fs, slice};

use bulwark_ledger::{INPUT_DIRECTORY, testing::build_submit_request};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, GroupRequest, LedgerRequest, LedgerResponse,
};
use bulwark_types::{
    ids::{BankId, GroupId, NodeId, WorkerId},
    job::{Job, MAX_SEALED_INPUT_BYTES, SealedInput},
};
use futures::future::join_all;

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client, expect_variant},
    wait_until,
};

/// Returns a job whose application occurs nowhere else.
async fn build_distinct_job(client: &Client, number: u64, timeout_ms: u64) -> Job {
    let mut job = client.build_job(number, timeout_ms).await;
    job.application = SealedInput(format!("the sealed application of job {number}.").into());
    job
}

/// Sends the leader the manifest of `job`, and no replica a copy.
async fn submit_manifest(client: &Client, job: &Job, stored_mask: u8) -> BankResponse {
    let request = BankRequest::Submit {
        route_revision: 0,
        job: job.build_manifest().into(),
        stored_mask,
        statements: Default::default(),
    };
    wait_until(async || {
        client.send_report(Vec::new()).await;
        let response = client.call_as_bank(BANK, request.clone()).await;
        (!matches!(response, BankResponse::Overloaded { .. })).then_some(response)
    })
    .await
}

/// Repeats the manifest of `job` until the leader has found its copies.
async fn wait_for_admission(client: &Client, job: &Job, stored_mask: u8) {
    wait_until(async || {
        let response = submit_manifest(client, job, stored_mask).await;
        matches!(response, BankResponse::Job(_)).then_some(())
    })
    .await;
}

async fn store_copy(client: &Client, index: u8, caller: BankId, job: &Job) -> LedgerResponse {
    wait_until(async || {
        let request = LedgerRequest::StoreInputs(job.clone().into());
        let response = (client.shard).send_to_replica(index, NodeId::Agent(caller.into()), request);
        (response.await).filter(|response| !matches!(response, LedgerResponse::OutcomeUnknown))
    })
    .await
}

/// Returns the replicas that have the application of `job` in a file of `subdirectory`.
fn list_holders(client: &Client, subdirectory: &str, job: &Job) -> Vec<u8> {
    let needle = &job.application.0[..];
    let has_inputs = |&index: &u8| {
        let directory = client.shard.get_directory(index).join(subdirectory);
        (fs::read_dir(directory).expect("the directory exists"))
            .filter_map(|entry| fs::read(entry.ok()?.path()).ok())
            .any(|data| data.windows(needle.len()).any(|window| window == needle))
    };
    REPLICA_INDEXES.filter(has_inputs).collect()
}

/// Keeps the group's offer fresh until it has leases.
async fn wait_for_leased_jobs(client: &Client) -> Vec<Job> {
    wait_until(async || {
        client.send_report(Vec::new()).await;
        let leases = client.list_leases().await;
        (!leases.is_empty()).then(|| leases.iter().map(|lease| Job::clone(&lease.job)).collect())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_is_admitted_only_with_three_copies_whatever_its_submitter_claims() {
    let client = Client::create().await;
    let job = build_distinct_job(&client, 0, 60_000).await;
    for index in 0..3 {
        let response = submit_manifest(&client, &job, u8::MAX).await;
        assert!(
            matches!(response, BankResponse::MissingCopies { holder_mask } if holder_mask >> index == 0),
            "{response:?}"
        );
        store_copy(&client, index, BANK, &job).await;
    }
    // The copies of one job do not stand for another header.
    let mut other_job = job.clone();
    other_job.header.job_id.0[0] ^= 1;
    let response = submit_manifest(&client, &other_job, u8::MAX).await;
    assert!(matches!(
        response,
        BankResponse::MissingCopies { holder_mask: 0 }
    ));
    assert_eq!(client.get_directory().await.totals.admitted_count, 0);

    wait_for_admission(&client, &job, 0b111).await;
    assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0, 1, 2]);
    assert_eq!(list_holders(&client, "raft", &job), [0; 0]);
    // Sealing is random, so a retry has other inputs. It needs no copies.
    let retry = build_submit_request(&client.build_job(0, 60_000).await);
    let record = expect_variant!(client.call_as_bank(BANK, retry).await, BankResponse::Job);
    assert_eq!(record.header, job.header);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_outlast_a_restart_of_everything_and_the_last_holder_serves_them() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    let job = build_distinct_job(&client, 0, 60_000).await;
    for index in 0..3 {
        store_copy(&client, index, BANK, &job).await;
    }
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.expect("no failure");
    }
    join_all(REPLICA_INDEXES.map(|index| client.shard.start_replica(index))).await;
    // No replica announces its copy again, so the leader has to ask.
    wait_for_admission(&client, &job, 0b111).await;
    client.shard.wait_for_voters().await;
    for index in 0..2 {
        client.shard.stop_replica(index).await.expect("no failure");
    }
    assert_eq!(wait_for_leased_jobs(&client).await, slice::from_ref(&job));
    assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_candidate_fetches_inputs() {
    let client = Client::create().await;
    client.submit_job(0, 60_000).await;
    let inputs = client.list_grants().await[0].job;
    let caller = NodeId::Worker(WorkerId {
        group: GroupId(1),
        member: 0,
    });
    for index in REPLICA_INDEXES.filter(|index| inputs.holder_mask >> index & 1 == 1) {
        let request = LedgerRequest::Group(GroupRequest::FetchInputs(inputs));
        let response = client.shard.send_to_replica(index, caller, request).await;
        let reason = expect_variant!(response.expect("it runs"), LedgerResponse::Rejected);
        assert!(reason.contains("not a candidate"), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_stores_only_valid_copies_and_only_until_their_deadlines() {
    let client = Client::create().await;
    let job = build_distinct_job(&client, 0, 1000).await;
    let mut oversized_job = job.clone();
    oversized_job.contributions[0] = SealedInput(vec![0; MAX_SEALED_INPUT_BYTES + 1].into());
    let distant_job = build_distinct_job(&client, 0, 3_600_000).await;
    for (caller, job, expected_reason) in [
        (BankId(1), &job, "cannot submit as"),
        (BANK, &oversized_job, "a sealed input"),
        (BANK, &distant_job, "after ledger time"),
    ] {
        let response = store_copy(&client, 4, caller, job).await;
        let reason = expect_variant!(response, LedgerResponse::Rejected);
        assert!(reason.contains(expected_reason), "{reason}");
    }
    assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0; 0]);

    let response = store_copy(&client, 4, BANK, &job).await;
    assert!(matches!(response, LedgerResponse::InputsStored));
    wait_until(async || {
        client.send_report(Vec::new()).await;
        (list_holders(&client, INPUT_DIRECTORY, &job).is_empty()).then_some(())
    })
    .await;
    assert!(client.get_directory().await.ledger_time > job.header.deadline);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_outlast_the_successive_loss_of_every_holders_disk() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    let job = build_distinct_job(&client, 0, 60_000).await;
    for index in 0..3 {
        store_copy(&client, index, BANK, &job).await;
    }
    wait_for_admission(&client, &job, 0b111).await;
    for index in 0..3 {
        client.shard.stop_replica(index).await.expect("no failure");
        fs::remove_dir_all(client.shard.get_directory(index)).expect("the directory exists");
        client.shard.start_replica(index).await;
        let mut repair = client.shard.get_replica(index).watch_input_repair();
        wait_until(async || repair.borrow_and_update().then_some(())).await;
        assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0, 1, 2]);
    }
    assert_eq!(wait_for_leased_jobs(&client).await, slice::from_ref(&job));
}

/// Returns a stopped shard whose replica 0 has the only copy of a job.
async fn stop_shard_with_copy() -> (Client, Job) {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    let job = build_distinct_job(&client, 0, 8000).await;
    store_copy(&client, 0, BANK, &job).await;
    assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0]);
    for index in REPLICA_INDEXES {
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
    }
    (client, job)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_without_a_leader_deletes_expired_inputs_and_confirms_no_copy() {
    let (client, job) = stop_shard_with_copy().await;
    // Three restarted replicas agree on the time, and wait for the others.
    for index in 0..3 {
        client.shard.start_replica(index).await;
    }
    wait_until(async || (list_holders(&client, INPUT_DIRECTORY, &job).is_empty()).then_some(()))
        .await;
    let request = LedgerRequest::StoreInputs(job.into());
    let response = (client.shard).send_to_replica(0, NodeId::Agent(BANK.into()), request);
    assert!(matches!(
        response.await,
        Some(LedgerResponse::OutcomeUnknown)
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_fails_at_every_start_deletes_expired_inputs() {
    let (client, job) = stop_shard_with_copy().await;
    let path = client.shard.get_directory(0).join("raft/snapshot.v2");
    fs::write(path, "").expect("a writable directory");
    wait_until(async || {
        assert!(client.shard.try_start_replica(0).await.is_err());
        (list_holders(&client, INPUT_DIRECTORY, &job).is_empty()).then_some(())
    })
    .await;
}

/// The runtime has one thread, so blocking it pauses every replica.
#[tokio::test]
async fn a_replica_stores_copies_while_too_few_peers_confirm_its_pause() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    let job = build_distinct_job(&client, 0, 30_000).await;
    for index in 2..REPLICA_INDEXES.end {
        client.shard.stop_replica(index).await.expect("no failure");
    }
    std::thread::sleep(std::time::Duration::from_secs(1));
    let request = LedgerRequest::StoreInputs(job.clone().into());
    (client
        .shard
        .send_to_replica(0, NodeId::Agent(BANK.into()), request))
    .await;
    assert_eq!(list_holders(&client, INPUT_DIRECTORY, &job), [0]);
}
