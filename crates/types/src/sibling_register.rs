//! What a shard stores for the agents of one bank, so that they agree on who may answer without whom.
//!
//! The shard only compares and swaps the value. The `journal` crate has the rules for changing it.

mod key_filter;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::key_filter::KeyFilter;
use crate::{MAX_AGENT_COUNT, ids::ShardId};

/// What an agent declares about one sibling.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SiblingMode {
    /// The sibling has every charge for which the agent has contributed.
    Attached,
    /// The agent may contribute without the sibling, within its fixed share.
    Detached,
    /// The agent may also exceed its share for its `fenced_keys`, for which the sibling may not contribute without it.
    Fenced,
}

/// The declarations of one agent. Only that agent changes them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingRow {
    /// The agent's journal has reached this sequence number, so one below it is an outdated copy.
    pub sequence: u64,
    /// By the sibling's index.
    pub modes: [SiblingMode; MAX_AGENT_COUNT as usize],
    /// Empty unless a mode is `Fenced`.
    pub fenced_keys: KeyFilter,
}

/// The rows of one bank in one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingRegister {
    /// Changes with each applied write.
    pub version: u64,
    /// By the agent's index.
    pub rows: BTreeMap<u8, SiblingRow>,
    /// The shards that accept no further write, and whose rows this register includes.
    pub retired_shards: BTreeSet<ShardId>,
}

/// Replaces the caller's row if no other write has been applied since it read the register.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingWrite {
    /// The `version` that the caller has read.
    pub expected_version: u64,
    /// The caller's new row.
    pub row: SiblingRow,
}

impl SiblingRegister {
    /// Applies the `write` of the agent with `agent_index`, unless its `expected_version` is outdated.
    pub fn apply_write(&mut self, agent_index: u8, write: SiblingWrite) {
        if write.expected_version == self.version {
            self.version += 1;
            self.rows.insert(agent_index, write.row);
        }
    }

    /// Adds the final `register` of `retired_shard`. Each row becomes the stricter of the two.
    pub fn absorb_register(&mut self, register: &Self, retired_shard: ShardId) {
        self.version += 1;
        for (&index, other) in &register.rows {
            let row = self.rows.entry(index).or_insert_with(|| other.clone());
            row.sequence = row.sequence.max(other.sequence);
            row.modes = std::array::from_fn(|index| row.modes[index].max(other.modes[index]));
            row.fenced_keys.add_filter(&other.fenced_keys);
        }
        self.retired_shards.extend(&register.retired_shards);
        self.retired_shards.insert(retired_shard);
    }

    /// Gives each row the strictest value that a lost write can have had: a fence of every sibling for every
    /// key. That grants nothing, and each agent lifts its own once the sibling has confirmed its charges.
    pub fn assume_lost_fences(&mut self, recovery_id: u64) {
        // The lost writes have used the following versions.
        self.version = self.version.wrapping_add(recovery_id) % (1 << 63);
        let indexes = Vec::from_iter(self.rows.keys().copied());
        for (index, row) in &mut self.rows {
            for &sibling_index in indexes.iter().filter(|&other| other != index) {
                row.modes[usize::from(sibling_index)] = SiblingMode::Fenced;
                row.fenced_keys = KeyFilter::create_saturated();
            }
        }
    }
}
