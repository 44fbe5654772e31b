//! Field arithmetic on vectors of eight words with AVX-512, for kernels that the compiler does not find.
//!
//! A word stands for its residue. Each function states the bounds of its words, and none wraps within them.
//! All must be inlined into a function that [`kernel!`] has compiled for AVX-512.

use std::arch::x86_64::*;

use fearless_simd::{Avx512, SimdBase, SimdFrom, SimdInto, kernel, u64x8};

use super::{Constant, Fp, P};

pub(crate) type Vector = u64x8<Avx512>;
pub(crate) const LANE_COUNT: usize = 8;

kernel!(
    /// Multiplies the low 32 bits of each pair of words.
    #[inline(always)]
    fn multiply_32(token: Avx512, left: Vector, right: Vector) -> Vector {
        _mm512_mul_epu32(left.into(), right.into()).simd_into(token)
    }
);

kernel!(
    /// Adds to `sum` the low 52 bits of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    fn add_low_52(token: Avx512, sum: Vector, left: Vector, right: Vector) -> Vector {
        _mm512_madd52lo_epu64(sum.into(), left.into(), right.into()).simd_into(token)
    }
);

kernel!(
    /// Like [`add_low_52`], with the high 52 bits of the product.
    #[inline(always)]
    fn add_high_52(token: Avx512, sum: Vector, left: Vector, right: Vector) -> Vector {
        _mm512_madd52hi_epu64(sum.into(), left.into(), right.into()).simd_into(token)
    }
);

#[inline(always)]
pub(crate) fn load_vector(token: Avx512, elements: &[Fp; LANE_COUNT]) -> Vector {
    u64x8::from_fn(token, |lane| elements[lane].0)
}

/// Returns words of at most `p + 7`.
#[inline(always)]
pub(crate) fn fold_vector(words: Vector) -> Vector {
    (words & P) + (words >> 61)
}

/// Reduces any `words`.
#[inline(always)]
pub(crate) fn reduce_vector(words: Vector) -> [Fp; LANE_COUNT] {
    Fp::reduce_lanes(fold_vector(words))
}

/// Returns `words * 2^bit_count`, below `2^61 + 2^(3 + bit_count)`.
#[inline(always)]
fn shift_vector(words: Vector, bit_count: u32) -> Vector {
    (words << bit_count & P) + (words >> (61 - bit_count))
}

/// [`super::sum_products`], with the same bounds.
#[inline(always)]
pub(crate) fn sum_vector_products<const N: usize>(pairs: [(Vector, Vector); N]) -> Vector {
    const { assert!(N <= 3) };
    let token = pairs[0].0.simd;
    let [mut high, mut middle, mut low] = [u64x8::splat(token, 0); 3];
    for (left, right) in pairs {
        let (left_high, left_low) = (left >> 31, left & 0x7fff_ffff);
        let (right_high, right_low) = (right >> 31, right & 0x7fff_ffff);
        high += multiply_32(token, left_high, right_high);
        middle +=
            multiply_32(token, left_high, right_low) + multiply_32(token, left_low, right_high);
        low += multiply_32(token, left_low, right_low);
    }
    let low = if N == 1 { low } else { fold_vector(low) };
    high + high + shift_vector(middle, 31) + low
}

impl Constant {
    /// [`Self::multiply_word`] of each of `words`.
    #[inline(always)]
    pub fn multiply_vector(self, words: Vector) -> Vector {
        let (token, [first, second]) = (words.simd, self.limbs);
        let splat = |limb: u32| u64x8::splat(token, limb.into());
        let low = multiply_32(token, words, splat(first[0]))
            + multiply_32(token, words >> 32, splat(second[0]));
        let high = multiply_32(token, words, splat(first[1]))
            + multiply_32(token, words >> 32, splat(second[1]));
        low + shift_vector(high, 30)
    }
}

/// A factor whose magnitude is below `2^40`.
#[derive(Clone, Copy)]
pub(crate) struct SmallFactor {
    magnitude: u64,
    /// All ones for a negative factor: the complement of 61 bits is their negation.
    sign_bits: u64,
}

impl SmallFactor {
    pub fn new(factor: Fp) -> Option<Self> {
        let magnitude = factor.0.min(P - factor.0);
        (magnitude < 1 << 40).then_some(Self {
            magnitude,
            sign_bits: if magnitude == factor.0 { 0 } else { u64::MAX },
        })
    }
}

/// Returns the sum of the low 61 bits of each of at most 16 `words` times its factor, below `2p`.
#[inline(always)]
pub(crate) fn sum_small_products(words: &[Vector], factors: &[SmallFactor]) -> Vector {
    let token = words[0].simd;
    // The sum is `low + (carry + high) * 2^52`.
    let [mut low, mut carry, mut high] = [u64x8::splat(token, 0); 3];
    for (&words, factor) in words.iter().zip(factors) {
        let (value, magnitude) = (
            (words ^ factor.sign_bits) & P,
            u64x8::splat(token, factor.magnitude),
        );
        low = add_low_52(token, low, value, magnitude);
        carry = add_high_52(token, carry, value, magnitude);
        high = add_low_52(token, high, value >> 52, magnitude);
    }
    low + shift_vector(carry + high, 52)
}

/// The value `low + (high mod 2^52) * 2^9`, with `low` below 520. A product in this form needs no reduction.
#[derive(Clone, Copy)]
struct Limbs {
    low: Vector,
    high: Vector,
}

impl Limbs {
    /// Adds `left * right * 2^18` to `low + high * 2^9`, which are below `2^20` and `2^54`.
    #[inline(always)]
    fn finish_product(low: Vector, high: Vector, left: Vector, right: Vector) -> Self {
        let token = low.simd;
        let (zero, radix) = (u64x8::splat(token, 0), u64x8::splat(token, 1 << 9));
        let product = add_low_52(token, zero, left, right);
        let high = add_high_52(token, high, left, right);
        let low = add_high_52(token, low, product, radix);
        let high = add_low_52(token, high, product, radix) + (low >> 9);
        Self {
            low: (low & 511) + (high >> 52),
            high,
        }
    }

    #[inline(always)]
    fn square(self) -> Self {
        let (token, twice_low) = (self.low.simd, self.low + self.low);
        let low = add_high_52(
            token,
            multiply_32(token, self.low, self.low),
            self.high,
            twice_low,
        );
        let high = add_low_52(token, u64x8::splat(token, 0), self.high, twice_low);
        Self::finish_product(low, high, self.high, self.high)
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let token = self.low.simd;
        let (mut low, mut high) = (
            multiply_32(token, self.low, other.low),
            u64x8::splat(token, 0),
        );
        for (left, right) in [(self.high, other.low), (self.low, other.high)] {
            low = add_high_52(token, low, left, right);
            high = add_low_52(token, high, left, right);
        }
        Self::finish_product(low, high, self.high, other.high)
    }
}

/// Enough independent vectors to hide the latency of a product, and few enough for the 32 registers.
const POWER_WIDTH: usize = 11;
type Powers = [Limbs; POWER_WIDTH];

/// Computes `powers^(2^squaring_count) * factors`.
#[inline(always)]
fn square_and_multiply(powers: &mut Powers, squaring_count: u32, factors: &Powers) {
    for _ in 0..squaring_count {
        for power in powers.iter_mut() {
            *power = power.square();
        }
    }
    for (power, factor) in powers.iter_mut().zip(factors) {
        *power = power.multiply(*factor);
    }
}

kernel!(
    /// [`super::raise_to_mersenne_power`].
    pub(super) fn raise_to_mersenne_power(token: Avx512, elements: &mut [Fp], bit_count: u32) {
        for chunk in elements.chunks_mut(POWER_WIDTH * LANE_COUNT) {
            let mut rows = [[Fp::ZERO; LANE_COUNT]; POWER_WIDTH];
            rows.as_flattened_mut()[..chunk.len()].copy_from_slice(chunk);
            let zero = u64x8::simd_from(token, 0);
            let mut bases = [Limbs {
                low: zero,
                high: zero,
            }; POWER_WIDTH];
            for (base, row) in bases.iter_mut().zip(&rows) {
                let words = load_vector(token, row);
                (base.low, base.high) = (words & 511, words >> 9);
            }
            let mut powers = bases;
            for shift in (0..bit_count.ilog2()).rev() {
                let factors = powers;
                square_and_multiply(&mut powers, bit_count >> (shift + 1), &factors);
                if bit_count >> shift & 1 == 1 {
                    square_and_multiply(&mut powers, 1, &bases);
                }
            }
            for (row, power) in rows.iter_mut().zip(powers) {
                *row = Fp::reduce_lanes(power.low + (power.high << 9 & P));
            }
            chunk.copy_from_slice(&rows.as_flattened()[..chunk.len()]);
        }
    }
);
