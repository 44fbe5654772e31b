//! What agents send the leader, without a book, a journal or any encryption.

use std::sync::Arc;

use bulwark_ledger::testing::{apply_default_policy, build_job};
use bulwark_messages::batch_api::{
    BorrowerEnvelope, CheckSubmission, CollectionRequest, CollectionResponse, Vote,
};
use bulwark_types::{
    batch::{
        ApplicationFacts, BatchInput, EncryptedBorrower, EncryptedRequest, VerdictNonce, WrappedKey,
    },
    ids::{BankId, Digest},
    options::Priority,
    time::Timestamp,
};
use bytes::Bytes;

static INPUT: BatchInput = BatchInput(Bytes::from_static(b"an input"));

fn build_envelope(bank_count: usize) -> BorrowerEnvelope {
    let key = WrappedKey {
        key_id: [1; 4],
        ciphertext: [2; 16],
    };
    BorrowerEnvelope {
        borrower: EncryptedBorrower(vec![3; 80].into()),
        wrapped_keys: vec![key; bank_count],
    }
}

/// Returns a check of the first `bank_count` banks, whose public ID is the `number`th job ID.
pub fn build_submission(
    number: u64,
    submitter: BankId,
    bank_count: u16,
    now: Timestamp,
    timeout_ms: u32,
) -> Arc<CheckSubmission> {
    let job = build_job(number, submitter, &[], now.add_ms(timeout_ms.into()), 0);
    let mut header = apply_default_policy(job).header;
    header.contributors = (0..bank_count).map(BankId).collect();
    let subject = header.subject.as_mut().expect("a new job has a subject");
    (subject.consortium_wide, subject.application_commitment) = (true, Digest::default());
    // The mask of an ID is its own inverse.
    header.assign_unique_id();
    header.assign_unique_id();
    Arc::new(CheckSubmission {
        header,
        timeout_ms,
        route_revision: 0,
        claim: None,
        priority: Priority::Live,
        has_callback: true,
        borrower: build_envelope(bank_count.into()),
        request: EncryptedRequest(vec![4; EncryptedRequest::LENGTH].into()),
    })
}

/// Consents to every row.
pub fn answer_collection(request: CollectionRequest) -> CollectionResponse {
    let build_vote = |application_count| {
        let build_facts = |_| ApplicationFacts {
            commitment: Digest(rand::random()),
            options_commitment: Digest([3; 32]),
            verdict_nonce: VerdictNonce(rand::random()),
        };
        CollectionResponse::Vote(Vote {
            input_digest: Some(INPUT.compute_digest()),
            reader_mask: 0b11111,
            book_claim: None,
            hold_epoch: 0,
            applications: (0..application_count).map(build_facts).collect(),
            failures: Vec::new(),
        })
    };
    match request {
        CollectionRequest::SealPositions(..) => build_vote(0),
        CollectionRequest::SealApplications(request) => build_vote(request.requests.len()),
        CollectionRequest::EncryptBorrowers(jobs) => CollectionResponse::Borrowers(
            (jobs
                .iter()
                .map(|(header, _)| Some(build_envelope(header.contributors.len()))))
            .collect(),
        ),
        CollectionRequest::FetchInput(_) => CollectionResponse::Input(Some(INPUT.clone())),
    }
}
