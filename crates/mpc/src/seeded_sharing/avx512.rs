//! [`super::combine_streams`] with VAES and IFMA. The streams stay in registers.

use std::array;

use fearless_simd::{Simd, kernel};

use super::Seed;
use crate::field::Fp;
use crate::field::avx512::{LANE_COUNT, SmallFactor, sum_small_products};
use crate::keystream::{Counters, RoundKeys, expand_keys};

kernel!(
    /// `WIDTH` is as for [`Counters::draw_vectors`].
    pub(super) fn combine_streams<const N: usize, const WIDTH: usize>(
        token: Avx512,
        seeds: &[Seed; N],
        weights: [i32; N],
        counter: &[u8; 16],
        sums: &mut [Fp],
    ) {
        let mut round_keys = [RoundKeys::default(); N];
        expand_keys(
            token.level().as_avx2().expect("AVX-512 includes AVX2"),
            seeds,
            &mut round_keys,
        );
        let factors: [_; N] = array::from_fn(|index| {
            SmallFactor::new(Fp::from_signed(weights[index].into())).expect("an i32 is small")
        });
        let mut counters = Counters::new(token, counter);
        let mut vectors = sums.chunks_mut(LANE_COUNT);
        while vectors.len() > 0 {
            for words in &counters.draw_vectors::<N, WIDTH>(round_keys.each_ref()) {
                let elements = Fp::reduce_lanes(sum_small_products(words, &factors));
                match vectors.next() {
                    Some(vector) if vector.len() == LANE_COUNT => vector.copy_from_slice(&elements),
                    Some(rest) => rest.copy_from_slice(&elements[..rest.len()]),
                    None => {}
                }
            }
        }
        round_keys = [RoundKeys::default(); N];
        zeroize::optimization_barrier(&round_keys);
    }
);
