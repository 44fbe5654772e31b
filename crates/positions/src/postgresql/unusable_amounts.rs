//! The amounts that a control record sums, but that a book holds as unusable, such as a fraction of a cent.
//!
//! Invariant: as in the book, each loan adds its own term to the sums, so a change of one loan updates them exactly.

use std::collections::HashMap;

use bulwark_sealing::VALUE_COUNT;

use super::columns::parse_summand;
use crate::{LoanKey, LoanRow};

/// For each amount, a sum in [`super::columns::UNITS_PER_CENT`].
pub type UnitSums = [i128; VALUE_COUNT];

#[derive(Default)]
pub struct UnusableAmounts {
    /// The sums over the rows of each loan that has such an amount, and the number of those rows.
    loans: HashMap<LoanKey, (UnitSums, u32)>,
    /// Over the rows, and over the loans.
    totals: [UnitSums; 2],
}

impl UnusableAmounts {
    /// Returns the sums of the unusable amounts of `row`, which was parsed from `cells`, unless all are 0.
    pub fn find_units(row: &LoanRow, cells: [&str; VALUE_COUNT]) -> Option<UnitSums> {
        let units = std::array::from_fn(|index| match row.amounts[index] {
            Some(_) => 0,
            None => parse_summand(cells[index]),
        });
        (units != UnitSums::default()).then_some(units)
    }

    pub fn add_row(&mut self, loan_id: &str, units: UnitSums) {
        let (mut sums, row_count) = self.remove_loan(loan_id);
        for (sum, units) in sums.iter_mut().zip(units) {
            *sum = sum.wrapping_add(units);
        }
        self.add_term(sums, row_count + 1, 1);
        self.loans
            .insert(LoanKey::new(loan_id), (sums, row_count + 1));
    }

    /// Returns the loan's former entry.
    pub fn remove_loan(&mut self, loan_id: &str) -> (UnitSums, u32) {
        let (sums, row_count) = self
            .loans
            .remove(&LoanKey::new(loan_id))
            .unwrap_or_default();
        self.add_term(sums, row_count, -1);
        (sums, row_count)
    }

    fn add_term(&mut self, sums: UnitSums, row_count: u32, sign: i128) {
        for (totals, divisor) in self.totals.iter_mut().zip([1, row_count.max(1)]) {
            for (total, sum) in totals.iter_mut().zip(sums) {
                *total = total.wrapping_add((sum / i128::from(divisor)).wrapping_mul(sign));
            }
        }
    }

    /// Returns the sums over the rows, and those over the loans.
    pub fn get_totals(&self) -> [UnitSums; 2] {
        self.totals
    }
}
