//! The authority's changes of a slot table. Each only appends moves.

use std::collections::{BTreeMap, BTreeSet};

use super::{ForwardingRule, KeySet, SlotMove, SlotTable, SlotTableError};
use crate::ids::{JobId, ShardId};

impl SlotTable {
    /// Appends the moves of record `revision` that give every key the owners which the logged `rules` of
    /// each shard gave it. A repeated call adds the rules that an outdated copy of a log lacked.
    pub fn adopt_rules(&mut self, rules: &BTreeMap<ShardId, Vec<ForwardingRule>>, revision: u64) {
        if (rules.iter()).all(|(&source, rules)| self.has_forwarding_rules(source, rules)) {
            return;
        }
        // A shard forwarded only to shards that follow it in this order, and by its first matching rule.
        let mut sources = Vec::from_iter(rules.keys().copied());
        sources.sort_by_key(|source| !self.first_owners.contains(source));
        for source in sources {
            self.moves
                .extend(rules[&source].iter().map(|rule| SlotMove {
                    revision,
                    source,
                    target: rule.target,
                    keys: KeySet::ForwardedPpm(rule.share_ppm),
                }));
        }
    }

    /// Returns the slots of each owner, in ascending order. An adopted rule splits a slot, which then
    /// counts for the owner of one sample key.
    pub fn list_owned_slots(&self) -> BTreeMap<ShardId, Vec<u16>> {
        let mut slots = BTreeMap::<_, Vec<_>>::new();
        for slot in 0..=u16::MAX {
            let key_id = JobId((u128::from(slot) << 112).to_be_bytes());
            let (owner, _) = self.find_owner(key_id);
            slots.entry(owner).or_default().push(slot);
        }
        slots
    }

    /// Appends the moves of record `revision` that give each of `targets` keys in proportion to its weight.
    /// Only a shard above its part loses slots, and a shard without a weight keeps no key.
    pub fn rebalance_slots(
        &mut self,
        weights: &BTreeMap<ShardId, usize>,
        targets: &BTreeSet<ShardId>,
        revision: u64,
    ) -> Result<(), SlotTableError> {
        let total_weight: usize = weights.values().sum();
        let (&heaviest_shard, _) = (weights
            .iter()
            .filter(|&(shard, &weight)| weight > 0 && targets.contains(shard)))
        .max_by_key(|&(_, weight)| weight)
        .ok_or(SlotTableError::NoShard)?;
        let get_quota = |shard| (weights.get(&shard).unwrap_or(&0) << u16::BITS) / total_weight;
        let owned_slots = self.list_owned_slots();
        let get_slots = |shard| owned_slots.get(&shard).map_or(&[][..], Vec::as_slice);
        let mut deficits = Vec::from_iter(targets.iter().map(|&shard| {
            let deficit = get_quota(shard).saturating_sub(get_slots(shard).len());
            (shard, deficit)
        }));
        let mut next = self.clone();
        for source in self.list_used_shards() {
            let (mut slots, quota) = (get_slots(source), get_quota(source));
            let mut append_move = |target, slots| {
                next.moves.push(SlotMove {
                    revision,
                    source,
                    target,
                    keys: KeySet::Slots(slots),
                });
            };
            for (target, deficit) in &mut deficits {
                let count = slots.len().saturating_sub(quota).min(*deficit);
                let (kept_slots, moved_slots) = slots.split_at(slots.len() - count);
                if let Some(&first_slot) = moved_slots.first() {
                    append_move(*target, first_slot..=u16::MAX);
                }
                (slots, *deficit) = (kept_slots, *deficit - count);
            }
            // Rounding and split slots leave a few keys.
            if quota == 0 && !self.is_vacated(source) {
                append_move(heaviest_shard, 0..=u16::MAX);
            }
        }
        next.validate(revision)?;
        *self = next;
        Ok(())
    }

    /// Returns the used shards that have not given all of their keys away.
    pub fn list_owners(&self) -> BTreeSet<ShardId> {
        let mut shards = self.list_used_shards();
        shards.retain(|&shard| !self.is_vacated(shard));
        shards
    }

    /// Returns whether the last move from or to `shard` took all of its keys.
    fn is_vacated(&self, shard: ShardId) -> bool {
        (self.moves.iter())
            .rfind(|slot_move| slot_move.source == shard || slot_move.target == shard)
            .is_some_and(|last| last.source == shard && last.keys == KeySet::Slots(0..=u16::MAX))
    }
}
