//! The gates of one whole column of a tile, with VAES and IFMA. The streams stay in registers.
//!
//! Invariant: every output equals that of the portable gate, which the rank tests cover.

use fearless_simd::{Avx512, SimdBase, kernel};

use crate::field::avx512::{
    LANE_COUNT, SmallFactor, Vector, load_vector, reduce_vector, sum_small_products,
    sum_vector_products,
};
use crate::field::{Constant, Fp};
use crate::keystream::{Counters, RoundKeys};
use crate::preprocessing::packing::GROUP_LENGTH;

const ROW_COUNT: usize = GROUP_LENGTH / LANE_COUNT;
type Rows = [[Fp; LANE_COUNT]; ROW_COUNT];

/// Panics unless `column` is whole.
#[inline(always)]
fn get_rows(column: &[Fp]) -> &Rows {
    column
        .as_chunks()
        .0
        .try_into()
        .expect("the column is whole")
}

#[inline(always)]
fn get_rows_mut(column: &mut [Fp]) -> &mut Rows {
    column
        .as_chunks_mut()
        .0
        .try_into()
        .expect("the column is whole")
}

/// Returns words of at most `2p` that are congruent to the difference of two streams' values.
#[inline(always)]
fn subtract_random(minuend: Vector, subtrahend: Vector) -> Vector {
    (minuend & Fp::MODULUS) + (!subtrahend & Fp::MODULUS)
}

#[inline(always)]
fn multiply_rows(token: Avx512, [left, right]: [&Rows; 2], row: usize) -> Vector {
    sum_vector_products([(
        load_vector(token, &left[row]),
        load_vector(token, &right[row]),
    )])
}

/// What a gate reads its streams with.
pub(super) struct Streams<'a, const N: usize> {
    pub keys: [&'a RoundKeys; N],
    pub counter: [u8; 16],
}

kernel!(
    pub(super) fn share_random(
        token: Avx512,
        streams: Streams<6>,
        weights: &[SmallFactor; 6],
        shares: &mut [Fp],
    ) {
        let mut counters = Counters::new(token, &streams.counter);
        for rows in get_rows_mut(shares).as_chunks_mut::<2>().0 {
            for (row, words) in rows
                .iter_mut()
                .zip(&counters.draw_vectors::<6, 2>(streams.keys))
            {
                *row = Fp::reduce_lanes(sum_small_products(words, weights));
            }
        }
    }
);

/// Returns the whole column of each of two streams, and keeps 11 vectors in flight.
#[inline(always)]
fn draw_columns(token: Avx512, streams: Streams<2>) -> [[Vector; ROW_COUNT]; 2] {
    let mut columns = [[Vector::splat(token, 0); ROW_COUNT]; 2];
    for (column, keys) in columns.iter_mut().zip(streams.keys) {
        let mut counters = Counters::new(token, &streams.counter);
        for half in column.as_chunks_mut::<{ ROW_COUNT / 2 }>().0 {
            half.copy_from_slice(
                counters
                    .draw_vectors::<1, { ROW_COUNT / 2 }>([keys])
                    .as_flattened(),
            );
        }
    }
    columns
}

kernel!(
    /// `streams` are those shared with the next and the previous seat.
    pub(super) fn contribute_opening(
        token: Avx512,
        streams: Streams<2>,
        weight: Constant,
        operands: [&[Fp]; 2],
        message: &mut [Fp],
    ) {
        let [next, previous] = &draw_columns(token, streams);
        let operands = operands.map(get_rows);
        for (row, message) in get_rows_mut(message).iter_mut().enumerate() {
            let product = weight.multiply_vector(multiply_rows(token, operands, row));
            *message = reduce_vector(product + subtract_random(next[row], previous[row]));
        }
    }
);

/// `streams` are those of three sets, of the next and the previous seat, and of the king.
pub(super) fn contribute_product(
    token: Avx512,
    streams: Streams<6>,
    is_seeded: bool,
    weights: ([SmallFactor; 3], Constant),
    operands: [&[Fp]; 2],
    message: &mut [Fp],
    shares: &mut [Fp],
) {
    let Streams {
        keys: [keys @ .., _],
        counter,
    } = streams;
    match is_seeded {
        true => contribute_with_streams(token, streams, weights, operands, message, shares),
        false => contribute_with_streams(
            token,
            Streams { keys, counter },
            weights,
            operands,
            message,
            shares,
        ),
    }
}

kernel!(
    fn contribute_with_streams<const N: usize>(
        token: Avx512,
        streams: Streams<N>,
        weights: ([SmallFactor; 3], Constant),
        operands: [&[Fp]; 2],
        message: &mut [Fp],
        shares: &mut [Fp],
    ) {
        let (mut counters, weight) = (Counters::new(token, &streams.counter), weights.1);
        let (operands, message, shares) = (
            operands.map(get_rows),
            get_rows_mut(message),
            get_rows_mut(shares),
        );
        for first_row in (0..ROW_COUNT).step_by(2) {
            for (row, words) in (first_row..).zip(&counters.draw_vectors::<N, 2>(streams.keys)) {
                let random = sum_small_products(&words[..3], &weights.0);
                let sum = weight.multiply_vector(multiply_rows(token, operands, row) + random);
                message[row] = reduce_vector(sum + subtract_random(words[3], words[4]));
                let negation = Vector::splat(token, 2 * Fp::MODULUS) - random;
                shares[row] = reduce_vector(match words.get(5) {
                    Some(&seeded) => negation + (seeded & Fp::MODULUS),
                    None => negation,
                });
            }
        }
    }
);

kernel!(
    /// `streams` are those of the two seeded seats.
    pub(super) fn reshare(
        token: Avx512,
        streams: Streams<2>,
        weights: &[[u64; 3]; 3],
        values: &mut [Fp],
        replies: [&mut [Fp]; 2],
    ) {
        let [first, second] = &draw_columns(token, streams);
        let [first_reply, second_reply] = replies;
        let mut outputs = [first_reply, second_reply, values].map(get_rows_mut);
        for row in 0..ROW_COUNT {
            let known = [
                load_vector(token, &outputs[2][row]),
                first[row] & Fp::MODULUS,
                second[row] & Fp::MODULUS,
            ];
            for (output, weights) in outputs.iter_mut().zip(weights) {
                let get_pair = |index: usize| (known[index], Vector::splat(token, weights[index]));
                output[row] =
                    reduce_vector(sum_vector_products([get_pair(0), get_pair(1), get_pair(2)]));
            }
        }
    }
);
