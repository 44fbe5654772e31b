//! What a shard answers to an agent that names a committed entry.

use std::time::{Duration, UNIX_EPOCH};

use bulwark_messages::ledger_api::{BankRequest, CommittedEntry, LedgerRequest, LedgerResponse};
use bulwark_types::{REPLICA_COUNT, ids::NodeId, time::Timestamp};
use futures::future::join_all;

use crate::support::client::{BANK, Client};

/// Returns the entry that the response names, or `None` if the shard lacks `seen`.
async fn fetch_entry(client: &Client, seen: Option<CommittedEntry>) -> Option<CommittedEntry> {
    let request =
        LedgerRequest::Witnessed(seen, client.shard.records.get_id(), BankRequest::GetAccount);
    match client
        .shard
        .send_request(NodeId::Agent(BANK.into()), request)
        .await
    {
        LedgerResponse::Witnessed(entry, _) => Some(entry),
        LedgerResponse::EntryLost(_) => None,
        response => panic!("unexpected response {response:?}"),
    }
}

/// After a rollback, the same leader can win the same term again, and append up to the lost index.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_entry_at_the_same_position_hides_no_loss() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    client.run_jobs(0..1).await;
    let kept = fetch_entry(&client, None).await.unwrap();
    let indexes = 0..REPLICA_COUNT as u8;
    for index in indexes.clone() {
        client.shard.stop_replica(index).await.unwrap();
    }
    // Ledger time is within the clock-skew bound of the wall clock.
    let skew_bound = Duration::from_millis(100);
    tokio::time::sleep(skew_bound).await;
    let time = Timestamp(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    tokio::time::sleep(skew_bound).await;
    join_all(indexes.map(|index| client.shard.start_replica(index))).await;

    let later = fetch_entry(&client, Some(kept)).await.unwrap();
    assert_eq!(
        fetch_entry(&client, Some(CommittedEntry { time, ..later })).await,
        None
    );
    assert!(fetch_entry(&client, Some(later)).await.is_some());
}
