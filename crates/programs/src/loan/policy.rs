//! The public parameters of a loan check.

use serde::{Deserialize, Serialize};

/// The largest number of scenarios in a policy.
pub const MAX_SCENARIO_COUNT: usize = 2048;
/// The largest ratio or rate in a policy, in basis points.
pub const MAX_BASIS_POINTS: u32 = 100_000;
/// The largest `max_exposure_months`.
pub const MAX_EXPOSURE_MONTHS: u32 = 12_000;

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

    /// Returns the name of the first verdict bit that is false for `income` with the total
    /// `[balance, variable_rate_balance, monthly_payment]`.
    pub fn find_failed_test(&self, income: u64, debt: [u64; 3]) -> Option<&'static str> {
        let ([balance, variable_rate_balance, payment], income) =
            (debt.map(u128::from), u128::from(income));
        let passed_scenarios = self.scenarios.iter().filter(|scenario| {
            120_000 * payment + u128::from(scenario.rate_shock_bps) * variable_rate_balance
                <= 12 * u128::from(scenario.max_dti_bps) * income
        });
        if 10_000 * payment > u128::from(self.max_dti_bps) * income {
            Some("dti_ok")
        } else if balance > u128::from(self.max_exposure_months) * income {
            Some("exposure_ok")
        } else {
            (passed_scenarios.count() < self.min_passed_scenarios as usize).then_some("stress_ok")
        }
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
