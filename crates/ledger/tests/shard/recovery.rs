//! Restarts with an intact, empty, outdated or damaged disk.

use std::{fs, path::Path, sync::Arc};

use bulwark_protocol::{
    ids::{NodeId, ShardId},
    ledger_api::{
        BankRequest, BankResponse, GroupRequest, GroupResponse, LedgerRequest, LedgerResponse,
    },
};

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client, expect_variant},
    wait_until,
};

/// Appends entries until the log that held the jobs so far is purged from every running replica.
async fn wait_for_compaction(client: &Client) {
    for _ in 0..20 {
        client.send_report(Vec::new()).await;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

fn overwrite_files(directory: &Path) {
    for entry in fs::read_dir(directory).expect("a directory") {
        let path = entry.expect("a directory entry").path();
        if path.is_dir() {
            overwrite_files(&path);
        } else if directory.ends_with("tables") {
            let length = fs::metadata(&path).expect("a file").len();
            fs::write(path, vec![0x5a; length as usize]).expect("a writable file");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_of_all_replicas_keeps_live_and_terminal_jobs() {
    let client = Client::create().await;
    client.run_jobs(0..50).await;
    wait_for_compaction(&client).await;
    client.run_jobs(50..60).await;
    client.submit_job(60, 60_000).await;
    for index in REPLICA_INDEXES {
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
    }
    for index in REPLICA_INDEXES {
        client.shard.start_replica(index).await;
    }
    client.run_jobs(0..0).await;
    client.check_history(61).await;
}

/// After all five have lost their stores in turn, every record has been through a fetch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_replica_rebuilds_its_store_from_a_peer() {
    let client = Client::create().await;
    let damages: [fn(&Path); 5] = [
        |directory| fs::remove_dir_all(directory).expect("a data directory"),
        |directory| fs::remove_dir_all(directory.join("terminal")).expect("a store"),
        |directory| overwrite_files(&directory.join("terminal")),
        |directory| fs::write(directory.join("terminal.corrupt"), "").expect("a data directory"),
        |directory| fs::remove_dir_all(directory.join("raft")).expect("a log"),
    ];
    let mut job_count = 0;
    for (index, damage) in REPLICA_INDEXES.zip(damages) {
        client.run_jobs(job_count..job_count + 20).await;
        job_count += 20;
        wait_for_compaction(&client).await;
        client.shard.wait_for_voters().await;
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
        damage(&client.shard.get_directory(index));
        client.shard.start_replica(index).await;
        client.shard.wait_for_voters().await;
    }
    client.check_history(job_count).await;
    let all_voters = async || (client.get_directory().await.voter_mask == 0b11111).then_some(());
    wait_until(all_voters).await;
}

/// Workers use triples only under the recovery ID that they were made in.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_shard_answers_no_group_under_the_former_recovery_id() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    for index in REPLICA_INDEXES {
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
        bulwark_consensus::record_data_loss(&client.shard.get_directory(index)).expect("a log");
    }
    for index in REPLICA_INDEXES {
        client.shard.start_replica(index).await;
        client.shard.stop_maintenance();
    }
    let response = client.call_as_worker(GroupRequest::GetGroup).await;
    assert_ne!(
        expect_variant!(response, GroupResponse::Group).recovery_id,
        0
    );
}

/// An empty replica waits for the versions that it is told, and the shard may need it to recover.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovering_replica_names_no_policy_version() {
    let client = Client::create().await;
    for index in REPLICA_INDEXES {
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
    }
    client.shard.start_replica(0).await;
    let (caller, request) = (NodeId::Agent(BANK.into()), LedgerRequest::GetPolicyVersions);
    let response = client.shard.send_to_replica(0, caller, request).await;
    assert!(
        matches!(response, Some(LedgerResponse::NotLeader(_))),
        "{response:?}"
    );
}

/// Such a release logged no copies of forwarding rules, so none can be read back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_under_an_earlier_release_waits_for_no_added_shard() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    for index in REPLICA_INDEXES {
        assert_eq!(client.shard.stop_replica(index).await, Ok(()));
        let path = client
            .shard
            .get_directory(index)
            .join("raft/recovery-id.v1");
        fs::write(path, 7u64.to_le_bytes()).expect("a writable directory");
    }
    {
        let mut view = client.shard.view.write();
        let shards = &mut Arc::make_mut(&mut view.topology).shards;
        shards.insert(ShardId(1), shards[&ShardId(0)].clone());
    }
    for index in REPLICA_INDEXES {
        client.shard.start_replica(index).await;
    }
    let response = client.call_as_bank(BANK, BankRequest::GetShardSummary);
    let summary = expect_variant!(response.await, BankResponse::ShardSummary);
    assert_eq!(summary.recovery_id, 7);
}
