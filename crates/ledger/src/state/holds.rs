//! Each bank's table of holds. The tables are in memory and in each snapshot, so their size is limited.
//!
//! Invariant: a job with a claim is admitted only together with that claim. A lender that becomes inquiry-only gets no
//! further claim, and is asked until it has reported that no earlier one counts.

use std::sync::Arc;

use bulwark_types::{
    hold_table::{ClaimWrite, HoldEntry, HoldRegister, HoldTable},
    ids::{AgentId, BankId},
    record::ClusterRecord,
};

use super::LedgerState;

/// About 840,000 entries. This and the next limit are part of the stored format.
const MAX_SHARD_BYTES: u64 = 256 << 20;
/// A bank below this size is served even if the others have filled the shard.
const RESERVED_BANK_BYTES: u64 = 2 << 20;
/// Fundings and deletions have this multiple of both limits, since a loan is funded whatever the ledger says.
const CHANGE_LIMIT_FACTOR: u64 = 2;
/// Most entries that one log entry deletes, from version 7 on. All deletions of a day expire together.
const MAX_EXPIRED_ENTRY_COUNT: usize = 512;

/// Why a job is not admitted with its claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ClaimRefusal {
    /// The submitter must read the register again.
    #[error("an agent that may lack the hold has joined, or the shard has been recovered")]
    Uncovered,
    /// Holds must expire first.
    #[error("the shard's holds have reached {MAX_SHARD_BYTES} bytes; use a shorter ttl_seconds")]
    Full,
    /// The submitter lacks the revision that says so.
    #[error("a hold needs a bank that contributes, and this one is inquiry-only")]
    InquiryOnly,
}

impl LedgerState {
    /// Returns the table of `bank`.
    pub fn get_hold_table(&self, bank: BankId) -> Arc<HoldTable> {
        (self.banks.get(&bank)).map_or_else(Arc::default, |bank| bank.holds.clone())
    }

    /// Returns whether a vote of `agent` counts if it has read the bank's holds in `epoch`.
    pub(super) fn admits_hold_epoch(&self, agent: AgentId, epoch: u64) -> bool {
        (self.banks.get(&agent.bank))
            .is_none_or(|bank| bank.holds.register.admits_vote(agent.index, epoch))
    }

    /// Returns whether `bank` is inquiry-only in `record`, and can still have holds from its time as a lender.
    pub fn may_have_former_holds(&self, record: &ClusterRecord, bank: BankId) -> bool {
        (record.get_inquiry_only_revision(bank))
            .is_some_and(|revision| self.get_hold_table(bank).register.no_holds_revision < revision)
    }

    /// Returns the size of all tables.
    pub fn count_hold_bytes(&self) -> u64 {
        self.banks.values().map(|bank| bank.holds.byte_count).sum()
    }

    fn has_hold_space(&self, bank: BankId, limit_factor: u64) -> bool {
        self.get_hold_table(bank).byte_count < limit_factor * RESERVED_BANK_BYTES
            || self.count_hold_bytes() < limit_factor * MAX_SHARD_BYTES
    }

    /// Checks that a job of `bank` can be admitted with `claim` now.
    pub fn check_claim(&self, bank: BankId, claim: &ClaimWrite) -> Result<(), ClaimRefusal> {
        let revision =
            (self.get_record()).and_then(|record| record.get_inquiry_only_revision(bank));
        if self.parameters.version >= 7 && revision.is_some() {
            return Err(ClaimRefusal::InquiryOnly);
        }
        if !(self.get_hold_table(bank)).admits_claim(claim, self.get_recovery_id()) {
            return Err(ClaimRefusal::Uncovered);
        }
        self.has_hold_space(bank, 1)
            .then_some(())
            .ok_or(ClaimRefusal::Full)
    }

    pub(super) fn get_mutable_table(&mut self, bank: BankId) -> &mut HoldTable {
        Arc::make_mut(&mut self.banks.entry(bank).or_default().holds)
    }

    pub(super) fn store_claim(&mut self, bank: BankId, claim: &ClaimWrite) {
        let (time, expiry_time) = (self.time, self.get_expiry_time());
        (self.get_mutable_table(bank)).write_entry(&claim.entry, time, expiry_time);
    }

    /// Returns whether `bank` may enlarge its table without a job. An import ignores the limits, since it must lose no
    /// hold, so each imported shard brings its own.
    fn has_change_space(&self, bank: BankId) -> bool {
        let import_count = match self.parameters.version >= 7 {
            true => self.list_imported_shards().count() as u64,
            false => 0,
        };
        self.has_hold_space(bank, CHANGE_LIMIT_FACTOR * (1 + import_count))
    }

    /// Returns whether a write of `register` and `entries` would change the table of `bank`.
    pub fn is_hold_write_effective(
        &self,
        bank: BankId,
        register: &HoldRegister,
        entries: &[HoldEntry],
    ) -> bool {
        let (table, expiry_time) = (self.get_hold_table(bank), self.get_expiry_time());
        let is_written = |entry| {
            !table.supersedes_entry(entry, expiry_time)
                && (table.has_space_of(entry) || self.has_change_space(bank))
        };
        !table.register.includes_register(register) || entries.iter().any(is_written)
    }

    /// Call it before the recovery ID changes.
    pub(super) fn end_hold_histories(&mut self) {
        let recovery_id = self.get_recovery_id();
        if self.parameters.version >= 7 {
            (self.banks.values_mut())
                .for_each(|bank| Arc::make_mut(&mut bank.holds).end_history(recovery_id));
        }
    }

    pub(super) fn write_holds(
        &mut self,
        bank: BankId,
        register: &HoldRegister,
        entries: &[HoldEntry],
    ) {
        let (time, has_space) = (self.time, self.has_change_space(bank));
        let expiry_time = self.get_expiry_time();
        let table = self.get_mutable_table(bank);
        let mut merged = table.register.clone();
        merged.merge_register(register);
        if merged.count_histories() <= HoldRegister::MAX_HISTORY_COUNT {
            table.register = merged;
        }
        for entry in entries {
            if has_space || table.has_space_of(entry) {
                table.write_entry(entry, time, expiry_time);
            }
        }
    }

    pub(super) fn expire_holds(&mut self) {
        let mut max_count = match self.parameters.version >= 7 {
            true => MAX_EXPIRED_ENTRY_COUNT,
            false => usize::MAX,
        };
        let time = self.get_expiry_time();
        for bank in self.banks.values_mut() {
            if max_count > 0 && bank.holds.find_expired_entry(time).is_some() {
                max_count -= Arc::make_mut(&mut bank.holds).remove_expired_entries(time, max_count);
            }
        }
    }
}
