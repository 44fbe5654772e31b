//! A job that has not reached a terminal state.

use std::sync::Arc;

use bulwark_messages::ledger_api::{JobRecord, JobState};
use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    batch::EncryptedRequest,
    ids::{BankId, FencingToken, GroupId, JobId},
    job::{FailureReason, InputLocation, Job, JobHeader, Outcome, SignedResult},
    time::Timestamp,
};

use super::batch_job::BatchJob;

/// Approximates the memory of a live job without its sealed inputs. Snapshots hold sums of it,
/// so it is part of the stored format.
const JOB_OVERHEAD_BYTES: u64 = 1024;

/// Identifies a job. It includes the submitter, because a contributor learns a job's ID before the
/// ledger does and could otherwise take it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobKey {
    /// The submitter.
    pub bank: BankId,
    /// The job's ID, or in a lookup also its submission ID.
    pub job_id: JobId,
}

impl JobKey {
    /// Returns the key with the submission ID of `header`.
    pub fn from_submission(header: &JobHeader) -> Self {
        Self {
            bank: header.submitter,
            job_id: header.get_submission_id(),
        }
    }

    /// Returns the key with the submission ID of `header`, if that is not its `job_id`.
    pub fn find_alias(header: &JobHeader) -> Option<Self> {
        header
            .has_unique_id()
            .then(|| Self::from_submission(header))
    }

    /// Iterates over the keys that find the job of `header`. It is admitted only if all are free.
    pub fn list_keys(header: &JobHeader) -> impl Iterator<Item = Self> + use<> {
        std::iter::once(Self::from(header)).chain(Self::find_alias(header))
    }
}

impl From<&JobHeader> for JobKey {
    fn from(header: &JobHeader) -> Self {
        Self {
            bank: header.submitter,
            job_id: header.job_id,
        }
    }
}

/// A job as the log and the snapshots have it: without its inputs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedJob {
    /// The public facts.
    pub header: JobHeader,
    /// The triple blocks that one evaluation consumes.
    pub block_count: u64,
    /// The size of the job with its inputs.
    pub byte_count: u64,
    /// Where format versions 3 and 4 stored the job's inputs.
    pub inputs: Option<InputLocation>,
}

impl LoggedJob {
    /// Returns the logged form of a `job` of a release up to 1ae7cd0.
    pub fn new(job: &Job, inputs: Option<InputLocation>) -> Self {
        let sealed_inputs = job.contributions.iter().chain([&job.application]);
        let input_bytes: u64 = sealed_inputs.map(|input| input.0.len() as u64).sum();
        Self {
            header: job.header.clone(),
            block_count: job.block_count,
            byte_count: JOB_OVERHEAD_BYTES + input_bytes,
            inputs,
        }
    }

    /// Returns the job of a batch's row, of which the ledger stores `request` and no input.
    pub(crate) fn from_row(
        header: JobHeader,
        block_count: u64,
        request: &EncryptedRequest,
    ) -> Self {
        Self {
            header,
            block_count,
            byte_count: JOB_OVERHEAD_BYTES + request.0.len() as u64,
            inputs: None,
        }
    }
}

/// A job's newest lease, live or not.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Grant {
    pub token: FencingToken,
    pub group: GroupId,
    pub attempt: u8,
    pub granted_at: Timestamp,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct LiveJob {
    pub job: Arc<LoggedJob>,
    pub fee_cents: u64,
    pub admitted_at: Timestamp,
    /// That of the logged record, or 0 before the first.
    pub admission_revision: u64,
    pub cutoff: Timestamp,
    /// The attempts that each candidate has used.
    pub attempt_counts: [u8; MAX_CANDIDATE_COUNT],
    pub grant: Option<Grant>,
    /// Replaces the two fields above for a job that a batch lease admitted.
    pub batch: Option<Box<BatchJob>>,
    /// The provisional result.
    pub result: Option<SignedResult>,
}

impl LiveJob {
    /// Iterates over the candidates that have an attempt left, the preferred one first.
    pub fn list_open_candidates(&self, max_attempt_count: u8) -> impl Iterator<Item = GroupId> {
        (self.job.header.candidates.iter().zip(self.attempt_counts))
            .filter(move |&(_, count)| count < max_attempt_count)
            .map(|(&group, _)| group)
    }

    /// Raises the attempt count of candidate `group` by `increment`, and returns its previous value.
    pub fn use_attempts(&mut self, group: GroupId, increment: u8) -> u8 {
        let (_, count) = (self.job.header.candidates.iter())
            .zip(&mut self.attempt_counts)
            .find(|&(&candidate, _)| candidate == group)
            .expect("only a candidate leases a job");
        std::mem::replace(count, *count + increment)
    }

    /// A job that has been leased stays `Leased` for readers, so the visible state never regresses.
    pub fn get_visible_state(&self) -> JobState {
        match self.grant.is_some() || self.batch.is_some() {
            true => JobState::Leased,
            false => JobState::Queued,
        }
    }

    /// Returns the time of the entry that fixed the inputs from which the job can get its result.
    pub fn get_input_time(&self) -> Timestamp {
        (self.batch.as_ref()).map_or(self.admitted_at, |batch| batch.grant.granted_at)
    }

    /// Returns the value of [`super::TerminalEntry::counted_banks`].
    pub fn list_counted_banks(&self) -> Vec<Vec<BankId>> {
        (self.batch.as_ref().filter(|batch| batch.lease_count > 1))
            .map_or_else(Vec::new, |batch| batch.counted_banks.clone())
    }

    /// Returns whether no lease of the last attempt can have opened the verdict of a job that ends in `state`.
    pub fn has_no_opened_verdict(&self, state: &JobState) -> bool {
        // An earlier lease could have opened it with other members' shares of the inputs.
        let has_one_lease = self
            .attempt_counts
            .iter()
            .map(|&count| u32::from(count))
            .sum::<u32>()
            == 1;
        let is_out_of_range = matches!(state, JobState::Completed { result, .. }
            if result.outcome == Outcome::Failed(FailureReason::InputOutOfRange));
        if self.batch.is_some() {
            return is_out_of_range;
        }
        // A replayed job must give the entry that its release stored: a job of format version 1 has
        // no subject, and one of version 2 no digest.
        (self.job.header.subject.is_some() && self.grant.is_none())
            || (self.job.inputs.is_some() && has_one_lease && is_out_of_range)
    }

    pub fn build_record(&self, state: JobState) -> JobRecord {
        JobRecord {
            header: self.job.header.clone(),
            fee_cents: self.fee_cents,
            state,
        }
    }
}
