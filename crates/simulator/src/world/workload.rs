//! Random jobs, some with malicious inputs, and their plaintext verdicts.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bulwark_messages::batch_api::CheckSubmission;
use bulwark_mpc::field::Fp;
use bulwark_programs::loan::{LoanPolicy, Scenario};
use bulwark_sealing::testing::build_request;
use bulwark_submitter::NewCheck;
use bulwark_types::{
    MAX_AMOUNT_CENTS,
    batch::BatchHeader,
    ids::{BankId, GroupId, JobId},
    job::JobHeader,
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    verdict::Verdict,
};
use rand::Rng;

use crate::world::World;

/// The versions of the policy that every process has installed. The first record has the first in force.
pub const POLICY_VERSIONS: RangeInclusive<u32> = 2..=5;

/// What a submitter decides of a job.
pub struct CheckTerms {
    pub submission_id: JobId,
    pub submitter: BankId,
    pub timeout_ms: u64,
    pub policy_version: u32,
    pub asked_banks: Vec<BankId>,
    pub missing_bank: Option<BankId>,
}

/// What is wrong with one contribution.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InputDefect {
    OutOfRange,
    AlteredCiphertext,
    /// One member's share is off the polynomial.
    InconsistentShare,
}

/// The units of each query budget.
pub const MAX_QUERY_COUNT: usize = 3;
/// The borrowers of many checks, whose budgets run out.
const FREQUENT_BORROWER_IDS: [&str; 2] = ["b-4711", "b-4712"];
/// These banks falsify their input for every check that names them.
const DISHONEST_BANKS: [(BankId, InputDefect); 2] = [
    (BankId(3), InputDefect::AlteredCiphertext),
    (BankId(4), InputDefect::InconsistentShare),
];
/// A check that names one of these banks can use only the group with that index.
const RESTRICTED_BANKS: [BankId; 3] = [BankId(5), BankId(6), BankId(7)];

fn has_named_contributors(header: &BatchHeader) -> bool {
    header
        .rows
        .iter()
        .any(|row| row.named_contributors.is_some())
}

/// Returns what is wrong with the input of `bank` for `header`.
pub fn get_bank_defect(bank: BankId, header: &BatchHeader) -> Option<InputDefect> {
    let (_, defect) = DISHONEST_BANKS.into_iter().find(|entry| entry.0 == bank)?;
    has_named_contributors(header).then_some(defect)
}

/// Returns the only group for which `bank` seals the rows of `header`, if it is restricted.
pub fn get_sole_group(bank: BankId, header: &BatchHeader) -> Option<GroupId> {
    let index = RESTRICTED_BANKS.iter().position(|&other| other == bank)?;
    has_named_contributors(header).then_some(GroupId(index as u16))
}

type BankPositions = BTreeMap<BankId, [u64; 3]>;

/// All banks' books.
#[derive(Default)]
pub struct Books {
    positions: BTreeMap<String, BankPositions>,
    job_borrowers: BTreeMap<JobId, String>,
}

impl Books {
    pub fn get_position(&self, borrower_id: &str, bank: BankId) -> [u64; 3] {
        self.positions[borrower_id][&bank]
    }

    pub fn get_job_position(&self, job_id: JobId, bank: BankId) -> [u64; 3] {
        self.get_position(&self.job_borrowers[&job_id], bank)
    }
}

pub struct TestJob {
    pub submission: Arc<CheckSubmission>,
    /// The submitter's.
    pub secret: RootSecret,
    application: [u64; 3],
    positions: BankPositions,
    /// The asked bank that is down throughout.
    pub missing_bank: Option<BankId>,
    pub defect: Option<InputDefect>,
}

impl TestJob {
    /// Returns the plaintext verdict for the banks that count in `header`.
    pub fn compute_verdict(&self, header: &JobHeader) -> Verdict {
        let positions = Vec::from_iter(header.contributors.iter().map(|bank| self.positions[bank]));
        let verdict = evaluate_plaintext(&build_rules(), self.application, &positions);
        let is_complete = header.get_missing_contributors().is_empty();
        Verdict {
            approved: verdict.approved && is_complete,
            complete: Some(is_complete),
            ..verdict
        }
    }
}

/// Returns rules with few scenarios, so that a job is cheap.
pub fn build_rules() -> LoanPolicy {
    let scenarios = [(100, 4500), (900, 4000)].map(|(rate_shock_bps, max_dti_bps)| Scenario {
        rate_shock_bps,
        max_dti_bps,
    });
    LoanPolicy {
        max_dti_bps: 4300,
        max_exposure_months: 60,
        min_passed_scenarios: 16,
        scenarios: scenarios.repeat(8),
    }
}

pub fn build_policy(version: u32) -> Policy {
    Policy::new(PolicyFile {
        rules: build_rules(),
        version,
        ..PolicyFile::default()
    })
    .expect("the policy is valid")
}

fn evaluate_plaintext(
    policy: &LoanPolicy,
    [income, amount, payment]: [u64; 3],
    positions: &[[u64; 3]],
) -> Verdict {
    let [balance, variable_balance, payments] =
        [0, 1, 2].map(|column| positions.iter().map(|row| row[column]).sum::<u64>());
    let payment = payment + payments;
    let dti_ok = 10_000 * payment <= u64::from(policy.max_dti_bps) * income;
    let exposure_ok = amount + balance <= u64::from(policy.max_exposure_months) * income;
    let passed_scenarios = policy.scenarios.iter().filter(|scenario| {
        120_000 * payment + u64::from(scenario.rate_shock_bps) * variable_balance
            <= 12 * u64::from(scenario.max_dti_bps) * income
    });
    let stress_ok = passed_scenarios.count() >= policy.min_passed_scenarios as usize;
    Verdict {
        approved: dti_ok && exposure_ok && stress_ok,
        complete: Some(true),
        dti_ok,
        exposure_ok,
        stress_ok,
    }
}

impl World {
    /// Returns a job that any group can evaluate, or only `sole_group`.
    pub fn draw_job(
        &self,
        submitter: BankId,
        timeout_ms: u64,
        sole_group: Option<GroupId>,
    ) -> TestJob {
        use InputDefect::{AlteredCiphertext, InconsistentShare, OutOfRange};
        let job_id = JobId(self.random.lock_rng().random());
        let random = &self.random;
        let defect = random
            .draw_bool(0.15)
            .then(|| random.pick_from(&[OutOfRange, AlteredCiphertext, InconsistentShare]));
        let draw_amounts = |limits: [u64; 3]| limits.map(|limit| random.draw_in(0..=limit));
        let application = draw_amounts([1_500_000, 5_000_000, 100_000]);
        let mut positions: Vec<_> = (0..random.draw_in(self.contributor_counts.clone()))
            .map(|_| draw_amounts([40_000_000, 10_000_000, 250_000]))
            .collect();
        if defect == Some(OutOfRange) {
            positions[0][random.pick_from(&[0, 1, 2])] =
                random.pick_from(&[MAX_AMOUNT_CENTS + 1, Fp::MODULUS - 1]);
        }
        let mut bank_positions = BTreeMap::from_iter((0..).map(BankId).zip(positions));
        let is_consortium_wide = bank_positions.len() == self.topology.banks.len();
        let defect = defect.filter(|&defect| !is_consortium_wide || defect == OutOfRange);
        let dishonest_banks = (DISHONEST_BANKS.iter())
            .filter(|entry| Some(entry.1) == defect)
            .map(|entry| entry.0);
        let restricted_bank = sole_group.map(|group| RESTRICTED_BANKS[usize::from(group.0)]);
        bank_positions.extend(
            dishonest_banks
                .chain(restricted_bank)
                .map(|bank| (bank, draw_amounts([50_000; 3]))),
        );
        let is_frequent = self.has_frequent_borrowers
            && defect.is_none()
            && restricted_bank.is_none()
            && random.draw_bool(0.3);
        let check = CheckTerms {
            submission_id: job_id,
            submitter,
            timeout_ms,
            policy_version: self.policy.version,
            asked_banks: bank_positions.keys().copied().collect(),
            missing_bank: None,
        };
        let borrower_id = is_frequent.then(|| random.pick_from(&FREQUENT_BORROWER_IDS));
        TestJob {
            defect,
            ..self.build_check(
                &check,
                is_consortium_wide,
                borrower_id,
                application,
                bank_positions,
            )
        }
    }

    /// Returns a check of a new borrower unless `borrower_id` names one. Enters those of
    /// `positions` in the books that they lack.
    fn build_check(
        &self,
        terms: &CheckTerms,
        is_consortium_wide: bool,
        borrower_id: Option<&str>,
        application: [u64; 3],
        mut positions: BankPositions,
    ) -> TestJob {
        let (rng, mut books) = (&mut *self.random.lock_rng(), self.books.lock());
        let borrower_id =
            borrower_id.map_or_else(|| format!("b-{}", rng.random::<u64>()), String::from);
        positions.extend(books.positions.remove(&borrower_id).unwrap_or_default());
        let host = self.get_agent(self.get_agent_index(terms.submitter.into()));
        let mut request = build_request(&application);
        request.borrower_ids = vec![borrower_id.clone()];
        let mut check = NewCheck {
            submission_id: terms.submission_id,
            route_revision: 0,
            request_digest: Default::default(),
            arrival_time: self.get_true_time(),
            timeout_ms: terms.timeout_ms as u32,
            policy: &build_policy(terms.policy_version),
            asked_banks: terms.asked_banks.clone(),
            is_consortium_wide,
            request: &request,
            reference: None,
        };
        // Equal deadlines would give two attempts of one key the same ID.
        while (books.job_borrowers)
            .contains_key(&check.build_header(terms.submitter, &host.secret).job_id)
        {
            check.arrival_time = check.arrival_time.add_ms(1);
        }
        let submission = host
            .submitter
            .build_submission(&self.topology, &host.secret, &check, rng);
        let job_id = submission.header.job_id;
        self.leases
            .lock()
            .add_job(job_id, (terms.submitter, borrower_id.clone()));
        books
            .positions
            .insert(borrower_id.clone(), positions.clone());
        books.job_borrowers.insert(job_id, borrower_id);
        TestJob {
            submission: submission.into(),
            secret: (*host.secret).clone(),
            application,
            positions,
            missing_bank: terms.missing_bank,
            defect: None,
        }
    }

    /// Returns a consortium-wide job of `check` with a unique ID. Most pass all tests.
    pub fn draw_consortium_job(&self, check: &CheckTerms) -> TestJob {
        let (random, missing_bank) = (&self.random, check.missing_bank);
        let draw_amounts = |limits: [u64; 3]| limits.map(|limit| random.draw_in(0..=limit));
        let amounts = draw_amounts([1_500_000, 5_000_000, 100_000]);
        let banks = (check.asked_banks.iter().copied()).filter(|&bank| Some(bank) != missing_bank);
        let draw_position = |bank| (bank, draw_amounts([2_000_000, 500_000, 12_000]));
        self.build_check(
            check,
            true,
            None,
            amounts,
            banks.map(draw_position).collect(),
        )
    }
}
