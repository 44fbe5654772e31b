//! The plan file: which process runs where, and who operates it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use bulwark_node::agent_config::{AgentConfig, PositionSourceConfig};
use bulwark_node::{convert_toml, parse_toml};
use bulwark_types::{
    ids::{BankId, NodeId, ShardId},
    policy::{Policy, PolicyFile},
    topology::{ClusterSettings, TopologyError, split_address},
};
use serde::{Deserialize, Serialize};

use crate::{DeployError, JoinRequest, JoinRole, error::WithPath, files};

/// The content of a plan file (TOML).
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The initial policy of a new cluster, relative to the plan file. Default: the built-in one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy_file: Option<PathBuf>,
    /// Settings on which all processes must agree.
    #[serde(default)]
    pub settings: ClusterSettings,
    /// The `[[process]]` tables.
    #[serde(default, rename = "process")]
    pub processes: Vec<ProcessPlan>,
}

/// One process of a plan.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProcessPlan {
    /// The process's name.
    pub name: NodeId,
    /// Where other processes reach it, as `host:port`.
    pub address: String,
    /// Default: `address` if its host is an IP address, otherwise its port on all interfaces.
    pub listen_address: Option<SocketAddr>,
    /// Default: the next port after that of `address`, on loopback.
    pub admin_address: Option<SocketAddr>,
    /// The bank that hosts the process. Required for a worker.
    pub operator: Option<BankId>,
    /// The shard of a worker's group. A spare's shard is in its name.
    #[serde(default)]
    pub shard: ShardId,
    /// An agent's `[agent]` table. Secrets that it lacks are generated, and `http_address`
    /// defaults to the second port after that of `address`, on loopback. A bank's further agents take
    /// all other defaults from its first agent.
    pub agent: Option<toml::Table>,
}

/// Replaces `{bank}` in `url`.
pub(crate) fn expand_callback_url(url: &str, bank: BankId) -> String {
    url.replace("{bank}", &bank.to_string())
}

impl Plan {
    /// Reads the plan file at `path`.
    pub fn load(path: &Path) -> Result<Self, DeployError> {
        let mut plan: Self = parse_toml(&files::read_text(path)?).with_path(path)?;
        plan.policy_file = (plan.policy_file).map(|file| path.parent().unwrap_or(path).join(file));
        let mut names = BTreeSet::new();
        match plan
            .processes
            .iter()
            .find(|process| !names.insert(process.name))
        {
            Some(process) => Err(format!("{} appears twice", process.name)).with_path(path),
            None => Ok(plan),
        }
    }

    /// Reads the plan of a new deployment, which must declare its borrower ID schemes, and requires
    /// consortium-wide checks unless it says otherwise.
    pub fn load_for_new_cluster(path: &Path) -> Result<Self, DeployError> {
        let mut plan = Self::load(path)?;
        plan.check_settings().with_path(path)?;
        plan.settings.require_consortium_wide.get_or_insert(true);
        match plan.settings.declares_borrower_ids() {
            true => Ok(plan),
            false => Err(
                "a new cluster needs [settings.borrower_id_schemes], since a mistyped ID would \
                 appear to have no debt (see docs/banks/borrower-ids.md)",
            )
            .with_path(path),
        }
    }

    /// Checks the ranges of settings that are to be published. A topology of an earlier release may exceed them.
    pub fn check_settings(&self) -> Result<(), DeployError> {
        let settings = &self.settings;
        if settings.borrower_id_schemes.is_declared() && settings.borrower_id_format.is_some() {
            let cause = "settings.borrower_id_schemes replaces settings.borrower_id_format; remove the latter";
            return Err(DeployError::Invalid(cause.to_owned()));
        }
        (settings.get_id_schemes()).map_err(|error| DeployError::Invalid(error.to_string()))?;
        for (key, value, range) in [
            // Clocks cannot agree within less, and more would take over a third of the default timeout.
            (
                "clock_skew_bound_ms",
                Some(settings.clock_skew_bound_ms),
                10..=1000,
            ),
            // The sum of a billion fees is exact in every JSON parser.
            ("fee_cents", Some(settings.fee_cents), 0..=1_000_000),
            (
                "retention_seconds",
                settings.retention_seconds,
                1..=u32::MAX.into(),
            ),
        ] {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(DeployError::Invalid(format!(
                    "settings.{key} is {value}, expected {} to {}",
                    range.start(),
                    range.end()
                )));
            }
        }
        Ok(())
    }

    /// Checks that each further agent has a first one to take its secrets from.
    pub(crate) fn check_first_agents(&self) -> Result<(), DeployError> {
        let names = BTreeSet::from_iter(self.processes.iter().map(|process| process.name));
        for process in &self.processes {
            if let NodeId::Agent(id) = process.name
                && !names.contains(&NodeId::Agent(id.bank.into()))
            {
                return Err(process.build_error(format_args!(
                    "the plan lacks the bank's first agent, bank:{}",
                    id.bank
                )));
            }
        }
        Ok(())
    }

    /// Checks that a new cluster can be created from this plan and its processes' `requests`.
    pub(crate) fn check_requests(&self, requests: &[JoinRequest]) -> Result<(), DeployError> {
        let mut requests =
            BTreeMap::from_iter(requests.iter().map(|request| (request.name, request)));
        for process in &self.processes {
            let request = (requests.remove(&process.name))
                .ok_or_else(|| process.build_error("its join request is missing"))?;
            let has_planned_role = match request.role {
                JoinRole::Worker {
                    operator, shard, ..
                } => (Some(operator), shard) == (process.operator, process.shard),
                _ => true,
            };
            if request.address != process.address || !has_planned_role {
                return Err(process.build_error(
                    "its join request has another address, operator or shard than the plan",
                ));
            }
        }
        match requests.into_keys().next() {
            Some(name) => Err(DeployError::Invalid(format!(
                "the plan has no process {name}"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the valid policy with which a new cluster starts.
    pub(crate) fn read_initial_policy(&self) -> Result<PolicyFile, DeployError> {
        let Some(path) = &self.policy_file else {
            return Ok(PolicyFile::default());
        };
        let file: PolicyFile = files::read_json(path)?;
        Policy::new(file.clone()).with_path(path)?;
        Ok(file)
    }
}

impl ProcessPlan {
    /// Returns the plan of a process with default settings.
    pub fn new(name: NodeId, address: String) -> Self {
        Self {
            name,
            address,
            listen_address: None,
            admin_address: None,
            operator: None,
            shard: ShardId(0),
            agent: None,
        }
    }

    /// Returns the bank that hosts the process, if the plan says.
    pub fn get_operator(&self) -> Option<BankId> {
        match self.name {
            NodeId::Agent(id) => Some(id.bank),
            _ => self.operator,
        }
    }

    /// Returns whether this is an agent that takes its secrets from its bank's first one.
    pub fn is_further_agent(&self) -> bool {
        matches!(self.name, NodeId::Agent(id) if id.index > 0)
    }

    pub(crate) fn get_listen_address(&self) -> Result<SocketAddr, DeployError> {
        let any_interface = SocketAddr::from((Ipv4Addr::UNSPECIFIED, self.get_port(0)?));
        Ok((self.listen_address.or(self.address.parse().ok())).unwrap_or(any_interface))
    }

    pub(crate) fn get_admin_address(&self) -> Result<SocketAddr, DeployError> {
        match self.admin_address {
            Some(address) => Ok(address),
            None => Ok((Ipv4Addr::LOCALHOST, self.get_port(1)?).into()),
        }
    }

    pub(crate) fn get_http_address(&self) -> Result<SocketAddr, DeployError> {
        Ok((Ipv4Addr::LOCALHOST, self.get_port(2)?).into())
    }

    /// Returns the `[agent]` table of an agent, with the defaults and secrets of `sibling`, which is
    /// another agent of the bank, or else with new secrets.
    pub(crate) fn build_agent_config(
        &self,
        sibling: Option<AgentConfig>,
    ) -> Result<Option<AgentConfig>, DeployError> {
        let (bank, settings) = match (self.name, &self.agent) {
            (NodeId::Agent(id), settings) => (id.bank, settings.clone().unwrap_or_default()),
            (_, Some(_)) => return Err(self.build_error("only a bank has an agent table")),
            (_, None) => return Ok(None),
        };
        let http_address = self.get_http_address()?;
        let defaults = match sibling {
            Some(sibling) => AgentConfig {
                http_address,
                ..sibling
            },
            None if settings.contains_key("positions") => AgentConfig::generate(
                http_address,
                PositionSourceConfig::None {},
                &mut rand::rng(),
            ),
            None => return Err(self.build_error("agent.positions is missing")),
        };
        let mut table = toml::Table::try_from(defaults).map_err(|error| self.build_error(error))?;
        table.extend(settings);
        if let Some(toml::Value::String(url)) = table.get_mut("callback_url") {
            *url = expand_callback_url(url, bank);
        }
        let config = convert_toml(table);
        config
            .map(Some)
            .map_err(|error| self.build_error(format_args!("agent: {error}")))
    }

    pub(crate) fn build_error(&self, reason: impl std::fmt::Display) -> DeployError {
        DeployError::Invalid(format!("{}: {reason}", self.name))
    }

    fn get_port(&self, offset: u16) -> Result<u16, TopologyError> {
        split_address(&self.address)
            .and_then(|(_, port)| port.checked_add(offset))
            .ok_or_else(|| TopologyError::InvalidAddress(self.name, self.address.clone()))
    }
}
