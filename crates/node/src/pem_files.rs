//! Reads the PEM files for TLS toward a bank's own systems.

use std::path::Path;

use anyhow::Context;
use bulwark_transport::PemError;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

/// Returns the certificates in the file at `path`, which must have at least one.
pub fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(PemError::from)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    anyhow::ensure!(
        !certificates.is_empty(),
        "{} has no PEM certificate",
        path.display()
    );
    Ok(certificates)
}

/// Returns the certificates in `ca_file`, or else the system's.
pub fn read_trusted_certificates(
    ca_file: Option<&Path>,
) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    match ca_file {
        Some(path) => read_certificates(path),
        None => Ok(rustls_native_certs::load_native_certs().certs),
    }
}

/// Returns the first private key in the file at `path`.
pub fn read_private_key(path: &Path) -> anyhow::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path)
        .map_err(PemError::from)
        .with_context(|| format!("cannot read a private key from {}", path.display()))
}
