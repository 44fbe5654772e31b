//! The amounts that a submitter contributes to its own check.

use bulwark_programs::loan::APPLICATION_AMOUNT_COUNT;
use serde::{Deserialize, Deserializer, Serialize};
use zeroize::Zeroize;

use crate::MAX_AMOUNT_CENTS;

/// The amounts of a loan application.
#[derive(Clone, Copy, PartialEq, Eq, Zeroize, Serialize, Deserialize)]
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
}

impl ApplicationError {
    /// Returns the path of the invalid member in a request.
    pub fn get_field(self) -> &'static str {
        match self {
            Self::AboveMaximum(field) => field,
            Self::AboveRequestedAmount => "application.variable_rate_amount_cents",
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
        ]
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
        ] {
            if cents > MAX_AMOUNT_CENTS {
                return Err(ApplicationError::AboveMaximum(field));
            }
        }
        if self.variable_rate_amount_cents > self.requested_amount_cents {
            return Err(ApplicationError::AboveRequestedAmount);
        }
        Ok(())
    }
}
