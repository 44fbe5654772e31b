//! A coordinator's report, and the leases of single jobs, which releases up to 1ae7cd0 logged.
//!
//! Invariant: a released log replays to the released state. No group is told of such a lease any more, so a job
//! that was live at the upgrade expires, and is refunded.

use bulwark_messages::ledger_api::ReleaseReason;
use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    ids::{Digest, FencingToken, GroupId, WorkerId},
    job::{BlockRange, SignedResult},
    time::Timestamp,
};

use super::{
    Event, JobKey, LedgerState,
    group::{LiveLease, QueuedJob},
    job::Grant,
};
use crate::command::{CommandResult, LoggedReport};

impl LedgerState {
    /// Returns the expiry of a lease that the current entry grants or renews.
    pub(super) fn compute_lease_expiry(&self) -> Timestamp {
        self.time.add_ms(self.parameters.lease_duration_ms)
    }

    /// Queues job `key` at its candidates and grants what they can take, `avoided_group` last.
    pub(super) fn schedule_job(&mut self, key: JobKey, avoided_group: Option<GroupId>) {
        let (job, parameters) = (&self.jobs[&key], &self.parameters);
        let reporting_count = (job.list_open_candidates(parameters.max_attempt_count))
            .filter(|id| {
                (self.groups.get(id))
                    .is_some_and(|group| group.is_offer_fresh(self.time, parameters))
            })
            .count();
        let mut ranked = Vec::new();
        for (position, group_id) in job
            .list_open_candidates(parameters.max_attempt_count)
            .enumerate()
        {
            let group = self.groups.entry(group_id).or_default();
            let queued_job = QueuedJob {
                block_count: job.job.block_count,
                share: (MAX_CANDIDATE_COUNT / reporting_count.max(1)) as u64,
            };
            group.enqueue_job((job.cutoff, key), queued_job);
            let load = group.rank_candidate(position, parameters);
            ranked.push((Some(group_id) == avoided_group, load, position, group_id));
        }
        ranked.sort_unstable();
        for (.., group_id) in ranked {
            self.dispatch_queue(group_id);
        }
    }

    /// Removes job `key` from the queues, ends its lease and invalidates its token.
    pub(super) fn unschedule_job(&mut self, key: JobKey) {
        let job = &self.jobs[&key];
        if let Some(batch) = &job.batch {
            return (self.groups.entry(batch.grant.group).or_default()).remove_row(batch.grant);
        }
        for group_id in &job.job.header.candidates {
            let Some(group) = self.groups.get_mut(group_id) else {
                continue;
            };
            group.dequeue_job((job.cutoff, key));
            if let Some(grant) = job.grant.filter(|grant| grant.group == *group_id) {
                group.leases.remove(&grant.token);
                self.newest_tokens.remove(&grant.token);
            }
        }
    }

    /// Grants leases in cut-off order. A job that waits for stock is not overtaken, unless the group
    /// has never offered a range of its size.
    fn dispatch_queue(&mut self, group_id: GroupId) {
        loop {
            let (group, parameters) = (&self.groups[&group_id], &self.parameters);
            let next_grant = (group
                .queue
                .iter()
                .take(parameters.max_skipped_count as usize))
            .find(|(_, job)| job.block_count <= group.peak_block_count)
            .filter(|&(&(cutoff, _), job)| {
                !self.is_deferrable(cutoff, self.time)
                    || group.has_spare_capacity(job.block_count, parameters.reserved_percent)
            })
            .and_then(|(&(_, key), job)| {
                Some((
                    key,
                    group.find_blocks(job.block_count, self.time, parameters)?,
                ))
            });
            let Some((key, blocks)) = next_grant else {
                return;
            };
            self.grant_lease(key, group_id, blocks);
        }
    }

    fn grant_lease(&mut self, key: JobKey, group: GroupId, blocks: BlockRange) {
        self.unschedule_job(key);
        let block_count = blocks.end - blocks.start;
        self.totals.lease_count += 1;
        self.totals.leased_block_count += block_count;
        let min_token = (self.time.0).saturating_mul(self.parameters.tokens_per_ms.into());
        let token = FencingToken(min_token.max(self.totals.lease_count + self.skipped_token_count));
        self.skipped_token_count = token.0 - self.totals.lease_count;
        let job = self.jobs.get_mut(&key).expect("queued jobs are live");
        let attempt = job.use_attempts(group, 1);
        job.grant = Some(Grant {
            token,
            group,
            attempt,
            granted_at: self.time,
        });
        self.newest_tokens.insert(token, key);
        let lease = LiveLease {
            key,
            attempt,
            blocks,
            challenge: Digest(blake3::keyed_hash(&self.seed, &token.0.to_le_bytes()).into()),
            expires_at: self.compute_lease_expiry(),
        };
        (self.groups.entry(group).or_default()).insert_lease(token, lease, &self.parameters);
    }

    /// Renews each due lease whose job no reporting candidate could lease again. The lease keeps its
    /// token, triples and verdict mask, so its group can still finish the one evaluation.
    fn renew_last_leases(&mut self) {
        let is_reporting = |id| {
            (self.groups.get(&id))
                .is_some_and(|group| group.is_offer_fresh(self.time, &self.parameters))
        };
        let mut last_leases = Vec::new();
        for (&group_id, group) in &self.groups {
            for (&token, lease) in &group.leases {
                if lease.expires_at <= self.time
                    && (self.jobs[&lease.key])
                        .list_open_candidates(self.parameters.max_attempt_count)
                        .all(|id| id != group_id && !is_reporting(id))
                {
                    last_leases.push((group_id, token));
                }
            }
        }
        let expires_at = self.compute_lease_expiry();
        for (group_id, token) in last_leases {
            let leases = &mut self.groups.entry(group_id).or_default().leases;
            (leases.entry(token)).and_modify(|lease| lease.expires_at = expires_at);
        }
    }

    /// An expired lease's token still completes the job until another lease replaces it.
    pub(super) fn expire_leases(&mut self, events: &mut Vec<Event>) {
        if self.parameters.version >= 5 {
            self.renew_last_leases();
        }
        let mut expired = Vec::new();
        for (&group_id, group) in &mut self.groups {
            let leases = (group.leases).extract_if(.., |_, lease| lease.expires_at <= self.time);
            expired.extend(
                leases.map(|(_, lease)| (self.jobs[&lease.key].cutoff, lease.key, group_id)),
            );
        }
        expired.sort_unstable();
        for (_, key, group_id) in expired {
            events.push(Event::LeaseExpired(group_id));
            self.schedule_job(key, Some(group_id));
        }
    }

    pub(super) fn apply_report(
        &mut self,
        worker: WorkerId,
        report: LoggedReport,
        events: &mut Vec<Event>,
    ) -> CommandResult {
        let (group_id, now) = (worker.group, self.time);
        let expires_at = self.compute_lease_expiry();
        for (token, result) in report.completions {
            self.complete_job(group_id, token, result);
        }
        self.complete_rows(group_id, &report.batches.completions, events);
        let group = self.groups.entry(group_id).or_default();
        if report.term == 0 || (report.term, worker.member) != (group.term, group.coordinator) {
            self.dispatch_queue(group_id);
            return CommandResult::Group(self.build_group_record(group_id).into());
        }
        let released: Vec<_> = (report.releases.into_iter())
            .filter_map(|(token, reason)| Some((group.leases.remove(&token)?.key, reason)))
            .collect();
        for token in report.renewals {
            (group.leases.entry(token)).and_modify(|lease| lease.expires_at = expires_at);
        }
        group.replace_offer(report.sequence, report.offer, report.health, now);
        // After the offer is replaced, so that a released job does not get lost triples again.
        for (key, reason) in released {
            if let (ReleaseReason::Unsupported, Some(job)) = (reason, self.jobs.get_mut(&key)) {
                job.use_attempts(group_id, self.parameters.max_attempt_count);
            }
            self.schedule_job(key, None);
        }
        self.dispatch_queue(group_id);
        CommandResult::Reported {
            live_rows: self.apply_batch_report(group_id, &report.batches),
        }
    }

    /// Records a provisional result, if `token` is the newest of its job.
    fn complete_job(&mut self, group: GroupId, token: FencingToken, result: SignedResult) {
        let Some((key, _)) = self.find_grant(group, token, &result) else {
            return;
        };
        self.record_result(key, result);
    }

    /// Returns the job that `result` completes when `group` reports it under `token`.
    fn find_grant(
        &self,
        group: GroupId,
        token: FencingToken,
        result: &SignedResult,
    ) -> Option<(JobKey, Grant)> {
        let key = *self.newest_tokens.get(&token)?;
        let grant = self.jobs[&key].grant?;
        ((grant.group, grant.group, grant.attempt) == (group, result.group, result.attempt))
            .then_some((key, grant))
    }
}
