//! The independent uniform values of blocks, and changes of blocks that a pair of operators cannot see.

use std::array;
use std::sync::Arc;

use rand::RngCore;

use super::rank::share_hidden_one;
use crate::field::Fp;
use crate::preprocessing::BlockBatch;
use crate::preprocessing::layout::{
    FACTOR_SCORES, MASK, SCORE_MASKS, STORED_COLUMN_COUNT, get_factor_column,
};
use crate::shamir::{MEMBER_COUNT, Polynomial, get_member_point};

/// The use of a mask in a block.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum BlockMask {
    /// The `r` of a sign test.
    Sign,
    /// An `a`.
    Score,
    /// A `b`.
    Blinding,
}

/// Increments of shared values, each after its block and its column.
pub type BlockChange = Vec<(usize, usize, Fp)>;

/// Lists a change of each mask of the first `block_count` blocks. Changing an `a` or a `b` changes their products.
pub fn list_block_masks(
    batches: &[Arc<BlockBatch>; MEMBER_COUNT],
    block_count: usize,
) -> Vec<(BlockMask, BlockChange)> {
    let mut masks = Vec::new();
    for block in 0..block_count {
        let get_secret = |column: usize| {
            let shares = [0, 1, 2].map(|member| (member, batches[member].get_share(block, column)));
            Polynomial::interpolate(shares)
                .expect("distinct members")
                .get_secret()
        };
        masks.push((BlockMask::Sign, vec![(block, MASK, Fp::ONE)]));
        for (factor, scores) in FACTOR_SCORES.into_iter().enumerate() {
            let columns = get_factor_column(factor)..get_factor_column(factor + 1);
            let variables = Vec::from_iter(
                scores
                    .map(|score| SCORE_MASKS + score)
                    .chain([columns.start]),
            );
            for &changed in &variables {
                let mut values = Vec::from_iter(
                    variables
                        .iter()
                        .map(|&column| get_secret(column) + Fp::new((column == changed).into())),
                );
                let b = values.pop().expect("the last variable is b");
                let mut change =
                    Vec::from_iter((0..).zip(columns.clone()).map(|(index, column)| {
                        let powers =
                            values[0].pow(index % 3) * values[values.len() - 1].pow(index / 3);
                        (block, column, b * powers - get_secret(column))
                    }));
                if changed == columns.start {
                    masks.push((BlockMask::Blinding, change));
                } else {
                    change.push((block, changed, Fp::ONE));
                    masks.push((BlockMask::Score, change));
                }
            }
        }
    }
    masks
}

/// Returns a random change of every value of the first `block_count` blocks.
pub fn draw_block_change(block_count: usize, rng: &mut impl RngCore) -> BlockChange {
    (0..block_count)
        .flat_map(|block| (0..STORED_COLUMN_COUNT).map(move |column| (block, column)))
        .map(|(block, column)| (block, column, Fp::random(rng)))
        .collect()
}

/// Returns the first `block_count` blocks after `change`, with the same shares at the points of `pair`.
pub fn change_blocks(
    batches: &[Arc<BlockBatch>; MEMBER_COUNT],
    block_count: usize,
    change: &BlockChange,
    pair: [usize; 2],
) -> [Arc<BlockBatch>; MEMBER_COUNT] {
    let hidden_one = share_hidden_one(array::from_fn(get_member_point), pair.map(get_member_point));
    array::from_fn(|member| {
        let mut batch = BlockBatch::new(block_count);
        for (block, column) in (0..block_count)
            .flat_map(|block| (0..STORED_COLUMN_COUNT).map(move |column| (block, column)))
        {
            *batch.get_share_mut(block, column) = batches[member].get_share(block, column);
        }
        for &(block, column, increment) in change {
            *batch.get_share_mut(block, column) += increment * hidden_one[member];
        }
        Arc::new(batch)
    })
}
