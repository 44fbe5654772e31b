//! The changes of the record that put an added shard or a policy version to use. Neither can be taken back.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{
    ids::ShardId,
    policy::PolicyId,
    record::{ActivePolicy, ClusterRecord},
    topology::Topology,
};

use super::Authority;
use crate::DeployError;

/// Returns the number of groups that are not draining, for each shard that is not retired.
pub(super) fn compute_weights(
    topology: &Topology,
    record: &ClusterRecord,
) -> BTreeMap<ShardId, usize> {
    (topology.shards.keys())
        .filter(|shard| !record.retirements.contains_key(shard))
        .map(|&shard| (shard, topology.count_accepting_groups(shard)))
        .collect()
}

impl Authority {
    /// Returns the shards that have a group and have never had a slot. Fails if there is none.
    pub fn list_added_shards(&self) -> Result<BTreeSet<ShardId>, DeployError> {
        let topology = self.bundle.read_topology()?;
        let record = self.bundle.read_record()?;
        let used_shards = record.slots.list_used_shards();
        let shards: BTreeSet<_> = (topology.shards.keys().copied())
            .filter(|shard| !used_shards.contains(shard) && !record.retirements.contains_key(shard))
            .filter(|&shard| topology.count_accepting_groups(shard) > 0)
            .collect();
        match shards.is_empty() {
            true => Err(DeployError::Invalid(
                "every shard with a group has slots already; add a shard with `bulwark authority add` first".into(),
            )),
            false => Ok(shards),
        }
    }

    /// Publishes a revision that gives the added shards slots, in proportion to their groups that are not draining.
    pub fn rebalance_slots(&self) -> Result<(), DeployError> {
        let (topology, targets) = (self.bundle.read_topology()?, self.list_added_shards()?);
        self.revise_record(|record| {
            let weights = compute_weights(&topology, record);
            (record
                .slots
                .rebalance_slots(&weights, &targets, record.revision))
            .map_err(|error| DeployError::Invalid(error.to_string()))
        })
    }

    /// Fails unless `policy` has a higher version than the record has in force.
    pub fn check_policy_version(&self, policy: &PolicyId) -> Result<(), DeployError> {
        match self.bundle.read_record()?.policies.get(&policy.name) {
            Some(active) if active.version >= policy.version => Err(DeployError::Invalid(format!(
                "policy {policy} is not above version {}, which has been in force since revision {}",
                active.version, active.revision
            ))),
            _ => Ok(()),
        }
    }

    /// Publishes a revision in which `policy` is in force.
    pub fn activate_policy(&self, policy: PolicyId) -> Result<(), DeployError> {
        self.check_policy_version(&policy)?;
        self.revise_record(|record| {
            let (version, revision) = (policy.version, record.revision);
            (record.policies).insert(policy.name, ActivePolicy { version, revision });
            Ok(())
        })
    }
}
