//! The ledger's shards, to which the topology can add, and the path of an idempotency key through them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
    sync::OnceLock,
};

use bulwark_transport::{LedgerClient, Network};
use bulwark_types::{
    forwarding::{ForwardingStatus, find_forwarding},
    ids::MAX_ADDED_SHARD,
    ids::{JobId, ShardId},
    topology::Topology,
};
use futures::future::try_join_all;

use crate::{
    ledger::{Ledger, LedgerError},
    shard::Shard,
};

/// A shard is *used* if it can have jobs: it is in `shard_table`, or a used shard forwards to it.
pub struct Shards {
    /// Every number that a shard can have, so that a reference outlives the addition of another shard.
    slots: BTreeMap<ShardId, OnceLock<Box<Shard>>>,
    initial_ids: BTreeSet<ShardId>,
}

fn list_targets(statuses: &[ForwardingStatus]) -> impl Iterator<Item = ShardId> {
    statuses.iter().map(|status| status.rule.target)
}

impl Shards {
    pub fn new(topology: &Topology, network: &Network) -> Self {
        let ids = (topology.shards.keys().copied()).chain((0..=MAX_ADDED_SHARD.0).map(ShardId));
        let shards = Self {
            slots: ids.map(|id| (id, OnceLock::new())).collect(),
            initial_ids: topology.shard_table.iter().copied().collect(),
        };
        shards.connect_shards(topology, network);
        shards
    }

    /// Adds the shards of `topology` that are missing.
    pub fn connect_shards(&self, topology: &Topology, network: &Network) {
        for (&id, slot) in (self.slots.iter()).filter(|(id, _)| topology.shards.contains_key(id)) {
            slot.get_or_init(|| {
                Shard::new(id, Ledger(LedgerClient::new(network.clone(), id))).into()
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

    /// Returns the shards that the newest directories show to be used, which this agent may not know.
    pub fn list_used_ids(&self) -> BTreeSet<ShardId> {
        let mut ids = self.initial_ids.clone();
        let mut unvisited_ids = Vec::from_iter(ids.iter().copied());
        while let Some(id) = unvisited_ids.pop() {
            if let Some(view) = self.get(id).ok().and_then(Shard::get_newest_view) {
                unvisited_ids.extend(list_targets(&view.forwardings).filter(|&id| ids.insert(id)));
            }
        }
        ids
    }

    /// Iterates over the known shards of [`Self::list_used_ids`].
    pub fn list_used(&self) -> impl Iterator<Item = &Shard> {
        (self.list_used_ids().into_iter()).filter_map(|id| self.get(id).ok())
    }

    /// Returns every shard that has acknowledged a job before this call, in ascending order, and for
    /// each a value that changes whenever it may have lost jobs.
    pub async fn fetch_used(&self) -> Result<(Vec<&Shard>, BTreeMap<ShardId, u64>), LedgerError> {
        let recovery_ids = &parking_lot::Mutex::new(BTreeMap::new());
        let shards = self.collect_used(|shard| async move {
            let summary = shard.ledger.get_summary().await?;
            recovery_ids.lock().insert(shard.id, summary.recovery_id);
            Ok(summary.forwardings)
        });
        Ok((shards.await?, std::mem::take(&mut recovery_ids.lock())))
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

    /// Returns the shards that are used according to `fetch_forwardings`, in ascending order.
    pub async fn collect_used<'a, F>(
        &'a self,
        fetch_forwardings: impl Fn(&'a Shard) -> F,
    ) -> Result<Vec<&'a Shard>, LedgerError>
    where
        F: Future<Output = Result<Vec<ForwardingStatus>, LedgerError>>,
    {
        let mut shards = BTreeMap::new();
        let mut new_ids = self.initial_ids.clone();
        while !new_ids.is_empty() {
            let mut reads = Vec::new();
            for id in new_ids {
                shards.insert(id, self.get(id)?);
                reads.push(fetch_forwardings(shards[&id]));
            }
            let statuses = try_join_all(reads).await?.concat();
            new_ids = list_targets(&statuses).collect();
            new_ids.retain(|id| !shards.contains_key(id));
        }
        Ok(shards.into_values().collect())
    }

    /// Returns the rule that the newest directory of shard `id` has for `job_id`.
    pub fn get_forwarding(&self, id: ShardId, job_id: JobId) -> Option<ForwardingStatus> {
        find_forwarding(&self.get(id).ok()?.get_newest_view()?.forwardings, job_id)
    }
}

impl Index<&ShardId> for Shards {
    type Output = Shard;

    fn index(&self, id: &ShardId) -> &Shard {
        self.get(*id).expect("the caller has checked the shard")
    }
}
