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

pub(crate) fn encode_snapshot(snapshot: &Snapshot) -> Bytes {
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
}

impl SnapshotStore {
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
        self.write_queue.compact_below(last_log_id.next_index());
        Ok(())
    }
}
