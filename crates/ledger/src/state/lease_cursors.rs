//! Where the leader's responses to each coordinator's polls have ended. This is not replicated.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::PolledLeases;
use bulwark_types::{
    batch::CommittedLease,
    ids::{FencingToken, GroupId},
};

use super::LedgerState;

/// For each group, the coordinator term and the last lease of the newest response to its polls.
#[derive(Default)]
struct Cursors(BTreeMap<GroupId, (u64, FencingToken)>);

impl Cursors {
    fn take_leases<L, I: Iterator<Item = (FencingToken, L)>>(
        &mut self,
        state: &LedgerState,
        group: GroupId,
        after_token: FencingToken,
        wait_ms: u32,
        list_leases: impl FnOnce(FencingToken) -> I,
    ) -> PolledLeases<L> {
        let term = state.get_group_term(group);
        let previous_token = match self.0.get(&group) {
            Some(&(polled_term, token)) if polled_term == term && wait_ms > 0 => {
                token.max(after_token)
            }
            _ => after_token,
        };
        let (mut tokens, leases): (Vec<_>, _) = list_leases(previous_token).unzip();
        (self.0).insert(group, (term, tokens.pop().unwrap_or(previous_token)));
        PolledLeases {
            recovery_id: state.get_recovery_id(),
            previous_token,
            leases,
        }
    }
}

/// The cursors of both kinds of poll.
#[derive(Default)]
pub struct LeaseCursors {
    jobs: Cursors,
    batches: Cursors,
}

impl LeaseCursors {
    /// Returns the live leases above `after_token` for the current coordinator of `group`. Unless
    /// `wait_ms` is 0, they continue where the previous response ended.
    pub fn take_batch_leases(
        &mut self,
        state: &LedgerState,
        group: GroupId,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> PolledLeases<CommittedLease> {
        (self.batches).take_leases(state, group, after_token, wait_ms, |token| {
            (state.list_batch_leases(group, token)).map(|lease| (lease.lease.token, lease))
        })
    }

    /// Like [`Self::take_batch_leases`], for the leases of single jobs.
    pub fn take_leases(
        &mut self,
        state: &LedgerState,
        group: GroupId,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> PolledLeases {
        (self.jobs).take_leases(state, group, after_token, wait_ms, |token| {
            (state.list_leases(group, token))
                .filter_map(|lease| Some((lease.token, lease.replace_job(lease.job.inputs?))))
        })
    }
}
