//! Packs a column of 61-bit elements into fewer 64-bit words.
//!
//! A group is 22 rows of 8 elements. Its last row is not sent: the three spare bits of each word of
//! the other 21 rows carry it. Elements after the last whole group take one word each.

use fearless_simd::{Simd, SimdBase, dispatch, u64x8};

use crate::field::{ELEMENT_BIT_COUNT, Fp, Word};
use crate::simd::{get_level, vectorize};

const LANE_COUNT: usize = 8;
const SPARE_BIT_COUNT: usize = 3;
const CARRIER_ROW_COUNT: usize = ELEMENT_BIT_COUNT.div_ceil(SPARE_BIT_COUNT);
const GROUP_WORD_COUNT: usize = CARRIER_ROW_COUNT * LANE_COUNT;
/// The number of elements in a group.
pub(super) const GROUP_LENGTH: usize = GROUP_WORD_COUNT + LANE_COUNT;

/// Returns the number of words that hold `element_count` elements.
pub(super) fn count_words(element_count: usize) -> usize {
    element_count - element_count / GROUP_LENGTH * LANE_COUNT
}

/// Packs `elements` into `words`, whose length is given by [`count_words`].
pub(super) fn pack_elements(elements: &[Fp], words: &mut [Word]) {
    let (groups, remainder) = elements.as_chunks::<GROUP_LENGTH>();
    let (packed_groups, packed_remainder) = words.split_at_mut(groups.len() * GROUP_WORD_COUNT);
    vectorize(
        #[inline(always)]
        || {
            for (group, packed) in groups
                .iter()
                .zip(packed_groups.as_chunks_mut::<GROUP_WORD_COUNT>().0)
            {
                let mut carried: [u64; LANE_COUNT] =
                    std::array::from_fn(|lane| group[GROUP_WORD_COUNT + lane].value());
                for (row, words) in group
                    .as_chunks::<LANE_COUNT>()
                    .0
                    .iter()
                    .zip(packed.as_chunks_mut::<LANE_COUNT>().0)
                {
                    let row = *row;
                    for lane in 0..LANE_COUNT {
                        words[lane] =
                            (row[lane].value() | carried[lane] << ELEMENT_BIT_COUNT).to_le_bytes();
                        carried[lane] >>= SPARE_BIT_COUNT;
                    }
                }
            }
            for (word, element) in packed_remainder.iter_mut().zip(remainder) {
                *word = element.to_word();
            }
        },
    );
}

/// Reverses [`pack_elements`] for `N` columns, and writes the sum of their elements, which is not reduced.
/// Any words are valid, and the 61-bit value `p` stands for zero.
pub(super) fn add_packed_columns<const N: usize>(columns: [&[Word]; N], sums: &mut [u64]) {
    const { assert!(N <= 4) };
    let (groups, remainder) = sums.as_chunks_mut::<GROUP_LENGTH>();
    let word_count = groups.len() * GROUP_WORD_COUNT;
    for (index, group) in groups.iter_mut().enumerate() {
        let packed = columns.map(|words| &words.as_chunks().0[index]);
        dispatch!(get_level(), simd => add_packed_groups(simd, packed, group));
    }
    for (offset, sum) in (word_count..).zip(remainder) {
        *sum = (columns.iter()).fold(0, |sum, words| {
            sum + (u64::from_le_bytes(words[offset]) & Fp::MODULUS)
        });
    }
}

#[inline(always)]
fn add_packed_groups<S: Simd, const N: usize>(
    simd: S,
    groups: [&[Word; GROUP_WORD_COUNT]; N],
    sums: &mut [u64; GROUP_LENGTH],
) {
    let rows = sums.as_chunks_mut::<LANE_COUNT>().0;
    // The last row is linear in the spare bits, so their sums give its sum.
    let mut carried = u64x8::splat(simd, 0);
    for row in (0..CARRIER_ROW_COUNT).rev() {
        // An element ends with the first spare bit of the last carrier row.
        let used_bits = if row == CARRIER_ROW_COUNT - 1 {
            u64::MAX >> 2
        } else {
            u64::MAX
        };
        let mut sum = u64x8::splat(simd, 0);
        carried <<= SPARE_BIT_COUNT as u32;
        for group in groups {
            let words = &group.as_chunks::<LANE_COUNT>().0[row];
            let words = u64x8::from_fn(simd, |lane| u64::from_le_bytes(words[lane])) & used_bits;
            sum += words & Fp::MODULUS;
            carried += words >> ELEMENT_BIT_COUNT as u32;
        }
        rows[row] = sum.into();
    }
    rows[CARRIER_ROW_COUNT] = carried.into();
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn packing_round_trips_at_every_length() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for length in 0..=3 * GROUP_LENGTH {
            let elements: Vec<Fp> = (0..length)
                .map(|index| {
                    if index % 3 == 0 {
                        -Fp::ONE
                    } else {
                        Fp::random(&mut rng)
                    }
                })
                .collect();
            let (mut words, mut sums) = (vec![[0xff; 8]; count_words(length)], vec![1; length]);
            add_packed_columns([&words; 4].map(|words| &words[..]), &mut sums);
            assert_eq!(sums, vec![4 * Fp::MODULUS; length]);
            pack_elements(&elements, &mut words);
            add_packed_columns([&words], &mut sums);
            assert!(
                sums.iter()
                    .copied()
                    .eq(elements.iter().map(|element| element.value()))
            );
            add_packed_columns([&words; 4].map(|words| &words[..]), &mut sums);
            assert!(
                sums.iter()
                    .copied()
                    .eq(elements.iter().map(|element| 4 * element.value()))
            );
        }
    }
}
