//! The agent's side of sealing.

mod batch;

use std::{array, collections::BTreeMap};

use bulwark_mpc::seeded_sharing::{OWN_SEED_COUNT, SEED_COUNT, Seed};
use zeroize::Zeroizing;

use super::{
    seed_prefix::SeedSource,
    seed_table::{MasterSeed, compute_table_digest, shorten_digest},
    share_keys::{KeyContext, ShareKeys},
};
use bulwark_types::{
    GROUP_SIZE,
    batch::MAX_ROW_COUNT,
    ids::{BankId, GroupId, PublicKey, SeedTableId, ShardId, WorkerId},
    keys::{AgreementKey, RootSecret},
    topology::Topology,
};

/// Why a bank cannot seal an input.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The bank's topology does not have the group in the batch's shard.
    #[error("group {0} is not in the batch's shard in this bank's topology")]
    UnknownGroup(GroupId),
    /// A batch has no row or too many, or the caller's values are not one for each row.
    #[error("a batch must have 1 to {MAX_ROW_COUNT} rows, and one value for each")]
    InvalidRowCount,
    /// The topology holds a sealing key of small order.
    #[error("the sealing_key of worker:{}:{} is invalid", .0.group, .0.member)]
    InvalidSealingKey(WorkerId),
}

/// Shares, encrypts and authenticates one bank's inputs. It has only caches, so a bank can have several.
pub struct Sealer {
    bank: BankId,
    bank_key: AgreementKey,
    verifying_key: PublicKey,
    groups: BTreeMap<GroupId, GroupKeys>,
}

/// The keys of one group, by member index, and the bank's row of its seed table.
struct GroupKeys {
    sealing_keys: [PublicKey; GROUP_SIZE],
    share_keys: Vec<ShareKeys>,
    table: Option<(SeedTableId, Zeroizing<[MasterSeed; SEED_COUNT]>)>,
}

impl GroupKeys {
    /// Returns the table `reported_id` if this bank has derived it, and otherwise records.
    fn select_source<'a>(
        &'a self,
        reported_id: Option<SeedTableId>,
        deal_seed: &'a dyn Fn(usize, Seed) -> Seed,
    ) -> SeedSource<'a> {
        match &self.table {
            Some((id, seeds)) if reported_id == Some(*id) => SeedSource::Table(*id, seeds),
            _ => SeedSource::Records(deal_seed),
        }
    }

    /// Derives the table of `topology` if that is `reported_id`. A table stays valid for as long as the
    /// group reports it and has these `sealing_keys`, whichever other keys change.
    fn update_table(&mut self, topology: &Topology, group: GroupId, reported_id: SeedTableId) {
        if self
            .table
            .as_ref()
            .is_some_and(|(id, _)| *id == reported_id)
        {
            return;
        }
        let table_digest = compute_table_digest(topology, group);
        let derive_master_seed = |index| {
            let keys: &ShareKeys = &self.share_keys[index / OWN_SEED_COUNT];
            keys.derive_master_seed(&table_digest, index % OWN_SEED_COUNT)
        };
        if shorten_digest(&table_digest) == reported_id {
            self.table = Some((
                reported_id,
                Zeroizing::new(array::from_fn(derive_master_seed)),
            ));
        }
    }
}

impl Sealer {
    /// Creates the sealer of `bank`.
    pub fn new(bank: BankId, secret: &RootSecret) -> Self {
        Self {
            bank,
            bank_key: secret.derive_bank_agreement_key(),
            verifying_key: secret.derive_verifying_key(),
            groups: BTreeMap::new(),
        }
    }

    /// Returns the keys of `group`, which must be in `shard`, with the table `reported_id` if it can be derived.
    fn prepare_group(
        &mut self,
        topology: &Topology,
        shard: ShardId,
        group: GroupId,
        reported_id: Option<SeedTableId>,
    ) -> Result<&GroupKeys, SealError> {
        let entry = (topology.groups.get(&group))
            .filter(|entry| entry.shard == shard)
            .ok_or(SealError::UnknownGroup(group))?;
        let sealing_keys = entry.members.each_ref().map(|worker| worker.sealing_key);
        if (self.groups.get(&group)).is_none_or(|keys| keys.sealing_keys != sealing_keys) {
            let keys = self.derive_group_keys(group, sealing_keys)?;
            self.groups.insert(group, keys);
        }
        let keys = self.groups.get_mut(&group).expect("the group has keys");
        // A table has the seeds of the key in the bank's entry, not those of its other key in a rotation.
        if let Some(id) = reported_id
            && topology.list_verifying_keys(self.bank).next() == Some(self.verifying_key)
        {
            keys.update_table(topology, group, id);
        }
        Ok(keys)
    }

    fn derive_group_keys(
        &self,
        group: GroupId,
        sealing_keys: [PublicKey; GROUP_SIZE],
    ) -> Result<GroupKeys, SealError> {
        let agree_on_keys = |(member, sealing_key)| {
            let worker = WorkerId { group, member };
            let context = KeyContext {
                bank: self.bank,
                verifying_key: self.verifying_key,
                worker,
                sealing_key,
            };
            (context.agree_as_bank(&self.bank_key)).ok_or(SealError::InvalidSealingKey(worker))
        };
        Ok(GroupKeys {
            sealing_keys,
            share_keys: ((0..).zip(sealing_keys).map(agree_on_keys)).collect::<Result<_, _>>()?,
            table: None,
        })
    }
}
