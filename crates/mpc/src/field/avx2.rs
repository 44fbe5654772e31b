//! [`super::raise_to_mersenne_power`] with AVX2. The compiler's own loop keeps no power in a register.

use std::arch::x86_64::_mm256_mul_epu32;

use fearless_simd::{Avx2, SimdBase, SimdInto, kernel, u64x4};

use super::{Fp, P};

type Vector = u64x4<Avx2>;
const LANE_COUNT: usize = 4;
/// Enough independent vectors to hide the latency of a product, and few enough for the 16 registers.
const WIDTH: usize = 11;

kernel!(
    /// Multiplies the low 32 bits of each pair of words.
    #[inline(always)]
    fn multiply_32(token: Avx2, left: Vector, right: Vector) -> Vector {
        _mm256_mul_epu32(left.into(), right.into()).simd_into(token)
    }
);

/// Returns the limbs of 31 and 30 bits of words below `2^63 + 2^62`. The low one can exceed its bits by 5.
#[inline(always)]
fn split_words(words: Vector) -> [Vector; 2] {
    [(words & 0x7fff_ffff) + (words >> 61), (words & P) >> 31]
}

/// Returns `outer + middle * 2^31`.
#[inline(always)]
fn join_products(outer: Vector, middle: Vector) -> Vector {
    outer + (middle >> 30) + (middle << 31 & P)
}

#[inline(always)]
fn square_each(token: Avx2, powers: &mut [Vector]) {
    for power in powers {
        let [low, high] = split_words(*power);
        let twice_high = high + high;
        let outer = multiply_32(token, low, low) + multiply_32(token, high, twice_high);
        *power = join_products(outer, multiply_32(token, low, twice_high));
    }
}

/// Computes `powers^(2^squaring_count) * factors`.
#[inline(always)]
fn square_and_multiply(
    token: Avx2,
    powers: &mut [Vector; WIDTH],
    squaring_count: u32,
    factors: &[Vector; WIDTH],
) {
    for _ in 0..squaring_count {
        // The compiler unrolls no loop over all of them.
        let (first, second) = powers.split_at_mut(WIDTH / 2);
        square_each(token, first);
        square_each(token, second);
    }
    for (power, &factor) in powers.iter_mut().zip(factors) {
        let ([low, high], [other_low, other_high]) = (split_words(*power), split_words(factor));
        let outer =
            multiply_32(token, low, other_low) + multiply_32(token, high + high, other_high);
        let middle = multiply_32(token, low, other_high) + multiply_32(token, high, other_low);
        *power = join_products(outer, middle);
    }
}

kernel!(
    pub(super) fn raise_to_mersenne_power(token: Avx2, elements: &mut [Fp], bit_count: u32) {
        for chunk in elements.chunks_mut(WIDTH * LANE_COUNT) {
            let mut rows = [[Fp::ZERO; LANE_COUNT]; WIDTH];
            rows.as_flattened_mut()[..chunk.len()].copy_from_slice(chunk);
            let mut bases = [u64x4::splat(token, 0); WIDTH];
            for (base, row) in bases.iter_mut().zip(&rows) {
                *base = u64x4::from_fn(token, |lane| row[lane].0);
            }
            let mut powers = bases;
            for shift in (0..bit_count.ilog2()).rev() {
                let factors = powers;
                square_and_multiply(token, &mut powers, bit_count >> (shift + 1), &factors);
                if bit_count >> shift & 1 == 1 {
                    square_and_multiply(token, &mut powers, 1, &bases);
                }
            }
            let words = powers.map(<[u64; LANE_COUNT]>::from);
            for (element, &word) in chunk.iter_mut().zip(words.as_flattened()) {
                *element = Fp::new(word);
            }
        }
    }
);
