//! The grant of some rows of a batch, with their inputs and triples, to its group.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    header::{BatchHeader, BatchRow},
    row_set::RowSet,
};
pub use crate::job::VerdictNonce;
use crate::{
    ids::{AgentId, Digest, FencingToken, compute_joined_sha256},
    job::{BlockRange, JobHeader},
    subject::JobSubject,
    submission_id::UNIQUE_ID_REVISION,
    wire,
};

/// What an input contains.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InputKind {
    /// A contributor's position for each row.
    Positions,
    /// The submitter's application and verdict mask for each row.
    Applications,
}

/// One input of a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputReference {
    /// The agent that sealed it.
    pub agent: AgentId,
    /// What it contains.
    pub kind: InputKind,
    /// It is bound to [`BatchHeader::select_rows`] of these.
    pub sealed_rows: RowSet,
    /// The leased rows in which it counts.
    pub used_rows: RowSet,
    /// See [`super::BatchInput::compute_digest`].
    pub digest: Digest,
    /// As in the agent's vote.
    pub hold_epoch: u64,
}

/// The public facts of one sealed application. Its MACs cover them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplicationFacts {
    /// The receipt's `application_commitment`.
    pub commitment: Digest,
    /// The receipt's `options_commitment`.
    pub options_commitment: Digest,
    /// The nonce of its verdict mask.
    pub verdict_nonce: VerdictNonce,
}

/// All that determines an evaluation. Any change takes another token and other blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchLease {
    /// Chosen by the leader. It is unique only among committed leases.
    pub token: FencingToken,
    /// The whole batch.
    pub header: BatchHeader,
    /// The rows to evaluate. The commit can admit fewer. No row of a batch is in two leases.
    pub rows: RowSet,
    /// The blocks of `rows`, in their order.
    pub blocks: BlockRange,
    /// Drawn by the leader after the inputs were sealed.
    pub challenge: Digest,
    /// The revision of the shard's cluster record.
    pub admission_revision: u64,
    /// Bit `i` is set if the inputs were sent to member `i`. These three run the first plan.
    pub member_mask: u8,
    /// Each row uses one application of its submitter, and at most one position of each asked bank.
    pub inputs: Vec<InputReference>,
    /// For each of `rows`.
    pub applications: Vec<ApplicationFacts>,
}

/// A lease that the log has committed. Nothing else permits the opening of a validity or a verdict.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedLease {
    /// The lease as it was proposed, which fixes its digest and each row's blocks.
    pub lease: Arc<BatchLease>,
    /// The rows that the commit granted, or those of them that are still live.
    pub admitted_rows: RowSet,
}

impl BatchLease {
    /// Returns the digest that members compare.
    pub fn compute_digest(&self) -> Digest {
        compute_joined_sha256([b"bulwark v1 batch lease", &wire::encode(self)])
    }

    /// Returns each of `rows` with its blocks, or `None` unless their block counts add up to `blocks`.
    pub fn list_row_blocks(&self) -> Option<Vec<(usize, BlockRange)>> {
        let mut end = self.blocks.start;
        let take_blocks = |row_index| {
            let row: &BatchRow = self.header.rows.get(row_index)?;
            let start = end;
            end = start.checked_add(self.header.get_policy(row)?.block_count)?;
            Some((
                row_index,
                BlockRange {
                    start,
                    end,
                    ..self.blocks
                },
            ))
        };
        let row_blocks = self.rows.iter().map(take_blocks).collect::<Option<_>>();
        row_blocks.filter(|_| end == self.blocks.end)
    }

    /// Returns the header that the receipt of `row_index` signs, without its reference, or `None` if
    /// that row is not leased or is malformed. An asked bank without a used position is missing.
    pub fn build_job_header(&self, row_index: usize) -> Option<JobHeader> {
        let row = self.header.rows.get(row_index)?;
        let policy = self.header.get_policy(row)?;
        let (_, application) =
            (self.rows.iter().zip(&self.applications)).find(|&(index, _)| index == row_index)?;
        let mut counted_banks = Vec::from_iter(
            (self.inputs.iter())
                .filter(|input| input.kind == InputKind::Positions)
                .filter(|input| input.used_rows.contains(row_index))
                .map(|input| input.agent.bank),
        );
        counted_banks.sort_unstable();
        let (contributors, missing_contributors) = (self.header.get_asked_banks(row).iter())
            .partition::<Vec<_>, _>(|bank| counted_banks.binary_search(bank).is_ok());
        let header = JobHeader {
            job_id: row.job_id,
            submitter: row.submitter,
            request_digest: row.request_digest,
            policy_digest: policy.digest,
            deadline: row.deadline,
            contributors,
            candidates: vec![self.header.group],
            subject: Some(Box::new(JobSubject {
                policy: policy.id.clone(),
                borrower_commitment: row.borrower_commitment,
                application_commitment: application.commitment,
                consortium_wide: row.named_contributors.is_none(),
                missing_contributors,
                options_commitment: Some(application.options_commitment),
            })),
            document_revision: UNIQUE_ID_REVISION,
            reference: None,
        };
        (header.contributors == counted_banks && header.get_valid_subject().is_ok())
            .then_some(header)
    }
}
