//! Sends a snapshot in chunks. Restoring it can take minutes, so the sender polls for the result.

use std::sync::Arc;

use openraft::errors::RPCError;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::client::Client;
use super::message::{Refusal, Request, SnapshotChunk, SnapshotReply};
use super::server::Server;
use super::validation::merge_snapshot_commit;
use crate::applier::{Machine, wrap_snapshot};
use crate::shared::Shared;
use crate::types::{LogId, Raft, Snapshot, Types, Vote, encode_after};
use crate::{ReplicaIndex, StateMachineError};

const CHUNK_BYTES: usize = 1 << 20;
const MAX_SNAPSHOT_BYTES: u64 = 16 << 30;

fn compute_checksum(snapshot: &Snapshot) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode_after(&[], &snapshot.applied));
    hasher.update(&snapshot.application_state);
    hasher.finalize()
}

/// Returns the receiver's vote. The first request is empty, in case the receiver is down.
pub(super) async fn send_snapshot(
    client: &Client,
    vote: Vote,
    snapshot: Snapshot,
) -> Result<Vote, RPCError<Types>> {
    let checksum = compute_checksum(&snapshot);
    let state = snapshot.application_state;
    let mut range = 0..0;
    loop {
        let chunk = SnapshotChunk {
            vote,
            applied: snapshot.applied,
            checksum,
            total_bytes: state.len() as u64,
            offset: range.start as u64,
            data: state.slice(range),
        };
        range = match client.call_target(Request::Snapshot(chunk)).await? {
            SnapshotReply::Finished(vote) => return Ok(vote),
            SnapshotReply::Continue(offset) => {
                let start = state.len().min(offset as usize);
                start..state.len().min(start + CHUNK_BYTES)
            }
            SnapshotReply::Restoring => {
                sleep(client.shared.config.get_retry_interval()).await;
                0..0
            }
        };
    }
}

/// The one transfer that a replica receives at a time.
#[derive(Default)]
pub(crate) struct IncomingSnapshot {
    /// The sender's vote and the snapshot's last entry.
    transfer_id: Option<(Vote, Option<LogId>)>,
    stage: Stage,
}

enum Stage {
    Receiving(Vec<u8>),
    Restoring,
    Finished(Result<Vote, Refusal>),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Receiving(Vec::new())
    }
}

impl Server {
    pub(super) async fn handle_snapshot_chunk(
        &self,
        from_index: ReplicaIndex,
        chunk: SnapshotChunk,
    ) -> Result<SnapshotReply, Refusal> {
        let raft = self.get_raft()?;
        if chunk.total_bytes > MAX_SNAPSHOT_BYTES {
            return Err(Refusal::Malformed);
        }
        if let Some(vote) = self
            .shared
            .log
            .lock()
            .vote
            .filter(|vote| *vote > chunk.vote)
        {
            return Ok(SnapshotReply::Finished(vote));
        }
        let mut incoming = self.shared.incoming_snapshot.lock();
        let transfer_id = Some((chunk.vote, chunk.applied.last_log_id));
        let is_same_transfer = incoming.transfer_id == transfer_id;
        let mut received = match std::mem::replace(&mut incoming.stage, Stage::Restoring) {
            Stage::Restoring => return Ok(SnapshotReply::Restoring),
            Stage::Finished(result) if is_same_transfer => {
                *incoming = IncomingSnapshot::default();
                return result.map(SnapshotReply::Finished);
            }
            Stage::Receiving(received) if is_same_transfer => received,
            _ => Vec::new(),
        };
        incoming.transfer_id = transfer_id;
        if chunk.offset == received.len() as u64 {
            received.extend_from_slice(&chunk.data);
        }
        let received_bytes = received.len() as u64;
        if received_bytes < chunk.total_bytes {
            incoming.stage = Stage::Receiving(received);
            return Ok(SnapshotReply::Continue(received_bytes));
        }
        let installation = Installation {
            shared: self.shared.clone(),
            raft: raft.clone(),
            machine: self.machine.upgrade().ok_or(Refusal::Stopped)?,
            from_index,
            vote: chunk.vote,
        };
        let snapshot = Snapshot {
            applied: chunk.applied,
            application_state: received.into(),
        };
        if compute_checksum(&snapshot) != chunk.checksum {
            *incoming = IncomingSnapshot::default();
            return Err(Refusal::Malformed);
        }
        let last_log_id = snapshot.applied.last_log_id;
        if !merge_snapshot_commit(chunk.vote, last_log_id, &mut self.shared.log.lock()) {
            *incoming = IncomingSnapshot::default();
            return Err(Refusal::Diverged);
        }
        drop(incoming);
        self.shared.spawn_essential(installation.run(snapshot));
        Ok(SnapshotReply::Restoring)
    }
}

struct Installation {
    shared: Arc<Shared>,
    raft: Raft,
    machine: Arc<Mutex<Machine>>,
    from_index: ReplicaIndex,
    vote: Vote,
}

impl Installation {
    async fn run(self, snapshot: Snapshot) -> Result<(), String> {
        let restored = self
            .machine
            .lock()
            .await
            .restore_from_peer(&snapshot, self.from_index)
            .await;
        let result = match restored {
            Ok(()) => {
                let snapshot = wrap_snapshot(snapshot, &self.shared.config);
                let response = self.raft.install_full_snapshot(self.vote, snapshot).await;
                Ok(response.map_err(|error| error.to_string())?.vote)
            }
            Err(error @ StateMachineError::PeerUnavailable(_)) => {
                tracing::warn!(%error, "the leader's snapshot was not restored");
                Err(Refusal::RestoreFailed)
            }
            Err(error) => return Err(error.to_string()),
        };
        self.shared.incoming_snapshot.lock().stage = Stage::Finished(result);
        Ok(())
    }
}
