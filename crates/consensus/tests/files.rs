//! The replication layer on real files.

mod support;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bulwark_consensus::{
    Config, FileDisk, Identity, MAX_COMMAND_BYTES, ProposeError, Role, StartError, StoredIdentity,
    initialize, read_stored_log, start_epoch,
};
use bytes::Bytes;
use support::{REPLICA_COUNT, Shard, wait_until};

fn build_config() -> Config {
    Config::new(0, REPLICA_COUNT)
}

/// Returns the command's position. An unknown outcome is retried, so it may be applied twice.
async fn write_command(shard: &Shard, command: &[u8]) -> u64 {
    loop {
        if let Ok(position) = shard
            .wait_for_leader()
            .await
            .propose(Bytes::copy_from_slice(command))
            .await
        {
            return position;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Takes no snapshot however slow the machine is, so each replica has one log segment.
async fn create_written_shard() -> (Shard, u64) {
    let shard = Shard::create(Config {
        snapshot_interval: Duration::from_secs(86_400),
        ..build_config()
    })
    .await;
    let mut position = 0;
    for _ in 0..5 {
        position = write_command(&shard, b"command").await;
    }
    wait_for_recovery(&shard).await;
    (shard, position)
}

async fn wait_for_recovery(shard: &Shard) {
    wait_until(|| {
        let replicas = shard.replicas.read();
        replicas
            .values()
            .all(|replica| replica.watch_status().borrow().role != Role::Recovering)
            .then_some(())
    })
    .await;
}

fn list_files(shard: &Shard, index: u8, prefix: &str) -> Vec<PathBuf> {
    let entries =
        fs::read_dir(shard.get_data_directory(index).join("raft")).expect("a raft directory");
    let entries = entries
        .flatten()
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    entries.map(|entry| entry.path()).collect()
}

#[tokio::test]
async fn a_whole_shard_restart_keeps_acknowledged_writes() {
    let (shard, position) = create_written_shard().await;
    shard.replicas.write().clear();
    for index in 0..REPLICA_COUNT {
        shard.start_replica(index).await.unwrap();
    }
    assert!(write_command(&shard, b"command").await > position);
}

#[tokio::test]
async fn a_replica_starts_only_with_its_own_identity_and_keeps_other_data() {
    let (shard, position) = create_written_shard().await;
    shard.stop_replica(0).await;
    let disk = FileDisk::open_unlocked(&shard.get_data_directory(0)).unwrap();
    let own = StoredIdentity::read_from(&disk).await.unwrap().unwrap();
    for identity in [
        Identity {
            cluster_id: [1; 16],
            ..own.identity
        },
        Identity {
            shard: 1,
            ..own.identity
        },
        Identity {
            epoch: 1,
            ..own.identity
        },
        Identity {
            recovery_id: 1,
            ..own.identity
        },
    ] {
        StoredIdentity::from(identity)
            .write_to(&disk)
            .await
            .unwrap();
        let error = shard.start_replica(0).await.err().unwrap();
        assert!(matches!(error, StartError::OtherIdentity { .. }), "{error}");
    }
    let left = StoredIdentity {
        has_left: true,
        ..own
    };
    left.write_to(&disk).await.unwrap();
    assert!(matches!(
        shard.start_replica(0).await,
        Err(StartError::LeftEpoch(0))
    ));
    own.write_to(&disk).await.unwrap();
    shard.start_replica(0).await.unwrap();
    assert!(list_files(&shard, 0, "corrupt-").is_empty());
    assert!(write_command(&shard, b"command").await > position);

    // A log without an identity is never used.
    shard.stop_replica(0).await;
    fs::remove_file(list_files(&shard, 0, "epoch").remove(0)).unwrap();
    shard.start_replica(0).await.unwrap();
    assert!(!list_files(&shard, 0, "corrupt-").is_empty());
}

#[tokio::test]
async fn a_torn_tail_is_dropped_and_corruption_is_set_aside() {
    let (shard, position) = create_written_shard().await;
    for (index, is_torn) in [(0, true), (1, false)] {
        shard.stop_replica(index).await;
        let segment = list_files(&shard, index, "log-").remove(0);
        let mut data = fs::read(&segment).unwrap();
        if is_torn {
            data.truncate(data.iter().rposition(|byte| *byte != 0).unwrap());
        } else {
            data[17] ^= 1;
        }
        fs::write(&segment, data).unwrap();
        shard.start_replica(index).await.unwrap();
        assert_eq!(list_files(&shard, index, "corrupt-").is_empty(), is_torn);
        wait_for_recovery(&shard).await;
        assert_eq!(list_files(&shard, index, "intact").len(), 1);
    }
    assert!(write_command(&shard, b"command").await > position);
}

#[tokio::test]
async fn an_unreadable_file_is_set_aside_and_outlasts_an_interrupted_rebuild() {
    let (shard, _) = create_written_shard().await;
    for index in 0..REPLICA_COUNT {
        shard.stop_replica(index).await;
    }
    let snapshot = shard.get_data_directory(0).join("raft/snapshot.v1");
    // A read at offset 0 of this file fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &snapshot).unwrap();
    shard.start_replica(0).await.unwrap();
    assert_eq!(list_files(&shard, 0, "corrupt-").len(), 2);
    let set_aside_paths = list_files(&shard, 0, "corrupt-");

    shard.stop_replica(0).await;
    fs::write(&snapshot, "damaged").unwrap();
    shard.start_replica(0).await.unwrap();
    assert!(set_aside_paths.iter().all(|path| path.exists()));
    assert!(set_aside_paths.iter().any(|path| path.is_symlink()));
}

#[tokio::test]
async fn commands_leave_the_disk_of_an_idle_shard() {
    const SECRET: &[u8] = b"sealed input";
    let shard = Shard::create(Config {
        snapshot_interval: Duration::from_millis(200),
        ..build_config()
    })
    .await;
    write_command(&shard, SECRET).await;
    let has_secret = |path: PathBuf| {
        fs::read(path).is_ok_and(|data| data.windows(SECRET.len()).any(|window| window == SECRET))
    };
    wait_until(|| {
        let has_snapshots = shard
            .replicas
            .read()
            .values()
            .all(|replica| replica.get_statistics().snapshot_index > 0);
        (has_snapshots
            && !(0..REPLICA_COUNT)
                .flat_map(|index| list_files(&shard, index, ""))
                .any(has_secret))
        .then_some(())
    })
    .await;
}

#[tokio::test]
async fn bad_input_is_refused_by_name() {
    let (shard, _) = create_written_shard().await;
    let leader = shard.wait_for_leader().await;
    let result = leader.propose(vec![0; MAX_COMMAND_BYTES + 1].into()).await;
    assert_eq!(result, Err(ProposeError::TooLarge(MAX_COMMAND_BYTES + 1)));
    for request in [
        &[][..],
        &[1, 5],
        &[1, 5, 1, 255, 255, 255],
        &[2, 5, 0, 0, 0],
    ] {
        for from_index in 0..=REPLICA_COUNT {
            leader
                .handle_peer_request(from_index, Bytes::copy_from_slice(request))
                .await;
        }
    }
    write_command(&shard, &vec![0; MAX_COMMAND_BYTES]).await;
    // If replica 0 leads, this handle would keep its directory locked after it has stopped.
    drop(leader);

    assert!(matches!(
        initialize(&shard.get_data_directory(0)),
        Err(StartError::AlreadyInitialized)
    ));
    shard.stop_replica(0).await;
    fs::write(shard.get_data_directory(0).join("raft/snapshot.v2"), b"").unwrap();
    assert!(matches!(
        shard.start_replica(0).await,
        Err(StartError::UnsupportedFormat(_))
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_started_too_early_can_be_initialized() {
    let shard = Shard::create(build_config()).await;
    let get_storage = |index| shard.get_data_directory(index).join("raft");
    for index in 0..REPLICA_COUNT {
        shard.stop_replica(index).await;
        fs::remove_dir_all(get_storage(index)).unwrap();
        fs::create_dir(get_storage(index)).unwrap();
    }
    for index in 0..REPLICA_COUNT {
        shard.start_replica(index).await.unwrap();
        let error = initialize(&shard.get_data_directory(index)).unwrap_err();
        assert!(error.to_string().contains("is running"), "{error}");
        shard.stop_replica(index).await;
    }
    for index in 0..REPLICA_COUNT {
        initialize(&shard.get_data_directory(index)).unwrap();
        shard.start_replica(index).await.unwrap();
    }
    write_command(&shard, b"command").await;
}

#[tokio::test]
async fn the_first_entry_of_an_epoch_replaces_the_entries_that_are_not_kept() {
    let (shard, _) = create_written_shard().await;
    let has_entries = || shard.replicas.read()[&0].get_statistics().applied_index >= 5;
    wait_until(|| has_entries().then_some(())).await;
    shard.stop_replica(0).await;
    let disk = FileDisk::open_unlocked(&shard.get_data_directory(0)).unwrap();
    let copy_term = start_epoch(&disk, REPLICA_COUNT, Identity::default(), "first".into(), 0).await;
    let log = read_stored_log(&disk, REPLICA_COUNT).await.unwrap();
    let position = log.last_position.unwrap();
    assert_eq!(
        (position.index, log.commands),
        (1, vec![Bytes::from("first")])
    );
    assert!(position.term > copy_term.unwrap());
}
