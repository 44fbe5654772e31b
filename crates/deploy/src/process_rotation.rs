//! An operator's part of a rotation: new secrets in process directories.

use std::path::{Path, PathBuf};

use bulwark_node::parse_toml;
use bulwark_transport::certificates::build_request;
use bulwark_types::{
    config::{ROOT_SECRET_FILE, TLS_KEY_FILE},
    ids::{NodeId, PublicKey},
    topology::Topology,
};
use rcgen::{KeyPair, PKCS_ED25519};
use serde::{Deserialize, Serialize};
use toml::Spanned;
use zeroize::Zeroizing;

use crate::{
    DeployError, ProcessDirectory,
    error::WithPath,
    files::format_file_stem,
    files::{self, Access},
    pem_file,
};

const ROTATION_REQUEST_FORMAT_VERSION: u32 = 1;

/// Asks the authority to accept a next key. It holds no secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RotationRequest {
    format_version: u32,
    pub(crate) name: NodeId,
    pub(crate) next_key: NextKey,
    /// The revision that last replaced a holder of the key, whose `install` refuses that revision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) replacement_revision: Option<u64>,
    /// The key that `next_key` replaces, so that the request serves one rotation. Release b509b2b omits it.
    pub(crate) current_key: Option<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum NextKey {
    /// A PKCS #10 request (PEM) for the process's next TLS key.
    CertificateRequest(String),
    /// That of the next root secret of the agent's bank.
    VerifyingKey(PublicKey),
}

impl NextKey {
    /// Returns the key of this kind that `node` has in `topology`, as the topology spells it.
    pub fn find_current_key(&self, node: NodeId, topology: &Topology) -> Option<String> {
        match (self, node) {
            (Self::VerifyingKey(_), NodeId::Agent(id)) => {
                Some(topology.banks.get(&id.bank)?.verifying_key.to_string())
            }
            _ => Some(topology.get_endpoint(node)?.tls_key_digest.to_string()),
        }
    }

    /// Returns the revision that last replaced `node`, or for a root secret any agent of its bank.
    pub fn find_replacement_revision(&self, node: NodeId, topology: &Topology) -> Option<u64> {
        match (self, node) {
            (Self::VerifyingKey(_), NodeId::Agent(id)) => {
                topology.find_agent_replacement_revision(id.bank)
            }
            _ => topology.replacement_revisions.get(&node).copied(),
        }
    }
}

impl RotationRequest {
    fn new(name: NodeId, next_key: NextKey, topology: &Topology) -> Self {
        Self {
            format_version: ROTATION_REQUEST_FORMAT_VERSION,
            name,
            replacement_revision: next_key.find_replacement_revision(name, topology),
            current_key: next_key.find_current_key(name, topology),
            next_key,
        }
    }

    /// Reads the request file at `path`.
    pub fn load(path: &Path) -> Result<Self, DeployError> {
        let request: Self = files::read_json(path)?;
        match request.format_version {
            ROTATION_REQUEST_FORMAT_VERSION => Ok(request),
            version => Err(format!("format_version is {version}, expected 1")).with_path(path),
        }
    }

    /// Writes the request into `directory`, and returns its path.
    pub fn save(&self, directory: &Path) -> Result<PathBuf, DeployError> {
        let kind = match self.next_key {
            NextKey::CertificateRequest(_) => "tls-key",
            NextKey::VerifyingKey(_) => "root-secret",
        };
        let path = directory.join(format!("{}.{kind}.json", format_file_stem(self.name)));
        files::write_json(&path, self, Access::Public).map(|()| path)
    }
}

/// The values of the `[agent]` table, with their positions in the file.
#[derive(Deserialize)]
struct SpannedConfig {
    agent: Option<std::collections::BTreeMap<String, Spanned<toml::Value>>>,
}

impl ProcessDirectory {
    fn read_topology(&self) -> Result<Topology, DeployError> {
        files::read_topology(&self.path.join(self.read_config()?.node.topology_file))
    }

    fn locate_identity_file(&self, name: &str) -> Result<(NodeId, PathBuf), DeployError> {
        let config = self.read_config()?.node;
        Ok((
            config.node,
            self.path.join(config.identity_directory).join(name),
        ))
    }

    /// Generates a next TLS key, unless the process has one, and returns the request for it.
    pub fn prepare_tls_key(&self) -> Result<RotationRequest, DeployError> {
        let (node, path) = self.locate_identity_file(TLS_KEY_FILE)?;
        let mut keys = pem_file::read_keys(&path)?;
        if keys.len() == 1 {
            keys.push(KeyPair::generate_for(&PKCS_ED25519).with_path(&path)?);
            pem_file::write_keys(&path, &keys)?;
        }
        let request = build_request(node, &keys[keys.len() - 1])?.request_pem;
        Ok(RotationRequest::new(
            node,
            NextKey::CertificateRequest(request),
            &self.read_topology()?,
        ))
    }

    /// Gives the agents in `directories`, which must be of one bank, the same next root secret, and
    /// returns the request for it. A next secret that the first one has is kept, unless its topology
    /// has revoked it.
    pub fn prepare_root_secret(directories: &[Self]) -> Result<RotationRequest, DeployError> {
        let paths: Vec<_> = (directories.iter())
            .map(|directory| directory.locate_identity_file(ROOT_SECRET_FILE))
            .collect::<Result<_, _>>()?;
        let Some(&(node @ NodeId::Agent(_), ref first_path)) = paths.first() else {
            return Err(DeployError::Invalid(
                "only a bank's root secret is rotated; replace a worker or a replica instead"
                    .into(),
            ));
        };
        let mut secret = files::read_root_secret(first_path)?;
        let topology = directories[0].read_topology()?;
        if (secret.derive_next_verifying_key())
            .is_some_and(|key| topology.revoked_keys.contains(&key))
        {
            secret.discard_next_version();
        }
        let verifying_key = secret.prepare_next_version(&mut rand::rng());
        for (_, path) in &paths {
            if files::read_root_secret(path)?.derive_verifying_key()
                != secret.derive_verifying_key()
            {
                return Err(format!("it differs from {}", first_path.display())).with_path(path);
            }
        }
        for (_, path) in &paths {
            files::write_file(path, &secret.to_hex(), Access::Private)?;
        }
        Ok(RotationRequest::new(
            node,
            NextKey::VerifyingKey(verifying_key),
            &topology,
        ))
    }

    /// Sets `key` of each `[agent]` table in `directories` to `new_value`, and keeps its value as
    /// `previous_KEY`. Without `new_value`, removes `previous_KEY`. Other lines stay as they are.
    pub fn rotate_agent_secret(
        directories: &[Self],
        key: &str,
        new_value: Option<&str>,
    ) -> Result<(), DeployError> {
        let mut first_bank = None;
        let edit_file = |directory: &Self| {
            let path = directory.get_config_file();
            if let NodeId::Agent(id) = directory.read_config()?.node.node
                && let bank = *first_bank.get_or_insert(id.bank)
                && bank != id.bank
            {
                return Err(DeployError::Invalid(format!(
                    "{bank} and {} must not share one {key}; name the directories of one bank",
                    id.bank
                )));
            }
            let text = edit_secret(&Zeroizing::new(files::read_text(&path)?), key, new_value);
            Ok((text.with_path(&path)?, path))
        };
        let edits: Vec<_> = directories
            .iter()
            .map(edit_file)
            .collect::<Result<_, DeployError>>()?;
        (edits.iter()).try_for_each(|(text, path)| files::write_file(path, text, Access::Private))
    }
}

fn edit_secret(
    text: &str,
    key: &str,
    new_value: Option<&str>,
) -> Result<Zeroizing<String>, String> {
    let config: SpannedConfig = parse_toml(text).map_err(|error| error.to_string())?;
    let table = config.agent.unwrap_or_default();
    let previous_key = format!("previous_{key}");
    let value_span = table
        .get(key)
        .ok_or(format!("it has no agent.{key}"))?
        .span();
    let (span, replacement) = match (new_value, table.get(&previous_key)) {
        (Some(_), Some(_)) => {
            return Err(format!(
                "agent.{previous_key} is still set; end that rotation with --finish"
            ));
        }
        (Some(value), None) => {
            let previous_value = &text[value_span.clone()];
            (
                value_span,
                format!("{value:?}\n{previous_key} = {previous_value}"),
            )
        }
        (None, Some(value)) => {
            let line_start = text[..value.span().start].rfind('\n').unwrap_or(0);
            (line_start..value.span().end, String::new())
        }
        (None, None) => (0..0, String::new()),
    };
    let replacement = Zeroizing::new(replacement);
    let edited = Zeroizing::new([&text[..span.start], &replacement, &text[span.end..]].concat());
    let is_edited = parse_toml::<SpannedConfig>(&edited).is_ok_and(|config| {
        (config.agent).is_some_and(|table| {
            table.contains_key(key) && table.contains_key(&previous_key) == new_value.is_some()
        })
    });
    is_edited.then_some(edited).ok_or(format!(
        "agent.{key} is not on a line of its own in an [agent] table; edit the file instead"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rotation_changes_only_the_lines_of_its_secret() {
        let build_text =
            |lines| format!("# Note\n[agent]\n{lines} # Of the desk\nb = 1\n[agent.c]\nd = 2\n");
        let text = edit_secret(&build_text("a = 'old'"), "a", Some("new")).unwrap();
        assert_eq!(*text, build_text("a = \"new\"\nprevious_a = 'old'"));
        assert!(edit_secret(&text, "a", Some("newer")).is_err());
        assert_eq!(
            *edit_secret(&text, "a", None).unwrap(),
            build_text("a = \"new\"")
        );
        assert!(edit_secret("agent.a = 'old'", "a", Some("new")).is_err());
    }
}
