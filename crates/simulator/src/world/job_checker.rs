//! Checks what the agents observe against P1 to P5, P7 to P9, and P11.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::{Account, JobRecord, JobState};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, PublicKey},
    job::{FailureReason, JobHeader, Outcome, SignedResult},
    time::Timestamp,
    topology::ClusterSettings,
};
use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    Summary,
    world::lease_checker::LeaseChecker,
    world::opening_checker::record_unique,
    world::workload::{InputDefect, TestJob},
};

/// How far a job has come, as far as any response has shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Absent,
    Queued,
    Leased,
    Terminal,
}

/// How much of a job is lost, or how much the recoveries have announced that they may have lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    /// The job keeps its key, and answers `OutcomeLost`.
    Outcome,
    /// The job is absent, so its key can get another.
    Key,
}

/// What was true when a request started, which its response must reflect.
#[derive(Clone, Copy)]
pub struct RequestStart {
    job_id: JobId,
    time: Timestamp,
    progress: Progress,
}

impl RequestStart {
    pub fn is_job_saved(&self) -> bool {
        self.progress != Progress::Absent
    }
}

struct TrackedJob {
    test_job: TestJob,
    /// Whether only tolerated faults occur during the job's life.
    must_finish: bool,
    progress: Progress,
    terminal_state: Option<JobState>,
    /// That of the last lease.
    terminal_header: Option<JobHeader>,
    is_refused: bool,
    /// When a response first showed the job.
    seen_at: Option<Instant>,
    announced_loss: Loss,
    /// Whether the last read found no job, or no outcome.
    is_gone: bool,
    has_callback: bool,
    /// The signatures that a majority had on disk at the deadline, by true time.
    timely_signatures: Vec<Bytes>,
}

#[derive(Default)]
pub struct JobChecker {
    jobs: BTreeMap<JobId, TrackedJob>,
    group_keys: BTreeMap<GroupId, PublicKey>,
    recovery_count: u64,
    /// Whether the shard deletes a job soon after its deadline and its callback.
    pub has_retention: bool,
}

impl JobChecker {
    fn get_job(&mut self, job_id: JobId) -> &mut TrackedJob {
        self.jobs
            .get_mut(&job_id)
            .unwrap_or_else(|| panic!("P2: job {job_id} was never submitted"))
    }

    pub fn add_job(&mut self, test_job: TestJob, must_finish: bool) {
        let job = TrackedJob {
            test_job,
            must_finish,
            progress: Progress::Absent,
            terminal_state: None,
            terminal_header: None,
            is_refused: false,
            seen_at: None,
            announced_loss: Loss::Nothing,
            is_gone: false,
            has_callback: false,
            timely_signatures: Vec::new(),
        };
        self.jobs.insert(job.test_job.submission.header.job_id, job);
    }

    pub fn start_request(&mut self, job_id: JobId, time: Timestamp) -> RequestStart {
        RequestStart {
            job_id,
            time,
            progress: self.get_job(job_id).progress,
        }
    }

    /// Checks the response to a read or a submission. `record` is `None` if the job does not exist.
    pub fn observe_response(&mut self, start: RequestStart, record: Option<&JobRecord>) {
        let may_be_absent = self.may_be_absent(start.job_id);
        let job = self.get_job(start.job_id);
        let progress = record.map_or(Progress::Absent, |record| job.observe_record(record));
        assert!(
            progress >= start.progress || (record.is_none() && may_be_absent),
            "P7: job {} read as {progress:?} after {:?}",
            start.job_id,
            start.progress
        );
        assert!(
            start.time < job.test_job.submission.header.deadline
                || matches!(progress, Progress::Absent | Progress::Terminal),
            "P3: job {} read as {progress:?} after its deadline",
            start.job_id
        );
    }

    /// Checks a job that answers a request for its idempotency key.
    pub fn observe_job(&mut self, record: &JobRecord) {
        self.get_job(record.header.job_id).observe_record(record);
    }

    /// Records a recovery, at the true time `now`, whose copy has every decision before `complete_before`.
    pub fn announce_loss(&mut self, complete_before: Timestamp, now: Timestamp) {
        self.recovery_count += 1;
        let skew_bound_ms = ClusterSettings::default().clock_skew_bound_ms;
        let is_in_copy = |seen_at: Instant| {
            now.add_ms(skew_bound_ms) < complete_before.add_ms(seen_at.elapsed().as_millis() as u64)
        };
        for job in self.jobs.values_mut() {
            let loss =
                match job.terminal_state {
                    Some(
                        JobState::Completed { decided_at, .. } | JobState::Expired { decided_at },
                    ) if decided_at < complete_before => Loss::Nothing,
                    _ if job.seen_at.is_some_and(is_in_copy) => Loss::Outcome,
                    _ => Loss::Key,
                };
            job.announced_loss = job.announced_loss.max(loss);
        }
    }

    /// Returns whether a recovery has announced at least that `loss` of the job.
    pub fn is_announced(&mut self, job_id: JobId, loss: Loss) -> bool {
        self.get_job(job_id).announced_loss >= loss
    }

    /// Returns whether retention may have deleted the job. One with a lost outcome awaits no callback.
    pub fn may_be_deleted(&mut self, job_id: JobId) -> bool {
        self.has_retention
            && (self.get_job(job_id).has_callback || self.is_announced(job_id, Loss::Outcome))
    }

    /// Returns whether a recovery or retention may have removed the job and freed its key.
    pub fn may_be_absent(&mut self, job_id: JobId) -> bool {
        self.is_announced(job_id, Loss::Key) || self.may_be_deleted(job_id)
    }

    /// Returns the jobs that a response has shown, and that nothing may have removed, with their banks.
    pub fn list_retained_jobs(&mut self) -> Vec<(BankId, JobId)> {
        let headers = (self.jobs.values())
            .filter(|job| job.seen_at.is_some())
            .map(|job| &job.test_job.submission.header);
        let mut jobs = Vec::from_iter(headers.map(|header| (header.submitter, header.job_id)));
        jobs.retain(|&(_, job_id)| !self.may_be_absent(job_id));
        jobs
    }

    pub fn observe_lost_outcome(&mut self, job_id: JobId) {
        assert!(
            self.is_announced(job_id, Loss::Outcome),
            "P1: job {job_id} has lost its outcome, which no recovery announced"
        );
    }

    /// Records that the last read of the job found no outcome, so that it needs no fee and no callback.
    pub fn record_absence(&mut self, job_id: JobId) {
        let job = self.get_job(job_id);
        // A deleted job keeps its fee.
        job.is_gone = !job.has_callback || job.announced_loss != Loss::Nothing;
    }

    pub fn observe_callback(&mut self, bank: BankId, record: &JobRecord) {
        let job = self.get_job(record.header.job_id);
        assert_eq!(
            record.header.submitter, bank,
            "P6: a bank received another bank's callback"
        );
        assert_eq!(
            job.observe_record(record),
            Progress::Terminal,
            "P4: a callback is not terminal"
        );
        job.has_callback = true;
    }

    /// Records that every attempt to submit the job had no effect.
    pub fn record_refusal(&mut self, job_id: JobId) {
        self.get_job(job_id).is_refused = true;
    }

    pub fn record_timely_signatures(&mut self, job_id: JobId, signatures: Vec<Bytes>) {
        self.get_job(job_id).timely_signatures = signatures;
    }

    pub fn observe_group_key(&mut self, group: GroupId, key: PublicKey) {
        record_unique(
            &mut self.group_keys,
            group,
            key,
            "P5: the public key changed for group",
        );
    }

    pub fn has_all_callbacks(&self) -> bool {
        self.jobs
            .values()
            .all(|job| job.has_callback || job.is_gone || job.progress == Progress::Absent)
    }

    /// Checks the final account of `bank`.
    pub fn check_account(&self, bank: BankId, account: Account, fee_cents: u64) {
        // An absent job then may have been lost without its fee, or deleted with it.
        if self.has_retention && self.recovery_count > 0 {
            return assert_eq!(account.held_count, 0, "P9: {bank} has a held fee");
        }
        let jobs = self
            .jobs
            .values()
            .filter(|job| job.test_job.submission.header.submitter == bank && !job.is_gone);
        let (charged, refunded): (Vec<_>, Vec<_>) = jobs.filter_map(|job| job.terminal_state.as_ref()).partition(|state| {
            matches!(state, JobState::Completed { result, .. } if matches!(result.outcome, Outcome::Succeeded { .. }))
        });
        let (charged_count, refunded_count) = (charged.len() as u64, refunded.len() as u64);
        let expected = Account {
            charged_count,
            refunded_count,
            charged_cents: charged_count * fee_cents,
            refunded_cents: refunded_count * fee_cents,
            ..Account::default()
        };
        assert_eq!(
            account, expected,
            "P9: the account of {bank} does not match its jobs"
        );
    }

    /// Checks every job's final state, and counts the states.
    pub fn check_results(&self, leases: &LeaseChecker, settings: &ClusterSettings) -> Summary {
        let mut summary = Summary {
            recovery_count: self.recovery_count,
            ..Summary::default()
        };
        for (&job_id, job) in &self.jobs {
            summary.lost_count += u64::from(job.is_gone && job.seen_at.is_some());
            assert!(
                !job.is_refused || job.progress == Progress::Absent,
                "P9: job {job_id} was refused and saved"
            );
            assert!(
                !leases.has_lease(job_id)
                    || job.progress != Progress::Absent
                    || job.announced_loss != Loss::Nothing,
                "P6: job {job_id} was evaluated and never saved"
            );
            match &job.terminal_state {
                None => summary.refused_count += u64::from(job.seen_at.is_none()),
                Some(JobState::Completed { decided_at, result }) => {
                    let header = job.terminal_header.as_ref().expect("the job is terminal");
                    assert!(
                        result.is_valid(header, &self.group_keys[&result.group]),
                        "P5: job {job_id} has an invalid signature"
                    );
                    leases.check_fencing(header, result);
                    job.check_outcome(header, result);
                    if let Outcome::Failed(_) = result.outcome {
                        summary.failed_count += 1;
                        continue;
                    }
                    assert!(
                        decided_at.add_ms(settings.clock_skew_bound_ms) < header.deadline,
                        "P3: job {job_id} was decided after its cut-off"
                    );
                    assert!(
                        (job.timely_signatures.iter())
                            .any(|prefix| result.signature.starts_with(prefix)),
                        "P3: no majority held the success of job {job_id} at its deadline"
                    );
                    summary.succeeded_count += 1;
                }
                Some(_) => {
                    assert!(
                        !job.must_finish,
                        "P8: job {job_id} (defect {:?}) expired under tolerated faults",
                        job.test_job.defect
                    );
                    summary.expired_count += 1;
                }
            }
        }
        summary
    }
}

impl TrackedJob {
    fn observe_record(&mut self, record: &JobRecord) -> Progress {
        let job_id = record.header.job_id;
        let mut header = record.header.get_requested_header().into_owned();
        header.candidates.clear();
        if let Some(subject) = &mut header.subject {
            (subject.application_commitment, subject.options_commitment) = Default::default();
        }
        assert_eq!(
            header, self.test_job.submission.header,
            "P4: a job's header changed"
        );
        let progress = match &record.state {
            JobState::Queued => Progress::Queued,
            JobState::Leased => Progress::Leased,
            state => {
                assert_eq!(
                    self.terminal_state.get_or_insert_with(|| state.clone()),
                    state,
                    "P2: job {job_id} has two terminal states"
                );
                assert_eq!(
                    self.terminal_header
                        .get_or_insert_with(|| record.header.clone()),
                    &record.header,
                    "P4: the header of a terminal job changed"
                );
                Progress::Terminal
            }
        };
        self.seen_at.get_or_insert_with(Instant::now);
        self.progress = self.progress.max(progress);
        progress
    }

    fn check_outcome(&self, header: &JobHeader, result: &SignedResult) {
        let TestJob {
            secret,
            defect,
            missing_bank,
            ..
        } = &self.test_job;
        let missing_banks = header.get_missing_contributors();
        let expected_verdict = (*defect != Some(InputDefect::OutOfRange))
            .then(|| self.test_job.compute_verdict(header));
        assert!(
            !self.must_finish || missing_banks == missing_bank.as_slice(),
            "P8: job {} omits {missing_banks:?}, expected {missing_bank:?}",
            header.job_id
        );
        let nonce = result.verdict_nonce.expect("a row's result has a nonce");
        let verdict_key = secret.derive_batch_verdict_key(header, nonce);
        // Three shares always fit one polynomial, so a missed inconsistent share yields either the
        // true input or a random one.
        let is_expected = match (result.outcome, defect) {
            (
                Outcome::Succeeded {
                    masked_verdict,
                    mask_commitment,
                },
                None | Some(InputDefect::InconsistentShare),
            ) => {
                let verdict = verdict_key.unmask_verdict(
                    result.group,
                    result.attempt,
                    masked_verdict,
                    mask_commitment,
                    Some(missing_banks.is_empty()),
                );
                assert!(
                    missing_banks.is_empty() || !verdict.is_ok_and(|verdict| verdict.approved),
                    "P11: job {} is approved without {missing_banks:?}",
                    header.job_id
                );
                verdict.ok() == expected_verdict
            }
            (Outcome::Failed(_), Some(InputDefect::InconsistentShare))
            | (Outcome::Failed(FailureReason::InputOutOfRange), Some(InputDefect::OutOfRange))
            | (
                Outcome::Failed(FailureReason::InputInvalid),
                Some(InputDefect::AlteredCiphertext),
            ) => true,
            _ => false,
        };
        assert!(
            is_expected,
            "verdict: job {} (defect {defect:?}, expected {expected_verdict:?}) ended in {:?}",
            header.job_id, result.outcome
        );
    }
}
