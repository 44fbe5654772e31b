//! The rules about holds, from the clients' history alone.
//!
//! Which of two racing checks saw the other is unknown. Each verdict bit only falls with more debt, so it must
//! lie between the verdicts with the holds that *must* count and with those that *may*. That allows two racers to
//! miss each other, so the approved ones must also have an order in which each saw all earlier ones.

use std::collections::HashMap;

use bulwark_types::{ids::BankId, verdict::Verdict};
use rayon::prelude::*;

use super::{Rule, Violations, job::CheckedJob};
use crate::{
    books::Position,
    history::{History, JobHistory, Operation},
    plaintext::{PolicyLimits, compute_verdict_with},
};

/// What the clients know of one job.
#[derive(Clone, Default)]
pub(super) struct JobFacts {
    first_sent_us: Option<u64>,
    acknowledged_us: Option<u64>,
    /// When a client first saw the terminal state.
    ended_us: Option<u64>,
    /// Each further submission has a claim of its own, whose release no client sees.
    has_one_submission: bool,
    verdict: Option<Verdict>,
    missing_banks: Vec<BankId>,
}

impl JobFacts {
    pub(super) fn new((history, job): (&JobHistory, &CheckedJob)) -> Self {
        let submissions =
            (history.exchanges.iter()).filter(|exchange| exchange.operation == Operation::Submit);
        Self {
            first_sent_us: submissions.clone().map(|exchange| exchange.sent_us).min(),
            acknowledged_us: job.acknowledged_us,
            ended_us: job.settlement.map(|(time_us, ..)| time_us),
            has_one_submission: submissions.count() == 1,
            verdict: job.verdict,
            missing_banks: job.summary.missing_banks.clone(),
        }
    }

    fn is_approved(&self) -> bool {
        self.verdict.is_some_and(|verdict| verdict.approved)
    }

    fn must_count_in(&self, other: &Self) -> bool {
        self.is_approved() && self.acknowledged_us < other.first_sent_us
    }

    fn may_count_in(&self, other: &Self) -> bool {
        let is_released = self.has_one_submission
            && !self.is_approved()
            && self
                .ended_us
                .is_some_and(|time_us| Some(time_us) < other.first_sent_us);
        !is_released
            && self
                .first_sent_us
                .is_some_and(|time_us| Some(time_us) <= other.ended_us)
    }
}

/// The jobs with a hold, by applicant.
pub(super) struct HoldIndex<'a> {
    jobs: &'a [JobHistory],
    job_indexes: HashMap<String, Vec<usize>>,
}

impl<'a> HoldIndex<'a> {
    pub(super) fn new(history: &'a History) -> Self {
        let mut job_indexes = HashMap::<_, Vec<_>>::new();
        for (index, job) in history
            .jobs
            .iter()
            .enumerate()
            .filter(|(_, job)| job.entry.hold)
        {
            for id in job.entry.list_applicant_ids() {
                job_indexes.entry(id).or_default().push(index);
            }
        }
        Self {
            jobs: &history.jobs,
            job_indexes,
        }
    }

    /// Lists the other jobs with a hold for an applicant of job `index`, once for each such applicant.
    fn list_rivals(&self, index: usize) -> impl Iterator<Item = usize> {
        let entry = &self.jobs[index].entry;
        (entry.co_borrower_ids.iter().chain([&entry.borrower_id]))
            .flat_map(|id| self.job_indexes.get(id).into_iter().flatten().copied())
            .filter(move |&other| other != index)
    }

    pub(super) fn has_rival(&self, index: usize) -> bool {
        self.list_rivals(index).next().is_some()
    }

    /// Returns the verdict of job `index` if the holds that pass `is_counted` count, each once and in full.
    fn compute_verdict(
        &self,
        policy: &PolicyLimits,
        index: usize,
        missing_banks: &[BankId],
        is_counted: impl Fn(usize) -> bool,
    ) -> Verdict {
        let entry = &self.jobs[index].entry;
        let mut rivals = Vec::from_iter(self.list_rivals(index).filter(|&other| is_counted(other)));
        rivals.sort_unstable();
        rivals.dedup();
        let mut positions = entry.positions.clone();
        for rival in rivals.into_iter().map(|other| &self.jobs[other].entry) {
            *positions.entry(rival.submitter).or_default() += Position {
                balance_cents: rival.application.requested_amount_cents,
                variable_rate_balance_cents: rival.application.variable_rate_amount_cents,
                monthly_payment_cents: rival.application.monthly_payment_cents,
            };
        }
        compute_verdict_with(policy, entry, &positions, missing_banks)
    }

    fn describe_job(&self, index: usize) -> String {
        let entry = &self.jobs[index].entry;
        format!(
            "job (index {index}, {}, at_ms {})",
            entry.submitter, entry.at_ms
        )
    }

    /// Describes the verdict of job `index` if no set of holds that the history allows explains it.
    fn find_wrong_verdict(
        &self,
        facts: &[JobFacts],
        policy: &PolicyLimits,
        index: usize,
    ) -> Option<String> {
        let job = &facts[index];
        let verdict = job.verdict.filter(|_| self.has_rival(index))?;
        let [best, worst] =
            [JobFacts::must_count_in, JobFacts::may_count_in].map(|counts_in: fn(&_, &_) -> _| {
                self.compute_verdict(policy, index, &job.missing_banks, |other| {
                    counts_in(&facts[other], job)
                })
            });
        let [upper_bits, bits, lower_bits] = [best, verdict, worst]
            .map(|verdict| [verdict.dti_ok, verdict.exposure_ok, verdict.stress_ok]);
        let is_explained =
            (0..3).all(|bit| (lower_bits[bit]..=upper_bits[bit]).contains(&bits[bit]));
        (!is_explained).then(|| {
            let job = self.describe_job(index);
            format!("{job}: has verdict {verdict:?}, expected one from {worst:?} to {best:?} with the other jobs' holds")
        })
    }

    /// Lists the approved jobs with holds that no order explains. A job that passes with all the others can have
    /// been the last, and removing it only helps the rest, so the greedy search finds an order if there is one.
    fn list_stacked_jobs(&self, facts: &[JobFacts], policy: &PolicyLimits) -> Vec<usize> {
        let mut is_unordered = Vec::from_iter(
            (self.jobs.iter().zip(facts)).map(|(job, facts)| job.entry.hold && facts.is_approved()),
        );
        let mut indexes =
            Vec::from_iter((0..facts.len()).rev().filter(|&index| is_unordered[index]));
        loop {
            let count = indexes.len();
            indexes.retain(|&index| {
                is_unordered[index] = !self
                    .compute_verdict(policy, index, &[], |other| is_unordered[other])
                    .approved;
                is_unordered[index]
            });
            if indexes.len() == count {
                return indexes;
            }
        }
    }

    /// Checks the verdict of each job that has a rival, and that no approved applications are stacked.
    pub(super) fn check_verdicts(
        &self,
        facts: &[JobFacts],
        policy: &PolicyLimits,
        violations: &mut Violations,
    ) {
        let descriptions: Vec<_> = ((0..facts.len()).into_par_iter())
            .filter_map(|index| self.find_wrong_verdict(facts, policy, index))
            .collect();
        for description in descriptions {
            violations.add(Rule::CorrectVerdict, description);
        }
        for index in self.list_stacked_jobs(facts, policy) {
            let job = self.describe_job(index);
            violations.add(Rule::NoStacking, format!("{job}: exceeds the limits with the other approved applications of its borrowers"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{build_entry, build_policy};

    /// Checks jobs of one borrower with holds, of which `fitting_count` fit together. Each has the time at which it
    /// was sent and whether `dti_ok` holds, and ends 10 us later.
    fn list_broken_rules(fitting_count: u64, jobs: &[(u64, bool)]) -> Vec<Rule> {
        let mut history = History::default();
        let mut policy = build_policy();
        policy.min_passed_scenarios = 0;
        let facts = Vec::from_iter((0..).zip(jobs).map(|(bank, &(sent_us, approved))| {
            let mut entry = build_entry();
            (entry.submitter, entry.hold) = (BankId(bank), true);
            entry.application.monthly_payment_cents = 279_500 / fitting_count;
            history.jobs.push(JobHistory {
                entry,
                exchanges: Vec::new(),
                issued_key: None,
            });
            JobFacts {
                first_sent_us: Some(sent_us),
                acknowledged_us: Some(sent_us + 5),
                ended_us: Some(sent_us + 10),
                has_one_submission: true,
                verdict: Some(Verdict {
                    approved,
                    complete: Some(true),
                    dti_ok: approved,
                    exposure_ok: true,
                    stress_ok: true,
                }),
                missing_banks: Vec::new(),
            }
        }));
        let mut violations = Violations::default();
        HoldIndex::new(&history).check_verdicts(&facts, &policy, &mut violations);
        violations.0.into_keys().collect()
    }

    #[test]
    fn racers_may_all_be_declined_and_only_those_that_fit_approved() {
        assert_eq!(
            list_broken_rules(1, &[(0, false), (0, false), (20, true)]),
            []
        );
        assert_eq!(
            list_broken_rules(1, &[(0, true), (0, false), (20, false)]),
            []
        );
        assert_eq!(
            list_broken_rules(2, &[(0, true), (0, false), (0, true)]),
            []
        );
        assert_eq!(
            list_broken_rules(1, &[(0, true), (0, true)]),
            [Rule::NoStacking]
        );
        assert_eq!(
            list_broken_rules(2, &[(0, true), (0, true), (0, true)]),
            [Rule::NoStacking]
        );
    }

    #[test]
    fn verdict_that_no_set_of_holds_explains_is_wrong() {
        // All fit together; the holds are released; the other hold came later.
        assert_eq!(
            list_broken_rules(2, &[(0, true), (0, false)]),
            [Rule::CorrectVerdict]
        );
        assert_eq!(
            list_broken_rules(1, &[(0, false), (0, false), (20, false)]),
            [Rule::CorrectVerdict]
        );
        assert_eq!(
            list_broken_rules(1, &[(0, false), (20, true)]),
            [Rule::CorrectVerdict]
        );
        // An acknowledged hold was not counted.
        assert_eq!(
            list_broken_rules(1, &[(0, true), (6, true)]),
            [Rule::CorrectVerdict, Rule::NoStacking]
        );
    }
}
