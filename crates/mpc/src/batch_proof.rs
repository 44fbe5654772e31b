//! A dealer's sharing of many *entries* of three values, with one proof that all are in `0..2^34`.
//!
//! A value is shared as eleven octal digits and a top bit. An entry also has a *flag*, a bit that an honest
//! dealer sets if a value is out of range. Its digits stay valid, so one such entry does not fail the others.
//!
//! Let `P_j` be the polynomial whose roots are the valid values of digit `d_j`, and `s_j` a random sharing.
//! For hashed weights `w_j`, the dealer shares the coefficients of
//!
//! ```text
//! G(X) = sum(w_j * P_j(d_j + s_j * X))
//! ```
//!
//! except the constant one, which is zero for valid digits. At a hashed `point`, the members open each
//! *masked digit* `d_j + s_j * point`. These give the right-hand side, the proof's public *value*, which
//! must equal their sharing of `G(point)`. `docs/internals/inputs.md` has the privacy and soundness argument.

use std::array;
use std::ops::Range;

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::degree_proof::{self, BLINDING_COUNT, DegreeProof};
use crate::extension_field::Fp2;
use crate::field::{Fp, SmallSum, count_encoded_bytes, decode_elements, encode_elements};
use crate::secret_buffer::SecretBuffer;
use crate::seeded_sharing::{self, MEMBER_SEED_COUNT, SEED_COUNT, Seed, list_seed_indexes};
use crate::shamir::{self, QUORUM_SIZE};
use crate::simd::{update_each, vectorize};

/// The number of values in an entry.
pub const VALUE_COUNT: usize = 3;
/// The largest valid value.
pub const MAX_VALUE: u64 = (2 << (DIGIT_BIT_COUNT * OCTAL_DIGIT_COUNT)) - 1;
/// The most entries of one proof. It keeps the sums of [`compute_coefficients`] from overflowing.
pub const MAX_ENTRY_COUNT: usize = 256;
/// The length of the corrections of the coefficients of `G`.
pub const COEFFICIENTS_LENGTH: usize = count_encoded_bytes(2 * RADIX);

const DIGIT_BIT_COUNT: usize = 3;
/// The number of values of an octal digit, and so the degree of `G`.
const RADIX: usize = 1 << DIGIT_BIT_COUNT;
/// The digits of a value below its top bit.
const OCTAL_DIGIT_COUNT: usize = 11;
/// Zero digits pad the octal digits and the bits to multiples of this, so that every loop is whole vectors.
const LANE_COUNT: usize = 8;

/// An element of the extension field, or a member's share of one.
pub type ProofValue = [Fp; 2];

/// The indexes of a proof's random sharings. Digit `k` of value `v` of entry `e` is at
/// `(3 * k + v) * entry_count + e`. The top bits follow in the same order, and then the flags.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Layout {
    pub entry_count: usize,
}

impl Layout {
    const fn count_octal_digits(self) -> usize {
        (OCTAL_DIGIT_COUNT * VALUE_COUNT * self.entry_count).next_multiple_of(LANE_COUNT)
    }

    pub const fn count_digits(self) -> usize {
        let bit_count = (VALUE_COUNT + 1) * self.entry_count;
        self.count_octal_digits() + bit_count.next_multiple_of(LANE_COUNT)
    }

    /// Digit `index` of every value, from the least significant.
    fn locate_octal_digits(self, index: usize) -> Range<usize> {
        let value_count = VALUE_COUNT * self.entry_count;
        index * value_count..(index + 1) * value_count
    }

    /// The top bits and the flags.
    fn locate_bits(self) -> Range<usize> {
        let start = self.count_octal_digits();
        start..start + (VALUE_COUNT + 1) * self.entry_count
    }

    /// The first coordinate of every slope, and then the second.
    pub fn locate_slopes(self) -> Range<usize> {
        self.count_digits()..3 * self.count_digits()
    }

    /// The coefficients of `G`, from the linear one up.
    pub fn locate_coefficients(self) -> Range<usize> {
        3 * self.count_digits()..3 * self.count_digits() + 2 * RADIX
    }

    /// The last sharings blind the degree proof.
    pub fn count_sharings(self) -> usize {
        self.locate_coefficients().end + BLINDING_COUNT
    }
}

/// Returns the length of the corrections of the digits of `entry_count` entries.
pub const fn get_digits_length(entry_count: usize) -> usize {
    count_encoded_bytes(Layout { entry_count }.count_digits())
}

/// The dealer's side of one proof. No branch or address depends on a value.
pub struct Prover {
    layout: Layout,
    digits: SecretBuffer<Fp>,
    secrets: SecretBuffer<Fp>,
}

impl Prover {
    /// `seeds` must be fresh, and `context` must be a hash of all that determines each member's seeds.
    ///
    /// # Panics
    /// If there are more than [`MAX_ENTRY_COUNT`] `entries`.
    pub fn new(
        entries: &[[u64; VALUE_COUNT]],
        seeds: &[Seed; SEED_COUNT],
        context: &[u8; 32],
    ) -> Self {
        let entry_count = entries.len();
        assert!(
            entry_count <= MAX_ENTRY_COUNT,
            "entry_count is {entry_count}"
        );
        let layout = Layout { entry_count };
        let mut secrets = SecretBuffer::new(layout.count_sharings());
        seeded_sharing::write_secrets(seeds, context, &mut secrets);
        Self {
            layout,
            digits: split_entries(entries),
            secrets,
        }
    }

    /// Returns the differences between the digits and the secrets of their random sharings.
    pub fn encode_digit_corrections(&self) -> Bytes {
        let mut corrections = self.digits.to_vec();
        let secrets = &self.secrets[..corrections.len()];
        update_each(&mut corrections, secrets, |digit, secret| digit - secret);
        encode_elements(&corrections)
    }

    /// Returns the corrections of the coefficients. `digit_hash` must be a hash of the context and of
    /// [`Self::encode_digit_corrections`]. A second result for another hash would reveal the digits.
    pub fn encode_coefficient_corrections(self, digit_hash: &[u8; 32]) -> Bytes {
        let (digit_count, octal_count) = (self.digits.len(), self.layout.count_octal_digits());
        let mut products = expand_weights(digit_hash, digit_count);
        let slopes = &self.secrets[self.layout.locate_slopes()];
        let terms = Terms::select(&self.digits, slopes, &mut products, 0..octal_count);
        let mut corrections = compute_coefficients::<RADIX>(terms);
        let terms = Terms::select(
            &self.digits,
            slopes,
            &mut products,
            octal_count..digit_count,
        );
        let bit_coefficients = compute_coefficients::<2>(terms);
        let corrections = corrections.as_flattened_mut();
        for (sum, coefficient) in corrections.iter_mut().zip(bit_coefficients.as_flattened()) {
            *sum += *coefficient;
        }
        let secrets = &self.secrets[self.layout.locate_coefficients()];
        for (coefficient, secret) in corrections.iter_mut().zip(secrets) {
            *coefficient -= *secret;
        }
        encode_elements(corrections)
    }
}

/// Returns the proof that [`RandomShares::is_consistent`] checks. A dealer needs it if it could have given
/// the members of one set different seeds.
pub fn prove_consistency(
    entry_count: usize,
    seeds: &[Seed; SEED_COUNT],
    context: &[u8; 32],
) -> DegreeProof {
    degree_proof::interpolate_combinations(array::from_fn(|member| {
        let seeds = zeroize::Zeroizing::new(list_seed_indexes(member).map(|index| seeds[index]));
        RandomShares::expand(entry_count, member, &seeds, context).combine_shares(context)
    }))
}

/// What the dealer publishes.
pub struct PublicProof<'a> {
    digit_corrections: &'a [u8],
    digit_hash: [u8; 32],
    coefficient_corrections: &'a [u8],
    hash: [u8; 32],
}

/// Returns a hash of all that `digit_hash` covers and of the rest of the proof. It gives the point.
pub fn hash_proof(digit_hash: &[u8; 32], coefficient_corrections: &[u8]) -> [u8; 32] {
    (Sha256::new_with_prefix(digit_hash).chain_update(coefficient_corrections))
        .finalize()
        .into()
}

impl<'a> PublicProof<'a> {
    /// `digit_hash` is as for [`Prover::encode_coefficient_corrections`]. The member must compute it itself.
    pub fn new(
        digit_corrections: &'a [u8],
        digit_hash: [u8; 32],
        coefficient_corrections: &'a [u8],
    ) -> Self {
        Self {
            digit_corrections,
            digit_hash,
            coefficient_corrections,
            hash: hash_proof(&digit_hash, coefficient_corrections),
        }
    }

    /// Returns the result of [`hash_proof`].
    pub fn get_hash(&self) -> [u8; 32] {
        self.hash
    }
}

/// One member's shares of the random sharings of a proof.
#[derive(Clone)]
pub struct RandomShares {
    pub(crate) layout: Layout,
    pub(crate) shares: SecretBuffer<Fp>,
}

impl RandomShares {
    /// The `seeds` of `member` are in the order of [`list_seed_indexes`].
    pub fn expand(
        entry_count: usize,
        member: usize,
        seeds: &[Seed; MEMBER_SEED_COUNT],
        context: &[u8; 32],
    ) -> Self {
        let layout = Layout { entry_count };
        let mut shares = SecretBuffer::new(layout.count_sharings());
        seeded_sharing::write_shares(member, seeds, context, &mut shares);
        Self { layout, shares }
    }

    /// Returns whether the shares of `member` match `proof`. Those of all members for which they do lie
    /// on polynomials of degree 2, so any three of these members open the same values.
    pub fn is_consistent(&self, member: usize, context: &[u8; 32], proof: &DegreeProof) -> bool {
        self.combine_shares(context) == proof.map(|polynomial| polynomial.get_share(member))
    }

    fn combine_shares(&self, context: &[u8; 32]) -> [Fp; BLINDING_COUNT] {
        let (shares, blinding) =
            (self.shares.split_last_chunk()).expect("a layout ends with the blinding values");
        degree_proof::combine_shares(shares, blinding, context)
    }

    /// Returns the member's shares of the entries and of their check, or `None` unless the corrections
    /// have their lengths and canonical encodings.
    pub fn apply_proof(mut self, proof: &PublicProof) -> Option<(EntryShares, ProofCheck)> {
        let (layout, digit_count) = (self.layout, self.layout.count_digits());
        for (range, bytes) in [
            (0..digit_count, proof.digit_corrections),
            (layout.locate_coefficients(), proof.coefficient_corrections),
        ] {
            let corrections = decode_elements(bytes).ok()?;
            if corrections.len() != range.len() {
                return None;
            }
            update_each(&mut self.shares[range], &corrections, |a, b| a + b);
        }
        let digits = &self.shares[..digit_count];
        let point = Fp2::from_hash(&proof.hash.into());
        let coefficients = Fp2::read_all(&self.shares[layout.locate_coefficients()]);
        let check = ProofCheck {
            layout,
            digit_hash: proof.digit_hash,
            masked_digits: mask_digits(digits, &self.shares[layout.locate_slopes()], point),
            claim: (coefficients.rev())
                .fold(Fp2::ZERO, |sum, coefficient| (sum + coefficient) * point)
                .into(),
        };
        Some((EntryShares(join_digits(layout, digits)), check))
    }
}

/// One member's shares of a proof's entries.
pub struct EntryShares(SecretBuffer<Fp>);

impl EntryShares {
    /// Returns the shares of the values of entry `index`, and of its flag.
    #[inline]
    pub fn get_entry(&self, index: usize) -> ([Fp; VALUE_COUNT], Fp) {
        let entry_count = self.0.len() / (VALUE_COUNT + 1);
        let get_share = |column: usize| self.0[column * entry_count + index];
        (array::from_fn(get_share), get_share(VALUE_COUNT))
    }
}

/// One member's part in the check of a proof. It depends on nothing but the proof, so any number of
/// evaluations can open it.
pub struct ProofCheck {
    layout: Layout,
    digit_hash: [u8; 32],
    /// Shares of the first coordinates, and then of the second. Any member may see them.
    masked_digits: Vec<Fp>,
    /// A share of `G(point)`.
    claim: zeroize::Zeroizing<Fp2>,
}

impl ProofCheck {
    /// Returns this member's shares of the masked digits.
    pub fn encode_masked_digits(&self) -> Bytes {
        encode_elements(&self.masked_digits)
    }

    /// Opens the masked digits from the shares of `member` and of two `peers`, and returns the proof's
    /// value, or `None` if a peer's shares are malformed.
    pub fn compute_value(
        &self,
        member: usize,
        peers: [(usize, &[u8]); QUORUM_SIZE - 1],
    ) -> Option<ProofValue> {
        let values = shamir::open_shares((member, &self.masked_digits), peers)?;
        let (digit_count, octal_count) =
            (self.layout.count_digits(), self.layout.count_octal_digits());
        let weights = expand_weights(&self.digit_hash, digit_count);
        let select_terms = |range: Range<usize>| {
            [&values[..], &weights].map(|elements| select_coordinates(elements, range.clone()))
        };
        let octal_sum = sum_weighted::<RADIX>(select_terms(0..octal_count));
        let bit_sum = sum_weighted::<2>(select_terms(octal_count..digit_count));
        Some((octal_sum + bit_sum).0)
    }

    /// Returns this member's share of an error that is zero if the proof with `value` holds.
    pub fn get_error_share(&self, value: ProofValue) -> ProofValue {
        (*self.claim - Fp2(value)).0
    }
}

/// Returns both coordinates of the elements in `range`, of which `elements` has all first coordinates first.
fn select_coordinates(elements: &[Fp], range: Range<usize>) -> [&[Fp]; 2] {
    let (first, second) = elements.split_at(elements.len() / 2);
    [&first[range.clone()], &second[range]]
}

fn expand_weights(digit_hash: &[u8; 32], digit_count: usize) -> SecretBuffer<Fp> {
    let mut weights = SecretBuffer::new(2 * digit_count);
    seeded_sharing::write_public_elements(digit_hash, &mut weights);
    weights
}

fn split_entries(entries: &[[u64; VALUE_COUNT]]) -> SecretBuffer<Fp> {
    let entry_count = entries.len();
    let layout = Layout { entry_count };
    let mut digits = SecretBuffer::new(layout.count_digits());
    let mut values = SecretBuffer::new(VALUE_COUNT * entry_count);
    let (top_bits, flags) = digits[layout.locate_bits()].split_at_mut(values.len());
    for (index, (entry, flag)) in entries.iter().zip(flags).enumerate() {
        let excess = entry.iter().fold(0, |bits, value| bits | value) & !MAX_VALUE;
        *flag = Fp::new((excess | excess.wrapping_neg()) >> 63);
        for (column, value) in entry.iter().enumerate() {
            values[column * entry_count + index] = value & MAX_VALUE;
        }
    }
    let get_digit = |index: usize| {
        move |_, value: u64| Fp::new(value >> (DIGIT_BIT_COUNT * index) & (RADIX as u64 - 1))
    };
    update_each(top_bits, &values, get_digit(OCTAL_DIGIT_COUNT));
    for index in 0..OCTAL_DIGIT_COUNT {
        let range = layout.locate_octal_digits(index);
        update_each(&mut digits[range], &values, get_digit(index));
    }
    digits
}

/// Returns the values, in the order of the top bits, and then the flags.
fn join_digits(layout: Layout, digits: &[Fp]) -> SecretBuffer<Fp> {
    let mut entries = SecretBuffer::new(layout.locate_bits().len());
    entries.copy_from_slice(&digits[layout.locate_bits()]);
    vectorize(
        #[inline(always)]
        || {
            for index in (0..OCTAL_DIGIT_COUNT).rev() {
                let digits = &digits[layout.locate_octal_digits(index)];
                for (value, digit) in entries.iter_mut().zip(digits) {
                    *value = value.shift_left(DIGIT_BIT_COUNT) + *digit;
                }
            }
        },
    );
    entries
}

fn mask_digits(digits: &[Fp], slopes: &[Fp], point: Fp2) -> Vec<Fp> {
    let count = digits.len();
    let mut masked_digits = vec![Fp::ZERO; 2 * count];
    let (first, second) = masked_digits.split_at_mut(count);
    let slopes = zip_coordinates(select_coordinates(slopes, 0..count));
    vectorize(
        #[inline(always)]
        || {
            let lines = digits.iter().zip(slopes);
            for ((first, second), (digit, slope)) in first.iter_mut().zip(second).zip(lines) {
                [*first, *second] = (slope.multiply_limbs(point) + *digit).0;
            }
        },
    );
    masked_digits
}

#[inline(always)]
fn zip_coordinates([first, second]: [&[Fp]; 2]) -> impl Iterator<Item = Fp2> {
    (first.iter().zip(second)).map(|(first, second)| Fp2([*first, *second]))
}

/// Digits with one polynomial `P`, with the coordinates of their slopes.
struct Terms<'a> {
    digits: &'a [Fp],
    slopes: [&'a [Fp]; 2],
    /// Each digit's weight, times a power of its slope.
    products: [&'a mut [Fp]; 2],
}

impl<'a> Terms<'a> {
    fn select(
        digits: &'a [Fp],
        slopes: &'a [Fp],
        products: &'a mut [Fp],
        range: Range<usize>,
    ) -> Self {
        let (real, imaginary) = products.split_at_mut(digits.len());
        Self {
            digits: &digits[range.clone()],
            slopes: select_coordinates(slopes, range.clone()),
            products: [&mut real[range.clone()], &mut imaginary[range]],
        }
    }
}

/// For the polynomial `P` with the roots `0..DEGREE`, entry `k` has coefficient `k + 1` of each
/// `P(digit + X)`: 16 bits at the offset `16 * (digit % 4)` of word `digit / 4`.
const fn tabulate_coefficients<const DEGREE: usize>() -> [[u64; 2]; DEGREE] {
    let (mut table, mut digit) = ([[0; 2]; DEGREE], 0);
    while digit < DEGREE {
        let (mut coefficients, mut root) = ([0i16; RADIX + 1], 0);
        coefficients[0] = 1;
        while root < DEGREE {
            let (constant, mut degree) = (digit as i16 - root as i16, DEGREE);
            while degree > 0 {
                coefficients[degree] = coefficients[degree] * constant + coefficients[degree - 1];
                degree -= 1;
            }
            coefficients[0] *= constant;
            root += 1;
        }
        let mut degree = 0;
        while degree < DEGREE {
            let bits = coefficients[degree + 1].cast_unsigned() as u64;
            table[degree][digit / 4] |= bits << (16 * (digit % 4));
            degree += 1;
        }
        digit += 1;
    }
    table
}

/// Returns the coefficients of the part of `G` from `terms`, whose digits are below `DEGREE`.
fn compute_coefficients<const DEGREE: usize>(terms: Terms) -> [[Fp; 2]; DEGREE] {
    let Terms {
        digits,
        slopes,
        products: [real, imaginary],
    } = terms;
    const { tabulate_coefficients::<DEGREE>() }.map(|words| {
        vectorize(
            #[inline(always)]
            || compute_next_coefficient(words, digits, slopes, real, imaginary),
        )
    })
}

/// Multiplies the products with the coordinates `real` and `imaginary` by their slopes, and returns their
/// sum with each digit's factor from `words`.
#[inline(always)]
fn compute_next_coefficient(
    [low_word, high_word]: [u64; 2],
    digits: &[Fp],
    slopes: [&[Fp]; 2],
    real: &mut [Fp],
    imaginary: &mut [Fp],
) -> [Fp; 2] {
    let mut sums = [SmallSum::default(); 2];
    let lines = digits.iter().zip(zip_coordinates(slopes));
    for ((real, imaginary), (digit, slope)) in real.iter_mut().zip(imaginary).zip(lines) {
        let product = Fp2([*real, *imaginary]).multiply_limbs(slope).0;
        let word = low_word ^ (low_word ^ high_word) & (digit.value() >> 2).wrapping_neg();
        let factor = i32::from((word >> ((digit.value() & 3) << 4)) as i16);
        sums[0].add_product(product[0].value(), factor);
        sums[1].add_product(product[1].value(), factor);
        [*real, *imaginary] = product;
    }
    [sums[0].reduce(), sums[1].reduce()]
}

/// Evaluates the polynomial with the roots `0..DEGREE`, where `DEGREE` is 2 or 8.
#[inline(always)]
fn evaluate_polynomial<const DEGREE: usize>(value: Fp2) -> Fp2 {
    if DEGREE == 2 {
        return value.multiply_limbs(value + -Fp::ONE);
    }
    // The roots `k` and `7 - k` give the factor `outer + k * (7 - k)`.
    let outer = value.multiply_limbs(value + -Fp::new(7));
    let low = outer.multiply_limbs(outer + Fp::new(6));
    low.multiply_limbs((outer + Fp::new(10)).multiply_limbs(outer + Fp::new(12)))
}

/// Returns the sum of each weight times the polynomial of `DEGREE` at its value.
fn sum_weighted<const DEGREE: usize>([values, weights]: [[&[Fp]; 2]; 2]) -> Fp2 {
    let sums = vectorize(
        #[inline(always)]
        || {
            let mut sums = [SmallSum::default(); 2];
            for (value, weight) in zip_coordinates(values).zip(zip_coordinates(weights)) {
                let [real, imaginary] = evaluate_polynomial::<DEGREE>(value)
                    .multiply_limbs(weight)
                    .0;
                sums[0].add_product(real.value(), 1);
                sums[1].add_product(imaginary.value(), 1);
            }
            sums
        },
    );
    Fp2(sums.map(SmallSum::reduce))
}
