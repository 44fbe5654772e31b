//! Moves the facts that a shard logged before its cluster had a record into that record.
//!
//! Invariant: a shard logs no first record that fails [`ClusterRecord::check_logged_facts`], so an
//! outdated or foreign copy of its log can stop it, and cannot change an answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ActivePolicy, ClusterRecord, LogPosition};
use crate::{
    ids::{GroupId, PublicKey, ShardId},
    slot_table::ForwardingRule,
};

/// What a shard of 1ae7cd0 or earlier has logged about the whole cluster.
#[derive(Debug, Clone, Default)]
pub struct LoggedFacts {
    /// The registered key of each group.
    pub group_keys: BTreeMap<GroupId, PublicKey>,
    /// The version in force of each policy.
    pub policy_versions: BTreeMap<String, u32>,
    /// The shard's own rules, in the order of its log.
    pub forwarding_rules: Vec<ForwardingRule>,
    /// The rule by which each earlier shard forwards to this one, with its index in that shard's log.
    pub rule_copies: BTreeMap<ShardId, (u32, ForwardingRule)>,
    /// Whether the shard has ever admitted a job.
    pub has_jobs: bool,
    /// The shard's restores and forced recoveries. Only its log has them, and its state does not.
    pub recoveries: Vec<AdoptedRecovery>,
    /// The IDs of its other recoveries. Those before 1ae7cd0 have left no sign of the last entry that they kept.
    pub unlocated_recovery_ids: BTreeSet<u64>,
}

/// A restore or a forced recovery under 1ae7cd0, which raised the term above all earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdoptedRecovery {
    /// The last entry that the recovery kept.
    pub last_kept: LogPosition,
    /// The term of the next entry.
    pub next_term: u64,
}

impl AdoptedRecovery {
    /// Returns whether the entry at `position` is older than this recovery, which did not keep it.
    pub(super) fn has_abandoned(&self, position: LogPosition) -> bool {
        position.epoch == 0
            && position.term < self.next_term
            && (position.term > self.last_kept.term || position.index > self.last_kept.index)
    }
}

/// A record and a shard's [`LoggedFacts`] disagree.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AdoptionError {
    /// A shard that owns keys may have forwarded some.
    #[error("no readable data directory or backup of shard {0} is given")]
    MissingShard(ShardId),
    /// The source of its rule has lost that rule, and has not restored it yet.
    #[error(
        "shard {0} has jobs, and no copy has a forwarding rule for it; use newer copies, or run the former release until every shard serves"
    )]
    UnreachableJobs(ShardId),
    /// A rule would undo a part of those moves.
    #[error(
        "a copy has a forwarding rule that the record lacks, and slots have moved or a shard has retired since the adoption; use the copies of that adoption"
    )]
    LaterMoves,
    /// One of the two belongs to another cluster.
    #[error("the cluster record has another key for group {0} than the shard's log")]
    OtherGroupKey(GroupId),
    /// The authority has adopted an outdated copy.
    #[error(
        "the cluster record lacks {0}; run `bulwark authority adopt` again with a current copy of this shard"
    )]
    OutdatedCopy(String),
}

impl ClusterRecord {
    /// Adds the `facts` of each shard that this record lacks.
    pub fn adopt_facts(
        &mut self,
        facts: &BTreeMap<ShardId, LoggedFacts>,
    ) -> Result<(), AdoptionError> {
        let revision = self.revision;
        let mut rules = BTreeMap::<_, Vec<_>>::new();
        for (&shard, facts) in facts {
            rules.insert(shard, facts.forwarding_rules.clone());
            // An older copy lacks the later recoveries.
            let recorded_recoveries = self.adopted_recoveries.get(&shard);
            if !recorded_recoveries
                .map_or(&[][..], Vec::as_slice)
                .starts_with(&facts.recoveries)
            {
                (self.adopted_recoveries).insert(shard, facts.recoveries.clone());
            }
            let mut ids = facts.unlocated_recovery_ids.clone();
            for epoch in 1..=self.get_epoch(shard) {
                ids.remove(&self.get_recovery_id(shard, epoch));
            }
            if !ids.is_empty() {
                (self.unlocated_recovery_ids.entry(shard).or_default()).extend(ids);
            }
            for (&group, &key) in &facts.group_keys {
                self.group_keys.entry(group).or_insert(key);
            }
            for (name, &version) in &facts.policy_versions {
                if (self.policies.get(name)).is_none_or(|policy| policy.version < version) {
                    (self.policies).insert(name.clone(), ActivePolicy { version, revision });
                }
            }
        }
        // A restored source can lack a rule of which its target has a copy.
        let mut copies = Vec::from_iter(facts.values().flat_map(|facts| &facts.rule_copies));
        copies.sort_by_key(|(_, (index, _))| index);
        for (&source, &(_, copy)) in copies {
            let rules = rules.entry(source).or_default();
            if rules.iter().all(|rule| rule.target != copy.target) {
                rules.push(copy);
            }
        }
        let previous_slots = self.slots.clone();
        self.slots.adopt_rules(&rules, revision);
        if self.slots != previous_slots
            && (previous_slots.has_own_moves() || !self.retirements.is_empty())
        {
            return Err(AdoptionError::LaterMoves);
        }
        let used_shards = self.slots.list_used_shards();
        if let Some(&shard) = used_shards.iter().find(|shard| !facts.contains_key(shard)) {
            return Err(AdoptionError::MissingShard(shard));
        }
        (facts.iter()).try_for_each(|(&shard, facts)| self.check_logged_facts(shard, facts))
    }

    /// Checks that this record has the `facts` of `shard`.
    pub fn check_logged_facts(
        &self,
        shard: ShardId,
        facts: &LoggedFacts,
    ) -> Result<(), AdoptionError> {
        for (&group, key) in &facts.group_keys {
            if self
                .group_keys
                .get(&group)
                .is_some_and(|other| other != key)
            {
                return Err(AdoptionError::OtherGroupKey(group));
            }
        }
        for (name, &version) in &facts.policy_versions {
            if (self.policies.get(name)).is_none_or(|policy| policy.version < version) {
                let subject = format!("version {version} of policy {name:?}");
                return Err(AdoptionError::OutdatedCopy(subject));
            }
        }
        if !(self.slots).has_forwarding_rules(shard, &facts.forwarding_rules) {
            let subject = format!("a forwarding rule of shard {shard}");
            return Err(AdoptionError::OutdatedCopy(subject));
        }
        if facts.has_jobs && !self.slots.list_used_shards().contains(&shard) {
            return Err(AdoptionError::UnreachableJobs(shard));
        }
        Ok(())
    }
}
