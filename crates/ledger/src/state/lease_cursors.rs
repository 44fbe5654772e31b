//! Where the leader's responses to each coordinator's polls have ended. This is not replicated.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::PolledLeases;
use bulwark_types::ids::{FencingToken, GroupId};

use super::LedgerState;

/// For each group, the coordinator term and the last lease of the newest response to its polls.
#[derive(Default)]
pub struct LeaseCursors(BTreeMap<GroupId, (u64, FencingToken)>);

impl LeaseCursors {
    /// Returns the live leases above `after_token` for the current coordinator of `group`. Unless
    /// `wait_ms` is 0, they continue where the previous response ended.
    pub fn take_batch_leases(
        &mut self,
        state: &LedgerState,
        group: GroupId,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> PolledLeases {
        let term = state.get_group_term(group);
        let previous_token = match self.0.get(&group) {
            Some(&(polled_term, token)) if polled_term == term && wait_ms > 0 => {
                token.max(after_token)
            }
            _ => after_token,
        };
        let leases = Vec::from_iter(state.list_batch_leases(group, previous_token));
        let last_token = (leases.last()).map_or(previous_token, |committed| committed.lease.token);
        self.0.insert(group, (term, last_token));
        PolledLeases {
            recovery_id: state.get_recovery_id(),
            previous_token,
            leases,
        }
    }
}
