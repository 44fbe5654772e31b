//! Sealed inputs, from the agent's sealer to the job document.
#![allow(clippy::unwrap_used)]

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_mpc::{field::Fp, shamir};
use bulwark_protocol::{
    MAX_AMOUNT_CENTS,
    document::{JobDocument, VerifyError},
    ids::{BankId, Digest, GroupId, JobId, NodeId, PublicKey, WorkerId},
    job::{Job, JobHeader, MAX_SEALED_INPUT_BYTES, Outcome, SignedResult},
    keys::RootSecret,
    ledger_api::{JobRecord, JobState},
    policy::{Policy, PolicyFile},
    receipt::{Jwks, ReceiptError, build_signing_input},
    sealing::{InputShares, SealError, Sealer, UnsealError, Unsealer},
    testing::TestCluster,
    time::Timestamp,
    verdict::{UnmaskError, Verdict},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const APPLICATION: [u64; 3] = [650_000, 2_500_000, 48_000];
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
        job,
        attempt,
    )
}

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
    values.unwrap().into_iter().map(Fp::value).collect()
}

#[test]
fn every_lease_has_the_inputs_and_its_own_mask() {
    let (cluster, job, _) = create_job();
    let mut masks = std::collections::BTreeSet::new();
    for (group, attempt) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)] {
        let inputs = reconstruct_inputs(&cluster, &job, group, attempt);
        assert_eq!(inputs[..3], APPLICATION);
        assert_eq!(&inputs[4..], POSITIONS.as_flattened());
        assert!(masks.insert(inputs[3]));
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
    let changes: [fn(&mut Job); 10] = [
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
    assert_eq!(reconstruct_inputs(&cluster, &job, 0, 0)[..3], APPLICATION);
}

#[test]
fn a_share_under_an_uncertified_key_is_invalid() {
    let (cluster, mut job, mut rng) = create_job();
    let mut forger = Sealer::new(
        BankId(1),
        &cluster.secrets[&NodeId::Bank(BankId(0))],
        &mut rng,
    );
    job.contributions[1] = forger
        .seal_position(&cluster.topology, &job.header, [0; 3], &mut rng)
        .unwrap();
    assert_eq!(
        unseal_job(&cluster, &job, 0, 1, 0).err(),
        Some(UnsealError::Invalid(BankId(1)))
    );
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
        unsealer.unseal_job(&cluster.topology, &job, 0).err(),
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
            sealer.seal_position(&cluster.topology, &job.header, [0; 3], &mut rng),
            Err(expected)
        );
    }
}

#[test]
fn document_verifies_only_as_signed() {
    let (cluster, job, _) = create_job();
    let (group, attempt) = (GroupId(1), 2);
    let mask = reconstruct_inputs(&cluster, &job, 1, attempt)[3];
    let outcome = Outcome::Succeeded {
        masked_verdict: (Fp::new(mask) + Fp::new(0b101)).value(),
        mask_commitment: unseal_job(&cluster, &job, 1, 3, attempt)
            .unwrap()
            .mask_commitment,
    };
    let key = Ed25519KeyPair::from_seed_unchecked(&[3; 32]).unwrap();
    let public_key = PublicKey(key.public_key().as_ref().try_into().unwrap());
    let signature = key.sign(build_signing_input(&job.header, group, attempt, &outcome).as_bytes());
    let result = SignedResult {
        group,
        attempt,
        outcome,
        signature: signature.as_ref().to_vec().into(),
    };
    assert!(result.is_valid(&job.header, &public_key));

    let secret = &cluster.secrets[&NodeId::Bank(BankId(0))];
    let state = JobState::Completed {
        decided_at: Timestamp(4000),
        result,
    };
    let record = JobRecord {
        header: job.header,
        fee_cents: 25,
        state,
    };
    let document = JobDocument::build(&record, secret.derive_verdict_key(&record.header)).unwrap();
    let document: JobDocument =
        serde_json::from_str(&serde_json::to_string(&document).unwrap()).unwrap();
    let verdict = Verdict {
        approved: false,
        dti_ok: true,
        exposure_ok: false,
        stress_ok: true,
    };
    assert_eq!(document.verdict, Some(verdict));
    let jwks = Jwks::new([(group, public_key)]);
    assert_eq!(document.verify(&jwks).unwrap().attempt, attempt);

    let changed = JobDocument {
        verdict: Some(Verdict {
            approved: true,
            ..verdict
        }),
        ..document.clone()
    };
    assert_eq!(changed.verify(&jwks), Err(VerifyError::Mismatch("verdict")));
    // A job that reuses a pruned job's ID has other masks.
    let later_header = JobHeader {
        deadline: Timestamp(9000),
        ..record.header
    };
    let changed = JobDocument {
        verdict_key: Some(secret.derive_verdict_key(&later_header)),
        ..document.clone()
    };
    assert_eq!(changed.verify(&jwks), Err(UnmaskError::WrongKey.into()));
    let other_jwks = Jwks::new([(group, secret.derive_verifying_key())]);
    assert_eq!(
        document.verify(&other_jwks),
        Err(ReceiptError::WrongSignature("group-1".into()).into())
    );
}
