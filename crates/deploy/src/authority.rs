//! The consortium's authority: it issues certificates and the revisions of the topology.

mod creation;
mod issuer;
mod keys;
mod members;
mod record;
mod resync;
mod retired_keys;
mod retirement;
mod rollouts;
mod rotation;
mod transaction;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use bulwark_transport::certificates::{self, CERTIFICATE_VALIDITY, compute_key_digest};
use bulwark_types::{
    MAX_CONTRIBUTOR_COUNT,
    config::CA_CERTIFICATE_FILE,
    ids::{GroupId, NodeId, compute_sha256},
    time::Timestamp,
    topology::{ClusterSettings, Endpoint, GroupEntry, TOPOLOGY_FORMAT_VERSION, Topology},
};

use self::{
    creation::Creation,
    keys::{check_secret_lines, record_lost_secret},
    record::activate_first_policy,
};
pub use self::{
    retirement::{find_heir, list_successors},
    transaction::AuthorityLock,
};
use crate::{
    DeployError, JoinRequest, JoinRole, Plan, PublicBundle,
    error::WithPath,
    files::{self, Access},
    join_request::Membership,
    pem_file,
};

const CA_KEY_FILE: &str = "ca-key.pem";
const PUBLIC_DIRECTORY: &str = "public";

/// A directory with the CA's key and a [`PublicBundle`] in `public/`.
pub struct Authority {
    directory: PathBuf,
    /// What the authority publishes.
    pub bundle: PublicBundle,
}

/// Fails if `topology` has grown from `previous_count` banks to more than a consortium-wide check can ask.
fn check_bank_count(previous_count: usize, topology: &Topology) -> Result<(), DeployError> {
    let bank_count = topology.banks.len();
    if bank_count > previous_count.max(MAX_CONTRIBUTOR_COUNT) {
        return Err(DeployError::Invalid(format!(
            "the consortium would have {bank_count} banks, and a check asks at most {MAX_CONTRIBUTOR_COUNT}"
        )));
    }
    Ok(())
}

impl Authority {
    /// Generates a CA in `directory`, and publishes the first topology. The directory must be empty, missing, or
    /// left by an interrupted call.
    ///
    /// `requests` must match the processes of `plan`. Each shard gets a part of the job IDs in
    /// proportion to its groups.
    pub fn create(
        directory: &Path,
        plan: &Plan,
        requests: &[JoinRequest],
    ) -> Result<Self, DeployError> {
        plan.check_requests(requests)?;
        let policy = plan.read_initial_policy()?;
        let (authority, issuer) = (Self::locate(directory), certificates::Authority::create()?);
        let mut topology = Topology {
            format_version: TOPOLOGY_FORMAT_VERSION,
            revision: 1,
            settings: plan.settings.clone(),
            banks: BTreeMap::new(),
            shards: BTreeMap::new(),
            groups: BTreeMap::new(),
            spares: BTreeMap::new(),
            archives: BTreeMap::new(),
            removed_shards: BTreeMap::new(),
            shard_table: Vec::new(),
            rotation: None,
            removed_banks: BTreeMap::new(),
            removed_entries: BTreeMap::new(),
            retired_keys: BTreeMap::new(),
            revoked_keys: BTreeSet::new(),
            replacement_revisions: BTreeMap::new(),
        };
        let certificates = insert_processes(&issuer, &mut topology, requests)?;
        topology.shard_table = topology.groups.values().map(|entry| entry.shard).collect();
        topology.validate()?;
        topology.validate_guest_supply()?;
        check_bank_count(0, &topology)?;

        let creation = Creation::begin(directory)?;
        files::write_file(
            &directory.join(CA_KEY_FILE),
            &issuer.key_pem,
            Access::Private,
        )?;
        files::write_file(
            &authority.bundle.path.join(CA_CERTIFICATE_FILE),
            &issuer.certificate_pem,
            Access::Public,
        )?;
        authority.bundle.publish_initial_policy(&policy)?;
        authority.publish_first_record(&topology, |record| {
            activate_first_policy(record, policy);
            Ok(certificates)
        })?;
        creation.finish()?;
        Ok(authority)
    }

    /// Opens the authority in `directory`.
    pub fn open(directory: &Path) -> Result<Self, DeployError> {
        creation::check_finished(directory)?;
        pem_file::read_keys(&directory.join(CA_KEY_FILE))?;
        Ok(Self::locate(directory))
    }

    /// Waits until no other process runs a command, and finishes an interrupted one.
    pub fn lock_directory(&self) -> Result<AuthorityLock, DeployError> {
        transaction::lock_directory(&self.directory)
    }

    fn locate(directory: &Path) -> Self {
        let path = directory.join(PUBLIC_DIRECTORY);
        Self {
            directory: directory.to_owned(),
            bundle: PublicBundle { path },
        }
    }

    /// Publishes a revision with the new processes of `requests`: whole groups, spares, archives, banks or agents.
    pub fn add_processes(&self, requests: &[JoinRequest]) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            (requests.iter())
                .try_for_each(|request| check_secret_lines(topology, record, request, false))?;
            match requests
                .iter()
                .find(|request| topology.get_endpoint(request.name).is_some())
            {
                Some(request) => Err(DeployError::Invalid(format!(
                    "{} is already in the topology; replace it instead",
                    request.name
                ))),
                None => {
                    let (previous, issuer) = (
                        topology.clone(),
                        self.load_issuer(topology, CERTIFICATE_VALIDITY)?,
                    );
                    let certificates = insert_processes(&issuer, topology, requests)?;
                    self.check_bank_numbers(&previous, topology)?;
                    check_bank_count(previous.banks.len(), topology)?;
                    Ok(certificates)
                }
            }
        })
    }

    /// Fails if `next` gives another bank the number of one that an earlier release removed. Only that
    /// bank's certificate records it.
    fn check_bank_numbers(&self, previous: &Topology, next: &Topology) -> Result<(), DeployError> {
        for (&bank, entry) in &next.banks {
            let path = self.bundle.get_certificate_file(NodeId::Agent(bank.into()));
            if previous.list_unsealing_keys(bank).next().is_none()
                && path.try_exists().with_path(&path)?
                && compute_sha256(&pem_file::read_certificates(&path)?[0].public_key)
                    != entry.endpoint.tls_key_digest
            {
                return Err(DeployError::Invalid(format!(
                    "{bank} is the number of a removed bank, whose account, jobs and query budgets remain; \
                     choose an unused number, or delete {} if that bank itself returns",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// Like [`Self::replace_processes`], for one process.
    pub fn replace_process(&self, request: &JoinRequest) -> Result<(), DeployError> {
        self.replace_processes(std::slice::from_ref(request), None)
    }

    /// Publishes a revision in which `requests` replace the processes of their names. Every process
    /// that has the revision refuses the former TLS keys, and a worker's group refreshes its key shares.
    /// `lost_secret_used_until` records the loss of a root secret that the bank's present one replaced earlier.
    pub fn replace_processes(
        &self,
        requests: &[JoinRequest],
        lost_secret_used_until: Option<Timestamp>,
    ) -> Result<(), DeployError> {
        let get_bank = |request: &JoinRequest| match request.name {
            NodeId::Agent(id) => Some(id.bank),
            _ => None,
        };
        // Replacing several replicas or workers at once could take away a quorum.
        if (requests.windows(2))
            .any(|pair| get_bank(&pair[0]).is_none() || get_bank(&pair[0]) != get_bank(&pair[1]))
        {
            return Err(DeployError::Invalid(
                "only the agents of one bank are replaced together; replace other processes one at a time".into(),
            ));
        }
        self.publish_revision(|topology, record| {
            let has_lost_secret = lost_secret_used_until.is_some();
            (requests.iter()).try_for_each(|request| check_secret_lines(topology, record, request, has_lost_secret))?;
            let former_endpoints = (requests.iter())
                .map(|request| retire_process(topology, request, lost_secret_used_until))
                .collect::<Result<Vec<_>, _>>()?;
            let certificates = insert_processes(&self.load_issuer(topology, CERTIFICATE_VALIDITY)?, topology, requests)?;
            for (request, endpoint) in requests.iter().zip(former_endpoints) {
            if topology.get_endpoint(request.name) == Some(&endpoint) {
                return Err(DeployError::Invalid(format!(
                    "the request of {} has the address and the TLS key of the process that is to be replaced; use the new machine's request",
                    request.name
                )));
            }
            }
            Ok(certificates)
        })
    }

    /// Publishes a revision in which `group` gets no new jobs, or gets them again.
    pub fn set_group_draining(&self, group: GroupId, is_draining: bool) -> Result<(), DeployError> {
        self.revise_topology(|topology| {
            get_group_entry(topology, group)?.is_draining = is_draining;
            Ok(BTreeMap::new())
        })
    }

    /// Publishes a revision under which `groups`, or all groups if it is empty, refresh their key shares.
    pub fn refresh_key_shares(&self, groups: &[GroupId]) -> Result<(), DeployError> {
        self.revise_topology(|topology| {
            let all_groups = Vec::from_iter(topology.groups.keys().copied());
            for &group in if groups.is_empty() {
                &all_groups
            } else {
                groups
            } {
                get_group_entry(topology, group)?.key_generation += 1;
            }
            Ok(BTreeMap::new())
        })
    }

    /// Publishes a revision with other settings. The ID format and `require_consortium_wide` stay
    /// as they are if `settings` omits them.
    pub fn change_settings(&self, settings: ClusterSettings) -> Result<(), DeployError> {
        self.revise_topology(|topology| {
            topology.settings = merge_settings(&topology.settings, settings);
            Ok(BTreeMap::new())
        })
    }

    /// Publishes a revision with other addresses.
    pub fn move_processes(&self, addresses: &BTreeMap<NodeId, String>) -> Result<(), DeployError> {
        self.revise_topology(|topology| {
            for (&node, address) in addresses {
                let endpoint = topology.get_endpoint_mut(node);
                endpoint.ok_or(DeployError::UnknownProcess(node))?.address = address.clone();
            }
            Ok(BTreeMap::new())
        })
    }
}

/// Returns `settings`, with the borrower IDs and `require_consortium_wide` of `current` if it omits them.
pub fn merge_settings(current: &ClusterSettings, mut settings: ClusterSettings) -> ClusterSettings {
    if !settings.declares_borrower_ids() {
        settings.borrower_id_schemes = current.borrower_id_schemes.clone();
        settings.borrower_id_format = current.borrower_id_format.clone();
    }
    settings.require_consortium_wide = settings
        .require_consortium_wide
        .or(current.require_consortium_wide);
    settings
}

/// Retires the keys of the process that `request` replaces, and returns its endpoint.
fn retire_process(
    topology: &mut Topology,
    request: &JoinRequest,
    lost_secret_used_until: Option<Timestamp>,
) -> Result<Endpoint, DeployError> {
    let endpoint = (topology.get_endpoint(request.name).cloned())
        .ok_or(DeployError::UnknownProcess(request.name))?;
    (topology.replacement_revisions).insert(request.name, topology.revision);
    if let NodeId::Worker(id) = request.name
        && !id.is_spare()
    {
        get_group_entry(topology, id.group)?.key_generation += 1;
    }
    if let Some(rotation) = &mut topology.rotation {
        rotation.tls_key_digests.remove(&request.name);
        if let NodeId::Agent(id) = request.name {
            let other_key = rotation.verifying_keys.remove(&id.bank);
            (topology.revoked_keys).extend(other_key.filter(|_| !rotation.is_switched));
        }
    }
    if let (
        NodeId::Agent(id),
        JoinRole::Bank {
            next_verifying_key: Some(key),
            ..
        },
    ) = (request.name, request.role)
        && key != topology.banks[&id.bank].verifying_key
    {
        topology.revoked_keys.insert(key);
    }
    record_lost_secret(topology, request, lost_secret_used_until)?;
    Ok(endpoint)
}

fn insert_processes(
    issuer: &certificates::Authority,
    topology: &mut Topology,
    requests: &[JoinRequest],
) -> Result<BTreeMap<NodeId, String>, DeployError> {
    let mut membership = Membership::new(topology);
    let mut certificates = BTreeMap::new();
    for request in requests {
        let name = request.name;
        if certificates.contains_key(&name) {
            return Err(DeployError::Invalid(format!("{name} appears twice")));
        }
        let certificate = (issuer.sign_request(name, &request.certificate_request))
            .map_err(|error| DeployError::Invalid(format!("the request of {name}: {error}")))?;
        let tls_key_digest = compute_key_digest(&certificate)?;
        membership.insert(
            request,
            Endpoint {
                address: request.address.clone(),
                tls_key_digest,
            },
        )?;
        certificates.insert(name, certificate);
    }
    membership.write_into(topology)?;
    Ok(certificates)
}

fn get_group_entry(
    topology: &mut Topology,
    group: GroupId,
) -> Result<&mut GroupEntry, DeployError> {
    (topology.groups.get_mut(&group))
        .ok_or_else(|| DeployError::Invalid(format!("the topology has no group {group}")))
}
