//! Fixtures of the unit tests.

use bulwark_messages::document::Application;
use bulwark_types::ids::BankId;

use crate::{
    books::Position,
    plaintext::{PolicyLimits, ScenarioLimits},
    trace::TraceEntry,
};

pub(crate) fn build_policy() -> PolicyLimits {
    PolicyLimits {
        max_dti_bps: 4300,
        max_exposure_months: 60,
        min_passed_scenarios: 1,
        scenarios: vec![ScenarioLimits {
            rate_shock_bps: 200,
            max_dti_bps: 5000,
        }],
        position_grid: None,
        file: None,
    }
}

/// Returns an approved submission of bank 0 at time 0, with bank 0 as its contributor.
pub(crate) fn build_entry() -> TraceEntry {
    TraceEntry {
        at_ms: 0.0,
        submitter: BankId(0),
        borrower_id: "b-1".into(),
        timeout_ms: 3000,
        application: Application {
            monthly_income_cents: 650_000,
            requested_amount_cents: 2_500_000,
            monthly_payment_cents: 48_000,
            variable_rate_amount_cents: 0,
            payoff_balance_cents: 0,
            payoff_monthly_payment_cents: 0,
            payoff_variable_rate_cents: 0,
        },
        positions: [(BankId(0), Position::default())].into(),
        repeat: 0,
        co_borrower_ids: Vec::new(),
        hold: false,
        index: 0,
        is_consortium_wide: false,
    }
}
