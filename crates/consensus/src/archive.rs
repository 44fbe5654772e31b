//! A copy of a shard's log that takes no part in replication. Its owner fetches pages from the leader.
//!
//! It has a replica's files, so a backup and a recovery treat it as one. No quorum counts it, so it can be slow or lost.
//!
//! Invariant: its disk has only committed entries, and is marked intact only once it has had all of them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::storage::IOFlushed;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::applier::convert_batch;
use crate::archive_page::{ArchivePage, ArchiveRequest, PageContent};
use crate::replica::{MAX_OBSOLETE_FILES, restore_from_disk};
use crate::storage::{LogWriter, Record, SnapshotStore, decode_snapshot};
use crate::types::{AppliedState, Entry, Lineage, LogId, Snapshot, measure_entry};
use crate::{
    Config, Disk, INTACT_MARKER, ReplicaIndex, RestoreSource, StartError, StateMachine,
    StateMachineError,
};

/// An open archive. After any error but [`StateMachineError::PeerUnavailable`], it must be dropped.
pub struct Archive<S> {
    config: Config,
    disk: Arc<dyn Disk>,
    state_machine: S,
    applied: AppliedState,
    lineage: Lineage,
    snapshots: Arc<SnapshotStore>,
    is_intact: bool,
    partial_snapshot: Option<(LogId, Vec<u8>)>,
    bytes_since_snapshot: u64,
    snapshot_due_at: Instant,
    /// At most one, so that writing the state machine's data does not add to the lag.
    snapshot_tasks: JoinSet<Result<(), StateMachineError>>,
    /// They end only with an error.
    writer_tasks: JoinSet<io::Result<()>>,
}

fn wrap_failure(error: impl ToString) -> StateMachineError {
    StateMachineError::Fatal(error.to_string())
}

impl<S: StateMachine> Archive<S> {
    /// Restores `state_machine` from `disk`. Damaged files are set aside, as at a replica.
    pub async fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        mut state_machine: S,
    ) -> Result<Self, StartError> {
        let loaded = restore_from_disk(&*disk, config.identity, &mut state_machine).await?;
        let (writer, write_queue) =
            LogWriter::new(disk.clone(), loaded.segments, loaded.ballot, rand::random());
        let (obsolete_files, mut names) = mpsc::channel(MAX_OBSOLETE_FILES);
        let (mut writer_tasks, remover_disk) = (JoinSet::new(), disk.clone());
        writer_tasks.spawn(writer.run(obsolete_files));
        writer_tasks.spawn(async move {
            while let Some(name) = names.recv().await {
                remover_disk.remove_file(&name).await?;
            }
            Ok(())
        });
        let (applied, lineage) = (loaded.snapshot.as_ref())
            .map(|snapshot| (snapshot.applied, snapshot.lineage.clone()))
            .unwrap_or_default();
        let mut archive = Self {
            snapshots: Arc::new(SnapshotStore {
                disk: disk.clone().into(),
                write_queue,
                current: loaded.snapshot.into(),
                open_file: Default::default(),
            }),
            snapshot_due_at: Instant::now(),
            config,
            disk,
            state_machine,
            applied,
            lineage,
            is_intact: loaded.is_intact,
            partial_snapshot: None,
            bytes_since_snapshot: 0,
            snapshot_tasks: JoinSet::new(),
            writer_tasks,
        };
        archive.apply_entries(loaded.entries).await?;
        Ok(archive)
    }

    /// Returns the request for the next page.
    pub fn build_request(&self) -> ArchiveRequest {
        ArchiveRequest {
            identity: self.config.identity,
            last_log_id: self.applied.last_log_id,
            partial_snapshot: (self.partial_snapshot.as_ref())
                .map(|(log_id, data)| (*log_id, data.len() as u64)),
        }
    }

    /// Stores the `page` with which replica `leader_index` has answered the last request. Returns whether the
    /// disk now has every entry that was committed before that request.
    pub async fn store_page(
        &mut self,
        page: ArchivePage,
        leader_index: ReplicaIndex,
    ) -> Result<bool, StateMachineError> {
        if let Some(result) = self.writer_tasks.try_join_next() {
            result.map_err(wrap_failure)?.map_err(wrap_failure)?;
        }
        match page.0 {
            PageContent::Entries { entries, is_last } => {
                self.append_entries(entries).await?;
                if is_last && !self.is_intact {
                    let write = self.disk.write_file(INTACT_MARKER, 0, Bytes::new());
                    write.await.map_err(wrap_failure)?;
                    self.is_intact = true;
                }
                self.start_due_snapshot()?;
                Ok(is_last)
            }
            PageContent::Snapshot {
                log_id,
                offset,
                data,
                is_last,
            } => {
                let mut file = (self.partial_snapshot.take()).map_or(Vec::new(), |(_, file)| file);
                file.truncate(offset as usize);
                file.extend_from_slice(&data);
                match is_last {
                    true => self.install_snapshot(&file, leader_index).await?,
                    false => self.partial_snapshot = Some((log_id, file)),
                }
                Ok(false)
            }
        }
    }

    /// A log needs a ballot that is at least that of its last entry.
    async fn write_records(
        &mut self,
        last_log_id: LogId,
        entries: &[Entry],
    ) -> Result<(), StateMachineError> {
        let mut records = vec![Record::Ballot(last_log_id.leader_id)];
        records.extend(entries.iter().cloned().map(Record::Entry));
        let queue = &self.snapshots.write_queue;
        queue.write_records(records, IOFlushed::noop());
        if let Err(error) = queue.flush_records().await {
            // The writer has the cause.
            while let Some(result) = self.writer_tasks.join_next().await {
                result.map_err(wrap_failure)?.map_err(wrap_failure)?;
            }
            return Err(wrap_failure(error));
        }
        Ok(())
    }

    async fn append_entries(&mut self, entries: Vec<Entry>) -> Result<(), StateMachineError> {
        if let Some(last) = entries.last() {
            self.write_records(last.log_id, &entries).await?;
        }
        self.apply_entries(entries.into()).await
    }

    async fn apply_entries(&mut self, entries: VecDeque<Entry>) -> Result<(), StateMachineError> {
        for entry in entries {
            self.bytes_since_snapshot += measure_entry(&entry);
            if let EntryPayload::Normal(batch) = entry.payload {
                let (applied, applied_entry) = convert_batch(
                    &self.config,
                    &self.lineage,
                    self.applied,
                    entry.log_id,
                    batch,
                )?;
                self.applied = applied;
                self.state_machine.apply(applied_entry).await?;
            }
            self.applied.last_log_id = Some(entry.log_id);
            self.lineage.record_entry(entry.log_id);
        }
        Ok(())
    }

    async fn install_snapshot(
        &mut self,
        file: &[u8],
        replica_index: ReplicaIndex,
    ) -> Result<(), StateMachineError> {
        let (log_id, snapshot) = decode_snapshot(file)
            .and_then(|snapshot| Some((snapshot.applied.last_log_id?, snapshot)))
            .ok_or_else(|| {
                StateMachineError::PeerUnavailable("its snapshot fails the checksum".into())
            })?;
        while let Some(result) = self.snapshot_tasks.join_next().await {
            result.map_err(wrap_failure)??;
        }
        let source = RestoreSource::Peer {
            snapshot: snapshot.application_state.clone(),
            replica_index,
        };
        self.state_machine.restore(source).await?;
        self.write_records(log_id, &[]).await?;
        (self.snapshots.save_snapshot(&snapshot).await).map_err(wrap_failure)?;
        (self.applied, self.lineage) = (snapshot.applied, snapshot.lineage);
        Ok(())
    }

    /// A snapshot deletes the log before it, and what the state machine no longer retains.
    fn start_due_snapshot(&mut self) -> Result<(), StateMachineError> {
        while let Some(result) = self.snapshot_tasks.try_join_next() {
            result.map_err(wrap_failure)??;
        }
        let is_due = self.bytes_since_snapshot >= self.config.snapshot_threshold_bytes
            || (self.bytes_since_snapshot > 0 && Instant::now() >= self.snapshot_due_at);
        if is_due && self.snapshot_tasks.is_empty() {
            self.bytes_since_snapshot = 0;
            self.snapshot_due_at = Instant::now() + self.config.snapshot_interval;
            let (applied, lineage) = (self.applied, self.lineage.clone());
            let (state, snapshots) = (self.state_machine.build_snapshot(), self.snapshots.clone());
            self.snapshot_tasks.spawn(async move {
                let snapshot = Snapshot {
                    applied,
                    lineage,
                    application_state: state.await?,
                };
                (snapshots.save_snapshot(&snapshot).await).map_err(wrap_failure)
            });
        }
        Ok(())
    }
}
