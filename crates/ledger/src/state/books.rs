//! Each bank's newest book. No job is admitted with a claim that the record at its log position excludes.

use bulwark_types::{
    book::{BookClaim, BookRecord, BookReport},
    ids::BankId,
    time::Timestamp,
};

use super::LedgerState;
use crate::command::BookCheck;

impl LedgerState {
    /// Returns the record of the books of `bank`.
    pub fn get_book_record(&self, bank: BankId) -> BookRecord {
        (self.banks.get(&bank)).map_or(BookRecord::default(), |bank| bank.book)
    }

    /// Lists those of `contributors` whose entry in `claims` this shard does not admit.
    pub fn list_outdated_banks(
        &self,
        contributors: &[BankId],
        claims: &[Option<BookClaim>],
    ) -> Vec<BankId> {
        let history = self.get_recovery_id();
        let is_outdated = |bank, claim| !self.get_book_record(bank).admits_claim(claim, history);
        (contributors.iter().zip(claims))
            .filter_map(|(&bank, &claim)| is_outdated(bank, claim?).then_some(bank))
            .collect()
    }

    /// Returns whether a live job can have a contribution from an earlier book of `bank` than its newest.
    pub fn has_jobs_of_former_book(&self, bank: BankId) -> bool {
        let recorded_at = self.get_book_record(bank).recorded_at;
        self.time <= recorded_at.add_ms(self.max_timeout_ms)
            && (self.jobs.values()).any(|job| {
                job.get_input_time() <= recorded_at && job.job.header.contributors.contains(&bank)
            })
    }

    pub(super) fn passes_book_check(&self, contributors: &[BankId], check: &BookCheck) -> bool {
        match check {
            BookCheck::PassedAt(time) => {
                (contributors.iter()).all(|&bank| self.get_book_record(bank).recorded_at < *time)
            }
            BookCheck::Claims(claims) => self.list_outdated_banks(contributors, claims).is_empty(),
        }
    }

    /// Returns the record of `bank` after an agent's `report` at `time`.
    pub(crate) fn compute_book_record(
        &self,
        bank: BankId,
        report: BookReport,
        agent_index: u8,
        required_agent_count: u8,
        time: Timestamp,
    ) -> BookRecord {
        let mut record = self.get_book_record(bank);
        record.apply_report(
            report,
            agent_index,
            required_agent_count,
            self.get_recovery_id(),
            time,
        );
        record
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::{book::NewestBook, ids::GroupId};

    use super::*;
    use crate::{
        command::{Command, CommandResult, Submission},
        testing::{TestLog, build_job},
    };

    const BANK: BankId = BankId(0);

    fn build_claim(as_of_ms: u64) -> BookClaim {
        BookClaim {
            as_of: Timestamp(as_of_ms),
            digest: [1; 6],
        }
    }

    fn record_book(log: &mut TestLog, as_of_ms: u64) {
        let newest = Some(NewestBook {
            claim: build_claim(as_of_ms),
            key_id: 1,
        });
        let report = BookReport {
            newest,
            ..BookReport::default()
        };
        log.append_entry(
            0,
            &[Command::ReportBook {
                bank: BANK,
                report,
                agent_index: 0,
                required_agent_count: 0,
            }],
        );
    }

    fn submit_job(log: &mut TestLog, book_check: BookCheck) -> CommandResult {
        let job = build_job(log.index, BankId(9), &[GroupId(0)], log.now.add_ms(3000), 4);
        let submission = Submission {
            book_check,
            ..log.build_submission(job)
        };
        log.append_entry(1, &[Command::Submit(submission)])
            .remove(0)
    }

    #[test]
    fn job_that_the_log_orders_after_a_newer_book_is_not_admitted() {
        let mut log = TestLog::default();
        record_book(&mut log, 1);
        log.append_entry(1, &[]);
        let checked_at = log.now;
        record_book(&mut log, 2);
        for check in [
            BookCheck::PassedAt(checked_at),
            BookCheck::Claims(vec![Some(build_claim(1))]),
        ] {
            assert_eq!(submit_job(&mut log, check), CommandResult::BookChanged);
        }
        for check in [
            BookCheck::PassedAt(log.now),
            BookCheck::Claims(vec![Some(build_claim(2))]),
        ] {
            assert_eq!(submit_job(&mut log, check), CommandResult::Admitted);
        }
        assert!(LedgerState::decode(&log.state.encode()).unwrap() == log.state);
    }

    #[test]
    fn former_book_is_in_use_until_its_last_job_has_ended() {
        let mut log = TestLog::default();
        submit_job(&mut log, BookCheck::Claims(Vec::new()));
        record_book(&mut log, 1);
        log.append_entry(2000, &[]);
        submit_job(&mut log, BookCheck::Claims(Vec::new()));
        assert!(log.state.has_jobs_of_former_book(BANK));
        log.append_entry(900, &[]);
        assert!(!log.state.has_jobs_of_former_book(BANK) && log.state.jobs.len() == 1);
    }
}
