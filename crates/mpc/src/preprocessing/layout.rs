//! The columns of a block, and the gates that fill them level by level.
//!
//! A block holds sharings of:
//! - a mask `r` of 61 random bits, its top bit, and for each of the 20 chunks of 3 bits below that
//!   the seven comparisons `[chunk > j]`;
//! - a random `a` for each of the seven *scores*, each of which compares three chunks;
//! - a nonzero random `b` for each of the five *factors*, each of which covers one or two scores, and
//!   its products with each choice of `1`, `a` or `a^2` for these scores;
//! - the sign `(-1)^r * legendre(b_0 * ... * b_4)`.

use std::ops::Range;
use std::sync::LazyLock;

/// The number of bits in a chunk of the mask.
pub(crate) const CHUNK_BIT_COUNT: usize = 3;
/// The number of chunks below the top bit of the mask.
pub(crate) const CHUNK_COUNT: usize = 20;
/// The number of comparisons stored for one chunk.
pub(crate) const STEP_COUNT: usize = (1 << CHUNK_BIT_COUNT) - 1;
/// The number of chunks in one score. The top bit counts as the last chunk.
pub(crate) const SCORE_CHUNK_COUNT: usize = 3;
/// The number of scores.
pub(crate) const SCORE_COUNT: usize = (CHUNK_COUNT + 1) / SCORE_CHUNK_COUNT;
/// The number of factors. Each also has one Beaver triple.
pub(crate) const FACTOR_COUNT: usize = 5;
/// The scores of each factor. A second score saves one opened value and takes three more triples.
/// Two such factors give a block the triples that the workload prescribes.
pub(crate) const FACTOR_SCORES: [Range<usize>; FACTOR_COUNT] = [0..2, 2..4, 4..5, 5..6, 6..7];
/// The number of powers of each `a`, from `a^0`.
pub(crate) const POWER_COUNT: usize = 3;

/// The column of `[chunk > threshold]`. Chunk 0 is the least significant.
pub(crate) const fn get_step_column(chunk: usize, threshold: usize) -> usize {
    chunk * STEP_COUNT + threshold
}

/// The column of bit 60 of the mask.
pub(crate) const TOP_BIT: usize = CHUNK_COUNT * STEP_COUNT;
/// The column of the mask.
pub(crate) const MASK: usize = TOP_BIT + 1;
/// The column of the sign.
pub(crate) const SIGN: usize = MASK + 1;
/// The column of the first score's `a`. The others follow it.
pub(crate) const SCORE_MASKS: usize = SIGN + 1;
/// The number of columns that an evaluation reads.
pub(crate) const STORED_COLUMN_COUNT: usize = get_factor_column(FACTOR_COUNT);

/// Returns the number of products of `b` in a factor of `score_count` scores, including `b` itself.
pub(crate) const fn count_monomials(score_count: usize) -> usize {
    POWER_COUNT.pow(score_count as u32)
}

/// Returns the column of the `b` of `factor`. At the offset `i + 3 * j` from it is `b * a_0^i * a_1^j`,
/// where `a_0` and `a_1` belong to the factor's scores.
pub(crate) const fn get_factor_column(factor: usize) -> usize {
    let Some(previous) = factor.checked_sub(1) else {
        return SCORE_MASKS + SCORE_COUNT;
    };
    get_factor_column(previous)
        + count_monomials(FACTOR_SCORES[previous].end - FACTOR_SCORES[previous].start)
}

/// Returns the columns of the Beaver triple `[a, b, a * b]` of `factor`.
pub(crate) const fn get_triple_columns(factor: usize) -> [usize; 3] {
    let column = get_factor_column(factor);
    [
        SCORE_MASKS + FACTOR_SCORES[factor].start,
        column,
        column + 1,
    ]
}

/// A temporary copy of `(-1)^r`.
pub(super) const PARITY: usize = STORED_COLUMN_COUNT;
/// A temporary random value whose square hides all but the Legendre symbol of a product.
pub(super) const BLINDING: usize = PARITY + 1;
/// The first temporary column of the product tree.
const TREE: usize = BLINDING + 1;
/// The number of columns of a block under construction.
pub(super) const COLUMN_COUNT: usize = TREE + FACTOR_COUNT + 2;

/// The columns that hold a chunk's bits at first, from the least significant.
const BIT_THRESHOLDS: [usize; CHUNK_BIT_COUNT] = [0, 1, 3];

/// Returns the columns of the mask's 61 bits, from the least significant.
pub(super) fn get_bit_columns() -> impl DoubleEndedIterator<Item = usize> {
    (0..CHUNK_COUNT)
        .flat_map(|chunk| BIT_THRESHOLDS.map(|threshold| get_step_column(chunk, threshold)))
        .chain([TOP_BIT])
}

/// Returns the columns that start as random sharings.
fn get_random_columns() -> impl Iterator<Item = usize> {
    get_bit_columns()
        .chain(SIGN..SCORE_MASKS + SCORE_COUNT)
        .chain((0..FACTOR_COUNT).map(get_factor_column))
        .chain([BLINDING])
}

/// One interactive multiplication of the columns `left` and `right`.
#[derive(Debug, Clone, Copy)]
pub(super) struct Gate {
    pub left: usize,
    pub right: usize,
    pub target: usize,
}

/// Gates that run in one exchange with the king.
#[derive(Debug, Default)]
pub(super) struct Level {
    /// The columns that become random sharings before the gates.
    pub random_columns: Vec<usize>,
    /// The king learns each product `v`, and `target` is multiplied by `v^(2^exponent_bit_count - 1)`.
    pub openings: Vec<Gate>,
    pub exponent_bit_count: u32,
    /// `target` becomes a sharing of the product.
    pub products: Vec<Gate>,
    /// Local steps after the exchange, each `[x, y, z]` for `x = x + y - z`: an OR, as `z = x * y`.
    pub disjunctions: Vec<[usize; 3]>,
}

impl Level {
    pub fn get_gate_count(&self) -> usize {
        self.openings.len() + self.products.len()
    }
}

/// The levels of a batch, in order.
pub(super) static LEVELS: LazyLock<[Level; super::LEVEL_COUNT]> = LazyLock::new(build_levels);

fn build_levels() -> [Level; super::LEVEL_COUNT] {
    let gate = |left, right, target| Gate {
        left,
        right,
        target,
    };
    let mut levels: [Level; super::LEVEL_COUNT] = Default::default();

    levels[0].random_columns = get_random_columns().collect();

    // A random value times the inverse square root of its square is a random sign.
    levels[0].openings = get_bit_columns()
        .chain([SIGN])
        .map(|column| gate(column, column, column))
        .collect();
    levels[0].exponent_bit_count = 59;

    // Each product of `b` is an earlier one times one `a`, so its level is its degree in them, less one.
    for (factor, scores) in FACTOR_SCORES.into_iter().enumerate() {
        let mut monomials = vec![(get_factor_column(factor), 0)];
        for score in scores {
            let stride = monomials.len();
            for index in 0..(POWER_COUNT - 1) * stride {
                let (column, degree) = monomials[index];
                let product = gate(SCORE_MASKS + score, column, column + stride);
                levels[degree].products.push(product);
                monomials.push((product.target, degree + 1));
            }
        }
    }

    // With a new top bit `h`, `[x > j]` becomes `h OR [x > j]` in the lower half of the thresholds
    // and `h AND [x > j]` in the upper half.
    for (level, &bit_threshold) in levels.iter_mut().zip(&BIT_THRESHOLDS) {
        for chunk in 0..CHUNK_COUNT {
            let bit = get_step_column(chunk, bit_threshold);
            for threshold in 0..bit_threshold {
                let (step, conjunction) = (get_step_column(chunk, threshold), bit + 1 + threshold);
                level.products.push(gate(step, bit, conjunction));
                level.disjunctions.push([step, bit, conjunction]);
            }
        }
    }

    // Open `blinding^2 * sign * parity * b_0 * ... * b_4`, which is uniform. Its Legendre symbol
    // turns the random sign into `parity * legendre(b_0 * ... * b_4)`.
    let mut factors: Vec<usize> = (0..FACTOR_COUNT)
        .map(get_factor_column)
        .chain([BLINDING, BLINDING])
        .collect();
    let mut next_column = TREE;
    for (index, level) in levels[..3].iter_mut().enumerate() {
        let first_column = next_column;
        let (pairs, unpaired) = factors.as_chunks();
        for &[left, right] in pairs {
            level.products.push(gate(left, right, next_column));
            next_column += 1;
        }
        factors = (first_column..next_column)
            .chain(unpaired.iter().copied())
            .collect();
        if index == 0 {
            factors.extend([SIGN, PARITY]);
        }
    }
    levels[3].openings.push(gate(factors[0], factors[1], SIGN));
    levels[3].exponent_bit_count = 60;
    levels
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_triple_count_is_the_number_of_gates() {
        let gate_count: usize = LEVELS.iter().map(Level::get_gate_count).sum();
        assert_eq!(gate_count as u64, crate::BLOCK_TRIPLE_COUNT);
    }
}
