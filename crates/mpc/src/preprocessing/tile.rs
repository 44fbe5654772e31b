//! One seat's steps on one tile of a batch, whose columns stay in the cache between the gates.
//!
//! Invariant: each column is written before it is read, so a batch can reuse the memory of an earlier one.

use bytes::Bytes;

use super::batch::TILE_LENGTH;
use super::gates::Seat;
use super::keys::{Label, SharedRandomness};
use super::layout::{self, COLUMN_COUNT, Gate, LEVELS, MASK, PARITY};
use super::message::{MessageBuilder, count_message_columns, select_columns};
use super::packing::add_packed_columns;
use super::ring::RING_LENGTH;
use super::{GeneratorError, LEVEL_COUNT, MAX_BATCH_BLOCK_COUNT};
use crate::field::{Fp, raise_to_mersenne_power, sum_products};
use crate::secret_buffer::SecretBuffer;
use crate::simd::{prefetch_slice, update_each, vectorize};

/// The labels of one tile: one for each random column, and one for each target at each level.
const LABEL_COUNT: usize = (1 + LEVEL_COUNT) * COLUMN_COUNT;
const _: () = assert!(MAX_BATCH_BLOCK_COUNT.div_ceil(TILE_LENGTH) * LABEL_COUNT <= 1 << u16::BITS);
/// A gate's columns are requested from memory this many gates ahead.
const PREFETCH_DISTANCE: usize = 2;

/// The king's messages of one level.
pub(super) struct Replies {
    /// To both seeded seats.
    pub seeded: MessageBuilder,
    /// To each of the other two.
    pub dealt: [MessageBuilder; 2],
}

/// The unpacked columns of one gate's messages.
pub(super) struct Scratch {
    sent: [SecretBuffer<Fp>; 2],
    received: SecretBuffer<u64>,
}

impl Scratch {
    pub fn new() -> Self {
        Self {
            sent: [(); 2].map(|()| SecretBuffer::new(TILE_LENGTH)),
            received: SecretBuffer::new(TILE_LENGTH),
        }
    }
}

/// The columns of one tile, in order.
struct Columns<'a> {
    elements: &'a mut [Fp],
    /// The elements of each.
    length: usize,
}

impl Columns<'_> {
    fn get_column(&self, column: usize) -> &[Fp] {
        &self.elements[column * self.length..][..self.length]
    }

    fn get_column_mut(&mut self, column: usize) -> &mut [Fp] {
        &mut self.elements[column * self.length..][..self.length]
    }

    /// Returns the columns `sources`, and the column `target`, which is none of them.
    fn split_columns<const N: usize>(
        &mut self,
        sources: [usize; N],
        target: usize,
    ) -> ([&[Fp]; N], &mut [Fp]) {
        let (lower, rest) = self.elements.split_at_mut(target * self.length);
        let (target_column, upper) = rest.split_at_mut(self.length);
        let sources = sources.map(|column| match column.checked_sub(target + 1) {
            Some(offset) => &upper[offset * self.length..][..self.length],
            None => &lower[column * self.length..][..self.length],
        });
        (sources, target_column)
    }

    fn get_operands(&self, gate: &Gate) -> [&[Fp]; 2] {
        [self.get_column(gate.left), self.get_column(gate.right)]
    }

    /// Requests the columns that `select` returns for the gate that follows `gates[index]` at a distance.
    fn prefetch_columns<T, const N: usize>(
        &self,
        gates: &[T],
        index: usize,
        select: impl Fn(&T) -> [usize; N],
    ) {
        for column in gates
            .get(index + PREFETCH_DISTANCE)
            .into_iter()
            .flat_map(select)
        {
            prefetch_slice(self.get_column(column));
        }
    }

    fn prefetch_gate(&self, gates: &[Gate], index: usize) {
        self.prefetch_columns(gates, index, |gate| [gate.left, gate.right, gate.target]);
    }
}

pub(super) struct Tile<'a, R> {
    batch_index: u64,
    index: usize,
    columns: Columns<'a>,
    seat: &'a mut Seat<R>,
    scratch: [&'a mut [Fp]; 2],
    received: &'a mut [u64],
}

impl<'a, R: SharedRandomness> Tile<'a, R> {
    pub fn new(
        batch_index: u64,
        index: usize,
        elements: &'a mut [Fp],
        seat: &'a mut Seat<R>,
        scratch: &'a mut Scratch,
    ) -> Self {
        let length = elements.len() / COLUMN_COUNT;
        Self {
            batch_index,
            index,
            columns: Columns { elements, length },
            seat,
            scratch: scratch.sent.each_mut().map(|buffer| &mut buffer[..length]),
            received: &mut scratch.received[..length],
        }
    }

    /// Returns the label of `column` as a gate's target at `level`, or without one as a random sharing.
    fn get_label(&self, level: Option<usize>, column: usize) -> Label {
        let offset = level.map_or(0, |level| level + 1) * COLUMN_COUNT + column;
        Label {
            batch_index: self.batch_index,
            index: (self.index * LABEL_COUNT + offset) as u16,
        }
    }

    /// Draws the random sharings, if `level` is the first.
    fn start_level(&mut self, level: usize) {
        let columns = &LEVELS[level].random_columns;
        for (index, &column) in columns.iter().enumerate() {
            self.columns
                .prefetch_columns(columns, index, |&column| [column]);
            let label = self.get_label(None, column);
            self.seat
                .share_random(label, self.columns.get_column_mut(column));
        }
    }

    /// In the ring of `king`: appends this tile's part of `message`.
    pub fn contribute_level(&mut self, level: usize, king: usize, message: &mut MessageBuilder) {
        self.start_level(level);
        let gates = &LEVELS[level];
        for gate in &gates.openings {
            let (label, operands) = (
                self.get_label(Some(level), gate.target),
                self.columns.get_operands(gate),
            );
            self.seat
                .contribute_opening(king, label, operands, self.scratch[0]);
            message.push_column(self.scratch[0]);
        }
        for (index, gate) in gates.products.iter().enumerate() {
            self.columns.prefetch_gate(&gates.products, index);
            let label = self.get_label(Some(level), gate.target);
            let (operands, shares) = self
                .columns
                .split_columns([gate.left, gate.right], gate.target);
            self.seat
                .contribute_product(king, label, operands, self.scratch[0], shares);
            message.push_column(self.scratch[0]);
        }
    }

    /// In the ring of `king`: applies this tile's part of `reply`.
    pub fn receive_level(&mut self, level: usize, king: usize, reply: &[u8]) {
        let gates = &LEVELS[level];
        let column_count =
            count_message_columns(&self.seat.rings, king, gates, king, self.seat.index);
        let mut packed_columns =
            select_columns(reply, column_count, self.index, self.columns.length);
        for ((index, gate), words) in gates.openings.iter().enumerate().zip(&mut packed_columns) {
            self.columns
                .prefetch_columns(&gates.openings, index, |gate| [gate.target]);
            add_packed_columns([words], self.received);
            update_each(
                self.columns.get_column_mut(gate.target),
                self.received,
                |share, scale| Fp::new(sum_products([(share.value(), scale)])),
            );
        }
        for ((index, gate), words) in gates.products.iter().enumerate().zip(packed_columns) {
            self.columns.prefetch_gate(&gates.products, index);
            add_packed_columns([words], self.received);
            update_each(
                self.columns.get_column_mut(gate.target),
                self.received,
                |share, dealt| Fp::reduce_once(share.value().wrapping_add(dealt)),
            );
        }
        self.finish_level(level);
    }

    /// As king: opens each gate from this tile's part of the ring's `payloads`, and appends to `replies`.
    pub fn combine_level(
        &mut self,
        level: usize,
        payloads: &[Bytes; RING_LENGTH],
        replies: &mut Replies,
    ) -> Result<(), GeneratorError> {
        self.start_level(level);
        let gates = &LEVELS[level];
        let mut packed_columns = (payloads.each_ref()).map(|payload| {
            select_columns(
                payload,
                gates.get_gate_count(),
                self.index,
                self.columns.length,
            )
        });
        for (index, gate) in gates.openings.iter().chain(&gates.products).enumerate() {
            let label = self.get_label(Some(level), gate.target);
            let columns = (packed_columns.each_mut())
                .map(|columns| columns.next().expect("each gate has a column"));
            add_packed_columns(columns, self.received);
            if let Some(product_index) = index.checked_sub(gates.openings.len()) {
                self.columns.prefetch_gate(&gates.products, product_index);
                let (operands, shares) = self
                    .columns
                    .split_columns([gate.left, gate.right], gate.target);
                self.seat.open_product(operands, self.received, shares);
                let [first, second] = &mut self.scratch;
                self.seat.reshare(label, shares, [first, second]);
                for (reply, dealt) in replies.dealt.iter_mut().zip(&self.scratch) {
                    reply.push_column(dealt);
                }
            } else {
                let values = &mut *self.scratch[0];
                self.seat
                    .open_product(self.columns.get_operands(gate), self.received, values);
                if values
                    .iter()
                    .fold(false, |has_zero, &value| has_zero | (value == Fp::ZERO))
                {
                    return Err(GeneratorError::ZeroValue(self.batch_index));
                }
                raise_to_mersenne_power(values, gates.exponent_bit_count);
                update_each(
                    self.columns.get_column_mut(gate.target),
                    values,
                    Fp::multiply_limbs,
                );
                for reply in replies.dealt.iter_mut().chain([&mut replies.seeded]) {
                    reply.push_column(values);
                }
            }
        }
        self.finish_level(level);
        Ok(())
    }

    fn finish_level(&mut self, level: usize) {
        if level == 0 {
            self.convert_signs_to_bits();
        }
        for &[target, bit, conjunction] in &LEVELS[level].disjunctions {
            let ([bits, conjunctions], shares) =
                self.columns.split_columns([bit, conjunction], target);
            vectorize(
                #[inline(always)]
                || {
                    for ((share, &bit), &conjunction) in
                        shares.iter_mut().zip(bits).zip(conjunctions)
                    {
                        *share += bit - conjunction;
                    }
                },
            );
        }
    }

    /// Turns each sign `(-1)^bit` of the mask into the bit, and adds the bits up to the mask.
    fn convert_signs_to_bits(&mut self) {
        let ([signs], parities) = self
            .columns
            .split_columns([layout::get_step_column(0, 0)], PARITY);
        parities.copy_from_slice(signs);
        let masks = &mut *self.scratch[0];
        masks.fill(Fp::ZERO);
        for column in layout::get_bit_columns().rev() {
            let shares = self.columns.get_column_mut(column);
            vectorize(
                #[inline(always)]
                || {
                    for (share, mask) in shares.iter_mut().zip(&mut *masks) {
                        *share = (Fp::ONE - *share).halve();
                        *mask = *mask + *mask + *share;
                    }
                },
            );
        }
        self.columns.get_column_mut(MASK).copy_from_slice(masks);
    }
}
