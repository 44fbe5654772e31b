//! Receives a snapshot in chunks, and restores it in the background.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::message::{Refusal, SnapshotChunk, SnapshotReply};
use super::validation::merge_snapshot_commit;
use crate::StateMachineError;
use crate::applier::{Machine, Raft, wrap_snapshot};
use crate::shared::Shared;
use crate::types::{Lineage, LogId, Snapshot, Vote};

const MAX_SNAPSHOT_BYTES: u64 = 16 << 30;

/// The one transfer that a replica receives at a time.
#[derive(Default)]
pub(super) struct IncomingSnapshot {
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

pub(super) struct SnapshotReceiver {
    pub shared: Arc<Shared>,
    /// Weak, so that a stopped replica releases the state machine.
    pub machine: Weak<tokio::sync::Mutex<Machine>>,
    pub incoming: Mutex<IncomingSnapshot>,
}

impl SnapshotReceiver {
    pub fn handle_chunk(
        self: &Arc<Self>,
        raft: &Raft,
        chunk: SnapshotChunk,
        lineage: Lineage,
    ) -> Result<SnapshotReply, Refusal> {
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
        let mut incoming = self.incoming.lock();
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
        let snapshot = Snapshot {
            applied: chunk.applied,
            lineage,
            application_state: received.into(),
        };
        if snapshot.compute_checksum() != chunk.checksum {
            *incoming = IncomingSnapshot::default();
            return Err(Refusal::Malformed);
        }
        if !merge_snapshot_commit(chunk.vote, &snapshot, &mut self.shared.log.lock()) {
            *incoming = IncomingSnapshot::default();
            return Err(Refusal::Diverged);
        }
        drop(incoming);
        (self.shared).spawn_essential(self.clone().install_snapshot(
            raft.clone(),
            chunk.vote,
            snapshot,
        ));
        Ok(SnapshotReply::Restoring)
    }

    async fn install_snapshot(
        self: Arc<Self>,
        raft: Raft,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<(), String> {
        let machine = self.machine.upgrade().ok_or("the replica has stopped")?;
        let leader = vote.leader_id.node_id;
        let restored = machine
            .lock()
            .await
            .restore_from_peer(&snapshot, leader)
            .await;
        let result = match restored {
            Ok(()) => {
                let snapshot = wrap_snapshot(snapshot, &self.shared.config);
                let response = raft.install_full_snapshot(vote, snapshot).await;
                Ok(response.map_err(|error| error.to_string())?.vote)
            }
            Err(error @ StateMachineError::PeerUnavailable(_)) => {
                tracing::warn!(%error, "the leader's snapshot was not restored");
                Err(Refusal::RestoreFailed)
            }
            Err(error) => return Err(error.to_string()),
        };
        self.incoming.lock().stage = Stage::Finished(result);
        Ok(())
    }
}
