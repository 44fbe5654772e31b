//! TLS toward the bank's own systems: the HTTP API, the webhook and the database.

use std::{path::Path, sync::Arc};

use anyhow::Context;
use bulwark_node::{
    Readiness, export_certificate_expiry, read_certificates, read_private_key,
    read_trusted_certificates, reload_on_change,
};
use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::aws_lc_rs::default_provider,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

use crate::config::TlsConfig;

/// Builds a client that trusts `roots`.
pub fn build_client_config_with_roots(roots: RootCertStore) -> anyhow::Result<ClientConfig> {
    Ok(
        ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth(),
    )
}

/// Builds a client that trusts the certificates in `ca_file`, or else the system's.
pub fn build_client_config(ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(read_trusted_certificates(ca_file)?);
    build_client_config_with_roots(roots)
}

/// The certificate of the HTTP API. Clones share it.
#[derive(Debug, Clone)]
struct ApiCertificate(Arc<RwLock<Arc<CertifiedKey>>>);

impl ResolvesServerCert for ApiCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// Builds the server of the HTTP API, which reloads the certificate and the key when they change.
pub fn build_server_config(
    config: &TlsConfig,
    base_directory: &Path,
    readiness: &Readiness,
) -> anyhow::Result<Arc<ServerConfig>> {
    let paths = [&config.certificate_file, &config.key_file].map(|path| base_directory.join(path));
    let [certificate_file, key_file] = paths.clone();
    let load_certificate = move || {
        let (key, chain) = (
            read_private_key(&key_file)?,
            read_certificates(&certificate_file)?,
        );
        let key = CertifiedKey::from_der(chain, key, &default_provider())
            .context("agent.tls.key_file does not match agent.tls.certificate_file")?;
        export_certificate_expiry("api", &certificate_file)?;
        Ok(ApiCertificate(Arc::new(RwLock::new(key.into()))))
    };
    let certificate = reload_on_change(
        paths.into(),
        None,
        readiness.build_report("API certificate"),
        load_certificate,
        |current, next| {
            *current.0.write() = next.0.read().clone();
        },
    )?;
    let server = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(certificate));
    Ok(server.into())
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Duration};

    use bulwark_transport::certificates::{Authority, generate_key_and_request};
    use bulwark_types::{config::get_tls_name, ids::NodeId};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_api_serves_a_new_certificate_once_its_key_matches() {
        let directory = tempfile::tempdir().unwrap();
        let node: NodeId = "bank:bank-00".parse().unwrap();
        let write_file = |name: &str, text: &str| {
            fs::write(directory.path().join("new"), text).unwrap();
            fs::rename(directory.path().join("new"), directory.path().join(name)).unwrap();
        };
        let [old, new] = ["old-ca.pem", "new-ca.pem"].map(|ca_file| {
            let (authority, key) = (
                Authority::create().unwrap(),
                generate_key_and_request(node).unwrap(),
            );
            write_file(ca_file, &authority.certificate_pem);
            (
                authority.sign_request(node, &key.request_pem).unwrap(),
                key.key_pem,
            )
        });
        write_file("api.pem", &old.0);
        write_file("api-key.pem", &old.1);
        let config = TlsConfig {
            certificate_file: "api.pem".into(),
            key_file: "api-key.pem".into(),
        };
        let acceptor = TlsAcceptor::from(
            build_server_config(&config, directory.path(), &Readiness::default()).unwrap(),
        );
        for (name, text, expected_ca_file) in [
            ("api.pem", &new.0, "old-ca.pem"),
            ("api-key.pem", &new.1, "new-ca.pem"),
        ] {
            write_file(name, text);
            tokio::time::sleep(Duration::from_secs(3)).await;
            let client = build_client_config(Some(&directory.path().join(expected_ca_file)));
            let connector = TlsConnector::from(Arc::new(client.unwrap()));
            let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
            let connection =
                connector.connect(get_tls_name(node).try_into().unwrap(), client_stream);
            tokio::try_join!(connection, acceptor.accept(server_stream)).unwrap();
        }
    }
}
