//! A job that has not reached a terminal state.

use std::sync::Arc;

use bulwark_protocol::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, FencingToken, GroupId, JobId},
    job::{Job, JobHeader, SignedResult},
    ledger_api::{JobRecord, JobState},
    time::Timestamp,
};

/// Approximates the memory of a live job without its sealed inputs. Snapshots hold sums of it,
/// so it is part of the stored format.
const JOB_OVERHEAD_BYTES: usize = 1024;

/// Identifies a job. It includes the submitter, because a contributor learns a job's ID before the
/// ledger does and could otherwise take it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobKey {
    /// The submitter.
    pub bank: BankId,
    /// The job's ID.
    pub job_id: JobId,
}

impl From<&JobHeader> for JobKey {
    fn from(header: &JobHeader) -> Self {
        Self {
            bank: header.submitter,
            job_id: header.job_id,
        }
    }
}

/// Returns the memory that `job` occupies while it is live.
pub fn measure_job_bytes(job: &Job) -> u64 {
    let inputs = job.contributions.iter().chain([&job.application]);
    (JOB_OVERHEAD_BYTES + inputs.map(|input| input.0.len()).sum::<usize>()) as u64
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
    pub job: Arc<Job>,
    pub fee_cents: u64,
    pub admitted_at: Timestamp,
    pub cutoff: Timestamp,
    /// The attempts that each candidate has used.
    pub attempt_counts: [u8; MAX_CANDIDATE_COUNT],
    pub grant: Option<Grant>,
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
        match self.grant {
            Some(_) => JobState::Leased,
            None => JobState::Queued,
        }
    }

    pub fn build_record(&self, state: JobState) -> JobRecord {
        JobRecord {
            header: self.job.header.clone(),
            fee_cents: self.fee_cents,
            state,
        }
    }
}
