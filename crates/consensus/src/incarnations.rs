//! Keeps two processes with one replica's key from counting at once. `docs/internals/replication.md` has the rule.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{Config, ReplicaIndex};

/// The low bits of an incarnation are random, so that two processes do not choose the same one.
const RANDOM_BIT_COUNT: u32 = 20;

pub(crate) struct Incarnations {
    own_index: usize,
    own: u64,
    /// The incarnation under which this process took its last floor.
    floor_incarnation: Option<u64>,
    /// The highest known incarnation of each index.
    newest: Vec<u64>,
    /// The peers that have probed this process since it was superseded.
    probers: BTreeSet<ReplicaIndex>,
}

fn get_random_bits(boot_id: u64) -> u64 {
    boot_id % (1 << RANDOM_BIT_COUNT)
}

fn compute_successor(incarnation: u64, boot_id: u64) -> u64 {
    incarnation.saturating_add(1 + get_random_bits(boot_id))
}

impl Incarnations {
    /// `newest` has the incarnations that the previous boot stored, or is empty. In that case,
    /// `wall_time` usually puts the first incarnation above those of earlier boots.
    pub fn new(config: &Config, wall_time: Duration, boot_id: u64, mut newest: Vec<u64>) -> Self {
        let own_index = usize::from(config.replica_index);
        newest.resize(config.replica_count.into(), 0);
        let own = ((wall_time.as_millis() as u64) << RANDOM_BIT_COUNT | get_random_bits(boot_id))
            .max(compute_successor(newest[own_index], boot_id));
        newest[own_index] = own;
        Self {
            own_index,
            own,
            floor_incarnation: None,
            newest,
            probers: BTreeSet::new(),
        }
    }

    /// Returns what each message carries: this process's incarnation, and the newest of each peer.
    pub fn list_incarnations(&self) -> Vec<u64> {
        let mut incarnations = self.newest.clone();
        incarnations[self.own_index] = self.own;
        incarnations
    }

    /// Returns whether any of `incarnations` is new.
    pub fn merge_incarnations(&mut self, incarnations: &[u64]) -> bool {
        let mut has_changed = false;
        for (newest, incarnation) in self.newest.iter_mut().zip(incarnations) {
            has_changed |= incarnation > newest;
            *newest = (*newest).max(*incarnation);
        }
        has_changed
    }

    /// Returns whether a message's `incarnations` have a superseded one for `index`.
    pub fn is_outdated(&self, incarnations: &[u64], index: ReplicaIndex) -> bool {
        let index = usize::from(index);
        (incarnations.get(index)).is_some_and(|incarnation| *incarnation < self.newest[index])
    }

    pub fn is_superseded(&self) -> bool {
        self.own < self.newest[self.own_index]
    }

    /// Returns whether this process has a floor that covers the promises of all others with its index.
    pub fn has_floor(&self) -> bool {
        self.floor_incarnation == Some(self.newest[self.own_index])
    }

    pub fn record_floor(&mut self) {
        self.floor_incarnation = Some(self.own);
    }

    pub fn record_probe(&mut self, from_index: ReplicaIndex) {
        if self.is_superseded() {
            self.probers.insert(from_index);
        }
    }

    /// Supersedes the other process if this one and the peers whose calls reach it are a majority.
    /// Returns the new boot ID in that case.
    pub fn reclaim_index(
        &mut self,
        config: &Config,
        draw_boot_id: impl FnOnce() -> u64,
    ) -> Option<u64> {
        let boot_id = (1 + self.probers.len() >= config.get_majority() && self.is_superseded())
            .then(draw_boot_id)?;
        self.own = compute_successor(self.newest[self.own_index], boot_id);
        self.newest[self.own_index] = self.own;
        self.probers.clear();
        Some(boot_id)
    }
}
