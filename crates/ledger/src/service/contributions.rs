//! What a contributor may learn for its query budget: whether a contribution can have been evaluated.
//!
//! A job's absence shows that only from `complete_since` on, which retention and recoveries raise, and only under
//! the recovery ID of the contribution.

use bulwark_messages::ledger_api::{
    ContributionSpan, ContributionUse, HistoryBounds, JobRecord, MAX_CONTRIBUTION_SPAN_COUNT,
    ShardSummary,
};
use bulwark_types::ids::{BankId, ShardId};

use super::{
    Ledger, RequestError,
    history::Lookup,
    validation::{check_count, require},
};
use crate::state::JobKey;

impl Ledger {
    /// Waits until the state reflects every acknowledged write, and has the time of its last recovery.
    async fn wait_for_current_history(&self) -> Result<(), RequestError> {
        self.replica.wait_for_linearizable_read().await?;
        if self.shared.core.lock().state.is_at_epoch_start() {
            self.commit_current_time().await?;
        }
        Ok(())
    }

    pub(super) async fn read_history_bounds(
        &self,
        origin: ShardId,
    ) -> Result<HistoryBounds, RequestError> {
        self.wait_for_current_history().await?;
        let retention_seconds = self.get_settings().retention_seconds;
        Ok(HistoryBounds {
            complete_since: (self.shared.core.lock().state)
                .get_complete_since(origin != self.shard),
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
        let (topology, record) = ((self.get_view)().topology, self.get_record());
        for ContributionSpan { job_id, .. } in spans {
            let (owner, shard) = (
                record.find_holder(topology.get_job_shard(*job_id)),
                self.shard,
            );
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
        let is_in_span = |record: &JobRecord| {
            (span.since..=span.last_deadline).contains(&record.header.deadline)
                && (span.request_tag).is_none_or(|tag| tag == record.header.request_digest.into())
        };
        let usage = match self.look_up_job(JobKey { bank, job_id }).await? {
            Lookup::Terminal(entry) if is_in_span(&entry.record) => {
                entry.find_contribution_use(contributor, span.attempt)
            }
            // A lease that this log lacks may count any bank that was asked.
            Lookup::Live { record, .. } | Lookup::Lost(record)
                if is_in_span(&record)
                    && (record.header.get_requested_header().contributors)
                        .contains(&contributor) =>
            {
                ContributionUse::PossiblyUsed
            }
            _ => ContributionUse::Unused,
        };
        // Read after the lookup, since the job may have been pruned during it.
        let origin = (self.get_view)().topology.get_job_shard(job_id);
        let (state, is_imported) = (&self.shared.core.lock().state, origin != self.shard);
        let recovery_id = match is_imported {
            true => state.find_import(origin).map(|(_, id)| id),
            false => Some(state.get_recovery_id()),
        };
        // A lost job's time can follow that of its recovery, if the clocks have stepped.
        let is_complete = state.get_complete_since(is_imported) <= span.since
            && span.recovery_id.is_none_or(|id| Some(id) == recovery_id);
        Ok(match is_complete {
            true => usage,
            false => ContributionUse::PossiblyUsed,
        })
    }
}
