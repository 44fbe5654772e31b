//! The loan check: its policy and its circuit.

use serde::{Deserialize, Serialize};

/// The largest valid input amount, in cents.
pub const MAX_AMOUNT: u64 = (1 << 34) - 1;
/// The largest number of contributors to one check.
pub const MAX_CONTRIBUTOR_COUNT: usize = 60;
/// The largest number of scenarios in a policy.
pub const MAX_SCENARIO_COUNT: usize = 2048;
/// The largest ratio or rate in a policy, in basis points.
pub const MAX_BASIS_POINTS: u32 = 100_000;
/// The largest `max_exposure_months`.
pub const MAX_EXPOSURE_MONTHS: u32 = 12_000;
/// The submitter's inputs: monthly income, requested amount, monthly payment and verdict mask.
pub const APPLICATION_INPUT_COUNT: usize = 4;
/// Each contributor's inputs: balance, variable-rate balance and monthly payment.
pub const POSITION_INPUT_COUNT: usize = 3;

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

/// Builds the `default` policy: rate shocks of 25 to 425 basis points against debt-to-income limits
/// of 36% to 52%, of which a majority must pass.
pub fn build_default_policy() -> LoanPolicy {
    let scenarios: Vec<Scenario> = (25..=425)
        .step_by(25)
        .flat_map(|rate_shock_bps| {
            (3600..=5200).step_by(100).map(move |max_dti_bps| Scenario {
                rate_shock_bps,
                max_dti_bps,
            })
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
    APPLICATION_INPUT_COUNT + POSITION_INPUT_COUNT * contributor_count
}

/// Returns the number of blocks that a check consumes, without building its circuit.
pub fn count_blocks(policy: &LoanPolicy, contributor_count: usize) -> u64 {
    let range_test_count = 2 * (count_inputs(contributor_count) - 1);
    // The debt-to-income test, the exposure test, the threshold on passed scenarios, and one block
    // for the consistency mask and the validity test.
    (range_test_count + policy.scenarios.len() + 4) as u64
}
