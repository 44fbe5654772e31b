//! The ledger's shards, to which the topology can add, and which of them can have jobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bulwark_transport::{Network, RecordStore};
use bulwark_types::{ids::MAX_ADDED_SHARD, ids::ShardId, topology::Topology};
use futures::future::try_join_all;

use crate::{
    key_set::KeySet,
    ledger::{Ledger, LedgerError},
    shard::Shard,
};

/// A shard is *used* if it can have jobs: the slot table gives it keys, or has done so.
pub struct Shards {
    data_directory: PathBuf,
    pub key_set: Arc<KeySet>,
    /// Every number that a shard can have, so that a reference outlives the addition of another shard.
    slots: BTreeMap<ShardId, OnceLock<Box<Shard>>>,
    records: RecordStore,
}

impl Shards {
    pub fn new(topology: &Topology, network: &Network, data_directory: &Path) -> Self {
        let ids = (topology.shards.keys().copied()).chain((0..=MAX_ADDED_SHARD.0).map(ShardId));
        let shards = Self {
            data_directory: data_directory.into(),
            key_set: KeySet::load(data_directory, network.get_records().clone()).into(),
            slots: ids.map(|id| (id, OnceLock::new())).collect(),
            records: network.get_records().clone(),
        };
        shards.connect_shards(topology, network);
        shards
    }

    /// Adds the shards of `topology` that are missing.
    pub fn connect_shards(&self, topology: &Topology, network: &Network) {
        for (&id, slot) in (self.slots.iter()).filter(|(id, _)| topology.shards.contains_key(id)) {
            slot.get_or_init(|| {
                Shard::new(
                    id,
                    Ledger::connect(network, id, &self.data_directory),
                    self.key_set.clone(),
                )
                .into()
            });
        }
    }

    pub fn get(&self, id: ShardId) -> Result<&Shard, LedgerError> {
        let shard = self.slots.get(&id).and_then(OnceLock::get);
        Ok(shard.ok_or(LedgerError::UnknownShard(id))?)
    }

    /// Iterates over all shards, used or not, in ascending order.
    pub fn values(&self) -> impl Iterator<Item = &Shard> {
        (self.slots.values()).filter_map(|slot| slot.get().map(Box::as_ref))
    }

    /// Returns the shards that the newest record shows to be used, which this agent may not know.
    pub fn list_used_ids(&self) -> BTreeSet<ShardId> {
        self.records.get_record().slots.list_used_shards()
    }

    /// Iterates over the known shards of [`Self::list_used_ids`].
    pub fn list_used(&self) -> impl Iterator<Item = &Shard> {
        (self.list_used_ids().into_iter()).filter_map(|id| self.get(id).ok())
    }

    /// Returns every shard that has acknowledged a job before this call, in ascending order, and for
    /// each a value that changes whenever it may have lost jobs.
    pub async fn fetch_used(&self) -> Result<(Vec<&Shard>, BTreeMap<ShardId, u64>), LedgerError> {
        loop {
            let slots = &self.records.get_record().slots;
            let ids = slots.list_used_shards();
            let shards = (ids.iter().map(|&id| self.get(id))).collect::<Result<Vec<_>, _>>()?;
            let reads = Vec::from_iter(shards.iter().map(|shard| shard.ledger.get_summary()));
            let summaries = try_join_all(reads).await?;
            // A new owner has a job only after a previous one has logged the move.
            let revision = slots.get_revision();
            let Some(index) =
                (summaries.iter()).position(|summary| summary.slot_revision > revision)
            else {
                let recovery_ids = summaries.iter().map(|summary| summary.recovery_id);
                return Ok((shards, ids.into_iter().zip(recovery_ids).collect()));
            };
            shards[index].ledger.client.exchange_records().await;
            if self.records.get_record().slots.get_revision() == revision {
                return Err(LedgerError::OutdatedRecord);
            }
        }
    }

    /// Returns whether the shards still have the `recovery_ids` of [`Self::fetch_used`]. If so, every
    /// read between the two calls is from those histories, although a request is retried across a restore.
    pub async fn confirm_recovery_ids(
        &self,
        recovery_ids: &BTreeMap<ShardId, u64>,
    ) -> Result<bool, LedgerError> {
        let reads = Vec::from_iter(recovery_ids.keys().map(|id| self[id].ledger.get_summary()));
        let summaries = try_join_all(reads).await?;
        Ok((summaries.iter().map(|summary| &summary.recovery_id)).eq(recovery_ids.values()))
    }
}

impl Index<&ShardId> for Shards {
    type Output = Shard;

    fn index(&self, id: &ShardId) -> &Shard {
        self.get(*id).expect("the caller has checked the shard")
    }
}
