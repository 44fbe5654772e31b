//! The public description of a cluster. Every process holds its own copy, as a JSON file.

mod guests;
mod key_history;
mod rotation;
mod validation;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use serde::{Deserialize, Serialize};

pub use self::{
    guests::MAX_GUEST_SEAT_COUNT,
    key_history::{KEY_HISTORY_FILE, KeyHistory},
    rotation::Rotation,
    validation::{TopologyError, split_address},
};
use crate::{
    GROUP_SIZE, REPLICA_COUNT,
    borrower_id::{BorrowerId, BorrowerIdError, BorrowerIdFormat, ConversionError, IdSchemes},
    ids::{
        AgentId, BankId, Digest, GroupId, JobId, NodeId, PublicKey, ReplicaId, ShardId, WorkerId,
    },
    keys::RootSecret,
};

/// Version of the topology file format.
pub const TOPOLOGY_FORMAT_VERSION: u32 = 1;

/// Every process of a cluster, with its address and public keys. [`KeyHistory`] stores the skipped fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// Always [`TOPOLOGY_FORMAT_VERSION`].
    pub format_version: u32,
    /// Increases with every change. A running process never reloads a lower revision.
    pub revision: u64,
    /// Settings on which all processes must agree.
    pub settings: ClusterSettings,
    /// The member banks.
    pub banks: BTreeMap<BankId, BankEntry>,
    /// The replicas of each ledger shard.
    pub shards: BTreeMap<ShardId, [Endpoint; REPLICA_COUNT]>,
    /// The worker groups.
    pub groups: BTreeMap<GroupId, GroupEntry>,
    /// The workers of each shard that belong to no group, and only serve as guests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub spares: BTreeMap<ShardId, Vec<WorkerEntry>>,
    /// The archives of each shard that has any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub archives: BTreeMap<ShardId, Vec<Endpoint>>,
    /// The former shards with their groups. Job IDs and receipts name them, so no number is used again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub removed_shards: BTreeMap<ShardId, BTreeSet<GroupId>>,
    /// Maps job IDs to the shards of the first revision, and never changes. See [`crate::slot_table`].
    pub shard_table: Vec<ShardId>,
    /// Present while keys or the CA are replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rotation: Option<Rotation>,
    /// The verifying keys of each former member. They unseal its contributions to jobs that were
    /// admitted before the shard had the removal, and keep its number from another bank.
    #[serde(skip)]
    pub removed_banks: BTreeMap<BankId, Vec<PublicKey>>,
    /// The last entry of each former member, from which it continues if it returns.
    #[serde(skip)]
    pub removed_entries: BTreeMap<BankId, BankEntry>,
    /// The verifying keys that each bank has had and no longer has. They only identify an input that was
    /// sealed before the change, so that it does not count as invalid.
    #[serde(skip)]
    pub retired_keys: BTreeMap<BankId, BTreeSet<PublicKey>>,
    /// The verifying keys of next root secrets that a replaced agent held. No rotation may use them.
    #[serde(skip)]
    pub revoked_keys: BTreeSet<PublicKey>,
    /// The revision that last replaced each process. A rotation request must name it.
    #[serde(skip)]
    pub replacement_revisions: BTreeMap<NodeId, u64>,
}

/// Settings on which all processes must agree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    /// Bound on the error of ledger time. A job's cut-off is its deadline less this bound.
    pub clock_skew_bound_ms: u64,
    /// The fee of one successful check.
    pub fee_cents: u64,
    /// How long terminal jobs are kept. `None` keeps them indefinitely.
    pub retention_seconds: Option<u64>,
    /// The kinds of borrower IDs and their spellings. Read them with [`Self::get_id_schemes`].
    #[serde(skip_serializing_if = "IdSchemes::is_free_form")]
    pub borrower_id_schemes: IdSchemes,
    /// The former declaration of borrower IDs, which stands for `borrower_id_schemes` if that is absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub borrower_id_format: Option<BorrowerIdFormat>,
    /// The most balance that one book may have in loans whose holder's ID is unreadable. No check counts it.
    #[serde(skip_serializing_if = "is_zero_amount")]
    pub max_unattributed_balance_cents: u64,
    /// Whether every check must ask all banks, so that a submitter cannot choose its contributors.
    /// A plan without it creates a cluster with `true`, and changes nothing in an existing one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub require_consortium_wide: Option<bool>,
}

fn is_zero_amount(cents: &u64) -> bool {
    *cents == 0
}

impl ClusterSettings {
    /// Returns the schemes of borrower IDs. Fails if they are declared by a pattern that has no exact conversion.
    pub fn get_id_schemes(&self) -> Result<&IdSchemes, &ConversionError> {
        match &self.borrower_id_format {
            Some(format) if self.borrower_id_schemes.is_free_form() => format.get_schemes(),
            _ => Ok(&self.borrower_id_schemes),
        }
    }

    /// Parses the ID of a request.
    pub fn parse_borrower_id(&self, text: &str) -> Result<BorrowerId, BorrowerIdError> {
        let schemes = self.get_id_schemes();
        (schemes.map_err(|_| BorrowerIdError::UnconvertedPattern)?).parse_request(text)
    }

    /// Returns whether either `borrower_id_schemes` or `borrower_id_format` is set.
    pub fn declares_borrower_ids(&self) -> bool {
        self.borrower_id_schemes.is_declared() || self.borrower_id_format.is_some()
    }

    /// Returns whether a check must not name its contributors.
    pub fn requires_consortium_wide(&self) -> bool {
        self.require_consortium_wide == Some(true)
    }
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            clock_skew_bound_ms: 100,
            fee_cents: 25,
            retention_seconds: None,
            borrower_id_schemes: IdSchemes::default(),
            borrower_id_format: None,
            max_unattributed_balance_cents: 0,
            require_consortium_wide: None,
        }
    }
}

/// Where a process listens for other processes, and the TLS key that it must present.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// `host:port`.
    pub address: String,
    /// SHA-256 of the DER SubjectPublicKeyInfo in the process's certificate.
    pub tls_key_digest: Digest,
}

/// One bank and its agents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankEntry {
    /// The endpoint of the first agent.
    pub endpoint: Endpoint,
    /// The endpoints of the agents from index 1 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further_endpoints: Vec<Endpoint>,
    /// The agents from this index on joined after the bank, whose query budgets may then have been used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_added_index: Option<u8>,
    /// When the authority last accepted an unrelated root secret, which cannot read earlier jobs.
    #[serde(skip)]
    pub secret_lost_at: Option<crate::time::Timestamp>,
    /// No agent has run with a lost secret after this time. Only a loss that was recorded late has it.
    #[serde(skip)]
    pub lost_secret_used_until: Option<crate::time::Timestamp>,
    /// The Ed25519 key that verifies the contributions of all of the bank's agents.
    pub verifying_key: PublicKey,
}

impl BankEntry {
    /// Iterates over the endpoints of the bank's agents, in order of index.
    pub fn list_endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        iter::once(&self.endpoint).chain(&self.further_endpoints)
    }
}

/// One worker group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupEntry {
    /// The shard that leases jobs to the group.
    pub shard: ShardId,
    /// A draining group finishes its jobs, and gets no new ones.
    #[serde(default)]
    pub is_draining: bool,
    /// The members refresh their key shares whenever this increases.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub key_generation: u32,
    /// The members, whose operators are distinct.
    pub members: [WorkerEntry; GROUP_SIZE],
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

/// One worker.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerEntry {
    /// The worker's endpoint.
    pub endpoint: Endpoint,
    /// The bank that hosts the worker.
    pub operator: BankId,
    /// The X25519 key to which input shares are sealed.
    pub sealing_key: PublicKey,
}

impl Topology {
    /// Returns the endpoint of `node`, or `None` if the cluster has no such process.
    pub fn get_endpoint(&self, node: NodeId) -> Option<&Endpoint> {
        match node {
            NodeId::Agent(id) => (self.banks.get(&id.bank)?.list_endpoints()).nth(id.index.into()),
            NodeId::Ledger(id) => self.shards.get(&id.shard)?.get(usize::from(id.replica)),
            NodeId::Archive(id) => self.archives.get(&id.shard)?.get(usize::from(id.replica)),
            NodeId::Worker(id) => self.get_worker(id).map(|entry| &entry.endpoint),
        }
    }

    /// Like [`Self::get_endpoint`], for changing the endpoint.
    pub fn get_endpoint_mut(&mut self, node: NodeId) -> Option<&mut Endpoint> {
        match node {
            NodeId::Agent(id) => {
                let entry = self.banks.get_mut(&id.bank)?;
                (iter::once(&mut entry.endpoint).chain(&mut entry.further_endpoints))
                    .nth(id.index.into())
            }
            NodeId::Ledger(id) => self
                .shards
                .get_mut(&id.shard)?
                .get_mut(usize::from(id.replica)),
            NodeId::Archive(id) => {
                (self.archives.get_mut(&id.shard)?).get_mut(usize::from(id.replica))
            }
            NodeId::Worker(id) => {
                let workers: &mut [_] = match id.get_spare_shard() {
                    Some(shard) => self.spares.get_mut(&shard)?,
                    None => &mut self.groups.get_mut(&id.group)?.members,
                };
                workers
                    .get_mut(usize::from(id.member))
                    .map(|entry| &mut entry.endpoint)
            }
        }
    }

    /// Iterates over all processes: replicas, then members, then spares, then agents, then archives.
    pub fn list_endpoints(&self) -> impl Iterator<Item = (NodeId, &Endpoint)> {
        let replicas = self.shards.iter().flat_map(|(&shard, endpoints)| {
            (0..).zip(endpoints).map(move |(replica, endpoint)| {
                (NodeId::Ledger(ReplicaId { shard, replica }), endpoint)
            })
        });
        let workers = self.groups.iter().flat_map(|(&group, entry)| {
            (0..).zip(&entry.members).map(move |(member, worker)| {
                (NodeId::Worker(WorkerId { group, member }), &worker.endpoint)
            })
        });
        let agents = self.banks.iter().flat_map(|(&bank, entry)| {
            (0..)
                .zip(entry.list_endpoints())
                .map(move |(index, endpoint)| (NodeId::Agent(AgentId { bank, index }), endpoint))
        });
        let spares = (self.list_spares()).map(|(id, entry)| (NodeId::Worker(id), &entry.endpoint));
        let archives = self.archives.iter().flat_map(|(&shard, endpoints)| {
            (0..).zip(endpoints).map(move |(replica, endpoint)| {
                (NodeId::Archive(ReplicaId { shard, replica }), endpoint)
            })
        });
        replicas
            .chain(workers)
            .chain(spares)
            .chain(agents)
            .chain(archives)
    }

    /// Returns how many agents `bank` has, which is 0 unless it is a member.
    pub fn get_agent_count(&self, bank: BankId) -> u8 {
        (self.banks.get(&bank)).map_or(0, |entry| entry.list_endpoints().count() as u8)
    }

    /// Returns whether `agent` joined the consortium after its bank.
    pub fn is_added_agent(&self, agent: AgentId) -> bool {
        let first_index = self
            .banks
            .get(&agent.bank)
            .and_then(|entry| entry.first_added_index);
        first_index.is_some_and(|index| agent.index >= index)
    }

    /// Iterates over the agents of `bank`, in order of index.
    pub fn list_bank_agents(&self, bank: BankId) -> impl Iterator<Item = AgentId> + use<> {
        (0..self.get_agent_count(bank)).map(move |index| AgentId { bank, index })
    }

    /// Iterates over the agents of all banks.
    pub fn list_agents(&self) -> impl Iterator<Item = AgentId> {
        (self.banks.keys()).flat_map(|&bank| self.list_bank_agents(bank))
    }

    /// Returns whether `node` is listed with this TLS key and the public key of `root_secret`.
    pub fn lists_keys(
        &self,
        node: NodeId,
        tls_key_digest: Digest,
        root_secret: &RootSecret,
    ) -> bool {
        (self.list_tls_key_digests(node)).any(|digest| digest == tls_key_digest)
            && self.lists_root_secret(node, root_secret)
    }

    /// Returns whether `node` is listed with the public key of `root_secret`.
    pub fn lists_root_secret(&self, node: NodeId, root_secret: &RootSecret) -> bool {
        match node {
            NodeId::Agent(id) => (self.list_verifying_keys(id.bank))
                .any(|key| key == root_secret.derive_verifying_key()),
            NodeId::Worker(id) => (self.get_worker(id))
                .is_some_and(|entry| entry.sealing_key == root_secret.derive_sealing_key()),
            NodeId::Ledger(_) | NodeId::Archive(_) => true,
        }
    }

    /// Returns the entry of `worker`, or `None` if the cluster has no such worker.
    pub fn get_worker(&self, worker: WorkerId) -> Option<&WorkerEntry> {
        let workers: &[_] = match worker.get_spare_shard() {
            Some(shard) => self.spares.get(&shard)?,
            None => &self.groups.get(&worker.group)?.members,
        };
        workers.get(usize::from(worker.member))
    }

    /// Returns the shard that `job_id` names, which for a moved key need not be in this topology.
    ///
    /// # Panics
    /// If `shard_table` is empty.
    pub fn get_job_shard(&self, job_id: JobId) -> ShardId {
        job_id.get_shard(&self.shard_table)
    }

    /// Returns how many groups of `shard` are not draining.
    pub fn count_accepting_groups(&self, shard: ShardId) -> usize {
        (self.list_shard_groups(shard))
            .filter(|(_, entry)| !entry.is_draining)
            .count()
    }

    /// Iterates over the groups of `shard`.
    pub fn list_shard_groups(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (GroupId, &GroupEntry)> {
        self.groups
            .iter()
            .filter(move |(_, entry)| entry.shard == shard)
            .map(|(&id, entry)| (id, entry))
    }
}

impl GroupEntry {
    /// Returns the one evaluation point that `operator` has in this group, as member or guest.
    pub fn get_evaluation_point(&self, operator: BankId) -> u64 {
        match self
            .members
            .iter()
            .position(|member| member.operator == operator)
        {
            Some(member) => member as u64 + 1,
            None => GROUP_SIZE as u64 + 1 + u64::from(operator.0),
        }
    }
}
