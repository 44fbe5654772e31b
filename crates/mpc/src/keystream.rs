//! AES-128 in counter mode with VAES. A kernel with AVX-512 keeps its streams in registers, and one with AVX2
//! reads them from the first-level cache.
//!
//! Invariant: a stream equals that of `Ctr64LE<Aes128>`, which other processors use.

use std::arch::x86_64::*;
use std::array;

use fearless_simd::{
    Avx2, Avx512, Level, SimdBase, SimdFrom, SimdInto, kernel, u8x16, u8x32, u8x64,
};

use crate::field::Word;
use crate::field::avx512::Vector;

const ROUND_CONSTANTS: [i32; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 27, 54];
const ROUND_COUNT: usize = ROUND_CONSTANTS.len();

/// The round keys of one key.
pub(crate) type RoundKeys = [[u8; 16]; ROUND_COUNT + 1];

#[inline(always)]
fn repeat_block(token: Avx512, block: &[u8; 16]) -> __m512i {
    u8x64::block_splat(SimdFrom::simd_from(token, *block)).into()
}

/// Expands `keys` together, which hides the latency of each. The caller must erase the result.
#[inline]
#[target_feature(enable = "aes,avx2")]
pub(crate) fn expand_keys<const N: usize>(
    token: Avx2,
    keys: &[[u8; 16]; N],
    round_keys: &mut [RoundKeys; N],
) {
    for (round_keys, key) in round_keys.iter_mut().zip(keys) {
        round_keys[0] = *key;
    }
    for (round, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
        for round_keys in round_keys.iter_mut() {
            let key: __m128i = u8x16::from_slice(token, &round_keys[round]).into();
            // With the rotated last word in every column, a last round only substitutes its bytes.
            let rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f_0e0d));
            let substituted = _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
            let pairs = _mm_xor_si128(key, _mm_bslli_si128::<4>(key));
            let prefixes = _mm_xor_si128(pairs, _mm_bslli_si128::<8>(pairs));
            round_keys[round + 1] =
                u8x16::simd_from(token, _mm_xor_si128(prefixes, substituted)).into();
        }
    }
}

/// The words that [`Vaes::write_stream`] computes together: 11 vectors, which leave registers for the key.
pub(crate) const CHUNK_LENGTH: usize = 44;

/// Proves that this processor has AVX2 and 256-bit VAES, for which `fearless_simd` has no level.
#[derive(Clone, Copy)]
pub(crate) struct Vaes(Avx2);

#[allow(
    unsafe_code,
    reason = "no library has a token for VAES without AVX-512"
)]
impl Vaes {
    pub fn new(level: Level) -> Option<Self> {
        let has_vaes = is_x86_feature_detected!("aes") && is_x86_feature_detected!("vaes");
        level.as_avx2().filter(|_| has_vaes).map(Self)
    }

    /// The caller must erase `round_keys`.
    pub fn expand_key(self, key: &[u8; 16], round_keys: &mut RoundKeys) {
        // SAFETY: `Self::new` has detected the function's target features.
        unsafe { expand_keys(self.0, array::from_ref(key), array::from_mut(round_keys)) }
    }

    /// Writes the stream of `keys` from `counter` on.
    pub fn write_stream(
        self,
        keys: &RoundKeys,
        counter: &[u8; 16],
        chunks: &mut [[Word; CHUNK_LENGTH]],
    ) {
        // SAFETY: `Self::new` has detected the function's target features.
        unsafe { write_stream(self.0, keys, counter, chunks) }
    }
}

#[target_feature(enable = "aes,avx2,vaes")]
fn write_stream(
    token: Avx2,
    keys: &RoundKeys,
    counter: &[u8; 16],
    chunks: &mut [[Word; CHUNK_LENGTH]],
) {
    let repeat_block = |block| _mm256_broadcastsi128_si256(u8x16::simd_from(token, block).into());
    let mut counters = _mm256_add_epi64(repeat_block(*counter), _mm256_set_epi64x(0, 1, 0, 0));
    for chunk in chunks {
        let mut states = [repeat_block(keys[0]); CHUNK_LENGTH / 4];
        for state in &mut states {
            *state = _mm256_xor_si256(*state, counters);
            counters = _mm256_add_epi64(counters, _mm256_set_epi64x(0, 2, 0, 2));
        }
        // An opaque bound keeps the loop rolled. Unrolled, the compiler runs the vectors one after another.
        for key in &keys[1..std::hint::black_box(ROUND_COUNT)] {
            let key = repeat_block(*key);
            for state in &mut states {
                *state = _mm256_aesenc_epi128(*state, key);
            }
        }
        let key = repeat_block(keys[ROUND_COUNT]);
        for (bytes, state) in chunk
            .as_flattened_mut()
            .as_chunks_mut::<32>()
            .0
            .iter_mut()
            .zip(states)
        {
            *bytes = u8x32::simd_from(token, _mm256_aesenclast_epi128(state, key)).into();
        }
    }
}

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
