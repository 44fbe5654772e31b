//! A single Ed25519 key in place of a group's threshold key. Its signatures verify alike.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_ledger::testing::build_completion;
use bulwark_messages::{
    lease_api::{LeaseShares, RowCompletion, RowShare},
    ledger_api::GroupKey,
};
use bulwark_types::{
    batch::{BatchLease, CommittedLease, RowSet},
    ids::PublicKey,
    receipt::build_signing_input,
};

pub struct Signer(Ed25519KeyPair);

impl Signer {
    pub fn new(seed: u8) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).expect("a 32-byte seed"))
    }

    pub fn get_group_key(&self) -> GroupKey {
        GroupKey {
            public_key: PublicKey(self.0.public_key().as_ref().try_into().expect("32 bytes")),
            public_key_package: Default::default(),
        }
    }

    /// Returns three members' shares of a success for each of `rows`. All but the first member's are zero.
    pub fn sign_rows(&self, lease: &BatchLease, rows: RowSet) -> [LeaseShares; 3] {
        let sign_row = |row_index| {
            let header = lease.build_job_header(row_index).expect("a leased row");
            let (group, attempt) = (lease.header.group, lease.header.rows[row_index].attempt);
            let outcome = build_completion(lease, row_index).outcome;
            let signature = self
                .0
                .sign(build_signing_input(&header, group, attempt, &outcome).as_bytes());
            let halves = signature.as_ref().as_chunks().0;
            RowShare {
                row_index: row_index as u8,
                outcome,
                group_commitment: halves[0],
                share: halves[1],
            }
        };
        let shares = Vec::from_iter(rows.iter().map(sign_row));
        let zeros = Vec::from_iter(shares.iter().map(|&row| RowShare {
            share: [0; 32],
            ..row
        }));
        let token = lease.token;
        [shares, zeros.clone(), zeros].map(|rows| LeaseShares { token, rows })
    }

    #[allow(dead_code, reason = "shard_benchmark shares this file")]
    pub fn complete_lease(&self, committed: &CommittedLease) -> Vec<RowCompletion> {
        let [shares, ..] = self.sign_rows(&committed.lease, committed.admitted_rows);
        let build_completion = |row: RowShare| RowCompletion {
            token: shares.token,
            row_index: row.row_index,
            outcome: row.outcome,
            signature: [row.group_commitment, row.share].concat().into(),
        };
        shares.rows.iter().copied().map(build_completion).collect()
    }
}
