//! Admission, certification, expiry and the terminal transition.

use std::sync::Arc;

use bulwark_messages::ledger_api::{JobRecord, JobState};
use bulwark_types::{
    job::{JobHeader, Outcome, SignedResult},
    time::Timestamp,
};

use super::{
    Event, JobKey, LedgerState, LoggedJob, batch_job::BatchJob, imports::get_base, job::LiveJob,
};
use crate::{
    command::{CommandResult, RowRefusal, Submission},
    state::TerminalEntry,
};

impl LedgerState {
    pub(super) fn submit_job(&mut self, submission: Submission) -> CommandResult {
        let header = &submission.job.header;
        let (key, cutoff) = (JobKey::from(header), submission.cutoff);
        let (sequence, revision) = (submission.checked_sequence, submission.route_revision);
        match self.check_admission(header, sequence, revision, cutoff) {
            Ok(()) => {}
            Err(RowRefusal::OtherLenders) => return CommandResult::OtherLenders,
            Err(RowRefusal::PastCutoff) => return CommandResult::PastCutoff,
            Err(_) => return CommandResult::PossibleDuplicate,
        }
        if !self.passes_book_check(&header.contributors, &submission.book_check) {
            return CommandResult::BookChanged;
        }
        self.insert_job(submission.job, submission.fee_cents, cutoff, None);
        self.schedule_job(key, None);
        CommandResult::Admitted
    }

    /// Checks what can have changed since the leader validated the new job `header`, except the books.
    pub(super) fn check_admission(
        &self,
        header: &JobHeader,
        checked_sequence: u64,
        route_revision: u64,
        cutoff: Timestamp,
    ) -> Result<(), RowRefusal> {
        if !JobKey::list_keys(header).all(|key| self.is_absent_since(key, checked_sequence)) {
            return Err(RowRefusal::PossibleDuplicate);
        }
        let submission_id = header.get_submission_id();
        let route = self.check_route(submission_id, route_revision);
        if route.is_err() || self.is_forwarded(submission_id) {
            return Err(RowRefusal::PossibleDuplicate);
        }
        if (self.record.as_ref()).is_some_and(|logged| !logged.accepts_contributors(header)) {
            return Err(RowRefusal::OtherLenders);
        }
        match self.time < cutoff {
            true => Ok(()),
            false => Err(RowRefusal::PastCutoff),
        }
    }

    /// The only entry to `jobs`. It holds the fee.
    pub(super) fn insert_job(
        &mut self,
        job: Arc<LoggedJob>,
        fee_cents: u64,
        cutoff: Timestamp,
        batch: Option<Box<BatchJob>>,
    ) {
        let key = JobKey::from(&job.header);
        let bank = self.banks.entry(key.bank).or_default();
        bank.hold_fee(fee_cents);
        bank.live_bytes += job.byte_count;
        self.live_bytes += job.byte_count;
        self.totals.admitted_count += 1;
        let timeout_ms = job.header.deadline.get_ms_since(self.time);
        self.max_timeout_ms = self.max_timeout_ms.max(timeout_ms);
        self.cutoffs.insert((cutoff, key));
        (self.live_aliases).extend(JobKey::find_alias(&job.header).map(|alias| (alias, key)));
        let job = LiveJob {
            job,
            fee_cents,
            admitted_at: self.time,
            admission_revision: self.get_record().map_or(0, |record| record.revision),
            cutoff,
            attempt_counts: Default::default(),
            grant: None,
            batch,
            result: None,
        };
        self.jobs.insert(key, job);
    }

    /// Records the provisional result of job `key`, and ends its lease.
    pub(super) fn record_result(&mut self, key: JobKey, result: SignedResult) {
        self.unschedule_job(key);
        let job = self.jobs.get_mut(&key).expect("tokens name live jobs");
        job.result = Some(result);
        self.provisional.push_back((self.index, key));
    }

    /// Issues the results that a majority held before their cut-offs. The others expire.
    pub(super) fn certify_results(&mut self, commit_index: u64, events: &mut Vec<Event>) {
        while let Some((_, key)) = (self.provisional).pop_front_if(|entry| entry.0 <= commit_index)
        {
            let decided_at = self.time;
            let job = self.jobs.get_mut(&key).expect("provisional jobs are live");
            let state = match job.result.take() {
                Some(result) if decided_at < job.cutoff => {
                    JobState::Completed { decided_at, result }
                }
                _ => JobState::Expired { decided_at },
            };
            self.finish_job(key, state, events);
        }
    }

    /// Ledger time never decreases, so a result that is uncertified at its cut-off can never be issued.
    pub(super) fn expire_jobs(&mut self, events: &mut Vec<Event>) {
        let decided_at = self.time;
        while let Some(&(_, key)) = self.cutoffs.first().filter(|entry| entry.0 <= decided_at) {
            if self.jobs[&key].result.is_some() {
                self.provisional.retain(|entry| entry.1 != key);
            }
            self.finish_job(key, JobState::Expired { decided_at }, events);
        }
    }

    /// The only exit from `jobs`. It releases the hold on the fee.
    pub(super) fn remove_job(&mut self, key: JobKey) -> LiveJob {
        self.unschedule_job(key);
        let job = self.jobs.remove(&key).expect("only a live job finishes");
        self.cutoffs.remove(&(job.cutoff, key));
        if let Some(alias) = JobKey::find_alias(&job.job.header) {
            self.live_aliases.remove(&alias);
        }
        let byte_count = job.job.byte_count;
        let bank = self.banks.entry(key.bank).or_default();
        bank.release_hold(job.fee_cents);
        bank.live_bytes -= byte_count;
        self.live_bytes -= byte_count;
        job
    }

    /// Settles the fee and enqueues the callback.
    fn finish_job(&mut self, key: JobKey, state: JobState, events: &mut Vec<Event>) {
        let job = self.remove_job(key);
        let is_charged = self.count_terminal_state(&job, &state);
        self.append_terminal_entry(job.build_record(state), Some(&job), events);
        let bank = self.banks.entry(key.bank).or_default();
        bank.account.settle_fee(job.fee_cents, is_charged);
        if self.parameters.version >= 6 {
            bank.add_block_fee(self.time, job.fee_cents, is_charged);
        }
        self.record_decision(&job, is_charged);
    }

    /// Updates the totals, and returns whether `state` is a success.
    fn count_terminal_state(&mut self, job: &LiveJob, state: &JobState) -> bool {
        let totals = &mut self.totals;
        let JobState::Completed { result, .. } = state else {
            totals.expired_count += 1;
            return false;
        };
        totals.completed_block_count += job.job.block_count;
        if let Outcome::Failed(_) = result.outcome {
            totals.failed_count += 1;
            return false;
        }
        totals.succeeded_count += 1;
        let latency_ms = self.time.get_ms_since(job.admitted_at);
        let bucket = (u64::BITS - latency_ms.leading_zeros()) as usize;
        totals.latency_histogram[bucket.min(totals.latency_histogram.len() - 1)] += 1;
        true
    }

    /// `Prune` or `ExpireEntries` can come between the proposer's read of the job and this command.
    pub(super) fn redeliver_entry(
        &mut self,
        record: JobRecord,
        original_sequence: u64,
        events: &mut Vec<Event>,
    ) -> CommandResult {
        let id = record.header.submitter;
        let is_retained = (self.find_bank(id, original_sequence)).is_some_and(|bank| {
            original_sequence > bank.pruned_count
                && !bank.withdrawn_sequences.contains(&original_sequence)
        });
        if !is_retained {
            return CommandResult::Pruned;
        }
        let bank = self.banks.entry(id).or_default();
        if self.parameters.version >= 7 {
            // The new callback replaces a pending one, so the state has at most one for each job.
            bank.cancel_redeliveries(original_sequence);
        }
        if self.parameters.version >= 7 || get_base(original_sequence) == 0 {
            (bank.redeliveries).insert(bank.entry_count + 1, original_sequence);
        }
        self.append_terminal_entry(record, None, events);
        CommandResult::Done
    }

    /// Appends the entry of `ended_job`, or without one a redelivery.
    pub(super) fn append_terminal_entry(
        &mut self,
        record: JobRecord,
        ended_job: Option<&LiveJob>,
        events: &mut Vec<Event>,
    ) {
        let bank = self.banks.entry(record.header.submitter).or_default();
        let batch = ended_job.and_then(|job| job.batch.as_ref());
        let has_callback = batch.is_none_or(|batch| batch.has_callback);
        let entry = TerminalEntry {
            sequence: self.next_sequence,
            bank_sequence: bank.append_entry(has_callback, &self.parameters),
            appended_at: self.time,
            is_redelivery: ended_job.is_none(),
            has_no_opened_verdict: ended_job
                .is_some_and(|job| job.has_no_opened_verdict(&record.state)),
            counted_banks: ended_job.map_or_else(Vec::new, LiveJob::list_counted_banks),
            record,
        };
        self.emit_entry(entry, events);
    }

    /// Emits `entry`, which has the next sequence number.
    pub(super) fn emit_entry(&mut self, entry: TerminalEntry, events: &mut Vec<Event>) {
        let key = JobKey::from(&entry.record.header);
        let alias = JobKey::find_alias(&entry.record.header);
        (self.recent_aliases).extend(alias.map(|alias| (entry.sequence, alias)));
        events.push(Event::Terminal(Arc::new(entry)));
        self.next_sequence += 1;
        self.recent_keys.push_back(key);
        while self.recent_keys.len() > self.parameters.recent_key_count as usize {
            self.recent_keys.pop_front();
        }
        let first_recent_sequence = self.next_sequence - self.recent_keys.len() as u64;
        while (self.recent_aliases)
            .pop_front_if(|entry| entry.0 < first_recent_sequence)
            .is_some()
        {}
    }
}
