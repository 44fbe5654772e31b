//! Keys, certificate requests and the CA.

use bulwark_protocol::{
    config::get_tls_name,
    ids::{Digest, NodeId},
    keys::compute_sha256,
};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DnType, Error, IsCa,
    Issuer, KeyPair, PKCS_ED25519, PublicKeyData,
};
use zeroize::Zeroizing;

pub(crate) fn generate_request(node: NodeId) -> Result<(Zeroizing<String>, String), Error> {
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let request = CertificateParams::new([get_tls_name(node)])?.serialize_request(&key)?;
    Ok((Zeroizing::new(key.serialize_pem()), request.pem()?))
}

pub(crate) struct CertificateAuthority(Issuer<'static, KeyPair>);

impl CertificateAuthority {
    pub(crate) fn generate() -> Result<(Zeroizing<String>, String), Error> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters
            .distinguished_name
            .push(DnType::CommonName, "Bulwark CA");
        Ok((
            Zeroizing::new(key.serialize_pem()),
            parameters.self_signed(&key)?.pem(),
        ))
    }

    pub(crate) fn load(key: &str, certificate: &str) -> Result<Self, Error> {
        Issuer::from_ca_cert_pem(certificate, KeyPair::from_pem(key)?).map(Self)
    }

    pub(crate) fn sign_request(
        &self,
        node: NodeId,
        request: &str,
    ) -> Result<(String, Digest), Error> {
        let key = CertificateSigningRequestParams::from_pem(request)?.public_key;
        let certificate = CertificateParams::new([get_tls_name(node)])?.signed_by(&key, &self.0)?;
        Ok((
            certificate.pem(),
            compute_sha256(&key.subject_public_key_info()),
        ))
    }
}
