//! The first entry of an epoch.
//!
//! Invariant: a job keeps its outcome only if neither the founders' logs nor its bank's agents show that a lost entry
//! can have given it another. Every other job of the copy keeps its key, has no fee and no callback, and reads as lost.

use std::collections::BTreeMap;

use bulwark_consensus::RecoveryMark;
use bulwark_messages::ledger_api::JobState;
use bulwark_types::{
    ids::{BankId, EpochId},
    time::Timestamp,
};

use super::{Event, JobKey, LedgerState, TerminalEntry, job::LiveJob};

/// The first entry of an epoch has its copy's time. The second replaces this value with its own.
const PENDING_TIME: Timestamp = Timestamp(u64::MAX);
/// Several seconds of a shard's decisions.
const RECENT_RESUMED_DECISION_COUNT: usize = 16_384;

/// The terminal transition of one job, by the log entry with `index`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Decision {
    pub index: u64,
    pub decided_at: Timestamp,
    pub bank: BankId,
    pub bank_sequence: u64,
    pub fee_cents: u64,
    pub is_charged: bool,
}

/// The decision of a job that was live across an outage. If that was a rollback, it can be the job's second.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct ResumedDecision {
    pub admitted_at: Timestamp,
    pub decision: Decision,
}

impl ResumedDecision {
    pub fn was_live_at(&self, time: Timestamp) -> bool {
        (self.admitted_at..self.decision.decided_at).contains(&time)
    }
}

impl LedgerState {
    /// Notes the decision of `job`, whose entry was the last to be appended, for a later recovery.
    pub(super) fn record_decision(&mut self, job: &LiveJob, is_charged: bool) {
        let bank = job.job.header.submitter;
        let decision = Decision {
            index: self.index,
            decided_at: self.time,
            bank,
            bank_sequence: self.banks[&bank].entry_count,
            fee_cents: job.fee_cents,
            is_charged,
        };
        if self.parameters.version >= 5 {
            self.uncertified_decisions.push_back(decision);
        }
        let resumed = ResumedDecision {
            admitted_at: job.admitted_at,
            decision,
        };
        if self.parameters.version >= 6 && job.admitted_at < self.resumed_at {
            self.resumed_decisions.push_back(resumed);
        }
        if Some(job.admitted_at) <= self.kept_until {
            (self.banks.entry(bank).or_default().former_decisions).push(resumed);
        }
    }

    /// Keeps the newest resumed decisions, and each whose callback is pending, since its bank may be down.
    pub(super) fn trim_resumed_decisions(&mut self) {
        let mut newer_count = self.resumed_decisions.len();
        self.resumed_decisions
            .retain(|ResumedDecision { decision, .. }| {
                newer_count -= 1;
                newer_count < RECENT_RESUMED_DECISION_COUNT
                    || self.banks[&decision.bank].has_callback(decision.bank_sequence)
            });
    }

    /// Ends the selected live jobs without an outcome.
    pub(super) fn lose_live_jobs(
        &mut self,
        is_selected: impl Fn(JobKey, &LiveJob) -> bool,
        events: &mut Vec<Event>,
    ) {
        (self.provisional).retain(|&(_, key)| !is_selected(key, &self.jobs[&key]));
        let jobs = (self.jobs.iter()).filter(|&(&key, job)| is_selected(key, job));
        for key in Vec::from_iter(jobs.map(|(&key, _)| key)) {
            let (job, decided_at) = (self.remove_job(key), self.time);
            self.append_terminal_entry(
                job.build_record(JobState::Expired { decided_at }),
                Some(&job),
                events,
            );
            let bank = self.banks.entry(key.bank).or_default();
            bank.lose_outcome(bank.entry_count);
        }
    }

    /// With `keeps_live_jobs`, only a rolled-back disk can have hidden an entry. So a bank keeps its live jobs and
    /// uncertified decisions until one of its agents names such an entry. With `needs_witnesses`, it also loses them
    /// unless all its agents show that there is none.
    pub(super) fn start_epoch(
        &mut self,
        recovery_id: u64,
        keeps_live_jobs: bool,
        needs_witnesses: bool,
        events: &mut Vec<Event>,
    ) {
        self.lose_unwitnessed_jobs(events);
        // Earlier versions cannot check a witness's entry.
        let keeps_live_jobs = keeps_live_jobs && self.parameters.version >= 6;
        let lost_times = BTreeMap::from_iter(
            (self.list_banks()).filter_map(|bank| Some((bank, self.get_lost_entry_time(bank)?))),
        );
        let is_uncertain = |bank| !keeps_live_jobs || lost_times.contains_key(&bank);
        // A lost entry may have decided any live job, and its bank may have that result.
        self.lose_live_jobs(|key, _| is_uncertain(key.bank), events);
        self.kept_until = (!self.jobs.is_empty()).then_some(self.time);
        if needs_witnesses {
            let live_starts = (self.jobs.iter()).map(|(key, job)| (key.bank, job.admitted_at));
            let decided_starts = (self.uncertified_decisions.iter())
                .filter(|decision| !is_uncertain(decision.bank))
                .map(|decision| (decision.bank, self.suspended_at));
            for (bank, start) in live_starts.chain(decided_starts) {
                let period = (self.unwitnessed_periods.entry(bank)).or_insert((start, self.time));
                period.0 = start.min(period.0);
            }
        }
        // After a silent rollback, the shard has decided the jobs that were live a second time.
        for resumed in std::mem::take(&mut self.resumed_decisions) {
            let decision = resumed.decision;
            let bank = self.banks.entry(decision.bank).or_default();
            if (lost_times.get(&decision.bank)).is_some_and(|&time| time < decision.decided_at) {
                bank.lose_decision(decision);
            } else {
                bank.former_decisions.push(resumed);
            }
        }
        // A lost leader may have replaced an uncertified entry, and decided its jobs otherwise.
        for decision in std::mem::take(&mut self.uncertified_decisions) {
            let bank = self.banks.entry(decision.bank).or_default();
            if is_uncertain(decision.bank) {
                bank.lose_decision(decision);
            } else {
                // It counts as live from the last certified entry until the epoch's second one.
                bank.former_decisions.push(ResumedDecision {
                    admitted_at: self.suspended_at,
                    decision: Decision {
                        decided_at: PENDING_TIME,
                        ..decision
                    },
                });
            }
        }
        self.loss_reports.clear();
        self.worker_reports.clear();
        for (&id, bank) in &mut self.banks {
            bank.lost_entry_time = None;
            if needs_witnesses || is_uncertain(id) {
                bank.sibling_register.assume_lost_fences(recovery_id);
            }
            bank.forget_absent_webhooks();
        }
        self.end_hold_histories();
        self.lost_since = None;
        // The copy's versions may have been replaced long ago, and must get no second grace period.
        self.policies.clear();
        self.forced_recovery_ids.insert(recovery_id);
        self.complete_since = PENDING_TIME;
    }

    /// Returns the time since which each agent of `bank` must have run, while its kept jobs await them.
    pub fn get_required_witness_start(&self, bank: BankId) -> Option<Timestamp> {
        Some(self.unwitnessed_periods.get(&bank)?.0)
    }

    pub(super) fn resolve_kept_jobs(
        &mut self,
        bank: BankId,
        is_witnessed: bool,
        events: &mut Vec<Event>,
    ) {
        if let Some((_, copy_end)) = self.unwitnessed_periods.remove(&bank)
            && !is_witnessed
        {
            self.lose_former_outcomes(bank, copy_end, events);
        }
    }

    /// Neither a heir nor a later epoch waits for this epoch's witnesses.
    pub(super) fn lose_unwitnessed_jobs(&mut self, events: &mut Vec<Event>) {
        for bank in Vec::from_iter(self.unwitnessed_periods.keys().copied()) {
            self.resolve_kept_jobs(bank, false, events);
        }
    }

    /// Applies the time of an epoch's second entry, which is the first that follows every lost one.
    pub(super) fn record_epoch_time(&mut self) {
        self.complete_since = self.time;
        for resumed in (self.banks.values_mut()).flat_map(|bank| &mut bank.former_decisions) {
            resumed.decision.decided_at = resumed.decision.decided_at.min(self.time);
        }
        // A lost lease may have taken any block that the copy or a delayed report still offers.
        let term = self.get_min_coordinator_term();
        for group in self.groups.values_mut() {
            group.oldest_epoch = EpochId { term, sequence: 0 };
            group.leased_ends.clear();
        }
    }

    /// Returns whether the newest entry is the first of an epoch.
    pub fn is_at_epoch_start(&self) -> bool {
        self.complete_since == PENDING_TIME
    }

    /// Returns whether a recovery has lost the outcome of the job of `entry`.
    pub fn is_lost(&self, entry: &TerminalEntry) -> bool {
        (self.find_bank(entry.record.header.submitter, entry.bank_sequence))
            .is_some_and(|bank| bank.lost_sequences.contains(&entry.bank_sequence))
    }

    /// Applies a recovery in a log of 1ae7cd0, before its entry certifies or expires any job.
    /// `former_commit_time` is the time of the newest entry that was certified before.
    pub(super) fn replay_recovery(
        &mut self,
        recovery: RecoveryMark,
        former_commit_time: Option<Timestamp>,
    ) {
        // A commit after the recovery began shows that the shard has recovered without it.
        let is_lossy = recovery.is_lossy && former_commit_time < Some(Timestamp(recovery.time_ms));
        // A lost entry may have decided any earlier live job, and its bank may have that result.
        let is_uncertain = |job: &LiveJob| is_lossy && job.admitted_at.0 < recovery.time_ms;
        self.provisional
            .retain(|(_, key)| !is_uncertain(&self.jobs[key]));
        let uncertain_jobs = self.jobs.iter().filter(|(_, job)| is_uncertain(job));
        for key in Vec::from_iter(uncertain_jobs.map(|(&key, _)| key)) {
            self.remove_job(key);
        }
        if is_lossy {
            // An earlier version would expire those jobs, and give the retry of a lost job that job's ID.
            self.parameters.version = self.parameters.version.max(5);
            self.banks
                .values_mut()
                .for_each(|bank| bank.forget_absent_webhooks());
        }
        // A lost leader may have replaced an uncertified entry, and decided its jobs otherwise.
        while let Some(decision) = self.uncertified_decisions.pop_back_if(|_| is_lossy) {
            let bank = self.banks.entry(decision.bank).or_default();
            bank.reverse_settlement(decision);
            bank.outbox.remove_value(decision.bank_sequence, u32::MAX);
            bank.withdrawn_sequences.insert(decision.bank_sequence);
        }
        if self.parameters.version >= 5 {
            self.record_recovery(recovery.id);
        }
    }

    /// Returns whether a recovery, `ExpireEntries` or `Prune` has withdrawn `entry`. Its job then reads as absent.
    pub fn is_withdrawn(&self, entry: &TerminalEntry) -> bool {
        self.is_pruned(entry)
            || (self.find_bank(entry.record.header.submitter, entry.bank_sequence))
                .is_some_and(|bank| bank.withdrawn_sequences.contains(&entry.bank_sequence))
    }

    /// Returns whether listings and statements have the job of `entry` at its position.
    pub fn is_listed(&self, entry: &TerminalEntry) -> bool {
        !entry.is_redelivery && !self.is_withdrawn(entry) && !self.is_lost(entry)
    }

    /// Returns the time of the oldest decision that a restore withdraws, if the entries after this
    /// state certify those up to `commit_index`.
    pub fn find_withdrawal_time(&self, commit_index: u64) -> Option<Timestamp> {
        (self.uncertified_decisions.iter())
            .find(|decision| decision.index > commit_index)
            .map(|decision| decision.decided_at)
    }

    pub(super) fn record_recovery(&mut self, id: u64) {
        if self.forced_recovery_ids.insert(id) {
            self.complete_since = self.time;
        }
    }

    /// Returns a lower bound on a new coordinator term. After a recovery it follows ledger time, so
    /// that it exceeds the lost terms, which running workers still know.
    pub(super) fn get_min_coordinator_term(&self) -> u64 {
        match self.parameters.version >= 5 && !self.forced_recovery_ids.is_empty() {
            true => self.time.0,
            false => 0,
        }
    }
}
