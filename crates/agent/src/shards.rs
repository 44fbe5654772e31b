//! The ledger's shards, to which the topology can add, which of them can have jobs, and which answers for a removed one.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bulwark_transport::{Network, RecordStore};
use bulwark_types::{ids::MAX_ADDED_SHARD, ids::ShardId, record::SignedRecord, topology::Topology};
use futures::{
    TryFutureExt,
    future::{join_all, ready, try_join_all},
};
use tokio::sync::watch;

use crate::{
    key_set::KeySet,
    ledger::{History, Ledger, LedgerError},
    settled_revision::SettledRevision,
    shard::Shard,
};

/// Returns the output of `call` for the holder of shard `id`, and starts it again whenever `records` name another one.
async fn follow_holder<F: Future>(
    mut records: watch::Receiver<SignedRecord>,
    id: ShardId,
    call: impl Fn(ShardId) -> F,
) -> F::Output {
    loop {
        let holder = records.borrow().find_holder(id);
        let removal = async {
            (records
                .wait_for(|record| record.find_holder(id) != holder)
                .await)
                .is_ok()
        };
        tokio::select! {
            biased;
            true = removal => {}
            output = call(holder) => return output,
        }
    }
}

/// The used shards, as one read of a bank's whole history finds them.
#[derive(Default)]
pub struct UsedShards {
    /// For each shard that has answered, a value that changes whenever it may have lost jobs.
    pub recovery_ids: BTreeMap<ShardId, u64>,
    /// The others, with the cause.
    pub errors: BTreeMap<ShardId, LedgerError>,
}

impl UsedShards {
    pub fn list_missing_ids(&self) -> Vec<ShardId> {
        self.errors.keys().copied().collect()
    }
}

/// A shard is *used* if it can have jobs: the slot table gives it keys, or has done so.
pub struct Shards {
    data_directory: PathBuf,
    pub key_set: Arc<KeySet>,
    pub settled_revision: SettledRevision,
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
            settled_revision: SettledRevision::load(data_directory),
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
                    Ledger::connect(network, id, &self.data_directory, self.key_set.clone()),
                    self.records.clone(),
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

    /// Returns the shard that answers for the jobs of shard `id`.
    pub fn get_holder(&self, id: ShardId) -> Result<&Shard, LedgerError> {
        self.get(self.records.get_record().find_holder(id))
    }

    /// Runs `call` with the holder of shard `id`. If that is removed meanwhile, it runs again with the heir.
    pub async fn call_holder<'a, T, F: Future<Output = Result<T, LedgerError>>>(
        &'a self,
        id: ShardId,
        call: impl Fn(&'a Ledger) -> F,
    ) -> Result<T, LedgerError> {
        let start_call = |holder| Ok::<_, LedgerError>(call(&self.get(holder)?.ledger));
        follow_holder(self.records.subscribe(), id, |holder| {
            ready(start_call(holder)).try_flatten()
        })
        .await
    }

    pub fn get_history(&self, id: ShardId) -> Result<History<'_>, LedgerError> {
        let holder = self.get_holder(id)?;
        Ok(History {
            ledger: &holder.ledger,
            origin: (holder.id != id).then_some(id),
        })
    }

    /// Iterates over all shards that are not removed, used or not, in ascending order.
    pub fn values(&self) -> impl Iterator<Item = &Shard> {
        let record = self.records.get_record();
        (self.slots.values())
            .filter_map(|slot| slot.get().map(Box::as_ref))
            .filter(move |shard| !record.is_removed(shard.id))
    }

    /// Returns the shards of [`Self::values`], and the removed ones.
    pub fn list_all_ids(&self) -> BTreeSet<ShardId> {
        let mut ids = BTreeSet::from_iter(self.values().map(|shard| shard.id));
        ids.extend(self.records.get_record().list_removed_shards());
        ids
    }

    /// Returns the shards that the newest record shows to be used and not removed, which this agent may not know.
    pub fn list_used_ids(&self) -> BTreeSet<ShardId> {
        self.records.get_record().list_serving_shards()
    }

    /// Iterates over the known shards of [`Self::list_used_ids`].
    pub fn list_used(&self) -> impl Iterator<Item = &Shard> {
        (self.list_used_ids().into_iter()).filter_map(|id| self.get(id).ok())
    }

    /// Returns whether a shard that owns keys is ready.
    pub fn has_ready_owner(&self) -> bool {
        let mut owners = self.records.get_record().slots.list_owners().into_iter();
        owners.any(|id| self.get(id).is_ok_and(Shard::is_ready))
    }

    /// Raises `settled_revision` to what the newest directories show.
    pub fn update_settled_revision(&self) {
        let revisions = self.list_used_ids().into_iter().map(|id| {
            let view = self.get(id).ok().and_then(Shard::get_newest_view);
            view.map_or(0, |view| view.logged_slot_revision)
        });
        (self.settled_revision).raise_revision(revisions.min().unwrap_or(0));
    }

    pub fn list_histories(
        &self,
        ids: impl Iterator<Item = ShardId>,
    ) -> Result<Vec<History<'_>>, LedgerError> {
        ids.map(|id| self.get_history(id)).collect()
    }

    /// Returns every shard that has acknowledged a job before this call. With `allows_partial`, one answer suffices.
    pub async fn fetch_used(&self, allows_partial: bool) -> Result<UsedShards, LedgerError> {
        loop {
            let slots = &self.records.get_record().slots;
            let ids = slots.list_used_shards();
            let histories = self.list_histories(ids.iter().copied())?;
            let reads = Vec::from_iter(histories.iter().map(|history| history.get_summary()));
            let (mut used, mut newer_ledger) = (UsedShards::default(), None);
            let results = join_all(reads).await;
            for ((id, history), result) in ids.into_iter().zip(histories).zip(results) {
                match result {
                    Ok(summary) => {
                        used.recovery_ids.insert(id, summary.recovery_id);
                        // A new owner has a job only after a previous one has logged the move.
                        if summary.slot_revision > slots.get_revision() {
                            newer_ledger = Some(history.ledger);
                        }
                    }
                    Err(error) => drop(used.errors.insert(id, error)),
                }
            }
            if (!allows_partial || used.recovery_ids.is_empty())
                && let Some((_, error)) = used.errors.pop_first()
            {
                return Err(error);
            }
            let Some(ledger) = newer_ledger else {
                return Ok(used);
            };
            ledger.client.exchange_records().await;
            if self.records.get_record().slots.get_revision() == slots.get_revision() {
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
        let histories = self.list_histories(recovery_ids.keys().copied())?;
        let reads = Vec::from_iter(histories.into_iter().map(History::get_summary));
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

#[cfg(test)]
mod tests {
    use bulwark_types::{
        record::Retirement,
        testing::{build_first_record, generate_topology, revise_record},
    };
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn call_to_a_shard_that_is_removed_continues_at_its_heir() {
        let (removed, heir) = (ShardId(1), ShardId(0));
        let first = build_first_record(&generate_topology(5, 1, &mut rand::rng()).0);
        let (sender, records) = watch::channel(first.clone());
        let answer_call = |holder| async move {
            if holder == removed {
                std::future::pending::<()>().await;
            }
            holder
        };
        let mut call = std::pin::pin!(follow_holder(records, removed, answer_call));
        assert_eq!((&mut call).now_or_never(), None);
        sender.send_replace(revise_record(&first, |next| {
            let removed_in = Some(next.revision);
            (next.retirements).insert(
                removed,
                Retirement {
                    heir,
                    removed_in,
                    is_imported: true,
                },
            );
        }));
        assert_eq!(call.now_or_never(), Some(heir));
    }
}
