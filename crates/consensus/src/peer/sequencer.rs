//! Restores the order of a leader's pipelined requests. The transport may spread them over several
//! connections, and Raft would answer one that overtakes with a conflict, which restarts the stream.

use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::types::{Ballot, Types};

/// A leader's ballot, and the index after the entries of its requests.
pub(super) type Position = (Ballot, u64);

/// The end of the requests passed to Raft, or `None` after a conflict.
#[derive(Default)]
pub(crate) struct Sequencer(watch::Sender<Option<Position>>);

impl Sequencer {
    /// Waits up to `limit` for the requests that precede `request`.
    pub(super) async fn wait_for_turn(
        &self,
        request: &AppendEntriesRequest<Types>,
        limit: Duration,
    ) {
        let start_index = request.prev_log_id.next_index();
        let is_next = |end: &Option<Position>| {
            end.is_none_or(|(ballot, index)| {
                ballot != request.vote.leader_id || start_index <= index
            })
        };
        if !request.entries.is_empty() && !is_next(&self.0.borrow()) {
            drop(timeout(limit, self.0.subscribe().wait_for(is_next)).await);
        }
    }

    pub(super) fn record_submission(&self, end: Position) {
        self.0
            .send_modify(|newest| *newest = Some(end).max(*newest));
    }

    pub(super) fn record_conflict(&self) {
        self.0.send_replace(None);
    }
}
