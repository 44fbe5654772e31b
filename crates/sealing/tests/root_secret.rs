//! A bank's root secret through a rotation.
#![allow(clippy::unwrap_used)]

use bulwark_sealing::{
    Sealer, SeedTables, UnsealError, Unsealer, compute_table_id, testing::TestCluster,
};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId, WorkerId},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    time::Timestamp,
    topology::Rotation,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const JOB_ID: JobId = JobId([7; 16]);

/// Returns `secret` with a next version, and with that version in use.
fn rotate_secret(secret: &RootSecret, rng: &mut ChaCha8Rng) -> [RootSecret; 2] {
    let mut prepared = secret.clone();
    let verifying_key = prepared.prepare_next_version(rng);
    let mut switched: RootSecret = prepared.to_hex().parse().unwrap();
    assert_eq!(switched, prepared);
    switched.activate_version(verifying_key);
    [prepared, switched]
}

#[test]
fn each_job_keeps_the_keys_of_the_version_that_submitted_it() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (cluster, first) = (TestCluster::new(6, 2, rng), RootSecret::generate(rng));
    let [prepared, second] = rotate_secret(&first, rng);
    let [_, third] = rotate_secret(&second, rng);
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let derive_keys = |submitter: &RootSecret, reader: &RootSecret| {
        let mut header = cluster.build_header(JOB_ID, &policy, Timestamp(5000), 2);
        header.request_digest = submitter.derive_request_digest(JOB_ID, b"request");
        let keys = (
            reader.derive_verdict_key(&header),
            reader.derive_request_key(&header),
        );
        serde_json::to_string(&keys).unwrap()
    };
    for (submitter, reader) in [
        (&first, &third),
        (&second, &third),
        (&second, &prepared),
        (&prepared, &first),
    ] {
        assert_eq!(
            derive_keys(submitter, reader),
            derive_keys(submitter, submitter)
        );
        assert_eq!(
            reader.derive_job_id(b"key"),
            submitter.derive_job_id(b"key")
        );
        let digest = submitter.derive_request_digest(JOB_ID, b"request");
        assert!(
            reader
                .list_request_digests(JOB_ID, b"request")
                .contains(&digest)
        );
    }
    for (submitter, thief) in [(&second, &first), (&third, &second)] {
        assert_ne!(
            derive_keys(submitter, thief),
            derive_keys(submitter, submitter)
        );
        let digest = submitter.derive_request_digest(JOB_ID, b"request");
        assert!(
            !thief
                .list_request_digests(JOB_ID, b"request")
                .contains(&digest)
        );
    }
}

#[test]
fn a_file_needs_a_version_in_use_and_has_the_next_one_last() {
    let line = "11".repeat(32);
    for text in [
        String::new(),
        format!("next {line}"),
        format!("{line}\nnext {line}\n{line}"),
    ] {
        assert!(text.parse::<RootSecret>().is_err());
    }
}

#[test]
fn workers_read_both_keys_of_a_bank_only_during_the_rotation() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut cluster = TestCluster::new(6, 2, rng);
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let header = cluster.build_header(JOB_ID, &policy, Timestamp(5000), 2);
    let bank: BankId = header.contributors[1];
    let old_job = (cluster.seal_job(header, &policy, [1; 4], &[[1; 3]; 2], rng)).unwrap();
    let [_, secret] = rotate_secret(&cluster.secrets[&NodeId::Agent(bank.into())], rng);
    let mut topology = cluster.topology.clone();
    // The groups report the table of the former key, which the new one must not use.
    let get_table_id = |group| Some(compute_table_id(&topology, group));
    let mut new_job = old_job.clone();
    new_job.contributions[1] = Sealer::new(bank, &secret)
        .seal_position(&topology, &old_job.header, [1; 3], get_table_id, rng)
        .unwrap();

    let worker = WorkerId {
        group: GroupId(0),
        member: 2,
    };
    let mut unsealer = Unsealer::new(worker, &cluster.secrets[&NodeId::Worker(worker)]);
    let mut list_errors = |topology: &_| {
        [&old_job, &new_job]
            .map(|job| (unsealer.unseal_job(topology, &SeedTables::default(), job, 0)).err())
    };
    let refusal = Some(UnsealError::Unreadable(bank));
    assert_eq!(list_errors(&topology), [None, refusal]);
    let rotation = Rotation {
        verifying_keys: [(bank, secret.derive_verifying_key())].into(),
        ..Rotation::default()
    };
    topology.rotation = Some(rotation.clone());
    assert_eq!(list_errors(&topology), [None, None]);
    topology.switch_keys(rotation);
    assert_eq!(list_errors(&topology), [None, None]);
    topology.rotation = None;
    assert_eq!(list_errors(&topology), [refusal, None]);
}

#[test]
#[should_panic(expected = "LEAK27: the retired secret matches a guessed reference to a later job")]
fn retired_first_secret_derives_no_digest_of_a_later_job() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let retired = RootSecret::generate(rng);
    let [_, current] = rotate_secret(&retired, rng);
    assert_ne!(
        retired.derive_verifying_key(),
        current.derive_verifying_key()
    );
    assert!(
        retired.derive_reference_digest("loan-1") != current.derive_reference_digest("loan-1"),
        "LEAK27: the retired secret matches a guessed reference to a later job"
    );
}
