//! The public half of a process's identity, and how a set of them becomes a topology.

use std::{collections::BTreeMap, path::Path};

use bulwark_types::{
    ids::{AgentId, BankId, Digest, GroupId, NodeId, PublicKey, ReplicaId, ShardId, WorkerId},
    topology::{BankEntry, Endpoint, GroupEntry, Topology, WorkerEntry},
};
use serde::{Deserialize, Serialize};

use crate::{
    DeployError,
    error::WithPath,
    files::format_file_stem,
    files::{self, Access},
};

pub(crate) const JOIN_REQUEST_FORMAT_VERSION: u32 = 1;

/// What an operator sends to the authority for one process. It holds no secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// Always 1.
    pub format_version: u32,
    /// The process's name.
    pub name: NodeId,
    /// Where other processes reach it, as `host:port`.
    pub address: String,
    /// The public keys of the process's role.
    pub role: JoinRole,
    /// A PKCS #10 request (PEM) for the process's TLS key.
    pub certificate_request: String,
}

/// The part of a [`JoinRequest`] that depends on the role.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum JoinRole {
    /// A bank's agent.
    Bank {
        /// Verifies the bank's contributions.
        verifying_key: PublicKey,
        /// That of the secret's `next` line. A backup from before a switch has the key in use here.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        next_verifying_key: Option<PublicKey>,
        /// Covers the secret's lines up to that of `verifying_key`. Absent up to release 28eb9ef9.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        secret_fingerprint: Option<Digest>,
    },
    /// A ledger replica or an archive.
    Ledger,
    /// A worker.
    Worker {
        /// The bank that hosts the worker.
        operator: BankId,
        /// The shard of the worker's group.
        shard: ShardId,
        /// Input shares are sealed to this key.
        sealing_key: PublicKey,
    },
}

impl JoinRequest {
    /// Returns the bank of an agent's request whose root secret is not the one that `topology` has.
    pub fn find_bank_with_other_secret(&self, topology: &Topology) -> Option<BankId> {
        let (
            NodeId::Agent(id),
            JoinRole::Bank {
                verifying_key,
                next_verifying_key,
                ..
            },
        ) = (self.name, self.role)
        else {
            return None;
        };
        let key = topology.banks.get(&id.bank)?.verifying_key;
        (key != verifying_key && Some(key) != next_verifying_key).then_some(id.bank)
    }

    /// Reads the request file at `path`.
    pub fn load(path: &Path) -> Result<Self, DeployError> {
        let request: Self = files::read_json(path)?;
        match request.format_version {
            JOIN_REQUEST_FORMAT_VERSION => Ok(request),
            version => Err(format!("format_version is {version}, expected 1")).with_path(path),
        }
    }

    /// Writes the request into `directory`, under the process's name.
    pub fn save(&self, directory: &Path) -> Result<(), DeployError> {
        let path = directory.join(format_file_stem(self.name) + ".json");
        files::write_json(&path, self, Access::Public)
    }
}

/// A topology under construction, whose groups and shards may be incomplete.
#[derive(Default)]
pub(crate) struct Membership {
    agents: BTreeMap<AgentId, (Endpoint, PublicKey)>,
    /// The key that was in use comes first.
    removed_banks: BTreeMap<BankId, Vec<PublicKey>>,
    replicas: BTreeMap<ShardId, BTreeMap<u8, Endpoint>>,
    groups: BTreeMap<GroupId, (ShardId, BTreeMap<u8, WorkerEntry>)>,
    spares: BTreeMap<WorkerId, WorkerEntry>,
    archives: BTreeMap<ReplicaId, Endpoint>,
}

impl Membership {
    pub(crate) fn new(topology: &Topology) -> Self {
        let replicas = (topology.shards.iter())
            .map(|(&shard, replicas)| (shard, (0..).zip(replicas.clone()).collect()));
        let groups = (topology.groups.iter()).map(|(&group, entry)| {
            (
                group,
                (entry.shard, (0..).zip(entry.members.clone()).collect()),
            )
        });
        let agents = topology.banks.iter().flat_map(|(&bank, entry)| {
            (0..)
                .zip(entry.list_endpoints())
                .map(move |(index, endpoint)| {
                    (
                        AgentId { bank, index },
                        (endpoint.clone(), entry.verifying_key),
                    )
                })
        });
        let archives = topology
            .list_endpoints()
            .filter_map(|(node, endpoint)| match node {
                NodeId::Archive(id) => Some((id, endpoint.clone())),
                _ => None,
            });
        Self {
            archives: archives.collect(),
            agents: agents.collect(),
            removed_banks: topology.removed_banks.clone(),
            replicas: replicas.collect(),
            groups: groups.collect(),
            spares: (topology
                .list_spares()
                .map(|(id, entry)| (id, entry.clone())))
            .collect(),
        }
    }

    /// Adds the process of `request`, or replaces the process of that name.
    pub(crate) fn insert(
        &mut self,
        request: &JoinRequest,
        endpoint: Endpoint,
    ) -> Result<(), DeployError> {
        let name = request.name;
        match (name, request.role) {
            (
                NodeId::Agent(id),
                JoinRole::Bank {
                    verifying_key,
                    next_verifying_key,
                    ..
                },
            ) => {
                let listed_key = (self.agents.get(&id.bank.into()).map(|(_, key)| *key))
                    .or_else(|| self.removed_banks.get(&id.bank)?.first().copied());
                let verifying_key = (next_verifying_key.filter(|&key| Some(key) == listed_key))
                    .unwrap_or(verifying_key);
                self.agents.insert(id, (endpoint, verifying_key));
            }
            (NodeId::Archive(id), JoinRole::Ledger) => drop(self.archives.insert(id, endpoint)),
            (NodeId::Ledger(id), JoinRole::Ledger) => {
                self.replicas
                    .entry(id.shard)
                    .or_default()
                    .insert(id.replica, endpoint);
            }
            (
                NodeId::Worker(id),
                JoinRole::Worker {
                    operator,
                    shard,
                    sealing_key,
                },
            ) => {
                let entry = WorkerEntry {
                    endpoint,
                    operator,
                    sealing_key,
                };
                if let Some(spare_shard) = id.get_spare_shard() {
                    // Shard 0 is the default of a plan.
                    if ![ShardId(0), spare_shard].contains(&shard) {
                        return Err(DeployError::Invalid(format!(
                            "{name} has shard {shard}, but its name has shard {spare_shard}"
                        )));
                    }
                    self.spares.insert(id, entry);
                    return Ok(());
                }
                let (group_shard, members) = self
                    .groups
                    .entry(id.group)
                    .or_insert((shard, BTreeMap::new()));
                if *group_shard != shard {
                    return Err(DeployError::Invalid(format!(
                        "{name} has shard {shard}, but its group has shard {group_shard}"
                    )));
                }
                members.insert(id.member, entry);
            }
            _ => {
                return Err(DeployError::Invalid(format!(
                    "the request of {name} has another role"
                )));
            }
        }
        Ok(())
    }

    /// Writes the processes into `topology`, and fails if a group or a shard lacks one.
    pub(crate) fn write_into(self, topology: &mut Topology) -> Result<(), DeployError> {
        let mut previous_banks = std::mem::take(&mut topology.banks);
        for (id, (endpoint, verifying_key)) in self.agents {
            let index = topology.get_agent_count(id.bank);
            if index != id.index {
                return Err(DeployError::Invalid(format!(
                    "{} is missing: a bank's agents are numbered without gaps",
                    NodeId::Agent(AgentId { index, ..id })
                )));
            }
            if (topology.removed_banks.remove(&id.bank))
                .is_some_and(|keys| !keys.contains(&verifying_key))
            {
                return Err(DeployError::Invalid(format!(
                    "{} is the number of a removed bank, whose account, jobs and query budgets remain; \
                     choose an unused number, or pass that bank's secret to `keygen --root-secret`",
                    id.bank
                )));
            }
            previous_banks.extend(topology.removed_entries.remove_entry(&id.bank));
            match topology.banks.get_mut(&id.bank) {
                None => drop(topology.banks.insert(
                    id.bank,
                    BankEntry {
                        endpoint,
                        further_endpoints: Vec::new(),
                        first_added_index: None,
                        secret_lost_at: None,
                        lost_secret_used_until: None,
                        verifying_key,
                    },
                )),
                Some(entry) if entry.verifying_key == verifying_key => {
                    entry.further_endpoints.push(endpoint)
                }
                Some(_) => {
                    return Err(DeployError::Invalid(format!(
                        "{} has another root secret than {}, but a bank's agents must share one",
                        NodeId::Agent(id),
                        NodeId::Agent(id.bank.into())
                    )));
                }
            }
        }
        for (bank, previous) in previous_banks {
            let count = previous.list_endpoints().count();
            if usize::from(topology.get_agent_count(bank)) < count {
                return Err(DeployError::Invalid(format!(
                    "{bank} had {count} agents, each with a share of its query budgets; add all of them in one command"
                )));
            }
            topology.banks.entry(bank).and_modify(|entry| {
                let has_grown = entry.list_endpoints().count() > count;
                entry.secret_lost_at = previous.secret_lost_at;
                entry.lost_secret_used_until = previous.lost_secret_used_until;
                entry.first_added_index =
                    (previous.first_added_index).or(has_grown.then_some(count as u8));
            });
        }
        for (shard, replicas) in self.replicas {
            let replicas = build_array(replicas, |replica| {
                NodeId::Ledger(ReplicaId { shard, replica })
            })?;
            topology.shards.insert(shard, replicas);
        }
        topology.archives.clear();
        for (ReplicaId { shard, replica }, endpoint) in self.archives {
            let archives = topology.archives.entry(shard).or_default();
            if archives.len() != usize::from(replica) {
                return Err(DeployError::Invalid(format!(
                    "archive:{shard}:{} is missing: a shard's archives are numbered from 0",
                    archives.len()
                )));
            }
            archives.push(endpoint);
        }
        topology.spares.clear();
        for (id, entry) in self.spares {
            let shard = id.get_spare_shard().unwrap_or_default();
            let spares = topology.spares.entry(shard).or_default();
            if spares.len() != usize::from(id.member) {
                return Err(DeployError::Invalid(format!(
                    "spare:{shard}:{} is missing: a shard's spares are numbered from 0",
                    spares.len()
                )));
            }
            spares.push(entry);
        }
        for (group, (shard, members)) in self.groups {
            let members =
                build_array(members, |member| NodeId::Worker(WorkerId { group, member }))?;
            let previous = topology.groups.get(&group);
            let entry = GroupEntry {
                shard,
                is_draining: previous.is_some_and(|entry| entry.is_draining),
                key_generation: previous.map_or(0, |entry| entry.key_generation),
                members,
            };
            topology.groups.insert(group, entry);
        }
        Ok(())
    }
}

fn build_array<T, const LENGTH: usize>(
    entries: BTreeMap<u8, T>,
    get_name: impl Fn(u8) -> NodeId,
) -> Result<[T; LENGTH], DeployError> {
    let first_missing_index = (0..)
        .zip(entries.keys())
        .take_while(|(index, key)| index == *key)
        .count();
    Vec::from_iter(entries.into_values())
        .try_into()
        .map_err(|_| {
            let name = get_name(first_missing_index as u8);
            DeployError::Invalid(format!(
                "{name} is missing: a group or shard has {LENGTH} processes"
            ))
        })
}
