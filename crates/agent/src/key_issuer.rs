//! Draws idempotency keys that need only healthy shards.
//!
//! Invariant: health only selects among new keys. A key's route depends on the cluster record alone, so no key ever
//! moves because of an outage, and a wrong guess costs one check its latency.

use std::collections::BTreeSet;

use bulwark_types::{
    ids::ShardId,
    issued_key::{DerivedKey, KeyOrigin},
};

use crate::{agent::Agent, shard::Shard};

/// Finds a shard with 1% of the slots with a probability of 1 - 10^-17.
const MAX_DRAW_COUNT: usize = 4096;

impl Agent {
    /// Prefers the shards that take checks now, and then those that are not down, as during a change of leader.
    pub fn issue_key(&self) -> Option<String> {
        (self.draw_key(Shard::is_responsive, Shard::is_ready))
            .or_else(|| self.draw_key(|shard| !shard.ledger.liveness.is_down(), |_| true))
    }

    /// Returns a key all of whose shards satisfy `can_answer`, and whose owner satisfies `can_admit` too.
    fn draw_key(
        &self,
        can_answer: fn(&Shard) -> bool,
        can_admit: fn(&Shard) -> bool,
    ) -> Option<String> {
        let (record, topology, secret) =
            (self.get_record(), self.get_topology(), self.get_secret());
        let answering_shards = self.shards.list_used().filter(|shard| can_answer(shard));
        let answering_ids = BTreeSet::from_iter(answering_shards.map(|shard| shard.id));
        let is_usable = |id: &ShardId| answering_ids.contains(id) && can_admit(&self.shards[id]);
        let owners = BTreeSet::from_iter(record.slots.list_owners().into_iter().filter(is_usable));
        if owners.is_empty() {
            return None;
        }
        let revision = self.shards.settled_revision.get_revision();
        let origin = KeyOrigin::find(&record, revision).unwrap_or_default();
        let mut keys = (0..MAX_DRAW_COUNT).map(|_| origin.draw_key(&secret, &mut rand::rng()));
        keys.find(|key| {
            self.route_key(DerivedKey::new(&secret, key.as_bytes()))
                .is_ok_and(|route| {
                    owners.contains(&topology.get_job_shard(route.submission_id))
                        && (route.previous_ids.iter())
                            .map(|&id| record.find_holder(topology.get_job_shard(id)))
                            .all(|holder| answering_ids.contains(&holder))
                })
        })
    }
}
