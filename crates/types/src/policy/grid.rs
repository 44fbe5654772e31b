//! A budget that bounds the count of checks cannot carry a mortgage. A grid bounds their precision instead.
//!
//! Invariant: each bank rounds its own position, and never down. Rounding the total would be unsound, since a
//! submitter could shift it with its own position.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::MAX_AMOUNT_CENTS;

/// How many checks on the grid a submitter gets for each exact one, unless the bank sets another number.
pub const DEFAULT_GRID_MULTIPLIER: NonZeroU16 = NonZeroU16::new(8).unwrap();
/// A finer grid would make the larger budget nearly exact.
pub(super) const MIN_GRID: PositionGrid = PositionGrid {
    balance_cents: 10_000,
    monthly_payment_cents: 1000,
};

/// The steps to which each contributor rounds its position up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PositionGrid {
    /// The step of the balance and of the variable-rate balance.
    pub balance_cents: u32,
    /// The step of the monthly payment.
    pub monthly_payment_cents: u32,
}

impl PositionGrid {
    pub(super) fn is_valid(self) -> bool {
        self.balance_cents >= MIN_GRID.balance_cents
            && self.monthly_payment_cents >= MIN_GRID.monthly_payment_cents
    }

    /// Rounds `[balance, variable_rate_balance, monthly_payment]` up. An amount stays in range, or out of it.
    pub fn round_position(self, amounts: [u64; 3]) -> [u64; 3] {
        let steps = [
            self.balance_cents,
            self.balance_cents,
            self.monthly_payment_cents,
        ];
        std::array::from_fn(|index| {
            let cents = amounts[index];
            let rounded_cents = cents
                .min(MAX_AMOUNT_CENTS)
                .next_multiple_of(steps[index].into());
            rounded_cents.min(MAX_AMOUNT_CENTS).max(cents)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amount_is_rounded_up_and_keeps_its_validity() {
        for (amounts, expected) in [
            ([0; 3], [0; 3]),
            ([1; 3], [10_000, 10_000, 1000]),
            ([20_000, 10_001, 1000], [20_000, 20_000, 1000]),
            ([MAX_AMOUNT_CENTS - 1; 3], [MAX_AMOUNT_CENTS; 3]),
            ([MAX_AMOUNT_CENTS + 1; 3], [MAX_AMOUNT_CENTS + 1; 3]),
            ([u64::MAX; 3], [u64::MAX; 3]),
        ] {
            assert_eq!(MIN_GRID.round_position(amounts), expected);
        }
    }
}
