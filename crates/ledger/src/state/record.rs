//! The cluster record under which the shard admits jobs.
//!
//! Invariant: along the log, the record is only replaced by a successor, and the approved revision never decreases.

use std::{collections::BTreeSet, sync::Arc};

use bulwark_types::{
    ids::BankId,
    job::JobHeader,
    record::{LoggedFacts, SignedRecord},
};

use super::LedgerState;
use crate::command::Command;

/// A record, with what the shard's operators have approved of it.
#[derive(Debug, Clone, PartialEq)]
pub struct LoggedRecord {
    /// The record.
    pub record: SignedRecord,
    /// The highest revision that a majority of the replicas' operators had installed.
    pub approved_revision: u64,
    /// The banks that a consortium-wide check must ask.
    pub asked_banks: BTreeSet<BankId>,
}

impl LoggedRecord {
    /// Returns false if `header` claims to be consortium-wide, and did not ask exactly the shard's banks.
    pub fn accepts_contributors(&self, header: &JobHeader) -> bool {
        !header.is_consortium_wide()
            || (header.get_requested_header().contributors.iter()).eq(&self.asked_banks)
    }
}

impl LedgerState {
    /// Returns the logged record. Only the entries of an earlier release precede the first.
    pub fn get_record(&self) -> Option<&SignedRecord> {
        self.record.as_ref().map(|logged| &logged.record)
    }

    pub(super) fn set_record(&mut self, next: Arc<LoggedRecord>) {
        let is_successor = self.record.as_ref().is_none_or(|logged| {
            next.approved_revision >= logged.approved_revision
                && (next.record == logged.record
                    || next.record.check_successor(&logged.record).is_ok())
        });
        if is_successor {
            self.record_slot_revision(next.record.slots.get_revision());
            self.activate_policies(&next.record);
            self.record = Some(next);
        }
    }

    /// Returns what the first record must have.
    pub(crate) fn get_logged_facts(&self) -> LoggedFacts {
        let (policies, copies) = (self.policies.iter(), self.rule_copies.iter());
        LoggedFacts {
            group_keys: self.list_group_keys().collect(),
            policy_versions: (policies.map(|(name, policy)| (name.clone(), policy.version)))
                .collect(),
            forwarding_rules: self.forwarding_rules.clone(),
            rule_copies: (copies.map(|(&source, copy)| (source, (copy.index, copy.rule))))
                .collect(),
            has_jobs: self.totals.admitted_count > 0,
        }
    }

    /// Like [`Self::get_logged_facts`], after the `commands` that follow this state. Those that change a
    /// fact depend on no other command, and not on ledger time.
    pub(crate) fn replay_logged_facts(mut self, commands: Vec<Command>) -> LoggedFacts {
        for command in commands {
            match command {
                Command::Submit(_) => self.totals.admitted_count += 1,
                Command::RegisterKey { .. }
                | Command::SetPolicy { .. }
                | Command::AddForwardingRule(_)
                | Command::RestoreForwardingRules { .. }
                | Command::StoreRuleCopy { .. } => {
                    drop(self.apply_command(command, &mut Vec::new()))
                }
                _ => {}
            }
        }
        self.get_logged_facts()
    }
}
