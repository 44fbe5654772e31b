//! The newest PostgreSQL timeline that each of a bank's agents knows. A former primary lacks the bookings
//! since a failover, and an agent that was down during that cannot tell by itself.
//!
//! Invariant: an agent uses no earlier timeline than its own entry, and does not contribute while another's is
//! later. Only agent `i` writes entry `i`, with an increasing time, so copies merge in any order.

use serde::{Deserialize, Serialize};

use crate::{MAX_AGENT_COUNT, time::Timestamp};

/// The history of the database from which a book is. The default is that of a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BookOrigin {
    /// Each promotion starts a higher one, from 1.
    pub timeline: u32,
    /// The server has the commits of earlier timelines up to this time, which is 0 if it does not know.
    pub replayed_until: crate::time::Timestamp,
}

impl BookOrigin {
    /// Returns whether a failover can have lost a booking that a book of `timeline` had at `time`.
    pub fn can_lack_booking(self, timeline: u32, time: crate::time::Timestamp) -> bool {
        (1..self.timeline).contains(&timeline) && self.replayed_until <= time
    }
}

/// One history of a PostgreSQL cluster. The default stands for none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline {
    /// Only timelines with the same one are ordered.
    pub system_identifier: u64,
    /// Each promotion of a standby raises it.
    pub number: u32,
}

/// By agent index, the ledger time of the last change, and the timeline.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineTable {
    /// The default for an agent that has never read a database.
    pub entries: [(Timestamp, Timeline); MAX_AGENT_COUNT as usize],
}

impl TimelineTable {
    /// Records the `timeline` of the agent with `agent_index`. It falls if its operator has given up a later one.
    pub fn update_agent(&mut self, agent_index: u8, timeline: Timeline, ledger_time: Timestamp) {
        let entry = &mut self.entries[usize::from(agent_index)];
        if entry.1 != timeline {
            *entry = (ledger_time.max(entry.0.add_ms(1)), timeline);
        }
    }

    /// Keeps the later entry of each agent.
    pub fn merge_table(&mut self, other: &Self) {
        for (entry, other) in self.entries.iter_mut().zip(other.entries) {
            *entry = other.max(*entry);
        }
    }

    /// Returns the index of an agent that knows a later timeline than the one with `agent_index`.
    pub fn find_later_agent(&self, agent_index: u8) -> Option<u8> {
        let (_, own) = self.entries[usize::from(agent_index)];
        let is_later = |(_, other): &(_, Timeline)| {
            other.system_identifier == own.system_identifier && other.number > own.number
        };
        self.entries
            .iter()
            .position(is_later)
            .map(|index| index as u8)
    }
}
