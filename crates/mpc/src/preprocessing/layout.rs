//! The columns of a block, and the gates that fill them level by level.
//!
//! A block holds sharings of a mask `r`, of its 61 bits, and of generic Beaver triples.

use std::sync::LazyLock;

/// The number of bits in the mask, which are the first columns.
pub(crate) const BIT_COUNT: usize = 61;
/// The number of Beaver triples in a block.
pub(crate) const FACTOR_COUNT: usize = crate::BLOCK_TRIPLE_COUNT as usize - BIT_COUNT;
/// The column of the mask.
pub(crate) const MASK: usize = BIT_COUNT;
/// The first column of the triples' `a`.
pub(crate) const TRIPLE_A: usize = MASK + 1;
/// The first column of the triples' `b`.
pub(crate) const TRIPLE_B: usize = TRIPLE_A + FACTOR_COUNT;
/// The first column of the triples' `a * b`.
pub(crate) const TRIPLE_PRODUCT: usize = TRIPLE_B + FACTOR_COUNT;
/// The number of columns of a finished block.
pub(crate) const STORED_COLUMN_COUNT: usize = TRIPLE_PRODUCT + FACTOR_COUNT;
pub(super) const COLUMN_COUNT: usize = STORED_COLUMN_COUNT;

pub(super) fn get_bit_columns() -> impl DoubleEndedIterator<Item = usize> {
    0..BIT_COUNT
}

pub(super) fn get_random_columns() -> impl Iterator<Item = usize> {
    get_bit_columns().chain(TRIPLE_A..TRIPLE_PRODUCT)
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
pub(super) static LEVELS: LazyLock<[Level; 1]> = LazyLock::new(build_levels);

fn build_levels() -> [Level; 1] {
    let gate = |left, right, target| Gate {
        left,
        right,
        target,
    };
    let mut levels: [Level; 1] = Default::default();

    // A random value times the inverse square root of its square is a random sign.
    levels[0].openings = get_bit_columns()
        .map(|column| gate(column, column, column))
        .collect();
    levels[0].exponent_bit_count = 59;
    for factor in 0..FACTOR_COUNT {
        levels[0].products.push(gate(
            TRIPLE_A + factor,
            TRIPLE_B + factor,
            TRIPLE_PRODUCT + factor,
        ));
    }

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
