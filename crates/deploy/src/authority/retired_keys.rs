//! The keys that revisions have retired, so that no old request puts one back into the topology.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use bulwark_types::{ids::NodeId, topology::Topology};

use crate::{DeployError, PublicBundle, error::WithPath, files};

/// In the bundle, and up to 28eb9ef9 in the authority's directory: a JSON array of keys and TLS key digests, as the topology spells them.
const RETIRED_KEY_FILE: &str = "retired-keys.json";

fn list_key_owners(topology: &Topology) -> BTreeMap<String, NodeId> {
    let mut owners = BTreeMap::new();
    for (node, _) in topology.list_endpoints() {
        let public_keys = match node {
            NodeId::Agent(id) => topology.list_verifying_keys(id.bank).collect(),
            NodeId::Worker(id) => {
                Vec::from_iter(topology.get_worker(id).map(|entry| entry.sealing_key))
            }
            NodeId::Ledger(_) | NodeId::Archive(_) => Vec::new(),
        };
        owners.extend(public_keys.iter().map(|key| (key.to_string(), node)));
        owners
            .extend((topology.list_tls_key_digests(node)).map(|digest| (digest.to_string(), node)));
    }
    owners
}

pub(super) struct RetiredKeys(BTreeSet<String>);

impl RetiredKeys {
    /// Returns the keys that the authority's `directory` or any of `bundles` lists.
    pub fn load<'a>(
        directory: &Path,
        bundles: impl IntoIterator<Item = &'a PublicBundle>,
    ) -> Result<Self, DeployError> {
        let mut keys = BTreeSet::new();
        let paths = (bundles.into_iter()).map(|bundle| bundle.path.join(RETIRED_KEY_FILE));
        for path in paths.chain([directory.join(RETIRED_KEY_FILE)]) {
            if path.try_exists().with_path(&path)? {
                keys.extend(files::read_json::<Vec<String>>(&path)?);
            }
        }
        Ok(Self(keys))
    }

    /// Fails if `next` adds a retired key to `previous`. Retires the keys that the processes of `next` had only in
    /// `previous`. A removed bank may return with its keys.
    pub fn apply_revision(
        &mut self,
        previous: &Topology,
        next: &Topology,
    ) -> Result<(), DeployError> {
        let (previous_owners, next_owners) = (list_key_owners(previous), list_key_owners(next));
        for (key, node) in &next_owners {
            if self.0.contains(key) && !previous_owners.contains_key(key) {
                return Err(DeployError::Invalid(format!(
                    "the request of {node} has a key that an earlier revision has retired; delete that request"
                )));
            }
        }
        for (key, node) in previous_owners {
            if next.get_endpoint(node).is_some() && !next_owners.contains_key(&key) {
                self.0.insert(key);
            }
        }
        Ok(())
    }

    /// Returns the path in `bundle`, and the content.
    pub fn build_file(&self, bundle: &PublicBundle) -> Result<(PathBuf, String), DeployError> {
        let path = bundle.path.join(RETIRED_KEY_FILE);
        let content = files::encode_json(&self.0).with_path(&path)?;
        Ok((path, content))
    }
}
