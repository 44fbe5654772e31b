//! Ends a claim with its submission or its job, at every agent that can vote.
//!
//! Invariant: a desk learns of a refusal or an outcome only once this agent's file has it, and each sibling has it or is
//! fenced, or [`REPLICATION_TIMEOUT`] has passed. An approval takes the same steps as a decline, so that neither a fence nor
//! a delay tells the replicas the verdict.

use std::sync::Arc;

use bulwark_types::{hold_table::MAX_WRITTEN_ENTRY_COUNT, ids::JobId};
use futures::future::{join, join_all};
use tokio::time::timeout;

use super::{HoldError, HoldKeeper, State};
use crate::{
    claim::{Claim, ClaimId, ClaimState},
    host::{Host, JobOutcome},
    timing::REPLICATION_TIMEOUT,
};

/// Returns `repeat` as it is once its key's job, which has `claim`, has ended. A key has one job.
fn release_repeat(claim: &Claim, repeat: &Claim) -> Option<Arc<Claim>> {
    if (repeat.shard, repeat.recovery_id) == (claim.shard, claim.recovery_id) {
        (repeat.state == ClaimState::Submitted).then(|| repeat.with_state(ClaimState::Withdrawn))
    } else {
        // The job has replaced any that a recovery has lost.
        (repeat.state <= ClaimState::Unknown && repeat.deadline < claim.deadline)
            .then(|| repeat.with_state(ClaimState::Declined))
    }
}

impl State {
    /// Lists the unpublished claims of `job_id` and of the other submissions of its request, as `outcome` leaves them.
    pub(super) fn list_settled_claims(
        &self,
        job_id: JobId,
        outcome: JobOutcome,
    ) -> Vec<Arc<Claim>> {
        let state = match outcome {
            JobOutcome::Approved => ClaimState::Approved,
            JobOutcome::Declined => ClaimState::Declined,
            JobOutcome::Live | JobOutcome::Unknown => return Vec::new(),
        };
        let mut claims = Vec::new();
        for claim in self.store.list_job_claims(job_id) {
            if !claim.is_changed() && !self.store.is_published(claim.id) {
                claims.push(match claim.is_released() {
                    true => claim.clone(),
                    false => claim.with_state(state.clone()),
                });
            }
            let repeats = (self.store.list_hold_claims(&claim.hold_id)).filter(|other| {
                other.id.job_id != job_id
                    && other
                        .request_id
                        .is_some_and(|id| Some(id) == claim.request_id)
            });
            claims.extend(repeats.filter_map(|repeat| release_repeat(claim, repeat)));
        }
        claims
    }
}

impl HoldKeeper {
    /// Releases a claim whose submission can no longer be admitted. After an error, a sibling may still count it.
    pub async fn release_refused_claim(
        &self,
        host: &impl Host,
        id: ClaimId,
    ) -> Result<(), HoldError> {
        let Some(claim) = self.state.lock().store.get_claim(id).cloned() else {
            return Ok(());
        };
        // After a recovery, the shard stores the claim until it expires, and an agent can take its outcome for
        // unknown. Only a decline replaces both.
        let recovery_id = self.state.lock().membership.get_recovery_id(claim.shard);
        let is_overtaken = claim.state > ClaimState::Withdrawn
            || recovery_id.is_some_and(|id| id != claim.recovery_id);
        let claims = [claim.with_state(match is_overtaken {
            true => ClaimState::Declined,
            false => ClaimState::Withdrawn,
        })];
        self.merge_claims(&claims);
        // No shard shows the refusal before the deadline, so it must outlast a restart.
        self.replicate_claims(host, &claims).await?;
        // A fenced sibling can have the claim, and join before the deadline.
        if !self.has_every_sibling(host) {
            self.commit_changes(host, &claims).await?;
            // It can also return after the withdrawal's removal and a recovery, which leaves no proof.
            let arrival_time = claim.get_start_time();
            if self.state.lock().fences_changed_at >= arrival_time {
                let claims = [claim.with_state(ClaimState::Declined)];
                self.merge_claims(&claims);
                self.replicate_claims(host, &claims).await?;
            }
        }
        Ok(())
    }

    /// Returns whether each of the bank's other agents has joined, and is not known to be fenced.
    fn has_every_sibling(&self, host: &impl Host) -> bool {
        let membership = &self.state.lock().membership;
        let siblings = (membership.list_siblings()).filter(|&index| !membership.is_fenced(index));
        siblings.count() + 1 >= usize::from(host.get_agent_count())
    }

    /// Waits for the end of the admitted job `job_id`, and records its outcome.
    pub async fn follow_job(&self, host: &impl Host, job_id: JobId, wait_ms: u32) {
        if let Some(outcome) = host.fetch_outcome(job_id, wait_ms).await {
            self.settle_jobs(host, [(job_id, outcome)]).await;
        }
    }

    /// Returns once no vote counts a claim that one of `outcomes` releases. So a desk that has seen a decline
    /// can apply elsewhere at once.
    pub async fn settle_jobs(
        &self,
        host: &impl Host,
        outcomes: impl IntoIterator<Item = (JobId, JobOutcome)>,
    ) {
        let mut claims = Vec::new();
        for (job_id, outcome) in outcomes {
            claims.extend(self.state.lock().list_settled_claims(job_id, outcome));
        }
        if claims.is_empty() {
            return;
        }
        self.merge_claims(&claims);
        // While a shard is down, no sibling can be fenced. One that reaches the job's shard reads it meanwhile.
        let write = async {
            // The job can be gone or unreachable after a restart. A failing disk must not delay every result.
            if self.state.lock().write_error.is_none() {
                self.sync_file().await;
            }
        };
        drop(
            timeout(
                REPLICATION_TIMEOUT,
                join(write, self.publish_claims(host, &claims)),
            )
            .await,
        );
        let store = &mut self.state.lock().store;
        (claims.iter()).for_each(|claim| store.mark_published(claim.id));
    }

    /// Returns once each sibling has `claims`, or must look up their jobs before its next admitted vote.
    async fn publish_claims(&self, host: &impl Host, claims: &[Arc<Claim>]) {
        loop {
            let (epochs, siblings) = {
                let membership = &self.state.lock().membership;
                let siblings = Vec::from_iter(membership.list_siblings());
                (membership.get_known_epochs(), siblings)
            };
            for claims in claims.chunks(MAX_WRITTEN_ENTRY_COUNT) {
                let mut calls = Vec::new();
                for &index in &siblings {
                    let epoch = epochs[usize::from(index)];
                    calls.push(self.inform_sibling(host, index, epoch, claims));
                }
                join_all(calls).await;
            }
            // A join that this read does not show looks up the jobs after their end.
            if !self.has_every_sibling(host) {
                self.write_to_shards(host, Vec::new()).await.ok();
            }
            if self.state.lock().membership.get_known_epochs() == epochs {
                return;
            }
        }
    }
}
