//! The keys and policies that each worker has. Workers report them to the replicas, and agents read
//! them from the leader, so that no job is saved whose group could not evaluate it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, Digest, GroupId, PublicKey},
    policy::PolicySet,
    shard_settings::ShardSettings,
    topology::Topology,
    wire,
};

/// What one worker unseals and evaluates jobs with.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerKeys {
    /// The revision of its topology.
    pub revision: u64,
    /// The key to which its shares must be sealed.
    pub sealing_key: PublicKey,
    /// The keys that it accepts from each bank.
    pub verifying_keys: BTreeMap<BankId, Vec<PublicKey>>,
    /// The policies that it has approved.
    pub policy_digests: Vec<Digest>,
}

impl WorkerKeys {
    /// Returns the keys of a worker that has `sealing_key`, `topology` and `policies`.
    pub fn new(sealing_key: PublicKey, topology: &Topology, policies: &PolicySet) -> Self {
        Self {
            revision: topology.revision,
            sealing_key,
            verifying_keys: (topology.banks.keys().chain(topology.removed_banks.keys()))
                .map(|&bank| (bank, topology.list_unsealing_keys(bank).collect()))
                .collect(),
            policy_digests: policies.iter().map(|policy| policy.digest).collect(),
        }
    }

    /// Returns the part that concerns `bank`, in a shard with `settings`.
    pub fn select_bank(&self, bank: BankId, settings: &ShardSettings) -> MemberKeys {
        MemberKeys {
            revision: self.revision,
            sealing_key: self.sealing_key,
            verifying_keys: self.verifying_keys.get(&bank).cloned().unwrap_or_default(),
            has_all_banks: (settings.banks.iter())
                .all(|bank| self.verifying_keys.contains_key(bank)),
            policy_digests: self.policy_digests.clone(),
        }
    }
}

/// What one bank needs of a member's [`WorkerKeys`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MemberKeys {
    /// The revision of its topology.
    pub revision: u64,
    /// The key to which its shares must be sealed.
    pub sealing_key: PublicKey,
    /// The keys that it accepts from the bank.
    pub verifying_keys: Vec<PublicKey>,
    /// Whether it has a key of each member bank.
    pub has_all_banks: bool,
    /// The policies that it has approved.
    pub policy_digests: Vec<Digest>,
}

/// What an agent compares its own topology with, for one shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardConfiguration {
    /// The settings under which the leader admits jobs.
    pub settings: ShardSettings,
    /// The members of each group.
    pub groups: BTreeMap<GroupId, [MemberKeys; GROUP_SIZE]>,
    /// The operators of each group's members, which an agent's own topology can lack.
    pub operators: BTreeMap<GroupId, [BankId; GROUP_SIZE]>,
}

impl ShardConfiguration {
    /// Returns the digest by which an agent names the configuration that it has.
    pub fn compute_digest(&self) -> Digest {
        Digest(blake3::hash(&wire::encode(self)).into())
    }
}
