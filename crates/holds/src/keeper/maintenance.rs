//! The background work that no request waits for: the outcomes of orphaned claims.

use std::{collections::BTreeSet, sync::Arc};

use bulwark_types::{
    hold_table::{AgentEpochs, MAX_WRITTEN_ENTRY_COUNT},
    ids::ShardId,
    wire,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::{HoldKeeper, replication::SiblingMessage};
use crate::{
    ages::AgeReport,
    claim::{Claim, ClaimId, ClaimState},
    host::{Host, JobOutcome},
    timing::{FENCE_TIMEOUT, LOOKUP_INTERVAL, SYNC_INTERVAL},
};

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 128;

impl HoldKeeper {
    /// Returns the claim's shard if it has not answered.
    pub(super) async fn look_up_outcome(
        &self,
        host: &impl Host,
        claim: Arc<Claim>,
    ) -> Result<(), ShardId> {
        let is_final = {
            let state = self.state.lock();
            let recovery_id = state.membership.get_recovery_id(claim.shard);
            // Otherwise the table of the shard or its heir shows whether the job was admitted.
            let may_be_forgotten = claim.state == ClaimState::Admitted
                || recovery_id.is_some_and(|id| id != claim.recovery_id);
            may_be_forgotten && claim.deadline < state.get_time(host)
        };
        let job_id = claim.id.job_id;
        let claims = match host.fetch_outcome(job_id, 0).await.ok_or(claim.shard)? {
            JobOutcome::Unknown if is_final => vec![claim.with_state(ClaimState::Unknown)],
            outcome => self.state.lock().list_settled_claims(job_id, outcome),
        };
        self.merge_claims(&claims);
        Ok(())
    }

    /// Asks the siblings that have not answered since the last join for the outcomes and the ages that this agent lacks.
    async fn fetch_sibling_outcomes(&self, host: &impl Host) {
        let (ids, siblings) = {
            let state = &mut *self.state.lock();
            if state.unasked_siblings.is_empty() {
                return;
            }
            let claims = (state.store.list_claims())
                .filter(|claim| claim.is_unsettled() || claim.state == ClaimState::Unknown);
            let siblings = state.unasked_siblings.clone();
            let ids = Vec::from_iter(claims.map(|claim| claim.id));
            (ids, siblings)
        };
        let mut requests = Vec::from_iter(ids.chunks(MAX_WRITTEN_ENTRY_COUNT));
        if requests.is_empty() {
            requests.push(&[]);
        }
        let fetch_outcomes = async |index| {
            for ids in &requests {
                let call =
                    host.call_sibling(index, wire::encode(&SiblingMessage::Get(ids.to_vec())));
                let reply = timeout(FENCE_TIMEOUT, call).await.ok()??;
                let (claims, ages): (Vec<_>, AgeReport) = wire::decode(&reply).ok()?;
                self.merge_claims(&claims);
                self.state.lock().age_clock.merge_report(ages);
            }
            self.state.lock().unasked_siblings.remove(&index);
            Some(())
        };
        let mut fetches = Vec::new();
        for index in siblings {
            fetches.push(fetch_outcomes(index));
        }
        join_all(fetches).await;
    }

    /// Looks up the outcomes of the unsettled claims that `is_selected` accepts.
    async fn settle_claims(&self, host: &impl Host, mut is_selected: impl FnMut(ClaimId) -> bool) {
        let (claims, mut silent_shards) = {
            let state = &mut *self.state.lock();
            let time = state.read_expiry_clocks(host).get_deletion_time();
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

    pub(super) async fn fetch_sibling_outcomes_forever(&self, host: &impl Host) {
        loop {
            sleep(SYNC_INTERVAL).await;
            self.fetch_sibling_outcomes(host).await;
        }
    }

    pub(super) async fn settle_claims_forever(&self, host: &impl Host) {
        let (mut seen_ids, mut seen_epochs) = (BTreeSet::new(), AgentEpochs::default());
        loop {
            let new_epoch = self.wait_until(|state| {
                (state.membership.get_epoch()).filter(|&epoch| state.settled_epoch != Some(epoch))
            });
            let new_epoch = timeout(LOOKUP_INTERVAL, new_epoch).await.ok();
            if new_epoch.is_some() {
                self.request_write();
                self.complete_deletions(host).await;
            }
            // The agent that has submitted a job usually announces its outcome within one interval.
            let former_ids = std::mem::take(&mut seen_ids);
            let is_selected = |id| {
                seen_ids.insert(id);
                new_epoch.is_some() || former_ids.contains(&id)
            };
            self.settle_claims(host, is_selected).await;
            // An agent that has joined can have the outcome of a job that retention has removed.
            let epochs = self.state.lock().membership.get_known_epochs();
            if std::mem::replace(&mut seen_epochs, epochs) != epochs || new_epoch.is_some() {
                self.update_state(|state| {
                    state.unasked_siblings = state.membership.list_siblings().collect()
                });
                self.fetch_sibling_outcomes(host).await;
            }
            self.update_state(|state| state.settled_epoch = new_epoch.or(state.settled_epoch));
        }
    }
}
