//! Arithmetic circuits with exact sign tests, scheduled into rounds of openings.

use std::ops::Range;

use crate::field::Fp;
use crate::preprocessing::BLOCK_TRIPLE_COUNT;
use crate::preprocessing::layout::FACTOR_COUNT;
use crate::sign_test::OPENING_COUNTS;

/// The Beaver triple that blinds the combined error.
pub(crate) const VALIDITY_TRIPLE: usize = 0;

/// A secret value of the [`CircuitBuilder`] that returned it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Wire(pub(crate) usize);

/// `output = constant + sum(coefficient * wire)`.
#[derive(Debug, Clone)]
pub(crate) struct Combination {
    pub terms: Vec<(Fp, Wire)>,
    pub constant: Fp,
    pub output: Wire,
}

/// `output = left * right`, with the Beaver triple of index `triple`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Multiplication {
    pub left: Wire,
    pub right: Wire,
    pub output: Wire,
    pub triple: usize,
}

/// The gates whose operands are known after the same number of openings.
#[derive(Debug, Clone, Default)]
pub(crate) struct Layer {
    /// Evaluated in order, before the other gates start.
    pub combinations: Vec<Combination>,
    /// Each test's operand and result.
    pub sign_tests: Vec<(Wire, Wire)>,
    /// The block of the first sign test. The others follow it.
    pub first_block: usize,
    pub multiplications: Vec<Multiplication>,
}

/// A run of values in a round's opening. A round opens its parts in the order of [`PARTS`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    /// The first round of the sign tests of this round's layer.
    MaskedInputs,
    /// The second round of the sign tests of the previous layer.
    MaskedScores,
    /// The third round of the sign tests of the layer before that.
    BlindedFactors,
    /// `left - a` and `right - b` of each multiplication.
    MaskedOperands,
    /// A random combination of the requirements and the external error, less `a`.
    MaskedError,
    /// That combination, times the nonzero `b`.
    Validity,
    /// The circuit's outputs.
    Outputs,
}

pub(crate) const PARTS: [Part; 7] = [
    Part::MaskedInputs,
    Part::MaskedScores,
    Part::BlindedFactors,
    Part::MaskedOperands,
    Part::MaskedError,
    Part::Validity,
    Part::Outputs,
];

/// The most that a round reveals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OpeningKind {
    /// Values under masks of their own, which reveal nothing.
    Masked,
    /// Whether the inputs are valid.
    Validity,
    /// The circuit's outputs.
    Outputs,
}

impl Part {
    fn get_kind(self) -> OpeningKind {
        match self {
            Self::MaskedInputs
            | Self::MaskedScores
            | Self::BlindedFactors
            | Self::MaskedOperands
            | Self::MaskedError => OpeningKind::Masked,
            Self::Validity => OpeningKind::Validity,
            Self::Outputs => OpeningKind::Outputs,
        }
    }
}

/// Builds a [`Circuit`]. Each gate is scheduled in the earliest round that its operands allow.
#[derive(Debug, Default)]
pub struct CircuitBuilder {
    /// For each wire, the number of openings after which it is known.
    depths: Vec<usize>,
    inputs: Vec<Wire>,
    layers: Vec<Layer>,
    multiplication_count: usize,
    requirements: Vec<Wire>,
    has_external_error: bool,
}

impl CircuitBuilder {
    /// Creates an empty circuit.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends an input.
    pub fn add_input(&mut self) -> Wire {
        let wire = self.add_wire(0);
        self.inputs.push(wire);
        wire
    }

    /// Returns `constant + sum(coefficient * wire)` over `terms`. It needs no interaction.
    pub fn combine(&mut self, terms: &[(i64, Wire)], constant: i64) -> Wire {
        let depth = terms
            .iter()
            .map(|(_, wire)| self.depths[wire.0])
            .max()
            .unwrap_or(0);
        let output = self.add_wire(depth);
        let terms = terms
            .iter()
            .map(|&(coefficient, wire)| (Fp::from_signed(coefficient), wire))
            .collect();
        self.layers[depth].combinations.push(Combination {
            terms,
            constant: Fp::from_signed(constant),
            output,
        });
        output
    }

    /// Returns the sum of `wires`. It needs no interaction.
    pub fn sum(&mut self, wires: &[Wire]) -> Wire {
        self.combine(&wires.iter().map(|wire| (1, *wire)).collect::<Vec<_>>(), 0)
    }

    /// Returns `left * right`. It takes one round and a fifth of a block.
    pub fn multiply(&mut self, left: Wire, right: Wire) -> Wire {
        let depth = self.depths[left.0].max(self.depths[right.0]);
        let output = self.add_wire(depth + 1);
        self.multiplication_count += 1;
        let triple = VALIDITY_TRIPLE + self.multiplication_count;
        self.layers[depth].multiplications.push(Multiplication {
            left,
            right,
            output,
            triple,
        });
        output
    }

    /// Returns 1 if the combination of `terms` and `constant` is in `0..2^60` modulo `p`, and
    /// otherwise 0. It takes three rounds and one block.
    pub fn test_nonnegative(&mut self, terms: &[(i64, Wire)], constant: i64) -> Wire {
        let operand = self.combine(terms, constant);
        let depth = self.depths[operand.0];
        let result = self.add_wire(depth + OPENING_COUNTS.len());
        self.layers[depth].sign_tests.push((operand, result));
        result
    }

    /// Makes the evaluation end as invalid, with no output opened, unless the combination of `terms`
    /// is zero.
    ///
    /// # Panics
    /// If a term depends on a sign test or a multiplication. A member could then turn the validity
    /// into a test of an input, by an error in an opening.
    pub fn require_zero(&mut self, terms: &[(i64, Wire)]) {
        let difference = self.combine(terms, 0);
        assert_eq!(
            self.depths[difference.0], 0,
            "terms must be linear in the inputs"
        );
        self.requirements.push(difference);
    }

    /// Makes the evaluation end as invalid unless the value of [`crate::Evaluator::set_external_error`] is
    /// zero. That value is not needed in the first rounds, so a proof can be checked beside them.
    pub fn require_no_external_error(&mut self) {
        self.has_external_error = true;
    }

    /// Finishes a circuit that opens its validity, and in the next round its `outputs`.
    pub fn build(mut self, outputs: &[Wire]) -> Circuit {
        // The masked error, the validity and the outputs each need a round.
        let round_count = self.layers.len().max(3);
        self.layers.resize_with(round_count, Layer::default);
        let mut block_count =
            (VALIDITY_TRIPLE + 1 + self.multiplication_count).div_ceil(FACTOR_COUNT);
        for layer in &mut self.layers {
            layer.first_block = block_count;
            block_count += layer.sign_tests.len();
        }
        Circuit {
            wire_count: self.depths.len(),
            inputs: self.inputs,
            layers: self.layers,
            has_external_error: self.has_external_error,
            requirements: self.requirements,
            outputs: outputs.to_vec(),
            block_count,
        }
    }

    fn add_wire(&mut self, depth: usize) -> Wire {
        if self.layers.len() <= depth {
            self.layers.resize_with(depth + 1, Layer::default);
        }
        self.depths.push(depth);
        Wire(self.depths.len() - 1)
    }
}

/// A circuit with one layer for each round. Its first blocks supply Beaver triples, and each of
/// the others serves one sign test.
#[derive(Debug, Clone)]
pub struct Circuit {
    pub(crate) wire_count: usize,
    pub(crate) inputs: Vec<Wire>,
    pub(crate) layers: Vec<Layer>,
    pub(crate) has_external_error: bool,
    /// The wires that are zero for valid inputs.
    pub(crate) requirements: Vec<Wire>,
    pub(crate) outputs: Vec<Wire>,
    block_count: usize,
}

impl Circuit {
    /// Returns the number of inputs.
    pub fn get_input_count(&self) -> usize {
        self.inputs.len()
    }

    /// Returns the number of blocks that one evaluation consumes.
    pub fn get_block_count(&self) -> u64 {
        self.block_count as u64
    }

    /// Returns the number of triples in the blocks that one evaluation consumes.
    pub fn get_triple_count(&self) -> u64 {
        self.get_block_count() * BLOCK_TRIPLE_COUNT
    }

    /// Returns the number of rounds of openings.
    pub fn get_round_count(&self) -> usize {
        self.layers.len()
    }

    /// Returns whether `round` opens the validity or the outputs. These are the last two rounds.
    pub fn is_output_round(&self, round: usize) -> bool {
        (self.layers.len() - 2..self.layers.len()).contains(&round)
    }

    /// Returns what `round` reveals. A round after the last counts as the outputs.
    pub fn get_opening_kind(&self, round: usize) -> OpeningKind {
        if round >= self.layers.len() {
            return OpeningKind::Outputs;
        }
        let parts = (PARTS.into_iter()).filter(|part| self.get_part_length(round, *part) > 0);
        parts
            .map(Part::get_kind)
            .fold(OpeningKind::Masked, Ord::max)
    }

    /// Returns the number of values that `round` opens, or zero if there is no such round.
    pub fn get_opening_count(&self, round: usize) -> usize {
        if round >= self.layers.len() {
            return 0;
        }
        PARTS
            .iter()
            .map(|part| self.get_part_length(round, *part))
            .sum()
    }

    /// Returns the indexes of `part` in the opening of `round`.
    pub(crate) fn locate_part(&self, round: usize, part: Part) -> Range<usize> {
        let earlier_parts = PARTS.iter().take_while(|other| **other != part);
        let start = earlier_parts
            .map(|other| self.get_part_length(round, *other))
            .sum();
        start..start + self.get_part_length(round, part)
    }

    fn get_part_length(&self, round: usize, part: Part) -> usize {
        let count_test_openings = |age: usize| {
            round.checked_sub(age).map_or(0, |layer| {
                self.layers[layer].sign_tests.len() * OPENING_COUNTS[age]
            })
        };
        let remaining_round_count = self.layers.len() - 1 - round;
        match part {
            Part::MaskedInputs => count_test_openings(0),
            Part::MaskedScores => count_test_openings(1),
            Part::BlindedFactors => count_test_openings(2),
            Part::MaskedOperands => 2 * self.layers[round].multiplications.len(),
            Part::MaskedError => usize::from(remaining_round_count == 2),
            Part::Validity => usize::from(remaining_round_count == 1),
            Part::Outputs if remaining_round_count == 0 => self.outputs.len(),
            Part::Outputs => 0,
        }
    }
}
