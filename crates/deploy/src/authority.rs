//! The consortium's authority: it issues certificates and the revisions of the topology.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use bulwark_protocol::{
    config::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE},
    ids::{GroupId, NodeId},
    topology::{ClusterSettings, Endpoint, GroupEntry, TOPOLOGY_FORMAT_VERSION, Topology},
};
use zeroize::Zeroizing;

use crate::{
    DeployError, JoinRequest, ProcessDirectory,
    certificate::CertificateAuthority,
    files::{self, Access},
    join_request::Membership,
    process_directory::{IDENTITY_DIRECTORY, TOPOLOGY_FILE, format_file_stem},
};

const CA_KEY_FILE: &str = "ca-key.pem";
const PUBLIC_DIRECTORY: &str = "public";
const CERTIFICATE_DIRECTORY: &str = "certificates";

/// A directory with the CA's key and a [`PublicBundle`] in `public/`.
pub struct Authority {
    certificate_authority: CertificateAuthority,
    /// What the authority publishes.
    pub bundle: PublicBundle,
}

/// A directory with the CA certificate, the topology and every process's certificate. It holds no secret.
#[derive(Debug, Clone)]
pub struct PublicBundle {
    /// The directory.
    pub path: PathBuf,
}

impl Authority {
    /// Generates a CA in the empty or missing `directory`.
    pub fn create(directory: &Path) -> Result<Self, DeployError> {
        files::create_empty_directory(directory)?;
        let (key, certificate) = CertificateAuthority::generate()?;
        files::write_file(&directory.join(CA_KEY_FILE), &key, Access::Private)?;
        let certificate_file = directory.join(PUBLIC_DIRECTORY).join(CA_CERTIFICATE_FILE);
        files::write_file(&certificate_file, &certificate, Access::Public)?;
        Self::open(directory)
    }

    /// Opens the authority in `directory`.
    pub fn open(directory: &Path) -> Result<Self, DeployError> {
        let bundle = PublicBundle {
            path: directory.join(PUBLIC_DIRECTORY),
        };
        let key = Zeroizing::new(files::read_text(&directory.join(CA_KEY_FILE))?);
        let certificate = files::read_text(&bundle.path.join(CA_CERTIFICATE_FILE))?;
        Ok(Self {
            certificate_authority: CertificateAuthority::load(&key, &certificate)?,
            bundle,
        })
    }

    /// Publishes the first topology, of the processes of `requests`. Each shard gets a part of the
    /// job IDs in proportion to its groups.
    pub fn assemble_topology(
        &self,
        requests: &[JoinRequest],
        settings: ClusterSettings,
    ) -> Result<Topology, DeployError> {
        let mut topology = Topology {
            format_version: TOPOLOGY_FORMAT_VERSION,
            revision: 1,
            settings,
            banks: BTreeMap::new(),
            shards: BTreeMap::new(),
            groups: BTreeMap::new(),
            shard_table: Vec::new(),
        };
        let certificates = self.insert_processes(&mut topology, requests)?;
        topology.shard_table = topology.groups.values().map(|entry| entry.shard).collect();
        topology.validate()?;
        self.bundle.publish(topology, certificates)
    }

    /// Publishes a revision with the new processes of `requests`: whole groups, or banks.
    pub fn add_processes(&self, requests: &[JoinRequest]) -> Result<Topology, DeployError> {
        self.revise_topology(|topology| {
            match requests
                .iter()
                .find(|request| topology.get_endpoint(request.name).is_some())
            {
                Some(request) => Err(DeployError::Invalid(format!(
                    "{} is already in the topology; replace it instead",
                    request.name
                ))),
                None => self.insert_processes(topology, requests),
            }
        })
    }

    /// Publishes a revision in which `request` replaces the process of that name. Every process
    /// that has the revision refuses the former TLS key.
    pub fn replace_process(&self, request: &JoinRequest) -> Result<Topology, DeployError> {
        self.revise_topology(|topology| {
            topology
                .get_endpoint(request.name)
                .ok_or(DeployError::UnknownProcess(request.name))?;
            self.insert_processes(topology, std::slice::from_ref(request))
        })
    }

    /// Publishes a revision in which `group` gets no new jobs, or gets them again.
    pub fn set_group_draining(
        &self,
        group: GroupId,
        is_draining: bool,
    ) -> Result<Topology, DeployError> {
        self.revise_topology(|topology| {
            get_group(topology, group)?.is_draining = is_draining;
            Ok(BTreeMap::new())
        })
    }

    /// Publishes a revision with other addresses.
    pub fn move_processes(
        &self,
        addresses: &BTreeMap<NodeId, String>,
    ) -> Result<Topology, DeployError> {
        self.revise_topology(|topology| {
            for (&node, address) in addresses {
                let endpoint = topology.get_endpoint_mut(node);
                endpoint.ok_or(DeployError::UnknownProcess(node))?.address = address.clone();
            }
            Ok(BTreeMap::new())
        })
    }

    /// Applies `change`, which returns new certificates, and publishes the result if it is valid.
    fn revise_topology(
        &self,
        change: impl FnOnce(&mut Topology) -> Result<BTreeMap<NodeId, String>, DeployError>,
    ) -> Result<Topology, DeployError> {
        let previous = self.bundle.read_topology()?;
        let mut topology = Topology {
            revision: previous.revision + 1,
            ..previous.clone()
        };
        let certificates = change(&mut topology)?;
        previous.validate_successor(&topology)?;
        self.bundle.publish(topology, certificates)
    }

    fn insert_processes(
        &self,
        topology: &mut Topology,
        requests: &[JoinRequest],
    ) -> Result<BTreeMap<NodeId, String>, DeployError> {
        let mut membership = Membership::new(topology);
        let mut certificates = BTreeMap::new();
        let mut names = BTreeSet::new();
        for request in requests {
            let name = request.name;
            if !names.insert(name) {
                return Err(DeployError::Invalid(format!("{name} has two requests")));
            }
            let (certificate, tls_key_digest) = (self
                .certificate_authority
                .sign_request(name, &request.certificate_request))
            .map_err(|error| DeployError::Invalid(format!("the request of {name}: {error}")))?;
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
}

fn get_group(topology: &mut Topology, group: GroupId) -> Result<&mut GroupEntry, DeployError> {
    (topology.groups.get_mut(&group))
        .ok_or_else(|| DeployError::Invalid(format!("the topology has no group {group}")))
}

impl PublicBundle {
    /// Reads the newest topology.
    pub fn read_topology(&self) -> Result<Topology, DeployError> {
        files::read_json(&self.path.join(TOPOLOGY_FILE))
    }

    /// Hard-links the topology and the certificates of `node` into its `directory`, which saves a
    /// cluster in one directory tree a copy of the topology for each process.
    pub(crate) fn link_into(
        &self,
        node: NodeId,
        directory: &ProcessDirectory,
    ) -> Result<(), DeployError> {
        (self.list_files(node, directory).iter())
            .try_for_each(|(source, destination)| files::link_file(source, destination))
    }

    fn list_files(&self, node: NodeId, directory: &ProcessDirectory) -> [(PathBuf, PathBuf); 3] {
        let identity_directory = directory.path.join(IDENTITY_DIRECTORY);
        [
            (
                self.path.join(CA_CERTIFICATE_FILE),
                identity_directory.join(CA_CERTIFICATE_FILE),
            ),
            (
                self.get_certificate_file(node),
                identity_directory.join(CERTIFICATE_FILE),
            ),
            (
                self.path.join(TOPOLOGY_FILE),
                directory.path.join(TOPOLOGY_FILE),
            ),
        ]
    }

    fn get_certificate_file(&self, node: NodeId) -> PathBuf {
        self.path
            .join(CERTIFICATE_DIRECTORY)
            .join(format_file_stem(node) + ".pem")
    }

    fn publish(
        &self,
        topology: Topology,
        certificates: BTreeMap<NodeId, String>,
    ) -> Result<Topology, DeployError> {
        for (node, certificate) in certificates {
            files::write_file(
                &self.get_certificate_file(node),
                &certificate,
                Access::Public,
            )?;
        }
        files::write_json(&self.path.join(TOPOLOGY_FILE), &topology, Access::Public)?;
        Ok(topology)
    }
}
