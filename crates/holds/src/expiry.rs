//! When claims expire.
//!
//! Invariant: a claim counts until a monotonic clock has measured its time to live, whatever steps the wall clocks make.
//! Its shard and the agents each measure a lower bound on its age. The larger one counts, and the two are never added.

use std::collections::BTreeMap;

use bulwark_types::{expiry_clock::ExpiryClock, ids::ShardId, time::Timestamp};

use crate::{
    ages::{Ages, ProcessTime},
    claim::Claim,
};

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
        let start = claim.get_start_time();
        let shard_time = match self.shards.get(&claim.shard) {
            Some(clock) => clock.as_ref().map(|clock| clock.get_time_since(start)),
            // `start` has no meaning in another shard's time.
            None => (self.shards.values().flatten())
                .map(ExpiryClock::get_deletion_time)
                .min()
                .max(
                    (self.retired_shards.get(&claim.shard))
                        .map(|clock| clock.get_time_since(start)),
                ),
        };
        let shard_time = shard_time.unwrap_or_default();
        let (time, origin) = match claim.created_at {
            Some(time) => (time, start.add_ms(claim.initial_age_ms.into())),
            None => (ProcessTime::from_shard(claim.shard), Timestamp(0)),
        };
        // Only the shard's time ends a job, which can be approved until then.
        let may_be_live = claim.is_unsettled() && shard_time <= claim.deadline;
        let age_ms = self.ages.get_age_ms(time).filter(|_| !may_be_live);
        age_ms.map_or(shard_time, |age_ms| shard_time.max(origin.add_ms(age_ms)))
    }

    /// Returns the latest time that any agent can have compared with the `expires_at` of `claim`. That agent may have
    /// measured time that this one lacks, so this follows the replicas' wall clocks, and adds what ledger time has lost.
    pub fn get_latest_time(
        &self,
        claim: &Claim,
        get_ledger_time: impl Fn(ShardId) -> Option<Timestamp>,
        get_expiry_clock: impl Fn(ShardId) -> Option<ExpiryClock>,
    ) -> Timestamp {
        let get_clock = |shard: &ShardId| self.shards.get(shard)?.as_ref();
        let read_wall_clock =
            |shard: &ShardId| Some(get_ledger_time(*shard)?.subtract_ms(get_clock(shard)?.lead_ms));
        let wall_time = (read_wall_clock(&claim.shard))
            .or_else(|| self.shards.keys().filter_map(read_wall_clock).min())
            .unwrap_or_default();
        let shard_time = match get_clock(&claim.shard).or(self.retired_shards.get(&claim.shard)) {
            Some(clock) => {
                // A retired shard's wall clocks can differ from its heir's, so its own time is preferred.
                let has_lost_no_time = get_expiry_clock(claim.shard)
                    .is_some_and(|report| report.lost_ms == clock.lost_ms);
                let silence_ms = match get_ledger_time(claim.shard).filter(|_| has_lost_no_time) {
                    Some(ledger_time) => ledger_time.get_ms_since(clock.time),
                    None => wall_time.get_ms_since(clock.time.subtract_ms(clock.lead_ms)),
                };
                let time = clock
                    .get_time_since(claim.get_start_time())
                    .add_ms(silence_ms);
                (wall_time.max(time)).add_ms(clock.lost_ms.saturating_sub(claim.lost_ms))
            }
            None => wall_time,
        };
        shard_time.max(self.get_time(claim))
    }

    /// Returns the time to compare with any claim's removal time.
    pub fn get_deletion_time(&self) -> Timestamp {
        let times =
            (self.shards.values()).map(|clock| clock.as_ref().map(ExpiryClock::get_deletion_time));
        times.min().flatten().unwrap_or_default()
    }
}
