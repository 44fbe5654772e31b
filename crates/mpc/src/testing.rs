//! Runs all five parties in one thread, for tests and benchmarks. These functions panic on errors.

pub mod block_masks;
pub mod rank;

use std::array;
use std::sync::Arc;

use fearless_simd::Level;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::circuit::Circuit;
use crate::field::Fp;
use crate::preprocessing::{BlockBatch, BlockRange, Generator, GeneratorConfig, SEAT_COUNT};
use crate::shamir::{self, MEMBER_COUNT, QUORUM_SIZE, get_member_point};
use crate::simd::LEVEL;
use crate::{Evaluator, Outcome};

/// The challenge of [`start_evaluators`].
const CHALLENGE: [u8; 32] = [7; 32];
/// The input digest of [`start_evaluators`], whose inputs do not depend on the coefficients.
const INPUT_DIGEST: [u8; 32] = [8; 32];

/// Returns the best level of this processor and every level below it.
pub(crate) fn list_levels() -> Vec<Level> {
    let best = Level::new();
    #[cfg(target_arch = "x86_64")]
    let lower = [
        best.as_sse4_2().map(Level::Sse4_2),
        best.as_avx2().map(Level::Avx2),
    ];
    #[cfg(not(target_arch = "x86_64"))]
    let lower = [None];
    lower
        .into_iter()
        .flatten()
        .chain([Level::baseline(), best])
        .collect()
}

/// Returns the results of `task` under each instruction set of this processor, the best one last.
pub fn run_at_each_level<T>(mut task: impl FnMut() -> T) -> Vec<T> {
    let run_task = |level| {
        LEVEL.set(level);
        task()
    };
    list_levels().into_iter().map(run_task).collect()
}

/// Makes this thread's field kernels use at most AVX2. Ciphers and hashes choose their instructions themselves.
pub fn disable_avx512() {
    #[cfg(target_arch = "x86_64")]
    if let Some(token) = Level::new().as_avx2() {
        LEVEL.set(Level::Avx2(token));
    }
}

/// The generators of one epoch, linked in memory.
#[derive(Debug)]
pub struct LocalCommittee {
    /// The generator of each seat.
    pub generators: [Generator; SEAT_COUNT],
    /// The number of messages delivered so far.
    pub message_count: usize,
    /// The number of bytes delivered so far.
    pub byte_count: usize,
    next_index: u64,
}

impl LocalCommittee {
    /// Starts an epoch of the five members of a group.
    pub fn new(seed: u64, batch_block_count: usize) -> Self {
        Self::with_points(seed, array::from_fn(get_member_point), batch_block_count)
    }

    /// Starts an epoch of seats with the given evaluation `points`. The first two seats without their
    /// members' points are guests, and light.
    pub fn with_points(seed: u64, points: [Fp; SEAT_COUNT], batch_block_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut is_light = [false; SEAT_COUNT];
        let guests = (0..SEAT_COUNT).filter(|&seat| points[seat] != get_member_point(seat));
        guests.take(2).for_each(|seat| is_light[seat] = true);
        let generators = array::from_fn(|seat| {
            Generator::new(
                GeneratorConfig {
                    seat,
                    points,
                    is_light,
                    batch_block_count,
                },
                &mut rng,
            )
            .expect("valid configuration")
        });
        Self {
            generators,
            message_count: 0,
            byte_count: 0,
            next_index: 0,
        }
    }

    /// Generates the next batch, and returns each seat's shares of it.
    pub fn generate_batch(&mut self) -> [Arc<BlockBatch>; SEAT_COUNT] {
        for generator in &mut self.generators {
            generator
                .start_batch(self.next_index)
                .expect("increasing index");
        }
        self.next_index += 1;
        while let Some((sender, (recipient, message))) =
            (0..SEAT_COUNT).find_map(|seat| Some((seat, self.generators[seat].poll_message()?)))
        {
            self.message_count += 1;
            self.byte_count += message.len();
            self.generators[recipient]
                .handle_message(sender, message)
                .expect("valid message");
        }
        self.generators
            .each_mut()
            .map(|generator| Arc::new(generator.poll_batch().expect("finished batch").1))
    }
}

/// Returns each member's shares of one batch of `block_count` blocks.
pub fn generate_batches(seed: u64, block_count: usize) -> [Arc<BlockBatch>; MEMBER_COUNT] {
    LocalCommittee::new(seed, block_count).generate_batch()
}

/// Returns each member's shares of `inputs`.
pub fn share_inputs(inputs: &[Fp], rng: &mut impl RngCore) -> [Vec<Fp>; MEMBER_COUNT] {
    let sharings: Vec<_> = inputs
        .iter()
        .map(|input| shamir::share(*input, [Fp::random(rng), Fp::random(rng)]))
        .collect();
    array::from_fn(|member| sharings.iter().map(|shares| shares[member]).collect())
}

/// Starts each member's evaluator on the blocks from `offset` of the concatenated `batches`, without an
/// external error.
pub fn start_evaluators(
    circuit: &Arc<Circuit>,
    input_shares: &[Vec<Fp>; MEMBER_COUNT],
    batches: &[[Arc<BlockBatch>; MEMBER_COUNT]],
    offset: usize,
) -> [Evaluator; MEMBER_COUNT] {
    array::from_fn(|member| {
        let batches = batches
            .iter()
            .map(|shares| Arc::clone(&shares[member]))
            .collect();
        let blocks = BlockRange::new(batches, offset, circuit.get_block_count() as usize)
            .expect("enough blocks");
        let mut evaluator = Evaluator::new(
            Arc::clone(circuit),
            input_shares[member].clone(),
            blocks,
            CHALLENGE,
            INPUT_DIGEST,
        )
        .expect("matching inputs");
        evaluator.set_external_error(Fp::ZERO);
        evaluator
    })
}

/// Returns the true values of the current round, from the shares of the `active` members.
pub fn reconstruct_round(
    evaluators: &[Evaluator; MEMBER_COUNT],
    active: [usize; QUORUM_SIZE],
) -> Vec<Fp> {
    let round = evaluators[active[0]].get_round();
    let shares = active.map(|member| evaluators[member].get_shares(round).expect("current round"));
    shamir::reconstruct(array::from_fn(|index| (active[index], &shares[index][..])))
        .expect("distinct members")
}

/// Opens the current round among the `active` members, and applies it to those members only.
pub fn open_round(evaluators: &mut [Evaluator; MEMBER_COUNT], active: [usize; QUORUM_SIZE]) {
    let values = reconstruct_round(evaluators, active);
    for member in active {
        evaluators[member]
            .apply_opening(values.clone())
            .expect("matching opening");
    }
}

/// Opens every remaining round among the `active` members.
pub fn finish_evaluation(
    evaluators: &mut [Evaluator; MEMBER_COUNT],
    active: [usize; QUORUM_SIZE],
) -> Outcome {
    loop {
        match evaluators[active[0]].get_outcome() {
            Some(outcome) => return outcome,
            None => open_round(evaluators, active),
        }
    }
}
