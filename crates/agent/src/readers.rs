//! Which members of a group can unseal this agent's inputs. Bit `i` of a mask stands for member `i`.
//!
//! A member cannot tell an input under keys that it lacks from a malformed one, and three such members
//! sign `input_invalid`. So no job is saved unless three members of its group can read every input.

use std::sync::Arc;

use bulwark_messages::{
    ledger_api::GroupStatus,
    worker_keys::{MemberKeys, ShardConfiguration},
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    ids::{GroupId, PublicKey},
    topology::Topology,
};

/// An agent's keys, and what one shard knows of its groups.
pub struct Readers<'a> {
    pub topology: Arc<Topology>,
    pub verifying_key: PublicKey,
    pub configuration: &'a ShardConfiguration,
    pub statuses: &'a [GroupStatus],
}

fn build_mask(is_selected: impl Fn(usize) -> bool) -> u8 {
    (0..GROUP_SIZE)
        .map(|index| u8::from(is_selected(index)) << index)
        .sum()
}

impl Readers<'_> {
    /// Selects every member of a group that the leader does not know, since the leader refuses its jobs.
    fn select_members(
        &self,
        group: GroupId,
        is_selected: impl Fn(usize, &MemberKeys) -> bool,
    ) -> u8 {
        let members = self.configuration.groups.get(&group);
        build_mask(|index| members.is_none_or(|members| is_selected(index, &members[index])))
    }

    /// Returns the members whose sealing key the agent has, and that have its verifying key.
    pub fn compute_reader_mask(&self, group: GroupId) -> u8 {
        let entry = self.topology.groups.get(&group);
        self.select_members(group, |index, keys| {
            entry.is_some_and(|entry| entry.members[index].sealing_key == keys.sealing_key)
                && keys.verifying_keys.contains(&self.verifying_key)
        })
    }

    fn compute_live_mask(&self, group: GroupId) -> u8 {
        let status = self.statuses.iter().find(|status| status.group == group);
        build_mask(|index| status.is_some_and(|status| status.health.live_members[index]))
    }

    /// Returns whether the members in `mask` can finish a job now, or once a group without a quorum is back.
    fn has_quorum(&self, group: GroupId, mask: u8) -> bool {
        let is_quorum = |mask: u8| mask.count_ones() as usize >= GROUP_QUORUM;
        let live_mask = self.compute_live_mask(group);
        is_quorum(mask) && (is_quorum(mask & live_mask) || !is_quorum(live_mask))
    }

    /// Returns the readers if the agent may contribute to a job of `group`: they are a quorum, and lack at
    /// most one live member. The readers of two such banks then include three of five live members.
    pub fn find_contribution_mask(&self, group: GroupId) -> Option<u8> {
        let mask = self.compute_reader_mask(group);
        let excluded_count = (self.compute_live_mask(group) & !mask).count_ones();
        (excluded_count <= 1 && self.has_quorum(group, mask)).then_some(mask)
    }

    /// Returns whether a member of `group` that is no reader has a newer revision than the agent.
    pub fn has_newer_keys(&self, group: GroupId) -> bool {
        let newer_mask =
            self.select_members(group, |_, keys| keys.revision > self.topology.revision);
        newer_mask & !self.compute_reader_mask(group) != 0
    }

    /// Returns whether the shard's revision drains `group`.
    pub fn is_draining(&self, group: GroupId) -> bool {
        self.configuration.settings.draining_groups.contains(&group)
    }
}
