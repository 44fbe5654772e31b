//! What a topology records of former keys. It has its own file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
};

use serde::{Deserialize, Serialize};

use super::{BankEntry, Topology};
use crate::{
    TIMEOUT_RANGE_MS,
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
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    lost_secret_used_until: BTreeMap<BankId, Timestamp>,
}

impl BankEntry {
    /// Returns the latest deadline that a job of a lost secret can have, if the authority has recorded a bound.
    pub fn get_last_lost_deadline(&self) -> Option<Timestamp> {
        Some((self.lost_secret_used_until?).add_ms((*TIMEOUT_RANGE_MS.end()).into()))
    }

    /// Returns whether a lost secret can have submitted a job with `deadline`.
    pub fn may_have_lost_secret(&self, deadline: Timestamp) -> bool {
        self.secret_lost_at.is_some()
            && (self.get_last_lost_deadline()).is_none_or(|last| deadline <= last)
    }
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
            lost_secret_used_until: (self.banks.iter().chain(&self.removed_entries))
                .filter_map(|(&bank, entry)| Some((bank, entry.lost_secret_used_until?)))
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
            entry.lost_secret_used_until = history.lost_secret_used_until.get(bank).copied();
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
