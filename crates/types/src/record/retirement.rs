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
    /// Whether the removal followed a complete import. Its installation then gives up no job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_imported: bool,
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

    /// Iterates over the removed shards that `heir` answers for.
    pub fn list_held_shards(&self, heir: ShardId) -> impl Iterator<Item = ShardId> {
        (self.list_removed_shards()).filter(move |&origin| self.find_holder(origin) == heir)
    }

    /// Returns the shard that exports the jobs of the removed shard `origin` to their holder, and its retirement.
    pub fn find_last_removal(&self, origin: ShardId) -> Option<(ShardId, Retirement)> {
        let find_retirement = |shard| Some((shard, *self.retirements.get(&shard)?));
        std::iter::successors(find_retirement(origin), |(_, last)| {
            find_retirement(last.heir)
        })
        .take(self.retirements.len())
        .take_while(|(_, retirement)| retirement.removed_in.is_some())
        .last()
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
