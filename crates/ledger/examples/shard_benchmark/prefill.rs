//! Gives a new shard a history without replicating it, which would take ten times the CPU.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use anyhow::{Context, Result};
use bulwark_consensus::{
    AppliedEntry, Config, Environment, Identity, Network, NetworkError, Replica, RestoreSource,
    SnapshotFuture, StateMachine, StateMachineError,
};
use bulwark_ledger::{
    store::{DiskStore, TerminalStore},
    testing::{TestLog, build_terminal_entry},
};
use bulwark_types::{ids::ClusterId, time::Timestamp};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};

use crate::load::{DAY_MS, select_bank};

/// The jobs between two snapshots, so that the trees get the shape of a real history.
const BATCH_COUNT: u64 = 13_000;
/// The same for older jobs, which compaction merges in any case.
const OLD_BATCH_COUNT: u64 = 20 * BATCH_COUNT;
/// The jobs are decided at an even rate, in this time from 1970 on.
const HISTORY_MS: u64 = 32 * DAY_MS;

/// Has the same snapshot after every entry.
struct FixedState(Bytes);

impl StateMachine for FixedState {
    type Response = ();

    async fn apply(&mut self, _: AppliedEntry) -> Result<Vec<()>, StateMachineError> {
        Ok(Vec::new())
    }

    fn build_snapshot(&mut self) -> SnapshotFuture {
        Box::pin(ready(Ok(self.0.clone())))
    }

    async fn restore(&mut self, _: RestoreSource) -> Result<(), StateMachineError> {
        Ok(())
    }
}

/// A strong reference would keep the replicas alive, and with them the locks of their directories.
struct DirectNetwork(u8, Weak<OnceLock<Vec<Replica<()>>>>);

impl Network for DirectNetwork {
    fn call(
        &self,
        to: u8,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let call = (self.1.upgrade()).and_then(|peers| {
            Some(peers.get()?[usize::from(to)].handle_peer_request(self.0, request))
        });
        Box::pin(async { Ok(call.ok_or(NetworkError("not started".into()))?.await) })
    }
}

/// Writes jobs `0..job_count` to the store in `directory`, and returns the snapshot that retains them.
async fn write_history(directory: &Path, job_count: u64) -> Result<Bytes> {
    let store = Arc::new(DiskStore::open(directory)?);
    let mut log = TestLog {
        now: Timestamp(0),
        ..TestLog::default()
    };
    for number in 0..job_count {
        let mut record = build_terminal_entry(number).record;
        record.header.submitter = select_bank(number);
        let delay_ms = (number + 1) * HISTORY_MS / job_count - log.now.0;
        store.append_entry(Arc::new(log.append_decided_job(delay_ms, record)));
        let remaining_count = job_count - 1 - number;
        let batch_count = match remaining_count < 4 * OLD_BATCH_COUNT {
            true => BATCH_COUNT,
            false => OLD_BATCH_COUNT,
        };
        if remaining_count.is_multiple_of(batch_count) {
            store.clone().persist_entries(0).await?;
        }
    }
    Ok(log.state.encode())
}

/// Copies a store. Its tables are immutable and become hard links, since writing them back would
/// compete with the measured fsyncs.
fn copy_store(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (path, target_path) = (entry.path(), target.join(entry.file_name()));
        if path.is_dir() {
            copy_store(&path, &target_path)?;
        } else if source.ends_with("tables") {
            fs::hard_link(path, target_path)?;
        } else {
            fs::copy(path, &target_path)?;
            fs::File::open(target_path)?.sync_all()?;
        }
    }
    Ok(())
}

/// Gives each initialized replica in `directories` the same `job_count` terminal jobs. They are
/// written once, to a subdirectory of `history_directory`.
pub async fn prefill_shard(
    directories: &[PathBuf],
    cluster_id: ClusterId,
    history_directory: &Path,
    job_count: u64,
) -> Result<()> {
    let history = history_directory.join(format!("history-{job_count}"));
    let snapshot_file = history.join("snapshot");
    if !snapshot_file.exists() {
        fs::create_dir_all(history_directory)?;
        fs::create_dir(&history).with_context(|| format!("cannot create {}", history.display()))?;
        fs::write(&snapshot_file, write_history(&history, job_count).await?)?;
    }
    let snapshot = Bytes::from(fs::read(snapshot_file)?);
    for directory in directories {
        copy_store(&history.join("terminal"), &directory.join("terminal"))?;
    }
    let (peers, mut replicas) = (Arc::new(OnceLock::new()), Vec::new());
    for (index, directory) in (0..).zip(directories) {
        let config = Config {
            identity: Identity {
                cluster_id: cluster_id.0,
                ..Identity::default()
            },
            snapshot_interval: Duration::from_millis(200),
            ..Config::new(index, directories.len() as u8)
        };
        let (network, state) = (
            DirectNetwork(index, Arc::downgrade(&peers)),
            FixedState(snapshot.clone()),
        );
        replicas.push(
            Replica::start(
                config,
                Environment::open(directory)?,
                Arc::new(network),
                state,
            )
            .await?,
        );
    }
    let replicas = peers.get_or_init(|| replicas);
    while (replicas.iter()).any(|replica| replica.get_statistics().snapshot_index == 0) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for replica in replicas {
        replica.shutdown().await;
    }
    Ok(())
}
