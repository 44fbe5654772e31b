//! Which CA a revision uses, and where its key is.
//!
//! Invariant: the CA follows from the published certificates and the rotation's phase alone: the last one after
//! a switch, and otherwise the first. A key file is used only if it matches that certificate.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use bulwark_transport::certificates;
use bulwark_types::{record::AuthorityKey, topology::Topology};
use rcgen::{KeyPair, PublicKeyData};

use super::{Authority, CA_KEY_FILE};
use crate::{
    DeployError,
    error::WithPath,
    files::{self, Access},
    pem_file::{self, Certificate},
};

/// Has the next CA's key, and a certificate for each next TLS key.
pub(super) const ROTATION_DIRECTORY: &str = "rotation";

/// Derives the key for records from a CA's key.
pub(super) fn derive_record_key(key: &KeyPair) -> AuthorityKey {
    AuthorityKey::derive(key.serialized_der())
}

/// Returns the CA that a rotation has announced and not yet put into use.
pub(super) fn find_next_ca<'a>(
    ca_certificates: &'a [Certificate],
    topology: &Topology,
) -> Option<&'a Certificate> {
    let is_announced = (topology.rotation.as_ref()).is_some_and(|rotation| !rotation.is_switched);
    ca_certificates.get(1).filter(|_| is_announced)
}

/// Returns the key in the file at `path`, if that exists and is the key of `certificate`.
pub(super) fn read_matching_key(
    path: &Path,
    certificate: &Certificate,
) -> Result<Option<KeyPair>, DeployError> {
    if !path.try_exists().with_path(path)? {
        return Ok(None);
    }
    let key = pem_file::read_keys(path)?.remove(0);
    Ok((key.subject_public_key_info() == certificate.public_key).then_some(key))
}

impl Authority {
    pub(super) fn get_next_key_file(&self) -> PathBuf {
        self.directory.join(ROTATION_DIRECTORY).join(CA_KEY_FILE)
    }

    /// Stores the key of a new CA, which no revision uses yet, and returns its certificate.
    pub(super) fn create_next_ca(&self) -> Result<Certificate, DeployError> {
        let (issuer, path) = (certificates::Authority::create()?, self.get_next_key_file());
        files::write_file(&path, &issuer.key_pem, Access::Private)?;
        pem_file::parse_certificate(&issuer.certificate_pem).with_path(&path)
    }

    /// Returns the one of `ca_certificates` that is in use under `topology`, and its key.
    pub(super) fn select_ca<'a>(
        &self,
        ca_certificates: &'a [Certificate],
        topology: &Topology,
    ) -> Result<(&'a Certificate, KeyPair), DeployError> {
        let mut paths = vec![self.directory.join(CA_KEY_FILE)];
        let certificate = match &topology.rotation {
            Some(rotation) if rotation.is_switched => {
                paths.push(self.get_next_key_file());
                &ca_certificates[ca_certificates.len() - 1]
            }
            _ => &ca_certificates[0],
        };
        for path in paths {
            if let Some(key) = read_matching_key(&path, certificate)? {
                return Ok((certificate, key));
            }
        }
        Err(format!(
            "it lacks the key of the CA that this revision must use; restore the newest {CA_KEY_FILE} and {ROTATION_DIRECTORY}/"
        ))
        .with_path(&self.directory)
    }

    /// Returns the CA in use under `topology`. Its certificates last for `validity`, and no longer than itself.
    pub(super) fn load_issuer(
        &self,
        topology: &Topology,
        validity: Duration,
    ) -> Result<certificates::Authority, DeployError> {
        let ca_certificates = self.bundle.read_ca_certificates()?;
        let (certificate, key) = self.select_ca(&ca_certificates, topology)?;
        Ok(certificates::Authority {
            certificate_pem: certificate.text.clone(),
            key_pem: key.serialize_pem().into(),
            not_after: (SystemTime::now() + validity).min(certificate.not_after),
        })
    }
}
