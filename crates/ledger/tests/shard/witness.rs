//! What a shard answers to an agent that names a committed entry.

use std::{
    fs,
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use bulwark_ledger::testing::{build_callback_poll, build_job_id};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, CommittedEntry, GroupRequest, JobState, LedgerRequest,
    LedgerResponse, SeenEntries,
};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{AgentId, NodeId},
    time::Timestamp,
};
use futures::future::join_all;

use crate::support::{
    REPLICA_INDEXES, Shard,
    client::{BANK, Client, WORKER, expect_variant},
};

/// Returns the response and the entry that it names, or `None` if the shard lacks `seen`.
async fn call_as_witness(
    client: &Client,
    seen: Option<CommittedEntry>,
    request: BankRequest,
) -> Option<(CommittedEntry, BankResponse)> {
    let seen = SeenEntries {
        newest_entries: Vec::from_iter(seen),
        uptime_ms: 0,
    };
    let request = LedgerRequest::Witnessed(seen, client.shard.records.get_id(), request);
    match client
        .shard
        .send_request(NodeId::Agent(BANK.into()), request)
        .await
    {
        LedgerResponse::Witnessed(entry, response) => Some((entry, response)),
        LedgerResponse::EntryLost(_) => None,
        response => panic!("unexpected response {response:?}"),
    }
}

async fn fetch_entry(client: &Client, seen: Option<CommittedEntry>) -> Option<CommittedEntry> {
    let reply = call_as_witness(client, seen, BankRequest::GetAccount).await;
    reply.map(|(entry, _)| entry)
}

/// Stops every replica, awaits `action`, and starts them again.
async fn run_while_stopped(shard: &Shard, action: impl Future<Output = ()>) {
    shard.wait_for_voters().await;
    for result in join_all(REPLICA_INDEXES.map(|index| shard.stop_replica(index))).await {
        assert_eq!(result, Ok(()));
    }
    action.await;
    join_all(REPLICA_INDEXES.map(|index| shard.start_replica(index))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_returns_after_the_recovery_gets_no_second_result() {
    let client = Client::create().await;
    let shard = &client.shard;
    let directories = REPLICA_INDEXES.map(|index| shard.get_directory(index));
    shard.wait_for_voters().await;
    client.submit_job(0, 12_000).await;
    let kept = fetch_entry(&client, None).await;
    run_while_stopped(shard, async {
        for directory in directories.clone() {
            let paths = [&directory, &directory.with_extension("copy")];
            let status = Command::new("cp").arg("-a").args(paths).status();
            assert!(status.unwrap().success());
        }
    })
    .await;
    client.run_jobs(0..0).await;
    client.check_history(1).await;
    let lost = fetch_entry(&client, kept).await;

    run_while_stopped(shard, async {
        for directory in directories {
            fs::remove_dir_all(&directory).unwrap();
            fs::rename(directory.with_extension("copy"), directory).unwrap();
        }
    })
    .await;
    let expired = expect_variant!(client.get_job(BANK, 0, 60_000).await, BankResponse::Job);
    assert!(matches!(expired.state, JobState::Expired { .. }));
    // The entries of a new leader certify the expiry on every replica.
    run_while_stopped(shard, async {}).await;
    client.send_report(Vec::new()).await;
    for _ in 0..2 {
        run_while_stopped(shard, shard.declare_recovery(0)).await;
    }

    // An agent whose entry the log has is no witness of a loss.
    for (seen, expected_count) in [(kept, 1), (lost, 0), (lost, 0)] {
        let reply = call_as_witness(&client, seen, build_callback_poll(1, u32::MAX, 0)).await;
        let page = expect_variant!(reply.unwrap().1, BankResponse::Callbacks);
        assert_eq!(page.callbacks.len() as u64, expected_count, "{page:?}");
        assert_eq!(client.get_account().await.refunded_count, expected_count);
    }
    let job_id = expect_variant!(client.get_job(BANK, 0, 0).await, BankResponse::OutcomeLost);
    assert_eq!(job_id, build_job_id(0));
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

/// The state in which a new leader serves until its first entry is applied.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entry_after_the_last_applied_time_is_lost() {
    let client = Client::create().await;
    client.run_jobs(0..1).await;
    let kept = fetch_entry(&client, None).await.unwrap();
    let time = Timestamp(kept.time.0 + 3_600_000);
    assert_eq!(
        fetch_entry(&client, Some(CommittedEntry { time, ..kept })).await,
        None
    );
}

/// Job 0 is live across a restart. The first agent's entry is from before or after its admission.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sibling_gets_no_answer_while_a_report_disputes_an_outcome() {
    let client = Client::create().await;
    let shard = &client.shard;
    shard.add_agent(BANK);
    let call_as_sibling = async || {
        let request = LedgerRequest::Witnessed(
            SeenEntries::default(),
            shard.records.get_id(),
            BankRequest::GetAccount,
        );
        let sibling = NodeId::Agent(AgentId {
            bank: BANK,
            index: 1,
        });
        matches!(
            shard.send_request(sibling, request).await,
            LedgerResponse::Witnessed(..)
        )
    };
    let earlier_time = Timestamp(fetch_entry(&client, None).await.unwrap().time.0 - 1);
    client.submit_job(0, 60_000).await;
    let mut lost = fetch_entry(&client, None).await.unwrap();
    lost.position.index += 1_000_000;
    // No job was live at `earlier_time`, but the lost entries can have admitted one.
    for time in [earlier_time, lost.time] {
        assert_eq!(
            fetch_entry(&client, Some(CommittedEntry { time, ..lost })).await,
            None
        );
        assert!(!call_as_sibling().await);
        // Its operator has deleted the first agent's file.
        assert!(fetch_entry(&client, None).await.is_some());
        assert!(call_as_sibling().await);
    }
}

/// The leader has heard from the worker before the worker sees the lost entry.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_checks_each_entry_that_a_worker_names() {
    let build_poll = |seen_entry| LedgerRequest::WatchLeader {
        known_term: 0,
        wait_ms: 0,
        seen_entry,
    };
    let build_read = |seen_entry| LedgerRequest::WitnessedGroup(seen_entry, GroupRequest::GetGroup);
    for build_request in [build_poll, build_read] {
        let client = Client::create().await;
        let shard = &client.shard;
        shard.wait_for_voters().await;
        let kept = fetch_entry(&client, None).await.unwrap();
        let mut lost = kept;
        lost.position.index += 1_000_000;
        for (seen, is_served) in [(kept, true), (lost, false), (kept, false)] {
            for ledger in REPLICA_INDEXES.map(|index| shard.get_replica(index)) {
                (ledger.handle_request(NodeId::Worker(WORKER), build_request(Some(seen)))).await;
            }
            let read = LedgerRequest::Witnessed(
                SeenEntries::default(),
                shard.records.get_id(),
                BankRequest::GetAccount,
            );
            let response = shard.send_request(NodeId::Agent(BANK.into()), read).await;
            assert_eq!(
                matches!(response, LedgerResponse::Witnessed(..)),
                is_served,
                "{response:?}"
            );
        }
    }
}
