//! One member's evaluation of one circuit on one block range.

#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use zeroize::Zeroizing;

use crate::circuit::{Circuit, PARTS, Part, VALIDITY_TRIPLE};
use crate::field::Fp;
use crate::preprocessing::BlockRange;
use crate::preprocessing::layout::{FACTOR_COUNT, get_triple_columns};
use crate::sign_test::{OPENING_COUNTS, SignTests};

/// Why an [`Evaluator`] refused a call. Its state is unchanged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvaluatorError {
    /// The number of inputs, blocks or opened values does not match the circuit.
    #[error("expected {expected} {name}, but got {actual}")]
    Count {
        /// What was counted.
        name: &'static str,
        /// The number that the circuit needs.
        expected: usize,
        /// The number that was passed.
        actual: usize,
    },
    /// The round depends on openings that have not been applied.
    #[error("round {round} is after the current round {current_round}")]
    NotReached {
        /// The requested round.
        round: usize,
        /// The number of applied openings.
        current_round: usize,
    },
    /// Every round has been opened, or the inputs are invalid and the outputs stay secret.
    #[error("the evaluation ended before round {0}")]
    Finished(usize),
    /// The round opens the masked error, which needs [`Evaluator::set_external_error`].
    #[error("round {0} needs the external error")]
    MissingExternalError(usize),
    /// The opening is false, since no true factor of a sign test is zero.
    #[error("round {0} opens a factor of a sign test as zero")]
    ZeroFactor(usize),
}

/// How an evaluation ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// A requirement failed, or the external error is not zero. No output was opened.
    Invalid,
    /// The circuit's outputs.
    Valid(Vec<Fp>),
}

/// Evaluates a circuit on one member's shares.
///
/// Each round, any three members' [`Self::get_shares`] reconstruct the values that every member
/// passes to [`Self::apply_opening`]. Shares are a pure function of the inputs, the blocks and the
/// earlier openings, so a standby catches up by applying the openings in order.
///
/// A block range must serve one circuit and one set of inputs only.
pub struct Evaluator {
    circuit: Arc<Circuit>,
    blocks: BlockRange,
    coefficient_key: [u8; 32],
    wires: Zeroizing<Vec<Fp>>,
    external_error: Zeroizing<Option<Fp>>,
    openings: Vec<Vec<Fp>>,
}

impl Evaluator {
    /// Starts an evaluation. `blocks` must have exactly the circuit's block count.
    ///
    /// The coefficients of the requirements hash `challenge` and `input_digest`, which must determine every
    /// member's `input_shares`. So a dealer that knows `challenge` still cannot choose its input for them.
    /// Both must be the same for all members, and `blocks`, which has the masks, serves one pair only.
    pub fn new(
        circuit: Arc<Circuit>,
        input_shares: Vec<Fp>,
        blocks: BlockRange,
        challenge: [u8; 32],
        input_digest: [u8; 32],
    ) -> Result<Self, EvaluatorError> {
        let input_shares = Zeroizing::new(input_shares);
        check_count(
            "input shares",
            circuit.get_input_count(),
            input_shares.len(),
        )?;
        check_count(
            "blocks",
            circuit.get_block_count() as usize,
            blocks.get_block_count(),
        )?;
        let mut wires = Zeroizing::new(vec![Fp::ZERO; circuit.wire_count]);
        for (wire, share) in circuit.inputs.iter().zip(input_shares.iter()) {
            wires[wire.0] = *share;
        }
        let mut evaluator = Self {
            external_error: (!circuit.has_external_error).then_some(Fp::ZERO).into(),
            circuit,
            blocks,
            coefficient_key: blake3::keyed_hash(&challenge, &input_digest).into(),
            wires,
            openings: Vec::new(),
        };
        evaluator.evaluate_combinations();
        Ok(evaluator)
    }

    /// Sets this member's `share` of the value of [`require_no_external_error`]. Only the first call
    /// counts. The value must not depend on an opening of this evaluation.
    ///
    /// [`require_no_external_error`]: crate::circuit::CircuitBuilder::require_no_external_error
    pub fn set_external_error(&mut self, share: Fp) {
        self.external_error.get_or_insert(share);
    }

    /// Returns whether a later round needs [`Self::set_external_error`].
    pub fn needs_external_error(&self) -> bool {
        self.external_error.is_none()
    }

    /// Returns the circuit.
    pub fn get_circuit(&self) -> &Circuit {
        &self.circuit
    }

    /// Returns the number of applied openings, which is the index of the next round to open.
    pub fn get_round(&self) -> usize {
        self.openings.len()
    }

    /// Returns the applied openings, in order.
    pub fn get_openings(&self) -> &[Vec<Fp>] {
        &self.openings
    }

    /// Returns whether `round` opens the validity or the outputs.
    pub fn is_output_round(&self, round: usize) -> bool {
        self.circuit.is_output_round(round)
    }

    /// Returns the outcome, once the evaluation has ended.
    pub fn get_outcome(&self) -> Option<Outcome> {
        let output_round = self.circuit.get_round_count() - 1;
        if self.get_round() < output_round {
            None
        } else if self.get_opened(output_round - 1, Part::Validity) != [Fp::ZERO] {
            Some(Outcome::Invalid)
        } else {
            self.openings.get(output_round).cloned().map(Outcome::Valid)
        }
    }

    /// Returns this member's shares of the values that `round` opens, for the current round or any
    /// earlier one. It refuses the outputs' round if the inputs are invalid.
    pub fn get_shares(&self, round: usize) -> Result<Vec<Fp>, EvaluatorError> {
        self.check_round(round)?;
        let mut shares = vec![Fp::ZERO; self.circuit.get_opening_count(round)];
        for part in PARTS {
            let indexes = self.circuit.locate_part(round, part);
            if !indexes.is_empty() {
                self.write_shares(round, part, &mut shares[indexes]);
            }
        }
        Ok(shares)
    }

    /// Applies the opened `values` of the current round.
    pub fn apply_opening(&mut self, values: Vec<Fp>) -> Result<(), EvaluatorError> {
        let round = self.get_round();
        self.check_round(round)?;
        check_count(
            "opened values",
            self.circuit.get_opening_count(round),
            values.len(),
        )?;
        if values[self.circuit.locate_part(round, Part::BlindedFactors)].contains(&Fp::ZERO) {
            return Err(EvaluatorError::ZeroFactor(round));
        }
        self.openings.push(values);
        self.finish_multiplications(round);
        if !self.get_opened(round, Part::BlindedFactors).is_empty() {
            self.finish_sign_tests(round + 1 - OPENING_COUNTS.len(), round);
        }
        self.evaluate_combinations();
        Ok(())
    }

    fn check_round(&self, round: usize) -> Result<(), EvaluatorError> {
        let current_round = self.get_round();
        if round >= current_round && self.get_outcome().is_some() {
            Err(EvaluatorError::Finished(round))
        } else if round > current_round {
            Err(EvaluatorError::NotReached {
                round,
                current_round,
            })
        } else if self.needs_external_error()
            && !self
                .circuit
                .locate_part(round, Part::MaskedError)
                .is_empty()
        {
            Err(EvaluatorError::MissingExternalError(round))
        } else {
            Ok(())
        }
    }

    fn write_shares(&self, round: usize, part: Part, shares: &mut [Fp]) {
        let layer = &self.circuit.layers[round];
        match part {
            Part::MaskedInputs => {
                for (share, (operand, _)) in shares.iter_mut().zip(&layer.sign_tests) {
                    *share = self.wires[operand.0];
                }
                self.get_sign_tests(round).mask_inputs(shares);
            }
            Part::MaskedScores => {
                let masked_inputs = self.get_opened(round - 1, Part::MaskedInputs);
                self.get_sign_tests(round - 1)
                    .mask_scores(masked_inputs, shares);
            }
            Part::BlindedFactors => {
                let masked_scores = self.get_opened(round - 1, Part::MaskedScores);
                self.get_sign_tests(round - 2)
                    .blind_factors(masked_scores, shares);
            }
            Part::MaskedOperands => {
                for (pair, gate) in shares
                    .as_chunks_mut()
                    .0
                    .iter_mut()
                    .zip(&layer.multiplications)
                {
                    let [a, b, _] = self.get_triple(gate.triple);
                    *pair = [self.wires[gate.left.0] - a, self.wires[gate.right.0] - b];
                }
            }
            Part::MaskedError => {
                shares[0] = self.combine_errors() - self.get_triple(VALIDITY_TRIPLE)[0];
            }
            Part::Validity => {
                let [_, b, product] = self.get_triple(VALIDITY_TRIPLE);
                shares[0] = self.get_opened(round - 1, Part::MaskedError)[0] * b + product;
            }
            Part::Outputs => {
                for (share, output) in shares.iter_mut().zip(&self.circuit.outputs) {
                    *share = self.wires[output.0];
                }
            }
        }
    }

    fn finish_multiplications(&mut self, round: usize) {
        for (index, gate) in self.circuit.layers[round]
            .multiplications
            .iter()
            .enumerate()
        {
            let [left, right] = self.get_opened(round, Part::MaskedOperands).as_chunks().0[index];
            let [a, b, product] = self.get_triple(gate.triple);
            self.wires[gate.output.0] = left * (right + b) + right * a + product;
        }
    }

    /// Returns a share of a value that is zero for valid inputs. The coefficients are drawn after the
    /// inputs, so no error can cancel another.
    fn combine_errors(&self) -> Fp {
        let mut words = vec![[0; 8]; self.circuit.requirements.len()];
        blake3::Hasher::new_keyed(&self.coefficient_key)
            .update(b"bulwark validity coefficients v1")
            .finalize_xof()
            .fill(words.as_flattened_mut());
        (self.circuit.requirements.iter().zip(words))
            .map(|(wire, word)| self.wires[wire.0] * Fp::from_random_bytes(word))
            .chain(*self.external_error)
            .sum()
    }

    fn finish_sign_tests(&mut self, layer: usize, round: usize) {
        let results = Zeroizing::new(self.get_sign_tests(layer).get_results(
            self.get_opened(layer, Part::MaskedInputs),
            self.get_opened(round, Part::BlindedFactors),
        ));
        for ((_, wire), result) in self.circuit.layers[layer]
            .sign_tests
            .iter()
            .zip(results.iter())
        {
            self.wires[wire.0] = *result;
        }
    }

    fn evaluate_combinations(&mut self) {
        let Some(layer) = self.circuit.layers.get(self.get_round()) else {
            return;
        };
        for gate in &layer.combinations {
            let sum: Fp = gate
                .terms
                .iter()
                .map(|(coefficient, wire)| *coefficient * self.wires[wire.0])
                .sum();
            self.wires[gate.output.0] = sum + gate.constant;
        }
    }

    fn get_opened(&self, round: usize, part: Part) -> &[Fp] {
        &self.openings[round][self.circuit.locate_part(round, part)]
    }

    fn get_sign_tests(&self, layer: usize) -> SignTests<'_> {
        let layer = &self.circuit.layers[layer];
        SignTests {
            range: &self.blocks,
            blocks: layer.first_block..layer.first_block + layer.sign_tests.len(),
        }
    }

    /// Returns shares of `[a, b, a * b]`.
    fn get_triple(&self, index: usize) -> [Fp; 3] {
        get_triple_columns(index % FACTOR_COUNT)
            .map(|column| self.blocks.get_share(index / FACTOR_COUNT, column))
    }
}

fn check_count(name: &'static str, expected: usize, actual: usize) -> Result<(), EvaluatorError> {
    if expected == actual {
        Ok(())
    } else {
        Err(EvaluatorError::Count {
            name,
            expected,
            actual,
        })
    }
}

impl fmt::Debug for Evaluator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Evaluator")
            .field("round", &self.get_round())
            .finish_non_exhaustive()
    }
}
