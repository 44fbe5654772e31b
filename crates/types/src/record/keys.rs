//! The facts about keys that must outlive a restore and the loss of a process's disk.
//!
//! Invariant: a group's recorded key never changes. The record only restricts the banks' keys, which
//! come from installed files.

use super::ClusterRecord;
use crate::{
    ids::{BankId, Digest, GroupId, PublicKey},
    keys::RootSecret,
};

/// A key contradicts the record.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The key set belongs to another cluster.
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

    /// Adds the `keys` that this record lacks.
    pub fn add_group_keys(
        &mut self,
        keys: impl IntoIterator<Item = (GroupId, PublicKey)>,
    ) -> Result<(), KeyError> {
        for (group, key) in keys {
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
