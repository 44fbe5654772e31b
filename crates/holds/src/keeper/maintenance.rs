//! The background work that no request waits for: the outcomes of orphaned claims, and booked loans.

use std::{collections::BTreeSet, sync::Arc};

use bulwark_types::ids::ShardId;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::HoldKeeper;
use crate::{
    claim::{Claim, ClaimId, ClaimState},
    host::{Host, JobOutcome},
    timing::{LOOKUP_INTERVAL, SYNC_INTERVAL},
};

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 128;

impl HoldKeeper {
    /// Returns the claim's shard if it has not answered.
    async fn look_up_outcome(&self, host: &impl Host, claim: Arc<Claim>) -> Result<(), ShardId> {
        let is_final = {
            let state = self.state.lock();
            let recovery_id = state.membership.get_recovery_id(claim.shard);
            // Otherwise the table of the shard or its heir shows whether the job was admitted.
            let may_be_forgotten = claim.state == ClaimState::Admitted
                || recovery_id.is_some_and(|id| id != claim.recovery_id);
            may_be_forgotten && claim.deadline < state.get_time(host)
        };
        let state = match host.fetch_outcome(claim.id.job_id, 0).await {
            None => return Err(claim.shard),
            Some(JobOutcome::Approved) => ClaimState::Approved,
            Some(JobOutcome::Declined) => ClaimState::Declined,
            Some(JobOutcome::Unknown) if is_final => ClaimState::Unknown,
            Some(JobOutcome::Unknown | JobOutcome::Live) => return Ok(()),
        };
        self.merge_claims(&[claim.with_state(state)]);
        Ok(())
    }

    /// Looks up the outcomes of the unsettled claims that `is_selected` accepts.
    async fn settle_claims(&self, host: &impl Host, mut is_selected: impl FnMut(ClaimId) -> bool) {
        let (claims, mut silent_shards) = {
            let state = &mut *self.state.lock();
            let time = state.get_time(host);
            state.store.remove_ended_claims(time);
            let claims =
                (state.store.list_unsettled_claims()).filter(|claim| is_selected(claim.id));
            let silent_shards = BTreeSet::from_iter(state.membership.list_silent_shards());
            (Vec::from_iter(claims.cloned()), silent_shards)
        };
        let mut lookups = FuturesUnordered::new();
        for claim in claims {
            if lookups.len() >= MAX_CONCURRENT_LOOKUP_COUNT
                && let Some(Err(shard)) = lookups.next().await
            {
                silent_shards.insert(shard);
            }
            if !silent_shards.contains(&claim.shard) {
                lookups.push(self.look_up_outcome(host, claim));
            }
        }
        while lookups.next().await.is_some() {}
    }

    pub(super) async fn settle_claims_forever(&self, host: &impl Host) {
        let mut seen_ids = BTreeSet::new();
        loop {
            let new_epoch = self.wait_until(|state| {
                (state.membership.get_epoch()).filter(|&epoch| state.settled_epoch != Some(epoch))
            });
            let new_epoch = timeout(LOOKUP_INTERVAL, new_epoch).await.ok();
            if new_epoch.is_some() {
                self.request_write();
            }
            // The agent that has submitted a job usually announces its outcome within one interval.
            let former_ids = std::mem::take(&mut seen_ids);
            let is_selected = |id| {
                seen_ids.insert(id);
                new_epoch.is_some() || former_ids.contains(&id)
            };
            self.settle_claims(host, is_selected).await;
            self.update_state(|state| state.settled_epoch = new_epoch.or(state.settled_epoch));
        }
    }

    pub(super) async fn close_booked_claims_forever(&self, host: &impl Host) {
        loop {
            sleep(SYNC_INTERVAL).await;
            let claims = Vec::from_iter(self.state.lock().store.list_funded_claims().cloned());
            if claims.is_empty() {
                continue;
            }
            let fundings = Vec::from_iter(claims.iter().filter_map(|claim| claim.get_funding()));
            let is_booked = host.find_booked_loans(&fundings).await.unwrap_or_default();
            self.update_state(|state| {
                let closed = ClaimState::Closed(state.get_time(host));
                for (claim, _) in claims.iter().zip(is_booked).filter(|entry| entry.1) {
                    state.merge_claim(&claim.with_state(closed.clone()));
                }
            });
        }
    }
}
