//! Job documents, from a signed outcome to their verification.
#![allow(clippy::unwrap_used)]

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_messages::{
    document::{CheckRequest, JobDocument, VerifyError},
    ledger_api::{JobRecord, JobState},
};
use bulwark_mpc::field::Fp;
use bulwark_sealing::testing::{TestCluster, build_success};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId, PublicKey},
    job::{FailureReason, JobHeader, Outcome, SignedResult},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    receipt::{Jwks, ReceiptError, build_signing_input},
    testing::{BORROWER_ID, build_application},
    time::Timestamp,
    verdict::{UnmaskError, Verdict},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const APPLICATION: [u64; 4] = [650_000, 2_500_000, 48_000, 1_000_000];

/// Returns the header of a check of two contributors, and its submitter's secret.
fn build_header(job_id: JobId) -> (JobHeader, RootSecret) {
    let cluster = TestCluster::new(6, 2, &mut ChaCha8Rng::seed_from_u64(1));
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let mut header = cluster.build_header(job_id, &policy, Timestamp(5000), 2);
    let secret = cluster.secrets[&NodeId::Agent(BankId(0).into())].clone();
    let application = build_application(&APPLICATION);
    header.subject = Some(secret.derive_request_key(&header).build_subject(
        policy.get_id(),
        BORROWER_ID,
        &application,
        &header.candidates,
    ));
    (header, secret)
}

#[test]
fn request_without_contributors_verifies_only_a_consortium_wide_receipt() {
    let (named_request, mut job) = (build_request(), SignedJob::new());
    let consortium_request = CheckRequest {
        contributors: None,
        ..build_request()
    };
    let mismatch = Some(VerifyError::RequestMismatch("contributors"));
    let document = job.sign_value(7).unwrap();
    let result = document.verify_with_request(&job.jwks, &consortium_request, None);
    assert_eq!(result.err(), mismatch);
    job.header.subject.as_mut().unwrap().consortium_wide = true;
    job.header.set_missing_contributors(vec![BankId(1)]);
    let document = job.sign_value(15).unwrap();
    let verify = |request| document.verify_with_request(&job.jwks, request, None).err();
    assert_eq!(verify(&consortium_request), None);
    assert_eq!(verify(&named_request), mismatch);
}

/// See `journal/bugs/unsigned-fee-and-time.md`.
#[test]
#[should_panic(expected = "KW18: a document with another fee verifies")]
fn document_with_another_fee_does_not_verify() {
    let job = SignedJob::new();
    let mut document = job.sign_value(7).unwrap();
    document.verify(&job.jwks).unwrap();
    document.fee_cents += 1;
    assert!(
        document.verify(&job.jwks).is_err(),
        "KW18: a document with another fee verifies"
    );
}

#[test]
fn equal_requests_have_unrelated_commitments() {
    let [subject, other] = [7, 8].map(|byte| build_header(JobId([byte; 16])).0.subject.unwrap());
    assert_ne!(subject.borrower_commitment, other.borrower_commitment);
    assert_ne!(subject.application_commitment, other.application_commitment);
}

/// A job whose last attempt group 1 signs.
struct SignedJob {
    header: JobHeader,
    secret: RootSecret,
    key: Ed25519KeyPair,
    jwks: Jwks,
}

impl SignedJob {
    const GROUP: GroupId = GroupId(1);
    const ATTEMPT: u8 = 2;

    fn new() -> Self {
        let (header, secret) = build_header(JobId([7; 16]));
        let key = Ed25519KeyPair::from_seed_unchecked(&[3; 32]).unwrap();
        let public_key = PublicKey(key.public_key().as_ref().try_into().unwrap());
        Self {
            header,
            secret,
            key,
            jwks: Jwks::new([(Self::GROUP, public_key)]),
        }
    }

    fn sign_value(&self, value: u64) -> Result<JobDocument, UnmaskError> {
        let key = self.secret.derive_verdict_key(&self.header);
        self.sign_outcome(build_success(&key, Self::GROUP, Self::ATTEMPT, value))
    }

    /// Returns the document after a round trip through JSON.
    fn sign_outcome(&self, outcome: Outcome) -> Result<JobDocument, UnmaskError> {
        let input = build_signing_input(&self.header, Self::GROUP, Self::ATTEMPT, &outcome);
        let result = SignedResult {
            verdict_nonce: None,
            group: Self::GROUP,
            attempt: Self::ATTEMPT,
            outcome,
            signature: self.key.sign(input.as_bytes()).as_ref().to_vec().into(),
        };
        let record = JobRecord {
            header: self.header.clone(),
            fee_cents: 25,
            state: JobState::Completed {
                decided_at: Timestamp(4000),
                result,
            },
        };
        let document = JobDocument::build(&record, &self.secret)?;
        Ok(serde_json::from_str(&serde_json::to_string(&document).unwrap()).unwrap())
    }
}

fn build_request() -> CheckRequest {
    CheckRequest {
        reference: None,
        borrower_id: BORROWER_ID.to_owned(),
        contributors: Some(vec![BankId(1), BankId(0)]),
        timeout_ms: None,
        policy: None,
        application: build_application(&APPLICATION),
        ..CheckRequest::default()
    }
}

#[test]
fn document_verifies_only_as_signed() {
    let job = SignedJob::new();
    let document = job.sign_value(0b101).unwrap();
    let verdict = Verdict {
        approved: false,
        complete: Some(true),
        dti_ok: true,
        exposure_ok: false,
        stress_ok: true,
    };
    assert_eq!(document.verdict, Some(verdict));
    assert_eq!(
        document.verify(&job.jwks).unwrap().attempt,
        SignedJob::ATTEMPT
    );

    type Edit = fn(&mut JobDocument);
    let past_deadline = VerifyError::PastDeadline {
        decided_at: Timestamp(5001),
        deadline: Timestamp(5000),
    };
    let cases: [(Edit, VerifyError); 6] = [
        (
            |document| document.verdict.as_mut().unwrap().approved = true,
            VerifyError::Mismatch("verdict"),
        ),
        (
            |document| document.verdict.as_mut().unwrap().complete = Some(false),
            VerifyError::Mismatch("verdict"),
        ),
        (
            |document| document.policy.as_mut().unwrap().version += 1,
            VerifyError::Mismatch("policy"),
        ),
        (
            |document| document.missing_contributors = Some(vec![BankId(1)]),
            VerifyError::Mismatch("missing_contributors"),
        ),
        (
            |document| document.decided_at = None,
            VerifyError::Missing("decided_at"),
        ),
        (
            |document| document.decided_at = Some(Timestamp(5001)),
            past_deadline,
        ),
    ];
    for (edit, expected) in cases {
        let mut changed = document.clone();
        edit(&mut changed);
        assert_eq!(changed.verify(&job.jwks), Err(expected));
    }
    // A job that reuses a pruned job's ID has other masks.
    let later_header = JobHeader {
        deadline: Timestamp(9000),
        ..job.header
    };
    let changed = JobDocument {
        verdict_key: Some(job.secret.derive_verdict_key(&later_header)),
        ..document.clone()
    };
    assert_eq!(changed.verify(&job.jwks), Err(UnmaskError::WrongKey.into()));
    let other_jwks = Jwks::new([(SignedJob::GROUP, job.secret.derive_verifying_key())]);
    assert_eq!(
        document.verify(&other_jwks),
        Err(ReceiptError::WrongSignature("group-1".into()).into())
    );
}

#[test]
fn success_and_failure_verify_only_with_their_own_request() {
    let job = SignedJob::new();
    type Edit = fn(&mut CheckRequest);
    let cases: [(Edit, &str); 9] = [
        (|request| request.borrower_id = "b-2".into(), "borrower_id"),
        (|request| request.borrower_id = "B-1".into(), "borrower_id"),
        (
            |request| request.application.monthly_income_cents += 1,
            "application",
        ),
        (
            |request| request.application.requested_amount_cents += 1,
            "application",
        ),
        (
            |request| request.application.monthly_payment_cents += 1,
            "application",
        ),
        (
            |request| request.application.variable_rate_amount_cents = 0,
            "application",
        ),
        (
            |request| request.application.monthly_income_cents += Fp::MODULUS,
            "application.monthly_income_cents",
        ),
        (
            |request| request.contributors.as_mut().unwrap().push(BankId(2)),
            "contributors",
        ),
        (|request| request.policy = Some("strict".into()), "policy"),
    ];
    let failure = Outcome::Failed(FailureReason::InputOutOfRange);
    for document in [job.sign_value(7), job.sign_outcome(failure)].map(Result::unwrap) {
        document
            .verify_with_request(&job.jwks, &build_request(), None)
            .unwrap();
        for (edit, member) in cases {
            let mut request = build_request();
            edit(&mut request);
            let error = document
                .verify_with_request(&job.jwks, &request, None)
                .unwrap_err();
            assert!(
                error
                    .to_string()
                    .starts_with(&format!("the request's {member} ")),
                "{error}"
            );
        }
    }
}

#[test]
fn incomplete_check_adds_8_and_is_never_approved() {
    let mut job = SignedJob::new();
    assert_eq!(job.sign_value(15), Err(UnmaskError::NotAVerdict));
    job.header.subject.as_mut().unwrap().missing_contributors = vec![BankId(4)];
    assert_eq!(job.sign_value(7), Err(UnmaskError::NotAVerdict));
    let mut document = job.sign_value(15).unwrap();
    let expected = Verdict {
        approved: false,
        complete: Some(false),
        dti_ok: true,
        exposure_ok: true,
        stress_ok: true,
    };
    assert_eq!(document.verdict, Some(expected));
    document.verify(&job.jwks).unwrap();
    document.missing_contributors = None;
    assert_eq!(
        document.verify(&job.jwks),
        Err(VerifyError::Mismatch("missing_contributors"))
    );
}

#[test]
fn receipt_without_a_subject_proves_no_policy_and_no_request() {
    let mut job = SignedJob::new();
    let policy = job.header.subject.take().unwrap().policy;
    let mut document = job.sign_value(7).unwrap();
    assert_eq!(document.verify(&job.jwks).unwrap().binding, None);
    assert_eq!(
        document.verify_with_request(&job.jwks, &build_request(), None),
        Err(VerifyError::Unbound)
    );
    document.policy = Some(policy);
    assert_eq!(
        document.verify(&job.jwks),
        Err(VerifyError::Mismatch("policy"))
    );
}
