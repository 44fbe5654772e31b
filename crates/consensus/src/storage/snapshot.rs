//! Replaces the snapshot file atomically.

use std::io;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use tokio::sync::Mutex;

use super::SNAPSHOT_FILE;
use super::frame::encode_frame;
use crate::Disk;
use crate::shared::Shared;
use crate::types::Snapshot;

pub(super) const SNAPSHOT_SALT: u32 = 1;
const TEMPORARY_FILE: &str = "snapshot.tmp";

#[derive(Clone)]
pub(crate) struct SnapshotStore {
    /// Locked, because a local snapshot and the leader's may finish at the same time.
    disk: Arc<Mutex<Arc<dyn Disk>>>,
    shared: Arc<Shared>,
}

impl SnapshotStore {
    pub fn new(disk: Arc<dyn Disk>, shared: Arc<Shared>) -> Self {
        Self {
            disk: Arc::new(Mutex::new(disk)),
            shared,
        }
    }

    /// Makes `snapshot` the current one, unless that is as new, and compacts the segments.
    pub async fn save_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let disk = self.disk.lock().await;
        let last_log_id = snapshot.applied.last_log_id;
        if last_log_id <= self.shared.get_snapshot_log_id() {
            return Ok(());
        }
        // A snapshot frees room in the log, so this bounds the backlog of a slow log writer.
        self.shared.write_queue.flush_records().await?;
        disk.remove_file(TEMPORARY_FILE).await?;
        disk.write_file(
            TEMPORARY_FILE,
            0,
            encode_frame(SNAPSHOT_SALT, snapshot).into(),
        )
        .await?;
        disk.rename_file(TEMPORARY_FILE, SNAPSHOT_FILE).await?;
        *self.shared.snapshot.lock() = Some(snapshot.clone());
        self.shared
            .write_queue
            .compact_below(last_log_id.next_index());
        Ok(())
    }
}
