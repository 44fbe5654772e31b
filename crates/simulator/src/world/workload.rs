//! Random jobs, some with malicious inputs, and their plaintext verdicts.

use std::{ops::RangeInclusive, sync::Arc};

use bulwark_mpc::field::Fp;
use bulwark_programs::loan::{LoanPolicy, Scenario};
use bulwark_types::{
    GROUP_SIZE, MAX_AMOUNT_CENTS,
    ids::{BankId, GroupId, JobId, NodeId},
    job::{Job, JobHeader},
    policy::{Policy, PolicyFile},
    testing::{BORROWER_ID, build_application},
    verdict::{Verdict, VerdictKey},
};
use rand::{Rng, seq::IteratorRandom};

use crate::world::World;

/// The versions of the policy that every process has installed. The first record has the first in force.
pub const POLICY_VERSIONS: RangeInclusive<u32> = 2..=5;

/// What a submitter decides of a consortium-wide job.
pub struct ConsortiumCheck {
    pub submission_id: JobId,
    pub submitter: BankId,
    pub timeout_ms: u64,
    pub policy_version: u32,
    pub asked_banks: Vec<BankId>,
    pub missing_bank: Option<BankId>,
}

/// What is wrong with the first contribution.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InputDefect {
    OutOfRange,
    AlteredCiphertext,
    /// One member's share is off the polynomial.
    InconsistentShare,
}

pub struct TestJob {
    pub job: Arc<Job>,
    pub verdict_key: VerdictKey,
    pub expected_verdict: Verdict,
    pub defect: Option<InputDefect>,
}

/// Returns a policy with few scenarios, so that a job is cheap.
pub fn build_policy(version: u32) -> Policy {
    let scenarios = [(100, 4500), (900, 4000)].map(|(rate_shock_bps, max_dti_bps)| Scenario {
        rate_shock_bps,
        max_dti_bps,
    });
    let rules = LoanPolicy {
        max_dti_bps: 4300,
        max_exposure_months: 60,
        min_passed_scenarios: 16,
        scenarios: scenarios.repeat(8),
    };
    Policy::new(PolicyFile {
        rules,
        version,
        ..PolicyFile::default()
    })
    .expect("the policy is valid")
}

pub fn evaluate_plaintext(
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
    /// Returns a job with one or two random candidates, unless `candidates` names them.
    pub fn draw_job(
        &self,
        submitter: BankId,
        timeout_ms: u64,
        candidates: Option<Vec<GroupId>>,
    ) -> TestJob {
        let job_id = JobId(self.random.lock_rng().random());
        self.draw_job_with_id(job_id, submitter, timeout_ms, candidates)
    }

    /// Like [`Self::draw_job`], with `job_id`.
    pub fn draw_job_with_id(
        &self,
        job_id: JobId,
        submitter: BankId,
        timeout_ms: u64,
        candidates: Option<Vec<GroupId>>,
    ) -> TestJob {
        use InputDefect::{AlteredCiphertext, InconsistentShare, OutOfRange};
        let random = &self.random;
        let defect = random
            .draw_bool(0.15)
            .then(|| random.pick_from(&[OutOfRange, AlteredCiphertext, InconsistentShare]));
        let draw_amounts = |limits: [u64; 3]| limits.map(|limit| random.draw_in(0..=limit));
        let application = draw_amounts([1_500_000, 5_000_000, 100_000]);
        let mut positions: Vec<_> = (0..random.draw_in(self.contributor_counts.clone()))
            .map(|_| draw_amounts([40_000_000, 10_000_000, 250_000]))
            .collect();
        let expected_verdict = evaluate_plaintext(&self.policy.rules, application, &positions);
        if defect == Some(OutOfRange) {
            positions[0][random.pick_from(&[0, 1, 2])] =
                random.pick_from(&[MAX_AMOUNT_CENTS + 1, Fp::MODULUS - 1]);
        }
        let candidate_count = random.pick_from(&[1, 2, 2, 2]);
        let (rng, mut cluster) = (&mut *random.lock_rng(), self.cluster.lock());
        let header = JobHeader {
            document_revision: bulwark_types::job::DOCUMENT_REVISION,
            reference: None,
            submitter,
            candidates: candidates.unwrap_or_else(|| {
                self.topology
                    .groups
                    .keys()
                    .copied()
                    .choose_multiple(rng, candidate_count)
            }),
            ..cluster.build_header(
                job_id,
                &self.policy,
                self.get_true_time().add_ms(timeout_ms),
                positions.len() as u16,
            )
        };
        let mut job = cluster
            .seal_job(header, &self.policy, application, &positions, rng)
            .expect("the candidates exist");
        match defect {
            Some(AlteredCiphertext) => {
                let mut bytes = job.contributions[0].0.to_vec();
                // A group reads only its own section, so both get an altered byte before their MACs.
                for index in [100, bytes.len() - 100] {
                    bytes[index] ^= 1;
                }
                job.contributions[0].0 = bytes.into();
            }
            Some(InconsistentShare) => {
                let sealer = cluster
                    .sealers
                    .get_mut(&job.header.contributors[0])
                    .expect("the bank exists");
                let wrong_member = rng.random_range(0..GROUP_SIZE);
                let input = sealer.seal_position_with_seeds(
                    &self.topology,
                    &job.header,
                    positions[0],
                    rng,
                    |member, seed| seed.map(|byte| byte ^ u8::from(member == wrong_member)),
                );
                job.contributions[0] = input.expect("the candidates exist");
            }
            _ => {}
        }
        let verdict_key =
            cluster.secrets[&NodeId::Agent(submitter.into())].derive_verdict_key(&job.header);
        TestJob {
            job: job.into(),
            verdict_key,
            expected_verdict,
            defect,
        }
    }

    /// Returns a job of `check` with a unique ID. Most pass all tests.
    pub fn draw_consortium_job(&self, check: &ConsortiumCheck) -> TestJob {
        let (random, topology, policy) = (
            &self.random,
            &self.topology,
            &build_policy(check.policy_version),
        );
        let ConsortiumCheck {
            submitter,
            missing_bank,
            ..
        } = *check;
        let draw_amounts = |limits: [u64; 3]| limits.map(|limit| random.draw_in(0..=limit));
        let amounts = draw_amounts([1_500_000, 5_000_000, 100_000]);
        let banks = (check.asked_banks.iter().copied()).filter(|&bank| Some(bank) != missing_bank);
        let draw_position = |bank| (bank, draw_amounts([2_000_000, 500_000, 12_000]));
        let (banks, positions): (Vec<_>, Vec<_>) = banks.map(draw_position).unzip();
        let verdict = evaluate_plaintext(&policy.rules, amounts, &positions);

        let (rng, mut cluster) = (&mut *random.lock_rng(), self.cluster.lock());
        let deadline = self.get_true_time().add_ms(check.timeout_ms);
        let mut header = JobHeader {
            submitter,
            contributors: check.asked_banks.clone(),
            ..cluster.build_header(check.submission_id, policy, deadline, 0)
        };
        header.assign_unique_id();
        // Equal deadlines would give two attempts of one key the same ID.
        while self.jobs.lock().has_job(header.job_id) {
            (header.job_id, header.deadline) = (check.submission_id, header.deadline.add_ms(1));
            header.assign_unique_id();
        }
        let secret = cluster.secrets[&NodeId::Agent(submitter.into())].clone();
        let application = build_application(&amounts);
        let mut subject = (secret.derive_request_key(&header)).build_subject(
            policy.get_id(),
            BORROWER_ID,
            &application,
            &header.candidates,
        );
        subject.consortium_wide = true;
        header.subject = Some(subject);
        let seal_position = |(bank, &position)| {
            let sealer = cluster.sealers.get_mut(bank).expect("the bank exists");
            (sealer.seal_position(topology, &header, position, |_| None, rng))
                .expect("the candidates exist")
        };
        let contributions = banks.iter().zip(&positions).map(seal_position).collect();
        header.set_missing_contributors(Vec::from_iter(missing_bank));
        let sealer = cluster
            .sealers
            .get_mut(&submitter)
            .expect("the bank exists");
        let application =
            (sealer.seal_application(topology, &header, &application, &secret, |_| None, rng))
                .expect("the candidates exist");
        TestJob {
            verdict_key: secret.derive_verdict_key(&header),
            expected_verdict: Verdict {
                approved: verdict.approved && missing_bank.is_none(),
                complete: Some(missing_bank.is_none()),
                ..verdict
            },
            defect: None,
            job: Arc::new(Job {
                block_count: policy.count_blocks(),
                header,
                application,
                contributions,
            }),
        }
    }
}
