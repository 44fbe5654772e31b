//! When claims expire.
//!
//! Invariant: a claim counts until a monotonic clock has measured its time to live, whatever steps the wall clocks make.
//! Its shard and the agents each measure a lower bound on its age. The larger one counts, and the two are never added.

use std::collections::BTreeMap;

use bulwark_types::{expiry_clock::ExpiryClock, ids::ShardId, time::Timestamp};

use crate::{ages::Ages, claim::Claim};

/// The clocks at one instant.
pub(crate) struct ExpiryClocks {
    /// The last report of each shard that is not retired, unless it has never answered.
    pub shards: BTreeMap<ShardId, Option<ExpiryClock>>,
    /// The last report of each retired shard, since its heir's gaps must revive no claim.
    pub retired_shards: BTreeMap<ShardId, ExpiryClock>,
    pub ages: Ages,
}

impl ExpiryClocks {
    /// Returns clocks that show `time` for every claim.
    pub fn from_time(time: Timestamp) -> Self {
        Self {
            shards: [(ShardId(u16::MAX), Some(ExpiryClock::new(time)))].into(),
            retired_shards: BTreeMap::new(),
            ages: Ages::default(),
        }
    }

    /// Returns the time to compare with the `expires_at` of `claim`, which is in the time of its own shard.
    pub fn get_time(&self, claim: &Claim) -> Timestamp {
        let start = (claim.deadline).subtract_ms(claim.timeout_ms.into());
        let shard_time = match self.shards.get(&claim.shard) {
            Some(clock) => clock.as_ref().map(|clock| clock.get_time_since(start)),
            None => (self.shards.values().flatten())
                .map(|clock| clock.get_foreign_time_since(start))
                .min()
                .max(
                    (self.retired_shards.get(&claim.shard))
                        .map(|clock| clock.get_time_since(start)),
                ),
        };
        let age_ms = claim.created_at.and_then(|time| self.ages.get_age_ms(time));
        (shard_time.max(age_ms.map(|age_ms| start.add_ms(age_ms)))).unwrap_or_default()
    }

    /// Returns the latest time that any agent can have compared with the `expires_at` of `claim`. That agent may have
    /// measured time that this one lacks, so this follows the replicas' wall clocks from the claim's creation.
    pub fn get_latest_time(
        &self,
        claim: &Claim,
        get_ledger_time: impl Fn(ShardId) -> Option<Timestamp>,
    ) -> Timestamp {
        let read_wall_clock = |shard: &ShardId| {
            let lead_ms = self.shards.get(shard)?.as_ref()?.lead_ms;
            Some(get_ledger_time(*shard)?.subtract_ms(lead_ms))
        };
        (read_wall_clock(&claim.shard))
            .or_else(|| self.shards.keys().filter_map(read_wall_clock).min())
            .unwrap_or_default()
            .add_ms(claim.lead_ms)
            .max(self.get_time(claim))
    }

    /// Returns the time to compare with any claim's removal time.
    pub fn get_deletion_time(&self) -> Timestamp {
        let times =
            (self.shards.values()).map(|clock| clock.as_ref().map(ExpiryClock::get_deletion_time));
        times.min().flatten().unwrap_or_default()
    }
}
