//! The messages that take a check from its submitter, through a batch, to its signature shares.
//!
//! A sender's identity is never a field: the receiver takes it from TLS. A [`RowSet`] or an index in a request
//! to an agent, or in its vote, refers to the header of that request.

use std::sync::Arc;

use bulwark_types::{
    batch::{
        ApplicationFacts, BatchHeader, BatchInput, BatchLease, EncryptedBorrower, EncryptedRequest,
        RowSet, WrappedKey,
    },
    book::BookClaim,
    hold_table::ClaimWrite,
    ids::{BankId, Digest, FencingToken},
    job::JobHeader,
    options::Priority,
    time::Timestamp,
    wire,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::contribution_failure::ContributionFailure;
pub use crate::lease_api::{LeaseShares, RowShare};

/// A borrower that exactly the asked banks can read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BorrowerEnvelope {
    /// The same for all banks.
    pub borrower: EncryptedBorrower,
    /// For each asked bank, in ascending order.
    pub wrapped_keys: Vec<WrappedKey>,
}

impl BorrowerEnvelope {
    /// Returns whether the envelope has the lengths of one for `bank_count` asked banks.
    pub fn is_well_formed(&self, bank_count: usize) -> bool {
        self.borrower.0.len() <= EncryptedBorrower::MAX_LENGTH
            && self.wrapped_keys.len() == bank_count
    }
}

/// What a submitter sends the leader.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CheckSubmission {
    /// With all asked banks as `contributors`, no candidate, and an `application_commitment` of zeros.
    pub header: JobHeader,
    /// The request's timeout, of which the banks get two thirds.
    pub timeout_ms: u32,
    /// The revision of the route whose previous owners have no job of this key.
    pub route_revision: u64,
    /// For the contributors.
    pub borrower: BorrowerEnvelope,
    /// For the submitter's own agents.
    pub request: EncryptedRequest,
    /// The check's part of a hold.
    pub claim: Option<Arc<ClaimWrite>>,
    /// Which capacity the check may use.
    pub priority: Priority,
    /// Whether the job's terminal entry enters the bank's outbox.
    pub has_callback: bool,
}

/// Where a slow submission has waited at the leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckTiming {
    /// Until its last batch was formed.
    pub queue_ms: u64,
    /// From then until its lease was proposed, or it was refused.
    pub collection_ms: u64,
    /// The last bank whose input counts.
    pub last_bank: Option<BankId>,
    /// From the proposal until its commit.
    pub commit_ms: u64,
}

/// A call of a shard's leader to an agent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CollectionRequest {
    /// Has the bank's key of each row. Answered with `Vote`.
    SealPositions(Arc<PositionRequest>, Vec<WrappedKey>),
    /// Answered with `Vote`.
    SealApplications(ApplicationRequest),
    /// For saved jobs that must be collected again, with their headers as submitted. Answered with `Borrowers`.
    EncryptBorrowers(Vec<(JobHeader, EncryptedRequest)>),
    /// For a member that lacks an input of this agent. Answered with `Input`.
    FetchInput(Digest),
}

/// Asks a bank for its positions. All banks with the same rows get the same bytes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PositionRequest {
    /// The rows that ask this bank, or those that it must still answer.
    pub header: BatchHeader,
    /// Bit `i` is set if member `i` gets the input.
    pub member_mask: u8,
    /// A lower bound on the ledger time of any lease of the batch.
    pub ledger_time: Timestamp,
    /// Retention and recoveries have removed no job that was admitted from this time on.
    pub history_complete_since: Timestamp,
    /// How long the shard retains a terminal job. `None` is forever.
    pub retention_ms: Option<u64>,
    /// If false, a row that would need a call to the ledger is [`RowFailure::Deferred`]. If true, the
    /// agent votes once any row is decided.
    pub may_wait: bool,
    /// For each row.
    pub borrowers: Vec<EncryptedBorrower>,
}

impl PositionRequest {
    /// Returns the bytes that, followed by an encoded `Vec<WrappedKey>`, are a [`CollectionRequest::SealPositions`].
    pub fn encode_prefix(self) -> Bytes {
        let request = wire::encode(&CollectionRequest::SealPositions(self.into(), Vec::new()));
        // The last byte is the length of the empty list.
        request.slice(..request.len() - 1)
    }
}

/// Asks a submitter for its applications. It needs neither the book nor the journal.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ApplicationRequest {
    /// Rows of this submitter.
    pub header: BatchHeader,
    /// Bit `i` is set if member `i` gets the input.
    pub member_mask: u8,
    /// For each row.
    pub requests: Vec<EncryptedRequest>,
}

/// An agent's response to a [`CollectionRequest`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CollectionResponse {
    /// The agent has sent its input, and has its charges on disk.
    Vote(Vote),
    /// For each job; `None` if the agent cannot decrypt its request.
    Borrowers(Vec<Option<BorrowerEnvelope>>),
    /// `None` if the agent no longer has it.
    Input(Option<BatchInput>),
}

/// An agent's consent to the use of its input, in all rows but those of `failures`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// `None` if every row has a failure.
    pub input_digest: Option<Digest>,
    /// Bit `i` is set if member `i` has the keys to read the input.
    pub reader_mask: u8,
    /// The book of the positions, if it has a claim.
    pub book_claim: Option<BookClaim>,
    /// The epoch in which the agent has read its bank's holds. Positions from a fenced one do not count.
    pub hold_epoch: u64,
    /// For each row of an [`ApplicationRequest`] that has no failure.
    pub applications: Vec<ApplicationFacts>,
    /// Disjoint sets of rows. No failure depends on whether the bank knows the borrower.
    pub failures: Vec<(RowSet, RowFailure)>,
}

/// Why an agent's input must not count in a row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowFailure {
    /// The check gets 424, unless another of the bank's agents contributes.
    Refused(ContributionFailure),
    /// An outage that no submitter can cause. The bank is missing, unless another of its agents answers.
    Unavailable(ContributionFailure),
    /// Too few members have the agent's keys. The row needs another group; without one, this is `Unavailable`.
    UnusableGroup(ContributionFailure),
    /// The agent and the submitter lack each other's keys. The check gets 503, unless the bank is isolated.
    UnknownKey(ContributionFailure),
    /// The leader must ask for the row again, with `may_wait`.
    Deferred,
}

impl RowFailure {
    /// Returns `None` for a deferred row.
    pub fn get_cause(&self) -> Option<&ContributionFailure> {
        match self {
            Self::Refused(cause)
            | Self::Unavailable(cause)
            | Self::UnusableGroup(cause)
            | Self::UnknownKey(cause) => Some(cause),
            Self::Deferred => None,
        }
    }
}

/// A message of an agent or a replica to a worker. It may be lost.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum MemberMessage {
    /// From the agent that sealed it.
    Input {
        /// The time until the last deadline of its rows.
        lifetime_ms: u32,
        /// The input.
        input: BatchInput,
    },
    /// From the leader to the members of the first plan.
    Start {
        /// The lease, whose blocks the log has reserved.
        lease: Arc<BatchLease>,
        /// The rows that its commit admitted. Until they are known, members open only masked values.
        admitted_rows: Option<RowSet>,
    },
    /// From the leader, after a `Start` without `admitted_rows`.
    Commit {
        /// The lease's token.
        token: FencingToken,
        /// The lease's digest.
        lease_digest: Digest,
        /// The rows whose validity and verdict may be opened.
        admitted_rows: RowSet,
    },
    /// From the leader, for a bank whose inputs have not reached their members.
    ForwardedInput {
        /// The bank that sealed it.
        bank: BankId,
        /// As in [`Self::Input`].
        lifetime_ms: u32,
        /// The input.
        input: BatchInput,
    },
}
