//! The exact sign test from generic Beaver triples.
//!
//! With `c = 2x + r` opened, `x` is negative if `c_0 xor r_0 xor [c < r]`. Each round merges
//! neighbouring runs of bits, and the last round takes the exclusive or.

use std::ops::{Add, Range, Sub};
use std::sync::LazyLock;

use crate::field::Fp;
use crate::preprocessing::BlockRange;
use crate::preprocessing::layout::{BIT_COUNT, MASK, TRIPLE_A, TRIPLE_B, TRIPLE_PRODUCT};
use crate::simd::update_each;

/// The limit on merges in one round: 30 gives a tree, and 1 a ripple comparison.
const MAX_MERGE_COUNT: usize = 1;

/// The number of values that one test opens in each of its rounds.
pub(crate) static OPENING_COUNTS: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let (mut counts, mut run_count) = (vec![1], BIT_COUNT);
    while run_count > 1 {
        let merge_count = MAX_MERGE_COUNT.min(run_count / 2);
        counts.push(2 * (2 * merge_count - 1));
        run_count -= merge_count;
    }
    counts.push(2);
    counts
});

/// For each run of bits from the least significant, shares of `[r > c]` and of `[r = c]`.
pub(crate) type Runs = std::collections::VecDeque<[Vec<Fp>; 2]>;

/// Sign tests that run side by side, on the `blocks` of `range`.
pub(crate) struct SignTests<'a> {
    pub range: &'a BlockRange,
    pub blocks: Range<usize>,
}

impl SignTests<'_> {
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

    fn get_column(&self, column: usize) -> Vec<Fp> {
        let mut values = vec![Fp::ZERO; self.blocks.len()];
        self.update_from_column(&mut values, column, |_, share| share);
        values
    }

    /// Turns shares of each `x` into shares of `c = 2x + r`.
    pub fn mask_inputs(&self, shares: &mut [Fp]) {
        self.update_from_column(shares, MASK, |input, mask| input + input + mask);
    }

    /// Applies the opening of the tests' round `age`. After the last, `runs[0][0]` is `[x >= 0]`.
    pub fn apply_opening(&self, age: usize, masked_inputs: &[Fp], opened: &[Fp], runs: &mut Runs) {
        if age == 0 {
            runs.extend((0..BIT_COUNT).map(|bit| {
                let mut run = [self.get_column(bit), self.get_column(bit)];
                let is_set = |input: Fp| input.value() >> bit & 1 == 1;
                update_each(&mut run[0], opened, |share, input| {
                    if is_set(input) { Fp::ZERO } else { share }
                });
                update_each(&mut run[1], opened, |share, input| {
                    if is_set(input) {
                        share
                    } else {
                        Fp::ONE - share
                    }
                });
                run
            }));
            return;
        }
        let mut products = (get_first_triple(age)..)
            .zip(opened.chunks_exact(2 * self.blocks.len()))
            .map(|(triple, operands)| {
                let (left, right) = operands.split_at(self.blocks.len());
                let (mut product, mut cross_term) = (right.to_vec(), right.to_vec());
                self.update_from_column(&mut product, TRIPLE_B + triple, Fp::add);
                update_each(&mut product, left, Fp::multiply_limbs);
                self.update_from_column(&mut cross_term, TRIPLE_A + triple, Fp::multiply_limbs);
                update_each(&mut product, &cross_term, Fp::add);
                self.update_from_column(&mut product, TRIPLE_PRODUCT + triple, Fp::add);
                product
            });
        let mut take_product = || products.next().unwrap_or_default();
        if runs.len() == 1 {
            let result = &mut runs[0][0];
            update_each(result, &take_product(), |share, product| {
                share - product - product
            });
            self.update_from_column(result, 0, Fp::add);
            update_each(result, masked_inputs, |share, input| {
                if input.value() & 1 == 1 {
                    share
                } else {
                    Fp::ONE - share
                }
            });
            return;
        }
        for index in 0..MAX_MERGE_COUNT.min(runs.len() / 2) {
            runs.remove(index);
            update_each(&mut runs[index][0], &take_product(), Fp::add);
            if index > 0 {
                runs[index][1] = take_product();
            }
        }
    }

    /// Returns the shares to open in the tests' round `age`, from 1.
    pub fn mask_operands(&self, age: usize, runs: &Runs) -> Vec<Fp> {
        let parity = self.get_column(0);
        let mut operands = Vec::new();
        for index in 0..MAX_MERGE_COUNT.min(runs.len() / 2) {
            let (low, high) = (&runs[2 * index], &runs[2 * index + 1]);
            operands.extend(low.iter().take(index + 1).map(|low| [&high[1], low]));
        }
        if runs.len() == 1 {
            operands.push([&runs[0][0], &parity]);
        }
        let mut shares = Vec::with_capacity(OPENING_COUNTS[age] * parity.len());
        for (triple, pair) in (get_first_triple(age)..).zip(operands) {
            for (operand, column) in pair.into_iter().zip([TRIPLE_A, TRIPLE_B]) {
                let start = shares.len();
                shares.extend_from_slice(operand);
                self.update_from_column(&mut shares[start..], column + triple, Fp::sub);
            }
        }
        shares
    }
}

fn get_first_triple(age: usize) -> usize {
    OPENING_COUNTS[1..age].iter().sum::<usize>() / 2
}
