//! A coordinator's long polls for leases.

use bulwark_messages::ledger_api::GroupResponse;
use bulwark_types::ids::{FencingToken, GroupId};
use tokio::time::Instant;

use super::{Ledger, RequestError, compute_wait_deadline};
use crate::{machine::Topic, state::LoggedJob};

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
        let deadline = compute_wait_deadline(wait_ms);
        loop {
            let subscription = {
                let core = &mut *self.shared.core.lock();
                if core.state.get_group_term(group) != term {
                    break;
                }
                let polled =
                    (core.lease_cursors).take_leases(&core.state, group, after_token, wait_ms);
                if !polled.leases.is_empty() || Instant::now() >= deadline {
                    return Ok(GroupResponse::Leases(polled));
                }
                if let Some(jobs) = core.upcoming_jobs.remove(&group) {
                    return Ok(GroupResponse::UpcomingJobs(jobs));
                }
                core.subscribe_topic(Topic::Lease(group))
            };
            self.wait_for_event(subscription, deadline).await?;
        }
        self.read_group(group).await
    }
}
