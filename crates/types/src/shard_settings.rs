//! What a shard derives from its logged cluster record, and tells the agents.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ids::{BankId, GroupId},
    record::ClusterRecord,
    topology::Topology,
};

/// The settings under which a shard admits jobs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSettings {
    /// The record's revision.
    pub revision: u64,
    /// A job's cut-off is its deadline less this bound.
    pub clock_skew_bound_ms: u64,
    /// The fee of one successful check.
    pub fee_cents: u64,
    /// How long terminal jobs are kept. `None` keeps them indefinitely.
    pub retention_seconds: Option<u64>,
    /// Whether a check must not name its contributors.
    pub requires_consortium_wide: bool,
    /// The banks that a consortium-wide check must ask.
    pub banks: BTreeSet<BankId>,
    /// The groups that no submitter has to use.
    pub draining_groups: BTreeSet<GroupId>,
}

impl ShardSettings {
    /// Returns the settings of `record`. A shorter retention or a lower clock-skew bound applies only once
    /// the leader's installed `topology` has it too.
    pub fn new(record: &ClusterRecord, banks: BTreeSet<BankId>, topology: &Topology) -> Self {
        let (signed, installed) = (&record.settings, &topology.settings);
        Self {
            revision: record.revision,
            clock_skew_bound_ms: (signed.clock_skew_bound_ms).max(installed.clock_skew_bound_ms),
            fee_cents: signed.fee_cents,
            retention_seconds: (signed.retention_seconds.zip(installed.retention_seconds))
                .map(|(signed_seconds, installed_seconds)| signed_seconds.max(installed_seconds)),
            requires_consortium_wide: signed.requires_consortium_wide,
            banks,
            draining_groups: record.draining_groups.clone(),
        }
    }
}
