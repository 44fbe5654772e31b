//! The state machine of one seat for one epoch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use bytes::Bytes;
use rand::CryptoRng;

use super::gates::Seat;
use super::keys::{EpochKeys, get_payload_length};
use super::layout::{LEVELS, Level};
use super::message::{
    Header, build_key_message, count_message_columns, get_column_length, parse_message,
};
use super::ring::{RING_LENGTH, Rings, SEEDED_SEAT_COUNT};
use super::run::{BatchRun, Outbox};
use super::tile::Scratch;
use super::{BlockBatch, GeneratorError, MAX_BATCH_BLOCK_COUNT, MAX_BATCHES_IN_FLIGHT, SEAT_COUNT};
use crate::field::Fp;

/// The parameters of an epoch. All but `seat` must be the same at every seat.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GeneratorConfig {
    /// The index of the local seat, below [`SEAT_COUNT`].
    pub seat: usize,
    /// The evaluation point of each seat: distinct and nonzero.
    pub points: [Fp; SEAT_COUNT],
    /// The seats, two at most, that are never kings and have half of the mean traffic.
    pub is_light: [bool; SEAT_COUNT],
    /// The number of blocks in a batch, from 1 to [`MAX_BATCH_BLOCK_COUNT`].
    pub batch_block_count: usize,
}

/// Makes batches of blocks together with the four other seats of a committee.
///
/// Messages need confidential, authenticated links, and must reach the generator of the same
/// epoch. They may be reordered and duplicated. A lost message stalls its batch.
pub struct Generator {
    seat: Seat<EpochKeys>,
    batch_block_count: usize,
    last_started_index: Option<u64>,
    /// Started batches, up to `last_started_index`, and above it those with early messages.
    runs: BTreeMap<u64, BatchRun>,
    started_indexes: BTreeSet<u64>,
    /// The memory for the next batch.
    spare_batch: Option<BlockBatch>,
    scratch: Scratch,
    outbox: Outbox,
    finished_batches: VecDeque<(u64, BlockBatch)>,
}

impl Generator {
    /// Starts an epoch: draws this seat's keys from `rng` and queues the messages that deal them.
    pub fn new(config: GeneratorConfig, rng: &mut impl CryptoRng) -> Result<Self, GeneratorError> {
        let GeneratorConfig {
            seat,
            points,
            is_light,
            batch_block_count,
        } = config;
        if seat >= SEAT_COUNT {
            return Err(GeneratorError::Seat(seat));
        }
        if !(1..=MAX_BATCH_BLOCK_COUNT).contains(&batch_block_count) {
            return Err(GeneratorError::BatchBlockCount(batch_block_count));
        }
        let rings = Rings::new(is_light).ok_or(GeneratorError::LightSeats)?;
        let mut outbox = Outbox::new();
        let keys = EpochKeys::deal(seat, rng, |recipient, keys| {
            outbox.push_back((recipient, build_key_message(keys)))
        });
        Ok(Self {
            seat: Seat::new(seat, points, rings, batch_block_count, keys)?,
            batch_block_count,
            last_started_index: None,
            runs: BTreeMap::new(),
            started_indexes: BTreeSet::new(),
            spare_batch: None,
            scratch: Scratch::new(),
            outbox,
            finished_batches: VecDeque::new(),
        })
    }

    /// Lets the next [`Self::start_batch`] overwrite `batch`, which saves erasing it and clearing new memory.
    pub fn recycle_batch(&mut self, batch: BlockBatch) {
        self.spare_batch =
            Some(batch).filter(|batch| batch.get_block_count() == self.batch_block_count);
    }

    /// Starts the batch `index`. Every seat must start it.
    ///
    /// Indexes must increase, so that no pseudorandom stream is used twice. A batch that starts
    /// before the keys have arrived waits for them.
    pub fn start_batch(&mut self, index: u64) -> Result<(), GeneratorError> {
        if let Some(last_index) = self
            .last_started_index
            .filter(|last_index| index <= *last_index)
        {
            return Err(GeneratorError::BatchOrder { index, last_index });
        }
        if self.started_indexes.len() >= MAX_BATCHES_IN_FLIGHT {
            return Err(GeneratorError::TooManyBatches);
        }
        self.last_started_index = Some(index);
        self.started_indexes.insert(index);
        self.runs
            .retain(|other, _| *other > index || self.started_indexes.contains(other));
        let run = self
            .runs
            .entry(index)
            .or_insert_with(|| BatchRun::new(index));
        run.batch = Some(
            (self.spare_batch.take()).unwrap_or_else(|| BlockBatch::new(self.batch_block_count)),
        );
        self.advance_batch(index)
    }

    /// Processes a `message` from `seat`.
    pub fn handle_message(&mut self, seat: usize, message: Bytes) -> Result<(), GeneratorError> {
        if seat >= SEAT_COUNT || seat == self.seat.index {
            return Err(GeneratorError::Seat(seat));
        }
        match parse_message(seat, &message)? {
            (Header::Keys, payload) => self.handle_keys(seat, &payload),
            (Header::Level { batch_index, level }, payload) => {
                self.handle_level(seat, batch_index, level, payload)
            }
        }
    }

    /// Returns the next message to send, with its recipient's seat.
    pub fn poll_message(&mut self) -> Option<(usize, Bytes)> {
        self.outbox.pop_front()
    }

    /// Returns the next finished batch, with its index. Batches may finish out of order.
    pub fn poll_batch(&mut self) -> Option<(u64, BlockBatch)> {
        self.finished_batches.pop_front()
    }

    /// Returns the index of each unfinished batch of which this seat is the king, with the seats whose
    /// contributions to the current level are missing.
    pub fn list_awaited_seats(&self) -> impl Iterator<Item = (u64, [bool; SEAT_COUNT])> {
        (self.started_indexes.iter()).filter_map(|&index| {
            let run = self.runs.get(&index)?;
            Some((
                index,
                run.list_awaited_seats(&self.seat.rings, self.seat.index)?,
            ))
        })
    }

    /// Returns the number of started batches that have not finished.
    pub fn count_running_batches(&self) -> usize {
        self.started_indexes.len()
    }

    /// Returns the mean over all seats of the bytes that one receives for a batch.
    pub fn count_received_bytes_per_batch(&self) -> usize {
        // The ring sends each gate to the king, which answers every seat for an opening and two for a product.
        let count_columns = |gates: &Level| {
            2 * RING_LENGTH * gates.get_gate_count() - SEEDED_SEAT_COUNT * gates.products.len()
        };
        LEVELS.iter().map(count_columns).sum::<usize>() * get_column_length(self.batch_block_count)
            / SEAT_COUNT
    }

    fn handle_keys(&mut self, seat: usize, payload: &[u8]) -> Result<(), GeneratorError> {
        check_length(seat, payload, get_payload_length(seat, self.seat.index))?;
        self.seat.randomness.insert(seat, payload);
        self.started_indexes
            .clone()
            .into_iter()
            .try_for_each(|index| self.advance_batch(index))
    }

    fn handle_level(
        &mut self,
        seat: usize,
        index: u64,
        level: usize,
        payload: Bytes,
    ) -> Result<(), GeneratorError> {
        let gates = LEVELS.get(level).ok_or(GeneratorError::Message {
            seat,
            field: "level",
        })?;
        let rings = &self.seat.rings;
        let column_count =
            count_message_columns(rings, rings.get_king(index), gates, seat, self.seat.index);
        check_length(
            seat,
            &payload,
            column_count * get_column_length(self.batch_block_count),
        )?;
        if self.last_started_index < Some(index) && !self.runs.contains_key(&index) {
            if self.runs.len() - self.started_indexes.len() >= MAX_BATCHES_IN_FLIGHT {
                return Err(GeneratorError::TooManyBatches);
            }
            self.runs.insert(index, BatchRun::new(index));
        }
        if let Some(run) = self.runs.get_mut(&index) {
            run.receive(level, seat, payload);
        }
        self.advance_batch(index)
    }

    fn advance_batch(&mut self, index: u64) -> Result<(), GeneratorError> {
        let is_ready = self.started_indexes.contains(&index) && self.seat.randomness.is_complete();
        let Some(run) = self.runs.get_mut(&index).filter(|_| is_ready) else {
            return Ok(());
        };
        if let Some(result) = run
            .compute_levels(&mut self.seat, &mut self.scratch, &mut self.outbox)
            .transpose()
        {
            self.runs.remove(&index);
            self.started_indexes.remove(&index);
            self.finished_batches.push_back((index, result?));
        }
        Ok(())
    }
}

/// Checks that `seat` should send this message at all, and that it has the `expected_length`.
fn check_length(seat: usize, payload: &[u8], expected_length: usize) -> Result<(), GeneratorError> {
    match expected_length {
        0 => Err(GeneratorError::Message {
            seat,
            field: "sender",
        }),
        length if length != payload.len() => Err(GeneratorError::Message {
            seat,
            field: "length",
        }),
        _ => Ok(()),
    }
}

impl fmt::Debug for Generator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Generator")
            .field("seat", &self.seat.index)
            .field("started_indexes", &self.started_indexes)
            .finish_non_exhaustive()
    }
}
