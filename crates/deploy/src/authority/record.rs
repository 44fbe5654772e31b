//! How the authority publishes a revision.
//!
//! Invariant: each revision of the topology has one signed record with the same number, which succeeds the
//! previous one and has the topology's digest. All files of a revision change in one transaction.

use std::collections::BTreeMap;

use bulwark_types::{
    ids::{ClusterId, NodeId, ShardId, compute_sha256},
    policy::PolicyFile,
    record::{ActivePolicy, ClusterRecord, Consent, KeySetFile, LoggedFacts, SignedRecord},
    topology::Topology,
};

use super::{
    Authority, CA_KEY_FILE,
    issuer::{derive_record_key, find_next_ca, read_matching_key},
    retired_keys::RetiredKeys,
    transaction::Transaction,
};
use crate::{
    DeployError, PublicBundle,
    error::WithPath,
    files::{Access, encode_json},
    pem_file::Certificate,
};

/// The new certificates of a revision.
pub(super) type Certificates = BTreeMap<NodeId, String>;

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
        let ca_certificates = self.bundle.read_ca_certificates()?;
        let key = derive_record_key(&self.select_ca(&ca_certificates, topology)?.1);
        let mut record =
            ClusterRecord::new(ClusterId(rand::random()), topology, key.get_public_key());
        let certificates = change(&mut record)?;
        let retired_keys = RetiredKeys::load(&self.directory, [&self.bundle])?;
        self.commit_revision(
            topology,
            record,
            None,
            &ca_certificates,
            certificates,
            &retired_keys,
        )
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
        self.publish_successor(&self.bundle, |topology, record, _| change(topology, record))
    }

    /// Like [`Self::publish_revision`], for the successor of `bundle`. `change` also gets the CAs' certificates.
    pub(super) fn publish_successor(
        &self,
        bundle: &PublicBundle,
        change: impl FnOnce(
            &mut Topology,
            &mut ClusterRecord,
            &mut Vec<Certificate>,
        ) -> Result<Certificates, DeployError>,
    ) -> Result<(), DeployError> {
        let (previous, previous_record) = (bundle.read_topology()?, bundle.read_current_record()?);
        let mut ca_certificates = bundle.read_ca_certificates()?;
        let mut topology = Topology {
            revision: previous_record.revision + 1,
            ..previous.clone()
        };
        let mut record = previous_record.build_successor(topology.revision);
        let certificates = change(&mut topology, &mut record, &mut ca_certificates)?;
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
        let mut retired_keys = RetiredKeys::load(&self.directory, [&self.bundle, bundle])?;
        retired_keys.apply_revision(&previous, &topology)?;
        let previous_record = Some(&previous_record);
        self.commit_revision(
            &topology,
            record,
            previous_record,
            &ca_certificates,
            certificates,
            &retired_keys,
        )
    }

    /// Signs `record` with the CA in use under `topology`, and replaces every file at once.
    fn commit_revision(
        &self,
        topology: &Topology,
        mut record: ClusterRecord,
        previous_record: Option<&SignedRecord>,
        ca_certificates: &[Certificate],
        certificates: Certificates,
        retired_keys: &RetiredKeys,
    ) -> Result<(), DeployError> {
        let (ca_certificate, ca_key) = self.select_ca(ca_certificates, topology)?;
        // The former CA's key stays listed from the switch to the end of its rotation.
        if !(topology.rotation.as_ref()).is_some_and(|rotation| rotation.is_switched) {
            record.authority_keys.clear();
        }
        let next_key = (find_next_ca(ca_certificates, topology))
            .map(|certificate| read_matching_key(&self.get_next_key_file(), certificate));
        let next_key = next_key.transpose()?.flatten();
        let keys = [&ca_key].into_iter().chain(&next_key);
        (record.authority_keys).extend(keys.map(|key| derive_record_key(key).get_public_key()));
        let topology_text = encode_json(topology).with_path(&self.bundle.path)?;
        (record.abandoned_records).insert(compute_sha256(topology_text.as_bytes()));
        let record = derive_record_key(&ca_key).sign_record(record)?;
        previous_record.map_or(Ok(()), |previous| record.check_successor(previous))?;

        let mut transaction = Transaction::new(&self.directory);
        let key_file = self.directory.join(CA_KEY_FILE);
        if read_matching_key(&key_file, ca_certificate)?.is_none() {
            transaction.add_file(&key_file, ca_key.serialize_pem(), Access::Private);
        }
        let contents =
            (self.bundle).list_revision_files(topology, &record, ca_certificates, certificates)?;
        for (path, content) in [retired_keys.build_file(&self.bundle)?]
            .into_iter()
            .chain(contents)
        {
            transaction.add_file(&path, content, Access::Public);
        }
        transaction.commit()
    }
}
