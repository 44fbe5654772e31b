//! The loan check on plaintext, in 128-bit integers. It shares no code with the circuit.

use std::collections::BTreeMap;

use bulwark_types::{
    ids::BankId,
    policy::{PolicyFile, PositionGrid},
    verdict::Verdict,
};
use serde::Deserialize;

use crate::{books::Position, trace::TraceEntry};

/// The body of `GET /v1/policies/default`.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct PolicyLimits {
    pub max_dti_bps: i128,
    pub max_exposure_months: i128,
    pub min_passed_scenarios: usize,
    pub scenarios: Vec<ScenarioLimits>,
    pub position_grid: Option<PositionGrid>,
    /// For the verifier. An agent of 1ae7cd0 omits it.
    pub file: Option<PolicyFile>,
}

/// One stress scenario.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct ScenarioLimits {
    pub rate_shock_bps: i128,
    pub max_dti_bps: i128,
}

/// Returns the verdict that `policy` gives on `entry` without the positions of `missing_banks`.
pub(crate) fn compute_verdict(
    policy: &PolicyLimits,
    entry: &TraceEntry,
    missing_banks: &[BankId],
) -> Verdict {
    compute_verdict_with(policy, entry, &entry.positions, missing_banks)
}

/// Like [`compute_verdict`], with `positions` in place of the entry's own.
pub(crate) fn compute_verdict_with(
    policy: &PolicyLimits,
    entry: &TraceEntry,
    positions: &BTreeMap<BankId, Position>,
    missing_banks: &[BankId],
) -> Verdict {
    let sum_positions = |get_amount: fn(&Position) -> u64, step: u32| -> i128 {
        let positions = (positions.iter()).filter(|(bank, _)| !missing_banks.contains(bank));
        positions
            .map(|(_, position)| {
                i128::from(get_amount(position).div_ceil(step.into())) * i128::from(step)
            })
            .sum()
    };
    let (balance_step, payment_step) = (policy.position_grid).map_or((1, 1), |grid| {
        (grid.balance_cents, grid.monthly_payment_cents)
    });
    let application = &entry.application;
    let income = i128::from(application.monthly_income_cents);
    let payment = i128::from(application.monthly_payment_cents)
        + sum_positions(|position| position.monthly_payment_cents, payment_step)
        - i128::from(application.payoff_monthly_payment_cents);
    let balance = i128::from(application.requested_amount_cents)
        + sum_positions(|position| position.balance_cents, balance_step)
        - i128::from(application.payoff_balance_cents);
    let variable_balance = i128::from(application.variable_rate_amount_cents)
        + sum_positions(
            |position| position.variable_rate_balance_cents,
            balance_step,
        )
        - i128::from(application.payoff_variable_rate_cents);

    let dti_ok = 10_000 * payment <= policy.max_dti_bps * income;
    let exposure_ok = balance <= policy.max_exposure_months * income;
    let passed_scenarios = policy.scenarios.iter().filter(|scenario| {
        120_000 * payment + scenario.rate_shock_bps * variable_balance
            <= 12 * scenario.max_dti_bps * income
    });
    let stress_ok = passed_scenarios.count() >= policy.min_passed_scenarios;
    Verdict {
        approved: missing_banks.is_empty() && dti_ok && exposure_ok && stress_ok,
        complete: Some(missing_banks.is_empty()),
        dti_ok,
        exposure_ok,
        stress_ok,
    }
}

/// Returns whether `entry` has a payoff and a new loan that fails a test alone, so that it must get 422.
pub(crate) fn is_invalid_refinance(policy: &PolicyLimits, entry: &TraceEntry) -> bool {
    entry.application.has_payoff() && {
        let mut new_loan = entry.clone();
        let application = &mut new_loan.application;
        application.payoff_balance_cents = 0;
        application.payoff_monthly_payment_cents = 0;
        application.payoff_variable_rate_cents = 0;
        !compute_verdict_with(policy, &new_loan, &BTreeMap::new(), &[]).approved
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{build_entry, build_policy};

    #[test]
    fn each_limit_is_inclusive() {
        let policy = build_policy();
        let get_bits = |payment: u64, balance: u64, variable_balance: u64| {
            let mut entry = build_entry();
            entry.application.monthly_income_cents = 10_000;
            entry.application.monthly_payment_cents = 1;
            entry.application.requested_amount_cents = 1;
            entry.application.variable_rate_amount_cents = 1;
            *entry.positions.values_mut().next().unwrap() = Position {
                balance_cents: balance - 1,
                variable_rate_balance_cents: variable_balance - 1,
                monthly_payment_cents: payment - 1,
            };
            let verdict = compute_verdict(&policy, &entry, &[]);
            [
                verdict.dti_ok,
                verdict.exposure_ok,
                verdict.stress_ok,
                verdict.approved,
            ]
        };
        // The scenario allows 12 * 5000 * 10000 = 120000 * 4300 + 200 * 420000.
        assert_eq!(get_bits(4300, 600_000, 420_000), [true; 4]);
        assert_eq!(get_bits(4301, 600_000, 1), [false, true, true, false]);
        assert_eq!(get_bits(4300, 600_001, 420_000), [true, false, true, false]);
        assert_eq!(get_bits(4300, 600_000, 420_001), [true, true, false, false]);
    }
}
