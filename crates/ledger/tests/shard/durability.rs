//! P1 without stored inputs: a saved job is collected again after each loss, and gets its result.

use std::{fs, time::Duration};

use bulwark_consensus::{Role, Status};
use futures::future::join_all;

use crate::support::{REPLICA_INDEXES, Shard, client::Client, wait_until};

/// Waits until the only job has a lease from a new collection, and completes it.
async fn complete_next_attempt(client: &Client) {
    wait_until(async || {
        client.send_report(Vec::new()).await;
        let committed = client.list_leases().await.pop()?;
        (committed.lease.header.rows[0].attempt > 0).then_some(())
    })
    .await;
    client.run_jobs(0..0).await;
    client.check_history(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn job_outlasts_a_restart_of_everything_and_the_loss_of_two_replicas() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    client.submit_job(0, 60_000).await;
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.expect("no failure");
    }
    join_all(REPLICA_INDEXES.map(|index| client.shard.start_replica(index))).await;
    client.shard.wait_for_voters().await;
    for index in 0..2 {
        client.shard.stop_replica(index).await.expect("no failure");
    }
    complete_next_attempt(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn job_outlasts_the_successive_loss_of_every_disk() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    client.submit_job(0, 60_000).await;
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.expect("no failure");
        fs::remove_dir_all(client.shard.get_directory(index)).expect("the directory exists");
        client.shard.start_replica(index).await;
        client.shard.wait_for_voters().await;
    }
    complete_next_attempt(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_store_the_encrypted_request_and_not_the_borrower() {
    let client = Client::create().await;
    let mut job = client.build_job(0, 60_000).await;
    job.borrower.borrower.0 = "a borrower that the contributors can decrypt".into();
    client.submit_until_decided(&job).await;
    let count_holders = |needle: &[u8]| {
        let has_needle = |&index: &u8| {
            (walkdir::WalkDir::new(client.shard.get_directory(index)).into_iter())
                .filter_map(|entry| fs::read(entry.ok()?.path()).ok())
                .any(|data| data.windows(needle.len()).any(|window| window == needle))
        };
        REPLICA_INDEXES.filter(has_needle).count()
    };
    assert!(count_holders(&job.request.0[..64]) >= 3);
    assert_eq!(count_holders(&job.borrower.borrower.0), 0);
}

/// [`Shard::send_request`] holds the replicas while it waits, and can share its task with the test.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_stops_while_a_future_of_the_same_task_holds_it() {
    let shard = Shard::create().await;
    let ledger = shard.get_replica(0);
    let release_replica = async move {
        let mut status = ledger.watch_status();
        let is_stopped = |status: &Status| status.role == Role::Stopped;
        status.wait_for(is_stopped).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(ledger);
    };
    let (result, ()) = tokio::join!(shard.stop_replica(0), release_replica);
    assert_eq!(result, Ok(()));
}
