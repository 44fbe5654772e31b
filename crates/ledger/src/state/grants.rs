//! The command that admits a batch's new rows, grants its saved rows again, and consumes their blocks.
//!
//! Invariant: each row is checked at its position in the log, and a refused row affects no other.
//! A lease's blocks are never leased again, whichever of its rows are refused.

use std::sync::Arc;

use bulwark_types::{
    batch::{BatchLease, InputKind, InputReference, RowSet},
    job::JobHeader,
};

use super::{
    Event, JobKey, LedgerState, LoggedJob,
    batch_job::{BatchJob, RowGrant},
    leased_rows::{LeasedRows, count_row_blocks},
};
use crate::command::{CommandResult, LeaseCommand, NewJob, RowRefusal};

/// Returns whether `next` asks the same banks the same question about the same borrower as `saved`.
fn is_same_job(saved: &JobHeader, next: &JobHeader) -> bool {
    let [saved, next] = [saved, next].map(|header| {
        let mut header = header.get_requested_header().into_owned();
        header.candidates.clear();
        if let Some(subject) = &mut header.subject {
            (subject.application_commitment, subject.options_commitment) = Default::default();
        }
        header
    });
    saved == next
}

fn has_application(lease: &BatchLease, row_index: usize) -> bool {
    (lease.inputs.iter()).any(|input| {
        input.kind == InputKind::Applications
            && input.used_rows.contains(row_index)
            && input.agent.bank == lease.header.rows[row_index].submitter
    })
}

impl LedgerState {
    /// Lists the inputs of `command` that are from a book which the shard does not admit, or from a fenced agent.
    pub(super) fn list_outdated_inputs(&self, command: &LeaseCommand) -> Vec<InputReference> {
        let history = self.get_recovery_id();
        (command.lease.inputs.iter().zip(&command.book_claims))
            .filter_map(|(&input, &claim)| {
                let record = self.get_book_record(input.agent.bank);
                let is_fenced = input.kind == InputKind::Positions
                    && !self.admits_hold_epoch(input.agent, input.hold_epoch);
                (is_fenced || claim.is_some_and(|claim| !record.admits_claim(claim, history)))
                    .then_some(input)
            })
            .collect()
    }

    /// Returns the header that the job of row `row_index` gets if `command` is applied now.
    pub(super) fn check_row(
        &self,
        command: &LeaseCommand,
        row_index: usize,
        new_job: Option<&NewJob>,
        outdated_inputs: &[InputReference],
    ) -> Result<JobHeader, RowRefusal> {
        let lease = &*command.lease;
        let mut header = (lease.build_job_header(row_index))
            .filter(|_| has_application(lease, row_index))
            // The contributors have charged a unit for this history only.
            .filter(|_| lease.header.id.recovery_id == self.get_recovery_id())
            .ok_or(RowRefusal::Malformed)?;
        let attempt = lease.header.rows[row_index].attempt;
        header.reference = match new_job {
            Some(_) if attempt != 0 => return Err(RowRefusal::Malformed),
            Some(job) => {
                let cutoff = command.compute_cutoff(&header);
                self.check_admission(&header, job.checked_sequence, job.route_revision, cutoff)?;
                if let Some(claim) = &job.claim {
                    (self.check_claim(header.submitter, claim)).map_err(RowRefusal::Claim)?;
                }
                job.reference.clone()
            }
            None => {
                let (job, _) = (self.find_collectable_job(JobKey::from(&header)))
                    .filter(|(_, batch)| batch.permits_attempt(attempt))
                    .ok_or(RowRefusal::NotCollectable)?;
                if !is_same_job(&job.job.header, &header) {
                    return Err(RowRefusal::Malformed);
                }
                job.job.header.reference.clone()
            }
        };
        let outdated_banks = Vec::from_iter(
            (outdated_inputs.iter())
                .filter(|input| input.used_rows.contains(row_index))
                .map(|input| input.agent.bank),
        );
        match outdated_banks.is_empty() {
            true => Ok(header),
            false => Err(RowRefusal::OutdatedBooks(outdated_banks)),
        }
    }

    pub(super) fn grant_batch_lease(
        &mut self,
        command: &LeaseCommand,
        events: &mut Vec<Event>,
    ) -> CommandResult {
        let (lease, group_id) = (&command.lease, command.lease.header.group);
        let block_count = count_row_blocks(lease, lease.rows);
        let group = self.groups.entry(group_id).or_default();
        if lease.token <= group.newest_batch_token
            || lease.blocks.start.checked_add(block_count) != Some(lease.blocks.end)
            || !group.is_unleased(lease.blocks)
        {
            return CommandResult::Granted(vec![Err(RowRefusal::NoStock); lease.rows.len()]);
        }
        group.newest_batch_token = lease.token;
        group.raise_leased_end(lease.blocks.epoch, lease.blocks.end, &self.parameters);
        group.reserve_blocks(
            lease.header.id.term,
            lease.blocks.epoch,
            command.reserved_end,
        );
        self.totals.leased_block_count += block_count;

        let outdated_inputs = self.list_outdated_inputs(command);
        let (mut live_rows, mut results) = (RowSet::default(), Vec::new());
        for (position, (row_index, new_job)) in lease.rows.iter().zip(&command.new_jobs).enumerate()
        {
            let header = self.check_row(command, row_index, new_job.as_ref(), &outdated_inputs);
            results.push(header.map(|header| {
                live_rows.insert(row_index);
                let grant = RowGrant {
                    group: group_id,
                    token: lease.token,
                    row_index: row_index as u8,
                    attempt: lease.header.rows[row_index].attempt,
                    verdict_nonce: lease.applications[position].verdict_nonce,
                    granted_at: self.time,
                };
                match new_job {
                    Some(new_job) => self.admit_row(command, header, new_job, grant),
                    None => self.replace_grant(header, grant),
                }
            }));
        }
        if !live_rows.is_empty() {
            self.totals.lease_count += live_rows.len() as u64;
            let rows = LeasedRows {
                lease: lease.clone(),
                live_rows,
                lapsed_rows: RowSet::default(),
                released_rows: RowSet::default(),
                expiry_times: vec![self.compute_lease_expiry(); lease.header.rows.len()],
            };
            (self.groups.entry(group_id).or_default().batch_leases).insert(lease.token, rows);
            events.push(Event::BatchLeased(group_id));
        }
        CommandResult::Granted(results)
    }

    fn admit_row(
        &mut self,
        command: &LeaseCommand,
        header: JobHeader,
        new_job: &NewJob,
        grant: RowGrant,
    ) -> Arc<LoggedJob> {
        let (request, cutoff) = (new_job.request.clone(), command.compute_cutoff(&header));
        if let Some(claim) = &new_job.claim {
            self.store_claim(header.submitter, claim);
        }
        let row = RowSet::from_iter([grant.row_index.into()]);
        let job = Arc::new(LoggedJob::from_row(
            header,
            count_row_blocks(&command.lease, row),
            &request,
        ));
        let batch = BatchJob::new(
            request,
            new_job.timeout_ms,
            new_job.has_callback,
            grant,
            &job.header.contributors,
        );
        self.insert_job(job.clone(), command.fee_cents, cutoff, Some(batch.into()));
        job
    }

    /// Fences the job's earlier lease.
    fn replace_grant(&mut self, header: JobHeader, grant: RowGrant) -> Arc<LoggedJob> {
        let key = JobKey::from(&header);
        self.unschedule_job(key);
        let job = self.jobs.get_mut(&key).expect("a collectable job is live");
        let batch = job.batch.as_mut().expect("a collectable job has a row");
        batch.record_grant(grant, &header.contributors);
        job.job = Arc::new(LoggedJob { header, ..*job.job });
        job.job.clone()
    }
}
