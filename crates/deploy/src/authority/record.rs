//! How the authority publishes a revision.
//!
//! Invariant: each revision of the topology has one signed record with the same number, which succeeds the
//! previous one. The topology is written last, so `install` refuses the bundle of an interrupted command.

use std::{collections::BTreeMap, path::Path};

use bulwark_types::{
    ids::{ClusterId, NodeId, ShardId},
    policy::PolicyFile,
    record::{ActivePolicy, AuthorityKey, ClusterRecord, Consent, KeySetFile, LoggedFacts},
    topology::Topology,
};

use super::{
    Authority, CA_KEY_FILE,
    retired_keys::{check_new_keys, record_retired_keys},
};
use crate::{DeployError, PublicBundle, pem_file};

/// The new certificates of a revision.
pub(super) type Certificates = BTreeMap<NodeId, String>;

/// Derives the key for records from the CA key in `directory`.
pub(super) fn load_record_key(directory: &Path) -> Result<AuthorityKey, DeployError> {
    let keys = pem_file::read_keys(&directory.join(CA_KEY_FILE))?;
    Ok(AuthorityKey::derive(keys[0].serialized_der()))
}

pub(super) fn activate_first_policy(record: &mut ClusterRecord, policy: PolicyFile) {
    let (version, revision) = (policy.version, record.revision);
    (record.policies).insert(policy.name, ActivePolicy { version, revision });
}

pub(super) fn add_key_sets(
    record: &mut ClusterRecord,
    key_sets: &[KeySetFile],
) -> Result<(), DeployError> {
    (key_sets.iter())
        .try_for_each(|file| record.add_group_keys(file))
        .map_err(|error| DeployError::Invalid(error.to_string()))
}

impl Authority {
    /// Publishes `topology` with the first record of a new cluster ID, to which `change` applies.
    pub(super) fn publish_first_record(
        &self,
        topology: &Topology,
        change: impl FnOnce(&mut ClusterRecord) -> Result<Certificates, DeployError>,
    ) -> Result<(), DeployError> {
        let key = load_record_key(&self.directory)?;
        let mut record =
            ClusterRecord::new(ClusterId(rand::random()), topology, key.get_public_key());
        let certificates = change(&mut record)?;
        (self.bundle).publish(topology, &key.sign_record(record)?, certificates)
    }

    /// Publishes the first record of a cluster that an earlier release created, with the `facts` of each
    /// shard. A repeated call adds the facts that an outdated copy lacked.
    pub fn adopt_cluster(&self, facts: &BTreeMap<ShardId, LoggedFacts>) -> Result<(), DeployError> {
        if self.bundle.has_record() {
            return self.revise_record(|record| match record.is_adopted {
                true => Ok(record.adopt_facts(facts)?),
                false => Err(DeployError::Invalid(
                    "the cluster was created with a record, so it needs no adoption".into(),
                )),
            });
        }
        let mut topology = self.bundle.read_topology()?;
        topology.revision += 1;
        self.publish_first_record(&topology, |record| {
            record.is_adopted = true;
            record.adopt_facts(facts)?;
            if record.policies.is_empty() {
                activate_first_policy(record, self.bundle.read_initial_policy()?);
            }
            Ok(Certificates::new())
        })
    }

    /// Declares the next epoch of `shard`, from the copy that `consents` name. It also records the keys of
    /// `key_sets`, which that copy can lack.
    pub fn declare_recovery(
        &self,
        shard: ShardId,
        consents: &[Consent],
        key_sets: &[KeySetFile],
    ) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            record.declare_recovery(shard, consents, topology)?;
            add_key_sets(record, key_sets)?;
            Ok(Certificates::new())
        })
    }

    /// Like [`Self::publish_revision`], for a `change` of the record alone.
    pub fn revise_record(
        &self,
        change: impl FnOnce(&mut ClusterRecord) -> Result<(), DeployError>,
    ) -> Result<(), DeployError> {
        self.publish_revision(|_, record| change(record).map(|()| Certificates::new()))
    }

    /// Like [`Self::publish_revision`], for a `change` of the topology alone.
    pub(super) fn revise_topology(
        &self,
        change: impl FnOnce(&mut Topology) -> Result<Certificates, DeployError>,
    ) -> Result<(), DeployError> {
        self.publish_revision(|topology, _| change(topology))
    }

    /// Applies `change` to the next topology and record, and publishes them if they are valid successors.
    pub(super) fn publish_revision(
        &self,
        change: impl FnOnce(&mut Topology, &mut ClusterRecord) -> Result<Certificates, DeployError>,
    ) -> Result<(), DeployError> {
        self.publish_successor(&self.bundle, change)
    }

    /// Like [`Self::publish_revision`], for the successor of `bundle`.
    pub(super) fn publish_successor(
        &self,
        bundle: &PublicBundle,
        change: impl FnOnce(&mut Topology, &mut ClusterRecord) -> Result<Certificates, DeployError>,
    ) -> Result<(), DeployError> {
        let (previous, previous_record) = (bundle.read_topology()?, bundle.read_record()?);
        let mut topology = Topology {
            revision: previous.revision.max(previous_record.revision) + 1,
            ..previous.clone()
        };
        let mut record = previous_record.build_successor(topology.revision);
        let certificates = change(&mut topology, &mut record)?;
        // A later process of the same name must not inherit the second key of one that has left.
        if let Some(mut rotation) = topology.rotation.take() {
            (rotation.tls_key_digests).retain(|&node, _| topology.get_endpoint(node).is_some());
            (rotation.verifying_keys).retain(|bank, _| topology.banks.contains_key(bank));
            topology.rotation = Some(rotation);
        }
        topology.record_dropped_keys(&previous);
        previous.validate_successor(&topology)?;
        record.copy_settings(&topology);
        record.retire_keys(topology.list_dropped_keys(&previous).map(|(_, key)| key));
        let record = load_record_key(&self.directory)?.sign_record(record)?;
        record.check_successor(&previous_record)?;
        check_new_keys(&self.directory, &previous, &topology)?;
        record_retired_keys(&self.directory, &previous, &topology)?;
        self.bundle.publish(&topology, &record, certificates)
    }
}
