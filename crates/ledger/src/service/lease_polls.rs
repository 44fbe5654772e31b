//! A coordinator's long polls for leases.

use bulwark_messages::ledger_api::GroupResponse;
use bulwark_types::ids::{FencingToken, GroupId};
use tokio::time::Instant;

use super::{Ledger, RequestError, compute_wait_deadline};
use crate::{
    machine::{Core, Topic},
    state::LoggedJob,
};

impl Ledger {
    /// Lets the likely lessee of `job` fetch its inputs during the commit, which also takes a round trip.
    pub(super) fn announce_job(&self, job: &LoggedJob) {
        let core = &mut *self.shared.core.lock();
        if let (Some(group), Some(inputs)) = (core.state.predict_lessee(job), job.inputs) {
            core.add_upcoming_job(group, inputs);
        }
    }

    /// Of several waiting polls, one returns for each new lease, and continues where the previous
    /// response ended. Only a `wait_ms` of 0 repeats the leases above `after_token`.
    pub(super) async fn poll_leases(
        &self,
        group: GroupId,
        term: u64,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> Result<GroupResponse, RequestError> {
        let take_response = |core: &mut Core, has_timed_out| {
            let polled = (core.lease_cursors).take_leases(&core.state, group, after_token, wait_ms);
            match has_timed_out || !polled.leases.is_empty() {
                true => Some(GroupResponse::Leases(polled)),
                false => (core.upcoming_jobs.remove(&group)).map(GroupResponse::UpcomingJobs),
            }
        };
        (self.wait_for_leases(group, term, wait_ms, Topic::Lease(group), take_response)).await
    }

    /// Like [`Self::poll_leases`].
    pub(super) async fn poll_batch_leases(
        &self,
        group: GroupId,
        term: u64,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> Result<GroupResponse, RequestError> {
        let take_response = |core: &mut Core, has_timed_out: bool| {
            let polled =
                (core.lease_cursors).take_batch_leases(&core.state, group, after_token, wait_ms);
            (has_timed_out || !polled.leases.is_empty())
                .then_some(GroupResponse::BatchLeases(polled))
        };
        let topic = Topic::BatchLease(group);
        (self.wait_for_leases(group, term, wait_ms, topic, take_response)).await
    }

    /// Calls `take_response` at each event of `topic` and after `wait_ms`, while `term` is that of `group`.
    async fn wait_for_leases(
        &self,
        group: GroupId,
        term: u64,
        wait_ms: u32,
        topic: Topic,
        take_response: impl Fn(&mut Core, bool) -> Option<GroupResponse>,
    ) -> Result<GroupResponse, RequestError> {
        let deadline = compute_wait_deadline(wait_ms);
        loop {
            let subscription = {
                let core = &mut *self.shared.core.lock();
                if core.state.get_group_term(group) != term {
                    break;
                }
                if let Some(response) = take_response(core, Instant::now() >= deadline) {
                    return Ok(response);
                }
                core.subscribe_topic(topic)
            };
            self.wait_for_event(subscription, deadline).await?;
        }
        self.read_group(group).await
    }
}
