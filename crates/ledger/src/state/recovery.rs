//! The first entry after a restore or a forced recovery.

use bulwark_consensus::RecoveryMark;

use super::LedgerState;

impl LedgerState {
    /// Call it before the entry certifies or expires any job.
    pub(super) fn start_history(&mut self, recovery: RecoveryMark) {
        // A lost entry may have decided any live job, and its bank may have that result.
        while let Some(&key) = self.jobs.keys().next().filter(|_| recovery.is_lossy) {
            self.remove_job(key);
            self.provisional.clear();
            // A build without this rule would expire the job, so it must not follow this history.
            self.parameters.version = self.parameters.version.max(5);
        }
        if self.parameters.version >= 5 {
            self.record_recovery(recovery.id);
        }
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
