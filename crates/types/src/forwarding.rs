//! How an idempotency key reaches a shard that was added to a running cluster.
//!
//! A job ID names one shard forever. A shard logs a [`ForwardingRule`] for each later shard, and from
//! that entry on creates no job whose ID the rule matches. The key's job then has the ID
//! [`JobId::forward_to`] returns. The first matching rule never changes, so all agents follow the same
//! path, and only its end can create the job. See `journal/shard-growth.md`.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

pub use crate::slot_table::ForwardingRule;
use crate::{
    ids::{JobId, MAX_ADDED_SHARD, ShardId},
    time::Timestamp,
    topology::Topology,
};

/// A forwarded ID is this many bytes of the key's ID, then [`MARKER`], then the shard.
const PREFIX_LENGTH: usize = 9;
/// Any other ID has these bytes with a probability of 2^-48.
const MARKER: [u8; 6] = [0x5d, 0x3a, 0x91, 0xc7, 0xe4, 0x0b];
const MILLION: u64 = 1_000_000;

impl JobId {
    /// Returns the ID that this ID's idempotency key has in `target`, which is at most [`MAX_ADDED_SHARD`].
    pub fn forward_to(mut self, target: ShardId) -> Self {
        self.0[PREFIX_LENGTH..15].copy_from_slice(&MARKER);
        self.0[15] = target.0 as u8;
        self
    }

    /// Returns the shard that a forwarded ID names.
    pub(crate) fn get_forwarding_target(self) -> Option<ShardId> {
        (self.0[PREFIX_LENGTH..15] == MARKER).then_some(ShardId(self.0[15].into()))
    }
}

impl ForwardingRule {
    /// Returns the lowest `share_ppm` of a rule for `target` that covers `job_id`, forwarded or not.
    pub fn compute_min_share_ppm(target: ShardId, job_id: JobId) -> u32 {
        let hash = blake3::hash(&job_id.forward_to(target).0);
        let sample = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        (sample % MILLION) as u32 + 1
    }
}

/// A rule as its target logs it, before the source does. A restored source reads it back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCopy {
    /// The rule.
    pub rule: ForwardingRule,
    /// The rule's index among those of the source.
    pub index: u32,
    /// The Raft term and the ledger time at which the source's leader sent the copy.
    pub sent_at: (u64, Timestamp),
}

/// Returns the rules from `first_index` on that the source of `copies` may have logged, in order.
///
/// A source can fail between a copy and its own entry, and then give the index to another rule. So of
/// the copies with one index, only the newest can have been logged. `inferred_rules` have no copy,
/// and take the indexes that no copy has.
pub fn select_lost_rules(
    mut copies: Vec<RuleCopy>,
    inferred_rules: Vec<ForwardingRule>,
    first_index: u32,
) -> Vec<ForwardingRule> {
    copies.retain(|copy| copy.index >= first_index);
    copies.sort_unstable_by_key(|copy| (copy.index, Reverse(copy.sent_at)));
    copies.dedup_by_key(|copy| copy.index);
    let (mut inferred_rules, mut rules) = (inferred_rules.into_iter(), Vec::new());
    for copy in copies {
        let gap_count = ((copy.index - first_index) as usize).saturating_sub(rules.len());
        rules.extend(inferred_rules.by_ref().take(gap_count));
        rules.push(copy.rule);
    }
    rules.extend(inferred_rules);
    rules
}

/// A logged rule, as a directory shows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardingStatus {
    /// The rule.
    pub rule: ForwardingRule,
    /// Whether the shard retains a job that it admitted before the rule. False is final.
    pub has_earlier_jobs: bool,
}

/// Returns the first of a shard's `statuses`, which are in log order, whose rule covers `job_id`.
pub fn find_forwarding(statuses: &[ForwardingStatus], job_id: JobId) -> Option<ForwardingStatus> {
    (statuses.iter().copied()).find(|status| status.rule.matches(job_id))
}

/// Follows the known rules from `job_id` to the ID that the key's job has, or should be submitted under.
///
/// `get_status` may be out of date, in which case the submission is answered with the next target.
/// `fetch_target` asks the ID's shard, which names a target only if it has no job with that ID.
pub async fn follow_forwarding<E, F: Future<Output = Result<Option<ShardId>, E>>>(
    mut job_id: JobId,
    get_status: impl Fn(JobId) -> Option<ForwardingStatus>,
    fetch_target: impl Fn(JobId) -> F,
) -> Result<JobId, E> {
    while let Some(status) = get_status(job_id) {
        let target = match status.has_earlier_jobs {
            true => fetch_target(job_id).await?,
            false => Some(status.rule.target),
        };
        match target {
            Some(target) => job_id = job_id.forward_to(target),
            None => break,
        }
    }
    Ok(job_id)
}

impl Topology {
    /// Returns whether `source` forwards keys to `target`. The shards of `shard_table` precede all
    /// others, which are ordered by number, so no path has a cycle.
    pub fn is_later_shard(&self, source: ShardId, target: ShardId) -> bool {
        self.shards.contains_key(&target)
            && target <= MAX_ADDED_SHARD
            && !self.shard_table.contains(&target)
            && (source < target || self.shard_table.contains(&source))
    }

    /// Iterates over the shards to which `source` forwards keys once they are ready.
    pub fn list_later_shards(&self, source: ShardId) -> impl Iterator<Item = ShardId> {
        (self.shards.keys().copied()).filter(move |&target| self.is_later_shard(source, target))
    }

    /// Returns the rule by which `target` gets keys in proportion to its groups.
    pub fn build_forwarding_rule(&self, target: ShardId) -> ForwardingRule {
        let count_groups = |shard| self.count_accepting_groups(shard) as u64;
        let earlier_count: u64 = (self.shards.keys().copied())
            .filter(|&source| self.is_later_shard(source, target))
            .map(count_groups)
            .sum();
        let count = count_groups(target);
        ForwardingRule {
            target,
            share_ppm: (MILLION * count / (earlier_count + count).max(1)) as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{ids::GroupId, testing::generate_topology};

    /// Returns a topology in which shard 0 has had one group from the start, and shards 1 and 2 have 2 and 1.
    fn build_grown_topology(rng: &mut ChaCha8Rng) -> Topology {
        let mut topology = generate_topology(20, 4, rng).0;
        for (group, shard) in [(1, 1), (2, 1), (3, 2)] {
            let replicas = topology.shards[&ShardId(0)].clone();
            topology.shards.insert(ShardId(shard), replicas);
            topology.groups.get_mut(&GroupId(group)).unwrap().shard = ShardId(shard);
        }
        topology
    }

    #[test]
    fn keys_spread_in_proportion_to_groups_whichever_shard_is_ready_first() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let topology = build_grown_topology(rng);
        let find_final_id = |mut job_id, order: [u16; 2]| {
            while let Some(target) = order.map(ShardId).into_iter().find(|&target| {
                topology.is_later_shard(topology.get_job_shard(job_id), target)
                    && topology.build_forwarding_rule(target).matches(job_id)
            }) {
                job_id = job_id.forward_to(target);
            }
            job_id
        };
        let mut counts = BTreeMap::<_, i32>::new();
        for _ in 0..8000 {
            let job_id = JobId(rng.random());
            let final_id = find_final_id(job_id, [1, 2]);
            assert_eq!(find_final_id(job_id, [2, 1]), final_id);
            *counts.entry(topology.get_job_shard(final_id)).or_default() += 1;
        }
        for (shard, expected_count) in [(0, 2000), (1, 4000), (2, 2000)] {
            let count = counts[&ShardId(shard)];
            assert!((count - expected_count).abs() < 150, "{counts:?}");
        }
    }

    #[test]
    fn lost_rules_keep_their_order_and_omit_superseded_copies() {
        let build_copy = |(target, index, term, time_ms)| RuleCopy {
            rule: ForwardingRule {
                target: ShardId(target),
                share_ppm: 1,
            },
            index,
            sent_at: (term, Timestamp(time_ms)),
        };
        let copies = [(1, 2, 2, 30), (2, 1, 1, 25), (3, 1, 2, 20), (4, 0, 1, 10)].map(build_copy);
        let rules = select_lost_rules(copies.into(), Vec::new(), 1);
        assert_eq!(
            Vec::from_iter(rules.iter().map(|rule| rule.target.0)),
            [3, 1]
        );
        let copies = [(2, 2, 1, 10), (4, 4, 1, 20)].map(build_copy);
        let inferred_rules = [1, 3, 5].map(|target| build_copy((target, 0, 0, 0)).rule);
        let rules = select_lost_rules(copies.into(), inferred_rules.into(), 1);
        assert_eq!(
            Vec::from_iter(rules.iter().map(|rule| rule.target.0)),
            [1, 2, 3, 4, 5]
        );
    }

    /// See `journal/bug-released-backup-loses-forwarding-rule.md`.
    #[test]
    #[should_panic(expected = "released-backup-loses-forwarding-rule: a key has another target")]
    fn inferred_rules_keep_the_order_in_which_they_were_logged() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let topology = build_grown_topology(rng);
        let build_rule = |target| topology.build_forwarding_rule(target);
        let logged_rules = [2, 1].map(ShardId).map(build_rule);
        let inferred_rules = topology.list_later_shards(ShardId(0)).map(build_rule);
        let restored_rules = select_lost_rules(Vec::new(), inferred_rules.collect(), 0);
        for _ in 0..100 {
            let job_id = JobId(rng.random());
            assert_eq!(
                restored_rules.iter().find(|rule| rule.matches(job_id)),
                logged_rules.iter().find(|rule| rule.matches(job_id)),
                "released-backup-loses-forwarding-rule: a key has another target"
            );
        }
    }

    /// Stored jobs and logged rules depend on both.
    #[test]
    fn forwarded_id_and_rule_matching_never_change() {
        let job_id: JobId = "000102030405060708090a0b0c0d0e0f".parse().unwrap();
        assert_eq!(
            job_id.forward_to(ShardId(7)).to_string(),
            "0001020304050607085d3a91c7e40b07"
        );
        let target = ShardId(7);
        let first_share_ppm = Vec::from_iter(0..=MILLION as u32)
            .partition_point(|&share_ppm| !ForwardingRule { target, share_ppm }.matches(job_id));
        assert_eq!(first_share_ppm, 856_967);
    }
}
