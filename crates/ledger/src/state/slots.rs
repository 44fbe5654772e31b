//! The slot table of the logged record, and which of its revisions the retained jobs were admitted under.
//!
//! Invariant: after the entry that logs a move, the shard admits no job of a key that has moved away.

use bulwark_types::{ids::JobId, slot_table::RouteError, time::Timestamp};

use super::LedgerState;

/// The position of one revision of the slot table among the shard's jobs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct SlotChange {
    pub revision: u64,
    /// Every job that was admitted under an earlier revision has ended at this time.
    pub last_cutoff: Timestamp,
    /// From `last_cutoff` on, a sequence number above the terminal entries of those jobs.
    pub end_sequence: Option<u64>,
}

impl LedgerState {
    /// Checks that this shard owns the key of `submission_id`, which has not moved since `route_revision`.
    pub fn check_route(&self, submission_id: JobId, route_revision: u64) -> Result<(), RouteError> {
        (self.get_record()).map_or(Ok(()), |record| {
            record.slots.check_admission(submission_id, route_revision)
        })
    }

    /// Returns a revision of the slot table such that no retained job was admitted under an earlier one.
    pub fn get_min_slot_revision(&self) -> u64 {
        (self.slot_changes.iter())
            .rfind(|change| (change.end_sequence).is_some_and(|end| end <= self.first_sequence))
            .map_or(0, |change| change.revision)
    }

    pub(super) fn record_slot_revision(&mut self, revision: u64) {
        if revision > self.slot_changes.last().map_or(0, |change| change.revision) {
            self.slot_changes.push(SlotChange {
                revision,
                last_cutoff: self.cutoffs.last().map_or(self.time, |entry| entry.0),
                end_sequence: None,
            });
            self.record_slot_change_ends();
        }
    }

    /// Call it only after the jobs whose cut-off has passed have expired.
    pub(super) fn record_slot_change_ends(&mut self) {
        for change in &mut self.slot_changes {
            if change.last_cutoff <= self.time {
                change.end_sequence.get_or_insert(self.next_sequence);
            }
        }
    }
}
