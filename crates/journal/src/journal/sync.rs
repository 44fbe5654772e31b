//! Makes the staged records durable, one frame at a time. While a frame is synced, the next one can be staged.

use std::{io, mem::take};

use super::Journal;
use crate::{
    budget::BudgetRecord,
    error::Result,
    record::{Frame, Record},
    segment::WrittenFrame,
};

/// What the journal keeps of the frame that is being synced.
pub struct SyncingFrame {
    sequence: u64,
    pub budget_records: Vec<BudgetRecord>,
    /// Whether no sibling may learn of it before it is durable.
    pub is_private: bool,
    has_state_changed: bool,
    /// Whether it follows a truncated segment, whose charges only the memory table still has.
    follows_truncation: bool,
}

/// A sync that can run without access to the journal.
pub struct PendingSync(WrittenFrame);

/// The argument of [`Journal::finish_sync`].
pub struct CompletedSync(WrittenFrame, io::Result<()>);

impl PendingSync {
    /// Blocks until the disk has answered.
    pub fn wait_for_disk(self) -> CompletedSync {
        let result = self.0.sync_data();
        CompletedSync(self.0, result)
    }
}

impl Journal {
    /// Writes everything staged as one frame. Returns `None` if there is nothing to sync.
    ///
    /// # Panics
    /// If the previous sync has not been passed to [`Self::finish_sync`].
    pub fn start_sync(&mut self) -> Result<Option<PendingSync>> {
        assert!(self.syncing_frame.is_none(), "a sync is in progress");
        let mut records = take(&mut self.staged_requests);
        let budget_index = records.len();
        if !self.staged_budget_records.is_empty() {
            records.push(Record::Budgets(take(&mut self.staged_budget_records)));
        }
        if records.is_empty() && !self.has_state_changed {
            return Ok(None);
        }
        let follows_truncation = self.storage.log.is_segment_truncated()?;
        if follows_truncation {
            tracing::error!(
                "the journal's open segment has been truncated, so its audit lines are lost"
            );
            self.storage.log.seal_segment()?;
        }
        let mut frame = Frame {
            wall_time: self.wall_time,
            clock: self.clock,
            sequence: self.sequence,
            records,
        };
        let has_state_changed = take(&mut self.has_state_changed);
        let is_private = take(&mut self.has_staged_retry) || has_state_changed;
        let has_changed = has_state_changed | take(&mut self.has_cursor_changed);
        if has_changed || self.storage.log.starts_segment(&frame) {
            frame.records.push(Record::State(self.build_stored_state()));
        }
        let written_frame = self.storage.log.start_append(&frame)?;
        self.syncing_frame = Some(SyncingFrame {
            sequence: frame.sequence,
            budget_records: match frame.records.get_mut(budget_index) {
                Some(Record::Budgets(records)) => take(records),
                _ => Vec::new(),
            },
            is_private,
            has_state_changed,
            follows_truncation,
        });
        Ok(Some(PendingSync(written_frame)))
    }

    /// Returns whether a crash could undo a change of the state, such as the end of a catch-up. Only then does a
    /// register write wait for a sync, during which a sibling's write can make its `expected_version` outdated.
    pub fn has_unsynced_state(&self) -> bool {
        self.has_state_changed
            || (self.syncing_frame.as_ref()).is_some_and(|frame| frame.has_state_changed)
    }

    /// Returns whether the frame follows a truncated segment.
    fn record_sync(&mut self, CompletedSync(frame, result): CompletedSync) -> Result<bool> {
        self.storage.log.finish_append(frame, result)?;
        let frame = self.syncing_frame.take().expect("start_sync has set it");
        self.synced_sequence = frame.sequence;
        Ok(frame.follows_truncation)
    }

    /// Once it returns, all that was staged before [`Self::start_sync`] would outlast a power loss.
    pub fn finish_sync(&mut self, sync: CompletedSync) -> Result<()> {
        let mut follows_truncation = self.record_sync(sync)?;
        if !follows_truncation && !self.storage.index.is_memory_table_full() {
            return Ok(());
        }
        // The index must get no record that the log lacks.
        if let Some(sync) = self.start_sync()? {
            follows_truncation |= self.record_sync(sync.wait_for_disk())?;
        }
        let snapshot = self.build_snapshot(self.storage.log.get_end());
        self.storage.index.start_flush(snapshot)?;
        self.maintain_runs()?;
        match follows_truncation {
            true => self.storage.index.finish_flush(),
            false => Ok(()),
        }
    }

    /// Returns once everything staged would outlast a power loss. That takes one sync.
    pub fn sync_rows(&mut self) -> Result<()> {
        (self.start_sync()?).map_or(Ok(()), |sync| self.finish_sync(sync.wait_for_disk()))
    }
}
