//! Creation of the CA, keys, certificate requests and certificates. Everything is PEM text.

use std::time::{Duration, SystemTime};

use bulwark_types::{
    config::get_tls_name,
    ids::compute_sha256,
    ids::{Digest, NodeId},
};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519, PublicKeyData,
};
use rustls::{
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, pem::PemObject},
    server::ParsedCertificate,
};
use zeroize::Zeroizing;

use crate::IdentityError;

/// How long a process's certificate is valid by default.
pub const CERTIFICATE_VALIDITY: Duration = Duration::from_hours(398 * 24);
const CA_VALIDITY: Duration = Duration::from_hours(3650 * 24);

/// The consortium's certificate authority.
pub struct Authority {
    /// The CA certificate.
    pub certificate_pem: String,
    /// The CA's private key.
    pub key_pem: Zeroizing<String>,
    /// When the certificates that it signs expire.
    pub not_after: SystemTime,
}

/// A new TLS key of one process, and the request for its certificate.
pub struct KeyAndRequest {
    /// The private key, which never leaves its operator.
    pub key_pem: Zeroizing<String>,
    /// The certificate request.
    pub request_pem: String,
}

impl Authority {
    /// Creates a CA with a new Ed25519 key.
    pub fn create() -> Result<Self, IdentityError> {
        let key = Zeroizing::new(KeyPair::generate_for(&PKCS_ED25519)?);
        let mut parameters = CertificateParams::default();
        // The two CAs of a rotation need different names.
        let name = format!("Bulwark CA {:016x}", rand::random::<u64>());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.not_after = (SystemTime::now() + CA_VALIDITY).into();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self {
            certificate_pem: parameters.self_signed(&*key)?.pem(),
            key_pem: key.serialize_pem().into(),
            not_after: SystemTime::now() + CERTIFICATE_VALIDITY,
        })
    }

    /// Returns the certificate of `node` for the key in `request_pem`, which must name only `node`.
    /// Nothing but the key is copied from the request.
    pub fn sign_request(&self, node: NodeId, request_pem: &str) -> Result<String, IdentityError> {
        let request = CertificateSigningRequestParams::from_pem(request_pem)?;
        if request.params.subject_alt_names != build_parameters(node)?.subject_alt_names {
            return Err(IdentityError::RequestName(get_tls_name(node)));
        }
        self.sign_key(node, &request.public_key)
    }

    /// Returns the certificate of `node` for `public_key`.
    pub fn sign_key(
        &self,
        node: NodeId,
        public_key: &impl PublicKeyData,
    ) -> Result<String, IdentityError> {
        let mut parameters = build_parameters(node)?;
        parameters.not_after = self.not_after.into();
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = Zeroizing::new(KeyPair::from_pem(&self.key_pem)?);
        let issuer = Issuer::from_ca_cert_pem(&self.certificate_pem, &*key)?;
        Ok(parameters.signed_by(public_key, &issuer)?.pem())
    }
}

fn build_parameters(node: NodeId) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new([get_tls_name(node)])?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, node.to_string());
    Ok(parameters)
}

/// Generates an Ed25519 key and a certificate request for `node`.
pub fn generate_key_and_request(node: NodeId) -> Result<KeyAndRequest, IdentityError> {
    build_request(node, &Zeroizing::new(KeyPair::generate_for(&PKCS_ED25519)?))
}

/// Returns `key` with a certificate request for `node`.
pub fn build_request(node: NodeId, key: &KeyPair) -> Result<KeyAndRequest, IdentityError> {
    Ok(KeyAndRequest {
        request_pem: build_parameters(node)?.serialize_request(key)?.pem()?,
        key_pem: key.serialize_pem().into(),
    })
}

/// Returns the topology's `tls_key_digest` for `certificate_pem`.
pub fn compute_key_digest(certificate_pem: &str) -> Result<Digest, IdentityError> {
    let certificate = parse_certificate("certificate", certificate_pem)?;
    Ok(hash_public_key(&ParsedCertificate::try_from(&certificate)?))
}

/// Returns each private key in `key_pem`, in PKCS #8.
pub fn decode_private_keys(key_pem: &[u8]) -> Result<Vec<Zeroizing<Vec<u8>>>, IdentityError> {
    PrivatePkcs8KeyDer::pem_slice_iter(key_pem)
        .map(|key| key.map(|key| key.secret_pkcs8_der().to_vec().into()))
        .collect::<Result<_, _>>()
        .map_err(|error| IdentityError::Pem("TLS key", error.into()))
}

pub(crate) fn hash_public_key(certificate: &ParsedCertificate<'_>) -> Digest {
    compute_sha256(&certificate.subject_public_key_info())
}

pub(crate) fn parse_certificate(
    description: &'static str,
    pem: &str,
) -> Result<CertificateDer<'static>, IdentityError> {
    CertificateDer::from_pem_slice(pem.as_bytes())
        .map_err(|error| IdentityError::Pem(description, error.into()))
}
