//! Files with several certificates or private keys, as during a rotation.

use std::{path::Path, time::SystemTime};

use bulwark_transport::IdentityError;
use rcgen::KeyPair;
use x509_parser::pem::parse_x509_pem;
use zeroize::Zeroizing;

use crate::{
    DeployError,
    error::WithPath,
    files::{self, Access},
};

/// Returns the text of each object in the file at `path`, which must have one.
fn read_objects(path: &Path) -> Result<Zeroizing<Vec<String>>, DeployError> {
    const START: &str = "-----BEGIN ";
    let text = Zeroizing::new(files::read_text(path)?);
    let objects = Vec::from_iter((text.split(START).skip(1)).map(|rest| [START, rest].concat()));
    match objects.is_empty() {
        true => Err("it has no PEM object").with_path(path),
        false => Ok(objects.into()),
    }
}

pub(crate) struct Certificate {
    pub(crate) text: String,
    /// A SubjectPublicKeyInfo in DER.
    pub(crate) public_key: Vec<u8>,
    pub(crate) not_after: SystemTime,
}

pub(crate) fn parse_certificate(text: &str) -> Result<Certificate, String> {
    let (_, pem) = parse_x509_pem(text.as_bytes()).map_err(|error| error.to_string())?;
    let certificate = pem.parse_x509().map_err(|error| error.to_string())?;
    Ok(Certificate {
        text: text.to_owned(),
        public_key: certificate.public_key().raw.to_vec(),
        not_after: certificate.validity().not_after.to_datetime().into(),
    })
}

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<Certificate>, DeployError> {
    let objects = read_objects(path)?;
    (objects
        .iter()
        .map(|text| parse_certificate(text).with_path(path)))
    .collect()
}

pub(crate) fn read_keys(path: &Path) -> Result<Zeroizing<Vec<KeyPair>>, DeployError> {
    let objects = read_objects(path)?;
    let keys = objects
        .iter()
        .map(|text| (KeyPair::from_pem(text).map_err(IdentityError::from)).with_path(path));
    keys.collect::<Result<Vec<_>, _>>().map(Zeroizing::new)
}

pub(crate) fn write_keys(path: &Path, keys: &[KeyPair]) -> Result<(), DeployError> {
    let texts = Zeroizing::new(Vec::from_iter(keys.iter().map(KeyPair::serialize_pem)));
    files::write_file(path, &Zeroizing::new(texts.concat()), Access::Private)
}
