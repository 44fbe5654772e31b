//! The keys that revisions have retired, so that no old request puts one back into the topology.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use bulwark_types::{ids::NodeId, topology::Topology};

use crate::{
    DeployError,
    error::WithPath,
    files::{self, Access},
};

/// In the authority's directory: a JSON array of keys and TLS key digests, as the topology spells them.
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

fn read_retired_keys(directory: &Path) -> Result<BTreeSet<String>, DeployError> {
    let path = directory.join(RETIRED_KEY_FILE);
    match path.try_exists().with_path(&path)? {
        true => files::read_json(&path),
        false => Ok(BTreeSet::new()),
    }
}

/// Fails if `next` adds a key to `previous` that the authority in `directory` has retired.
pub(super) fn check_new_keys(
    directory: &Path,
    previous: &Topology,
    next: &Topology,
) -> Result<(), DeployError> {
    let (retired_keys, previous_owners) =
        (read_retired_keys(directory)?, list_key_owners(previous));
    for (key, node) in list_key_owners(next) {
        if retired_keys.contains(&key) && !previous_owners.contains_key(&key) {
            return Err(DeployError::Invalid(format!(
                "the request of {node} has a key that an earlier revision has retired; delete that request"
            )));
        }
    }
    Ok(())
}

/// Records the keys that the processes of `next` had only in `previous`. A removed bank may return with its keys.
pub(super) fn record_retired_keys(
    directory: &Path,
    previous: &Topology,
    next: &Topology,
) -> Result<(), DeployError> {
    let (mut retired_keys, next_owners) = (read_retired_keys(directory)?, list_key_owners(next));
    for (key, node) in list_key_owners(previous) {
        if next.get_endpoint(node).is_some() && !next_owners.contains_key(&key) {
            retired_keys.insert(key);
        }
    }
    files::write_json(
        &directory.join(RETIRED_KEY_FILE),
        &retired_keys,
        Access::Public,
    )
}
