//! The batch proof's completeness, soundness and privacy, under every instruction set.
#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::array;
use std::collections::HashSet;

use bulwark_mpc::batch_proof::{
    EntryShares, MAX_ENTRY_COUNT, MAX_VALUE, ProofCheck, ProofValue, Prover, PublicProof,
    RandomShares, VALUE_COUNT, prove_consistency,
};
use bulwark_mpc::field::{Fp, decode_elements, encode_elements};
use bulwark_mpc::seeded_sharing::{MEMBER_SEED_COUNT, SEED_COUNT, Seed, list_seed_indexes};
use bulwark_mpc::shamir::{MEMBER_COUNT, reconstruct};
use bulwark_mpc::testing::rank::{Span, find_hidden_seed, list_pairs, subtract_vectors};
use bulwark_mpc::testing::run_at_each_level;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CONTEXT: [u8; 32] = [5; 32];
const ZERO: ProofValue = [Fp::ZERO; 2];

#[derive(Clone)]
struct Proof {
    entry_count: usize,
    seeds: [Seed; SEED_COUNT],
    digits: Vec<Fp>,
    digit_hash: [u8; 32],
    coefficients: Vec<Fp>,
}

/// Reconstructs the secrets of the first three members' shares.
fn open_values(get_shares: impl FnMut(usize) -> Vec<Fp>) -> Vec<Fp> {
    let shares: [_; 3] = array::from_fn(get_shares);
    reconstruct(array::from_fn(|member| (member, &shares[member][..]))).unwrap()
}

fn list_masked_digits(check: &ProofCheck) -> Vec<Fp> {
    decode_elements(&check.encode_masked_digits()).unwrap()
}

impl Proof {
    fn new(entries: &[[u64; VALUE_COUNT]], seeds: [Seed; SEED_COUNT]) -> Self {
        let prover = Prover::new(entries, &seeds, &CONTEXT);
        let digits = prover.encode_digit_corrections();
        let digit_hash = blake3::keyed_hash(&CONTEXT, &digits).into();
        let coefficients = prover.encode_coefficient_corrections(&digit_hash);
        Self {
            entry_count: entries.len(),
            seeds,
            digits: decode_elements(&digits).unwrap(),
            digit_hash,
            coefficients: decode_elements(&coefficients).unwrap(),
        }
    }

    fn expand_shares(&self, member: usize) -> RandomShares {
        let seeds = list_seed_indexes(member).map(|index| self.seeds[index]);
        RandomShares::expand(self.entry_count, member, &seeds, &CONTEXT)
    }

    fn read_shares(&self, member: usize) -> (EntryShares, ProofCheck) {
        let [digits, coefficients] =
            [&self.digits, &self.coefficients].map(|part| encode_elements(part));
        let proof = PublicProof::new(&digits, self.digit_hash, &coefficients);
        self.expand_shares(member).apply_proof(&proof).unwrap()
    }

    /// Returns the values and the flag of each entry.
    fn open_entries(&self) -> Vec<Fp> {
        open_values(|member| {
            let (entries, _) = self.read_shares(member);
            let entries = (0..self.entry_count).map(|index| entries.get_entry(index));
            entries
                .flat_map(|(values, flag)| values.into_iter().chain([flag]))
                .collect()
        })
    }

    fn open_error(&self) -> Vec<Fp> {
        let checks: [_; MEMBER_COUNT] = array::from_fn(|member| self.read_shares(member).1);
        let [first, second] = [1, 3].map(|member| checks[member].encode_masked_digits());
        let value = checks[4]
            .compute_value(4, [(1, &first), (3, &second)])
            .unwrap();
        open_values(|member| checks[member].get_error_share(value).into())
    }

    /// Returns the constant coefficient of `G` for `digits`, which is the value at the point zero.
    fn compute_constant(&self, digits: &[(usize, Fp)]) -> ProofValue {
        // The secret of the shares `[s, s, x]` is `x`.
        let (_, check) = self.read_shares(0);
        let mut values = vec![Fp::ZERO; 2 * self.digits.len()];
        digits
            .iter()
            .for_each(|&(index, digit)| values[index] = digit);
        let peers = [
            (1, &check.encode_masked_digits()[..]),
            (2, &encode_elements(&values)[..]),
        ];
        check.compute_value(0, peers).unwrap()
    }
}

fn draw_entries(entry_count: usize, rng: &mut ChaCha8Rng) -> Vec<[u64; VALUE_COUNT]> {
    let mut draw_value = |_| match rng.random_range(0..12) {
        0 => rng.random(),
        1 => [0, MAX_VALUE, MAX_VALUE + 1, Fp::MODULUS, u64::MAX][rng.random_range(0..5)],
        2 => 1 << rng.random_range(0..64),
        _ => rng.random_range(0..=MAX_VALUE),
    };
    (0..entry_count)
        .map(|_| array::from_fn(&mut draw_value))
        .collect()
}

#[test]
fn proof_holds_and_flags_exactly_the_entries_out_of_range() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut batches = Vec::from_iter((1..=66).map(|entry_count| draw_entries(entry_count, rng)));
    // These have the largest coefficients, and so the largest unreduced sums.
    batches.extend([0, MAX_VALUE].map(|value| vec![[value; VALUE_COUNT]; MAX_ENTRY_COUNT]));
    for entries in batches {
        let proof = Proof::new(&entries, rng.random());
        assert_eq!(proof.open_error(), ZERO, "{} entries", entries.len());
        let expected = entries.iter().flat_map(|values| {
            let flag = values.iter().any(|&value| value > MAX_VALUE);
            (values.iter().map(|value| value & MAX_VALUE)).chain([flag.into()])
        });
        assert!(expected.eq(proof.open_entries().into_iter().map(Fp::value)));
    }
}

#[test]
fn digits_that_pass_give_values_up_to_the_maximum_and_flags_up_to_one() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for entry_count in [1, 3] {
        let proof = Proof::new(&vec![[0; VALUE_COUNT]; entry_count], rng.random());
        let mut maximums = vec![0; (VALUE_COUNT + 1) * entry_count];
        for index in 0..proof.digits.len() {
            let is_valid =
                |&digit: &i64| proof.compute_constant(&[(index, Fp::from_signed(digit))]) == ZERO;
            // The polynomial of a digit has no more roots than these.
            let roots = Vec::from_iter((-9..17).filter(is_valid));
            assert!(
                roots == [0, 1] || roots == [0, 1, 2, 3, 4, 5, 6, 7],
                "{roots:?}"
            );
            let mut changed_proof = proof.clone();
            changed_proof.digits[index] += Fp::ONE;
            for (maximum, unit) in maximums.iter_mut().zip(changed_proof.open_entries()) {
                *maximum += unit.value() * (roots.len() as u64 - 1);
            }
        }
        assert_eq!(
            maximums,
            [MAX_VALUE, MAX_VALUE, MAX_VALUE, 1].repeat(entry_count)
        );
    }
}

#[test]
fn every_digit_has_a_weight_of_its_own_under_every_hash() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let mut proof = Proof::new(&draw_entries(8, rng), rng.random());
    let (digit, mut constants) = (Fp::new(9), HashSet::from([Fp::ZERO]));
    for index in 0..proof.digits.len() {
        assert_eq!(
            proof
                .compute_constant(&[(index, digit)])
                .map(|part| constants.insert(part)),
            [true; 2]
        );
    }
    for index in 0..proof.digit_hash.len() {
        proof.digit_hash[index] ^= 0x80;
        // A change of the counter's lowest byte only shifts the stream.
        let is_new = proof
            .compute_constant(&[(0, digit), (1, digit)])
            .map(|part| constants.insert(part));
        assert_eq!(is_new, [true; 2]);
    }
}

#[test]
fn proof_fails_after_a_change_to_any_correction_even_under_the_same_weights() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let proof = Proof::new(&draw_entries(2, rng), rng.random());
    let masked_digits = list_masked_digits(&proof.read_shares(0).1);
    for index in 0..proof.digits.len() + proof.coefficients.len() {
        for change in [Fp::ONE, -Fp::ONE, Fp::random(rng)] {
            let mut changed = proof.clone();
            let mut corrections = changed.digits.iter_mut().chain(&mut changed.coefficients);
            *corrections.nth(index).unwrap() += change;
            assert_ne!(changed.open_error(), ZERO, "correction {index}");
            // A dealer that knew the point before a coefficient would solve for a zero error.
            let has_same_point =
                list_masked_digits(&changed.read_shares(0).1).last() == masked_digits.last();
            assert_eq!(has_same_point, index < proof.digits.len());
        }
    }
}

#[test]
fn corrections_of_another_length_or_encoding_are_refused() {
    let proof = Proof::new(&[[1; VALUE_COUNT]; 2], [[1; 16]; SEED_COUNT]);
    let parts = [&proof.digits, &proof.coefficients].map(|part| encode_elements(part).to_vec());
    let changes: [fn(&mut Vec<u8>); 5] = [
        |bytes| _ = bytes.pop(),
        |bytes| bytes.extend([0; 61]),
        |bytes| bytes.truncate(61),
        |bytes| bytes[..8].fill(0xff),
        |bytes| bytes.iter_mut().rev().take(8).for_each(|byte| *byte = 0xff),
    ];
    for (index, change) in changes.iter().flat_map(|change| [(0, change), (1, change)]) {
        let mut parts = parts.clone();
        change(&mut parts[index]);
        let public_proof = PublicProof::new(&parts[0], proof.digit_hash, &parts[1]);
        assert!(proof.expand_shares(0).apply_proof(&public_proof).is_none());
    }
}

#[test]
fn member_with_any_wrong_seed_fails_the_degree_proof() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let proof = Proof::new(&draw_entries(3, rng), rng.random());
    let degree_proof = prove_consistency(3, &proof.seeds, &CONTEXT);
    for member in 0..MEMBER_COUNT {
        assert!(
            proof
                .expand_shares(member)
                .is_consistent(member, &CONTEXT, &degree_proof)
        );
        for index in 0..MEMBER_SEED_COUNT {
            let mut changed = proof.clone();
            changed.seeds[list_seed_indexes(member)[index]][0] ^= 1;
            assert!(
                !changed
                    .expand_shares(member)
                    .is_consistent(member, &CONTEXT, &degree_proof)
            );
        }
    }
}

/// Returns whether the masks of the digits and of `G(point)` are independent of all that `pair` sees besides
/// the corrections: the degree proof, and every member's shares of the masked digits at each of `point_count`
/// points. With the corrections fixed, all these are affine in the stream of the seed that the pair lacks.
fn are_masks_hidden(pair: [usize; 2], point_count: u64) -> bool {
    let rng = &mut ChaCha8Rng::seed_from_u64(6);
    let mut proof = Proof::new(&draw_entries(2, rng), rng.random());
    let secret_count = proof.digits.len() + 2;
    let mut sample_values = |rng: &mut ChaCha8Rng| {
        proof.seeds[find_hidden_seed(pair)] = rng.random();
        let mut values = Proof::new(&[[0; VALUE_COUNT]; 2], proof.seeds).digits;
        values.extend(open_values(|member| {
            proof.read_shares(member).1.get_error_share(ZERO).into()
        }));
        values.extend(
            prove_consistency(2, &proof.seeds, &CONTEXT)
                .iter()
                .flat_map(|part| part.0),
        );
        for point_index in 0..point_count {
            let mut proof = proof.clone();
            proof.coefficients[0] += Fp::new(point_index);
            values.extend(
                (0..MEMBER_COUNT)
                    .flat_map(|member| list_masked_digits(&proof.read_shares(member).1)),
            );
        }
        values
    };
    let values = sample_values(rng);
    let span = Span::from_iter(
        (0..3 * secret_count + 20).map(|_| subtract_vectors(&sample_values(rng), &values)),
    );
    let mut effect = vec![Fp::ZERO; values.len()];
    effect[..secret_count].fill_with(|| Fp::random(rng));
    span.contains(&effect)
}

#[test]
fn no_pair_learns_a_digit_unless_the_proof_is_opened_at_two_points() {
    for pair in list_pairs(MEMBER_COUNT) {
        assert!(are_masks_hidden(pair, 1), "pair {pair:?}");
    }
    assert!(!are_masks_hidden([0, 3], 2));
}

#[test]
fn every_instruction_set_gives_the_same_proofs_and_shares() {
    let transcripts = run_at_each_level(|| {
        let rng = &mut ChaCha8Rng::seed_from_u64(7);
        let mut transcript = Vec::new();
        for entry_count in [1, 2, 3, 5, 8, 24, 65, MAX_ENTRY_COUNT] {
            let proof = Proof::new(&draw_entries(entry_count, rng), rng.random());
            assert_eq!(proof.open_error(), ZERO);
            transcript.extend(
                (0..MEMBER_COUNT).map(|member| list_masked_digits(&proof.read_shares(member).1)),
            );
            let degree_proof = prove_consistency(entry_count, &proof.seeds, &CONTEXT);
            transcript.extend(degree_proof.map(|polynomial| polynomial.0.to_vec()));
            transcript.extend([proof.open_entries(), proof.digits, proof.coefficients]);
        }
        transcript
    });
    assert!(
        transcripts
            .iter()
            .all(|transcript| *transcript == transcripts[0])
    );
}
