//! A borrower's debt at one bank. An amount that could not be read is out of range, never zero.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::MAX_AMOUNT_CENTS;
use zeroize::ZeroizeOnDrop;

/// The names of a position's amounts, in the order in which they are sealed.
pub const AMOUNT_COLUMNS: [&str; VALUE_COUNT] = [
    "balance_cents",
    "variable_rate_balance_cents",
    "monthly_payment_cents",
];

/// The sums of a borrower's rows.
#[derive(Clone, Default, ZeroizeOnDrop)]
pub struct Position(pub(crate) [u64; VALUE_COUNT]);

impl Position {
    /// The position of a borrower whose rows cannot be used, such as one with a malformed amount.
    /// It is sealed and charged like any other, so only the signed failure `input_out_of_range`
    /// shows it, and that names no bank.
    pub const UNUSABLE: Self = Self([MAX_AMOUNT_CENTS + 1; VALUE_COUNT]);

    /// Returns whether the circuit accepts the amounts.
    pub fn is_usable(&self) -> bool {
        self.0.iter().all(|&cents| cents <= MAX_AMOUNT_CENTS)
    }

    /// Returns the position of one row. A negative amount may be debt with a reversed sign, so it is
    /// unusable. With `allow_credit_balances`, negative balances in a row without a payment and without a
    /// positive amount are zero debt, so that they offset no other row.
    pub(crate) fn from_row(amounts: [i64; VALUE_COUNT], allow_credit_balances: bool) -> Self {
        let has_sign = |sign| amounts.iter().any(|cents| cents.signum() == sign);
        let is_credit = |payment| allow_credit_balances && payment == 0 && !has_sign(1);
        match amounts {
            [_, _, payment] if has_sign(-1) && !is_credit(payment) => Self::UNUSABLE,
            _ => Self(amounts.map(|cents| (cents.max(0) as u64).min(MAX_AMOUNT_CENTS + 1))),
        }
    }

    /// Adds `amounts`. A sum above the maximum stays one cent above it, so that it cannot wrap around
    /// the field and the circuit reports `input_out_of_range`.
    pub fn add_amounts(&mut self, amounts: [u64; VALUE_COUNT]) {
        for (sum, amount) in self.0.iter_mut().zip(amounts) {
            *sum = sum.saturating_add(amount).min(MAX_AMOUNT_CENTS + 1);
        }
    }

    pub(crate) fn add_position(&mut self, other: &Self) {
        self.add_amounts(other.0);
    }

    /// Returns the sums, in the order of [`AMOUNT_COLUMNS`].
    pub fn get_amounts(&self) -> [u64; VALUE_COUNT] {
        self.0
    }
}
