//! The exact sign test, in three openings and one block.
//!
//! An element `x` is negative if it exceeds `(p - 1) / 2`, that is, if `2x mod p` is odd. With
//! `c = 2x + r` opened, that bit is `c_0 xor r_0 xor [c < r]`.
//!
//! To compare `c` with `r`, each pair of chunks gets a small score that is linear in the block's
//! shares. A score is below 2 exactly if its pair has the most significant difference and `r` is
//! the larger there, so `[c < r]` is the parity of the number of such scores. `score + OFFSET` is
//! a square exactly for scores below 2, so the Legendre symbol of all ten gives that parity.
//! Each factor is opened times the nonzero `b` of a Beaver triple, and the block's sign removes the
//! symbols of the `b`s and adds `r_0`.
//!
//! Vectors with one value per test and factor are ordered by factor first.

use std::ops::Range;

use crate::field::{Fp, raise_to_mersenne_power};
use crate::preprocessing::BlockRange;
use crate::preprocessing::layout::{
    CHUNK_BIT_COUNT, CHUNK_COUNT, FACTOR_COUNT, MASK, SIGN, STEP_COUNT, TOP_BIT, TRIPLE_A,
    TRIPLE_B, TRIPLE_PRODUCT, get_step_column,
};
use crate::simd::update_each;

/// The number of values that one test opens in each of its rounds.
pub(crate) const OPENING_COUNTS: [usize; 3] = [1, FACTOR_COUNT, FACTOR_COUNT];

/// `OFFSET + score` is a square for scores from -2 to 1, and a non-square from 2 to 41.
const OFFSET: Fp = Fp::new(1_233_496_982_101_365_564);

/// Sign tests that run side by side, on the `blocks` of `range`.
pub(crate) struct SignTests<'a> {
    pub range: &'a BlockRange,
    pub blocks: Range<usize>,
}

impl SignTests<'_> {
    /// Replaces each of `values` with `update(value, share)`, for its block's share in `column`.
    #[inline(always)]
    fn update_from_column(
        &self,
        values: &mut [Fp],
        column: usize,
        update: impl Fn(Fp, Fp) -> Fp + Copy,
    ) {
        for segment in self.range.get_segments(self.blocks.clone()) {
            update_each(
                &mut values[segment.lanes.clone()],
                segment.get_column(column),
                update,
            );
        }
    }

    /// First round: turns shares of each `x` into shares of `c = 2x + r`.
    pub fn mask_inputs(&self, shares: &mut [Fp]) {
        self.update_from_column(shares, MASK, |input, mask| input + input + mask);
    }

    /// Second round: writes shares of `score + OFFSET - a`, given each `c` in `masked_inputs`.
    pub fn mask_scores(&self, masked_inputs: &[Fp], shares: &mut [Fp]) {
        let test_count = self.blocks.len();
        // Twice the number of chunks above the current pair in which `c` and `r` differ.
        let mut penalties = vec![Fp::ZERO; test_count];
        let mut comparisons = [(); 2].map(|()| vec![ChunkComparison::default(); test_count]);
        for (factor, scores) in shares.chunks_exact_mut(test_count).enumerate().rev() {
            let [low, high] = &mut comparisons;
            if factor == FACTOR_COUNT - 1 {
                // The top bit has no factor of its own. It outweighs the top pair in both directions.
                self.compare_chunk(CHUNK_COUNT, masked_inputs, high);
                update_each(scores, high, |_, top| {
                    top.get_order() + top.get_order() - Fp::new(2)
                });
                update_each(&mut penalties, high, |_, top| top.get_penalty());
            } else {
                scores.copy_from_slice(&penalties);
            }
            self.compare_chunk(2 * factor, masked_inputs, low);
            self.compare_chunk(2 * factor + 1, masked_inputs, high);
            update_each(scores, high, |score, high| score + high.get_order());
            update_each(scores, low, |score, low| {
                score + (OFFSET + Fp::ONE) - low.is_greater
            });
            for comparison in [&*low, &*high] {
                update_each(&mut penalties, comparison, |penalty, chunk| {
                    penalty + chunk.get_penalty()
                });
            }
            self.update_from_column(scores, TRIPLE_A + factor, |score, a| score - a);
        }
    }

    /// Looks up shares of the comparison of `r` with `c` in `chunk`. The top bit is the last chunk.
    fn compare_chunk(
        &self,
        chunk: usize,
        masked_inputs: &[Fp],
        comparisons: &mut [ChunkComparison],
    ) {
        const { assert!(get_step_column(CHUNK_COUNT, 0) == TOP_BIT) };
        let step_count = if chunk == CHUNK_COUNT { 1 } else { STEP_COUNT };
        let [zeros, ones] = [Fp::ZERO, Fp::ONE].map(|constant| vec![constant; comparisons.len()]);
        for segment in self.range.get_segments(self.blocks.clone()) {
            // `steps[j]` holds shares of `[r_chunk >= j]`.
            let steps: [&[Fp]; STEP_COUNT + 2] = std::array::from_fn(|threshold| match threshold {
                0 => &ones[..],
                _ if threshold > step_count => &zeros[..],
                _ => segment.get_column(get_step_column(chunk, threshold - 1)),
            });
            let lanes = comparisons[segment.lanes.clone()]
                .iter_mut()
                .zip(&masked_inputs[segment.lanes.clone()]);
            for (row, (comparison, masked_input)) in lanes.enumerate() {
                let digit =
                    (masked_input.value() >> (chunk * CHUNK_BIT_COUNT)) as usize & STEP_COUNT;
                *comparison = ChunkComparison {
                    is_at_least: steps[digit][row],
                    is_greater: steps[digit + 1][row],
                };
            }
        }
    }

    /// Third round: turns the opened `masked_scores` into shares of `(score + OFFSET) * b`.
    pub fn blind_factors(&self, masked_scores: &mut [Fp]) {
        for (factor, shares) in masked_scores
            .chunks_exact_mut(self.blocks.len())
            .enumerate()
        {
            self.update_from_column(shares, TRIPLE_B + factor, Fp::multiply_limbs);
            self.update_from_column(shares, TRIPLE_PRODUCT + factor, |share, product| {
                share + product
            });
        }
    }

    /// Returns shares of `[x >= 0]`, from the openings of the first and the third round.
    pub fn get_results(&self, masked_inputs: &[Fp], blinded_factors: &[Fp]) -> Vec<Fp> {
        let get_parity = |masked_input: &Fp| {
            if masked_input.value() & 1 == 0 {
                Fp::ONE
            } else {
                -Fp::ONE
            }
        };
        let mut results: Vec<Fp> = masked_inputs.iter().map(get_parity).collect();
        for factors in blinded_factors.chunks_exact(self.blocks.len()) {
            update_each(&mut results, factors, Fp::multiply_limbs);
        }
        // -1 is a non-square, so the parity of `c` passes through the Legendre symbol.
        raise_to_mersenne_power(&mut results, 60);
        self.update_from_column(
            &mut results,
            SIGN,
            #[inline(always)]
            |symbol, sign| (symbol.multiply_limbs(sign) + Fp::ONE).halve(),
        );
        results
    }
}

/// Shares of how a chunk of `r` compares with the same chunk of `c`.
#[derive(Clone, Copy, Default)]
struct ChunkComparison {
    is_at_least: Fp,
    is_greater: Fp,
}

impl ChunkComparison {
    /// Returns shares of 0 if the chunk of `r` is greater, 1 if it is equal and 2 if it is less.
    #[inline(always)]
    fn get_order(self) -> Fp {
        Fp::new(2) - self.is_at_least - self.is_greater
    }

    /// Returns shares of 2 if the chunks differ, and otherwise of 0.
    #[inline(always)]
    fn get_penalty(self) -> Fp {
        let differs = Fp::ONE - self.is_at_least + self.is_greater;
        differs + differs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_separates_every_possible_score() {
        let maximum_score = 3 + 2 * (CHUNK_COUNT as i64 - 1);
        for score in -2..=maximum_score {
            let symbol = (OFFSET + Fp::from_signed(score)).pow(Fp::MODULUS / 2);
            assert_eq!(
                symbol,
                if score < 2 { Fp::ONE } else { -Fp::ONE },
                "score {score}"
            );
        }
    }
}
