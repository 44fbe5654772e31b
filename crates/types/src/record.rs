//! The facts about a whole cluster that no restore may roll back, as its authority signs them.
//!
//! Invariant: a holder replaces a record only with one that passes [`SignedRecord::check_successor`].
//! So the records that one process or shard has used form a chain, along which every history only grows.
//! See `journal/cluster-record.md`.

mod adoption;
mod keys;
mod members;
mod recovery;
mod retirement;
mod signed;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::{
    adoption::{AdoptedRecovery, AdoptionError, LoggedFacts},
    keys::{KEY_SET_FILE, KeyError, KeySetFile},
    members::{Member, MemberRole, NoBookStatement},
    recovery::{
        Consent, ConsentDetails, FOUNDER_COUNT, LogPosition, Recovery, RecoveryError, ShardCopy,
    },
    retirement::Retirement,
    signed::{AuthorityKey, SignedRecord},
};
use crate::{
    ids::{BankId, ClusterId, Digest, GroupId, PublicKey, ShardId},
    slot_table::{SlotTable, SlotTableError},
    topology::Topology,
};

/// The name of the file in a bundle, beside a process's topology, and in its data directory.
pub const RECORD_FILE: &str = "cluster-record.json";
/// Version of the record's format. A field that is omitted while it is empty needs no new one.
pub const RECORD_FORMAT_VERSION: u32 = 1;

/// One revision of the facts about a cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterRecord {
    /// Always [`RECORD_FORMAT_VERSION`].
    pub format_version: u32,
    /// The cluster's permanent name.
    pub cluster_id: ClusterId,
    /// Whether the cluster ran before it had a record, so that its data may lack `cluster_id`.
    pub is_adopted: bool,
    /// The revision of the topology that was published with this record.
    pub revision: u64,
    /// The digest of every earlier record, by revision.
    pub ancestors: BTreeMap<u64, Digest>,
    /// The digests of the records that a rolled-back authority has signed, and then given up.
    ///
    /// It also has the SHA-256 of each revision's topology file, so that two branches that differ only in those
    /// have different records. Release 28eb9ef9 would refuse a record with another member.
    pub abandoned_records: BTreeSet<Digest>,
    /// The key that signs the records, and a second one while the CA is replaced.
    pub authority_keys: BTreeSet<PublicKey>,
    /// The settings under which shards admit and retain jobs.
    pub settings: RecordSettings,
    /// The groups that get no new jobs.
    pub draining_groups: BTreeSet<GroupId>,
    /// Every bank that the authority has ever activated.
    pub members: BTreeMap<BankId, Member>,
    /// The declared recoveries of each shard, oldest first.
    pub recoveries: BTreeMap<ShardId, Vec<Recovery>>,
    /// The recoveries of each shard from before its adoption, all of which are in epoch 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub adopted_recoveries: BTreeMap<ShardId, Vec<AdoptedRecovery>>,
    /// The [`LoggedFacts::unlocated_recovery_ids`] of each shard. A copy that lacks one may have been abandoned.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unlocated_recovery_ids: BTreeMap<ShardId, BTreeSet<u64>>,
    /// The present and previous owners of each idempotency key.
    pub slots: SlotTable,
    /// The shards that have left or are leaving.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retirements: BTreeMap<ShardId, Retirement>,
    /// The version in force of each policy, by name.
    pub policies: BTreeMap<String, ActivePolicy>,
    /// The groups' public keys, as far as the authority has recorded them.
    pub group_keys: BTreeMap<GroupId, PublicKey>,
    /// The revision that retired each former key of a bank. It counts for the jobs admitted before that.
    pub key_retirements: BTreeMap<PublicKey, u64>,
    /// By verifying key, the [fingerprint](crate::keys::RootSecret::compute_fingerprint) of each root secret that needs one.
    pub secret_fingerprints: BTreeMap<PublicKey, Digest>,
}

/// Names one record. The default names none, and precedes all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordId {
    /// The record's revision.
    pub revision: u64,
    /// The SHA-256 of the record's compact JSON.
    pub digest: Digest,
}

/// The part of the topology's settings that takes effect without an installation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordSettings {
    /// A job's cut-off is its deadline less this bound.
    pub clock_skew_bound_ms: u64,
    /// The fee of one successful check.
    pub fee_cents: u64,
    /// How long terminal jobs are kept at least. `None` keeps them indefinitely.
    pub retention_seconds: Option<u64>,
    /// Whether a check must not name its contributors.
    pub requires_consortium_wide: bool,
}

/// The version in force of one policy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActivePolicy {
    /// The version. It never decreases.
    pub version: u32,
    /// The revision that put it in force.
    pub revision: u64,
}

/// A record is malformed, or cannot replace another.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The bytes are not a record of this format.
    #[error("the cluster record is malformed: {0}")]
    Malformed(String),
    /// The record was changed after it was signed.
    #[error("the signature of the cluster record is invalid; copy the authority's bundle again")]
    InvalidSignature,
    /// The signing key is not the authority's, as far as the holder's operator has installed.
    #[error("the cluster record is signed with key {0}, which the installed record does not list")]
    UnknownKey(PublicKey),
    /// The two records have different cluster IDs.
    #[error("the record belongs to cluster {found}, expected cluster {expected}")]
    OtherCluster {
        /// The new record's cluster.
        found: ClusterId,
        /// The held record's cluster.
        expected: ClusterId,
    },
    /// The authority has signed two branches.
    #[error(
        "revision {revision} of the cluster record does not descend from revision {held_revision}, which is in use; \
         if the authority's directory was rolled back, it must run `bulwark authority resync`"
    )]
    Fork {
        /// The new record's revision.
        revision: u64,
        /// The held record's revision.
        held_revision: u64,
    },
    /// A successor may only append to a history.
    #[error("the cluster record rewrites the history of {0}")]
    RewrittenHistory(String),
    /// The slot table is malformed, or rewrites its history.
    #[error(transparent)]
    Slots(#[from] SlotTableError),
}

/// Fails with [`RecordError::RewrittenHistory`] if `next` lacks a key of `previous`, or if `is_successor` is
/// false for its previous and next values. `subject` precedes that key in the error.
pub(crate) fn check_entries<K: Ord + std::fmt::Display, V>(
    subject: &str,
    previous: &BTreeMap<K, V>,
    next: &BTreeMap<K, V>,
    is_successor: impl Fn(&V, &V) -> bool,
) -> Result<(), RecordError> {
    let is_kept = |key, value| next.get(key).is_some_and(|next| is_successor(value, next));
    match previous.iter().find(|&(key, value)| !is_kept(key, value)) {
        Some((key, _)) => Err(RecordError::RewrittenHistory(format!("{subject} {key}"))),
        None => Ok(()),
    }
}

impl ClusterRecord {
    /// Returns the first record of the cluster with `topology`, all of whose banks are lenders.
    pub fn new(cluster_id: ClusterId, topology: &Topology, authority_key: PublicKey) -> Self {
        let mut record = Self {
            format_version: RECORD_FORMAT_VERSION,
            cluster_id,
            is_adopted: false,
            revision: topology.revision,
            ancestors: BTreeMap::new(),
            abandoned_records: BTreeSet::new(),
            authority_keys: [authority_key].into(),
            settings: RecordSettings::default(),
            draining_groups: BTreeSet::new(),
            members: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            adopted_recoveries: BTreeMap::new(),
            unlocated_recovery_ids: BTreeMap::new(),
            slots: SlotTable::new(topology.shard_table.clone()),
            retirements: BTreeMap::new(),
            policies: BTreeMap::new(),
            group_keys: BTreeMap::new(),
            key_retirements: BTreeMap::new(),
            secret_fingerprints: BTreeMap::new(),
        };
        record.copy_settings(topology);
        record.retire_keys(topology.retired_keys.values().flatten().copied());
        for &bank in topology.banks.keys() {
            record.set_role(bank, MemberRole::Lender);
        }
        record
    }

    /// Takes the settings and the draining groups of `topology`.
    pub fn copy_settings(&mut self, topology: &Topology) {
        self.settings = RecordSettings {
            clock_skew_bound_ms: topology.settings.clock_skew_bound_ms,
            fee_cents: topology.settings.fee_cents,
            retention_seconds: topology.settings.retention_seconds,
            requires_consortium_wide: topology.settings.requires_consortium_wide(),
        };
        let draining_groups = (topology.groups.iter()).filter(|(_, entry)| entry.is_draining);
        self.draining_groups = draining_groups.map(|(&group, _)| group).collect();
    }

    /// Checks what every signed record must satisfy by itself.
    fn validate(&self) -> Result<(), RecordError> {
        let (version, revision) = (self.format_version, self.revision);
        if version != RECORD_FORMAT_VERSION {
            return Err(RecordError::Malformed(format!(
                "format_version is {version}, expected {RECORD_FORMAT_VERSION}"
            )));
        }
        let last_revision = self.ancestors.keys().next_back().copied().unwrap_or(0);
        if revision <= last_revision {
            return Err(RecordError::Malformed(format!(
                "revision is {revision}, expected more than {last_revision}"
            )));
        }
        Ok(self.slots.validate(revision)?)
    }

    /// Checks that this record only appends to the histories of `previous`. Every rule is transitive,
    /// since a holder can skip revisions.
    fn check_histories(&self, previous: &Self) -> Result<(), RecordError> {
        if self.is_adopted != previous.is_adopted {
            return Err(RecordError::RewrittenHistory("is_adopted".into()));
        }
        self.slots.check_successor(&previous.slots)?;
        check_entries("member", &previous.members, &self.members, |old, new| {
            new.is_successor(old, previous.revision)
        })?;
        check_entries(
            "the recoveries of shard",
            &previous.recoveries,
            &self.recoveries,
            |old, new| new.starts_with(old),
        )?;
        check_entries(
            "the retirement of shard",
            &previous.retirements,
            &self.retirements,
            |old, new| new.heir == old.heir && (old.removed_in.is_none() || new == old),
        )?;
        check_entries("policy", &previous.policies, &self.policies, |old, new| {
            new.version >= old.version
        })?;
        check_entries(
            "the key of group",
            &previous.group_keys,
            &self.group_keys,
            PublicKey::eq,
        )
    }
}
