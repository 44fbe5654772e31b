//! Synthetic batches, as a leader has them once every bank has voted.

use bulwark_messages::lease_api::RowCompletion;
use bulwark_types::{
    batch::{
        ApplicationFacts, BatchHeader, BatchId, BatchLease, BatchPolicy, BatchRow, InputKind,
        InputReference, RowSet, VerdictNonce,
    },
    ids::{BankId, Digest, GroupId, ShardId},
    job::Outcome,
    policy::{DEFAULT_POLICY_NAME, PolicyId},
    time::Timestamp,
};

use super::{FEE_CENTS, JOB_BLOCK_COUNT, TestLog, build_job_id};
use crate::state::{LeaseRequest, LeaseSettings, ReadyRow};

/// The banks that a row of [`TestLog::build_lease_request`] asks.
pub const LENDER_COUNT: u16 = 5;

/// Returns the first attempt of the consortium-wide check `number`.
pub fn build_row(number: u64, submitter: BankId, deadline: Timestamp) -> BatchRow {
    BatchRow {
        job_id: build_job_id(number),
        submitter,
        request_digest: Digest(blake3::hash(&number.to_be_bytes()).into()),
        deadline,
        borrower_commitment: Digest(blake3::hash(&number.to_le_bytes()).into()),
        policy_index: 0,
        named_contributors: None,
        attempt: 0,
    }
}

/// Returns a success whose `masked_verdict` is the token of `lease`, and whose signature is not valid.
pub fn build_completion(lease: &BatchLease, row_index: usize) -> RowCompletion {
    RowCompletion {
        token: lease.token,
        row_index: row_index as u8,
        outcome: Outcome::Succeeded {
            masked_verdict: lease.token.0,
            mask_commitment: lease.challenge,
        },
        signature: lease.challenge.0.repeat(2).into(),
    }
}

impl TestLog {
    /// Returns a batch of `rows` for `group` in Raft term 1. Its first inputs are the positions of each lender.
    pub fn build_lease_request(&self, group: GroupId, rows: &[BatchRow]) -> LeaseRequest {
        let build_input = |bank: BankId, kind, rows| {
            let input = InputReference {
                agent: bank.into(),
                kind,
                sealed_rows: rows,
                used_rows: rows,
                hold_epoch: 0,
                digest: Digest([bank.0 as u8; 32]),
            };
            (input, None)
        };
        let all_rows = RowSet::from_count(rows.len());
        let positions =
            (0..LENDER_COUNT).map(|bank| build_input(BankId(bank), InputKind::Positions, all_rows));
        let applications = rows.iter().enumerate().map(|(index, row)| {
            build_input(
                row.submitter,
                InputKind::Applications,
                RowSet::from_iter([index]),
            )
        });
        let build_ready_row = |(row_index, row)| ReadyRow {
            row_index,
            application: ApplicationFacts {
                commitment: Digest([group.0 as u8; 32]),
                options_commitment: Digest([3; 32]),
                verdict_nonce: VerdictNonce(build_job_id(self.index << 8 | row_index as u64).0),
            },
            new_job: self.build_new_job(row),
        };
        let policy = BatchPolicy {
            id: PolicyId {
                name: DEFAULT_POLICY_NAME.to_owned(),
                version: 1,
            },
            digest: Digest([1; 32]),
            block_count: JOB_BLOCK_COUNT,
        };
        LeaseRequest {
            header: BatchHeader {
                id: BatchId {
                    shard: ShardId(0),
                    recovery_id: self.state.get_recovery_id(),
                    term: 1,
                    sequence: self.index,
                },
                group,
                lenders: (0..LENDER_COUNT).map(BankId).collect(),
                policies: vec![policy],
                rows: rows.to_vec(),
            },
            member_mask: 0b111,
            inputs: positions.chain(applications).collect(),
            rows: rows.iter().enumerate().map(build_ready_row).collect(),
        }
    }

    /// Returns the settings of a leader at the newest entry's time, with a skew bound of 100 ms.
    pub fn build_lease_settings(&self) -> LeaseSettings {
        LeaseSettings {
            now: self.now,
            report_time: self.now,
            fee_cents: FEE_CENTS,
            clock_skew_bound_ms: 100,
            seed: [7; 32],
        }
    }
}
