//! Inputs that a dealer builds for the coefficients of a challenge that it knows.
//!
//! The dealer deals sharings of degree zero, so each member's shares are the values themselves.

use std::array;

use super::*;
use crate::circuit::CircuitBuilder;
use crate::field::encode_elements;
use crate::testing::{finish_evaluation, generate_batches};

#[test]
fn an_error_that_cancels_under_a_known_challenge_changes_its_coefficient() {
    let mut builder = CircuitBuilder::new();
    for _ in 0..2 {
        let input = builder.add_input();
        builder.require_zero(&[(1, input)]);
    }
    let (circuit, batches) = (Arc::new(builder.build(&[])), generate_batches(1, 1));
    let compute_digest = |inputs: [Fp; 2]| blake3::hash(&encode_elements(&inputs)).into();
    for challenge in (0..5).map(|byte| [byte; 32]) {
        let start_evaluators = |inputs: [Fp; 2], digest| -> [Evaluator; 5] {
            array::from_fn(|member| {
                let blocks = BlockRange::new(vec![batches[member].clone()], 0, 1).unwrap();
                Evaluator::new(circuit.clone(), inputs.into(), blocks, challenge, digest).unwrap()
            })
        };
        let known_digest = compute_digest([Fp::ONE, Fp::ZERO]);
        let [first, second] = [[Fp::ONE, Fp::ZERO], [Fp::ZERO, Fp::ONE]]
            .map(|inputs| start_evaluators(inputs, known_digest)[0].combine_errors());
        let forgery = [second, -first];
        let evaluate =
            |digest| finish_evaluation(&mut start_evaluators(forgery, digest), [0, 1, 2]);
        assert_eq!(evaluate(known_digest), Outcome::Valid(Vec::new()));
        assert_eq!(evaluate(compute_digest(forgery)), Outcome::Invalid);
    }
}
