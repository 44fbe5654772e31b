//! Lets the shards stop asking a lender that has become inquiry-only.
//!
//! Invariant: the bank reports that it has no holds only once every shard refuses its claims, and no earlier one counts.
//! It reports that only once each of its agents has answered that it has no book, since the bank's statement can be outdated.

use bulwark_types::wire;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{HoldKeeper, State, replication::SiblingMessage};
use crate::{
    host::Host,
    timing::{CATCH_UP_TIMEOUT, SYNC_INTERVAL},
};

impl State {
    /// Returns whether the agent has caught up, and no claim counts or can count again.
    fn has_no_holds(&mut self, host: &impl Host) -> bool {
        let clocks = self.read_expiry_clocks(host);
        self.get_epoch().is_some()
            && self.membership.list_unrestored_histories().next().is_none()
            && self.store.list_uncommitted_claims(None).is_empty()
            && self.store.list_holds("", clocks).next().is_none()
    }
}

impl HoldKeeper {
    /// Returns whether this agent or a sibling has a book, or a sibling does not answer.
    async fn may_have_book(&self, host: &impl Host) -> bool {
        let mut calls = Vec::new();
        for index in (0..host.get_agent_count()).filter(|&index| index != self.agent_index) {
            calls.push(host.call_sibling(index, wire::encode(&SiblingMessage::HasBook)));
        }
        let no_book_answer = Some(wire::encode(&false));
        host.has_book() || (join_all(calls).await.iter()).any(|answer| *answer != no_book_answer)
    }

    async fn report_end_of_holds(&self, host: &impl Host, revision: u64) {
        // The reads show a fence that has let a funding skip this agent before the claim's expiry.
        if !self.state.lock().has_no_holds(host) {
            return;
        }
        let number = self.update_state(|state| state.membership.request_all_reads());
        let answers =
            self.wait_until(|state| state.membership.have_all_answered(number).then_some(()));
        if timeout(CATCH_UP_TIMEOUT, answers).await.is_ok() {
            self.update_state(|state| {
                if state.has_no_holds(host) {
                    state.membership.record_end_of_holds(revision);
                }
            });
        }
    }

    pub(super) async fn report_end_of_holds_forever(&self, host: &impl Host) {
        loop {
            let reported_revision = self
                .state
                .lock()
                .membership
                .get_register()
                .no_holds_revision;
            if let Some(revision) = host.get_inquiry_only_revision()
                && revision > reported_revision
                && !self.may_have_book(host).await
            {
                self.report_end_of_holds(host, revision).await;
            }
            sleep(SYNC_INTERVAL).await;
        }
    }
}
