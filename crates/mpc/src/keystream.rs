//! AES-128 in counter mode with VAES, for kernels that keep the streams in registers.
//!
//! Invariant: a stream equals that of `Ctr64LE<Aes128>`, which the portable kernels read.

use std::arch::x86_64::*;

use fearless_simd::{Avx512, SimdBase, SimdFrom, SimdInto, kernel, u8x64};

use crate::field::avx512::Vector;

const ROUND_CONSTANTS: [i32; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 27, 54];
const ROUND_COUNT: usize = ROUND_CONSTANTS.len();

/// The round keys of one key.
pub(crate) type RoundKeys = [[u8; 16]; ROUND_COUNT + 1];

#[inline(always)]
fn repeat_block(token: Avx512, block: &[u8; 16]) -> __m512i {
    u8x64::block_splat(SimdFrom::simd_from(token, *block)).into()
}

kernel!(
    /// Expands `keys` together, which hides the latency of each. The caller must erase the result.
    #[inline]
    pub(crate) fn expand_keys<const N: usize>(
        token: Avx512,
        keys: &[[u8; 16]; N],
        round_keys: &mut [RoundKeys; N],
    ) {
        for (round_keys, key) in round_keys.iter_mut().zip(keys) {
            round_keys[0] = *key;
        }
        for (round, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
            for round_keys in round_keys.iter_mut() {
                let key: __m128i = fearless_simd::u8x16::simd_from(token, round_keys[round]).into();
                // With the rotated last word in every column, a last round only substitutes its bytes.
                let rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f_0e0d));
                let substituted = _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
                let pairs = _mm_xor_si128(key, _mm_bslli_si128::<4>(key));
                let prefixes = _mm_xor_si128(pairs, _mm_bslli_si128::<8>(pairs));
                round_keys[round + 1] =
                    fearless_simd::u8x16::simd_from(token, _mm_xor_si128(prefixes, substituted))
                        .into();
            }
        }
    }
);

/// The position in all streams of one kernel.
pub(crate) struct Counters(Vector);

impl Counters {
    #[inline(always)]
    pub fn new(token: Avx512, counter: &[u8; 16]) -> Self {
        let counters: Vector = repeat_block(token, counter).simd_into(token);
        Self(counters + Vector::simd_from(token, [0, 0, 1, 0, 2, 0, 3, 0]))
    }

    /// Returns the next `WIDTH` vectors of the stream of each of `keys`. `N * WIDTH` must be at least 8 to
    /// hide the latency of a round, and small enough for the 32 registers.
    #[inline(always)]
    pub fn draw_vectors<const N: usize, const WIDTH: usize>(
        &mut self,
        keys: [&RoundKeys; N],
    ) -> [[Vector; N]; WIDTH] {
        let token = self.0.simd;
        let mut states = [[self.0; N]; WIDTH];
        for states in &mut states {
            for (state, keys) in states.iter_mut().zip(keys) {
                *state = self.0 ^ Vector::simd_from(token, repeat_block(token, &keys[0]));
            }
            self.0 += Vector::simd_from(token, [4, 0, 4, 0, 4, 0, 4, 0]);
        }
        // An opaque bound keeps the loop rolled. Unrolled, the compiler runs the streams one after another.
        for round in 1..std::hint::black_box(ROUND_COUNT).min(ROUND_COUNT) {
            for states in &mut states {
                for (state, keys) in states.iter_mut().zip(keys) {
                    *state = encrypt_round(token, *state, &keys[round]);
                }
            }
        }
        for states in &mut states {
            for (state, keys) in states.iter_mut().zip(keys) {
                *state = encrypt_last_round(token, *state, &keys[ROUND_COUNT]);
            }
        }
        states
    }
}

kernel!(
    #[inline(always)]
    fn encrypt_round(token: Avx512, state: Vector, key: &[u8; 16]) -> Vector {
        _mm512_aesenc_epi128(state.into(), repeat_block(token, key)).simd_into(token)
    }
);

kernel!(
    #[inline(always)]
    fn encrypt_last_round(token: Avx512, state: Vector, key: &[u8; 16]) -> Vector {
        _mm512_aesenclast_epi128(state.into(), repeat_block(token, key)).simd_into(token)
    }
);
