//! What becomes of a leased row: renewal, lapse, release and completion.
//!
//! Invariant: a row that has lapsed or was released can still be completed, until its job's next lease
//! commits. So a job without a further lease loses nothing by a lapse.

use std::{collections::BTreeSet, ops::Bound, sync::Arc};

use bulwark_messages::lease_api::{BatchReport, ReleaseReason, RowCompletion, RowRelease};
use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    batch::{CommittedLease, EncryptedRequest, RowSet},
    ids::{FencingToken, GroupId},
    job::{JobHeader, SignedResult},
    time::Timestamp,
};

use super::{
    Event, JobKey, LedgerState, LoggedJob, batch_job::BatchJob, job::LiveJob,
    leased_rows::LeasedRows,
};

/// What the leader needs to put a saved job into a new batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CollectableJob {
    /// The header under its last lease, whose group is the candidate.
    pub header: JobHeader,
    /// For the submitter's agents.
    pub request: EncryptedRequest,
    /// The request's timeout.
    pub timeout_ms: u32,
    /// When the job expires.
    pub cutoff: Timestamp,
    /// The triple blocks that one evaluation consumes.
    pub block_count: u64,
    /// The `attempt` of its next row.
    pub attempt: u8,
    /// The groups that have released it as unsupported.
    pub excluded_groups: Vec<GroupId>,
}

impl LedgerState {
    pub(super) fn find_leased_rows(
        &self,
        group: GroupId,
        token: FencingToken,
    ) -> Option<&LeasedRows> {
        self.groups.get(&group)?.batch_leases.get(&token)
    }

    /// Returns job `key` if it can get another lease now.
    pub(super) fn find_collectable_job(&self, key: JobKey) -> Option<(&LiveJob, &BatchJob)> {
        let job = self.jobs.get(&key)?;
        let batch = job.batch.as_deref()?;
        let rows = self.find_leased_rows(batch.grant.group, batch.grant.token)?;
        // A silent group may return. While there is time, the last attempt is kept for a release.
        let is_last_attempt = usize::from(batch.next_attempt) + 1 == MAX_ATTEMPT_COUNT;
        let collectable_rows = match is_last_attempt && self.is_deferrable(job.cutoff, self.time) {
            true => rows.get_stalled_rows() & rows.released_rows,
            false => rows.get_stalled_rows(),
        };
        (collectable_rows.contains(batch.grant.row_index.into())
            && batch.permits_attempt(batch.next_attempt))
        .then_some((job, batch))
    }

    /// A contributor cannot tell an attempt that is repeated after a recovery from the replay of a lost lease. Only a
    /// later attempt may exceed its budget, so the job takes one even if its group has opened no verdict.
    fn select_attempt(&self, batch: &BatchJob) -> u8 {
        let (grant, recovery_id) = (batch.grant, self.get_recovery_id());
        let is_from_former_epoch = (self.find_leased_rows(grant.group, grant.token))
            .is_some_and(|rows| rows.lease.header.id.recovery_id != recovery_id);
        match is_from_former_epoch && batch.permits_attempt(grant.attempt + 1) {
            true => grant.attempt + 1,
            false => batch.next_attempt,
        }
    }

    /// Iterates over the saved jobs that need another lease, and can get one now.
    pub fn list_collectable_jobs(&self) -> impl Iterator<Item = JobKey> {
        (self.groups.values())
            .flat_map(|group| group.batch_leases.values())
            .flat_map(|rows| (rows.get_stalled_rows().iter()).map(|index| rows.get_job_key(index)))
            .filter(|&key| self.find_collectable_job(key).is_some())
    }

    /// Returns job `key` if [`Self::list_collectable_jobs`] has it.
    pub fn get_collectable_job(&self, key: JobKey) -> Option<CollectableJob> {
        let (job, batch) = self.find_collectable_job(key)?;
        Some(CollectableJob {
            header: job.job.header.clone(),
            request: batch.request.clone(),
            timeout_ms: batch.timeout_ms,
            cutoff: job.cutoff,
            block_count: job.job.block_count,
            attempt: self.select_attempt(batch),
            excluded_groups: batch.excluded_groups.clone(),
        })
    }

    /// Iterates over the leases of `group` above `after_token` that have an unreleased row, in token order.
    pub fn list_batch_leases(
        &self,
        group: GroupId,
        after_token: FencingToken,
    ) -> impl Iterator<Item = CommittedLease> {
        let tokens = (Bound::Excluded(after_token), Bound::Unbounded);
        (self.groups.get(&group).into_iter())
            .flat_map(move |group| group.batch_leases.range(tokens))
            .map(|(_, rows)| CommittedLease {
                lease: rows.lease.clone(),
                admitted_rows: rows.get_unreleased_rows(),
            })
            .filter(|lease| !lease.admitted_rows.is_empty())
    }

    /// Returns the job that `completion` would complete, and its result.
    pub fn build_row_result(
        &self,
        group: GroupId,
        completion: &RowCompletion,
    ) -> Option<(Arc<LoggedJob>, SignedResult)> {
        let row_index = usize::from(completion.row_index);
        let rows = (self.find_leased_rows(group, completion.token))
            .filter(|rows| rows.live_rows.contains(row_index))?;
        let job = &self.jobs[&rows.get_job_key(row_index)];
        let grant = job.batch.as_ref()?.grant;
        let result = SignedResult {
            group,
            attempt: grant.attempt,
            outcome: completion.outcome,
            signature: completion.signature.clone(),
            verdict_nonce: Some(grant.verdict_nonce),
        };
        Some((job.job.clone(), result))
    }

    pub(super) fn complete_rows(
        &mut self,
        group: GroupId,
        completions: &[RowCompletion],
        events: &mut Vec<Event>,
    ) {
        for completion in completions {
            if let Some((job, result)) = self.build_row_result(group, completion) {
                let key = JobKey::from(&job.header);
                events.push(Event::RowFinished {
                    group,
                    block_count: job.block_count,
                    duration_ms: (self.time).get_ms_since(self.jobs[&key].get_input_time()),
                });
                self.record_result(key, result);
            }
        }
    }

    pub(super) fn expire_rows(&mut self, events: &mut Vec<Event>) {
        for (&group_id, group) in &mut self.groups {
            for rows in group.batch_leases.values_mut() {
                let lapsed_rows = rows.expire_rows(self.time);
                events.extend(lapsed_rows.iter().map(|_| Event::LeaseExpired(group_id)));
            }
        }
    }

    /// Applies the releases and renewals of the current coordinator of `group`. Returns the unreleased
    /// rows of each lease that `report` names.
    pub(super) fn apply_batch_report(
        &mut self,
        group: GroupId,
        report: &BatchReport,
    ) -> Vec<(FencingToken, RowSet)> {
        for &release in &report.releases {
            self.release_rows(group, release);
        }
        let expires_at = self.compute_lease_expiry();
        let leases = &mut self.groups.entry(group).or_default().batch_leases;
        for &(token, rows) in &report.renewals {
            (leases.entry(token)).and_modify(|lease| lease.renew_rows(rows, expires_at));
        }
        let get_rows = |token| leases.get(&token).map(LeasedRows::get_unreleased_rows);
        (BTreeSet::from_iter(report.list_tokens()).into_iter())
            .map(|token| (token, get_rows(token).unwrap_or_default()))
            .collect()
    }

    fn release_rows(&mut self, group: GroupId, release: RowRelease) {
        let leases = &mut self.groups.entry(group).or_default().batch_leases;
        let Some(rows) = leases.get_mut(&release.token) else {
            return;
        };
        for row_index in (release.rows & rows.get_unreleased_rows()).iter() {
            rows.released_rows.insert(row_index);
            let batch = (self.jobs.get_mut(&rows.get_job_key(row_index)))
                .and_then(|job| job.batch.as_mut())
                .expect("a live row has a live job");
            if release.has_no_opened_verdict {
                batch.next_attempt = batch.grant.attempt;
            }
            if release.reason == ReleaseReason::Unsupported {
                batch.excluded_groups.push(group);
            }
        }
    }
}
