//! A dealer's proof that its sharings have degree 2, which each member checks alone.
//!
//! The dealer also shares two random *blinding* values. For each, it publishes the polynomial of that
//! sharing plus a hashed combination of the others. Members whose shares lie on both polynomials
//! have consistent shares, so every three of them define the same secrets, in every lease.

use std::array;

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::field::{ELEMENT_LENGTH, Fp, count_encoded_bytes, decode_elements, encode_elements};
use crate::shamir::{self, MEMBER_COUNT, Polynomial, QUORUM_SIZE};

/// The number of combinations. A dealer can try hashes offline, so one would be too few.
pub const BLINDING_COUNT: usize = 2;

/// One member's shares of the blinding values.
pub type BlindingShares = [Fp; BLINDING_COUNT];
/// The polynomial of each combination.
pub type DegreeProof = [Polynomial; BLINDING_COUNT];

/// The length of an encoded proof.
pub const PROOF_LENGTH: usize = count_encoded_bytes(BLINDING_COUNT * QUORUM_SIZE);

/// Encodes `proof` in [`PROOF_LENGTH`] bytes.
pub fn encode_proof(proof: &DegreeProof) -> bytes::Bytes {
    encode_elements(proof.map(|polynomial| polynomial.0).as_flattened())
}

/// Decodes the result of [`encode_proof`], and refuses all other bytes.
pub fn decode_proof(bytes: &[u8; PROOF_LENGTH]) -> Option<DegreeProof> {
    let elements = decode_elements(bytes).ok()?;
    Some(array::from_fn(|index| {
        Polynomial(elements.as_chunks().0[index])
    }))
}

/// Returns each member's shares of new blinding values. They serve one proof only.
pub fn draw_blinding(rng: &mut impl CryptoRng) -> Zeroizing<[BlindingShares; MEMBER_COUNT]> {
    let sharings = Zeroizing::new(
        [(); BLINDING_COUNT]
            .map(|()| shamir::share(Fp::random(rng), [Fp::random(rng), Fp::random(rng)])),
    );
    Zeroizing::new(array::from_fn(|member| {
        sharings.map(|shares| shares[member])
    }))
}

/// Returns the proof of each member's `shares`. `context` must be a hash of all that determines
/// them and `blinding`.
pub fn prove_degree(
    shares: [&[Fp]; MEMBER_COUNT],
    blinding: &[BlindingShares; MEMBER_COUNT],
    context: &[u8; 32],
) -> DegreeProof {
    interpolate_combinations(array::from_fn(|member| {
        combine_shares(shares[member], &blinding[member], context)
    }))
}

/// Returns the proof on which the first three members' `combinations` lie.
pub(crate) fn interpolate_combinations(
    combinations: [[Fp; BLINDING_COUNT]; QUORUM_SIZE],
) -> DegreeProof {
    array::from_fn(|index| {
        Polynomial::interpolate(array::from_fn(|member| {
            (member, combinations[member][index])
        }))
        .expect("the members are distinct")
    })
}

/// Returns whether the `shares` and the `blinding` of `member` match `proof`.
pub fn is_valid_share(
    member: usize,
    shares: &[Fp],
    blinding: &BlindingShares,
    context: &[u8; 32],
    proof: &DegreeProof,
) -> bool {
    combine_shares(shares, blinding, context)
        == proof.map(|polynomial| polynomial.get_share(member))
}

pub(crate) fn combine_shares(
    shares: &[Fp],
    blinding: &BlindingShares,
    context: &[u8; 32],
) -> [Fp; BLINDING_COUNT] {
    let mut words = vec![[[0; ELEMENT_LENGTH]; BLINDING_COUNT]; shares.len()];
    (blake3::Hasher::new_keyed(context).update(b"bulwark degree proof coefficients v1"))
        .finalize_xof()
        .fill(words.as_flattened_mut().as_flattened_mut());
    array::from_fn(|index| {
        let terms = (shares.iter().zip(&words))
            .map(|(share, words)| *share * Fp::from_random_bytes(words[index]));
        blinding[index] + terms.sum()
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::shamir::get_member_point;
    use crate::testing::rank::{Span, list_pairs, share_hidden_one, subtract_vectors};
    use crate::testing::share_inputs;

    const CONTEXT: [u8; 32] = [1; 32];

    fn prove_shares(
        shares: &[Vec<Fp>; MEMBER_COUNT],
        blinding: &[BlindingShares; MEMBER_COUNT],
        context: &[u8; 32],
    ) -> DegreeProof {
        prove_degree(shares.each_ref().map(Vec::as_slice), blinding, context)
    }

    #[test]
    fn errors_that_cancel_in_one_context_fail_in_another() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut shares, mut blinding) = (share_inputs(&[Fp::ONE; 4], rng), draw_blinding(rng));
        let list_valid_members =
            |shares: &[Vec<Fp>; 5], blinding: &[BlindingShares; 5], context| {
                let proof = prove_shares(shares, blinding, context);
                Vec::from_iter((0..MEMBER_COUNT).filter(|&member| {
                    is_valid_share(member, &shares[member], &blinding[member], context, &proof)
                }))
            };
        assert_eq!(
            list_valid_members(&shares, &blinding, &CONTEXT),
            [0, 1, 2, 3, 4]
        );
        shares[3][2] += Fp::ONE;
        let errors = combine_shares(&[0, 0, 1].map(Fp::new), &[Fp::ZERO; 2], &CONTEXT);
        assert_ne!(errors[0], errors[1]);
        for (index, error) in errors.into_iter().enumerate() {
            assert_eq!(
                list_valid_members(&shares, &blinding, &CONTEXT),
                [0, 1, 2, 4]
            );
            blinding[3][index] -= error;
        }
        assert_eq!(
            list_valid_members(&shares, &blinding, &CONTEXT),
            [0, 1, 2, 3, 4]
        );
        assert_eq!(
            list_valid_members(&shares, &blinding, &[2; 32]),
            [0, 1, 2, 4]
        );
    }

    #[test]
    fn both_blinding_values_span_the_effect_of_the_secrets_for_every_pair() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let (shares, blinding) = (share_inputs(&[Fp::ONE; 4], rng), draw_blinding(rng));
        let get_view = |shares: &_, blinding: &_| {
            (prove_shares(shares, blinding, &CONTEXT).map(|polynomial| polynomial.0)).concat()
        };
        let view = get_view(&shares, &blinding);
        for pair in list_pairs(MEMBER_COUNT) {
            let hidden_one =
                share_hidden_one(array::from_fn(get_member_point), pair.map(get_member_point));
            let changes = [(); 4].map(|()| Fp::random(rng));
            let other_shares = array::from_fn(|member| {
                Vec::from_iter(
                    (shares[member].iter().zip(changes))
                        .map(|(share, change)| *share + change * hidden_one[member]),
                )
            });
            let effect = subtract_vectors(&get_view(&other_shares, &blinding), &view);
            let columns = [0, 1].map(|index| {
                let mut other_blinding = *blinding;
                for (shares, change) in other_blinding.iter_mut().zip(hidden_one) {
                    shares[index] += change;
                }
                subtract_vectors(&get_view(&shares, &other_blinding), &view)
            });
            assert!(Span::from_iter(columns.clone()).contains(&effect));
            assert!(
                (columns.into_iter()).all(|column| !Span::from_iter([column]).contains(&effect))
            );
        }
    }
}
