//! The facts about keys that must outlive a restore and the loss of a process's disk.
//!
//! Invariant: a group's recorded key never changes. The record only restricts the banks' keys, which
//! come from installed files.

use serde::{Deserialize, Serialize};

use super::ClusterRecord;
use crate::{
    ids::{BankId, ClusterId, Digest, GroupId, PublicKey},
    keys::RootSecret,
    receipt::Jwks,
};

/// The name of the [`KeySetFile`] in an agent's data directory.
pub const KEY_SET_FILE: &str = "jwks.json";

/// A key set that names its cluster, since a wrong recorded key could never be replaced.
#[derive(Serialize, Deserialize)]
pub struct KeySetFile {
    /// The cluster whose groups have the keys.
    pub cluster_id: ClusterId,
    /// The keys.
    #[serde(flatten)]
    pub jwks: Jwks,
}

/// A key contradicts the record.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The key set has another `cluster_id`.
    #[error("the key set belongs to cluster {0}, expected cluster {1}")]
    OtherCluster(ClusterId, ClusterId),
    /// The record has another key for the group, or the key for another group.
    #[error("the key set and the cluster record disagree on the key of group {0}")]
    OtherGroupKey(GroupId),
    /// A line before the one in use is missing or damaged.
    #[error(
        "an earlier line of root-secret is missing or has changed, which would change job IDs and query budgets; \
         restore the file from a backup"
    )]
    ChangedSecret,
    /// Nothing would show such damage.
    #[error(
        "the last line of root-secret has no checksum of the earlier ones, and the cluster record has no fingerprint of it; \
         compare the file with its backup, and have the authority run `bulwark authority pin-root-secret {0} {1}`"
    )]
    UnpinnedSecret(BankId, Digest),
}

impl ClusterRecord {
    /// Records that `keys` count for no job that is admitted from this revision on.
    pub fn retire_keys(&mut self, keys: impl IntoIterator<Item = PublicKey>) {
        self.key_retirements
            .extend(keys.into_iter().map(|key| (key, self.revision)));
    }

    /// Adds the keys of `file` that this record lacks.
    pub fn add_group_keys(&mut self, file: &KeySetFile) -> Result<(), KeyError> {
        if file.cluster_id != self.cluster_id {
            return Err(KeyError::OtherCluster(file.cluster_id, self.cluster_id));
        }
        for (group, key) in file.jwks.list_group_keys() {
            if self
                .group_keys
                .iter()
                .any(|(&owner, &other)| (owner == group) != (other == key))
            {
                return Err(KeyError::OtherGroupKey(group));
            }
            self.group_keys.insert(group, key);
        }
        Ok(())
    }

    /// Checks the former versions in the `secret` of `bank`. The topology lists only the one in use.
    pub fn check_root_secret(&self, bank: BankId, secret: &RootSecret) -> Result<(), KeyError> {
        let fingerprint = secret.compute_fingerprint();
        match self.secret_fingerprints.get(&secret.derive_verifying_key()) {
            Some(&expected) if expected != fingerprint => Err(KeyError::ChangedSecret),
            None if secret.needs_fingerprint() => Err(KeyError::UnpinnedSecret(bank, fingerprint)),
            _ => Ok(()),
        }
    }
}
