//! The first entry after a restore or a forced recovery.

use bulwark_consensus::RecoveryMark;
use bulwark_types::{ids::BankId, time::Timestamp};

use super::{LedgerState, TerminalEntry, job::LiveJob};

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

impl LedgerState {
    /// Call it before the entry certifies or expires any job. `former_commit_time` is the time of the
    /// newest entry that the former history has logged as committed.
    pub(super) fn start_history(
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
            // An agent may have reported a webhook since, so each must report again that it has none.
            for bank in self.banks.values_mut() {
                bank.webhooks.retain(|_, has_webhook| *has_webhook);
            }
        }
        // A lost leader may have replaced an uncertified entry, and decided its jobs otherwise.
        while let Some(decision) = self.uncertified_decisions.pop_back_if(|_| is_lossy) {
            (self.banks.entry(decision.bank).or_default()).withdraw_decision(decision);
        }
        if self.parameters.version >= 5 {
            self.record_recovery(recovery.id);
        }
    }

    /// Returns whether a recovery, `ExpireEntries` or `Prune` has withdrawn `entry`. Its job then reads as absent.
    pub fn is_withdrawn(&self, entry: &TerminalEntry) -> bool {
        self.is_pruned(entry)
            || (self.banks.get(&entry.record.header.submitter))
                .is_some_and(|bank| bank.withdrawn_sequences.contains(&entry.bank_sequence))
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
