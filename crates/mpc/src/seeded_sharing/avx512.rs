//! [`super::combine_streams`] with VAES and IFMA. The streams stay in registers, and all keys expand together.

use std::arch::x86_64::*;

use fearless_simd::{SimdBase, SimdFrom, kernel, u8x64, u64x8};

use super::Seed;
use crate::field::Fp;

const ROUND_CONSTANTS: [i32; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 27, 54];
const ROUND_COUNT: usize = ROUND_CONSTANTS.len();
const LANE_COUNT: usize = 8;

kernel!(
    /// Computes `WIDTH` vectors of each stream at a time. `N * WIDTH` must be at least 8 to hide the
    /// latency of a round, and small enough for the 32 registers.
    pub(super) fn combine_streams<const N: usize, const WIDTH: usize>(
        token: Avx512,
        seeds: &[Seed; N],
        weights: [i32; N],
        counter: &[u8; 16],
        sums: &mut [Fp],
    ) {
        let repeat_block = |block: &[u8; 16]| -> __m512i {
            u8x64::block_splat(SimdFrom::simd_from(token, *block)).into()
        };
        let (zero, modulus) = (
            _mm512_setzero_si512(),
            _mm512_set1_epi64(Fp::MODULUS as i64),
        );
        let mut round_keys = [[zero; N]; ROUND_COUNT + 1];
        for (key, seed) in round_keys[0].iter_mut().zip(seeds) {
            *key = repeat_block(seed);
        }
        for (round, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
            round_keys[round + 1] = round_keys[round];
            for key in &mut round_keys[round + 1] {
                // With the rotated last word in every column, a last round only substitutes its bytes.
                let rotated = _mm512_shuffle_epi8(*key, _mm512_set1_epi32(0x0c0f_0e0d));
                let substituted = _mm512_aesenclast_epi128(rotated, _mm512_set1_epi32(constant));
                let pairs = _mm512_xor_si512(*key, _mm512_bslli_epi128::<4>(*key));
                let prefixes = _mm512_xor_si512(pairs, _mm512_bslli_epi128::<8>(pairs));
                *key = _mm512_xor_si512(prefixes, substituted);
            }
        }
        // The complement of a value is its negation, so only the magnitudes of the weights remain.
        for (key, weight) in round_keys[ROUND_COUNT].iter_mut().zip(weights) {
            *key = _mm512_xor_si512(*key, _mm512_set1_epi32(weight >> 31));
        }

        let mut counters = _mm512_add_epi64(
            repeat_block(counter),
            _mm512_set_epi64(0, 3, 0, 2, 0, 1, 0, 0),
        );
        let mut vectors = sums.chunks_mut(LANE_COUNT);
        while vectors.len() > 0 {
            let mut states = [round_keys[0]; WIDTH];
            for states in &mut states {
                for state in states {
                    *state = _mm512_xor_si512(*state, counters);
                }
                counters = _mm512_add_epi64(counters, _mm512_set_epi64(0, 4, 0, 4, 0, 4, 0, 4));
            }
            // An opaque bound keeps the loop rolled. Unrolled, the compiler runs the streams one after another.
            for keys in &round_keys[1..std::hint::black_box(ROUND_COUNT)] {
                for states in &mut states {
                    for (state, key) in states.iter_mut().zip(keys) {
                        *state = _mm512_aesenc_epi128(*state, *key);
                    }
                }
            }
            for states in &states {
                // The sum is `low + (carry + high) * 2^52`.
                let (mut low, mut carry, mut high) = (zero, zero, zero);
                for ((state, key), weight) in
                    states.iter().zip(&round_keys[ROUND_COUNT]).zip(&weights)
                {
                    let value = _mm512_and_si512(_mm512_aesenclast_epi128(*state, *key), modulus);
                    let weight = _mm512_set1_epi64(weight.unsigned_abs().into());
                    low = _mm512_madd52lo_epu64(low, value, weight);
                    carry = _mm512_madd52hi_epu64(carry, value, weight);
                    high = _mm512_madd52lo_epu64(high, _mm512_srli_epi64::<52>(value), weight);
                }
                let high = u64x8::simd_from(token, _mm512_add_epi64(carry, high));
                let sum = u64x8::simd_from(token, low) + (high >> 9) + (high << 52 & Fp::MODULUS);
                let elements = Fp::reduce_lanes(sum);
                match vectors.next() {
                    Some(vector) if vector.len() == LANE_COUNT => vector.copy_from_slice(&elements),
                    Some(rest) => rest.copy_from_slice(&elements[..rest.len()]),
                    None => {}
                }
            }
        }
        round_keys = [[zero; N]; ROUND_COUNT + 1];
        zeroize::optimization_barrier(&round_keys);
    }
);
