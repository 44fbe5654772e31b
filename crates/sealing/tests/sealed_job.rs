//! Sealed inputs, from the agent's sealer to the job document.
#![allow(clippy::unwrap_used)]

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_messages::{
    document::{CheckRequest, JobDocument, VerifyError},
    ledger_api::{JobRecord, JobState},
};
use bulwark_mpc::{field::Fp, range_proof, shamir};
use bulwark_programs::loan::{VERDICT_MASK_INDEX, count_inputs};
use bulwark_sealing::{
    InputShares, SealError, Sealer, SeedTables, UnsealError, Unsealer, testing::TestCluster,
};
use bulwark_types::{
    MAX_AMOUNT_CENTS,
    book::BookClaim,
    ids::{AgentId, BankId, Digest, GroupId, JobId, NodeId, PublicKey, WorkerId},
    job::{FailureReason, Job, JobHeader, MAX_SEALED_INPUT_BYTES, Outcome, SignedResult},
    keys::RootSecret,
    outage::OutageStatement,
    policy::{Policy, PolicyFile},
    receipt::{Jwks, ReceiptError, build_signing_input},
    subject::JobSubject,
    testing::{BORROWER_ID, build_application},
    time::Timestamp,
    verdict::{UnmaskError, Verdict},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const APPLICATION: [u64; 4] = [650_000, 2_500_000, 48_000, 1_000_000];
const POSITIONS: [[u64; 3]; 2] = [[MAX_AMOUNT_CENTS; 3], [0; 3]];

fn create_job() -> (TestCluster, Job, ChaCha8Rng) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut cluster = TestCluster::new(6, 2, &mut rng);
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let header = cluster.build_header(JobId([7; 16]), &policy, Timestamp(5000), 2);
    let job = cluster
        .seal_job(header, &policy, APPLICATION, &POSITIONS, &mut rng)
        .unwrap();
    (cluster, job, rng)
}

fn unseal_job(
    cluster: &TestCluster,
    job: &Job,
    group: u16,
    member: u8,
    attempt: u8,
) -> Result<InputShares, UnsealError> {
    let worker = WorkerId {
        group: GroupId(group),
        member,
    };
    Unsealer::new(worker, &cluster.secrets[&NodeId::Worker(worker)]).unseal_job(
        &cluster.topology,
        &SeedTables::default(),
        job,
        attempt,
    )
}

fn get_subject(job: &mut Job) -> &mut JobSubject {
    job.header.subject.as_mut().unwrap()
}

/// Returns the application, the mask and the amounts of each position.
fn reconstruct_inputs(cluster: &TestCluster, job: &Job, group: u16, attempt: u8) -> Vec<u64> {
    let inputs = [0, 2, 4].map(|member| {
        (
            member,
            unseal_job(cluster, job, group, member as u8, attempt).unwrap(),
        )
    });
    let values = shamir::reconstruct(
        inputs
            .each_ref()
            .map(|(member, input)| (*member, &input.shares[..])),
    );
    let values = values.unwrap();
    let (application, positions) = (&values[..=VERDICT_MASK_INDEX], &values[count_inputs(0)..]);
    let amounts = (positions.chunks(range_proof::INPUT_COUNT)).flat_map(|inputs| &inputs[..3]);
    (application.iter().chain(amounts))
        .map(|value| value.value())
        .collect()
}

#[test]
fn every_lease_has_the_inputs_and_its_own_mask() {
    let (cluster, job, _) = create_job();
    let mut masks = std::collections::BTreeSet::new();
    for (group, attempt) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)] {
        let inputs = reconstruct_inputs(&cluster, &job, group, attempt);
        assert_eq!(inputs[..4], APPLICATION);
        assert_eq!(&inputs[5..], POSITIONS.as_flattened());
        assert!(masks.insert(inputs[VERDICT_MASK_INDEX]));
    }
    assert_eq!(
        unseal_job(&cluster, &job, 0, 0, 3).err(),
        Some(UnsealError::Invalid(BankId(0)))
    );
    let get_first_share = |group| unseal_job(&cluster, &job, group, 0, 0).unwrap().shares[0];
    assert_ne!(get_first_share(0), get_first_share(1));
}

#[test]
fn length_is_independent_of_the_amounts() {
    let (_, job, _) = create_job();
    assert_eq!(job.contributions[0].0.len(), job.contributions[1].0.len());
    assert!(job.application.0.len() <= MAX_SEALED_INPUT_BYTES);
}

#[test]
fn contributions_cannot_be_replayed_or_altered() {
    let (cluster, job, _) = create_job();
    let changes: [fn(&mut Job); 15] = [
        |job| job.header.subject = None,
        |job| get_subject(job).policy.version += 1,
        |job| get_subject(job).borrower_commitment.0[0] ^= 1,
        |job| get_subject(job).application_commitment.0[0] ^= 1,
        |job| get_subject(job).missing_contributors.push(BankId(3)),
        |job| job.header.job_id.0[5] ^= 1,
        |job| job.header.submitter = BankId(1),
        |job| job.header.request_digest = Digest([1; 32]),
        |job| job.header.policy_digest = Digest([1; 32]),
        |job| job.header.deadline.0 += 1,
        |job| job.header.candidates.reverse(),
        |job| job.contributions.swap(0, 1),
        |job| job.contributions[0] = job.application.clone(),
        |job| job.contributions[1].0.truncate(100),
        |job| {
            job.header.contributors.pop();
            job.contributions.pop();
        },
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut changed_job = job.clone();
        apply_change(&mut changed_job);
        for (group, member) in (0..2).flat_map(|group| (0..5).map(move |member| (group, member))) {
            let result = unseal_job(&cluster, &changed_job, group, member, 0);
            assert!(result.is_err(), "change {index}, worker:{group}:{member}");
        }
    }
}

#[test]
fn submitter_cannot_change_or_remove_the_book_claim_of_a_position() {
    let (mut cluster, mut job, mut rng) = create_job();
    let claim = BookClaim {
        as_of: Timestamp(1),
        digest: [1; 6],
    };
    let position = (cluster.sealers.get_mut(&BankId(1)).unwrap())
        .seal_position_with_claim(
            &cluster.topology,
            &job.header,
            [0; 3],
            Some(claim),
            |_| None,
            &mut rng,
        )
        .unwrap();
    for sent_claim in [
        Some(claim),
        Some(BookClaim {
            as_of: Timestamp(2),
            ..claim
        }),
        Some(BookClaim {
            digest: [2; 6],
            ..claim
        }),
        None,
    ] {
        let prefix = sent_claim.map_or(Vec::new(), |claim| claim.encode_prefix());
        job.contributions[1].0 = [&prefix, position.split_claim().1].concat().into();
        assert_eq!(job.build_manifest().book_claims, [None, sent_claim]);
        for (group, member) in (0..10).map(|index| (index / 5, index as u8 % 5)) {
            let leased_job = bulwark_sealing::trim_job(&job, GroupId(group));
            let result = unseal_job(&cluster, &leased_job, group, member, 0);
            assert_eq!(result.is_ok(), sent_claim == Some(claim));
        }
    }
}

#[test]
fn contributions_outlast_a_missing_bank_only_if_it_is_declared() {
    let (mut cluster, job, mut rng) = create_job();
    let mut asked_job = job.clone();
    asked_job.header.contributors.push(BankId(2));
    get_subject(&mut asked_job).consortium_wide = true;
    let seal_position = |(bank, position)| {
        (cluster.sealers.get_mut(&BankId(bank)).unwrap())
            .seal_position(
                &cluster.topology,
                &asked_job.header,
                position,
                |_| None,
                &mut rng,
            )
            .unwrap()
    };
    asked_job.contributions = (0..).zip(POSITIONS).map(seal_position).collect();
    let mut submit_without = |missing_banks: &[u16]| {
        let mut job = asked_job.clone();
        job.header.contributors.pop();
        get_subject(&mut job).missing_contributors =
            missing_banks.iter().copied().map(BankId).collect();
        let secret = &cluster.secrets[&NodeId::Agent(BankId(0).into())];
        let application = build_application(&APPLICATION);
        job.application = (cluster.sealers.get_mut(&BankId(0)).unwrap())
            .seal_application(
                &cluster.topology,
                &job.header,
                &application,
                secret,
                |_| None,
                &mut rng,
            )
            .unwrap();
        job
    };
    let incomplete_job = submit_without(&[2]);
    let invalid_jobs = [&[][..], &[1], &[3], &[2, 3]].map(submit_without);
    let mut expected = reconstruct_inputs(&cluster, &job, 0, 0);
    expected[VERDICT_MASK_INDEX] += 8;
    assert_eq!(
        reconstruct_inputs(&cluster, &incomplete_job, 0, 0),
        expected
    );
    for job in invalid_jobs {
        assert!(unseal_job(&cluster, &job, 0, 0, 0).is_err());
    }
}

#[test]
fn outage_statement_covers_one_bank_and_one_job() {
    let (cluster, job, _) = create_job();
    let (bank, mut header) = (BankId(1), job.header);
    let statement = OutageStatement::sign(
        bank.into(),
        &cluster.secrets[&NodeId::Agent(bank.into())],
        &header,
    );
    let is_valid = |bank, header: &JobHeader| {
        statement.is_valid(
            AgentId::from(bank),
            &cluster.topology.banks[&bank].verifying_key,
            header,
        )
    };
    header.set_missing_contributors(vec![bank]);
    assert!(is_valid(bank, &header));
    assert!(!is_valid(BankId(0), &header));
    header.deadline.0 += 1;
    assert!(!is_valid(bank, &header));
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

#[test]
fn a_replaced_worker_reads_the_inputs_sealed_after_the_topology_change() {
    let (mut cluster, job, mut rng) = create_job();
    let worker = WorkerId {
        group: GroupId(0),
        member: 2,
    };
    let secret = RootSecret::generate(&mut rng);
    let group = cluster.topology.groups.get_mut(&worker.group).unwrap();
    group.members[2].sealing_key = secret.derive_sealing_key();
    cluster.secrets.insert(NodeId::Worker(worker), secret);
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let job = cluster
        .seal_job(job.header, &policy, APPLICATION, &POSITIONS, &mut rng)
        .unwrap();
    assert_eq!(reconstruct_inputs(&cluster, &job, 0, 0)[..4], APPLICATION);
}

#[test]
fn a_share_under_another_banks_key_is_readable_by_no_member() {
    let (cluster, mut job, mut rng) = create_job();
    let mut forger = Sealer::new(
        BankId(1),
        &cluster.secrets[&NodeId::Agent(BankId(0).into())],
    );
    job.contributions[1] = forger
        .seal_position(&cluster.topology, &job.header, [0; 3], |_| None, &mut rng)
        .unwrap();
    for member in 0..5 {
        let result = unseal_job(&cluster, &job, 0, member, 0);
        assert_eq!(result.err(), Some(UnsealError::Unreadable(BankId(1))));
    }
}

#[test]
fn another_sealing_key_reads_nothing() {
    let (cluster, job, mut rng) = create_job();
    let mut unsealer = Unsealer::new(
        WorkerId {
            group: GroupId(0),
            member: 1,
        },
        &RootSecret::generate(&mut rng),
    );
    assert_eq!(
        unsealer
            .unseal_job(&cluster.topology, &SeedTables::default(), &job, 0)
            .err(),
        Some(UnsealError::Unreadable(BankId(0)))
    );
}

#[test]
fn contributor_refuses_unknown_or_repeated_candidates() {
    let (mut cluster, mut job, mut rng) = create_job();
    for (candidates, expected) in [
        ([0, 0], SealError::InvalidCandidates),
        ([0, 9], SealError::UnknownGroup(GroupId(9))),
    ] {
        job.header.candidates = candidates.map(GroupId).to_vec();
        let sealer = cluster.sealers.get_mut(&BankId(1)).unwrap();
        assert_eq!(
            sealer.seal_position(&cluster.topology, &job.header, [0; 3], |_| None, &mut rng),
            Err(expected)
        );
    }
}

#[test]
fn application_other_than_the_committed_one_is_invalid_at_every_member() {
    let (mut cluster, mut job, mut rng) = create_job();
    for index in 0..APPLICATION.len() {
        let mut amounts = APPLICATION;
        amounts[index] += 1;
        let secret = &cluster.secrets[&NodeId::Agent(BankId(0).into())];
        let sealer = cluster.sealers.get_mut(&BankId(0)).unwrap();
        job.application = sealer
            .seal_application(
                &cluster.topology,
                &job.header,
                &build_application(&amounts),
                secret,
                |_| None,
                &mut rng,
            )
            .unwrap();
        for (group, member) in (0..2).flat_map(|group| (0..5).map(move |member| (group, member))) {
            let result = unseal_job(&cluster, &job, group, member, 0);
            assert_eq!(result.err(), Some(UnsealError::Invalid(BankId(0))));
        }
    }
}

#[test]
fn equal_requests_have_unrelated_commitments() {
    let (mut cluster, mut job, mut rng) = create_job();
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let header = cluster.build_header(JobId([8; 16]), &policy, job.header.deadline, 2);
    let mut other_job =
        (cluster.seal_job(header, &policy, APPLICATION, &POSITIONS, &mut rng)).unwrap();
    let (subject, other) = (get_subject(&mut job), get_subject(&mut other_job));
    assert_ne!(subject.borrower_commitment, other.borrower_commitment);
    assert_ne!(subject.application_commitment, other.application_commitment);
}

/// A job whose last attempt group 1 signs.
struct SignedJob {
    header: JobHeader,
    secret: RootSecret,
    mask: Fp,
    mask_commitment: Digest,
    key: Ed25519KeyPair,
    jwks: Jwks,
}

impl SignedJob {
    const GROUP: GroupId = GroupId(1);
    const ATTEMPT: u8 = 2;

    fn new() -> Self {
        let (cluster, job, _) = create_job();
        let key = Ed25519KeyPair::from_seed_unchecked(&[3; 32]).unwrap();
        let public_key = PublicKey(key.public_key().as_ref().try_into().unwrap());
        Self {
            mask: Fp::new(reconstruct_inputs(&cluster, &job, 1, Self::ATTEMPT)[VERDICT_MASK_INDEX]),
            mask_commitment: unseal_job(&cluster, &job, 1, 3, Self::ATTEMPT)
                .unwrap()
                .mask_commitment,
            header: job.header,
            secret: cluster.secrets[&NodeId::Agent(BankId(0).into())].clone(),
            key,
            jwks: Jwks::new([(Self::GROUP, public_key)]),
        }
    }

    fn sign_value(&self, value: u64) -> Result<JobDocument, UnmaskError> {
        self.sign_outcome(Outcome::Succeeded {
            masked_verdict: (self.mask + Fp::new(value)).value(),
            mask_commitment: self.mask_commitment,
        })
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
