//! The demo's borrowers, and the verdicts that the default policy must give them.

use std::{fmt::Write, path::Path};

use bulwark_deploy::files::{self, Access};
use bulwark_messages::document::{Application, CheckRequest};
use bulwark_types::{ids::BankId, verdict::Verdict};

const CSV_HEADER: &str =
    "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";

const LENDERS: [BankId; 3] = [BankId(3), BankId(5), BankId(7)];

/// Every sample borrower applies for the same loan.
pub const APPLICATION: Application = Application {
    monthly_income_cents: 650_000,
    requested_amount_cents: 2_500_000,
    monthly_payment_cents: 48_000,
    variable_rate_amount_cents: 0,
    payoff_balance_cents: 0,
    payoff_monthly_payment_cents: 0,
    payoff_variable_rate_cents: 0,
};

pub struct Position {
    pub bank: BankId,
    pub balance_cents: u64,
    pub variable_rate_balance_cents: u64,
    pub monthly_payment_cents: u64,
}

pub struct Sample {
    pub borrower_id: &'static str,
    pub description: &'static str,
    pub positions: &'static [Position],
    pub expected_verdict: Verdict,
}

const fn build_position(
    bank: u16,
    balance_dollars: u64,
    variable_rate_dollars: u64,
    payment_dollars: u64,
) -> Position {
    Position {
        bank: BankId(bank),
        balance_cents: 100 * balance_dollars,
        variable_rate_balance_cents: 100 * variable_rate_dollars,
        monthly_payment_cents: 100 * payment_dollars,
    }
}

const APPROVED: Verdict = Verdict {
    approved: true,
    complete: Some(true),
    dti_ok: true,
    exposure_ok: true,
    stress_ok: true,
};
const DECLINED: Verdict = Verdict {
    approved: false,
    ..APPROVED
};

pub const SAMPLES: [Sample; 4] = [
    Sample {
        borrower_id: "alice",
        description: "payments are 30% of income",
        positions: &[
            build_position(3, 180_000, 0, 1_200),
            build_position(7, 9_000, 9_000, 270),
        ],
        expected_verdict: APPROVED,
    },
    Sample {
        borrower_id: "bob",
        description: "payments are 46% of income",
        positions: &[
            build_position(3, 240_000, 0, 1_650),
            build_position(5, 38_000, 0, 890),
        ],
        expected_verdict: Verdict {
            dti_ok: false,
            stress_ok: false,
            ..DECLINED
        },
    },
    Sample {
        borrower_id: "carol",
        description: "debt is 67 months of income",
        positions: &[
            build_position(5, 210_000, 0, 900),
            build_position(7, 200_000, 0, 800),
        ],
        expected_verdict: Verdict {
            exposure_ok: false,
            ..DECLINED
        },
    },
    Sample {
        borrower_id: "dave",
        description: "all debt has a variable rate",
        positions: &[build_position(7, 300_000, 300_000, 2_150)],
        expected_verdict: Verdict {
            stress_ok: false,
            ..DECLINED
        },
    },
];

/// A borrower who is checked while the only lender is down.
pub const OUTAGE_SAMPLE: Sample = Sample {
    borrower_id: "erin",
    description: "all debt is at that bank",
    positions: &[build_position(5, 500_000, 0, 3_400)],
    expected_verdict: Verdict {
        complete: Some(false),
        ..DECLINED
    },
};

impl Sample {
    fn get_position(&self, bank: BankId) -> Option<&Position> {
        self.positions.iter().find(|position| position.bank == bank)
    }

    pub fn build_request(&self) -> CheckRequest {
        CheckRequest {
            reference: None,
            borrower_id: self.borrower_id.to_owned(),
            contributors: None,
            timeout_ms: None,
            policy: None,
            application: APPLICATION,
            ..CheckRequest::default()
        }
    }
}

/// Writes one CSV file for each lender into `directory`.
pub fn write_positions(directory: &Path) -> anyhow::Result<()> {
    for bank in LENDERS {
        let mut text = format!("{CSV_HEADER}\n");
        for sample in SAMPLES.iter().chain([&OUTAGE_SAMPLE]) {
            if let Some(position) = sample.get_position(bank) {
                writeln!(
                    text,
                    "{},{},{},{}",
                    sample.borrower_id,
                    position.balance_cents,
                    position.variable_rate_balance_cents,
                    position.monthly_payment_cents
                )?;
            }
        }
        files::write_file(
            &directory.join(format!("{bank}.csv")),
            &text,
            Access::Private,
        )?;
    }
    Ok(())
}
