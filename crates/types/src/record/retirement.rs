//! A job's ID names its shard for good, so a shard can only leave once another one answers for it.
//!
//! Invariant: each removed shard leads, through its heirs, to exactly one shard that is not removed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::ClusterRecord;
use crate::ids::ShardId;

/// A shard has given up its slots, and `heir` imports its jobs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// The shard that answers for it after its removal.
    pub heir: ShardId,
    /// The first revision whose topology lacks the shard.
    pub removed_in: Option<u64>,
}

impl ClusterRecord {
    /// Returns whether `shard` has been removed.
    pub fn is_removed(&self, shard: ShardId) -> bool {
        (self.retirements.get(&shard)).is_some_and(|retirement| retirement.removed_in.is_some())
    }

    /// Iterates over the removed shards.
    pub fn list_removed_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.retirements.keys().copied()).filter(|&shard| self.is_removed(shard))
    }

    /// Returns the shard that answers for the jobs of `shard`.
    pub fn find_holder(&self, shard: ShardId) -> ShardId {
        // The bound only matters for a malformed record.
        (0..self.retirements.len()).fold(shard, |holder, _| match self.is_removed(holder) {
            true => self.retirements[&holder].heir,
            false => holder,
        })
    }

    /// Returns the shards that own or have owned keys, and are not removed.
    pub fn list_serving_shards(&self) -> BTreeSet<ShardId> {
        let mut shards = self.slots.list_used_shards();
        shards.retain(|&shard| !self.is_removed(shard));
        shards
    }

    /// Returns the shard that is retired and not yet removed, and its heir. There is at most one.
    pub fn find_open_retirement(&self) -> Option<(ShardId, ShardId)> {
        (self.retirements.iter())
            .find(|(_, retirement)| retirement.removed_in.is_none())
            .map(|(&shard, retirement)| (shard, retirement.heir))
    }
}
