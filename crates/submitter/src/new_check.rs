//! The header under which a valid request is submitted.

use bulwark_sealing::RequestSecrets;
use bulwark_types::{
    ids::{BankId, Digest, JobId},
    job::{DOCUMENT_REVISION, JobHeader},
    keys::RootSecret,
    policy::Policy,
    subject::JobSubject,
    time::Timestamp,
};

/// A valid request, with what its agent has resolved.
pub struct NewCheck<'a> {
    /// The ID that the route of its idempotency key gives.
    pub submission_id: JobId,
    /// The revision of that route.
    pub route_revision: u64,
    /// Tells a repeat from another request with the same key.
    pub request_digest: Digest,
    /// The ledger time of the request's arrival.
    pub arrival_time: Timestamp,
    /// The time from the arrival to the deadline.
    pub timeout_ms: u32,
    /// The version in force.
    pub policy: &'a Policy,
    /// In ascending order. For a consortium-wide check, the shard's lenders.
    pub asked_banks: Vec<BankId>,
    /// Whether the request names no contributors.
    pub is_consortium_wide: bool,
    /// The applicants, the amounts and the options.
    pub request: &'a RequestSecrets,
    /// The desk's own text.
    pub reference: Option<&'a str>,
}

impl NewCheck<'_> {
    /// Returns a header without what a lease adds: the group and the commitments to the application and the options.
    pub fn build_header(&self, submitter: BankId, secret: &RootSecret) -> JobHeader {
        let mut header = JobHeader {
            job_id: self.submission_id,
            submitter,
            request_digest: self.request_digest,
            policy_digest: self.policy.digest,
            deadline: self.arrival_time.add_ms(self.timeout_ms.into()),
            contributors: self.asked_banks.clone(),
            candidates: Vec::new(),
            subject: None,
            document_revision: DOCUMENT_REVISION,
            reference: None,
        };
        header.assign_unique_id();
        let salt = secret
            .derive_request_key(&header)
            .derive_salt(self.request.options.get_hold_id());
        header.subject = Some(Box::new(JobSubject {
            policy: self.policy.get_id(),
            borrower_commitment: salt.commit_to_applicants(&self.request.borrower_ids),
            application_commitment: Digest::default(),
            consortium_wide: self.is_consortium_wide,
            missing_contributors: Vec::new(),
            options_commitment: None,
        }));
        header.reference = (self.reference).map(|text| secret.seal_reference(&header, text).into());
        header
    }
}
