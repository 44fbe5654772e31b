//! Decides when a group's key may be registered.
//!
//! A member could make up a key, and then sign receipts alone. An honest member sends only a key whose
//! generation it took part in, and at most two members collude.
//!
//! Invariant: a key is registered only after [`GROUP_QUORUM`] members have sent it. The votes need no
//! log, since members repeat them to each new leader.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::{
    GROUP_QUORUM,
    ids::{GroupId, WorkerId},
};

/// The newest key that each member of each group has sent.
#[derive(Default)]
pub(super) struct KeyVotes(BTreeMap<GroupId, BTreeMap<u8, GroupKey>>);

impl KeyVotes {
    /// Replaces the vote of `worker`, and returns whether `key` has a quorum.
    pub(super) fn record_vote(&mut self, worker: WorkerId, key: &GroupKey) -> bool {
        let votes = self.0.entry(worker.group).or_default();
        votes.insert(worker.member, key.clone());
        votes.values().filter(|&vote| vote == key).count() >= GROUP_QUORUM
    }
}
