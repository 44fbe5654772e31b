//! A rank test of the production evaluator, and a test of the one nonlinear mask.
//!
//! With the transcript fixed, each share that a member sends is affine in its input and block shares.
//! The test changes hidden values by sharings that are zero at a pair's points. For each round it
//! checks that masks which no earlier round used span the effect of changing all of them at once.
//! The pair is assumed to see all five members' shares of every round.
//!
//! The transcript may be false: the argument holds for any values that all members apply.

use std::array;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::circuit::{Circuit, CircuitBuilder, Part};
use crate::field::{Fp, raise_to_mersenne_power};
use crate::preprocessing::BlockBatch;
use crate::preprocessing::layout::{FACTOR_COUNT, FACTOR_SCORES, SCORE_COUNT};
use crate::shamir::{Polynomial, get_member_point};
use crate::testing::block_masks::{BlockChange, BlockMask, draw_block_change, list_block_masks};
use crate::testing::rank::{find_unmasked_steps, list_pairs, share_hidden_one};
use crate::testing::{
    generate_batches, open_round, reconstruct_round, share_inputs, start_evaluators,
};
use crate::{Evaluator, EvaluatorError};

const OUTPUT_MASK_INDEX: usize = 4;

/// A shared value that no pair knows.
#[derive(Clone, Copy)]
enum Hidden {
    Input(usize),
    Block { block: usize, column: usize },
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum MaskKind {
    Block(BlockMask),
    Output,
}

/// Increments of hidden values.
type Change = Vec<(Hidden, Fp)>;

fn convert_change(change: BlockChange) -> Change {
    (change.into_iter())
        .map(|(block, column, increment)| (Hidden::Block { block, column }, increment))
        .collect()
}

struct Run {
    circuit: Arc<Circuit>,
    input_shares: [Vec<Fp>; 5],
    batches: [Arc<BlockBatch>; 5],
    openings: Vec<Vec<Fp>>,
    /// Whether the true value of the validity is zero.
    is_valid: bool,
}

impl Run {
    /// Runs `circuit`, and applies `change_opening(round, values)` to the true values of each round.
    fn new(
        circuit: Circuit,
        inputs: &[Fp],
        mut change_opening: impl FnMut(usize, &mut [Fp]),
    ) -> Self {
        let (circuit, rng) = (Arc::new(circuit), &mut ChaCha8Rng::seed_from_u64(1));
        let input_shares = share_inputs(inputs, rng);
        let batches = generate_batches(1, circuit.get_block_count() as usize);
        let mut evaluators =
            start_evaluators(&circuit, &input_shares, std::slice::from_ref(&batches), 0);
        let mut is_valid = false;
        while evaluators[0].get_outcome().is_none() {
            let round = evaluators[0].get_round();
            let mut values = reconstruct_round(&evaluators, [0, 1, 2]);
            is_valid |= values[circuit.locate_part(round, Part::Validity)] == [Fp::ZERO];
            change_opening(round, &mut values);
            for evaluator in &mut evaluators {
                evaluator.apply_opening(values.clone()).unwrap();
            }
        }
        Self {
            circuit,
            input_shares,
            batches,
            openings: evaluators[0].get_openings().to_vec(),
            is_valid,
        }
    }

    /// Runs a circuit with two layers of sign tests, and a requirement whose error is `error`.
    fn with_every_gate(error: Fp, change_opening: impl FnMut(usize, &mut [Fp])) -> Self {
        let mut builder = CircuitBuilder::new();
        let inputs = [(); OUTPUT_MASK_INDEX + 1].map(|()| builder.add_input());
        let subtrahends = [(); 3].map(|()| builder.add_input());
        builder.require_zero(&[(1, inputs[3]), (-1, subtrahends[1])]);
        let results = [0, 1, 2].map(|index| {
            let terms = [(9, inputs[index]), (-1, subtrahends[index])];
            (1, builder.test_nonnegative(&terms, 0))
        });
        let majority = builder.test_nonnegative(&results, -2);
        let output = builder.sum(&[inputs[OUTPUT_MASK_INDEX], majority]);
        let mut inputs = [
            650_000, 2_500_000, 48_000, 5000, 99, 18_000_000, 5000, 120_000,
        ]
        .map(Fp::new);
        inputs[3] += error;
        Self::new(builder.build(&[output]), &inputs, change_opening)
    }

    /// Returns all members' shares of each round, after `change`.
    fn get_view(&self, change: &Change, hidden_one: [Fp; 5]) -> Vec<Vec<Fp>> {
        let mut input_shares = self.input_shares.clone();
        let batches = array::from_fn(|member| {
            let mut batch = BlockBatch::clone(&self.batches[member]);
            for &(hidden, increment) in change {
                *match hidden {
                    Hidden::Input(index) => &mut input_shares[member][index],
                    Hidden::Block { block, column } => batch.get_share_mut(block, column),
                } += increment * hidden_one[member];
            }
            Arc::new(batch)
        });
        let mut view = vec![Vec::new(); self.openings.len()];
        for mut evaluator in start_evaluators(&self.circuit, &input_shares, &[batches], 0) {
            for (round, values) in self.openings.iter().enumerate() {
                let mut shares = evaluator.get_shares(round).unwrap();
                if self.is_valid {
                    // This opens as zero for all valid inputs, which is the intended output.
                    shares.drain(self.circuit.locate_part(round, Part::Validity));
                }
                view[round].extend(shares);
                evaluator.apply_opening(values.clone()).unwrap();
            }
        }
        view
    }

    /// Lists the independent uniform values. Changing an `a` or a `b` changes their products.
    fn list_masks(&self) -> Vec<(MaskKind, Change)> {
        let mut masks = vec![(
            MaskKind::Output,
            vec![(Hidden::Input(OUTPUT_MASK_INDEX), Fp::ONE)],
        )];
        let block_masks = list_block_masks(&self.batches, self.circuit.get_block_count() as usize);
        for (kind, change) in block_masks {
            masks.push((MaskKind::Block(kind), convert_change(change)));
        }
        masks
    }

    /// Returns the rounds at which the view of the operators at the points of `pair` depends on a
    /// secret, if masks of the kind `removed` are constant.
    fn find_leaks(&self, pair: [usize; 2], removed: Option<MaskKind>) -> Vec<usize> {
        let hidden_one =
            share_hidden_one(array::from_fn(get_member_point), pair.map(get_member_point));
        let view = self.get_view(&Vec::new(), hidden_one);
        let masks = self
            .list_masks()
            .into_iter()
            .filter(|(kind, _)| Some(*kind) != removed);
        let masked_views =
            Vec::from_iter(masks.map(|(_, change)| self.get_view(&change, hidden_one)));

        // A random direction lies in a span only if, except with probability 2^-61, all do.
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let mut change = convert_change(draw_block_change(
            self.circuit.get_block_count() as usize,
            rng,
        ));
        let secrets = (0..self.input_shares[0].len()).map(Hidden::Input);
        change.extend(secrets.map(|hidden| (hidden, Fp::random(rng))));
        find_unmasked_steps(&view, &masked_views, &self.get_view(&change, hidden_one))
    }
}

#[test]
fn no_pair_of_members_or_guests_learns_an_input_or_the_output() {
    for error in [Fp::ZERO, -Fp::ONE] {
        let run = Run::with_every_gate(error, |_, _| {});
        // Indexes 5 and 6 stand for guests.
        for pair in list_pairs(5).chain([[0, 5], [4, 6], [5, 6]]) {
            assert_eq!(run.find_leaks(pair, None), [], "pair {pair:?}");
        }
    }
}

#[test]
fn no_pair_learns_an_input_from_false_openings() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let honest_run = Run::with_every_gate(Fp::ZERO, |_, _| {});
    let changes: [fn(Fp, &mut ChaCha8Rng) -> Fp; 4] = [
        |value, _| value + Fp::ONE,
        |value, _| -value,
        |value, rng| value + Fp::from_signed(rng.random_range(-80..80)).halve(),
        |_, rng| Fp::random(rng),
    ];
    // Each set of rounds is false: one, or all. A forged validity makes the members open the output.
    let round_sets = (0..6)
        .map(|round| round..round + 1)
        .chain(std::iter::once(0..6));
    for (rounds, pair) in round_sets
        .zip(list_pairs(5))
        .chain(list_pairs(5).map(|pair| (0..6, pair)))
    {
        for (change, is_validity_forged) in changes.into_iter().zip([false, true, true, true]) {
            let run = Run::with_every_gate(Fp::ZERO, |round, values| {
                if rounds.contains(&round) {
                    values
                        .iter_mut()
                        .for_each(|value| *value = change(*value, rng));
                }
                if is_validity_forged {
                    values[honest_run.circuit.locate_part(round, Part::Validity)].fill(Fp::ZERO);
                }
            });
            assert_ne!(run.openings, honest_run.openings);
            assert_eq!(
                run.find_leaks(pair, None),
                [],
                "rounds {rounds:?}, pair {pair:?}"
            );
        }
    }
}

/// Starts sign tests of `test_count` random inputs, and opens their first round.
fn start_sign_tests(test_count: usize) -> [Evaluator; 5] {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let mut builder = CircuitBuilder::new();
    for _ in 0..test_count {
        let input = builder.add_input();
        builder.test_nonnegative(&[(1, input)], 0);
    }
    let input_shares = share_inputs(
        &Vec::from_iter((0..test_count).map(|_| Fp::random(rng))),
        rng,
    );
    let batches = [generate_batches(4, 1 + test_count)];
    let mut evaluators = start_evaluators(&builder.build(&[]).into(), &input_shares, &batches, 0);
    open_round(&mut evaluators, [0, 1, 2]);
    evaluators
}

/// A random error misses the one that a rank test would need. So this test recovers each true factor as
/// a function of the errors in its masked scores: a product of quadratics without a root.
#[test]
fn no_error_in_the_masked_scores_makes_a_factor_zero() {
    const TEST_COUNT: usize = 40;
    let open_factors = |errors: [Fp; SCORE_COUNT]| {
        let mut evaluators = start_sign_tests(TEST_COUNT);
        let mut values = reconstruct_round(&evaluators, [0, 1, 2]);
        for (values, error) in values.chunks_mut(TEST_COUNT).zip(errors) {
            values.iter_mut().for_each(|value| *value += error);
        }
        for evaluator in &mut evaluators[..3] {
            evaluator.apply_opening(values.clone()).unwrap();
        }
        reconstruct_round(&evaluators, [0, 1, 2])
    };
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let errors: [Fp; SCORE_COUNT] = array::from_fn(|_| Fp::random(rng));
    let [true_factors, false_factors] = [[Fp::ZERO; SCORE_COUNT], errors].map(open_factors);
    for (factor, scores) in FACTOR_SCORES.into_iter().enumerate() {
        let indexes = factor * TEST_COUNT..(factor + 1) * TEST_COUNT;
        let mut expected = true_factors.clone();
        for score in scores {
            let samples = [0, 1, 2].map(|member| {
                let mut errors = [Fp::ZERO; SCORE_COUNT];
                errors[score] = get_member_point(member);
                open_factors(errors)
            });
            for index in indexes.clone() {
                let points = [0, 1, 2].map(|member| (member, samples[member][index]));
                let quadratic = Polynomial::interpolate(points).unwrap();
                let [constant, linear, leading] = quadratic.0;
                let discriminant = linear * linear - Fp::new(4) * constant * leading;
                assert_eq!(discriminant.pow(Fp::MODULUS / 2), -Fp::ONE, "score {score}");
                expected[index] *= quadratic.evaluate(errors[score]) * constant.invert().unwrap();
            }
        }
        assert_eq!(false_factors[indexes.clone()], expected[indexes]);
    }
}

#[test]
fn a_factor_that_is_opened_as_zero_is_refused() {
    let mut evaluators = start_sign_tests(2);
    open_round(&mut evaluators, [0, 1, 2]);
    for index in 0..2 * FACTOR_COUNT {
        let mut values = reconstruct_round(&evaluators, [0, 1, 2]);
        values[index] = Fp::ZERO;
        assert_eq!(
            evaluators[0].apply_opening(values),
            Err(EvaluatorError::ZeroFactor(2))
        );
    }
}

#[test]
fn removing_a_mask_leaks_in_the_rounds_that_it_protects() {
    let run = Run::with_every_gate(Fp::ZERO, |_, _| {});
    assert_eq!(
        run.find_leaks([0, 3], Some(MaskKind::Block(BlockMask::Sign))),
        [0, 3]
    );
    assert_eq!(
        run.find_leaks([0, 3], Some(MaskKind::Block(BlockMask::Score))),
        [1, 4]
    );
    assert_eq!(
        run.find_leaks([0, 3], Some(MaskKind::Block(BlockMask::Blinding))),
        [2, 5]
    );
    assert_eq!(run.find_leaks([0, 3], Some(MaskKind::Output)), [6]);
}

#[test]
fn multiplications_reveal_nothing() {
    let mut builder = CircuitBuilder::new();
    let inputs = [(); OUTPUT_MASK_INDEX + 1].map(|()| builder.add_input());
    let product = (0..12).fold(inputs[0], |product, index| {
        builder.multiply(product, inputs[index % OUTPUT_MASK_INDEX])
    });
    let output = builder.sum(&[product, inputs[OUTPUT_MASK_INDEX]]);
    let run = Run::new(
        builder.build(&[output]),
        &[3, 5, 7, 11, 13].map(Fp::new),
        |_, _| {},
    );
    for pair in list_pairs(5) {
        assert_eq!(run.find_leaks(pair, None), [], "pair {pair:?}");
    }
}

#[test]
fn the_public_legendre_symbol_does_not_depend_on_the_result() {
    const TEST_COUNT: usize = 4000;
    for input in [Fp::ONE, -Fp::ONE] {
        let mut builder = CircuitBuilder::new();
        let wire = builder.add_input();
        (0..TEST_COUNT).for_each(|_| _ = builder.test_nonnegative(&[(1, wire)], 0));
        let run = Run::new(builder.build(&[]), &[input], |_, _| {});
        let factors = &run.openings[2][run.circuit.locate_part(2, Part::BlindedFactors)];
        let mut symbols: Vec<Fp> = (0..TEST_COUNT)
            .map(|test| {
                factors[test..]
                    .iter()
                    .step_by(TEST_COUNT)
                    .fold(Fp::ONE, |product, factor| product * *factor)
            })
            .collect();
        raise_to_mersenne_power(&mut symbols, 60);
        let mut counts = [0; 4];
        for (symbol, masked_input) in symbols.iter().zip(&run.openings[0]) {
            counts[usize::from(*symbol == Fp::ONE) * 2 + masked_input.value() as usize % 2] += 1;
        }
        assert!(
            counts.iter().all(|count| (880..1120).contains(count)),
            "{counts:?}"
        );
    }
}
