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
            self.discard_outdated_imports(&next.record);
            self.record = Some(next);
        }
    }

    /// Returns what the first record must have.
    pub(crate) fn get_logged_facts(&self) -> LoggedFacts {
        let (policies, copies) = (self.policies.iter(), self.rule_copies.iter());
        LoggedFacts {
            recoveries: Vec::new(),
            unlocated_recovery_ids: self.forced_recovery_ids.clone(),
            group_keys: self.list_group_keys().collect(),
            policy_versions: (policies.map(|(name, policy)| (name.clone(), policy.version)))
                .collect(),
            forwarding_rules: self.forwarding_rules.clone(),
            rule_copies: (copies.map(|(&source, copy)| (source, (copy.index, copy.rule))))
                .collect(),
            has_jobs: self.totals.admitted_count > 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::{
        ids::GroupId,
        record::MemberRole,
        testing::{build_first_record, generate_topology, revise_record},
        topology::Topology,
    };
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        command::{Command, CommandResult},
        testing::{TestLog, apply_default_policy, build_job},
    };

    fn build_topology() -> Topology {
        generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0
    }

    fn build_command(record: &SignedRecord, approved_revision: u64) -> Command {
        Command::SetRecord(Arc::new(LoggedRecord {
            record: record.clone(),
            approved_revision,
            asked_banks: record.list_asked_banks(approved_revision, &build_topology()),
        }))
    }

    #[test]
    fn delayed_proposal_rolls_back_neither_the_record_nor_its_approval() {
        let first = build_first_record(&build_topology());
        let second = revise_record(&first, |next| next.settings.fee_cents += 1);
        let fork = revise_record(&revise_record(&first, |_| {}), |_| {});
        let mut log = TestLog::default();
        for (record, approved_revision) in [(&second, 2), (&first, 2), (&fork, 3), (&second, 1)] {
            log.append_entry(1, &[build_command(record, approved_revision)]);
            let logged = log.state.record.as_ref().unwrap();
            assert_eq!((&logged.record, logged.approved_revision), (&second, 2));
        }
    }

    #[test]
    fn job_that_follows_an_activation_in_the_log_must_have_asked_the_new_lender() {
        let first = build_first_record(&build_topology());
        let second = revise_record(&first, |next| next.set_role(BankId(5), MemberRole::Lender));
        for (record, expected) in [
            (&first, CommandResult::Admitted),
            (&second, CommandResult::OtherLenders),
        ] {
            let mut log = TestLog::default();
            let mut job = apply_default_policy(build_job(
                0,
                BankId(0),
                &[GroupId(0)],
                log.now.add_ms(3000),
                8,
            ));
            job.header.contributors = first.members.keys().copied().collect();
            job.header.subject.as_mut().unwrap().consortium_wide = true;
            let submission = Command::Submit(log.build_submission(job));
            let results = log.append_entry(1, &[build_command(record, 1), submission]);
            assert_eq!(results[1], expected);
        }
    }
}
