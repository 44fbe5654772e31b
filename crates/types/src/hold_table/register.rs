//! Which of a bank's agents have all of its holds, and what must outlast their files. Every value only grows, so copies merge in any order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{MAX_AGENT_COUNT, ids::ShardId, time::Timestamp};

/// An epoch for each agent, by its index.
pub type AgentEpochs = [u64; MAX_AGENT_COUNT as usize];

/// A shard and one of its recovery IDs.
pub type ShardHistory = (ShardId, u64);

/// What the shards know of one agent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldAgent {
    /// The agent's newest join, or 0 before its first. A claim that does not cover it is refused.
    pub epoch: u64,
    /// The fence: a vote from a lower epoch is refused.
    pub min_epoch: u64,
}

/// One bank's register.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRegister {
    /// By the agent's index.
    pub agents: [HoldAgent; MAX_AGENT_COUNT as usize],
    /// Where any of the agents may vote or store a claim, and so where a fence or a join must be written.
    pub histories: BTreeSet<ShardHistory>,
    /// The shards that admit nothing any more, and whose entries another shard has.
    pub retired_shards: BTreeSet<ShardId>,
    /// The recovered histories to which an agent has written the claims that their backups lacked.
    pub restored_histories: BTreeSet<ShardHistory>,
    /// The bank has given up the entries under a lost root secret that were written until this ledger time.
    pub loss_accepted_at: Timestamp,
    /// The bank has no hold from before this revision, which has ended its role as a lender.
    pub no_holds_revision: u64,
    /// The highest `as_of` of a book that has ended a hold.
    pub latest_booking: Timestamp,
}

impl HoldRegister {
    /// Most elements of `histories` and `restored_histories` together.
    pub const MAX_HISTORY_COUNT: usize = 4096;

    /// Keeps the higher of each two values.
    pub fn merge_register(&mut self, other: &Self) {
        for (agent, other) in self.agents.iter_mut().zip(other.agents) {
            agent.epoch = agent.epoch.max(other.epoch);
            agent.min_epoch = agent.min_epoch.max(other.min_epoch);
        }
        self.histories.extend(&other.histories);
        self.retired_shards.extend(&other.retired_shards);
        self.restored_histories.extend(&other.restored_histories);
        self.loss_accepted_at = self.loss_accepted_at.max(other.loss_accepted_at);
        self.no_holds_revision = self.no_holds_revision.max(other.no_holds_revision);
        self.latest_booking = self.latest_booking.max(other.latest_booking);
    }

    /// Returns what [`Self::MAX_HISTORY_COUNT`] limits.
    pub fn count_histories(&self) -> usize {
        self.histories.len() + self.restored_histories.len()
    }

    /// Returns whether merging `other` would change nothing.
    pub fn includes_register(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge_register(other);
        merged == *self
    }

    /// Returns whether a vote of the agent with `agent_index` counts, if it has read its holds in `epoch`.
    pub fn admits_vote(&self, agent_index: u8, epoch: u64) -> bool {
        (self.agents.get(usize::from(agent_index))).is_some_and(|agent| epoch >= agent.min_epoch)
    }
}
