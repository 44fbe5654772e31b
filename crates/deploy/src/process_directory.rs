//! The self-contained, relocatable directory of one process.

use std::path::{Path, PathBuf};

use bulwark_node::agent_config::AgentConfig;
use bulwark_node::{convert_toml, parse_toml};
use bulwark_transport::certificates::generate_key_and_request;
use bulwark_types::{
    MAX_AGENT_COUNT,
    config::{CONFIG_FORMAT_VERSION, NodeConfig, ROOT_SECRET_FILE, TLS_KEY_FILE},
    ids::{AgentId, NodeId},
    keys::RootSecret,
};
use serde::Serialize;

use crate::{
    DeployError, JoinRequest, JoinRole, ProcessPlan,
    error::WithPath,
    files::format_file_stem,
    files::{self, Access},
    join_request::JOIN_REQUEST_FORMAT_VERSION,
};

pub(crate) const TOPOLOGY_FILE: &str = "topology.json";
pub(crate) const IDENTITY_DIRECTORY: &str = "identity";
const CONFIG_FILE: &str = "node.toml";
const POLICY_DIRECTORY: &str = "policies";
const DATA_DIRECTORY: &str = "data";

/// Holds `node.toml`, `topology.json`, `identity/`, `policies/` and `data/`.
#[derive(Debug, Clone)]
pub struct ProcessDirectory {
    /// The directory.
    pub path: PathBuf,
}

/// The content of `node.toml`.
#[derive(Debug, Clone, Serialize)]
pub struct ProcessConfig {
    /// The settings that every process has.
    #[serde(flatten)]
    pub node: NodeConfig,
    /// An agent's `[agent]` table.
    pub agent: Option<AgentConfig>,
}

impl ProcessConfig {
    /// Reads the configuration file at `path`. Its relative paths stay relative.
    pub fn load(path: &Path) -> Result<Self, DeployError> {
        let mut table: toml::Table = parse_toml(&files::read_text(path)?).with_path(path)?;
        let agent = table.remove("agent").map(convert_toml);
        Ok(Self {
            agent: agent.transpose().with_path(path)?,
            node: table.try_into().with_path(path)?,
        })
    }
}

impl ProcessDirectory {
    /// Names the directory of `node` in `parent_directory`, such as `worker-0-3` or `bank-07`.
    pub fn new(parent_directory: &Path, node: NodeId) -> Self {
        Self {
            path: parent_directory.join(format_file_stem(node)),
        }
    }

    /// Generates the keys and configuration of `plan`, and returns what the authority needs.
    ///
    /// The directory must be empty or missing. With `secret`, only the TLS key is new. An agent
    /// takes its bank's secrets, and the defaults of its settings, from the directory of another
    /// agent of the bank beside this one. Only a bank's first agent can be created without one.
    pub fn create(
        &self,
        plan: &ProcessPlan,
        secret: Option<RootSecret>,
    ) -> Result<JoinRequest, DeployError> {
        let sibling = self.find_sibling_agent(plan)?;
        let sibling_config = sibling.as_ref().map(Self::read_config).transpose()?;
        let secret = match (secret, sibling.zip(sibling_config.as_ref())) {
            (None, Some((sibling, config))) => {
                let identity_directory = sibling.path.join(&config.node.identity_directory);
                Some(files::read_root_secret(
                    &identity_directory.join(ROOT_SECRET_FILE),
                )?)
            }
            (secret, _) => secret,
        };
        let config = build_config(plan, sibling_config.and_then(|config| config.agent))?;
        let secret = secret.unwrap_or_else(|| RootSecret::generate(&mut rand::rng()));
        let role = build_role(plan, &secret)?;
        let tls_key = generate_key_and_request(plan.name)?;

        files::create_empty_directory(&self.path)?;
        let identity_directory = self.path.join(IDENTITY_DIRECTORY);
        files::write_file(
            &identity_directory.join(ROOT_SECRET_FILE),
            &secret.to_hex(),
            Access::Private,
        )?;
        files::write_file(
            &identity_directory.join(TLS_KEY_FILE),
            &tls_key.key_pem,
            Access::Private,
        )?;
        // The first installation of a bundle adds the consortium's initial policy.
        files::create_empty_directory(&self.path.join(POLICY_DIRECTORY))?;
        self.write_config(&config)?;
        Ok(JoinRequest {
            format_version: JOIN_REQUEST_FORMAT_VERSION,
            name: plan.name,
            address: plan.address.clone(),
            role,
            certificate_request: tls_key.request_pem,
        })
    }

    fn find_sibling_agent(&self, plan: &ProcessPlan) -> Result<Option<Self>, DeployError> {
        let NodeId::Agent(id) = plan.name else {
            return Ok(None);
        };
        let get_directory = |index| Self {
            path: (self.path)
                .with_file_name(format_file_stem(NodeId::Agent(AgentId { index, ..id }))),
        };
        let mut directories = (0..MAX_AGENT_COUNT)
            .filter(|&index| index != id.index)
            .map(get_directory);
        match directories.find(|directory| directory.get_config_file().exists()) {
            None if id.index > 0 => Err(plan.build_error(format_args!(
                "it shares the secrets of {}, whose directory must be {}",
                NodeId::Agent(id.bank.into()),
                get_directory(0).path.display()
            ))),
            sibling => Ok(sibling),
        }
    }

    /// Returns the path of `node.toml`.
    pub fn get_config_file(&self) -> PathBuf {
        self.path.join(CONFIG_FILE)
    }

    /// Returns the data directory that the process with `config` uses.
    pub fn find_data_directory(&self, config: &NodeConfig) -> PathBuf {
        bulwark_node::find_data_directory(&self.path, &config.data_directory)
    }

    /// Reads `node.toml`.
    pub fn read_config(&self) -> Result<ProcessConfig, DeployError> {
        ProcessConfig::load(&self.get_config_file())
    }

    /// Replaces `node.toml`. A running agent reloads only its tokens and webhook secrets.
    pub fn write_config(&self, config: &ProcessConfig) -> Result<(), DeployError> {
        let path = self.get_config_file();
        let text = zeroize::Zeroizing::new(toml::to_string(config).with_path(&path)?);
        files::write_file(&path, &text, Access::Private)
    }
}

fn build_config(
    plan: &ProcessPlan,
    sibling: Option<AgentConfig>,
) -> Result<ProcessConfig, DeployError> {
    let node = NodeConfig {
        format_version: CONFIG_FORMAT_VERSION,
        node: plan.name,
        listen_address: plan.get_listen_address()?,
        admin_address: plan.get_admin_address()?,
        topology_file: TOPOLOGY_FILE.into(),
        identity_directory: IDENTITY_DIRECTORY.into(),
        policy_directory: POLICY_DIRECTORY.into(),
        data_directory: DATA_DIRECTORY.into(),
    };
    Ok(ProcessConfig {
        node,
        agent: plan.build_agent_config(sibling)?,
    })
}

fn build_role(plan: &ProcessPlan, secret: &RootSecret) -> Result<JoinRole, DeployError> {
    Ok(match plan.name {
        NodeId::Agent(_) => JoinRole::Bank {
            verifying_key: secret.derive_verifying_key(),
            next_verifying_key: secret.derive_next_verifying_key(),
            secret_fingerprint: Some(secret.compute_fingerprint()),
        },
        NodeId::Ledger(_) | NodeId::Archive(_) => JoinRole::Ledger,
        NodeId::Worker(_) => JoinRole::Worker {
            operator: plan
                .operator
                .ok_or_else(|| plan.build_error("operator is missing"))?,
            shard: plan.shard,
            sealing_key: secret.derive_sealing_key(),
        },
    })
}
