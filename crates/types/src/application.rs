//! The amounts that a submitter contributes to its own check.

use bulwark_programs::loan::{APPLICATION_AMOUNT_COUNT, LOAN_AMOUNT_COUNT, LoanPolicy};
use serde::{Deserialize, Deserializer, Serialize};
use zeroize::Zeroize;

use crate::MAX_AMOUNT_CENTS;

/// The amounts of a loan application.
#[derive(Clone, Copy, Default, PartialEq, Eq, Zeroize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Application {
    /// The borrower's monthly income.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub monthly_income_cents: u64,
    /// The amount of the new loan.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub requested_amount_cents: u64,
    /// The monthly payment of the new loan.
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64))]
    pub monthly_payment_cents: u64,
    /// The part of `requested_amount_cents` that has a variable rate. It is stress-tested like booked debt.
    #[serde(
        default,
        deserialize_with = "deserialize_null_as_zero",
        skip_serializing_if = "is_zero"
    )]
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64, default = 0))]
    pub variable_rate_amount_cents: u64,
    /// The booked balance that the new loan pays off. Like the income, it is the desk's claim.
    #[serde(
        default,
        deserialize_with = "deserialize_null_as_zero",
        skip_serializing_if = "is_zero"
    )]
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64, default = 0))]
    pub payoff_balance_cents: u64,
    /// The monthly payments that end with the payoff.
    #[serde(
        default,
        deserialize_with = "deserialize_null_as_zero",
        skip_serializing_if = "is_zero"
    )]
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64, default = 0))]
    pub payoff_monthly_payment_cents: u64,
    /// The part of `payoff_balance_cents` that has a variable rate.
    #[serde(
        default,
        deserialize_with = "deserialize_null_as_zero",
        skip_serializing_if = "is_zero"
    )]
    #[cfg_attr(feature = "openapi", schema(maximum = 17179869183_u64, default = 0))]
    pub payoff_variable_rate_cents: u64,
}

fn deserialize_null_as_zero<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

fn is_zero(cents: &u64) -> bool {
    *cents == 0
}

/// An amount of an application is out of range. The message has no amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ApplicationError {
    /// The named member exceeds [`MAX_AMOUNT_CENTS`].
    #[error("must be from 0 to {MAX_AMOUNT_CENTS}")]
    AboveMaximum(&'static str),
    /// The variable-rate amount exceeds the requested amount.
    #[error("must be at most requested_amount_cents")]
    AboveRequestedAmount,
    /// The payoff's variable-rate part exceeds its balance.
    #[error("must be at most payoff_balance_cents")]
    AbovePayoffBalance,
    /// The new loan of a refinance fails the named test without any other debt.
    #[error("has a payoff, and its new loan alone fails {0}, which no payoff can make up for")]
    NewLoanFails(&'static str),
}

impl ApplicationError {
    /// Returns the path of the invalid member in a request.
    pub fn get_field(self) -> &'static str {
        match self {
            Self::AboveMaximum(field) => field,
            Self::AboveRequestedAmount => "application.variable_rate_amount_cents",
            Self::AbovePayoffBalance => "application.payoff_variable_rate_cents",
            Self::NewLoanFails(_) => "application",
        }
    }
}

impl Application {
    /// Returns the amounts in the input order of the loan circuit.
    pub fn list_amounts(&self) -> [u64; APPLICATION_AMOUNT_COUNT] {
        [
            self.monthly_income_cents,
            self.requested_amount_cents,
            self.monthly_payment_cents,
            self.variable_rate_amount_cents,
            self.payoff_balance_cents,
            self.payoff_monthly_payment_cents,
            self.payoff_variable_rate_cents,
        ]
    }

    /// Inverts [`Self::list_amounts`].
    pub fn from_amounts(amounts: [u64; APPLICATION_AMOUNT_COUNT]) -> Self {
        Self {
            monthly_income_cents: amounts[0],
            requested_amount_cents: amounts[1],
            monthly_payment_cents: amounts[2],
            variable_rate_amount_cents: amounts[3],
            payoff_balance_cents: amounts[4],
            payoff_monthly_payment_cents: amounts[5],
            payoff_variable_rate_cents: amounts[6],
        }
    }

    /// Returns the new loan in full, as a position: `[balance, variable_rate_balance, monthly_payment]`.
    pub fn get_new_loan(&self) -> [u64; 3] {
        [
            self.requested_amount_cents,
            self.variable_rate_amount_cents,
            self.monthly_payment_cents,
        ]
    }

    /// Returns whether any amount of the payoff is not zero.
    pub fn has_payoff(&self) -> bool {
        self.list_amounts()[LOAN_AMOUNT_COUNT..] != [0; 3]
    }

    /// The circuit does not clamp, so a payoff above the booked debt would offset the new loan. This
    /// refuses an application that only such a payoff could make pass under `policy`.
    pub fn check_new_loan(&self, policy: &LoanPolicy) -> Result<(), ApplicationError> {
        if !self.has_payoff() {
            return Ok(());
        }
        (policy.find_failed_test(self.monthly_income_cents, self.get_new_loan()))
            .map_or(Ok(()), |test| Err(ApplicationError::NewLoanFails(test)))
    }

    /// Checks the ranges that the loan circuit requires.
    pub fn validate(&self) -> Result<(), ApplicationError> {
        for (field, cents) in [
            (
                "application.monthly_income_cents",
                self.monthly_income_cents,
            ),
            (
                "application.requested_amount_cents",
                self.requested_amount_cents,
            ),
            (
                "application.monthly_payment_cents",
                self.monthly_payment_cents,
            ),
            (
                "application.payoff_balance_cents",
                self.payoff_balance_cents,
            ),
            (
                "application.payoff_monthly_payment_cents",
                self.payoff_monthly_payment_cents,
            ),
        ] {
            if cents > MAX_AMOUNT_CENTS {
                return Err(ApplicationError::AboveMaximum(field));
            }
        }
        if self.variable_rate_amount_cents > self.requested_amount_cents {
            return Err(ApplicationError::AboveRequestedAmount);
        }
        if self.payoff_variable_rate_cents > self.payoff_balance_cents {
            return Err(ApplicationError::AbovePayoffBalance);
        }
        Ok(())
    }
}
