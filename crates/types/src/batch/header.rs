//! The public facts of a batch, to which its inputs are bound.

use serde::{Deserialize, Serialize};

use super::row_set::RowSet;
use crate::{
    ids::{BankId, Digest, GroupId, JobId, ShardId, compute_joined_sha256},
    subject::PolicyId,
    submission_id::apply_id_mask,
    time::Timestamp,
    wire,
};

/// Identifies a batch in its cluster. No key or nonce derives from it alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    /// The shard.
    pub shard: ShardId,
    /// The shard's recovery ID.
    pub recovery_id: u64,
    /// The Raft term of the leader that formed the batch.
    pub term: u64,
    /// Counts that leader's batches.
    pub sequence: u64,
}

/// A policy that rows of a batch use.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPolicy {
    /// Its name and version.
    pub id: PolicyId,
    /// The digest of its file.
    pub digest: Digest,
    /// The triple blocks that one row consumes.
    pub block_count: u64,
}

/// One check in a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRow {
    /// The job's public ID.
    pub job_id: JobId,
    /// The bank that asks.
    pub submitter: BankId,
    /// As in the job's header.
    pub request_digest: Digest,
    /// The deadline, in ledger time.
    pub deadline: Timestamp,
    /// Each contributor checks the decrypted borrower against it.
    pub borrower_commitment: Digest,
    /// The index in [`BatchHeader::policies`].
    pub policy_index: u8,
    /// In ascending order. `None` for a consortium-wide check, which asks [`BatchHeader::lenders`].
    pub named_contributors: Option<Vec<BankId>>,
    /// The job's earlier committed leases that may have opened a verdict. Each value costs one unit of budget.
    pub attempt: u8,
}

impl BatchRow {
    /// Returns the ID that derives from the idempotency key.
    pub fn get_submission_id(&self) -> JobId {
        apply_id_mask(self.job_id, self.request_digest, self.deadline)
    }
}

/// A batch, or the part of it that one agent is asked for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// The batch's ID.
    pub id: BatchId,
    /// The group for which the inputs are sealed.
    pub group: GroupId,
    /// The banks that its consortium-wide rows ask, in ascending order.
    pub lenders: Vec<BankId>,
    /// The policies of the rows.
    pub policies: Vec<BatchPolicy>,
    /// At most [`MAX_ROW_COUNT`](super::MAX_ROW_COUNT) rows.
    pub rows: Vec<BatchRow>,
}

impl BatchHeader {
    /// Returns the banks that `row` asks, in ascending order.
    pub fn get_asked_banks<'a>(&'a self, row: &'a BatchRow) -> &'a [BankId] {
        row.named_contributors.as_deref().unwrap_or(&self.lenders)
    }

    /// Returns the policy of `row`, or `None` if its index is out of range.
    pub fn get_policy(&self, row: &BatchRow) -> Option<&BatchPolicy> {
        self.policies.get(usize::from(row.policy_index))
    }

    /// Returns the header that an agent gets when it is asked for `rows`.
    pub fn select_rows(&self, rows: RowSet) -> Self {
        Self {
            id: self.id,
            group: self.group,
            lenders: self.lenders.clone(),
            policies: self.policies.clone(),
            rows: Vec::from_iter(
                rows.iter()
                    .filter_map(|index| self.rows.get(index).cloned()),
            ),
        }
    }

    /// Returns the digest to which an input for all rows of this header is bound.
    pub fn compute_digest(&self) -> Digest {
        compute_joined_sha256([b"bulwark v1 batch header", &wire::encode(self)])
    }
}
