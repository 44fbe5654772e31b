//! The authority's part of a rotation, in three revisions: all processes accept the next keys and
//! CA, then use them, and then refuse the former ones.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_transport::certificates::{self, CERTIFICATE_VALIDITY, compute_key_digest};
use bulwark_types::{
    ids::{NodeId, compute_sha256},
    topology::{Endpoint, Rotation, Topology},
};
use rcgen::SubjectPublicKeyInfo;

use super::{Authority, issuer::ROTATION_DIRECTORY};
use crate::{
    DeployError, RotationRequest,
    error::WithPath,
    files::format_file_stem,
    files::{self, Access},
    pem_file,
    process_rotation::NextKey,
};

impl Authority {
    /// Publishes a revision in which every process has a new certificate for its key.
    pub fn renew_certificates(&self, validity: Duration) -> Result<(), DeployError> {
        self.revise_topology(|topology| self.reissue_certificates(topology, validity, |_| None))
    }

    /// Returns when the first of the processes' certificates expires.
    pub(crate) fn find_earliest_expiry(&self) -> Result<Option<SystemTime>, DeployError> {
        let mut expiries = Vec::new();
        for (node, _) in self.bundle.read_topology()?.list_endpoints() {
            let path = self.bundle.get_certificate_file(node);
            expiries.push(pem_file::read_certificates(&path)?[0].not_after);
        }
        Ok(expiries.into_iter().min())
    }

    /// Publishes a revision that also accepts the keys of `requests`, and with `has_new_ca` a new CA.
    pub fn begin_rotation(
        &self,
        requests: &[RotationRequest],
        has_new_ca: bool,
    ) -> Result<(), DeployError> {
        self.publish_successor(&self.bundle, |topology, _, ca_certificates| {
            check_phase(topology, None)?;
            let issuer = self.load_issuer(topology, CERTIFICATE_VALIDITY)?;
            let directory = self.directory.join(ROTATION_DIRECTORY);
            if directory.exists() {
                fs::remove_dir_all(&directory).with_path(&directory)?;
            }
            let mut rotation = Rotation::default();
            for request in requests {
                self.insert_next_key(topology, &issuer, &mut rotation, request)?;
            }
            topology.rotation = Some(rotation);
            ca_certificates.truncate(1);
            if has_new_ca {
                ca_certificates.push(self.create_next_ca()?);
            }
            Ok(BTreeMap::new())
        })
    }

    /// Publishes a revision in which the processes use the next keys, with new certificates from the next CA.
    pub fn switch_rotation(&self) -> Result<(), DeployError> {
        self.revise_topology(|topology| {
            check_phase(topology, Some(false))?;
            let rotation = topology.rotation.take().unwrap_or_default();
            let next_digests = rotation.tls_key_digests.clone();
            topology.switch_keys(rotation);
            self.reissue_certificates(topology, CERTIFICATE_VALIDITY, |node| {
                (next_digests.contains_key(&node)).then(|| self.get_next_certificate_file(node))
            })
        })
    }

    /// Publishes a revision that refuses the former keys and CA.
    pub fn finish_rotation(&self) -> Result<(), DeployError> {
        self.publish_successor(&self.bundle, |topology, _, ca_certificates| {
            check_phase(topology, Some(true))?;
            topology.rotation = None;
            ca_certificates.drain(..ca_certificates.len() - 1);
            Ok(BTreeMap::new())
        })
    }

    fn get_next_certificate_file(&self, node: NodeId) -> PathBuf {
        (self.directory.join(ROTATION_DIRECTORY)).join(format_file_stem(node) + ".pem")
    }

    fn insert_next_key(
        &self,
        topology: &Topology,
        issuer: &certificates::Authority,
        rotation: &mut Rotation,
        request: &RotationRequest,
    ) -> Result<(), DeployError> {
        let name = request.name;
        let refuse = |cause: &dyn std::fmt::Display| {
            DeployError::Invalid(format!("the request of {name}: {cause}"))
        };
        let endpoint = topology
            .get_endpoint(name)
            .ok_or(DeployError::UnknownProcess(name))?;
        if let Some(revision) = request.next_key.find_replacement_revision(name, topology)
            && request.replacement_revision != Some(revision)
        {
            return Err(refuse(&format_args!(
                "it may be from the process that revision {revision} has retired; \
                 repeat `bulwark install` and `bulwark rotate` on the replacement, with this release"
            )));
        }
        let (is_in_use, has_other_request) = match (&request.next_key, name) {
            (NextKey::CertificateRequest(pem), _) => {
                let certificate = issuer
                    .sign_request(name, pem)
                    .map_err(|error| refuse(&error))?;
                files::write_file(
                    &self.get_next_certificate_file(name),
                    &certificate,
                    Access::Public,
                )?;
                let digest = compute_key_digest(&certificate)?;
                let other_digest = rotation.tls_key_digests.insert(name, digest);
                (
                    digest == endpoint.tls_key_digest,
                    other_digest.is_some_and(|other| other != digest),
                )
            }
            (NextKey::VerifyingKey(key), _) if topology.revoked_keys.contains(key) => {
                return Err(refuse(
                    &"a replaced agent held its secret; install the newest revision, and repeat `bulwark rotate root-secret`",
                ));
            }
            (&NextKey::VerifyingKey(key), NodeId::Agent(id)) => {
                let other_key = rotation.verifying_keys.insert(id.bank, key);
                (
                    key == topology.banks[&id.bank].verifying_key,
                    other_key.is_some_and(|other| other != key),
                )
            }
            (NextKey::VerifyingKey(_), _) => {
                return Err(refuse(&"only a bank has a verifying key"));
            }
        };
        match (is_in_use, has_other_request) {
            (true, _) => Err(refuse(&"its key is already in use")),
            (_, true) => Err(refuse(&"another request has a different key for it")),
            // Release b509b2b kept no list of the keys that it retired.
            _ if request.current_key != request.next_key.find_current_key(name, topology) => {
                Err(refuse(
                    &"it does not name the key in use, so an earlier revision may have retired its key; \
                  repeat `bulwark install` and `bulwark rotate`, with this release",
                ))
            }
            _ => Ok(()),
        }
    }

    /// Signs the key of each process's certificate, or of the one at `get_next_file`.
    fn reissue_certificates(
        &self,
        topology: &Topology,
        validity: Duration,
        get_next_file: impl Fn(NodeId) -> Option<PathBuf>,
    ) -> Result<BTreeMap<NodeId, String>, DeployError> {
        let issuer = self.load_issuer(topology, validity)?;
        let reissue_certificate = |(node, endpoint): (_, &Endpoint)| {
            let path =
                get_next_file(node).unwrap_or_else(|| self.bundle.get_certificate_file(node));
            let key = pem_file::read_certificates(&path)?.remove(0).public_key;
            if compute_sha256(&key) != endpoint.tls_key_digest {
                return Err(
                    "it is for another key than the topology lists; restore its newest copy",
                )
                .with_path(&path);
            }
            let key = SubjectPublicKeyInfo::from_der(&key).with_path(&path)?;
            Ok((node, issuer.sign_key(node, &key)?))
        };
        topology.list_endpoints().map(reissue_certificate).collect()
    }
}

/// Fails unless the `is_switched` of the topology's rotation, if any, is `expected`.
fn check_phase(topology: &Topology, expected: Option<bool>) -> Result<(), DeployError> {
    let next_step = match topology
        .rotation
        .as_ref()
        .map(|rotation| rotation.is_switched)
    {
        phase if phase == expected => return Ok(()),
        None => "begin",
        Some(false) => "switch",
        Some(true) => "finish",
    };
    Err(DeployError::Invalid(format!(
        "the next step is `bulwark authority rotate {next_step}`"
    )))
}
