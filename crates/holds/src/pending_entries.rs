//! The entries of one shard that lack their claims' outcomes, which must outlast the jobs and every file.
//!
//! Invariant: an agent overwrites each entry that it has read without an outcome, and its file has no cursor beyond such
//! an entry. So whether an entry is written depends only on what the shard has, and never on a verdict or a change.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    claim::{Claim, ClaimId, ClaimState},
    claim_store::ClaimStore,
};

/// The entry number of a cursor that precedes an entry, and the entry's claim.
pub(crate) type EntryKey = (u64, ClaimId);

#[derive(Default)]
pub(crate) struct PendingEntries(BTreeMap<EntryKey, Arc<Claim>>);

impl PendingEntries {
    /// Records the `claims` of a page that follows `entry_number`.
    pub fn record_page(&mut self, entry_number: u64, claims: &[Arc<Claim>]) {
        let claims = (claims.iter()).filter(|claim| claim.state == ClaimState::Admitted);
        (self.0).extend(claims.map(|claim| ((entry_number, claim.id), claim.clone())));
    }

    /// Returns the entry number of a cursor that precedes all of the entries.
    pub fn get_first_number(&self) -> Option<u64> {
        self.0.keys().next().map(|key| key.0)
    }

    /// Lists up to `max_count` entries that can be overwritten, with their new claims. The shard must have every change
    /// of `store`, since a changed claim no longer has an outcome.
    pub fn list_outcomes(
        &mut self,
        store: &ClaimStore,
        max_count: usize,
    ) -> Vec<(EntryKey, Arc<Claim>)> {
        let (mut outcomes, mut lost_keys) = (Vec::new(), Vec::new());
        for (&key, entry_claim) in &self.0 {
            // Only a change of its job's other claim removes a claim before its entry expires.
            let state = (store.get_claim(entry_claim.id)).map_or(ClaimState::Approved, |claim| {
                claim.without_change().state.clone()
            });
            match state {
                _ if outcomes.len() >= max_count => break,
                ClaimState::Submitted | ClaimState::Admitted => {}
                ClaimState::Approved | ClaimState::Declined => {
                    outcomes.push((key, entry_claim.with_state(state)))
                }
                // A sibling can still have this outcome.
                _ => lost_keys.push(key),
            }
        }
        self.remove_entries(lost_keys);
        outcomes
    }

    pub fn remove_entries(&mut self, keys: impl IntoIterator<Item = EntryKey>) {
        keys.into_iter().for_each(|key| _ = self.0.remove(&key));
    }
}
