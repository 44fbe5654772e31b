//! A job as the ledger stores it, and the leases under which groups evaluate it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ids::{BankId, Digest, EpochId, FencingToken, GroupId, JobId},
    subject::{JobSubject, SubjectError},
    time::Timestamp,
};

/// The public facts of a job. Every contribution is bound to all of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobHeader {
    /// The job's ID.
    pub job_id: JobId,
    /// The bank that asks, pays and receives the verdict.
    pub submitter: BankId,
    /// Keyed digest of the request without its deadline. Retries are compared by it.
    pub request_digest: Digest,
    /// Identifies the policy.
    pub policy_digest: Digest,
    /// The deadline, in ledger time.
    pub deadline: Timestamp,
    /// The banks whose positions count, in ascending order without repeats.
    pub contributors: Vec<BankId>,
    /// The one or two groups that can lease the job, the preferred one first.
    pub candidates: Vec<GroupId>,
    /// What the job is about. Only a job that release 0.1 stored has none.
    pub subject: Option<Box<JobSubject>>,
}

impl JobHeader {
    /// Returns the subject, unless banks, the ledger and workers must refuse the job for it.
    pub fn get_valid_subject(&self) -> Result<&JobSubject, SubjectError> {
        match &self.subject {
            Some(subject) if subject.is_complete() => Ok(subject),
            Some(_) => Err(SubjectError::MissingContributors),
            None => Err(SubjectError::Absent),
        }
    }

    /// Iterates over the banks that seal an input: the submitter, then each contributor.
    pub fn list_banks(&self) -> impl Iterator<Item = BankId> {
        std::iter::once(self.submitter).chain(self.contributors.iter().copied())
    }
}

/// One bank's values, shared for each candidate, and sealed to each worker. Opaque to the ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedInput(pub Bytes);

/// Most bytes of one [`SealedInput`].
pub const MAX_SEALED_INPUT_BYTES: usize = 4096;

/// Everything that a group needs to evaluate a job.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The public facts.
    pub header: JobHeader,
    /// The triple blocks that one evaluation consumes.
    pub block_count: u64,
    /// The submitter's application and verdict masks.
    pub application: SealedInput,
    /// The position of each of `header.contributors`, in that order.
    pub contributions: Vec<SealedInput>,
}

/// The triple blocks `start..end` of one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRange {
    /// The epoch that generated the blocks.
    pub epoch: EpochId,
    /// The first block's index.
    pub start: u64,
    /// The index after the last block.
    pub end: u64,
}

/// A committed grant of one job and one range of triples to one group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// Only the newest token of a job completes it.
    pub token: FencingToken,
    /// The leasing group.
    pub group: GroupId,
    /// Counts this group's earlier leases of the job. Selects the verdict mask.
    pub attempt: u8,
    /// The triples, which no other lease has.
    pub blocks: BlockRange,
    /// Seeds the consistency check's coefficients. Drawn by the ledger after the inputs were sealed.
    pub challenge: Digest,
    /// The job.
    pub job: Arc<Job>,
}

/// Why a group signed a failure.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureReason {
    /// An input's authentication, encryption, commitment or sharing is wrong.
    InputInvalid,
    /// An input is not an amount from 0 to 2^34 - 1, or the application's variable-rate amount
    /// exceeds its requested amount.
    InputOutOfRange,
}

/// The result of an evaluation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The inputs were valid.
    Succeeded {
        /// The verdict bits plus the mask, as a field element.
        masked_verdict: u64,
        /// Commits to the five salted shares of the mask.
        mask_commitment: Digest,
    },
    /// The inputs were invalid, and no verdict was opened.
    Failed(FailureReason),
}

/// A group's threshold-signed result. With the job's header it determines the receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedResult {
    /// The signing group.
    pub group: GroupId,
    /// The lease's `attempt`.
    pub attempt: u8,
    /// What the group signed.
    pub outcome: Outcome,
    /// The 64-byte Ed25519 signature of the receipt's JWS signing input.
    pub signature: Bytes,
}
