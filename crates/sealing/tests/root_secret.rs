//! A bank's root secret through a rotation.
#![allow(clippy::unwrap_used)]

use bulwark_sealing::{
    LeaseEvaluation, RowError, RowState, Sealer, UnsealError,
    testing::{TestCheck, TestCluster},
};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId},
    keys::RootSecret,
    policy::{Policy, PolicyFile, PolicySet},
    time::Timestamp,
    topology::{Rotation, Topology},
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
    let mut policies = PolicySet::default();
    policies.insert(policy.clone()).unwrap();
    let [_, _, mut member, ..] = cluster.build_members(GroupId(0), &policies.into(), rng);
    let bank = BankId(1);
    let checks = [TestCheck {
        job_id: JOB_ID,
        submitter: BankId(0),
        deadline: Timestamp(5000),
        application: [1; 4],
        positions: vec![(bank, [1; 3])],
        is_consortium_wide: false,
    }];
    let seal_batch = |cluster: &mut TestCluster| {
        cluster.seal_batch(
            GroupId(0),
            &policy,
            &checks,
            Default::default(),
            0,
            &mut rng.clone(),
        )
    };
    let table_ids = std::mem::take(&mut cluster.table_ids);
    let old_batch = seal_batch(&mut cluster);
    let [_, secret] = rotate_secret(
        &cluster.secrets[&NodeId::Agent(bank.into())],
        &mut ChaCha8Rng::seed_from_u64(2),
    );
    // The group reports the table of the former key, which the new one must not use.
    cluster.table_ids = table_ids;
    cluster.sealers.insert(bank, Sealer::new(bank, &secret));
    let new_batch = seal_batch(&mut cluster);

    let mut topology = cluster.topology.clone();
    let mut list_errors = |topology: &Topology| {
        member.topology = topology.clone();
        [&old_batch, &new_batch].map(|(lease, inputs)| {
            let mut evaluation = LeaseEvaluation::new(member.worker, lease.clone().into());
            member.read_inputs(&mut evaluation, inputs);
            match evaluation.get_row_state(0) {
                RowState::Ready => None,
                RowState::Blocked(RowError::Input(error)) => Some(error),
                state => panic!("the row is {state:?}"),
            }
        })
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
