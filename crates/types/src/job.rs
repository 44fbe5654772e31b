//! A job as the ledger stores it, and the leases under which groups evaluate it.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    MAX_CONTRIBUTOR_COUNT,
    ids::{BankId, Digest, EpochId, FencingToken, GroupId, JobId},
    reference::SealedReference,
    subject::get_max_missing_count,
    subject::{JobSubject, SubjectError},
    time::Timestamp,
};

/// The `document_revision` of a new job before [`JobHeader::assign_unique_id`]. Revision 1
/// adds `contributors` and `consortium_wide`.
pub const DOCUMENT_REVISION: u8 = 1;

/// The public facts of a job. The application is bound to all of them, and each contribution to
/// [`JobHeader::get_requested_header`].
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
    /// Selects the members of the job's document, so that its callback repeats identically after an upgrade.
    #[serde(default)]
    pub document_revision: u8,
    /// The submitter's own name for the job. Contributors do not receive it.
    pub reference: Option<Box<SealedReference>>,
}

impl JobHeader {
    /// Returns the subject, unless banks, the ledger and workers must refuse the job for it.
    pub fn get_valid_subject(&self) -> Result<&JobSubject, SubjectError> {
        let subject = self.subject.as_deref().ok_or(SubjectError::Absent)?;
        let missing_banks = &subject.missing_contributors;
        let count = missing_banks.len();
        let asked_count = (self.contributors.len() + count).min(MAX_CONTRIBUTOR_COUNT);
        let max_count = match subject.consortium_wide {
            true => get_max_missing_count(asked_count),
            false => 0,
        };
        if count > max_count {
            return Err(SubjectError::TooManyMissing { count, max_count });
        }
        if !missing_banks.is_sorted_by(|left, right| left < right)
            || (missing_banks.iter()).any(|bank| self.contributors.contains(bank))
        {
            return Err(SubjectError::InvalidMissingContributors);
        }
        Ok(subject)
    }

    /// Returns whether every member bank was asked.
    pub fn is_consortium_wide(&self) -> bool {
        (self.subject.as_ref()).is_some_and(|subject| subject.consortium_wide)
    }

    /// Returns the banks that were asked and whose positions do not count.
    pub fn get_missing_contributors(&self) -> &[BankId] {
        (self.subject.as_ref()).map_or(&[], |subject| &subject.missing_contributors)
    }

    /// Moves `banks`, which are in ascending order, from the contributors to the missing ones.
    ///
    /// # Panics
    /// If the header has no subject.
    pub fn set_missing_contributors(&mut self, banks: Vec<BankId>) {
        self.contributors.retain(|bank| !banks.contains(bank));
        let subject = self.subject.as_mut().expect("a new job has a subject");
        subject.missing_contributors = banks;
    }

    /// Returns the header as the banks receive it: without the reference, and before any is missing.
    pub fn get_requested_header(&self) -> Cow<'_, Self> {
        let mut header = Cow::Borrowed(self);
        if self.reference.is_some() {
            header.to_mut().reference = None;
        }
        if !self.get_missing_contributors().is_empty()
            && let Self {
                contributors,
                subject: Some(subject),
                ..
            } = header.to_mut()
        {
            contributors.append(&mut subject.missing_contributors);
            contributors.sort_unstable();
        }
        header
    }

    /// Iterates over the banks that seal an input: the submitter, then each contributor.
    pub fn list_banks(&self) -> impl Iterator<Item = BankId> {
        std::iter::once(self.submitter).chain(self.contributors.iter().copied())
    }
}

/// One bank's sealed values in a [`Job`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedInput(pub Bytes);

/// A job with its inputs, as the ledger's formats 1 and 2 logged it.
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

/// Where a release up to 1ae7cd0 stored a job's inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputLocation {
    /// The name of the copies.
    pub digest: Digest,
    /// Bit `i` is set if replica `i` had a copy when the job was admitted.
    pub holder_mask: u8,
}

/// The triple blocks `start..end` of one epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRange {
    /// The epoch that generated the blocks.
    pub epoch: EpochId,
    /// The first block's index.
    pub start: u64,
    /// The index after the last block.
    pub end: u64,
}

/// A committed grant of one job and one range of triples to one group. Until the coordinator has
/// the inputs, the job is in another form `J`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease<J = Arc<Job>> {
    /// Only the newest token of a job completes it.
    pub token: FencingToken,
    /// The leasing group.
    pub group: GroupId,
    /// Counts this group's earlier leases of the job. Selects the verdict mask.
    pub attempt: u8,
    /// The triples, which no other lease has.
    pub blocks: BlockRange,
    /// With the inputs' digest, seeds the checks' coefficients. Drawn by the ledger after the inputs were sealed.
    pub challenge: Digest,
    /// The revision of the shard's cluster record when it admitted the job.
    pub admission_revision: u64,
    /// The job.
    pub job: J,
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

/// The submitter draws it each time that it seals a row. The job's `verdict_key` derives from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictNonce(pub [u8; 16]);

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
    /// The nonce of the lease's verdict mask, if it was a batch lease. The signature does not cover it.
    pub verdict_nonce: Option<VerdictNonce>,
}
