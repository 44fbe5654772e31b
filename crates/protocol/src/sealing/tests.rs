//! Tests that need a worker's share keys or the envelope's layout.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    UnsealError, Unsealer,
    envelope::{InputKind, MemberView},
    sealer::MAX_ENVELOPES_PER_KEY,
};
use crate::{
    GROUP_SIZE,
    ids::{BankId, GroupId, JobId, NodeId, WorkerId},
    job::Job,
    keys::compute_sha256,
    policy::{Policy, PolicyFile},
    testing::TestCluster,
    time::Timestamp,
};

const CONTRIBUTOR: BankId = BankId(1);

/// Returns a job with two candidates, and the unsealers of the first.
fn create_job(rng: &mut ChaCha8Rng) -> (TestCluster, Job, [Unsealer; GROUP_SIZE]) {
    let mut cluster = TestCluster::new(6, 2, rng);
    let policy = Policy::new(PolicyFile::default()).unwrap();
    let header = cluster.build_header(JobId([7; 16]), &policy, Timestamp(5000), 2);
    let job = (cluster.seal_job(header, &policy, [1; 3], &[[2; 3]; 2], rng)).unwrap();
    let unsealers = std::array::from_fn(|member| {
        let worker = WorkerId {
            group: GroupId(0),
            member: member as u8,
        };
        Unsealer::new(worker, &cluster.secrets[&NodeId::Worker(worker)])
    });
    (cluster, job, unsealers)
}

fn parse_position(envelope: &[u8], member: usize) -> MemberView<'_> {
    MemberView::parse(envelope, InputKind::Position, 2, 0, member).unwrap()
}

fn replace_part(envelope: &mut [u8], old_part: &[u8], new_part: &[u8]) {
    let start = (envelope.windows(old_part.len()))
        .position(|window| window == old_part)
        .unwrap();
    envelope[start..][..old_part.len()].copy_from_slice(new_part);
}

#[test]
fn shares_replaced_under_two_members_keys_are_invalid_at_the_other_three() {
    let (cluster, mut job, mut unsealers) = create_job(&mut ChaCha8Rng::seed_from_u64(1));
    let binding = InputKind::Position.compute_binding(&job.header);
    let original = job.contributions[1].0.clone();
    let mut envelope = original.to_vec();
    let (altered_members, other_members) = unsealers.split_at_mut(2);
    let mut keys = Vec::new();
    for (member, unsealer) in altered_members.iter_mut().enumerate() {
        let view = parse_position(&original, member);
        let member_keys = unsealer.get_share_keys(&cluster.topology, CONTRIBUTOR, &view.preamble);
        keys.push((member_keys.unwrap(), view));
    }
    for (keys, view) in &keys {
        let mut zero_shares = vec![0; 24];
        keys.encrypt_suffix(view.preamble.nonce, &binding, &mut zero_shares, 0);
        replace_part(&mut envelope, view.ciphertext, &zero_shares);
    }
    let body_digest = compute_sha256(parse_position(&envelope, 0).body);
    for (keys, view) in &keys {
        let mac = keys.compute_mac(&binding, &body_digest);
        replace_part(&mut envelope, view.mac, &mac);
    }
    job.contributions[1].0 = envelope.into();

    for unsealer in altered_members {
        let inputs = unsealer.unseal_job(&cluster.topology, &job, 0).unwrap();
        assert_eq!(inputs.shares.last().unwrap().value(), 0);
    }
    for unsealer in other_members {
        let result = unsealer.unseal_job(&cluster.topology, &job, 0);
        assert_eq!(result.err(), Some(UnsealError::Invalid(CONTRIBUTOR)));
    }
}

#[test]
fn application_share_other_than_its_digest_is_invalid() {
    let (cluster, job, mut unsealers) = create_job(&mut ChaCha8Rng::seed_from_u64(4));
    let binding = InputKind::Application.compute_binding(&job.header);
    let view = MemberView::parse(&job.application.0, InputKind::Application, 2, 0, 0).unwrap();
    // The offset of each amount's share, after the salt. The submitter has the member's keys.
    for (offset, change) in [(16, 0), (16, 1), (24, 1), (32, 1), (40, 1)] {
        let keys = unsealers[0].get_share_keys(&cluster.topology, BankId(0), &view.preamble);
        let (keys, nonce) = (keys.unwrap(), view.preamble.nonce);
        let mut ciphertext = view.ciphertext.to_vec();
        let mut buffer = keys
            .decrypt_in_place(nonce, &binding, &mut ciphertext)
            .unwrap()
            .to_vec();
        buffer[offset] ^= change;
        keys.encrypt_suffix(nonce, &binding, &mut buffer, 0);
        let mut envelope = job.application.0.to_vec();
        replace_part(&mut envelope, view.ciphertext, &buffer);
        let mac = keys.compute_mac(&binding, &compute_sha256(&envelope[..view.body.len()]));
        replace_part(&mut envelope, view.mac, &mac);
        let mut changed_job = job.clone();
        changed_job.application.0 = envelope.into();
        let result = unsealers[0].unseal_job(&cluster.topology, &changed_job, 0);
        assert_eq!(
            result.err(),
            (change != 0).then_some(UnsealError::Invalid(BankId(0)))
        );
    }
}

#[test]
fn a_member_refuses_a_change_to_any_byte_except_another_members_mac() {
    let (cluster, job, mut unsealers) = create_job(&mut ChaCha8Rng::seed_from_u64(2));
    let original = &job.application.0;
    for (member, unsealer) in unsealers.iter_mut().enumerate() {
        // Caches the sender key, so that only the MAC protects the key's certificate.
        assert!(unsealer.unseal_job(&cluster.topology, &job, 0).is_ok());
        let view = MemberView::parse(original, InputKind::Application, 2, 0, member).unwrap();
        for (index, byte) in original.iter().enumerate() {
            let mut envelope = original.to_vec();
            envelope[index] ^= 1;
            let mut changed_job = job.clone();
            changed_job.application.0 = envelope.into();
            let is_covered =
                index < view.body.len() || view.mac.as_ptr_range().contains(&(byte as *const u8));
            let result = unsealer.unseal_job(&cluster.topology, &changed_job, 0);
            assert_eq!(result.is_err(), is_covered, "member {member}, byte {index}");
        }
    }
}

#[test]
fn the_sender_key_is_replaced_at_the_envelope_limit() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let (mut cluster, mut job, mut unsealers) = create_job(rng);
    let get_sender_key =
        |job: &Job| (parse_position(&job.contributions[1].0, 0).preamble).sender_key;
    let first_key = get_sender_key(&job);
    let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
    for _ in 0..MAX_ENVELOPES_PER_KEY {
        assert_eq!(get_sender_key(&job), first_key);
        job.contributions[1] =
            (sealer.seal_position(&cluster.topology, &job.header, [2; 3], rng)).unwrap();
    }
    assert_ne!(get_sender_key(&job), first_key);
    assert!(unsealers[0].unseal_job(&cluster.topology, &job, 0).is_ok());
}
