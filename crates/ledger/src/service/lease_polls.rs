//! A coordinator's long polls for leases.

use bulwark_messages::ledger_api::GroupResponse;
use bulwark_types::ids::{FencingToken, GroupId};
use tokio::time::Instant;

use super::{Ledger, RequestError, compute_wait_deadline};
use crate::machine::Topic;

impl Ledger {
    /// Of several waiting polls, one returns for each new lease, and continues where the previous
    /// response ended. Only a `wait_ms` of 0 repeats the leases above `after_token`.
    pub(super) async fn poll_batch_leases(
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
                let polled = (core.lease_cursors).take_batch_leases(
                    &core.state,
                    group,
                    after_token,
                    wait_ms,
                );
                if Instant::now() >= deadline || !polled.leases.is_empty() {
                    return Ok(GroupResponse::BatchLeases(polled));
                }
                core.subscribe_topic(Topic::BatchLease(group))
            };
            self.wait_for_event(subscription, deadline).await?;
        }
        self.read_group(group).await
    }
}
