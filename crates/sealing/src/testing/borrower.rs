//! A row's borrower, as its submitter would encrypt it.

use bulwark_types::{
    batch::{BatchHeader, EncryptedBorrower, WrappedKey},
    ids::{BankId, Digest, NodeId},
    job::{DOCUMENT_REVISION, JobHeader},
    subject::JobSubject,
};
use rand::CryptoRng;

use super::TestCluster;
use crate::BorrowerCipher;

impl TestCluster {
    /// Commits the row with `row_index` to `committed_id`, and encrypts `encrypted_id` for `contributor`.
    /// `+` separates the IDs of a joint check.
    ///
    /// # Panics
    /// If `header` lacks the row or its policy.
    pub fn encrypt_row_borrower(
        &self,
        header: &mut BatchHeader,
        row_index: usize,
        [committed_id, encrypted_id]: [&str; 2],
        contributor: BankId,
        rng: &mut impl CryptoRng,
    ) -> (EncryptedBorrower, WrappedKey) {
        let row = &mut header.rows[row_index];
        let secret = &self.secrets[&NodeId::Agent(row.submitter.into())];
        let key = secret.get_row_secret(row).derive_request_key();
        row.borrower_commitment = key
            .derive_borrower_salt()
            .commit_to_applicants(&Vec::from_iter(committed_id.split('+')));
        let policy = &header.policies[usize::from(row.policy_index)];
        let job = JobHeader {
            document_revision: DOCUMENT_REVISION,
            reference: None,
            job_id: row.job_id,
            submitter: row.submitter,
            request_digest: row.request_digest,
            policy_digest: policy.digest,
            deadline: row.deadline,
            contributors: (row.named_contributors.clone()).unwrap_or(vec![contributor]),
            candidates: Vec::new(),
            subject: Some(Box::new(JobSubject {
                policy: policy.id.clone(),
                borrower_commitment: row.borrower_commitment,
                application_commitment: Digest::default(),
                consortium_wide: row.named_contributors.is_none(),
                missing_contributors: Vec::new(),
                options_commitment: None,
            })),
        };
        let (borrower, keys) = BorrowerCipher::new(row.submitter, secret).encrypt_borrowers(
            &self.topology,
            &job,
            &Vec::from_iter(encrypted_id.split('+').map(String::from)),
            None,
            rng,
        );
        let index = job
            .contributors
            .iter()
            .position(|&bank| bank == contributor);
        (
            borrower,
            index.map_or(WrappedKey::ABSENT, |index| keys[index]),
        )
    }
}
