//! Seals checks, and verifies their results.

use std::time::Duration;

use bulwark_sealing::testing::TestCheck;
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId},
    job::Outcome,
};
use rand::Rng;

use super::{WALL_ORIGIN, World, ledger::Batch, to_duration};

pub struct Job {
    pub check: TestCheck,
    pub submission_time: Duration,
    pub expected_exposure_ok: bool,
}

impl World {
    /// Returns a check of five contributors, whose balance is exactly at the exposure limit, or one cent above it.
    pub fn build_check(&mut self) -> TestCheck {
        let expected_exposure_ok: bool = self.rng.random();
        let positions = [
            [1_000_000, 0, 100],
            [1_000_000, 0, 100],
            [1_000_000, 0, 100],
            [0, 0, 0],
            [2_000_000 + u64::from(!expected_exposure_ok), 0, 100],
        ];
        let check = TestCheck {
            job_id: JobId(self.rng.random()),
            submitter: BankId(0),
            deadline: WALL_ORIGIN.add_ms(self.now.as_millis() as u64 + self.job_timeout_ms),
            application: [100_000, 1_000_000, 100, 0],
            positions: (0..).map(BankId).zip(positions).collect(),
            is_consortium_wide: false,
        };
        self.jobs.push(Job {
            check: check.clone(),
            submission_time: self.now,
            expected_exposure_ok,
        });
        check
    }

    /// Seals `checks` for group 0. The inputs are the banks' positions, and then the applications.
    pub fn seal_batch(&mut self, checks: &[TestCheck], attempt: u8) -> Batch {
        self.cluster.table_ids = self.ledger.list_table_ids();
        self.cluster.table_ids.retain(|_, _| self.uses_seed_tables);
        let mut header = (self.cluster).build_batch_header(GroupId(0), &self.policy, checks);
        header.id.recovery_id = self.ledger.log.state.get_recovery_id();
        header.rows.iter_mut().for_each(|row| row.attempt = attempt);
        let (lease, inputs) =
            self.cluster
                .seal_header(header, checks, Default::default(), 0, &mut self.rng);
        Batch { lease, inputs }
    }

    pub fn build_batch(&mut self, row_count: usize) -> Batch {
        let checks = Vec::from_iter((0..row_count).map(|_| self.build_check()));
        self.seal_batch(&checks, 0)
    }

    /// Returns a batch of one row, whose first contributor deals `wrong_member` other seeds than its peers.
    pub fn build_inconsistent_batch(&mut self, wrong_member: u8) -> Batch {
        let check = self.build_check();
        let position = Some(check.positions[0].1);
        let mut batch = self.seal_batch(&[check], 0);
        let input = (self.cluster.sealers.get_mut(&BankId(0)).unwrap()).seal_positions_with_seeds(
            &self.cluster.topology,
            &batch.lease.header,
            &[position],
            &mut self.rng,
            |member, seed| seed.map(|byte| byte ^ u8::from(member == usize::from(wrong_member))),
        );
        batch.replace_input(0, input.unwrap());
        batch
    }

    pub fn submit_batch(&mut self, batch: Batch) {
        let inputs = batch.inputs.iter();
        (self.agent_inputs)
            .extend(inputs.map(|input| (input.get_digest(), input.get_input().clone())));
        self.ledger.propose_batch(self.now, batch);
    }

    /// Submits a batch of one new check.
    pub fn submit_job(&mut self) {
        let batch = self.build_batch(1);
        self.submit_batch(batch);
    }

    /// Seals each job again whose lease has lapsed or was released.
    pub(super) fn collect_saved_jobs(&mut self) {
        for key in Vec::from_iter(self.ledger.log.state.list_collectable_jobs()) {
            let saved_job = self.ledger.log.state.get_collectable_job(key).unwrap();
            let is_queued = (self.ledger.queued_batches.iter())
                .any(|batch| batch.lease.header.rows[0].job_id == key.job_id);
            if !is_queued
                && saved_job.excluded_groups.is_empty()
                && let Some(job) = self.jobs.iter().find(|job| job.check.job_id == key.job_id)
            {
                let checks = [job.check.clone()];
                let batch = self.seal_batch(&checks, saved_job.attempt);
                self.submit_batch(batch);
            }
        }
    }

    /// Submits 25 batches per second.
    pub fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 40 {
            let batch = self.build_batch(self.load_row_count);
            self.submit_batch(batch);
            self.run_for(to_duration(40));
        }
    }

    /// Returns the verified outcome of the job `job_id`.
    pub fn get_outcome(&self, job_id: JobId) -> Outcome {
        let (result, _, header) = (self.ledger.results.get(&job_id)).expect("the job has a result");
        let key = self.ledger.get_record(GroupId(0)).key.unwrap();
        assert!(result.is_valid(header, &key.public_key));
        result.outcome
    }

    /// Lets the jobs finish, checks every verdict and returns the longest latency.
    pub fn check_verdicts(&mut self) -> Duration {
        self.run_for(to_duration(1500));
        let check_job = |job: &Job| {
            let job_id = job.check.job_id;
            let Outcome::Succeeded {
                masked_verdict,
                mask_commitment,
            } = self.get_outcome(job_id)
            else {
                panic!("job {job_id} failed");
            };
            let (result, end_time, header) = &self.ledger.results[&job_id];
            let secret = &self.cluster.secrets[&NodeId::Agent(header.submitter.into())];
            let verdict = (secret.derive_batch_verdict_key(header, result.verdict_nonce.unwrap()))
                .unmask_verdict(
                    result.group,
                    result.attempt,
                    masked_verdict,
                    mask_commitment,
                    Some(true),
                )
                .unwrap();
            assert_eq!(
                (verdict.exposure_ok, verdict.dti_ok),
                (job.expected_exposure_ok, true)
            );
            *end_time - job.submission_time
        };
        self.jobs.iter().map(check_job).max().unwrap()
    }

    /// Asserts that every job is right, took less than `max_latency_ms` and needed one lease.
    #[track_caller]
    pub fn assert_no_double_work(&mut self, max_latency_ms: u64) {
        let latency = self.check_verdicts();
        assert!(latency < to_duration(max_latency_ms), "latency {latency:?}");
        assert_eq!(self.ledger.count_leases(), self.jobs.len() as u64);
    }
}
