//! What the leader knows of its banks and groups, apart from their votes.

use std::collections::BTreeMap;

use bulwark_admission::PathDelays;
use bulwark_types::{
    GROUP_SIZE,
    book::BookRecord,
    hold_table::AgentEpochs,
    ids::{BankId, Digest, GroupId},
    time::Timestamp,
};

/// A copy of the leader's state. The log checks each lease again, so an outdated view admits nothing wrong.
#[derive(Debug, Clone, Default)]
pub struct ShardView {
    /// The shard's recovery ID.
    pub recovery_id: u64,
    /// Retention and recoveries have removed no job that was admitted from this time on.
    pub history_complete_since: Timestamp,
    /// How long the shard retains a terminal job. `None` is forever.
    pub retention_ms: Option<u64>,
    /// The cluster's shards, without removed ones.
    pub shard_count: usize,
    /// The delays of the network and of the replicas' disks.
    pub path_delays: PathDelays,
    /// A bank without an entry cannot reach the leader, and so is down.
    pub banks: BTreeMap<BankId, BankView>,
    /// The groups that are available, or expected to be so again.
    pub groups: Vec<GroupView>,
}

/// One bank.
#[derive(Debug, Clone, Default)]
pub struct BankView {
    /// By the agent's index.
    pub agents: Vec<AgentStatus>,
    /// The shard's record of its books.
    pub book: BookRecord,
    /// By the agent's index, the lowest `hold_epoch` that the shard admits.
    pub min_hold_epochs: AgentEpochs,
}

/// What an agent's heartbeats show.
#[derive(Debug, Clone, Copy, Default)]
pub struct AgentStatus {
    /// 0 unless the agent is late, and `u32::MAX` if it reports that it is isolated.
    pub delay_ms: u32,
    /// Whether the agent is short of CPU time.
    pub is_saturated: bool,
}

/// One group.
#[derive(Debug, Clone)]
pub struct GroupView {
    /// What decides which rows it may get.
    pub facts: GroupFacts,
    /// Sets of three members, which batches use in turn.
    pub member_masks: Vec<u8>,
}

/// The facts of a group that rarely change. Bit `i` of a mask stands for member `i`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupFacts {
    /// The group.
    pub group: GroupId,
    /// Whether its coordinator reports, with a quorum.
    pub is_available: bool,
    /// Whether the cluster record drains it.
    pub is_draining: bool,
    /// The operators of its members.
    pub operators: [BankId; GROUP_SIZE],
    /// The live members.
    pub live_mask: u8,
    /// The members that have a key of every lender.
    pub all_banks_mask: u8,
    /// The members that have each policy.
    pub policy_masks: BTreeMap<Digest, u8>,
}
