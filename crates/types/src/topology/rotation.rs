//! The second keys that processes and banks have while their keys are replaced.

use std::{collections::BTreeMap, iter, mem};

use serde::{Deserialize, Serialize};

use super::Topology;
use crate::{
    ids::{BankId, Digest, NodeId, PublicKey},
    keys::RootSecret,
};

/// Keys that are accepted besides those in the topology's entries: the next ones until the switch,
/// and then the former ones. Operators can therefore install each revision in any order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    /// Whether the entries have the new keys.
    pub is_switched: bool,
    /// Alternatives to `tls_key_digest`.
    pub tls_key_digests: BTreeMap<NodeId, Digest>,
    /// Alternatives to `verifying_key`.
    pub verifying_keys: BTreeMap<BankId, PublicKey>,
}

impl Topology {
    /// Iterates over the TLS keys that `node` may present, the one in its entry first.
    pub fn list_tls_key_digests(&self, node: NodeId) -> impl Iterator<Item = Digest> {
        let alternative =
            (self.rotation.as_ref()).and_then(|rotation| rotation.tls_key_digests.get(&node));
        (self.get_endpoint(node).into_iter()).flat_map(move |endpoint| {
            iter::once(endpoint.tls_key_digest).chain(alternative.copied())
        })
    }

    /// Iterates over the keys that verify the contributions of `bank`, the one in its entry first.
    pub fn list_verifying_keys(&self, bank: BankId) -> impl Iterator<Item = PublicKey> {
        let alternative =
            (self.rotation.as_ref()).and_then(|rotation| rotation.verifying_keys.get(&bank));
        (self.banks.get(&bank).into_iter())
            .flat_map(move |entry| iter::once(entry.verifying_key).chain(alternative.copied()))
    }

    /// Iterates over the keys under which workers unseal the inputs of `bank`, which may have been removed.
    pub fn list_unsealing_keys(&self, bank: BankId) -> impl Iterator<Item = PublicKey> {
        let former_keys = self.removed_banks.get(&bank).into_iter().flatten();
        self.list_verifying_keys(bank).chain(former_keys.copied())
    }

    /// Puts the next version of `secret` into use if the entry of `bank` has switched to it. Returns
    /// whether `secret` has a version for each of the bank's keys.
    pub fn activate_root_secret(&self, bank: BankId, secret: &mut RootSecret) -> bool {
        if let Some(entry) = self.banks.get(&bank) {
            secret.activate_version(entry.verifying_key);
        }
        let own_keys = Vec::from_iter(secret.list_verifying_keys());
        (self.list_verifying_keys(bank)).all(|key| own_keys.contains(&key))
    }

    /// Exchanges the keys of `rotation` with those in the entries.
    pub fn switch_keys(&mut self, mut rotation: Rotation) {
        for (&node, digest) in &mut rotation.tls_key_digests {
            if let Some(endpoint) = self.get_endpoint_mut(node) {
                mem::swap(&mut endpoint.tls_key_digest, digest);
            }
        }
        for (bank, key) in &mut rotation.verifying_keys {
            if let Some(entry) = self.banks.get_mut(bank) {
                mem::swap(&mut entry.verifying_key, key);
            }
        }
        rotation.is_switched = true;
        self.rotation = Some(rotation);
    }
}
