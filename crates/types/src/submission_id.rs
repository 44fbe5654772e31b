//! A job's two IDs.
//!
//! The *submission ID* derives from the idempotency key, so it finds the job of a retry. It is free
//! again after retention or a restore. The public `job_id` is the submission ID under a mask that
//! derives from the request and the deadline, so the key's next job has another.

use std::ops::Range;

use crate::{
    ids::{Digest, JobId},
    job::JobHeader,
    time::Timestamp,
};

/// The first `document_revision` whose `job_id` is masked.
pub(crate) const UNIQUE_ID_REVISION: u8 = 2;
/// The other bytes select the shard, so both IDs select the same one.
const MASKED_BYTES: Range<usize> = 2..9;

impl JobHeader {
    /// Replaces `job_id`, which is the submission ID, by the public ID.
    pub fn assign_unique_id(&mut self) {
        (self.job_id, self.document_revision) = (
            apply_id_mask(self.job_id, self.request_digest, self.deadline),
            UNIQUE_ID_REVISION,
        );
    }

    /// Returns whether `job_id` differs from the submission ID.
    pub fn has_unique_id(&self) -> bool {
        self.document_revision >= UNIQUE_ID_REVISION
    }

    /// Returns the ID that derives from the idempotency key. It is part of the ledger's stored format.
    pub fn get_submission_id(&self) -> JobId {
        match self.has_unique_id() {
            true => apply_id_mask(self.job_id, self.request_digest, self.deadline),
            false => self.job_id,
        }
    }
}

/// Maps a submission ID to its job ID, and a job ID to its submission ID.
pub(crate) fn apply_id_mask(
    mut job_id: JobId,
    request_digest: Digest,
    deadline: Timestamp,
) -> JobId {
    let mask = blake3::keyed_hash(&request_digest.0, &deadline.0.to_be_bytes());
    for index in MASKED_BYTES {
        job_id.0[index] ^= mask.as_bytes()[index];
    }
    job_id
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{BankId, ShardId};

    #[test]
    fn public_id_never_changes_and_keeps_the_shard_of_the_submission_id() {
        let submission_id = JobId([1; 16]).with_shard(ShardId(7));
        let mut header = JobHeader {
            job_id: submission_id,
            submitter: BankId(0),
            request_digest: Digest([2; 32]),
            policy_digest: Digest([3; 32]),
            deadline: Timestamp(1_799_000_000_000),
            contributors: Vec::new(),
            candidates: Vec::new(),
            subject: None,
            document_revision: 1,
            reference: None,
        };
        assert_eq!(header.get_submission_id(), submission_id);
        header.assign_unique_id();
        assert_eq!(
            header.job_id.to_string(),
            "0101e09cdfbc0b8cb25d3a91c7e40b07"
        );
        assert_eq!(header.get_submission_id(), submission_id);
    }
}
