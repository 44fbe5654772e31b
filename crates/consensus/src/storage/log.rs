//! The log in memory, which serves all reads.

use std::collections::VecDeque;
use std::ops::{Bound, RangeBounds};

use openraft::EntryPayload;

use crate::exclusion::Exclusion;
use crate::types::{AppliedState, Ballot, Entry, Lineage, LogId, Vote, measure_entry};

/// The vote and the entries. Every change is here before a peer can learn of it.
pub(crate) struct Log {
    /// It is committed only if this boot has led or followed its ballot.
    pub vote: Option<Vote>,
    /// The ballot on the disk. No vote is granted or counted before it is here.
    pub stored_ballot: Option<Ballot>,
    /// The newest entry that a leader has called committed, in a request or in a stored entry. The log may lack it.
    pub committed: Option<LogId>,
    /// The newest leader to which this boot has acknowledged an entry, and the newest such entry.
    pub acknowledged: Option<(Ballot, LogId)>,
    /// The newest entry that Raft has committed, or that a stored entry certified at the boot. The log or the snapshot has it.
    pub locally_committed: Option<LogId>,
    /// What the state machine has applied or restored. It covers every purged entry.
    pub applied: AppliedState,
    /// As of `applied`.
    pub lineage: Lineage,
    pub last_purged: Option<LogId>,
    entries: VecDeque<Entry>,
    pub byte_count: u64,
}

/// Returns the highest index that one of `entries` certifies.
pub(super) fn find_commit_index(entries: &VecDeque<Entry>) -> Option<u64> {
    let indexes = entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(batch) => Some(batch.commit_index),
        _ => None,
    });
    indexes.max().filter(|&index| index > 0)
}

impl Log {
    pub fn new(ballot: Option<Ballot>, covered: Option<LogId>, entries: VecDeque<Entry>) -> Self {
        let commit_index = find_commit_index(&entries);
        let certified = (entries.iter().map(|entry| entry.log_id))
            .find(|log_id| Some(log_id.index) == commit_index);
        let committed = certified.or(covered);
        Self {
            vote: ballot.map(|ballot| Vote::new(ballot.term, ballot.node_id)),
            stored_ballot: ballot,
            committed,
            acknowledged: None,
            applied: AppliedState::default(),
            lineage: Lineage::default(),
            locally_committed: committed,
            last_purged: covered,
            byte_count: entries.iter().map(measure_entry).sum(),
            entries,
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries
            .back()
            .map(|entry| entry.log_id)
            .or(self.last_purged)
    }

    /// Returns the exclusion at the end of the log, whether or not that is committed.
    pub fn get_exclusion(&self) -> Exclusion {
        (self.entries.iter().rev())
            .take_while(|entry| Some(entry.log_id) > self.applied.last_log_id)
            .find_map(|entry| match &entry.payload {
                EntryPayload::Normal(batch) => Some(batch.get_exclusion()),
                _ => None,
            })
            .unwrap_or(self.applied.exclusion)
    }

    /// Returns the ID of the entry at `index`, if that is in memory.
    pub fn find_log_id(&self, index: u64) -> Option<LogId> {
        (self.select_range(index..=index).next()).map(|entry| entry.log_id)
    }

    /// Returns the newest entry that Raft or the state machine cannot give up. `committed` can be a
    /// later entry of a diverged log, and so does not imply this one.
    pub fn get_local_commit(&self) -> Option<LogId> {
        self.locally_committed.max(self.applied.last_log_id)
    }

    /// Forgets a commit from before `ballot` that this log lacks. Three rolled-back disks may have lost
    /// that entry, and the leader of `ballot` then replaces it.
    pub fn forget_missing_commit(&mut self, ballot: Ballot) {
        if let Some(log_id) = self.committed.filter(|log_id| log_id.leader_id < ballot)
            && self.find_log_id(log_id.index) != Some(log_id)
        {
            self.committed = self.locally_committed.max(self.last_purged);
        }
    }

    /// Returns the index of the last entry that can go while `retained_bytes` remain.
    pub fn find_last_surplus(&self, retained_bytes: u64) -> Option<u64> {
        let mut surplus_bytes = self.byte_count.checked_sub(retained_bytes)?;
        let surplus = self.entries.iter().map_while(|entry| {
            surplus_bytes = surplus_bytes.checked_sub(measure_entry(entry))?;
            Some(entry.log_id.index)
        });
        surplus.last()
    }

    /// Returns the position of `index` in `entries`, clamped to their range.
    fn locate_index(&self, index: u64) -> usize {
        self.entries
            .partition_point(|entry| entry.log_id.index < index)
    }

    pub fn select_range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        let start = match range.start_bound() {
            Bound::Included(index) => self.locate_index(*index),
            Bound::Excluded(index) => self.locate_index(index + 1),
            Bound::Unbounded => 0,
        };
        self.entries
            .range(start..)
            .take_while(move |entry| range.contains(&entry.log_id.index))
    }

    pub fn push_entry(&mut self, entry: Entry) {
        self.byte_count += measure_entry(&entry);
        self.entries.push_back(entry);
    }

    /// Removes the entries from index `start` up to, and without, index `end`.
    pub fn remove_range(&mut self, start: u64, end: u64) -> Vec<Entry> {
        let positions = self.locate_index(start)..self.locate_index(end);
        let removed: Vec<_> = self.entries.drain(positions).collect();
        self.byte_count -= removed.iter().map(measure_entry).sum::<u64>();
        removed
    }
}
