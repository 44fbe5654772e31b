//! The master seeds that a member shares with every bank, so that a position need not carry seeds.
//!
//! For each bank and set of three members, a master seed derives from the keys between that bank and
//! the set's first member. It also depends on the *table digest*, so any change of a key in the
//! topology gives a new table, about which the holder of a replaced key knows nothing.

use std::collections::VecDeque;

use bulwark_mpc::seeded_sharing::{MEMBER_SEED_COUNT, Seed};
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use bulwark_types::{
    ids::{BankId, Digest, GroupId, PublicKey, SeedTableId},
    topology::Topology,
    wire,
};

/// Older tables serve the jobs that were sealed before a change of the topology.
const MAX_TABLE_COUNT: usize = 8;

pub(crate) type MasterSeed = [u8; 32];

/// Returns the seed of one position. `context` is the digest of its job's header and its nonce.
pub(crate) fn derive_seed(master_seed: &MasterSeed, context: &Digest) -> Seed {
    let hash = Zeroizing::new(<[u8; 32]>::from(blake3::keyed_hash(
        master_seed,
        &context.0,
    )));
    std::array::from_fn(|index| hash[index])
}

/// Iterates over the banks with the keys from which their master seeds derive.
pub(crate) fn list_bank_keys(topology: &Topology) -> impl Iterator<Item = (BankId, PublicKey)> {
    (topology.banks.iter()).map(|(&bank, entry)| (bank, entry.verifying_key))
}

/// Returns the digest of the keys of all banks and of the members of `group`.
pub(crate) fn compute_table_digest(topology: &Topology, group: GroupId) -> Digest {
    let sealing_keys = (topology.groups.get(&group))
        .map(|entry| entry.members.each_ref().map(|worker| worker.sealing_key));
    let keys = (
        group,
        sealing_keys,
        Vec::from_iter(list_bank_keys(topology)),
    );
    Digest(blake3::derive_key(
        "bulwark v4 seed table",
        &wire::encode(&keys),
    ))
}

/// Returns an ID that is never zero, which a position has instead if it carries its seeds.
pub(crate) fn shorten_digest(table_digest: &Digest) -> SeedTableId {
    SeedTableId(u64::from_le_bytes(std::array::from_fn(|index| table_digest.0[index])).max(1))
}

/// Returns the ID of the table that `topology` defines for `group`.
pub fn compute_table_id(topology: &Topology, group: GroupId) -> SeedTableId {
    shorten_digest(&compute_table_digest(topology, group))
}

/// One member's master seeds under one topology. It is stored, so it has only primitive fields.
#[derive(Clone, Default, Serialize, Deserialize, ZeroizeOnDrop)]
pub(crate) struct SeedTable {
    pub(crate) id: u64,
    /// In ascending order.
    pub(crate) banks: Vec<u16>,
    /// For each of the member's sets, the master seed of each of `banks`, or none while it lacks them.
    pub(crate) columns: [Vec<MasterSeed>; MEMBER_SEED_COUNT],
}

impl SeedTable {
    pub(crate) fn is_complete(&self) -> bool {
        (self.columns.iter()).all(|column| column.len() == self.banks.len())
    }
}

/// The complete tables of one member, from the oldest.
#[derive(Default)]
pub struct SeedTables(pub(crate) VecDeque<SeedTable>);

impl SeedTables {
    pub(crate) fn find_table(&self, id: SeedTableId) -> Option<&SeedTable> {
        self.0.iter().rfind(|table| table.id == id.0)
    }

    pub(crate) fn insert_table(&mut self, table: SeedTable) {
        if self.0.len() == MAX_TABLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(table);
    }

    /// Returns the member's seeds of the position of `bank` in `context`, if it has the table `id`.
    pub(crate) fn derive_seeds(
        &self,
        id: SeedTableId,
        bank: BankId,
        context: &Digest,
    ) -> Option<Zeroizing<[Seed; MEMBER_SEED_COUNT]>> {
        let table = self.find_table(id)?;
        let row = table.banks.binary_search(&bank.0).ok()?;
        let seeds = (table.columns.each_ref()).map(|column| derive_seed(&column[row], context));
        Some(Zeroizing::new(seeds))
    }
}
