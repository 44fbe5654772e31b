//! When claims expire.
//!
//! Invariant: a claim counts until its time to live has elapsed, whatever steps the replicas' clocks make.

use std::collections::BTreeMap;

use bulwark_types::{TIMEOUT_RANGE_MS, expiry_clock::ExpiryClock, ids::ShardId, time::Timestamp};

use crate::claim::Claim;

/// The clock of each shard that has answered, at one instant.
pub(crate) struct ExpiryClocks(pub BTreeMap<ShardId, ExpiryClock>);

impl ExpiryClocks {
    /// Returns clocks that show `time` for every claim.
    pub fn from_time(time: Timestamp) -> Self {
        Self([(ShardId(0), ExpiryClock::new(time))].into())
    }

    /// Returns the time to compare with the `expires_at` of `claim`, which is in the time of its own shard.
    pub fn get_time(&self, claim: &Claim) -> Timestamp {
        let start = (claim.deadline).subtract_ms((*TIMEOUT_RANGE_MS.end()).into());
        match self.0.get(&claim.shard) {
            Some(clock) => clock.get_time_since(start),
            None => self.find_earliest(|clock| clock.get_foreign_time_since(start)),
        }
    }

    /// Returns the time to compare with any claim's removal time.
    pub fn get_deletion_time(&self) -> Timestamp {
        self.find_earliest(ExpiryClock::get_deletion_time)
    }

    fn find_earliest(&self, read_time: impl Fn(&ExpiryClock) -> Timestamp) -> Timestamp {
        self.0.values().map(read_time).min().unwrap_or_default()
    }
}
