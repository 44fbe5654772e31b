//! The rules that a topology, and a change of topology, must follow.

use std::collections::{BTreeMap, BTreeSet};

use super::{TOPOLOGY_FORMAT_VERSION, Topology};
use crate::{
    MAX_AGENT_COUNT, TIMEOUT_RANGE_MS,
    ids::MAX_ADDED_SHARD,
    ids::{BankId, GroupId, NodeId, ShardId, WorkerId},
};

/// A topology is unusable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TopologyError {
    /// The format version is not supported.
    #[error("format_version is {0}, expected {TOPOLOGY_FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    /// The named member has no elements.
    #[error("{0} is empty")]
    Empty(&'static str),
    /// A group or the shard table names a shard without replicas.
    #[error("{0} names shard {1}, which has no replicas")]
    UnknownShard(String, ShardId),
    /// A shard receives jobs that no group would take.
    #[error("shard {0} has no group that accepts jobs")]
    ShardWithoutGroup(ShardId),
    /// Listing cursors depend on the order of the shards, and the ID of a moved key has one byte for its shard.
    #[error(
        "the new shard has the number {0}, expected one above every existing shard and at most {MAX_ADDED_SHARD}"
    )]
    InvalidShardNumber(ShardId),
    /// Job IDs and receipts name the former shard or group.
    #[error("{0} has been removed, and its number cannot be used again")]
    RemovedNumber(String),
    /// One operator would hold two shares of each input.
    #[error("{1} operates two members of group {0}, but a group's operators must be distinct")]
    RepeatedOperator(GroupId, BankId),
    /// A group's number is one that stands for spare workers.
    #[error("the group number {0} is reserved for spare workers")]
    ReservedGroup(GroupId),
    /// A group would stop making triples after one failure in each group.
    #[error(
        "with worker:{group}:{member} and one worker of each other group down, group {group} may find no guest and \
         stop making triples. Add spare workers (spare:{shard}:0 to spare:{shard}:4, one for every two groups) or \
         another group to shard {shard}, operated by banks that have no worker in group {group}"
    )]
    NoGuest {
        /// The group's shard.
        shard: ShardId,
        /// The group.
        group: GroupId,
        /// The member that nobody can replace.
        member: u8,
    },
    /// A bank has more agents than names exist for.
    #[error("{0} has more than {MAX_AGENT_COUNT} agents")]
    TooManyAgents(BankId),
    /// An address is malformed.
    #[error("the address of {0} is {1:?}, expected host:port")]
    InvalidAddress(NodeId, String),
    /// Two processes have one address or one TLS key.
    #[error("{0} and {1} have the same {2}")]
    Duplicate(NodeId, NodeId, &'static str),
    /// Every job would expire.
    #[error("clock_skew_bound_ms is {0}, expected less than the longest timeout_ms")]
    ClockSkewBoundTooLarge(u64),
    /// A new revision changes something that stored state depends on.
    #[error("a new revision must not change {0}")]
    ForbiddenChange(String),
}

/// Splits `host:port`, or returns `None` if `address` has another form.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok().filter(|&port| port != 0)?;
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    (!host.is_empty() && host.bytes().all(is_host_byte)).then_some((host, port))
}

impl Topology {
    /// Checks that a cluster can run on this topology.
    pub fn validate(&self) -> Result<(), TopologyError> {
        if self.format_version != TOPOLOGY_FORMAT_VERSION {
            return Err(TopologyError::UnsupportedFormat(self.format_version));
        }
        if self.banks.is_empty() {
            return Err(TopologyError::Empty("banks"));
        }
        for (&bank, entry) in &self.banks {
            if entry.list_endpoints().count() > MAX_AGENT_COUNT.into() {
                return Err(TopologyError::TooManyAgents(bank));
            }
        }
        let skew_bound_ms = self.settings.clock_skew_bound_ms;
        if skew_bound_ms >= u64::from(*TIMEOUT_RANGE_MS.end()) {
            return Err(TopologyError::ClockSkewBoundTooLarge(skew_bound_ms));
        }
        self.validate_removed_shards()?;
        self.validate_groups()?;
        self.validate_shard_table()?;
        self.validate_endpoints()
    }

    /// Checks that a running cluster can change from this topology to `next`.
    pub fn validate_successor(&self, next: &Self) -> Result<(), TopologyError> {
        next.validate()?;
        let forbid = |subject: String| Err(TopologyError::ForbiddenChange(subject));
        if next.shard_table != self.shard_table {
            return forbid("shard_table".to_owned());
        }
        self.validate_shard_changes(next)?;
        for &bank in self.banks.keys() {
            // The other agents would take over a share of the query budget without its counts.
            if (1..self.get_agent_count(bank)).contains(&next.get_agent_count(bank)) {
                return forbid(format!("{bank} to fewer agents"));
            }
        }
        for (group, entry) in &self.groups {
            let Some(next_entry) = next.groups.get(group) else {
                continue;
            };
            if next_entry.shard != entry.shard {
                return forbid(format!("the shard of group {group}"));
            }
            if next_entry.key_generation < entry.key_generation {
                return forbid(format!("group {group} to a lower key_generation"));
            }
            // The former operator's key share is valid until the refresh, which needs all five members.
            let mut pairs = entry.members.iter().zip(&next_entry.members);
            if let Some(member) = pairs.position(|(old, new)| old.operator != new.operator) {
                return forbid(format!("the operator of worker:{group}:{member}"));
            }
        }
        Ok(())
    }

    fn validate_shard_changes(&self, next: &Self) -> Result<(), TopologyError> {
        let is_kept = |(shard, groups)| next.removed_shards.get(shard) == Some(groups);
        if !self.removed_shards.iter().all(is_kept) {
            return Err(TopologyError::ForbiddenChange("removed_shards".to_owned()));
        }
        for &shard in (self.shards.keys()).filter(|shard| !next.removed_shards.contains_key(shard))
        {
            // It may own slots.
            if self.count_accepting_groups(shard) > 0 && next.count_accepting_groups(shard) == 0 {
                return Err(TopologyError::ShardWithoutGroup(shard));
            }
        }
        for &shard in (next.shards.keys()).filter(|shard| !self.shards.contains_key(shard)) {
            let mut existing_shards = self.shards.keys().chain(self.removed_shards.keys());
            if shard > MAX_ADDED_SHARD || existing_shards.any(|&existing| existing > shard) {
                return Err(TopologyError::InvalidShardNumber(shard));
            }
        }
        Ok(())
    }

    fn validate_removed_shards(&self) -> Result<(), TopologyError> {
        for (shard, groups) in &self.removed_shards {
            if self.shards.contains_key(shard) {
                return Err(TopologyError::RemovedNumber(format!("shard {shard}")));
            }
            if let Some(group) = groups.iter().find(|group| self.groups.contains_key(group)) {
                return Err(TopologyError::RemovedNumber(format!("group {group}")));
            }
        }
        Ok(())
    }

    fn validate_groups(&self) -> Result<(), TopologyError> {
        if let Some(&shard) = (self.spares.keys()).find(|shard| !self.shards.contains_key(shard)) {
            return Err(TopologyError::UnknownShard("a spare".to_owned(), shard));
        }
        if let Some(&shard) = (self.archives.keys()).find(|shard| !self.shards.contains_key(shard))
        {
            return Err(TopologyError::UnknownShard("an archive".to_owned(), shard));
        }
        for (&group, entry) in &self.groups {
            if (WorkerId { group, member: 0 }).is_spare() {
                return Err(TopologyError::ReservedGroup(group));
            }
            if !self.shards.contains_key(&entry.shard) {
                return Err(TopologyError::UnknownShard(
                    format!("group {group}"),
                    entry.shard,
                ));
            }
            let mut operators = BTreeSet::new();
            for member in &entry.members {
                if !operators.insert(member.operator) {
                    return Err(TopologyError::RepeatedOperator(group, member.operator));
                }
            }
        }
        Ok(())
    }

    fn validate_shard_table(&self) -> Result<(), TopologyError> {
        if self.shard_table.is_empty() {
            return Err(TopologyError::Empty("shard_table"));
        }
        for &shard in BTreeSet::from_iter(&self.shard_table) {
            if self.removed_shards.contains_key(&shard) {
                continue;
            }
            if !self.shards.contains_key(&shard) {
                return Err(TopologyError::UnknownShard("shard_table".to_owned(), shard));
            }
            if self.count_accepting_groups(shard) == 0 {
                return Err(TopologyError::ShardWithoutGroup(shard));
            }
        }
        Ok(())
    }

    fn validate_endpoints(&self) -> Result<(), TopologyError> {
        let mut address_owners = BTreeMap::new();
        let mut key_owners = BTreeMap::new();
        for (node, endpoint) in self.list_endpoints() {
            if split_address(&endpoint.address).is_none() {
                return Err(TopologyError::InvalidAddress(
                    node,
                    endpoint.address.clone(),
                ));
            }
            if let Some(other) = address_owners.insert(&endpoint.address, node) {
                return Err(TopologyError::Duplicate(other, node, "address"));
            }
            for digest in self.list_tls_key_digests(node) {
                if let Some(other) = key_owners.insert(digest, node) {
                    return Err(TopologyError::Duplicate(other, node, "TLS key"));
                }
            }
        }
        Ok(())
    }
}
