//! Keeps a replaced replica from counting beside its replacement. `docs/internals/replication.md` has the rule.

use std::collections::BTreeMap;

use crate::types::Ballot;
use crate::{Membership, ReplicaIndex};

impl Membership {
    /// Iterates over the indexes for which `other` accepts none of this revision's keys.
    fn list_replaced(&self, other: &Self) -> impl Iterator<Item = ReplicaIndex> {
        ((0..=ReplicaIndex::MAX).zip(self.keys.iter().zip(&other.keys)))
            .filter(|(_, (keys, other_keys))| keys.iter().all(|key| !other_keys.contains(key)))
            .map(|(index, _)| index)
    }
}

#[derive(Default)]
pub(crate) struct Members {
    /// The revision by which the network authenticates peers.
    installed: Membership,
    /// The newest revision that this replica has installed or received. Each message carries it.
    pub newest: Membership,
    /// The last ballot of this replica under which each peer has answered it.
    answered_ballots: BTreeMap<ReplicaIndex, Ballot>,
    /// The last ballot that may have counted a replaced peer. Nothing more is sent under it.
    pub retired_ballot: Option<Ballot>,
}

impl Members {
    pub fn set_installed(&mut self, installed: Membership) {
        self.record_membership(&installed);
        self.installed = installed;
    }

    pub fn record_membership(&mut self, membership: &Membership) {
        if membership.revision > self.newest.revision || self.newest.keys.is_empty() {
            let answered = (self.newest.list_replaced(membership))
                .filter_map(|index| self.answered_ballots.get(&index).copied());
            self.retired_ballot = self.retired_ballot.max(answered.max());
            self.newest = membership.clone();
        }
    }

    /// Returns whether the process that the network takes for `index` has been replaced.
    pub fn is_replaced(&self, index: ReplicaIndex) -> bool {
        (self.newest.list_replaced(&self.installed)).any(|replaced| replaced == index)
    }

    /// Returns whether a replica that knows only `membership` may count a replaced process.
    pub fn is_outdated(&self, membership: &Membership) -> bool {
        self.newest.list_replaced(membership).next().is_some()
    }

    pub fn record_answer(&mut self, index: ReplicaIndex, ballot: Ballot) {
        let answered = self.answered_ballots.entry(index).or_insert(ballot);
        *answered = ballot.max(*answered);
    }
}
