//! Which of a bank's agents follow its database. Such an agent has every booking, so every file and
//! snapshot is older than its book.
//!
//! Invariant: only agent `i` writes entry `i`, with an increasing time. So copies merge in any order, and
//! any agent can carry them to a shard that has missed a change.

use serde::{Deserialize, Serialize};

use super::TimelineTable;
use crate::{MAX_AGENT_COUNT, time::Timestamp};

/// By agent index, whether the agent follows, and since when that is so.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerTable {
    /// Bit `i` is set if agent `i` follows. It stays set while that agent is down.
    pub following_mask: u8,
    /// The ledger time of the last change of each bit, or 0 for an agent that has never followed.
    pub changed_at: [Timestamp; MAX_AGENT_COUNT as usize],
    /// Also of the agents that read snapshots.
    pub timelines: TimelineTable,
}

impl FollowerTable {
    fn get_entry(&self, agent_index: u8) -> (Timestamp, bool) {
        let is_following = self.following_mask & (1 << agent_index) != 0;
        (self.changed_at[usize::from(agent_index)], is_following)
    }

    fn set_entry(&mut self, agent_index: u8, (changed_at, is_following): (Timestamp, bool)) {
        self.changed_at[usize::from(agent_index)] = changed_at;
        self.following_mask &= !(1 << agent_index);
        self.following_mask |= u8::from(is_following) << agent_index;
    }

    /// Records whether the agent with `agent_index` follows at `ledger_time`, if that has changed.
    pub fn update_agent(&mut self, agent_index: u8, is_following: bool, ledger_time: Timestamp) {
        let (changed_at, was_following) = self.get_entry(agent_index);
        if is_following != was_following {
            let changed_at = ledger_time.max(changed_at.add_ms(1));
            self.set_entry(agent_index, (changed_at, is_following));
        }
    }

    /// Keeps the later entry of each agent.
    pub fn merge_table(&mut self, other: &Self) {
        self.timelines.merge_table(&other.timelines);
        for index in 0..MAX_AGENT_COUNT {
            self.set_entry(index, self.get_entry(index).max(other.get_entry(index)));
        }
    }

    /// Returns the index of the first agent that follows.
    pub fn find_follower(&self) -> Option<u8> {
        (self.following_mask != 0).then(|| self.following_mask.trailing_zeros() as u8)
    }

    /// Returns the time of the last change, or 0 if no agent has ever followed.
    pub fn get_last_change_time(&self) -> Timestamp {
        self.changed_at.into_iter().max().unwrap_or_default()
    }

    /// Returns whether an agent follows, or has followed after `as_of`.
    pub fn supersedes_book(&self, as_of: Timestamp) -> bool {
        self.following_mask != 0 || as_of < self.get_last_change_time()
    }
}
