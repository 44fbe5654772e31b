//! Random jobs, some with malicious inputs, and their plaintext verdicts.

use std::sync::Arc;

use bulwark_mpc::field::Fp;
use bulwark_programs::loan::{LoanPolicy, Scenario};
use bulwark_types::{
    GROUP_SIZE, MAX_AMOUNT_CENTS,
    ids::{BankId, GroupId, JobId, NodeId},
    job::{Job, JobHeader},
    policy::{Policy, PolicyFile},
    verdict::{Verdict, VerdictKey},
};
use rand::{Rng, seq::IteratorRandom};

use crate::world::World;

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
pub fn build_policy() -> Policy {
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
}
