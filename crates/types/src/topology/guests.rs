//! Which workers can be a group's guests, and whether there are enough of them.

use std::collections::BTreeMap;

use super::{Topology, TopologyError, WorkerEntry};
use crate::ids::{GroupId, ShardId, WorkerId};

/// The most groups that one worker serves as a guest.
pub const MAX_GUEST_SEAT_COUNT: usize = 2;

impl Topology {
    /// Returns the shard of a member or a spare, or `None` if the cluster has no such worker.
    pub fn get_worker_shard(&self, worker: WorkerId) -> Option<ShardId> {
        self.get_worker(worker)?;
        (worker.get_spare_shard()).or_else(|| Some(self.groups.get(&worker.group)?.shard))
    }

    /// Iterates over the spare workers of all shards.
    pub fn list_spares(&self) -> impl Iterator<Item = (WorkerId, &WorkerEntry)> {
        self.spares.iter().flat_map(|(&shard, entries)| {
            (0..)
                .zip(entries)
                .filter_map(move |(index, entry)| Some((WorkerId::new_spare(shard, index)?, entry)))
        })
    }

    /// Iterates over the workers that `group` may invite, whatever their operators: the members of
    /// its shard's other groups that are not draining, and its shard's spares.
    pub fn list_guest_candidates(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (WorkerId, &WorkerEntry)> {
        let shard = self.groups.get(&group).map(|entry| entry.shard);
        let members = (shard.into_iter())
            .flat_map(|shard| self.list_shard_groups(shard))
            .filter(move |&(other, entry)| other != group && !entry.is_draining)
            .flat_map(|(group, entry)| {
                (0..)
                    .zip(&entry.members)
                    .map(move |(member, worker)| (WorkerId { group, member }, worker))
            });
        let spares = (self.list_spares()).filter(move |(id, _)| id.get_spare_shard() == shard);
        members.chain(spares)
    }

    /// Checks that every group finds a guest while any one member of each group is down.
    ///
    /// A cluster runs without this, so it is a rule for new clusters and not part of [`Self::validate`].
    pub fn validate_guest_supply(&self) -> Result<(), TopologyError> {
        for (&group, entry) in self.groups.iter().filter(|(_, entry)| !entry.is_draining) {
            // At worst every other group has taken its guest from this group's candidates.
            let group_count = (self.list_shard_groups(entry.shard))
                .filter(|(_, other)| !other.is_draining)
                .count();
            let absent_member = (0..).take(entry.members.len()).find(|&member| {
                let absent = WorkerId { group, member };
                self.count_live_candidates(absent) * MAX_GUEST_SEAT_COUNT < group_count
            });
            if let Some(member) = absent_member {
                return Err(TopologyError::NoGuest {
                    shard: entry.shard,
                    group,
                    member,
                });
            }
        }
        Ok(())
    }

    /// Counts the workers that can take the seat of `absent`, less one of each other group.
    fn count_live_candidates(&self, absent: WorkerId) -> usize {
        let members = &self.groups[&absent.group].members;
        let has_seat = |candidate: &WorkerEntry| {
            (0..).zip(members).any(|(member, entry)| {
                member != absent.member && entry.operator == candidate.operator
            })
        };
        let mut counts = BTreeMap::<_, usize>::new();
        for (id, entry) in self.list_guest_candidates(absent.group) {
            if !has_seat(entry) {
                *counts.entry(id.group).or_default() += 1;
            }
        }
        (counts.iter())
            .map(|(group, count)| count - usize::from(self.groups.contains_key(group)))
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{ids::BankId, testing::generate_topology};

    fn build_topology(groups: &[[u16; 5]], spare_operators: &[u16]) -> Topology {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut topology = generate_topology(5, groups.len() as u16, &mut rng).0;
        for (entry, operators) in topology.groups.values_mut().zip(groups) {
            for (member, &operator) in entry.members.iter_mut().zip(operators) {
                member.operator = BankId(operator);
            }
        }
        let spares = spare_operators.iter().map(|&operator| WorkerEntry {
            operator: BankId(operator),
            ..topology.groups[&GroupId(0)].members[0].clone()
        });
        topology.spares = BTreeMap::from([(ShardId(0), spares.collect())]);
        topology
    }

    #[test]
    fn a_layout_is_accepted_only_if_one_failure_in_each_group_leaves_guests() {
        const FIVE: [u16; 5] = [0, 1, 2, 3, 4];
        for (groups, spare_operators, is_accepted) in [
            (&[FIVE][..], &[][..], false),
            (&[FIVE], &[5], true),
            (&[FIVE], &[0, 1, 2, 3], false),
            (&[FIVE], &FIVE, true),
            (&[FIVE; 4], &[], false),
            (&[FIVE; 2], &[5], true),
            (&[FIVE; 3], &[5], false),
            (&[FIVE; 3], &[5, 5], true),
            (&[FIVE, [1, 2, 3, 4, 5]], &[], false),
            (&[FIVE, [2, 3, 4, 5, 6]], &[], true),
        ] {
            let result = build_topology(groups, spare_operators).validate_guest_supply();
            assert_eq!(
                result.is_ok(),
                is_accepted,
                "{groups:?} {spare_operators:?}"
            );
        }
    }

    #[test]
    fn a_draining_group_and_another_shard_lend_no_guest() {
        let topology = build_topology(&[[0, 1, 2, 3, 4], [5, 6, 7, 8, 9]], &[]);
        let (mut drained, mut split) = (topology.clone(), topology);
        drained.groups.get_mut(&GroupId(1)).unwrap().is_draining = true;
        split.groups.get_mut(&GroupId(1)).unwrap().shard = ShardId(1);
        assert!(drained.validate_guest_supply().is_err() && split.validate_guest_supply().is_err());
    }
}
