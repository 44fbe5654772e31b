//! The records that an agent has lost while it was detached, so that they fit its share of each budget.
//!
//! A floor cannot stand for them, since 1 known and 2 lost queries must count as 3. So each bucket counts a
//! loss as a charge of that agent. The charge has the same ID in every journal, so it counts once.

use std::collections::BTreeMap;

use bulwark_types::{MAX_ATTEMPT_COUNT, sibling_register::KeyFilter, time::Timestamp};
use serde::{Deserialize, Serialize};

use super::{
    BudgetKeys,
    bucket::{Bucket, Charge},
    level::{Level, Limits},
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct LostShare {
    /// The agent's share, at the time of the loss.
    level: Level,
    /// The budgets in which the agent may have exceeded its share.
    exhausted_keys: KeyFilter,
    /// Whether an operator has decided that it does not count.
    is_accepted: bool,
}

/// By a sequence number of the agent, and its index.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Losses(BTreeMap<(u64, u8), LostShare>);

impl Losses {
    /// Records that this agent lost its share at `time`. No charge of it has `sequence`.
    pub fn add_loss(
        &mut self,
        sequence: u64,
        time: Timestamp,
        exhausted_keys: KeyFilter,
        limits: Limits,
    ) {
        let query_count = limits.compute_share(limits.agent_index).query_count;
        let loss = LostShare {
            level: Level { query_count, time },
            exhausted_keys,
            is_accepted: false,
        };
        self.0.insert((sequence, limits.agent_index), loss);
    }

    pub fn accept_losses(&mut self) {
        (self.0.values_mut()).for_each(|loss| loss.is_accepted = true);
    }

    /// Adds a sibling's losses and acceptances, whose clock is `offset_ms` behind. Removes those after which
    /// even the fullest bucket has drained by `time`. Returns whether anything has changed.
    pub fn merge_losses(
        &mut self,
        other: Self,
        offset_ms: i64,
        time: Timestamp,
        limits: Limits,
    ) -> bool {
        let former = self.clone();
        for (id, mut loss) in other.0 {
            loss.level.shift_time(offset_ms);
            let is_accepted = loss.is_accepted;
            self.0.entry(id).or_insert(loss).is_accepted |= is_accepted;
        }
        let lifetime_ms = (MAX_ATTEMPT_COUNT as u64 + 1) * 1000 * u64::from(limits.window_seconds);
        (self.0).retain(|_, loss| time.get_ms_since(loss.level.time) < lifetime_ms);
        *self != former
    }

    /// Returns whether `charge` stands for a loss.
    pub fn has_charge(&self, charge: &Charge) -> bool {
        self.0.contains_key(&(charge.sequence, charge.origin))
    }

    /// Adds the losses that `bucket` lacks, and returns their charges. Without `keys`, no fence covers the bucket.
    pub fn add_to_bucket(
        &self,
        keys: Option<&BudgetKeys>,
        bucket: &mut Bucket,
        limits: Limits,
    ) -> Vec<Charge> {
        let losses = self.0.iter().filter(|(_, loss)| !loss.is_accepted);
        let charges = losses.filter_map(|(&(sequence, origin), loss)| {
            let Level {
                mut query_count,
                time,
            } = loss.level;
            // The lost charges have slowed the draining of the other agents' to the rate of their shares.
            let others = (0..limits.agent_count).filter(|&index| index != origin);
            let mut other_count: f64 = others
                .map(|index| bucket.count_share(index, sequence, time, limits))
                .sum();
            if keys.is_some_and(|keys| keys.is_fenced_by(&loss.exhausted_keys)) {
                (query_count, other_count) = (query_count.max(1.0), f64::INFINITY);
            }
            let floor = Level {
                query_count: other_count.min(limits.get_capacity().query_count - query_count),
                time,
            };
            let charge = Charge::build_carried(sequence, origin, floor, query_count);
            bucket.merge_charge(&charge, limits).then_some(charge)
        });
        charges.collect()
    }

    /// Returns the bucket of a budget without any known query.
    pub fn build_unused_bucket(&self, limits: Limits) -> Bucket {
        let mut bucket = Bucket::default();
        self.add_to_bucket(None, &mut bucket, limits);
        bucket
    }
}
