//! Replaces the snapshot file atomically.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::Mutex;

use super::SNAPSHOT_FILE;
use super::frame::{decode_frame, encode_frame};
use super::writer::WriteQueue;
use crate::Disk;
use crate::exclusion::Exclusion;
use crate::runtime::TaskGroup;
use crate::types::{AppliedState, Ballot, Lineage, LogId, Snapshot};

const SNAPSHOT_SALT: u32 = 1;
const TEMPORARY_FILE: &str = "snapshot.tmp";

/// The payload of the snapshot file.
#[derive(Serialize, Deserialize)]
struct StoredSnapshot {
    last_log_id: Option<LogId>,
    time_ms: u64,
    batch_ballot: Option<Ballot>,
    application_state: Bytes,
    /// Earlier releases end the payload before this field or the next.
    #[serde(deserialize_with = "read_trailer")]
    exclusion: [u8; 2],
    #[serde(deserialize_with = "read_trailer")]
    lineage: Lineage,
}

/// The payload has passed its checksum, so reading fails only at its end.
fn read_trailer<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(Deserialize::deserialize(deserializer).unwrap_or_default())
}

fn encode_snapshot(snapshot: &Snapshot) -> Bytes {
    let stored = StoredSnapshot {
        last_log_id: snapshot.applied.last_log_id,
        time_ms: snapshot.applied.time_ms,
        batch_ballot: snapshot.applied.batch_ballot,
        application_state: snapshot.application_state.clone(),
        exclusion: snapshot.applied.exclusion.encode(),
        lineage: snapshot.lineage.clone(),
    };
    encode_frame(SNAPSHOT_SALT, &stored).into()
}

pub(crate) fn decode_snapshot(data: &[u8]) -> Option<Snapshot> {
    let (stored, _) = decode_frame::<StoredSnapshot>(SNAPSHOT_SALT, data)?;
    Some(Snapshot {
        applied: AppliedState {
            last_log_id: stored.last_log_id,
            time_ms: stored.time_ms,
            batch_ballot: stored.batch_ballot,
            exclusion: Exclusion::decode(stored.exclusion)?,
        },
        lineage: stored.lineage,
        application_state: stored.application_state,
    })
}

pub(crate) struct SnapshotStore {
    /// Locked, because a local snapshot and the leader's may finish at the same time.
    pub disk: Mutex<Arc<dyn Disk>>,
    pub write_queue: WriteQueue,
    /// The snapshot on the disk.
    pub current: parking_lot::Mutex<Option<Snapshot>>,
    /// The file of the snapshot that an archive is reading, until its last page or the next snapshot.
    pub open_file: parking_lot::Mutex<Option<(LogId, Bytes)>>,
}

impl SnapshotStore {
    /// Returns the last log ID and the file of the current snapshot. Its encoding would delay heartbeats, so it runs in a long task.
    pub async fn open_snapshot_file(&self, tasks: &TaskGroup) -> Option<(LogId, Bytes)> {
        let snapshot = self.current.lock().clone()?;
        let log_id = snapshot.applied.last_log_id?;
        let open_file = (self.open_file.lock().clone()).filter(|file| file.0 == log_id);
        if open_file.is_some() {
            return open_file;
        }
        let encoding = tasks.run_long_task(async move { Ok(encode_snapshot(&snapshot)) });
        let file = (log_id, encoding.await.ok()?);
        Some(self.open_file.lock().insert(file).clone())
    }

    pub fn get_log_id(&self) -> Option<LogId> {
        self.current.lock().as_ref()?.applied.last_log_id
    }

    /// Makes `snapshot` the current one, unless that is as new, and compacts the segments.
    pub async fn save_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let disk = self.disk.lock().await;
        let last_log_id = snapshot.applied.last_log_id;
        if last_log_id <= self.get_log_id() {
            return Ok(());
        }
        // A snapshot frees room in the log, so this bounds the backlog of a slow log writer.
        self.write_queue.flush_records().await?;
        disk.remove_file(TEMPORARY_FILE).await?;
        disk.write_file(TEMPORARY_FILE, 0, encode_snapshot(snapshot))
            .await?;
        disk.rename_file(TEMPORARY_FILE, SNAPSHOT_FILE).await?;
        *self.current.lock() = Some(snapshot.clone());
        self.open_file.lock().take();
        self.write_queue.compact_below(last_log_id.next_index());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::LogWriter;
    use crate::{FileDisk, TokioExecutor};

    #[tokio::test]
    async fn each_snapshot_is_encoded_once_for_all_pages() {
        let directory = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(directory.path()).unwrap());
        let store = SnapshotStore {
            write_queue: LogWriter::new(disk.clone(), Default::default(), None, 0).1,
            disk: disk.into(),
            current: Default::default(),
            open_file: Default::default(),
        };
        let tasks = TaskGroup::new(Arc::new(TokioExecutor));
        for index in [1, 2] {
            let last_log_id = Some(LogId::new(
                Ballot {
                    term: 1,
                    node_id: 0,
                },
                index,
            ));
            *store.current.lock() = Some(Snapshot {
                applied: AppliedState {
                    last_log_id,
                    ..AppliedState::default()
                },
                lineage: Lineage::default(),
                application_state: Bytes::from_static(b"state"),
            });
            let (_, first) = store.open_snapshot_file(&tasks).await.unwrap();
            let (_, second) = store.open_snapshot_file(&tasks).await.unwrap();
            assert_eq!(first.as_ptr(), second.as_ptr());
            assert_eq!(
                decode_snapshot(&first).unwrap().applied.last_log_id,
                last_log_id
            );
        }
    }
}
