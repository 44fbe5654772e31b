//! Applies libpq's TLS options.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    SupportedProtocolVersion,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        WebPkiSupportedAlgorithms, aws_lc_rs::default_provider, verify_tls12_signature,
        verify_tls13_signature,
    },
    pki_types::{
        CertificateDer, CertificateRevocationListDer, ServerName, UnixTime, pem::PemObject,
    },
    version::TLS13,
};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_parser::{certificate::X509Certificate, extensions::GeneralName, time::ASN1Time};

use super::connection_string::{ConnectionOptions, HostAddress};
use crate::config::is_loopback_host;
use bulwark_node::{read_certificates, read_private_key, read_trusted_certificates};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum TlsMode {
    Disable,
    Prefer,
    VerifyChain,
    VerifyFull,
}

/// Unlike in libpq, `require` verifies the certificate and the host name.
const TLS_MODES: [(&str, TlsMode); 6] = [
    ("disable", TlsMode::Disable),
    ("allow", TlsMode::Prefer),
    ("prefer", TlsMode::Prefer),
    ("require", TlsMode::VerifyFull),
    ("verify-ca", TlsMode::VerifyChain),
    ("verify-full", TlsMode::VerifyFull),
];
const ONLY_TLS13: &[&SupportedProtocolVersion] = &[&TLS13];
const MIN_VERSIONS: [(&str, &[&SupportedProtocolVersion]); 4] = [
    ("TLSv1", rustls::ALL_VERSIONS),
    ("TLSv1.1", rustls::ALL_VERSIONS),
    ("TLSv1.2", rustls::ALL_VERSIONS),
    ("TLSv1.3", ONLY_TLS13),
];

pub struct TlsOptions {
    mode: TlsMode,
    versions: &'static [&'static SupportedProtocolVersion],
    /// `None` is the system's CAs.
    ca_file: Option<PathBuf>,
    crl_file: Option<PathBuf>,
    certificate_file: Option<PathBuf>,
    key_file: Option<PathBuf>,
}

impl TlsOptions {
    pub fn take_from(
        options: &mut ConnectionOptions,
        ca_file: Option<&Path>,
        base_directory: &Path,
    ) -> Result<Self> {
        let root_file = options.take_text("sslrootcert").map(PathBuf::from);
        ensure!(
            root_file.is_none() || ca_file.is_none() || root_file.as_deref() == ca_file,
            "sslrootcert and ca_file name different files; set only one"
        );
        let (default_mode, ca_file) = match root_file.as_deref().or(ca_file) {
            Some(path) if path == Path::new("system") => (TlsMode::VerifyFull, None),
            path => (TlsMode::Prefer, path.map(|path| base_directory.join(path))),
        };
        let mode = (options.take_choice("sslmode", &TLS_MODES)?).unwrap_or(default_mode);
        ensure!(
            mode != TlsMode::VerifyChain || ca_file.is_some(),
            "sslmode=verify-ca requires sslrootcert, since anyone can get a certificate from a public CA"
        );
        let versions = options.take_choice("ssl_min_protocol_version", &MIN_VERSIONS)?;
        let [crl_file, certificate_file, key_file] = ["sslcrl", "sslcert", "sslkey"]
            .map(|key| options.take_text(key).map(|path| base_directory.join(path)));
        ensure!(
            certificate_file.is_some() == key_file.is_some(),
            "sslcert and sslkey must be set together"
        );
        Ok(Self {
            mode,
            versions: versions.unwrap_or(rustls::ALL_VERSIONS),
            ca_file,
            crl_file,
            certificate_file,
            key_file,
        })
    }

    /// Off this machine, TLS is required unless it is disabled. A Unix socket has no TLS.
    pub fn get_ssl_mode(&self, host: &HostAddress) -> SslMode {
        let target = host.ip_address.as_ref().unwrap_or(&host.name);
        match self.mode {
            _ if target.starts_with('/') => SslMode::Disable,
            TlsMode::Disable => SslMode::Disable,
            TlsMode::Prefer if is_loopback_host(target) => SslMode::Prefer,
            _ => SslMode::Require,
        }
    }

    pub fn build_connector(&self, ssl_mode: SslMode) -> Result<MakeRustlsConnect> {
        // Where plaintext is accepted, the system's CAs protect nothing, and would only reject
        // the self-signed certificate that a distribution's package installs.
        let is_verified = ssl_mode == SslMode::Require || self.ca_file.is_some();
        let provider = default_provider();
        let verifier = Verifier {
            algorithms: provider.signature_verification_algorithms,
            trust: is_verified.then(|| self.load_trust()).transpose()?,
        };
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(self.versions)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = match (&self.certificate_file, &self.key_file) {
            (Some(certificate_file), Some(key_file)) => builder
                .with_client_auth_cert(
                    read_certificates(certificate_file)?,
                    read_private_key(key_file)?,
                )
                .context("sslcert is not an X.509 version 3 certificate for sslkey")?,
            _ => builder.with_no_client_auth(),
        };
        // `sslnegotiation=direct` requires it.
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        Ok(MakeRustlsConnect::new(config))
    }

    fn load_trust(&self) -> Result<Trust> {
        let certificates = read_trusted_certificates(self.ca_file.as_deref())?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates.iter().cloned());
        let trust = Trust {
            roots: roots.into(),
            crl_file: self.crl_file.clone(),
            certificates,
            checks_name: self.mode != TlsMode::VerifyChain,
        };
        trust.build_chain_verifier()?;
        Ok(trust)
    }
}

/// Accepts what WebPKI does, and two forms that PostgreSQL's manual creates and libpq accepts: a
/// self-signed CA certificate as the server's, and the host name in the common name only.
#[derive(Debug)]
struct Trust {
    roots: Arc<RootCertStore>,
    crl_file: Option<PathBuf>,
    certificates: Vec<CertificateDer<'static>>,
    checks_name: bool,
}

impl Trust {
    /// Reads `crl_file` for each connection, since a CRL expires within days.
    fn build_chain_verifier(&self) -> Result<Arc<WebPkiServerVerifier>> {
        let mut revocation_lists = Vec::new();
        if let Some(path) = &self.crl_file {
            revocation_lists = CertificateRevocationListDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .map_err(bulwark_transport::PemError::from)
                .with_context(|| format!("cannot read sslcrl from {}", path.display()))?;
            ensure!(!revocation_lists.is_empty(), "sslcrl has no PEM CRL");
        }
        WebPkiServerVerifier::builder_with_provider(self.roots.clone(), default_provider().into())
            .with_crls(revocation_lists)
            .enforce_revocation_expiration()
            .build()
            .context("cannot verify certificates; check sslrootcert and sslcrl")
    }

    fn verify_certificate(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        now: UnixTime,
    ) -> Result<(), Error> {
        use CertificateError::{BadEncoding, NotValidForName, NotValidForNameContext};
        let verifier =
            (self.build_chain_verifier()).map_err(|error| Error::General(format!("{error:#}")))?;
        let Err(error) = verifier.verify_server_cert(leaf, intermediates, name, &[], now) else {
            return Ok(());
        };
        let (_, parsed) = x509_parser::parse_x509_certificate(leaf).map_err(|_| BadEncoding)?;
        let is_trusted = match error {
            // The name is checked last, so the chain is valid.
            Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }) => true,
            // Among these is a CA certificate as the leaf.
            Error::InvalidCertificate(CertificateError::Other(_)) => {
                self.certificates.contains(leaf)
                    && ASN1Time::from_timestamp(now.as_secs() as i64)
                        .is_ok_and(|time| parsed.validity().is_valid_at(time))
            }
            _ => false,
        };
        match is_trusted {
            true if !self.checks_name || has_name(leaf, &parsed, name) => Ok(()),
            true => Err(NotValidForName.into()),
            false => Err(error),
        }
    }
}

/// As in libpq, the common name counts only if no alternative name is of the host's kind.
fn has_name(leaf: &CertificateDer, parsed: &X509Certificate, name: &ServerName) -> bool {
    let is_same_kind = |other: &GeneralName| match name {
        ServerName::IpAddress(_) => matches!(other, GeneralName::IPAddress(_)),
        _ => matches!(other, GeneralName::DNSName(_)),
    };
    match parsed.subject_alternative_name() {
        Ok(Some(names)) if names.value.general_names.iter().any(is_same_kind) => (leaf.try_into())
            .is_ok_and(|leaf| rustls::client::verify_server_name(&leaf, name).is_ok()),
        Ok(_) => (parsed.subject().iter_common_name().next())
            .and_then(|common_name| common_name.as_str().ok())
            .is_some_and(|common_name| common_name.eq_ignore_ascii_case(&name.to_str())),
        Err(_) => false,
    }
}

#[derive(Debug)]
struct Verifier {
    algorithms: WebPkiSupportedAlgorithms,
    /// `None` accepts every certificate.
    trust: Option<Trust>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(trust) = &self.trust {
            trust.verify_certificate(leaf, intermediates, name, now)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_servers_require_tls_unless_it_is_disabled() {
        for (connection, expected) in [
            ("host=127.0.0.1", SslMode::Prefer),
            ("host=127.0.0.1 sslrootcert=system", SslMode::Require),
            ("host=localhost hostaddr=192.0.2.1", SslMode::Require),
            ("host=/run/postgresql", SslMode::Disable),
            ("postgresql://db.bank.example/loans", SslMode::Require),
            ("host=db.bank.example sslmode=allow", SslMode::Require),
            ("host=db.bank.example sslmode=disable", SslMode::Disable),
        ] {
            let mut options = ConnectionOptions::parse(connection).unwrap();
            let tls = TlsOptions::take_from(&mut options, None, Path::new("")).unwrap();
            let hosts = options.take_hosts().unwrap();
            assert_eq!(tls.get_ssl_mode(&hosts[0]), expected, "{connection}");
        }
    }
}
