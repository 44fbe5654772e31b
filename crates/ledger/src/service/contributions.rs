//! What a contributor may learn for its query budget: whether a contribution can have been evaluated.
//!
//! A job's absence shows that only from `complete_since` on, which retention and forced recoveries
//! raise. A leader's term shows a recovery. One under an earlier release is known only to the replicas
//! that made it, so each leader also asks its peers.

use std::{convert::Infallible, time::Duration};

use bulwark_consensus::Role;
use bulwark_messages::ledger_api::{
    ContributionSpan, ContributionUse, HistoryBounds, JobState, MAX_CONTRIBUTION_SPAN_COUNT,
    ShardSummary,
};
use bulwark_types::{ids::BankId, job::JobHeader};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{
    Ledger, RequestError,
    history::Lookup,
    validation::{check_count, require},
};
use crate::{
    command::Command,
    peer::{PeerRequest, PeerResponse, call_peer},
    state::JobKey,
};

const POLL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Ledger {
    /// Logs the replicas' forced recoveries, once in each term that this replica leads.
    pub(super) async fn record_forced_recoveries(&self) -> Infallible {
        let mut status = self.status.clone();
        loop {
            let polled_term = *self.polled_term.borrow();
            let new_term = status
                .wait_for(|status| status.role == Role::Leader && status.term != polled_term)
                .await
                .map(|status| status.term);
            let Ok(term) = new_term else {
                return std::future::pending().await;
            };
            match self.poll_forced_recoveries().await {
                Ok(()) => drop(self.polled_term.send_replace(term)),
                Err(_) => sleep(POLL_RETRY_DELAY).await,
            }
        }
    }

    /// Waits until the state has the recovery `id`. Before that, a response could lease triples that a
    /// lost lease has used, or omit lost jobs without a sign.
    pub(super) async fn record_recovery(&self, id: Option<u64>) -> Result<(), RequestError> {
        let is_new = |id: &u64| !(self.shared.core.lock().state.forced_recovery_ids).contains(id);
        if let Some(id) = id.filter(is_new) {
            (self.propose_command(Command::RecordForcedRecoveries(vec![id]))).await?;
        }
        Ok(())
    }

    /// Waits for every peer that answers, since a forced replica's vote may have elected this leader.
    async fn poll_forced_recoveries(&self) -> Result<(), RequestError> {
        let replica_count = self.config.replica_count;
        let poll_replica = async |index| {
            let id = if index == self.config.replica_index {
                self.replica.get_forced_recovery_id()
            } else {
                let request = PeerRequest::GetForcedRecoveryId;
                match call_peer(&*self.network, index, request, POLL_TIMEOUT).await {
                    PeerResponse::ForcedRecoveryId(id) => id,
                    _ => return Ok(false),
                }
            };
            self.record_recovery(id).await?;
            Ok::<_, RequestError>(true)
        };
        let answers = try_join_all((0..replica_count).map(poll_replica)).await?;
        let answer_count = answers
            .into_iter()
            .filter(|&has_answered| has_answered)
            .count();
        (answer_count > usize::from(replica_count / 2))
            .then_some(())
            .ok_or(RequestError::OutcomeUnknown)
    }

    /// Waits until the state reflects every acknowledged write and every forced recovery.
    async fn wait_for_current_history(&self) -> Result<(), RequestError> {
        let term = self.status.borrow().term;
        let (mut polled_term, mut status) = (self.polled_term.subscribe(), self.status.clone());
        tokio::select! {
            biased;
            _ = polled_term.wait_for(|&polled_term| polled_term == term) => {}
            _ = status.wait_for(|status| status.role != Role::Leader || status.term != term) => {}
        }
        self.replica.wait_for_linearizable_read().await?;
        let is_polled = self.status.borrow().term == *self.polled_term.borrow();
        is_polled.then_some(()).ok_or(RequestError::NotLeader)
    }

    pub(super) async fn read_history_bounds(&self) -> Result<HistoryBounds, RequestError> {
        self.wait_for_current_history().await?;
        let retention_seconds = self.get_settings().retention_seconds;
        Ok(HistoryBounds {
            complete_since: self.shared.core.lock().state.complete_since,
            retention_ms: retention_seconds.map(|seconds| seconds.saturating_mul(1000)),
        })
    }

    pub(super) async fn read_summary(&self) -> Result<ShardSummary, RequestError> {
        self.wait_for_current_history().await?;
        let state = &self.shared.core.lock().state;
        Ok(ShardSummary {
            slot_revision: (state.get_record()).map_or(0, |record| record.slots.get_revision()),
            recovery_id: state.get_recovery_id(),
        })
    }

    pub(super) async fn check_contributions(
        &self,
        contributor: BankId,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, RequestError> {
        check_count("spans", spans.len(), MAX_CONTRIBUTION_SPAN_COUNT)?;
        let topology = (self.get_view)().topology;
        for ContributionSpan { job_id, .. } in spans {
            let (owner, shard) = (topology.get_job_shard(*job_id), self.shard);
            require!(
                owner == shard,
                "job {job_id} belongs to shard {owner}, not to shard {shard}"
            );
        }
        self.wait_for_current_history().await?;
        // Only the time of a committed entry rules out a later admission. An idle log needs a new one.
        let get_log_time = || self.shared.core.lock().state.time;
        let uncommitted_times = get_log_time()..self.wait_for_leader_time().await?;
        if (spans.iter()).any(|span| uncommitted_times.contains(&span.last_deadline)) {
            self.commit_current_time().await?;
        }
        let log_time = get_log_time();
        let mut uses = Vec::with_capacity(spans.len());
        for span in spans {
            // A submission whose key has moved is repeated at once, and needs its unit back.
            let key = JobKey {
                bank: submitter,
                job_id: span.job_id,
            };
            let is_final = span.last_deadline < log_time || self.has_left_no_job(key).await?;
            uses.push(match is_final {
                true => self.check_span(contributor, submitter, span).await?,
                false => ContributionUse::Pending,
            });
        }
        Ok(uses)
    }

    /// A job that cannot hold the caller's contribution gets the same answer as an absent one.
    async fn check_span(
        &self,
        contributor: BankId,
        bank: BankId,
        span: &ContributionSpan,
    ) -> Result<ContributionUse, RequestError> {
        let job_id = span.job_id;
        let has_contribution = |header: &JobHeader| {
            header.contributors.contains(&contributor)
                && (span.since..=span.last_deadline).contains(&header.deadline)
        };
        let usage = match self.look_up_job(JobKey { bank, job_id }).await? {
            Lookup::Live { record, .. } | Lookup::Terminal(record)
                if has_contribution(&record.header) =>
            {
                ContributionUse::PossiblyUsed
            }
            Lookup::Unopened(record)
                if has_contribution(&record.header)
                    && matches!(record.state, JobState::Completed { .. }) =>
            {
                ContributionUse::OutOfRange
            }
            _ => ContributionUse::Unused,
        };
        // Read after the lookup, since the job may have been pruned during it.
        let is_complete = self.shared.core.lock().state.complete_since <= span.since;
        Ok(match is_complete {
            true => usage,
            false => ContributionUse::PossiblyUsed,
        })
    }
}
