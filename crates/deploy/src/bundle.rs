//! What the authority publishes, and what an operator checks before installing it.

use std::{collections::BTreeMap, path::PathBuf};

use bulwark_transport::Identity;
use bulwark_types::{
    config::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, NodeConfig, ROOT_SECRET_FILE, TLS_KEY_FILE},
    ids::compute_sha256,
    ids::{Digest, NodeId},
    keys::RootSecret,
    policy::PolicyFile,
    record::{RECORD_FILE, SignedRecord},
    topology::{KEY_HISTORY_FILE, Topology},
};
use rcgen::{KeyPair, PublicKeyData};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    DeployError, ProcessDirectory,
    error::WithPath,
    files::format_file_stem,
    files::{self, Access},
    pem_file::{self, Certificate},
    process_directory::TOPOLOGY_FILE,
};

const CERTIFICATE_DIRECTORY: &str = "certificates";
const INITIAL_POLICY_FILE: &str = "initial-policy.json";
/// The name of the initial policy in a process's policy directory.
const INSTALLED_POLICY_FILE: &str = "default.json";
/// The initial policy of a consortium whose bundle has none, since release 0.1 created it.
const VERSION_1_POLICY: &str = include_str!("../../../deploy/policies/default-v1.json");

/// A directory with the CA certificate, the topology, the cluster record, every process's certificate and the
/// consortium's initial policy. It holds no secret.
#[derive(Debug, Clone)]
pub struct PublicBundle {
    /// The directory.
    pub path: PathBuf,
}

impl PublicBundle {
    /// Reads the topology.
    pub fn read_topology(&self) -> Result<Topology, DeployError> {
        files::read_topology(&self.path.join(TOPOLOGY_FILE))
    }

    /// Returns false for the bundle of an earlier release, whose cluster the authority has yet to adopt.
    pub fn has_record(&self) -> bool {
        self.path.join(RECORD_FILE).exists()
    }

    /// Reads the cluster record.
    pub fn read_record(&self) -> Result<SignedRecord, DeployError> {
        if !self.has_record() {
            return Err(format!(
                "it has no {RECORD_FILE}; copy the whole bundle, or run `bulwark authority adopt` if an earlier release published it and no operator has a record, or else `bulwark authority resync`"
            ))
            .with_path(&self.path);
        }
        files::read_record(&self.path.join(RECORD_FILE))
    }

    /// Like [`Self::read_record`], and fails if a release without records has published a later topology.
    pub(crate) fn read_current_record(&self) -> Result<SignedRecord, DeployError> {
        let (record, revision) = (self.read_record()?, self.read_topology()?.revision);
        if record.revision < revision {
            return Err(format!(
                "{RECORD_FILE} has revision {}, and lacks the changes up to revision {revision}; if an upgrade was taken back, \
                 delete that file and run `bulwark authority adopt` again, and otherwise restore its newest copy",
                record.revision
            ))
            .with_path(&self.path);
        }
        Ok(record)
    }

    /// Returns the CA's certificate, and during its rotation then the next CA's.
    pub(crate) fn read_ca_certificates(&self) -> Result<Vec<Certificate>, DeployError> {
        pem_file::read_certificates(&self.path.join(CA_CERTIFICATE_FILE))
    }

    /// Fails unless the record belongs to `topology`, and is on one chain with those that the process has.
    fn check_record(
        &self,
        topology: &Topology,
        config: &NodeConfig,
        directory: &ProcessDirectory,
    ) -> Result<(), DeployError> {
        let record = self.read_record()?;
        if record.revision != topology.revision {
            return Err(format!(
                "{RECORD_FILE} has revision {}, and {TOPOLOGY_FILE} has revision {}; copy the authority's newest bundle again, \
                 once the authority has repeated any interrupted command",
                record.revision, topology.revision
            ))
            .with_path(&self.path);
        }
        for path in [
            (directory.path.join(&config.topology_file)).with_file_name(RECORD_FILE),
            directory.find_data_directory(config).join(RECORD_FILE),
        ] {
            // An installation is how a missing or damaged record is repaired.
            if let Ok(held) = files::read_record(&path) {
                held.select_newer(&record).with_path(&directory.path)?;
            }
        }
        Ok(())
    }

    /// Reads the policy with which the consortium started.
    pub(crate) fn read_initial_policy(&self) -> Result<PolicyFile, DeployError> {
        let path = self.path.join(INITIAL_POLICY_FILE);
        match path.exists() {
            true => files::read_json(&path),
            false => serde_json::from_str(VERSION_1_POLICY).with_path(&path),
        }
    }

    /// Returns the SHA-256 digest of the topology file, which names every process's keys.
    pub fn compute_fingerprint(&self) -> Result<Digest, DeployError> {
        Ok(compute_sha256(
            files::read_text(&self.path.join(TOPOLOGY_FILE))?.as_bytes(),
        ))
    }

    /// Returns the SHA-256 digest of the key history, which an earlier release's bundle lacks.
    pub fn compute_history_fingerprint(&self) -> Result<Option<Digest>, DeployError> {
        let path = self.path.join(KEY_HISTORY_FILE);
        let text = path.exists().then(|| files::read_text(&path)).transpose()?;
        Ok(text.map(|text| compute_sha256(text.as_bytes())))
    }

    /// Copies the topology and the process's certificates into `directory`, and the first time also
    /// the initial policy. Puts the next keys of a rotation into use once the topology has switched to them.
    ///
    /// Refuses, before it writes anything, a topology that lists other keys for the process or cannot
    /// follow the installed one, and certificates with which the process could not start.
    pub fn install_into(&self, directory: &ProcessDirectory) -> Result<(), DeployError> {
        let config = directory.read_config()?.node;
        let topology = self.read_topology()?;
        topology.validate()?;
        let endpoint = (topology.get_endpoint(config.node))
            .ok_or(format!(
                "revision {} has no process {}; it was removed, or the authority has not added it yet",
                topology.revision, config.node
            ))
            .with_path(&directory.path)?;
        let installed_file = directory.path.join(&config.topology_file);
        let installed = (installed_file.exists())
            .then(|| files::read_topology(&installed_file))
            .transpose()?;
        let keys = OwnKeys::load(&topology, installed.as_ref(), &config, directory)?;
        self.check_record(&topology, &config, directory)?;
        if let Some(installed) = installed {
            if topology.revision <= installed.revision && !topology.has_same_file(&installed) {
                let reason = format!(
                    "the bundle has revision {}, which does not follow the installed revision {}; \
                     if the authority's directory was rolled back, it must run `bulwark authority resync`",
                    topology.revision, installed.revision
                );
                return Err(reason).with_path(&directory.path);
            }
            installed.validate_successor(&topology)?;
        }
        self.check_certificates(config.node, endpoint.tls_key_digest, &keys)?;
        self.install_initial_policy(&config, directory)?;
        // The topology follows the secret and the certificates, so its revision stands for them too.
        keys.store_root_secret()?;
        for (source, destination) in self.list_files(&config, directory) {
            files::write_file(&destination, &files::read_text(&source)?, Access::Public)?;
        }
        keys.delete_former_tls_key()
    }

    /// Fails unless the bundle's CAs verify its certificate of `node`, which must be for `key_digest`.
    fn check_certificates(
        &self,
        node: NodeId,
        key_digest: Digest,
        keys: &OwnKeys,
    ) -> Result<(), DeployError> {
        let path = self.get_certificate_file(node);
        let ca_certificates = files::read_text(&self.path.join(CA_CERTIFICATE_FILE))?;
        let key = Zeroizing::new(files::read_text(
            &keys.identity_directory.join(TLS_KEY_FILE),
        )?);
        let certificate = files::read_text(&path)?;
        // The expiry of a certificate that is already installed must not keep a revision out.
        let is_installed = [
            (CA_CERTIFICATE_FILE, &ca_certificates),
            (CERTIFICATE_FILE, &certificate),
        ]
        .into_iter()
        .all(|(name, text)| {
            files::read_text(&keys.identity_directory.join(name))
                .is_ok_and(|installed| installed == *text)
        });
        let load_identity = if is_installed {
            Identity::from_pem
        } else {
            Identity::verify_pem
        };
        let cause = match load_identity(node, &ca_certificates, &certificate, &key) {
            Ok(identity) if identity.get_key_digest() == key_digest => return Ok(()),
            Ok(_) => format!("it is for another key than {TOPOLOGY_FILE} lists"),
            Err(error) => {
                format!("it is unusable with the bundle's {CA_CERTIFICATE_FILE}: {error}")
            }
        };
        Err(format!("{cause}; copy the authority's newest bundle again")).with_path(&path)
    }

    /// Like [`Self::install_into`], without checks and with hard links, which save a cluster in
    /// one directory tree a copy of the topology for each process.
    pub(crate) fn link_into(&self, directory: &ProcessDirectory) -> Result<(), DeployError> {
        let config = directory.read_config()?.node;
        self.install_initial_policy(&config, directory)?;
        for (source, destination) in self.list_files(&config, directory) {
            files::link_file(&source, &destination)?;
        }
        Ok(())
    }

    /// Does nothing once a topology is installed, since the operator then manages the policies.
    fn install_initial_policy(
        &self,
        config: &NodeConfig,
        directory: &ProcessDirectory,
    ) -> Result<(), DeployError> {
        let destination =
            (directory.path.join(&config.policy_directory)).join(INSTALLED_POLICY_FILE);
        if directory.path.join(&config.topology_file).exists() || destination.exists() {
            return Ok(());
        }
        let source = self.path.join(INITIAL_POLICY_FILE);
        // A bundle with a key history was published with an initial policy.
        let text = if source.exists() || self.path.join(KEY_HISTORY_FILE).exists() {
            files::read_json::<PolicyFile>(&source)?;
            files::read_text(&source)?
        } else {
            VERSION_1_POLICY.to_owned()
        };
        files::write_file(&destination, &text, Access::Public)
    }

    pub(crate) fn publish_initial_policy(&self, policy: &PolicyFile) -> Result<(), DeployError> {
        files::write_json(&self.path.join(INITIAL_POLICY_FILE), policy, Access::Public)
    }

    /// Returns the path and content of each file of a revision. The topology is the last.
    pub(crate) fn list_revision_files(
        &self,
        topology: &Topology,
        record: &SignedRecord,
        ca_certificates: &[Certificate],
        certificates: BTreeMap<NodeId, String>,
    ) -> Result<Vec<(PathBuf, String)>, DeployError> {
        let mut contents = Vec::from_iter(
            (certificates.into_iter()).map(|(node, text)| (self.get_certificate_file(node), text)),
        );
        let policy_file = self.path.join(INITIAL_POLICY_FILE);
        if !policy_file.exists() {
            contents.push((policy_file, VERSION_1_POLICY.to_owned()));
        }
        let history = files::encode_json(&topology.build_key_history()).with_path(&self.path)?;
        let named_contents = [
            (
                CA_CERTIFICATE_FILE,
                ca_certificates.iter().map(|ca| &*ca.text).collect(),
            ),
            (KEY_HISTORY_FILE, history),
            (RECORD_FILE, record.to_json()),
            (
                TOPOLOGY_FILE,
                files::encode_json(topology).with_path(&self.path)?,
            ),
        ];
        contents.extend(named_contents.map(|(name, text)| (self.path.join(name), text)));
        Ok(contents)
    }

    fn list_files(
        &self,
        config: &NodeConfig,
        directory: &ProcessDirectory,
    ) -> Vec<(PathBuf, PathBuf)> {
        let identity_directory = directory.path.join(&config.identity_directory);
        let topology_file = directory.path.join(&config.topology_file);
        let mut paths = vec![
            (
                self.path.join(CA_CERTIFICATE_FILE),
                identity_directory.join(CA_CERTIFICATE_FILE),
            ),
            (
                self.get_certificate_file(config.node),
                identity_directory.join(CERTIFICATE_FILE),
            ),
        ];
        let history_file = self.path.join(KEY_HISTORY_FILE);
        if history_file.exists() {
            paths.push((history_file, topology_file.with_file_name(KEY_HISTORY_FILE)));
        }
        paths.push((
            self.path.join(RECORD_FILE),
            topology_file.with_file_name(RECORD_FILE),
        ));
        paths.push((self.path.join(TOPOLOGY_FILE), topology_file));
        paths
    }

    pub(crate) fn get_certificate_file(&self, node: NodeId) -> PathBuf {
        self.path
            .join(CERTIFICATE_DIRECTORY)
            .join(format_file_stem(node) + ".pem")
    }
}

/// A process's private keys, as they must be under a topology.
struct OwnKeys {
    identity_directory: PathBuf,
    /// The key in use and any next one, if the file also has a former one.
    changed_tls_keys: Option<Zeroizing<Vec<KeyPair>>>,
    changed_secret: Option<RootSecret>,
}

impl OwnKeys {
    /// Fails if `topology` accepts a key for the process that `directory` does not hold, or has not held.
    fn load(
        topology: &Topology,
        installed: Option<&Topology>,
        config: &NodeConfig,
        directory: &ProcessDirectory,
    ) -> Result<Self, DeployError> {
        let (node, identity_directory) =
            (config.node, directory.path.join(&config.identity_directory));
        let mut tls_keys = pem_file::read_keys(&identity_directory.join(TLS_KEY_FILE))?;
        let stored_secret = files::read_root_secret(&identity_directory.join(ROOT_SECRET_FILE))?;
        let digests = Vec::from_iter(
            tls_keys
                .iter()
                .map(|key| compute_sha256(&key.subject_public_key_info())),
        );
        let pinned_digests = Vec::from_iter(topology.list_tls_key_digests(node));
        let mut secret = stored_secret.clone();
        let mut has_all_keys = pinned_digests.iter().all(|digest| digests.contains(digest));
        if let NodeId::Agent(id) = node {
            has_all_keys &= topology.activate_root_secret(id.bank, &mut secret);
            // An agent that was replaced after `installed` may hold a next secret that the authority never saw.
            let replacement_revision = topology.find_agent_replacement_revision(id.bank);
            let next_key = secret.derive_next_verifying_key();
            if installed.map(|installed| installed.revision) < replacement_revision
                && (topology.list_verifying_keys(id.bank)).all(|key| Some(key) != next_key)
            {
                secret.discard_next_version();
            }
        }
        // A former key stays for as long as the topology accepts it.
        let first_index = (digests.iter())
            .position(|&digest| has_all_keys && topology.lists_keys(node, digest, &secret))
            .ok_or(format!(
                "the bundle lists other keys for {node} than this directory holds"
            ))
            .with_path(&directory.path)?;
        tls_keys
            .drain(..first_index)
            .for_each(|mut key| key.zeroize());
        Ok(Self {
            identity_directory,
            changed_tls_keys: (first_index > 0).then_some(tls_keys),
            changed_secret: (secret != stored_secret).then_some(secret),
        })
    }

    fn store_root_secret(&self) -> Result<(), DeployError> {
        let path = self.identity_directory.join(ROOT_SECRET_FILE);
        (self.changed_secret.iter())
            .try_for_each(|secret| files::write_file(&path, &secret.to_hex(), Access::Private))
    }

    fn delete_former_tls_key(&self) -> Result<(), DeployError> {
        match &self.changed_tls_keys {
            Some(keys) => pem_file::write_keys(&self.identity_directory.join(TLS_KEY_FILE), keys),
            None => Ok(()),
        }
    }
}
