//! Loads a process's certificates and root secret, and reloads them when their files change. The
//! topology decides which keys are in use.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use bulwark_transport::Identity;
use bulwark_types::{
    config::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, NodeConfig, ROOT_SECRET_FILE, TLS_KEY_FILE},
    ids::NodeId,
    keys::RootSecret,
    topology::Topology,
};
use tokio::sync::watch;
use x509_parser::pem::Pem;
use zeroize::Zeroizing;

use crate::{
    Readiness,
    reload::{POLL_INTERVAL, watch_path},
    reload_on_change,
};

/// Exports the earliest expiry in the PEM file at `path`, under the label `certificate`.
pub fn export_certificate_expiry(certificate: &'static str, path: &Path) -> Result<()> {
    let parse_file = || {
        let mut timestamps = Vec::new();
        for pem in Pem::iter_from_buffer(&fs::read(path)?) {
            // The file of the API's certificate may also have its key.
            let pem = pem?;
            if pem.label == "CERTIFICATE" {
                timestamps.push(pem.parse_x509()?.validity().not_after.timestamp());
            }
        }
        timestamps
            .into_iter()
            .min()
            .context("it has no certificate")
    };
    let timestamp =
        parse_file().with_context(|| format!("invalid certificate file {}", path.display()))?;
    metrics::gauge!("bulwark_certificate_expiry_timestamp_seconds", "certificate" => certificate)
        .set(timestamp as f64);
    Ok(())
}

/// Returns the identity in `directory`, which follows the changes of its files that `topology` lists.
pub(crate) fn watch_identity(
    node: NodeId,
    directory: &Path,
    topology: watch::Receiver<Arc<Topology>>,
    readiness: &Readiness,
) -> Result<Identity> {
    let directory: Arc<Path> = directory.into();
    let paths =
        [CA_CERTIFICATE_FILE, CERTIFICATE_FILE, TLS_KEY_FILE].map(|name| directory.join(name));
    let [ca_file, certificate_file, _] = paths.clone();
    let dependency = Some(topology.clone());
    let load_identity = move || {
        let identity = Identity::load(node, &directory)
            .with_context(|| format!("invalid identity in {}", directory.display()))?;
        let topology = topology.borrow().clone();
        ensure!(
            (topology.list_tls_key_digests(node)).any(|digest| digest == identity.get_key_digest()),
            describe_unlisted_keys(&topology, &directory, node)
        );
        export_certificate_expiry("ca", &ca_file)?;
        export_certificate_expiry("node", &certificate_file)?;
        Ok(identity)
    };
    reload_on_change(
        paths.into(),
        dependency,
        readiness.build_report("certificate files"),
        load_identity,
        |current, identity| current.replace_credentials(&identity),
    )
}

fn describe_unlisted_keys(topology: &Topology, path: &Path, node: NodeId) -> String {
    format!(
        "revision {} of the topology does not list the keys in {} for {node}",
        topology.revision,
        path.display()
    )
}

/// Returns the root secret in `directory`, with the version in use that `topology` lists.
pub(crate) fn watch_root_secret(
    node: NodeId,
    directory: &Path,
    topology: watch::Receiver<Arc<Topology>>,
    readiness: &Readiness,
) -> Result<watch::Receiver<Arc<RootSecret>>> {
    let path = directory.join(ROOT_SECRET_FILE);
    watch_path(
        path,
        Some(topology.clone()),
        readiness.build_report("root secret file"),
        move |path, current| {
            let topology = topology.borrow().clone();
            let parse_file = || {
                let mut secret: RootSecret = Zeroizing::new(fs::read_to_string(path)?).parse()?;
                let has_all_keys = match node {
                    NodeId::Agent(id) => topology.activate_root_secret(id.bank, &mut secret),
                    _ => true,
                };
                ensure!(
                    current.is_none_or(|current| has_all_keys && secret.is_successor_of(current)),
                    "it lacks a line that is in use or in the topology"
                );
                Ok(secret)
            };
            let secret = parse_file()
                .with_context(|| format!("invalid root secret file {}", path.display()))?;
            ensure!(
                topology.lists_root_secret(node, &secret),
                describe_unlisted_keys(&topology, path, node)
            );
            Ok(secret)
        },
    )
}

/// Reports a fault while `topology` does not list the keys in use, as after the process's replacement.
pub(crate) async fn check_keys_forever(
    config: NodeConfig,
    identity: Identity,
    root_secret: watch::Receiver<Arc<RootSecret>>,
    topology: watch::Receiver<Arc<Topology>>,
    readiness: Readiness,
) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let topology = topology.borrow().clone();
        let is_listed = topology.lists_keys(
            config.node,
            identity.get_key_digest(),
            &root_secret.borrow(),
        );
        let describe =
            || describe_unlisted_keys(&topology, &config.identity_directory, config.node);
        readiness.set_fault("identity", (!is_listed).then(describe));
    }
}
