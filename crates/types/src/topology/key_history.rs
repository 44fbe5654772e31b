//! What a topology records of former keys. It has its own file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
};

use serde::{Deserialize, Serialize};

use super::{BankEntry, Topology};
use crate::{
    ids::{BankId, NodeId, PublicKey},
    time::Timestamp,
};

/// The name of the file, which is beside the topology file and is written before it.
pub const KEY_HISTORY_FILE: &str = "key-history.json";

/// The fields of [`Topology`] that its own file omits.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KeyHistory {
    removed_banks: BTreeMap<BankId, Vec<PublicKey>>,
    #[serde(default)]
    removed_entries: BTreeMap<BankId, BankEntry>,
    #[serde(default)]
    retired_keys: BTreeMap<BankId, BTreeSet<PublicKey>>,
    revoked_keys: BTreeSet<PublicKey>,
    replacement_revisions: BTreeMap<NodeId, u64>,
    secret_lost_at: BTreeMap<BankId, Timestamp>,
}

impl KeyHistory {
    /// Reads the file beside `topology_file`. The history is empty without one.
    pub fn load(topology_file: &Path) -> io::Result<Self> {
        match fs::read(topology_file.with_file_name(KEY_HISTORY_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => (result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)))
                .map_err(|error| io::Error::other(format!("{KEY_HISTORY_FILE}: {error}"))),
        }
    }
}

impl Topology {
    /// Returns the fields that the topology file omits.
    pub fn build_key_history(&self) -> KeyHistory {
        KeyHistory {
            removed_banks: self.removed_banks.clone(),
            removed_entries: self.removed_entries.clone(),
            retired_keys: self.retired_keys.clone(),
            revoked_keys: self.revoked_keys.clone(),
            replacement_revisions: self.replacement_revisions.clone(),
            secret_lost_at: (self.banks.iter().chain(&self.removed_entries))
                .filter_map(|(&bank, entry)| Some((bank, entry.secret_lost_at?)))
                .collect(),
        }
    }

    /// Replaces those fields. `history` can be of another revision, so `banks` decides who is a member.
    pub fn with_key_history(mut self, history: KeyHistory) -> Self {
        self.removed_banks = history.removed_banks;
        self.removed_entries = history.removed_entries;
        self.retired_keys = history.retired_keys;
        self.revoked_keys = history.revoked_keys;
        self.replacement_revisions = history.replacement_revisions;
        for bank in self.banks.keys() {
            self.removed_banks.remove(bank);
            self.removed_entries.remove(bank);
        }
        for (bank, entry) in self.banks.iter_mut().chain(&mut self.removed_entries) {
            entry.secret_lost_at = history.secret_lost_at.get(bank).copied();
        }
        self
    }

    /// Iterates over the banks' keys that unseal inputs under `previous`, and not under this topology.
    pub fn list_dropped_keys(&self, previous: &Self) -> impl Iterator<Item = (BankId, PublicKey)> {
        (previous.banks.keys())
            .flat_map(|&bank| {
                previous
                    .list_unsealing_keys(bank)
                    .map(move |key| (bank, key))
            })
            .filter(|&(bank, key)| self.list_unsealing_keys(bank).all(|other| other != key))
    }

    /// Adds the keys that this topology drops from `previous` to `retired_keys`.
    pub fn record_dropped_keys(&mut self, previous: &Self) {
        for (bank, key) in Vec::from_iter(self.list_dropped_keys(previous)) {
            self.retired_keys.entry(bank).or_default().insert(key);
        }
    }

    /// Returns the revision that last replaced an agent of `bank`.
    pub fn find_agent_replacement_revision(&self, bank: BankId) -> Option<u64> {
        (self.replacement_revisions.iter())
            .filter(|(node, _)| matches!(node, NodeId::Agent(id) if id.bank == bank))
            .map(|(_, &revision)| revision)
            .max()
    }

    /// Returns whether `other` differs at most in its key history.
    pub fn has_same_file(&self, other: &Self) -> bool {
        self.clone().with_key_history(other.build_key_history()) == *other
    }
}
