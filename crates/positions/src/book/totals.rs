//! The sums over a book's loans. Each loan adds its own term, so a change of one loan updates them exactly.

use bulwark_sealing::VALUE_COUNT;

use super::entries::{AmountRules, Holding, check_loan, sum_holdings};
use crate::{
    contract::{BookError, BookRules, LoanFault},
    position::AMOUNT_COLUMNS,
};

/// The debt of a loan whose holder and amounts are both unreadable. It exceeds every limit.
const UNKNOWN_DEBT_CENTS: i128 = 1 << 64;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Totals {
    pub loan_count: i64,
    pub row_count: i64,
    pub holding_count: i64,
    pub unattributed_loan_count: i64,
    unattributed_cents: i128,
    loan_sums: [i128; VALUE_COUNT],
    row_sums: [i128; VALUE_COUNT],
    /// The sum and the count of the positive amounts of the usable loans.
    pub positive_amounts: [(i128, i64); VALUE_COUNT],
    pub content_hash: u64,
}

impl Totals {
    /// Returns the term of the loan with `holdings`. `excess` is what they lack of the sums of its rows.
    pub fn from_loan(
        holdings: &[Holding],
        excess: Option<&[i128; VALUE_COUNT]>,
        amount_rules: AmountRules,
    ) -> Self {
        let mut totals = Self {
            loan_count: (!holdings.is_empty()).into(),
            holding_count: holdings.len() as i64,
            row_sums: excess.copied().unwrap_or_default(),
            ..Self::default()
        };
        for holding in holdings {
            totals.content_hash = totals.content_hash.wrapping_add(holding.compute_hash());
            if holding.amounts.is_first_holder() {
                totals.row_count += 1;
                for (sum, cents) in (totals.row_sums.iter_mut()).zip(holding.amounts.get_amounts())
                {
                    *sum += i128::from(cents.unwrap_or(0));
                }
            }
        }
        if let Some(position) = holdings
            .first()
            .map(|holding| amount_rules.build_position(holding.amounts))
            && position.is_usable()
        {
            totals.positive_amounts = position
                .get_amounts()
                .map(|cents| (cents.into(), (cents > 0).into()));
        }
        totals.loan_sums = match totals.row_count {
            ..=1 => totals.row_sums,
            row_count => totals.row_sums.map(|sum| sum / i128::from(row_count)),
        };
        if let Some(position) = sum_holdings(
            holdings,
            amount_rules,
            check_loan(holdings).is_ok(),
            |holding| !holding.is_attributed(),
        ) {
            totals.unattributed_loan_count = 1;
            // The largest amount counts, so that a payment without a balance is limited too.
            totals.unattributed_cents = match position.get_amounts().into_iter().max() {
                Some(cents) if position.is_usable() => cents.into(),
                _ => UNKNOWN_DEBT_CENTS,
            };
        }
        totals
    }

    /// Adds `other` if `sign` is 1, and subtracts it if `sign` is -1.
    #[inline]
    pub fn add_totals(&mut self, other: &Self, sign: i64) {
        self.loan_count += sign * other.loan_count;
        self.row_count += sign * other.row_count;
        self.holding_count += sign * other.holding_count;
        self.unattributed_loan_count += sign * other.unattributed_loan_count;
        self.unattributed_cents += i128::from(sign) * other.unattributed_cents;
        for index in 0..VALUE_COUNT {
            self.loan_sums[index] += i128::from(sign) * other.loan_sums[index];
            self.row_sums[index] += i128::from(sign) * other.row_sums[index];
            self.positive_amounts[index].0 += i128::from(sign) * other.positive_amounts[index].0;
            self.positive_amounts[index].1 += sign * other.positive_amounts[index].1;
        }
        let hash = other.content_hash.wrapping_mul(sign as u64);
        self.content_hash = self.content_hash.wrapping_add(hash);
    }

    pub fn check_unattributed_debt(&self, rules: &BookRules) -> Result<(), LoanFault> {
        let limit_cents = rules.max_unattributed_balance_cents;
        match self.unattributed_cents <= limit_cents.into() {
            true => Ok(()),
            false => Err(LoanFault::UnattributedBalance { limit_cents }),
        }
    }

    /// Checks that the `stated` totals are all sums over the rows, or all sums over the loans. A general
    /// ledger has a joint loan once, and a sum over an export has it once for each holder's row.
    pub fn check_sums(
        &self,
        stated: [Option<i128>; VALUE_COUNT],
        has_distinct_loans: bool,
    ) -> Result<(), BookError> {
        let find_mismatch = |sums: [i128; VALUE_COUNT]| {
            (0..VALUE_COUNT).find(|&index| stated[index].is_some_and(|total| total != sums[index]))
        };
        let loan_sums = if has_distinct_loans {
            self.loan_sums
        } else {
            self.row_sums
        };
        match find_mismatch(self.row_sums).zip(find_mismatch(loan_sums)) {
            Some((row_index, loan_index)) => Err(BookError::Total {
                column: AMOUNT_COLUMNS[row_index.max(loan_index)],
            }),
            None => Ok(()),
        }
    }
}
