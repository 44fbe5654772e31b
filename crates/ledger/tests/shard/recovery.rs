//! Restarts with an intact, empty, outdated or damaged disk.

use std::{fs, path::Path};

use bulwark_consensus::{FileDisk, Identity, Role, start_epoch};
use bulwark_ledger::{EpochError, ShardEpochs, command::Command, read_logged_facts};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, GroupRequest, GroupResponse, LedgerRequest, LedgerResponse,
};
use bulwark_types::{
    ids::{NodeId, ShardId},
    testing::{build_first_record, end_epoch, generate_topology},
    time::Timestamp,
};
use futures::future::join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::policies::restart_shard;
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
    }
    client.shard.declare_recovery(4).await;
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

/// A leader without followers logs a job's expiry. Its successor expires the job at a later time, and
/// the shard is then restored from the former leader's disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_from_a_cut_off_leader_gives_no_second_result() {
    let client = Client::create().await;
    let shard = &client.shard;
    shard.wait_for_voters().await;
    let deadline = client.submit_job(0, 2000).await.header.deadline;
    let is_near = async || client.get_directory().await.ledger_time.add_ms(200) >= deadline;
    wait_until(async || is_near().await.then_some(())).await;
    let is_leader =
        |&index: &u8| shard.get_replica(index).watch_status().borrow().role == Role::Leader;
    let leader = wait_until(async || REPLICA_INDEXES.into_iter().find(is_leader)).await;
    let followers = REPLICA_INDEXES.filter(|&index| index != leader);
    join_all(followers.map(|index| shard.stop_replica(index))).await;
    tokio::time::sleep(std::time::Duration::from_millis(600)).await;
    assert_eq!(shard.stop_replica(leader).await, Ok(()));
    let backup_directory = shard.get_directory(leader).with_extension("backup");
    fs::rename(shard.get_directory(leader), &backup_directory).expect("a data directory");
    join_all(REPLICA_INDEXES.map(|index| shard.start_replica(index))).await;
    let delivered = expect_variant!(client.get_job(BANK, 0, 5000).await, BankResponse::Job);

    for index in REPLICA_INDEXES {
        assert_eq!(shard.stop_replica(index).await, Ok(()));
        fs::remove_dir_all(shard.get_directory(index)).expect("a data directory");
    }
    fs::rename(&backup_directory, shard.get_directory(leader)).expect("a backup");
    shard.declare_recovery(leader).await;
    join_all(REPLICA_INDEXES.map(|index| shard.start_replica(index))).await;
    // On a loaded host, the followers can commit the first expiry before they stop.
    let kept = match client.get_job(BANK, 0, 5000).await {
        BankResponse::OutcomeLost(_) => Vec::new(),
        response => {
            assert_eq!(expect_variant!(response, BankResponse::Job), delivered);
            vec![(1, delivered)]
        }
    };
    assert_eq!(client.poll_callbacks(BANK).await, kept);
    assert_eq!(client.list_jobs(0, Timestamp(0)).await, kept);
    assert_eq!(client.get_account().await.refunded_count, kept.len() as u64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_shard_admits_no_id_that_a_lost_job_may_have_had() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    restart_shard(&client, true).await;
    let mut job = client.build_job(0, 60_000).await;
    job.header.document_revision = 0;
    let cause = client.expect_rejection(job).await;
    assert!(cause.contains("a unique job_id"), "{cause}");
}

/// The replicas keep their majority if a founder is the replacement of one of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_whose_record_has_ended_their_epoch_serve_nothing() {
    let client = Client::create().await;
    let (shard, records) = (&client.shard, &client.shard.records);
    client.get_account().await;
    (records.install_record(end_epoch(&records.get_record(), shard.id))).unwrap();
    for replica in REPLICA_INDEXES.map(|index| shard.get_replica(index)) {
        let request = LedgerRequest::Bank(records.get_id(), BankRequest::GetAccount);
        let response = replica
            .handle_request(NodeId::Agent(BANK.into()), request)
            .await;
        assert!(
            matches!(response, LedgerResponse::NotLeader(None)),
            "{response:?}"
        );
        assert!(replica.describe_ended_epoch().is_some());
    }
}

/// Such a restore reused the lost terms, and only logged a random ID.
#[tokio::test]
async fn a_backup_from_before_a_restore_of_an_early_release_is_refused() {
    let (shard, topology) = (
        ShardId(0),
        generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0,
    );
    let mut record = (*build_first_record(&topology)).clone();
    let identity = Identity {
        cluster_id: record.cluster_id.0,
        ..Identity::default()
    };
    let (directories, mut disks) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Vec::new());
    for (directory, ids) in directories.iter().zip([vec![], vec![7]]) {
        bulwark_ledger::initialize(directory.path()).unwrap();
        let disk = FileDisk::open_unlocked(directory.path()).unwrap();
        let command = Command::RecordForcedRecoveries(ids).encode();
        (start_epoch(&disk, REPLICA_INDEXES.end, identity, command, 0).await).unwrap();
        disks.push(disk);
    }
    let path = directories[1].path().to_owned();
    let read_facts = tokio::task::spawn_blocking(move || read_logged_facts(&path, shard));
    let (_, facts) = read_facts.await.unwrap().unwrap();
    record.adopt_facts(&[(shard, facts)].into()).unwrap();
    let epochs = ShardEpochs {
        shard,
        record: &record,
        topology: &topology,
    };
    let result = epochs.describe_copy(&disks[0], Default::default()).await;
    assert!(
        matches!(result, Err(EpochError::UnlocatedRecovery)),
        "{result:?}"
    );
    (epochs.describe_copy(&disks[1], Default::default()).await).unwrap();
}
