//! Lets an agent keep several polls waiting at the leader without reading a callback once for each.
//!
//! Invariant: the responses to an agent's numbered polls are consecutive ranges of its outbox. A repeated
//! number shows that a response may be lost, so the ranges start again where the agent's poll says.

use crate::ledger_api::CallbackPoll;

/// The polls that an agent keeps waiting. With one, a callback would wait while the next poll is on its way.
pub const WAITING_POLL_COUNT: u64 = 8;

/// Where the leader's responses to one agent have ended. This is not replicated.
#[derive(Debug, Default)]
pub struct CallbackCursor {
    /// Increases at each repeated number. The connection of an earlier poll may be gone.
    generation: u64,
    /// The last number of each remainder by [`WAITING_POLL_COUNT`].
    last_numbers: [Option<u64>; WAITING_POLL_COUNT as usize],
    next_sequence: u64,
}

impl CallbackCursor {
    /// Records the arrival of `poll`. Returns its generation for the other methods, if it has a number.
    pub fn register_poll(&mut self, poll: &CallbackPoll) -> Option<u64> {
        let index = (poll.number? % WAITING_POLL_COUNT) as usize;
        if poll.number <= self.last_numbers[index] {
            *self = Self {
                generation: self.generation + 1,
                ..Self::default()
            };
        }
        self.last_numbers[index] = poll.number;
        Some(self.generation)
    }

    /// Returns the first sequence number for the response to `poll`.
    pub fn get_start(&self, poll: &CallbackPoll, generation: Option<u64>) -> u64 {
        match generation == Some(self.generation) {
            true => poll.sequences.start.max(self.next_sequence),
            false => poll.sequences.start,
        }
    }

    /// Records that the response to a poll of `generation` ends before `end_sequence`.
    pub fn record_response(&mut self, generation: Option<u64>, end_sequence: u64) {
        if generation == Some(self.generation) {
            self.next_sequence = end_sequence;
        }
    }
}
