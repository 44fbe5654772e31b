//! Tracks which sequence numbers of an outbox have been read, and which polls are in flight.

use std::ops::Range;

use bulwark_messages::{callback_cursor::WAITING_POLL_COUNT, ledger_api::CallbackPoll};
use bulwark_types::time::Timestamp;

/// Callbacks in one read of the outbox.
pub const PAGE_SIZE: usize = 256;
const POLL_WAIT_MS: u32 = 10_000;
const FIRST_SEQUENCE: u64 = 1;

/// Which callbacks a poll or an attempt is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Callbacks that arrive while the agent waits for them.
    New,
    /// Older callbacks, newest first.
    Backlog,
}

impl Lane {
    pub fn from_poll(poll: &CallbackPoll) -> Self {
        match poll.wait_ms {
            0 => Self::Backlog,
            _ => Self::New,
        }
    }
}

pub struct Cursor {
    /// The epoch of the newest page. The other ranges mean nothing in another one.
    epoch: Option<Timestamp>,
    /// No sequence number from this one on has been read.
    next_sequence: u64,
    /// The unread ranges below `next_sequence`, in ascending order.
    gaps: Vec<Range<u64>>,
    /// The numbers of the polls of [`Lane::New`] that are not in flight.
    unsent_numbers: Vec<u64>,
    is_reading_backlog: bool,
}

impl Cursor {
    pub fn new() -> Self {
        Self {
            epoch: None,
            next_sequence: FIRST_SEQUENCE,
            gaps: Vec::new(),
            unsent_numbers: (0..WAITING_POLL_COUNT).collect(),
            is_reading_backlog: false,
        }
    }

    /// Returns a poll to send for `lane`. The caller passes it to [`Self::finish_poll`] when it ends.
    pub fn start_poll(&mut self, lane: Lane) -> Option<CallbackPoll> {
        let (sequences, wait_ms, number) = match (lane, self.epoch) {
            (Lane::New, None) => return None,
            (Lane::New, Some(_)) => {
                let number = self.unsent_numbers.pop()?;
                (self.next_sequence..u64::MAX, POLL_WAIT_MS, Some(number))
            }
            (Lane::Backlog, _) if self.is_reading_backlog => return None,
            (Lane::Backlog, None) => (FIRST_SEQUENCE..u64::MAX, 0, None),
            (Lane::Backlog, Some(_)) => (self.gaps.last()?.clone(), 0, None),
        };
        self.is_reading_backlog |= lane == Lane::Backlog;
        Some(CallbackPoll {
            epoch: self.epoch,
            sequences,
            max_count: PAGE_SIZE as u32,
            wait_ms,
            number,
        })
    }

    /// Ends `poll`. Without a page its number is repeated, so that the leader returns those callbacks again.
    pub fn finish_poll(&mut self, poll: &CallbackPoll, has_page: bool) {
        match poll.number {
            Some(number) if has_page => self.unsent_numbers.push(number + WAITING_POLL_COUNT),
            Some(number) => self.unsent_numbers.push(number),
            None => self.is_reading_backlog = false,
        }
    }

    /// Records that a page of `epoch` had every callback in `sequences`.
    pub fn record_page(&mut self, epoch: Timestamp, sequences: &Range<u64>) {
        if self.epoch.replace(epoch) != Some(epoch) {
            self.next_sequence = FIRST_SEQUENCE;
            self.gaps.clear();
        }
        if sequences.end > self.next_sequence {
            self.gaps.push(self.next_sequence..sequences.end);
            self.next_sequence = sequences.end;
        }
        let split_gap = |gap: &Range<u64>| {
            [
                gap.start..gap.end.min(sequences.start),
                gap.start.max(sequences.end)..gap.end,
            ]
        };
        if !sequences.is_empty() {
            let parts = self.gaps.iter().flat_map(split_gap);
            self.gaps = parts.filter(|part| !part.is_empty()).collect();
        }
    }

    /// Returns whether a callback that a page of `epoch` had with `sequence` is missing from the newest
    /// epoch. If `sequence` is beyond the pages so far, a later page may still have it.
    pub fn is_superseded(&self, sequence: u64, epoch: Timestamp) -> bool {
        self.epoch != Some(epoch) && !self.gaps.iter().any(|gap| gap.contains(&sequence))
    }

    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Marks everything below `next_sequence` as unread.
    pub fn restart_backlog(&mut self) {
        self.gaps.clear();
        self.gaps.push(FIRST_SEQUENCE..self.next_sequence);
    }
}
