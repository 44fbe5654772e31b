//! The loan check: its policy and its circuit.

use serde::{Deserialize, Serialize};

use crate::circuit::{Circuit, CircuitBuilder, Wire};
use crate::range_proof::{self, AMOUNT_BIT_COUNT, AMOUNT_COUNT};

/// The largest valid input amount, in cents.
pub const MAX_AMOUNT: u64 = (1 << AMOUNT_BIT_COUNT) - 1;
/// The largest number of contributors to one check.
pub const MAX_CONTRIBUTOR_COUNT: usize = 128;
/// The largest number of scenarios in a policy.
pub const MAX_SCENARIO_COUNT: usize = 2048;
/// The largest ratio or rate in a policy, in basis points.
pub const MAX_BASIS_POINTS: u32 = 100_000;
/// The largest `max_exposure_months`.
pub const MAX_EXPOSURE_MONTHS: u32 = 12_000;
/// An application's amounts: monthly income, requested amount, monthly payment and the part of the
/// requested amount that has a variable rate.
pub const APPLICATION_AMOUNT_COUNT: usize = 4;
/// The index of the verdict mask among the inputs. It follows the application's amounts.
pub const VERDICT_MASK_INDEX: usize = APPLICATION_AMOUNT_COUNT;

// A scenario has the largest operands: every payment and variable-rate amount, at the highest shock.
const _: () = assert!(
    (120_000 + MAX_BASIS_POINTS as u64) * (1 + MAX_CONTRIBUTOR_COUNT as u64) * MAX_AMOUNT < 1 << 59
);

/// One stress scenario.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The rise in the annual rate on variable-rate balances, in basis points.
    pub rate_shock_bps: u32,
    /// The limit on the debt-to-income ratio after the rise, in basis points.
    pub max_dti_bps: u32,
}

/// The public parameters of a loan check.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoanPolicy {
    /// The limit on the debt-to-income ratio, in basis points.
    pub max_dti_bps: u32,
    /// The limit on total debt, in months of income.
    pub max_exposure_months: u32,
    /// The number of scenarios that must pass.
    pub min_passed_scenarios: u32,
    /// The stress scenarios.
    pub scenarios: Vec<Scenario>,
}

/// A policy field that exceeds its limit.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {value}, but must be at most {maximum}")]
pub struct PolicyError {
    /// The path of the field.
    pub field: String,
    /// The value of the field.
    pub value: u64,
    /// The largest valid value.
    pub maximum: u64,
}

impl LoanPolicy {
    /// Checks the limits that keep both sides of every comparison below `2^59`.
    pub fn validate(&self) -> Result<(), PolicyError> {
        let scenario_count = u32::try_from(self.scenarios.len()).unwrap_or(u32::MAX);
        check_limit(
            "scenarios.length",
            scenario_count,
            MAX_SCENARIO_COUNT as u32,
        )?;
        check_limit("max_dti_bps", self.max_dti_bps, MAX_BASIS_POINTS)?;
        check_limit(
            "max_exposure_months",
            self.max_exposure_months,
            MAX_EXPOSURE_MONTHS,
        )?;
        check_limit(
            "min_passed_scenarios",
            self.min_passed_scenarios,
            scenario_count,
        )?;
        for (index, scenario) in self.scenarios.iter().enumerate() {
            for (name, value) in [
                ("rate_shock_bps", scenario.rate_shock_bps),
                ("max_dti_bps", scenario.max_dti_bps),
            ] {
                check_limit(
                    format_args!("scenarios[{index}].{name}"),
                    value,
                    MAX_BASIS_POINTS,
                )?;
            }
        }
        Ok(())
    }
}

fn check_limit(field: impl ToString, value: u32, maximum: u32) -> Result<(), PolicyError> {
    if value <= maximum {
        return Ok(());
    }
    Err(PolicyError {
        field: field.to_string(),
        value: value.into(),
        maximum: maximum.into(),
    })
}

/// Builds the `default` policy, of whose 289 scenarios a majority must pass. Rate shocks rise from
/// 12 to 588 basis points, and their debt-to-income limits from 35% to 47.93%, ever more slowly.
///
/// Both rise strictly, so each scenario is the median at some ratio of variable-rate debt to income.
/// The curvature keeps those ratios apart: on a straight line the middle scenario would decide alone.
pub fn build_default_policy() -> LoanPolicy {
    let scenarios: Vec<Scenario> = (0..289)
        .map(|index| Scenario {
            rate_shock_bps: 12 + 2 * index,
            max_dti_bps: 3500 + 8 * index - index * index / 82,
        })
        .collect();
    LoanPolicy {
        max_dti_bps: 4300,
        max_exposure_months: 60,
        min_passed_scenarios: scenarios.len() as u32 / 2 + 1,
        scenarios,
    }
}

/// Returns the number of inputs of a check with `contributor_count` contributors.
pub const fn count_inputs(contributor_count: usize) -> usize {
    APPLICATION_AMOUNT_COUNT + 1 + range_proof::INPUT_COUNT * contributor_count
}

/// Returns the number of blocks that a check consumes, with any number of contributors.
pub fn count_blocks(policy: &LoanPolicy) -> u64 {
    let range_test_count = 2 * (APPLICATION_AMOUNT_COUNT + AMOUNT_COUNT);
    // The debt-to-income test, the exposure test, the threshold on passed scenarios, and one block
    // for the consistency mask and the validity test.
    (range_test_count + policy.scenarios.len() + 4) as u64
}

/// Builds the circuit of a check under a `policy` that passes [`LoanPolicy::validate`], with at
/// most [`MAX_CONTRIBUTOR_COUNT`] contributors.
///
/// The inputs are the application's amounts and the verdict mask, then each contributor's
/// [`range_proof::derive_inputs`]. The only output is
/// `mask + dti_ok + 2 * exposure_ok + 4 * stress_ok`. It is opened only if every amount is at most
/// [`MAX_AMOUNT`], and the variable-rate amount is at most the requested amount.
pub fn build_circuit(policy: &LoanPolicy, contributor_count: usize) -> Circuit {
    let mut builder = CircuitBuilder::new();
    let income = add_amount_input(&mut builder);
    let requested_amount = add_amount_input(&mut builder);
    let requested_payment = add_amount_input(&mut builder);
    let variable_rate_amount = builder.add_input();
    // The first test leaves `0..2^60`. There, an excess over `requested_amount` wraps the
    // difference to at least `p - (2^60 - 1) = 2^60`, which fails the second.
    builder.require_nonnegative(&[(1, variable_rate_amount)], 0);
    builder.require_nonnegative(&[(1, requested_amount), (-1, variable_rate_amount)], 0);
    let mask = builder.add_input();
    let positions = Vec::from_iter((0..contributor_count).map(|_| builder.add_proven_amounts()));
    let applied_amounts = [requested_amount, variable_rate_amount, requested_payment];
    let [balance, variable_rate_balance, payment] = std::array::from_fn(|index| {
        let total = builder.sum(&Vec::from_iter(
            positions.iter().map(|amounts| amounts[index]),
        ));
        // Valid proofs imply this bound. Its six sign tests exclude an overflow without relying on
        // the proofs' hash function, and keep a default check above 50,000 triples.
        require_range(&mut builder, total, contributor_count as u64 * MAX_AMOUNT);
        builder.sum(&[total, applied_amounts[index]])
    });

    let dti_ok = builder.test_nonnegative(
        &[(policy.max_dti_bps.into(), income), (-10_000, payment)],
        0,
    );
    let exposure_ok = builder.test_nonnegative(
        &[(policy.max_exposure_months.into(), income), (-1, balance)],
        0,
    );
    let passed_scenarios: Vec<(i64, Wire)> = policy
        .scenarios
        .iter()
        .map(|scenario| {
            let margin = [
                (12 * i64::from(scenario.max_dti_bps), income),
                (-120_000, payment),
                (-i64::from(scenario.rate_shock_bps), variable_rate_balance),
            ];
            (1, builder.test_nonnegative(&margin, 0))
        })
        .collect();
    let stress_ok =
        builder.test_nonnegative(&passed_scenarios, -i64::from(policy.min_passed_scenarios));
    let masked_verdict = builder.combine(
        &[(1, mask), (1, dti_ok), (2, exposure_ok), (4, stress_ok)],
        0,
    );
    builder.build(&[masked_verdict])
}

fn add_amount_input(builder: &mut CircuitBuilder) -> Wire {
    let amount = builder.add_input();
    require_range(builder, amount, MAX_AMOUNT);
    amount
}

fn require_range(builder: &mut CircuitBuilder, value: Wire, maximum: u64) {
    builder.require_nonnegative(&[(1, value)], 0);
    builder.require_nonnegative(&[(-1, value)], maximum.cast_signed());
}
