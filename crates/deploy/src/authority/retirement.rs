//! The two revisions that take a shard out of a running cluster. Neither can be taken back.

use std::collections::BTreeSet;

use bulwark_types::{
    ids::ShardId,
    record::{ClusterRecord, KeySetFile, Retirement},
    topology::Topology,
};

use super::{
    Authority,
    record::{Certificates, add_key_sets},
    rollouts::compute_weights,
};
use crate::DeployError;

/// Returns the shards that would get the slots of `shard`. Fails if it cannot be retired.
pub fn list_successors(
    topology: &Topology,
    record: &ClusterRecord,
    shard: ShardId,
) -> Result<BTreeSet<ShardId>, DeployError> {
    let mut owners = record.slots.list_owners();
    owners.remove(&shard);
    let cause = if !topology.shards.contains_key(&shard) {
        format!("the topology has no shard {shard}")
    } else if let Some((retired, _)) = record.find_open_retirement() {
        format!("shard {retired} is retired; run `bulwark authority remove-shard {retired}` first")
    } else if owners.is_empty() {
        format!(
            "no other shard than {shard} has slots; add one, and run `bulwark authority rebalance` first"
        )
    } else {
        return Ok(owners);
    };
    Err(DeployError::Invalid(cause))
}

/// Returns the heir of `shard`. Fails unless it is retired and not yet removed.
pub fn find_heir(record: &ClusterRecord, shard: ShardId) -> Result<ShardId, DeployError> {
    match record.find_open_retirement() {
        Some((retired, heir)) if retired == shard => Ok(heir),
        _ if record.is_removed(shard) => Err(DeployError::Invalid(format!(
            "shard {shard} is already removed"
        ))),
        _ => Err(DeployError::Invalid(format!(
            "shard {shard} is not retired; run `bulwark authority retire-shard {shard}` first"
        ))),
    }
}

impl Authority {
    /// Publishes a revision in which the other shards have the slots of `shard`, and `heir` imports its jobs.
    /// The default is the other shard with the lowest number.
    pub fn retire_shard(&self, shard: ShardId, heir: Option<ShardId>) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            let successors = list_successors(topology, record, shard)?;
            let is_selected = |&other: &ShardId| heir.is_none_or(|heir| heir == other);
            let heir = (successors.iter().copied().find(is_selected)).ok_or_else(|| {
                DeployError::Invalid("the heir must be another shard that has slots".into())
            })?;
            let retirement = Retirement {
                heir,
                removed_in: None,
                is_imported: false,
            };
            record.retirements.insert(shard, retirement);
            if record.slots.list_owners().contains(&shard) {
                let mut weights = compute_weights(topology, record);
                weights.retain(|other, _| successors.contains(other));
                (record.slots)
                    .rebalance_slots(&weights, &successors, record.revision)
                    .map_err(|error| DeployError::Invalid(error.to_string()))?;
            }
            Ok(Certificates::new())
        })
    }

    /// Publishes a revision without the processes of the retired `shard`, for which its heir then answers.
    /// It also records the keys of `key_sets`, which the heir lacks unless `is_imported`.
    pub fn remove_shard(
        &self,
        shard: ShardId,
        is_imported: bool,
        key_sets: &[KeySetFile],
    ) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            let retirement = Retirement {
                heir: find_heir(record, shard)?,
                removed_in: Some(record.revision),
                is_imported,
            };
            record.retirements.insert(shard, retirement);
            add_key_sets(record, key_sets)?;
            let groups = (topology.groups).extract_if(.., |_, entry| entry.shard == shard);
            let groups = groups.map(|(group, _)| group).collect();
            topology.removed_shards.insert(shard, groups);
            topology.shards.remove(&shard);
            topology.spares.remove(&shard);
            topology.archives.remove(&shard);
            Ok(Certificates::new())
        })
    }
}
