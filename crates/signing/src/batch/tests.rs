//! Compares batch signing with `frost-ed25519`, and checks the handling of invalid commitments.

use curve25519_dalek_5::constants::EIGHT_TORSION;
use frost_ed25519::{SigningPackage, round1, round2};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::testing::generate_key_shares;

const MESSAGE_COUNT: usize = 2;

fn create_keys() -> Vec<KeyShare> {
    generate_key_shares(&mut ChaCha8Rng::seed_from_u64(1)).unwrap()
}

/// Returns the same nonces for the same `member`.
fn derive_nonces(keys: &[KeyShare], member: u8) -> (BatchNonces, BatchCommitment) {
    let rng = &mut ChaCha8Rng::seed_from_u64(member.into());
    keys[usize::from(member)].generate_batch_nonces(MESSAGE_COUNT, rng)
}

/// Returns the signer of member 0, after `alter_commitment` has changed the first peer's commitment.
fn create_signer(
    keys: &[KeyShare],
    peers: &[u8],
    alter_commitment: impl FnOnce(&mut BatchCommitment),
) -> Result<BatchSigner, Error> {
    let mut commitments = Vec::from_iter(peers.iter().map(|&peer| derive_nonces(keys, peer).1));
    alter_commitment(&mut commitments[0]);
    let peer_commitments = peers.iter().copied().zip(&commitments);
    match BatchSigner::new(&keys[0], derive_nonces(keys, 0).0, peer_commitments) {
        Ok(signer) => Ok(signer),
        Err(SigningError::Frost(error)) => Err(error),
        Err(error) => panic!("expected a FROST error, got {error}"),
    }
}

#[test]
fn shares_and_group_commitments_equal_those_of_the_library() {
    let (keys, rng) = (create_keys(), &mut ChaCha8Rng::seed_from_u64(2));
    for message_count in 1..12 {
        let messages = BTreeMap::from_iter(
            (0..message_count).map(|index| (index, vec![rng.random::<u8>(); index * 70])),
        );
        let mut members = [0, 1, 2, 3, 4];
        members.shuffle(rng);
        let (mut commitments, mut signers) = (BTreeMap::new(), Vec::new());
        let mut expected_commitments = vec![BTreeMap::new(); message_count];
        for &member in &members[..3] {
            let (key, mut library_rng) = (&keys[usize::from(member)], rng.clone());
            let expected_nonces = Vec::from_iter(expected_commitments.iter_mut().map(|list| {
                let (nonces, commitment) =
                    round1::commit(key.secret.signing_share(), &mut FrostRng(&mut library_rng));
                list.insert(*key.secret.identifier(), commitment);
                nonces
            }));
            let (nonces, commitment) = key.generate_batch_nonces(message_count, rng);
            commitments.insert(member, commitment);
            signers.push((member, key, nonces, expected_nonces));
        }
        let packages = Vec::from_iter(
            (expected_commitments.into_iter().zip(messages.values()))
                .map(|(list, message)| SigningPackage::new(list, message)),
        );

        let mut expected_shares = vec![BTreeMap::new(); message_count];
        let mut signatures = BTreeMap::new();
        for (member, key, nonces, expected_nonces) in signers {
            let peers = (commitments.iter().map(|(&peer, entry)| (peer, entry)))
                .filter(|entry| entry.0 != member);
            signatures = (BatchSigner::new(key, nonces, peers).unwrap()).sign_messages(&messages);
            for (index, package) in packages.iter().enumerate() {
                let expected = round2::sign(package, &expected_nonces[index], &key.secret).unwrap();
                assert_eq!(signatures[&index].share[..], expected.serialize());
                expected_shares[index].insert(*key.secret.identifier(), expected);
            }
        }
        for (index, package) in packages.iter().enumerate() {
            let expected =
                frost_ed25519::aggregate(package, &expected_shares[index], &keys[0].public);
            let expected = expected.unwrap().serialize().unwrap();
            assert_eq!(signatures[&index].group_commitment, expected[..32]);
        }
    }
}

#[test]
fn a_pair_of_nonces_signs_one_message() {
    let mut signer = create_signer(&create_keys(), &[1, 2], |_| {}).unwrap();
    let mut list_signed_indexes = |indexes: &[usize], message: &str| {
        let messages = BTreeMap::from_iter(indexes.iter().map(|&index| (index, message)));
        Vec::from_iter(signer.sign_messages(&messages).into_keys())
    };
    assert_eq!(list_signed_indexes(&[1], "first"), [1]);
    assert_eq!(list_signed_indexes(&[0, 1, 2], "second"), [0]);
    assert!(list_signed_indexes(&[0, 1], "second").is_empty());
    assert!(list_signed_indexes(&[], "").is_empty());
}

#[test]
fn a_torsion_component_in_a_commitment_has_no_effect() {
    let (keys, messages) = (create_keys(), BTreeMap::from([(1, "message")]));
    let expected = (create_signer(&keys, &[1, 2], |_| {}).unwrap()).sign_messages(&messages);
    for torsion_point in &EIGHT_TORSION[1..] {
        for point_index in 0..2 {
            let signer = create_signer(&keys, &[1, 2], |commitment| {
                let bytes = &mut commitment.points[1][point_index];
                let point = CompressedEdwardsY(*bytes).decompress().unwrap();
                *bytes = (point + torsion_point).compress().0;
            });
            assert_eq!(signer.unwrap().sign_messages(&messages), expected);
        }
    }
}

#[test]
fn a_commitment_of_small_order_or_off_the_curve_is_refused() {
    let keys = create_keys();
    let small_order_cases =
        EIGHT_TORSION.map(|point| (point.compress().0, GroupError::InvalidIdentityElement));
    // No curve point has y = 2.
    let off_curve_case = (Scalar::from(2u8).to_bytes(), GroupError::MalformedElement);
    for (bytes, expected) in small_order_cases.into_iter().chain([off_curve_case]) {
        for point_index in 0..2 {
            let signer = create_signer(&keys, &[1, 2], |commitment| {
                commitment.points[1][point_index] = bytes
            });
            assert_eq!(signer.err(), Some(expected.into()));
        }
    }
}

#[test]
fn a_signer_needs_two_other_members_with_as_many_nonces() {
    let (keys, expected) = (create_keys(), Some(Error::IncorrectNumberOfCommitments));
    for peers in [&[1][..], &[1, 1], &[0, 1], &[0, 1, 2], &[1, 2, 3]] {
        assert_eq!(create_signer(&keys, peers, |_| {}).err(), expected);
    }
    let signer = create_signer(&keys, &[1, 2], |commitment| commitment.points.truncate(1));
    assert_eq!(signer.err(), expected);
}
